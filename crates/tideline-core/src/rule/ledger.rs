//! The graph of permission operations, and the facts about them that never change.

use std::collections::{BTreeMap, BTreeSet};

use super::{
    Entry, Rank, Seat,
    sets::{Set, SetArena},
};
use crate::{Action, Founding, Key, OpId, Permission, Refusal, Role, bits::Bits, error::require};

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
}

/// Growing, and cutting back.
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
        }
    }

    /// Adds an operation, unless it is already here. The caller answers for its signature.
    pub fn insert(&mut self, permission: Permission) -> Result<Entry, Refusal> {
        let id = permission.id(self.dossier);
        if let Some(known) = self.find(id) {
            return Ok(known);
        }
        permission.check()?;
        if matches!(permission.action, Action::Create(_)) {
            require(id == self.dossier, "this create makes another dossier")?;
        } else if self.is_empty() {
            return Err(Refusal::MissingAncestor);
        }
        let arena_length = self.sets.len();
        let record =
            self.place(id, permission).inspect_err(|_| self.sets.truncate(arena_length))?;
        Ok(self.index(record))
    }

    /// Checks a new operation against its ancestors, and places it among them.
    fn place(&mut self, id: OpId, permission: Permission) -> Result<Record, Refusal> {
        let mut parents = self.resolve(permission.links())?;
        let links = self.check_links(&permission)?;
        let arena_length = self.sets.len();
        // The latest parent usually reaches most of the others, which then need not be merged.
        let latest = parents.iter().copied().max().unwrap_or(Entry::CREATE);
        parents.retain(|&parent| !self.in_past(parent, latest));
        let past = self.union(&parents, |parent| parent.history);
        self.check_naming(&permission, past)?;

        let most = |count: fn(&Record) -> u32| {
            parents.iter().map(|&parent| count(self.record(parent))).max().unwrap_or(0)
        };
        let depth = most(|parent| parent.depth) + u32::from(permission.who().is_some());
        let height = most(|parent| parent.height) + u32::from(permission.trustees().is_some());
        let ordinal = self.authored_by(permission.author).len() as u32;
        let history = self.sets.with(past, self.len() as u32);
        let earlier_log = self.union(links.prev.as_slice(), |prev| prev.log);
        let log = self.sets.with(earlier_log, ordinal);
        let kept = match permission.action {
            Action::Revoke { .. } => self.union(&links.listed, |last| last.log),
            _ => Set::default(),
        };
        Ok(Record {
            id,
            permission,
            links,
            history,
            ordinal,
            log,
            kept,
            depth,
            height,
            arena_length,
        })
    }

    /// Checks that each link is to an operation of the right kind.
    fn check_links(&self, permission: &Permission) -> Result<Links, Refusal> {
        let prev = self.resolve(&permission.prev)?.pop();
        let is_own = prev.is_none_or(|prev| self.get(prev).author == permission.author);
        require(is_own, "`prev` must have the same author")?;
        let mut links = Links { prev, ..Links::default() };
        match &permission.action {
            Action::Create(_) | Action::Grant { .. } => {}
            Action::Revoke { who, keep, .. } => {
                links.listed = self.resolve(keep)?.into();
                let are_theirs = links.listed.iter().all(|&last| self.get(last).author == *who);
                require(are_theirs, "`keep` must be by the person revoked")?;
            }
            Action::Charter(charter) => {
                links.follows = self.resolve([&charter.follows])?.pop();
                links.listed = self.resolve(&charter.upholds)?.into();
                let follows_charter = links.follows.is_some_and(|it| self.is_charter(it));
                require(follows_charter, "a charter must follow the create or another charter")?;
                let upholds_motions = links.listed.iter().all(|&it| self.get(it).who().is_some());
                require(upholds_motions, "a charter can uphold only grants and revocations")?;
            }
            Action::Endorse { motion } => {
                links.motion = self.resolve([motion])?.pop();
                let is_motion = links.motion.is_some_and(|it| self.is_motion(it));
                require(is_motion, "a motion is a grant, a revocation or a charter")?;
            }
        }
        Ok(links)
    }

    /// "Only named keys sign."
    fn check_naming(&self, permission: &Permission, past: Set) -> Result<(), Refusal> {
        let is_named_admin = |who: &Key| {
            let grants = self.people.get(who).and_then(|person| person.admin_grants.last());
            grants.is_some_and(|&grants| self.sets.meet(grants, past))
        };
        let trustees = match &permission.action {
            Action::Create(_) => return Ok(()),
            Action::Charter(charter) => &charter.trustees[..],
            _ => &[],
        };
        let rule = "the author of a permission operation must be named as an admin in its past";
        require(is_named_admin(&permission.author), rule)?;
        let rule = "a charter's trustees must be named as admins in its past";
        Ok(require(trustees.iter().all(is_named_admin), rule)?)
    }

    fn resolve<'a>(&self, ids: impl IntoIterator<Item = &'a OpId>) -> Result<Vec<Entry>, Refusal> {
        ids.into_iter().map(|&id| self.find(id).ok_or(Refusal::MissingAncestor)).collect()
    }

    fn union(&mut self, entries: &[Entry], set_of: fn(&Record) -> Set) -> Set {
        self.sets.union(entries.iter().map(|entry| set_of(&self.records[entry.index()])).collect())
    }

    fn index(&mut self, record: Record) -> Entry {
        let entry = Entry(self.len() as u32);
        for seat in record.seats(entry) {
            let person = self.people.entry(seat.holder).or_default();
            let earlier = person.admin_grants.last().copied().unwrap_or_default();
            let is_admin = seat.role == Role::Admin;
            person.admin_grants.push(if is_admin {
                self.sets.with(earlier, entry.0)
            } else {
                earlier
            });
            person.seats.push(seat);
        }
        if let Action::Revoke { who, .. } = record.permission.action {
            self.revocations.entry(who).or_default().push(entry);
        }
        if let Some(motion) = record.links.motion {
            self.endorsements.entry(motion).or_default().push(entry);
        }
        self.people.entry(record.permission.author).or_default().authored.push(entry);
        self.by_id.insert(record.id, entry);
        self.records.push(record);
        entry
    }

    /// Forgets every entry from `length` on.
    pub fn truncate(&mut self, length: usize) {
        while self.len() > length
            && let Some(record) = self.records.pop()
        {
            self.by_id.remove(&record.id);
            self.sets.truncate(record.arena_length);
            self.people.entry(record.permission.author).or_default().authored.pop();
            if let Some(motion) = record.links.motion {
                pop_last(&mut self.endorsements, motion);
            }
            if let Action::Revoke { who, .. } = record.permission.action {
                pop_last(&mut self.revocations, who);
            }
            for seat in record.seats(Entry(self.len() as u32)) {
                let person = self.people.entry(seat.holder).or_default();
                person.admin_grants.pop();
                person.seats.pop();
                if person.seats.is_empty() {
                    self.people.remove(&seat.holder);
                }
            }
        }
    }
}

/// Reading.
impl Ledger {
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
    pub(crate) fn prev_chain(&self, entry: Entry) -> impl Iterator<Item = Entry> {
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

    /// Whether a revocation that names the holder of `seat` closes it.
    pub fn closes(&self, revocation: Entry, seat: &Seat) -> bool {
        !self.in_past(revocation, seat.grant)
    }

    /// Whether the `keep` of a revocation that names the author of `entry` reaches it.
    pub fn keep_reaches(&self, revocation: Entry, entry: Entry) -> bool {
        self.sets.contains(self.record(revocation).kept, self.record(entry).ordinal)
    }

    fn record(&self, entry: Entry) -> &Record {
        crate::reads::record();
        &self.records[entry.index()]
    }
}

impl Record {
    /// The seats that it makes, given that it is the entry `grant`.
    fn seats(&self, grant: Entry) -> Vec<Seat> {
        match self.permission.action {
            Action::Create(ref founding) => {
                let seat = |(place, &holder)| Seat {
                    holder,
                    role: Role::Admin,
                    grant,
                    rank: Rank::Founder(place),
                };
                founding.admins.iter().enumerate().map(seat).collect()
            }
            Action::Grant { who, role } => {
                let rank = Rank::Appointed { depth: self.depth, grant: self.id };
                vec![Seat { holder: who, role, grant, rank }]
            }
            Action::Revoke { .. } | Action::Charter(_) | Action::Endorse { .. } => Vec::new(),
        }
    }
}

/// Removes the last entry of a list, and the list if that was its only one.
fn pop_last<K: Ord>(lists: &mut BTreeMap<K, Vec<Entry>>, key: K) {
    if lists.get_mut(&key).is_some_and(|list| list.pop().is_some() && list.is_empty()) {
        lists.remove(&key);
    }
}
