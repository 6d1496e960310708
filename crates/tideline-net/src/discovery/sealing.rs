//! What calls and introductions share: agreeing a secret with a colleague, and sealing bytes under it.

use curve25519_dalek::MontgomeryPoint;
use ed25519_dalek::VerifyingKey;
use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};

use crate::Key;

/// What a sender and one colleague share, for one packet or one call.
pub(super) type Secret = [u8; 32];
/// The start of a secret, by which that colleague recognises what is meant for them.
pub(super) type Tag = [u8; 4];

pub(super) fn tag(secret: &Secret) -> Tag {
    std::array::from_fn(|index| secret[index])
}

/// What the holder of `scalar` shares with the holder of `key`, if that is a valid key.
pub(super) fn agree(scalar: [u8; 32], key: &Key) -> Option<MontgomeryPoint> {
    // The same product takes about half as long in Edwards form.
    Some(VerifyingKey::from_bytes(key).ok()?.to_edwards().mul_clamped(scalar).to_montgomery())
}

/// Two clocks may differ by an hour. An older packet is a replay, made to see who reacts to it.
pub(super) fn is_recent(sent_hour: u64, hour: u64) -> bool {
    sent_hour.abs_diff(hour) <= 1
}

pub(super) fn seal(secret: &[u8], mut bytes: Vec<u8>) -> Option<Vec<u8>> {
    let nonce: [u8; NONCE_LEN] = rand::random();
    let unique = Nonce::assume_unique_for_key(nonce);
    cipher(secret)?.seal_in_place_append_tag(unique, Aad::empty(), &mut bytes).ok()?;
    Some([&nonce[..], &bytes].concat())
}

pub(super) fn open(secret: &[u8], sealed: &[u8]) -> Option<Vec<u8>> {
    let (nonce, sealed) = sealed.split_first_chunk()?;
    let (nonce, mut sealed) = (Nonce::assume_unique_for_key(*nonce), sealed.to_vec());
    Some(cipher(secret)?.open_in_place(nonce, Aad::empty(), &mut sealed).ok()?.to_vec())
}

fn cipher(secret: &[u8]) -> Option<LessSafeKey> {
    let key = blake3::derive_key("tideline 5: a sealed part of discovery", secret);
    UnboundKey::new(&CHACHA20_POLY1305, &key).ok().map(LessSafeKey::new)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_agreement_is_that_of_x25519_for_any_point() {
        // Most points have a part of small order, which no honest key has.
        let keys = (0..=u8::MAX).map(|byte| [byte; 32]);
        for (key, point) in keys.filter_map(|it| Some((it, VerifyingKey::from_bytes(&it).ok()?))) {
            let scalar = *blake3::hash(&key).as_bytes();
            assert_eq!(agree(scalar, &key), Some(point.to_montgomery().mul_clamped(scalar)));
        }
    }
}
