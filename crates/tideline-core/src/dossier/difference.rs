//! How a document differs between two versions. Characters have identities, so nothing is guessed.

use std::{
    borrow::Cow,
    cell::RefCell,
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use super::{Dossier, View, coverage::Windows, merge::collision::Chain};
use crate::{
    Char, Key, Log, Op,
    bits::stretches,
    graph::{BranchId, Cut, Piece},
    ranges::{covers, union},
};

/// Characters that one of two versions shows and the other does not.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Difference {
    /// How many characters the second version shows before them.
    pub at: u32,
    /// The characters.
    pub chars: Range<Char>,
    /// Whether it is the second version that shows them.
    pub is_added: bool,
}

/// Who has deleted which characters in one version, by edits that count.
pub struct Deleters<'a> {
    dossier: &'a Dossier,
    version: Option<Cut>,
    windows: Cow<'a, [Windows]>,
    /// For each chain of deletions that has been read: what each person has deleted by it.
    read: RefCell<BTreeMap<Chain, Deleted>>,
}

type Deleted = BTreeMap<Key, Vec<Range<Char>>>;

impl Deleters<'_> {
    /// Those who deleted a character. There are several if they did so concurrently.
    pub fn of(&self, char: Char) -> impl Iterator<Item = Key> + use<> {
        let (mut read, mut keys) = (self.read.borrow_mut(), BTreeSet::new());
        for chain in self.dossier.chains_at(char) {
            let deleted = read.entry(chain).or_insert_with(|| self.read_chain(chain));
            keys.extend(deleted.iter().filter(|it| covers(it.1, char)).map(|it| *it.0));
        }
        keys.into_iter()
    }

    fn read_chain(&self, chain: Chain) -> Deleted {
        let (graph, mut deleted) = (self.dossier.graph(), Deleted::new());
        for deletion in self.dossier.deletions_in(chain) {
            let (branch, seq) = graph.position(deletion.first());
            let held = self.version.as_ref().map_or(u32::MAX, |it| it.end(branch));
            let seqs = seq..held.min(seq + deletion.operations());
            for counted in self.windows[branch.index()].within(seqs) {
                let chars = deletion.by(counted.start - seq..counted.end - seq);
                deleted.entry(graph.branch(branch).author).or_default().push(chars);
            }
        }
        deleted.into_iter().map(|(key, chars)| (key, union(chars.into_iter()))).collect()
    }
}

impl<'a> View<'a> {
    /// Who has deleted what. Only the deletions that are asked about are read.
    pub fn deleters(&self) -> Deleters<'a> {
        let (version, windows) = (self.version.clone(), self.windows.clone());
        Deleters { dossier: self.dossier, version, windows, read: RefCell::default() }
    }

    /// The edits that count in only one of this version and `other`.
    pub fn edits_that_differ(&self, other: &View) -> Vec<Piece<'a>> {
        let (graph, seqs) = (self.graph(), self.seqs_that_differ(other).into_iter());
        seqs.flat_map(|(id, seqs)| graph.pieces_on(id, seqs)).collect()
    }

    /// The same as ranges, for which no edit is read. Each counts in one version or the other throughout.
    pub fn seqs_that_differ(&self, other: &View) -> Vec<(BranchId, Range<u32>)> {
        let mut all = Vec::new();
        for (id, _) in self.graph().branches().filter(|(_, branch)| branch.log == Log::Edits) {
            // Each boundary of either version's ranges switches between differing and not.
            let counted = self.counted(id).chain(other.counted(id));
            let mut boundaries = Vec::from_iter(counted.flat_map(|seqs| [seqs.start, seqs.end]));
            boundaries.sort_unstable();
            let differing = boundaries.as_chunks().0.iter().filter(|[start, end]| start < end);
            all.extend(differing.map(|&[start, end]| (id, start..end)));
        }
        all
    }

    /// The documents, comments, settings and formats among those edits, in order of arrival. No typing is read.
    pub fn notable_edits_that_differ(&self, other: &View) -> Vec<Piece<'a>> {
        let graph = self.graph();
        let differs =
            |&op: &Op| self.counts(op) != other.counts(op) && graph.entry_of(op).is_none();
        self.dossier.notable.iter().copied().filter(differs).map(|op| graph.piece(op)).collect()
    }

    /// What turns this version of a document into `other`, in reading order.
    pub fn differences(&self, other: &View, root: Char) -> Vec<Difference> {
        let (shown, other_shown) = (self.shown(), other.shown());
        let (mut differences, mut position) = (Vec::new(), 0);
        for span in self.all_chars(root) {
            let [old, new] =
                [shown, other_shown].map(|bits| bits.window(span.start, span.len() as u32));
            let first = differences.len();
            for (bits, is_added) in [(old & !new, false), (new & !old, true)] {
                differences.extend(stretches(bits, span.start).map(|chars| {
                    let earlier = new & ((1 << (chars.start - span.start)) - 1);
                    Difference { at: position + earlier.count_ones(), chars, is_added }
                }));
            }
            differences[first..].sort_unstable_by_key(|difference| difference.chars.start);
            position += new.count_ones();
        }
        differences
    }
}
