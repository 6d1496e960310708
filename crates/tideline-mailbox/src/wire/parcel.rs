//! What a hub stores: sealed parcels, and their keys wrapped for each recipient.

use std::sync::Arc;

use tideline_core::{
    Key, Malformed, OpId, Signature,
    codec::{Put, Reader},
};

use crate::limits;

/// Names a parcel key, and commits to it.
pub type KeyId = [u8; 32];
/// A parcel key that one recipient can open: HPKE's encapsulated key, then its ciphertext.
pub type Wrap = [u8; 80];

/// Names a dossier's mailbox. It does not give away the dossier's id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct MailboxId(pub [u8; 32]);

impl MailboxId {
    /// The mailbox of a dossier, which is the same at every hub.
    pub fn of(dossier: OpId) -> Self {
        Self(blake3::derive_key("tideline 3: the id of a mailbox", &dossier.0))
    }
}

/// The people who can open a parcel, in ascending order. Clones are cheap.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Audience {
    keys: Arc<[Key]>,
    id: [u8; 32],
}

impl Audience {
    /// The audience of these people, in whatever order they come.
    pub fn new(keys: impl IntoIterator<Item = Key>) -> Self {
        let mut keys = Vec::from_iter(keys);
        keys.sort_unstable();
        keys.dedup();
        let mut hasher = blake3::Hasher::new_derive_key("tideline 3: an audience");
        keys.iter().for_each(|key| _ = hasher.update(&key.0));
        Self { keys: keys.into(), id: hasher.finalize().into() }
    }

    /// Its people.
    pub fn keys(&self) -> &[Key] {
        &self.keys
    }

    /// A hash of them.
    pub fn id(&self) -> [u8; 32] {
        self.id
    }

    /// Where someone comes in it.
    pub fn position(&self, key: Key) -> Option<usize> {
        self.keys.binary_search(&key).ok()
    }

    pub(super) fn encode(&self, out: &mut Vec<u8>) {
        out.put_list(&self.keys, |key, out| out.put(&key.0));
    }

    pub(super) fn decode(from: &mut Reader) -> Result<Self, Malformed> {
        let keys = from.list(limits::RECIPIENTS, "an audience", Key::decode)?;
        let is_ascending = keys.is_sorted_by(|one, next| one < next);
        is_ascending.then(|| Self::new(keys)).ok_or(Malformed::NotCanonical("an audience"))
    }
}

/// A parcel key, as its maker hands it to a hub.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct WrappedKey {
    /// Which key it is.
    pub id: KeyId,
    /// Whom it is for.
    pub audience: Audience,
    /// One for each of them, in their order.
    pub wraps: Vec<Wrap>,
}

impl WrappedKey {
    pub(super) fn encode(&self, out: &mut Vec<u8>) {
        out.put(&self.id);
        self.audience.encode(out);
        out.put(self.wraps.as_flattened());
    }

    pub(super) fn decode(from: &mut Reader) -> Result<Self, Malformed> {
        let (id, audience) = (from.array()?, Audience::decode(from)?);
        let wraps = audience.keys().iter().map(|_| from.array()).collect::<Result<_, _>>()?;
        Ok(Self { id, audience, wraps })
    }
}

/// A sealed and signed message to an audience.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Parcel {
    /// The key that seals it.
    pub key: KeyId,
    /// Says what is inside, so that a recipient who has that already need not fetch the body.
    pub label: Vec<u8>,
    /// The hash of the sealed body.
    pub body_hash: [u8; 32],
    /// The poster's signature on [`Parcel::message`].
    pub signature: Signature,
    /// A frame of the sync protocol. It is empty if there is none, or if a page leaves it out.
    pub body: Vec<u8>,
}

impl Parcel {
    /// What the poster signs. The key's id binds that to a mailbox and an audience.
    pub fn message(&self) -> Vec<u8> {
        let label_hash = blake3::hash(&self.label);
        [b"tideline 3: parcel ".as_slice(), &self.key, label_hash.as_bytes(), &self.body_hash]
            .concat()
    }

    /// Appends the encoding.
    pub fn encode(&self, out: &mut Vec<u8>) {
        out.put(&self.key);
        out.put_bytes(&self.label);
        out.put(&self.body_hash);
        out.put(&self.signature);
        out.put_bytes(&self.body);
    }

    /// Reads what [`Parcel::encode`] wrote.
    pub fn decode(from: &mut Reader) -> Result<Self, Malformed> {
        Ok(Self {
            key: from.array()?,
            label: from.bytes(limits::LABEL_BYTES, "a label")?.into(),
            body_hash: from.array()?,
            signature: from.array()?,
            body: from.bytes(limits::BODY_BYTES, "a parcel")?.into(),
        })
    }
}
