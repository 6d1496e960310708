//! What says that the text of one strand and that of another were changed as one: a note of a move, or a claim.

use std::{collections::BTreeSet, ops::Range};

use super::strand::{Kind, Strand, Strands};
use crate::{Char, ClaimKind, Dossier, Edit, Move, Op, graph::Effect, limits};

/// A longer word is no label of a clause.
const LABEL_CHARS: usize = 6;

/// Two edits of which a version must have both or neither, and the other places that they were made in.
pub(super) struct Tie {
    pub edits: [Op; 2],
    pub chars: Vec<Char>,
    /// Whether it leads back to where some text came from.
    pub is_arrival: bool,
    /// The note of the move, if it is one.
    pub note: Option<Op>,
    /// Whether the note only took one sentence for a rewording of another. It may as well be a like clause, so both are
    /// shown, but neither is removed for the other.
    pub is_guess: bool,
}

impl Strands<'_> {
    /// The ties of a strand, unless they are too many to follow.
    pub fn ties_of(&mut self, strand: &Strand) -> Option<Vec<Tie>> {
        let (dossier, graph) = (self.dossier, &self.dossier.graph);
        let mut ties = Vec::new();
        for (note, is_arrival) in self.notes_in(strand) {
            let (moved, is_of_lines) = match graph.piece(note).effect() {
                Effect::Edit(Edit::Moved(moved)) => (moved, false),
                Effect::Edit(Edit::MovedLines(moved)) => (moved, true),
                _ => continue,
            };
            let Move { first, last, cut, ref copy } = *moved;
            let is_here = |char: Char| {
                let [first, last, char] =
                    [strand.head, strand.last(), char].map(|it| dossier.text.address(it));
                (first..=last).contains(&char)
            };
            // Lines are moved one by one, however many the note has.
            let mut chars: Vec<Char> = if is_of_lines {
                let deleted = self.trail.deleted_by(cut)?;
                let pairs = self.trail.pairs(note, &deleted)?.into_iter();
                let pairs =
                    pairs.map(|(old, new)| if is_arrival { (new, old) } else { (old, new) });
                let pairs = Vec::from_iter(pairs.filter(|it| is_here(it.0)));
                let letters =
                    Vec::from_iter(pairs.iter().filter(|it| dossier.letter(it.0) != '\n'));
                let ends = letters.first().into_iter().chain(letters.last()).copied();
                ends.chain(pairs.first().filter(|_| letters.is_empty())).map(|it| it.1).collect()
            } else if is_arrival {
                vec![first, last]
            } else {
                vec![copy.start, copy.end - 1, last]
            };
            if !is_arrival && strand.was_dropped_before(dossier, cut) {
                continue;
            }
            chars.retain(|&it| self.at(it).is_none_or(|it| !it.was_dropped_before(dossier, cut)));
            let edits = [cut, graph.origin(copy.start).0];
            ties.push(Tie {
                edits,
                chars,
                is_arrival,
                note: Some(note),
                is_guess: !is_of_lines
                    && (moved.is_untraced() || !dossier.is_plainly_copied(moved)),
            });
        }
        let claims = strand.rows.iter().filter(|it| it.kind == Kind::Claim).map(|it| it.change.op);
        for op in BTreeSet::from_iter(claims) {
            let claim = dossier.claim_of(op).filter(|it| it.kind == ClaimKind::Together);
            let ranges = claim.map_or(&[][..], |it| &it.ranges);
            self.trail.spend(ranges.iter().map(Range::len).sum())?;
            for range in ranges {
                let heads =
                    range.clone().filter(|&it| it == range.start || dossier.letter(it) == '\n');
                let typing = graph.origin(range.start).0;
                // Only text that was typed just before a claim can be part of its change.
                let is_own = graph.reaches(op, typing)
                    && graph.position(op).1 <= graph.position(typing).1 + limits::MOVE_EDITS
                    && !self.is_replaced_under(op, range.start)?;
                let edits = [op, if is_own { typing } else { op }];
                ties.push(Tie {
                    edits,
                    chars: heads.collect(),
                    is_arrival: false,
                    note: None,
                    is_guess: false,
                });
            }
        }
        Some(ties)
    }

    /// Whether a claim names a character as part of the old text. An import claims that before its edits, and again after.
    fn is_replaced_under(&mut self, claim: Op, char: Char) -> Option<bool> {
        let (dossier, graph) = (self.dossier, &self.dossier.graph);
        let mut others = dossier.claims_at(char..char + 1).map(|it| it.1).filter(|&it| it != claim);
        Some(
            self.trail.deletions_of(char)?.iter().any(|&it| graph.reaches(it, claim))
                || others.any(|it| graph.reaches(claim, it)),
        )
    }

    /// The notes of moves out of a strand and into it, each with whether it is the latter, in order of their ids.
    fn notes_in(&self, strand: &Strand) -> Vec<(Op, bool)> {
        let (dossier, graph) = (self.dossier, &self.dossier.graph);
        let (index, mut notes) = (&dossier.collision_index, BTreeSet::new());
        for run in strand.chars.chunk_by(|&one, &next| next == one + 1) {
            for start in (run[0]..=run[run.len() - 1]).step_by(64) {
                for (char, op) in index.marks.at(start..(start + 64).min(run[run.len() - 1] + 1)) {
                    if let Effect::Edit(Edit::Moved(moved)) = graph.piece(op).effect() {
                        notes.insert((op, moved.first != char));
                    }
                }
            }
        }
        let lines_of = |op| match graph.piece(op).effect() {
            Effect::Edit(Edit::MovedLines(moved)) => Some(moved),
            _ => None,
        };
        let cuts = strand.rows.iter().filter(|it| it.change.deletes).map(|it| it.change.op);
        for cut in BTreeSet::from_iter(cuts) {
            let of_cut = index.copies.notes_of(cut).filter(|&it| lines_of(it).is_some());
            notes.extend(of_cut.map(|it| (it, false)));
        }
        let letters =
            &strand.chars[strand.first_letter().min(strand.chars.len().saturating_sub(1))..];
        for run in
            letters.chunk_by(|&one, &next| next == one + 1 && graph.origin(next).1.start < next)
        {
            let (paste, last) = (graph.origin(run[0]).1, run[run.len() - 1]);
            let earlier = index.copies.of_lines.range((paste.start, Op(0))..(last + 1, Op(0)));
            let held = earlier.rev().map(|it| it.1).filter(|&it| self.is_held(it));
            let here =
                held.take(1).filter(|&it| lines_of(it).is_some_and(|it| it.copy.end > run[0]));
            notes.extend(here.map(|it| (it, true)));
        }
        let mut notes = Vec::from_iter(notes.into_iter().filter(|it| self.is_held(it.0)));
        notes.sort_by_cached_key(|it| (graph.id(it.0), it.1));
        notes
    }
}

impl Dossier {
    /// Whether the copy of a move begins with the words that its source did, after any label such as "(b)".
    fn is_plainly_copied(&self, moved: &Move) -> bool {
        let start = |first: Char| {
            let chars = [first].into_iter().chain(self.text.following(first).flatten());
            let insertion = self.graph.origin(first).0;
            let own = chars.take(limits::TYPED_COPY_CHARS * limits::SIDES).filter(|&it| {
                self.graph.author(self.graph.origin(it).0) == self.graph.author(insertion)
            });
            let text =
                String::from_iter(own.take(limits::TYPED_COPY_CHARS).map(|it| self.letter(it)))
                    .to_lowercase();
            let is_label =
                |word: &str| word.len() <= LABEL_CHARS && !word.chars().all(char::is_alphabetic);
            let words =
                text.split_once([' ', '\t']).filter(|it| is_label(it.0)).map_or(&*text, |it| it.1);
            String::from_iter(words.chars().take(limits::MOVED_CHARS))
        };
        moved.copy.len() > 1 && self.begins_alike(moved)
            || start(moved.first) == start(moved.copy.start)
    }
}
