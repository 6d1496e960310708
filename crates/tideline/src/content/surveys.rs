//! The last [`Survey`] of each dossier, so that asking again costs only what has changed.

use std::{
    collections::BTreeMap,
    sync::{Arc, LazyLock, Mutex, MutexGuard, PoisonError},
    thread,
};

use tideline_core::{Char, Collision, Document, Dossier, OpId, Survey};

use super::{
    misplaced::Layout, opposite_answers::AnswerDispute, repeats::Repeat,
    rival_formats::FormatDispute,
};

/// A dossier with no more operations and characters than this is surveyed in a few milliseconds.
const SMALL: u32 = 100_000;
/// More threads than this would leave a laptop none for typing and syncing.
const MOST_THREADS: usize = 4;

/// The default suits a copy that is no state of the peer's own replica, and remembers nothing.
#[derive(Clone, Default)]
pub(crate) struct Surveys {
    /// Whether the survey of all documents is [kept with the dossier](Dossier::keep_survey).
    are_kept: bool,
    /// For each dossier, that of the last document to be asked about by itself, after its id.
    of_documents: Arc<Mutex<BTreeMap<OpId, (OpId, Survey)>>>,
}

/// Where a collision is.
pub(crate) struct Place {
    pub document: Arc<Document>,
    /// Its first character.
    pub first: Char,
    /// All that is known of it, if it is whole lines that were moved. A sentence is described only on demand.
    pub lines: Option<Collision>,
}

/// How many threads may survey a dossier, or describe its collisions.
pub(super) fn threads_for(dossier: &Dossier) -> usize {
    static CORES: LazyLock<usize> =
        LazyLock::new(|| thread::available_parallelism().map_or(1, usize::from));
    if is_small(dossier) { 1 } else { CORES.min(MOST_THREADS) }
}

fn is_small(dossier: &Dossier) -> bool {
    dossier.graph().end().0.max(dossier.graph().char_count()) <= SMALL
}

impl Surveys {
    /// Those of a peer's own replicas.
    pub fn kept() -> Self {
        Self { are_kept: true, ..Self::default() }
    }

    /// How many collisions of every kind there are, unless that would mean reading the whole of a large dossier.
    pub fn count_at_hand(&self, dossier: &Dossier) -> Option<usize> {
        let places = self.places_at_hand(dossier)?;
        let misplaced: usize = Layout::all(dossier, None).map(|it| it.marks().len()).sum();
        let repeats = Repeat::all(dossier, None, &places).len();
        let disputes =
            FormatDispute::all(dossier, None).len() + AnswerDispute::all(dossier, None).len();
        Some(places.len() + misplaced + disputes + repeats)
    }

    /// The collisions in the listed documents, by the id of the document and then in reading order.
    pub fn places(&self, dossier: &Dossier) -> Vec<Place> {
        let mut survey = self.last(dossier);
        survey.update(dossier);
        self.keep(dossier, survey)
    }

    /// The same, unless that would mean reading the whole of a large dossier.
    pub fn places_at_hand(&self, dossier: &Dossier) -> Option<Vec<Place>> {
        if is_small(dossier) {
            return Some(self.places(dossier));
        }
        let mut survey = self.last(dossier);
        survey.try_update(dossier).then(|| self.keep(dossier, survey))
    }

    /// Those of the document with this id. No other document of a large dossier is read for them.
    pub fn places_in(&self, dossier: &Dossier, id: &str) -> Vec<Place> {
        let view = dossier.now();
        let document = id.parse().ok().and_then(|id| view.document_with_id(id));
        let Some(document) = document.filter(|it| view.lists(it.op)) else { return Vec::new() };
        let alone = || {
            // If it is most of the dossier, it is better to survey the rest too, and keep that.
            if 2 * dossier.length(document.root) > dossier.shown_count() {
                return self.places(dossier);
            }
            let last = self.lock().get(&dossier.id()).cloned();
            let last = last.filter(|it| it.0 == document.id).map(|it| it.1);
            let updated = last.and_then(|mut it| it.try_update(dossier).then_some(it));
            let survey = updated.unwrap_or_else(|| {
                let new = Survey::default().on_threads(threads_for(dossier));
                new.of_documents(dossier, &[document.op])
            });
            let places = places(dossier, &survey);
            self.lock().insert(dossier.id(), (document.id, survey));
            places
        };
        let mut places = self.places_at_hand(dossier).unwrap_or_else(alone);
        places.retain(|it| it.document.id == document.id);
        places
    }

    fn last(&self, dossier: &Dossier) -> Survey {
        let last = if self.are_kept { dossier.kept_survey() } else { Survey::default() };
        last.on_threads(threads_for(dossier))
    }

    fn keep(&self, dossier: &Dossier, survey: Survey) -> Vec<Place> {
        if self.are_kept {
            dossier.keep_survey(&survey);
        }
        self.lock().remove(&dossier.id());
        places(dossier, &survey)
    }

    fn lock(&self) -> MutexGuard<'_, BTreeMap<OpId, (OpId, Survey)>> {
        self.of_documents.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// What a survey of this very version found, in the order of [`Surveys::places`].
pub(crate) fn places(dossier: &Dossier, survey: &Survey) -> Vec<Place> {
    let documents = dossier.now().documents().into_iter();
    let documents = BTreeMap::from_iter(documents.map(|it| (it.root, Arc::new(it))));
    let place = |(first, lines)| {
        Some(Place { document: documents.get(&dossier.root_of(first))?.clone(), first, lines })
    };
    let mut sentences = Vec::from_iter(survey.places());
    let moves = dossier.collisions_of_lines(&mut sentences).into_iter();
    let moves =
        moves.map(|it| (dossier.char_at(it.root, it.positions.start).unwrap_or(it.root), Some(it)));
    let all = moves.chain(sentences.into_iter().map(|it| (it, None)));
    let mut places = Vec::from_iter(all.filter_map(place));
    places.sort_by_cached_key(|it| (it.document.id, dossier.position_of(it.first)));
    places
}
