//! The one phrase from which a person's further keys come. It is on paper, and on no computer.
//!
//! Her first key is older than the phrase. So its card carries that key's own strike, under a pad from the
//! phrase: the paper can report the first computer lost, and cannot sign as it.

use bip39::{Language, Mnemonic};
use tideline_core::{KeyCard, Signer};
use tideline_store::Seed;

use super::strikes::Strike;
use crate::{Kind, Problem, random_bytes, recovery_phrase::words_in};

/// No recovery phrase has so many.
const WORDS: usize = 18;
/// How many keys a new card has.
pub(super) const DEVICES: u8 = 3;

pub(super) struct DevicePhrase(Mnemonic);

impl DevicePhrase {
    pub fn draw() -> Result<Self, Problem> {
        let words = Mnemonic::from_entropy_in(Language::English, &random_bytes()?[..WORDS * 4 / 3]);
        words.map(Self).map_err(|error| Kind::Failed.because(error, "try again"))
    }

    /// What some text stands for, unless it has another number of words, as a recovery phrase does.
    pub fn find(text: &str) -> Option<Result<Self, Problem>> {
        let words = words_in(text);
        let wrong = |error| {
            let cause = match error {
                bip39::Error::UnknownWord(index) => {
                    format!("word {} of the device phrase is misspelt", index + 1)
                }
                _ => "a word of the device phrase is wrong or out of place".into(),
            };
            Kind::Invalid.because(cause, "compare it with the words that you wrote down")
        };
        let parse = || Mnemonic::parse_in_normalized(Language::English, &words.join(" "));
        (words.len() == WORDS).then(|| parse().map(Self).map_err(wrong))
    }

    pub fn words(&self) -> String {
        self.0.to_string()
    }

    /// The secret of a device, which is not the first.
    pub fn seed(&self, device: u8) -> Result<Seed, Problem> {
        if !(2..=DEVICES).contains(&device) {
            let cause = format!("the device phrase has no key for device {device}");
            return Err(Kind::Invalid.because(
                cause,
                "it has those of devices 2 and 3; device 1 has its recovery phrase",
            ));
        }
        Ok(blake3::derive_key(
            "tideline 8: the key of a device",
            &[self.words().as_bytes(), &[device]].concat(),
        ))
    }

    /// The card of `first` and of this phrase's keys.
    pub fn card(&self, first: &Signer) -> Result<KeyCard, Problem> {
        let further = (2..=DEVICES).map(|device| self.seed(device).map(Signer::from_seed));
        let further = further.collect::<Result<Vec<_>, _>>()?;
        let signers = Vec::from_iter([first].into_iter().chain(&further));
        Ok(KeyCard::sign(&signers, self.padded(Strike::sign(first, first.key()).signature())))
    }

    /// The strike of a device on `card` by its own key.
    pub fn strike(&self, card: Option<&KeyCard>, device: u8) -> Result<Strike, Problem> {
        let strike = match card.filter(|_| device == 1) {
            Some(card) => Strike::by_itself(card.keys()[0], self.padded(*card.sealed())),
            None => {
                let signer = Signer::from_seed(self.seed(device)?);
                Strike::sign(&signer, signer.key())
            }
        };
        if strike.is_genuine() && card.is_none_or(|it| it.keys().contains(&strike.key())) {
            return Ok(strike);
        }
        Err(Kind::Invalid
            .because("that is not the phrase of your card", "use the words from its making"))
    }

    fn padded(&self, mut bytes: [u8; 64]) -> [u8; 64] {
        let mut pad = [0; 64];
        let mut hasher = blake3::Hasher::new_derive_key("tideline 8: the pad of a card's strike");
        hasher.update(self.words().as_bytes()).finalize_xof().fill(&mut pad);
        bytes.iter_mut().zip(pad).for_each(|(byte, pad)| *byte ^= pad);
        bytes
    }
}
