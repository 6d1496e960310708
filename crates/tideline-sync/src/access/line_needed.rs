//! How many charters of the line, from the create on, show what became of a trustee or a motion.
//!
//! A charter's trustees and votes count until it has a successor, so nothing later need be shown.
//! A removed person therefore stops hearing of new charters, and of all that is in their past.

use std::collections::BTreeMap;

use tideline_core::{
    Key,
    rule::{Entry, Ledger, Roster},
};

pub(super) struct LineNeeded<'a> {
    ledger: &'a Ledger,
    /// By trustee: each of their charters, and the length that shows what became of it.
    charters_of: BTreeMap<Key, Vec<(Entry, usize)>>,
    /// By motion: the length that shows whether the charters that uphold it are on the line.
    upheld: BTreeMap<Entry, usize>,
}

impl<'a> LineNeeded<'a> {
    /// A removed admin can write charters at will, and vote under them. So one that is off the line
    /// is heeded only if each step to it from the line has a vote.
    pub fn new(ledger: &'a Ledger, roster: &Roster) -> Self {
        let mut needed = Self { ledger, charters_of: BTreeMap::new(), upheld: BTreeMap::new() };
        let line = roster.line();
        for (place, &charter) in line.iter().enumerate() {
            let with_successor = line.len().min(place + 2);
            needed.note(charter, with_successor, place + 1);
            let is_off_line = |follower: &Entry| line.get(place + 1) != Some(follower);
            let mut rivals = Vec::from_iter(roster.followers(charter).filter(is_off_line));
            while let Some(rival) = rivals.pop() {
                needed.note(rival, with_successor, with_successor);
                rivals.extend(roster.followers(rival));
            }
        }
        needed
    }

    fn note(&mut self, charter: Entry, for_trustees: usize, for_upheld: usize) {
        for &trustee in self.ledger.trustees_of(charter) {
            self.charters_of.entry(trustee).or_default().push((charter, for_trustees));
        }
        for &motion in self.ledger.upholds(charter) {
            let length = self.upheld.entry(motion).or_default();
            *length = for_upheld.max(*length);
        }
    }

    /// To show whether `who` is still a trustee.
    pub fn by_trustee(&self, who: Key) -> usize {
        self.charters_of(who).last().map_or(0, |&(_, length)| length)
    }

    /// To show whether a grant or revocation is carried. Other operations need none.
    pub fn by_motion(&self, motion: Entry) -> usize {
        let ledger = self.ledger;
        if ledger.get(motion).who().is_none() {
            return 0;
        }
        let by_votes = ledger.endorsements_of(motion).iter().filter_map(|&vote| {
            let charters = self.charters_of(ledger.get(vote).author);
            charters.iter().rfind(|&&(charter, _)| ledger.in_past(charter, vote)).map(|it| it.1)
        });
        by_votes.chain(self.upheld.get(&motion).copied()).max().unwrap_or(0)
    }

    /// In ascending order of length.
    fn charters_of(&self, trustee: Key) -> &[(Entry, usize)] {
        self.charters_of.get(&trustee).map_or(&[], Vec::as_slice)
    }
}
