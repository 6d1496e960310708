//! The routes for a dossier's hubs, and for the pool from which a new one's are drawn.

use axum::{
    Json,
    extract::{Path, State},
    response::Response,
};
use tideline::{
    Service,
    hubs::{self, ChangeHubs, Hubs},
    pool,
};

use super::viewed::as_json;
use crate::{Answer, Failure, routing::Routes};

pub(super) fn routes() -> Routes<Service> {
    Routes::new().routes(routes!(hubs, change_hubs)).routes(routes!(hub_pool, change_hub_pool))
}

/// The hubs of a dossier.
#[utoipa::path(get, path = "/api/dossiers/{dossier}/hubs", responses((status = OK, body = Hubs)))]
async fn hubs(
    State(service): State<Service>,
    Path(dossier): Path<String>,
) -> Result<Response, Failure> {
    as_json(hubs::hubs(&service, &dossier).await?).await
}

/// Adds and removes hubs, and answers with the new list. Only an admin can.
#[utoipa::path(post, path = "/api/dossiers/{dossier}/hubs",
    request_body = ChangeHubs, responses((status = OK, body = Hubs)))]
async fn change_hubs(
    State(service): State<Service>,
    Path(dossier): Path<String>,
    Json(change): Json<ChangeHubs>,
) -> Answer<Hubs> {
    Ok(Json(hubs::change_hubs(&service, &dossier, change).await?))
}

/// The hubs of which each new dossier lists two, unless it is given others.
#[utoipa::path(get, path = "/api/pool", responses((status = OK, body = Hubs)))]
async fn hub_pool(State(service): State<Service>) -> Answer<Hubs> {
    Ok(Json(pool::pool(&service).await?))
}

/// Adds and removes such hubs, and answers with the new pool.
#[utoipa::path(post, path = "/api/pool", request_body = ChangeHubs, responses((status = OK, body = Hubs)))]
async fn change_hub_pool(
    State(service): State<Service>,
    Json(change): Json<ChangeHubs>,
) -> Answer<Hubs> {
    Ok(Json(pool::change_pool(&service, change).await?))
}
