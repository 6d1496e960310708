//! Frames that are small on the wire and large once opened.

use anyhow::Result;
use tideline_core::{codec::Put, limits::PACK_BYTES};
use tideline_sync::Message;

/// One of each kind, the subtlest first: a frame that fails its check ends the stream.
pub(super) fn frames() -> Result<Vec<Vec<u8>>> {
    let zeros = zstd::bulk::compress(&vec![0; PACK_BYTES], 1)?;
    // A decoder carries on through concatenated frames, so this is a gibibyte.
    let endless = zeros.repeat((1 << 30) / PACK_BYTES);
    let mut hollow = vec![0; PACK_BYTES];
    hollow[0] = tideline_core::pack::VERSION;
    Ok(vec![
        Message::Pack { epoch: 0, spare: None, bytes: hollow }.encode(),
        pack_frame(PACK_BYTES, &endless),
        pack_frame(1 << 30, &endless),
        pack_frame(zeros.len() + 1, &zeros),
    ])
}

/// A pack whose compressed bytes are said to come to `stated_bytes`.
fn pack_frame(stated_bytes: usize, compressed: &[u8]) -> Vec<u8> {
    let mut frame = Message::Pack { epoch: 0, spare: None, bytes: Vec::new() }.encode();
    frame.truncate(frame.len() - [0, 0, 0].len());
    frame.put_count(stated_bytes);
    frame.put_bytes(compressed);
    frame.put_bytes(&[]);
    frame
}
