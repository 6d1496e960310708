//! Finding words in all the documents of a dossier, whatever their case.

use axum::{
    Json,
    extract::{Path, Query, State},
    response::Response,
};
use serde::{Deserialize, Serialize};
use tideline_core::Dossier;
use utoipa::{IntoParams, ToSchema};

use super::{chars_of, slice};
use crate::{Problem, Service};

const HITS: usize = 200;
const CONTEXT_CHARS: usize = 70;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Wanted {
    words: String,
}

#[derive(Serialize, ToSchema)]
pub(super) struct Hit {
    /// The id of its document.
    document: String,
    at: usize,
    before: String,
    text: String,
    after: String,
}

/// The first two hundred places where some words appear.
#[utoipa::path(get, path = "/api/dossiers/{dossier}/search",
    params(("dossier" = String, Path), Wanted), responses((status = OK, body = Vec<Hit>)))]
pub(super) async fn search(
    State(service): State<Service>,
    Path(dossier): Path<String>,
    Query(Wanted { words }): Query<Wanted>,
) -> Result<Response, Problem> {
    let scan = move |dossier: &Dossier| {
        let (view, wanted) = (dossier.now(), Vec::from_iter(words.chars().map(fold)));
        let hits = view.documents().into_iter().flat_map(|document| {
            let text = chars_of(&view, document.root);
            Vec::from_iter(hits_in(&document.id.to_string(), &text, &wanted).take(HITS))
        });
        Ok(Json(Vec::from_iter(hits.take(HITS))))
    };
    service.view(&dossier, scan).await
}

fn hits_in(document: &str, text: &[char], wanted: &[char]) -> impl Iterator<Item = Hit> {
    let matches =
        |window: &[char]| window.iter().map(|&char| fold(char)).eq(wanted.iter().copied());
    let places = text.windows(wanted.len().max(1)).enumerate();
    places.filter(move |(_, window)| matches(window)).map(|(at, window)| Hit {
        document: document.into(),
        at,
        before: slice(text, at.saturating_sub(CONTEXT_CHARS)..at),
        text: window.iter().collect(),
        after: slice(text, at + window.len()..at + window.len() + CONTEXT_CHARS),
    })
}

/// One character for one, so that positions stay true.
fn fold(char: char) -> char {
    char.to_lowercase().next().unwrap_or(char)
}
