//! Enforcing, in a dossier that was made by a move, the removals in the old one that the move missed.
//!
//! The new dossier asks the old one before it serves anybody, and the old one tells it of every later
//! change of permissions. It passes on what it knows of its own origin, too. [`Inheritance`] says
//! whom that bars, and what the user must record for the members who lack the old dossier.

use std::{
    collections::BTreeSet,
    sync::{Arc, Mutex, PoisonError, Weak, mpsc},
};

use tideline_core::{Author, Dossier, Inheritance, Key, LostRemovals, OpId, Role};
use tideline_store::Durability;

use crate::{Error, OpenDossier, Peer, peer::Slot, unix_seconds};

/// The record of the dossier from which the user chose to follow the move that made this one. It is kept
/// twice, since nothing else may tie the two together.
const FOLLOWED: [&str; 2] = ["followed-from", "followed-from-copy"];

/// A copy of the dossier from which one was moved, with what it knows of its own origin.
#[derive(Clone)]
struct Predecessor {
    dossier: Dossier,
    inheritance: Option<Inheritance>,
    /// Its admins who are not barred.
    admins: BTreeSet<Key>,
    loss: Option<LostRemovals>,
}

/// The latest [`Predecessor`] that a queued job has yet to take.
pub(crate) struct Unheeded(Weak<Mutex<Option<Predecessor>>>);

impl Predecessor {
    fn of(open: &OpenDossier) -> Self {
        let members = open.dossier().permissions().roster.members();
        let admins = members.filter(|&(who, role)| role == Role::Admin && !open.bars(who));
        let admins = admins.map(|(who, _)| who).collect();
        let (dossier, inheritance) = (open.dossier().clone(), open.inheritance.clone());
        let (is_awaited, subjects) = (open.replica.lacks_removal(), open.replica.lost_removals());
        let loss = (is_awaited || !subjects.is_empty()).then(|| LostRemovals {
            dossier: dossier.id(),
            is_awaited,
            subjects,
        });
        Self { dossier, inheritance, admins, loss }
    }

    /// What it has lost and what those before it have, as one loss. The first that is awaited names it.
    fn whole_loss(&self) -> Option<LostRemovals> {
        let earlier = self.inheritance.iter().flat_map(|it| it.losses.values());
        self.loss.iter().chain(earlier).cloned().reduce(|one, other| {
            let subjects = &one.subjects | &other.subjects;
            LostRemovals { subjects, ..if one.is_awaited { one } else { other } }
        })
    }
}

impl OpenDossier {
    /// What it knows of the dossier from which it was moved, if it was.
    pub fn inheritance(&self) -> Option<&Inheritance> {
        self.inheritance.as_ref()
    }

    /// Whether a member is barred, because of a removal that missed the move or that the disk has lost.
    pub fn bars(&self, who: Key) -> bool {
        self.inheritance.as_ref().is_some_and(|it| it.barred.contains(&who))
            || self.replica.barred().contains(&who)
    }

    /// Notes that the user has chosen to follow the move from `old`, and so trusts the mover with what
    /// that holds. It becomes this dossier's origin, since the mover's program may have named none or
    /// another, because it is an earlier version or to escape a removal.
    pub fn note_followed(&mut self, old: OpId) -> Result<(), Error> {
        let known = self.inheritance.as_ref().map(|it| it.origin.dossier);
        // A dossier that is already tied to another which is here must not lose that one's bars.
        let is_tied = known.is_some_and(|it| it != old && self.peer.home().has_dossier(&it.0));
        if old == self.dossier().id() || is_tied {
            return Ok(());
        }
        FOLLOWED.iter().try_for_each(|it| self.records().put(it, &old.0, Durability::Durable))?;
        self.inheritance = None;
        self.review_bars();
        self.peer.set_summary(self.summary());
        self.tell_successors();
        Ok(())
    }

    fn followed(&self) -> Option<OpId> {
        FOLLOWED.iter().find_map(|it| self.records().get(it).ok()??.try_into().ok().map(OpId))
    }

    /// Works out afresh who is barred. The first time, this waits for the old dossier to load.
    pub(super) fn review_bars(&mut self) {
        // Half a first copy serves nobody, and whoever is barred may be the one who is sending it.
        if !self.replica.is_complete() {
            return;
        } else if self.inheritance.is_none() {
            self.find_inheritance();
        }
        if let Some(inheritance) = &mut self.inheritance {
            let view = self.replica.dossier().now();
            inheritance.review(&view);
            let mut barred = view.barred_until_removed(&inheritance.origin, &inheritance.missed);
            barred.extend(&inheritance.barred);
            barred.extend(
                inheritance.losses.values().flat_map(|it| inheritance.barred_by(&view, it)),
            );
            if inheritance.sends_nothing() {
                barred.extend(view.permissions().roster.members().map(|(who, _)| who));
            }
            barred.remove(&self.peer.key());
            let is_change = self.replica.bar(barred, self.peer.now());
            // A copy that lacks anything might fork, so it signs only when its user does.
            let is_sound = self.replica.flaw().is_none() && self.replica.sendable().is_none();
            if is_sound && self.record_bars() || is_change {
                // What was queued for them must be withdrawn before their sessions say anything more.
                self.publish();
            }
        }
    }

    fn find_inheritance(&mut self) {
        let view = self.dossier().now();
        let old = self.followed().or_else(|| view.moved_from());
        let Some(origin) = old.and_then(|old| view.origin_in(old)) else { return };
        let mut inheritance = Inheritance::new(origin, self.peer.key());
        inheritance.review(&view);
        let old = self.peer.consult_origin(self.dossier().id(), inheritance.ancestors());
        if let Some(Err(dossier)) = old {
            let loss = LostRemovals { dossier, is_awaited: true, subjects: BTreeSet::new() };
            inheritance.losses.insert(dossier, loss);
        }
        self.inheritance = Some(inheritance);
        if let Some(Ok(old)) = old {
            self.inherit(&old);
        }
    }

    /// Signs the records that the user's colleagues need to keep the bars, and says whether any were due.
    pub(super) fn record_bars(&mut self) -> bool {
        let Some(inheritance) = &mut self.inheritance else { return false };
        let edits = inheritance.due();
        let write = |author: &mut Author| edits.iter().try_for_each(|it| author.edit(it).map(drop));
        let is_signed = !edits.is_empty()
            && (self.replica.sign(unix_seconds(), self.peer.now(), write))
                .inspect_err(|error| tracing::warn!(%error, "a bar could not be recorded"))
                .is_ok();
        if is_signed {
            inheritance.review(&self.replica.dossier().now());
        }
        is_signed
    }

    /// Has the dossiers that were moved from this one heed its permissions, ahead of the user's next edit.
    pub(super) fn tell_successors(&self) {
        self.tell_those(|slot| slot.comes_from(self.dossier().id()));
    }

    /// Tells those that asked this one when it could not be read.
    pub(super) fn answer_successors(&self) {
        let id = Some(self.dossier().id());
        self.tell_those(|slot| slot.consulted == id && std::mem::take(&mut slot.is_unanswered));
    }

    fn tell_those(&self, is_told: impl Fn(&mut Slot) -> bool) {
        let id = self.dossier().id();
        let choose = |(&new, slot): (&OpId, &mut Slot)| (new != id && is_told(slot)).then_some(new);
        let successors = Vec::from_iter(self.peer.state().dossiers.iter_mut().filter_map(choose));
        successors.into_iter().for_each(|new| self.peer.tell_successor(new, Predecessor::of(self)));
    }

    /// Takes in what the old dossier knows, and says whether any of it was news.
    fn inherit(&mut self, old: &Predecessor) -> bool {
        let is_followed = self.followed().is_some();
        let Some(inheritance) = &mut self.inheritance else { return false };
        // Anyone can name any origin, and a removed admin's bait has just the history of an honest escape.
        // So the mover must be an admin there now, unless the user has chosen to follow.
        let mover = inheritance.origin.mover;
        let is_trusted = is_followed || old.admins.contains(&mover) || mover == self.peer.key();
        match old.whole_loss() {
            Some(loss) => inheritance.losses.insert(old.dossier.id(), loss),
            None => inheritance.losses.remove(&old.dossier.id()),
        };
        let view = self.replica.dossier().now();
        inheritance.heed(&view, &old.dossier, old.inheritance.as_ref(), is_trusted)
    }

    fn heed_origin(&mut self, mut old: Predecessor) {
        let is_circular = self.peer.is_own_ancestor(self.dossier().id());
        old.inheritance.take_if(|_| is_circular);
        let barred = |open: &Self| {
            open.inheritance.as_ref().map(|it| (it.barred.clone(), it.losses.clone()))
        };
        let (barred_before, is_news) = (barred(self), self.inherit(&old));
        self.review_bars();
        if is_news || !is_circular && barred_before != barred(self) {
            self.tell_successors();
        }
        self.peer.set_summary(self.summary());
        _ = self.events.send(crate::Event::Sync);
    }
}

impl Peer {
    /// A copy of the first of the `ancestors` that is here, or its id if it cannot be read. Dossiers that
    /// claim to come from each other in a circle must not wait for each other, so then the answer comes
    /// later, as a job for `new`.
    fn consult_origin(&self, new: OpId, ancestors: Vec<OpId>) -> Option<Result<Predecessor, OpId>> {
        // These are noted first, so that one which arrives meanwhile tells `new` by itself.
        self.state().dossiers.get_mut(&new)?.ancestors = ancestors.clone();
        let old = ancestors.into_iter().find(|&it| it != new && self.home().has_dossier(&it.0))?;
        self.state().dossiers.get_mut(&new)?.consulted = Some(old);
        let may_wait = !self.is_own_ancestor(new);
        let (answer, answered) = mpsc::channel();
        self.post_job(old, move |open| match may_wait {
            true => _ = answer.send(Predecessor::of(open)),
            false => open.peer.tell_successor(new, Predecessor::of(open)),
        });
        let answer = may_wait.then(|| answered.recv().or(Err(old)))?;
        if answer.is_err() {
            self.state().dossiers.get_mut(&new)?.is_unanswered = true;
            // It may have been loaded just before that was noted.
            self.post_job(old, |open| open.answer_successors());
        }
        Some(answer)
    }

    /// Whether the origins that have been consulted lead from a dossier back to itself.
    fn is_own_ancestor(&self, id: OpId) -> bool {
        let state = self.state();
        let line = std::iter::successors(Some(id), |it| state.dossiers.get(it)?.consulted);
        line.skip(1).take(state.dossiers.len()).any(|it| it == id)
    }

    /// Later word replaces any that is still waiting. Each takes time in proportion to the old dossier's
    /// permissions, so a hostile admin there could otherwise queue work ahead of every save.
    fn tell_successor(&self, new: OpId, old: Predecessor) {
        let id = old.dossier.id();
        let queued =
            self.state().dossiers.get(&new).and_then(|it| it.unheeded.get(&id)?.0.upgrade());
        if let Some(queued) = queued
            && let Some(waiting) = &mut *queued.lock().unwrap_or_else(PoisonError::into_inner)
        {
            return *waiting = old;
        }
        let word = Arc::new(Mutex::new(Some(old)));
        if let Some(slot) = self.state().dossiers.get_mut(&new) {
            slot.unheeded.insert(id, Unheeded(Arc::downgrade(&word)));
        }
        self.post_job(new, move |open| {
            let latest = word.lock().unwrap_or_else(PoisonError::into_inner).take();
            latest.into_iter().for_each(|old| open.heed_origin(old));
        });
    }
}
