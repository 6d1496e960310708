//! A permission operation of an earlier dossier, as it is recorded in one that was made by a move.

use super::{Key, OpId, Permission, Proof, Setting, Signature, verify_all};
use crate::{
    Malformed,
    codec::{Put, Reader},
};

/// A signed permission operation of an earlier dossier. It proves itself, whoever records it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Transcription {
    /// The person whom it names, or else its author. This is only for display.
    pub about: Key,
    /// The dossier in which it was signed.
    pub dossier: OpId,
    /// The operation.
    pub permission: Permission,
    /// Its author's signature.
    pub signature: Signature,
}

impl From<Transcription> for Setting {
    fn from(record: Transcription) -> Self {
        Self::Transcribed(Box::new(record))
    }
}

impl Transcription {
    /// The record of an operation of `dossier`.
    pub fn new(dossier: OpId, permission: Permission, signature: Signature) -> Self {
        let about = permission.who().unwrap_or(permission.author);
        Self { about, dossier, permission, signature }
    }

    /// The id of the operation.
    pub fn id(&self) -> OpId {
        self.permission.id(self.dossier)
    }

    /// Whether the signature is its author's.
    pub fn is_genuine(&self) -> bool {
        verify_all([(self.permission.author, Proof::message(self.id()), self.signature)])
    }

    /// The length of its encoding.
    pub(crate) fn size_bytes(&self) -> usize {
        let mut encoding = Vec::new();
        self.encode(&mut encoding);
        encoding.len()
    }

    pub(super) fn encode(&self, out: &mut Vec<u8>) {
        out.put(&self.about.0);
        out.put(&self.dossier.0);
        self.permission.encode(out);
        out.put(&self.signature);
    }

    pub(super) fn decode(from: &mut Reader) -> Result<Self, Malformed> {
        Ok(Self {
            about: Key::decode(from)?,
            dossier: OpId::decode(from)?,
            permission: Permission::decode(from)?,
            signature: from.array()?,
        })
    }
}
