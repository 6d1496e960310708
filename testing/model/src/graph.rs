//! A well-formed history, and the words that depend on its shape alone: past, seat, rank, held,
//! closes and keep.

use std::collections::{BTreeMap, BTreeSet};

use crate::scenario::{Act, Charter, History, Label, Operation, Role};

/// An operation's place in its history's list.
pub type Index = usize;

/// The place of the `create`.
pub const CREATE: Index = 0;

/// Why a history is not well formed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Malformed {
    /// There is no `create` at the start.
    #[error("a history must start with a create")]
    NoCreate,
    /// One operation is at fault.
    #[error("operation {label:?} {fault}")]
    Operation {
        /// Which.
        label: Label,
        /// What is wrong with it.
        fault: String,
    },
}

/// A holder, a role and the grant that joins them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Seat<'a> {
    /// Whose it is.
    pub holder: &'a str,
    /// What it allows.
    pub role: Role,
    /// The grant that made it: the `create` for a founder.
    pub grant: Index,
    /// Its place among all seats. Lower is more senior.
    pub rank: usize,
}

/// A history with every operation's past spelt out.
#[derive(Clone, Debug)]
pub struct Graph<'a> {
    operations: &'a [Operation],
    charter: Charter,
    indexes: BTreeMap<&'a str, Index>,
    pasts: Vec<BTreeSet<Index>>,
    grants_by_rank: Vec<Index>,
}

impl<'a> Graph<'a> {
    /// Checks a history whose operations have no real ids, so that labels break ties of rank.
    pub fn new(history: &'a History) -> Result<Self, Malformed> {
        Self::with_ids(history, |label| label.as_bytes().to_vec())
    }

    /// Checks a history, breaking ties of rank by the real id of each label.
    pub fn with_ids<Id: Ord>(
        history: &'a History,
        id_of: impl Fn(&str) -> Id,
    ) -> Result<Self, Malformed> {
        let operations = history.operations.as_slice();
        let Some(Operation { by, act: Act::Create(charter), .. }) = operations.first() else {
            return Err(Malformed::NoCreate);
        };
        let mut graph = Graph {
            operations,
            charter: charter.clone().with_defaults(by),
            indexes: BTreeMap::new(),
            pasts: Vec::new(),
            grants_by_rank: Vec::new(),
        };
        for operation in operations {
            graph
                .check(operation)
                .map_err(|fault| Malformed::Operation { label: operation.id.clone(), fault })?;
            graph.add(operation);
        }
        let depths = graph.depths();
        let mut grants: Vec<_> =
            graph.all().filter(|&x| matches!(operations[x].act, Act::Grant { .. })).collect();
        grants.sort_by_key(|&grant| (depths[grant], id_of(&operations[grant].id)));
        graph.grants_by_rank = grants;
        Ok(graph)
    }

    /// Every operation, ancestors first.
    pub fn all(&self) -> std::ops::Range<Index> {
        0..self.operations.len()
    }

    /// The operation at a place.
    pub fn operation(&self, x: Index) -> &'a Operation {
        &self.operations[x]
    }

    /// The place of a label.
    ///
    /// # Panics
    /// If the history has no such label. Every link has been checked.
    pub fn index(&self, label: &str) -> Index {
        self.indexes[label]
    }

    /// The founders, the trustees and the quorum.
    pub fn charter(&self) -> &Charter {
        &self.charter
    }

    /// All that `x` reaches by links, without `x` itself.
    pub fn past(&self, x: Index) -> &BTreeSet<Index> {
        &self.pasts[x]
    }

    /// Every seat, from senior to junior: the founders as listed, then by depth, then by id.
    pub fn seats(&self) -> Vec<Seat<'_>> {
        let founders = self.charter.admins.iter().map(|name| (name, Role::Admin, CREATE));
        let appointed =
            self.grants_by_rank.iter().filter_map(|&grant| match &self.operations[grant].act {
                Act::Grant { who, role } => Some((who, *role, grant)),
                _ => None,
            });
        let ranked = founders.chain(appointed).enumerate();
        ranked.map(|(rank, (holder, role, grant))| Seat { holder, role, grant, rank }).collect()
    }

    /// The author of `x` held a seat if they are its holder and its grant is in the past of `x`.
    pub fn held(&self, x: Index, seat: Seat) -> bool {
        self.operations[x].by == seat.holder && self.past(x).contains(&seat.grant)
    }

    /// Whether `x` is a revocation.
    pub fn is_revocation(&self, x: Index) -> bool {
        matches!(self.operations[x].act, Act::Revoke { .. })
    }

    /// A revocation closes a seat if it names the holder and is not in the past of the grant.
    pub fn closes(&self, revocation: Index, seat: Seat) -> bool {
        matches!(&self.operations[revocation].act, Act::Revoke { who, .. } if who == seat.holder)
            && !self.past(seat.grant).contains(&revocation)
    }

    /// Whether `x` is in a revocation's `keep`, or reached from there by `prev`.
    pub fn keep_reaches(&self, revocation: Index, x: Index) -> bool {
        let Act::Revoke { keep, .. } = &self.operations[revocation].act else { return false };
        keep.iter().any(|last| self.branch(self.index(last)).any(|kept| kept == x))
    }

    /// `x` and all that it reaches by `prev`, latest first.
    pub fn branch(&self, x: Index) -> impl Iterator<Item = Index> {
        let prev = |&later: &Index| self.operations[later].prev.as_ref().map(|x| self.index(x));
        std::iter::successors(Some(x), prev)
    }

    /// The motion that `x` endorses, if it is an endorsement.
    pub fn motion(&self, x: Index) -> Option<Index> {
        match &self.operations[x].act {
            Act::Endorse { motion } => Some(self.index(motion)),
            _ => None,
        }
    }

    /// For each operation, the most grants and revocations on any path from it to the `create`.
    fn depths(&self) -> Vec<usize> {
        let mut depths: Vec<usize> = Vec::new();
        for x in self.all() {
            let deepest = self.past(x).iter().map(|&earlier| depths[earlier]).max().unwrap_or(0);
            depths.push(deepest + usize::from(self.operations[x].act.is_motion()));
        }
        depths
    }

    fn add(&mut self, operation: &'a Operation) {
        let mut past = BTreeSet::new();
        for link in operation.links().map(|label| self.index(label)) {
            if past.insert(link) {
                past.extend(self.past(link));
            }
        }
        self.indexes.insert(&operation.id, self.pasts.len());
        self.pasts.push(past);
    }

    fn check(&self, operation: &Operation) -> Result<(), String> {
        require(!self.indexes.contains_key(operation.id.as_str()), "repeats an earlier label")?;
        if let Some(link) = operation.links().find(|&x| !self.indexes.contains_key(x.as_str())) {
            return Err(format!("links to {link:?}, which is not listed before it"));
        }
        if self.pasts.is_empty() {
            return self.check_charter(&operation.by);
        }
        let linked = |label: &Label| &self.operations[self.index(label)];
        let own_prev = operation.prev.iter().all(|prev| linked(prev).by == operation.by);
        require(own_prev, "has a prev by another author")?;
        match &operation.act {
            Act::Create(_) => Err("is a second create".to_owned()),
            Act::Revoke { who, keep } => require(
                keep.iter().all(|kept| linked(kept).by == *who),
                "keeps an operation that is not by the person it removes",
            ),
            Act::Endorse { motion } => require(
                linked(motion).act.is_motion(),
                "endorses something that is neither a grant nor a revocation",
            ),
            Act::Grant { .. } | Act::Edit => Ok(()),
        }
    }

    fn check_charter(&self, author: &str) -> Result<(), String> {
        let Charter { admins, trustees, quorum } = &self.charter;
        let distinct =
            |names: &[String]| names.iter().collect::<BTreeSet<_>>().len() == names.len();
        require(admins[0] == author, "does not list its author as the first admin")?;
        require(distinct(admins) && distinct(trustees), "lists someone twice")?;
        require(
            trustees.iter().all(|name| admins.contains(name)),
            "has a trustee who is no admin",
        )?;
        require(
            (trustees.len() / 2 + 1..=trustees.len()).contains(quorum),
            "has a quorum that is not between a majority of the trustees and all of them",
        )
    }
}

fn require(holds: bool, fault: &str) -> Result<(), String> {
    if holds { Ok(()) } else { Err(fault.to_owned()) }
}
