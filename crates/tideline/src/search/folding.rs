//! Which characters a search takes for the same. The editor folds by the same steps and the same table.

use std::{collections::BTreeMap, ops::RangeInclusive, sync::LazyLock};

use icu_properties::{CodePointSetData, props::DefaultIgnorableCodePoint};
use serde::Deserialize;
use unicode_normalization::UnicodeNormalization;

/// What Unicode's decompositions and cases leave unsaid.
#[derive(Default, Deserialize)]
struct Letters {
    /// By their kind, the first and last of each range of marks that a word may be spelt without.
    /// The vowel signs of India and Thailand are not among them.
    optional: BTreeMap<String, Vec<String>>,
    /// What people type, and the characters that they type it for.
    plain: BTreeMap<String, String>,
}

static LETTERS: LazyLock<Letters> = LazyLock::new(|| {
    serde_json::from_str(include_str!("../../../../web/src/text/letters.json")).unwrap_or_default()
});
static OPTIONAL: LazyLock<Vec<RangeInclusive<char>>> = LazyLock::new(|| {
    let range = |ends: &String| Some(ends.chars().next()?..=ends.chars().last()?);
    LETTERS.optional.values().flatten().filter_map(range).collect()
});
static PLAIN: LazyLock<BTreeMap<char, &str>> = LazyLock::new(|| {
    let all = LETTERS.plain.iter();
    all.flat_map(|(plain, others)| others.chars().map(|it| (it, plain.as_str()))).collect()
});

/// What each character folds to, up to the end of the Arabic alphabet.
static COMMON: LazyLock<Vec<String>> = LazyLock::new(|| {
    let letters = |char| {
        let mut letters = String::new();
        fold_slowly(char, &mut |it| letters.push(it));
        letters
    };
    ('\0'..'\u{700}').map(letters).collect()
});

/// Gives the plain letters that someone would type for a character, which are none if it takes no room.
#[inline]
pub(super) fn fold(char: char, mut give: impl FnMut(char)) {
    match char {
        ' '..='~' => give(char.to_ascii_lowercase()),
        '\n' => give(' '),
        _ => match COMMON.get(char as usize) {
            Some(letters) => letters.chars().for_each(give),
            None => fold_slowly(char, &mut give),
        },
    }
}

fn fold_slowly(char: char, give: &mut dyn FnMut(char)) {
    let invisible = CodePointSetData::new::<DefaultIgnorableCodePoint>();
    let kept = char.nfkd().filter(|&it| !is_optional_mark(it) && !invisible.contains(it));
    // Small letters that share a capital, as ı and i do, become one.
    for letter in kept.flat_map(char::to_uppercase).flat_map(char::to_lowercase) {
        match PLAIN.get(&letter) {
            Some(plain) => plain.chars().for_each(&mut *give),
            None if letter.is_whitespace() => give(' '),
            None => give(letter),
        }
    }
}

/// The same for a whole text.
pub(crate) fn folded(text: &str) -> String {
    let mut plain = String::new();
    text.chars().for_each(|char| fold(char, |it| plain.push(it)));
    plain
}

/// Whether it is an accent, a point or the like.
pub(super) fn is_optional_mark(char: char) -> bool {
    !char.is_ascii() && OPTIONAL.iter().any(|range| range.contains(&char))
}
