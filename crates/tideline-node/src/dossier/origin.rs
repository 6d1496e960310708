//! Enforcing, in a dossier that was made by a move, the removals in the old one that the move missed.
//!
//! The new dossier asks the old one before it serves anybody, unless its [footing](super::footing) is
//! unchanged, and the old one tells it of every later change of permissions. It passes on what it knows
//! of its own origin, too. [`Inheritance`] says whom that bars, and what the user must record for the
//! members who lack the old dossier.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, Mutex, PoisonError, Weak, mpsc},
};

use tideline_core::{Author, Dossier, Inheritance, Key, LostRemovals, OpId, OwnBars, Role};
use tideline_store::record;

use super::{
    damage::latest_inventory,
    footing::{self, Footings},
};
use crate::{OpenDossier, Peer, peer::Slot, unix_seconds};

/// The people who are sent nothing new, though no removal of them is applied.
#[derive(Clone, Debug)]
pub struct Barred {
    /// The members among those two sets, and the members who are in only through them.
    pub everyone: BTreeSet<Key>,
    /// Those whose removal this disk has lost.
    pub lost: BTreeSet<Key>,
    /// Those whose removal is, or may be hidden, in a dossier from which this one was moved.
    pub missed: BTreeSet<Key>,
    /// Other members whom only the barred have promoted, each with their earlier role.
    pub promoted: BTreeMap<Key, Role>,
    /// The part of all this that the dossier itself shows. Its subjects are among the `missed`.
    pub own: OwnBars,
}

/// A copy of the dossier from which one was moved, with what it knows of its own origin.
#[derive(Clone)]
struct Predecessor {
    dossier: Dossier,
    inheritance: Option<Inheritance>,
    /// Its admins who are not barred.
    admins: BTreeSet<Key>,
    loss: Option<LostRemovals>,
    /// Its own footing, and those that it has heeded.
    footings: Footings,
}

/// The latest [`Predecessor`] that a queued job has yet to take.
pub(crate) struct Unheeded(Weak<Mutex<Option<Predecessor>>>);

impl Predecessor {
    fn of(open: &mut OpenDossier) -> Self {
        open.require_origin();
        if !open.replica.must_listen()
            && open.records().contains(record::MOVED_UNHEARD).unwrap_or(false)
        {
            // It would hold the new dossier again after the next restoring.
            _ = open.records().remove(record::MOVED_UNHEARD);
        }
        let members = open.dossier().permissions().roster.members();
        let admins = members.filter(|&(who, role)| role == Role::Admin && !open.bars(who));
        let admins = admins.map(|(who, _)| who).collect();
        let (dossier, inheritance) = (open.dossier().clone(), open.inheritance.clone());
        let (is_awaited, subjects) = (open.may_lack_removal(), open.replica.lost_removals());
        let loss = (is_awaited || !subjects.is_empty()).then(|| LostRemovals {
            dossier: dossier.id(),
            is_awaited,
            subjects,
        });
        let mut footings = open.heeded.footings.clone().unwrap_or_default();
        footings.insert(dossier.id(), open.footing());
        Self { dossier, inheritance, admins, loss, footings }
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
    /// The dossier from which it was moved, if it was.
    pub fn moved_from(&self) -> Option<OpId> {
        self.inheritance.as_ref().map(|it| it.origin.dossier)
    }

    /// Has a dossier that is moved from this one send nothing for as long as this one must listen. It
    /// would otherwise serve anyone whose removal a restored copy has forgotten.
    pub fn hold_successors_while_listening(&mut self) -> Result<(), crate::Error> {
        if self.replica.must_listen() {
            self.records().put(record::MOVED_UNHEARD, &[])?;
            self.peer.set_summary(self.summary());
        }
        Ok(())
    }

    /// Whether the dossiers that were moved from this one must wait for a removal that it may lack.
    pub(super) fn may_lack_removal(&self) -> bool {
        self.replica.lacks_removal()
            || self.replica.must_listen()
                && self.records().contains(record::MOVED_UNHEARD).unwrap_or(true)
    }

    /// What it knows of that one. The first time, this may wait for that one to load.
    pub fn inheritance(&mut self) -> Option<&Inheritance> {
        self.require_origin();
        self.inheritance.as_ref()
    }

    /// Whether a member is barred, because of a removal that missed a move or a change of key, or that a disk has lost.
    pub fn bars(&self, who: Key) -> bool {
        self.inheritance.as_ref().is_some_and(|it| it.barred.contains(&who))
            || self.replica.barred().contains(&who)
            || self.own_bars.everyone.contains(&who)
    }

    /// The members who are barred, and why.
    pub fn barred(&self) -> Barred {
        let (view, mut everyone) =
            (self.dossier().now(), BTreeSet::from_iter(self.replica.barred()));
        let own = self.own_bars.clone();
        let (mut missed, mut promoted) = (own.subjects.clone(), own.promoted.clone());
        everyone.extend(&own.everyone);
        promoted.extend(self.replica.promoted_by_the_barred());
        if let Some(inheritance) = &self.inheritance {
            let binding = inheritance.missed.iter().filter(|it| view.is_binding(it));
            missed
                .extend(binding.filter(|it| inheritance.is_unsettled(&view, it)).map(|it| it.who));
            missed.extend(view.barred_by_fork().get(&inheritance.origin.mover));
            everyone.extend(&inheritance.barred);
            promoted.extend(view.promoted_by(&inheritance.origin.carried, &inheritance.barred));
            for loss in inheritance.losses.values() {
                let barred = inheritance.barred_by(&view, loss);
                missed.extend(barred.intersection(&loss.subjects));
                everyone.extend(barred);
            }
        }
        Barred { everyone, lost: self.replica.lost_removals(), missed, promoted, own }
    }

    /// Forgets what it has inherited, because it has just been tied to its origin.
    pub(super) fn change_origin(&mut self) {
        self.inheritance = None;
        self.review_bars();
        self.peer.set_summary(self.summary());
        self.tell_successors();
    }

    /// Whether [`OpenDossier::review_bars`] may yet bar someone because of what has just come.
    pub(super) fn may_have_new_bars(&self) -> bool {
        let view = self.dossier().now();
        self.inheritance.is_some()
            || view.moved_from().is_some()
            || self.replica.needs_set_aside_work()
            || view.own_bars().everyone != self.own_bars.everyone
    }

    /// Works out afresh who is barred. The first time, this may wait for the old dossier to load.
    pub(super) fn review_bars(&mut self) {
        // Half a first copy serves nobody, and whoever is barred may be the one who is sending it.
        if !self.replica.is_complete() {
            return;
        }
        let named = self.dossier().now().moved_from();
        if self.inheritance.as_ref().is_none_or(|it| it.origin.named != named) {
            self.begin_inheritance();
        }
        let (view, mut refused) = (self.replica.dossier().now(), BTreeSet::new());
        self.own_bars = view.own_bars();
        if let Some(inheritance) = &mut self.inheritance {
            inheritance.review(&view);
            refused = inheritance.refused(&view);
            if self.must_consult(&refused) {
                return self.require_origin();
            }
            self.record_footings(&refused);
        }
        let has_inherited_bar = !refused.is_empty();
        refused.extend(self.own_bars.everyone.iter().filter(|&&who| who != self.peer.key()));
        let is_change = self.replica.bar(refused, self.peer.now());
        if is_change && has_inherited_bar {
            self.anchor_soon();
        }
        // A copy that lacks anything might fork, so it signs only when its user does.
        let is_sound = self.replica.flaw().is_none() && self.replica.sendable().is_none();
        if is_sound && self.record_bars() || is_change {
            // What was queued for them must be withdrawn before their sessions say anything more.
            self.publish();
        }
    }

    /// Begins with what this dossier itself says of its origin, if it has one.
    fn begin_inheritance(&mut self) {
        let (id, view) = (self.dossier().id(), self.dossier().now());
        let Some(origin) = self.find_origin().and_then(|old| view.origin_in(old)) else { return };
        let mut inheritance = Inheritance::new(origin, self.peer.key());
        inheritance.review(&view);
        // From now on, an earlier dossier that arrives or changes tells this one by itself.
        if let Some(slot) = self.peer.state().dossiers.get_mut(&id) {
            slot.ancestors = inheritance.ancestors();
        }
        self.inheritance = Some(inheritance);
        self.recall_footings();
    }

    /// Asks the old dossier, unless that has been done.
    fn require_origin(&mut self) {
        let Some(inheritance) =
            self.inheritance.as_mut().filter(|_| self.heeded.footings.is_none())
        else {
            return;
        };
        self.heeded.footings = Some(Footings::new());
        let (id, ancestors) = (self.replica.dossier().id(), inheritance.ancestors());
        let mut unasked = &ancestors[..];
        while let Some(answer) = self.peer.consult_origin(id, unasked) {
            let dossier = match answer {
                Ok(old) => {
                    self.inherit(&old);
                    break;
                }
                Err(dossier) => dossier,
            };
            unasked = unasked.rsplit(|&it| it == dossier).next().unwrap_or_default();
            // The inventory lists the removals in that log, but not those that it records of a still older one.
            let records = self.peer.home().dossier_records(&dossier.0);
            let carried = inheritance.origin.carried.keys().copied();
            let is_clear = (unasked.is_empty() || footing::inherited_no_bar(&records))
                && latest_inventory(&records).is_some_and(|it| it.clears(carried));
            let loss = LostRemovals { dossier, is_awaited: !is_clear, subjects: BTreeSet::new() };
            inheritance.losses.insert(dossier, loss);
            if !is_clear {
                break;
            }
        }
        self.review_bars();
    }

    /// Signs the records that the user's colleagues need to keep the bars, and says whether any were due.
    pub(super) fn record_bars(&mut self) -> bool {
        let Some(inheritance) = &mut self.inheritance else { return false };
        let edits = inheritance.due();
        if edits.is_empty() {
            return false;
        }
        let account = self.replica.dossier().now().end_of_account(inheritance.origin.dossier);
        let write = |author: &mut Author| {
            author.put_after(Vec::from_iter(account));
            edits.iter().try_for_each(|it| author.edit(it).map(drop))
        };
        let is_signed = (self.replica.sign(unix_seconds(), self.peer.now(), write))
            .inspect_err(|error| tracing::warn!(%error, "a bar could not be recorded"))
            .is_ok();
        if is_signed {
            inheritance.review(&self.replica.dossier().now());
        }
        is_signed
    }

    /// Has the dossiers that were moved from this one heed its permissions, ahead of the user's next edit.
    pub(super) fn tell_successors(&mut self) {
        let id = self.dossier().id();
        self.tell_those(|slot| slot.comes_from(id));
    }

    /// Tells those that asked this one when it could not be read.
    pub(super) fn answer_successors(&mut self) {
        let id = Some(self.dossier().id());
        self.tell_those(|slot| slot.consulted == id && std::mem::take(&mut slot.is_unanswered));
    }

    /// Those that it points at, and that have no origin yet, are always told. That may [tie](super::tie) them.
    fn tell_those(&mut self, is_told: impl Fn(&mut Slot) -> bool) {
        let id = self.dossier().id();
        let successors = {
            let mut state = self.peer.state();
            let own = state.summary(id);
            let is_pointed_at = |new| own.as_ref().is_some_and(|it| it.points_at(new));
            let choose = |(&new, slot): (&OpId, &mut Slot)| {
                let is_untied = slot.summary.as_ref().is_none_or(|it| it.moved_from.is_none());
                (new != id && (is_told(slot) || is_untied && is_pointed_at(new))).then_some(new)
            };
            Vec::from_iter(state.dossiers.iter_mut().filter_map(choose))
        };
        for new in successors {
            let old = Predecessor::of(self);
            self.peer.tell_successor(new, old);
        }
    }

    /// Takes in what the old dossier knows, and says whether any of it was news.
    fn inherit(&mut self, old: &Predecessor) -> bool {
        let is_followed = self.is_followed();
        let is_ancestor = |it: &&mut Inheritance| it.ancestors().contains(&old.dossier.id());
        let Some(inheritance) = self.inheritance.as_mut().filter(is_ancestor) else { return false };
        // Anyone can name any origin, and a removed admin's bait has just the history of an honest escape.
        // So the mover must be an admin there now, unless the user has chosen to follow.
        let mover = inheritance.origin.mover;
        let is_trusted = is_followed || old.admins.contains(&mover) || mover == self.peer.key();
        match old.whole_loss() {
            Some(loss) => inheritance.losses.insert(old.dossier.id(), loss),
            None => inheritance.losses.remove(&old.dossier.id()),
        };
        let view = self.replica.dossier().now();
        let is_news = inheritance.heed(&view, &old.dossier, old.inheritance.as_ref(), is_trusted);
        if inheritance.source().is_some_and(|it| it.dossier == old.dossier.id()) {
            self.heeded.footings = Some(old.footings.clone());
        }
        is_news
    }

    fn heed_origin(&mut self, mut old: Predecessor) {
        let was_heeding = self.heeded.footings.is_some();
        if !was_heeding {
            self.review_bars();
            self.require_origin();
        }
        let is_circular = self.peer.is_own_ancestor(self.dossier().id());
        old.inheritance.take_if(|_| is_circular);
        let barred = |open: &Self| {
            open.inheritance.as_ref().map(|it| (it.barred.clone(), it.losses.clone()))
        };
        let barred_before = barred(self);
        // An answer that has just been asked for is later than word that has been waiting.
        let is_news = if was_heeding { self.inherit(&old) } else { self.inheritance.is_some() };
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
    fn consult_origin(&self, new: OpId, ancestors: &[OpId]) -> Option<Result<Predecessor, OpId>> {
        let old =
            ancestors.iter().copied().find(|&it| it != new && self.home().has_dossier(&it.0))?;
        self.state().dossiers.get_mut(&new)?.consulted = Some(old);
        let may_wait = !self.is_own_ancestor(new);
        let (answer, answered) = mpsc::channel();
        self.post_job(old, move |open| match (may_wait, Predecessor::of(open)) {
            (true, old) => _ = answer.send(old),
            (false, old) => open.peer.tell_successor(new, old),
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
