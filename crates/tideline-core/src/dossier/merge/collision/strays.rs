//! A colleague's letters that one move of lines left in a neighbour, and that a later move took along with that.
//!
//! The source of the later move then runs into the hidden lines. What anyone had in those is offered
//! [where they went](super::moved_lines), so it is no part of their wording of the neighbour.

use super::{
    change::Change,
    deletions::Manner,
    sentence::is_space,
    stretch::{Reading, Stretch},
};
use crate::{Char, Edit, Move, Op, graph::Effect, limits};

/// The part of a source that belongs to lines which had been moved away before.
pub(super) struct Strays {
    /// The first character there that was moved with those lines.
    pub origin: Char,
    /// For each cell of the source, whether it is of those lines.
    cells: Vec<bool>,
}

impl Stretch<'_> {
    /// Those in this stretch, which is the source of a move. There are none unless it took stray letters along.
    pub fn strays(&self, moved: &Move) -> Option<Strays> {
        let (dossier, all) = (self.dossier, 0..self.chars.len());
        let moves_lines = |cut: Op| {
            let mut notes = dossier.notes_of_cut(cut).take(limits::SIDES);
            notes.any(|it| {
                matches!(dossier.graph.piece(it).effect(), Effect::Edit(Edit::MovedLines(_)))
            })
        };
        let is_cut = |it: &Change| it.deletes && it.counts && it.manner == Manner::AtOnce;
        // For each cell: the earlier cut that moved it, and whether this move's cut took it.
        let (mut cuts, mut taken) = (vec![None; all.end], vec![false; all.end]);
        for Change { op, cells, .. } in self.rows_in(&all).filter(is_cut) {
            if op == moved.cut {
                taken[cells].fill(true);
            } else if moves_lines(op) && dossier.had_seen(moved.cut, op) {
                let id = dossier.graph.id(op);
                cuts[cells].iter_mut().for_each(|it| *it = Some((id, op)).max(*it));
            }
        }
        let first = cuts.iter().position(Option::is_some)?;
        // A source that begins within those lines has no head of theirs before their words.
        let mut cut = cuts[first].filter(|_| self.letter(first) != '\n');
        let (mut cells, mut has_any) = (Vec::new(), false);
        for cell in all {
            cut = cuts[cell].or(cut);
            if taken[cell] && cuts[cell].is_none() {
                let typing = dossier.graph.origin(self.chars[cell]).0;
                cut = cut.filter(|it| dossier.are_concurrent([it.1, typing]));
                has_any |= cut.is_some();
            }
            cells.push(cut.is_some());
        }
        (has_any && moves_lines(moved.cut)).then(|| Strays { origin: self.chars[first], cells })
    }

    /// The other characters of a reading, without the space around them.
    pub fn without(&self, strays: &Strays, reading: &Reading) -> Vec<Char> {
        let own = Vec::from_iter(reading.cells.iter().copied().filter(|&it| !strays.cells[it]));
        let is_letter = |&cell: &usize| !is_space(self.letter(cell));
        let ends = own.iter().position(is_letter).zip(own.iter().rposition(is_letter));
        let words = ends.map_or(&[][..], |(first, last)| &own[first..=last]);
        words.iter().map(|&cell| self.chars[cell]).collect()
    }
}
