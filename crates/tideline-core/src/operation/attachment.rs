//! What the graph says of a file whose bytes travel apart from it.

use super::Digest;
use crate::{
    Malformed,
    codec::{Put, Reader},
    limits,
};

/// All that is needed to recognise an attached file and to decrypt it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Attachment {
    /// The BLAKE3 hash of its ciphertext.
    pub hash: Digest,
    /// The key under which it was encrypted, and nothing else was.
    pub key: [u8; 32],
    /// Its length before encryption.
    pub size_bytes: u64,
}

impl Attachment {
    /// A hash of all three fields. Whoever changes one of them names another attachment.
    pub fn id(&self) -> Digest {
        let mut bytes = Vec::new();
        self.encode(&mut bytes);
        Digest(blake3::derive_key("tideline 3: an attachment", &bytes))
    }

    pub(crate) fn encode(&self, out: &mut Vec<u8>) {
        out.put(&self.hash.0);
        out.put(&self.key);
        out.put(&self.size_bytes.to_le_bytes());
    }

    pub(crate) fn decode(from: &mut Reader) -> Result<Self, Malformed> {
        let (hash, key) = (Digest::decode(from)?, from.array()?);
        Ok(Self { hash, key, size_bytes: u64::from_le_bytes(from.array()?) })
    }

    pub(crate) fn check_size(&self) -> Result<(), Malformed> {
        let fits = self.size_bytes <= limits::ATTACHMENT_BYTES;
        if fits { Ok(()) } else { Err(Malformed::TooLarge("an attached file")) }
    }
}
