//! Links to permission operations that have no effect, but are in a new operation's past anyway.
//!
//! An honest author names only what passed, so that nobody is obliged to fetch junk. But
//! a counted edit may have seen a grant or revocation that has since lapsed, and whoever builds on
//! that edit has it in their past. Should it come back, the rule must find it there, and the rule
//! reads only `claims` and `basis`. So those must name it, which obliges nobody to fetch any more.

use super::Dossier;
use crate::{Key, Op, Role, graph::Graph, limits};

impl Dossier {
    /// The lapsed grants to `who` that neither `last_edit` nor an edit before it names.
    pub(super) fn unclaimed_lapsed(&self, who: Key, last_edit: Option<Op>) -> Vec<Op> {
        let Self { graph, roster, .. } = self;
        let seats = graph.ledger().seats_of(who).iter();
        let lapsed = seats.filter(|seat| seat.role >= Role::Editor && !roster.passed(seat.grant));
        let grants = lapsed.map(|seat| graph.op_of(seat.grant));
        grants.filter(|&grant| !graph.has_claimed(last_edit, grant)).collect()
    }

    /// Moves from `lapsed` to `claims` the grants that an edit with these links reaches.
    pub(super) fn claim_lapsed(
        &mut self,
        links: &[Op],
        lapsed: &mut Vec<Op>,
        claims: &mut Vec<Op>,
    ) {
        if lapsed.is_empty() {
            return;
        }
        let Self { graph, signed_past, .. } = self;
        // A removed admin can make such a grant at will. It must not cost a walk each keystroke.
        graph.add_history(signed_past, links.iter().copied());
        let likely = lapsed.iter().copied().filter(|&grant| signed_past.contains(graph, grant));

        let room = limits::CLAIMS.saturating_sub(claims.len());
        claims.extend(graph.reached_among(links, likely.collect()).into_iter().take(room));
        claims.sort_unstable_by_key(|&grant| graph.id(grant));
        claims.dedup();
        lapsed.retain(|grant| !claims.contains(grant));
    }
}

impl Graph {
    /// `basis`, with the heads of the other permission operations that `links` reach.
    pub(super) fn complete_basis(&self, basis: &[Op], links: &[Op]) -> Vec<Op> {
        let ledger = self.ledger();
        let entries = |ops: &[Op]| Vec::from_iter(ops.iter().filter_map(|&op| self.entry_of(op)));
        let named = ledger.history(entries(basis));
        let others = ledger.entries().filter(|entry| !named.contains(entry.0));
        let reached = self.reached_among(links, others.map(|entry| self.op_of(entry)).collect());
        let lapsed = ledger.heads(entries(&reached)).into_iter().map(|entry| self.op_of(entry));
        basis.iter().copied().chain(lapsed).take(limits::LINKS).collect()
    }

    /// Those of `ops` that are in the history of `links`.
    pub(super) fn reached_among(&self, links: &[Op], mut ops: Vec<Op>) -> Vec<Op> {
        if let Some(&first) = ops.iter().min() {
            // What arrived before them all cannot lead to any, so the walk may stop there.
            let mut history = self.before(first);
            self.add_history(&mut history, links.iter().copied());
            ops.retain(|&op| history.contains(self, op));
        }
        ops
    }
}
