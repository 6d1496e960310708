//! The routes for sealing a home.

use axum::{Json, extract::State};
use tideline::{
    Service,
    sealing::{self, RecoveryPhrase, Seal},
};
use utoipa_axum::router::OpenApiRouter;

use crate::Answer;

pub(super) fn routes() -> OpenApiRouter<Service> {
    OpenApiRouter::new().routes(routes!(seal))
}

/// Puts this home under a passphrase or the keychain, and answers with the phrase that recovers it.
#[utoipa::path(post, path = "/api/seal",
    request_body = Seal, responses((status = OK, body = RecoveryPhrase)))]
async fn seal(State(service): State<Service>, Json(request): Json<Seal>) -> Answer<RecoveryPhrase> {
    Ok(Json(sealing::seal(&service, request).await?))
}
