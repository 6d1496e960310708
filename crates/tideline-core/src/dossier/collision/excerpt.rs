//! Part of a document's present text, cut into sentences.

use std::ops::Range;

use super::sentence::{is_space, sentences};
use crate::{Char, Dossier};

/// The length of a sentence, as a first guess at how much to read.
const USUAL_CHARS: u32 = 128;

pub(super) struct Excerpt {
    pub root: Char,
    /// The position of its first character.
    pub start: u32,
    pub chars: Vec<Char>,
    pub letters: Vec<char>,
    /// By index into the characters. The first and last may be cut short. There is always one, which
    /// is empty if the document is blank.
    pub sentences: Vec<Range<usize>>,
}

impl Excerpt {
    /// So many characters at the end of the sentence before decide whether a sentence begins where it
    /// does: a full stop, and two closing quotes.
    pub const MARGIN_CHARS: usize = 3;

    pub fn whole(dossier: &Dossier, root: Char) -> Self {
        Self::of(dossier, root, 0..dossier.length(root))
    }

    /// Enough to examine the sentences [at](Excerpt::at) some positions, and so many `neighbours` on
    /// each side of those; unless that means reading more than is left in the `budget`.
    pub fn around(
        dossier: &Dossier,
        root: Char,
        positions: &Range<u32>,
        neighbours: usize,
        budget: &mut usize,
    ) -> Option<Self> {
        let length = dossier.length(root);
        let mut reach = USUAL_CHARS * (neighbours as u32 + 1);
        loop {
            let window = positions.start.saturating_sub(reach)
                ..positions.end.saturating_add(reach).min(length);
            *budget = budget.checked_sub(window.len())?;
            let excerpt = Self::of(dossier, root, window.clone());
            let wanted = excerpt.at(positions);
            if (window.start == 0 || wanted.start > neighbours)
                && (window.end == length || wanted.end + neighbours < excerpt.sentences.len())
            {
                return Some(excerpt);
            }
            reach = reach.saturating_mul(2);
        }
    }

    fn of(dossier: &Dossier, root: Char, positions: Range<u32>) -> Self {
        let (mut chars, mut letters) = (Vec::new(), Vec::new());
        for adjacent in dossier.text.chars_at(root, positions.clone()) {
            chars.extend(adjacent.clone());
            letters.extend(dossier.graph.chars(adjacent));
        }
        // The end of a word might be taken for an abbreviation, or the end of one for a word.
        let cut_word = letters.iter().take_while(|&&it| !is_space(it) && it.is_ascii()).count();
        let skipped = if positions.start > 0 { cut_word } else { 0 };
        let shift = |it: Range<usize>| it.start + skipped..it.end + skipped;
        let mut sentences = Vec::from_iter(sentences(&letters[skipped..]).into_iter().map(shift));
        if sentences.is_empty() {
            sentences.push(0..0);
        }
        Self { root, start: positions.start, chars, letters, sentences }
    }

    /// The sentences in whose [surroundings](Excerpt::surroundings) a change at these positions falls.
    pub fn at(&self, positions: &Range<u32>) -> Range<usize> {
        let [start, end] = [positions.start, positions.end].map(|it| (it - self.start) as usize);
        let begun_before = self.sentences.partition_point(|it| it.start < start);
        let ending_by = self.sentences.partition_point(|it| margin(it) < end);
        begun_before.saturating_sub(1)..(ending_by + 1).min(self.sentences.len())
    }

    /// The first and last character on which it depends how some sentences read: from the end of the
    /// sentence before to the start of the next. There is none at either end of the document.
    pub fn surroundings(&self, sentences: &Range<usize>) -> [Option<Char>; 2] {
        let before = sentences.start.checked_sub(1).map(|index| margin(&self.sentences[index]));
        let after = self.sentences.get(sentences.end).map(|next| next.start);
        [before, after].map(|index| Some(self.chars[index?]))
    }

    /// The positions of a sentence in its document.
    pub fn positions(&self, sentence: usize) -> Range<u32> {
        let Range { start, end } = self.sentences[sentence];
        self.start + start as u32..self.start + end as u32
    }

    pub fn text(&self, sentence: usize) -> &[char] {
        &self.letters[self.sentences[sentence].clone()]
    }
}

fn margin(sentence: &Range<usize>) -> usize {
    sentence.end.saturating_sub(Excerpt::MARGIN_CHARS).max(sentence.start)
}
