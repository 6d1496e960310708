//! The second sweep, for edits. Along a branch, a seat is held from some edit on and a revocation
//! keeps up to some edit, so what a seat covers is one range, found without visiting any edit.

use std::{cmp::Reverse, collections::BTreeMap, ops::Range, sync::Arc};

use imbl::OrdMap;

use super::waivers::Acknowledgements;
use crate::{
    Op, Role,
    graph::{BranchId, Cut, Effect, Graph},
    rule::{Entry, Roster, Seat},
    storable::store_fields,
};

/// The seqs on a branch whose edits count, or will when they arrive: ascending, apart, none empty.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Windows(Vec<Range<u32>>);

store_fields!(Windows { 0 });

impl Windows {
    fn union(mut ranges: Vec<Range<u32>>) -> Self {
        ranges.retain(|range| !range.is_empty());
        ranges.sort_unstable_by_key(|range| range.start);
        ranges.dedup_by(|next, last| {
            let touches = next.start <= last.end;
            if touches {
                last.end = last.end.max(next.end);
            }
            touches
        });
        Self(ranges)
    }

    /// These windows and `more`.
    fn with(&self, more: impl Iterator<Item = Range<u32>>) -> Self {
        Self::union(self.0.iter().cloned().chain(more).collect())
    }

    /// The part of these windows before `end`.
    fn before(&self, end: u32) -> Self {
        Self(self.within(0..end).collect())
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn contains(&self, seq: u32) -> bool {
        self.0
            .get(self.0.partition_point(|range| range.end <= seq))
            .is_some_and(|range| range.start <= seq)
    }

    /// The parts of `seqs` that count.
    pub fn within(&self, seqs: Range<u32>) -> impl DoubleEndedIterator<Item = Range<u32>> {
        let from = self.0.partition_point(|range| range.end <= seqs.start);
        let clip = move |range: &Range<u32>| range.start.max(seqs.start)..range.end.min(seqs.end);
        self.0[from..].iter().map(clip).filter(|range| !range.is_empty())
    }

    /// The seqs before `end` whose verdict differs, each with its new verdict.
    pub fn changes(old: &Self, new: &Self, end: u32) -> Vec<(Range<u32>, bool)> {
        // Usually only the last window differs.
        let same = old.0.iter().zip(&new.0).take_while(|(old, new)| old == new).count();
        let edges =
            old.0[same..].iter().chain(&new.0[same..]).flat_map(|range| [range.start, range.end]);
        let mut edges = Vec::from_iter(edges.map(|edge| edge.min(end)));
        edges.sort_unstable();
        edges.dedup();
        let stretches = edges.windows(2).map(|pair| (pair[0]..pair[1], new.contains(pair[0])));
        stretches.filter(|(seqs, counts)| old.contains(seqs.start) != *counts).collect()
    }
}

/// What has happened to a branch since its windows were worked out.
#[derive(Clone, Debug, Default)]
pub(super) struct News {
    /// Whether it is new, or an earlier grant or revocation of its author has another verdict.
    pub is_upheaval: bool,
    /// The new revocations of its author that stand, and that no grant waives.
    pub revocations: Vec<Entry>,
    /// The grants that its new edits claim.
    pub claims: Vec<Op>,
    /// Whether a new edit has an `after`, which may reach a waived revocation.
    pub has_new_links: bool,
}

/// What took a walk through the graph to find. No verdict changes it, so it is kept.
#[derive(Clone, Debug, Default)]
pub(super) struct Walks {
    /// The past of each grant that has been asked for.
    pasts: OrdMap<Entry, Arc<Cut>>,
    pub acknowledgements: Acknowledgements,
}

/// Works out [`Windows`] under one roster.
pub(super) struct Coverage<'a> {
    graph: &'a Graph,
    roster: &'a Roster,
    /// For a revocation, the edits that its `keep` reaches.
    keeps: BTreeMap<Entry, Cut>,
    walks: &'a mut Walks,
}

impl<'a> Coverage<'a> {
    pub fn new(graph: &'a Graph, roster: &'a Roster, walks: &'a mut Walks) -> Self {
        Self { graph, roster, keeps: BTreeMap::new(), walks }
    }

    /// "An edit counts if an editor or admin seat covers it, and no standing revocation of its author
    /// is concurrent with it."
    pub fn windows(&mut self, branch: BranchId) -> Windows {
        self.covered_by(Role::Editor, branch)
    }

    /// The edits that an admin seat covers, or `None` if there can be none.
    pub fn admin_windows(&mut self, branch: BranchId) -> Option<Windows> {
        Some(self.covered_by(Role::Admin, branch)).filter(|windows| !windows.is_empty())
    }

    /// The edits on a branch that seats of at least this role cover, given what they covered before.
    pub fn revised(
        &mut self,
        least: Role,
        branch: BranchId,
        old: &Windows,
        news: &News,
    ) -> Windows {
        if news.is_upheaval {
            return self.covered_by(least, branch);
        }
        let (graph, author) = (self.graph, self.graph.branch(branch).author);
        // A revocation that is listed as news closes every seat that an earlier edit holds.
        let end =
            news.revocations.iter().map(|&revocation| self.kept_end(revocation, branch)).min();
        let claimed =
            news.claims.iter().filter_map(|&it| graph.ledger().seat(author, graph.entry_of(it)?));
        let seats = if news.has_new_links { graph.ledger().seats_of(author) } else { &[] };
        let waiving = seats.iter().filter(|it| !graph.ledger().get(it.grant).waived().is_empty());
        let gained = self.covered(claimed.chain(waiving), least, branch);
        old.before(end.unwrap_or(u32::MAX)).with(gained.into_iter())
    }

    fn covered_by(&mut self, least: Role, branch: BranchId) -> Windows {
        let seats = self.graph.ledger().seats_of(self.graph.branch(branch).author);
        Windows::union(self.covered(seats.iter(), least, branch))
    }

    /// What each of `seats` covers on a branch, if it has at least this role. "A seat covers x if its
    /// grant stands, the author of x held it, and x is kept by every standing revocation that closes it."
    fn covered<'s>(
        &mut self,
        seats: impl Iterator<Item = &'s Seat>,
        least: Role,
        branch: BranchId,
    ) -> Vec<Range<u32>> {
        let (ledger, roster) = (self.graph.ledger(), self.roster);
        let standing = seats.filter(|seat| seat.role >= least && roster.stands(seat.grant));
        let held =
            Vec::from_iter(standing.filter_map(|it| Some((it, self.covers_from(it, branch)?))));
        let Some(&(first, _)) = held.first() else { return Vec::new() };

        // Of the revocations that close a seat, only the one that keeps least matters.
        let closes_any = |&it: &Entry| held.iter().any(|(seat, _)| ledger.closes(it, seat));
        let revocations = ledger.revocations_of(first.holder).iter().copied();
        let closers =
            revocations.filter(|&revocation| roster.stands(revocation)).filter(closes_any);
        let mut ends = Vec::from_iter(closers.map(|it| (self.kept_end(it, branch), Reverse(it))));
        ends.sort_unstable();
        let end_for = |seat| ends.iter().find(|(_, Reverse(it))| ledger.closes(*it, seat));
        held.iter().map(|&(seat, from)| from..end_for(seat).map_or(u32::MAX, |it| it.0)).collect()
    }

    /// The first seq on a branch whose author held `seat`, and had seen each standing revocation that
    /// its grant waives.
    fn covers_from(&mut self, seat: &Seat, branch: BranchId) -> Option<u32> {
        let (ledger, roster) = (self.graph.ledger(), self.roster);
        let held = self.held_from(seat, branch)?;
        let mut waived = ledger.waived_by(seat).filter(|&revocation| roster.stands(revocation));
        waived.try_fold(held, |from, it| Some(from.max(self.seen_from(it, branch)?)))
    }

    /// The first seq, on a branch or on the way to it, whose author had seen a waived revocation.
    pub fn seen_from(&mut self, revocation: Entry, branch: BranchId) -> Option<u32> {
        self.walks.acknowledgements.first(self.graph, revocation, branch)
    }

    /// The first seq on a branch whose author held `seat`.
    pub fn held_from(&self, seat: &Seat, branch: BranchId) -> Option<u32> {
        let branch = self.graph.branch(branch);
        Some(branch.claimed_from(self.graph.op_of(seat.grant))?.max(branch.seqs.start))
    }

    /// The end of the seqs on a branch that a standing revocation keeps.
    pub fn kept_end(&mut self, revocation: Entry, id: BranchId) -> u32 {
        let graph = self.graph;
        let start = graph.branch(id).seqs.start;
        if graph.op_of(revocation) < graph.branch(id).op_at(start) {
            // All that a revocation keeps is in its past, so it arrived first.
            return start;
        }
        let keep = self.keeps.entry(revocation).or_insert_with(|| {
            match graph.piece(graph.op_of(revocation)).effect() {
                Effect::Permission { kept_edits, .. } => graph.cut_of(kept_edits.iter().copied()),
                _ => Cut::default(),
            }
        });
        let end = keep.seqs(graph, id).end;
        // What arrived after a grant cannot be in its past, so an ordinary removal needs no walk.
        match self.roster.appointment(revocation) {
            Some(grant) if end < graph.branch(id).end_before(graph.op_of(grant)) => {
                let past = self
                    .walks
                    .pasts
                    .entry(grant)
                    .or_insert_with(|| graph.past(graph.op_of(grant)).into());
                end.max(past.end(id))
            }
            _ => end,
        }
    }
}
