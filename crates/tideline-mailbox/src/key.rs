//! Parcel keys. Each poster makes their own, and wraps it for every recipient with HPKE.
//!
//! A recipient's X25519 key is their Ed25519 key in another form, as when `age` encrypts to an SSH
//! key. So a grant alone says how to seal for a newcomer, and no key ever comes from a hub.

use ed25519_dalek::{SigningKey, VerifyingKey};
use hpke::{
    Deserializable, Kem, OpModeR, OpModeS, Serializable, aead::ChaCha20Poly1305, kdf::HkdfSha256,
    kem::X25519HkdfSha256,
};
use tideline_core::Key;

use crate::{
    cipher::Entropy,
    wire::{Audience, KeyId, MailboxId, Wrap, WrappedKey},
};

type PublicKey = <X25519HkdfSha256 as Kem>::PublicKey;
type PrivateKey = <X25519HkdfSha256 as Kem>::PrivateKey;
type EncappedKey = <X25519HkdfSha256 as Kem>::EncappedKey;

/// Binds a wrap to this protocol. The key's id is its associated data.
const INFO: &[u8] = b"tideline 3: a parcel key";

/// The secret under which one poster seals for one audience.
#[derive(Clone)]
pub(crate) struct ParcelKey {
    pub secret: [u8; 32],
    /// A hash of the secret, its mailbox, its poster and its audience. Parcels are signed with it,
    /// so every recipient who can open one sees the same contents and the same audience.
    pub id: KeyId,
}

impl ParcelKey {
    /// The poster's key for an audience. It is derived and not drawn, so it need not be stored. It
    /// changes with the audience, and says nothing of the poster's other keys.
    pub fn derive(
        (poster, seed): (Key, &[u8; 32]),
        mailbox: MailboxId,
        audience: &Audience,
        generation: u32,
    ) -> Self {
        let material = [&seed[..], &mailbox.0, &audience.id(), &generation.to_le_bytes()].concat();
        let secret = blake3::derive_key("tideline 3: the secret of a parcel key", &material);
        Self::new(secret, mailbox, poster, audience)
    }

    fn new(secret: [u8; 32], mailbox: MailboxId, poster: Key, audience: &Audience) -> Self {
        let material = [secret, mailbox.0, poster.0, audience.id()].concat();
        Self { secret, id: blake3::derive_key("tideline 3: the id of a parcel key", &material) }
    }

    /// Wraps the key for each recipient. One whose key is no point on the curve gets zeros.
    pub fn wrap(&self, audience: &Audience, entropy: &mut Entropy) -> WrappedKey {
        let wrap = |&key: &Key| self.wrap_for(key, entropy).unwrap_or([0; size_of::<Wrap>()]);
        let wraps = audience.keys().iter().map(wrap).collect();
        WrappedKey { id: self.id, audience: audience.clone(), wraps }
    }

    fn wrap_for(&self, recipient: Key, entropy: &mut Entropy) -> Option<Wrap> {
        let point = VerifyingKey::from_bytes(&recipient.0).ok()?.to_montgomery();
        let public = PublicKey::from_bytes(point.as_bytes()).ok()?;
        let (encapped, sealed) = hpke::single_shot_seal_with_rng::<
            ChaCha20Poly1305,
            HkdfSha256,
            X25519HkdfSha256,
        >(
            &OpModeS::Base, &public, INFO, &self.secret, &self.id, entropy
        )
        .ok()?;
        [&encapped.to_bytes()[..], &sealed].concat().try_into().ok()
    }

    /// The key in a wrap for the holder of `seed`, if it is the one that `id` commits to.
    pub fn unwrap(
        wrap: &Wrap,
        seed: &[u8; 32],
        id: KeyId,
        (mailbox, poster, audience): (MailboxId, Key, &Audience),
    ) -> Option<Self> {
        let private =
            PrivateKey::from_bytes(&SigningKey::from_bytes(seed).to_scalar_bytes()).ok()?;
        let (encapped, sealed) = wrap.split_at(32);
        let encapped = EncappedKey::from_bytes(encapped).ok()?;
        let secret = hpke::single_shot_open::<ChaCha20Poly1305, HkdfSha256, X25519HkdfSha256>(
            &OpModeR::Base,
            &private,
            &encapped,
            INFO,
            sealed,
            &id,
        );
        let key = Self::new(secret.ok()?.try_into().ok()?, mailbox, poster, audience);
        (key.id == id).then_some(key)
    }
}

#[cfg(test)]
mod tests {
    use tideline_core::{OpId, Signer};

    use super::*;

    fn key(name: u8) -> Key {
        Signer::from_seed([name; 32]).key()
    }

    #[test]
    fn a_wrap_opens_only_for_its_recipient_and_only_with_the_true_poster_and_audience() {
        let (mailbox, audience) = (MailboxId::of(OpId([9; 32])), Audience::new([key(1), key(2)]));
        let made = ParcelKey::derive((key(1), &[1; 32]), mailbox, &audience, 0);
        let wraps = made.wrap(&audience, &mut Entropy::new(&[0; 32])).wraps;
        let wrap = &wraps[audience.position(key(2)).unwrap()];
        let unwrap = |name, poster, audience| {
            ParcelKey::unwrap(wrap, &[name; 32], made.id, (mailbox, key(poster), audience))
        };
        assert_eq!(unwrap(2, 1, &audience).map(|key| key.secret), Some(made.secret));
        assert!(unwrap(3, 1, &audience).is_none());
        assert!(unwrap(2, 3, &audience).is_none());
        let wider = Audience::new([key(1), key(2), key(3)]);
        assert!(unwrap(2, 1, &wider).is_none());
        assert_ne!(ParcelKey::derive((key(1), &[1; 32]), mailbox, &wider, 0).secret, made.secret);
    }
}
