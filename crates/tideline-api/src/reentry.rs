//! Letting a browser back in after a restart.
//!
//! While the peer is stopped anyone on this machine can listen on its port, and an open editor would
//! send them the token. So a token lasts for one run. What lasts longer is a secret that a browser
//! is given once and never sends: it proves that it has it, for this run and this address alone.

use std::sync::Arc;

use axum::{
    Extension, Json,
    extract::State,
    http::{HeaderMap, header},
};
use ring::hmac;
use serde::{Deserialize, Serialize};
use tideline_store::{Durability, Home};
use utoipa::ToSchema;

use crate::{Access, Answer, Kind, Problem, Service, entry::not_running, service::random_bytes};

const SECRET_RECORD: &str = "browser-secret";

/// What a browser is given when it is let in.
#[derive(Serialize, ToSchema)]
pub(crate) struct Pass {
    /// What follows `Authorization: Bearer`, until this peer stops.
    token: String,
    /// The key, in hexadecimal, with which to answer a later run's challenge.
    secret: String,
}

#[derive(Serialize, ToSchema)]
pub(crate) struct Challenge {
    challenge: String,
}

#[derive(Deserialize, ToSchema)]
pub(crate) struct ChallengeAnswer {
    /// In hexadecimal, the HMAC-SHA-256 under the secret of the `Host`, a space and the challenge.
    proof: String,
}

impl Pass {
    pub fn new(home: &Home, token: &str) -> Result<Self, Problem> {
        Ok(Self { token: token.into(), secret: hex::encode(secret(home)?) })
    }
}

/// Gives a caller who has the token what it needs to get the next run's.
#[utoipa::path(get, path = "/api/pass", responses((status = OK, body = Pass)))]
pub(crate) async fn pass(
    State(service): State<Service>,
    access: Option<Extension<Arc<Access>>>,
) -> Answer<Pass> {
    let Extension(access) = access.ok_or_else(not_running)?;
    Pass::new(service.peer.home(), &access.token).map(Json)
}

/// This run's challenge, which nobody can foresee.
#[utoipa::path(get, path = "/api/reentry", security(()), responses((status = OK, body = Challenge)))]
pub(crate) async fn challenge(access: Option<Extension<Arc<Access>>>) -> Answer<Challenge> {
    let Extension(access) = access.ok_or_else(not_running)?;
    Ok(Json(Challenge { challenge: challenge_of(&access) }))
}

/// Trades the answer to this run's challenge for the token.
#[utoipa::path(post, path = "/api/reentry", security(()),
    request_body = ChallengeAnswer, responses((status = OK, body = Pass)))]
pub(crate) async fn reenter(
    State(service): State<Service>,
    access: Option<Extension<Arc<Access>>>,
    headers: HeaderMap,
    Json(ChallengeAnswer { proof }): Json<ChallengeAnswer>,
) -> Answer<Pass> {
    let (Extension(access), home) = (access.ok_or_else(not_running)?, service.peer.home());
    // With the address in it, a proof that was coaxed out of a page at another port is useless.
    let host = headers.get(header::HOST).and_then(|it| it.to_str().ok()).unwrap_or_default();
    let message = format!("{host} {}", challenge_of(&access));
    let key = hmac::Key::new(hmac::HMAC_SHA256, &secret(home)?);
    hmac::verify(&key, message.as_bytes(), &hex::decode(proof).unwrap_or_default()).map_err(
        |_| {
            Kind::Unauthenticated
                .because("this browser is not known here", "`tideline open` lets it in")
        },
    )?;
    Pass::new(home, &access.token).map(Json)
}

fn challenge_of(access: &Access) -> String {
    hex::encode(blake3::derive_key("tideline challenge for a browser", access.token.as_bytes()))
}

fn secret(home: &Home) -> Result<Vec<u8>, Problem> {
    if let Some(secret) = home.records().get(SECRET_RECORD).ok().flatten() {
        return Ok(secret);
    }
    let secret = random_bytes()?;
    // On a full disk it is not kept, and the browser will need a code after the next restart.
    _ = home.records().put(SECRET_RECORD, &secret, Durability::Durable);
    Ok(secret.into())
}
