//! Catching up after a disk has gone back in time, as when a home is restored from a backup.
//!
//! Such a copy is not damaged: its owner types, writes bundles and removes people. But it may have
//! forgotten a removal, so it [listens](super::listening) before it sends anything. And it may have
//! forgotten its owner's votes, of which only the other trustees may know, so further votes wait
//! until it has caught up with each of those.

use std::{collections::BTreeSet, ops::Range};

use tideline_core::{
    Key, Log, Op,
    rule::{Removal, Standing},
};

use super::listening::Listening;
use crate::{CopyState, Disk, Event, Millis, Replica, limits};

/// What a replica has yet to hear because its disk went back in time. The default is nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Rollback {
    /// Whether it has yet to hear enough to send anything.
    pub must_listen: bool,
    /// Meanwhile: how far it has got.
    pub listening: Option<Listening>,
    /// While votes wait: the trustees with whom it has caught up.
    pub heard_trustees: Option<BTreeSet<Key>>,
}

/// What a host knows of the copies that its user had before a first one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct EarlierCopies {
    /// Whether the key was recovered, or its home is a copy. Work that it has signed shows an earlier copy too.
    pub has_had_other_home: bool,
    /// If so: when this home took over, and the present, in Unix milliseconds. The other was in no dossier
    /// that was founded between the two.
    pub in_this_home_ms: Option<(u64, u64)>,
    /// Whether the last was in this home, whose inventory still lists its removals.
    pub is_inventoried: bool,
}

impl<D: Disk> Replica<D> {
    /// Has a first copy count as a restored one if its owner may have lost a newer copy with another home.
    pub fn mind(&mut self, earlier: EarlierCopies) {
        self.soundness.earlier_copies = Some(earlier);
    }

    /// Declares the first copy complete on the word of its source: a colleague, a mailbox or a bundle. Any of
    /// those may lack a removal that the user has known of, or a vote that they have cast.
    pub fn complete_from_source(&mut self, now: Millis) {
        let (graph, me) = (self.dossier.graph(), self.owner());
        let has_signed = |log| !graph.branches_of(me, log).is_empty();
        if let Some(earlier) = self.soundness.earlier_copies
            && !self.is_complete
            && let Some(founding) = graph.ledger().founding()
        {
            let is_newer = earlier.in_this_home_ms.is_some_and(|(from, to)| {
                // The founder's clock may have been fast, so anyone's claim of an earlier time outweighs it.
                let mut proofs = (0..graph.end().0).filter_map(|op| graph.proof(Op(op)));
                let earliest = founding.date_ms().saturating_sub(limits::CLOCKS_APART_MS).max(from);
                (from + 1..=to).contains(&founding.date_ms())
                    && proofs.all(|it| u64::from(it.claimed_at_s) >= earliest / 1000)
            });
            let may_have_had_copy = earlier.has_had_other_home && !is_newer
                || has_signed(Log::Edits)
                || has_signed(Log::Permissions);
            // A move carries along whoever was removed from the old dossier without the mover's knowledge.
            let may_have_had_origin =
                earlier.has_had_other_home && self.dossier.now().moved_from().is_some();
            if may_have_had_copy && earlier.is_inventoried {
                self.complete();
                self.note_forgotten_votes();
            } else if may_have_had_copy {
                self.note_restored(now);
            } else if may_have_had_origin && !earlier.is_inventoried {
                self.listen_first(now);
            }
        }
        self.complete();
    }

    /// As [`Replica::complete_from_source`], for a bundle. The user may have made that in their other home,
    /// so no clock is trusted to show that its dossier is newer than this one.
    pub fn complete_from_bundle(&mut self, now: Millis) {
        if let Some(earlier) = &mut self.soundness.earlier_copies {
            earlier.in_this_home_ms = None;
        }
        self.complete_from_source(now);
    }

    /// Notes that the host has a sound copy of the dossier from which this one was moved, and that it has
    /// forgotten nothing. That ends a wait which only the move has caused.
    pub fn note_origin_known(&mut self, now: Millis) {
        if self.soundness.rollback.heard_trustees.is_none() {
            self.note_listened(now);
        }
    }

    /// Notes that the `added` operations have come from outside. One by the user's own key, of which this disk
    /// has no record, is signed proof that it is an old one, or that the key has another home.
    pub(crate) fn note_arrival(&mut self, added: Range<Op>) {
        let (graph, me) = (self.dossier.graph(), self.owner());
        let is_set_aside = || self.manifest().tips().iter().any(|it| me.0.starts_with(&it.author));
        if self.is_complete
            && !self.soundness.has_lost_work_of(me)
            && graph.pieces(added).any(|it| graph.author(it.first()) == me)
            && !is_set_aside()
        {
            self.note_forgotten_votes();
        }
    }

    /// Notes that the disk is a copy of an earlier one.
    pub fn note_restored(&mut self, now: Millis) {
        (self.soundness.rollback.must_listen, self.soundness.rollback.listening) = (true, None);
        self.note_forgotten_votes();
        self.review_access(now);
    }

    /// Notes that word of a removal was left for the user, and was gone before they came for it.
    pub fn note_missed_removal(&mut self, now: Millis) {
        if !self.must_listen() {
            self.listen_first(now);
        }
    }

    /// Notes that the user may have known of a removal, though they have cast no vote here.
    fn listen_first(&mut self, now: Millis) {
        (self.soundness.rollback.must_listen, self.soundness.rollback.listening) = (true, None);
        self.events.push_back(Event::InventoryChanged);
        self.review_access(now);
    }

    /// Stops waiting for the rest of a first copy, on the user's word. The other half may hold removals
    /// and the user's own votes, so what is here counts as a restored copy.
    pub fn accept_half_copy(&mut self, now: Millis) {
        self.note_restored(now);
        self.complete();
    }

    /// Notes that the user may have cast votes of which this copy knows nothing.
    pub fn note_forgotten_votes(&mut self) {
        self.soundness.rollback.heard_trustees = Some(BTreeSet::new());
        self.end_wait_for_trustees();
        self.events.push_back(Event::InventoryChanged);
    }

    /// The trustees who may hold a vote that the user has cast and this copy has forgotten.
    pub fn unheard_trustees(&self) -> Vec<Key> {
        let Some(heard) = &self.soundness.rollback.heard_trustees else { return Vec::new() };
        let roster = self.dossier.permissions().roster;
        let is_gone = |who| roster.standing(who) == Some(Standing::Removed(Removal::Final));
        let is_unheard = |&who: &Key| who != self.owner() && !heard.contains(&who) && !is_gone(who);
        roster.trustees().iter().copied().filter(is_unheard).collect()
    }

    /// [Hears out](Replica::note_heard_out) `peer`, who has just said that they have sent everything, if they
    /// were asked for it. Says whether that has ended the listening.
    pub(crate) fn finish_listening_to(
        &mut self,
        peer: Key,
        copy: Option<CopyState>,
        now: Millis,
    ) -> bool {
        self.sessions.get(&peer).is_some_and(|it| !it.is_in_reserve())
            && self.note_heard_out(peer, copy == Some(CopyState::Complete), now)
    }

    /// Strikes `peer` off the trustees who are waited for, if they `have_sent_all` of a whole copy
    /// or are known to hold the same as we do.
    pub(crate) fn hear_trustee(&mut self, peer: Key, have_sent_all: bool) {
        if self.unheard_trustees().contains(&peer)
            && (have_sent_all || self.has_shown_the_same(peer))
        {
            self.soundness.rollback.heard_trustees.get_or_insert_default().insert(peer);
            self.end_wait_for_trustees();
            self.events.push_back(Event::InventoryChanged);
        }
    }

    /// An old copy may name too few trustees, so the wait goes on until some colleague is heard.
    pub(crate) fn end_wait_for_trustees(&mut self) {
        if self.is_complete && !self.must_listen() && self.unheard_trustees().is_empty() {
            self.soundness.rollback.heard_trustees = None;
        }
    }
}
