//! What an import changes in a text: first the sentences that differ, then their lines, then the words.
//!
//! Whatever is left alone keeps its characters, and with them its authors, its comments and any
//! edit that a colleague is making there meanwhile.

use std::{hash::Hash, ops::Range};

use imara_diff::{Algorithm, Diff, InternedInput, Interner};
use tideline_core::Change;

use crate::steers_direction;

/// Comparing words takes more than linear time where little is in common, so a longer run of
/// changed lines is compared in about this many bytes at a time.
const COMPARED_BYTES: usize = 256 << 10;
/// The number of an item has no more letters than "viii".
const LABEL_LETTERS: usize = 4;

/// A stretch of the old text and the stretch of the new that takes its place, both in bytes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Hunk {
    pub old: Range<usize>,
    pub new: Range<usize>,
}

impl Hunk {
    fn size(&self) -> usize {
        self.old.len().max(self.new.len())
    }
}

/// The hunks that turn `old` into `new`, in order. None of them cuts a word or a figure.
pub(crate) fn hunks(old: &str, new: &str) -> Vec<Hunk> {
    let whole = Hunk { old: 0..old.len(), new: 0..new.len() };
    // Sentences come first, since the lines may have been wrapped anew, and two can then agree by chance.
    let passages = align(old, new, &whole, wrapped_sentences, letters_of).into_iter();
    let changed_lines = passages.flat_map(|it| align(old, new, &it, lines, if_worded));
    let parts = changed_lines.flat_map(|it| divide(old, new, &it));
    // Words alone would match a sentence that has moved with whichever took its place.
    let parts = parts.flat_map(|part| align(old, new, &part, sentences, if_sentence));
    // Words are matched before signs, and signs before spaces, or one that has only passed to the next
    // line could be typed again.
    let hunks_of = |part: Hunk| {
        let gaps = align(old, new, &part, words, if_worded).into_iter();
        let gaps = gaps.flat_map(|gap| cut_at_line_end(old, new, gap));
        let gaps = gaps.flat_map(|gap| align(old, new, &gap, words, if_visible));
        join_at_spaces(old, gaps.flat_map(|gap| compare(old, new, &gap, words)).collect())
    };
    parts.flat_map(hunks_of).collect()
}

/// The same by position, as they are signed.
pub(crate) fn changes_between(old: &str, new: &str) -> Vec<Change> {
    let length = |text: &str| text.chars().count() as u32;
    let (mut byte, mut at) = (0, 0);
    let change = |hunk: Hunk| {
        at += length(&old[byte..hunk.old.start]);
        byte = hunk.old.start;
        Change { at, delete: length(&old[hunk.old]), insert: new[hunk.new].into() }
    };
    hunks(old, new).into_iter().map(change).collect()
}

/// Cuts a hunk where the line in which it begins ends, if that has the same last sign on both sides. The line's
/// stop could otherwise be matched with that of a new line below, which would take whatever a colleague adds after it.
fn cut_at_line_end(old: &str, new: &str, hunk: Hunk) -> Vec<Hunk> {
    let rest_of_line = |text: &str, side: &Range<usize>| {
        let rest = text[side.clone()].lines().next()?;
        let sign =
            rest.chars().next_back().filter(|it| it.is_ascii_punctuation() || *it == '。')?;
        (side.start > 0 && !text[..side.start].ends_with('\n'))
            .then_some((sign, side.start + rest.len()))
    };
    match (rest_of_line(old, &hunk.old), rest_of_line(new, &hunk.new)) {
        (Some((old_sign, old_end)), Some((new_sign, new_end))) if old_sign == new_sign => vec![
            Hunk { old: hunk.old.start..old_end, new: hunk.new.start..new_end },
            Hunk { old: old_end..hunk.old.end, new: new_end..hunk.new.end },
        ],
        _ => vec![hunk],
    }
}

fn if_worded(token: &str) -> Option<&str> {
    token.contains(char::is_alphanumeric).then_some(token)
}

fn if_visible(token: &str) -> Option<&str> {
    (!token.trim().is_empty()).then_some(token)
}

/// Whether a token may be the number of an item, such as "12. " or "iv. ", which ends as a sentence does.
fn is_label(token: &str) -> bool {
    let word = token.strip_suffix([' ', '\t']).unwrap_or_default().trim_start();
    word.starts_with(char::is_alphanumeric)
        && word.bytes().all(|it| it.is_ascii_graphic())
        && word.matches(char::is_alphabetic).nth(LABEL_LETTERS).is_none()
}

/// Cuts a text after each character that `ends` a sentence, but keeps the number of an item with that item.
fn cut_after(text: &str, ends: impl FnMut(char) -> bool) -> Vec<&str> {
    let (tokens, mut rest) = (Vec::from_iter(text.split_inclusive(ends)), text);
    let joined = |tokens: &[&str]| {
        let sentence;
        (sentence, rest) = rest.split_at(tokens.iter().map(|it| it.len()).sum());
        sentence
    };
    tokens.split_inclusive(|it| !is_label(it)).map(joined).collect()
}

/// A sentence is matched without its number, since that passes to another item when a list is renumbered.
fn if_sentence(token: &str) -> Option<&str> {
    let label = token.find(". ").or_else(|| token.find(".\t")).map(|end| &token[..end + 2]);
    if_worded(&token[label.filter(|it| is_label(it)).map_or(0, str::len)..])
}

fn letters_of(token: &str) -> Option<String> {
    Some(if_sentence(token)?.matches(char::is_alphanumeric).collect())
}

/// The stretches of a hunk that differ, once it is cut at the tokens whose keys both its sides have. A token
/// with no key has no say in that: one blank line is like any other, and would pair the wrong paragraphs.
fn align<'a, K: Eq + Hash>(
    old: &'a str,
    new: &'a str,
    within: &Hunk,
    tokens: fn(&str) -> Vec<&str>,
    key: fn(&'a str) -> Option<K>,
) -> Vec<Hunk> {
    let keyed = |text: &'a str, side: &Range<usize>| -> (Vec<_>, Vec<_>) {
        let ends = offsets(side.start, &tokens(&text[side.clone()]));
        ends.windows(2).filter_map(|it| Some((it[0]..it[1], key(&text[it[0]..it[1]])?))).unzip()
    };
    let ((olds, old_keys), (news, new_keys)) = (keyed(old, &within.old), keyed(new, &within.new));
    let diff = diff_of(old_keys.iter(), new_keys.iter());
    let kept = (0..).zip(olds).filter(|it| !diff.is_removed(it.0)).map(|it| it.1);
    let shared = kept.zip((0..).zip(news).filter(|it| !diff.is_added(it.0)).map(|it| it.1));
    let end = (within.old.end..within.old.end, within.new.end..within.new.end);
    let mut done = (within.old.start, within.new.start);
    let parts = shared.chain([end]).flat_map(|(old, new)| {
        let start = std::mem::replace(&mut done, (old.end, new.end));
        [Hunk { old: start.0..old.start, new: start.1..new.start }, Hunk { old, new }]
    });
    parts.filter(|it| old[it.old.clone()] != new[it.new.clone()]).collect()
}

/// Gives `new` the marks of direction that `old` has in the words which they share, since an export leaves
/// those out. A text that has any mark is taken to have all that it should.
pub(crate) fn with_marks_of(old: &str, new: String) -> String {
    if new.contains(steers_direction) || !old.contains(steers_direction) {
        return new;
    }
    let bare = old.replace(steers_direction, "");
    let mut hunks = hunks(&bare, &new).into_iter().peekable();
    let (mut marked, mut copied, mut mark_bytes) = (String::new(), 0, 0);
    let mut passed = Hunk { old: 0..0, new: 0..0 };
    for (byte, mark) in old.match_indices(steers_direction) {
        let at = byte - mark_bytes;
        mark_bytes += mark.len();
        // A mark goes with the word that follows it, unless it ends one.
        let ends_word = bare[at..].chars().next().is_none_or(char::is_whitespace);
        let host = at.saturating_sub(usize::from(ends_word));
        while let Some(hunk) = hunks.next_if(|it| it.old.end <= host) {
            passed = hunk;
        }
        if hunks.peek().is_none_or(|it| !it.old.contains(&host)) {
            let place = passed.new.end + at - passed.old.end;
            marked.extend([&new[copied..place], mark]);
            copied = place;
        }
    }
    marked + &new[copied..]
}

/// The words that differ, however little lies between them.
pub(crate) fn changed_words(old: &str, new: &str) -> Vec<Hunk> {
    let parts = divide(old, new, &Hunk { old: 0..old.len(), new: 0..new.len() });
    parts.iter().flat_map(|part| compare(old, new, part, words)).collect()
}

/// The hunks within one, when both its sides are cut into tokens.
fn compare(old: &str, new: &str, within: &Hunk, tokens: fn(&str) -> Vec<&str>) -> Vec<Hunk> {
    let (old, new) = (tokens(&old[within.old.clone()]), tokens(&new[within.new.clone()]));
    let diff = diff_of(old.iter().copied(), new.iter().copied());
    let (old, new) = (offsets(within.old.start, &old), offsets(within.new.start, &new));
    let bytes = |offsets: &[usize], tokens: Range<u32>| {
        offsets[tokens.start as usize]..offsets[tokens.end as usize]
    };
    diff.hunks()
        .map(|it| Hunk { old: bytes(&old, it.before), new: bytes(&new, it.after) })
        .collect()
}

fn diff_of<T: Eq + Hash>(old: impl Iterator<Item = T>, new: impl Iterator<Item = T>) -> Diff {
    let mut input =
        InternedInput { before: Vec::new(), after: Vec::new(), interner: Interner::new(0) };
    input.update_before(old);
    input.update_after(new);
    let mut diff = Diff::compute(Algorithm::Myers, &input);
    diff.postprocess_no_heuristic(&input);
    diff
}

/// Where each token starts, and where the last ends.
fn offsets(start: usize, tokens: &[&str]) -> Vec<usize> {
    let mut offsets = vec![start];
    offsets.extend(tokens.iter().scan(start, |end, token| {
        *end += token.len();
        Some(*end)
    }));
    offsets
}

/// Cuts both sides of a long hunk into equal shares, at spaces.
fn divide(old: &str, new: &str, hunk: &Hunk) -> Vec<Hunk> {
    let shares = if hunk.old.is_empty() || hunk.new.is_empty() {
        1
    } else {
        hunk.size().div_ceil(COMPARED_BYTES)
    };
    let cut = |text: &str, side: &Range<usize>, nth: usize| {
        let near = side.start + side.len() * nth / shares;
        let mut rest = text.as_bytes()[near..side.end].iter();
        let space = rest.position(u8::is_ascii_whitespace).map_or(side.end, |it| near + it);
        if nth == 0 { side.start } else { space }
    };
    let share = |text, side, nth| cut(text, side, nth)..cut(text, side, nth + 1);
    let part = |nth| Hunk { old: share(old, &hunk.old, nth), new: share(new, &hunk.new, nth) };
    (0..shares).map(part).collect()
}

fn lines(text: &str) -> Vec<&str> {
    text.split_inclusive('\n').collect()
}

/// Cuts a text after each line, and after each space that follows a stop.
fn sentences(text: &str) -> Vec<&str> {
    let mut previous = ' ';
    let ends = |char: char| {
        let follows_stop = ".!?".contains(std::mem::replace(&mut previous, char));
        char == '\n' || char == ' ' && follows_stop
    };
    cut_after(text, ends)
}

/// Cuts a text after each sentence, wherever its lines end.
fn wrapped_sentences(text: &str) -> Vec<&str> {
    let mut previous = ' ';
    let ends = |char: char| {
        let before = std::mem::replace(&mut previous, char);
        char == '。' || ".!?".contains(before) && char.is_whitespace()
    };
    cut_after(text, ends)
}

/// Cuts a text into words, figures such as 1,200.50 or 12/03/2024, and single other characters.
pub(crate) fn words(text: &str) -> Vec<&str> {
    let (mut words, mut start) = (Vec::new(), 0);
    let mut chars = text.char_indices().peekable();
    let mut previous = ' ';
    while let Some((at, char)) = chars.next() {
        let next = chars.peek().map_or(' ', |&(_, next)| next);
        let is_in_figure = previous.is_numeric() && ".,:/-".contains(char) && next.is_numeric();
        let starts_figure_mark = char.is_numeric()
            && ".,:/-".contains(next)
            && text[at + char.len_utf8() + 1..].starts_with(char::is_numeric);
        let goes_on = is_in_figure || starts_figure_mark || (is_letter(char) && is_letter(next));
        if !goes_on {
            let end = at + char.len_utf8();
            words.push(&text[start..end]);
            start = end;
        }
        previous = char;
    }
    words
}

/// Whether a character is part of a word. Scripts of East Asia put no space between words, so each
/// of their characters stands alone.
fn is_letter(char: char) -> bool {
    char.is_alphanumeric() && !('\u{2e80}'..='\u{9fff}').contains(&char)
}

/// Joins hunks that have only a space between them, so that a rewritten passage is one change. No
/// word is ever taken into a hunk: its copy would undo a colleague's deletion of the original.
fn join_at_spaces(old: &str, hunks: Vec<Hunk>) -> Vec<Hunk> {
    let mut joined = Vec::<Hunk>::new();
    for mut hunk in hunks {
        if let Some(earlier) = joined.pop_if(|it| &old[it.old.end..hunk.old.start] == " ") {
            hunk.old.start = earlier.old.start;
            hunk.new.start = earlier.new.start;
        }
        joined.push(hunk);
    }
    joined
}

#[cfg(test)]
mod tests {
    use super::*;

    fn changes<'a>(old: &'a str, new: &'a str) -> Vec<(&'a str, &'a str)> {
        hunks(old, new).into_iter().map(|hunk| (&old[hunk.old], &new[hunk.new])).collect()
    }

    fn apply(old: &str, new: &str) -> String {
        let (mut result, mut done) = (String::new(), 0);
        for hunk in hunks(old, new) {
            result.extend([&old[done..hunk.old.start], &new[hunk.new]]);
            done = hunk.old.end;
        }
        result + &old[done..]
    }

    #[test]
    fn a_line_whose_last_word_changes_keeps_its_stop_from_a_new_line_below() {
        let changed = changes("File on Monday.\nEnd.", "File on Friday.\nCosts follow.\nEnd.");
        assert_eq!(changed, [("Monday", "Friday"), ("", "Costs follow.\n")]);
        let changed = changes("Pay the rent;", "Pay the fees;\nkeep the keys;");
        assert_eq!(changed, [("rent", "fees"), ("", "\nkeep the keys;")]);
    }

    #[test]
    fn only_the_words_that_differ_are_replaced() {
        let (old, new) = ("Day 1\nThe tide.\nEnd 1", "Day 2\nThe tide.\nEnd 2");
        assert_eq!(changes(old, new), [("1", "2"), ("1", "2")]);
        let (old, new) = ("Ben shall repair the roof for 400.", "Ben may repair the roof for 900.");
        assert_eq!(changes(old, new), [("shall", "may"), ("400", "900")]);
        assert_eq!(changes("租金是四百元。", "租金是九百元。"), [("四", "九")]);
    }

    #[test]
    fn a_short_word_between_two_changes_is_not_typed_again() {
        let (old, new) = ("He shall not terminate it.", "He should not determine it.");
        assert_eq!(changes(old, new), [("shall", "should"), ("terminate", "determine")]);
        assert_eq!(changes("Rent\tOwed", "Cost\tPaid"), [("Rent", "Cost"), ("Owed", "Paid")]);
    }

    #[test]
    fn a_word_that_passes_to_another_line_is_not_typed_again() {
        let (old, new) = ("He shall not\nend it.", "He shall\nnot end it.");
        assert_eq!(changes(old, new), [(" ", "\n"), ("\n", " ")]);
        assert_eq!(changes(new, old), [("\n", " "), (" ", "\n")]);
    }

    #[test]
    fn nor_is_one_that_passes_a_blank_line_or_the_sign_of_a_quotation() {
        for gap in ["\n\n", "\n> ", "\n> > ", "\n>\n> ", "\r\n\r\n"] {
            let texts = [format!("He shall not{gap}end it."), format!("He shall{gap}not end it.")];
            for (old, new) in [(&texts[0], &texts[1]), (&texts[1], &texts[0])] {
                let changes = changes(old, new);
                assert!(changes.iter().all(|it| !it.1.contains("not")), "{changes:?}");
            }
        }
    }

    #[test]
    fn no_word_is_typed_again_when_a_long_text_loses_a_paragraph_and_is_wrapped_anew() {
        let wrapped = |paragraphs: Range<usize>, width: usize| {
            String::from_iter(paragraphs.map(|nth| {
                let words = Vec::from_iter((0..20).map(|it| format!("w{nth}x{it}")));
                Vec::from_iter(words.chunks(width).map(|it| it.join(" "))).join("\n") + ".\n\n"
            }))
        };
        for count in [6, COMPARED_BYTES / 100] {
            let (old, new) = (wrapped(0..count, 7), wrapped(1..count, 9));
            assert!(changes(&old, &new).iter().all(|it| it.1.trim().is_empty()), "{count}");
        }
    }

    #[test]
    fn no_item_is_typed_again_when_a_list_is_renumbered() {
        let items = [
            "It begins in May",
            "It is furnished",
            "Keep no dogs",
            "Mend the roof",
            "Pay 400 a month",
        ];
        let labels = [
            ["1.", "2.", "3.", "4.", "5."],
            ["i.", "ii.", "iii.", "iv.", "v."],
            ["(a)", "(b)", "(c)", "(d)", "(e)"],
        ];
        for (labels, end) in labels.iter().flat_map(|it| [(it, ".\n"), (it, "\n"), (it, ". ")]) {
            let list = |items: &[&str]| {
                String::from_iter(
                    labels.iter().zip(items).map(|it| format!("{} {}{end}", it.0, it.1)),
                )
            };
            for (one, other) in [(1, 2), (0, 2), (2, 1), (2, 0)] {
                let (old, new) = (list(&items[one..]), list(&items[other..]));
                let changes = changes(&old, &new);
                let is_typed = |word| changes.iter().any(|it| it.1.contains(word));
                assert!(!["dogs", "roof", "400"].into_iter().any(is_typed), "{changes:?}");
            }
        }
    }

    #[test]
    fn an_item_that_is_renumbered_has_its_own_number_replaced() {
        let (old, new) = ("1. Keep no dogs.\n", "1. Pay now.\n2. Keep no dogs.\n");
        assert_eq!(changes(old, new), [("", "1. Pay now.\n"), ("1", "2")]);
    }

    #[test]
    fn a_figure_is_replaced_whole() {
        assert_eq!(changes("It cost 1,400.50.", "It cost 1,900.50."), [("1,400.50", "1,900.50")]);
        assert_eq!(changes("By 12/03/2024", "By 12/04/2024"), [("12/03/2024", "12/04/2024")]);
    }

    #[test]
    fn a_rewritten_sentence_is_not_shredded_at_its_spaces() {
        let (old, new) = ("Nobody saw any ship leave", "Three witnesses heard those engines");
        assert_eq!(changes(old, new), [(old, new)]);
    }

    #[test]
    fn the_hunks_of_any_two_texts_turn_one_into_the_other() {
        let pieces = ["", " ", "\n", "tide", "1", ",", "é", "🌊", "潮", ". ", "\r\n"];
        let text = |seed: usize, length: usize| {
            let mut random = blake3::Hasher::new().update(&seed.to_le_bytes()).finalize_xof();
            let mut choices = vec![0; length];
            random.fill(&mut choices);
            String::from_iter(choices.iter().map(|&it| pieces[usize::from(it) % pieces.len()]))
        };
        for seed in 0..2000 {
            let (old, new) = (text(seed, seed % 40), text(seed + 1, seed % 31));
            assert_eq!(apply(&old, &new), new, "from {old:?}");
            let (marked, bare) = (old.replace(',', "\u{200e}"), old.replace(',', ""));
            assert_eq!(with_marks_of(&marked, bare), marked);
            assert_eq!(with_marks_of(&marked, new.clone()).replace(steers_direction, ""), new);
        }
        let [old, new] = [(0, 200_000), (1, 3000)].map(|it| text(it.0, it.1).replace('\n', ""));
        assert!(old.len() > COMPARED_BYTES && apply(&old, &new) == new);
    }
}
