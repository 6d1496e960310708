//! Deciding which dossier another was moved from.
//!
//! A move names its origin in the new dossier. But the mover's program may have named none or another,
//! because it is an earlier version or to escape a removal. So the user's own `follow` comes first, and
//! a dossier that names no origin is tied to the one in which its founder has pointed at it.

use std::collections::BTreeSet;

use tideline_core::{OpId, Role};
use tideline_store::{Record, record};

use crate::{Error, OpenDossier, Peer};

impl OpenDossier {
    /// Notes that the user has chosen to follow the move from `old`, and so trusts the mover with what
    /// that holds. It becomes this dossier's origin, unless another that is here is its origin already,
    /// since that one's bars must not be lost.
    pub fn note_followed(&mut self, old: OpId) -> Result<(), Error> {
        let known = self.moved_from().filter(|it| *it != old);
        if let Some(other) = known.filter(|it| self.peer.home().has_dossier(&it.0)) {
            return Err(Error::OtherOrigin(other));
        } else if old != self.dossier().id() {
            self.write_tie(record::FOLLOWED_FROM, old)?;
            self.change_origin();
        }
        Ok(())
    }

    pub(super) fn is_followed(&self) -> bool {
        self.read_tie(record::FOLLOWED_FROM).is_some()
    }

    pub(super) fn find_origin(&self) -> Option<OpId> {
        let tied = self.read_tie(record::POINTED_FROM);
        let keep = |old| if tied == Some(old) { old } else { self.tie_to(old) };
        let named = || self.dossier().now().moved_from().map(keep);
        // No fork may displace an origin that is here, since that one's bars must not be lost.
        let held = tied.filter(|it| self.peer.home().has_dossier(&it.0));
        let known = self.read_tie(record::FOLLOWED_FROM).or(held).or_else(named).or(tied);
        known.or_else(|| {
            // A sitting founder gains no power by barring people here, but one who is removed would.
            let old = self.pointed_from().filter(|_| self.is_founder_sitting())?;
            let is_choice_due = !self.peer.state().is_upgrading;
            is_choice_due.then(|| self.tie_to(old))
        })
    }

    /// The dossier here in which the founder has pointed at this one. The mover's outdated attempts point
    /// here too, but each is a copy of the old dossier without its history, and so is smaller.
    fn pointed_from(&self) -> Option<OpId> {
        let (id, founder) = (self.dossier().id(), self.dossier().now().founder()?);
        let state = self.peer.state();
        let summaries = state.dossiers.values().filter_map(|slot| slot.summary.as_ref());
        let pointing = summaries.filter(|it| it.id != id && it.pointers.contains(&(id, founder)));
        pointing.max_by_key(|it| it.operations).map(|it| it.id)
    }

    fn is_founder_sitting(&self) -> bool {
        let view = self.dossier().now();
        view.founder().is_some_and(|it| view.permissions().roster.role(it) == Some(Role::Admin))
    }

    /// If the disk refuses the record, it is tried again at the next load.
    fn tie_to(&self, old: OpId) -> OpId {
        if let Err(error) = self.write_tie(record::POINTED_FROM, old) {
            tracing::warn!(%error, "a dossier's origin could not be recorded");
        }
        old
    }

    fn read_tie(&self, tie: Record) -> Option<OpId> {
        tie.copies()
            .into_iter()
            .find_map(|it| self.records().get(it).ok()??.try_into().ok().map(OpId))
    }

    fn write_tie(&self, tie: Record, old: OpId) -> Result<(), tideline_store::Error> {
        self.records().put(tie, &old.0)
    }
}

impl Peer {
    /// Ties each dossier that an earlier version moved to its origin, even if the mover has since been
    /// removed from it. Call this before any other use of a home. The first time, it loads every dossier.
    pub async fn tie_earlier_moves(&self) {
        if self.home().records().contains(record::MOVES_TIED).unwrap_or(false) {
            return;
        }
        self.state().is_upgrading = true;
        let (summaries, _unreadable) = self.listing().await;
        self.state().is_upgrading = false;
        let pointers = summaries.iter().flat_map(|it| &it.pointers);
        let tie = |open: &mut OpenDossier| {
            if let (None, Some(old)) = (open.moved_from(), open.pointed_from()) {
                open.tie_to(old);
                open.change_origin();
            }
        };
        for new in BTreeSet::from_iter(pointers.map(|&(new, _)| new)) {
            _ = self.with(new, tie).await;
        }
        _ = self.home().records().put(record::MOVES_TIED, &[]);
    }
}
