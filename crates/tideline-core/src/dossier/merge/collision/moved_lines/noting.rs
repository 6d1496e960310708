//! Noticing that some lines which an author has pasted are exactly lines that they have cut.
//!
//! It reads only their own log, so the order of the two makes no difference, and nor does whether they
//! came from the editor, from commands or from an import.

use std::{
    cell::LazyCell,
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use crate::{
    Author, Char, Dossier, Edit, Move, Op, Refusal,
    dossier::merge::collision::{Trail, homes::Homes},
    graph::{Effect, Piece},
    limits,
    ranges::union,
};

/// One save reads so many characters in search of those that stood beside its author's cuts.
const SEARCHED_CHARS: usize = 1 << 16;

/// The end of each copy that has been noted, by its start.
type Copies = BTreeMap<Char, Char>;

/// A line of the text that one operation cut or pasted.
struct Line {
    op: Op,
    /// For a line that was cut, the newline or the root before it.
    head: Char,
    chars: Vec<Char>,
    text: String,
    /// Whether it comes straight after the line before it in its list.
    follows: bool,
}

impl Author<'_> {
    /// Signs a note of each move of lines that the edits from `first` on have completed.
    pub(in crate::dossier::merge::collision) fn note_moved_lines(
        &mut self,
        first: Op,
    ) -> Result<(), Refusal> {
        for moved in self.moved_lines(first) {
            let cut = moved.cut;
            let note = self.edit(&Edit::MovedLines(moved))?;
            let marks = self.marks_of_revived(note, cut).unwrap_or_default();
            marks.iter().try_for_each(|it| self.edit(it).map(drop))?;
        }
        Ok(())
    }

    /// A mark for each line that the import of an older file has moved, though it had been deleted since. Its author
    /// had seen that deletion, so nothing else would say that the file lacked it.
    fn marks_of_revived(&self, note: Op, cut: Op) -> Option<Vec<Edit>> {
        let (dossier, is_new) = (self.dossier(), cut >= self.start());
        let last =
            self.graph().prev(self.start()).filter(|_| is_new && self.recorder.is_planned())?;
        let mut trail = Trail::new(dossier);
        let deleted = trail.deleted_by(cut)?;
        let pairs = trail.pairs(note, &deleted)?;
        let lines = pairs.split(|it| dossier.letter(it.0) == '\n');
        let mark = |&(source, at): &(Char, Char)| {
            let mut sides = trail.deletions_of(source)?;
            // One cut may move some lines, and delete others.
            let is_move = |cut: Op, trail: &mut Trail| {
                trail.copies_by(cut, source).is_none_or(|it| !it.is_empty())
                    || dossier.moves_out_of(source..source + 1).any(|it| it.1.cut == cut)
            };
            sides.retain(|&it| dossier.had_seen(last, it) && !is_move(it, &mut trail));
            (!sides.is_empty()).then_some(Edit::Mark { at, sides })
        };
        Some(lines.filter_map(<[_]>::first).filter_map(mark).collect())
    }

    fn moved_lines(&self, first: Op) -> Vec<Move> {
        let (dossier, graph) = (self.dossier(), self.graph());
        let clipped = graph.pieces(first..graph.end()).map(|it| dossier.clipped_lines_chars(&it));
        let clipped = clipped.sum::<usize>().min(limits::PAST_CUT_CHARS);
        if clipped == 0 {
            return Vec::new();
        }
        let (branch, last) = graph.position(Op(graph.end().0 - 1));
        let start = graph.position(first).1.saturating_sub(limits::MOVE_EDITS);
        let recent = graph.pieces_on(branch, start.max(graph.branch(branch).seqs.start)..last + 1);
        let (mut room, mut cuts, mut pasted) =
            (limits::MOVE_SEARCH_CHARS + clipped, Vec::new(), Vec::new());
        let (mut copied, vacated) = (Copies::new(), LazyCell::new(|| self.vacated_lines(first)));
        for piece in Vec::from_iter(recent).into_iter().rev() {
            let chars = match piece.effect() {
                // A line that goes where another has moved from brings no newline, and may be short.
                Effect::Pasted { anchor, chars }
                    if piece.first() >= first
                        && chars.len() < limits::MOVED_CHARS
                        && vacated.contains(&anchor.char) =>
                {
                    chars.len()
                }
                _ => dossier.clipped_lines_chars(&piece),
            };
            match (piece.effect(), room.checked_sub(chars).filter(|_| chars > 0)) {
                (Effect::Edit(Edit::MovedLines(moved)), _) => {
                    _ = copied.insert(moved.copy.start, moved.copy.end)
                }
                (_, None) => continue,
                (Effect::Pasted { .. }, Some(_)) => pasted.push(piece),
                (_, Some(_)) => cuts.push(piece),
            }
            room -= chars;
        }
        if cuts.is_empty() || pasted.is_empty() {
            return Vec::new();
        }
        let lines_pasted_by = |paste: &Piece| {
            let chars = Vec::from_iter(paste.chars().flatten());
            dossier.lines_of(paste.first(), chars[0], &chars)
        };
        // One of the two must be new, and most saves are only a cut or only a paste.
        let has_new_cut = cuts[0].first() >= first;
        pasted.retain(|it| has_new_cut || it.first() >= first);
        let pasted = Vec::from_iter(pasted.iter().flat_map(lines_pasted_by));
        let texts = |is_new: bool| {
            let lines = pasted.iter().filter(|it| it.has_words() && (!is_new || it.op >= first));
            BTreeSet::from_iter(lines.map(|it| it.text.as_str()))
        };
        let (all, new) = (texts(false), texts(true));
        let may_be_source = |cut: &&Piece| {
            let texts = if cut.first() >= first { &all } else { &new };
            !texts.is_empty() && graph.spell(cut.chars()).split('\n').any(|it| texts.contains(it))
        };
        let most = limits::MOVES_FOLLOWED + pasted.iter().filter(|it| it.op >= first).count();
        let (new_cuts, old_cuts) = cuts.split_at(cuts.partition_point(|it| it.first() >= first));
        let cuts = new_cuts
            .iter()
            .filter(may_be_source)
            .chain(old_cuts.iter().filter(may_be_source).take(most));
        let mut steps = SEARCHED_CHARS;
        let cut = Vec::from_iter(cuts.map_while(|it| self.lines_cut_by(it, &mut steps)).flatten());
        if cut.is_empty() { Vec::new() } else { self.matches(&cut, &pasted, copied, first) }
    }

    /// The first character of each line that the edits from `first` on have both cut by itself and pasted.
    fn vacated_lines(&self, first: Op) -> BTreeSet<Char> {
        let (dossier, graph) = (self.dossier(), self.graph());
        let clipped =
            graph.pieces(first..graph.end()).filter(|it| dossier.clipped_lines_chars(it) > 0);
        let (pastes, cuts): (Vec<_>, Vec<_>) =
            clipped.partition(|it| matches!(it.effect(), Effect::Pasted { .. }));
        let pastes = Vec::from_iter(pastes.iter().map(|it| graph.spell(it.chars())));
        let lines = BTreeSet::from_iter(pastes.iter().flat_map(|it| it.split('\n')));
        let moved = cuts.iter().filter(|it| lines.contains(graph.spell(it.chars()).as_str()));
        let starts = moved.flat_map(|it| it.chars()).map(|it| it.start);
        starts
            .filter(|&it| self.is_placed(it) && dossier.letter(dossier.text.previous(it)) == '\n')
            .collect()
    }

    /// The longest runs of lines that were both cut and pasted. No character that is `copied` is a copy again.
    fn matches(&self, cut: &[Line], pasted: &[Line], mut copied: Copies, first: Op) -> Vec<Move> {
        let (homes, mut moves, mut left) = (Homes::of(self, first), Vec::new(), vec![cut]);
        let mut trail = Trail::new(self.dossier());
        // Pastes are sought first in the document of each cut, and then anywhere.
        for is_at_home in [true, false].into_iter().filter(|&it| !it || homes.are_several()) {
            let home = |line: &Line| homes.root(line.op).filter(|_| is_at_home);
            let mut by_text = BTreeMap::<_, Vec<usize>>::new();
            for (index, line) in pasted.iter().enumerate().filter(|it| it.1.has_words()) {
                if !is_at_home || home(line).is_some() {
                    by_text.entry((home(line), line.text.as_str())).or_default().push(index);
                }
            }
            for mut cut in std::mem::take(&mut left) {
                let mut next = 0;
                while let Some(line) = cut.get(next) {
                    let alike = by_text.get(&(home(line), line.text.as_str()));
                    let pastes = alike.into_iter().flatten().map(|&index| &pasted[index..]);
                    let found = self.longest_run(&cut[next..], pastes, &copied, first, &mut trail);
                    let Some((count, moved)) = found else {
                        next += 1;
                        continue;
                    };
                    copied.insert(moved.copy.start, moved.copy.end);
                    moves.push(moved);
                    left.push(&cut[..next]);
                    (cut, next) = (&cut[next + count..], 0);
                }
                left.push(cut);
            }
        }
        moves
    }

    /// The move of the most lines from the start of `cut` to the start of one of some `pastes`, after their number.
    fn longest_run<'a>(
        &self,
        cut: &[Line],
        pastes: impl Iterator<Item = &'a [Line]>,
        copied: &Copies,
        first: Op,
        trail: &mut Trail,
    ) -> Option<(usize, Move)> {
        let line = &cut[0];
        let runs = pastes.take(limits::MOVES_FOLLOWED).filter_map(|pasted| {
            let count = self.lines_in_common(cut, pasted, copied);
            let (last, copy) = (&cut[count.checked_sub(1)?], &pasted[..count]);
            let copy = copy[0].chars[0]..copy[count - 1].chars.last()? + 1;
            let moved = Move { first: line.head, last: *last.chars.last()?, cut: line.op, copy };
            // A short line may well be like one that was there before, by chance.
            let is_telling = pasted[0].op >= first || moved.copy.len() >= limits::MOVED_CHARS;
            let is_new = line.op.max(pasted[0].op) >= first;
            (is_new && is_telling && self.is_plausible(&moved)).then_some((count, moved))
        });
        runs.min_by_key(|it| Reverse(it.0)).filter(|_| {
            // Text can be pasted many times, and has moved only to the first of those places.
            let destination = trail.follow(line.chars[0]).filter(|_| line.op < self.start());
            destination.is_none_or(|it| !self.dossier().text.shown().contains(it))
        })
    }

    /// How many lines from the start of each list one note can tie together. The last of them has words.
    fn lines_in_common(&self, cut: &[Line], pasted: &[Line], copied: &Copies) -> usize {
        let (mut count, mut length) = (0, 0);
        let is_copied =
            |char: &Char| copied.range(..=char).next_back().is_some_and(|it| char < it.1);
        for (index, (source, copy)) in cut.iter().zip(pasted).enumerate() {
            length += source.chars.len() + usize::from(index > 0);
            // A like line that was written with the cut one, or after the paste, is not its source.
            let is_older = |&char: &Char| self.graph().origin(char).0 < copy.op;
            if source.text != copy.text
                || index > 0 && !(source.follows && copy.follows)
                || length > limits::COPY_CHARS
                || copy.chars.first().is_some_and(is_copied)
                || !source.chars.iter().max().is_none_or(is_older)
            {
                break;
            }
            count = if source.has_words() { index + 1 } else { count };
        }
        count
    }

    /// The lines of which a deletion took every letter, unless that takes more than so many steps to tell.
    fn lines_cut_by(&self, cut: &Piece, steps: &mut usize) -> Option<Vec<Line>> {
        let (dossier, text, op) = (self.dossier(), &self.dossier().text, cut.first());
        let mut deletions_of = dossier.counted_deletions_of();
        let was_unseen = |edit: Op| {
            edit < self.start()
                && op >= self.start()
                && self.recorder.was_planned_without(dossier, edit)
        };
        let mut first_shown_then = |chars: &mut dyn Iterator<Item = Char>| {
            for char in chars {
                *steps = steps.checked_sub(1)?;
                let was_shown = dossier.graph.origin(char).0 < op
                    && dossier.counts_char(char)
                    // An import cuts a line as its file had it, without what colleagues have done there since.
                    && !was_unseen(dossier.graph.origin(char).0)
                    && deletions_of(char).is_some_and(|all| all.iter().all(|&it| it >= op || was_unseen(it)));
                if was_shown || !dossier.graph.is_text(char) {
                    return Some(Some(char));
                }
            }
            Some(None)
        };
        let stretches = text.sort(union(cut.chars().filter(|it| self.is_placed(it.start))));
        let (mut lines, mut passage) = (Vec::new(), Vec::new());
        for (index, Range { start, end }) in stretches.iter().cloned().enumerate() {
            passage.extend(start..end);
            let after = first_shown_then(&mut text.following(end - 1).flatten())?;
            if after.is_some() && after == stretches.get(index + 1).map(|it| it.start) {
                continue;
            }
            let earlier = std::iter::successors(Some(passage[0]), |&it| Some(text.previous(it)));
            let before = first_shown_then(&mut earlier.skip(1))??;
            let mut found = dossier.lines_of(op, before, &passage);
            if after.is_some_and(|it| dossier.letter(it) != '\n') {
                found.pop();
            }
            if dossier.letter(before) != '\n' && !found.is_empty() {
                found.remove(0);
            }
            found.iter_mut().take(1).for_each(|it| it.follows = false);
            lines.append(&mut found);
            passage.clear();
        }
        Some(lines)
    }
}

impl Line {
    fn has_words(&self) -> bool {
        !self.text.trim().is_empty()
    }
}

impl Dossier {
    /// How many characters a piece pastes or cuts, or none if they are likelier to be a few keystrokes.
    fn clipped_lines_chars(&self, piece: &Piece) -> usize {
        if !matches!(piece.effect(), Effect::Pasted { .. } | Effect::Edit(Edit::Delete { .. })) {
            return 0;
        }
        let count = piece.chars().map(|it| it.len()).sum();
        let has_newline = || piece.chars().flat_map(|it| self.graph.chars(it)).any(|it| it == '\n');
        if count >= limits::MOVED_CHARS || count > 1 && has_newline() { count } else { 0 }
    }

    /// Some characters that come after `head`, cut at each newline.
    fn lines_of(&self, op: Op, head: Char, chars: &[Char]) -> Vec<Line> {
        let begin =
            |head, follows| Line { op, head, chars: Vec::new(), text: String::new(), follows };
        let (mut lines, mut line) = (Vec::new(), begin(head, false));
        for run in chars.chunk_by(|&one, &next| next == one + 1) {
            for (&char, letter) in run.iter().zip(self.graph.chars(run[0]..run[run.len() - 1] + 1))
            {
                if letter == '\n' {
                    lines.push(std::mem::replace(&mut line, begin(char, true)));
                } else {
                    line.chars.push(char);
                    line.text.push(letter);
                }
            }
        }
        lines.push(line);
        lines
    }
}
