//! A key as words, which two people can compare aloud.

use bip39::Language;
use tideline_core::Key;

/// Each word is one of 2,048, so twelve carry 132 bits: nobody can make a key to match them all.
const WORDS: usize = 12;

/// The fingerprint of a key. It is the same in every dossier, and must never change.
///
/// The words come from BIP-39's English list, in which no two share their first four letters.
pub(crate) fn fingerprint(key: Key) -> String {
    let list = Language::English.word_list();
    let hash = blake3::derive_key("tideline 1: the fingerprint of a key", &key.0);
    let numbers = hash.as_chunks().0.iter().map(|&pair| usize::from(u16::from_le_bytes(pair)));
    Vec::from_iter(numbers.take(WORDS).map(|number| list[number % list.len()])).join(" ")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_fingerprint_that_someone_wrote_down_still_matches() {
        assert_eq!(
            fingerprint(Key([7; 32])),
            "crucial mosquito maze tragic matter you disease pave card heavy target object"
        );
    }

    #[test]
    fn keys_that_differ_in_their_last_bit_share_no_word_in_the_same_place() {
        let mut other = Key([7; 32]);
        other.0[31] ^= 1;
        let [one, other] = [Key([7; 32]), other].map(fingerprint);
        assert!(one.split(' ').zip(other.split(' ')).all(|(one, other)| one != other));
    }
}
