//! Carrying a colleague's changes from a moved line to its copy, word by word.
//!
//! A word that they changed is taken as they had it. Every other stays as the copy has it now, so whatever
//! the mover has written there since is kept.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use super::{Inquest, source::Letter};
use crate::{Char, Key, Op, dossier::merge::collision::rewrites::FIRST_IDEOGRAPH, limits};

/// A line of a source, and where it is now. Slot `n + 1` is the character at position `n`, so a line that
/// starts at position `n` has its head in slot `n`.
pub(super) struct Line {
    pub letters: Vec<Letter>,
    /// For each letter, the slot of its copy, if that shows.
    pub copies: Vec<Option<u32>>,
    /// The slots of the copy, from its head. There are none yet for a new line.
    pub slots: Range<u32>,
}

/// Some slots, and what takes their place: each letter, with the character that it is read from if any.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(in crate::dossier::merge::collision) struct Hunk {
    pub slots: Range<u32>,
    pub letters: Vec<(char, Option<Char>)>,
}

/// Some letters of a line, between two spaces or signs that are both in it and in its copy.
pub(super) struct Word<'a> {
    letters: &'a [Letter],
    copies: &'a [Option<u32>],
    slots: Range<u32>,
    /// The last change to it by each colleague, of those that no choice has heard.
    pub sides: BTreeMap<Key, Op>,
}

impl Word<'_> {
    /// Whether several colleagues have changed the mover's letters, so that it would read as none of them had it.
    pub fn is_contested(&self) -> bool {
        self.sides.len() > 1 && !self.is_addition()
    }

    fn is_addition(&self) -> bool {
        self.letters.iter().all(|it| it.typing.is_some()) && self.copies.iter().all(Option::is_none)
    }
}

impl Inquest<'_, '_> {
    /// The changes to a letter that no choice has heard. One that was typed and deleted again has none.
    pub(super) fn unheard(&self, letter: &Letter) -> Vec<Op> {
        let unheard = Vec::from_iter(letter.changes().filter(|&it| !self.hearings.have_heard(it)));
        let is_undone = !letter.is_kept() && letter.typing.is_some_and(|it| unheard.contains(&it));
        if is_undone { Vec::new() } else { unheard }
    }

    /// The document that some lines have gone to, and those of them that still stand whole there.
    pub(super) fn find_copies(&mut self, source: Vec<Vec<Letter>>) -> Option<(Char, Vec<Line>)> {
        let (dossier, mut lines) = (self.dossier, Vec::<Line>::new());
        let (mut root, mut last_end) = (None, None);
        let deleted = self.trail.deleted_by(self.note.moved.cut)?;
        let pairs = self.trail.pairs(self.note.op, &deleted)?.into_iter();
        let pairs = BTreeMap::from_iter(
            pairs.map(|(old, new)| if self.note.is_excluded { (new, old) } else { (old, new) }),
        );
        for letters in source {
            let mut copies = Vec::new();
            for letter in &letters {
                copies.push(self.copy_of(letter, &pairs)?);
            }
            // A head's copy may have been left to another line, so it is heeded only where there is no other.
            let has_words = letters[1..].iter().any(|it| it.typing.is_none());
            copies[0] = copies[0].filter(|_| !has_words && letters[0].typing.is_none());
            root = root.or(copies.iter().flatten().next().map(|&it| dossier.root_of(it)));
            let is_there = copies.iter().flatten().all(|&it| Some(dossier.root_of(it)) == root);
            let mut copies =
                Vec::from_iter(copies.iter().map(|it| it.map(|it| dossier.position_of(it) + 1)));
            let shown = Vec::from_iter(copies.iter().flatten().copied());
            let slots = match (&shown[..], root) {
                ([], _) if !has_words && letters[0].typing.is_some() => {
                    last_end.map(|end| end..end)
                }
                ([first, .., last] | [first @ last], Some(root))
                    if is_there && shown.is_sorted_by(|one, next| one < next) =>
                {
                    let slots = self.whole_lines(root, *first..last + 1)?;
                    copies[0] = Some(slots.start);
                    (!copies[1..].contains(&copies[0])).then_some(slots)
                }
                _ => None,
            };
            let is_free = |slots: &Range<u32>| {
                lines
                    .iter()
                    .rev()
                    .take(limits::SIDES)
                    .all(|it| it.slots.end <= slots.start || slots.end <= it.slots.start)
            };
            let slots = slots.filter(is_free);
            last_end = slots.as_ref().map(|it| it.end);
            lines.extend(slots.map(|slots| Line { letters, copies, slots }));
        }
        lines.sort_by_key(|it| (it.slots.start, it.slots.end));
        lines.is_sorted_by(|one, next| one.slots.end <= next.slots.start).then_some((root?, lines))
    }

    /// The copy of a letter, if one shows, given the first copy of each that was moved.
    fn copy_of(&mut self, letter: &Letter, pairs: &BTreeMap<Char, Char>) -> Option<Option<Char>> {
        let copy = match letter.typing {
            None => pairs.get(&letter.char).copied(),
            Some(typing) => self.hearings.have_heard(typing).then_some(letter.char),
        };
        let Some(copy) = copy else { return Some(None) };
        let found = self.trail.follow(copy)?;
        Some((found != letter.char && self.dossier.text.shown().contains(found)).then_some(found))
    }

    /// Some slots, widened to the lines that they are in.
    fn whole_lines(
        &mut self,
        root: Char,
        Range { mut start, mut end }: Range<u32>,
    ) -> Option<Range<u32>> {
        self.trail.spend((end - start) as usize)?;
        while self.dossier.letter_in(root, start) != Some('\n') {
            self.trail.spend(1)?;
            start -= 1;
        }
        while self.dossier.letter_in(root, end).is_some_and(|it| it != '\n') {
            self.trail.spend(1)?;
            end += 1;
        }
        Some(start..end)
    }

    /// The words of a line that have changes which no choice has heard; unless someone has put other
    /// lines into one of them in the copy.
    pub(super) fn changed_words<'a>(&self, root: Char, line: &'a Line) -> Option<Vec<Word<'a>>> {
        let (dossier, graph, Line { letters, copies, slots }) =
            (self.dossier, &self.dossier.graph, line);
        let is_break = |&index: &usize| {
            let next =
                letters[index + 1..].iter().take(limits::SIDES).find(|it| it.typing.is_none());
            let is_sign = || {
                !dossier.letter(letters[index].char).is_alphanumeric()
                    && next.is_none_or(|it| dossier.is_blank(it.char))
            };
            dossier.is_blank(letters[index].char)
                || dossier.letter(letters[index].char) >= FIRST_IDEOGRAPH
                || is_sign()
        };
        if self.was_replaced_before_moving(letters) {
            return None;
        }
        let shared = (0..letters.len()).filter(|&it| letters[it].is_kept() && copies[it].is_some());
        let ends = shared.filter(is_break).filter_map(|index| Some((index, copies[index]?)));
        let (mut words, mut start) = (Vec::new(), (0, slots.start));
        for end in ends.chain([(letters.len(), slots.end)]) {
            let (letters, copies) = (&letters[start.0..end.0], &copies[start.0..end.0]);
            let mut unheard = Vec::from_iter(letters.iter().flat_map(|it| self.unheard(it)));
            unheard.sort_by_cached_key(|&it| (graph.position(it).1, graph.id(it)));
            let sides = BTreeMap::from_iter(unheard.into_iter().map(|it| (graph.author(it), it)));
            let word = Word { letters, copies, slots: start.1..end.1, sides };
            start = (end.0 + 1, end.1 + 1);
            if word.sides.is_empty() {
                continue;
            }
            let newlines =
                word.slots.clone().filter(|&it| dossier.letter_in(root, it) == Some('\n'));
            if !word.is_addition()
                && newlines.count() > letters.iter().filter(|it| it.is_newline).count()
            {
                return None;
            }
            let word = Word { slots: self.slots_without_new_words(root, &word), ..word };
            if self.has_line_run_in(root, &word) || self.is_garbled(&word) {
                return None;
            }
            words.push(word);
        }
        Some(words)
    }

    /// Whether a line that a colleague put in the same place has run into the copy of a word, and would go with it.
    fn has_line_run_in(&self, root: Char, word: &Word) -> bool {
        let positions = word.slots.start.saturating_sub(1)..word.slots.end.saturating_sub(1);
        let mut runs = self.dossier.text.chars_at(root, positions);
        runs.any(|run| {
            let typing = self.dossier.graph.origin(run.end - 1).0;
            run.len() >= limits::MOVED_CHARS
                && !self.note.is_excluded
                && self.is_apart(typing)
                && word.letters.iter().all(|it| it.char != run.end - 1)
        })
    }

    /// The slots of a word, less any whole words that have been written beside it in the copy.
    fn slots_without_new_words(&self, root: Char, word: &Word) -> Range<u32> {
        let (Range { start, end }, mut copies) = (word.slots.clone(), word.copies.iter().flatten());
        let Some(&first) = copies.next().filter(|_| word.letters.iter().all(|it| !it.is_newline))
        else {
            return start..end;
        };
        let last = copies.last().map_or(first, |it| *it);
        let parts = |slot: &u32| {
            self.dossier
                .letter_in(root, *slot)
                .is_some_and(|it| it.is_whitespace() || it >= FIRST_IDEOGRAPH)
        };
        (start..first).rfind(parts).map_or(start, |it| it + 1)
            ..(last + 1..end).find(parts).unwrap_or(end)
    }

    /// Whether a colleague's letters have run into some that the mover had typed there unseen by them. The source
    /// then lacks what they replaced, so only the sentence's own mark can quote them.
    fn was_replaced_before_moving(&self, letters: &[Letter]) -> bool {
        let (dossier, graph) = (self.dossier, &self.dossier.graph);
        let run_together = |theirs: &Letter, movers: &Letter| {
            let Some(typing) = theirs.typing.filter(|_| movers.typing.is_none()) else {
                return false;
            };
            let [own, other] = [theirs, movers].map(|it| graph.origin(it.char));
            let is_word =
                [theirs, movers].iter().all(|it| dossier.letter(it.char).is_ascii_alphanumeric());
            // What they replaced may be excluded, with the deletion of the mover's letters.
            let is_on_excluded = || {
                !self.note.is_excluded
                    && self.anchor_of(own.0).is_some_and(|it| !dossier.counts_char(it.char))
            };
            !self.hearings.have_heard(typing)
                && is_word
                && (!dossier.had_seen(typing, other.0) || is_on_excluded())
        };
        let kept = Vec::from_iter(letters.iter().filter(|it| it.is_kept()));
        kept.windows(2).any(|it| run_together(it[0], it[1]) || run_together(it[1], it[0]))
    }

    /// Whether what colleagues typed in a word was marked before they knew of the move, or has lines that a choice added.
    fn is_garbled(&self, word: &Word) -> bool {
        let dossier = self.dossier;
        word.letters.iter().filter(|it| it.typing.is_some() && it.is_kept()).any(|it| {
            let (typing, mut marks) =
                (dossier.graph.origin(it.char).0, dossier.counted_notes_at(it.char));
            let is_open = |mark: Op| {
                dossier.sides_of(mark).is_some_and(|it| !it.is_empty())
                    && !dossier.is_settled(mark)
                    && !self.note.is_excluded
                    && self.is_apart(mark)
            };
            marks.any(is_open)
                || (it.is_newline
                    || dossier.graph.origin(it.char).1.len() > 2 * limits::MOVED_CHARS)
                    && !self.hearings.include(typing)
                    && dossier.is_part_of_choice(typing)
        })
    }

    /// What makes the copy of a word read as a colleague had it, or else as all of them together did. The
    /// `remains` in some slots are taken to be gone.
    pub(super) fn hunks(
        &self,
        root: Char,
        word: &Word,
        side: Option<Key>,
        remains: &BTreeSet<u32>,
    ) -> Vec<Hunk> {
        let dossier = self.dossier;
        let side = side.and_then(|it| word.sides.get(&it)).or(word.sides.values().next());
        // What they typed for a deletion is theirs, even if another has replaced it since.
        let side = side.filter(|_| word.is_contested()).map(|&last| {
            let typed = word.letters.iter().filter_map(|it| it.typing);
            let later = typed.filter(|&it| dossier.graph.reaches(it, last));
            later
                .max_by_key(|&it| (dossier.graph.position(it).1, dossier.graph.id(it)))
                .unwrap_or(last)
        });
        let sees = |edit| {
            side.is_none_or(|it| dossier.had_seen(it, edit) || self.hearings.have_heard(edit))
        };
        // What an earlier choice put in the place of the same letters is a rival to theirs.
        let is_heard = |edit: &Op| self.hearings.have_heard(*edit);
        let has_rival = word
            .letters
            .iter()
            .any(|it| it.deletions.iter().any(is_heard) && !it.deletions.iter().all(is_heard));
        let is_rival = |typing: Op| {
            has_rival
                && is_heard(&typing)
                && word.sides.values().all(|&it| !dossier.had_seen(it, typing))
        };
        let had = |it: &Letter| {
            it.typing.is_none_or(|it| sees(it) && !is_rival(it))
                && !it.deletions.iter().any(|&it| sees(it))
        };
        let (mut hunks, mut start, mut typed) = (Vec::new(), word.slots.start, Vec::new());
        for (letter, copy) in word.letters.iter().zip(word.copies).filter(|it| had(it.0)) {
            match *copy {
                Some(slot) => {
                    hunks.push(Hunk { slots: start..slot, letters: std::mem::take(&mut typed) });
                    start = slot + 1;
                }
                None => typed.push((dossier.letter(letter.char), Some(letter.char))),
            }
        }
        let present = (start..word.slots.end).filter(|it| !remains.contains(it));
        let present = present.filter_map(|it| dossier.letter_in(root, it));
        if !present.eq(typed.iter().map(|it| it.0)) {
            // If each has only added something here, there is room for both.
            let start = if word.is_addition() { word.slots.end } else { start };
            hunks.push(Hunk { slots: start..word.slots.end, letters: typed });
        }
        hunks.retain(|it| !it.slots.is_empty() || !it.letters.is_empty());
        hunks
    }
}

impl crate::Dossier {
    /// The letter in a slot. The root stands for the newline before the first line.
    pub(in crate::dossier::merge::collision) fn letter_in(
        &self,
        root: Char,
        slot: u32,
    ) -> Option<char> {
        let char = slot.checked_sub(1).map_or(Some(root), |it| self.char_at(root, it));
        char.map(|it| self.letter(it))
    }
}
