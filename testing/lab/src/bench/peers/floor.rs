//! The least that a catch-up could take: the round trips, the bytes on the link, one hash an
//! operation and one fsync.

use std::{
    fs::File,
    hint::black_box,
    io::Write,
    path::Path,
    time::{Duration, Instant},
};

use anyhow::Result;

use super::laptops::{HERE, Route, THERE};

/// One for the handshake, and one to say what is lacking and get it.
const ROUND_TRIPS: u32 = 2;
/// The canonical encoding of a keystroke: its author, its `prev` and its anchor.
const KEYSTROKE_BYTES: usize = 105;

/// What one side must send.
pub struct Payload {
    operations: usize,
    /// Its packs, compressed.
    bytes: Vec<u8>,
}

impl Payload {
    pub fn new(operations: usize, packs: &[Vec<u8>]) -> Result<Self> {
        let bytes = zstd::encode_all(packs.concat().as_slice(), zstd::DEFAULT_COMPRESSION_LEVEL)?;
        Ok(Self { operations, bytes })
    }
}

/// Both directions go at once, so the slower decides. The hashing and the fsync are measured, the
/// latter in `directory`.
pub fn floor(route: Route, payloads: &[Payload; 2], directory: &Path) -> Result<Duration> {
    let mut slowest = Duration::ZERO;
    for side in [HERE, THERE] {
        let payload = &payloads[side];
        let on_link = route.link().map_or(Duration::ZERO, |link| {
            let kbit = if side == HERE { link.up_kbit } else { link.down_kbit };
            let sending = Duration::from_micros(payload.bytes.len() as u64 * 8000 / kbit);
            link.round_trip * ROUND_TRIPS + sending
        });
        slowest = slowest.max(on_link + hash_and_store(payload, directory)?);
    }
    Ok(slowest)
}

fn hash_and_store(payload: &Payload, directory: &Path) -> Result<Duration> {
    let mut file = File::create(directory.with_extension("floor"))?;
    let start = Instant::now();
    for _ in 0..payload.operations {
        black_box(blake3::keyed_hash(&[0; 32], black_box(&[0; KEYSTROKE_BYTES])));
    }
    file.write_all(&payload.bytes)?;
    file.sync_data()?;
    Ok(start.elapsed())
}
