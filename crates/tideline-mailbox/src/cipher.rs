//! Sealing bytes under a parcel key: padding, and then AES-256-GCM under a key that is used once.

use std::convert::Infallible;

use hpke::rand_core::{TryCryptoRng, TryRng, utils::next_word_via_fill};
use ring::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use tideline_core::codec::{Put, Reader};

const SALT_BYTES: usize = 24;
/// Random bytes, which a parcel's label and body share.
pub(crate) type Salt = [u8; SALT_BYTES];
/// Nothing is padded to less, so a few keystrokes look like a sentence.
const LEAST_PADDED_BYTES: usize = 256;

/// Which part of a parcel some bytes are. Each has keys of its own.
#[derive(Clone, Copy)]
pub(crate) enum Part {
    Label,
    Body,
}

/// Random bytes, stretched from a seed that the host draws afresh for each request.
pub(crate) struct Entropy(blake3::OutputReader);

impl Entropy {
    pub fn new(seed: &[u8; 32]) -> Self {
        Self(blake3::Hasher::new_keyed(seed).finalize_xof())
    }

    pub fn array<const N: usize>(&mut self) -> [u8; N] {
        let mut bytes = [0; N];
        self.0.fill(&mut bytes);
        bytes
    }
}

impl TryRng for Entropy {
    type Error = Infallible;

    fn try_next_u32(&mut self) -> Result<u32, Infallible> {
        next_word_via_fill(self)
    }

    fn try_next_u64(&mut self) -> Result<u64, Infallible> {
        next_word_via_fill(self)
    }

    fn try_fill_bytes(&mut self, bytes: &mut [u8]) -> Result<(), Infallible> {
        self.0.fill(bytes);
        Ok(())
    }
}

impl TryCryptoRng for Entropy {}

/// A random `salt`, and `plain` encrypted under the key that it picks for this part.
pub(crate) fn seal(secret: &[u8; 32], part: Part, plain: &[u8], salt: Salt) -> Vec<u8> {
    seal_padded(secret, part, plain, salt, padded_length)
}

/// The same, but `padded` says to what length.
pub(crate) fn seal_padded(
    secret: &[u8; 32],
    part: Part,
    plain: &[u8],
    salt: Salt,
    padded: impl FnOnce(usize) -> usize,
) -> Vec<u8> {
    let mut text = Vec::new();
    text.put_bytes(plain);
    text.resize(padded(text.len()), 0);
    let (key, nonce) = cipher(&one_use_key(secret, part, &salt));
    key.seal_in_place_append_tag(nonce, Aad::empty(), &mut text)
        .expect("a parcel is far shorter than GCM's limit of 64 GiB");
    [&salt[..], &text].concat()
}

/// What [`seal`] was given, unless the bytes were altered or sealed under another key.
pub(crate) fn open(secret: &[u8; 32], part: Part, sealed: &[u8]) -> Option<Vec<u8>> {
    open_under(&one_use_key(secret, part, sealed.first_chunk()?), sealed)
}

/// The same for someone who has only the key of these very bytes.
pub(crate) fn open_under(key: &[u8; 32], sealed: &[u8]) -> Option<Vec<u8>> {
    let ((key, nonce), mut text) = (cipher(key), sealed.get(SALT_BYTES..)?.to_vec());
    let padded = key.open_in_place(nonce, Aad::empty(), &mut text).ok()?;
    Reader::new(padded).bytes(usize::MAX, "a parcel").ok().map(Vec::from)
}

/// The key of one part of one parcel.
pub(crate) fn one_use_key(secret: &[u8; 32], part: Part, salt: &Salt) -> [u8; 32] {
    blake3::Hasher::new_keyed(secret).update(&[part as u8]).update(salt).finalize().into()
}

/// No two messages share a key, so the nonce can be fixed.
fn cipher(key: &[u8; 32]) -> (LessSafeKey, Nonce) {
    let key = UnboundKey::new(&AES_256_GCM, key).expect("a hash is 256 bits long");
    (LessSafeKey::new(key), Nonce::assume_unique_for_key([0; 12]))
}

/// Rounds up so that only the five highest bits of a length show, which adds a sixteenth at most.
pub(crate) fn padded_length(length: usize) -> usize {
    length.next_multiple_of((length.next_power_of_two() / 32).max(LEAST_PADDED_BYTES))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_same_key_and_part_open_unaltered_bytes() {
        let mut sealed = seal(&[1; 32], Part::Body, b"the tide", Entropy::new(&[0; 32]).array());
        assert_eq!(open(&[1; 32], Part::Body, &sealed).as_deref(), Some(&b"the tide"[..]));
        assert_eq!(open(&[2; 32], Part::Body, &sealed), None);
        assert_eq!(open(&[1; 32], Part::Label, &sealed), None);
        sealed[100] ^= 1;
        assert_eq!(open(&[1; 32], Part::Body, &sealed), None);
    }

    #[test]
    fn short_texts_seal_to_one_length_and_never_to_the_same_bytes() {
        let entropy = &mut Entropy::new(&[0; 32]);
        let [one, again, long] = [&b"a"[..], b"a", &[b'a'; 200]]
            .map(|it| seal(&[1; 32], Part::Body, it, entropy.array()));
        assert_eq!(one.len(), long.len());
        assert_ne!(one[SALT_BYTES..], again[SALT_BYTES..]);
    }
}
