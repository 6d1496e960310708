//! Changing the order: placing characters, showing and hiding them, and splitting full nodes.

use std::{ops::Range, sync::Arc};

use arrayvec::ArrayVec;

use super::{Child, Depth, FANOUT, Gap, Inner, Leaf, Order, SPAN_CHARS, Span};
use crate::{Char, Side};

impl Order {
    /// Puts the next characters in a gap, hidden. The first has `depth`; the rest chain to its right.
    pub fn insert(&mut self, mut gap: Gap, chars: Range<Char>, depth: Depth) {
        for start in chars.clone().step_by(SPAN_CHARS as usize) {
            let length = SPAN_CHARS.min(chars.end - start) as u8;
            let span = Span {
                start,
                depth: depth.down(Side::After, start - chars.start),
                length,
                shown: 0,
            };
            self.insert_span(gap, span);
            gap = Gap::After(span.chars().end - 1);
        }
    }

    /// Shows hidden characters or hides shown ones, from the start of `chars` for as long as they
    /// are adjacent in one leaf. Returns those that it changed.
    pub fn toggle(&mut self, chars: Range<Char>, show: bool) -> Range<Char> {
        let (leaf, slot) = self.locate(chars.start);
        let (mut changed, sign) = (chars.start..chars.start, if show { 1 } else { -1 });
        for span in &mut self.spans_mut(leaf)[slot..] {
            if changed.end == chars.end || !span.holds(changed.end) {
                break;
            }
            let count = chars.end.min(span.chars().end) - changed.end;
            span.shown = span.shown.wrapping_add_signed(sign * count as i8);
            changed.end += count;
        }
        let change = i32::from(sign) * changed.len() as i32;
        self.shown.fill(changed.clone(), show);
        self.update_above(leaf, |child| {
            child.shown = child.shown.wrapping_add_signed(change);
            true
        });
        changed
    }

    fn insert_span(&mut self, gap: Gap, span: Span) {
        let (leaf, slot) = self.open(gap);
        self.leaf_of.extend(span.length.into(), leaf);
        let spans = self.spans_mut(leaf);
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
            let before = child.least;
            child.least = before.least(span.depth);
            child.least != before
        });
    }

    /// Makes `gap` fall between two spans of a leaf with room for another.
    fn open(&mut self, gap: Gap) -> (u32, usize) {
        let leaf = match gap {
            Gap::Before(char) | Gap::After(char) => self.leaf_of.get(char),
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
            let head = Span {
                length: (cut - whole.start) as u8,
                shown: self.count_shown(whole.start..cut) as u8,
                ..whole
            };
            let tail = Span {
                start: cut,
                depth: whole.depth_of(cut),
                length: whole.length - head.length,
                shown: whole.shown - head.shown,
            };
            let spans = self.spans_mut(leaf);
            spans[slot] = head;
            spans.insert(slot + 1, tail);
        }
        (leaf, slot + usize::from(cut > whole.start))
    }

    fn split_leaf(&mut self, leaf: u32) {
        self.make_room(self.leaves[leaf as usize].parent);
        let new = self.leaves.len() as u32;
        let spans: ArrayVec<Span, FANOUT> = self.spans_mut(leaf).drain(FANOUT / 2..).collect();
        let old = &mut self.leaves[leaf as usize];
        let (parent, next) = (old.parent, old.next.replace(new));
        for chars in spans.iter().map(Span::chars) {
            self.leaf_of.set(chars, new);
        }
        self.leaves.push(Leaf { parent, next, spans: Some(Arc::new(spans)) });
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
        let over_leaves = old.over_leaves;
        let children = old.children.drain(FANOUT / 2..).collect();
        let new = self.push_inner(Inner { parent: Some(parent), over_leaves, children });
        self.replace_child(parent, [self.sum_inner(node), self.sum_inner(new)]);
    }

    fn raise_root(&mut self) -> u32 {
        let children = ArrayVec::from_iter([self.sum_inner(self.root)]);
        self.root = self.push_inner(Inner { parent: None, over_leaves: false, children });
        self.root
    }

    /// Adds an inner node, and makes it the parent of its children.
    pub(super) fn push_inner(&mut self, inner: Inner) -> u32 {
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
        Child::of_leaf(leaf, self.spans(leaf))
    }

    pub(super) fn sum_inner(&self, node: u32) -> Child {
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
        let mut node = leaf;
        let mut parent = Some(self.leaves[leaf as usize].parent);
        while let Some(index) = parent {
            let inner = &mut self.inners[index as usize];
            let slot = inner.slot_of(node);
            node = index;
            parent = inner.parent;
            if !update(&mut inner.children[slot]) {
                return;
            }
        }
    }
}
