//! The checks on a frame that need no replica.

use tideline_core::{Key, OpId, Pack, Refusal, VerifiedPack};

use crate::{Message, Notice};

/// A frame that has been decoded, and whose signatures are good. Making one is most of the work of
/// receiving, so a host does it before taking any lock.
#[derive(Debug)]
pub struct Incoming {
    pub(crate) content: Content,
    /// About how long it took, in microseconds.
    pub(crate) work: u64,
}

#[derive(Debug)]
pub(crate) enum Content {
    Pack { epoch: u32, spare: Option<Key>, pack: VerifiedPack },
    Other(Message),
}

/// Microseconds of work, roughly.
pub(crate) mod cost {
    pub const FRAME: u64 = 15;
    pub const SIGNATURE: u64 = 40;
    pub const BYTES_A_MICROSECOND: u64 = 100;
    pub const OPERATIONS_A_MICROSECOND: u64 = 4;
    /// A write to disk.
    pub const BLOCK: u64 = 100;
    /// Listing and comparing all tips.
    pub const EPOCH: u64 = 2000;
    /// Deciding a copy of the ledger.
    pub const OUTLOOK: u64 = 5000;
    /// And for each notice in it.
    pub const NOTICE: u64 = 10;
    /// Finding the past of a revocation.
    pub const OPERATIONS_WALKED_A_MICROSECOND: u64 = 20;
}

impl Incoming {
    /// Checks a frame about `dossier`. No honest peer sends one that fails.
    pub fn check(dossier: OpId, frame: &[u8]) -> Result<Self, Refusal> {
        let (content, bytes, signatures) = match Message::decode(frame)? {
            Message::Pack { epoch, spare, bytes } => {
                let pack = Pack::decode(&bytes)?;
                drop(bytes);
                let (bytes, signatures) = (pack.size_bytes(), pack.signatures());
                (Content::Pack { epoch, spare, pack: pack.verify()? }, bytes, signatures)
            }
            Message::Notices(notices) if !Notice::verify_all(dossier, &notices) => {
                return Err(Refusal::BadSignature);
            }
            Message::Notices(notices) => {
                let signatures = notices.len();
                (Content::Other(Message::Notices(notices)), frame.len(), signatures)
            }
            other => (Content::Other(other), frame.len(), 0),
        };
        let work = cost::FRAME
            + signatures as u64 * cost::SIGNATURE
            + bytes as u64 / cost::BYTES_A_MICROSECOND;
        Ok(Self { content, work })
    }
}
