//! The routes for a dossier's hubs.

use axum::{
    Json,
    extract::{Path, State},
    response::Response,
};
use tideline::{
    Service,
    hubs::{self, ChangeHubs, Hubs},
};
use utoipa_axum::router::OpenApiRouter;

use super::viewed::as_json;
use crate::{Answer, Failure};

pub(super) fn routes() -> OpenApiRouter<Service> {
    OpenApiRouter::new().routes(routes!(hubs, change_hubs))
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
