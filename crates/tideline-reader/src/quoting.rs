//! A quotation is plain text, and must still say what its file does: 400 struck out for 900 is not 400900.

use unicode_normalization::{UnicodeNormalization, char::is_combining_mark};

/// It strikes through the letter before it, and a search passes over it as over an accent.
pub const STROKE: char = '\u{336}';
/// It underlines the letter before it, which a tracked change has inserted.
pub const UNDERLINE: char = '\u{332}';
/// What parts two paragraphs.
pub const BREAK: &str = "\n\n";

const LEVEL: &str = "0123456789+-−–=()";

/// Raised and lowered digits have characters of their own, without which 10² would read as 102.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Script {
    Raised,
    Lowered,
}

impl Script {
    fn shift(self, char: char) -> char {
        let shifted = match self {
            Self::Raised => "⁰¹²³⁴⁵⁶⁷⁸⁹⁺⁻⁻⁻⁼⁽⁾",
            Self::Lowered => "₀₁₂₃₄₅₆₇₈₉₊₋₋₋₌₍₎",
        };
        LEVEL.chars().zip(shifted.chars()).find(|it| it.0 == char).map_or(char, |it| it.1)
    }
}

pub fn quoted(text: &str, script: Option<Script>, is_struck: bool) -> String {
    let words: String = text.chars().map(|char| script.map_or(char, |it| it.shift(char))).collect();
    if is_struck { lined(&words, STROKE) } else { words }
}

/// Words that someone has only proposed must not read as if they were agreed.
pub fn tracked(words: String, is_inserted: bool) -> String {
    if is_inserted { lined(&words, UNDERLINE) } else { words }
}

fn lined(text: &str, line: char) -> String {
    let (mut words, mut chars) = (String::with_capacity(text.len()), text.chars().peekable());
    while let Some(char) = chars.next() {
        words.push(char);
        if !char.is_whitespace() && !chars.peek().is_some_and(|&it| is_combining_mark(it)) {
            words.push(line);
        }
    }
    words
}

/// The same without ligatures and other forms of typesetting. Fractions and what is raised or lowered stay,
/// since their plain forms would read as another figure.
pub fn plain(text: &str) -> String {
    let stays = |it: char| {
        matches!(it, '\u{2070}'..='\u{209f}')
            || it.is_numeric() && !matches!(it, '０'..='９' | '\u{1d7ce}'..='\u{1d7ff}')
    };
    let mut words = String::with_capacity(text.len());
    for piece in text.split_inclusive(stays) {
        let level = piece.trim_end_matches(stays);
        words.extend(level.nfkc().chain(piece[level.len()..].chars()));
    }
    words
}

/// The stretches between blank lines.
pub fn paragraphs_of(text: &str) -> Vec<String> {
    // Old Macs end their lines with a bare carriage return.
    let ending = if text.contains('\n') { '\n' } else { '\r' };
    let (mut paragraphs, mut lines) = (Vec::new(), Vec::new());
    for line in text.split(ending).chain([""]) {
        if !line.trim_matches([' ', '\t', '\r']).is_empty() {
            lines.push(line);
        } else if !lines.is_empty() {
            paragraphs.push(std::mem::take(&mut lines).join("\n"));
        }
    }
    paragraphs.retain(|it| !it.trim().is_empty());
    paragraphs
}

/// The words that a reader does not see. They are found too, but apart from the sentence that they are in.
#[derive(Default)]
pub struct Hidden(String);

impl Hidden {
    /// Takes the next words of a text, and gives them back if they are shown.
    pub fn sift(&mut self, words: String, is_hidden: bool) -> String {
        if is_hidden {
            self.0 += &words;
            return String::new();
        }
        if !self.0.is_empty() && !self.0.ends_with(BREAK) {
            self.0 += if words.trim().is_empty() { &words } else { BREAK };
        }
        words
    }

    pub fn paragraphs(&self) -> impl Iterator<Item = String> {
        paragraphs_of(&self.0).into_iter().map(|it| format!("[hidden] {}", it.trim()))
    }
}
