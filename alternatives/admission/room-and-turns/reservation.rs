//! An author's signed word that they are handing their own work to one particular peer.

use tideline_core::{
    Key, Malformed, OpId, Signature, Signer,
    codec::{Put, Reader},
    verify,
};

/// It travels with a large pack. Its receiver passes it on to the other members before taking the
/// pack, so that they do not all take different large packs from that author at once. Only the
/// author can sign one, so nobody else can use up their turn.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Reservation {
    /// Who is handing over their work.
    pub author: Key,
    /// To whom.
    pub receiver: Key,
    /// Any number that the author has not used for this receiver, by which a replay is known.
    pub nonce: u64,
    signature: Signature,
}

impl Reservation {
    /// Signs one.
    pub fn new(dossier: OpId, author: &Signer, receiver: Key, nonce: u64) -> Self {
        let signature = author.sign(&message(dossier, receiver, nonce));
        Self { author: author.key(), receiver, nonce, signature }
    }

    pub(crate) fn is_genuine(&self, dossier: OpId) -> bool {
        verify(self.author, &message(dossier, self.receiver, self.nonce), &self.signature)
    }

    pub(crate) fn encode(&self, out: &mut Vec<u8>) {
        out.put(&self.author.0);
        out.put(&self.receiver.0);
        out.put(&self.nonce.to_le_bytes());
        out.put(&self.signature);
    }

    pub(crate) fn decode(from: &mut Reader) -> Result<Self, Malformed> {
        Ok(Self {
            author: Key::decode(from)?,
            receiver: Key::decode(from)?,
            nonce: u64::from_le_bytes(from.array()?),
            signature: from.array()?,
        })
    }
}

fn message(dossier: OpId, receiver: Key, nonce: u64) -> Vec<u8> {
    [b"tideline 1: reservation ".as_slice(), &dossier.0, &receiver.0, &nonce.to_le_bytes()].concat()
}
