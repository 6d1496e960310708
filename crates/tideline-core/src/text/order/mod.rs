//! Every character of every document, in reading order, in one counted B-tree.
//!
//! Characters are never moved or removed, only shown and hidden. Each also has two depths: the left
//! and right edges on its path from its document's root. The tree keeps the least of each, which is
//! how the ends of a subtree are found in logarithmic time however deep it is.

mod snapshot;

use std::ops::Range;

use arrayvec::ArrayVec;

use crate::{Char, Side, bits::Bits};

/// The children of a branch node, and the spans of a leaf.
const FANOUT: usize = 32;
/// So that one word says which characters of a span are shown.
const SPAN_CHARS: u32 = 64;

/// The most characters for one [`Order::fetch`].
pub(crate) const FETCH_CHARS: usize = 64;

/// Left and right edges from the root, indexed by [`Side`].
pub(super) type Depth = [u32; 2];

/// Characters with consecutive handles, each a right child of the one before.
#[derive(Clone, Copy, Debug)]
struct Span {
    start: Char,
    depth: Depth,
    length: u8,
    shown: u8,
}

impl Span {
    fn chars(&self) -> Range<Char> {
        self.start..self.start + u32::from(self.length)
    }

    fn depth_of(&self, char: Char) -> Depth {
        [self.depth[0], self.depth[1] + (char - self.start)]
    }

    /// Its characters that are at most `limit` deep on one side. They are always a prefix.
    fn shallow(&self, side: Side, limit: u32) -> Range<Char> {
        let count = match (limit.checked_sub(self.depth[side as usize]), side) {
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
    spans: ArrayVec<Span, FANOUT>,
}

/// A node, as its parent knows it.
#[derive(Clone, Copy, Debug)]
struct Child {
    node: u32,
    shown: u32,
    least: Depth,
}

impl Child {
    fn summing(node: u32, parts: impl Iterator<Item = (u32, Depth)>) -> Self {
        parts.fold(Self { node, shown: 0, least: [u32::MAX; 2] }, |sum, (shown, depth)| Self {
            shown: sum.shown + shown,
            least: least(sum.least, depth),
            ..sum
        })
    }
}

fn least(one: Depth, other: Depth) -> Depth {
    [one[0].min(other[0]), one[1].min(other[1])]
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
    leaves: Vec<Leaf>,
    last_leaf: u32,
    inners: Vec<Inner>,
    root: u32,
    leaf_of: Vec<u32>,
    shown: Bits,
}

impl Default for Order {
    fn default() -> Self {
        let children = ArrayVec::from_iter([Child::summing(0, std::iter::empty())]);
        Self {
            leaves: vec![Leaf { parent: 0, next: None, spans: ArrayVec::new() }],
            last_leaf: 0,
            inners: vec![Inner { parent: None, over_leaves: true, children }],
            root: 0,
            leaf_of: Vec::new(),
            shown: Bits::default(),
        }
    }
}

/// Reading.
impl Order {
    pub fn shown(&self) -> &Bits {
        &self.shown
    }

    pub fn depth(&self, char: Char) -> Depth {
        let (leaf, slot) = self.locate(char);
        self.spans(leaf)[slot].depth_of(char)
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
        let mut holds = |shown: u32| rank.checked_sub(shown).map(|rest| rank = rest).is_none();
        let leaf =
            self.descend(self.root, |children| children.iter().find(|child| holds(child.shown)))?;
        let span = self.spans(leaf).iter().find(|span| holds(span.shown.into()))?;
        span.chars().filter(|&char| self.shown.contains(char)).nth(rank as usize)
    }

    /// Whether `one` comes before `other`, shown or not.
    pub fn precedes(&self, one: Char, other: Char) -> bool {
        let address = |char| {
            let (leaf, slot) = self.locate(char);
            let mut slots: Vec<usize> = self.path(leaf).map(|(_, slot)| slot).collect();
            slots.reverse();
            (slots, slot, char)
        };
        address(one) < address(other)
    }

    /// The first character after `from` that is at most `limit` deep on one side.
    pub fn next_within(&self, from: Char, side: Side, limit: u32) -> Option<Char> {
        let (leaf, slot) = self.locate(from);
        if self.spans(leaf)[slot].shallow(side, limit).contains(&(from + 1)) {
            return Some(from + 1);
        }
        let first = |spans: &[Span]| spans.iter().find_map(|span| span.shallow(side, limit).next());
        let fits = |child: &&Child| child.least[side as usize] <= limit;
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
        let fits = |child: &&Child| child.least[side as usize] <= limit;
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
        let (leaf, slot) = self.locate(from);
        let leaves = std::iter::successors(Some(leaf), |&leaf| self.leaves[leaf as usize].next);
        let later = leaves.flat_map(|leaf| self.spans(leaf)).skip(slot + 1);
        let in_document = later.take_while(|span| span.depth != [0, 0]).map(Span::chars);
        let rest = from + 1..self.spans(leaf)[slot].chars().end;
        (!rest.is_empty()).then_some(rest).into_iter().chain(in_document)
    }

    /// Brings the leaves of these characters into the processor's cache. Scattered edits spend most
    /// of their time waiting on memory, and here the waits overlap.
    pub fn fetch(&self, chars: impl Iterator<Item = Char>) {
        const SPANS_PER_CACHE_LINE: usize = 64 / size_of::<Span>();
        let leaves = chars.filter_map(|char| self.leaf_of.get(char as usize).copied());
        let leaves = ArrayVec::<u32, FETCH_CHARS>::from_iter(leaves.take(FETCH_CHARS));
        let leaves =
            ArrayVec::<_, FETCH_CHARS>::from_iter(leaves.iter().map(|&leaf| self.spans(leaf)));
        for span in leaves.iter().flat_map(|spans| spans.iter().step_by(SPANS_PER_CACHE_LINE)) {
            std::hint::black_box(span.start);
        }
    }

    fn spans(&self, leaf: u32) -> &[Span] {
        &self.leaves[leaf as usize].spans
    }

    fn locate(&self, char: Char) -> (u32, usize) {
        let leaf = self.leaf_of[char as usize];
        (leaf, self.spans(leaf).iter().take_while(|span| !span.chars().contains(&char)).count())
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

/// Writing.
impl Order {
    /// Puts the next characters in a gap, hidden. The first has `depth`; the rest chain to its right.
    pub fn insert(&mut self, mut gap: Gap, chars: Range<Char>, depth: Depth) {
        for start in chars.clone().step_by(SPAN_CHARS as usize) {
            let length = SPAN_CHARS.min(chars.end - start) as u8;
            let span = Span {
                start,
                depth: [depth[0], depth[1] + (start - chars.start)],
                length,
                shown: 0,
            };
            self.insert_span(gap, span);
            gap = Gap::After(span.chars().end - 1);
        }
    }

    /// Shows hidden characters or hides shown ones, from the start of `chars` for as long as they
    /// are adjacent in reading order. Returns those that it changed.
    pub fn toggle(&mut self, chars: Range<Char>, show: bool) -> Range<Char> {
        let (leaf, slot) = self.locate(chars.start);
        let span = &mut self.leaves[leaf as usize].spans[slot];
        let changed = chars.start..chars.end.min(span.chars().end);
        let change = if show { changed.len() as i8 } else { -(changed.len() as i8) };
        span.shown = span.shown.wrapping_add_signed(change);
        self.shown.fill(changed.clone(), show);
        self.update_above(leaf, |child| {
            child.shown = child.shown.wrapping_add_signed(change.into());
            true
        });
        changed
    }

    fn insert_span(&mut self, gap: Gap, span: Span) {
        let (leaf, slot) = self.open(gap);
        self.leaf_of.resize(span.chars().end as usize, leaf);
        let spans = &mut self.leaves[leaf as usize].spans;
        if let Some(previous) = spans[..slot].last_mut()
            && previous.chars().end == span.start
            && previous.depth_of(span.start) == span.depth
            && u32::from(previous.length + span.length) <= SPAN_CHARS
        {
            previous.length += span.length;
            return;
        }
        spans.insert(slot, span);
        self.update_above(leaf, |child| {
            let lower = least(child.least, span.depth);
            std::mem::replace(&mut child.least, lower) != lower
        });
    }

    /// Makes `gap` fall between two spans of a leaf with room for another.
    fn open(&mut self, gap: Gap) -> (u32, usize) {
        let leaf = match gap {
            Gap::Before(char) | Gap::After(char) => self.leaf_of[char as usize],
            Gap::End => self.last_leaf,
        };
        if self.spans(leaf).len() + 2 > FANOUT {
            self.split_leaf(leaf);
            return self.open(gap);
        }
        let (slot, cut) = match gap {
            Gap::Before(char) => (self.locate(char).1, char),
            Gap::After(char) => (self.locate(char).1, char + 1),
            Gap::End => return (leaf, self.spans(leaf).len()),
        };
        let whole = self.spans(leaf)[slot];
        if cut > whole.start && cut < whole.chars().end {
            let (length, shown) =
                ((cut - whole.start) as u8, self.count_shown(whole.start..cut) as u8);
            let spans = &mut self.leaves[leaf as usize].spans;
            spans[slot] = Span { length, shown, ..whole };
            let (length, shown) = (whole.length - length, whole.shown - shown);
            spans.insert(slot + 1, Span { start: cut, depth: whole.depth_of(cut), length, shown });
        }
        (leaf, slot + usize::from(cut > whole.start))
    }

    fn split_leaf(&mut self, leaf: u32) {
        self.make_room(self.leaves[leaf as usize].parent);
        let new = self.leaves.len() as u32;
        let old = &mut self.leaves[leaf as usize];
        let spans: ArrayVec<Span, FANOUT> = old.spans.drain(FANOUT / 2..).collect();
        let (parent, next) = (old.parent, old.next.replace(new));
        for chars in spans.iter().map(Span::chars) {
            self.leaf_of[chars.start as usize..chars.end as usize].fill(new);
        }
        self.leaves.push(Leaf { parent, next, spans });
        if next.is_none() {
            self.last_leaf = new;
        }
        self.replace_child(parent, [self.sum_leaf(leaf), self.sum_leaf(new)]);
    }

    /// Splits an inner node if it is full. This recurses no deeper than the tree.
    fn make_room(&mut self, node: u32) {
        if !self.inners[node as usize].children.is_full() {
            return;
        }
        if let Some(parent) = self.inners[node as usize].parent {
            self.make_room(parent);
        }
        let parent = self.inners[node as usize].parent.unwrap_or_else(|| self.raise_root());
        let old = &mut self.inners[node as usize];
        let (over_leaves, children) = (old.over_leaves, old.children.drain(FANOUT / 2..).collect());
        let new = self.push_inner(Inner { parent: Some(parent), over_leaves, children });
        self.replace_child(parent, [self.sum_inner(node), self.sum_inner(new)]);
    }

    fn raise_root(&mut self) -> u32 {
        let children = ArrayVec::from_iter([self.sum_inner(self.root)]);
        self.root = self.push_inner(Inner { parent: None, over_leaves: false, children });
        self.root
    }

    /// Adds an inner node, and makes it the parent of its children.
    fn push_inner(&mut self, inner: Inner) -> u32 {
        let node = self.inners.len() as u32;
        for child in &inner.children {
            if inner.over_leaves {
                self.leaves[child.node as usize].parent = node;
            } else {
                self.inners[child.node as usize].parent = Some(node);
            }
        }
        self.inners.push(inner);
        node
    }

    fn sum_leaf(&self, leaf: u32) -> Child {
        Child::summing(leaf, self.spans(leaf).iter().map(|span| (span.shown.into(), span.depth)))
    }

    fn sum_inner(&self, node: u32) -> Child {
        Child::summing(
            node,
            self.inners[node as usize].children.iter().map(|child| (child.shown, child.least)),
        )
    }

    fn replace_child(&mut self, parent: u32, [old, new]: [Child; 2]) {
        let parent = &mut self.inners[parent as usize];
        let slot = parent.slot_of(old.node);
        parent.children[slot] = old;
        parent.children.insert(slot + 1, new);
    }

    /// Updates what each ancestor knows of the way to a leaf, for as long as `update` says to.
    fn update_above(&mut self, leaf: u32, mut update: impl FnMut(&mut Child) -> bool) {
        let (mut node, mut parent) = (leaf, Some(self.leaves[leaf as usize].parent));
        while let Some(index) = parent {
            let inner = &mut self.inners[index as usize];
            let slot = inner.slot_of(node);
            (node, parent) = (index, inner.parent);
            if !update(&mut inner.children[slot]) {
                return;
            }
        }
    }
}
