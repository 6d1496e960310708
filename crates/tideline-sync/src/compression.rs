//! How a pack or a list of notices lies in a frame: compressed, unless that hides what it costs.
//!
//! A few hundred bytes can decompress to a full pack, whose signatures and records would take a
//! receiver many milliseconds to find false. So a frame must be long enough to pay for its pack.

use std::io::{self, Write};

use tideline_core::{
    Malformed, Pack,
    codec::{Put, Reader},
    limits::{PACK_BYTES, WORK_PER_FRAME_BYTE},
};

use crate::limits::LANE_FRAME_BYTES;

/// Below this, compression costs more than it saves.
const COMPRESS_FROM_BYTES: usize = 1024;
/// A list of notices is compressed from this length on. Their authors and subjects repeat.
const COMPRESS_NOTICES_FROM_BYTES: usize = 32 << 10;
/// Signatures do not compress, so a list that shrinks more than this repeats itself.
const MOST_NOTICES_RATIO: usize = 4;
/// A level of zstd that finds repeats of only a few bytes.
const SHORT_REPEATS_LEVEL: i32 = 9;
const TOO_SHORT: Malformed = Malformed::Invalid("a frame is too short for the work of its pack");

/// Appends the pack's length, its bytes (compressed if that is shorter), and any padding.
pub(crate) fn put_pack(pack: &[u8], out: &mut Vec<u8>) {
    let compressed = (pack.len() >= COMPRESS_FROM_BYTES).then(|| compress(pack));
    let body = match &compressed {
        Some(Ok(compressed)) if compressed.len() < pack.len() => compressed,
        _ => pack,
    };
    out.put_count(pack.len());
    out.put_bytes(body);
    out.put_bytes(&vec![0; least_bytes(pack).saturating_sub(body.len())]);
}

/// Ends a zstd block after each section. Blocks have their own Huffman codes, and one that is shared
/// with random signatures would leave prose almost as long as it was.
fn compress(pack: &[u8]) -> io::Result<Vec<u8>> {
    let mut encoder = zstd::Encoder::new(Vec::new(), zstd::DEFAULT_COMPRESSION_LEVEL)?;
    encoder.set_pledged_src_size(Some(pack.len() as u64))?;
    for section in Pack::sections(pack).unwrap_or_else(|_| vec![pack]) {
        encoder.write_all(section)?;
        encoder.flush()?;
    }
    encoder.finish()
}

/// Reads what [`put_pack`] wrote.
pub(crate) fn read_pack(from: &mut Reader) -> Result<Vec<u8>, Malformed> {
    let length = from.count(PACK_BYTES, "a pack")?;
    let body = from.bytes(length, "a compressed pack")?;
    let sent_bytes = body.len() + from.bytes(PACK_BYTES, "the padding of a pack")?.len();
    if sent_bytes < least_bytes_to_decompress(length) {
        return Err(TOO_SHORT);
    }
    let pack = if body.len() == length {
        body.into()
    } else {
        // Decompressing straight into a buffer of the stated length leaves a bomb nowhere to go.
        let pack = zstd::bulk::decompress(body, length).ok().filter(|pack| pack.len() == length);
        pack.ok_or(Malformed::Invalid("a pack does not decompress to its stated length"))?
    };
    if sent_bytes < least_bytes(&pack) { Err(TOO_SHORT) } else { Ok(pack) }
}

/// An encoded list of notices, compressed, if that is worth while and allowed.
pub(crate) fn compress_notices(list: &[u8]) -> Option<Vec<u8>> {
    (list.len() >= COMPRESS_NOTICES_FROM_BYTES).then(|| compress_list(list, 1))?
}

/// The same for notices with a bare pack that repeats them, however short they are.
pub(crate) fn compress_in_haste(list: &[u8]) -> Option<Vec<u8>> {
    compress_list(list, SHORT_REPEATS_LEVEL)
}

fn compress_list(list: &[u8], level: i32) -> Option<Vec<u8>> {
    let compressed =
        (list.len() < LANE_FRAME_BYTES).then(|| zstd::bulk::compress(list, level))?.ok()?;
    let is_allowed = list.len() <= MOST_NOTICES_RATIO * compressed.len();
    (is_allowed && compressed.len() < list.len()).then_some(compressed)
}

/// Undoes [`compress_notices`] or [`compress_in_haste`].
pub(crate) fn decompress_notices(compressed: &[u8]) -> Result<Vec<u8>, Malformed> {
    let most_bytes = LANE_FRAME_BYTES.min(MOST_NOTICES_RATIO * compressed.len());
    zstd::bulk::decompress(compressed, most_bytes)
        .map_err(|_| Malformed::Invalid("a list of notices does not decompress within its limit"))
}

/// Bytes with no sound header cost only their decompression, since decoding them stops at once.
fn least_bytes(pack: &[u8]) -> usize {
    Pack::least_frame_bytes(pack).unwrap_or(0).max(least_bytes_to_decompress(pack.len()))
}

fn least_bytes_to_decompress(length: usize) -> usize {
    length.div_ceil(WORK_PER_FRAME_BYTE as usize)
}

#[cfg(test)]
mod tests {
    use tideline_core::{Anchor, Dossier, Founding, Links, Signer};

    use super::*;

    /// A full pack that compresses to almost nothing.
    fn monotonous_pack() -> Vec<u8> {
        let ann = Signer::from_seed([1; 32]);
        let mut dossier = Dossier::create(Founding::sole(ann.key(), [7; 32]), &ann, 0).unwrap();
        let mut author = dossier.author(&ann, 0);
        let root = author.new_document("notes").unwrap();
        let last = author.graph().origin(root).0;
        author.seal().unwrap().commit();
        let mut draft = dossier.draft();
        let links = Links::following(ann.key(), last);
        draft.type_text(links, Anchor::after(root), &"a".repeat(100_000)).unwrap();
        draft.seal_as(&ann, 0).unwrap().blocks().next().unwrap().1.pack
    }

    #[test]
    fn a_pack_that_compresses_too_well_is_accepted_only_with_its_padding() {
        let pack = monotonous_pack();
        let mut frame = Vec::new();
        put_pack(&pack, &mut frame);
        assert_eq!(read_pack(&mut Reader::new(&frame)).as_ref(), Ok(&pack));

        // The first is too short to be decompressed, and the second to be staged.
        for padding in [0, 1000] {
            let mut frame = Vec::new();
            frame.put_count(pack.len());
            frame.put_bytes(&zstd::bulk::compress(&pack, 19).unwrap());
            frame.put_bytes(&vec![0; padding]);
            assert_eq!(read_pack(&mut Reader::new(&frame)), Err(TOO_SHORT));
        }
    }
}
