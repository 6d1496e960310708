//! Room for those whom a script has write a great deal. A script has no word for giving room, so the
//! founder gives it at the start, as an admin would who knew what was coming.

use std::collections::BTreeMap;

use tideline_sync::limits::ROOM_BYTES;

use crate::{
    script::{self, PASTE_CHARS, Script, Step},
    world,
};

/// More than a keystroke or a paste's own overhead takes of a room.
const EDIT_BYTES: f64 = 64.0;
/// More than a pasted character does.
const PASTED_CHAR_BYTES: f64 = 3.0;

/// The MiB of room for each person whose bulks in `dossier` would take over half of the usual room.
/// It leaves them the usual room besides.
pub(super) fn room_needed<'a>(script: &'a Script, dossier: &str) -> BTreeMap<&'a str, u32> {
    let mut expected_bytes = BTreeMap::<&str, f64>::new();
    for line in script.lines() {
        if let Step::Bulk(bulk) = &line.step
            && bulk.dossier == dossier
        {
            for (author, bytes) in bulk.authors.iter().zip(bytes_by_author(bulk)) {
                *expected_bytes.entry(author).or_default() += bytes;
            }
        }
    }
    let expected = expected_bytes.into_iter().map(|(author, bytes)| (author, bytes as u64));
    expected
        .filter(|&(_, bytes)| bytes > ROOM_BYTES / 2)
        .map(|(author, bytes)| (author, ((ROOM_BYTES + bytes) >> 20) as u32))
        .collect()
}

fn bytes_by_author(bulk: &script::Bulk) -> impl Iterator<Item = f64> {
    let usual = world::Bulk::default();
    let pasted_chars = bulk.paste_share.unwrap_or(usual.paste_share)
        * bulk.paste_chars.unwrap_or(PASTE_CHARS) as f64;
    let total_bytes = bulk.ops as f64 * (EDIT_BYTES + pasted_chars * PASTED_CHAR_BYTES);
    let skew = bulk.author_skew.unwrap_or(usual.author_skew);
    let weights = (1..=bulk.authors.len()).map(move |rank| (rank as f64).powf(-skew));
    let total_weight: f64 = weights.clone().sum();
    weights.map(move |weight| total_bytes * weight / total_weight)
}
