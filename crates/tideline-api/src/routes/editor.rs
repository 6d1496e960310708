//! The routes for versions, comments and what is unread.

use axum::{
    Json,
    extract::{Path, Query, State},
    http::StatusCode,
    response::Response,
};
use tideline::{
    Limit, Position, Service, Signed, Viewed,
    content::Document,
    editor::{
        self, Commentary, Comparison, Disclosure, Filing, MarkRead, NamedVersion, Reach, Stint,
        Thread, Unread, Version, Versioning,
    },
};

use super::viewed::{admitting, as_json};
use crate::{Answer, Failure, routing::Routes};

pub(super) fn routes() -> Routes<Service> {
    Routes::new()
        .routes(routes!(threads, remark))
        .routes(routes!(evidence))
        .routes(routes!(deleted, file))
        .routes(routes!(position))
        .routes(routes!(version))
        .routes(routes!(comparison))
        .routes(routes!(own_work))
        .routes(routes!(stints))
        .routes(routes!(last_excluded))
        .routes(routes!(unread, mark_read))
        .routes(routes!(unread_changes))
        .routes(routes!(named, change))
}

/// The comments of every document. A limit counts comments and replies together, and a long one as several.
#[utoipa::path(get, path = "/api/dossiers/{dossier}/comments",
    params(("dossier" = String, Path), Limit), responses((status = OK, body = Vec<Thread>)))]
async fn threads(
    State(service): State<Service>,
    Path(dossier): Path<String>,
    Query(limit): Query<Limit>,
) -> Result<Response, Failure> {
    as_json(editor::threads(&service, &dossier, limit).await?).await
}

/// Comments, replies, rewords, resolves or reopens.
#[utoipa::path(post, path = "/api/dossiers/{dossier}/comments",
    request_body = Commentary, responses((status = OK, body = Signed)))]
async fn remark(
    State(service): State<Service>,
    Path(dossier): Path<String>,
    Json(request): Json<Commentary>,
) -> Answer<Signed> {
    Ok(Json(editor::remark(&service, &dossier, request).await?))
}

/// A bundle that `tideline verify` can check by itself: a version and all its history, excluded
/// work included. A named version is given by its id. It is refused if it would have to hold later edits, unless those are asked for.
#[utoipa::path(get, path = "/api/dossiers/{dossier}/evidence/{version}",
    params(("dossier" = String, Path), ("version" = String, Path), Disclosure),
    responses((status = OK, body = [u8], content_type = "application/octet-stream")))]
async fn evidence(
    State(service): State<Service>,
    Path((dossier, version)): Path<(String, String)>,
    Query(disclosure): Query<Disclosure>,
) -> Result<Response, Failure> {
    Ok(admitting(editor::evidence(&service, &dossier, version, disclosure).await?))
}

/// The documents that have been deleted, and can be recovered.
#[utoipa::path(get, path = "/api/dossiers/{dossier}/filing",
    params(("dossier" = String, Path), Limit), responses((status = OK, body = Vec<Document>)))]
async fn deleted(
    State(service): State<Service>,
    Path(dossier): Path<String>,
    Query(limit): Query<Limit>,
) -> Result<Response, Failure> {
    as_json(editor::deleted(&service, &dossier, limit).await?).await
}

/// Changes the list of documents.
#[utoipa::path(post, path = "/api/dossiers/{dossier}/filing",
    request_body = Filing, responses((status = OK, body = Signed)))]
async fn file(
    State(service): State<Service>,
    Path(dossier): Path<String>,
    Json(request): Json<Filing>,
) -> Answer<Signed> {
    Ok(Json(editor::file(&service, &dossier, request).await?))
}

/// The version that this peer showed when it held so many operations, or the present one if it has no
/// more. Any request takes its `version` in place of a number or a named version's id. Unlike a number,
/// that cannot come to mean another version when the home is restored.
#[utoipa::path(get, path = "/api/dossiers/{dossier}/positions/{operations}",
    responses((status = OK, body = Position)))]
async fn position(
    State(service): State<Service>,
    Path((dossier, operations)): Path<(String, u32)>,
) -> Result<Response, Failure> {
    as_json(editor::position(&service, &dossier, operations).await?).await
}

/// One version of a document.
#[utoipa::path(get, path = "/api/dossiers/{dossier}/history/{document}/{version}",
    responses((status = OK, body = Version)))]
async fn version(
    State(service): State<Service>,
    Path((dossier, document, version)): Path<(String, String, String)>,
) -> Result<Response, Failure> {
    as_json(editor::version(&service, &dossier, document, version).await?).await
}

/// How a document changed from one version to another.
#[utoipa::path(get, path = "/api/dossiers/{dossier}/history/{document}/{from}/{to}",
    responses((status = OK, body = Comparison)))]
async fn comparison(
    State(service): State<Service>,
    Path((dossier, document, from, to)): Path<(String, String, String, String)>,
) -> Result<Response, Failure> {
    as_json(editor::comparison(&service, &dossier, document, from, to).await?).await
}

/// The passages of a document that this person wrote and that still show, in reading order.
#[utoipa::path(get, path = "/api/dossiers/{dossier}/own-work/{document}",
    responses((status = OK, body = Vec<String>)))]
async fn own_work(
    State(service): State<Service>,
    Path((dossier, document)): Path<(String, String)>,
) -> Result<Response, Failure> {
    as_json(editor::own_work(&service, &dossier, document).await?).await
}

/// Someone's latest stints that count, newest first.
#[utoipa::path(get, path = "/api/dossiers/{dossier}/stints/{who}",
    params(("dossier" = String, Path), ("who" = String, Path), Reach),
    responses((status = OK, body = Vec<Stint>)))]
async fn stints(
    State(service): State<Service>,
    Path((dossier, who)): Path<(String, String)>,
    Query(reach): Query<Reach>,
) -> Result<Response, Failure> {
    as_json(editor::stints(&service, &dossier, who, reach).await?).await
}

/// Some of what someone's latest excluded edits wrote. Unlike the list of excluded work it reads no
/// document, and so does not hold up the revocation that is being passed on at that very moment.
#[utoipa::path(get, path = "/api/dossiers/{dossier}/stints/{who}/last-excluded",
    responses((status = OK, body = String, content_type = "application/json")))]
async fn last_excluded(
    State(service): State<Service>,
    Path((dossier, who)): Path<(String, String)>,
) -> Result<Response, Failure> {
    as_json(editor::last_excluded(&service, &dossier, who).await?).await
}

/// What has changed since it was last marked as read.
#[utoipa::path(get, path = "/api/dossiers/{dossier}/unread",
    responses((status = OK, body = Unread)))]
async fn unread(
    State(service): State<Service>,
    Path(dossier): Path<String>,
) -> Result<Response, Failure> {
    as_json(editor::unread(&service, &dossier).await?).await
}

/// How one document has changed, from when it was last marked as read until a version.
#[utoipa::path(get, path = "/api/dossiers/{dossier}/unread/{document}/{until}",
    responses((status = OK, body = Comparison)))]
async fn unread_changes(
    State(service): State<Service>,
    Path((dossier, document, until)): Path<(String, String, String)>,
) -> Result<Response, Failure> {
    as_json(editor::unread_changes(&service, &dossier, document, until).await?).await
}

/// Marks one document, or all, as read up to a version.
#[utoipa::path(post, path = "/api/dossiers/{dossier}/unread",
    request_body = MarkRead, responses((status = NO_CONTENT)))]
async fn mark_read(
    State(service): State<Service>,
    Path(dossier): Path<String>,
    Json(request): Json<MarkRead>,
) -> Result<Response, Failure> {
    let flaw = editor::mark_read(&service, &dossier, request).await?.flaw;
    Ok(admitting(Viewed { value: StatusCode::NO_CONTENT, flaw }))
}

/// The named versions, the last to have arrived first.
#[utoipa::path(get, path = "/api/dossiers/{dossier}/versions",
    params(("dossier" = String, Path), Limit), responses((status = OK, body = Vec<NamedVersion>)))]
async fn named(
    State(service): State<Service>,
    Path(dossier): Path<String>,
    Query(limit): Query<Limit>,
) -> Result<Response, Failure> {
    as_json(editor::named(&service, &dossier, limit).await?).await
}

/// Names the present version, takes a name away, or restores a document.
#[utoipa::path(post, path = "/api/dossiers/{dossier}/versions",
    request_body = Versioning, responses((status = OK, body = Signed)))]
async fn change(
    State(service): State<Service>,
    Path(dossier): Path<String>,
    Json(request): Json<Versioning>,
) -> Answer<Signed> {
    Ok(Json(editor::change(&service, &dossier, request).await?))
}
