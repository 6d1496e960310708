//! The routes for logs, bundles and their verification.

use axum::{
    Json,
    body::{Body, Bytes},
    extract::{Path, Query, State},
    http::header,
    response::{IntoResponse, Response},
};
use tideline::{
    Service,
    history::{self, Await, Awaited, BundleRead, Explanation, LogLine, Names, Tips, Verified},
    status::Detail,
};

use super::viewed::as_json;
use crate::{Answer, Failure, routing::Routes};

pub(super) fn routes() -> Routes<Service> {
    Routes::new()
        .routes(routes!(log))
        .routes(routes!(tips))
        .routes(routes!(write_bundle, read_bundle))
        .routes(routes!(missing))
        .routes(routes!(await_operations))
        .routes(routes!(verify_dossier))
        .routes(routes!(verify_bundle))
        .routes(routes!(why))
}

/// Every operation, one to a line, ancestors first.
#[utoipa::path(get, path = "/api/dossiers/{dossier}/log",
    responses((status = OK, body = LogLine, content_type = "application/jsonl")))]
async fn log(
    State(service): State<Service>,
    Path(dossier): Path<String>,
) -> Result<impl IntoResponse, Failure> {
    let chunks = history::log(&service, &dossier).await?;
    Ok(([(header::CONTENT_TYPE, "application/jsonl")], Body::from_stream(chunks)))
}

/// Names all that is here, so that another peer can be asked to `await` it, or for what is `missing`.
#[utoipa::path(get, path = "/api/dossiers/{dossier}/tips",
    params(("dossier" = String, Path), Detail), responses((status = OK, body = Tips)))]
async fn tips(
    State(service): State<Service>,
    Path(dossier): Path<String>,
    Query(detail): Query<Detail>,
) -> Result<Response, Failure> {
    as_json(history::tips(&service, &dossier, detail).await?).await
}

/// A bundle of the whole history. One from a damaged copy says that it is only part of it.
#[utoipa::path(get, path = "/api/dossiers/{dossier}/bundle",
    responses((status = OK, content(("application/octet-stream")))))]
async fn write_bundle(
    State(service): State<Service>,
    Path(dossier): Path<String>,
) -> Result<Vec<u8>, Failure> {
    Ok(history::write_bundle(&service, &dossier).await?)
}

/// A bundle of all but these operations and their past. Names that are not known here are ignored.
#[utoipa::path(post, path = "/api/dossiers/{dossier}/missing", request_body = Names,
    responses((status = OK, content(("application/octet-stream")))))]
async fn missing(
    State(service): State<Service>,
    Path(dossier): Path<String>,
    Json(names): Json<Names>,
) -> Result<Vec<u8>, Failure> {
    Ok(history::missing(&service, &dossier, names).await?)
}

/// Takes in a bundle, with every check of a sync and none of its budgets. Given the whole id of a
/// dossier that is not here, it makes a first copy. If a pack is bad, the good ones before it stay.
#[utoipa::path(post, path = "/api/dossiers/{dossier}/bundle",
    request_body(content(("application/octet-stream"))),
    responses((status = OK, body = BundleRead)))]
async fn read_bundle(
    State(service): State<Service>,
    Path(dossier): Path<String>,
    bytes: Bytes,
) -> Answer<BundleRead> {
    Ok(Json(history::read_bundle(&service, &dossier, bytes).await?))
}

/// Answers the moment that some operations are all saved and decided here, or when time is up.
#[utoipa::path(post, path = "/api/dossiers/{dossier}/await",
    request_body = Await, responses((status = OK, body = Awaited)))]
async fn await_operations(
    State(service): State<Service>,
    Path(dossier): Path<String>,
    Json(request): Json<Await>,
) -> Answer<Awaited> {
    Ok(Json(history::await_operations(&service, &dossier, request).await?))
}

/// Checks that the disk holds a dossier, rebuilds it from its operations alone, and checks that it
/// shows what this peer shows. A damaged copy fails, and so does one with a damaged exhibit.
#[utoipa::path(post, path = "/api/dossiers/{dossier}/verify",
    responses((status = OK, body = Verified)))]
async fn verify_dossier(
    State(service): State<Service>,
    Path(dossier): Path<String>,
) -> Answer<Verified> {
    Ok(Json(history::verify_dossier(&service, &dossier).await?))
}

/// Checks a bundle by itself, of any dossier, and then compares it with the copy here if there is
/// one. Nothing is stored.
#[utoipa::path(post, path = "/api/verify",
    request_body(content = [u8], content_type = "application/octet-stream"),
    responses((status = OK, body = Verified)))]
async fn verify_bundle(State(service): State<Service>, bytes: Bytes) -> Answer<Verified> {
    Ok(Json(history::verify_bundle(&service, bytes).await?))
}

/// Why an operation counts, or does not.
#[utoipa::path(get, path = "/api/dossiers/{dossier}/operations/{op}",
    responses((status = OK, body = Explanation)))]
async fn why(
    State(service): State<Service>,
    Path((dossier, op)): Path<(String, String)>,
) -> Result<Response, Failure> {
    as_json(history::why(&service, &dossier, op).await?).await
}
