//! Putting a home under a passphrase, and the phrase that recovers its key.

use bip39::{Language, Mnemonic};
use serde::{Deserialize, Serialize};
use tideline_store::{Home, Seed};
use unicode_normalization::UnicodeNormalization;
use utoipa::ToSchema;

use crate::{Kind, Problem, Service, guessing::chosen_characters, keychain};

/// Anything shorter could be guessed by someone who has seized the disk.
const SHORTEST_PASSPHRASE: usize = 12;
/// So could a longer one that is padded out with a pattern.
const FEWEST_CHOSEN: usize = 9;

/// Seals a home, or changes its passphrase.
#[derive(Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Seal {
    /// The passphrase from now on, unless `keychain` is set.
    pub passphrase: Option<String>,
    /// Whether the system's keychain is to unlock it instead.
    #[serde(default)]
    pub keychain: bool,
    /// The passphrase until now, which is required if there is one.
    pub current: Option<String>,
}

/// The key of a home, as words.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct RecoveryPhrase {
    /// Twenty-four words. Whoever has them can act as this person, and read this home.
    pub phrase: String,
}

impl RecoveryPhrase {
    /// The words are the key itself in BIP-39's English list, with a checksum.
    fn of(seed: &Seed) -> Result<Self, Problem> {
        let words = Mnemonic::from_entropy_in(Language::English, seed);
        Ok(Self {
            phrase: words.map_err(|error| Kind::Failed.because(error, "try again"))?.to_string(),
        })
    }

    /// The key that it stands for. Case, numbering and punctuation are ignored.
    pub fn seed(&self) -> Result<Seed, Problem> {
        let typed = self.phrase.to_lowercase();
        let words = typed.split(|it: char| !it.is_alphabetic()).filter(|word| !word.is_empty());
        let words = Vec::from_iter(words);
        let wrong = |cause: String| {
            Kind::Invalid
                .because(cause, "compare it with the 24 words that `tideline seal` printed")
        };
        match Mnemonic::parse_in_normalized(Language::English, &words.join(" ")) {
            Ok(mnemonic) if words.len() == 24 => {
                Ok(std::array::from_fn(|index| mnemonic.to_entropy_array().0[index]))
            }
            Err(bip39::Error::UnknownWord(index)) => {
                Err(wrong(format!("word {} of the recovery phrase is misspelt", index + 1)))
            }
            _ if words.len() == 24 => {
                Err(wrong("a word of the recovery phrase is wrong or out of place".into()))
            }
            _ => Err(wrong(format!("the recovery phrase has {} words", words.len()))),
        }
    }
}

/// Fails unless a passphrase is fit to be set. One that is already set is never held to this.
pub fn check_passphrase(passphrase: &str) -> Result<(), Problem> {
    // Some keyboards send an accented letter as two characters, which makes it no harder to guess.
    let cause = match passphrase.trim().nfc().count() {
        0 => "the passphrase is empty".into(),
        1..SHORTEST_PASSPHRASE => {
            format!(
                "the passphrase has under {SHORTEST_PASSPHRASE} characters, so it could be guessed"
            )
        }
        _ if chosen_characters(&String::from_iter(passphrase.trim().nfkc())) < FEWEST_CHOSEN => {
            "the passphrase is mostly repeats or well-known runs of keys, so it could be guessed"
                .into()
        }
        _ => return Ok(()),
    };
    Err(Kind::Invalid.because(cause, "choose one of four or five unrelated words"))
}

/// Puts this home under a passphrase or the keychain, and answers with the phrase that recovers it.
pub async fn seal(
    service: &Service,
    Seal { passphrase, keychain, current }: Seal,
) -> Result<RecoveryPhrase, Problem> {
    if passphrase.is_some() == keychain {
        let hint = "choose one of them";
        return Err(Kind::Invalid.because("it takes a passphrase or the keychain", hint));
    }
    passphrase.as_deref().map(check_passphrase).transpose()?;
    let home = Home::clone(service.peer.home());
    let seal = move || {
        // Otherwise anyone who found the editor open could walk away with the key.
        if home.is_sealed()? && !keychain::unlock(&home).unwrap_or(false) {
            home.unlock(&current.unwrap_or_default())?;
        }
        match passphrase {
            Some(passphrase) => {
                home.seal(&passphrase)?;
                keychain::forget(&home)?;
            }
            None => keychain::seal(&home)?,
        }
        RecoveryPhrase::of(&home.seed()?)
    };
    service.aside(seal).await?
}
