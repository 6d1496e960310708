//! Remembering the work that a colleague showed in a sync which broke off, so that this copy does not
//! pass for whole until that has come, by any route.

use tideline_core::{
    Key, Malformed,
    codec::{Put, Reader},
    graph::Name,
};
use tideline_store::Durability;
use tideline_sync::Outcome;

use super::open::OpenDossier;

const RECORD: &str = "awaited";
/// Any one name shows that work is missing, so the record need not have them all.
const MOST_NAMES: usize = 1024;

/// A colleague, and an operation that they had.
type Shown = (Key, Name);

impl OpenDossier {
    /// Whether a member has shown some member's work in a sync that has broken off or is blocked, and
    /// it has not come since.
    pub fn awaits_work(&self) -> bool {
        let mut shown = self.recorded_as_shown();
        for progress in self.report().peers {
            if progress.is_caught_up || matches!(progress.outcome, Outcome::Blocked(_)) {
                self.revise_shown(&mut shown, progress.peer);
            }
        }
        shown.iter().any(|it| self.is_awaited(it))
    }

    /// Records what the session with `peer` has failed to bring. It is about to end.
    pub(crate) fn note_awaited(&self, peer: Key) {
        let recorded = self.recorded_as_shown();
        let mut shown = recorded.clone();
        self.revise_shown(&mut shown, peer);
        shown.retain(|it| self.is_awaited(it));
        shown.truncate(MOST_NAMES);
        if shown == recorded {
            return;
        }
        let mut bytes = Vec::new();
        bytes.put_list(&shown, |(by, name), out| {
            out.put(&by.0);
            name.encode(out);
        });
        if let Err(error) = self.records().put(RECORD, &bytes, Durability::Cache) {
            tracing::debug!(%error, "that some work is awaited could not be saved");
        }
    }

    /// A catch-up that is over has brought all of that peer's work that is wanted here.
    fn revise_shown(&self, shown: &mut Vec<Shown>, peer: Key) {
        if self.replica.progress(peer).is_some_and(|it| it.is_caught_up) {
            shown.retain(|it| it.0 != peer);
        }
        shown.extend(self.replica.unreceived(peer).into_iter().map(|name| (peer, name)));
        shown.sort_unstable();
        shown.dedup();
    }

    /// Only members count, or someone who is removed could keep every copy waiting for ever.
    fn is_awaited(&self, (by, name): &Shown) -> bool {
        let permissions = self.dossier().permissions();
        let is_member = |who| permissions.roster.role(who).is_some();
        is_member(*by)
            && self.dossier().graph().longest_log_like(name) <= name.seq
            && permissions.ledger.named().any(|it| it.0.starts_with(&name.author) && is_member(it))
    }

    fn recorded_as_shown(&self) -> Vec<Shown> {
        let bytes = self.records().get(RECORD).ok().flatten().unwrap_or_default();
        let read =
            |from: &mut Reader| Ok::<_, Malformed>((Key(from.array()?), Name::decode(from)?));
        Reader::new(&bytes).list(MOST_NAMES, "the awaited work", read).unwrap_or_default()
    }
}
