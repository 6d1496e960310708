//! Who is a member, who is removed, and how finally.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
};

use super::{Authority, Entry, Ledger, Rank, Seat, UnsafeStep, line::Line, sweep::Sweeps};
use crate::{Key, Role};

/// Whether a removed person can undo their removal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Removal {
    /// Nothing that they sign can.
    Final,
    /// They can, until a senior or the trustees confirm it, or a charter leaves them out.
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

/// Where someone stands who has a seat whose grant passed, or is a trustee of a charter on the line.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    /// They hold an open seat; this is their highest role.
    Member(Role),
    /// They hold none.
    Removed(Removal),
}

/// The permission state that follows from a [`Ledger`]. Methods that take a ledger need that one.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Roster {
    pub(super) line: Line,
    pub(super) sweeps: Sweeps,
    /// By holder: the admin seats whose grants passed, which alone can pass anything new.
    pub(super) admin_seats: BTreeMap<Key, BTreeMap<Rank, Seat>>,
    people: BTreeMap<Key, Standing>,
    /// The trustees of the charter in force, and their quorum.
    trustees: Vec<Key>,
    quorum: u32,
    unsafe_steps: Vec<UnsafeStep>,
    /// The place on the line of the first charter that is not secure. None after it is either.
    first_insecure: Option<usize>,
}

/// Deciding.
impl Roster {
    /// Decides a whole ledger.
    pub fn decide(ledger: &Ledger) -> Self {
        Self::decide_among(ledger, &|_| true)
    }

    /// Decides as if the ledger held only what is `present`, in which case an absent ancestor passes
    /// only by an endorsement or a charter that is present.
    pub fn decide_among(ledger: &Ledger, present: &dyn Fn(Entry) -> bool) -> Self {
        Self::decide_assuming(ledger, present, &[])
    }

    /// Decides as if every trustee had voted for these motions, and had then seen the result.
    pub fn decide_with_quorum_for(ledger: &Ledger, motions: &[Entry]) -> Self {
        Self::decide_assuming(ledger, &|_| true, motions)
    }

    /// [`Roster::decide_among`] and [`Roster::decide_with_quorum_for`] at once.
    pub(crate) fn decide_assuming(
        ledger: &Ledger,
        present: &dyn Fn(Entry) -> bool,
        assumed: &[Entry],
    ) -> Self {
        let line = Line::count(ledger, present, assumed);
        let carried = BTreeSet::from_iter(line.carried(ledger));
        let mut roster = Self::decide_seats(ledger, present, line, &carried);
        roster.judge_trustees(ledger, present, assumed);
        roster
    }

    /// The members and the verdicts if just these motions were carried. It says nothing reliable of
    /// charters, or of whether a removal is final.
    pub(crate) fn supposing_carried(
        &self,
        ledger: &Ledger,
        present: &dyn Fn(Entry) -> bool,
        carried: &BTreeSet<Entry>,
    ) -> Self {
        Self::decide_seats(ledger, present, self.line.clone(), carried)
    }

    fn decide_seats(
        ledger: &Ledger,
        present: &dyn Fn(Entry) -> bool,
        line: Line,
        carried: &BTreeSet<Entry>,
    ) -> Self {
        let mut sweeps = Sweeps::default();
        sweeps.grow(ledger);
        let Some(in_force) = line.in_force() else { return Self { sweeps, ..Self::default() } };
        carried.iter().chain([&Entry::CREATE]).for_each(|&entry| sweeps.carry(entry));
        sweeps.run(ledger, &Vec::from_iter(ledger.entries().filter(|&entry| present(entry))));

        let (trustees, quorum) =
            (ledger.trustees_of(in_force).to_vec(), ledger.quorum_of(in_force));
        let mut roster = Self { line, sweeps, trustees, quorum, ..Self::default() };
        for who in ledger.named() {
            ledger.seats_of(who).iter().for_each(|seat| roster.note_seat(seat));
            roster.judge_seats(ledger, who);
        }
        roster
    }

    /// Lists a seat among the admin seats whose grants passed, if it is one.
    pub(super) fn note_seat(&mut self, seat: &Seat) {
        if seat.role == Role::Admin && self.passed(seat.grant) {
            self.admin_seats.entry(seat.holder).or_default().insert(seat.rank, *seat);
        }
    }

    /// Finds where `who` stands by their seats alone. A trustee needs [`Roster::judge_trustees`] too.
    pub(super) fn judge_seats(&mut self, ledger: &Ledger, who: Key) {
        let (seats, revocations) = (ledger.seats_of(who), ledger.revocations_of(who));
        let open = seats.iter().filter(|seat| self.is_open_despite(ledger, seat, revocations));
        let mut highest = None;
        for seat in open {
            highest = highest.max(Some(seat.role));
            if seat.role == Role::Admin {
                break;
            }
        }
        let standing = if let Some(role) = highest {
            Standing::Member(role)
        } else if seats.iter().any(|seat| self.could_revoke_again(ledger, seat)) {
            Standing::Removed(Removal::Contestable)
        } else if seats.iter().any(|it| self.passed(it.grant)) || self.line.trustees.contains(&who)
        {
            Standing::Removed(Removal::Final)
        } else {
            return;
        };
        self.people.insert(who, standing);
    }

    /// Finds the steps of the line that could be undone, and so which charters are secure. The removal
    /// of a trustee is contestable if their charter is in force, or begins such a step.
    pub(super) fn judge_trustees(
        &mut self,
        ledger: &Ledger,
        present: &dyn Fn(Entry) -> bool,
        assumed: &[Entry],
    ) {
        let unsafe_steps = self.line.steps(ledger).filter_map(|step| {
            let has_seen = |it| assumed.contains(&step.successor) || step.was_seen_by(it, present);
            let trustees = ledger.trustees_of(step.charter).iter().copied();
            let (members, mut loose): (Vec<_>, _) =
                trustees.partition(|&it| self.role(it).is_some());
            let needs_repair = step.could_be_undone_by(&loose);
            let has_removed_quorum = loose.len() >= ledger.quorum_of(step.charter) as usize;
            loose.extend(members.into_iter().filter(|&member| !has_seen(member)));
            let (charter, successor) = (step.charter, step.successor);
            let is_unsafe = step.could_be_undone_by(&loose);
            is_unsafe.then_some(UnsafeStep {
                charter,
                successor,
                loose,
                needs_repair,
                has_removed_quorum,
            })
        });
        self.unsafe_steps = unsafe_steps.collect();
        self.judge_firmness(ledger);
        let charters = self.unsafe_steps.iter().map(|step| step.charter).chain(self.charter());
        for trustee in charters.flat_map(|charter| ledger.trustees_of(charter)) {
            if let Some(Standing::Removed(removal)) = self.people.get_mut(trustee) {
                *removal = Removal::Contestable;
            }
        }
    }

    /// Finds which charters are secure. If that has changed, so may the removals that are carried.
    fn judge_firmness(&mut self, ledger: &Ledger) {
        let step = self.insecure_step();
        let place = step.and_then(|step| self.line().binary_search(&step.successor).ok());
        if std::mem::replace(&mut self.first_insecure, place) != place {
            let subjects = self.line.carried(ledger).filter_map(|motion| ledger.get(motion).who());
            for who in BTreeSet::from_iter(subjects) {
                self.judge_seats(ledger, who);
            }
        }
    }
}

/// People.
impl Roster {
    /// Where `who` stands, unless they are neither a member nor removed.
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

    /// A value that is greater for the senior of two people, and least for one who was never an admin.
    pub fn seniority(&self, who: Key) -> impl Ord + Copy + use<> {
        self.admin_seats.get(&who).and_then(|seats| seats.keys().next().copied().map(Reverse))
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
}

/// Charters.
impl Roster {
    /// The line: the create, and each successor up to the charter in force.
    pub fn line(&self) -> &[Entry] {
        &self.line.charters
    }

    /// The charter in force, once the create is here.
    pub fn charter(&self) -> Option<Entry> {
        self.line.in_force()
    }

    /// The trustees of the charter in force.
    pub fn trustees(&self) -> &[Key] {
        &self.trustees
    }

    /// How many of their votes carry a motion.
    pub fn quorum(&self) -> u32 {
        self.quorum
    }

    /// Who has voted for a charter under the one that it follows, or for a grant or revocation under
    /// the charter in force.
    pub fn voters(&self, motion: Entry) -> impl Iterator<Item = Key> {
        self.line.voters(motion)
    }

    /// Whether a charter on the line upholds a grant or revocation, or a quorum has voted for it
    /// under the charter in force.
    pub fn is_carried(&self, entry: Entry) -> bool {
        entry != Entry::CREATE && self.authority(entry) == Some(Authority::Quorum)
    }

    /// "A carried motion is firm if the votes that carry it, or that adopt a charter on the line that
    /// upholds it, are under a secure charter."
    pub fn is_firm(&self, motion: Entry) -> bool {
        // The first insecure charter was itself adopted by votes under a secure one.
        let is_upheld_by_then = |last| self.line.upheld.get(&motion).is_some_and(|&it| it <= last);
        self.is_carried(motion) && self.first_insecure.is_none_or(is_upheld_by_then)
    }

    /// The earliest step after which no charter is secure: "the loose trustees of an earlier one could
    /// give that one another successor, and the removed among them are no quorum by themselves".
    pub fn insecure_step(&self) -> Option<&UnsafeStep> {
        self.unsafe_steps.iter().find(|step| !step.has_removed_quorum)
    }

    /// The grants and revocations that are carried. One that is both upheld and voted for comes twice.
    pub fn carried(&self, ledger: &Ledger) -> impl Iterator<Item = Entry> {
        self.line.carried(ledger)
    }

    /// The grants and revocations that a quorum has voted for under the charter in force.
    pub fn carried_by_votes(&self, ledger: &Ledger) -> impl Iterator<Item = Entry> {
        self.line.carried_by_votes(ledger)
    }

    /// The charters that follow `charter` and have a vote, in order of arrival.
    pub fn followers(&self, charter: Entry) -> impl Iterator<Item = Entry> {
        self.line.followers(charter)
    }

    /// The steps of the line that loose trustees could undo, the earliest first.
    pub fn unsafe_steps(&self) -> &[UnsafeStep] {
        &self.unsafe_steps
    }

    /// Whether `who` has signed something, among what is `present`, that completes the adoption of a
    /// charter on the line or has that adoption in its past.
    pub fn has_seen_adoption(
        &self,
        ledger: &Ledger,
        who: Key,
        charter: Entry,
        present: &dyn Fn(Entry) -> bool,
    ) -> bool {
        self.line
            .steps(ledger)
            .any(|step| step.successor == charter && step.was_seen_by(who, present))
    }

    /// Whether the votes that adopted the charter in force are in the past of `entry`.
    pub(crate) fn knew_of_adoption(&self, ledger: &Ledger, entry: Entry) -> bool {
        self.line.steps(ledger).last().is_none_or(|step| step.is_adopted_as_of(&[entry]))
    }

    /// The motions that were once carried, by the votes that are `present`, and are carried no more
    /// though no charter on the line drops them. Each exception to a firm motion's lasting ends so, and
    /// so does a motion that was overtaken before it was firm.
    pub fn dropped_motions(
        &self,
        ledger: &Ledger,
        present: &dyn Fn(Entry) -> bool,
    ) -> BTreeSet<Entry> {
        // A removed trustee can complete any old motion, which nobody need be told of.
        let is_heeded = |vote| {
            present(vote) && (self.passed(vote) || self.role(ledger.get(vote).author).is_some())
        };
        let dropped = BTreeSet::from_iter(self.line().iter().flat_map(|&it| ledger.drops(it)));
        let earlier = self.line.steps(ledger).flat_map(|step| step.carried_before(is_heeded));
        earlier.filter(|motion| !self.is_carried(*motion) && !dropped.contains(motion)).collect()
    }
}

/// Operations and seats.
impl Roster {
    /// Whether an operation passed the first sweep. A charter passes as an endorsement would, which
    /// says only that a sitting admin wrote it.
    pub fn passed(&self, entry: Entry) -> bool {
        self.sweeps.passed(entry)
    }

    /// What it passed by.
    pub fn authority(&self, entry: Entry) -> Option<Authority> {
        self.sweeps.authority(entry)
    }

    /// Whether an operation stands. A charter or an endorsement is said to if it passed.
    pub fn stands(&self, entry: Entry) -> bool {
        self.sweeps.stands(entry)
    }

    /// Whether the seat's grant stands and no standing revocation closes it.
    pub fn is_open(&self, ledger: &Ledger, seat: &Seat) -> bool {
        self.is_open_despite(ledger, seat, ledger.revocations_of(seat.holder))
    }

    /// The latest of `revocations` is tried first, since it usually closes every earlier seat.
    fn is_open_despite(&self, ledger: &Ledger, seat: &Seat, revocations: &[Entry]) -> bool {
        self.stands(seat.grant)
            && !revocations.iter().rev().any(|&it| self.sweeps.closes(ledger, it, seat))
    }

    /// Whether this is an admin seat whose grant passed, and which no standing revocation both
    /// closes and outranks. Such a seat can still revoke, even when it is not open.
    pub fn can_revoke(&self, ledger: &Ledger, seat: &Seat) -> bool {
        self.can_revoke_despite(ledger, seat, |_| true)
    }

    /// [`Roster::can_revoke`], "leaving aside any that is carried but not firm". The holder of such a
    /// seat is not finally removed.
    pub fn could_revoke_again(&self, ledger: &Ledger, seat: &Seat) -> bool {
        self.can_revoke_despite(ledger, seat, |it| !self.is_carried(it) || self.is_firm(it))
    }

    fn can_revoke_despite(
        &self,
        ledger: &Ledger,
        seat: &Seat,
        is_heeded: impl Fn(Entry) -> bool,
    ) -> bool {
        seat.role == Role::Admin
            && self.passed(seat.grant)
            && !self.closers(ledger, seat).rev().any(|it| self.outranks(it, seat) && is_heeded(it))
    }

    /// The standing revocations that close `seat`, in order of arrival.
    pub fn closers(&self, ledger: &Ledger, seat: &Seat) -> impl DoubleEndedIterator<Item = Entry> {
        let naming = ledger.revocations_of(seat.holder).iter().copied();
        naming.filter(move |&revocation| self.sweeps.closes(ledger, revocation, seat))
    }

    /// Whether a revocation's authority is the quorum, or strictly senior to `seat`.
    pub fn outranks(&self, revocation: Entry, seat: &Seat) -> bool {
        self.sweeps.outranks(revocation, seat)
    }

    /// Whether a standing revocation keeps a permission operation of the person that it names.
    pub fn keeps(&self, ledger: &Ledger, revocation: Entry, entry: Entry) -> bool {
        self.sweeps.keeps(ledger, revocation, entry)
    }

    /// The grant whose past a standing revocation keeps, because its seat is the authority.
    pub fn appointment(&self, revocation: Entry) -> Option<Entry> {
        self.sweeps.appointment(revocation)
    }

    /// The people whose edits may have other verdicts than under `earlier`.
    pub(crate) fn differences(&self, ledger: &Ledger, earlier: &Self) -> BTreeSet<Key> {
        let differs = |&entry: &Entry| {
            self.stands(entry) != earlier.stands(entry)
                || self.appointment(entry) != earlier.appointment(entry)
        };
        ledger.entries().filter(differs).filter_map(|entry| ledger.get(entry).who()).collect()
    }
}
