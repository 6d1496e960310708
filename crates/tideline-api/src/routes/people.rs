//! The routes for what belongs to a person, and not to one dossier.

use std::sync::Arc;

use axum::{
    Extension, Json,
    extract::{Query, State},
    http::{StatusCode, header},
    response::IntoResponse,
};
use tideline::{
    Service,
    people::{
        self, AdmitCard, Audit, AuditFilter, BecomeOffice, ChangeStewardship, DeviceSetup, Devices,
        JoinAll, JoinedAll, LoseDevice, LostDevice, Offboard, Offboarded, OfferAnswer, Offers,
        OfficeOpened, Onboard, Onboarded, Recover, SetUpDevices, Stewardship,
    },
};

use crate::{Access, Answer, Failure, entry::not_running, routing::Routes};

pub(super) fn routes() -> Routes<Service> {
    Routes::new()
        .routes(routes!(join_all))
        .routes(routes!(offers, answer_offers))
        .routes(routes!(ask_sources))
        .routes(routes!(recover))
        .routes(routes!(devices))
        .routes(routes!(set_up_devices))
        .routes(routes!(admit_card))
        .routes(routes!(lose_device))
        .routes(routes!(onboard))
        .routes(routes!(stewardship, change_stewardship))
        .routes(routes!(become_office))
        .routes(routes!(offboard))
        .routes(routes!(audit))
        .routes(routes!(audit_sheet))
}

/// Fetches every dossier that one peer shares with this person. What it shares later is offered.
#[utoipa::path(post, path = "/api/join-all",
    request_body = JoinAll, responses((status = OK, body = JoinedAll)))]
async fn join_all(
    State(service): State<Service>,
    Json(request): Json<JoinAll>,
) -> Answer<JoinedAll> {
    Ok(Json(people::join_all(&service, request).await?))
}

/// The dossiers that colleagues have shared, and that are not here, as far as has been heard.
#[utoipa::path(get, path = "/api/offers", responses((status = OK, body = Offers)))]
async fn offers(State(service): State<Service>) -> Answer<Offers> {
    Ok(Json(people::offers(&service).await?))
}

/// Accepts or declines some of those, or stops asking some colleagues.
#[utoipa::path(post, path = "/api/offers",
    request_body = OfferAnswer, responses((status = OK, body = JoinedAll)))]
async fn answer_offers(
    State(service): State<Service>,
    Json(answer): Json<OfferAnswer>,
) -> Answer<JoinedAll> {
    Ok(Json(people::answer_offers(&service, answer).await?))
}

/// The offers, once each of those colleagues has been asked afresh.
#[utoipa::path(post, path = "/api/offers/ask", responses((status = OK, body = Offers)))]
async fn ask_sources(State(service): State<Service>) -> Answer<Offers> {
    Ok(Json(people::ask_sources(&service).await?))
}

/// Has a peer with no dossiers start again under the key of a phrase, sealed, and then fetch that key's
/// dossiers from one peer.
#[utoipa::path(post, path = "/api/recover",
    request_body = Recover, responses((status = NO_CONTENT)))]
async fn recover(
    State(service): State<Service>,
    access: Option<Extension<Arc<Access>>>,
    Json(request): Json<Recover>,
) -> Result<StatusCode, Failure> {
    if access.is_none() {
        return Err(not_running().into());
    }
    people::recover(&service, request).await?;
    Ok(StatusCode::NO_CONTENT)
}

/// This person's card, and her computers.
#[utoipa::path(get, path = "/api/device", responses((status = OK, body = Devices)))]
async fn devices(State(service): State<Service>) -> Answer<Devices> {
    Ok(Json(people::devices(&service).await?))
}

/// Makes a card of this home's key and two new ones. Their phrase is in the answer, and nowhere else.
#[utoipa::path(post, path = "/api/device/setup",
    request_body = SetUpDevices, responses((status = OK, body = DeviceSetup)))]
async fn set_up_devices(
    State(service): State<Service>,
    Json(request): Json<SetUpDevices>,
) -> Answer<DeviceSetup> {
    Ok(Json(people::set_up_devices(&service, request).await?))
}

/// Previews the grants that a member's card still needs wherever the user is an admin, or signs them.
#[utoipa::path(post, path = "/api/device/admit",
    request_body = AdmitCard, responses((status = OK, body = Onboarded)))]
async fn admit_card(
    State(service): State<Service>,
    Json(request): Json<AdmitCard>,
) -> Answer<Onboarded> {
    Ok(Json(people::admit_card(&service, request).await?))
}

/// Reports one of this person's computers lost, which cannot be withdrawn.
#[utoipa::path(post, path = "/api/device/lost",
    request_body = LoseDevice, responses((status = OK, body = LostDevice)))]
async fn lose_device(
    State(service): State<Service>,
    Json(request): Json<LoseDevice>,
) -> Answer<LostDevice> {
    Ok(Json(people::lose_device(&service, request).await?))
}

/// Previews the grants that a list of staff asks for, or signs them.
#[utoipa::path(post, path = "/api/onboard",
    request_body = Onboard, responses((status = OK, body = Onboarded)))]
async fn onboard(
    State(service): State<Service>,
    Json(request): Json<Onboard>,
) -> Answer<Onboarded> {
    Ok(Json(people::onboard(&service, request).await?))
}

/// Whether this peer is a steward, and whom it heeds.
#[utoipa::path(get, path = "/api/steward", responses((status = OK, body = Stewardship)))]
async fn stewardship(State(service): State<Service>) -> Json<Stewardship> {
    Json(people::stewardship(&service).await)
}

/// Opts in or out, or loads a cooperative's file.
#[utoipa::path(post, path = "/api/steward",
    request_body = ChangeStewardship, responses((status = OK, body = Stewardship)))]
async fn change_stewardship(
    State(service): State<Service>,
    Json(request): Json<ChangeStewardship>,
) -> Answer<Stewardship> {
    Ok(Json(people::change_stewardship(&service, request).await?))
}

/// Makes this peer a bureau's office.
#[utoipa::path(post, path = "/api/office",
    request_body = BecomeOffice, responses((status = OK, body = OfficeOpened)))]
async fn become_office(
    State(service): State<Service>,
    Json(request): Json<BecomeOffice>,
) -> Answer<OfficeOpened> {
    Ok(Json(people::become_office(&service, request).await?))
}

/// Adds a clerk's signature to the strike of a leaver's keys, and reports where they are out.
#[utoipa::path(post, path = "/api/offboard",
    request_body = Offboard, responses((status = OK, body = Offboarded)))]
async fn offboard(
    State(service): State<Service>,
    Json(request): Json<Offboard>,
) -> Answer<Offboarded> {
    Ok(Json(people::offboard(&service, request).await?))
}

/// Who has a seat where, by this peer's own copies and the rolls that it holds.
#[utoipa::path(get, path = "/api/audit", params(AuditFilter), responses((status = OK, body = Audit)))]
async fn audit(State(service): State<Service>, Query(filter): Query<AuditFilter>) -> Answer<Audit> {
    Ok(Json(people::audit(&service, filter).await?))
}

/// The same, for a spreadsheet.
#[utoipa::path(get, path = "/api/audit.csv", params(AuditFilter),
    responses((status = OK, body = String, content_type = "text/csv")))]
async fn audit_sheet(
    State(service): State<Service>,
    Query(filter): Query<AuditFilter>,
) -> Result<impl IntoResponse, Failure> {
    let sheet = people::audit(&service, filter).await?.to_csv()?;
    Ok(([(header::CONTENT_TYPE, "text/csv; charset=utf-8")], sheet))
}
