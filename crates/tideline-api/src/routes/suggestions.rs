//! The routes for suggested changes, and for drafts that go to a reviewer and come back.

use axum::{
    Json,
    extract::{Path, Query, State},
    response::Response,
};
use tideline::{
    Limit, Service,
    editor::{
        self, Answered, Based, Draft, MarkedUp, Markup, Redlined, SavedSuggestion, Suggest,
        Suggestions, Within,
    },
};

use super::viewed::as_json;
use crate::{Answer, Failure, routing::Routes};

pub(super) fn routes() -> Routes<Service> {
    Routes::new()
        .routes(routes!(suggestions, suggest))
        .routes(routes!(answer))
        .routes(routes!(draft))
        .routes(routes!(mark_up))
        .routes(routes!(redlined))
}

/// The suggested changes that wait for an answer. None of them is part of the text.
#[utoipa::path(get, path = "/api/dossiers/{dossier}/suggestions",
    params(("dossier" = String, Path), Within, Limit), responses((status = OK, body = Suggestions)))]
async fn suggestions(
    State(service): State<Service>,
    Path(dossier): Path<String>,
    Query(within): Query<Within>,
    Query(limit): Query<Limit>,
) -> Result<Response, Failure> {
    as_json(editor::suggestions(&service, &dossier, within, limit).await?).await
}

/// Suggests a change, or rewords one's own suggestion.
#[utoipa::path(post, path = "/api/dossiers/{dossier}/suggestions",
    request_body = Suggest, responses((status = OK, body = SavedSuggestion)))]
async fn suggest(
    State(service): State<Service>,
    Path(dossier): Path<String>,
    Json(request): Json<Suggest>,
) -> Answer<SavedSuggestion> {
    Ok(Json(editor::suggest(&service, &dossier, request).await?))
}

/// Accepts or rejects suggestions. What is accepted becomes the work of whoever accepts it.
#[utoipa::path(post, path = "/api/dossiers/{dossier}/answers",
    request_body = editor::Answer, responses((status = OK, body = Answered)))]
async fn answer(
    State(service): State<Service>,
    Path(dossier): Path<String>,
    Json(request): Json<editor::Answer>,
) -> Answer<Answered> {
    Ok(Json(editor::answer(&service, &dossier, request).await?))
}

/// A document with its formatting, and a basis by which any member's peer can give the same text again.
#[utoipa::path(get, path = "/api/dossiers/{dossier}/drafts/{document}",
    params(("dossier" = String, Path), ("document" = String, Path), Based),
    responses((status = OK, body = Draft)))]
async fn draft(
    State(service): State<Service>,
    Path((dossier, document)): Path<(String, String)>,
    Query(based): Query<Based>,
) -> Result<Response, Failure> {
    as_json(editor::draft(&service, &dossier, document, based).await?).await
}

/// Adds the changes and comments that someone outside has made on a draft, under the names that their file claims.
#[utoipa::path(post, path = "/api/dossiers/{dossier}/markup",
    request_body = Markup, responses((status = OK, body = MarkedUp)))]
async fn mark_up(
    State(service): State<Service>,
    Path(dossier): Path<String>,
    Json(request): Json<Markup>,
) -> Answer<MarkedUp> {
    Ok(Json(editor::mark_up(&service, &dossier, request).await?))
}

/// Every change of words from one version of a document to another, by position, with who made it.
#[utoipa::path(get, path = "/api/dossiers/{dossier}/redline/{document}/{from}/{to}",
    responses((status = OK, body = Vec<Redlined>)))]
async fn redlined(
    State(service): State<Service>,
    Path((dossier, document, from, to)): Path<(String, String, String, String)>,
) -> Result<Response, Failure> {
    as_json(editor::redlined(&service, &dossier, document, [from, to]).await?).await
}
