//! The two sweeps and the roster, sentence by sentence.

use std::collections::{BTreeMap, BTreeSet};

use crate::{
    graph::{CREATE, Graph, Index, Seat},
    line::Line,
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
    line: Line<'a>,
    seats: Vec<Seat<'a>>,
    passed: BTreeMap<Index, Authority<'a>>,
    standing_grants: BTreeSet<Index>,
}

/// Applies the rule to a whole graph.
pub fn decide<'a>(graph: &'a Graph<'a>) -> Decision<'a> {
    let mut decision = Decision {
        graph,
        line: Line::of(graph),
        seats: graph.seats(),
        passed: BTreeMap::new(),
        standing_grants: BTreeSet::new(),
    };
    // The `create` and everything carried pass the first sweep, and stand.
    for x in Vec::from_iter(graph.all().filter(|&x| x == CREATE || decision.line.is_carried(x))) {
        decision.passed.insert(x, Authority::Quorum);
        if !graph.is_revocation(x) {
            decision.standing_grants.insert(x);
        }
    }
    decision.first_sweep();
    decision.second_sweep();
    decision
}

impl<'a> Decision<'a> {
    /// The charters, and what they carry.
    pub fn line(&self) -> &Line<'a> {
        &self.line
    }

    /// Whether `x` passed the first sweep.
    pub fn passed(&self, x: Index) -> bool {
        self.passed.contains_key(&x)
    }

    /// Whether an edit counts, a grant or revocation stands, an endorsement passed, or a charter is
    /// on the line.
    pub fn takes_effect(&self, x: Index) -> bool {
        match self.graph.operation(x).act {
            Act::Create(_) | Act::Grant { .. } => self.standing_grants.contains(&x),
            Act::Revoke { .. } | Act::Endorse { .. } => self.passed(x),
            Act::Charter(_) => self.line.charters().contains(&x),
            Act::Edit => self.is_covered(x, Role::Editor) && !self.is_beside_revocation(x),
        }
    }

    /// Whether an admin seat covers an edit, as it must for the edit to name a person.
    pub fn is_by_admin(&self, x: Index) -> bool {
        self.is_covered(x, Role::Admin) && !self.is_beside_revocation(x)
    }

    /// What is refused or excluded, who is a member, who is removed and which charter is in force.
    pub fn outcome(&self) -> Outcome {
        let graph = self.graph;
        let label = |x| graph.operation(x).id.clone();
        let is_judged = |act: &Act| act.is_grant_or_revocation() || *act == Act::Edit;
        let judged = graph.all().filter(|&x| is_judged(&graph.operation(x).act));
        let members = self.members();
        let seated = self.seats.iter().filter(|seat| self.passed(seat.grant));
        let trustees = self.line.charters().iter().flat_map(|&charter| graph.trustees(charter).0);
        let removed = (seated.map(|seat| seat.holder).chain(trustees.map(String::as_str)))
            .filter(|&person| !members.contains_key(person))
            .map(|person| (person.to_owned(), self.removal(person, &members)))
            .collect();
        Outcome {
            refused: graph.refused().iter().map(|refusal| refusal.label.clone()).collect(),
            excluded: judged.filter(|&x| !self.takes_effect(x)).map(label).collect(),
            members,
            removed,
            charter: label(self.line.in_force()),
        }
    }

    /// Whether someone has an admin seat whose grant passed, and that no standing revocation both
    /// closes and outranks.
    pub fn can_still_revoke(&self, person: &str) -> bool {
        self.can_revoke_despite(person, |_| true)
    }

    fn can_revoke_despite(&self, person: &str, is_heeded: impl Fn(Index) -> bool) -> bool {
        let mut theirs = self.seats.iter().filter(|seat| seat.holder == person);
        theirs.any(|&seat| {
            seat.role == Role::Admin
                && self.passed(seat.grant)
                && !self.closers(seat).any(|r| self.outranks(r, seat) && is_heeded(r))
        })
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

    /// A seat passes each grant, revocation and endorsement whose author held it, provided that it
    /// is kept by every passed revocation that closes and outranks the seat.
    fn passes(&self, seat: Seat, x: Index) -> bool {
        let act = &self.graph.operation(x).act;
        matches!(act, Act::Grant { .. } | Act::Revoke { .. } | Act::Endorse { .. })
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

    /// Whether a standing revocation of the author of an edit is concurrent with it.
    fn is_beside_revocation(&self, edit: Index) -> bool {
        let graph = self.graph;
        let author = &graph.operation(edit).by;
        self.passed.keys().any(|&x| {
            matches!(&graph.operation(x).act, Act::Revoke { who, .. } if who == author)
                && !graph.past(edit).contains(&x)
                && !graph.past(x).contains(&edit)
        })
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

    /// A removal is contestable if its subject can still revoke, leaving aside any revocation that
    /// is carried but not firm; is a trustee of the charter in force; or is a trustee of an earlier
    /// one that could be given another successor.
    fn removal(&self, person: &str, members: &BTreeMap<Name, Role>) -> Removal {
        let is_trustee = |charter| self.graph.trustees(charter).0.iter().any(|name| name == person);
        let mut unsettled = self.line.unsettled(members);
        let is_heeded = |r| !self.line.is_carried(r) || self.line.is_firm(r, members);
        if self.can_revoke_despite(person, is_heeded)
            || is_trustee(self.line.in_force())
            || unsettled.any(is_trustee)
        {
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
