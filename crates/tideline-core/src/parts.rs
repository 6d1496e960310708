//! A snapshot's tables, in parts that are read one after another into the same memory.
//!
//! To read them whole would take a third as much fresh memory again as the tables themselves, and the
//! first touch of each page of that costs more than decoding it.

use std::ops::Range;

use crate::{
    Malformed, Refusal, SnapshotSource, codec::Reader, error::require, shelved::Writer,
    storable::Storable,
};

/// A part ends with the item that brings it to this size.
const PART_BYTES: usize = 64 << 10;

/// Takes items, none of which is empty.
#[derive(Default)]
pub(crate) struct PartsWriter {
    full: Vec<Vec<u8>>,
    last: Vec<u8>,
}

impl PartsWriter {
    /// Where to put the next item.
    pub fn item(&mut self) -> &mut Vec<u8> {
        if self.last.len() >= PART_BYTES {
            self.full.push(std::mem::take(&mut self.last));
        }
        &mut self.last
    }

    /// Writes each part after its length.
    pub fn finish(self, writer: &mut Writer) {
        for part in self.full.into_iter().chain([self.last]) {
            writer.write(&(part.len() as u64).to_le_bytes());
            writer.write(&part);
        }
    }
}

/// Gives the same items back.
pub(crate) struct Parts<'a> {
    source: &'a dyn SnapshotSource,
    unread: Range<u64>,
    part: Vec<u8>,
    /// How much of that has been decoded.
    done: usize,
}

impl<'a> Parts<'a> {
    pub fn new(source: &'a dyn SnapshotSource, bytes: Range<u64>) -> Self {
        Self { source, unread: bytes, part: Vec::new(), done: 0 }
    }

    /// Decodes the next item.
    pub fn item<T>(
        &mut self,
        decode: impl FnOnce(&mut Reader) -> Result<T, Refusal>,
    ) -> Result<T, Refusal> {
        if self.done == self.part.len() {
            (self.part, self.done) = (Vec::new(), 0);
            let length = u64::load(&mut Reader::new(&self.take(size_of::<u64>() as u64)?))?;
            self.part = self.take(length)?;
        }
        let from = &mut Reader::new(&self.part[self.done..]);
        let item = decode(from)?;
        self.done = self.part.len() - from.rest().len();
        Ok(item)
    }

    /// Fails if anything is left over.
    pub fn finish(self) -> Result<(), Malformed> {
        let is_done = self.unread.is_empty() && self.done == self.part.len();
        require(is_done, "a snapshot has more than its tables")
    }

    fn take(&mut self, length: u64) -> Result<Vec<u8>, Malformed> {
        let bytes = self.unread.start..self.unread.start.saturating_add(length);
        self.unread.start = bytes.end;
        let is_within = bytes.end <= self.unread.end;
        is_within.then(|| self.source.read(bytes)).flatten().ok_or(Malformed::Truncated)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec::Put;

    #[test]
    fn items_of_any_length_come_back_and_no_more() {
        let lengths = [0, PART_BYTES - 4, 1, 3 * PART_BYTES, PART_BYTES / 2, PART_BYTES / 2, 0];
        let (mut out, mut bytes) = (PartsWriter::default(), Vec::new());
        lengths.iter().for_each(|&length| out.item().put_bytes(&vec![7; length]));
        out.finish(&mut Writer::new(&mut |part| bytes.put(part)));
        let length_of = |from: &mut Reader| Ok(from.bytes(usize::MAX, "an item")?.len());
        for count in 0..=lengths.len() {
            let mut parts = Parts::new(&bytes, 0..bytes.len() as u64);
            lengths[..count].iter().for_each(|&it| assert_eq!(parts.item(length_of), Ok(it)));
            assert_eq!(parts.finish().is_ok(), count == lengths.len());
        }
    }
}
