//! Whether anyone who changed a sentence saw it as it reads now.

use std::{cmp::Reverse, ops::Range};

use super::{
    change::{Cells, overlap},
    excerpt::Excerpt,
    reader::Reader,
    stretch::{Contribution, Sight, Stretch},
};
use crate::{Char, Dossier, Edit, Fingerprint, Key, Op, graph::Effect, limits};

/// One sentence within a stretch that holds at least its surroundings.
pub(super) struct Inquiry<'a> {
    pub stretch: &'a Stretch<'a>,
    pub text: &'a [char],
    /// From its first character to its last.
    pub cells: Cells,
    /// Those and the gaps on either side, in which whole sentences may have been deleted.
    pub with_gaps: Cells,
    /// See [`Excerpt::surroundings`]. Whoever changes these has recorded what they saw of them.
    pub surroundings: Cells,
    /// What each branch has done to its surroundings.
    pub contributions: Vec<Contribution>,
    /// The cells whose marks are this sentence's, and not a neighbour's.
    own: Cells,
}

/// The last change to a sentence on one path of one author's log.
struct Tip<'a> {
    author: Key,
    slot: usize,
    seq: u32,
    sight: Sight<'a>,
}

impl Excerpt {
    /// A sentence's surroundings, which are enough to tell whether it is [plain](Inquiry::is_plain).
    pub fn narrow<'a>(
        &self,
        dossier: &'a Dossier,
        sentence: usize,
        reader: &mut Reader,
    ) -> Option<Stretch<'a>> {
        let ends = self.surroundings(&(sentence..sentence + 1));
        Stretch::read(dossier, self.root, ends, reader)
    }

    /// A sentence with its neighbours, over which it may have run on as someone else saw it.
    pub fn wide<'a>(
        &self,
        dossier: &'a Dossier,
        sentence: usize,
        reader: &mut Reader,
    ) -> Option<Stretch<'a>> {
        let sentences = sentence.saturating_sub(limits::NEIGHBOURING_SENTENCES)
            ..sentence + 1 + limits::NEIGHBOURING_SENTENCES;
        Stretch::read(dossier, self.root, self.surroundings(&sentences), reader)
    }
}

/// Whether the sentence at some positions reads as one of those who changed it left it; unless that
/// takes more steps to tell than the reader has left. A save waits for this, so it reads only one
/// neighbour on each side.
pub(super) fn reads_as_someone_left_it(
    dossier: &Dossier,
    root: Char,
    positions: &Range<u32>,
    reader: &mut Reader,
) -> Option<bool> {
    let excerpt = Excerpt::around(dossier, root, positions, 1, reader)?;
    let sentence = excerpt.at(positions).find(|&it| excerpt.positions(it) == *positions)?;
    let ends = excerpt.surroundings(&(sentence.saturating_sub(1)..sentence + 2));
    let stretch = Stretch::read(dossier, root, ends, reader)?;
    let inquiry = Inquiry::new(&stretch, &excerpt, sentence);
    let authors = inquiry.contributions.iter().filter(|it| it.last_counted.is_some()).count();
    reader.spend((1 + authors.min(limits::SIDES)) * stretch.chars.len())?;
    Some(inquiry.reads_as_someone_left_it())
}

impl<'a> Inquiry<'a> {
    /// Begins an inquiry into a sentence of an excerpt, which is not empty.
    pub fn new(stretch: &'a Stretch<'a>, excerpt: &'a Excerpt, sentence: usize) -> Self {
        let cell = |index: usize| stretch.cell_of(excerpt.chars[index]);
        let this = &excerpt.sentences[sentence];
        let before = sentence.checked_sub(1).map(|index| &excerpt.sentences[index]);
        let after = excerpt.sentences.get(sentence + 1);
        let all = stretch.chars.len();
        let surroundings = stretch.cells_between(excerpt.surroundings(&(sentence..sentence + 1)));
        Self {
            stretch,
            text: excerpt.text(sentence),
            cells: cell(this.start)..cell(this.end - 1) + 1,
            with_gaps: before.map_or(0, |it| cell(it.end - 1) + 1)
                ..after.map_or(all, |it| cell(it.start)),
            own: before.map_or(0, |it| cell(it.end))..after.map_or(all, |_| cell(this.end)),
            contributions: stretch.contributions(&surroundings),
            surroundings,
        }
    }

    /// The marks here that no choice has settled.
    pub fn open_marks(&self) -> Vec<Op> {
        let Dossier { graph, verdicts, collision_index, .. } = self.stretch.dossier;
        let notes = self.stretch.notes.iter().filter(|(cell, _)| self.own.contains(cell));
        let is_open = |&op: &Op| {
            matches!(graph.piece(op).effect(), Effect::Edit(Edit::Mark { .. }))
                && !collision_index.marks.choices_of(op).any(|it| verdicts.counts(graph, it))
        };
        notes.map(|&(_, op)| op).filter(is_open).collect()
    }

    /// Whether someone chose this very text, or changed it knowing of exactly the changes that count.
    /// That is so of nearly every sentence, and is quick to tell.
    pub fn is_plain(&self) -> bool {
        // Whoever has seen an operation links it, so only the last to arrive can have seen them all.
        let last = self.contributions.iter().filter_map(|it| Some(it.last_counted?.1)).max();
        let is_current = |last| self.stretch.sight(last).is_current(&self.contributions);
        !self.stretch.is_crowded && last.is_some_and(is_current) || self.is_chosen()
    }

    /// Whether it reads as one of those who changed it left it. This needs a wide stretch.
    pub fn reads_as_someone_left_it(&self) -> bool {
        self.tips().iter().any(|tip| {
            let reading = tip.sight.reading();
            reading.sentences.iter().any(|sentence| {
                overlap(&reading.extent(sentence), &self.cells)
                    && reading.letters[sentence.clone()] == *self.text
            })
        })
    }

    /// The last changes that nobody built on, and the last that owe nothing to excluded work.
    pub fn sides(&self) -> Vec<Op> {
        let tips = self.tips();
        let untainted = tips.iter().filter(|tip| !tip.sight.sees_excluded(&self.contributions));
        let mut sides = [heads(tips.iter()), heads(untainted)].concat();
        sides.sort_by_cached_key(|&side| self.stretch.dossier.graph.id(side));
        sides.dedup();
        sides
    }

    /// The character at which to sign a mark, so that the mark stays with the disputed words if the
    /// sentence is later cut in two.
    pub fn landmark(&self, sides: &[Sight]) -> Char {
        let changes = self.stretch.changes_in(&self.cells);
        let disputed = changes.filter(|it| {
            let seers = sides.iter().filter(|side| side.sees(it.slot, it.seq)).count();
            if it.counts { seers < sides.len() } else { seers > 0 }
        });
        let first = disputed.map(|change| change.cells.start).min().unwrap_or(0);
        self.stretch.chars[first.max(self.cells.start)]
    }

    fn is_chosen(&self) -> bool {
        let (graph, fingerprint) = (&self.stretch.dossier.graph, std::cell::OnceCell::new());
        let mut notes = self.stretch.notes.iter().filter(|it| self.with_gaps.contains(&it.0));
        notes.any(|&(_, op)| {
            matches!(graph.piece(op).effect(), Effect::Edit(Edit::Choose { text, .. })
                if text == fingerprint.get_or_init(|| fingerprint_of(self.text)))
        })
    }

    /// The latest arrivals first. There are none if there are too many to compare.
    fn tips(&self) -> Vec<Tip<'a>> {
        let Stretch { dossier, branches, is_crowded, .. } = self.stretch;
        let slots = self.contributions.iter().enumerate();
        let mut lasts =
            Vec::from_iter(slots.filter_map(|(slot, it)| Some((slot, it.last_counted?))));
        lasts.sort_unstable_by_key(|&(_, (_, op))| Reverse(op));
        let mut tips = Vec::<Tip>::new();
        for (slot, (seq, op)) in lasts {
            let (graph, branch) = (&dossier.graph, branches[slot]);
            let author = graph.branch(branch).author;
            let mut own = tips.iter().filter(|it| it.author == author);
            if own.any(|it| seq < graph.end_reached(it.sight.edit, branch)) {
                continue;
            }
            if *is_crowded || tips.len() == limits::SIDES {
                return Vec::new();
            }
            tips.push(Tip { author, slot, seq, sight: self.stretch.sight(op) });
        }
        tips
    }
}

/// The tips that no other of the result had seen. A tip arrives after all that it had seen, so the
/// result is the same for every order of arrival.
fn heads<'a>(latest_first: impl Iterator<Item = &'a Tip<'a>>) -> Vec<Op> {
    let mut heads = Vec::<&Tip>::new();
    for tip in latest_first {
        if !heads.iter().any(|head| head.sight.sees(tip.slot, tip.seq)) {
            heads.push(tip);
        }
    }
    heads.iter().map(|head| head.sight.edit).collect()
}

pub(super) fn fingerprint_of(text: &[char]) -> Fingerprint {
    let hash = blake3::hash(String::from_iter(text).as_bytes());
    std::array::from_fn(|index| hash.as_bytes()[index])
}
