//! Someone of whose own removal only word has come writes nothing more, until they choose to.
//!
//! That word may be all that ever comes, since the removal may follow text that they must not read. What
//! they wrote would then count here and nowhere else. But a removed senior can plant such word on an
//! honest admin, so they must be able to go on.

use serde::{Deserialize, Serialize};
use tideline_core::Permissions;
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
        let cause =
            "a removal of you has been announced, so what you write would probably never count";
        let hint = format!(
            "sync with another member to learn more; if you believe that it will not stand, run \
             `tideline write-anyway {:.12}`",
            self.dossier().id()
        );
        Err(Kind::Forbidden.because(cause, hint))
    }

    /// If the user is out only by the notices that are held, the ids of the revocations that would close
    /// their latest open seat, or failing those, of its grant.
    fn announced_removal(&self) -> Option<Vec<[u8; 32]>> {
        let Permissions { graph, ledger, roster, applied_roster, .. } =
            self.dossier().permissions();
        if roster.role(self.me()).is_some() {
            return None;
        }
        let mut seats = graph.ledger().seats_of(self.me()).iter();
        let seat = seats.rfind(|it| applied_roster.is_open(graph.ledger(), it))?;
        let closers = roster.behind_closure(ledger, seat);
        let causes = if closers.is_empty() { vec![seat.grant] } else { closers };
        Some(causes.into_iter().map(|entry| ledger.id(entry).0).collect())
    }
}
