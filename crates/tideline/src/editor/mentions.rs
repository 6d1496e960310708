//! Whom an `@` in a comment names.

use crate::search::folding::folded;

/// Whether a remark has an `@` before someone's name or its first words, as a search matches them, which fits none
/// of the `others` better. An `@` within a word, as in an e-mail address, names nobody.
pub(super) fn mentions(text: &str, name: &str, others: &[&str]) -> bool {
    let (text, name) = (folded(text), folded(name));
    let others = std::cell::LazyCell::new(|| Vec::from_iter(others.iter().map(|it| folded(it))));
    let signs = text.match_indices('@').filter(|&(at, _)| !text[..at].ends_with(is_in_address));
    signs.map(|(at, _)| &text[at + 1..]).any(|rest| {
        let own = fit(rest, &name);
        own.is_some() && others.iter().all(|other| fit(rest, other) <= own)
    })
}

/// Other scripts do not count, since some put no space before a name.
fn is_in_address(char: char) -> bool {
    char.is_ascii_alphanumeric()
}

/// How many bytes of a name, in whole words, a text begins with, and whether that is all of it.
fn fit(text: &str, name: &str) -> Option<(usize, bool)> {
    let ends_word =
        |end: usize| [text, name].iter().all(|it| !it[end..].starts_with(char::is_alphanumeric));
    let shared = name.char_indices().zip(text.chars()).take_while(|((_, one), other)| one == other);
    let ends = shared.map(|((at, char), _)| (at + char.len_utf8(), char));
    let ends =
        ends.filter(|&(end, char)| (char.is_alphanumeric() || end == name.len()) && ends_word(end));
    ends.last().map(|(end, _)| (end, end == name.len()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_mention_reaches_those_whom_it_fits_best() {
        let names = [
            "Dr. Wu",
            "Dr. Lee",
            "O'Brien",
            "O'Neil",
            "Ann",
            "Ann Lee",
            "Ben Roe",
            "Ben Doe",
            "José Weiß",
            "Işık",
        ];
        for (text, told) in [
            ("@Dr. Wu, and (@o'neil)", &["Dr. Wu", "O'Neil"][..]),
            ("@Ann's turn", &["Ann"]),
            ("@Ann Lee please", &["Ann Lee"]),
            ("@Ann Leeds is next", &["Ann"]),
            ("@ben?", &["Ben Roe", "Ben Doe"]),
            ("@jose weiss and @ISIK", &["José Weiß", "Işık"]),
            ("@Jose\u{301}, @O’Brien", &["O'Brien", "José Weiß"]),
            ("@Annual press@ann.com", &[]),
        ] {
            let found = names.into_iter().filter(|name| mentions(text, name, &names));
            assert_eq!(Vec::from_iter(found), told, "{text}");
        }
    }
}
