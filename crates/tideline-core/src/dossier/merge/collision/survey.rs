//! Finding all the collisions of a dossier, and keeping that list up to date.

use std::{collections::BTreeSet, ops::Range, sync::Arc};

use super::{
    Collision,
    excerpt::Excerpt,
    inquiry::{Inquiry, examine, fingerprint_of},
    marks::places_of,
    reader::Reader,
};
use crate::{
    Char, Dossier, Edit, Move, Op, OpId,
    graph::{Effect, Piece},
    limits,
    ranges::union,
};

/// If new edits touch more characters than this, it is simpler to survey everything afresh.
const REVISED_CHARS: usize = 1 << 16;
/// The same if what they touch has been moved, one move after another, so many times.
const REVISED_MOVES: usize = 8;
/// A dossier with no more characters than this is surveyed whole in about a second.
const PREVIEWED_CHARS: u32 = 3 << 20;

/// Where the collisions are, in one version of a dossier.
#[derive(Clone, Debug, Default)]
pub struct Survey {
    /// The last operation of that version, with its id.
    last: Option<(Op, OpId)>,
    /// Stands for the replica whose numbers these are.
    numbering: Arc<()>,
    /// The first character of each, or the root of a blank document.
    found: BTreeSet<Char>,
    /// A character of each sentence that is marked or not according to what becomes of text that is
    /// far off, or was moved away from it. They are few, so every update examines them again.
    dependent: BTreeSet<Char>,
}

impl Survey {
    /// Surveys every sentence of a dossier.
    pub fn of(dossier: &Dossier) -> Self {
        let mut survey = Self::default();
        survey.update(dossier);
        survey
    }

    /// Moves on to another version, at the cost of the difference if it can.
    pub fn update(&mut self, dossier: &Dossier) {
        if self.try_update(dossier) {
            return;
        }
        *self = Self::default();
        let reader = &mut Reader::unlimited();
        for &document in dossier.catalogue.documents.iter() {
            self.examine_document(dossier, document, reader);
        }
        self.note_version(dossier);
    }

    /// Surveys only the document that this operation made.
    pub fn of_document(dossier: &Dossier, document: Op) -> Self {
        let mut survey = Self::default();
        survey.examine_document(dossier, document, &mut Reader::unlimited());
        survey
    }

    fn examine_document(&mut self, dossier: &Dossier, document: Op, reader: &mut Reader) {
        if let Some(excerpt) = Excerpt::whole(dossier, dossier.graph.chars_of(document).start) {
            self.examine(dossier, &excerpt, 0..excerpt.sentences.len(), reader);
        }
    }

    /// Moves on to a later version, unless that would mean surveying everything afresh.
    pub fn try_update(&mut self, dossier: &Dossier) -> bool {
        let Some(mut changed) = self.changed_chars(dossier) else { return false };
        if !changed.is_empty() {
            let dependent = std::mem::take(&mut self.dependent).into_iter();
            changed = union(changed.into_iter().chain(dependent.map(|it| it..it + 1)));
        }
        if self.examine_near(dossier, changed).is_none() {
            self.last = None;
            return false;
        }
        self.found.retain(|&char| dossier.shows(char) || dossier.root_of(char) == char);
        self.note_version(dossier);
        true
    }

    /// Surveys only where these edits insert or delete, or everywhere if that is simpler; unless they
    /// are a flood, whose author's removal must not wait for it.
    pub fn near<'a>(dossier: &Dossier, edits: impl Iterator<Item = Piece<'a>>) -> Option<Self> {
        let mut survey = Self::default();
        let chars = few(edits.flat_map(|piece| piece.chars()).collect());
        match chars.and_then(|chars| survey.examine_near(dossier, chars)) {
            Some(()) => Some(survey),
            None => (dossier.graph.char_count() <= PREVIEWED_CHARS).then(|| Self::of(dossier)),
        }
    }

    /// Examines the sentences near some characters, and those that they have been moved to; unless
    /// the moves go on so far that it is simpler to survey everything.
    fn examine_near(&mut self, dossier: &Dossier, mut changed: Vec<Range<Char>>) -> Option<()> {
        let (mut followed, mut runs) = (BTreeSet::new(), BTreeSet::new());
        for _ in 0..REVISED_MOVES {
            let doubled = changed.iter().map(|it| dossier.doubled_with(it, &mut runs));
            let doubled = Option::<Vec<_>>::from_iter(doubled)?.concat();
            if !doubled.is_empty() {
                changed = few([changed, doubled].concat())?;
            }
            let sorted = dossier.text.sort(changed);
            let moves = self.examine_at(dossier, &sorted);
            let is_changed = |first, last| {
                let [first, last] = [first, last].map(|it| dossier.text.address(it));
                let next = sorted.partition_point(|it| dossier.text.address(it.end - 1) < first);
                sorted.get(next).is_some_and(|it| dossier.text.address(it.start) <= last)
            };
            let other_end = |op| {
                let Move { first, last, ref copy, .. } = *dossier.move_of(op)?;
                if is_changed(first, last) && followed.insert((op, copy.start)) {
                    return Some(copy.clone());
                }
                // Deleting one of two copies of a sentence settles the other.
                let is_withdrawn = dossier.first_letter(copy).is_none()
                    && (copy.len() == 1 || is_changed(copy.start, copy.end - 1));
                (is_withdrawn && followed.insert((op, first))).then_some(first..first + 1)
            };
            changed = few(moves.into_iter().filter_map(other_end).collect())?;
            if changed.is_empty() {
                return Some(());
            }
        }
        None
    }

    /// Examines the sentences near some characters that are in reading order. Returns their notes.
    fn examine_at(&mut self, dossier: &Dossier, sorted: &[Range<Char>]) -> BTreeSet<Op> {
        let places = sorted.iter().map(|chars| {
            let [start, last] = [chars.start, chars.end - 1].map(|it| dossier.position_of(it));
            (dossier.root_of(chars.start), start..last + u32::from(dossier.shows(chars.end - 1)))
        });
        let mut notes = BTreeSet::new();
        let reader = &mut Reader::unlimited();
        // How far the last place has taken the survey, so that a long sentence is read only once.
        let mut done = None::<(Char, u32)>;
        for (root, positions) in places {
            if done.is_some_and(|it| it.0 == root && positions.end < it.1) {
                continue;
            }
            let reach = limits::NEIGHBOURING_SENTENCES;
            let Some(excerpt) = Excerpt::around(dossier, root, &positions, 2 * reach, reader)
            else {
                continue;
            };
            let at = excerpt.at(&positions);
            let all = excerpt.sentences.len();
            let near = at.start.saturating_sub(reach)..all.min(at.end + reach);
            notes.extend(self.examine(dossier, &excerpt, near, reader));
            let end = excerpt.positions(at.end - 1).end;
            let margin = end.saturating_sub(Excerpt::MARGIN_CHARS as u32);
            done = Some((root, margin.max(positions.end + 1)));
        }
        notes
    }

    /// The first character of each marked sentence, or the root of a blank document that is marked.
    /// [`Dossier::collisions_at`] describes them.
    pub fn places(&self) -> impl Iterator<Item = Char> {
        self.found.iter().copied()
    }

    fn note_version(&mut self, dossier: &Dossier) {
        let last = dossier.graph.end().0.checked_sub(1).map(Op);
        self.last = last.map(|last| (last, dossier.graph.id(last)));
        self.numbering = dossier.collision_index.numbering.clone();
    }

    /// The characters at which anything has happened since, unless verdicts may have changed, or a run has
    /// been noted, which can crowd out others that are far from it.
    fn changed_chars(&self, dossier: &Dossier) -> Option<Vec<Range<Char>>> {
        let graph = &dossier.graph;
        let last =
            self.last.filter(|_| Arc::ptr_eq(&self.numbering, &dossier.collision_index.numbering));
        let (last, _) = last.filter(|&(op, id)| op < graph.end() && graph.id(op) == id)?;
        let place = |op| places_of(&graph.piece(op).effect()).map(|at| at..at + 1);
        let mut changed = Vec::new();
        for piece in graph.pieces(Op(last.0 + 1)..graph.end()) {
            match piece.effect() {
                Effect::Permission { .. } | Effect::Edit(Edit::Restored(_)) => return None,
                Effect::Edit(Edit::Choose { marks, .. }) => {
                    changed.extend(marks.iter().copied().flat_map(place));
                }
                Effect::Edit(Edit::Claim(claim)) => changed.extend(claim.ranges.iter().cloned()),
                _ => changed.extend(piece.chars()),
            }
            changed.extend(place(piece.first()));
        }
        few(changed)
    }

    /// Finds which of some sentences are collisions, and returns the notes in their surroundings.
    fn examine(
        &mut self,
        dossier: &Dossier,
        excerpt: &Excerpt,
        sentences: Range<usize>,
        reader: &mut Reader,
    ) -> Vec<Op> {
        let mut notes = Vec::new();
        for sentence in sentences {
            let Some(narrow) = excerpt.narrow(dossier, sentence, reader) else { continue };
            notes.extend(narrow.notes.iter().map(|&(_, op)| op));
            let chars = &excerpt.chars[excerpt.sentences[sentence].clone()];
            if !self.found.is_empty() {
                chars.iter().for_each(|char| _ = self.found.remove(char));
            }
            self.found.remove(&excerpt.root);
            let finding = examine(&narrow, excerpt, sentence, reader);
            let first = chars.first().copied();
            self.found.extend(finding.is_collision.then(|| first.unwrap_or(excerpt.root)));
            let hidden = narrow.chars.first().copied();
            self.dependent.extend(first.or(hidden).filter(|_| finding.looks_further));
        }
        notes
    }
}

/// The union of some characters, unless they are too many to examine one place at a time.
fn few(chars: Vec<Range<Char>>) -> Option<Vec<Range<Char>>> {
    let chars = union(chars.into_iter());
    (chars.iter().map(Range::len).sum::<usize>() <= REVISED_CHARS).then_some(chars)
}

impl Dossier {
    /// The collisions in all documents, by the id of the document and then in reading order.
    pub fn collisions(&self) -> Vec<Collision> {
        let order = |root, position| (self.graph.id(self.graph.origin(root).0), position);
        let mut places = Vec::from_iter(Survey::of(self).places());
        let mut all = self.collisions_of_lines(&mut places);
        places.sort_by_cached_key(|&first| order(self.root_of(first), self.position_of(first)));
        all.extend(self.collisions_at(places.into_iter()).map(|(_, collision)| collision));
        all.sort_by_cached_key(|it| order(it.root, it.positions.start));
        all
    }

    /// Whether the sentence with this shown letter is a collision, or has been settled by a choice that `matters`.
    pub(in crate::dossier) fn is_or_was_a_collision(
        &self,
        letter: Char,
        matters: impl Fn(Op) -> bool,
    ) -> bool {
        let (root, at, reader) =
            (self.root_of(letter), self.position_of(letter), &mut Reader::unlimited());
        let reach = 2 * limits::NEIGHBOURING_SENTENCES;
        let answer =
            Excerpt::around(self, root, &(at..at + 1), reach, reader).and_then(|excerpt| {
                let sentence =
                    (0..excerpt.sentences.len()).find(|&it| excerpt.positions(it).contains(&at))?;
                let narrow = excerpt.narrow(self, sentence, reader)?;
                let present = fingerprint_of(excerpt.text(sentence));
                let cells = Inquiry::new(&narrow, &excerpt, sentence).with_gaps;
                let is_chosen = narrow.notes.iter().filter(|it| cells.contains(&it.0)).any(
                    |&(_, op)| match self.graph.piece(op).effect() {
                        Effect::Edit(Edit::Choose { text, marks, .. }) => {
                            (*text == present || !marks.is_empty()) && matters(op)
                        }
                        _ => false,
                    },
                );
                Some(is_chosen || examine(&narrow, &excerpt, sentence, reader).is_collision)
            });
        answer == Some(true)
    }

    fn shows(&self, char: Char) -> bool {
        self.text.shown().contains(char)
    }
}
