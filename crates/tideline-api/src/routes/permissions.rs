//! The routes for members, acts and trustees.

use axum::{
    Json,
    extract::{Path, Query, State},
    response::Response,
};
use tideline::{
    Service, Signed,
    permissions::{
        self, Acted, Agreement, Approve, Approved, Charters, Consent, Consequences, Deed,
        Dismissal, Fingerprint, Grant, Granted, IdentityCheck, Intention, Invite, Invited,
        JoinRequests, LastSeen, Latest, Members, Naming, People, Propose, Refuse, Repair,
        ReplaceKey, Revoke, Risks, Subject, Trustees, TurnedDown, Vote, VoteOut, WhichRoster,
        Withdraw, WritingAnyway,
    },
};

use super::viewed::as_json;
use crate::{Answer, Failure, routing::Routes};

pub(super) fn routes() -> Routes<Service> {
    Routes::new()
        .routes(routes!(preview))
        .routes(routes!(sign))
        .routes(routes!(grant))
        .routes(routes!(revoke))
        .routes(routes!(confirm))
        .routes(routes!(contest))
        .routes(routes!(vote_out))
        .routes(routes!(replace_key))
        .routes(routes!(propose))
        .routes(routes!(vote))
        .routes(routes!(repair))
        .routes(routes!(trustees))
        .routes(routes!(charters))
        .routes(routes!(preview_dismissal))
        .routes(routes!(permissions))
        .routes(routes!(invite))
        .routes(routes!(requests))
        .routes(routes!(approve))
        .routes(routes!(withdraw))
        .routes(routes!(refuse))
        .routes(routes!(name))
        .routes(routes!(preview_name))
        .routes(routes!(fingerprint_of))
        .routes(routes!(members))
        .routes(routes!(people))
        .routes(routes!(last_seen))
        .routes(routes!(write_anyway))
}

/// What an act would change. Nothing is signed.
#[utoipa::path(post, path = "/api/dossiers/{dossier}/preview",
    params(("dossier" = String, Path), Risks),
    request_body = Intention, responses((status = OK, body = Consequences)))]
async fn preview(
    State(service): State<Service>,
    Path(dossier): Path<String>,
    Query(risks): Query<Risks>,
    Json(intention): Json<Intention>,
) -> Answer<Consequences> {
    Ok(Json(permissions::preview(&service, &dossier, risks, intention).await?))
}

/// Signs exactly the operations that a preview described. Whatever its subject has signed since is not
/// kept. If anyone else has changed its effect, nothing is signed.
#[utoipa::path(post, path = "/api/dossiers/{dossier}/sign",
    params(("dossier" = String, Path), Agreement, Risks),
    request_body = Consent, responses((status = OK, body = Granted)))]
async fn sign(
    State(service): State<Service>,
    Path(dossier): Path<String>,
    Query(agreement): Query<Agreement>,
    Query(risks): Query<Risks>,
    Json(request): Json<Consent>,
) -> Answer<Granted> {
    Ok(Json(permissions::sign(&service, &dossier, agreement, risks, request).await?))
}

/// Gives someone a role.
#[utoipa::path(post, path = "/api/dossiers/{dossier}/grant",
    params(("dossier" = String, Path), Agreement, Risks),
    request_body = Grant, responses((status = OK, body = Granted)))]
async fn grant(
    State(service): State<Service>,
    Path(dossier): Path<String>,
    Query(agreement): Query<Agreement>,
    Query(risks): Query<Risks>,
    Json(request): Json<Grant>,
) -> Answer<Granted> {
    Ok(Json(permissions::grant(&service, &dossier, agreement, risks, request).await?))
}

/// Removes someone.
#[utoipa::path(post, path = "/api/dossiers/{dossier}/revoke",
    params(("dossier" = String, Path), Agreement, Risks),
    request_body = Revoke, responses((status = OK, body = Acted)))]
async fn revoke(
    State(service): State<Service>,
    Path(dossier): Path<String>,
    Query(agreement): Query<Agreement>,
    Query(risks): Query<Risks>,
    Json(request): Json<Revoke>,
) -> Answer<Acted> {
    Ok(Json(permissions::revoke(&service, &dossier, agreement, risks, request).await?))
}

/// Takes the next step toward making a removal final, or adopts one that lapsed.
#[utoipa::path(post, path = "/api/dossiers/{dossier}/confirm",
    params(("dossier" = String, Path), Agreement, Risks),
    request_body = Subject, responses((status = OK, body = Acted)))]
async fn confirm(
    State(service): State<Service>,
    Path(dossier): Path<String>,
    Query(agreement): Query<Agreement>,
    Query(risks): Query<Risks>,
    Json(request): Json<Subject>,
) -> Answer<Acted> {
    Ok(Json(permissions::confirm(&service, &dossier, agreement, risks, request).await?))
}

/// Contests one's own removal.
#[utoipa::path(post, path = "/api/dossiers/{dossier}/contest",
    params(("dossier" = String, Path), Agreement, Risks),
    responses((status = OK, body = Acted)))]
async fn contest(
    State(service): State<Service>,
    Path(dossier): Path<String>,
    Query(agreement): Query<Agreement>,
    Query(risks): Query<Risks>,
) -> Answer<Acted> {
    Ok(Json(permissions::contest(&service, &dossier, agreement, risks).await?))
}

/// Removes someone if they are still a member, and casts a trustee's vote to make that final.
#[utoipa::path(post, path = "/api/dossiers/{dossier}/vote-out",
    params(("dossier" = String, Path), Agreement, Risks),
    request_body = VoteOut, responses((status = OK, body = Acted)))]
async fn vote_out(
    State(service): State<Service>,
    Path(dossier): Path<String>,
    Query(agreement): Query<Agreement>,
    Query(risks): Query<Risks>,
    Json(request): Json<VoteOut>,
) -> Answer<Acted> {
    Ok(Json(permissions::vote_out(&service, &dossier, agreement, risks, request).await?))
}

/// Replaces a lost key.
#[utoipa::path(post, path = "/api/dossiers/{dossier}/replace-key",
    params(("dossier" = String, Path), Agreement, Risks),
    request_body = ReplaceKey, responses((status = OK, body = Granted)))]
async fn replace_key(
    State(service): State<Service>,
    Path(dossier): Path<String>,
    Query(agreement): Query<Agreement>,
    Query(risks): Query<Risks>,
    Json(request): Json<ReplaceKey>,
) -> Answer<Granted> {
    Ok(Json(permissions::replace_key(&service, &dossier, agreement, risks, request).await?))
}

/// Writes a new charter, and votes for it.
#[utoipa::path(post, path = "/api/dossiers/{dossier}/propose",
    params(("dossier" = String, Path), Agreement, Risks),
    request_body = Propose, responses((status = OK, body = Acted)))]
async fn propose(
    State(service): State<Service>,
    Path(dossier): Path<String>,
    Query(agreement): Query<Agreement>,
    Query(risks): Query<Risks>,
    Json(request): Json<Propose>,
) -> Answer<Acted> {
    Ok(Json(permissions::propose(&service, &dossier, agreement, risks, request).await?))
}

/// Votes for a charter, or for a grant or revocation.
#[utoipa::path(post, path = "/api/dossiers/{dossier}/vote",
    params(("dossier" = String, Path), Agreement, Risks),
    request_body = Vote, responses((status = OK, body = Acted)))]
async fn vote(
    State(service): State<Service>,
    Path(dossier): Path<String>,
    Query(agreement): Query<Agreement>,
    Query(risks): Query<Risks>,
    Json(request): Json<Vote>,
) -> Answer<Acted> {
    Ok(Json(permissions::vote(&service, &dossier, agreement, risks, request).await?))
}

/// Votes for the charter that would repair the line, writing it if nobody has.
#[utoipa::path(post, path = "/api/dossiers/{dossier}/repair",
    params(("dossier" = String, Path), Agreement, Risks),
    request_body = Repair, responses((status = OK, body = Acted)))]
async fn repair(
    State(service): State<Service>,
    Path(dossier): Path<String>,
    Query(agreement): Query<Agreement>,
    Query(risks): Query<Risks>,
    Json(request): Json<Repair>,
) -> Answer<Acted> {
    Ok(Json(permissions::repair(&service, &dossier, agreement, risks, request).await?))
}

/// The charter in force.
#[utoipa::path(get, path = "/api/dossiers/{dossier}/trustees",
    responses((status = OK, body = Trustees)))]
async fn trustees(
    State(service): State<Service>,
    Path(dossier): Path<String>,
) -> Result<Response, Failure> {
    as_json(permissions::trustees(&service, &dossier).await?).await
}

/// The charter in force and those that await votes, with names.
#[utoipa::path(get, path = "/api/dossiers/{dossier}/charters",
    responses((status = OK, body = Charters)))]
async fn charters(
    State(service): State<Service>,
    Path(dossier): Path<String>,
) -> Result<Response, Failure> {
    as_json(permissions::charters(&service, &dossier).await?).await
}

/// What removing someone from all of this peer's dossiers would change. Nothing is signed.
#[utoipa::path(post, path = "/api/preview-dismissal", params(Risks),
    request_body = Subject, responses((status = OK, body = Dismissal)))]
async fn preview_dismissal(
    State(service): State<Service>,
    Query(risks): Query<Risks>,
    Json(request): Json<Subject>,
) -> Answer<Dismissal> {
    Ok(Json(permissions::preview_dismissal(&service, risks, request).await?))
}

/// The permission operations and the changes of name, ancestors first.
#[utoipa::path(get, path = "/api/dossiers/{dossier}/permissions",
    params(("dossier" = String, Path), Latest),
    responses((status = OK, body = Vec<Deed>)))]
async fn permissions(
    State(service): State<Service>,
    Path(dossier): Path<String>,
    Query(latest): Query<Latest>,
) -> Result<Response, Failure> {
    as_json(permissions::permissions(&service, &dossier, latest).await?).await
}

/// Makes an invitation. It grants nothing until an approval.
#[utoipa::path(post, path = "/api/dossiers/{dossier}/invite",
    request_body = Invite, responses((status = OK, body = Invited)))]
async fn invite(
    State(service): State<Service>,
    Path(dossier): Path<String>,
    Json(request): Json<Invite>,
) -> Answer<Invited> {
    Ok(Json(permissions::invite(&service, &dossier, request).await?))
}

/// Who has asked to join, here or at a hub, with an invitation that was made on this computer.
#[utoipa::path(get, path = "/api/dossiers/{dossier}/requests",
    responses((status = OK, body = JoinRequests)))]
async fn requests(
    State(service): State<Service>,
    Path(dossier): Path<String>,
) -> Answer<JoinRequests> {
    Ok(Json(permissions::requests(&service, &dossier).await?))
}

/// Grants an invitation's role to someone who has asked with it, and leaves them a copy at the hubs.
#[utoipa::path(post, path = "/api/dossiers/{dossier}/approve",
    request_body = Approve, responses((status = OK, body = Approved)))]
async fn approve(
    State(service): State<Service>,
    Path(dossier): Path<String>,
    Json(request): Json<Approve>,
) -> Answer<Approved> {
    Ok(Json(permissions::approve(&service, &dossier, request).await?))
}

/// Takes back the unused links that were made for someone.
#[utoipa::path(post, path = "/api/dossiers/{dossier}/withdraw",
    request_body = Withdraw, responses((status = OK, body = TurnedDown)))]
async fn withdraw(
    State(service): State<Service>,
    Path(dossier): Path<String>,
    Json(request): Json<Withdraw>,
) -> Answer<TurnedDown> {
    Ok(Json(permissions::withdraw(&service, &dossier, request).await?))
}

/// Turns down a key that has asked to join.
#[utoipa::path(post, path = "/api/dossiers/{dossier}/refuse",
    request_body = Refuse, responses((status = OK, body = TurnedDown)))]
async fn refuse(
    State(service): State<Service>,
    Path(dossier): Path<String>,
    Json(request): Json<Refuse>,
) -> Answer<TurnedDown> {
    Ok(Json(permissions::refuse(&service, &dossier, request).await?))
}

/// Names someone. Only an admin can.
#[utoipa::path(post, path = "/api/dossiers/{dossier}/name",
    request_body = Naming, responses((status = OK, body = Signed)))]
async fn name(
    State(service): State<Service>,
    Path(dossier): Path<String>,
    Json(request): Json<Naming>,
) -> Answer<Signed> {
    Ok(Json(permissions::name(&service, &dossier, request).await?))
}

/// Who would get a name, and whether it could mislead. Nothing is signed.
#[utoipa::path(post, path = "/api/dossiers/{dossier}/preview-name",
    request_body = Naming, responses((status = OK, body = IdentityCheck)))]
async fn preview_name(
    State(service): State<Service>,
    Path(dossier): Path<String>,
    Json(request): Json<Naming>,
) -> Result<Response, Failure> {
    as_json(permissions::preview_name(&service, &dossier, request).await?).await
}

/// The fingerprint of any key.
#[utoipa::path(get, path = "/api/fingerprints/{key}",
    responses((status = OK, body = Fingerprint)))]
async fn fingerprint_of(Path(key): Path<String>) -> Answer<Fingerprint> {
    Ok(Json(permissions::fingerprint_of(key).await?))
}

/// The members and the removed.
#[utoipa::path(get, path = "/api/dossiers/{dossier}/members",
    params(("dossier" = String, Path), WhichRoster), responses((status = OK, body = Members)))]
async fn members(
    State(service): State<Service>,
    Path(dossier): Path<String>,
    Query(which): Query<WhichRoster>,
) -> Result<Response, Failure> {
    as_json(permissions::members(&service, &dossier, which).await?).await
}

/// Everyone, with names, seniority and trustees.
#[utoipa::path(get, path = "/api/dossiers/{dossier}/people",
    responses((status = OK, body = People)))]
async fn people(
    State(service): State<Service>,
    Path(dossier): Path<String>,
) -> Result<Response, Failure> {
    as_json(permissions::people(&service, &dossier).await?).await
}

/// The other members, each with the time claimed for their latest edit here.
#[utoipa::path(get, path = "/api/dossiers/{dossier}/last-seen",
    responses((status = OK, body = Vec<LastSeen>)))]
async fn last_seen(
    State(service): State<Service>,
    Path(dossier): Path<String>,
) -> Result<Response, Failure> {
    as_json(permissions::last_seen(&service, &dossier).await?).await
}

/// Lets this person write though their removal has been announced, for as long as that removal is.
#[utoipa::path(post, path = "/api/dossiers/{dossier}/write-anyway",
    params(("dossier" = String, Path)), responses((status = OK, body = WritingAnyway)))]
async fn write_anyway(
    State(service): State<Service>,
    Path(dossier): Path<String>,
) -> Answer<WritingAnyway> {
    Ok(Json(permissions::write_anyway(&service, &dossier).await?))
}
