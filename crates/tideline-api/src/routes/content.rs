//! The routes for documents, their collisions and excluded work.

use axum::{
    Json,
    body::Bytes,
    extract::{Path, Query, State},
    response::Response,
};
use tideline::{
    Limit, Service, Signed,
    content::{
        self, AcceptUnfinished, AsOf, Choose, Collisions, Decoded, Document, DocumentText, Edit,
        Excluded, Exported, FolderImport, FolderImported, FolderOwner, Import, Imported, Listing,
        PassageCount, PassageFilter, Restored, Scope, Unchoose, Unfinished,
    },
};

use super::viewed::{admitting, as_json};
use crate::{Answer, Failure, routing::Routes};

pub(super) fn routes() -> Routes<Service> {
    Routes::new()
        .routes(routes!(collisions))
        .routes(routes!(choose))
        .routes(routes!(unchoose))
        .routes(routes!(decode))
        .routes(routes!(folder_owner))
        .routes(routes!(export_folder, import_folder))
        .routes(routes!(documents))
        .routes(routes!(texts))
        .routes(routes!(document_text))
        .routes(routes!(text))
        .routes(routes!(edit))
        .routes(routes!(import))
        .routes(routes!(excluded))
        .routes(routes!(count_waiting))
        .routes(routes!(count_stranded_before_move))
        .routes(routes!(restore))
        .routes(routes!(dismiss))
        .routes(routes!(unfinished, accept_unfinished))
}

/// The collisions in the documents that are not deleted.
#[utoipa::path(get, path = "/api/dossiers/{dossier}/collisions",
    params(("dossier" = String, Path), Scope, AsOf), responses((status = OK, body = Collisions)))]
async fn collisions(
    State(service): State<Service>,
    Path(dossier): Path<String>,
    Query(scope): Query<Scope>,
    Query(as_of): Query<AsOf>,
) -> Result<Response, Failure> {
    as_json(content::collisions(&service, &dossier, scope, as_of).await?).await
}

/// Settles a collision for everyone. Nothing changes outside its text, but for what moved lines left behind.
#[utoipa::path(post, path = "/api/dossiers/{dossier}/choose",
    request_body = Choose, responses((status = OK, body = Signed)))]
async fn choose(
    State(service): State<Service>,
    Path(dossier): Path<String>,
    Json(request): Json<Choose>,
) -> Answer<Signed> {
    Ok(Json(content::choose(&service, &dossier, request).await?))
}

/// Takes back a choice of one's own, and nothing else. Its sentence is then a collision again.
#[utoipa::path(post, path = "/api/dossiers/{dossier}/unchoose",
    request_body = Unchoose, responses((status = OK, body = Signed)))]
async fn unchoose(
    State(service): State<Service>,
    Path(dossier): Path<String>,
    Json(request): Json<Unchoose>,
) -> Answer<Signed> {
    Ok(Json(content::unchoose(&service, &dossier, request).await?))
}

/// Reads a file in UTF-8, UTF-16 or Windows-1252. Nothing is saved.
#[utoipa::path(post, path = "/api/decode",
    request_body(content(("application/octet-stream"))),
    responses((status = OK, body = Decoded)))]
async fn decode(bytes: Bytes) -> Answer<Decoded> {
    Ok(Json(content::decode(bytes).await?))
}

/// What is needed to read a folder's record of this dossier.
#[utoipa::path(get, path = "/api/dossiers/{dossier}/folder-owner",
    responses((status = OK, body = FolderOwner)))]
async fn folder_owner(
    State(service): State<Service>,
    Path(dossier): Path<String>,
) -> Result<Response, Failure> {
    as_json(content::folder_owner(&service, &dossier).await?).await
}

/// Every document with its text, and the version that they are of.
#[utoipa::path(get, path = "/api/dossiers/{dossier}/folder",
    responses((status = OK, body = Exported)))]
async fn export_folder(
    State(service): State<Service>,
    Path(dossier): Path<String>,
) -> Result<Response, Failure> {
    as_json(content::export_folder(&service, &dossier).await?).await
}

/// Merges in what has been changed in an exported folder. A version that is not here is refused.
#[utoipa::path(post, path = "/api/dossiers/{dossier}/folder",
    request_body = FolderImport, responses((status = OK, body = FolderImported)))]
async fn import_folder(
    State(service): State<Service>,
    Path(dossier): Path<String>,
    Json(request): Json<FolderImport>,
) -> Answer<FolderImported> {
    Ok(Json(content::import_folder(&service, &dossier, request).await?))
}

/// The documents, by name.
#[utoipa::path(get, path = "/api/dossiers/{dossier}/documents",
    params(("dossier" = String, Path), Limit), responses((status = OK, body = Vec<Document>)))]
async fn documents(
    State(service): State<Service>,
    Path(dossier): Path<String>,
    Query(limit): Query<Limit>,
) -> Result<Response, Failure> {
    as_json(content::documents(&service, &dossier, limit).await?).await
}

/// Every document with its text, all as at one instant, whatever their names are.
#[utoipa::path(get, path = "/api/dossiers/{dossier}/texts",
    responses((status = OK, body = Vec<DocumentText>)))]
async fn texts(
    State(service): State<Service>,
    Path(dossier): Path<String>,
) -> Result<Response, Failure> {
    as_json(content::texts(&service, &dossier).await?).await
}

/// One document with its text.
#[utoipa::path(get, path = "/api/dossiers/{dossier}/texts/{name}",
    responses((status = OK, body = DocumentText)))]
async fn document_text(
    State(service): State<Service>,
    Path((dossier, name)): Path<(String, String)>,
) -> Result<Response, Failure> {
    as_json(content::document_text(&service, &dossier, name).await?).await
}

/// The bare text of one document.
#[utoipa::path(get, path = "/api/dossiers/{dossier}/documents/{name}",
    responses((status = OK, body = String)))]
async fn text(
    State(service): State<Service>,
    Path((dossier, name)): Path<(String, String)>,
) -> Result<Response, Failure> {
    Ok(admitting(content::text(&service, &dossier, name).await?))
}

/// Signs an edit, and answers once it is durable.
#[utoipa::path(post, path = "/api/dossiers/{dossier}/edit",
    request_body = Edit, responses((status = OK, body = Signed)))]
async fn edit(
    State(service): State<Service>,
    Path(dossier): Path<String>,
    Json(request): Json<Edit>,
) -> Answer<Signed> {
    Ok(Json(content::edit(&service, &dossier, request).await?))
}

/// Brings in whole texts. Of a document that exists, only the words that differ are replaced.
#[utoipa::path(post, path = "/api/dossiers/{dossier}/import",
    request_body = Import, responses((status = OK, body = Imported)))]
async fn import(
    State(service): State<Service>,
    Path(dossier): Path<String>,
    Json(request): Json<Import>,
) -> Answer<Imported> {
    Ok(Json(content::import(&service, &dossier, request).await?))
}

/// The excluded work, in its context and with the reasons.
#[utoipa::path(get, path = "/api/dossiers/{dossier}/excluded",
    params(("dossier" = String, Path), Listing), responses((status = OK, body = Excluded)))]
async fn excluded(
    State(service): State<Service>,
    Path(dossier): Path<String>,
    Query(listing): Query<Listing>,
) -> Result<Response, Failure> {
    as_json(content::excluded(&service, &dossier, listing).await?).await
}

/// How many excluded and stranded passages are neither restored nor dismissed.
#[utoipa::path(get, path = "/api/dossiers/{dossier}/excluded/waiting",
    responses((status = OK, body = PassageCount)))]
async fn count_waiting(
    State(service): State<Service>,
    Path(dossier): Path<String>,
) -> Result<Response, Failure> {
    as_json(content::count_waiting(&service, &dossier).await?).await
}

/// How many of those were stranded before a move, and so are in no bundle of this dossier.
#[utoipa::path(get, path = "/api/dossiers/{dossier}/excluded/before-move",
    responses((status = OK, body = PassageCount)))]
async fn count_stranded_before_move(
    State(service): State<Service>,
    Path(dossier): Path<String>,
) -> Result<Response, Failure> {
    as_json(content::count_stranded_before_move(&service, &dossier).await?).await
}

/// Signs excluded passages as one's own work. Unless `ops` are named, stranded ones are signed too.
#[utoipa::path(post, path = "/api/dossiers/{dossier}/restore",
    request_body = PassageFilter, responses((status = OK, body = Restored)))]
async fn restore(
    State(service): State<Service>,
    Path(dossier): Path<String>,
    Json(filter): Json<PassageFilter>,
) -> Answer<Restored> {
    Ok(Json(content::restore(&service, &dossier, filter).await?))
}

/// Stops counting excluded passages as waiting, on this peer alone. Nothing is signed.
#[utoipa::path(post, path = "/api/dossiers/{dossier}/dismiss",
    request_body = PassageFilter, responses((status = OK, body = PassageCount)))]
async fn dismiss(
    State(service): State<Service>,
    Path(dossier): Path<String>,
    Json(filter): Json<PassageFilter>,
) -> Result<Response, Failure> {
    as_json(content::dismiss(&service, &dossier, filter).await?).await
}

/// The large changes of which only a part is here.
#[utoipa::path(get, path = "/api/dossiers/{dossier}/unfinished",
    responses((status = OK, body = Vec<Unfinished>)))]
async fn unfinished(
    State(service): State<Service>,
    Path(dossier): Path<String>,
) -> Result<Response, Failure> {
    as_json(content::unfinished(&service, &dossier).await?).await
}

/// Ends the warning about an unfinished change, for everyone. It changes no text.
#[utoipa::path(post, path = "/api/dossiers/{dossier}/unfinished",
    request_body = AcceptUnfinished, responses((status = OK, body = Signed)))]
async fn accept_unfinished(
    State(service): State<Service>,
    Path(dossier): Path<String>,
    Json(request): Json<AcceptUnfinished>,
) -> Answer<Signed> {
    Ok(Json(content::accept_unfinished(&service, &dossier, request).await?))
}
