//! The rule, sentence by sentence.

use std::collections::{BTreeMap, BTreeSet};

use crate::{
    graph::{CREATE, Graph, Index, Seat},
    scenario::{Act, Name, Outcome, Removal, Role},
};

/// What passed an operation in the first sweep.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Authority<'a> {
    Quorum,
    Seat(Seat<'a>),
}

/// The verdict on every operation of a graph.
#[derive(Clone, Debug)]
pub struct Decision<'a> {
    graph: &'a Graph<'a>,
    seats: Vec<Seat<'a>>,
    passed: BTreeMap<Index, Authority<'a>>,
    standing_grants: BTreeSet<Index>,
}

/// Applies the rule to a whole graph.
pub fn decide<'a>(graph: &'a Graph<'a>) -> Decision<'a> {
    let mut decision = Decision {
        graph,
        seats: graph.seats(),
        passed: BTreeMap::new(),
        standing_grants: BTreeSet::new(),
    };
    // The `create` and everything carried pass the first sweep, and stand.
    for x in graph.all().filter(|&x| x == CREATE || is_carried(graph, x)) {
        decision.passed.insert(x, Authority::Quorum);
        if !graph.is_revocation(x) {
            decision.standing_grants.insert(x);
        }
    }
    decision.first_sweep();
    decision.second_sweep();
    decision
}

/// A motion is carried once a quorum of distinct trustees has endorsed it.
fn is_carried(graph: &Graph, motion: Index) -> bool {
    let endorsements = graph.all().filter(|&x| graph.motion(x) == Some(motion));
    let endorsers: BTreeSet<&Name> = endorsements.map(|x| &graph.operation(x).by).collect();
    let charter = graph.charter();
    charter.trustees.iter().filter(|trustee| endorsers.contains(trustee)).count() >= charter.quorum
}

impl<'a> Decision<'a> {
    /// Whether `x` passed the first sweep.
    pub fn passed(&self, x: Index) -> bool {
        self.passed.contains_key(&x)
    }

    /// Whether an edit counts, a grant or revocation stands, or an endorsement passed.
    pub fn takes_effect(&self, x: Index) -> bool {
        match self.graph.operation(x).act {
            Act::Create(_) | Act::Grant { .. } => self.standing_grants.contains(&x),
            Act::Revoke { .. } | Act::Endorse { .. } => self.passed(x),
            Act::Edit => self.is_covered(x, Role::Editor),
        }
    }

    /// Whether an admin seat covers an edit, as it must for the edit to name a person.
    pub fn is_by_admin(&self, x: Index) -> bool {
        self.is_covered(x, Role::Admin)
    }

    /// What is excluded, who is a member and who is removed.
    pub fn outcome(&self) -> Outcome {
        let judged = self.graph.all().filter(|&x| self.graph.motion(x).is_none());
        let excluded = judged.filter(|&x| !self.takes_effect(x));
        let members = self.members();
        let removed = self
            .seats
            .iter()
            .filter(|seat| self.passed(seat.grant) && !members.contains_key(seat.holder))
            .map(|seat| (seat.holder.to_owned(), self.removal(seat.holder, &members)))
            .collect();
        let excluded = excluded.map(|x| self.graph.operation(x).id.clone()).collect();
        Outcome { excluded, members, removed }
    }

    /// Takes the admin seats from senior to junior, skipping any whose grant has not passed.
    fn first_sweep(&mut self) {
        let graph = self.graph;
        for seat in self.seats.clone() {
            if seat.role != Role::Admin || !self.passed(seat.grant) {
                continue;
            }
            for x in graph.all() {
                if !self.passes(seat, x) {
                    continue;
                }
                let adopted = graph.motion(x).filter(|&motion| {
                    graph.is_revocation(motion) && graph.past(motion).contains(&seat.grant)
                });
                for passing in std::iter::once(x).chain(adopted) {
                    self.passed.entry(passing).or_insert(Authority::Seat(seat));
                }
            }
        }
    }

    /// A seat passes each permission operation whose author held it, provided that it is kept by
    /// every passed revocation that closes and outranks the seat.
    fn passes(&self, seat: Seat, x: Index) -> bool {
        self.graph.operation(x).act != Act::Edit
            && self.graph.held(x, seat)
            && self.closers(seat).filter(|&r| self.outranks(r, seat)).all(|r| self.keeps(r, x))
    }

    /// From senior to junior, a grant stands if an admin seat covers it.
    fn second_sweep(&mut self) {
        for seat in self.seats.clone() {
            if self.is_covered(seat.grant, Role::Admin) {
                self.standing_grants.insert(seat.grant);
            }
        }
    }

    fn is_covered(&self, x: Index, least: Role) -> bool {
        self.seats.iter().any(|&seat| seat.role >= least && self.covers(seat, x))
    }

    /// A seat covers `x` if its grant stands, the author of `x` held it, and `x` is kept by every
    /// standing revocation that closes it.
    fn covers(&self, seat: Seat, x: Index) -> bool {
        self.graph.held(x, seat)
            && self.standing_grants.contains(&seat.grant)
            && self.closers(seat).all(|revocation| self.keeps(revocation, x))
    }

    /// The revocations that have passed and close a seat.
    fn closers(&self, seat: Seat) -> impl Iterator<Item = Index> {
        self.passed.keys().copied().filter(move |&x| self.graph.closes(x, seat))
    }

    /// A revocation outranks a seat if its authority is the quorum or a strictly senior seat.
    fn outranks(&self, revocation: Index, seat: Seat) -> bool {
        match self.passed[&revocation] {
            Authority::Quorum => true,
            Authority::Seat(authority) => authority.rank < seat.rank,
        }
    }

    /// A revocation keeps what its `keep` reaches. If its authority is a seat, it also keeps that
    /// seat's grant and the grant's past.
    fn keeps(&self, revocation: Index, x: Index) -> bool {
        self.graph.keep_reaches(revocation, x)
            || match self.passed[&revocation] {
                Authority::Quorum => false,
                Authority::Seat(seat) => {
                    x == seat.grant || self.graph.past(seat.grant).contains(&x)
                }
            }
    }

    /// A seat is open if its grant stands and no standing revocation closes it.
    fn is_open(&self, seat: Seat) -> bool {
        self.standing_grants.contains(&seat.grant) && self.closers(seat).next().is_none()
    }

    fn members(&self) -> BTreeMap<Name, Role> {
        highest_roles(self.seats.iter().copied().filter(|&seat| self.is_open(seat)))
    }

    fn removal(&self, person: &str, members: &BTreeMap<Name, Role>) -> Removal {
        let theirs = || {
            self.seats
                .iter()
                .copied()
                .filter(|seat| seat.holder == person && self.passed(seat.grant))
        };
        let can_still_revoke = theirs().any(|seat| {
            seat.role == Role::Admin && !self.closers(seat).any(|r| self.outranks(r, seat))
        });
        let not_voted_out =
            theirs().any(|seat| !self.closers(seat).any(|r| self.passed[&r] == Authority::Quorum));
        let charter = self.graph.charter();
        let is_trustee = charter.trustees.iter().any(|trustee| trustee == person);
        let outsiders = charter.trustees.iter().filter(|&name| !members.contains_key(name)).count();
        if can_still_revoke || (is_trustee && (not_voted_out || outsiders >= charter.quorum)) {
            Removal::Contestable
        } else {
            Removal::Final
        }
    }
}

/// The holders of some seats, each with their highest role.
pub fn highest_roles<'a>(seats: impl Iterator<Item = Seat<'a>>) -> BTreeMap<Name, Role> {
    let mut roles = BTreeMap::new();
    for seat in seats {
        let role = roles.entry(seat.holder.to_owned()).or_insert(seat.role);
        *role = seat.role.max(*role);
    }
    roles
}
