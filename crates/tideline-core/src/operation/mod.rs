//! What an operation says, and its one canonical encoding. `docs/FORMAT.md` gives the bytes.

mod attachment;
mod edit;
mod format;
mod hub;
mod id;
mod key_card;
mod permission;
pub(crate) mod short_hash;
mod signature;
mod suggestion;
mod transcription;

pub use attachment::Attachment;
pub use edit::{Anchor, Char, Claim, ClaimKind, Edit, Fingerprint, Move, Op, Setting, Side};
pub(crate) use edit::{LinkReader, LinkWriter};
pub use format::{Attribute, Format, Growth};
pub use hub::WithheldHub;
pub use id::{Digest, Key, NotHex, OpId};
pub use key_card::KeyCard;
pub use permission::{Action, Charter, Founding, Permission, Role};
pub use signature::{Proof, Signature, Signer, verify, verify_all};
pub use suggestion::{Answer, Suggested, SuggestedFormat};
pub use transcription::Transcription;

/// Each author keeps two logs, so that the roster can be worked out with no content at all.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Log {
    /// Changes to content.
    Edits = 0,
    /// The create, grants, revocations, charters and endorsements.
    Permissions = 1,
}
