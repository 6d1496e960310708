//! The routes for damaged copies.

use axum::{
    Json,
    extract::{Path, State},
};
use tideline::{
    Service,
    damage::{self, AcceptLoss, Damage},
};

use crate::{Answer, routing::Routes};

pub(super) fn routes() -> Routes<Service> {
    Routes::new().routes(routes!(list_damage)).routes(routes!(accept_loss))
}

/// The damage in every dossier that is known to have some. Opening a dossier is what finds it.
#[utoipa::path(get, path = "/api/damage", responses((status = OK, body = Vec<Damage>)))]
async fn list_damage(State(service): State<Service>) -> Answer<Vec<Damage>> {
    Ok(Json(damage::list_damage(&service).await?))
}

/// Stops waiting for what is missing, and answers with what that was. The damaged file is kept, and
/// so is every bar unless `readmit` is given. With `half_copy`, it stops waiting for the rest of a first
/// copy instead.
#[utoipa::path(post, path = "/api/dossiers/{dossier}/accept-loss",
    request_body = AcceptLoss, responses((status = OK, body = Damage)))]
async fn accept_loss(
    State(service): State<Service>,
    Path(dossier): Path<String>,
    Json(request): Json<AcceptLoss>,
) -> Answer<Damage> {
    Ok(Json(damage::accept_loss(&service, &dossier, request).await?))
}
