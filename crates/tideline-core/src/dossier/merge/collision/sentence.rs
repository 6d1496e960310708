//! Where sentences begin and end. All peers must cut a text alike, so this is part of the format,
//! and uses no table of Unicode properties that could change with the compiler.
//!
//! A sentence ends at a full stop, question mark or exclamation mark that has a space after it and
//! after any closing quotes or signs of footnotes, unless that is the stop of an abbreviation or an initial. It always
//! ends with a [recorded clause](super::clauses), and before one. It also ends at the end of any other line, unless the line may
//! be prose that was wrapped by hand, and does not end as an item of a list does: in ":", ";", "; and" or "; or". Where that is a
//! guess, the sentence goes on: a wrong join costs a needless mark, but a wrong cut hides one.

use std::ops::Range;

/// Whether a sentence ends depends on no more characters than this before its end.
pub(super) const CONTEXT_CHARS: usize = 40;

/// Words whose full stop never ends a sentence. So too a word with one inside it, such as "e.g.".
const TITLES: [&str; 27] = [
    "mr", "mrs", "ms", "messrs", "dr", "prof", "st", "mt", "hon", "rt", "rev", "cllr", "gov",
    "sen", "gen", "col", "capt", "lt", "sgt", "insp", "supt", "det", "v", "vs", "cf", "viz",
    "approx",
];
/// Words whose full stop ends no sentence if a number comes next.
const BEFORE_NUMBERS: [&str; 29] = [
    "no", "nos", "art", "cl", "s", "ss", "sec", "sch", "ch", "reg", "para", "p", "pp", "fig",
    "vol", "ref", "tel", "jan", "feb", "mar", "apr", "jun", "jul", "aug", "sep", "sept", "oct",
    "nov", "dec",
];
/// Words whose full stop ends no sentence if a small letter, a number or a bracket comes next.
const SHORT_FORMS: [&str; 22] = [
    "ltd", "inc", "co", "corp", "plc", "bros", "jr", "sr", "esq", "etc", "al", "ibid", "dept",
    "ave", "rd", "sq", "ft", "max", "min", "incl", "excl", "est",
];
/// Words after which a sentence goes on, even on the next line and with a capital letter.
const LEADING_WORDS: [&str; 22] = [
    "the", "a", "an", "of", "to", "in", "on", "at", "by", "for", "from", "with", "and", "or",
    "that", "than", "any", "such", "is", "be", "shall", "not",
];

/// Before a small letter, a longer word than this, stop included, is not taken for a short form.
const SHORT_FORM_CHARS: usize = 6;
/// A line with fewer words than this was not wrapped for being too long.
const WRAPPED_WORDS: usize = 5;

/// The character that refers to a footnote.
pub(super) const SIGN: char = '†';

/// The sentences of a text whose styles are not known, in order, without the space around them.
pub(in crate::dossier) fn sentences(text: &[char]) -> Vec<Range<usize>> {
    sentences_parted(text, |_| false)
}

/// The same, where one ends at each newline whose index `is_parting`. That is asked only if the letters leave it open.
pub(super) fn sentences_parted(
    text: &[char],
    is_parting: impl Fn(usize) -> bool,
) -> Vec<Range<usize>> {
    let (mut sentences, mut open) = (Vec::new(), None::<Range<usize>>);
    for (index, &letter) in text.iter().enumerate().filter(|it| !is_space(*it.1)) {
        let has_ended = |&mut Range { end, .. }: &mut Range<usize>| {
            ends_between(&text[end.saturating_sub(CONTEXT_CHARS)..end], &text[end..index], letter)
                || (end..index).any(|it| text[it] == '\n' && is_parting(it))
        };
        sentences.extend(open.take_if(has_ended));
        open.get_or_insert(index..index).end = index + 1;
    }
    sentences.extend(open);
    sentences
}

pub(super) fn is_space(letter: char) -> bool {
    matches!(letter, ' ' | '\t' | '\n' | '\r' | '\u{3000}')
}

/// Whether a sentence ends after some text and then some space, whatever comes next. A word that only
/// [may be a short form](may_be_short_form) is taken to end it, or else an edit to almost any sentence
/// would have to depend on whoever wrote the next.
pub(super) fn ends_before_anything(text: &[char], space: &[char]) -> bool {
    let text = &text[text.len().saturating_sub(CONTEXT_CHARS)..];
    ['a', 'A', '0', '"'].into_iter().all(|next| {
        ends_between(text, space, next) || !space.is_empty() && ends_in_stop(text, next)
    })
}

/// Whether the last sentence of a text would go on through some space, and into the `next` letter.
pub(super) fn runs_into(text: &[char], space: &[char], next: char) -> bool {
    let Some(last) = text.iter().rposition(|&it| !is_space(it)) else { return false };
    let (text, own_space) = text.split_at(last + 1);
    !ends_between(
        &text[text.len().saturating_sub(CONTEXT_CHARS)..],
        &[own_space, space].concat(),
        next,
    )
}

/// Whether the `next` letter begins another sentence, after some text and then some space.
fn ends_between(text: &[char], space: &[char], next: char) -> bool {
    if space.is_empty() {
        return matches!(text.last(), Some('。' | '！' | '？')) && !is_closing(next);
    }
    let has_stop = ends_in_stop(text, next);
    match space.iter().filter(|&&it| it == '\n').count() {
        0 => has_stop && !may_be_short_form(without_signs(text), next),
        1 => has_stop || ends_item(text) || !is_wrapped(text, next),
        _ => true,
    }
}

/// A text without the signs of footnotes at its end.
pub(super) fn without_signs(text: &[char]) -> &[char] {
    let signs = text.iter().rev().take(2).take_while(|&&it| it == SIGN).count();
    &text[..text.len() - signs]
}

/// Whether a line ends as the lead of a list does, or one of its items.
pub(super) fn ends_item(text: &[char]) -> bool {
    let text = without_signs(text);
    matches!(text, [.., ':' | ';'] | [.., ';', ' ', 'a', 'n', 'd'] | [.., ';', ' ', 'o', 'r'])
}

/// Whether two sentences of a text were read as one while neither styles nor signs parted them; and if
/// `joins_items`, while [`ends_item`] did not either.
pub(super) fn ran_on(text: &[char], [one, next]: [&Range<usize>; 2], joins_items: bool) -> bool {
    let before = &text[one.end.saturating_sub(CONTEXT_CHARS)..one.end];
    let before = Vec::from_iter(before.iter().map(|&it| if it == SIGN { '‡' } else { it }));
    let (space, letter) = (&text[one.end..next.start], text[next.start]);
    let is_item = space.iter().filter(|&&it| it == '\n').count() == 1 && ends_item(&before);
    !ends_between(&before, space, letter) || joins_items && is_item && is_wrapped(&before, letter)
}

/// Whether a text ends in a stop that is not known to be an abbreviation's, given the `next` letter.
fn ends_in_stop(text: &[char], next: char) -> bool {
    let text = without_signs(text);
    let closing = text.iter().rev().take(2).take_while(|&&it| is_closing(it)).count();
    match text[..text.len() - closing].split_last() {
        Some(('.', before)) => closing > 0 || !ends_in_abbreviation(before, next),
        Some(('!' | '?', _)) => closing == 0 || !next.is_ascii_lowercase(),
        Some((last, _)) => matches!(last, '。' | '！' | '？' | '؟' | '।'),
        None => false,
    }
}

/// Whether a full stop may be that of a short form which is in no list, as in "subs. (2)".
fn may_be_short_form(text: &[char], next: char) -> bool {
    matches!(text, [.., one, other, '.'] if one.is_ascii_alphabetic() && other.is_ascii_alphabetic())
        && (matches!(next, '0'..='9' | '(')
            || next.is_ascii_lowercase() && last_word(text).len() <= SHORT_FORM_CHARS)
}

/// Whether a text ends in none of the signs that close a sentence or an item of a list.
pub(super) fn is_open_ended(text: &[char]) -> bool {
    !ends_in_stop(text, 'A') && !ends_item(text) && text.last().is_some_and(|&it| it != '|')
}

/// Whether a line is long enough to have been wrapped, and breaks off in what may be mid-sentence. By
/// itself, such a line cannot be told from a long heading or item of a [list](super::list).
fn breaks_off(line: &[char]) -> bool {
    let words = line.split(|&it| it == ' ').filter(|word| !word.is_empty());
    is_open_ended(line)
        && !line.contains(&'\t')
        && (is_prose(line) || words.count() >= WRAPPED_WORDS)
}

/// Whether a line is long, or has an earlier sentence on it than a number such as "12.". Any such
/// sentence will do, so that editing one cannot recut the next.
fn is_prose(line: &[char]) -> bool {
    let number = line.iter().take_while(|it| it.is_ascii_digit() || **it == '.').count();
    line.len() == CONTEXT_CHARS
        || line[number..].windows(2).any(|pair| may_end_sentence(pair[0]) && is_space(pair[1]))
}

/// Whether a line that ends with this text, and with no stop, goes on in the next.
fn is_wrapped(text: &[char], next: char) -> bool {
    let line = text.rsplit(|&it| it == '\n').next().unwrap_or_default();
    let is_prose = is_prose(line) || line.iter().any(char::is_ascii_uppercase);
    let begins_item = matches!(next, '-' | '*' | '#' | '>' | '|' | '•');
    !begins_item
        && (line.ends_with(&[',']) && !next.is_ascii_uppercase()
            || is_leading_word(last_word(line))
            || breaks_off(line)
            || is_prose && (next.is_ascii_lowercase() || line.ends_with(&['.'])))
}

pub(super) fn is_leading_word(word: &[char]) -> bool {
    LEADING_WORDS.iter().any(|listed| word.iter().copied().eq(listed.chars()))
}

fn may_end_sentence(letter: char) -> bool {
    matches!(letter, '.' | '!' | '?') || is_closing(letter)
}

fn is_closing(letter: char) -> bool {
    matches!(letter, '"' | '\'' | ')' | ']' | '*' | '_' | '”' | '’' | '»' | '」' | '』' | '）')
}

fn ends_in_abbreviation(text: &[char], next: char) -> bool {
    let word = last_word(text);
    let is_in = |list: &[&str]| {
        list.iter().any(|listed| word.iter().map(char::to_ascii_lowercase).eq(listed.chars()))
    };
    match word {
        [.., one, '.', other] if one.is_ascii_alphabetic() && other.is_ascii_alphabetic() => true,
        // The word before tells "paid J. Hale" from "Schedule A. Rent is due".
        [initial] if initial.is_ascii_uppercase() => {
            let before = last_word(text[..text.len() - 1].strip_suffix(&[' ']).unwrap_or_default());
            !before.first().is_some_and(char::is_ascii_uppercase)
                || before.last().is_some_and(|&it| may_end_sentence(it))
        }
        _ => {
            is_in(&TITLES)
                || next.is_ascii_digit() && is_in(&BEFORE_NUMBERS)
                || matches!(next, 'a'..='z' | '0'..='9' | '(') && is_in(&SHORT_FORMS)
        }
    }
}

fn last_word(text: &[char]) -> &[char] {
    text.rsplit(|&it| is_space(it) || it == '(').next().unwrap_or_default()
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
            ["Pay 1.5 times.", "\"Why?\" she said", "Rent", "家賃。", "払う"]
        );
    }

    #[test]
    fn a_line_ends_no_sentence_if_it_was_wrapped_by_hand() {
        let wrapped = ["It shall\n  repair the\nLandlord's roof,\n400 times.", "Ask Mr.\nHale."];
        assert_eq!(cut(&wrapped.join("\n")), wrapped);
        let lines = ["Terms", "Rent 400", "Buy milk and", "- line 1", "line 2"];
        assert_eq!(cut(&lines.join("\n")), lines);
    }

    #[test]
    fn each_item_of_a_list_is_a_sentence() {
        let items =
            ["The Tenant shall pay:", "a charge of £3,200;", "the rates; or", "a fee; and", "tax."];
        assert_eq!(cut(&items.join("\n")), items);
    }

    #[test]
    fn the_sign_of_a_footnote_hides_no_end_and_makes_none() {
        let all = ["Pay rent.†", "He said \"no.\"†", "Ask Mr.† Hale† now.††", "It is due."];
        assert_eq!([" ", "\n"].map(|it| cut(&all.join(it))), [all; 2]);
        assert_eq!(cut("a charge of £3,200;†\nthe rates.").len(), 2);
    }

    #[test]
    fn an_initial_or_a_short_form_ends_nothing() {
        let all =
            ["We paid J. R. Hale Ltd. on Jan. 5.", "See Schedule A.", "Ask Hale Ltd.", "Now."];
        assert_eq!(cut(&all.join(" ")), all);
    }

    #[test]
    fn a_sentence_is_cut_alike_whatever_the_one_before_says() {
        for next in ["5\nis due.", "J. Hale paid."] {
            let last = |before| cut(&format!("{before}{next}")).pop();
            assert_eq!(last("Pay Now! "), last("pay now! "));
        }
        assert_eq!(cut("Terms\nJ. Hale paid."), ["Terms", "J. Hale paid."]);
    }

    #[test]
    fn a_line_runs_on_however_many_words_the_sentence_before_it_has() {
        for before in ["Pay! ", "Pay it all now! "] {
            assert_eq!(cut(&format!("{before}Ask\nHale.")).pop().as_deref(), Some("Ask\nHale."));
        }
        assert_eq!(cut("1. Rent\n2. Keys"), ["1.", "Rent", "2.", "Keys"]);
    }

    #[test]
    fn an_abbreviation_ends_nothing() {
        assert_eq!(
            cut("Mr. Hale (e.g. at No. 5) said no. So it's. 5 left."),
            ["Mr. Hale (e.g. at No. 5) said no.", "So it's.", "5 left."]
        );
    }
}
