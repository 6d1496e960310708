//! The routes for this person and their dossiers.

use axum::{
    Json,
    extract::{Path, State},
    http::StatusCode,
};
use tideline::{
    Service,
    dossiers::{self, Created, Identity, NewDossier, OwnName, Summary},
};

use crate::{Answer, Failure, routing::Routes};

pub(super) fn routes() -> Routes<Service> {
    Routes::new()
        .routes(routes!(identity, rename_self))
        .routes(routes!(list, create))
        .routes(routes!(focus))
}

/// This peer's key, and its person's name.
#[utoipa::path(get, path = "/api/identity", responses((status = OK, body = Identity)))]
async fn identity(State(service): State<Service>) -> Answer<Identity> {
    Ok(Json(dossiers::identity(&service).await?))
}

/// Sets the name that this person goes by in dossiers that they make.
#[utoipa::path(post, path = "/api/identity",
    request_body = OwnName, responses((status = OK, body = Identity)))]
async fn rename_self(
    State(service): State<Service>,
    Json(request): Json<OwnName>,
) -> Answer<Identity> {
    Ok(Json(dossiers::rename_self(&service, request).await?))
}

/// The dossiers, by name.
#[utoipa::path(get, path = "/api/dossiers", responses((status = OK, body = Vec<Summary>)))]
async fn list(State(service): State<Service>) -> Answer<Vec<Summary>> {
    Ok(Json(dossiers::list(&service).await?))
}

/// Makes a dossier.
#[utoipa::path(post, path = "/api/dossiers",
    request_body = NewDossier, responses((status = OK, body = Created)))]
async fn create(
    State(service): State<Service>,
    Json(request): Json<NewDossier>,
) -> Answer<Created> {
    Ok(Json(dossiers::create(&service, request).await?))
}

/// Says that the user is looking at a dossier, which is then kept open and synced first. Answers
/// once it is open.
#[utoipa::path(post, path = "/api/dossiers/{dossier}/focus", responses((status = NO_CONTENT)))]
async fn focus(
    State(service): State<Service>,
    Path(dossier): Path<String>,
) -> Result<StatusCode, Failure> {
    dossiers::focus(&service, &dossier).await?;
    Ok(StatusCode::NO_CONTENT)
}
