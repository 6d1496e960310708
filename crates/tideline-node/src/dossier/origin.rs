//! Enforcing, in a dossier that was made by a move, the removals in the old one that the move missed.
//!
//! The new dossier asks the old one before it serves anybody, and the old one tells it of every later
//! change of permissions. It passes on those that missed the move which made it, too. The user
//! also records each bar in the new dossier, for the members who lack the old one.

use std::{collections::BTreeSet, sync::mpsc};

use tideline_core::{Author, Dossier, Key, MissedRemoval, OpId, Origin};
use tideline_store::Durability;

use crate::{Error, OpenDossier, Peer, unix_seconds};

/// The record of the dossier from which the user followed a pointer, if this one does not name it.
const FOLLOWED: &str = "followed-from";

/// What a dossier knows of the one from which it was moved.
#[derive(Clone, Debug)]
pub struct Inheritance {
    /// Which that is, and who came along.
    pub origin: Origin,
    /// The removals there that the move missed, whether or not they have been settled here.
    pub missed: Vec<MissedRemoval>,
    /// The people who are sent nothing new because of those.
    pub barred: BTreeSet<Key>,
    /// Those of the removals that were learned from the old dossier, and not from a record here.
    held: Vec<MissedRemoval>,
}

/// A copy of the dossier from which one was moved, with what it knows of its own origin.
#[derive(Clone)]
struct Predecessor {
    dossier: Dossier,
    inheritance: Option<Inheritance>,
}

impl Predecessor {
    fn of(open: &OpenDossier) -> Self {
        Self { dossier: open.dossier().clone(), inheritance: open.inheritance.clone() }
    }

    /// The removals that missed the move to `new`.
    fn missed_removals(&self, origin: &Origin, new: OpId) -> Vec<MissedRemoval> {
        let mut removals = origin.missed_removals(&self.dossier, new);
        if let Some(Inheritance { missed, barred, .. }) = &self.inheritance {
            removals.extend(origin.missed_again(&self.dossier.now(), missed, barred));
        }
        if !origin.is_credible(&self.dossier) {
            removals.iter_mut().for_each(|it| it.record = None);
        }
        removals
    }
}

impl OpenDossier {
    /// What it knows of the dossier from which it was moved, if it was.
    pub fn inheritance(&self) -> Option<&Inheritance> {
        self.inheritance.as_ref()
    }

    /// Takes `old`, whose pointer the user has followed, for this dossier's origin. The mover's program
    /// may have named none or another, because it is an earlier version or to escape a removal.
    pub fn note_followed(&mut self, old: OpId) -> Result<(), Error> {
        let known = self.inheritance.as_ref().map(|it| it.origin.dossier);
        // A dossier that is already tied to another which is here must not lose that one's bars.
        if old == self.dossier().id() || known.is_some_and(|it| self.peer.home().has_dossier(&it.0))
        {
            return Ok(());
        }
        self.records().put(FOLLOWED, &old.0, Durability::Durable)?;
        self.inheritance = None;
        self.review_bars();
        self.peer.set_summary(self.summary());
        Ok(())
    }

    fn origin(&self) -> Option<Origin> {
        let view = self.dossier().now();
        let followed =
            self.records().get(FOLLOWED).ok().flatten().and_then(|it| it.try_into().ok());
        view.origin_in(followed.map(OpId).or_else(|| view.moved_from())?)
    }

    /// Works out afresh who is barred. The first time, this waits for the old dossier to load.
    pub(super) fn review_bars(&mut self) {
        if self.inheritance.is_none() {
            let Some(origin) = self.origin() else { return };
            let id = self.dossier().id();
            let old = self.peer.consult_origin(id, origin.dossier);
            let held = old.map(|old| old.missed_removals(&origin, id)).unwrap_or_default();
            let (missed, barred) = (held.clone(), BTreeSet::new());
            self.inheritance = Some(Inheritance { origin, missed, barred, held });
        }
        // Half a first copy serves nobody, and whoever is barred may be the one who is sending it.
        let inheritance = self.inheritance.as_mut().filter(|_| self.replica.is_complete());
        if let Some(Inheritance { origin, missed, barred, held }) = inheritance {
            let view = self.replica.dossier().now();
            *missed = view.with_recorded(origin, held);
            *barred = view.bars(origin, missed);
            let others = barred.iter().copied().filter(|&who| who != self.peer.key()).collect();
            let is_change = self.replica.bar(others, self.peer.now());
            if self.record_bars() || is_change {
                // What was queued for them must be withdrawn before their sessions say anything more.
                self.publish();
            }
        }
    }

    /// Signs a record of each bar that this user has yet to record, and says whether there was any.
    /// A copy that lacks anything may lack its waiver, so it signs nothing.
    pub(super) fn record_bars(&mut self) -> bool {
        let Some(Inheritance { missed, barred, .. }) = &self.inheritance else { return false };
        if barred.is_empty() || self.replica.flaw().is_some() || self.replica.sendable().is_some() {
            return false;
        }
        let edits = self.dossier().now().unrecorded_bars(self.peer.key(), missed, barred);
        let write = |author: &mut Author| edits.iter().try_for_each(|it| author.edit(it).map(drop));
        !edits.is_empty()
            && (self.replica.sign(unix_seconds(), self.peer.now(), write))
                .inspect_err(|error| tracing::warn!(%error, "a bar could not be recorded"))
                .is_ok()
    }

    /// Has the dossiers that were moved from this one heed its permissions, ahead of the user's next edit.
    pub(super) fn tell_successors(&self) {
        let id = self.dossier().id();
        let successors = {
            let state = self.peer.state();
            let slots = state.dossiers.iter().filter(|(_, slot)| slot.origin() == Some(id));
            Vec::from_iter(slots.map(|(&new, _)| new))
        };
        successors.into_iter().for_each(|new| self.peer.tell_successor(new, Predecessor::of(self)));
    }

    fn heed_origin(&mut self, mut old: Predecessor) {
        let id = self.dossier().id();
        let Some(Inheritance { origin, held, .. }) = &mut self.inheritance else { return };
        let is_circular = self.peer.is_own_ancestor(id);
        old.inheritance.take_if(|_| is_circular);
        let earlier = std::mem::replace(held, old.missed_removals(origin, id));
        let is_news = earlier != *held;
        self.review_bars();
        if is_news {
            self.tell_successors();
        }
        self.peer.set_summary(self.summary());
        _ = self.events.send(crate::Event::Sync);
    }
}

impl Peer {
    /// A copy of the dossier `old`, if it is here. Dossiers that claim to come from each other in a
    /// circle must not wait for each other, so then the answer comes later, as a job for `new`.
    fn consult_origin(&self, new: OpId, old: OpId) -> Option<Predecessor> {
        self.state().dossiers.get_mut(&new)?.consulted = Some(old);
        let may_wait = !self.is_own_ancestor(new);
        if !self.home().has_dossier(&old.0) {
            return None;
        }
        let (answer, answered) = mpsc::channel();
        self.post_job(old, move |open| match may_wait {
            true => _ = answer.send(Predecessor::of(open)),
            false => open.peer.tell_successor(new, Predecessor::of(open)),
        });
        may_wait.then(|| answered.recv().ok())?
    }

    /// Whether the origins that have been consulted lead from a dossier back to itself.
    fn is_own_ancestor(&self, id: OpId) -> bool {
        let state = self.state();
        let line = std::iter::successors(Some(id), |it| state.dossiers.get(it)?.consulted);
        line.skip(1).take(state.dossiers.len()).any(|it| it == id)
    }

    fn tell_successor(&self, new: OpId, old: Predecessor) {
        self.post_job(new, move |open| open.heed_origin(old));
    }
}
