//! Sentences that one person moved while another changed them where they were.
//!
//! To the merge, a move is a deletion and an unrelated insertion, so a change that the mover had not
//! seen stays behind, and the copy reads as if it had never been made. An [`Edit::Moved`] ties the
//! copy to its source. The copy is then a collision until someone has been offered that change.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use super::{
    change::{Cells, Change},
    choice::common_ends,
    deletions::Manner,
    inquiry::Inquiry,
    reader::Reader,
    sentence::is_space,
    stretch::{Stretch, summarize},
    wording::Wording,
};
use crate::{Char, Dossier, Edit, Move, Op, graph::Effect, limits};

/// What a sentence has brought with it from where it was.
#[derive(Default)]
pub(super) struct Origins {
    /// How colleagues of the movers had it, whether or not that is still in dispute.
    pub rivals: Vec<Rival>,
    /// The marks that it had when it was cut, and that no choice has settled.
    pub open_marks: Vec<Op>,
}

/// The source of a move, as someone left it.
pub(super) struct Rival {
    pub edit: Op,
    /// Whether they changed it unseen by the mover, and no choice has offered their wording since.
    pub is_unheard: bool,
    /// What their text would replace.
    pub copy: Range<Char>,
    /// The first character of the source.
    pub source: Char,
    text: String,
}

impl Origins {
    pub fn are_disputed(&self) -> bool {
        !self.open_marks.is_empty() || self.rivals.iter().any(|it| it.is_unheard)
    }
}

impl Inquiry<'_> {
    /// Follows the moves that brought text here back to their sources, and theirs in turn.
    pub fn origins(&self, reader: &mut Reader) -> Origins {
        let (dossier, mut origins) = (self.stretch.dossier, Origins::default());
        let arrivals = self.stretch.arrivals(self.stretch.rows_in(&self.cells));
        // A copy that has been cut in two since is offered back in place of its first part.
        let here = arrivals.into_iter().filter(|it| {
            let first = dossier.first_shown(&it.copy);
            first.is_some_and(|first| self.offsets_of(&(first..first + 1)).is_some())
        });
        let mut moves = Vec::from_iter(here.map(|it| (it, it.copy.clone(), BTreeSet::new())));
        for _ in 0..limits::MOVES_FOLLOWED {
            let Some((moved, copy, mut offered)) = moves.pop() else { break };
            let Some(source) = Stretch::source_of(dossier, moved, self.text.len(), reader) else {
                continue;
            };
            offered.extend(dossier.offered_at(moved.copy.start));
            let carried = Vec::from_iter(source.marks_before(moved.cut));
            origins.open_marks.extend(carried.iter().filter(|&&it| !dossier.is_settled(it)));
            let marked = carried.iter().filter_map(|&it| dossier.sides_of(it)).flatten();
            let unseen = source.changers_unseen_by(moved.cut);
            let mut edits = Vec::from_iter(unseen.iter().chain(marked).copied());
            edits.sort_by_cached_key(|edit| (offered.contains(edit), dossier.graph.id(*edit)));
            edits.dedup();
            for edit in edits.into_iter().take(limits::RIVALS - origins.rivals.len()) {
                let text = String::from_iter(source.sight(edit).reading().letters);
                let text = text.trim_matches(is_space).to_owned();
                let is_unheard = unseen.contains(&edit)
                    && !offered.contains(&edit)
                    && !text.chars().eq(dossier.graph.chars(moved.copy.clone()))
                    && !source.has_withdrawn_move(edit);
                let (copy, source) = (copy.clone(), moved.first);
                origins.rivals.push(Rival { edit, is_unheard, copy, source, text });
            }
            let all = 0..source.chars.len();
            let earlier = source.arrivals(source.rows_in(&all).filter(|it| it.op == moved.cut));
            moves.extend(earlier.into_iter().map(|it| (it, copy.clone(), offered.clone())));
        }
        origins
    }

    /// The sentence with a rival's text in place of the copy.
    pub fn wording_of(&self, rival: &Rival) -> Option<Wording> {
        let replaced = self.offsets_of(&rival.copy)?;
        let (before, after) = (&self.text[..replaced.start], &self.text[replaced.end..]);
        let text = String::from_iter(before) + &rival.text + &String::from_iter(after);
        let text = text.trim_matches(is_space).to_owned();
        let offsets = common_ends(&String::from_iter(self.text), &text);
        Some(Wording {
            authors: vec![self.stretch.dossier.graph.author(rival.edit)],
            text,
            offsets,
        })
    }

    /// The sources here whose text now shows in another sentence, each with the edit that cut it.
    pub fn departures(&self) -> impl Iterator<Item = (Cells, Op)> {
        let Stretch { dossier, chars, notes, .. } = self.stretch;
        let shown = BTreeSet::from_iter(self.shown_cells().map(|cell| chars[cell]));
        notes.iter().filter_map(move |&(cell, op)| {
            let moved = dossier.move_of(op).filter(|it| it.first == chars[cell])?;
            let is_elsewhere = !shown.contains(&dossier.first_shown(&moved.copy)?);
            let end = dossier.text.address(moved.last);
            let length = chars[cell..].partition_point(|&it| dossier.text.address(it) <= end);
            is_elsewhere.then_some((cell..cell + length, moved.cut))
        })
    }

    /// Whether the sentence holds some of what was typed in a source after it was cut.
    pub fn holds_remains_of(&self, rival: &Rival) -> bool {
        let is_remains = |cell| !rival.copy.contains(&self.stretch.chars[cell]);
        self.stretch.chars[self.with_gaps.clone()].contains(&rival.source)
            && self.shown_cells().any(is_remains)
    }

    /// The offsets in the sentence from the first of these characters that it shows to the last.
    fn offsets_of(&self, chars: &Range<Char>) -> Option<Range<usize>> {
        let shown = self.shown_cells().map(|cell| self.stretch.chars[cell]).enumerate();
        let mut offsets = shown.filter(|it| chars.contains(&it.1)).map(|it| it.0);
        let first = offsets.next()?;
        Some(first..offsets.last().unwrap_or(first) + 1)
    }
}

impl<'a> Stretch<'a> {
    /// The source of a move, unless it is out of all proportion to the sentence that it became.
    fn source_of(
        dossier: &'a Dossier,
        moved: &Move,
        sentence_chars: usize,
        reader: &mut Reader,
    ) -> Option<Self> {
        let Move { first, last, .. } = *moved;
        let following = std::iter::once(first).chain(dossier.text.following(first).flatten());
        following.take(limits::SOURCE_CHARS + 4 * sentence_chars).find(|&it| it == last)?;
        Self::read(dossier, dossier.root_of(first), [Some(first), Some(last)], reader)
    }

    /// The moves that brought the characters of these changes, in the same order on every replica.
    fn arrivals(&self, rows: impl Iterator<Item = Change>) -> Vec<&'a Move> {
        let dossier = self.dossier;
        let mut moves = BTreeMap::new();
        for Change { cells, .. } in rows.filter(|it| it.manner == Manner::AtOnce) {
            let chars = self.chars[cells.start]..self.chars[cells.end - 1] + 1;
            moves.extend(dossier.moves_into(chars));
        }
        moves.into_values().take(limits::MOVES_FOLLOWED).collect()
    }

    /// The marks with sides that the author of an edit had seen.
    fn marks_before(&self, edit: Op) -> impl Iterator<Item = Op> {
        let has_sides = |op| self.dossier.sides_of(op).is_some_and(|it| !it.is_empty());
        let notes = self.notes.iter().map(|&(_, op)| op);
        notes.filter(move |&op| has_sides(op) && self.dossier.had_seen(edit, op))
    }

    /// The last changes that were made with no knowledge of a cut, and that it was made without.
    fn changers_unseen_by(&self, cut: Op) -> Vec<Op> {
        let (dossier, all) = (self.dossier, 0..self.chars.len());
        let concurrent = self.rows_in(&all).filter(|it| {
            it.counts && !dossier.had_seen(cut, it.last().1) && !dossier.had_seen(it.op, cut)
        });
        self.sides(&summarize(concurrent, self.branches.len()))
    }

    /// Whether this edit was the cut of a move from here, whose copy has been deleted since. Of two
    /// people who move one sentence, each is the other's rival only while both copies show.
    fn has_withdrawn_move(&self, edit: Op) -> bool {
        let mut moves = self.notes.iter().filter_map(|&(_, op)| self.dossier.move_of(op));
        moves.any(|it| it.cut == edit && self.dossier.first_shown(&it.copy).is_none())
    }
}

impl Dossier {
    pub(super) fn move_of(&self, op: Op) -> Option<&Move> {
        match self.graph.piece(op).effect() {
            Effect::Edit(Edit::Moved(moved)) => Some(moved),
            _ => None,
        }
    }

    /// The sides of the marks that count at the first character of a copy.
    fn offered_at(&self, start: Char) -> impl Iterator<Item = Op> {
        let notes = self.collision_index.marks.at(start..start + 1).map(|(_, op)| op);
        let counted = notes.filter(|&op| self.verdicts.counts(&self.graph, op));
        counted.filter_map(|op| self.sides_of(op)).flatten().copied()
    }

    /// The first of some characters that is shown.
    pub(super) fn first_shown(&self, chars: &Range<Char>) -> Option<Char> {
        chars.clone().step_by(64).find_map(|start| {
            let shown = self.text.shown().window(start, (chars.end - start).min(64));
            (shown != 0).then(|| start + shown.trailing_zeros())
        })
    }
}
