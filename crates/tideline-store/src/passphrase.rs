//! A secret key under a passphrase.
//!
//! ```text
//! salt 16 | the key, encrypted 32 | trailer 32
//! ```
//!
//! The costs of Argon2id are part of the home's format, and so are not stored.

use std::io;

use argon2::{Algorithm, Argon2, Params, Version};
use unicode_normalization::UnicodeNormalization;

use crate::{Seed, cipher::Cipher};

const SALT_BYTES: usize = 16;
/// With [`PASSES`], this makes one guess take most of a second on a laptop.
const MEMORY_KIB: u32 = 256 << 10;
const PASSES: u32 = 3;

/// Encrypts `seed` under `passphrase`.
pub(crate) fn wrap(seed: &Seed, passphrase: &str) -> io::Result<Vec<u8>> {
    let mut salt = [0; SALT_BYTES];
    getrandom::fill(&mut salt)?;
    Ok([&salt[..], &stretch(passphrase, &salt)?.encrypt(seed)?].concat())
}

/// Undoes [`wrap`], unless the passphrase is wrong.
pub(crate) fn unwrap(wrapped: &[u8], passphrase: &str) -> io::Result<Option<Seed>> {
    let Some((salt, encrypted)) = wrapped.split_first_chunk() else { return Ok(None) };
    Ok(stretch(passphrase, salt)?.decrypt(encrypted.into()).and_then(|seed| seed.try_into().ok()))
}

fn stretch(passphrase: &str, salt: &[u8; SALT_BYTES]) -> io::Result<Cipher> {
    // Keyboards differ on whether an accented letter is one character or two.
    let passphrase = String::from_iter(passphrase.nfkc());
    let mut key = [0; 32];
    let stretched = Params::new(MEMORY_KIB, PASSES, 1, None).and_then(|costs| {
        let argon2 = Argon2::new(Algorithm::Argon2id, Version::V0x13, costs);
        argon2.hash_password_into(passphrase.as_bytes(), salt, &mut key)
    });
    stretched.map_err(|error| io::Error::other(error.to_string()))?;
    Ok(Cipher::with_key(key))
}
