//! The two sweeps, over permission operations. Read this beside "Deciding" in `docs/RULE.md`.

use std::collections::{BTreeMap, BTreeSet};

use super::{Entry, Ledger, Seat};
use crate::{Action, Key, Role};

/// What an operation passed the first sweep by. The lesser is the stronger.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Authority {
    /// It is the create, or it is carried.
    Quorum,
    /// The first seat that passed it, by place in [`Roster::admin_seats`](super::Roster::admin_seats).
    Seat(u32),
}

/// The outcome of the sweeps.
#[derive(Clone, Debug, Default)]
pub(super) struct Sweeps {
    /// Every admin seat, from senior to junior.
    pub admin_seats: Vec<Seat>,
    /// By entry: its authority, if it passed.
    pub authority: Vec<Option<Authority>>,
    /// By entry: whether it stands. An endorsement stands if it passed.
    pub stands: Vec<bool>,
}

impl Sweeps {
    /// Sweeps the entries that are `present`, which must include their own ancestors.
    pub fn run(ledger: &Ledger, present: &dyn Fn(Entry) -> bool) -> Self {
        let seats = ledger.people.values().flat_map(|person| &person.seats);
        let mut admin_seats: Vec<Seat> =
            seats.filter(|seat| seat.role == Role::Admin).copied().collect();
        admin_seats.sort_unstable_by_key(|seat| seat.rank);
        let mut sweeps = Self {
            admin_seats,
            authority: vec![None; ledger.len()],
            stands: vec![false; ledger.len()],
        };
        sweeps.carry(ledger, present);
        sweeps.first_sweep(ledger, present);
        sweeps.second_sweep(ledger);
        sweeps
    }

    /// "The create and everything carried pass the first sweep, and stand."
    fn carry(&mut self, ledger: &Ledger, present: &dyn Fn(Entry) -> bool) {
        let Some(founding) = ledger.founding().filter(|_| present(Entry::CREATE)) else { return };
        let mut voters = BTreeMap::<Entry, BTreeSet<Key>>::new();
        for (trustee, _, motion) in ledger.votes().filter(|&(_, vote, _)| present(vote)) {
            voters.entry(motion).or_default().insert(trustee);
        }
        voters.retain(|_, voters| voters.len() >= founding.quorum as usize);
        for entry in voters.into_keys().chain([Entry::CREATE]) {
            self.authority[entry.index()] = Some(Authority::Quorum);
            self.stands[entry.index()] = true;
        }
    }

    /// Finds what passes, and so which revocations stand. Only a senior's revocation binds a seat
    /// here, so all that bind it have passed before its turn comes.
    fn first_sweep(&mut self, ledger: &Ledger, present: &dyn Fn(Entry) -> bool) {
        for place in 0..self.admin_seats.len() {
            let (seat, own) = (self.admin_seats[place], Authority::Seat(place as u32));
            if !self.passed(seat.grant) {
                continue;
            }
            let binding: Vec<Entry> =
                self.closers(ledger, &seat).filter(|&closer| self.outranks(closer, own)).collect();
            for &entry in ledger.authored_by(seat.holder) {
                if present(entry) && self.admits(ledger, &seat, &binding, entry) {
                    self.pass(ledger, entry, own);
                    if let Some(motion) = ledger.motion(entry)
                        && ledger.is_revocation(motion)
                        && ledger.in_past(seat.grant, motion)
                    {
                        self.pass(ledger, motion, own);
                    }
                }
            }
        }
    }

    /// Finds which grants stand. Now every standing revocation binds, whatever its rank.
    fn second_sweep(&mut self, ledger: &Ledger) {
        for place in 0..self.admin_seats.len() {
            let seat = self.admin_seats[place];
            if !self.stands[seat.grant.index()] {
                continue;
            }
            let binding: Vec<Entry> = self.closers(ledger, &seat).collect();
            for &entry in ledger.authored_by(seat.holder) {
                // What a seat covers, it has passed; so this also skips what is not present.
                if self.passed(entry) && !self.stands[entry.index()] {
                    self.stands[entry.index()] = self.admits(ledger, &seat, &binding, entry);
                }
            }
        }
    }

    fn pass(&mut self, ledger: &Ledger, entry: Entry, authority: Authority) {
        self.authority[entry.index()].get_or_insert(authority);
        self.stands[entry.index()] |= !matches!(ledger.get(entry).action, Action::Grant { .. });
    }

    /// Whether the author of `entry` held `seat`, and every one of `revocations` keeps `entry`.
    fn admits(&self, ledger: &Ledger, seat: &Seat, revocations: &[Entry], entry: Entry) -> bool {
        ledger.in_past(seat.grant, entry)
            && revocations.iter().all(|&revocation| self.keeps(ledger, revocation, entry))
    }

    pub fn passed(&self, entry: Entry) -> bool {
        self.authority.get(entry.index()).is_some_and(Option::is_some)
    }

    /// The passed revocations that close `seat`.
    pub fn closers(&self, ledger: &Ledger, seat: &Seat) -> impl Iterator<Item = Entry> {
        let naming = ledger.revocations_of(seat.holder).iter().copied();
        naming.filter(move |&revocation| self.closes(ledger, revocation, seat))
    }

    /// Whether a seat is open, given the revocations that name its holder. The latest of those is
    /// tried first, since it usually closes every earlier seat.
    pub fn is_open(&self, ledger: &Ledger, seat: &Seat, naming: &[Entry]) -> bool {
        self.stands.get(seat.grant.index()) == Some(&true)
            && !naming.iter().rev().any(|&revocation| self.closes(ledger, revocation, seat))
    }

    fn closes(&self, ledger: &Ledger, revocation: Entry, seat: &Seat) -> bool {
        self.passed(revocation) && ledger.closes(revocation, seat)
    }

    pub fn outranks(&self, revocation: Entry, seat: Authority) -> bool {
        self.authority[revocation.index()].is_some_and(|authority| authority < seat)
    }

    /// The grant of the seat that is a revocation's authority, which it cannot reach back before.
    pub fn appointment(&self, revocation: Entry) -> Option<Entry> {
        match self.authority[revocation.index()]? {
            Authority::Quorum => None,
            Authority::Seat(place) => Some(self.admin_seats[place as usize].grant),
        }
    }

    pub fn keeps(&self, ledger: &Ledger, revocation: Entry, entry: Entry) -> bool {
        ledger.keep_reaches(revocation, entry)
            || self
                .appointment(revocation)
                .is_some_and(|grant| entry == grant || ledger.in_past(entry, grant))
    }
}
