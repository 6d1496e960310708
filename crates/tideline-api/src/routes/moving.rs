//! The routes for moving to a new dossier.

use axum::{
    Json,
    extract::{Path, Query, State},
};
use tideline::{
    Service, Signed,
    dossiers::Created,
    moving::{self, Agreement, Follow, Move, MovePreview, Settled, Settlement},
};

use crate::{Answer, routing::Routes};

pub(super) fn routes() -> Routes<Service> {
    Routes::new()
        .routes(routes!(preview_move))
        .routes(routes!(move_dossier))
        .routes(routes!(follow))
        .routes(routes!(call_off_move))
        .routes(routes!(settle_move))
}

/// What a move would make. Nothing is signed.
#[utoipa::path(post, path = "/api/dossiers/{dossier}/preview-move",
    request_body = Move, responses((status = OK, body = MovePreview)))]
async fn preview_move(
    State(service): State<Service>,
    Path(dossier): Path<String>,
    Json(request): Json<Move>,
) -> Answer<MovePreview> {
    Ok(Json(moving::preview_move(&service, &dossier, request).await?))
}

/// Makes a new dossier with the documents, comments, people and hubs of this one, and points the
/// members at it. Only an admin can.
#[utoipa::path(post, path = "/api/dossiers/{dossier}/move",
    params(("dossier" = String, Path), Agreement),
    request_body = Move, responses((status = OK, body = Created)))]
async fn move_dossier(
    State(service): State<Service>,
    Path(dossier): Path<String>,
    Query(agreement): Query<Agreement>,
    Json(request): Json<Move>,
) -> Answer<Created> {
    Ok(Json(moving::move_dossier(&service, &dossier, agreement, request).await?))
}

/// Fetches a first copy of the dossier that this one has moved to, and answers once it is complete.
#[utoipa::path(post, path = "/api/dossiers/{dossier}/follow",
    request_body = Follow, responses((status = OK, body = Created)))]
async fn follow(
    State(service): State<Service>,
    Path(dossier): Path<String>,
    Json(request): Json<Follow>,
) -> Answer<Created> {
    Ok(Json(moving::follow(&service, &dossier, request).await?))
}

/// Stops pointing the members at another dossier, which itself is left as it is. Only an admin can.
#[utoipa::path(post, path = "/api/dossiers/{dossier}/call-off-move",
    responses((status = OK, body = Signed)))]
async fn call_off_move(
    State(service): State<Service>,
    Path(dossier): Path<String>,
) -> Answer<Signed> {
    Ok(Json(moving::call_off_move(&service, &dossier).await?))
}

/// Settles something that a move missed.
#[utoipa::path(post, path = "/api/dossiers/{dossier}/settle-move",
    request_body = Settlement, responses((status = OK, body = Settled)))]
async fn settle_move(
    State(service): State<Service>,
    Path(dossier): Path<String>,
    Json(settlement): Json<Settlement>,
) -> Answer<Settled> {
    Ok(Json(moving::settle_move(&service, &dossier, settlement).await?))
}
