//! Going through the order's spans, however many, without bringing all its leaves into memory for good.

use std::{borrow::Cow, collections::VecDeque, sync::atomic::Ordering};

use super::{Order, Span};

/// A walk keeps the first so many leaves that it reads, as a look at one place does.
const KEPT_LEAVES: usize = 16;
/// After those it reads up to so many at once.
const LEAVES_A_STRIDE: usize = 256;

struct Walk<'a> {
    order: &'a Order,
    spans: Cow<'a, [Span]>,
    slot: usize,
    next_leaf: Option<u32>,
    walked: usize,
    /// Leaves that have been read for this walk alone, each after its number.
    ahead: VecDeque<(usize, Box<[Span]>)>,
}

impl Order {
    /// The spans from a slot of a leaf to the end of all documents.
    pub(super) fn spans_from(&self, leaf: u32, slot: usize) -> impl Iterator<Item = Span> {
        let (spans, next_leaf) = (self.spans(leaf).into(), self.leaves[leaf as usize].next);
        Walk { order: self, spans, slot, next_leaf, walked: 0, ahead: VecDeque::new() }
    }
}

impl<'a> Walk<'a> {
    fn read(&mut self, leaf: u32) -> Cow<'a, [Span]> {
        let (order, number) = (self.order, leaf as usize);
        self.walked += 1;
        if self.walked <= KEPT_LEAVES
            || order.leaves[number].spans.is_some()
            || order.shelf.loaded_page(number).is_some()
            || order.passing_reads.fetch_add(1, Ordering::Relaxed) > order.leaves.len()
        {
            return order.spans(leaf).into();
        }
        // A snapshot has its leaves in reading order.
        self.ahead.drain(..self.ahead.partition_point(|it| it.0 < number));
        if self.ahead.is_empty() {
            let numbers = number..number + self.walked.min(LEAVES_A_STRIDE);
            self.ahead.extend(numbers.clone().zip(order.shelf.decode(numbers)));
        }
        self.ahead.pop_front().map(|it| it.1).unwrap_or_default().into_vec().into()
    }
}

impl Iterator for Walk<'_> {
    type Item = Span;

    #[inline]
    fn next(&mut self) -> Option<Span> {
        while self.slot >= self.spans.len() {
            let leaf = self.next_leaf?;
            (self.spans, self.slot) = (self.read(leaf), 0);
            self.next_leaf = self.order.leaves[leaf as usize].next;
        }
        self.slot += 1;
        Some(self.spans[self.slot - 1])
    }
}
