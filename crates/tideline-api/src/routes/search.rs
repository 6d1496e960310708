//! The routes for searching.

use axum::{
    Json,
    extract::{Path, Query, State},
    response::Response,
};
use tideline::{
    Service, Viewed,
    news::Haste,
    search::{ExhibitWords, Findings, Hit, Search, Stretch, Wanted, search_documents},
};

use super::viewed::as_json;
use crate::{Answer, Failure, routing::Routes};

pub(super) fn routes() -> Routes<Service> {
    Routes::new().routes(routes!(search_all)).routes(routes!(search)).routes(routes!(exhibit_words))
}

/// Every match in the documents, comments and held exhibits of every dossier, and what could not be searched.
#[utoipa::path(get, path = "/api/search", params(Search, Haste), responses((status = OK, body = Findings)))]
async fn search_all(
    State(service): State<Service>,
    Query(search): Query<Search>,
    Query(haste): Query<Haste>,
) -> Result<Response, Failure> {
    as_json(Viewed { value: tideline::search::search(&service, search, haste).await?, flaw: None })
        .await
}

/// The places in one dossier's documents where some words appear: first where they are together, and then
/// where they are apart. In each of those, deleted documents come last.
#[utoipa::path(get, path = "/api/dossiers/{dossier}/search",
    params(("dossier" = String, Path), Wanted), responses((status = OK, body = Vec<Hit>)))]
async fn search(
    State(service): State<Service>,
    Path(dossier): Path<String>,
    Query(wanted): Query<Wanted>,
) -> Result<Response, Failure> {
    as_json(search_documents(&service, &dossier, wanted).await?).await
}

/// A stretch of the words of an exhibit that has been fetched, as a search reads them.
#[utoipa::path(get, path = "/api/dossiers/{dossier}/exhibits/{exhibit}/words",
    params(("dossier" = String, Path), ("exhibit" = String, Path), Stretch),
    responses((status = OK, body = ExhibitWords)))]
async fn exhibit_words(
    State(service): State<Service>,
    Path((dossier, exhibit)): Path<(String, String)>,
    Query(stretch): Query<Stretch>,
) -> Answer<ExhibitWords> {
    Ok(Json(tideline::search::exhibit_words(&service, &dossier, exhibit, stretch).await?))
}
