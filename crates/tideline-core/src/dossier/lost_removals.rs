//! Removals that an admin's disk has lost together with their subject's grant.
//!
//! She cannot repeat one without excluding all of that person's work, so she signs word of the loss
//! instead. Whoever holds that [bars](super::own_bars) the person until an admin removes them again.

use std::collections::BTreeMap;

use super::{View, catalogue::Subject};
use crate::{Edit, Key, Op, OpId, Setting, graph::Effect, rule::Entry};

impl View<'_> {
    /// Whether `author` has said that she has lost the permission operation with this id for good.
    pub fn has_given_up(&self, author: Key, id: OpId) -> bool {
        self.settings().all_of(Subject::GivenUp(id)).any(|op| self.graph().author(op) == author)
    }

    /// Each person whose removal an admin says that she has lost, with the edit that says so.
    pub fn lost_removals(&self) -> BTreeMap<Key, Op> {
        let subject = |op| match self.graph().piece(op).effect() {
            Effect::Edit(&Edit::Set { setting: Setting::RemovalLost(who, true), .. }) => {
                Some((who, op))
            }
            _ => None,
        };
        self.settings().of_lost_removals().filter_map(subject).collect()
    }

    /// Those of them who have a seat that she lacked, and whom nobody has removed again or knowingly let in.
    pub fn unrepeated_lost_removals(&self) -> BTreeMap<Key, Op> {
        let (graph, ledger, roster) = (self.graph(), self.ledger(), self.roster());
        let mut lost = self.lost_removals();
        let unheeded = self.judgement().unvouched_admins(&lost.keys().copied().collect());
        lost.retain(|&who, &mut word| {
            let is_news = |&it: &Entry| {
                roster.stands(it) && !graph.is_found_in_past(graph.op_of(it), word, usize::MAX)
            };
            let repeats = |it: &Entry| {
                let had =
                    ledger.seats_of(who).iter().filter(|seat| ledger.in_past(seat.grant, *it));
                let had = had.map(|seat| seat.role).max();
                // Only a second grant tells a readmission from a demotion.
                let later =
                    ledger.seats_of(who).iter().filter(|seat| ledger.in_past(*it, seat.grant));
                let is_demotion =
                    later.count() == 1 && self.demotes_to(*it).is_some_and(|role| Some(role) < had);
                let author = ledger.get(*it).author;
                let leaves_a_key = ledger.only_replaces_a_key(*it) && author != graph.author(word);
                !is_demotion && !leaves_a_key && !unheeded.contains(&author) && is_news(it)
            };
            let readmits = |grant: Entry| {
                !unheeded.contains(&ledger.get(grant).author)
                    && graph.is_found_in_past(word, graph.op_of(grant), usize::MAX)
            };
            let grants = || ledger.seats_of(who).iter().map(|seat| seat.grant).filter(is_news);
            !ledger.revocations_of(who).iter().any(repeats)
                && grants().next().is_some()
                && !grants().any(readmits)
        });
        lost
    }
}
