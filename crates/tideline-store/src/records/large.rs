//! A cache that is too large to be read whole, or held in memory while it is written.
//!
//! Its record holds only a random key and a length. The value lies in a file of its own, in pieces that
//! are each encrypted with AES-256-GCM under that key and their number. That file is named after the
//! key, so nothing that is copied into the home later, such as a backup, can take its place.

use std::{
    fs::File,
    io::{self, BufWriter, Write},
    ops::Range,
};

use ring::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use tideline_platform::file::read_exact_at;

use super::{Record, Records};
use crate::{
    HomePath,
    error::{At, Error},
    files::{self, Draft},
};

/// Reading a piece takes about as long as the system call does, and its tag adds a sixty-fourth.
const PIECE_BYTES: usize = 1024;
const TAG_BYTES: usize = 16;
const STORED_BYTES: usize = PIECE_BYTES + TAG_BYTES;
/// How much is read or written at once, when all of it is. It stays in the processor's cache.
const STRIDE_PIECES: usize = 256;
const EXTENSION: &str = ".pages";

type Key = [u8; 32];

/// A value that is read by range. It stays readable when its record is replaced or removed.
#[derive(Debug)]
pub struct LargeValue {
    file: File,
    key: LessSafeKey,
    size_bytes: u64,
}

impl Records {
    /// Sets `record` to all that `write` gives, in order, and returns that. Unless the record is durable,
    /// a power cut may take both this value and the last.
    pub fn put_large(
        &self,
        record: Record,
        write: impl FnOnce(&mut dyn FnMut(&[u8])),
    ) -> Result<LargeValue, Error> {
        let mut key = Key::default();
        getrandom::fill(&mut key).map_err(io::Error::from).at(&self.directory)?;
        let path = self.large_file(record, &key);
        let draft = Draft::beside(&path)?;
        let mut sealer = Sealer {
            out: BufWriter::with_capacity(STRIDE_PIECES * STORED_BYTES, draft.file()),
            key: cipher(&key),
            piece: Vec::with_capacity(STORED_BYTES),
            size_bytes: 0,
        };
        let mut outcome = Ok(());
        write(&mut |bytes| {
            if outcome.is_ok() {
                outcome = sealer.take(bytes);
            }
        });
        let size_bytes = outcome.and(sealer.finish()).at(&path)?;
        draft.publish(&path, record.durability).at(&path)?;
        let put = self.put(record, &[&key[..], &size_bytes.to_le_bytes()].concat());
        put.inspect_err(|_| _ = path.remove())?;
        let stem = format!("{}{record}.", self.prefix);
        for other in self.directory.list().at(&self.directory)? {
            let name = other.name().to_str().unwrap_or_default();
            if name.starts_with(&stem) && name.ends_with(EXTENSION) && other.name() != path.name() {
                files::if_present(other.remove()).at(&other)?;
            }
        }
        Ok(LargeValue { file: path.open().at(&path)?, key: cipher(&key), size_bytes })
    }

    /// The value last [put](Records::put_large) under `record`. Damage to it shows when it is read.
    pub fn get_large(&self, record: Record) -> Result<Option<LargeValue>, Error> {
        let bytes = self.get(record)?.unwrap_or_default();
        let Some((key, Ok(size_bytes))) =
            bytes.split_first_chunk().map(|(key, rest)| (key, rest.try_into()))
        else {
            return Ok(None);
        };
        let (path, size_bytes) = (self.large_file(record, key), u64::from_le_bytes(size_bytes));
        let file = files::if_present(path.open()).at(&path)?;
        Ok(file.map(|file| LargeValue { file, key: cipher(key), size_bytes }))
    }

    /// Removes each large value of a `family` whose suffix is not to be `kept`, even if its record is lost.
    pub fn retain_large(
        &self,
        family: Record,
        is_kept: impl Fn(&str) -> bool,
    ) -> Result<(), Error> {
        let stem = format!("{}{family}", self.prefix);
        for path in self.directory.list().at(&self.directory)? {
            let rest = path.name().to_str().and_then(|it| it.strip_prefix(&stem));
            if rest.and_then(|it| it.split('.').next()).is_some_and(|it| !is_kept(it)) {
                files::if_present(path.remove()).at(&path)?;
                path.sync_parent().at(&path)?;
            }
        }
        Ok(())
    }

    fn large_file(&self, record: Record, key: &Key) -> HomePath {
        let name =
            hex::encode(&blake3::derive_key("tideline 8: the file of a large record", key)[..6]);
        self.directory.join(format!("{}{record}.{name}{EXTENSION}", self.prefix))
    }
}

impl LargeValue {
    /// Its length.
    pub fn size_bytes(&self) -> u64 {
        self.size_bytes
    }

    /// Some of its bytes, unless they are beyond its end, damaged or unreadable.
    pub fn read(&self, bytes: Range<u64>) -> Option<Vec<u8>> {
        let (pieces, mut buffer) = (self.pieces(&bytes)?, Vec::new());
        let mut value = Vec::with_capacity((bytes.end - bytes.start) as usize);
        for first in pieces.clone().step_by(STRIDE_PIECES) {
            self.visit(
                first..pieces.end.min(first + STRIDE_PIECES as u64),
                &mut buffer,
                |at, it| {
                    let within =
                        |offset: u64| offset.saturating_sub(at).min(it.len() as u64) as usize;
                    value.extend_from_slice(&it[within(bytes.start)..within(bytes.end)]);
                },
            )?;
        }
        Some(value)
    }

    /// Whether [`LargeValue::read`] would give these bytes. It takes next to no memory.
    pub fn check(&self, bytes: Range<u64>) -> bool {
        let mut buffer = Vec::new();
        self.pieces(&bytes).is_some_and(|pieces| {
            pieces.clone().step_by(STRIDE_PIECES).all(|first| {
                let stride = first..pieces.end.min(first + STRIDE_PIECES as u64);
                self.visit(stride, &mut buffer, |_, _| {}).is_some()
            })
        })
    }

    fn pieces(&self, bytes: &Range<u64>) -> Option<Range<u64>> {
        let is_within = bytes.start <= bytes.end && bytes.end <= self.size_bytes;
        is_within.then(|| bytes.start / PIECE_BYTES as u64..bytes.end.div_ceil(PIECE_BYTES as u64))
    }

    /// Gives `take` each of these pieces, with its offset in the value.
    fn visit(
        &self,
        pieces: Range<u64>,
        buffer: &mut Vec<u8>,
        mut take: impl FnMut(u64, &[u8]),
    ) -> Option<()> {
        let plain = self.size_bytes.min(pieces.end * PIECE_BYTES as u64)
            - pieces.start * PIECE_BYTES as u64;
        buffer.resize((plain + (pieces.end - pieces.start) * TAG_BYTES as u64) as usize, 0);
        read_exact_at(&self.file, buffer, pieces.start * STORED_BYTES as u64).ok()?;
        for (number, stored) in pieces.zip(buffer.chunks_mut(STORED_BYTES)) {
            let piece = self.key.open_in_place(nonce(number), Aad::empty(), stored).ok()?;
            take(number * PIECE_BYTES as u64, piece);
        }
        Some(())
    }
}

/// Cuts a value into pieces, and writes each encrypted.
struct Sealer<'a> {
    out: BufWriter<&'a File>,
    key: LessSafeKey,
    piece: Vec<u8>,
    /// Of the pieces that have been written.
    size_bytes: u64,
}

impl Sealer<'_> {
    fn take(&mut self, mut bytes: &[u8]) -> io::Result<()> {
        while !bytes.is_empty() {
            let (now, later) = bytes.split_at(bytes.len().min(PIECE_BYTES - self.piece.len()));
            self.piece.extend_from_slice(now);
            bytes = later;
            if self.piece.len() == PIECE_BYTES {
                self.seal()?;
            }
        }
        Ok(())
    }

    fn seal(&mut self) -> io::Result<()> {
        let nonce = nonce(self.size_bytes / PIECE_BYTES as u64);
        self.size_bytes += self.piece.len() as u64;
        let sealed = self.key.seal_in_place_append_tag(nonce, Aad::empty(), &mut self.piece);
        sealed.map_err(|_| io::Error::other("too large to encrypt"))?;
        self.out.write_all(&self.piece)?;
        self.piece.clear();
        Ok(())
    }

    fn finish(mut self) -> io::Result<u64> {
        if !self.piece.is_empty() {
            self.seal()?;
        }
        self.out.flush().map(|()| self.size_bytes)
    }
}

fn cipher(key: &Key) -> LessSafeKey {
    LessSafeKey::new(UnboundKey::new(&AES_256_GCM, key).expect("the key is one of AES-256"))
}

/// A key serves one file, which is written once.
fn nonce(piece: u64) -> Nonce {
    let mut nonce = [0; 12];
    nonce[..8].copy_from_slice(&piece.to_le_bytes());
    Nonce::assume_unique_for_key(nonce)
}

#[cfg(test)]
mod tests {
    use std::{fs, path::PathBuf};

    use super::*;
    use crate::{Home, record::SNAPSHOT};

    fn files_of_pages(home: &tempfile::TempDir) -> Vec<PathBuf> {
        let files = fs::read_dir(home.path().join("records")).unwrap().map(|it| it.unwrap().path());
        files.filter(|it| it.to_string_lossy().ends_with(EXTENSION)).collect()
    }

    #[test]
    fn a_value_is_read_by_range_outlives_its_record_and_shows_damage_only_where_it_is() {
        let folder = tempfile::tempdir().unwrap();
        let home = Home::open(folder.path()).unwrap().lock(Default::default()).unwrap();
        home.seed_or([1; 32]).unwrap();
        let records = home.dossier_records(&[2; 32]);
        let bytes = Vec::from_iter((0..300 * PIECE_BYTES + 7).map(|it| (it % 251) as u8));
        let put = || records.put_large(SNAPSHOT, |sink| bytes.chunks(700).for_each(sink)).unwrap();
        put();
        let old = records.get_large(SNAPSHOT).unwrap().unwrap();
        put();
        let end = bytes.len();
        for range in [0..0, 0..end, 5..9, 1023..1025, 1024..2048, 3000..end - 1, end..end] {
            let read = old.read(range.start as u64..range.end as u64);
            assert_eq!(read.as_deref(), Some(&bytes[range]));
        }
        assert_eq!(old.read(0..end as u64 + 1), None);

        let [file] = &files_of_pages(&folder)[..] else { panic!("the old file is still there") };
        let mut stored = fs::read(file).unwrap();
        assert!(!stored.windows(32).any(|it| it == &bytes[..32]));
        stored[280 * STORED_BYTES] ^= 1;
        fs::write(file, stored).unwrap();
        let new = records.get_large(SNAPSHOT).unwrap().unwrap();
        let sound = 280 * PIECE_BYTES as u64;
        assert!(new.check(0..sound) && !new.check(0..sound + 1));
        assert_eq!(new.read(sound..sound + 1), None);
    }
}
