//! Reads a log from end to end. A second thread reads and checks, a little ahead of the consumer.

use std::{
    mem, panic,
    sync::mpsc::{Receiver, SyncSender, channel, sync_channel},
    thread,
};

use super::{
    Block, Position,
    database::Database,
    piece::{Header, Piece},
};
use crate::{
    cipher::Cipher,
    error::{Damage, Error},
};

/// Small blocks cross between the threads together, since waking a thread costs more than they do.
const BATCH_BYTES: usize = 128 << 10;

/// Checked blocks, whose contents lie end to end.
#[derive(Default)]
struct Batch {
    headers: Vec<Header>,
    contents: Vec<u8>,
}

/// Gives `consume` every block up to the first sign of damage, and lists them in `checked`.
pub(super) fn stream(
    database: &mut Database,
    checked: &mut Vec<Header>,
    consume: &mut impl FnMut(Position, Block),
) -> Result<(), Error> {
    thread::scope(|scope| {
        let (full, batches) = sync_channel(1);
        // Buffers go back to be filled again: fresh memory costs a page fault every 4 KiB.
        let (recycle, spare) = channel();
        let reader =
            scope.spawn(move || Reader::new(database.cipher.clone(), full, spare).read(database));
        for Batch { headers, mut contents } in batches {
            let mut rest = contents.as_slice();
            for header in &headers {
                let (content, after) = rest.split_at(header.content_bytes());
                rest = after;
                if let Some(block) = header.block(content) {
                    consume(header.span.position, block);
                }
            }
            checked.extend(headers);
            contents.clear();
            // The reader may have finished.
            _ = recycle.send(contents);
        }
        reader.join().unwrap_or_else(|payload| panic::resume_unwind(payload))
    })
}

struct Reader {
    cipher: Cipher,
    full: SyncSender<Batch>,
    spare: Receiver<Vec<u8>>,
    batch: Batch,
    /// The position with which the next piece's block must begin.
    next_position: Position,
    /// The index that the piece must have in that block.
    next_index: u32,
}

impl Reader {
    fn new(cipher: Cipher, full: SyncSender<Batch>, spare: Receiver<Vec<u8>>) -> Self {
        Self { cipher, full, spare, batch: Batch::default(), next_position: 0, next_index: 0 }
    }

    fn read(mut self, database: &Database) -> Result<(), Error> {
        let mut current = None;
        database.visit_pieces(0..=Position::MAX, |piece| Ok(self.accept(&mut current, piece)?))?;
        if self.next_position != database.next_position()? || self.next_index != 0 {
            return Err(Damage::new("the log does not end where it should").into());
        }
        self.hand_over();
        Ok(())
    }

    /// Adds a piece to the `current` block, and checks that block if this completes it.
    fn accept(&mut self, current: &mut Option<Header>, piece: Piece) -> Result<(), Damage> {
        let header = *current.get_or_insert(piece.header);
        let is_next = header.span.first == self.next_position && piece.index == self.next_index;
        if piece.header != header || !is_next {
            return Err(Damage::new("a row is missing or altered"));
        }
        let contents = &mut self.batch.contents;
        piece.append_body_to(contents);
        self.next_index += 1;
        if self.next_index < header.piece_count() {
            return Ok(());
        }
        let start = contents.len() - header.content_bytes();
        if !header.decrypt(&self.cipher, &mut contents[start..]) {
            return Err(Damage::new(format!("block {} fails its checksum", header.span.position)));
        }
        *current = None;
        self.next_position = header.span.position + 1;
        self.next_index = 0;
        self.batch.headers.push(header);
        if contents.len() >= BATCH_BYTES {
            self.hand_over();
        }
        Ok(())
    }

    fn hand_over(&mut self) {
        // Only a consumer that has panicked is not listening, and that panic is reported.
        _ = self.full.send(mem::take(&mut self.batch));
        self.batch.contents = self.spare.try_recv().unwrap_or_default();
    }
}
