//! The permission operations that every member must hold: "Freedom of encoding" in `docs/RULE.md`.
//!
//! With their past they decide the whole roster, so peers that agree on them agree on the line and on
//! every `final`. Nothing else is essential, so that a removed person cannot oblige anyone to fetch.

use std::collections::BTreeMap;

use super::{Entry, Ledger, Roster};
use crate::Key;

impl Roster {
    /// Whether an operation is essential whatever else there is. It is if it passed; if it is a vote
    /// of a member or of a trustee in force; or if it could show that a trustee is not loose.
    pub fn is_essential(&self, ledger: &Ledger, entry: Entry) -> bool {
        self.essential_by(ledger, ledger.get(entry).author)(&entry)
    }

    /// [`Roster::is_essential`], for many operations by one author.
    pub(crate) fn essential_by(&self, ledger: &Ledger, author: Key) -> impl Fn(&Entry) -> bool {
        let is_member = self.role(author).is_some();
        let is_voter = is_member || self.trustees().contains(&author);
        let is_witness = is_member && self.line.trustees.contains(&author);
        move |&entry| is_witness || self.passed(entry) || is_voter && ledger.motion(entry).is_some()
    }

    /// The further votes that are essential because the line rests on them, given the `heads` of what
    /// [is essential anyway](Roster::is_essential). There are none once a member has built on an
    /// adoption. Until then they are one for each voter, the lowest in id of those that are `present`.
    pub fn adopting_votes(
        &self,
        ledger: &Ledger,
        heads: &[Entry],
        present: &dyn Fn(Entry) -> bool,
    ) -> Vec<Entry> {
        let mut votes = Vec::new();
        for step in self.line.steps(ledger).filter(|step| !step.is_adopted_as_of(heads)) {
            let mut lowest = BTreeMap::<Key, Entry>::new();
            for vote in step.votes().filter(|&vote| present(vote)) {
                let chosen = lowest.entry(ledger.get(vote).author).or_insert(vote);
                *chosen = std::cmp::min_by_key(*chosen, vote, |&vote| ledger.id(vote));
            }
            votes.extend(lowest.into_values());
        }
        votes
    }
}
