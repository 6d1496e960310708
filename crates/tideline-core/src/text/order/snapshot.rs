//! The order's part of a snapshot: its spans. The tree over them is built from the bottom up.

use arrayvec::ArrayVec;

use super::{Child, Depth, FANOUT, Inner, Leaf, Order, Span};
use crate::{
    Malformed,
    bits::Bits,
    codec::{Put, Reader},
    packed::Packed,
};

/// Nodes are rebuilt with some room, so that the next edits do not split them all.
const FILL: usize = FANOUT - 6;

impl Order {
    pub fn write_snapshot(&self, out: &mut Vec<u8>) {
        out.put_count(self.leaf_of.len());
        out.put_count(self.leaves.iter().map(|leaf| leaf.spans.len()).sum());
        let leaves = std::iter::successors(Some(0), |&leaf| self.leaves[leaf as usize].next);
        for span in leaves.flat_map(|leaf| self.spans(leaf)) {
            out.put(&span.start.to_le_bytes());
            out.put_number(span.depth.left);
            out.put_number(span.depth.right);
            out.put_byte(span.length);
        }
    }

    /// Reads the order. `shown_among` is given the number of characters, and says which are shown.
    pub fn read_snapshot(
        shown_among: impl FnOnce(u32) -> Bits,
        from: &mut Reader,
    ) -> Result<Self, Malformed> {
        let (chars, count) = (from.number()?, from.number()? as usize);
        let shown = shown_among(chars);
        if count == 0 {
            return Ok(Self::default());
        }
        let (leaves, inners, leaf_of) = Default::default();
        let mut order = Self { leaves, last_leaf: 0, inners, root: 0, leaf_of, shown };
        let leaf = |first| order.read_leaf(FILL.min(count - first), from);
        let mut level = (0..count).step_by(FILL).map(leaf).collect::<Result<Vec<_>, _>>()?;
        let stretches = (0..)
            .zip(order.leaves.iter())
            .flat_map(|(number, leaf)| leaf.spans.iter().map(move |span| (span.chars(), number)));
        order.leaf_of = Packed::from_stretches(chars as usize, order.last_leaf, stretches);
        let mut over_leaves = true;
        while over_leaves || level.len() > 1 {
            level = level.chunks(FILL).map(|children| order.adopt(children, over_leaves)).collect();
            over_leaves = false;
        }
        Ok(order)
    }

    fn read_leaf(&mut self, count: usize, from: &mut Reader) -> Result<Child, Malformed> {
        let leaf = self.leaves.len() as u32;
        let mut spans = ArrayVec::new();
        for _ in 0..count {
            let start = u32::from_le_bytes(from.array()?);
            let depth = Depth { left: from.number()?, right: from.number()? };
            spans.push(Span { start, depth, length: from.byte()?, shown: 0 });
        }
        for span in &mut spans {
            span.shown = self.count_shown(span.chars()) as u8;
        }
        if let Some(previous) = self.leaves.last_mut() {
            previous.next = Some(leaf);
        }
        self.leaves.push(Leaf { parent: 0, next: None, spans });
        self.last_leaf = leaf;
        Ok(self.sum_leaf(leaf))
    }

    fn adopt(&mut self, children: &[Child], over_leaves: bool) -> Child {
        self.root = self.push_inner(Inner {
            parent: None,
            over_leaves,
            children: children.iter().copied().collect(),
        });
        self.sum_inner(self.root)
    }
}
