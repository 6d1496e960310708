//! The order's part of a snapshot. Each leaf is a page, which stays on the disk until it is needed. A load
//! reads only what each leaf adds up to, and builds the tree over them from the bottom up.

use arrayvec::ArrayVec;

use super::{Child, Depth, FANOUT, Inner, Leaf, LeafOf, Order, Span};
use crate::{
    Refusal,
    bits::Bits,
    codec::{Put, Reader},
    shelved::{Shelf, Shelvable, Writer},
    storable::Storable,
};

/// Nodes are rebuilt with some room, so that the next edits do not split them all.
const FILL: usize = FANOUT - 6;
/// A span ends in its length less one, with one of these if none or all of it is shown, or else with how much is.
const HIDDEN: u8 = 0x40;
const SHOWN: u8 = 0x80;

impl Shelvable for Span {
    fn store_all(spans: &[Self], out: &mut Vec<u8>) {
        out.put_count(spans.len());
        for span in spans {
            out.put(&span.start.to_le_bytes());
            (span.depth.left, span.depth.right).store(out);
            match span.shown {
                0 => out.put_byte((span.length - 1) | HIDDEN),
                all if all == span.length => out.put_byte((span.length - 1) | SHOWN),
                some => out.put(&[span.length - 1, some]),
            }
        }
    }

    fn load_all(_: usize, from: &mut Reader) -> Result<Vec<Self>, Refusal> {
        let count = from.count(FANOUT, "a snapshot")?;
        let mut spans = Vec::with_capacity(count);
        for _ in 0..count {
            let start = u32::from_le_bytes(from.array()?);
            let depth = Depth { left: from.number()?, right: from.number()? };
            let last = from.byte()?;
            let length = last % HIDDEN + 1;
            let shown = match last & (HIDDEN | SHOWN) {
                0 => from.byte()?,
                flags => length * (flags / SHOWN),
            };
            spans.push(Self { start, depth, length, shown });
        }
        Ok(spans)
    }
}

impl Order {
    /// Writes the leaves as pages, and adds the rest to `out`.
    pub fn write_snapshot(&self, writer: &mut Writer, out: &mut Vec<u8>) {
        let (mut spans, mut page) = (self.spans_from(0, 0).peekable(), Vec::new());
        let (mut sums, mut places) = (Vec::new(), Vec::new());
        while spans.peek().is_some() {
            let leaf = ArrayVec::<_, FILL>::from_iter(spans.by_ref().take(FILL));
            page.clear();
            Span::store_all(&leaf, &mut page);
            writer.write_page(&page);
            let Child { node, shown, least } = Child::of_leaf(sums.len() as u32, &leaf);
            places.extend(leaf.iter().map(|span| (span.start, node)));
            sums.push((shown, least.left, least.right));
        }
        writer.end_list();
        sums.store(out);
        self.leaf_of.write(&places, out);
    }

    pub fn drop_pages(&mut self) {
        self.shelf.drop_pages();
    }

    /// Reads the order. `shown_among` is given the number of characters, and says which are shown.
    pub fn read_snapshot(
        shown_among: impl FnOnce(u32) -> Bits,
        shelf: Shelf<Span>,
        from: &mut Reader,
    ) -> Result<Self, Refusal> {
        let (sums, leaf_of) = (Vec::load(from)?, LeafOf::read(from)?);
        let Some(last_leaf) = (sums.len() as u32).checked_sub(1) else {
            return Ok(Self::default());
        };
        let leaf = |number| Leaf {
            parent: 0,
            next: (number < last_leaf).then_some(number + 1),
            spans: None,
        };
        let (leaves, inners) = ((0..=last_leaf).map(leaf).collect(), Default::default());
        let shown = shown_among(leaf_of.len());
        let passing_reads = Default::default();
        let mut order =
            Self { leaves, shelf, passing_reads, last_leaf, inners, root: 0, leaf_of, shown };
        let child =
            |(node, (shown, left, right))| Child { node, shown, least: Depth { left, right } };
        let (mut level, mut over_leaves) = (Vec::from_iter((0..).zip(sums).map(child)), true);
        while over_leaves || level.len() > 1 {
            level = level.chunks(FILL).map(|children| order.adopt(children, over_leaves)).collect();
            over_leaves = false;
        }
        Ok(order)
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
