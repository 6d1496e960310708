//! Finding the removals in earlier dossiers that a move did not heed. Those who hold the dossiers and
//! those who have only transcripts find them alike, by the rule.

use std::collections::{BTreeMap, BTreeSet};

use super::{moving::Origin, transcript::Transcript, vouching::Judgement};
use crate::{Key, OpId, Role, bits::Bits, limits, rule::Entry};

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
        let is_heeded = |entry| {
            ledger.is_revocation(entry)
                || self.carried.get(&ledger.get(entry).author) == Some(&Role::Admin)
                || was_seen(entry) != Some(false)
        };
        let seats_of = |who| ledger.seats_of(who).iter().filter(|it| is_heeded(it.grant));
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
        let crossed = barred_by_crossing(Judgement { ledger, roster }, &is_heeded);
        let mut missed = Vec::new();
        for (&who, &role) in &self.carried {
            let role_left = role_of(who);
            let mut found =
                if role_left < Some(role) { causes(who, role) } else { BTreeSet::new() };
            let mut known_as = who;
            // Someone who never had the role there has it on the word of whoever gave it to them since.
            if role_left < Some(role)
                && found.is_empty()
                && let Some((sponsor, needed)) =
                    self.sponsors(who, later).find(|&(it, _)| seats_of(it).next().is_some())
            {
                if role_of(sponsor).is_none() {
                    found = causes(sponsor, needed);
                }
                known_as = if role_left.is_none() { sponsor } else { who };
            }
            let found = found.into_iter().map(|entry| (entry, role_left));
            let crossing =
                crossed.get(&known_as).into_iter().flatten().map(|(&it, &left)| (it, left));
            let removals =
                BTreeMap::from_iter(found.chain(crossing.filter(|it| it.1 < Some(role))));
            missed.extend(removals.into_iter().map(|(entry, role_left)| MissedRemoval {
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
    /// that person in, and so on. A new key has its place from the old one. Each comes with the least role
    /// that it needed for that.
    fn sponsors(&self, who: Key, later: &[Transcript]) -> impl Iterator<Item = (Key, Role)> {
        let sponsor = move |&(who, needed): &(Key, Role)| {
            let source = later.iter().rev().find_map(|Transcript { ledger, roster, .. }| {
                let seats = ledger.seats_of(who).iter().filter(|it| roster.passed(it.grant));
                let grant = seats.min_by_key(|it| it.rank)?.grant;
                let replaced = ledger.key_replaced_by(grant).map(|old| (old, needed));
                Some(replaced.unwrap_or((ledger.get(grant).author, Role::Admin)))
            });
            Some(source.unwrap_or((self.mover, Role::Admin))).filter(|it| it.0 != who)
        };
        std::iter::successors(sponsor(&(who, Role::Reader)), sponsor)
            .take(limits::SPONSORS_FOLLOWED)
    }
}

/// The new keys that removals have followed, and whoever only those have let in. Each comes with the
/// revocations, and the role that each of those leaves.
fn barred_by_crossing(
    judgement: Judgement,
    is_heeded: &dyn Fn(Entry) -> bool,
) -> BTreeMap<Key, BTreeMap<Entry, Option<Role>>> {
    let Judgement { ledger, roster } = judgement;
    let (crossed, mut barred) =
        (judgement.crossed_replacements(is_heeded), BTreeMap::<_, BTreeMap<_, _>>::new());
    for it in &crossed {
        barred.entry(it.new).or_default().insert(it.revocation, it.role_left);
    }
    let removed =
        BTreeSet::from_iter(crossed.iter().filter(|it| it.role_left.is_none()).map(|it| it.new));
    if removed.is_empty() {
        return barred;
    }
    let dependants =
        &judgement.unvouched(&judgement.unquestioned_roles(), &removed).readers - &removed;
    for grant in ledger.entries().filter(|&it| ledger.is_grant(it) && roster.stands(it)) {
        let Some(who) = ledger.get(grant).who().filter(|it| dependants.contains(it)) else {
            continue;
        };
        let sponsors = ledger.key_replaced_by(grant).into_iter().chain([ledger.get(grant).author]);
        let causes = Vec::from_iter(sponsors.filter_map(|it| barred.get(&it).cloned()).flatten());
        barred.entry(who).or_default().extend(causes.into_iter().filter(|it| it.1.is_none()));
    }
    barred
}
