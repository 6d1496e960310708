//! The routes for joining and syncing.

use axum::{
    Json,
    extract::{Path, Query, State},
};
use tideline::{
    Service,
    dossiers::Created,
    network::{self, Contacts, Invitation, Progress, Refreshed, Steering, SyncWith, Synced},
    status::Detail,
    vouching::{self, StillAMember, Vouched},
};

use crate::{Answer, routing::Routes};

pub(super) fn routes() -> Routes<Service> {
    Routes::new()
        .routes(routes!(ticket))
        .routes(routes!(join))
        .routes(routes!(sync))
        .routes(routes!(still_a_member))
        .routes(routes!(refresh))
        .routes(routes!(progress))
        .routes(routes!(contacts, steer))
}

/// A ticket to a dossier, with this peer's present addresses.
#[utoipa::path(get, path = "/api/dossiers/{dossier}/ticket",
    responses((status = OK, body = Invitation)))]
async fn ticket(State(service): State<Service>, Path(dossier): Path<String>) -> Answer<Invitation> {
    Ok(Json(network::ticket(&service, &dossier).await?))
}

/// Fetches a first copy, and answers once that is complete. A link is `pending` until it is approved.
#[utoipa::path(post, path = "/api/join",
    request_body = Invitation, responses((status = OK, body = Created)))]
async fn join(
    State(service): State<Service>,
    Json(invitation): Json<Invitation>,
) -> Answer<Created> {
    Ok(Json(network::join(&service, invitation).await?))
}

/// Syncs with one peer, or with the mailboxes of the hubs, and answers once that is done. Given a peer
/// and the whole id of a dossier that is not here, it fetches a first copy.
#[utoipa::path(post, path = "/api/dossiers/{dossier}/sync",
    params(("dossier" = String, Path), Detail),
    request_body = SyncWith, responses((status = OK, body = Synced)))]
async fn sync(
    State(service): State<Service>,
    Path(dossier): Path<String>,
    Query(detail): Query<Detail>,
    Json(request): Json<SyncWith>,
) -> Answer<Synced> {
    Ok(Json(network::sync(&service, &dossier, detail, request).await?))
}

/// Gives a restored copy the user's word that a colleague is still a member, so that it need hear nobody
/// else before it sends. Ask the user first. Any other copy ignores it.
#[utoipa::path(post, path = "/api/dossiers/{dossier}/still-a-member",
    request_body = StillAMember, responses((status = OK, body = Vouched)))]
async fn still_a_member(
    State(service): State<Service>,
    Path(dossier): Path<String>,
    Json(word): Json<StillAMember>,
) -> Answer<Vouched> {
    Ok(Json(vouching::still_a_member(&service, &dossier, word).await?))
}

/// Syncs with the members at hand, for two seconds at most, as is wise before removing someone. A
/// peer that is offline, or dials only when told to, answers at once.
#[utoipa::path(post, path = "/api/dossiers/{dossier}/refresh",
    responses((status = OK, body = Refreshed)))]
async fn refresh(State(service): State<Service>, Path(dossier): Path<String>) -> Answer<Refreshed> {
    Ok(Json(network::refresh(&service, &dossier).await?))
}

/// The progress of the joins and syncs that are being waited for.
#[utoipa::path(get, path = "/api/progress", responses((status = OK, body = Progress)))]
async fn progress(State(service): State<Service>) -> Json<Progress> {
    Json(network::progress(&service).await)
}

/// The other peers, and the traffic with each.
#[utoipa::path(get, path = "/api/network", responses((status = OK, body = Contacts)))]
async fn contacts(State(service): State<Service>) -> Json<Contacts> {
    Json(network::contacts(&service).await)
}

/// Changes how this peer finds company.
#[utoipa::path(post, path = "/api/network",
    request_body = Steering, responses((status = OK, body = Contacts)))]
async fn steer(State(service): State<Service>, Json(request): Json<Steering>) -> Answer<Contacts> {
    Ok(Json(network::steer(&service, request).await?))
}
