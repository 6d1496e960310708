//! The well-formed operations of a history, and the words that depend on their shape alone: past,
//! named, seat, rank, held, closes, keep and height.

mod form;

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
};

pub use form::{Malformed, Refusal};

use crate::scenario::{Act, Founding, History, Name, Operation, Role};

/// An operation's place among those that entered the graph, in listed order.
pub type Index = usize;

/// The place of the `create`.
pub const CREATE: Index = 0;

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
    operations: Vec<&'a Operation>,
    refused: Vec<Refusal>,
    founding: Founding,
    indexes: BTreeMap<&'a str, Index>,
    pasts: Vec<BTreeSet<Index>>,
    grants_by_rank: Vec<Index>,
    charters_latest_first: Vec<Index>,
}

impl<'a> Graph<'a> {
    /// Reads a history whose operations have no real ids, so that labels break ties.
    pub fn new(history: &'a History) -> Result<Self, Malformed> {
        Self::with_ids(history, |label| label.as_bytes().to_vec())
    }

    /// Like [`Graph::new`], but fails if any operation is refused.
    pub fn well_formed(history: &'a History) -> Result<Self, Malformed> {
        let graph = Self::new(history)?;
        match graph.refused.first() {
            Some(refusal) => Err(Malformed::Operation(refusal.clone())),
            None => Ok(graph),
        }
    }

    /// Reads a history, breaking ties of rank and of height by the real id of each label.
    ///
    /// An operation that is malformed, or has a malformed ancestor, is left out and
    /// [listed](Graph::refused). Its id is never asked for.
    pub fn with_ids<Id: Ord>(
        history: &'a History,
        id_of: impl Fn(&str) -> Id,
    ) -> Result<Self, Malformed> {
        let mut graph = Graph {
            operations: Vec::new(),
            refused: Vec::new(),
            founding: form::founding(history)?,
            indexes: BTreeMap::new(),
            pasts: Vec::new(),
            grants_by_rank: Vec::new(),
            charters_latest_first: Vec::new(),
        };
        graph.add(&history.operations[CREATE], BTreeSet::new());
        for operation in &history.operations[1..] {
            match form::past_if_well_formed(&graph, operation) {
                Ok(past) => graph.add(operation, past),
                Err(fault) => graph.refused.push(Refusal { label: operation.id.clone(), fault }),
            }
        }
        let act = |x: Index| &graph.operations[x].act;
        let id = |x: Index| id_of(&graph.operations[x].id);

        let depths = graph.most_on_a_path(Act::is_grant_or_revocation);
        let mut grants = Vec::from_iter(graph.all().filter(|&x| graph.grant(x).is_some()));
        grants.sort_by_key(|&grant| (depths[grant], id(grant)));

        let heights = graph.most_on_a_path(Act::is_charter);
        let mut charters = Vec::from_iter(graph.all().filter(|&x| act(x).is_charter()));
        charters.sort_by_key(|&charter| (Reverse(heights[charter]), id(charter)));

        Ok(Graph { grants_by_rank: grants, charters_latest_first: charters, ..graph })
    }

    /// What was left out, in listed order.
    pub fn refused(&self) -> &[Refusal] {
        &self.refused
    }

    /// Every operation, ancestors first.
    pub fn all(&self) -> std::ops::Range<Index> {
        0..self.operations.len()
    }

    /// The operation at a place.
    pub fn operation(&self, x: Index) -> &'a Operation {
        self.operations[x]
    }

    /// The place of a label, unless its operation was refused.
    pub fn find(&self, label: &str) -> Option<Index> {
        self.indexes.get(label).copied()
    }

    /// The place of a label.
    ///
    /// # Panics
    /// If no operation in the graph has that label. Every link of an operation in the graph does.
    pub fn index(&self, label: &str) -> Index {
        self.indexes[label]
    }

    /// The founders, the first trustees and their quorum.
    pub fn founding(&self) -> &Founding {
        &self.founding
    }

    /// All that `x` reaches by links, without `x` itself.
    pub fn past(&self, x: Index) -> &BTreeSet<Index> {
        &self.pasts[x]
    }

    /// Every seat, from senior to junior: the founders as listed, then by depth, then by id.
    pub fn seats(&self) -> Vec<Seat<'_>> {
        let founders = self.founding.admins.iter().map(|name| (name, Role::Admin, CREATE));
        let appointed = self.grants_by_rank.iter().filter_map(|&x| {
            let (who, role) = self.grant(x)?;
            Some((who, role, x))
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

    /// A revocation closes a seat if it names the holder, and the seat's grant neither has it in
    /// its past nor waives it.
    pub fn closes(&self, revocation: Index, seat: Seat) -> bool {
        matches!(&self.operations[revocation].act, Act::Revoke { who, .. } if who == seat.holder)
            && !self.past(seat.grant).contains(&revocation)
            && !self.waives(seat.grant, revocation)
    }

    /// Whether `x` is a grant that waives a revocation.
    pub fn waives(&self, x: Index, revocation: Index) -> bool {
        let label = &self.operations[revocation].id;
        matches!(&self.operations[x].act, Act::Grant { waives, .. } if waives.contains(label))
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

    /// The charter that `x` follows, if it is a charter other than the `create`.
    pub fn follows(&self, x: Index) -> Option<Index> {
        match &self.operations[x].act {
            Act::Charter(charter) => Some(self.index(&charter.follows)),
            _ => None,
        }
    }

    /// The charters that follow one, the latest first: by greatest height, and then by lowest id.
    pub fn followers(&self, charter: Index) -> impl Iterator<Item = Index> {
        let charters = self.charters_latest_first.iter().copied();
        charters.filter(move |&x| self.follows(x) == Some(charter))
    }

    /// The trustees of a charter, the `create` being one, and their quorum.
    pub fn trustees(&self, charter: Index) -> (&[Name], usize) {
        match &self.operations[charter].act {
            Act::Charter(charter) => (&charter.trustees, charter.quorum),
            _ => (&self.founding.trustees, self.founding.quorum),
        }
    }

    /// Whether `x` is a charter that upholds a grant or revocation.
    pub fn upholds(&self, x: Index, motion: Index) -> bool {
        let label = &self.operations[motion].id;
        matches!(&self.operations[x].act, Act::Charter(charter) if charter.upholds.contains(label))
    }

    /// In a past, a key is named with a role if the `create` lists it, as an admin, or a grant
    /// gives it that role, whether or not that grant stands.
    fn is_named(&self, past: &BTreeSet<Index>, person: &Name, least: Role) -> bool {
        past.iter().any(|&x| match self.grant(x) {
            Some((who, role)) => who == person && role >= least,
            None => x == CREATE && self.founding.admins.contains(person),
        })
    }

    /// Whom `x` appoints and to what, if it is a grant.
    fn grant(&self, x: Index) -> Option<(&'a Name, Role)> {
        match &self.operations[x].act {
            Act::Grant { who, role, .. } => Some((who, *role)),
            _ => None,
        }
    }

    /// For each operation, the most of some kind on any path back to the `create`, itself included.
    fn most_on_a_path(&self, is_counted: impl Fn(&Act) -> bool) -> Vec<usize> {
        let mut counts: Vec<usize> = Vec::new();
        for x in self.all() {
            let most = self.past(x).iter().map(|&earlier| counts[earlier]).max().unwrap_or(0);
            counts.push(most + usize::from(is_counted(&self.operations[x].act)));
        }
        counts
    }

    fn add(&mut self, operation: &'a Operation, past: BTreeSet<Index>) {
        self.indexes.insert(&operation.id, self.operations.len());
        self.operations.push(operation);
        self.pasts.push(past);
    }
}
