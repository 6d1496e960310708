//! Part of a document's present text, cut into sentences.

use std::ops::Range;

use super::{
    reader::Reader,
    sentence::{CONTEXT_CHARS, ends_before_anything, is_open_ended},
};
use crate::{Char, Dossier, bits::stretches};

/// The length of a sentence, as a first guess at how much to read.
const USUAL_CHARS: u32 = 128;
/// After so many spans of hidden text, it is quicker to look the next position up.
const HIDDEN_SPANS: usize = 8;

pub(super) struct Excerpt {
    pub root: Char,
    /// The position of its first character.
    pub start: u32,
    pub chars: Vec<Char>,
    pub letters: Vec<char>,
    /// By index into the characters. The first and last may be cut short, and text before the first left out. There is always one, which
    /// is empty if the document is blank.
    pub sentences: Vec<Range<usize>>,
}

impl Excerpt {
    /// So many characters at the end of the sentence before decide whether a sentence begins where it
    /// does: a full stop, and two closing quotes.
    pub const MARGIN_CHARS: usize = 3;

    /// Where those characters of a sentence begin.
    pub fn margin(sentence: &Range<usize>) -> usize {
        sentence.end.saturating_sub(Self::MARGIN_CHARS).max(sentence.start)
    }

    pub fn whole(dossier: &Dossier, root: Char) -> Option<Self> {
        Self::around(dossier, root, &(0..dossier.length(root)), 0, &mut Reader::unlimited())
    }

    /// Enough to examine the sentences [at](Excerpt::at) some positions, and so many `neighbours` on
    /// each side of those; unless that means reading more than the reader has steps left for.
    pub fn around(
        dossier: &Dossier,
        root: Char,
        positions: &Range<u32>,
        neighbours: usize,
        reader: &mut Reader,
    ) -> Option<Self> {
        let (length, mut reach) = (dossier.length(root), USUAL_CHARS * (neighbours as u32 + 1));
        let start = positions.start.saturating_sub(reach);
        let end = positions.end.saturating_add(reach).min(length);
        let (chars, letters) = shown(dossier, root, start..end, reader)?;
        let mut excerpt = Self { root, start, chars, letters, sentences: Vec::new() };
        loop {
            excerpt.cut_into_sentences(dossier);
            let Range { start, end } = excerpt.extent();
            match excerpt.lacks(positions, neighbours, length) {
                [false, false] => return Some(excerpt),
                [true, _] => {
                    excerpt.start = start.saturating_sub(reach);
                    let (chars, letters) = shown(dossier, root, excerpt.start..start, reader)?;
                    excerpt.chars.splice(..0, chars);
                    excerpt.letters.splice(..0, letters);
                }
                [false, true] => {
                    let later = end..end.saturating_add(reach).min(length);
                    let (chars, letters) = shown(dossier, root, later, reader)?;
                    excerpt.chars.extend(chars);
                    excerpt.letters.extend(letters);
                }
            }
            reader.spend(excerpt.chars.len() / 2)?;
            reach = reach.max(excerpt.chars.len() as u32 / 2);
        }
    }

    /// Whether it holds the whole of the sentences at some positions, and of so many on each side.
    pub fn covers(&self, dossier: &Dossier, positions: &Range<u32>, neighbours: usize) -> bool {
        let Range { start, end } = self.extent();
        start <= positions.start
            && positions.end <= end
            && self.lacks(positions, neighbours, dossier.length(self.root)) == [false; 2]
    }

    /// Whether it lacks part of those sentences before its start, and whether after its end.
    fn lacks(&self, positions: &Range<u32>, neighbours: usize, length: u32) -> [bool; 2] {
        let wanted = self.at(positions);
        [
            self.start > 0 && wanted.start <= neighbours,
            self.extent().end < length && wanted.end + neighbours >= self.sentences.len(),
        ]
    }

    fn extent(&self) -> Range<u32> {
        self.start..self.start + self.chars.len() as u32
    }

    fn cut_into_sentences(&mut self, dossier: &Dossier) {
        self.sentences = dossier.sentences_of(&self.letters, |it| self.chars[it]);
        if self.start > 0 {
            // Whether a sentence ends so near the start may depend on what comes before that.
            let unsure = self.sentences.partition_point(|it| it.end < CONTEXT_CHARS);
            self.sentences.drain(..unsure);
        }
        if self.sentences.is_empty() {
            self.sentences.push(0..0);
        }
    }

    /// The sentences in whose [surroundings](Excerpt::surroundings) a change at these positions falls.
    pub fn at(&self, positions: &Range<u32>) -> Range<usize> {
        let [start, end] = [positions.start, positions.end].map(|it| (it - self.start) as usize);
        let begun_before = self.sentences.partition_point(|it| it.start < start);
        let ending_by = self.sentences.partition_point(|it| Self::margin(it) < end);
        begun_before.saturating_sub(1)..(ending_by + 1).min(self.sentences.len())
    }

    /// The first and last character on which it depends how some sentences read: from the end of the
    /// sentence before to the start of the next. There is none at either end of the document.
    pub fn surroundings(&self, sentences: &Range<usize>) -> [Option<Char>; 2] {
        let before =
            sentences.start.checked_sub(1).map(|index| Self::margin(&self.sentences[index]));
        let after = self.sentences.get(sentences.end).map(|next| next.start);
        [before, after].map(|index| Some(self.chars[index?]))
    }

    /// Whether a sentence would end where it does whatever letter the next began with.
    pub fn ends_firmly(&self, dossier: &Dossier, sentence: usize) -> bool {
        let (end, next) = (self.sentences[sentence].end, self.sentences.get(sentence + 1));
        next.is_some_and(|it| {
            ends_before_anything(&self.letters[..end], &self.letters[end..it.start])
                || self.is_parted_from_next(dossier, sentence)
        })
    }

    /// Whether a [clause](super::clauses) ends or begins between a sentence and the next.
    pub fn is_parted_from_next(&self, dossier: &Dossier, sentence: usize) -> bool {
        let (end, next) = (self.sentences[sentence].end, self.sentences.get(sentence + 1));
        let newline = next.and_then(|it| (end..it.start).find(|&it| self.letters[it] == '\n'));
        newline.is_some_and(|it| dossier.parts_clauses(&self.letters, |it| self.chars[it], it))
    }

    /// Whether a sentence ends with no stop, on the line before the next.
    pub fn may_run_on(&self, sentence: usize) -> bool {
        let (end, next) = (self.sentences[sentence].end, self.sentences.get(sentence + 1));
        let breaks = |next: &Range<usize>| {
            self.letters[end..next.start].iter().filter(|&&it| it == '\n').count()
        };
        next.is_some_and(|it| breaks(it) == 1) && is_open_ended(self.text(sentence))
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

/// The characters at some positions, and their letters.
fn shown(
    dossier: &Dossier,
    root: Char,
    positions: Range<u32>,
    reader: &mut Reader,
) -> Option<(Vec<Char>, Vec<char>)> {
    let (text, count) = (&dossier.text, positions.len());
    reader.spend(count * 3 / 2)?;
    let (mut chars, mut letters) = (Vec::with_capacity(count), Vec::with_capacity(count));
    while let Some(first) = (positions.start + chars.len() as u32..positions.end)
        .next()
        .and_then(|position| text.char_at(root, position))
    {
        let mut hidden = 0;
        for span in std::iter::once(first..first + 1).chain(text.following(first)) {
            reader.spend(3)?;
            let bits = text.shown().window(span.start, span.len() as u32);
            hidden = if bits == 0 { hidden + 1 } else { 0 };
            for Range { start, end } in stretches(bits, span.start) {
                let adjacent = start..end.min(start + (count - chars.len()) as u32);
                chars.extend(adjacent.clone());
                dossier.graph.chars(adjacent).for_each(|letter| letters.push(letter));
            }
            if chars.len() == count || hidden > HIDDEN_SPANS {
                break;
            }
        }
    }
    Some((chars, letters))
}
