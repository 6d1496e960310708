//! The text of all documents: a Fugue tree whose characters can be hidden and shown again.
//!
//! Every character is a left or right child of another, siblings sort by the ids of their
//! operations, with insertions of whole lines last, and the text is the in-order walk. *Where* a character goes depends on its ancestors
//! and siblings, never on a verdict, so an excluded operation cannot reorder anything.
//!
//! The tree itself is not stored. With `right(c)` and `left(c)` for the edges of each kind above
//! `c`, the subtree of `c` ends before the next character with `right ≤ right(c)`, and begins after
//! the previous one with `left ≤ left(c)`; the order answers both in logarithmic time.

mod counters;
mod depth;
mod order;
mod visibility;

use std::{ops::Range, sync::Arc};

use depth::Depth;
use imbl::OrdMap;
use order::{FETCH_CHARS, Gap, Order, Span};
pub(crate) use visibility::Visibility;

use crate::{
    Anchor, Char, Op, OpId, Refusal, Side,
    bits::{Bits, stretches},
    codec::{Put, Reader},
    graph::{Effect, Graph},
    shelved::{Shelf, Writer},
    storable::Storable,
};

/// One step from a document's old text to its new. Steps apply in order, and count code points.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TextChange {
    /// The id of the operation that made the document.
    pub document: OpId,
    /// Where.
    pub at: u32,
    /// How many characters go.
    pub delete: u32,
    /// What takes their place.
    pub insert: String,
}

/// A child's parent and side, whether it begins an insertion of lines, and its operation's id.
type SiblingKey = (Char, Side, bool, OpId);

/// How many stretches of excluded text are passed in search of a counted character to hang from.
const EXCLUDED_STRETCHES: usize = 256;

fn sibling_key(graph: &Graph, anchor: Anchor, child: Char) -> SiblingKey {
    (anchor.char, anchor.side, graph.begins_lines(child), graph.id(graph.origin(child).0))
}

fn children_at(siblings: &[(Char, Side, Char)], anchor: Anchor) -> &[(Char, Side, Char)] {
    let place = (anchor.char, anchor.side);
    let later = &siblings[siblings.partition_point(|&(char, side, _)| (char, side) < place)..];
    &later[..later.partition_point(|&(char, side, _)| (char, side) == place)]
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Text {
    order: Order,
    /// The children at each anchor that has more than one, which only concurrency brings about.
    siblings: OrdMap<SiblingKey, Char>,
    /// Those that a snapshot held, in the same order. An anchor's join the others when it gains one
    /// more, since their ids may have to be read and hashed.
    old_siblings: Arc<[(Char, Side, Char)]>,
    pub visibility: Visibility,
}

/// Taking in operations.
impl Text {
    /// Finds a place for the characters that these operations make. They start hidden.
    pub fn place_all(&mut self, graph: &Graph, ops: Range<Op>) {
        let mut ahead = graph.pieces(ops.clone()).map(|piece| match piece.effect() {
            Effect::Typed { anchor, .. } | Effect::Pasted { anchor, .. } => Some(anchor.char),
            _ => None,
        });
        for (index, piece) in graph.pieces(ops).enumerate() {
            if index % FETCH_CHARS == 0 {
                self.order.fetch(ahead.by_ref().take(FETCH_CHARS).flatten());
            }
            self.place(graph, &piece.effect());
        }
    }

    fn place(&mut self, graph: &Graph, effect: &Effect) {
        match effect {
            Effect::NewDocument { root, .. } => {
                self.order.insert(Gap::End, *root..root + 1, Depth::ROOT)
            }
            Effect::Typed { anchor, chars } | Effect::Pasted { anchor, chars } => {
                let depth = self.order.depth(anchor.char);
                let gap = self.gap_for(graph, *anchor, depth, chars.start);
                self.order.insert(gap, chars.clone(), depth.down(anchor.side, 1));
            }
            Effect::Erased { .. } | Effect::Edit(_) | Effect::Permission { .. } => {}
        }
    }

    fn gap_for(&mut self, graph: &Graph, anchor: Anchor, depth: Depth, new: Char) -> Gap {
        let beside_parent = match anchor.side {
            Side::Before => Gap::Before(anchor.char),
            Side::After => Gap::After(anchor.char),
        };
        let Some(child) = self.some_child(anchor, depth) else { return beside_parent };
        let key_of = |char| sibling_key(graph, anchor, char);
        if self.last_indexed_child(anchor).is_none() {
            let old = children_at(&self.old_siblings, anchor).iter();
            self.siblings.extend(old.map(|&(.., child)| (key_of(child), child)));
        }
        self.siblings.insert(key_of(child), child);
        let key = key_of(new);
        let inner_neighbour = match anchor.side {
            Side::Before => self.siblings.get_next(&key),
            Side::After => self.siblings.get_prev(&key),
        };
        let inner_neighbour = inner_neighbour
            .filter(|&(&(parent, side, ..), _)| (parent, side) == (anchor.char, anchor.side))
            .map(|(_, &char)| char);
        self.siblings.insert(key, new);
        match (inner_neighbour, anchor.side) {
            (None, _) => beside_parent,
            (Some(sibling), Side::Before) => {
                self.before_subtree(sibling).map_or(beside_parent, Gap::After)
            }
            (Some(sibling), Side::After) => {
                self.after_subtree(sibling).map_or(Gap::End, Gap::Before)
            }
        }
    }

    /// The child at an anchor that is nearest to its parent, if there is any.
    fn some_child(&self, anchor: Anchor, Depth { left, right }: Depth) -> Option<Char> {
        // If the neighbour on that side is deeper, it is a descendant. The child is then the first
        // character that way which has no more edges of the other kind above it than its parent.
        let (order, parent) = (&self.order, anchor.char);
        let neighbour = order.depth_beside(parent, anchor.side)?;
        match anchor.side {
            Side::After if neighbour.right > right => order.next_within(parent, Side::Before, left),
            Side::Before if neighbour.left > left => {
                order.previous_within(parent, Side::After, right)
            }
            _ => None,
        }
    }

    fn first_of_right_subtree(&self, char: Char) -> Option<Char> {
        let next = self.order.next(char)?;
        (self.order.depth(next).right > self.order.depth(char).right).then_some(next)
    }

    fn after_subtree(&self, char: Char) -> Option<Char> {
        self.order.next_within(char, Side::After, self.order.depth(char).right)
    }

    fn before_subtree(&self, char: Char) -> Option<Char> {
        self.order.previous_within(char, Side::Before, self.order.depth(char).left)
    }

    /// Shows and hides whatever [`Text::visibility`] now says to. `changed` is told of each stretch
    /// of adjacent characters as soon as it is done, and whether that was to show it.
    pub fn refresh(&mut self, mut changed: impl FnMut(&Self, Range<Char>, bool)) {
        // Stretches are joined across words, so that a long paste is done a leaf at a time.
        let (mut pending, mut shows_pending) = (0..0, false);
        for word in self.visibility.take_touched() {
            let old = self.order.shown().word(word);
            let new = self.visibility.word(word);
            for (bits, show) in [(old & !new, false), (new & !old, true)] {
                for chars in stretches(bits, word * 64) {
                    if (chars.start, show) == (pending.end, shows_pending) {
                        pending.end = chars.end;
                    } else {
                        self.toggle(pending, shows_pending, &mut changed);
                        (pending, shows_pending) = (chars, show);
                    }
                }
            }
        }
        self.toggle(pending, shows_pending, &mut changed);
    }

    /// Shows or hides characters whose handles are consecutive, although their places may not be.
    fn toggle(
        &mut self,
        mut chars: Range<Char>,
        show: bool,
        changed: &mut impl FnMut(&Self, Range<Char>, bool),
    ) {
        let mut fetched_to = 0;
        while !chars.is_empty() {
            if chars.start >= fetched_to {
                self.order.fetch(chars.clone());
                fetched_to = chars.start.saturating_add(FETCH_CHARS as u32);
            }
            let adjacent = self.order.toggle(chars.clone(), show);
            chars.start = adjacent.end;
            changed(self, adjacent, show);
        }
    }

    /// Adds to `changes` that these adjacent characters have just been shown or hidden.
    pub fn report(
        &self,
        graph: &Graph,
        chars: Range<Char>,
        show: bool,
        changes: &mut Vec<TextChange>,
    ) {
        let root = self.root_of(chars.start);
        let document = graph.id(graph.origin(root).0);
        let at = self.order.rank(chars.start) - self.order.rank(root);
        let (delete, insert) =
            if show { (0, graph.spell([chars])) } else { (chars.len() as u32, String::new()) };
        // Counting a long insertion again for each of its spans would be quadratic.
        const JOINED_BYTES: usize = 4096;
        match changes
            .last_mut()
            .filter(|last| last.document == document && last.insert.len() < JOINED_BYTES)
        {
            Some(last) if at == last.at + last.insert.chars().count() as u32 => {
                last.delete += delete;
                last.insert += &insert;
            }
            _ => changes.push(TextChange { document, at, delete, insert }),
        }
    }
}

/// Snapshots.
impl Text {
    /// Writes the order's leaves as pages, and adds the rest to `out`.
    pub fn write_snapshot(&self, writer: &mut Writer, out: &mut Vec<u8>) {
        self.visibility.store(out);
        self.order.write_snapshot(writer, out);
        let is_unindexed = |&(char, side, _): &(Char, Side, Char)| {
            self.last_indexed_child(Anchor { char, side, is_line: false }).is_none()
        };
        let mut siblings = Vec::from_iter(self.old_siblings.iter().copied().filter(is_unindexed));
        siblings.extend(self.siblings.iter().map(|(&(char, side, ..), &it)| (char, side, it)));
        siblings.sort_by_key(|&(parent, side, _)| (parent, side));
        out.put_list(&siblings, |&(parent, side, child), out| {
            out.put_number(parent);
            out.put_byte(side as u8);
            out.put_number(child);
        });
    }

    pub fn drop_pages(&mut self) {
        self.order.drop_pages();
    }

    pub fn read_snapshot(leaves: Shelf<Span>, from: &mut Reader) -> Result<Self, Refusal> {
        let visibility = Visibility::load(from)?;
        let order = Order::read_snapshot(|chars| visibility.shown_among(chars), leaves, from)?;
        let siblings = from.list(usize::MAX, "a snapshot", |from| {
            let parent = from.number()?;
            let side = if from.flag()? { Side::After } else { Side::Before };
            Ok::<_, Refusal>((parent, side, from.number()?))
        })?;
        Ok(Self { order, siblings: OrdMap::new(), old_siblings: siblings.into(), visibility })
    }
}

/// Reading. A document is known here by its root.
impl Text {
    pub fn shown(&self) -> &Bits {
        self.order.shown()
    }

    pub fn total(&self) -> u32 {
        self.order.total()
    }

    pub fn root_of(&self, char: Char) -> Char {
        let is_root = self.order.depth(char).right == 0;
        if is_root {
            char
        } else {
            self.order.previous_within(char, Side::After, 0).unwrap_or(char)
        }
    }

    /// [`Text::root_of`] for a great many characters. It reads the order once for each leaf.
    pub fn roots(&self) -> impl FnMut(Char) -> Char {
        let mut by_leaf = Vec::new();
        move |char| {
            let leaf = self.order.leaf_of(char);
            by_leaf.resize(by_leaf.len().max(leaf as usize + 1), None);
            by_leaf[leaf as usize].unwrap_or_else(|| {
                let root = self.root_of(char);
                by_leaf[leaf as usize] = (!self.order.has_root(leaf)).then_some(root);
                root
            })
        }
    }

    pub fn following(&self, from: Char) -> impl Iterator<Item = Range<Char>> {
        self.order.following(from)
    }

    /// Those of them that are shown, or else those that are among `others`.
    pub fn shown_following(
        &self,
        from: Char,
        others: Option<&Bits>,
    ) -> impl Iterator<Item = Range<Char>> {
        self.order.shown_following(from, others)
    }

    /// Some characters in reading order, as stretches of adjacent ones. This visits no others.
    pub fn sort(&self, ranges: impl IntoIterator<Item = Range<Char>>) -> Vec<Range<Char>> {
        let mut stretches = Vec::new();
        for mut chars in ranges {
            while !chars.is_empty() {
                let adjacent = self.order.adjacent(&chars);
                chars.start = adjacent.end;
                stretches.push(adjacent);
            }
        }
        stretches.sort_by_cached_key(|chars| self.order.address(chars.start));
        stretches
    }

    /// A number that sorts as `char` does in reading order, until the next character is placed.
    pub fn address(&self, char: Char) -> u64 {
        self.order.address(char)
    }

    /// Whether `later` is in the same document as `earlier`, with nothing shown between them.
    pub fn touches(&self, earlier: Char, later: Char) -> bool {
        let after_earlier = self.order.rank(earlier) + u32::from(self.shown().contains(earlier));
        after_earlier == self.order.rank(later) && self.root_of(earlier) == self.root_of(later)
    }

    /// The character before another, shown or not, which may be their document's root.
    pub fn previous(&self, char: Char) -> Char {
        self.order.previous(char).unwrap_or(char)
    }

    pub fn length(&self, root: Char) -> u32 {
        self.after_subtree(root).map_or(self.order.total(), |next| self.order.rank(next))
            - self.order.rank(root)
    }

    /// The shown character at a position.
    pub fn char_at(&self, root: Char, position: u32) -> Option<Char> {
        if position >= self.length(root) {
            return None;
        }
        self.order.select(self.order.rank(root) + position)
    }

    /// As many of the shown characters at some positions as there are, as adjacent stretches. Each
    /// stretch is found by its position, so hidden text between them costs nothing.
    pub fn chars_at(&self, root: Char, positions: Range<u32>) -> impl Iterator<Item = Range<Char>> {
        let (base, length) = (self.order.rank(root), self.length(root));
        let mut ranks = base + positions.start.min(length)..base + positions.end.min(length);
        std::iter::from_fn(move || {
            let first = self.order.select(ranks.clone().next()?)?;
            let adjacent = self.order.adjacent(&(first..first.saturating_add(ranks.len() as u32)));
            let count = self.shown().window(first, adjacent.len() as u32).trailing_ones();
            ranks.start += count;
            Some(first..first + count)
        })
    }

    /// How many shown characters of its document come before `char`.
    pub fn position_of(&self, char: Char) -> u32 {
        self.order.rank(char) - self.order.rank(self.root_of(char))
    }

    /// The child at an anchor that comes last in reading order, if there is any.
    pub fn last_child(&self, anchor: Anchor) -> Option<Char> {
        let old = || children_at(&self.old_siblings, anchor).last().map(|&(.., child)| child);
        let last = self.last_indexed_child(anchor).or_else(old);
        last.or_else(|| self.some_child(anchor, self.order.depth(anchor.char)))
    }

    fn last_indexed_child(&self, anchor: Anchor) -> Option<Char> {
        let last = self.siblings.get_prev(&(anchor.char, anchor.side, true, OpId([u8::MAX; 32])));
        let last =
            last.filter(|&(&(parent, side, ..), _)| (parent, side) == (anchor.char, anchor.side));
        last.map(|it| *it.1)
    }

    /// Where to hang text that is typed straight after a character.
    pub fn anchor_after(&self, left: Char) -> Anchor {
        match self.first_of_right_subtree(left) {
            None => Anchor::after(left),
            Some(next) if self.visibility.is_inserted(next) => Anchor::before(next),
            // To hang it from excluded text would oblige every peer to fetch that.
            Some(_) => {
                let mut near = self.following(left).take(EXCLUDED_STRETCHES).flatten();
                let next_shown = || {
                    let position = self.position_of(left) + u32::from(self.shown().contains(left));
                    self.char_at(self.root_of(left), position)
                };
                let counted = near.find(|&it| self.visibility.is_inserted(it));
                self.anchor_between(left, counted.or_else(next_shown))
            }
        }
    }

    /// The character before which text at this anchor was typed, as its author saw the document.
    pub fn follower(&self, anchor: Anchor) -> Option<Char> {
        match anchor.side {
            Side::Before => Some(anchor.char),
            Side::After => self.after_subtree(anchor.char).filter(|&it| self.root_of(it) != it),
        }
    }

    /// Whether two characters hang from two children on the same side of one character.
    pub fn are_rivals(&self, mut chars: [Char; 2]) -> bool {
        let address = |char| self.order.address(char);
        chars.sort_by_key(|&char| address(char));
        let ([first, last], is_between) = (chars, |&it: &Char| address(it) <= address(chars[1]));
        // Otherwise one of the characters from the first to the last is above them all. That can only
        // be the first of those with the fewest left edges.
        let (mut top, mut limits) = (first, 0..self.order.depth(first).left);
        while !limits.is_empty() {
            let limit = limits.start.midpoint(limits.end);
            match self.order.next_within(first, Side::Before, limit).filter(is_between) {
                Some(char) => (top, limits.end) = (char, self.order.depth(char).left),
                None => limits.start = limit + 1,
            }
        }
        self.after_subtree(top).is_some_and(|end| address(end) <= address(last))
    }

    /// An anchor on one of two characters that puts text somewhere between them.
    pub fn anchor_between(&self, left: Char, right: Option<Char>) -> Anchor {
        let is_below = |&right: &Char| {
            self.after_subtree(left)
                .is_none_or(|end| self.order.address(right) < self.order.address(end))
        };
        right.filter(is_below).map_or(Anchor::after(left), Anchor::before)
    }
}
