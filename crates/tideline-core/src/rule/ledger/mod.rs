//! The graph of permission operations, and the facts about them that never change.

mod growth;

use std::collections::{BTreeMap, BTreeSet};

use super::{
    Entry, Rank, Seat,
    sets::{Minima, Set, SetArena},
};
use crate::{Action, Founding, Key, OpId, Permission, bits::Bits};

#[derive(Clone, Debug)]
struct Record {
    id: OpId,
    permission: Permission,
    links: Links,
    /// The entries in its past, and itself.
    history: Set,
    /// Its place among its author's operations.
    ordinal: u32,
    /// The ordinals of itself and of all that it reaches by `prev`.
    log: Set,
    /// For a revocation: the ordinals of its `keep`, and of all that those reach by `prev`.
    kept: Set,
    /// The most grants and revocations on any path from it to the create.
    depth: u32,
    /// The most charters on any such path.
    height: u32,
    /// The length of the arena before its sets were made.
    arena_length: usize,
}

/// The links that have a meaning beyond ancestry.
#[derive(Clone, Debug, Default)]
struct Links {
    prev: Option<Entry>,
    motion: Option<Entry>,
    follows: Option<Entry>,
    /// The `keep` of a revocation, or the `upholds` of a charter.
    listed: Box<[Entry]>,
}

/// All that the ledger holds by or about one named person, in order of arrival.
#[derive(Clone, Debug, Default)]
struct Person {
    authored: Vec<Entry>,
    seats: Vec<Seat>,
    /// For each of their seats: the grants, up to that one, which name them as an admin.
    admin_grants: Vec<Set>,
}

/// The permission operations of one dossier. Every ancestor of an entry is an earlier entry.
#[derive(Clone, Debug)]
pub struct Ledger {
    dossier: OpId,
    records: Vec<Record>,
    by_id: BTreeMap<OpId, Entry>,
    sets: SetArena,
    people: BTreeMap<Key, Person>,
    /// By the key that they name.
    revocations: BTreeMap<Key, Vec<Entry>>,
    /// By motion.
    endorsements: BTreeMap<Entry, Vec<Entry>>,
    waiving_grants: Vec<Entry>,
}

impl Ledger {
    /// An empty ledger, which awaits the create of `dossier`.
    pub fn new(dossier: OpId) -> Self {
        Self {
            dossier,
            records: Vec::new(),
            by_id: BTreeMap::new(),
            sets: SetArena::default(),
            people: BTreeMap::new(),
            revocations: BTreeMap::new(),
            endorsements: BTreeMap::new(),
            waiving_grants: Vec::new(),
        }
    }

    /// The dossier's id.
    pub fn dossier(&self) -> OpId {
        self.dossier
    }

    /// How many entries there are.
    pub fn len(&self) -> usize {
        self.records.len()
    }

    /// Whether even the create is missing.
    pub fn is_empty(&self) -> bool {
        self.records.is_empty()
    }

    /// Every entry, ancestors first.
    pub fn entries(&self) -> impl DoubleEndedIterator<Item = Entry> + use<> {
        (0..self.records.len() as u32).map(Entry)
    }

    /// The entry with this id.
    pub fn find(&self, id: OpId) -> Option<Entry> {
        self.by_id.get(&id).copied()
    }

    /// The operation itself.
    pub fn get(&self, entry: Entry) -> &Permission {
        &self.record(entry).permission
    }

    /// Its id.
    pub fn id(&self, entry: Entry) -> OpId {
        self.record(entry).id
    }

    /// `entry`, then all that it reaches by `prev`.
    pub fn prev_chain(&self, entry: Entry) -> impl Iterator<Item = Entry> {
        std::iter::successors(Some(entry), |&entry| self.record(entry).links.prev)
    }

    /// What an endorsement endorses.
    pub fn motion(&self, entry: Entry) -> Option<Entry> {
        self.record(entry).links.motion
    }

    /// Every endorsement of a motion, whoever signed it.
    pub fn endorsements_of(&self, motion: Entry) -> &[Entry] {
        self.endorsements.get(&motion).map_or(&[], Vec::as_slice)
    }

    /// Every motion that anyone has endorsed.
    pub fn endorsed(&self) -> impl Iterator<Item = Entry> {
        self.endorsements.keys().copied()
    }

    /// Every grant that waives anything, ancestors first.
    pub fn waiving_grants(&self) -> &[Entry] {
        &self.waiving_grants
    }

    /// Whether `entry` is a grant.
    pub fn is_grant(&self, entry: Entry) -> bool {
        matches!(self.get(entry).action, Action::Grant { .. })
    }

    /// Whether `entry` is a revocation.
    pub fn is_revocation(&self, entry: Entry) -> bool {
        matches!(self.get(entry).action, Action::Revoke { .. })
    }

    /// Whether `entry` is a charter. The create is the first.
    pub fn is_charter(&self, entry: Entry) -> bool {
        self.get(entry).trustees().is_some()
    }

    /// Whether `entry` can be endorsed: a grant, a revocation, or a charter other than the create.
    pub fn is_motion(&self, entry: Entry) -> bool {
        !matches!(self.get(entry).action, Action::Create(_) | Action::Endorse { .. })
    }

    /// What the create says, once it is here.
    pub fn founding(&self) -> Option<&Founding> {
        match &self.records.first()?.permission.action {
            Action::Create(founding) => Some(founding),
            _ => None,
        }
    }

    /// The trustees of a charter. Any other operation has none.
    pub fn trustees_of(&self, charter: Entry) -> &[Key] {
        self.get(charter).trustees().map_or(&[], |(trustees, _)| trustees)
    }

    /// How many of a charter's trustees carry a motion.
    pub fn quorum_of(&self, charter: Entry) -> u32 {
        self.get(charter).trustees().map_or(0, |(_, quorum)| quorum)
    }

    /// The charter that a charter follows.
    pub fn follows(&self, charter: Entry) -> Option<Entry> {
        self.record(charter).links.follows
    }

    /// The grants and revocations that a charter upholds.
    pub fn upholds(&self, charter: Entry) -> &[Entry] {
        if self.is_charter(charter) { &self.record(charter).links.listed } else { &[] }
    }

    /// The grants and revocations that a charter lets go on purpose.
    pub fn drops(&self, charter: Entry) -> impl Iterator<Item = Entry> {
        let ids = match &self.get(charter).action {
            Action::Charter(charter) => &charter.drops[..],
            _ => &[],
        };
        ids.iter().filter_map(|&id| self.find(id))
    }

    /// "The most charters on any path back to the `create`, itself included."
    pub fn height(&self, charter: Entry) -> u32 {
        self.record(charter).height
    }

    /// A key by which the later of two charters is the greater: "the greatest height, and then the
    /// lowest id".
    pub fn lateness(&self, charter: Entry) -> impl Ord + Copy + use<> {
        (self.record(charter).height, std::cmp::Reverse(self.id(charter)))
    }

    /// Whether `entry` is an endorsement by a trustee of `charter`, with that charter in its past.
    pub fn is_vote_under(&self, entry: Entry, charter: Entry) -> bool {
        self.motion(entry).is_some()
            && self.in_past(charter, entry)
            && self.trustees_of(charter).contains(&self.get(entry).author)
    }

    /// Everyone whom the create or a grant names, whatever became of the grant, by key.
    pub fn named(&self) -> impl Iterator<Item = Key> {
        self.people.keys().copied()
    }

    /// Those of them whose keys begin so.
    pub fn named_like(&self, start: [u8; 4]) -> impl Iterator<Item = Key> {
        let first = Key(std::array::from_fn(|index| start.get(index).copied().unwrap_or(0)));
        self.people.range(first..).map(|it| *it.0).take_while(move |it| it.0.starts_with(&start))
    }

    /// Whether `who` is among those [named](Ledger::named).
    pub fn names(&self, who: Key) -> bool {
        self.people.contains_key(&who)
    }

    /// The permission operations that `who` signed.
    pub fn authored_by(&self, who: Key) -> &[Entry] {
        self.people.get(&who).map_or(&[], |person| &person.authored)
    }

    /// Every seat ever made for `who`, whatever became of its grant, in order of arrival.
    pub fn seats_of(&self, who: Key) -> &[Seat] {
        self.people.get(&who).map_or(&[], |person| &person.seats)
    }

    /// The seat that `grant` made for `who`.
    pub fn seat(&self, who: Key, grant: Entry) -> Option<&Seat> {
        let seats = self.seats_of(who);
        seats.binary_search_by_key(&grant, |seat| seat.grant).ok().map(|found| &seats[found])
    }

    /// Every revocation that names `who`, whether or not it stands.
    pub fn revocations_of(&self, who: Key) -> &[Entry] {
        self.revocations.get(&who).map_or(&[], Vec::as_slice)
    }

    /// Whether `ancestor` is in `past(entry)`.
    pub fn in_past(&self, ancestor: Entry, entry: Entry) -> bool {
        ancestor < entry && self.sets.contains(self.record(entry).history, ancestor.0)
    }

    /// The rank of the most senior admin seat that is junior to `seat`, has the same holder, and whose
    /// grant is `entry` or in its past. Calls that share `minima` go through one holder's seats in order.
    pub(super) fn next_seat(
        &self,
        seat: &Seat,
        entry: Entry,
        minima: &mut Minima<Rank>,
    ) -> Option<Rank> {
        let grants = *self.people.get(&seat.holder)?.admin_grants.last()?;
        let rank = |grant| {
            crate::reads::record();
            Some(self.seat(seat.holder, Entry(grant))?.rank)
        };
        self.sets.least_above([self.record(entry).history, grants], seat.rank, &rank, minima)
    }

    /// Those of `entries` that are in the past of none of the others, latest arrival first.
    pub fn heads(&self, entries: impl IntoIterator<Item = Entry>) -> Vec<Entry> {
        let mut reached = Bits::default();
        let is_head = |&entry: &Entry| {
            let is_head = !reached.contains(entry.0);
            if is_head {
                self.sets.copy_to(self.record(entry).history, &mut reached);
            }
            is_head
        };
        BTreeSet::from_iter(entries).into_iter().rev().filter(is_head).collect()
    }

    /// The numbers of `entries`, and of every entry in their past.
    pub(crate) fn history(&self, entries: impl IntoIterator<Item = Entry>) -> Bits {
        let mut history = Bits::default();
        for entry in entries {
            history.insert(entry.0);
            self.sets.copy_to(self.record(entry).history, &mut history);
        }
        history
    }

    /// Whether a revocation that names the holder of `seat` closes it: "the seat's grant neither has
    /// it in its past nor waives it".
    pub fn closes(&self, revocation: Entry, seat: &Seat) -> bool {
        !self.in_past(revocation, seat.grant) && !self.get(seat.grant).waives(self.id(revocation))
    }

    /// The revocations that would close `seat` if its grant did not waive them.
    pub fn waived_by(&self, seat: &Seat) -> impl Iterator<Item = Entry> {
        let found = self.get(seat.grant).waived().iter().filter_map(|&id| self.find(id));
        found.filter(|&entry| {
            self.is_revocation(entry)
                && self.get(entry).who() == Some(seat.holder)
                && !self.in_past(entry, seat.grant)
        })
    }

    /// Whether the `keep` of a revocation that names the author of `entry` reaches it.
    pub fn keep_reaches(&self, revocation: Entry, entry: Entry) -> bool {
        self.sets.contains(self.record(revocation).kept, self.record(entry).ordinal)
    }

    /// Whether the `keep` of a revocation reaches all that another's does. Both name the same person.
    pub(super) fn keep_includes(&self, revocation: Entry, other: Entry) -> bool {
        self.record(other).links.listed.iter().all(|&last| self.keep_reaches(revocation, last))
    }

    /// Whether an operation is, or reaches by `prev`, another of the same author's.
    pub(super) fn prev_reaches(&self, entry: Entry, other: Entry) -> bool {
        self.sets.contains(self.record(entry).log, self.record(other).ordinal)
    }

    fn record(&self, entry: Entry) -> &Record {
        crate::reads::record();
        &self.records[entry.index()]
    }
}
