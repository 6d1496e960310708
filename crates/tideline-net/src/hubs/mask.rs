//! The keys under which peers are known at one plain relay, and at no other.
//!
//! A plain relay admits whoever signs its challenge, and that signature names no relay, so a hostile one
//! could pass on another's. A peer therefore goes there under its own key plus a point that is derived
//! from the relay's origin. Colleagues can work that out, and only the peer can sign for it. A mask
//! hides nothing, since the relay can take it off too.

use curve25519_dalek::{EdwardsPoint, Scalar};
use ed25519_dalek::{
    SigningKey, VerifyingKey,
    hazmat::{ExpandedSecretKey, raw_sign},
};
use iroh::{PublicKey, SecretKey};
use sha2::Sha512;
use url::Url;

/// What is added to every key at one relay.
#[derive(Clone, Copy, Debug)]
pub(super) struct Mask {
    scalar: Scalar,
    point: EdwardsPoint,
}

impl Mask {
    pub fn of(relay: &Url) -> Self {
        let origin = relay.origin().ascii_serialization();
        let name = format!("tideline 5: a mask at a relay {origin}");
        let scalar = Scalar::hash_from_bytes::<Sha512>(name.as_bytes());
        Self { scalar, point: EdwardsPoint::mul_base(&scalar) }
    }

    /// What the relay knows a peer as.
    pub fn put_on(&self, peer: PublicKey) -> Option<[u8; 32]> {
        Some((point(peer.as_bytes())? + self.point).compress().0)
    }

    /// The peer whom the relay knows as `masked`.
    pub fn take_off(&self, masked: &[u8; 32]) -> Option<PublicKey> {
        PublicKey::from_bytes(&(point(masked)? - self.point).compress().0).ok()
    }

    /// The masked key of the holder of `secret`, and its Ed25519 signature on `message`. What is hashed
    /// includes that key, so the signature cannot be shifted to another mask.
    pub fn sign(&self, secret: &SecretKey, message: &[u8]) -> ([u8; 32], [u8; 64]) {
        let seed = secret.to_bytes();
        let scalar = SigningKey::from_bytes(&seed).to_scalar() + self.scalar;
        // One nonce under two masks would give the secret away to two relays that sent one challenge.
        let material = [seed, self.scalar.to_bytes()].concat();
        let hash_prefix = blake3::derive_key("tideline 5: nonces under a mask", &material);
        let masked = ExpandedSecretKey { scalar, hash_prefix };
        let key = VerifyingKey::from(&masked);
        (key.to_bytes(), raw_sign::<Sha512>(&masked, message, &key).to_bytes())
    }
}

fn point(key: &[u8; 32]) -> Option<EdwardsPoint> {
    Some(VerifyingKey::from_bytes(key).ok()?.to_edwards())
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use ed25519_dalek::Signature;

    use super::*;

    #[test]
    fn what_is_signed_for_one_relay_is_good_for_the_peers_place_there_and_nowhere_else() {
        let ann = SecretKey::from_bytes(&[1; 32]);
        let mask = |url: &str| Mask::of(&url.parse().unwrap());
        let (key, signature) = mask("https://a.example").sign(&ann, b"challenge");
        let is_good_for = |key| {
            let signature = Signature::from_bytes(&signature);
            VerifyingKey::from_bytes(&key).unwrap().verify_strict(b"challenge", &signature).is_ok()
        };
        let is_good_at = |url| is_good_for(mask(url).put_on(ann.public()).unwrap());
        assert!(is_good_at("https://a.example:443/?token=x"));
        assert!(!is_good_at("https://b.example") && !is_good_at("http://a.example"));
        assert!(!is_good_for(*ann.public().as_bytes()));
        assert_eq!(mask("https://a.example").take_off(&key), Some(ann.public()));
    }

    #[test]
    fn no_nonce_is_used_under_two_masks_or_under_none() {
        let ann = SecretKey::from_bytes(&[1; 32]);
        let under = |url: &str| Mask::of(&url.parse().unwrap()).sign(&ann, b"challenge").1;
        let bare = ann.sign(b"challenge").to_bytes();
        let signatures = [under("https://a.example"), under("https://b.example"), bare];
        assert_eq!(BTreeSet::from_iter(signatures.iter().map(|it| &it[..32])).len(), 3);
    }
}
