//! Votes, adoption, the line, and what is carried. Read this beside "Charters" in `docs/RULE.md`.

use std::collections::{BTreeMap, BTreeSet};

use super::{Entry, Ledger};
use crate::Key;

/// The line of charters, and the votes that it rests on.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Line {
    /// From the create to the charter in force.
    pub charters: Vec<Entry>,
    /// The trustees of all those.
    pub trustees: BTreeSet<Key>,
    /// Each motion that one of those upholds, with the place on the line of the first that does.
    pub upheld: BTreeMap<Entry, usize>,
    /// Who has voted for what. A vote for a charter is one under the charter that it follows, and a
    /// vote for anything else is one under the charter in force.
    votes: BTreeSet<(Entry, Key)>,
    /// By motion, how many such voters it has.
    tallies: BTreeMap<Entry, u32>,
    /// Each charter that has a vote, after the charter that it follows.
    followers: BTreeSet<(Entry, Entry)>,
}

impl Line {
    /// Counts the votes that are `present`. Every trustee is taken to have voted for the motions
    /// that are `assumed`.
    pub fn count(ledger: &Ledger, present: &dyn Fn(Entry) -> bool, assumed: &[Entry]) -> Self {
        let mut line = Self::default();
        if ledger.is_empty() || !present(Entry::CREATE) {
            return line;
        }
        let endorsements = ledger.entries().filter(|&entry| ledger.motion(entry).is_some());
        let endorsements = Vec::from_iter(endorsements.filter(|&entry| present(entry)));
        // No charter is in force yet, so this counts just the votes for charters.
        line.count_all(ledger, &endorsements, assumed);
        let successor = |&charter: &Entry| line.successor(ledger, charter);
        line.charters = std::iter::successors(Some(Entry::CREATE), successor).collect();
        let trustees = line.charters.iter().flat_map(|&charter| ledger.trustees_of(charter));
        line.trustees = trustees.copied().collect();
        for (place, &charter) in line.charters.iter().enumerate().rev() {
            line.upheld.extend(ledger.upholds(charter).iter().map(|&motion| (motion, place)));
        }
        line.count_all(ledger, &endorsements, assumed);
        line
    }

    fn count_all(&mut self, ledger: &Ledger, endorsements: &[Entry], assumed: &[Entry]) {
        for &endorsement in endorsements {
            self.count_vote(ledger, endorsement);
        }
        for &motion in assumed {
            let trustees = self.electorate(ledger, motion).map(|it| ledger.trustees_of(it));
            for &trustee in trustees.unwrap_or_default() {
                self.record(ledger, motion, trustee);
            }
        }
    }

    /// Counts `entry` if it is a vote, and returns its motion if this vote completes a quorum.
    pub fn count_vote(&mut self, ledger: &Ledger, entry: Entry) -> Option<Entry> {
        let motion = ledger.motion(entry)?;
        let charter = self.electorate(ledger, motion)?;
        let is_new = ledger.is_vote_under(entry, charter)
            && self.record(ledger, motion, ledger.get(entry).author);
        (is_new && self.tallies[&motion] == ledger.quorum_of(charter)).then_some(motion)
    }

    /// Notes a vote, and says whether it is its voter's first for that motion.
    fn record(&mut self, ledger: &Ledger, motion: Entry, voter: Key) -> bool {
        let is_new = self.votes.insert((motion, voter));
        *self.tallies.entry(motion).or_default() += u32::from(is_new);
        self.followers.extend(ledger.follows(motion).map(|followed| (followed, motion)));
        is_new
    }

    /// The charter whose trustees decide on `motion`.
    pub fn electorate(&self, ledger: &Ledger, motion: Entry) -> Option<Entry> {
        ledger.follows(motion).or(self.in_force())
    }

    /// "The last on the line is in force."
    pub fn in_force(&self) -> Option<Entry> {
        self.charters.last().copied()
    }

    /// "Each charter on it is succeeded by the latest of its adopted followers."
    fn successor(&self, ledger: &Ledger, charter: Entry) -> Option<Entry> {
        let adopted = self.followers(charter).filter(|&follower| self.has_quorum(ledger, follower));
        adopted.max_by_key(|&follower| ledger.lateness(follower))
    }

    /// Whether a charter that has just been adopted belongs on the line.
    pub fn is_changed_by(&self, ledger: &Ledger, adopted: Entry) -> bool {
        // A charter arrives after the one that it follows, so the line is sorted.
        let place = ledger.follows(adopted).and_then(|it| self.charters.binary_search(&it).ok());
        let is_earlier = |&successor: &Entry| ledger.lateness(successor) < ledger.lateness(adopted);
        place.is_some_and(|place| self.charters.get(place + 1).is_none_or(is_earlier))
    }

    /// "A grant or revocation is carried if a charter on the line upholds it, or a quorum has voted
    /// for it under the charter in force."
    pub fn carried(&self, ledger: &Ledger) -> impl Iterator<Item = Entry> {
        self.upheld.keys().copied().chain(self.carried_by_votes(ledger))
    }

    pub fn carried_by_votes(&self, ledger: &Ledger) -> impl Iterator<Item = Entry> {
        let motions = self.tallies.keys().copied();
        motions.filter(|&motion| !ledger.is_charter(motion) && self.has_quorum(ledger, motion))
    }

    pub fn has_quorum(&self, ledger: &Ledger, motion: Entry) -> bool {
        let tally = self.tallies.get(&motion).zip(self.electorate(ledger, motion));
        tally.is_some_and(|(&votes, charter)| votes >= ledger.quorum_of(charter))
    }

    pub fn voters(&self, motion: Entry) -> impl Iterator<Item = Key> {
        let votes = self.votes.range((motion, Key([0; 32]))..=(motion, Key([u8::MAX; 32])));
        votes.map(|&(_, voter)| voter)
    }

    /// The charters that follow `charter` and have a vote.
    pub fn followers(&self, charter: Entry) -> impl Iterator<Item = Entry> {
        let pairs = self.followers.range((charter, Entry::CREATE)..=(charter, Entry(u32::MAX)));
        pairs.map(|&(_, follower)| follower)
    }
}
