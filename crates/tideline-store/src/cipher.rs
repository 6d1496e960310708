//! Authenticated encryption of all that a home holds. It is also how damage is detected.
//!
//! Each value is encrypted with AES-256-GCM under a key of its own, which keyed BLAKE3 derives from
//! a random salt. No counter is involved, so a restored backup cannot repeat a nonce.

use std::{
    fmt, io,
    sync::{Arc, PoisonError, RwLock},
};

use ring::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};

use crate::{Seed, disk_key::DiskKey};

const SALT_BYTES: usize = 16;
/// A key is used only once, so its nonce need not vary.
const NONCE: [u8; 12] = [0; 12];

/// What must be kept beside a ciphertext in order to decrypt it: the salt, and then GCM's tag.
pub(crate) type Trailer = [u8; 32];

/// How many bytes at the end of a salt show that its value is under a disk key.
const SIGN_BYTES: usize = 4;

/// A home's [disk keys](crate::disk_key), as far as this process has them.
#[derive(Clone, Default)]
pub(crate) struct DiskKeys(Arc<RwLock<(Vec<DiskKey>, Option<DiskKey>)>>);

impl DiskKeys {
    /// Has `all` tried in reading, the last first. That one is used in writing if the home `is_sealed`.
    pub fn set(&self, all: Vec<DiskKey>, is_sealed: bool) {
        let current = all.last().copied().filter(|_| is_sealed);
        *self.0.write().unwrap_or_else(PoisonError::into_inner) = (all, current);
    }

    fn all(&self) -> Vec<DiskKey> {
        self.0.read().unwrap_or_else(PoisonError::into_inner).0.clone()
    }

    fn current(&self) -> Option<DiskKey> {
        self.0.read().unwrap_or_else(PoisonError::into_inner).1
    }
}

/// A key from which the keys of values are derived.
#[derive(Clone)]
pub(crate) struct Cipher {
    key: [u8; 32],
    disk_keys: Option<DiskKeys>,
}

impl Cipher {
    /// A cipher that anyone can use, for what must be readable while a home is locked.
    pub const PUBLIC: Self = Self::with_key([0; 32]);

    /// The cipher of a home whose owner has this secret key.
    pub fn of_home(seed: &Seed) -> Self {
        Self::with_key(blake3::derive_key("tideline 3: the cipher of a home", seed))
    }

    /// A cipher under a key that is already uniformly random.
    pub const fn with_key(key: [u8; 32]) -> Self {
        Self { key, disk_keys: None }
    }

    /// Has the keys of values derive from a disk key too. Checksums stay as they are.
    pub fn with_disk_keys(self, disk_keys: DiskKeys) -> Self {
        Self { disk_keys: Some(disk_keys), ..self }
    }

    /// A cipher for one purpose, which can decrypt nothing that was encrypted for another.
    pub fn for_purpose(&self, purpose: &[u8]) -> Self {
        Self { key: self.keyed_hash(b'p', purpose), disk_keys: self.disk_keys.clone() }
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
        let disk_key = self.disk_keys.as_ref().and_then(DiskKeys::current);
        if disk_key.is_some() {
            let (random, sign) = salt.split_at_mut(SALT_BYTES - SIGN_BYTES);
            sign.copy_from_slice(&self.keyed_hash(b's', random)[..SIGN_BYTES]);
        }
        let nonce = Nonce::assume_unique_for_key(NONCE);
        let made = self.key(salt, disk_key.as_ref()).seal_in_place_separate_tag(
            nonce,
            Aad::from(context),
            value,
        );
        tag.copy_from_slice(made.map_err(|_| io::Error::other("too large to encrypt"))?.as_ref());
        Ok(trailer)
    }

    /// Decrypts `value` where it lies, and says whether it is what was encrypted. If it is not, its
    /// bytes are left meaningless.
    pub fn decrypt_in_place(&self, context: &[u8], value: &mut [u8], trailer: &Trailer) -> bool {
        let (salt, tag) = trailer.split_at(SALT_BYTES);
        let open = |disk_key: Option<&DiskKey>, value: &mut [u8]| {
            let (key, nonce) = (self.key(salt, disk_key), Nonce::assume_unique_for_key(NONCE));
            tag.try_into().is_ok_and(|tag| {
                key.open_in_place_separate_tag(nonce, Aad::from(context), tag, value, 0..).is_ok()
            })
        };
        let disk_keys = self.disk_keys.as_ref().filter(|_| self.is_under_a_disk_key(trailer));
        for disk_key in disk_keys.map(DiskKeys::all).unwrap_or_default().iter().rev() {
            let mut tried = value.to_vec();
            if open(Some(disk_key), &mut tried) {
                value.copy_from_slice(&tried);
                return true;
            }
        }
        // A salt that is wholly random can have the sign by chance.
        open(None, value)
    }

    /// Whether a value has the sign of being this cipher's, and under a disk key. No disk key is needed to tell.
    pub fn is_under_a_disk_key(&self, trailer: &Trailer) -> bool {
        let (random, sign) = trailer[..SALT_BYTES].split_at(SALT_BYTES - SIGN_BYTES);
        self.keyed_hash(b's', random).starts_with(sign)
    }

    /// Whether this cipher encrypted `bytes`, with any disk key or none.
    pub fn recognizes(&self, bytes: Vec<u8>) -> bool {
        bytes.last_chunk().is_some_and(|it| self.is_under_a_disk_key(it))
            || self.decrypt(bytes).is_some()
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

    fn key(&self, salt: &[u8], disk_key: Option<&DiskKey>) -> LessSafeKey {
        let first = self.keyed_hash(b'k', salt);
        let key = disk_key.map_or(first, |it| blake3::keyed_hash(it, &first).into());
        let key = UnboundKey::new(&AES_256_GCM, &key);
        LessSafeKey::new(key.expect("a hash is as long as a key of AES-256"))
    }

    /// The `domain` keeps the uses of the key apart.
    fn keyed_hash(&self, domain: u8, bytes: &[u8]) -> [u8; 32] {
        blake3::Hasher::new_keyed(&self.key).update(&[domain]).update(bytes).finalize().into()
    }
}

impl fmt::Debug for Cipher {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("Cipher")
    }
}
