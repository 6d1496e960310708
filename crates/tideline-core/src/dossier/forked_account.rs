//! A founder who gives two accounts of his move.
//!
//! The *account* is the edit that names the origin, with the records and waivers that follow it. It is
//! written as the dossier is made, so only a founder who means to mislead forks it. The one that a laptop
//! heard of first may then be a decoy, which hides his removal or passes his puppet off as a colleague.

use std::collections::BTreeSet;

use super::{View, vouching::Unvouched};
use crate::{Key, Log, Op, Permissions, Role, graph::Cut};

impl View<'_> {
    /// The founder, and everyone whom only he has let in, if he has forked his account and none of the
    /// others has removed him.
    pub fn barred_by_fork(&self) -> BTreeSet<Key> {
        let Permissions { ledger, roster, .. } = self.permissions();
        let rivals = self.rival_accounts();
        let (Some(founding), Some(founder), false) =
            (ledger.founding(), self.founder(), rivals.is_empty())
        else {
            return BTreeSet::new();
        };
        let founders = founding.admins.iter().map(|&it| (it, Role::Admin)).collect();
        let Unvouched { readers, admins: suspects } =
            self.judgement().unvouched(&founders, &[founder].into());
        // Whoever has been removed must not be able to stop the work by a fork that nobody builds on, or
        // where nobody is left who could end the bar.
        let may_be_puppets_work = || {
            let standing = ledger.revocations_of(founder).iter().filter(|&&it| roster.stands(it));
            standing.map(|&it| ledger.get(it).author).all(|it| suspects.contains(&it))
                && roster.members().any(|(who, it)| it == Role::Admin && !suspects.contains(&who))
                && self.is_any_upheld(&rivals)
        };
        if roster.role(founder).is_some() || may_be_puppets_work() {
            readers
        } else {
            BTreeSet::new()
        }
    }

    /// The edits at which other accounts part from the one that is read here.
    fn rival_accounts(&self) -> Vec<Op> {
        let names_origin = |&op: &Op| self.origin_named_by(op).is_some();
        let Some(first) = self.founders_first_edit().filter(names_origin) else {
            return Vec::new();
        };
        let (graph, own) = (self.graph(), self.graph().position(first).0);
        let is_part =
            |&op: &Op| self.record_in(op).is_some() || self.waived_for_everyone_by(op).is_some();
        let length = || 1 + self.edits_after(Some(first)).take_while(is_part).count() as u32;
        let branches = graph.branches_of(graph.author(first), Log::Edits).iter();
        let mut forks = Vec::from_iter(
            branches.map(|&it| graph.branch(it)).filter(|it| it.parent == Some(own)),
        );
        if !forks.is_empty() {
            let length = length();
            forks.retain(|it| it.seqs.start <= length);
        }
        let others = self.founders_first_edits().filter(names_origin).filter(|&it| it != first);
        others.chain(forks.iter().map(|it| it.op_at(it.seqs.start))).collect()
    }

    /// Whether one of these edits counts, or is followed by a colleague's record that does.
    fn is_any_upheld(&self, edits: &[Op]) -> bool {
        let is_record = |&op: &Op| self.record_in(op).is_some() && self.counts(op);
        let records = self.dossier.catalogue.settings.iter().copied().filter(is_record);
        let mut past = Cut::default();
        self.graph().add_history(&mut past, records);
        edits.iter().any(|&op| self.counts(op) || past.contains(self.graph(), op))
    }
}
