//! All the permission operations that a replica knows of, whether applied or held as notices.

use std::collections::BTreeSet;

use tideline_core::{
    Key, Op,
    graph::Graph,
    rule::{Entry, Ledger, Roster, Seat},
};

use super::signed::Notice;

#[derive(Clone, Copy)]
pub(crate) struct Permissions<'a> {
    pub graph: &'a Graph,
    /// The roster of the graph alone, which decides what counts.
    pub applied_roster: &'a Roster,
    /// The graph's ledger, followed by the notices that are held.
    pub ledger: &'a Ledger,
    /// The roster with some or all of those notices, which decides nothing in any document.
    pub roster: &'a Roster,
    /// The notices, in the ledger's order.
    pub(super) notices: &'a [Notice],
}

impl Permissions<'_> {
    /// The operation that an entry is, if it has been applied.
    pub fn op_of(&self, entry: Entry) -> Option<Op> {
        ((entry.0 as usize) < self.graph.ledger().len()).then(|| self.graph.op_of(entry))
    }

    pub fn notice(&self, entry: Entry) -> Option<Notice> {
        match (entry.0 as usize).checked_sub(self.graph.ledger().len()) {
            Some(index) => self.notices.get(index).cloned(),
            None => Notice::of(self.graph, entry),
        }
    }

    /// Whether `who` is to be treated as a member.
    ///
    /// A revocation that is only a notice closes the seats that its author had seen, and no others.
    /// Its content may never come, if its author withholds it or has lost it, and then nothing can
    /// be signed that has it in its past. A fresh grant must still let its subject back in.
    pub fn is_member(&self, who: Key) -> bool {
        let Self { graph, applied_roster, ledger, roster, .. } = *self;
        let was_unseen = |seat: &Seat| {
            applied_roster.is_open(graph.ledger(), seat)
                && roster.stands(seat.grant)
                && roster.closers(ledger, seat).all(|closer| {
                    self.op_of(closer).is_none() && !ledger.in_past(seat.grant, closer)
                })
        };
        roster.role(who).is_some() || graph.ledger().seats_of(who).iter().any(was_unseen)
    }

    /// `entries` and the permission operations in their past, ancestors first. Whatever `is_known`
    /// is left out, and so is its past.
    pub fn with_past<F: Fn(Entry) -> bool>(
        &self,
        mut entries: Vec<Entry>,
        is_known: F,
    ) -> impl Iterator<Item = Entry> + use<F> {
        let mut reached = BTreeSet::new();
        while let Some(entry) = entries.pop() {
            if !is_known(entry) && reached.insert(entry) {
                entries
                    .extend(self.ledger.get(entry).links().filter_map(|&id| self.ledger.find(id)));
            }
        }
        reached.into_iter()
    }
}
