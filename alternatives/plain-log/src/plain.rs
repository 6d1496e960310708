//! A log that is one file of checksummed records, and is only ever appended to.
//!
//! ```text
//! magic 4 | crc 4 | length 4 | first 8 | position 8 | the block
//! ```
//!
//! A record stands for the blocks from `first` to `position`, so joining blocks appends one that
//! supersedes them. A real one would also encrypt, and rewrite the file when enough of it is dead.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io::{self, Write},
    ops::RangeInclusive,
    path::Path,
};

const MAGIC: &[u8; 4] = b"\x89TLP";

pub struct PlainLog {
    file: File,
    next_position: u64,
}

impl PlainLog {
    pub fn create(path: &Path) -> io::Result<Self> {
        Ok(Self { file: File::create_new(path)?, next_position: 0 })
    }

    /// Adds a block durably, and returns its position.
    pub fn append(&mut self, block: &[u8]) -> io::Result<u64> {
        let position = self.next_position;
        self.next_position += 1;
        self.replace(position..=position, block).map(|()| position)
    }

    pub fn replace(&mut self, positions: RangeInclusive<u64>, block: &[u8]) -> io::Result<()> {
        let (first, position) = positions.into_inner();
        let length = (block.len() as u32).to_le_bytes();
        let body = [&length[..], &first.to_le_bytes(), &position.to_le_bytes(), block].concat();
        self.file.write_all(&[MAGIC, &crc32fast::hash(&body).to_le_bytes(), &body[..]].concat())?;
        self.file.sync_data()
    }

    /// Gives `consume` every intact block in order. After damage it looks for the next good record.
    pub fn load(path: &Path, mut consume: impl FnMut(&[u8])) -> io::Result<()> {
        let (image, mut blocks) = (fs::read(path)?, BTreeMap::new());
        let mut rest = &image[..];
        while !rest.is_empty() {
            let Some((positions, block, after)) = record(rest) else {
                rest = &rest[1..];
                continue;
            };
            for dead in Vec::from_iter(blocks.range(positions.clone()).map(|(&dead, _)| dead)) {
                blocks.remove(&dead);
            }
            blocks.insert(*positions.end(), block);
            rest = after;
        }
        blocks.into_values().for_each(&mut consume);
        Ok(())
    }
}

/// The positions and the block of the record with which `bytes` begin, and what follows it.
fn record(bytes: &[u8]) -> Option<(RangeInclusive<u64>, &[u8], &[u8])> {
    let (&crc, body) = bytes.strip_prefix(MAGIC)?.split_first_chunk()?;
    let (&length, rest) = body.split_first_chunk()?;
    let (&first, rest) = rest.split_first_chunk()?;
    let (&position, rest) = rest.split_first_chunk()?;
    let (block, after) = rest.split_at_checked(u32::from_le_bytes(length) as usize)?;
    let is_intact = crc32fast::hash(&body[..body.len() - after.len()]) == u32::from_le_bytes(crc);
    is_intact.then(|| (u64::from_le_bytes(first)..=u64::from_le_bytes(position), block, after))
}
