//! The write-ahead log that a crash leaves beside a database.
//!
//! SQLite takes the first bad frame for the end of the WAL, so one flipped byte would silently
//! undo every later commit. We look past that frame before anything is written over it.
//! The layout is SQLite's: <https://sqlite.org/fileformat2.html#walformat>.

use std::{fs::File, io::Read};

use tideline_platform::file::sync_by_reader;

use super::{Position, piece::PAGE_BYTES, tail};
use crate::{
    HomePath,
    cipher::Cipher,
    error::{At, Damage, Error},
    files,
};

const HEADER_BYTES: usize = 32;
const FRAME_HEADER_BYTES: usize = 24;

pub(super) fn path_of(database: &HomePath) -> HomePath {
    database.with_ending("-wal")
}

/// Checks a WAL that an earlier process left, and makes it durable: that process may have died
/// between its write and its sync, and what we load may be sent on to other peers. Returns the
/// furthest end that a mark in it gives, whether or not SQLite will see that mark.
pub(super) fn adopt(database: &HomePath, cipher: &Cipher) -> Result<Option<Position>, Error> {
    let path = path_of(database);
    let Some(mut file) = files::if_present(path.open()).at(&path)? else { return Ok(None) };
    let mut bytes = Vec::new();
    if file.read_to_end(&mut bytes).map_err(Damage::new)? == 0 {
        return Ok(None);
    }
    if hides_a_commit(&bytes) {
        return Err(Damage::new("the write-ahead log is broken before its last commit").into());
    }
    sync_by_reader(&file).and_then(|()| path.sync_parent()).at(&path)?;
    Ok(tail::search(cipher, &bytes).max())
}

/// Durably cuts off whatever follows the first so many frames.
pub(super) fn cut(database: &HomePath, frames: u32) -> Result<(), Error> {
    let path = path_of(database);
    let length = (HEADER_BYTES + frames as usize * (FRAME_HEADER_BYTES + PAGE_BYTES)) as u64;
    let file = path.open_with(File::options().write(true)).at(&path)?;
    if file.metadata().at(&path)?.len() <= length {
        return Ok(());
    }
    file.set_len(length).and_then(|()| file.sync_all()).at(&path)
}

pub(super) fn remove(database: &HomePath) -> Result<(), Error> {
    let path = path_of(database);
    files::if_present(path.remove()).at(&path)?;
    path.sync_parent().at(&path)
}

fn hides_a_commit(wal: &[u8]) -> bool {
    let Some((header, frames)) = wal.split_at_checked(HEADER_BYTES) else { return false };
    let mut chain = Checksum { is_big_endian: header[3] & 1 == 1, sums: [0; 2] };
    if !chain.add(&header[..24]).equals(&header[24..]) {
        return !frames.is_empty();
    }
    let salts = &header[16..24];
    let mut is_broken = false;
    frames.chunks_exact(FRAME_HEADER_BYTES + PAGE_BYTES).any(|frame| {
        let (head, page) = frame.split_at(FRAME_HEADER_BYTES);
        is_broken = is_broken
            || head[8..16] != *salts
            || !chain.add(&head[..8]).add(page).equals(&head[16..]);
        // A frame left from before the last checkpoint differs in both salts.
        let is_current = head[8..12] == salts[..4] || head[12..16] == salts[4..];
        let is_commit = head[4..8] != [0; 4];
        is_broken && is_current && is_commit
    })
}

/// The running checksum that chains a WAL's frames.
struct Checksum {
    is_big_endian: bool,
    sums: [u32; 2],
}

impl Checksum {
    fn add(&mut self, bytes: &[u8]) -> &mut Self {
        let read = if self.is_big_endian { u32::from_be_bytes } else { u32::from_le_bytes };
        let [even, odd] = &mut self.sums;
        for &[left, right] in bytes.as_chunks::<4>().0.as_chunks::<2>().0 {
            *even = even.wrapping_add(read(left)).wrapping_add(*odd);
            *odd = odd.wrapping_add(read(right)).wrapping_add(*even);
        }
        self
    }

    fn equals(&self, stored: &[u8]) -> bool {
        self.sums.map(u32::to_be_bytes).as_flattened() == stored
    }
}
