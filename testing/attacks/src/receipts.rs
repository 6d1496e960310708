//! What a target has provably read of an attack.
//!
//! That a frame was sent proves little: it may sit in a buffer, or follow a greeting that was
//! refused. So each batch is followed by a numbered query, and the answer is its receipt.

use std::collections::VecDeque;

use super::Tally;

/// Some items, and the bytes of the frames that carry them.
#[derive(Clone, Copy, Debug)]
struct Batch {
    query: u32,
    items: u64,
    bytes: u64,
}

/// The batches on one stream that have no receipt yet, oldest first.
#[derive(Default)]
pub(super) struct Receipts {
    awaited: VecDeque<Batch>,
}

impl Receipts {
    /// Notes a batch that is followed by the query with this number. The numbers must ascend.
    pub fn expect(&mut self, query: u32, items: u64, bytes: u64) {
        self.awaited.push_back(Batch { query, items, bytes });
    }

    /// A stream is read in order, so an answer confirms every batch up to its query.
    pub fn confirm_up_to(&mut self, query: u32, tally: &mut Tally) {
        while self.awaited.front().is_some_and(|batch| batch.query <= query) {
            self.confirm_oldest(tally);
        }
    }

    /// Confirms one batch, to which the target has reacted in some other way than by an answer.
    pub fn confirm_oldest(&mut self, tally: &mut Tally) {
        if let Some(Batch { items, bytes, .. }) = self.awaited.pop_front() {
            tally.delivered_items += items;
            tally.delivered_bytes += bytes;
        }
    }
}
