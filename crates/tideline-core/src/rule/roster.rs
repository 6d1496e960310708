//! Who is a member, who is removed, and how finally.

use std::collections::BTreeMap;

use super::{Authority, Entry, Ledger, Seat, sweep::Sweeps};
use crate::{Key, Role};

/// Whether a removed person can undo their removal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Removal {
    /// Nothing that they sign can.
    Final,
    /// They can, until a senior or the trustees confirm it.
    Contestable,
}

impl Removal {
    /// The word for it.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Final => "final",
            Self::Contestable => "contestable",
        }
    }
}

/// Where someone stands who has a seat whose grant passed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    /// They hold an open seat; this is their highest role.
    Member(Role),
    /// They hold none.
    Removed(Removal),
}

/// The permission state that follows from a [`Ledger`]. Methods that take a ledger need that one.
#[derive(Clone, Debug, Default)]
pub struct Roster {
    sweeps: Sweeps,
    people: BTreeMap<Key, Standing>,
}

impl Roster {
    /// Decides a whole ledger.
    pub fn decide(ledger: &Ledger) -> Self {
        Self::decide_among(ledger, &|_| true)
    }

    /// Decides as if the ledger held only what is `present`, which must include its own ancestors.
    pub fn decide_among(ledger: &Ledger, present: &dyn Fn(Entry) -> bool) -> Self {
        let mut roster = Self { sweeps: Sweeps::run(ledger, present), people: BTreeMap::new() };
        let (mut members, mut removed) = (Vec::new(), Vec::new());
        for (&who, person) in &ledger.people {
            let is_open = |seat: &&Seat| roster.sweeps.is_open(ledger, seat, &person.revocations);
            let open = person.seats.iter().filter(is_open);
            if let Some(role) = open.map(|seat| seat.role).max() {
                members.push((who, Standing::Member(role)));
            } else if person.seats.iter().any(|seat| roster.passed(seat.grant)) {
                removed.push(who);
            }
        }
        roster.people = BTreeMap::from_iter(members);
        for who in removed {
            roster.people.insert(who, Standing::Removed(roster.removal(ledger, who)));
        }
        roster
    }

    fn removal(&self, ledger: &Ledger, who: Key) -> Removal {
        let passed = || ledger.seats_of(who).iter().filter(|seat| self.passed(seat.grant));
        let closed_by_quorum = |seat| {
            self.closers(ledger, seat)
                .any(|closer| self.authority(closer) == Some(Authority::Quorum))
        };
        let outsiders_make_a_quorum = || {
            let outsiders =
                ledger.trustees().iter().filter(|&&key| self.role(key).is_none()).count();
            ledger.founding().is_some_and(|founding| outsiders >= founding.quorum as usize)
        };
        let contestable = passed().any(|seat| self.can_revoke(ledger, seat))
            || (ledger.trustees().contains(&who)
                && (!passed().all(closed_by_quorum) || outsiders_make_a_quorum()));
        if contestable { Removal::Contestable } else { Removal::Final }
    }

    /// Where `who` stands, unless no grant to them ever passed.
    pub fn standing(&self, who: Key) -> Option<Standing> {
        self.people.get(&who).copied()
    }

    /// The role of `who`, if they are a member.
    pub fn role(&self, who: Key) -> Option<Role> {
        match self.standing(who)? {
            Standing::Member(role) => Some(role),
            Standing::Removed(_) => None,
        }
    }

    /// The members and the removed, by key.
    pub fn people(&self) -> impl Iterator<Item = (Key, Standing)> {
        self.people.iter().map(|(&who, &standing)| (who, standing))
    }

    /// The members, by key.
    pub fn members(&self) -> impl Iterator<Item = (Key, Role)> {
        self.people().filter_map(|(who, standing)| match standing {
            Standing::Member(role) => Some((who, role)),
            Standing::Removed(_) => None,
        })
    }

    /// The removed, by key.
    pub fn removed(&self) -> impl Iterator<Item = (Key, Removal)> {
        self.people().filter_map(|(who, standing)| match standing {
            Standing::Member(_) => None,
            Standing::Removed(removal) => Some((who, removal)),
        })
    }

    /// Every admin seat in the ledger, from senior to junior, whatever became of its grant.
    pub fn admin_seats(&self) -> &[Seat] {
        &self.sweeps.admin_seats
    }

    /// Whether an operation passed the first sweep.
    pub fn passed(&self, entry: Entry) -> bool {
        self.sweeps.passed(entry)
    }

    /// What it passed by.
    pub fn authority(&self, entry: Entry) -> Option<Authority> {
        *self.sweeps.authority.get(entry.index())?
    }

    /// Whether an operation stands. An endorsement is said to if it passed.
    pub fn stands(&self, entry: Entry) -> bool {
        self.sweeps.stands.get(entry.index()) == Some(&true)
    }

    /// Whether the seat's grant stands and no standing revocation closes it.
    pub fn is_open(&self, ledger: &Ledger, seat: &Seat) -> bool {
        self.sweeps.is_open(ledger, seat, ledger.revocations_of(seat.holder))
    }

    /// Whether this is an admin seat whose grant passed, and which no standing revocation both
    /// closes and outranks. Such a seat can still revoke, even when it is not open.
    pub fn can_revoke(&self, ledger: &Ledger, seat: &Seat) -> bool {
        seat.role == Role::Admin
            && self.passed(seat.grant)
            && !self.closers(ledger, seat).any(|closer| self.outranks(closer, seat))
    }

    /// The standing revocations that close `seat`.
    pub fn closers(&self, ledger: &Ledger, seat: &Seat) -> impl Iterator<Item = Entry> {
        self.sweeps.closers(ledger, seat)
    }

    /// Whether a revocation's authority is the quorum, or strictly senior to the admin `seat`.
    pub fn outranks(&self, revocation: Entry, seat: &Seat) -> bool {
        let place = self.admin_seats().partition_point(|other| other.rank < seat.rank);
        self.sweeps.outranks(revocation, Authority::Seat(place as u32))
    }

    /// Whether a standing revocation keeps a permission operation of the person that it names.
    pub fn keeps(&self, ledger: &Ledger, revocation: Entry, entry: Entry) -> bool {
        self.sweeps.keeps(ledger, revocation, entry)
    }

    /// The grant whose past a standing revocation keeps, because its seat is the authority.
    pub fn appointment(&self, revocation: Entry) -> Option<Entry> {
        if self.passed(revocation) { self.sweeps.appointment(revocation) } else { None }
    }

    /// The people whose edits may have other verdicts than under `earlier`.
    pub(crate) fn differences(&self, ledger: &Ledger, earlier: &Self) -> impl Iterator<Item = Key> {
        let differs = move |&entry: &Entry| {
            self.stands(entry) != earlier.stands(entry)
                || self.appointment(entry) != earlier.appointment(entry)
        };
        ledger.entries().filter(differs).filter_map(|entry| ledger.get(entry).who())
    }
}
