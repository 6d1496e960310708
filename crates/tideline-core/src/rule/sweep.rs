//! The two sweeps, over permission operations. Read this beside "Deciding" in `docs/RULE.md`.

use std::collections::{BTreeMap, BTreeSet};

use super::{Entry, Ledger, Rank, Seat, candidates::Candidates};
use crate::{Key, Role};

/// What an operation passed the first sweep by. The lesser is the stronger.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Authority {
    /// It is the create, or it is carried.
    Quorum,
    /// The first seat that passed it.
    Seat {
        /// The seat's rank.
        rank: Rank,
        /// The seat's grant.
        grant: Entry,
    },
}

impl From<&Seat> for Authority {
    fn from(seat: &Seat) -> Self {
        Self::Seat { rank: seat.rank, grant: seat.grant }
    }
}

/// The outcome of the sweeps.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Sweeps {
    /// By entry: its authority, if it passed.
    authority: Vec<Option<Authority>>,
    /// By entry: whether it stands. A charter or an endorsement is said to if it passed.
    stands: Vec<bool>,
}

/// The candidates that no seat has admitted so far, by author.
type Waiting<'a> = BTreeMap<Key, Candidates<'a>>;

impl Sweeps {
    /// Makes room for the entries of a ledger that has grown. They have not passed.
    pub fn grow(&mut self, ledger: &Ledger) {
        self.authority.resize(ledger.len(), None);
        self.stands.resize(ledger.len(), false);
    }

    /// "The create and everything carried pass the first sweep, and stand."
    pub fn carry(&mut self, entry: Entry) {
        self.authority[entry.index()] = Some(Authority::Quorum);
        self.stands[entry.index()] = true;
    }

    /// Runs both sweeps over `entries`, taking every other verdict as it is.
    pub fn run(&mut self, ledger: &Ledger, entries: &[Entry]) {
        self.run_among(ledger, entries, admin_seats(ledger, entries).into_iter());
    }

    /// The same, given the authors' admin seats from senior to junior. Those whose grants cannot pass
    /// may be left out.
    pub fn run_among<'a>(
        &mut self,
        ledger: &Ledger,
        entries: &[Entry],
        seats: impl Iterator<Item = &'a Seat> + Clone,
    ) {
        self.first_sweep(ledger, entries, seats.clone());
        self.second_sweep(ledger, entries, seats);
    }

    /// Finds what passes, and so which revocations stand. Only a senior's revocation binds a seat
    /// here, so all that bind it have passed before its turn comes.
    fn first_sweep<'a>(
        &mut self,
        ledger: &Ledger,
        entries: &[Entry],
        seats: impl Iterator<Item = &'a Seat>,
    ) {
        let endorsed_revocation =
            |entry| ledger.motion(entry).filter(|&it| ledger.is_revocation(it));
        let endorsed =
            entries.iter().filter_map(|&entry| Some((entry, endorsed_revocation(entry)?)));
        let mut waiting =
            waiting(ledger, entries.iter().map(|&entry| (entry, entry)).chain(endorsed));
        for seat in seats {
            if waiting.is_empty() {
                break;
            } else if !self.passed(seat.grant) {
                continue;
            }
            let binds = |it| self.closes(ledger, it, seat) && self.outranks(it, seat);
            for entry in self.admit(ledger, seat, binds, &mut waiting) {
                let authority = self.authority[entry.index()].get_or_insert(seat.into());
                *authority = Authority::from(seat).min(*authority);
                self.stands[entry.index()] |= !ledger.is_grant(entry);
            }
        }
    }

    /// Finds which grants stand. Now every standing revocation binds, whatever its rank.
    fn second_sweep<'a>(
        &mut self,
        ledger: &Ledger,
        entries: &[Entry],
        seats: impl Iterator<Item = &'a Seat>,
    ) {
        // What a seat covers, it has passed.
        let grants = entries.iter().filter(|&&entry| self.passed(entry) && !self.stands(entry));
        let mut waiting = waiting(ledger, grants.map(|&grant| (grant, grant)));
        for seat in seats {
            if waiting.is_empty() {
                break;
            } else if !self.stands(seat.grant) {
                continue;
            }
            for grant in self.admit(ledger, seat, |it| self.closes(ledger, it, seat), &mut waiting)
            {
                self.stands[grant.index()] = true;
            }
        }
    }

    /// Takes from `waiting` the operations whose author held `seat`, and that are kept by every
    /// revocation which `binds` it. Returns their motions.
    fn admit(
        &self,
        ledger: &Ledger,
        seat: &Seat,
        binds: impl Fn(Entry) -> bool,
        waiting: &mut Waiting,
    ) -> Vec<Entry> {
        let keeps = |it, signed| self.keeps(ledger, it, signed);
        let Some(candidates) = waiting.get_mut(&seat.holder) else { return Vec::new() };
        let admitted = candidates.admit(ledger, seat, binds, keeps);
        if candidates.is_empty() {
            waiting.remove(&seat.holder);
        }
        admitted
    }

    /// How many entries have been decided.
    pub fn len(&self) -> usize {
        self.stands.len()
    }

    pub fn authority(&self, entry: Entry) -> Option<Authority> {
        *self.authority.get(entry.index())?
    }

    pub fn passed(&self, entry: Entry) -> bool {
        self.authority(entry).is_some()
    }

    pub fn stands(&self, entry: Entry) -> bool {
        self.stands.get(entry.index()) == Some(&true)
    }

    /// Whether a revocation of the holder of `seat` has passed, and closes it.
    pub fn closes(&self, ledger: &Ledger, revocation: Entry, seat: &Seat) -> bool {
        self.passed(revocation) && ledger.closes(revocation, seat)
    }

    /// "A revocation outranks a seat if its authority is the quorum or a strictly senior seat."
    pub fn outranks(&self, revocation: Entry, seat: &Seat) -> bool {
        self.authority(revocation).is_some_and(|authority| authority < seat.into())
    }

    /// The grant of the seat that is a revocation's authority, which it cannot reach back before.
    pub fn appointment(&self, revocation: Entry) -> Option<Entry> {
        match self.authority(revocation)? {
            Authority::Quorum => None,
            Authority::Seat { grant, .. } => Some(grant),
        }
    }

    /// Whether a revocation keeps an operation of the person that it names.
    pub fn keeps(&self, ledger: &Ledger, revocation: Entry, entry: Entry) -> bool {
        ledger.keep_reaches(revocation, entry)
            || self
                .appointment(revocation)
                .is_some_and(|grant| entry == grant || ledger.in_past(entry, grant))
    }
}

/// Makes candidates of pairs of an operation and its motion.
fn waiting(ledger: &Ledger, pairs: impl Iterator<Item = (Entry, Entry)>) -> Waiting<'_> {
    let mut waiting = Waiting::new();
    for (signed, motion) in pairs {
        let author = ledger.get(signed).author;
        let candidates = waiting.entry(author).or_insert_with(|| Candidates::new(ledger, author));
        candidates.push(ledger, signed, motion);
    }
    waiting
}

/// The admin seats of the authors of `entries`, from senior to junior.
fn admin_seats<'a>(ledger: &'a Ledger, entries: &[Entry]) -> Vec<&'a Seat> {
    let authors = BTreeSet::from_iter(entries.iter().map(|&entry| ledger.get(entry).author));
    let seats = authors.into_iter().flat_map(|author| ledger.seats_of(author));
    let mut seats = Vec::from_iter(seats.filter(|seat| seat.role == Role::Admin));
    seats.sort_by_key(|seat| seat.rank);
    seats
}
