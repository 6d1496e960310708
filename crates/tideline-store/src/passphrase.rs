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

use crate::{cipher::Cipher, disk_key::random};

const SALT_BYTES: usize = 16;
/// With [`PASSES`], this makes one guess take most of a second on a laptop.
const MEMORY_KIB: u32 = 256 << 10;
const PASSES: u32 = 3;

/// The length of what [`wrap`] gives.
pub(crate) const WRAPPED_BYTES: usize = 80;

/// The words of a secret as a person sees them, and would type them again. An editor or a mail program adds
/// marks that have no width, and changes the spaces. Text in UTF-16 that is read as UTF-8 has zeroes.
pub fn as_seen(secret: &str) -> String {
    let has_no_width = |it: &char| matches!(it, '\0' | '\u{ad}' | '\u{200b}'..='\u{200f}' | '\u{202a}'..='\u{202e}' | '\u{2060}'..='\u{2069}' | '\u{feff}');
    let plain = String::from_iter(secret.chars().filter(|it| !has_no_width(it)).nfkc());
    Vec::from_iter(plain.split_whitespace()).join(" ")
}

/// Encrypts `key` under `passphrase`, [as it is seen](as_seen).
pub(crate) fn wrap(key: &[u8; 32], passphrase: &str) -> io::Result<Vec<u8>> {
    let salt = random()?;
    Ok([&salt[..], &stretch(&as_seen(passphrase), &salt)?.encrypt(key)?].concat())
}

/// Undoes [`wrap`], unless the passphrase is wrong. Until format 8 one was taken with all its unseen characters.
pub(crate) fn unwrap(wrapped: &[u8], passphrase: &str) -> io::Result<Option<[u8; 32]>> {
    let Some((salt, encrypted)) = wrapped.split_first_chunk() else { return Ok(None) };
    let mut forms = vec![as_seen(passphrase), passphrase.nfkc().collect()];
    forms.dedup();
    for form in forms {
        if let Some(key) = stretch(&form, salt)?.decrypt(encrypted.into()) {
            return Ok(key.try_into().ok());
        }
    }
    Ok(None)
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
