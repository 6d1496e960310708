//! How much of a passphrase an attacker would have to guess.

use std::collections::BTreeSet;

/// Runs that people type without choosing each character, in either direction.
const RUNS: [&str; 10] = [
    "abcdefghijklmnopqrstuvwxyz",
    "01234567890",
    "qwertyuiopasdfghjklzxcvbnm",
    "qwertzuiopasdfghjklyxcvbnm",
    "azertyuiopqsdfghjklmwxcvbn",
    "1q2w3e4r5t6y7u8i9o0p",
    "1qaz2wsx3edc4rfv5tgb",
    "password",
    "passphrase",
    "tideline",
];

/// How many characters were chosen freely. One was not if it completes three in a row that came
/// earlier, or that are part of a well-known run.
pub(crate) fn chosen_characters(passphrase: &str) -> usize {
    let triples = |text: &str| {
        let characters = Vec::from_iter(text.chars());
        Vec::from_iter(characters.windows(3).map(|it| [it[0], it[1], it[2]]))
    };
    let runs = RUNS.into_iter().flat_map(triples);
    let mut known = BTreeSet::from_iter(runs.flat_map(|[a, b, c]| [[a, b, c], [c, b, a]]));
    let typed = passphrase.to_lowercase();
    typed.chars().count() - triples(&typed).into_iter().filter(|&it| !known.insert(it)).count()
}
