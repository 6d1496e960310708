//! A key card as the text that people hand over, wherever they would a key.

use std::{fmt, str::FromStr};

use tideline_core::{Key, KeyCard, codec::Reader};

use crate::{Kind, Problem, fingerprint::fingerprint};

const START: &str = "tideline://card/";

/// A card whose signatures have been checked.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct CardText(pub KeyCard);

impl CardText {
    /// The card that was typed, unless that does not so much as begin like one.
    pub fn find(typed: &str) -> Option<Result<KeyCard, Problem>> {
        let start = typed.trim_start().get(..START.len())?;
        start.eq_ignore_ascii_case(START).then(|| typed.parse().map(|Self(card)| card))
    }

    /// Words that stand for all its keys, and for no single key.
    pub fn fingerprint(card: &KeyCard) -> String {
        let keys = Vec::from_iter(card.keys().iter().flat_map(|key| key.0));
        fingerprint(Key(blake3::derive_key("tideline 8: the fingerprint of a card", &keys)))
    }
}

impl fmt::Display for CardText {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let mut bytes = Vec::new();
        self.0.encode(&mut bytes);
        write!(formatter, "{START}{}", hex::encode(bytes))
    }
}

impl FromStr for CardText {
    type Err = Problem;

    /// Mail may have broken it into lines.
    fn from_str(typed: &str) -> Result<Self, Problem> {
        let text = typed.replace(|it: char| it.is_whitespace() || it == '>', "").to_lowercase();
        let read = || {
            let bytes = hex::decode(text.strip_prefix(START)?).ok()?;
            let mut from = Reader::new(&bytes);
            let card = KeyCard::decode(&mut from).ok()?;
            (from.finish().is_ok() && card.is_genuine()).then_some(Self(card))
        };
        read().ok_or_else(|| {
            let cause = "that card is cut short, mistyped, or not signed by all its keys";
            Kind::Invalid.because(cause, "copy the whole of it again from its owner's first page")
        })
    }
}
