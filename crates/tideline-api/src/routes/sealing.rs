//! The routes for sealing a home.

use axum::{Json, extract::State};
use tideline::{
    Service,
    dossiers::{self, Identity},
    sealing::{self, Assurance, RecoveryPhrase, Seal},
};

use crate::{Answer, routing::Routes};

pub(super) fn routes() -> Routes<Service> {
    Routes::new().routes(routes!(seal)).routes(routes!(assure))
}

/// Puts this home under a passphrase or the keychain, and answers with the phrase that recovers it.
#[utoipa::path(post, path = "/api/seal",
    request_body = Seal, responses((status = OK, body = RecoveryPhrase)))]
async fn seal(State(service): State<Service>, Json(request): Json<Seal>) -> Answer<RecoveryPhrase> {
    Ok(Json(sealing::seal(&service, request).await?))
}

/// Ends a warning that sealing left.
#[utoipa::path(post, path = "/api/seal/assure",
    request_body = Assurance, responses((status = OK, body = Identity)))]
async fn assure(
    State(service): State<Service>,
    Json(assurance): Json<Assurance>,
) -> Answer<Identity> {
    sealing::assure(&service, assurance).await?;
    Ok(Json(dossiers::identity(&service).await?))
}
