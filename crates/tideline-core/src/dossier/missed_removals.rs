//! Finding the removals in earlier dossiers that a move did not heed. Those who hold the dossiers and
//! those who have only transcripts find them alike, by the rule.

use std::collections::BTreeSet;

use super::{moving::Origin, transcript::Transcript};
use crate::{
    Key, OpId, Role,
    bits::Bits,
    limits,
    rule::{Entry, Seat},
};

/// A revocation in an earlier dossier that lowers someone below the role with which they came along.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct MissedRemoval {
    /// Whom it removes or demotes.
    pub who: Key,
    /// The role that is left to them there.
    pub role_left: Option<Role>,
    /// Its id.
    pub revocation: OpId,
    /// Who signed it.
    pub author: Key,
    /// Whether the mover held it, and had no cause to heed it.
    pub was_seen: bool,
    /// Their new key, if it only replaces the old.
    pub successor: Option<Key>,
}

/// What only someone who holds an earlier dossier knows of a move.
#[derive(Debug, Default)]
pub(super) struct Hindsight {
    /// The entries of the old dossier in the past of the mover's pointer. They show what she had seen, if
    /// the move recorded nothing.
    pub behind_pointer: Option<Bits>,
    /// The people who are barred there, if the mover is among them. That he saw their removal is no excuse.
    pub unexcused: BTreeSet<Key>,
}

impl Origin {
    /// The removals and demotions that stand in the `known` transcripts, the latest dossier first, and
    /// that the move did not heed. The mover had seen what is `by_move`.
    pub(super) fn missed_removals(
        &self,
        known: &[Transcript],
        by_move: &[Transcript],
        Hindsight { behind_pointer, unexcused }: &Hindsight,
    ) -> Vec<MissedRemoval> {
        let mut missed = Vec::new();
        for (age, transcript) in known.iter().enumerate() {
            let seen = by_move.get(age).filter(|it| !it.ledger.is_empty());
            let was_seen = |entry: Entry| match seen {
                Some(seen) => Some(seen.holds(transcript.ledger.id(entry))),
                None => {
                    behind_pointer.as_ref().filter(|_| age == 0).map(|past| past.contains(entry.0))
                }
            };
            let stood = seen.map(|it| self.lowerings(it, &by_move[..age], &|_| Some(true)));
            let stood = stood.into_iter().flatten().map(|it| (it.who, it.revocation));
            let stood = BTreeSet::from_iter(stood);
            for mut removal in self.lowerings(transcript, &known[..age], &was_seen) {
                if stood.contains(&(removal.who, removal.revocation)) {
                    // A move takes only members of the old dossier. But someone who was removed from
                    // an older one may have been let in again since, or had the bar waived. Only of
                    // the mover herself is that worth an alert.
                    removal.was_seen = age > 0 && !unexcused.contains(&removal.who);
                    if removal.was_seen && removal.role_left.is_none() && removal.who != self.mover
                    {
                        continue;
                    }
                }
                missed.push(removal);
            }
        }
        missed
    }

    /// The revocations in one transcript that lower those who came along. The dossiers to which it led
    /// are `later`.
    fn lowerings(
        &self,
        Transcript { ledger, roster, .. }: &Transcript,
        later: &[Transcript],
        was_seen: &dyn Fn(Entry) -> Option<bool>,
    ) -> Vec<MissedRemoval> {
        // Those whom the move left out must not be able to lift a bar by granting a new seat.
        let is_heeded = |seat: &&Seat| {
            self.carried.get(&ledger.get(seat.grant).author) == Some(&Role::Admin)
                || was_seen(seat.grant) != Some(false)
        };
        let seats_of = |who| ledger.seats_of(who).iter().filter(is_heeded);
        let role_of =
            |who| seats_of(who).filter(|it| roster.is_open(ledger, it)).map(|it| it.role).max();
        let causes = |who, role| {
            let mut seats = Vec::from_iter(seats_of(who).filter(|seat| seat.role >= role));
            if seats.iter().any(|seat| roster.passed(seat.grant)) {
                seats.retain(|seat| roster.passed(seat.grant));
            }
            // What closed an earlier seat was overruled by the grant of a later one.
            let latest = BTreeSet::from_iter(ledger.heads(seats.iter().map(|seat| seat.grant)));
            seats.retain(|seat| latest.contains(&seat.grant));
            BTreeSet::from_iter(seats.iter().flat_map(|it| roster.behind_closure(ledger, it)))
        };
        let mut missed = Vec::new();
        for (&who, &role) in self.carried.iter().filter(|&(&who, &role)| role_of(who) < Some(role))
        {
            let (role_left, mut found) = (role_of(who), causes(who, role));
            // Someone who never had the role there has it on the word of whoever gave it to them since.
            let mut sponsors = self.sponsors(who, later);
            if found.is_empty()
                && let Some(sponsor) = sponsors.find(|&it| seats_of(it).next().is_some())
                && role_of(sponsor).is_none()
            {
                found = causes(sponsor, Role::Admin);
            }
            missed.extend(found.into_iter().map(|entry| MissedRemoval {
                who,
                role_left,
                revocation: ledger.id(entry),
                author: ledger.get(entry).author,
                was_seen: was_seen(entry) == Some(true),
                successor: ledger.successor_given_with(entry),
            }));
        }
        missed
    }

    /// Whoever first let `who` into one of the `later` dossiers, or else the mover; then whoever let
    /// that person in, and so on.
    fn sponsors(&self, who: Key, later: &[Transcript]) -> impl Iterator<Item = Key> {
        let sponsor = move |&who: &Key| {
            let grantor = later.iter().rev().find_map(|Transcript { ledger, roster, .. }| {
                let seats = ledger.seats_of(who).iter().filter(|it| roster.passed(it.grant));
                Some(ledger.get(seats.min_by_key(|it| it.rank)?.grant).author)
            });
            Some(grantor.unwrap_or(self.mover)).filter(|&it| it != who)
        };
        std::iter::successors(sponsor(&who), sponsor).take(limits::SPONSORS_FOLLOWED)
    }
}
