//! Finding all the collisions of a dossier, and keeping that list up to date.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::{Arc, Mutex, MutexGuard, PoisonError},
};

use imbl::{OrdMap, OrdSet};

use super::{
    Collision,
    budget::Reach,
    excerpt::Excerpt,
    inquiry::{Inquiry, examine, fingerprint_of},
    marks::places_of,
    reader::Reader,
};
use crate::{
    Attribute, Char, Dossier, Edit, Move, Op, OpId, Refusal,
    codec::{self, Put},
    graph::{Effect, Piece},
    limits, parallel,
    ranges::union,
    storable::{Storable, store_fields},
};

/// If new edits touch more characters than this, it is simpler to survey everything afresh.
const REVISED_CHARS: usize = 1 << 16;
/// The same if what they touch has been moved, one move after another, so many times.
const REVISED_MOVES: usize = 8;
/// A dossier with no more characters than this is surveyed whole in about a second.
const PREVIEWED_CHARS: u32 = 3 << 20;

/// A thread takes so many sentences at a time, or so many changed places.
const SHARE: usize = 64;
/// What a survey finds is not stored for any other program, which might find something else.
const PROGRAM: &str = env!("CARGO_PKG_VERSION");

/// Where the collisions are, in one version of a dossier.
#[derive(Clone, Debug, Default)]
pub struct Survey {
    /// The last operation of that version, with its id.
    last: Option<(Op, OpId)>,
    /// Stands for the replica whose numbers these are.
    numbering: Arc<()>,
    /// The first character of each, or the root of a blank document.
    found: OrdSet<Char>,
    /// A character of each sentence that is marked or not according to what becomes of text that is
    /// far off, or was moved away from it. An update examines it again if anything is new within its reach.
    dependent: OrdMap<Char, Reach>,
    /// How many threads may share the work.
    threads: usize,
}

store_fields!(Survey { last, found, dependent; numbering, threads });

/// What examining some sentences has shown.
#[derive(Default)]
struct Findings {
    /// The earlier places that are in those sentences.
    cleared: Vec<Char>,
    found: Vec<Char>,
    dependent: Vec<(Char, Reach)>,
    /// The notes in their surroundings.
    notes: Vec<Op>,
}

/// The survey that a dossier and its clones [keep](Dossier::keep_survey).
#[derive(Clone, Debug, Default)]
pub(super) struct KeptSurvey(Arc<Mutex<Survey>>);

impl KeptSurvey {
    fn lock(&self) -> MutexGuard<'_, Survey> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Reads what [`Dossier::write_survey`] wrote.
    pub fn read(numbering: &Arc<()>, from: &mut codec::Reader) -> Result<Self, Refusal> {
        let is_ours = from.text(usize::MAX, "a snapshot")? == PROGRAM;
        let survey = Some(Survey::load(from)?).filter(|_| is_ours).unwrap_or_default();
        Ok(Self(Arc::new(Survey { numbering: numbering.clone(), ..survey }.into())))
    }
}

impl Survey {
    /// Surveys every sentence of a dossier.
    pub fn of(dossier: &Dossier) -> Self {
        let mut survey = Self::default();
        survey.update(dossier);
        survey
    }

    /// The same survey, which shares its further work among so many threads.
    pub fn on_threads(self, threads: usize) -> Self {
        Self { threads, ..self }
    }

    /// Moves on to another version, at the cost of the difference if it can.
    pub fn update(&mut self, dossier: &Dossier) {
        if !self.try_update(dossier) {
            let documents = Vec::from_iter(dossier.catalogue.documents.iter().copied());
            *self = Self::default().on_threads(self.threads).of_documents(dossier, &documents);
        }
    }

    /// Surveys only the document that this operation made. Once [updated](Survey::try_update), it may have some places
    /// in others too.
    pub fn of_document(dossier: &Dossier, document: Op) -> Self {
        Self::default().of_documents(dossier, &[document])
    }

    /// Has a new survey look at just these documents.
    pub fn of_documents(mut self, dossier: &Dossier, documents: &[Op]) -> Self {
        const LONG_CHARS: u32 = 64 << 10;
        let roots = documents.iter().map(|&it| dossier.graph.chars_of(it).start);
        let (long, short): (Vec<_>, Vec<_>) =
            roots.partition(|&it| dossier.length(it) > LONG_CHARS);
        let shares = Vec::from_iter(short.chunks(SHARE / 8));
        self.examine_all(&shares, |survey, reader, roots, findings| {
            for excerpt in roots.iter().filter_map(|&root| Excerpt::whole(dossier, root)) {
                survey.examine(dossier, &excerpt, 0..excerpt.sentences.len(), reader, findings);
            }
        });
        for excerpt in long.into_iter().filter_map(|root| Excerpt::whole(dossier, root)) {
            let all = excerpt.sentences.len();
            let shares = Vec::from_iter((0..all).step_by(SHARE).map(|it| it..all.min(it + SHARE)));
            self.examine_all(&shares, |survey, reader, sentences, findings| {
                survey.examine(dossier, &excerpt, sentences.clone(), reader, findings);
            });
        }
        self.note_version(dossier);
        self
    }

    /// Moves on to a later version, unless that would mean surveying everything afresh.
    pub fn try_update(&mut self, dossier: &Dossier) -> bool {
        let Some(changed) = self.changed_chars(dossier) else { return false };
        if !changed.is_empty() {
            let reached = self.take_dependent(dossier, &dossier.text.sort(changed.iter().cloned()));
            let changed =
                union(changed.into_iter().chain(reached.into_iter().map(|it| it..it + 1)));
            if self.examine_near(dossier, changed).is_none() {
                self.last = None;
                return false;
            }
            let is_gone = |&char: &Char| !dossier.shows(char) && dossier.root_of(char) != char;
            for char in Vec::from_iter(self.places().filter(is_gone)) {
                self.found.remove(&char);
            }
        }
        self.note_version(dossier);
        true
    }

    /// Takes out the sentences within whose reach are any of some characters, which are in reading order.
    fn take_dependent(&mut self, dossier: &Dossier, sorted: &[Range<Char>]) -> Vec<Char> {
        let is_reached = |reach: &Reach| {
            reach.ends.is_none_or(|(first, last)| meets(dossier, sorted, first, last))
        };
        let reached = self.dependent.iter().filter(|it| is_reached(it.1)).map(|it| *it.0);
        let reached = Vec::from_iter(reached);
        reached.iter().for_each(|char| _ = self.dependent.remove(char));
        reached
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
            let is_changed = |first, last| meets(dossier, &sorted, first, last);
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
        // Places that are close together share their sentences, so each of those is examined once.
        let mut joined = Vec::<(Char, Range<u32>)>::new();
        for (root, positions) in places {
            match joined.last_mut() {
                Some((last_root, last)) if *last_root == root && positions.start <= last.end => {
                    last.end = last.end.max(positions.end)
                }
                _ => joined.push((root, positions)),
            }
        }
        let shares = Vec::from_iter(joined.chunks(SHARE));
        self.examine_all(&shares, |survey, reader, places, findings| {
            survey.examine_places(dossier, places, reader, findings)
        })
    }

    fn examine_places(
        &self,
        dossier: &Dossier,
        places: &[(Char, Range<u32>)],
        reader: &mut Reader,
        findings: &mut Findings,
    ) {
        // How far the last place has taken the survey, so that a long sentence is read only once; and the
        // end of the last sentence that it has examined.
        let mut done = None::<(Char, u32, u32)>;
        for &(root, ref positions) in places {
            done.take_if(|it| it.0 != root);
            if done.is_some_and(|it| positions.end < it.1) {
                continue;
            }
            let reach = limits::NEIGHBOURING_SENTENCES;
            let Some(excerpt) = Excerpt::around(dossier, root, positions, 2 * reach, reader) else {
                continue;
            };
            let at = excerpt.at(positions);
            let mut near =
                at.start.saturating_sub(reach)..excerpt.sentences.len().min(at.end + reach);
            let examined_to = excerpt.positions(near.end - 1).end;
            while !near.is_empty()
                && done.is_some_and(|it| excerpt.positions(near.start).end <= it.2)
            {
                near.start += 1;
            }
            self.examine(dossier, &excerpt, near, reader, findings);
            let end = excerpt.positions(at.end - 1).end;
            let margin = end.saturating_sub(Excerpt::MARGIN_CHARS as u32);
            done = Some((root, margin.max(positions.end + 1), examined_to));
        }
    }

    /// Has each share examined, takes in what was found, and returns the notes that were met.
    fn examine_all<T: Sync>(
        &mut self,
        shares: &[T],
        examine: impl Fn(&Self, &mut Reader, &T, &mut Findings) + Sync,
    ) -> BTreeSet<Op> {
        let all = parallel::map(self.threads, shares, Reader::unlimited, |reader, share| {
            let mut findings = Findings::default();
            examine(self, reader, share, &mut findings);
            findings
        });
        all.iter().flat_map(|it| &it.cleared).for_each(|char| _ = self.found.remove(char));
        let mut all_notes = BTreeSet::new();
        for Findings { found, dependent, notes, .. } in all {
            self.found.extend(found);
            self.dependent.extend(dependent);
            all_notes.extend(notes);
        }
        all_notes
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

    /// The end of the operations of its version, if that is one that this dossier has been through.
    fn end_in(&self, dossier: &Dossier) -> Option<Op> {
        let (graph, numbering) = (&dossier.graph, &dossier.collision_index.numbering);
        let last = self.last.filter(|_| Arc::ptr_eq(&self.numbering, numbering));
        last.filter(|&(op, id)| op < graph.end() && graph.id(op) == id).map(|it| Op(it.0.0 + 1))
    }

    /// The characters at which anything has happened since, or has had its verdict changed; unless that is
    /// the note of a run, which can crowd out others that are far from it, or the verdict is a move's.
    fn changed_chars(&self, dossier: &Dossier) -> Option<Vec<Range<Char>>> {
        let (graph, end) = (&dossier.graph, self.end_in(dossier)?);
        let place = |op| places_of(&graph.piece(op).effect()).map(|at| at..at + 1);
        let (mut changed, mut restyled) = (Vec::new(), BTreeMap::<Char, Vec<_>>::new());
        let mut add = |piece: Piece| {
            match piece.effect() {
                Effect::Edit(Edit::Restored(_)) => return None,
                Effect::Edit(Edit::Moved(_) | Edit::MovedLines(_)) if piece.first() < end => {
                    return None;
                }
                Effect::Edit(Edit::Choose { marks, .. }) => {
                    changed.extend(marks.iter().copied().flat_map(place));
                }
                Effect::Edit(Edit::Format(it))
                    if it.attribute == Attribute::PARAGRAPH || it.attribute.is_line_record() =>
                {
                    let root = dossier.root_of(it.first);
                    if it.attribute == Attribute::PARAGRAPH || dossier.has_styles(root) {
                        restyled.entry(root).or_default().extend(dossier.extent_of(it));
                        changed.push(it.first..it.first + 1);
                    }
                }
                Effect::Edit(Edit::Claim(claim)) => changed.extend(claim.ranges.iter().cloned()),
                Effect::Edit(Edit::Answer(_) | Edit::Rely(_)) => {
                    changed.extend(dossier.review.chars_at_stake(graph, piece.first())?);
                }
                _ => changed.extend(piece.chars()),
            }
            changed.extend(place(piece.first()));
            Some(())
        };
        graph.pieces(end..graph.end()).try_for_each(&mut add)?;
        if graph.ledger().entries().next_back().is_some_and(|it| graph.op_of(it) >= end) {
            let then = dossier.at(graph.before(end));
            for (branch, seqs) in then.seqs_that_differ(&dossier.now()) {
                let old = seqs.start..seqs.end.min(then.seqs(branch).end);
                graph.pieces_on(branch, old).try_for_each(&mut add)?;
            }
        }
        let changed = few(changed)?;
        few([dossier.restyled_lines(&changed, restyled, REVISED_CHARS)?, changed].concat())
    }

    /// Finds which of some sentences are collisions.
    fn examine(
        &self,
        dossier: &Dossier,
        excerpt: &Excerpt,
        sentences: Range<usize>,
        reader: &mut Reader,
        findings: &mut Findings,
    ) {
        for sentence in sentences {
            let Some(narrow) = excerpt.narrow(dossier, sentence, reader) else { continue };
            findings.notes.extend(narrow.notes.iter().map(|&(_, op)| op));
            let chars = &excerpt.chars[excerpt.sentences[sentence].clone()];
            for run in chars.chunk_by(|one, next| one + 1 == *next).chain([&[excerpt.root][..]]) {
                findings.cleared.extend(self.found.range(run[0]..=run[run.len() - 1]));
            }
            let finding = examine(&narrow, excerpt, sentence, reader);
            let first = chars.first().copied();
            findings.found.extend(finding.is_collision.then(|| first.unwrap_or(excerpt.root)));
            findings.dependent.extend(first.or(narrow.chars.first().copied()).zip(finding.reach));
        }
    }
}

/// Whether any of some characters, which are in reading order, is from `first` to `last`.
fn meets(dossier: &Dossier, sorted: &[Range<Char>], first: Char, last: Char) -> bool {
    let address = |char| dossier.text.address(char);
    let first = address(first);
    let next = sorted.partition_point(|it| address(it.end - 1) < first);
    sorted.get(next).is_some_and(|it| address(it.start) <= address(last))
}

/// The union of some characters, unless they are too many to examine one place at a time.
fn few(chars: Vec<Range<Char>>) -> Option<Vec<Range<Char>>> {
    let chars = union(chars.into_iter());
    (chars.iter().map(Range::len).sum::<usize>() <= REVISED_CHARS).then_some(chars)
}

impl Dossier {
    /// Keeps a survey of all documents, for this dossier's clones and in its next snapshot. That is for a host
    /// whose clones are each an earlier or a later state of one replica.
    pub fn keep_survey(&self, survey: &Survey) {
        *self.collision_index.survey.lock() = survey.clone();
    }

    /// The last survey to be kept, which may need an [update](Survey::update).
    pub fn kept_survey(&self) -> Survey {
        self.collision_index.survey.lock().clone()
    }

    /// How many operations there were when that was made.
    pub fn surveyed_operations(&self) -> u32 {
        self.collision_index.survey.lock().last.map_or(0, |(last, _)| last.0 + 1)
    }

    pub(in crate::dossier) fn write_survey(&self, out: &mut Vec<u8>) {
        out.put_bytes(PROGRAM.as_bytes());
        Some(self.kept_survey())
            .filter(|it| it.end_in(self).is_some())
            .unwrap_or_default()
            .store(out);
    }

    /// The collisions in all documents, by the id of the document and then in reading order.
    pub fn collisions(&self) -> Vec<Collision> {
        self.collisions_of(&Survey::of(self))
    }

    /// Those in the document that this operation made.
    pub(super) fn collisions_in(&self, document: Op) -> Vec<Collision> {
        let mut all = self.collisions_of(&Survey::of_document(self, document));
        all.retain(|it| self.graph.origin(it.root).0 == document);
        all
    }

    fn collisions_of(&self, survey: &Survey) -> Vec<Collision> {
        let order = |root, position| (self.graph.id(self.graph.origin(root).0), position);
        let mut places = Vec::from_iter(survey.places());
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
