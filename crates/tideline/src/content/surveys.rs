//! The last [`Survey`] of each dossier, so that asking again costs only what has changed.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex, MutexGuard, PoisonError},
};

use tideline_core::{Char, Collision, Document, Dossier, OpId, Survey};

/// A dossier with no more operations and characters than this is surveyed in a few milliseconds.
const SMALL: u32 = 100_000;

#[derive(Clone, Default)]
pub(crate) struct Surveys(Arc<Mutex<BTreeMap<OpId, Survey>>>);

/// Where a collision is.
pub(crate) struct Place {
    pub document: Arc<Document>,
    /// Its first character.
    pub first: Char,
    /// All that is known of it, if it is whole lines that were moved. A sentence is described only on demand.
    pub lines: Option<Collision>,
}

impl Surveys {
    /// The collisions in the listed documents, by the id of the document and then in reading order.
    pub fn places(&self, dossier: &Dossier) -> Vec<Place> {
        let mut survey = self.last(dossier);
        survey.update(dossier);
        self.keep(dossier, survey)
    }

    /// The same, unless that would mean reading the whole of a large dossier.
    pub fn places_at_hand(&self, dossier: &Dossier) -> Option<Vec<Place>> {
        if dossier.graph().end().0.max(dossier.graph().char_count()) <= SMALL {
            return Some(self.places(dossier));
        }
        let mut survey = self.last(dossier);
        survey.try_update(dossier).then(|| self.keep(dossier, survey))
    }

    /// Those of the document with this id. No other document of a large dossier is read for them.
    pub fn places_in(&self, dossier: &Dossier, id: &str) -> Vec<Place> {
        let mut listed = dossier.now().documents().into_iter();
        let Some(document) = listed.find(|it| it.id.to_string() == id) else { return Vec::new() };
        let alone = || places(dossier, &Survey::of_document(dossier, document.op));
        let mut places = self.places_at_hand(dossier).unwrap_or_else(alone);
        places.retain(|it| it.document.id == document.id);
        places
    }

    fn last(&self, dossier: &Dossier) -> Survey {
        self.lock().get(&dossier.id()).cloned().unwrap_or_default()
    }

    fn keep(&self, dossier: &Dossier, survey: Survey) -> Vec<Place> {
        let places = places(dossier, &survey);
        self.lock().insert(dossier.id(), survey);
        places
    }

    fn lock(&self) -> MutexGuard<'_, BTreeMap<OpId, Survey>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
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
