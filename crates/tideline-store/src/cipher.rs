//! Authenticated encryption of all that a home holds. It is also how damage is detected.
//!
//! Each value is encrypted with AES-256-GCM under a key of its own, which keyed BLAKE3 derives from
//! a random salt. No counter is involved, so a restored backup cannot repeat a nonce.

use std::{fmt, io};

use ring::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};

use crate::Seed;

const SALT_BYTES: usize = 16;
/// A key is used only once, so its nonce need not vary.
const NONCE: [u8; 12] = [0; 12];

/// What must be kept beside a ciphertext in order to decrypt it: the salt, and then GCM's tag.
pub(crate) type Trailer = [u8; 32];

/// A key from which the keys of values are derived.
#[derive(Clone, Copy)]
pub(crate) struct Cipher([u8; 32]);

impl Cipher {
    /// A cipher that anyone can use, for what must be readable while a home is locked.
    pub const PUBLIC: Self = Self([0; 32]);

    /// The cipher of a home whose owner has this secret key.
    pub fn of_home(seed: &Seed) -> Self {
        Self(blake3::derive_key("tideline 3: the cipher of a home", seed))
    }

    /// A cipher under a key that is already uniformly random.
    pub fn with_key(key: [u8; 32]) -> Self {
        Self(key)
    }

    /// A cipher for one purpose, which can decrypt nothing that was encrypted for another.
    pub fn for_purpose(&self, purpose: &[u8]) -> Self {
        Self(self.keyed_hash(b'p', purpose))
    }

    /// A checksum that only a holder of this cipher can compute.
    pub fn checksum(&self, bytes: &[u8]) -> [u8; 32] {
        self.keyed_hash(b'c', bytes)
    }

    /// Encrypts `value` where it lies. It can be decrypted only with the same `context`.
    pub fn encrypt_in_place(&self, context: &[u8], value: &mut [u8]) -> io::Result<Trailer> {
        let mut trailer = Trailer::default();
        let (salt, tag) = trailer.split_at_mut(SALT_BYTES);
        getrandom::fill(salt)?;
        let nonce = Nonce::assume_unique_for_key(NONCE);
        let made = self.key(salt).seal_in_place_separate_tag(nonce, Aad::from(context), value);
        tag.copy_from_slice(made.map_err(|_| io::Error::other("too large to encrypt"))?.as_ref());
        Ok(trailer)
    }

    /// Decrypts `value` where it lies, and says whether it is what was encrypted. If it is not, its
    /// bytes are left meaningless.
    pub fn decrypt_in_place(&self, context: &[u8], value: &mut [u8], trailer: &Trailer) -> bool {
        let (salt, tag) = trailer.split_at(SALT_BYTES);
        let (key, nonce) = (self.key(salt), Nonce::assume_unique_for_key(NONCE));
        tag.try_into().is_ok_and(|tag| {
            key.open_in_place_separate_tag(nonce, Aad::from(context), tag, value, 0..).is_ok()
        })
    }

    /// The ciphertext of `value`, followed by its trailer.
    pub fn encrypt(&self, value: &[u8]) -> io::Result<Vec<u8>> {
        let mut bytes = Vec::with_capacity(value.len() + size_of::<Trailer>());
        bytes.extend(value);
        let trailer = self.encrypt_in_place(&[], &mut bytes)?;
        bytes.extend(trailer);
        Ok(bytes)
    }

    /// Undoes [`Cipher::encrypt`], unless the bytes are damaged or are another cipher's.
    pub fn decrypt(&self, mut bytes: Vec<u8>) -> Option<Vec<u8>> {
        let (value, &mut trailer) = bytes.split_last_chunk_mut()?;
        let (is_intact, length) = (self.decrypt_in_place(&[], value, &trailer), value.len());
        bytes.truncate(length);
        is_intact.then_some(bytes)
    }

    fn key(&self, salt: &[u8]) -> LessSafeKey {
        let key = UnboundKey::new(&AES_256_GCM, &self.keyed_hash(b'k', salt));
        LessSafeKey::new(key.expect("a hash is as long as a key of AES-256"))
    }

    /// The `domain` keeps the three uses of the key apart.
    fn keyed_hash(&self, domain: u8, bytes: &[u8]) -> [u8; 32] {
        blake3::Hasher::new_keyed(&self.0).update(&[domain]).update(bytes).finalize().into()
    }
}

impl fmt::Debug for Cipher {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("Cipher")
    }
}
