//! Where sentences begin and end. All peers must cut a text alike, so this is part of the format,
//! and uses no table of Unicode properties that could change with the compiler.
//!
//! A sentence ends at the end of a line, or at a full stop, question mark or exclamation mark that
//! has a space after it and after any closing quotes. The full stop of an abbreviation ends nothing.

use std::ops::Range;

/// Words whose full stop never ends a sentence. So too a word with one inside it, such as "e.g.".
const ABBREVIATIONS: [&str; 12] =
    ["mr", "mrs", "ms", "dr", "prof", "st", "hon", "rev", "v", "vs", "cf", "approx"];
/// Words whose full stop ends no sentence if a number comes next.
const BEFORE_NUMBERS: [&str; 12] =
    ["no", "nos", "art", "cl", "s", "ss", "sec", "para", "p", "pp", "fig", "vol"];
const LONGEST_ABBREVIATION: usize = 6;

/// The sentences of a text, in order, without the space around them.
pub(super) fn sentences(text: &[char]) -> Vec<Range<usize>> {
    let (mut sentences, mut open) = (Vec::new(), None::<Range<usize>>);
    for (index, &letter) in text.iter().enumerate() {
        let has_ended = |sentence: &mut Range<usize>| {
            letter == '\n'
                || !is_space(letter)
                    && ends_before(&text[sentence.clone()], sentence.end < index, letter)
        };
        sentences.extend(open.take_if(has_ended));
        if !is_space(letter) {
            open.get_or_insert(index..index).end = index + 1;
        }
    }
    sentences.extend(open);
    sentences
}

pub(super) fn is_space(letter: char) -> bool {
    matches!(letter, ' ' | '\t' | '\n' | '\r' | '\u{3000}')
}

/// Whether the `next` letter begins another sentence.
fn ends_before(sentence: &[char], is_after_space: bool, next: char) -> bool {
    if !is_after_space {
        return matches!(sentence.last(), Some('。' | '！' | '？')) && !is_closing(next);
    }
    let closing = sentence.iter().rev().take(2).take_while(|&&it| is_closing(it)).count();
    match sentence[..sentence.len() - closing].split_last() {
        Some(('.', before)) => closing > 0 || !ends_in_abbreviation(before, next),
        Some((last, _)) => matches!(last, '!' | '?' | '。' | '！' | '？' | '؟' | '।'),
        None => false,
    }
}

fn is_closing(letter: char) -> bool {
    matches!(letter, '"' | '\'' | ')' | ']' | '*' | '_' | '”' | '’' | '»' | '」' | '』' | '）')
}

fn ends_in_abbreviation(text: &[char], next: char) -> bool {
    let is_in_word = |letter: &&char| !is_space(**letter) && **letter != '(';
    let length = text.iter().rev().take(LONGEST_ABBREVIATION + 1).take_while(is_in_word).count();
    let word = &text[text.len() - length..];
    let is_word = |listed: &&str| word.iter().map(char::to_ascii_lowercase).eq(listed.chars());
    matches!(word, [.., one, '.', other] if one.is_ascii_alphabetic() && other.is_ascii_alphabetic())
        || ABBREVIATIONS.iter().any(is_word)
        || next.is_ascii_digit() && BEFORE_NUMBERS.iter().any(is_word)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn cut(text: &str) -> Vec<String> {
        let text = Vec::from_iter(text.chars());
        sentences(&text).into_iter().map(|it| text[it].iter().collect()).collect()
    }

    #[test]
    fn a_sentence_ends_at_its_stop_or_its_line() {
        assert_eq!(
            cut(" Pay 1.5 times.  \"Why?\" she said\n\nRent \n家賃。払う"),
            ["Pay 1.5 times.", "\"Why?\"", "she said", "Rent", "家賃。", "払う"]
        );
    }

    #[test]
    fn an_abbreviation_ends_nothing() {
        assert_eq!(
            cut("Mr. Hale (e.g. at No. 5) said no. So it's. 5 left."),
            ["Mr. Hale (e.g. at No. 5) said no.", "So it's.", "5 left."]
        );
    }
}
