//! Where an author's log first has a waived revocation in its past: "Waivers" in `docs/RULE.md`.
//!
//! A waiver keeps a seat open, but excuses no edit. While the waived revocation stands, the seat
//! covers nothing before the first edit whose `after` names it, or a permission operation that follows it.

use imbl::OrdMap;

use super::View;
use crate::{
    Key, Op, Role,
    graph::{BranchId, Graph},
    limits,
    rule::{Entry, Seat},
};

/// How far the path to the tip of a branch has been searched for a revocation.
#[derive(Clone, Copy, Debug)]
enum Search {
    /// The edit at this seq is the first to reach it.
    Found(u32),
    /// No edit before this seq reaches it.
    NotBefore(u32),
}

/// The searches so far. Each resumes where it stopped, so a log that never names the revocation is
/// still read only once.
#[derive(Clone, Debug, Default)]
pub(super) struct Acknowledgements(OrdMap<(Entry, BranchId), Search>);

impl Acknowledgements {
    /// The first seq, on a branch or on the way to it, whose `after` reaches `revocation`.
    pub fn first(&mut self, graph: &Graph, revocation: Entry, branch: BranchId) -> Option<u32> {
        let mut unsearched = vec![branch];
        while let Some(parent) = unsearched.last().and_then(|&id| graph.branch(id).parent) {
            unsearched.push(parent);
            if self.0.contains_key(&(revocation, parent)) {
                break;
            }
        }
        unsearched.into_iter().rev().fold(None, |inherited, id| {
            let seqs = graph.branch(id).seqs.clone();
            let search = self.0.entry((revocation, id)).or_insert_with(|| {
                let inherited = inherited.filter(|&seq| seq < seqs.start);
                // What arrived before the revocation cannot have it in its past.
                let start = graph.branch(id).end_before(graph.op_of(revocation));
                inherited.map_or(Search::NotBefore(start), Search::Found)
            });
            if let Search::NotBefore(start) = *search {
                let mut pieces = graph.pieces_on(id, start..seqs.end);
                let first = pieces.find(|piece| reaches(graph, piece.after(), revocation));
                *search =
                    first.map_or(Search::NotBefore(seqs.end), |it| Search::Found(it.seqs().start));
            }
            match *search {
                Search::Found(seq) => Some(seq),
                Search::NotBefore(_) => None,
            }
        })
    }
}

/// Whether one of the permission operations among `links` is `revocation`, or follows it.
fn reaches(graph: &Graph, links: &[Op], revocation: Entry) -> bool {
    let mut entries = links.iter().filter_map(|&link| graph.entry_of(link));
    entries.any(|entry| entry == revocation || graph.ledger().in_past(revocation, entry))
}

impl View<'_> {
    /// The seats that let `who` edit, by a grant that passed and that waives anything.
    pub fn waiving_seats(&self, who: Key) -> impl Iterator<Item = &Seat> {
        self.ledger().seats_of(who).iter().filter(|seat| {
            seat.role >= Role::Editor
                && self.roster().passed(seat.grant)
                && !self.ledger().get(seat.grant).waived().is_empty()
        })
    }

    /// The waived revocations of `who` that are here, and that `last_edit` does not reach. One that
    /// does not stand is included, since it may come to.
    pub(super) fn unacknowledged(&self, who: Key, last_edit: Option<Op>) -> Vec<Op> {
        let (graph, mut walks) = (self.graph(), self.walks.borrow_mut());
        let waived = self.waiving_seats(who).flat_map(|seat| self.ledger().waived_by(seat));
        let mut waived = Vec::from_iter(waived.filter(|&it| self.holds(graph.op_of(it))));
        waived.sort_unstable_by_key(|&it| (!self.roster().stands(it), it));
        waived.dedup();
        let is_new = |&revocation: &Entry| {
            last_edit.map(|edit| graph.position(edit)).is_none_or(|(branch, seq)| {
                let first = walks.acknowledgements.first(graph, revocation, branch);
                first.is_none_or(|first| first > seq)
            })
        };
        waived.into_iter().filter(is_new).take(limits::LINKS).map(|it| graph.op_of(it)).collect()
    }
}
