//! Someone of whose own removal, or change of role, only word has come writes nothing more, until they choose to.
//!
//! That word may be all that ever comes, since the removal may follow text that they must not read. What
//! they wrote would then count here and nowhere else. But a removed senior can plant such word on an
//! honest admin, so they must be able to go on.

use serde::{Deserialize, Serialize};
use tideline_core::{Key, Permissions, Role, rule::Seat};
use tideline_store::record;
use utoipa::ToSchema;

use crate::{Kind, Problem, Service, service::Desk};

/// The user's choice to go on writing.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct WritingAnyway {
    /// Whether a removal of them has been announced. If not, nothing was changed.
    pub was_needed: bool,
}

/// Lets this person write though their removal has been announced, for as long as that removal is.
pub async fn write_anyway(service: &Service, dossier: &str) -> Result<WritingAnyway, Problem> {
    let choose = |desk: &mut Desk| {
        let Some(ids) = desk.announced_removal() else {
            return Ok(WritingAnyway { was_needed: false });
        };
        desk.open.records().put(record::WRITING_ANYWAY, ids.as_flattened())?;
        Ok(WritingAnyway { was_needed: true })
    };
    service.with(dossier, choose).await
}

impl Desk<'_> {
    /// Fails if the user's removal has been announced, and they have not chosen to write in spite of it.
    pub(crate) fn require_no_announced_removal(&self) -> Result<(), Problem> {
        let Some(ids) = self.announced_removal() else { return Ok(()) };
        let chosen =
            self.open.records().get(record::WRITING_ANYWAY).ok().flatten().unwrap_or_default();
        if chosen.as_chunks().0.iter().any(|id| ids.contains(id)) {
            return Ok(());
        }
        let cause = match self.dossier().permissions().roster.role(self.me()) {
            None => {
                "a removal of you has been announced, so what you write would probably never count"
            }
            Some(_) => {
                "a change of your role has been announced, and what you write before the rest of it \
                        arrives would probably never count"
            }
        };
        let hint = format!(
            "sync with another member to learn more; if you believe that it will not stand, run \
             `tideline write-anyway {:.12}`",
            self.dossier().id()
        );
        Err(Kind::Forbidden.because(cause, hint))
    }

    /// If word alone has [closed the user's seat](seat_closed_by_word), the ids of the revocations that
    /// would close it, or failing those, of its grant.
    fn announced_removal(&self) -> Option<Vec<[u8; 32]>> {
        let permissions @ Permissions { ledger, roster, .. } = self.dossier().permissions();
        let seat = seat_closed_by_word(permissions, self.me())?;
        let closers = roster.behind_closure(ledger, seat);
        let causes = if closers.is_empty() { vec![seat.grant] } else { closers };
        Some(causes.into_iter().map(|entry| ledger.id(entry).0).collect())
    }
}

/// The latest seat on which `who` acts here, if the notices that are held would close all such. A seat that
/// they also bring, as in a demotion or a return, is no help, since nothing can be signed on a notice.
pub(super) fn seat_closed_by_word<'a>(permissions: Permissions<'a>, who: Key) -> Option<&'a Seat> {
    let Permissions { graph, ledger, roster, applied_roster, notices } = permissions;
    let role = applied_roster.role(who).filter(|_| !notices.is_empty())?;
    // A reader has no work to lose.
    if role == Role::Reader && roster.role(who).is_some() {
        return None;
    }
    let is_in_use = |it: &&Seat| {
        it.role >= role.min(Role::Editor) && applied_roster.is_open(graph.ledger(), it)
    };
    let mut seats = graph.ledger().seats_of(who).iter().filter(is_in_use);
    seats.clone().all(|it| !roster.is_open(ledger, it)).then(|| seats.next_back())?
}
