//! Cutting a text into paragraphs, lines, sentences and words, and the keys by which those are matched.

/// The number of an item has no more letters than "viii".
const LABEL_LETTERS: usize = 4;
/// What may follow the stop that ends a sentence. The dagger stands for a footnote.
pub(crate) const CLOSERS: &str = "†\"'”’»)]";
/// What ends a label.
pub(crate) const COLONS: [char; 2] = [':', '：'];

pub(super) fn if_worded(token: &str) -> Option<&str> {
    token.contains(char::is_alphanumeric).then_some(token)
}

pub(super) fn if_visible(token: &str) -> Option<&str> {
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
    joined(text, Vec::from_iter(text.split_inclusive(ends)).split_inclusive(|it| !is_label(it)))
}

/// A text in larger tokens, given its smaller ones in groups.
fn joined<'a, 'b>(mut text: &'a str, groups: impl Iterator<Item = &'b [&'b str]>) -> Vec<&'a str> {
    let join = |group: &[&str]| {
        let token;
        (token, text) = text.split_at(group.iter().map(|it| it.len()).sum());
        token
    };
    groups.map(join).collect()
}

/// A sentence is matched without its number, since that passes to another item when a list is renumbered.
pub(crate) fn if_sentence(token: &str) -> Option<&str> {
    let label = token.find(". ").or_else(|| token.find(".\t")).map(|end| &token[..end + 2]);
    if_worded(&token[label.filter(|it| is_label(it)).map_or(0, str::len)..])
}

pub(super) fn letters_of(token: &str) -> Option<String> {
    Some(if_sentence(token)?.matches(char::is_alphanumeric).collect())
}

pub(super) fn lines(text: &str) -> Vec<&str> {
    text.split_inclusive('\n').collect()
}

/// Cuts a text after each run of blank lines.
pub(super) fn paragraphs(text: &str) -> Vec<&str> {
    joined(
        text,
        lines(text).chunk_by(|one, next| if_visible(one).is_some() || if_visible(next).is_none()),
    )
}

/// Cuts a text into lines, but not within a sentence that goes on in small letters and comes to a stop.
pub(super) fn unwrapped_lines(text: &str) -> Vec<&str> {
    let goes_on = |one: &&str, next: &&str| {
        one.trim_end().ends_with(|it| !".!?;:".contains(it))
            && !["; and", "; or"].iter().any(|it| one.trim_end().ends_with(it))
            && next.trim_start_matches([' ', '>']).starts_with(char::is_lowercase)
    };
    let has_stop =
        |line: &str| line.split_whitespace().any(|it| it.ends_with(['.', '!', '?', ';']));
    let lines = lines(text);
    let runs = lines.chunk_by(goes_on);
    joined(
        text,
        runs.flat_map(|it| it.chunks(if has_stop(it[it.len() - 1]) { it.len() } else { 1 })),
    )
}

/// Cuts each of the [`unwrapped_lines`] into sentences.
pub(super) fn unwrapped_sentences(text: &str) -> Vec<&str> {
    let mut follows_stop = false;
    let mut ends = |char: char| {
        let ends = char == '。' || follows_stop && char.is_whitespace();
        follows_stop = ".!?".contains(char) || follows_stop && CLOSERS.contains(char);
        ends
    };
    unwrapped_lines(text).into_iter().flat_map(|it| cut_after(it, &mut ends)).collect()
}

pub(super) fn count_sentences(text: &str) -> usize {
    unwrapped_sentences(text).into_iter().filter_map(if_worded).count()
}

pub(super) fn has_several_words(text: &str) -> bool {
    text.trim_matches(|it: char| !it.is_alphanumeric()).chars().skip(1).any(|it| !is_letter(it))
}

/// Cuts a text after each line, and after each space that follows a stop.
pub(crate) fn sentences(text: &str) -> Vec<&str> {
    let mut previous = ' ';
    let ends = |char: char| {
        let follows_stop = ".!?".contains(std::mem::replace(&mut previous, char));
        char == '\n' || char == ' ' && follows_stop
    };
    cut_after(text, ends)
}

/// Cuts a text after each sentence, wherever its lines end.
pub(super) fn wrapped_sentences(text: &str) -> Vec<&str> {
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
