//! What a revocation keeps of the work of the person whom it names.

use std::collections::BTreeSet;

use crate::{
    Action, Deed, Digest, Key, Log, Op, Permissions, View,
    graph::{Cut, Effect, IdCache},
    limits,
    rule::Entry,
};

impl View<'_> {
    /// A revocation of `who` that keeps what now counts or stands.
    pub(super) fn fresh_revocation(&self, who: Key) -> Deed {
        self.revocation(who, &self.standing_work_of(who))
    }

    fn last_ops(&self, who: Key, log: Log) -> impl Iterator<Item = Op> {
        let graph = self.graph();
        graph
            .branches_of(who, log)
            .iter()
            .filter_map(|&branch| Some(graph.branch(branch).op_at(self.seqs(branch).last()?)))
    }

    /// All that this version holds of someone's two logs.
    pub(super) fn work_of(&self, who: Key) -> Cut {
        self.graph()
            .cut_of(self.last_ops(who, Log::Edits).chain(self.last_ops(who, Log::Permissions)))
    }

    /// Their work, but for these permission operations and those that follow them by `prev`.
    pub(super) fn work_without(&self, who: Key, unwanted: &BTreeSet<Entry>) -> Cut {
        let (graph, ledger) = (self.graph(), self.ledger());
        let mut dropped = unwanted.clone();
        let is_wanted = |&&entry: &&Entry| {
            let is_dropped = ledger.prev_chain(entry).take(2).any(|it| dropped.contains(&it));
            dropped.extend(is_dropped.then_some(entry));
            !is_dropped
        };
        let wanted =
            ledger.authored_by(who).iter().filter(is_wanted).map(|&entry| graph.op_of(entry));
        graph.cut_of(wanted.filter(|&op| self.holds(op)).chain(self.last_ops(who, Log::Edits)))
    }

    /// Their work up to the last of it that counts or stands.
    pub(super) fn standing_work_of(&self, who: Key) -> Cut {
        let graph = self.graph();
        let edits = self.last_counted_edits(who);
        let standing =
            self.ledger().authored_by(who).iter().filter(|&&entry| self.roster().stands(entry));
        graph.cut_of(edits.chain(standing.map(|&entry| graph.op_of(entry))))
    }

    /// The last edit that counts on each of someone's branches.
    pub(super) fn last_counted_edits(&self, who: Key) -> impl Iterator<Item = Op> {
        let graph = self.graph();
        graph.branches_of(who, Log::Edits).iter().filter_map(move |&branch| {
            Some(graph.branch(branch).op_at(self.counted(branch).next_back()?.end - 1))
        })
    }

    /// What a revocation of `who` keeps by its `keep` alone.
    pub(super) fn keep_of(&self, revocation: Entry, who: Key) -> Cut {
        let (graph, ledger) = (self.graph(), self.ledger());
        let edits = match graph.piece(graph.op_of(revocation)).effect() {
            Effect::Permission { kept_edits, .. } => kept_edits,
            _ => &[],
        };
        let entries =
            ledger.authored_by(who).iter().filter(|&&it| ledger.keep_reaches(revocation, it));
        graph.cut_of(edits.iter().copied().chain(entries.map(|&entry| graph.op_of(entry))))
    }

    /// Takes out of `keep` the edits that would be excluded if the notices that remove `who` came whole.
    /// Those notices may have been called final, so their repetition must not keep what came after.
    pub(super) fn keep_no_more_than_notices(&self, who: Key, keep: &mut Cut) {
        let permissions @ Permissions { graph, ledger, roster, .. } = self.permissions();
        let closes_all = |revocation| {
            let mut seats = ledger.seats_of(who).iter().filter(|seat| roster.passed(seat.grant));
            roster.stands(revocation) && seats.all(|seat| ledger.closes(revocation, seat))
        };
        let revocations = ledger.revocations_of(who).iter().copied();
        for notice in revocations.filter(|&it| permissions.op_of(it).is_none() && closes_all(it)) {
            let Action::Revoke { keep_edits, .. } = ledger.get(notice).action else { continue };
            let Some(mut kept) = self.edits_with_digest(who, keep_edits) else { continue };
            // Nobody reaches back before their own appointment.
            let seats = ledger.seats_of(ledger.get(notice).author).iter();
            let appointments = seats.filter(|seat| ledger.in_past(seat.grant, notice));
            graph.add_history(&mut kept, appointments.filter_map(|it| permissions.op_of(it.grant)));
            keep.intersect_on(graph.branches_of(who, Log::Edits), &kept);
        }
    }

    /// The edits by `who` that a revocation with this digest keeps, if they end in one that is among
    /// their latest here.
    fn edits_with_digest(&self, who: Key, digest: Option<Digest>) -> Option<Cut> {
        let Some(digest) = digest else { return Some(Cut::default()) };
        let graph = self.graph();
        let edits = graph.branches_of(who, Log::Edits).iter().flat_map(|&branch| {
            self.seqs(branch).rev().map(move |seq| graph.branch(branch).op_at(seq))
        });
        let mut cache = IdCache::default();
        let is_last = |&edit: &Op| Digest::of_set([graph.cached_id(edit, &mut cache)]) == digest;
        edits.take(limits::EDITS_SEARCHED_FOR_A_KEEP).find(is_last).map(|it| graph.cut_of([it]))
    }

    /// A revocation of `who` that keeps these operations.
    pub(super) fn revocation(&self, who: Key, keep: &Cut) -> Deed {
        Deed::Revoke(who, self.graph().fair_share(keep.tips(self.graph())))
    }
}
