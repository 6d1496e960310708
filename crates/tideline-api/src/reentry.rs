//! Letting a browser back in after a restart.
//!
//! While the peer is stopped anyone on this machine can listen on its port, and an open editor would
//! send them the token. So a token lasts for one run. What lasts longer is a secret that a page
//! holds in its memory and never sends: it proves that it has it, for this run and this address alone.
//! With the same secret the peer proves itself to the page, before the page sends it any typing.
//!
//! A page that has just been loaded has only a key that the browser stores. Any page at this address
//! can use that, so it counts only together with this run's [`Stamp`].

use std::sync::Arc;

use axum::{
    Extension, Json,
    extract::{Query, State},
    http::{HeaderMap, header},
};
use ring::hmac;
use serde::{Deserialize, Serialize};
use tideline::random_bytes;
use tideline_store::{Home, record};
use utoipa::{IntoParams, ToSchema};

use crate::{Access, Answer, Kind, Problem, Service, entry::not_running, stamp::Stamp};

/// What a browser is given when it is let in.
#[derive(Serialize, ToSchema)]
pub(crate) struct Pass {
    /// What follows `Authorization: Bearer`, until this peer stops.
    token: String,
    /// In hexadecimal, what answers a later run's challenge. A page must not store it.
    secret: String,
    /// In hexadecimal, what a browser stores, and answers a challenge with on a stamped page.
    key: String,
    /// In hexadecimal, the key under which a page encrypts the unsaved typing that it keeps. A page must not store
    /// it. It follows from the identity, so it outlasts the home's being restored or recovered.
    typing_key: String,
}

#[derive(Serialize, Deserialize, ToSchema, IntoParams)]
#[into_params(parameter_in = Query)]
pub(crate) struct Challenge {
    challenge: String,
}

#[derive(Deserialize, ToSchema)]
pub(crate) struct ChallengeAnswer {
    /// In hexadecimal, the HMAC-SHA-256 under the secret or the key, of the `Host`, a space and the challenge.
    proof: String,
}

#[derive(Serialize, ToSchema)]
pub(crate) struct PeerProof {
    /// In hexadecimal, the HMAC-SHA-256 under the secret of "peer", the `Host` and the challenge,
    /// with a space between each.
    proof: String,
}

impl Pass {
    pub fn new(home: &Home, token: &str) -> Result<Self, Problem> {
        if kept_key(home).is_none() {
            // On a full disk it is not kept, and the browser will need a code after the next restart.
            _ = home.records().put(record::BROWSER_SECRET, &random_bytes()?);
        }
        if !home.records().contains(record::BROWSER_VISITED).unwrap_or(true) {
            _ = home.records().put(record::BROWSER_VISITED, &[]);
        }
        let (secret, key) =
            (hex::encode(secret(home, token)), hex::encode(stored_key(home, token)));
        let typing_key = hex::encode(home.derive_key("tideline 8: typing that a browser keeps")?);
        Ok(Self { token: token.into(), secret, key, typing_key })
    }
}

/// Whether a home has let a browser in.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BrowserVisits {
    /// It never has.
    None,
    /// Only under an earlier release, which may have kept no record of the editor's address.
    UnderEarlierRelease,
    /// It has, at an address that was recorded.
    AtRecordedAddress,
}

impl BrowserVisits {
    /// Those of a home. A sealed one need not be unlocked to say.
    pub fn of(home: &Home) -> Self {
        match [record::BROWSER_VISITED, record::BROWSER_SECRET]
            .map(|it| home.records().contains(it).unwrap_or(true))
        {
            [true, _] => Self::AtRecordedAddress,
            [false, true] => Self::UnderEarlierRelease,
            [false, false] => Self::None,
        }
    }
}

/// Gives a caller who has the token what it needs to get the next run's.
#[utoipa::path(get, path = "/api/pass", responses((status = OK, body = Pass)))]
pub(crate) async fn pass(
    State(service): State<Service>,
    access: Option<Extension<Arc<Access>>>,
) -> Answer<Pass> {
    let Extension(access) = access.ok_or_else(not_running)?;
    Ok(Json(Pass::new(service.home(), &access.token)?))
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
    let (Extension(access), home) = (access.ok_or_else(not_running)?, service.home());
    let message = at_host(&headers, &challenge_of(&access));
    let proof = hex::decode(proof).unwrap_or_default();
    let is_by = |key: &[u8]| {
        hmac::verify(&hmac::Key::new(hmac::HMAC_SHA256, key), message.as_bytes(), &proof).is_ok()
    };
    let is_stamped = Stamp::of(&access.token).is_shown_in(&headers);
    if !(is_by(&secret(home, &access.token))
        || is_stamped && is_by(&stored_key(home, &access.token)))
    {
        let cause = "this browser is not known here";
        return Err(Kind::Unauthenticated.because(cause, "`tideline open` lets it in").into());
    }
    Ok(Json(Pass::new(home, &access.token)?))
}

/// Answers a page's challenge, which shows that it is not someone else who has this port.
#[utoipa::path(get, path = "/api/proof", security(()), params(Challenge),
    responses((status = OK, body = PeerProof)))]
pub(crate) async fn prove(
    State(service): State<Service>,
    access: Option<Extension<Arc<Access>>>,
    headers: HeaderMap,
    Query(Challenge { challenge }): Query<Challenge>,
) -> Answer<PeerProof> {
    let Extension(access) = access.ok_or_else(not_running)?;
    let key = hmac::Key::new(hmac::HMAC_SHA256, &secret(service.home(), &access.token));
    // Anyone may ask for this. Its first word is no host, so it cannot pass for a browser's proof.
    let message = format!("peer {}", at_host(&headers, &challenge));
    Ok(Json(PeerProof { proof: hex::encode(hmac::sign(&key, message.as_bytes())) }))
}

/// With the address in it, a proof that was coaxed out of someone at another port is useless.
fn at_host(headers: &HeaderMap, challenge: &str) -> String {
    let host = headers.get(header::HOST).and_then(|it| it.to_str().ok()).unwrap_or_default();
    format!("{host} {challenge}")
}

fn challenge_of(access: &Access) -> String {
    hex::encode(blake3::derive_key("tideline challenge for a browser", access.token.as_bytes()))
}

/// A page can sign with the stored key but cannot read it, and so cannot work this out.
fn secret(home: &Home, token: &str) -> [u8; 32] {
    blake3::derive_key("tideline secret of an open page", &stored_key(home, token))
}

/// The key that is kept, or else one that lasts for this run.
fn stored_key(home: &Home, token: &str) -> Vec<u8> {
    let passing = || blake3::derive_key("tideline secret for one run", token.as_bytes()).into();
    kept_key(home).unwrap_or_else(passing)
}

/// A record that cannot be read is as good as none, and is made again.
fn kept_key(home: &Home) -> Option<Vec<u8>> {
    home.records().get(record::BROWSER_SECRET).ok().flatten()
}
