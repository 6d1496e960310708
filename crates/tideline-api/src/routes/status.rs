//! The routes for a dossier's status.

use axum::{
    Json,
    extract::{Path, Query, State},
};
use tideline::{
    Service,
    status::{self, Detail, Reach, Reviewing, Status},
};

use crate::{Answer, routing::Routes};

pub(super) fn routes() -> Routes<Service> {
    Routes::new().routes(routes!(status))
}

/// How a dossier stands.
#[utoipa::path(get, path = "/api/dossiers/{dossier}/status",
    params(("dossier" = String, Path), Detail, Reviewing, Reach), responses((status = OK, body = Status)))]
async fn status(
    State(service): State<Service>,
    Path(dossier): Path<String>,
    Query(detail): Query<Detail>,
    Query(reviewing): Query<Reviewing>,
    Query(reach): Query<Reach>,
) -> Answer<Status> {
    Ok(Json(status::status(&service, &dossier, detail, reviewing, reach).await?))
}
