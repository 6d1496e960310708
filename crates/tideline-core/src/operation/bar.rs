//! The record, in a dossier that was made by a move, of a removal that the move missed.

use super::{Action, Key, OpId, Permission, Proof, Signature, verify_all};
use crate::{
    Malformed,
    codec::{Put, Reader},
};

/// That a revocation in an earlier dossier bars someone in this one.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Bar {
    /// Who is barred. That is the revocation's subject, or someone whose grant it made fall.
    pub who: Key,
    /// The dossier in which the revocation was signed.
    pub dossier: OpId,
    /// The revocation.
    pub revocation: Permission,
    /// Its author's signature.
    pub signature: Signature,
}

impl Bar {
    /// The id of the revocation.
    pub fn id(&self) -> OpId {
        self.revocation.id(self.dossier)
    }

    /// Whether this shows by itself that the revocation's author removed `who` from the `old` dossier.
    pub fn is_proven(&self, old: OpId) -> bool {
        self.dossier == old
            && matches!(self.revocation.action, Action::Revoke { who, .. } if who == self.who)
            && verify_all([(self.revocation.author, Proof::message(self.id()), self.signature)])
    }

    /// The length of its encoding.
    pub(crate) fn size_bytes(&self) -> usize {
        let mut encoding = Vec::new();
        self.encode(&mut encoding);
        encoding.len()
    }

    pub(super) fn encode(&self, out: &mut Vec<u8>) {
        out.put(&self.who.0);
        out.put(&self.dossier.0);
        self.revocation.encode(out);
        out.put(&self.signature);
    }

    pub(super) fn decode(from: &mut Reader) -> Result<Self, Malformed> {
        Ok(Self {
            who: Key::decode(from)?,
            dossier: OpId::decode(from)?,
            revocation: Permission::decode(from)?,
            signature: from.array()?,
        })
    }
}
