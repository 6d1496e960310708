//! Following a character to its copy, through the notes of moves that were made letter for letter.
//!
//! Such a note's source is what its cut deleted between its two ends, so the nth character of that is
//! the nth of the copy. Anyone can sign any note, so the letters are compared before one is believed.

use std::{
    cell::OnceCell,
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    rc::Rc,
};

use imbl::OrdSet;

use crate::{
    Char, Dossier, Edit, Move, Op, graph::Effect, limits, ranges::union, storable::store_fields,
};

/// The steps that one trail may take: so many, and so many more for each character whose insertion
/// counts, so that every move pays for itself. A step is the work of reading one character.
const STEPS: usize = 200_000;
const STEPS_PER_CHAR: usize = 8;
/// The steps that it takes to look up a note.
pub(super) const NOTE_STEPS: usize = 16;
/// So many characters at each end of a range are tried, since those at the very end may have been replaced.
const END_CHARS: usize = 64;
/// Those are sought among so many, of which the rest are excluded.
const EXCLUDED_CHARS: usize = 1024;

/// The notes of moves, whether they count or not.
#[derive(Clone, Debug, Default)]
pub(super) struct Copies {
    /// Each note of sentences or of lines, after its cut.
    by_cut: OrdSet<(Op, Op)>,
    /// Each note of lines, after the first character of its copy.
    pub of_lines: OrdSet<(Char, Op)>,
}

store_fields!(Copies { by_cut, of_lines });

impl Copies {
    /// The notes that name a cut.
    pub fn notes_of(&self, cut: Op) -> impl Iterator<Item = Op> {
        self.by_cut.range((cut, Op(0))..=(cut, Op(u32::MAX))).map(|it| it.1)
    }

    pub fn take_in(&mut self, op: Op, effect: &Effect) {
        match effect {
            Effect::Edit(Edit::Moved(moved)) if !moved.is_untraced() => {
                self.by_cut.insert((moved.cut, op));
            }
            Effect::Edit(Edit::MovedLines(moved)) => {
                self.by_cut.insert((moved.cut, op));
                self.of_lines.insert((moved.copy.start, op));
            }
            _ => {}
        }
    }
}

/// What has been found out about where text went. Its steps are spent only on operations that count, and
/// in the order of their ids, so it finds the same on every replica.
pub(in crate::dossier) struct Trail<'a> {
    dossier: &'a Dossier,
    steps_taken: usize,
    /// How many it may take beyond [`STEPS`].
    further_steps: OnceCell<usize>,
    deletions_of: Box<dyn FnMut(Char) -> Option<Vec<Op>> + 'a>,
    /// The copies of each character that a cut deleted.
    cuts: BTreeMap<Op, Rc<BTreeMap<Char, Vec<Char>>>>,
    /// What each cut deleted, in reading order.
    deleted: BTreeMap<Op, Rc<[Char]>>,
}

impl<'a> Trail<'a> {
    pub fn new(dossier: &'a Dossier) -> Self {
        let (steps_taken, further_steps, cuts, deleted) = Default::default();
        let deletions_of = Box::new(dossier.counted_deletions_of());
        Self { dossier, steps_taken, further_steps, deletions_of, cuts, deleted }
    }

    /// Pays for some work. Once that has failed, it always does.
    pub(super) fn spend(&mut self, steps: usize) -> Option<()> {
        self.steps_taken += steps;
        let further = || STEPS_PER_CHAR * self.dossier.text.visibility.inserted_count();
        let beyond = self.steps_taken.saturating_sub(STEPS);
        (beyond == 0 || beyond <= *self.further_steps.get_or_init(further)).then_some(())
    }

    /// The counted deletions of a character, in order of their ids; unless they are too many to compare.
    pub(super) fn deletions_of(&mut self, char: Char) -> Option<Vec<Op>> {
        let mut deletions = (self.deletions_of)(char)?;
        self.spend(deletions.len().max(1))?;
        if deletions.len() > 1 {
            deletions.sort_by_cached_key(|&it| self.dossier.graph.id(it));
        }
        Some(deletions)
    }

    /// The ends of the text that a comment was made on, where that is now.
    pub fn follow_comment(&mut self, comment: Op, ends: [Char; 2]) -> [Char; 2] {
        let [first, last] = ends.map(|it| self.before_excluded_move(comment, it));
        let is_in_order = |&(first, last): &(Char, Char)| {
            let dossier = self.dossier;
            dossier.root_of(first) == dossier.root_of(last)
                && dossier.text.address(first) <= dossier.text.address(last)
        };
        let ends = self.follow_range(first.zip(last).filter(is_in_order).map_or(ends, Into::into));
        super::retyped::retyped_ends(self.dossier, self, ends).unwrap_or(ends)
    }

    /// The original of a character, if its move is excluded and an edit had seen the note of that. Every replica
    /// then holds that note.
    fn before_excluded_move(&mut self, edit: Op, copy: Char) -> Option<Char> {
        let dossier = self.dossier;
        let paste = Some(dossier.graph.origin(copy).1).filter(|_| !dossier.counts_char(copy))?;
        let notes =
            dossier.collision_index.copies.of_lines.range((paste.start, Op(0))..(copy + 1, Op(0)));
        let &(_, note) = notes.rev().take(limits::SIDES).find(|it| dossier.had_seen(edit, it.1))?;
        let Effect::Edit(Edit::MovedLines(moved)) = dossier.graph.piece(note).effect() else {
            return None;
        };
        let deleted = self.deleted_by(moved.cut)?;
        self.pairs(note, &deleted)?.get((copy - moved.copy.start) as usize).map(|it| it.0)
    }

    /// The ends of a range of text where it is now. It stays where it was if any of its first or last
    /// words still show there, or if it has not all gone to one place.
    fn follow_range(&mut self, ends @ [first, last]: [Char; 2]) -> [Char; 2] {
        let (dossier, text) = (self.dossier, &self.dossier.text);
        let is_word = |&char: &Char| !dossier.is_blank(char);
        if ends.iter().any(|it| text.shown().contains(*it) && is_word(it)) {
            return ends;
        }
        let range = text.address(first)..=text.address(last);
        let is_within = |char: &Char| range.contains(&text.address(*char));
        let forward = [first].into_iter().chain(text.following(first).flatten());
        let earlier = |&it: &Char| Some(text.previous(it)).filter(|_| it != first);
        let backward = std::iter::successors(Some(last), earlier);
        let mut end_of = |chars: &mut dyn Iterator<Item = Char>| {
            let counted = chars.take_while(is_within).take(EXCLUDED_CHARS);
            let counted = counted.filter(|&it| dossier.counts_char(it));
            let words = counted.take(END_CHARS).filter(is_word);
            let mut ends = words.filter_map(|it| self.follow(it)).peekable();
            let nearest = ends.peek().copied();
            ends.find(|&it| text.shown().contains(it)).or(nearest)
        };
        let found = end_of(&mut { forward }).zip(end_of(&mut { backward }));
        let is_whole = |&(from, to): &(Char, Char)| {
            [from, to].iter().all(|it| !is_within(it))
                && dossier.root_of(from) == dossier.root_of(to)
                && text.address(from) <= text.address(to)
        };
        found.filter(is_whole).map_or(ends, Into::into)
    }

    /// A character if it shows or was never moved; or else its copy, or the copy of that, preferring one
    /// that shows. There is none if the steps have run out.
    pub fn follow(&mut self, char: Char) -> Option<Char> {
        self.copies_of(char)?.pop()
    }

    /// A character, its copies, and theirs in turn, as far as the first that shows.
    pub(super) fn copies_of(&mut self, char: Char) -> Option<Vec<Char>> {
        let (mut found, mut next) = (vec![char], 0);
        let mut known = BTreeSet::new();
        while let Some(&char) = found.get(next) {
            next += 1;
            if self.dossier.text.shown().contains(char) {
                break;
            }
            for cut in self.deletions_of(char)? {
                found.extend(self.copies_by(cut, char)?.into_iter().filter(|&it| known.insert(it)));
            }
        }
        found.truncate(next);
        Some(found)
    }

    /// The copies that were made of a character which one cut deleted.
    pub(super) fn copies_by(&mut self, cut: Op, char: Char) -> Option<Vec<Char>> {
        let copies = match self.cuts.get(&cut) {
            Some(copies) => copies.clone(),
            None => {
                let copies = Rc::new(self.read_cut(cut)?);
                self.cuts.entry(cut).or_insert(copies).clone()
            }
        };
        Some(copies.get(&char).cloned().unwrap_or_default())
    }

    fn read_cut(&mut self, cut: Op) -> Option<BTreeMap<Char, Vec<Char>>> {
        let (dossier, graph) = (self.dossier, &self.dossier.graph);
        let mut notes = Vec::from_iter(dossier.notes_of_cut(cut));
        let mut copies = BTreeMap::<Char, Vec<Char>>::new();
        if notes.is_empty() {
            return Some(copies);
        }
        self.spend(notes.len() * NOTE_STEPS)?;
        let deleted = self.deleted_by(cut)?;
        notes.sort_by_cached_key(|&it| graph.id(it));
        for note in notes {
            for (char, copy) in self.pairs(note, &deleted)? {
                let known = copies.entry(char).or_default();
                let is_new = known.len() < limits::MOVES_FOLLOWED && !known.contains(&copy);
                known.extend(is_new.then_some(copy));
            }
        }
        Some(copies)
    }

    /// What a cut deleted, in reading order.
    pub(super) fn deleted_by(&mut self, cut: Op) -> Option<Rc<[Char]>> {
        if let Some(known) = self.deleted.get(&cut) {
            return Some(known.clone());
        }
        let deleted = union(self.dossier.graph.piece(cut).chars());
        self.spend(deleted.iter().map(Range::len).sum())?;
        let sorted = self.dossier.text.sort(deleted).into_iter().flatten().collect();
        Some(self.deleted.entry(cut).or_insert(sorted).clone())
    }

    /// Each character of the source of a note with its copy, given all that its cut deleted. There are
    /// none if the two texts differ.
    pub(super) fn pairs(&mut self, note: Op, deleted: &[Char]) -> Option<Vec<(Char, Char)>> {
        let (dossier, graph) = (self.dossier, &self.dossier.graph);
        let (Move { first, last, copy, .. }, is_head) = match graph.piece(note).effect() {
            Effect::Edit(Edit::Moved(moved)) => (moved, false),
            Effect::Edit(Edit::MovedLines(moved)) => (moved, true),
            _ => return Some(Vec::new()),
        };
        let before = |address| deleted.partition_point(|&it| dossier.text.address(it) < address);
        let start = before(dossier.text.address(*first) + u64::from(is_head));
        let source = deleted.get(start..before(dossier.text.address(*last) + 1));
        let is_in_one_document = dossier.root_of(*first) == dossier.root_of(*last);
        let source =
            source.filter(|it| is_in_one_document && it.len() == copy.len()).unwrap_or_default();
        self.spend(source.len())?;
        let is_exact = source.iter().map(|&it| dossier.letter(it)).eq(graph.chars(copy.clone()));
        Some(source.iter().copied().zip(copy.clone()).filter(|_| is_exact).collect())
    }
}

impl Dossier {
    /// Gives the copies that noted moves have made of a hidden character, and theirs in turn, as far as the
    /// first that shows.
    pub fn moved_copies(&self) -> impl FnMut(Char) -> Vec<Char> {
        let mut trail = None;
        move |char| {
            let trail = trail.get_or_insert_with(|| Trail::new(self));
            trail.copies_of(char).into_iter().flatten().skip(1).collect()
        }
    }

    /// The counted notes of moves that the author of a cut has signed for it.
    pub(in crate::dossier) fn notes_of_cut(&self, cut: Op) -> impl Iterator<Item = Op> {
        let graph = &self.graph;
        let counted =
            self.collision_index.copies.notes_of(cut).filter(|&it| self.verdicts.counts(graph, it));
        counted.filter(move |&it| graph.author(it) == graph.author(cut))
    }

    /// The letter of a character, shown or not. A document's root stands for the newline before its first line.
    pub(super) fn letter(&self, char: Char) -> char {
        let letter = self.graph.is_text(char).then(|| self.graph.chars(char..char + 1).next());
        letter.flatten().unwrap_or('\n')
    }

    pub(super) fn is_blank(&self, char: Char) -> bool {
        self.letter(char).is_whitespace()
    }

    /// Whether the insertion of a character counts.
    pub(in crate::dossier) fn counts_char(&self, char: Char) -> bool {
        self.text.visibility.is_inserted(char)
    }
}
