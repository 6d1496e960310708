//! The frames of a stream about exhibits. The asker sends a header that names the dossier, and then
//! one [`Request`].

use tideline_core::{
    Digest, Malformed, OpId,
    codec::{Put, Reader},
};
use tideline_store::blobs::BlobId;

use crate::limits;

/// The first byte of the header, which no hello begins with.
const TAG: u8 = 0x84;
/// The longest request.
pub(super) const REQUEST_BYTES: usize = 8 + 40 * limits::BLOBS_PER_QUESTION;
/// What the asker sends once a whole blob is durable on its disk.
pub(super) const STORED: &[u8] = b"stored";

pub(super) fn header(dossier: OpId) -> Vec<u8> {
    [&[TAG][..], &dossier.0].concat()
}

pub(super) fn decode_header(frame: &[u8]) -> Option<OpId> {
    frame.strip_prefix(&[TAG])?.try_into().ok().map(OpId)
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum Request {
    /// Which of these do you hold? The answer is one frame, with a byte of 0 or 1 for each.
    Holds(Vec<BlobId>),
    /// Send this exhibit from this segment on. The answer is a frame for each segment.
    Send { exhibit: Digest, first_segment: u32 },
}

impl Request {
    pub fn encode(&self) -> Vec<u8> {
        let mut out = Vec::new();
        match self {
            Self::Holds(blobs) => {
                out.put_byte(0);
                out.put_list(blobs, encode_blob);
            }
            Self::Send { exhibit, first_segment } => {
                out.put_byte(1);
                out.put(&exhibit.0);
                out.put_number(*first_segment);
            }
        }
        out
    }

    pub fn decode(frame: &[u8]) -> Result<Self, Malformed> {
        let mut from = Reader::new(frame);
        let request = match from.byte()? {
            0 => Self::Holds(from.list(limits::BLOBS_PER_QUESTION, "a question", decode_blob)?),
            1 => Self::Send { exhibit: Digest::decode(&mut from)?, first_segment: from.number()? },
            _ => return Err(Malformed::Unknown("request about exhibits")),
        };
        from.finish().map(|()| request)
    }
}

pub(super) fn encode_blob(blob: &BlobId, out: &mut Vec<u8>) {
    out.put(&blob.hash);
    out.put(&blob.size_bytes.to_le_bytes());
}

pub(super) fn decode_blob(from: &mut Reader) -> Result<BlobId, Malformed> {
    Ok(BlobId { hash: from.array()?, size_bytes: u64::from_le_bytes(from.array()?) })
}
