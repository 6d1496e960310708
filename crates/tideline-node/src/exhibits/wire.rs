//! The frames of a stream about exhibits. The asker sends a header that names the dossier, and then
//! one [`Request`].

use std::ops::Range;

use tideline_core::{
    Digest, Key, Malformed, OpId,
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
/// What a holder sends in place of a segment that is missing or damaged there.
pub(super) const LACKING: &[u8] = b"lacking";

/// How much of a blob a member says that they hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Holding {
    Nothing = 0,
    Whole = 1,
    /// Some segments, or a copy on which nobody may rely because it is being freed.
    Part = 2,
}

impl Holding {
    pub fn decode(byte: u8) -> Self {
        [Self::Whole, Self::Part].into_iter().find(|&it| it as u8 == byte).unwrap_or(Self::Nothing)
    }
}

pub(super) fn header(dossier: OpId) -> Vec<u8> {
    [&[TAG][..], &dossier.0].concat()
}

pub(super) fn decode_header(frame: &[u8]) -> Option<OpId> {
    frame.strip_prefix(&[TAG])?.try_into().ok().map(OpId)
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum Request {
    /// Which of these do you hold? The answer is one frame, with a [`Holding`] for each.
    Holds(Vec<BlobId>),
    /// Send these runs of an exhibit's segments. The answer is a frame for each segment.
    Send { exhibit: Digest, segments: Vec<Range<u32>> },
    /// Read all of this blob now. The answer is a frame for each segment, with its hash under the
    /// challenge, and it breaks off at the first that is not sound.
    Prove { blob: BlobId, challenge: [u8; 32] },
    /// I have deleted my copy of this blob, and know of these holders. The answer is an empty frame.
    Freed { blob: BlobId, holders: Vec<Key> },
}

impl Request {
    pub fn encode(&self) -> Vec<u8> {
        let mut out = Vec::new();
        match self {
            Self::Holds(blobs) => {
                out.put_byte(0);
                out.put_list(blobs, encode_blob);
            }
            Self::Send { exhibit, segments } => {
                out.put_byte(1);
                out.put(&exhibit.0);
                out.put_list(segments, |run, out| {
                    out.put_number(run.start);
                    out.put_number(run.end);
                });
            }
            Self::Prove { blob, challenge } => {
                out.put_byte(2);
                encode_blob(blob, &mut out);
                out.put(challenge);
            }
            Self::Freed { blob, holders } => {
                out.put_byte(3);
                encode_blob(blob, &mut out);
                out.put_list(holders, |key, out| out.put(&key.0));
            }
        }
        out
    }

    pub fn decode(frame: &[u8]) -> Result<Self, Malformed> {
        let mut from = Reader::new(frame);
        let request = match from.byte()? {
            0 => Self::Holds(from.list(limits::BLOBS_PER_QUESTION, "a question", decode_blob)?),
            1 => Self::Send {
                exhibit: Digest::decode(&mut from)?,
                segments: from.list(limits::RUNS_PER_REQUEST, "a request", |from| {
                    Ok::<_, Malformed>(from.number()?..from.number()?)
                })?,
            },
            2 => Self::Prove { blob: decode_blob(&mut from)?, challenge: from.array()? },
            3 => Self::Freed {
                blob: decode_blob(&mut from)?,
                holders: from.list(limits::REMEMBERED_HOLDERS, "holders", Key::decode)?,
            },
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
