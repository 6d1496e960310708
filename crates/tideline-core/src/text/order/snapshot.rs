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
        out.put_count(self.leaves.iter().map(|leaf| leaf.spans.len()).sum());
        let leaves = std::iter::successors(Some(0), |&leaf| self.leaves[leaf as usize].next);
        for span in leaves.flat_map(|leaf| self.spans(leaf)) {
            out.put(&span.start.to_le_bytes());
            out.put_number(span.depth.left);
            out.put_number(span.depth.right);
            out.put_byte(span.length);
        }
    }

    /// Reads the order of so many characters, of which these are shown.
    pub fn read_snapshot(chars: u32, shown: Bits, from: &mut Reader) -> Result<Self, Malformed> {
        let count = from.number()? as usize;
        if count == 0 {
            return Ok(Self::default());
        }
        let (leaves, inners, leaf_of) = Default::default();
        let mut order = Self { leaves, last_leaf: 0, inners, root: 0, leaf_of, shown };
        // Scattered writes to shared pages would each wait for the last, so they go to a plain array.
        let (mut level, mut leaf_of) = (Vec::new(), vec![0; chars as usize]);
        for first in (0..count).step_by(FILL) {
            level.push(order.read_leaf(FILL.min(count - first), &mut leaf_of, from)?);
        }
        order.leaf_of = Packed::from_slice(&leaf_of);
        let mut over_leaves = true;
        while over_leaves || level.len() > 1 {
            level = level.chunks(FILL).map(|children| order.adopt(children, over_leaves)).collect();
            over_leaves = false;
        }
        Ok(order)
    }

    fn read_leaf(
        &mut self,
        count: usize,
        leaf_of: &mut [u32],
        from: &mut Reader,
    ) -> Result<Child, Malformed> {
        let leaf = self.leaves.len() as u32;
        let mut spans = ArrayVec::new();
        for _ in 0..count {
            let start = u32::from_le_bytes(from.array()?);
            let depth = Depth { left: from.number()?, right: from.number()? };
            spans.push(Span { start, depth, length: from.byte()?, shown: 0 });
        }
        for span in &mut spans {
            let chars = span.chars();
            leaf_of[chars.start as usize..chars.end as usize].fill(leaf);
            span.shown = self.count_shown(chars) as u8;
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
