//! The words that bring a key back, and open its home when the passphrase is forgotten.
//!
//! The first 24 are the key itself, and the last twelve are the rescue words, which no disk holds. Each part
//! is in BIP-39's English list, with a checksum of its own.

use bip39::{Language, Mnemonic};
use serde::{Deserialize, Serialize};
use tideline_store::{Rescue, Seed, as_seen};
use utoipa::ToSchema;

use crate::{Kind, Problem};

const KEY_WORDS: usize = 24;
const ALL_WORDS: usize = 36;

/// The key of a home, and what opens its disk, as words.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct RecoveryPhrase {
    /// Thirty-six words. Whoever has them can act as this person, and read this home.
    pub phrase: String,
    /// Whether this home has shown a phrase before. That one still opens it, and only that opens earlier backups.
    #[serde(default)]
    pub has_earlier: bool,
}

impl RecoveryPhrase {
    /// The phrase that stands for these.
    pub fn of(seed: &Seed, rescue: &Rescue, has_earlier: bool) -> Result<Self, Problem> {
        let spell = |bytes| {
            Mnemonic::from_entropy_in(Language::English, bytes)
                .map_err(|error| Kind::Failed.because(error, "try again"))
        };
        Ok(Self { phrase: format!("{} {}", spell(seed)?, spell(rescue)?), has_earlier })
    }

    /// What some text stands for. A phrase of 24 words has no rescue words. Case, numbering and punctuation
    /// are ignored, and so are lines of other text before and after it, as in a letter.
    pub fn read(text: &str) -> Result<(Seed, Option<Rescue>), Problem> {
        let lines =
            Vec::from_iter(text.split(['\n', '\r']).map(words_in).filter(|it| !it.is_empty()));
        let is_listed =
            |line: &Vec<String>| line.iter().all(|it| Language::English.find_word(it).is_some());
        let runs = lines.split(|line| !is_listed(line)).map(<[_]>::concat);
        // A shorter run could be a phrase with a slip in its rescue words.
        let is_whole = |run: &Vec<String>| run.len() == ALL_WORDS;
        let words = match &Vec::from_iter(runs.filter(is_whole))[..] {
            [only] => only.clone(),
            _ => lines.concat(),
        };
        match words.len() {
            KEY_WORDS => Ok((decode(&words, 0)?, None)),
            ALL_WORDS => {
                Ok((decode(&words[..KEY_WORDS], 0)?, Some(decode(&words[KEY_WORDS..], KEY_WORDS)?)))
            }
            count => Err(wrong(format!(
                "the recovery phrase has {count} words, and not {ALL_WORDS} or {KEY_WORDS}"
            ))),
        }
    }
}

pub(crate) fn words_in(line: &str) -> Vec<String> {
    let line = as_seen(line).to_lowercase();
    line.split(|it: char| !it.is_alphabetic())
        .filter(|it| !it.is_empty())
        .map(String::from)
        .collect()
}

/// One part of a phrase, which comes after so many words.
fn decode<const BYTES: usize>(words: &[String], before: usize) -> Result<[u8; BYTES], Problem> {
    match Mnemonic::parse_in_normalized(Language::English, &words.join(" ")) {
        Ok(mnemonic) => Ok(std::array::from_fn(|index| mnemonic.to_entropy_array().0[index])),
        Err(bip39::Error::UnknownWord(index)) => {
            Err(wrong(format!("word {} of the recovery phrase is misspelt", before + index + 1)))
        }
        Err(_) => Err(wrong(format!(
            "a word of the recovery phrase is wrong or out of place, among words {} to {}",
            before + 1,
            before + words.len()
        ))),
    }
}

fn wrong(cause: String) -> Problem {
    Kind::Invalid.because(cause, "compare it with the words that `tideline seal` printed")
}
