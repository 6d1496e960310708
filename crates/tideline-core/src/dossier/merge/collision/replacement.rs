//! Sentences that someone wrote in place of one that they deleted.
//!
//! Whatever its words, such a sentence is a change to the old one. So a colleague who deleted the old
//! one meanwhile has not merely done the same, and their deletion is a [loss](super::loss).

use std::ops::Range;

use super::{
    change::{Cells, hull, overlap},
    inquiry::Inquiry,
    moves::is_stop,
    sentence::{ends_item, is_space},
    stretch::{Reading, Sight},
};
use crate::Side;

/// The sentences that one person wrote, all unseen by another, and of which a letter shows.
pub(super) struct NewSentences(Vec<NewSentence>);

struct NewSentence {
    cells: Cells,
    /// Those and the gaps on either side, as its author had them.
    with_gaps: Cells,
}

impl NewSentences {
    pub fn of(writer: &Sight, reading: &Reading, other: &Sight) -> Self {
        let (stretch, is_new) =
            (writer.stretch, writer.own_changes(false, |slot| other.horizon(slot)));
        let parts = Vec::from_iter(reading.sentences.iter().flat_map(|it| parts_of(reading, it)));
        let sentences = parts.iter().enumerate().filter(|&(_, part)| {
            let cells = reading.cells[part.clone()].iter().copied();
            let mut letters = cells.filter(|&cell| !is_space(stretch.letter(cell)));
            letters.clone().all(|cell| is_new[cell]) && letters.any(|cell| stretch.is_shown(cell))
        });
        let extent = |index: usize| parts.get(index).map(|it| reading.extent(it));
        let new = |(index, part): (usize, _)| NewSentence {
            cells: reading.extent(part),
            with_gaps: index.checked_sub(1).and_then(extent).map_or(0, |before| before.end)
                ..extent(index + 1).map_or(stretch.chars.len(), |next| next.start),
        };
        Self(sentences.map(new).collect())
    }

    /// The cells of those that stand in the gap which a deleted sentence left, if any do.
    pub fn in_place_of(&self, deleted: &Cells) -> Option<Cells> {
        let later = &self.0[self.0.partition_point(|it| it.with_gaps.end <= deleted.start)..];
        let beside = later.iter().take_while(|it| overlap(&it.with_gaps, deleted));
        beside.map(|it| it.cells.clone()).reduce(|all, it| hull(&all, &it))
    }
}

/// A sentence of a reading, cut again after every stop and line, by index into its letters. One that
/// begins with a figure or a bracket is otherwise read as the end of the one before.
pub(super) fn parts_of(
    reading: &Reading,
    sentence: &Range<usize>,
) -> impl Iterator<Item = Range<usize>> {
    let all = parts(&reading.letters, sentence.clone(), |one, next| {
        is_stop(one) && is_space(next) || next == '\n'
    });
    let mut all = Vec::from_iter(all);
    // The "and" after an item of a list is a part of that.
    all.dedup_by(|next, last| {
        let is_end = next.len() <= 3 && ends_item(&reading.letters[last.start..next.end]);
        last.end = if is_end { next.end } else { last.end };
        is_end
    });
    all.into_iter()
}

/// Some letters, cut wherever a part `ends` between two of them, and without the space that each begins with.
pub(super) fn parts(
    letters: &[char],
    within: Range<usize>,
    ends: fn(char, char) -> bool,
) -> impl Iterator<Item = Range<usize>> {
    let mut end = within.start;
    letters[within].chunk_by(move |&one, &next| !ends(one, next)).filter_map(move |part| {
        let first = part.iter().position(|&it| !is_space(it));
        end += part.len();
        Some(end - part.len() + first?..end)
    })
}

impl Inquiry<'_> {
    /// The gaps at the ends of a writer's reading that hold some deleted cells, and that lead to text of
    /// their own which the other had not seen; or may, if that cannot be afforded to tell. Any number of
    /// later sentences can part a replacement from its place.
    pub fn gaps_beside_new_text(
        &self,
        (writer, reading): (&Sight, &Reading),
        other: &Sight,
        deleted: &Cells,
    ) -> Vec<Cells> {
        let (dossier, all) = (self.stretch.dossier, self.stretch.chars.len());
        let graph = &dossier.graph;
        let [has_earlier, has_later] = self.stretch.has_more;
        let first = reading.sentences.first().map_or(all, |it| reading.extent(it).start);
        let last = reading.sentences.last().map_or(0, |it| reading.extent(it).end);
        let is_new = |side| {
            self.text_beyond(writer, side, 1).is_none_or(|text| {
                let mut edits =
                    text.iter().filter(|it| !is_space(it.1)).map(|it| graph.origin(it.0).0);
                edits.any(|it| {
                    graph.author(it) == graph.author(writer.edit)
                        && !dossier.had_seen(other.edit, it)
                })
            })
        };
        let ends = [(has_earlier, Side::Before, 0..first), (has_later, Side::After, last..all)];
        let open = ends.into_iter().filter(|(has_more, _, gap)| *has_more && overlap(gap, deleted));
        open.filter(|it| is_new(it.1)).map(|it| it.2).collect()
    }
}
