//! The graph of one dossier: every operation, in order of arrival, which is ancestors first.
//!
//! An author's `prev` links form a tree, cut here into [`Branch`]es. A set of operations that is
//! closed under `prev` is then just a length for each branch, a [`Cut`]. Consecutive keystrokes
//! share one run, of which few ids are kept, and the graph is read a [`Piece`] at a time.
//!
//! Handles ([`Op`], [`Char`], [`BranchId`]) mean nothing outside the replica that gave them, and
//! methods panic on a handle that it never gave.

mod abreast;
mod abridged;
mod append;
mod branch;
mod checkpoints;
mod cut;
mod edition;
mod fair_share;
mod fetch;
mod hints;
mod id_index;
mod ids;
mod inherited;
mod links;
mod locator;
mod name;
mod past;
mod piece;
mod pins;
mod proofs;
mod size;
mod snapshot;
mod well_formed;

use std::{collections::BTreeMap, num::NonZeroU32, ops::Range, sync::Arc};

use imbl::OrdMap;

pub use abridged::{Pin, PinSalt};
pub(crate) use append::Mark;
pub use branch::{Branch, BranchId};
pub use cut::Cut;
pub(crate) use edition::Edition;
pub(crate) use fetch::{FETCH_LINKS, Linked};
pub(crate) use ids::IdCache;
pub use ids::MOST_HASHES_FOR_AN_ID;
pub use links::{After, Links, Salt};
pub use name::Name;
pub use name::ShortName;
pub use piece::{Effect, Piece};
pub(crate) use snapshot::Branchless;

use crate::{
    Anchor, Char, Edit, Key, Log, Op, OpId, Proof,
    archive::Archive,
    bits::Groups,
    packed::Packed,
    paged::Paged,
    rule::{Entry, Ledger},
    shelved::Shelved,
};

/// Operations by one author that arrived one after another, each following the last by `prev`.
#[derive(Clone, Debug)]
struct Run {
    first: Op,
    branch: BranchId,
    seq: u32,
    /// The `after` of the first operation. The others have none.
    after: Option<AfterId>,
    body: Body,
}

#[derive(Clone, Copy, Debug)]
enum Body {
    /// One character each, every one after the first anchored after the last.
    Typing { anchor: Anchor, first: Char },
    /// One deleted character each, at consecutive handles.
    Erasing { first: Char, backward: bool },
    /// One operation, described in `Graph::singles`.
    Single(u32),
}

#[derive(Clone, Debug)]
enum Single {
    Paste { anchor: Anchor, chars: Range<Char> },
    Document { name: String, root: Char },
    Edit(Edit),
    Permission { entry: Entry, kept_edits: Box<[Op]> },
}

/// An index into `Graph::afters`, counted from one so that an `Option` of it takes no more room.
#[derive(Clone, Copy, Debug)]
struct AfterId(NonZeroU32);

#[derive(Clone, Debug)]
struct StoredAfter {
    /// In ascending order. Never empty.
    ops: Arc<[Op]>,
    salt: Salt,
}

/// All the operations that one replica holds, counted or not. Whatever grows with their number is
/// copied on write, so a clone is cheap.
#[derive(Clone, Debug)]
pub struct Graph {
    pub(crate) edition: Edition,
    end: Op,
    checkpoints: checkpoints::Checkpoints,
    hints: hints::Hints,
    runs: Shelved<Run>,
    run_of_op: Groups,
    singles: Archive<Arc<Single>>,
    afters: Shelved<StoredAfter>,
    /// The grants that an edit names, for the few that name any.
    claims: OrdMap<Op, Arc<[Op]>>,

    /// The code point of each character.
    chars: Packed,
    /// The runs that made characters, in order.
    char_runs: Paged<u32>,
    char_run_of_char: Groups,

    branches: Vec<Arc<Branch>>,
    /// Where every branch ends, so that asking for that visits none of them.
    whole: Cut,
    logs: BTreeMap<(Key, Log), Vec<BranchId>>,
    locator: locator::Locator,

    ledger: Arc<Ledger>,
    op_of_entry: Vec<Op>,

    pub(crate) proofs: proofs::Proofs,
    /// Lengths at which every tip has a proof, never more than one pack's work apart.
    pub(crate) seams: Vec<Op>,
    /// Whether its packs leave out the addresses of hubs.
    pub(crate) withholds_hubs: bool,
}

impl Graph {
    pub(crate) fn new(dossier: OpId) -> Self {
        Self {
            edition: Edition::fresh(),
            withholds_hubs: false,
            end: Op(0),
            checkpoints: checkpoints::Checkpoints::default(),
            hints: hints::Hints::default(),
            runs: Shelved::default(),
            run_of_op: Groups::default(),
            singles: Archive::default(),
            afters: Shelved::default(),
            claims: OrdMap::new(),
            chars: Packed::default(),
            char_runs: Paged::default(),
            char_run_of_char: Groups::default(),
            branches: Vec::new(),
            whole: Cut::default(),
            logs: BTreeMap::new(),
            locator: locator::Locator::default(),
            ledger: Arc::new(Ledger::new(dossier)),
            op_of_entry: Vec::new(),
            proofs: proofs::Proofs::default(),
            seams: Vec::new(),
        }
    }

    /// The handle that the next operation will get, and so the number of operations.
    pub fn end(&self) -> Op {
        self.end
    }

    /// The handle that the next character will get, and so the number of characters.
    pub fn char_count(&self) -> Char {
        self.chars.len() as Char
    }

    /// Who signed an operation.
    pub fn author(&self, op: Op) -> Key {
        self.branch(self.position(op).0).author
    }

    /// The branch of an operation, and how many operations it reaches by `prev`.
    pub fn position(&self, op: Op) -> (BranchId, u32) {
        let run = &self.runs[self.run_of_op.of(op.0)];
        (run.branch, run.seq + (op.0 - run.first.0))
    }

    /// The permission operations.
    pub fn ledger(&self) -> &Ledger {
        &self.ledger
    }

    /// The operation that a ledger entry is.
    pub fn op_of(&self, entry: Entry) -> Op {
        self.op_of_entry[entry.index()]
    }

    /// How many permission operations arrived before `op`.
    pub fn permissions_before(&self, op: Op) -> usize {
        self.op_of_entry.partition_point(|&it| it < op)
    }

    /// The ledger entry of a permission operation.
    pub fn entry_of(&self, op: Op) -> Option<Entry> {
        self.op_of_entry.binary_search(&op).ok().map(|index| Entry(index as u32))
    }

    /// The signature on this very operation, if it is kept.
    pub fn proof(&self, op: Op) -> Option<&Proof> {
        self.proofs.get(op).map(|(_, proof)| proof)
    }

    /// Every signature that is kept, in order of arrival.
    pub fn proofs(&self) -> impl Iterator<Item = (Op, &Proof)> {
        self.proofs.ops_from(Op(0)).filter_map(|op| Some((op, self.proof(op)?)))
    }

    /// The lengths at which a [block](Graph::block) or a pack may end, in order.
    pub fn seams(&self) -> &[Op] {
        &self.seams
    }

    /// The characters with these handles.
    pub fn chars(&self, range: Range<Char>) -> impl DoubleEndedIterator<Item = char> + Clone {
        range.map(|char| self.char(char))
    }

    /// The text of some stretches of characters.
    pub fn spell(&self, ranges: impl IntoIterator<Item = Range<Char>>) -> String {
        const IN_HAND: usize = 1024;
        let (mut utf8, mut in_hand) = (Vec::new(), Vec::new());
        let mut append = |in_hand: &mut Vec<Range<Char>>| {
            self.chars
                .fetch(in_hand.iter().filter(|it| !it.is_empty()).map(|it| it.start as usize));
            for Range { start, end } in in_hand.drain(..) {
                self.chars.append_utf8(start as usize..end as usize, &mut utf8);
            }
        };
        // With many ranges in hand, the waits on memory for their characters overlap.
        ranges.into_iter().for_each(|range| {
            in_hand.push(range);
            if in_hand.len() == IN_HAND {
                append(&mut in_hand);
            }
        });
        append(&mut in_hand);
        String::from_utf8(utf8).unwrap_or_default()
    }

    fn char(&self, char: Char) -> char {
        char::from_u32(self.chars.get(char as usize)).unwrap_or_default()
    }

    /// The operation that made a character, and all the characters that it made.
    pub fn origin(&self, char: Char) -> (Op, Range<Char>) {
        let run = &self.runs[self.char_runs[self.char_run_of_char.of(char)] as usize];
        match run.body {
            Body::Typing { first, .. } => (Op(run.first.0 + (char - first)), char..char + 1),
            _ => (run.first, self.chars_of(run.first)),
        }
    }

    /// The characters that an operation made: its text, a document's root, or none.
    pub fn chars_of(&self, op: Op) -> Range<Char> {
        match self.piece(op).effect() {
            Effect::Typed { chars, .. } | Effect::Pasted { chars, .. } => chars,
            Effect::NewDocument { root, .. } => root..root + 1,
            Effect::Erased { .. } | Effect::Edit(_) | Effect::Permission { .. } => 0..0,
        }
    }

    /// The characters made in the same run as `char`, whose operations follow one another.
    pub(crate) fn run_around(&self, char: Char) -> Range<Char> {
        let index = self.char_runs[self.char_run_of_char.of(char)] as usize;
        match self.runs[index].body {
            Body::Typing { first, .. } => first..first + self.run_ops(index).len() as u32,
            _ => self.chars_of(self.runs[index].first),
        }
    }

    fn after(&self, id: Option<AfterId>) -> After<'_> {
        id.map_or(After::NONE, |AfterId(number)| {
            let stored = &self.afters[number.get() as usize - 1];
            After { ops: &stored.ops, salt: stored.salt }
        })
    }

    fn run_ops(&self, index: usize) -> Range<u32> {
        self.runs[index].first.0..self.runs.get(index + 1).map_or(self.end(), |next| next.first).0
    }
}
