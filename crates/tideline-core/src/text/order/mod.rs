//! Every character of every document, in reading order, in one counted B-tree.
//!
//! Characters are never moved or removed, only shown and hidden. Each also has two depths: the left
//! and right edges on its path from its document's root. The tree keeps the least of each, which is
//! how the ends of a subtree are found in logarithmic time however deep it is.

mod leaf_of;
mod snapshot;
mod walk;
mod write;

use std::{
    ops::Range,
    sync::{Arc, atomic::AtomicUsize},
};

use arrayvec::ArrayVec;
use leaf_of::LeafOf;

use super::depth::Depth;
use crate::{
    Char, Side,
    bits::{Bits, low_bits, stretches},
    paged::Paged,
    shelved::Shelf,
};

/// The children of a branch node, and the spans of a leaf.
const FANOUT: usize = 32;
/// So that one word says which characters of a span are shown.
const SPAN_CHARS: u32 = 64;

/// The most characters for one [`Order::fetch`].
pub(crate) const FETCH_CHARS: usize = 64;

/// Characters with consecutive handles, each a right child of the one before.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Span {
    start: Char,
    depth: Depth,
    length: u8,
    shown: u8,
}

impl Span {
    #[inline]
    fn chars(&self) -> Range<Char> {
        self.start..self.start + u32::from(self.length)
    }

    /// One comparison: of the usual two, the processor would guess the first wrongly half the time.
    fn holds(&self, char: Char) -> bool {
        char.wrapping_sub(self.start) < u32::from(self.length)
    }

    fn depth_of(&self, char: Char) -> Depth {
        self.depth.down(Side::After, char - self.start)
    }

    /// Its characters that are at most `limit` deep on one side. They are always a prefix.
    fn shallow(&self, side: Side, limit: u32) -> Range<Char> {
        let count = match (limit.checked_sub(self.depth.on(side)), side) {
            (None, _) => 0,
            (Some(room), Side::After) => room.saturating_add(1).min(self.length.into()),
            (Some(_), Side::Before) => self.length.into(),
        };
        self.start..self.start + count
    }
}

#[derive(Clone, Debug)]
struct Leaf {
    parent: u32,
    next: Option<u32>,
    /// None while they are as the snapshot has them.
    spans: Option<Arc<ArrayVec<Span, FANOUT>>>,
}

/// A node, as its parent knows it.
#[derive(Clone, Copy, Debug)]
struct Child {
    node: u32,
    shown: u32,
    least: Depth,
}

impl Child {
    fn of_leaf(node: u32, spans: &[Span]) -> Self {
        Self::summing(node, spans.iter().map(|span| (span.shown.into(), span.depth)))
    }

    fn summing(node: u32, parts: impl Iterator<Item = (u32, Depth)>) -> Self {
        parts.fold(Self { node, shown: 0, least: Depth::MAX }, |sum, (shown, depth)| Self {
            shown: sum.shown + shown,
            least: sum.least.least(depth),
            ..sum
        })
    }
}

#[derive(Clone, Debug)]
struct Inner {
    parent: Option<u32>,
    over_leaves: bool,
    children: ArrayVec<Child, FANOUT>,
}

impl Inner {
    fn slot_of(&self, node: u32) -> usize {
        self.children.iter().take_while(|child| child.node != node).count()
    }
}

/// A place between two characters.
#[derive(Clone, Copy, Debug)]
pub(super) enum Gap {
    Before(Char),
    After(Char),
    End,
}

#[derive(Clone, Debug)]
pub(super) struct Order {
    /// The first leaf is always leaf 0.
    leaves: Paged<Leaf>,
    /// The snapshot's leaves, under the same numbers.
    shelf: Shelf<Span>,
    /// How many of those all clones have read in passing. Once that is as many as there are, the text is
    /// being read again and again, and they are kept.
    passing_reads: Arc<AtomicUsize>,
    last_leaf: u32,
    inners: Paged<Inner>,
    root: u32,
    leaf_of: LeafOf,
    shown: Bits,
}

impl Default for Order {
    fn default() -> Self {
        let children = ArrayVec::from_iter([Child::summing(0, std::iter::empty())]);
        Self {
            leaves: Paged::from_iter([Leaf { parent: 0, next: None, spans: Some(Arc::default()) }]),
            shelf: Shelf::default(),
            passing_reads: Arc::default(),
            last_leaf: 0,
            inners: Paged::from_iter([Inner { parent: None, over_leaves: true, children }]),
            root: 0,
            leaf_of: LeafOf::default(),
            shown: Bits::default(),
        }
    }
}

impl Order {
    pub fn shown(&self) -> &Bits {
        &self.shown
    }

    pub fn depth(&self, char: Char) -> Depth {
        let (leaf, slot) = self.locate(char);
        self.spans(leaf)[slot].depth_of(char)
    }

    /// Whether a leaf holds the root of a document.
    pub fn has_root(&self, leaf: u32) -> bool {
        self.path(leaf).next().is_none_or(|(parent, slot)| parent.children[slot].least.right == 0)
    }

    pub fn leaf_of(&self, char: Char) -> u32 {
        self.leaf_of.get(char)
    }

    /// How many shown characters come before `char`, in all documents.
    pub fn rank(&self, char: Char) -> u32 {
        let (leaf, slot) = self.locate(char);
        let spans = self.spans(leaf);
        let in_span = self.count_shown(spans[slot].start..char);
        let in_leaf: u32 = spans[..slot].iter().map(|span| u32::from(span.shown)).sum();
        let above = self.path(leaf).flat_map(|(inner, slot)| &inner.children[..slot]);
        in_span + in_leaf + above.map(|child| child.shown).sum::<u32>()
    }

    /// How many characters are shown, in all documents.
    pub fn total(&self) -> u32 {
        self.inners[self.root as usize].children.iter().map(|child| child.shown).sum()
    }

    /// The shown character with this [rank](Order::rank).
    pub fn select(&self, mut rank: u32) -> Option<Char> {
        // Each node or span that does not hold the character is counted off the rank.
        let mut holds = |shown: u32| {
            let is_inside = rank < shown;
            if !is_inside {
                rank -= shown;
            }
            is_inside
        };
        let leaf =
            self.descend(self.root, |children| children.iter().find(|child| holds(child.shown)))?;
        let span = self.spans(leaf).iter().find(|span| holds(span.shown.into()))?;
        span.chars().filter(|&char| self.shown.contains(char)).nth(rank as usize)
    }

    /// A number that sorts as `char` does in reading order, until the next character is placed.
    pub fn address(&self, char: Char) -> u64 {
        let (leaf, slot) = self.locate(char);
        let offset = u64::from(char - self.spans(leaf)[slot].start);
        let slots = [slot].into_iter().chain(self.path(leaf).map(|(_, slot)| slot));
        let shifts = (SPAN_CHARS.ilog2()..).step_by(FANOUT.ilog2() as usize);
        slots.zip(shifts).fold(offset, |address, (slot, shift)| address | (slot as u64) << shift)
    }

    /// The start of `chars`, for as long as they are sure to be adjacent in reading order.
    pub fn adjacent(&self, chars: &Range<Char>) -> Range<Char> {
        let (leaf, slot) = self.locate(chars.start);
        chars.start..chars.end.min(self.spans(leaf)[slot].chars().end)
    }

    /// The character after `from`, shown or not.
    pub fn next(&self, from: Char) -> Option<Char> {
        self.next_within(from, Side::After, u32::MAX)
    }

    /// The character before `from`, shown or not.
    pub fn previous(&self, from: Char) -> Option<Char> {
        self.previous_within(from, Side::After, u32::MAX)
    }

    /// The depth of the character next to `char`. That is nearly always in the same leaf, and to look
    /// it up by its handle would mean another wait on memory.
    pub fn depth_beside(&self, char: Char, side: Side) -> Option<Depth> {
        let (leaf, slot) = self.locate(char);
        let spans = self.spans(leaf);
        let in_leaf = match side {
            Side::After if spans[slot].holds(char + 1) => Some(spans[slot].depth_of(char + 1)),
            Side::After => spans.get(slot + 1).map(|next| next.depth),
            Side::Before if char > spans[slot].start => Some(spans[slot].depth_of(char - 1)),
            Side::Before => spans[..slot].last().map(|span| span.depth_of(span.chars().end - 1)),
        };
        in_leaf.or_else(|| match side {
            Side::After => self.next(char).map(|next| self.depth(next)),
            Side::Before => self.previous(char).map(|previous| self.depth(previous)),
        })
    }

    /// The first character after `from` that is at most `limit` deep on one side.
    pub fn next_within(&self, from: Char, side: Side, limit: u32) -> Option<Char> {
        let (leaf, slot) = self.locate(from);
        if self.spans(leaf)[slot].shallow(side, limit).contains(&(from + 1)) {
            return Some(from + 1);
        }
        let first = |spans: &[Span]| spans.iter().find_map(|span| span.shallow(side, limit).next());
        let fits = |child: &&Child| child.least.on(side) <= limit;
        first(&self.spans(leaf)[slot + 1..]).or_else(|| {
            let beside = |(inner, slot): (&Inner, usize)| {
                Some((inner.over_leaves, inner.children[slot + 1..].iter().find(fits)?.node))
            };
            let (is_leaf, node) = self.path(leaf).find_map(beside)?;
            let leaf =
                if is_leaf { node } else { self.descend(node, |all| all.iter().find(fits))? };
            first(self.spans(leaf))
        })
    }

    /// The last character before `from` that is at most `limit` deep on one side.
    pub fn previous_within(&self, from: Char, side: Side, limit: u32) -> Option<Char> {
        let (leaf, slot) = self.locate(from);
        let shallow = self.spans(leaf)[slot].shallow(side, limit);
        let in_span = (shallow.start..shallow.end.min(from)).last();
        let last =
            |spans: &[Span]| spans.iter().rev().find_map(|span| span.shallow(side, limit).last());
        let fits = |child: &&Child| child.least.on(side) <= limit;
        in_span.or_else(|| last(&self.spans(leaf)[..slot])).or_else(|| {
            let beside = |(inner, slot): (&Inner, usize)| {
                Some((inner.over_leaves, inner.children[..slot].iter().rfind(fits)?.node))
            };
            let (is_leaf, node) = self.path(leaf).find_map(beside)?;
            let leaf =
                if is_leaf { node } else { self.descend(node, |all| all.iter().rfind(fits))? };
            last(self.spans(leaf))
        })
    }

    /// The characters after `from` to the end of its document, shown or not, at most 64 at a time.
    pub fn following(&self, from: Char) -> impl Iterator<Item = Range<Char>> {
        self.following_counted(from).map(|(chars, _)| chars)
    }

    /// Those of them that are shown, or else those that are among `others`.
    pub fn shown_following(
        &self,
        from: Char,
        others: Option<&Bits>,
    ) -> impl Iterator<Item = Range<Char>> {
        self.following_counted(from).flat_map(move |(chars, shown)| {
            // Most spans are wholly shown or hidden, and to look their bits up would wait on memory.
            let bits = match shown.filter(|&it| it == 0 || it == chars.len() as u32) {
                Some(shown) if others.is_none() => low_bits(shown),
                _ => others.unwrap_or(&self.shown).window(chars.start, chars.len() as u32),
            };
            stretches(bits, chars.start)
        })
    }

    /// As [`Order::following`], each with how many of it are shown if that is at hand.
    fn following_counted(&self, from: Char) -> impl Iterator<Item = (Range<Char>, Option<u32>)> {
        let (leaf, slot) = self.locate(from);
        let later = self.spans_from(leaf, slot + 1).take_while(|span| span.depth != Depth::ROOT);
        let rest = from + 1..self.spans(leaf)[slot].chars().end;
        let rest = (!rest.is_empty()).then_some((rest, None));
        rest.into_iter().chain(later.map(|span| (span.chars(), Some(span.shown.into()))))
    }

    /// Brings the leaves of these characters into the processor's cache. Scattered edits spend most
    /// of their time waiting on memory, and here the waits overlap.
    pub fn fetch(&self, chars: impl Iterator<Item = Char>) {
        const SPANS_PER_CACHE_LINE: usize = 64 / size_of::<Span>();
        let leaves = chars.filter(|&char| char < self.leaf_of.len());
        let leaves = leaves.map(|char| self.leaf_of.get(char));
        let leaves = ArrayVec::<u32, FETCH_CHARS>::from_iter(leaves.take(FETCH_CHARS));
        let leaves =
            ArrayVec::<_, FETCH_CHARS>::from_iter(leaves.iter().map(|&leaf| self.spans(leaf)));
        for span in leaves.iter().flat_map(|spans| spans.iter().step_by(SPANS_PER_CACHE_LINE)) {
            std::hint::black_box(span.start);
        }
    }

    fn spans(&self, leaf: u32) -> &[Span] {
        match &self.leaves[leaf as usize].spans {
            Some(spans) => spans,
            None => self.shelf.page(leaf as usize).unwrap_or_default(),
        }
    }

    fn spans_mut(&mut self, leaf: u32) -> &mut ArrayVec<Span, FANOUT> {
        let stored =
            || self.shelf.page(leaf as usize).unwrap_or_default().iter().copied().collect();
        Arc::make_mut(self.leaves[leaf as usize].spans.get_or_insert_with(|| Arc::new(stored())))
    }

    fn locate(&self, char: Char) -> (u32, usize) {
        let leaf = self.leaf_of.get(char);
        (leaf, self.spans(leaf).iter().take_while(|span| !span.holds(char)).count())
    }

    /// Each node above a leaf, lowest first, with the slot that leads to the leaf.
    fn path(&self, leaf: u32) -> impl Iterator<Item = (&Inner, usize)> {
        let first = (leaf, self.leaves[leaf as usize].parent);
        std::iter::successors(Some(first), |&(_, inner)| {
            Some((inner, self.inners[inner as usize].parent?))
        })
        .map(|(node, inner)| {
            (&self.inners[inner as usize], self.inners[inner as usize].slot_of(node))
        })
    }

    fn descend(
        &self,
        mut node: u32,
        mut choose: impl FnMut(&[Child]) -> Option<&Child>,
    ) -> Option<u32> {
        loop {
            let inner = &self.inners[node as usize];
            node = choose(&inner.children)?.node;
            if inner.over_leaves {
                return Some(node);
            }
        }
    }

    fn count_shown(&self, chars: Range<Char>) -> u32 {
        self.shown.window(chars.start, chars.len() as u32).count_ones()
    }
}
