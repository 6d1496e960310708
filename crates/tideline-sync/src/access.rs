//! Who is heard, and who may read what: "Removed peers" in `docs/PROTOCOL.md`.

use std::collections::{BTreeMap, BTreeSet};

use tideline_core::{
    Action, Dossier, Key, Role,
    graph::Cut,
    rule::{Entry, Ledger, Roster, Seat},
};

use crate::{Notice, limits};

/// More than a hello takes besides its credentials.
const REST_OF_HELLO_BYTES: usize = 128;

/// How a peer is treated.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Access {
    /// As a member: it is sent everything.
    Member,
    /// It is heard and told its standing, but reads nothing new.
    Former,
}

/// Everyone whom a chain of admin grants has ever named, whatever became of the grants.
#[derive(Debug, Default)]
pub(crate) struct Lineage(BTreeMap<Key, Entry>);

impl Lineage {
    pub fn of(ledger: &Ledger, roster: &Roster) -> Self {
        let founders = ledger.founding().map_or(&[][..], |founding| &founding.admins);
        let mut named =
            BTreeMap::from_iter(founders.iter().map(|&founder| (founder, Entry::CREATE)));
        let mut admins = BTreeSet::from_iter(founders.iter().copied());
        for entry in ledger.entries() {
            let permission = ledger.get(entry);
            if let Action::Grant { who, role } = permission.action
                && (admins.contains(&permission.author) || roster.passed(entry))
            {
                named.entry(who).or_insert(entry);
                if role == Role::Admin {
                    admins.insert(who);
                }
            }
        }
        Self(named)
    }

    pub fn names(&self, who: Key) -> bool {
        self.0.contains_key(&who)
    }

    pub fn people(&self) -> impl Iterator<Item = Key> {
        self.0.keys().copied()
    }

    /// Who answers for what `who` signs: they themselves if a grant to them passed, otherwise the
    /// first such person up their chain of grants, and nobody for a stranger.
    pub fn sponsor(&self, ledger: &Ledger, roster: &Roster, who: Key) -> Option<Key> {
        // Each step goes to someone who was named earlier, so this ends.
        let grantor = |who: &Key| self.0.get(who).map(|&grant| ledger.get(grant).author);
        std::iter::successors(Some(who), grantor)
            .take(self.0.len() + 1)
            .find(|&who| roster.standing(who).is_some())
    }
}

/// The chain of grants that shows `who` to a peer that has not heard of them.
pub fn credentials(dossier: &Dossier, who: Key) -> Vec<Notice> {
    let (graph, ledger) = (dossier.graph(), dossier.graph().ledger());
    let passed = ledger.seats_of(who).iter().filter(|seat| dossier.roster().passed(seat.grant));
    let seat = passed.min_by_key(|seat| seat.rank).or(ledger.seats_of(who).first());
    let grantors_seat = |seat: &&Seat| {
        let seats = ledger.seats_of(ledger.get(seat.grant).author).iter();
        seats
            .filter(|held| held.role == Role::Admin && ledger.in_past(held.grant, seat.grant))
            .min_by_key(|held| held.rank)
    };
    let chain =
        std::iter::successors(seat, grantors_seat).filter_map(|seat| Notice::of(graph, seat.grant));
    let mut chain = Vec::from_iter(chain.take(limits::CREDENTIALS + 1));
    chain.reverse();
    let size: usize = chain.iter().map(Notice::size_bytes).sum();
    if chain.len() <= limits::CREDENTIALS && size + REST_OF_HELLO_BYTES < limits::HELLO_BYTES {
        chain
    } else {
        Vec::new()
    }
}

/// Who answers for a peer that is known only by its `chain` of grants: the nearest grantor in it to
/// whom a grant passed. Nothing is believed of the chain but its signatures.
pub(crate) fn introducer(roster: &Roster, chain: &[Notice], peer: Key) -> Option<Key> {
    let grantor = |&who: &Key| {
        let mut grants = chain.iter().map(|notice| &notice.permission);
        grants.find(|grant| grant.who() == Some(who)).map(|grant| grant.author)
    };
    std::iter::successors(Some(peer), grantor)
        .take(chain.len() + 1)
        .find(|&who| roster.standing(who).is_some())
}

/// `held`, and what a former member may be sent besides: for each of their seats, the past that all
/// the revocations behind its closing share; and every permission operation that needs no more.
///
/// Because it is what they *share*, a revocation of one's own on newer heads widens nothing.
pub(crate) fn readable_by_former(dossier: &Dossier, who: Key, held: &Cut, essentials: &Cut) -> Cut {
    let (graph, view) = (dossier.graph(), dossier.now());
    let mut pasts = BTreeMap::new();
    let mut readable = held.clone();
    for seat in graph.ledger().seats_of(who) {
        let mut shared: Option<Cut> = None;
        for revocation in view.behind_closure(seat) {
            let past = pasts.entry(revocation).or_insert_with(|| {
                let mut past = held.clone();
                graph.add_history(&mut past, graph.piece(graph.op_of(revocation)).links());
                past
            });
            shared.get_or_insert_with(|| past.clone()).intersect(past);
        }
        readable.merge(&shared.unwrap_or_default());
    }
    for op in graph.ledger().entries().map(|entry| graph.op_of(entry)) {
        if essentials.contains(graph, op)
            && !readable.contains(graph, op)
            && graph.piece(op).links().into_iter().all(|link| readable.contains(graph, link))
        {
            readable.insert(graph, op);
        }
    }
    readable
}
