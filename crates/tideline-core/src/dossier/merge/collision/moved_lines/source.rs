//! Moved lines as they would read had nobody cut them, with any sub-clauses that were added under them.

use std::collections::{BTreeMap, BTreeSet};

use super::Inquest;
use crate::{Attribute, Char, Op, dossier::merge::lines::GONE, limits};

/// A character that the cut took, or that a colleague has typed among those.
#[derive(Clone)]
pub(super) struct Letter {
    pub char: Char,
    pub is_newline: bool,
    /// The edit that typed it, unless the mover had it.
    pub typing: Option<Op>,
    /// The edits that would have deleted it.
    pub deletions: Vec<Op>,
}

impl Letter {
    pub fn is_kept(&self) -> bool {
        self.deletions.is_empty()
    }

    pub fn changes(&self) -> impl Iterator<Item = Op> {
        self.typing.into_iter().chain(self.deletions.iter().copied())
    }
}

impl Inquest<'_, '_> {
    /// The lines of the source, each from its head. There are none if a colleague has joined the first or
    /// the last to its neighbour, since nobody can say where the two should then be.
    pub(super) fn source(&mut self) -> Option<Vec<Vec<Letter>>> {
        let mut letters = self.walk()?;
        self.leave_out_other_lines(&mut letters)?;
        self.revive_withdrawn_moves(&mut letters)?;
        self.revive_cleared_remains(&mut letters);
        // A newline that is typed before the first word makes a line above, which has not been moved.
        let first_word = letters.iter().skip(1).position(|it| it.typing.is_none() && it.is_kept());
        let leading = letters[1..1 + first_word.unwrap_or(0)].iter();
        if let Some(last) = leading
            .take_while(|it| it.typing.is_some())
            .enumerate()
            .filter(|it| it.1.is_newline && !it.1.deletions.iter().any(|&it| self.is_apart(it)))
            .last()
        {
            letters.drain(..=last.0);
            letters[0].deletions.clear();
        }
        let mut lines = self.cut_into_lines(letters)?;
        // A line that a colleague moved to the top has no newline before it, yet is no part of the old first line.
        let has_arrived = |it: &Letter| {
            it.typing.is_some() && it.is_kept() && self.dossier.note_of_lines_at(it.char).is_some()
        };
        if lines
            .first()
            .is_some_and(|it| !self.dossier.graph.is_text(it[0].char) && it.iter().any(has_arrived))
        {
            return None;
        }
        // A first line is dropped with the head of the second, so only its record tells of that.
        for line in
            lines.iter_mut().filter(|it| it[0].is_kept() && !it[1..].iter().any(Letter::is_kept))
        {
            let record = self.layers.format_at(Attribute::GONE, line[0].char);
            line[0].deletions.extend(
                record.filter(|&it| self.dossier.value_of(it) == GONE && self.is_apart(it)),
            );
        }
        // A new line that someone has chosen to leave where it was is no longer a part of these.
        lines.retain(|it| {
            let is_new = it.iter().all(|it| it.typing.is_some());
            !(is_new
                && self.dossier.text.shown().contains(it[0].char)
                && it[0].changes().all(|it| self.hearings.have_heard(it)))
        });
        Some(lines)
    }

    /// Leaves out what colleagues typed in the middle of a line of which the mover took nothing.
    fn leave_out_other_lines(&mut self, letters: &mut Vec<Letter>) -> Option<()> {
        let (dossier, text) = (self.dossier, &self.dossier.text);
        if self.note.is_excluded || letters.iter().all(|it| it.typing.is_none()) {
            return Some(());
        }
        let is_moved = BTreeMap::from_iter(letters.iter().map(|it| (it.char, it.typing.is_none())));
        // The addresses of the last line that was read, and where any letters of others begin in it.
        let (mut last, mut foreign) = (None::<(u64, Option<u64>)>, BTreeSet::new());
        for char in
            letters.iter().filter(|it| it.typing.is_some() && !it.is_newline).map(|it| it.char)
        {
            if last.is_none_or(|it| it.0 < text.address(char)) {
                let is_letter = |it: &Char| dossier.letter(*it) != '\n';
                let earlier = std::iter::successors(Some(char), |&it| Some(text.previous(it)));
                let earlier = earlier.take_while(|&it| dossier.graph.is_text(it));
                let mut line = Vec::from_iter(
                    earlier.filter(|&it| dossier.counts_char(it)).take_while(is_letter),
                );
                line.reverse();
                line.extend(
                    text.following(char)
                        .flatten()
                        .filter(|&it| dossier.counts_char(it))
                        .take_while(is_letter),
                );
                self.trail.spend(line.len())?;
                let is_own = line.iter().any(|it| is_moved.get(it) == Some(&true));
                let others = line.iter().find(|it| !is_own && !is_moved.contains_key(it));
                last = Some((text.address(*line.last()?), others.map(|&it| text.address(it))));
            }
            foreign.extend(last?.1.filter(|&it| it < text.address(char)).map(|_| char));
        }
        letters.retain(|it| !foreign.contains(&it.char));
        Some(())
    }

    /// Forgets a colleague's cut of a line if that was a move too, and their copy has been deleted since. Of
    /// two people who move one line, each is the other's rival only while both copies show.
    fn revive_withdrawn_moves(&mut self, letters: &mut [Letter]) -> Option<()> {
        for line in letters.chunk_by_mut(|_, next| !next.is_newline || next.typing.is_some()) {
            let mut shows = BTreeMap::new();
            // A head's copy may have been left to another line, so it is asked only if the line is blank.
            let has_words = line[1..].iter().any(|it| it.typing.is_none());
            for letter in line[usize::from(has_words)..].iter().filter(|it| it.typing.is_none()) {
                for &cut in &letter.deletions {
                    for copy in self.trail.copies_by(cut, letter.char)? {
                        let is_shown = self.dossier.text.shown().contains(self.trail.follow(copy)?);
                        *shows.entry(cut).or_default() |= is_shown;
                    }
                }
            }
            // A line that was reworded as it was moved has no copy letter for letter.
            for letter in line[1..].iter().filter(|it| it.typing.is_none()).take(1) {
                let moves = self.dossier.moves_out_of(letter.char..letter.char + 1);
                for (_, moved) in moves.take(limits::MOVES_FOLLOWED) {
                    let deletions = self.trail.deletions_of(moved.copy.start)?;
                    let was_chosen_away = self.dossier.destination(moved).is_none()
                        && deletions
                            .iter()
                            .any(|&it| self.dossier.had_seen(it, self.note.moved.cut));
                    shows.entry(moved.cut).or_insert(!was_chosen_away);
                }
            }
            for letter in line.iter_mut().filter(|it| it.typing.is_none()) {
                letter.deletions.retain(|it| shows.get(it) != Some(&false));
            }
        }
        Some(())
    }

    /// Forgets the deletions that only cleared a colleague's letters out of the line where the move had left them.
    /// Those say nothing of the moved line, which would otherwise read as the colleague never had it. A deletion
    /// after the move is heeded only from someone who was still writing there, and so left letters of their own.
    fn revive_cleared_remains(&self, letters: &mut [Letter]) {
        let graph = &self.dossier.graph;
        let lines = letters.split_mut(|it| it.is_newline);
        // A new line shows whole wherever it is, so whoever changes it sees what they are changing.
        let moved = lines.filter(|line| line.iter().any(|it| it.typing.is_none()));
        for typed in moved.flat_map(|line| line.split_mut(|it| it.typing.is_none())) {
            let writers = BTreeSet::from_iter(typed.iter().filter_map(|letter| {
                let author = graph.author(graph.origin(letter.char).0);
                let withdraws = |&it: &Op| graph.author(it) == author || self.is_apart(it);
                (!letter.deletions.iter().any(withdraws)).then_some(author)
            }));
            for letter in typed {
                let insertion = graph.origin(letter.char).0;
                letter.deletions.retain(|&it| {
                    writers.contains(&graph.author(it))
                        || self.is_apart(it)
                        || graph.author(it) == graph.author(insertion) && !self.is_apart(insertion)
                });
            }
        }
    }

    /// A newline begins a line unless it was typed among the mover's words, or was deleted to join two lines.
    fn cut_into_lines(&self, letters: Vec<Letter>) -> Option<Vec<Vec<Letter>>> {
        let (mut lines, mut line) = (Vec::new(), Vec::new());
        let (mut next_kept, mut has_movers_words) = (None::<Letter>, false);
        for letter in letters.into_iter().rev() {
            line.push(letter.clone());
            if !letter.is_newline {
                has_movers_words |= letter.typing.is_none();
                next_kept = if letter.is_kept() { Some(letter) } else { next_kept };
                continue;
            }
            let joined = next_kept.as_ref().filter(|_| !letter.is_kept());
            // One colleague has typed in a line that another dropped, which is for them to settle first.
            let is_unseen = |typing| {
                letter.deletions.iter().all(|&it| self.dossier.are_concurrent([it, typing]))
            };
            if joined.is_some_and(|it| it.typing.is_some_and(is_unseen)) {
                return None;
            }
            if joined.is_none() && (letter.typing.is_none() || !has_movers_words) {
                line.reverse();
                lines.push(std::mem::take(&mut line));
                has_movers_words = false;
            }
            next_kept = next_kept.filter(|_| !letter.is_kept());
        }
        if !line.is_empty() {
            line.last().filter(|head| head.is_kept())?;
            lines.push(line.into_iter().rev().collect());
        }
        lines.reverse();
        Some(lines)
    }
}
