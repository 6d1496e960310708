//! The moment that a removal reaches back to, and the acts that nothing signed puts on either side of it.
//!
//! A grant or revocation may leave out its author's backlog, and overtake it. So one that an edit does not
//! link was either signed later on the same laptop, or at any time on another copy of the key.

use crate::{Key, Log, Op, View, graph::Cut};

/// An operation from which on someone's work is to be excluded.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Moment {
    /// The first operation that is unwanted.
    pub op: Op,
    /// The [unordered acts](View::unordered_acts) that the user says came before it.
    pub earlier: Vec<Op>,
    /// Those that the user says came after it.
    pub later: Vec<Op>,
}

impl From<Op> for Moment {
    fn from(op: Op) -> Self {
        Self { op, earlier: Vec::new(), later: Vec::new() }
    }
}

impl View<'_> {
    /// The standing grants and revocations of `who` that arrived before their `edit`, and that it does not link.
    pub fn unordered_acts(&self, who: Key, edit: Op) -> Vec<Op> {
        let (graph, ledger) = (self.graph(), self.ledger());
        if graph.author(edit) != who || graph.entry_of(edit).is_some() {
            return Vec::new();
        }
        let linked = graph.history([edit]);
        let acts = ledger.authored_by(who).iter().copied();
        let acts = acts.filter(|&it| ledger.get(it).who().is_some() && self.roster().stands(it));
        let acts = acts.map(|it| graph.op_of(it));
        acts.filter(|&op| op < edit && !linked.contains(graph, op)).collect()
    }

    /// All that came before a moment.
    pub fn before_moment(&self, Moment { op, earlier, later }: &Moment) -> Cut {
        let (graph, mut before) = (self.graph(), self.version_before(*op));
        before.merge(&graph.cut_of(earlier.iter().copied()));
        if !later.is_empty() {
            let author = graph.author(*op);
            let stays = |&act: &Op| {
                let line = graph.cut_of([act]);
                !later.iter().any(|&it| line.contains(graph, it))
            };
            let acts = self.ledger().authored_by(author).iter().map(|&it| graph.op_of(it));
            let kept = graph.cut_of(acts.filter(stays));
            before.intersect_on(graph.branches_of(author, Log::Permissions), &kept);
        }
        before
    }
}
