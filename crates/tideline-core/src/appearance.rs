//! How a name looks to a reader, as opposed to which characters it has.
//!
//! This follows Unicode's tables of confusable characters, which grow from year to year. So it only
//! ever warns: nothing on which peers must agree may depend on it.

use std::collections::BTreeMap;

use unicode_normalization::UnicodeNormalization;
use unicode_security::skeleton;

/// From this length on, a word with a digit in it can pass for the start of a key.
const KEY_LIKE_CHARS: usize = 6;
/// How many digits of a key are shown beside a name.
pub const SHOWN_KEY_DIGITS: usize = 8;

/// A name in the one form that all its Unicode normalizations share. A Mac or a sync tool may hand back
/// a file's name with its accents composed otherwise.
pub fn composed(name: &str) -> String {
    name.nfc().collect()
}

/// A name with each accent apart from its letter.
pub fn decomposed(name: &str) -> String {
    name.nfd().collect()
}

/// Whether two names differ at most in their Unicode normalization.
pub fn is_same_name(one: &str, other: &str) -> bool {
    one == other || !(one.is_ascii() && other.is_ascii()) && one.nfc().eq(other.nfc())
}

/// What is left of a name without all that a reader overlooks: case, spacing, punctuation, accents,
/// invisible characters, and the differences between confusable letters.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Appearance {
    /// The outline of the name as it is written, and that of its lower case. Both are needed, since
    /// Cyrillic `В` passes for Latin `B` while `в` does not pass for `b`.
    pub(crate) outlines: [String; 2],
}

impl Appearance {
    /// How this name looks.
    pub fn of(name: &str) -> Self {
        let plain = String::from_iter(name.nfkc());
        Self { outlines: [outline(name), outline(&plain.to_lowercase())] }
    }

    /// Whether a reader could take one for the other.
    pub fn resembles(&self, other: &Self) -> bool {
        self.outlines.iter().any(|outline| other.outlines.contains(outline))
    }
}

/// For each of some names, whether a reader could take it for another of them.
pub fn lookalikes<'a>(names: impl Iterator<Item = &'a str>) -> Vec<bool> {
    let (mut has_lookalike, mut first_with) = (Vec::new(), BTreeMap::new());
    for (index, name) in names.enumerate() {
        has_lookalike.push(false);
        for outline in Appearance::of(name).outlines {
            let first = *first_with.entry(outline).or_insert(index);
            if first != index {
                (has_lookalike[first], has_lookalike[index]) = (true, true);
            }
        }
    }
    has_lookalike
}

fn outline(name: &str) -> String {
    let lower_case = String::from_iter(skeleton(name)).to_lowercase();
    let is_accent = |char: &char| ('\u{300}'..='\u{36f}').contains(char);
    let letters = skeleton(&lower_case).filter(|char| char.is_alphanumeric() && !is_accent(char));
    // The tables turn `I` into `l`, so `i` must follow it for case not to matter.
    letters.map(|letter| if letter == 'i' { 'l' } else { letter }).collect()
}

/// Whether a character cannot be seen, or changes the direction or the line of those around it.
/// Joiners and variation selectors are left out, because Persian, Hindi and Japanese names need them.
pub fn is_hidden(char: char) -> bool {
    let is_needed = matches!(char, '\u{200c}' | '\u{200d}' | '\u{fe00}'..='\u{fe0f}' | '\u{e0100}'..='\u{e01ef}');
    !is_needed && takes_no_room(char)
}

/// Whether nothing is drawn for a character itself, so that the figures beside it can read as one.
pub fn takes_no_room(char: char) -> bool {
    let is_ignorable = || skeleton(char.encode_utf8(&mut [0; 4])).next().is_none();
    char.is_control()
        || matches!(char, '\u{2028}' | '\u{2029}')
        || (!char.is_ascii() && is_ignorable())
}

/// Why a name might mislead. The gravest come first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum NameWarning {
    /// Their key starts with the same digits as someone else's, so those do not tell the two apart.
    SimilarKey,
    /// It looks like someone else's name.
    SimilarName,
    /// It has [hidden](is_hidden) characters, a gap that could push its end out of sight, or no
    /// letter or digit at all.
    Unreadable,
    /// A word of it looks like the start of a key.
    LikeKey,
    /// A word of it looks like "you", which is how a reader's own name is marked.
    LikeYou,
}

impl NameWarning {
    /// What is misleading about a name, whatever other people are called.
    pub fn of(name: &str) -> Option<Self> {
        let plain = String::from_iter(name.nfkc());
        let is_gap = |char: char| char.is_whitespace() || char.is_ascii_punctuation();
        let words = || plain.split(is_gap).chain([plain.as_str()]);
        let you = Appearance::of("you");
        if name.contains(is_hidden) || has_wide_gap(name) || outline(name).is_empty() {
            Some(Self::Unreadable)
        } else if plain.split(is_gap).any(looks_like_key) {
            Some(Self::LikeKey)
        } else {
            words().any(|word| Appearance::of(word).resembles(&you)).then_some(Self::LikeYou)
        }
    }
}

fn has_wide_gap(name: &str) -> bool {
    const WIDE_GAP_CHARS: usize = 4;
    // The blank of Braille counts as a symbol, not as a space.
    let mut gaps = name.split(|char: char| !char.is_whitespace() && char != '\u{2800}');
    gaps.any(|gap| gap.chars().count() >= WIDE_GAP_CHARS)
}

fn looks_like_key(word: &str) -> bool {
    let outline = outline(word);
    // In an outline, 0 has become `o` and 1 has become `l`.
    let is_hexadecimal =
        outline.chars().all(|char| char.is_ascii_hexdigit() || "ol".contains(char));
    let least = if word.contains(char::is_numeric) { KEY_LIKE_CHARS } else { SHOWN_KEY_DIGITS };
    is_hexadecimal && outline.len() >= least
}

#[cfg(test)]
mod tests {
    use super::*;

    fn alike(one: &str, other: &str) -> bool {
        Appearance::of(one).resembles(&Appearance::of(other))
    }

    #[test]
    fn names_that_a_reader_would_confuse_look_alike() {
        let bobs = [
            "bob",
            "BOB",
            " B o b",
            "Bob.",
            "B0b",
            "Воb",
            "Ｂｏｂ",
            "𝐁𝐨𝐛",
            "Bọb",
            "B\u{200d}ob",
            "Bob\u{3164}",
        ];
        for other in bobs {
            assert!(alike("Bob", other), "{other:?}");
        }
        let pairs = [
            ("Ian", "lan"),
            ("IAN", "ian"),
            ("Marnie", "Mamie"),
            ("Вера", "вера"),
            ("Вера", "Bepa"),
        ];
        for (one, other) in pairs {
            assert!(alike(one, other), "{one:?} and {other:?}");
        }
    }

    #[test]
    fn different_names_do_not_look_alike() {
        for (one, other) in [("Bob", "Rob"), ("Ann", "Anna"), ("李明", "李朋"), ("राम", "रमा")]
        {
            assert!(!alike(one, other), "{one:?} and {other:?}");
        }
    }

    #[test]
    fn a_name_can_mislead_by_itself() {
        use NameWarning::{LikeKey, LikeYou, Unreadable};
        let names = [
            ("\u{202e}boB", Unreadable),
            ("Ann\u{200b}", Unreadable),
            ("\u{2800}", Unreadable),
            ("Ann\u{2003}\u{2003}\u{2800}\u{2003}or so", Unreadable),
            ("3fa85f6", LikeKey),
            ("Bob (3fа85f64)", LikeKey),
            ("deadbeef", LikeKey),
            ("Y o u", LikeYou),
            ("Mal（уоu）", LikeYou),
        ];
        for (name, warning) in names {
            assert_eq!(NameWarning::of(name), Some(warning), "{name:?}");
        }
    }

    #[test]
    fn ordinary_names_draw_no_warning() {
        let names = [
            "Dee",
            "Cecilia",
            "Youssef O’Neill-Díaz",
            "Office 2024",
            "علی\u{200c}رضا",
            "שרה",
            "李明",
        ];
        for name in names {
            assert_eq!(NameWarning::of(name), None, "{name:?}");
        }
    }
}
