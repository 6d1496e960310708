//! Putting a stream's bytes in order.
//!
//! QUIC would do that, but a peer who left out one byte could then have it hold megabytes behind the gap,
//! while the stream seemed [drained](crate::unread). Here they are charged for.

use std::collections::BTreeMap;

use bytes::Bytes;
use iroh::endpoint::{RecvStream, UnorderedRecvStream};

use crate::{Account, Charge, StreamError, limits, unread::Reader};

#[derive(Debug)]
pub(crate) struct OrderedStream {
    stream: UnorderedRecvStream,
    reader: Reader,
    /// What is left of the piece that is being read.
    current: Bytes,
    /// Whether that piece came ahead of its turn.
    is_current_early: bool,
    /// The offset at which that piece ends.
    next_offset: u64,
    /// The pieces that came ahead of their turn, by offset.
    early: BTreeMap<u64, Bytes>,
    early_charge: Charge,
}

impl OrderedStream {
    pub fn new(stream: RecvStream, reader: Reader, account: &Account) -> Self {
        Self {
            stream: stream.into_unordered(),
            reader,
            current: Bytes::new(),
            is_current_early: false,
            next_offset: 0,
            early: BTreeMap::new(),
            early_charge: account.charge(0),
        }
    }

    pub fn number(&self) -> u64 {
        self.stream.id().into()
    }

    /// Some of the next `most_bytes`, or `None` at the end of the stream. Cancel-safe.
    /// `report_early` is given the length of each piece that comes meanwhile, ahead of its turn.
    pub async fn read(
        &mut self,
        most_bytes: usize,
        mut report_early: impl FnMut(usize),
    ) -> Result<Option<Bytes>, StreamError> {
        while self.current.is_empty() {
            let Some(piece) = self.next_piece(&mut report_early).await? else { return Ok(None) };
            self.next_offset += piece.len() as u64;
            self.current = piece;
        }
        Ok(Some(self.current.split_to(most_bytes.min(self.current.len()))))
    }

    /// Whether what was last read had come ahead of its turn, and so has not only just arrived.
    pub fn was_early(&self) -> bool {
        self.is_current_early
    }

    async fn next_piece(
        &mut self,
        mut report_early: impl FnMut(usize),
    ) -> Result<Option<Bytes>, StreamError> {
        if let Some(piece) = self.early.remove(&self.next_offset) {
            self.early_charge.set(self.early.len() * limits::PIECE_BYTES);
            self.is_current_early = true;
            return Ok(Some(piece));
        }
        while let Some(chunk) =
            self.reader.wait(self.stream.read_chunk(limits::PIECE_BYTES)).await?
        {
            self.reader.note_taken(chunk.bytes.len());
            if chunk.offset == self.next_offset {
                self.is_current_early = false;
                return Ok(Some(chunk.bytes));
            }
            report_early(chunk.bytes.len());
            // A slice would keep the whole batch of packets that it came in.
            self.early.insert(chunk.offset, Bytes::copy_from_slice(&chunk.bytes));
            self.early_charge.set(self.early.len() * limits::PIECE_BYTES);
        }
        Ok(None)
    }
}
