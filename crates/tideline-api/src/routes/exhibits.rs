//! The routes for exhibits.

use std::io;

use axum::{
    Json,
    body::{Body, Bytes},
    extract::{Path, Query, State},
    http::header,
    response::{IntoResponse, Response},
};
use futures_util::{Stream, TryStreamExt};
use tideline::{
    Limit, Service, Signed,
    exhibits::{
        self, Asking, Attached, AttachedMany, Branch, Branching, ExhibitChange, Exhibits,
        ExhibitsRead, Fetched, FetchedMany, Leaving, Naming, Selection,
    },
};

use crate::{Answer, Failure, routing::Routes};

const ATTACH: &str = "/api/dossiers/{dossier}/attach";
const ATTACH_MANY: &str = "/api/dossiers/{dossier}/attach-many";
const BUNDLED: &str = "/api/dossiers/{dossier}/bundled-exhibits";
/// The routes whose bodies are read as they come.
pub(crate) const STREAMED: [&str; 3] = [ATTACH, ATTACH_MANY, BUNDLED];

pub(super) fn routes() -> Routes<Service> {
    Routes::new()
        .routes(routes!(attach))
        .routes(routes!(attach_many))
        .routes(routes!(exhibit_tree))
        .routes(routes!(leave_exhibits, leaving))
        .routes(routes!(fetch_exhibits))
        .routes(routes!(write_bundled_exhibits, read_bundled_exhibits))
        .routes(routes!(change_exhibit, exhibits))
        .routes(routes!(fetch_exhibit))
        .routes(routes!(exhibit_content))
}

/// Attaches the body as an exhibit. Only its name and hash go to colleagues, who fetch the rest.
#[utoipa::path(post, path = ATTACH, params(("dossier" = String, Path), Naming),
    request_body(content(("application/octet-stream"))),
    responses((status = OK, body = Attached)))]
async fn attach(
    State(service): State<Service>,
    Path(dossier): Path<String>,
    Query(naming): Query<Naming>,
    body: Body,
) -> Answer<Attached> {
    Ok(Json(exhibits::attach(&service, &dossier, naming, parts(body)).await?))
}

/// Attaches many files. Each is a line of JSON with its `name` and its length in `bytes`, and then those bytes. One that was attached under that name before is passed over, so a request that failed can be made again.
#[utoipa::path(post, path = ATTACH_MANY, params(("dossier" = String, Path)),
    request_body(content(("application/octet-stream"))),
    responses((status = OK, body = AttachedMany)))]
async fn attach_many(
    State(service): State<Service>,
    Path(dossier): Path<String>,
    body: Body,
) -> Answer<AttachedMany> {
    Ok(Json(exhibits::attach_many(&service, &dossier, parts(body)).await?))
}

/// How the user's exhibits stand at the hubs, if she has any to leave. This asks nobody.
#[utoipa::path(get, path = "/api/dossiers/{dossier}/left-exhibits",
    responses((status = OK, body = Option<Leaving>)))]
async fn leaving(
    State(service): State<Service>,
    Path(dossier): Path<String>,
) -> Answer<Option<Leaving>> {
    Ok(Json(exhibits::leaving(&service, &dossier).await?))
}

/// Leaves them, as a running peer does by itself, and answers when every hub has them or has failed.
#[utoipa::path(post, path = "/api/dossiers/{dossier}/left-exhibits",
    responses((status = OK, body = Option<Leaving>)))]
async fn leave_exhibits(
    State(service): State<Service>,
    Path(dossier): Path<String>,
) -> Answer<Option<Leaving>> {
    Ok(Json(exhibits::leave_exhibits(&service, &dossier).await?))
}

/// One folder of exhibits, or those that a filter finds.
#[utoipa::path(get, path = "/api/dossiers/{dossier}/exhibit-tree",
    params(("dossier" = String, Path), Branching), responses((status = OK, body = Branch)))]
async fn exhibit_tree(
    State(service): State<Service>,
    Path(dossier): Path<String>,
    Query(asked): Query<Branching>,
) -> Answer<Branch> {
    Ok(Json(exhibits::exhibit_tree(&service, &dossier, asked).await?))
}

/// Fetches whatever is missing of many exhibits. A request that is abandoned keeps what has come.
#[utoipa::path(post, path = "/api/dossiers/{dossier}/fetch-exhibits",
    request_body = Selection, responses((status = OK, body = FetchedMany)))]
async fn fetch_exhibits(
    State(service): State<Service>,
    Path(dossier): Path<String>,
    Json(selection): Json<Selection>,
) -> Answer<FetchedMany> {
    Ok(Json(exhibits::fetch_exhibits(&service, &dossier, selection).await?))
}

/// Every sound segment that is here, of every file that any edit names. It follows a bundle's history.
#[utoipa::path(get, path = BUNDLED, params(("dossier" = String, Path)),
    responses((status = OK, content(("application/octet-stream")))))]
async fn write_bundled_exhibits(
    State(service): State<Service>,
    Path(dossier): Path<String>,
) -> Result<Response, Failure> {
    let parts = exhibits::write_bundled_exhibits(&service, &dossier).await?;
    let headers = [(header::CONTENT_TYPE, "application/octet-stream")];
    Ok((headers, Body::from_stream(parts)).into_response())
}

/// Takes in the exhibits of a bundle whose history has been read. Only files that the history names
/// are kept, and a damaged segment costs none of the others.
#[utoipa::path(post, path = BUNDLED, params(("dossier" = String, Path)),
    request_body(content(("application/octet-stream"))),
    responses((status = OK, body = ExhibitsRead)))]
async fn read_bundled_exhibits(
    State(service): State<Service>,
    Path(dossier): Path<String>,
    body: Body,
) -> Answer<ExhibitsRead> {
    Ok(Json(exhibits::read_bundled_exhibits(&service, &dossier, parts(body)).await?))
}

/// Makes a change. One that concerns only this laptop signs nothing.
#[utoipa::path(post, path = "/api/dossiers/{dossier}/exhibits",
    request_body = ExhibitChange, responses((status = OK, body = Option<Signed>)))]
async fn change_exhibit(
    State(service): State<Service>,
    Path(dossier): Path<String>,
    Json(change): Json<ExhibitChange>,
) -> Answer<Option<Signed>> {
    Ok(Json(exhibits::change_exhibit(&service, &dossier, change).await?))
}

/// Fetches whatever of an exhibit is missing or damaged here. A request that is abandoned keeps what has come.
#[utoipa::path(post, path = "/api/dossiers/{dossier}/exhibits/{exhibit}/fetch",
    responses((status = OK, body = Fetched)))]
async fn fetch_exhibit(
    State(service): State<Service>,
    Path((dossier, typed)): Path<(String, String)>,
) -> Answer<Fetched> {
    Ok(Json(exhibits::fetch_exhibit(&service, &dossier, typed).await?))
}

/// The bytes of an exhibit that has been fetched. If the disk has damaged them, the answer breaks off.
#[utoipa::path(get, path = "/api/dossiers/{dossier}/exhibits/{exhibit}/content",
    params(("dossier" = String, Path), ("exhibit" = String, Path), exhibits::ByteRange),
    responses((status = OK, content(("application/octet-stream")))))]
async fn exhibit_content(
    State(service): State<Service>,
    Path((dossier, exhibit)): Path<(String, String)>,
    Query(range): Query<exhibits::ByteRange>,
) -> Result<Response, Failure> {
    let (size_bytes, parts) = exhibits::exhibit_content(&service, &dossier, exhibit, range).await?;
    // A colleague chose these bytes, so no browser may take them for a page, or keep them on its disk.
    let headers = [
        (header::CONTENT_TYPE, "application/octet-stream"),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
        (header::CACHE_CONTROL, "no-store"),
    ];
    let length = [(header::CONTENT_LENGTH, size_bytes)];
    Ok((headers, length, Body::from_stream(parts)).into_response())
}

/// The exhibits, and who is known to hold each.
#[utoipa::path(get, path = "/api/dossiers/{dossier}/exhibits",
    params(("dossier" = String, Path), Limit, Asking), responses((status = OK, body = Exhibits)))]
async fn exhibits(
    State(service): State<Service>,
    Path(dossier): Path<String>,
    Query(limit): Query<Limit>,
    Query(asking): Query<Asking>,
) -> Answer<Exhibits> {
    Ok(Json(exhibits::exhibits(&service, &dossier, limit, asking).await?))
}

fn parts(body: Body) -> impl Stream<Item = io::Result<Bytes>> + Send + Unpin {
    body.into_data_stream().map_err(io::Error::other)
}
