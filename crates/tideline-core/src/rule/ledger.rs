//! The graph of permission operations, and the facts about them that never change.

use std::collections::BTreeMap;

use super::clock::{Chains, Clock};
use crate::{Action, Founding, Key, OpId, Permission, Refusal, Role, bits::Bits, error::require};

/// A permission operation in one ledger, numbered in order of arrival.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Entry(pub u32);

impl Entry {
    /// The create, which always comes first.
    pub const CREATE: Self = Self(0);

    pub(crate) fn index(self) -> usize {
        self.0 as usize
    }
}

/// Seniority. The lower rank is the senior, and no two seats share one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Rank {
    /// A founder, by place in the founding.
    Founder(usize),
    /// Anyone else.
    Appointed {
        /// The most grants and revocations on any path from the grant to the create.
        depth: u32,
        /// The grant, which breaks ties.
        grant: OpId,
    },
}

/// What a founding admin or a grant makes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Seat {
    /// Whose it is.
    pub holder: Key,
    /// What it allows.
    pub role: Role,
    /// Its grant, which for a founder is the create.
    pub grant: Entry,
    /// Its seniority.
    pub rank: Rank,
}

#[derive(Clone, Debug)]
struct Record {
    id: OpId,
    permission: Permission,
    prev: Option<Entry>,
    motion: Option<Entry>,
    clock: Clock,
    depth: u32,
    /// Its place among its author's operations.
    ordinal: u32,
    /// For a revocation: the ordinals of its `keep`, and of all that those reach by `prev`.
    kept: Bits,
}

/// All that the ledger holds by or about one person, in order of arrival.
#[derive(Clone, Debug, Default)]
pub(super) struct Person {
    pub authored: Vec<Entry>,
    pub seats: Vec<Seat>,
    pub revocations: Vec<Entry>,
}

/// The permission operations of one dossier. Every ancestor of an entry is an earlier entry.
#[derive(Clone, Debug)]
pub struct Ledger {
    dossier: OpId,
    records: Vec<Record>,
    by_id: BTreeMap<OpId, Entry>,
    chains: Chains,
    pub(super) people: BTreeMap<Key, Person>,
}

impl Ledger {
    /// An empty ledger, which awaits the create of `dossier`.
    pub fn new(dossier: OpId) -> Self {
        Self {
            dossier,
            records: Vec::new(),
            by_id: BTreeMap::new(),
            chains: Chains::default(),
            people: BTreeMap::new(),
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
        let record = self.link(id, permission)?;
        let entry = Entry(self.records.len() as u32);
        for seat in seats_made(&record, entry) {
            self.people.entry(seat.holder).or_default().seats.push(seat);
        }
        if let Action::Revoke { who, .. } = record.permission.action {
            self.people.entry(who).or_default().revocations.push(entry);
        }
        self.people.entry(record.permission.author).or_default().authored.push(entry);
        self.by_id.insert(id, entry);
        self.records.push(record);
        Ok(entry)
    }

    /// Checks a new operation against its ancestors, and places it among them.
    fn link(&mut self, id: OpId, permission: Permission) -> Result<Record, Refusal> {
        let resolve = |id: &OpId| self.find(*id).ok_or(Refusal::MissingAncestor);
        let parents = permission.links().map(resolve).collect::<Result<Vec<_>, _>>()?;
        let prev = permission.prev.as_ref().map(resolve).transpose()?;
        let own = prev.is_none_or(|prev| self.get(prev).author == permission.author);
        require(own, "`prev` must have the same author")?;

        let (mut motion, mut kept) = (None, Bits::default());
        match &permission.action {
            Action::Revoke { who, keep, .. } => {
                for id in keep {
                    let last = resolve(id)?;
                    require(self.get(last).author == *who, "`keep` must be by the person revoked")?;
                    for entry in self.prev_chain(last) {
                        let is_new = kept.insert(self.record(entry).ordinal);
                        if !is_new {
                            break;
                        }
                    }
                }
            }
            Action::Endorse { motion: id } => {
                let entry = resolve(id)?;
                require(self.get(entry).who().is_some(), "a motion is a grant or a revocation")?;
                motion = Some(entry);
            }
            Action::Create(_) | Action::Grant { .. } => {}
        }

        let below = parents.iter().map(|&parent| self.record(parent).depth).max().unwrap_or(0);
        let depth = below + u32::from(permission.who().is_some());
        let ordinal = self.authored_by(permission.author).len() as u32;
        let clock =
            self.chains.push(parents.iter().map(|parent| &self.records[parent.index()].clock));
        Ok(Record { id, permission, prev, motion, clock, depth, ordinal, kept })
    }

    /// Forgets every entry from `length` on.
    pub fn truncate(&mut self, length: usize) {
        while self.records.len() > length
            && let Some(record) = self.records.pop()
        {
            let entry = Entry(self.records.len() as u32);
            self.by_id.remove(&record.id);
            self.chains.pop(&record.clock);
            let holders = seats_made(&record, entry).into_iter().map(|seat| seat.holder);
            for key in holders.chain(record.permission.who()).chain([record.permission.author]) {
                let Some(person) = self.people.get_mut(&key) else { continue };
                person.authored.pop_if(|last| *last == entry);
                person.seats.pop_if(|last| last.grant == entry);
                person.revocations.pop_if(|last| *last == entry);
                if person.authored.len() + person.seats.len() + person.revocations.len() == 0 {
                    self.people.remove(&key);
                }
            }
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
    pub(crate) fn prev_chain(&self, entry: Entry) -> impl Iterator<Item = Entry> {
        std::iter::successors(Some(entry), |&entry| self.record(entry).prev)
    }

    /// What an endorsement endorses.
    pub fn motion(&self, entry: Entry) -> Option<Entry> {
        self.record(entry).motion
    }

    /// Whether `entry` is a revocation.
    pub fn is_revocation(&self, entry: Entry) -> bool {
        matches!(self.get(entry).action, Action::Revoke { .. })
    }

    /// The founding, once the create is here.
    pub fn founding(&self) -> Option<&Founding> {
        match &self.records.first()?.permission.action {
            Action::Create(founding) => Some(founding),
            _ => None,
        }
    }

    /// The trustees.
    pub fn trustees(&self) -> &[Key] {
        self.founding().map_or(&[], |founding| &founding.trustees)
    }

    /// Every endorsement by a trustee, as `(trustee, endorsement, motion)`.
    pub fn votes(&self) -> impl Iterator<Item = (Key, Entry, Entry)> {
        self.trustees().iter().flat_map(move |&trustee| {
            let authored = self.authored_by(trustee).iter();
            authored.filter_map(move |&entry| Some((trustee, entry, self.motion(entry)?)))
        })
    }

    /// The permission operations that `who` signed.
    pub(crate) fn authored_by(&self, who: Key) -> &[Entry] {
        self.people.get(&who).map_or(&[], |person| &person.authored)
    }

    /// Every seat ever made for `who`, whatever became of its grant.
    pub fn seats_of(&self, who: Key) -> &[Seat] {
        self.people.get(&who).map_or(&[], |person| &person.seats)
    }

    /// Every revocation that names `who`, whether or not it stands.
    pub fn revocations_of(&self, who: Key) -> &[Entry] {
        self.people.get(&who).map_or(&[], |person| &person.revocations)
    }

    /// Whether `ancestor` is in `past(entry)`.
    pub fn in_past(&self, ancestor: Entry, entry: Entry) -> bool {
        ancestor < entry && self.record(entry).clock.includes(&self.record(ancestor).clock)
    }

    /// Whether a revocation that names the holder of `seat` closes it.
    pub fn closes(&self, revocation: Entry, seat: &Seat) -> bool {
        !self.in_past(revocation, seat.grant)
    }

    /// Whether the `keep` of a revocation that names the author of `entry` reaches it.
    pub fn keep_reaches(&self, revocation: Entry, entry: Entry) -> bool {
        self.record(revocation).kept.contains(self.record(entry).ordinal)
    }

    fn record(&self, entry: Entry) -> &Record {
        &self.records[entry.index()]
    }
}

fn seats_made(record: &Record, grant: Entry) -> Vec<Seat> {
    match &record.permission.action {
        Action::Create(founding) => founding
            .admins
            .iter()
            .enumerate()
            .map(|(place, &holder)| Seat {
                holder,
                role: Role::Admin,
                grant,
                rank: Rank::Founder(place),
            })
            .collect(),
        &Action::Grant { who, role } => {
            let rank = Rank::Appointed { depth: record.depth, grant: record.id };
            vec![Seat { holder: who, role, grant, rank }]
        }
        Action::Revoke { .. } | Action::Endorse { .. } => Vec::new(),
    }
}
