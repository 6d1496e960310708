//! Permission operations that travel **bare**: whole, but without other people's work that they link.
//!
//! A notice does not say which edits its operation links, so it can never be applied by itself, and is
//! stranded if its author's disk is then lost. So every frame of notices carries whatever of them may be
//! only on that disk, or on that and the sender's. The two arrive together or not at all, by a stream or by a mailbox.

mod envelope;
mod haste;
mod making;
mod recent_past;
mod waiting;
mod witnesses;

pub(crate) use making::{Hearer, word, word_without};
pub(crate) use recent_past::{long_past, with_recent_past};
use tideline_core::{
    Key, Malformed, OpId, Signature,
    codec::{Put, Reader},
    verify,
};
pub(crate) use waiting::WaitingBare;

use crate::{limits, session::Local};

const SIGNED_PREFIX: &[u8] = b"tideline 5: bare operations ";
/// What a pack has in place of a signature when it comes straight from its author.
const UNSIGNED: Signature = [0; 64];

/// Some of one admin's permission operations, with the last of their own edits that those link.
///
/// A pack cannot be checked without what it links, so whoever makes this one signs it. Anyone can then pass
/// it on, even the person removed, and nobody can put another in its place. Only one that is sent in haste is unsigned.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Bare {
    /// Who made the pack: that admin, or a member who has applied the operations.
    pub author: Key,
    /// The latest of them.
    pub id: OpId,
    /// The permission operations outside the pack that they link. An [envelope](Bare::is_envelope) lists
    /// instead the latest of the notices that it travels with.
    pub needs: Vec<OpId>,
    /// The removals that the edits may have been written on, which a hearer must know of first.
    /// With any edit, `id` is among them.
    pub heeded: Vec<OpId>,
    /// The encoded pack.
    pub pack: Vec<u8>,
    /// The author's signature of [`Bare::message`], or else zeros.
    pub signature: Signature,
}

impl Bare {
    fn unsigned(author: Key, id: OpId, needs: Vec<OpId>, heeded: Vec<OpId>, pack: Vec<u8>) -> Self {
        Self { author, id, needs, heeded, pack, signature: UNSIGNED }
    }

    fn signed_by(self, local: Local) -> Self {
        Self { signature: local.signer.sign(&self.message(local.graph.ledger().dossier())), ..self }
    }

    /// What its author signs.
    pub fn message(&self, dossier: OpId) -> Vec<u8> {
        let mut message = [SIGNED_PREFIX, &dossier.0].concat();
        self.encode_unsigned(&mut message);
        message
    }

    /// If it is not, it is taken only from its author, and is not passed on.
    pub(crate) fn is_signed(&self) -> bool {
        self.signature != UNSIGNED
    }

    pub(crate) fn is_forged(&self, dossier: OpId) -> bool {
        self.is_signed() && !verify(self.author, &self.message(dossier), &self.signature)
    }

    /// Whether there is any edit in it.
    pub fn has_edits(&self) -> bool {
        !self.heeded.is_empty()
    }

    /// About the length of its encoding.
    pub fn size_bytes(&self) -> usize {
        size_of::<Self>()
            + size_of::<OpId>() * (self.needs.len() + self.heeded.len())
            + self.pack.len()
    }

    pub(crate) fn encode(&self, out: &mut Vec<u8>) {
        self.encode_unsigned(out);
        out.put(&self.signature);
    }

    fn encode_unsigned(&self, out: &mut Vec<u8>) {
        out.put(&self.author.0);
        out.put(&self.id.0);
        for ids in [&self.needs, &self.heeded] {
            out.put_list(ids, |id, out| out.put(&id.0));
        }
        out.put_bytes(&self.pack);
    }

    pub(crate) fn decode(from: &mut Reader) -> Result<Self, Malformed> {
        const WHAT: &str = "bare operations";
        Ok(Self {
            author: Key::decode(from)?,
            id: OpId::decode(from)?,
            needs: from.list(limits::BARE_LINKS, WHAT, OpId::decode)?,
            heeded: from.list(limits::BARE_LINKS, WHAT, OpId::decode)?,
            pack: from.bytes(limits::BARE_BYTES, WHAT)?.into(),
            signature: from.array()?,
        })
    }
}
