//! Enforcing, in a dossier that was made by a move, the removals in the old one that the move missed.
//!
//! The new dossier asks the old one before it serves anybody, and the old one tells it of every later
//! change of permissions. Nothing is kept on the disk, so nothing can be out of date after a crash.

use std::{collections::BTreeSet, sync::mpsc};

use tideline_core::{Dossier, Key, MissedRemoval, OpId, Origin};

use crate::{OpenDossier, Peer};

/// What a dossier knows of the one from which it was moved.
#[derive(Clone, Debug)]
pub struct Inheritance {
    /// Which that is, and who came along.
    pub origin: Origin,
    /// The removals there that the move missed, whether or not they have been settled here.
    pub missed: Vec<MissedRemoval>,
    /// The members who are sent nothing new because of those.
    pub barred: BTreeSet<Key>,
}

impl OpenDossier {
    /// What it knows of the dossier from which it was moved, if it was.
    pub fn inheritance(&self) -> Option<&Inheritance> {
        self.inheritance.as_ref()
    }

    /// Works out afresh who is barred. The first time, this waits for the old dossier to load.
    pub(super) fn review_bars(&mut self) {
        if self.inheritance.is_none() {
            let Some(origin) = self.dossier().now().origin() else { return };
            let id = self.dossier().id();
            let old = self.peer.consult_origin(id, origin.dossier);
            let missed = old.map(|old| origin.missed_removals(&old, id)).unwrap_or_default();
            self.inheritance = Some(Inheritance { origin, missed, barred: BTreeSet::new() });
        }
        // Half a first copy serves nobody, and whoever is barred may be the one who is sending it.
        let inheritance = self.inheritance.as_mut().filter(|_| self.replica.is_complete());
        if let Some(Inheritance { origin, missed, barred }) = inheritance {
            *barred = self.replica.dossier().now().bars(origin, missed);
            let others = barred.iter().copied().filter(|&who| who != self.peer.key()).collect();
            if self.replica.bar(others, self.peer.now()) {
                // What was queued for them must be withdrawn before their sessions say anything more.
                self.publish();
            }
        }
    }

    /// Has the dossiers that were moved from this one heed its permissions, ahead of the user's next edit.
    pub(super) fn tell_successors(&self) {
        let id = self.dossier().id();
        let successors = {
            let state = self.peer.state();
            let slots = state.dossiers.iter().filter(|(_, slot)| slot.origin() == Some(id));
            Vec::from_iter(slots.map(|(&new, _)| new))
        };
        successors
            .into_iter()
            .for_each(|new| self.peer.tell_successor(new, self.dossier().clone()));
    }

    fn heed_origin(&mut self, old: &Dossier) {
        let Some(Inheritance { origin, missed, .. }) = &mut self.inheritance else { return };
        *missed = origin.missed_removals(old, self.replica.dossier().id());
        self.review_bars();
        self.peer.set_summary(self.summary());
        _ = self.events.send(crate::Event::Sync);
    }
}

impl Peer {
    /// A copy of the dossier `old`, if it is here. Dossiers that claim to come from each other in a
    /// circle must not wait for each other, so then the answer comes later, as a job for `new`.
    fn consult_origin(&self, new: OpId, old: OpId) -> Option<Dossier> {
        let may_wait = {
            let mut state = self.state();
            state.dossiers.get_mut(&new)?.consulted = Some(old);
            let line = std::iter::successors(Some(old), |it| state.dossiers.get(it)?.consulted);
            line.take(state.dossiers.len()).all(|it| it != new)
        };
        if !self.home().has_dossier(&old.0) {
            return None;
        }
        let (answer, answered) = mpsc::channel();
        self.post_job(old, move |open| match may_wait {
            true => _ = answer.send(open.dossier().clone()),
            false => open.peer.tell_successor(new, open.dossier().clone()),
        });
        may_wait.then(|| answered.recv().ok())?
    }

    fn tell_successor(&self, new: OpId, old: Dossier) {
        self.post_job(new, move |open| open.heed_origin(&old));
    }
}
