//! Two texts in cells, and which of those some changes keep, reword, or pass words between.
//!
//! A cell is a sentence, or a line that is less than one. Blank lines are in none.

use std::{
    collections::{BTreeSet, HashMap},
    iter,
    ops::Range,
};

use tideline_core::Change;

use crate::content::diff::{self, CLOSERS, COLONS};

/// A line with fewer words, and no stop, says little by itself: it is a heading, a label or an answer.
const TELLING_WORDS: usize = 5;
/// If more changed cells than this read the same, as the answers of a form may, none is tied to another.
const ALIKE_TIED: usize = 4;

pub(super) const OLD: usize = 0;
pub(super) const NEW: usize = 1;

pub(super) struct Cell<'a> {
    /// Its positions, without the space around it.
    pub positions: Range<u32>,
    pub text: &'a str,
    /// Its words and figures, without the number of its item.
    pub words: Vec<&'a str>,
    /// Those that are deleted or inserted, each with its position.
    pub changed: Vec<(&'a str, u32)>,
    /// The cells of the other text that keep some of its words, or that one which takes its place.
    pub counterparts: BTreeSet<usize>,
    /// Whether no other cell of its text has its words.
    pub is_unique: bool,
    /// Whether some of its words may have come from another place, or gone to one.
    pub may_have_moved: bool,
    /// Whether it ends in a colon or a question mark.
    pub asks: bool,
    /// See [`TELLING_WORDS`].
    pub is_short: bool,
}

/// The cells of an old text and a new one.
pub(super) struct Cells<'a> {
    pub sides: [Vec<Cell<'a>>; 2],
    /// The old and the new cells of each change that may have moved words.
    pub ties: Vec<[Vec<usize>; 2]>,
}

impl<'a> Cells<'a> {
    pub fn of(texts: [&'a str; 2], changes: &[Change]) -> Self {
        let stretches = stretches(changes);
        let sides = [OLD, NEW].map(|side| {
            cells(texts[side], &Vec::from_iter(stretches.iter().map(|it| it[side].clone())))
        });
        let mut cells = Self { sides, ties: Vec::new() };
        cells.pair(texts[OLD], &stretches);
        cells.tie();
        cells
    }

    /// The indexes of the cells that have any of some positions.
    pub fn within(&self, side: usize, positions: &Range<u32>) -> Range<usize> {
        let cells = &self.sides[side];
        let start = cells.partition_point(|it| it.positions.end <= positions.start);
        let end = cells.partition_point(|it| it.positions.start < positions.end);
        start..if positions.is_empty() { start } else { end.max(start) }
    }

    /// Whether a tie is one sentence that is cut and pasted whole, and that its letters tell from any other.
    pub fn is_plain_move(&self, [olds, news]: &[Vec<usize>; 2]) -> bool {
        let (&[old], &[new]) = (&olds[..], &news[..]) else { return false };
        let [old, new] = [&self.sides[OLD][old], &self.sides[NEW][new]];
        let is_whole = |it: &Cell| {
            it.is_unique && it.words.len() >= TELLING_WORDS && it.changed.len() == it.words.len()
        };
        old.text == new.text && is_whole(old) && is_whole(new)
    }

    fn pair(&mut self, old: &str, stretches: &[[Range<u32>; 2]]) {
        let (mut pairs, mut stretches_left) = (Vec::new(), stretches.iter().peekable());
        let mut passed = [0, 0];
        for (at, _) in (0..).zip(old.chars()).filter(|it| it.1.is_alphanumeric()) {
            while let Some([old, new]) = stretches_left.next_if(|it| it[OLD].end <= at) {
                passed = [old.end, new.end];
            }
            if stretches_left.peek().is_none_or(|it| at < it[OLD].start) {
                let to = passed[NEW] + at - passed[OLD];
                let pair =
                    self.within(OLD, &(at..at + 1)).zip(self.within(NEW, &(to..to + 1))).next();
                pairs.extend(pair.filter(|it| pairs.last() != Some(it)));
            }
        }
        pairs.into_iter().for_each(|it| self.link(it));
        for stretch in stretches {
            let [old, new] = [OLD, NEW].map(|side| {
                let is_loose = |&it: &usize| self.sides[side][it].counterparts.is_empty();
                Vec::from_iter(self.within(side, &stretch[side]).filter(is_loose))
            });
            if let ([old], [new]) = (&old[..], &new[..]) {
                self.link((*old, *new));
            }
        }
    }

    fn link(&mut self, (old, new): (usize, usize)) {
        self.sides[OLD][old].counterparts.insert(new);
        self.sides[NEW][new].counterparts.insert(old);
    }

    /// Changed cells are one change if they read the same, or if a word that each text has once is deleted from
    /// one and inserted in the other. So is a cell in which any word is both deleted and inserted.
    fn tie(&mut self) {
        let mut uses = HashMap::<&str, [usize; 2]>::new();
        let (mut by_word, mut by_text) = (HashMap::new(), HashMap::new());
        for (side, cells) in self.sides.iter().enumerate() {
            for (index, cell) in cells.iter().enumerate() {
                cell.words.iter().for_each(|&it| uses.entry(it).or_default()[side] += 1);
                for &(word, _) in &cell.changed {
                    by_word.entry(word).or_insert([None; 2])[side] = Some(index);
                }
                if !cell.changed.is_empty() {
                    let alike: &mut [Vec<usize>; 2] = by_text.entry(&cell.words).or_default();
                    alike[side].push(index);
                }
            }
        }
        let sole = by_word.into_iter().filter(|it| uses[it.0] == [1, 1]);
        let mut pairs = Vec::from_iter(sole.filter_map(|(_, [old, new])| old.zip(new)));
        let mut loose = Vec::new();
        for [olds, news] in by_text.into_values().filter(|it| it.iter().all(|it| !it.is_empty())) {
            if olds.len() + news.len() <= ALIKE_TIED {
                pairs.extend(olds.iter().flat_map(|&old| news.iter().map(move |&new| (old, new))));
            } else {
                loose.extend(olds.into_iter().map(|it| (OLD, it)));
                loose.extend(news.into_iter().map(|it| (NEW, it)));
            }
        }
        for (old, cell) in self.sides[OLD].iter().enumerate().filter(|it| !it.1.changed.is_empty())
        {
            let deleted = BTreeSet::from_iter(cell.changed.iter().map(|it| it.0));
            let has_one = |&&new: &&usize| {
                self.sides[NEW][new].changed.iter().any(|it| deleted.contains(it.0))
            };
            pairs.extend(cell.counterparts.iter().filter(has_one).map(|&new| (old, new)));
        }
        let tied = pairs.iter().flat_map(|&(old, new)| [(OLD, old), (NEW, new)]);
        for (side, index) in tied.chain(loose) {
            self.sides[side][index].may_have_moved = true;
        }
        self.ties = self.groups(&pairs);
    }

    /// The cells that are joined by some pairs, or by being the counterparts of those.
    fn groups(&self, pairs: &[(usize, usize)]) -> Vec<[Vec<usize>; 2]> {
        let mut partners = HashMap::<(usize, usize), Vec<usize>>::new();
        for &(old, new) in pairs {
            partners.entry((OLD, old)).or_default().push(new);
            partners.entry((NEW, new)).or_default().push(old);
        }
        let mut is_grouped = self.sides.each_ref().map(|it| vec![false; it.len()]);
        let mut groups = Vec::new();
        for first in BTreeSet::from_iter(pairs.iter().map(|it| it.0)) {
            let (mut group, mut queue) = ([Vec::new(), Vec::new()], vec![(OLD, first)]);
            while let Some((side, index)) = queue.pop() {
                if !std::mem::replace(&mut is_grouped[side][index], true) {
                    group[side].push(index);
                    let others = partners.get(&(side, index)).into_iter().flatten();
                    let others = others.chain(&self.sides[side][index].counterparts);
                    queue.extend(others.map(|&it| (1 - side, it)));
                }
            }
            group.iter_mut().for_each(|it| it.sort_unstable());
            groups.extend((!group[OLD].is_empty()).then_some(group));
        }
        groups
    }
}

/// The positions of what each change deletes, and of what it inserts.
pub(super) fn stretches(changes: &[Change]) -> Vec<[Range<u32>; 2]> {
    let mut passed = [0, 0];
    let both = |Change { at, delete, insert }: &Change| {
        let start = passed[NEW] + at - passed[OLD];
        passed = [at + delete, start + length(insert)];
        [*at..passed[OLD], start..passed[NEW]]
    };
    changes.iter().map(both).collect()
}

/// The cells of a text, of which some stretches are `changed`.
fn cells<'a>(text: &'a str, changed: &[Range<u32>]) -> Vec<Cell<'a>> {
    let is_changed = |word: Range<u32>| {
        let later = &changed[changed.partition_point(|it| it.end <= word.start)..];
        later.iter().take_while(|it| it.start < word.end).any(|it| !it.is_empty())
    };
    let (mut cells, mut end) = (Vec::new(), 0);
    for token in diff::sentences(text) {
        end += length(token);
        let Some(body) = diff::if_sentence(token).map(without_bracketed_number) else { continue };
        let (mut at, mut words, mut changed) = (end - length(body), Vec::new(), Vec::new());
        for word in diff::words(body) {
            if word.contains(char::is_alphanumeric) {
                words.push(word);
                changed.extend(is_changed(at..at + length(word)).then_some((word, at)));
            }
            at += length(word);
        }
        let bare = body.trim_end().trim_end_matches(|it| CLOSERS.contains(it) || it == '*');
        let asks = bare.ends_with(COLONS) || bare.ends_with(['?', '？']);
        let is_finished =
            bare.ends_with(['.', '!', '。']) || bare.contains([';', '\t']) || bare.contains(": ");
        let start = end - length(token.trim_start());
        cells.push(Cell {
            positions: start..start + length(token.trim()),
            is_short: !asks && !is_finished && words.len() < TELLING_WORDS,
            text: token.trim(),
            asks,
            words,
            changed,
            counterparts: BTreeSet::new(),
            is_unique: false,
            may_have_moved: false,
        });
    }
    let mut counts = HashMap::<&[&str], usize>::new();
    cells.iter().for_each(|it| *counts.entry(&it.words).or_default() += 1);
    let unique = Vec::from_iter(cells.iter().map(|it| counts[&it.words[..]] == 1));
    iter::zip(&mut cells, unique).for_each(|(cell, is_unique)| cell.is_unique = is_unique);
    cells
}

/// An item without a number such as "(b)" or "iv)", which passes to another when a list is renumbered.
fn without_bracketed_number(item: &str) -> &str {
    let Some((number, rest)) = item.trim_start().split_once(')') else { return item };
    let number = number.strip_prefix('(').unwrap_or(number);
    let is_number =
        number.len() <= "viii".len() && number.chars().all(|it| it.is_ascii_alphanumeric());
    if is_number && rest.contains(char::is_alphanumeric) { rest } else { item }
}

fn length(text: &str) -> u32 {
    text.chars().count() as u32
}
