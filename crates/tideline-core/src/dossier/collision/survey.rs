//! Finding all the collisions of a dossier, and keeping that list up to date.

use std::{collections::BTreeSet, ops::Range};

use super::{Wording, excerpt::Excerpt, inquiry::Inquiry, reader::Reader};
use crate::{
    Char, Dossier, Edit, Op, OpId,
    graph::{Effect, Piece},
    limits,
    ranges::union,
};

/// If new edits touch more characters than this, it is simpler to survey everything afresh.
const REVISED_CHARS: usize = 1 << 16;
/// A dossier with no more characters than this is surveyed whole in about a second.
const PREVIEWED_CHARS: u32 = 3 << 20;

/// A sentence that reads as nobody who changed it ever saw it, or that was marked when it did.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Collision {
    /// The root of its document.
    pub root: Char,
    /// Its positions in the present text. There is at least one.
    pub positions: Range<u32>,
    /// The other ways in which people left it. There are none if too many changed it at once.
    pub wordings: Vec<Wording>,
    /// Whether one of those people had seen an edit to it that no longer counts.
    pub follows_exclusion: bool,
    /// The edits that the wordings are read from.
    pub(super) sides: Vec<Op>,
    pub(super) open_marks: Vec<Op>,
    pub(super) landmark: Char,
}

/// Where the collisions are, in one version of a dossier.
#[derive(Clone, Debug, Default)]
pub struct Survey {
    /// The last operation of that version, with its id.
    last: Option<(Op, OpId)>,
    /// The first character of each.
    found: BTreeSet<Char>,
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
        self.found.clear();
        let reader = &mut Reader::unlimited();
        for &document in dossier.catalogue.documents.iter() {
            if let Some(excerpt) = Excerpt::whole(dossier, dossier.graph.chars_of(document).start) {
                self.examine(dossier, &excerpt, 0..excerpt.sentences.len(), reader);
            }
        }
        self.note_version(dossier);
    }

    /// Moves on to a later version, unless that would mean surveying everything afresh.
    pub fn try_update(&mut self, dossier: &Dossier) -> bool {
        let Some(changed) = self.changed_chars(dossier) else { return false };
        self.examine_near(dossier, changed);
        self.found.retain(|&char| dossier.shows(char));
        self.note_version(dossier);
        true
    }

    /// Surveys only where these edits insert or delete, or everywhere if that is simpler; unless they
    /// are a flood, whose author's removal must not wait for it.
    pub fn near<'a>(dossier: &Dossier, edits: impl Iterator<Item = Piece<'a>>) -> Option<Self> {
        let Some(chars) = few(edits.flat_map(|piece| piece.chars()).collect()) else {
            return (dossier.graph.char_count() <= PREVIEWED_CHARS).then(|| Self::of(dossier));
        };
        let mut survey = Self::default();
        survey.examine_near(dossier, chars);
        Some(survey)
    }

    fn examine_near(&mut self, dossier: &Dossier, changed: Vec<Range<Char>>) {
        let places = dossier.text.sort(changed).into_iter().map(|chars| {
            let [start, last] = [chars.start, chars.end - 1].map(|it| dossier.position_of(it));
            (dossier.root_of(chars.start), start..last + u32::from(dossier.shows(chars.end - 1)))
        });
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
            self.examine(
                dossier,
                &excerpt,
                at.start.saturating_sub(reach)..all.min(at.end + reach),
                reader,
            );
            let end = excerpt.positions(at.end - 1).end;
            let margin = end.saturating_sub(Excerpt::MARGIN_CHARS as u32);
            done = Some((root, margin.max(positions.end + 1)));
        }
    }

    /// The first character of each collision. [`Dossier::collision_at`] describes one.
    pub fn places(&self) -> impl Iterator<Item = Char> {
        self.found.iter().copied()
    }

    fn note_version(&mut self, dossier: &Dossier) {
        let last = dossier.graph.end().0.checked_sub(1).map(Op);
        self.last = last.map(|last| (last, dossier.graph.id(last)));
    }

    /// The characters at which anything has happened since, unless verdicts may have changed.
    fn changed_chars(&self, dossier: &Dossier) -> Option<Vec<Range<Char>>> {
        let graph = &dossier.graph;
        let (last, _) = self.last.filter(|&(op, id)| op < graph.end() && graph.id(op) == id)?;
        let place = |op| match graph.piece(op).effect() {
            Effect::Edit(&(Edit::Mark { at, .. } | Edit::Choose { at, .. })) => Some(at..at + 1),
            _ => None,
        };
        let mut changed = Vec::new();
        for piece in graph.pieces(Op(last.0 + 1)..graph.end()) {
            match piece.effect() {
                Effect::Permission { .. } => return None,
                Effect::Edit(Edit::Choose { marks, .. }) => {
                    changed.extend(marks.iter().copied().filter_map(place));
                }
                _ => changed.extend(piece.chars()),
            }
            changed.extend(place(piece.first()));
        }
        few(changed)
    }

    fn examine(
        &mut self,
        dossier: &Dossier,
        excerpt: &Excerpt,
        sentences: Range<usize>,
        reader: &mut Reader,
    ) {
        for sentence in sentences.filter(|&it| !excerpt.text(it).is_empty()) {
            let chars = &excerpt.chars[excerpt.sentences[sentence].clone()];
            if !self.found.is_empty() {
                chars.iter().for_each(|char| _ = self.found.remove(char));
            }
            if is_collision(dossier, excerpt, sentence, reader) == Some(true) {
                self.found.insert(chars[0]);
            }
        }
    }
}

/// The union of some characters, unless they are too many to examine one place at a time.
fn few(chars: Vec<Range<Char>>) -> Option<Vec<Range<Char>>> {
    let chars = union(chars.into_iter());
    (chars.iter().map(Range::len).sum::<usize>() <= REVISED_CHARS).then_some(chars)
}

fn is_collision(
    dossier: &Dossier,
    excerpt: &Excerpt,
    sentence: usize,
    reader: &mut Reader,
) -> Option<bool> {
    let narrow = excerpt.narrow(dossier, sentence, reader)?;
    let inquiry = Inquiry::new(&narrow, excerpt, sentence);
    if !inquiry.open_marks().is_empty() {
        return Some(true);
    }
    if inquiry.is_plain() {
        return Some(false);
    }
    let wide = excerpt.wide(dossier, sentence, reader)?;
    Some(!Inquiry::new(&wide, excerpt, sentence).reads_as_someone_left_it())
}

impl Dossier {
    /// The collisions in all documents, by the id of the document and then in reading order.
    pub fn collisions(&self) -> Vec<Collision> {
        let places = Vec::from_iter(Survey::of(self).places());
        let mut collisions = Vec::from_iter(places.iter().filter_map(|&it| self.collision_at(it)));
        collisions.sort_by_cached_key(|Collision { root, positions, .. }| {
            (self.graph.id(self.graph.origin(*root).0), positions.start)
        });
        collisions
    }

    /// Describes one of the [places](Survey::places) that a survey of this version found.
    pub fn collision_at(&self, first: Char) -> Option<Collision> {
        let (root, position) = (self.root_of(first), self.position_of(first));
        let (neighbours, reader) = (limits::NEIGHBOURING_SENTENCES, &mut Reader::unlimited());
        let excerpt = Excerpt::around(self, root, &(position..position + 1), neighbours, reader)?;
        let begins_there = |&it: &usize| excerpt.positions(it).start == position;
        let sentence = (0..excerpt.sentences.len()).find(begins_there)?;
        let stretch = excerpt.wide(self, sentence, reader)?;
        let inquiry = Inquiry::new(&stretch, &excerpt, sentence);

        let open_marks = inquiry.open_marks();
        let mut sides = inquiry.sides();
        for &mark in &open_marks {
            if let Effect::Edit(Edit::Mark { sides: marked, .. }) = self.graph.piece(mark).effect()
            {
                sides.extend(marked);
            }
        }
        sides.sort_by_cached_key(|&side| self.graph.id(side));
        sides.dedup();
        sides.truncate(if stretch.is_crowded { 0 } else { limits::SIDES });
        let sights = Vec::from_iter(sides.iter().map(|&side| stretch.sight(side)));
        Some(Collision {
            root,
            positions: excerpt.positions(sentence),
            wordings: inquiry.wordings(&sides),
            follows_exclusion: sights.iter().any(|it| it.sees_excluded(&inquiry.contributions)),
            landmark: inquiry.landmark(&sights),
            sides,
            open_marks,
        })
    }

    fn shows(&self, char: Char) -> bool {
        self.text.shown().contains(char)
    }
}
