//! The routes for the backup that runs by itself.

use std::sync::Arc;

use axum::{Extension, Json, extract::State, http::StatusCode};
use tideline::{
    Service,
    backup::{self, BackUpTo, Backup, Place, Places, Restore},
};

use crate::{Access, Answer, Failure, entry::not_running, routing::Routes};

pub(super) fn routes() -> Routes<Service> {
    Routes::new()
        .routes(routes!(backup_status, back_up_to))
        .routes(routes!(back_up_now))
        .routes(routes!(places))
        .routes(routes!(restore_backup))
}

/// How this home's backup stands.
#[utoipa::path(get, path = "/api/backup", responses((status = OK, body = Backup)))]
async fn backup_status(State(service): State<Service>) -> Answer<Backup> {
    Ok(Json(backup::status(&service).await?))
}

/// Chooses the backup's folder, or ends the backups.
#[utoipa::path(post, path = "/api/backup",
    request_body = BackUpTo, responses((status = OK, body = Backup)))]
async fn back_up_to(
    State(service): State<Service>,
    Json(request): Json<BackUpTo>,
) -> Answer<Backup> {
    Ok(Json(backup::back_up_to(&service, request).await?))
}

/// Brings the backup up to date. The answer's `failure` says if that did not work.
#[utoipa::path(post, path = "/api/backup/now", responses((status = OK, body = Backup)))]
async fn back_up_now(State(service): State<Service>) -> Answer<Backup> {
    Ok(Json(backup::back_up_now(&service).await?))
}

/// The folders that can be chosen from one.
#[utoipa::path(post, path = "/api/backup/places",
    request_body = Place, responses((status = OK, body = Places)))]
async fn places(Json(place): Json<Place>) -> Answer<Places> {
    Ok(Json(backup::places(place).await?))
}

/// Has a peer with no dossiers start again under the key of a backup, sealed, and then take that in.
#[utoipa::path(post, path = "/api/backup/restore",
    request_body = Restore, responses((status = NO_CONTENT)))]
async fn restore_backup(
    State(service): State<Service>,
    access: Option<Extension<Arc<Access>>>,
    Json(request): Json<Restore>,
) -> Result<StatusCode, Failure> {
    if access.is_none() {
        return Err(not_running().into());
    }
    backup::restore(&service, request).await?;
    Ok(StatusCode::NO_CONTENT)
}
