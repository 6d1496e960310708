//! Someone who has seized all that a hub ever stored, and one person's secret key.
//!
//! This follows `docs/MAILBOX.md` and shares no code with the mailbox. It ignores whom a wrap or a
//! parcel is said to be for: it tries the secret on every wrap, and every key so won on every parcel.

use ed25519_dalek::SigningKey;
use hpke::{
    Deserializable, Kem, OpModeR, aead::ChaCha20Poly1305, kdf::HkdfSha256, kem::X25519HkdfSha256,
};
use ring::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use tideline_core::codec::{Put, Reader};
use tideline_sync::Message;

/// What was taken from a hub.
#[derive(Debug, Default)]
pub struct Loot {
    /// Each wrap, after the id of its key.
    pub wraps: Vec<([u8; 32], [u8; 80])>,
    /// The sealed body of each parcel.
    pub bodies: Vec<Vec<u8>>,
}

impl Loot {
    /// All the packs that the holder of `seed` can open, decompressed and taken as text.
    pub fn read_with(&self, seed: &[u8; 32]) -> String {
        let keys =
            Vec::from_iter(self.wraps.iter().filter_map(|(id, wrap)| unwrap(seed, id, wrap)));
        let pack = |body: &Vec<u8>| keys.iter().find_map(|key| open_pack(key, body));
        String::from_utf8_lossy(&Vec::from_iter(self.bodies.iter().filter_map(pack)).concat())
            .into()
    }

    /// Has the holder of `seed` change what a sealed label or body says and pad it, if they can open it.
    pub fn reseal(
        &self,
        seed: &[u8; 32],
        sealed: &mut Vec<u8>,
        padding_bytes: usize,
        change: impl Fn(&[u8]) -> Vec<u8>,
    ) {
        let forge = |(key, part)| {
            let (salt, old) = sealed.split_at_checked(24)?;
            let (cipher, mut old) = (cipher(&key, part, salt)?, old.to_vec());
            let padded = cipher.open_in_place(nonce(), Aad::empty(), &mut old).ok()?;
            let mut forged = Vec::new();
            forged.put_bytes(&change(Reader::new(padded).bytes(usize::MAX, "a part").ok()?));
            forged.resize(forged.len() + padding_bytes, 0);
            cipher.seal_in_place_append_tag(nonce(), Aad::empty(), &mut forged).ok()?;
            Some([salt, &forged].concat())
        };
        let keys = self.wraps.iter().filter_map(|(id, wrap)| unwrap(seed, id, wrap));
        if let Some(forged) = keys.flat_map(|key| [(key, 0), (key, 1)]).find_map(forge) {
            *sealed = forged;
        }
    }
}

fn cipher(key: &[u8; 32], part: u8, salt: &[u8]) -> Option<LessSafeKey> {
    let one_use = blake3::keyed_hash(key, &[&[part], salt].concat());
    UnboundKey::new(&AES_256_GCM, one_use.as_bytes()).ok().map(LessSafeKey::new)
}

fn nonce() -> Nonce {
    Nonce::assume_unique_for_key([0; 12])
}

fn unwrap(seed: &[u8; 32], id: &[u8; 32], wrap: &[u8; 80]) -> Option<[u8; 32]> {
    type X25519 = X25519HkdfSha256;
    let scalar = SigningKey::from_bytes(seed).to_scalar_bytes();
    let private = <X25519 as Kem>::PrivateKey::from_bytes(&scalar).ok()?;
    let encapped = <X25519 as Kem>::EncappedKey::from_bytes(&wrap[..32]).ok()?;
    let (mode, info) = (OpModeR::Base, b"tideline 3: a parcel key");
    let open = hpke::single_shot_open::<ChaCha20Poly1305, HkdfSha256, X25519>;
    open(&mode, &private, &encapped, info, &wrap[32..], id).ok()?.try_into().ok()
}

fn open_pack(key: &[u8; 32], body: &[u8]) -> Option<Vec<u8>> {
    let (salt, sealed) = body.split_at_checked(24)?;
    let (cipher, mut sealed) = (cipher(key, 1, salt)?, sealed.to_vec());
    let padded = cipher.open_in_place(nonce(), Aad::empty(), &mut sealed).ok()?;
    let message = Message::decode(Reader::new(padded).bytes(usize::MAX, "a frame").ok()?).ok()?;
    Some(Vec::from_iter(message.packs()).concat())
}
