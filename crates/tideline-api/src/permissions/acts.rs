//! Previewing and signing what a person intends.

use axum::{
    Json,
    extract::{Path, Query, State},
};
use serde::{Deserialize, Serialize};
use tideline_core::Dossier;
use utoipa::{IntoParams, ToSchema};

use super::{
    consequences::Consequences,
    droppable::Droppable,
    finality,
    intention::{Grant, Intention, Propose, Repair, ReplaceKey, Revoke, Subject, Vote, VoteOut},
    plan::Plan,
};
use crate::{Answer, Kind, Problem, Removal, Service, Signed, service::Desk};

/// What the person agreed to, if they were asked.
#[derive(Default, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(crate) struct Agreement {
    /// The `outline` of the preview. If the act would now do something else, it is not signed.
    shown: Option<String>,
}

/// An act that is durable.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Acted {
    /// The charter that it wrote, if any, since that is what others vote for. Otherwise its first
    /// operation, or the grant of a demotion.
    #[serde(flatten)]
    pub signed: Signed,
    /// Whether the person whom it removes, or whose removal it confirms, can still undo that.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub removal: Option<Removal>,
    /// Whose steps are still missing, in sentences.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub missing_steps: Vec<String>,
}

/// A grant that is durable.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Granted {
    /// The grant.
    #[serde(flatten)]
    pub acted: Acted,
    /// What its holder needs to join.
    pub ticket: String,
}

/// What an act would change. Nothing is signed.
#[utoipa::path(post, path = "/api/dossiers/{dossier}/preview",
    request_body = Intention, responses((status = OK, body = Consequences)))]
pub(crate) async fn preview(
    State(service): State<Service>,
    Path(dossier): Path<String>,
    Json(intention): Json<Intention>,
) -> Answer<Consequences> {
    service.foresee(&dossier, intention).await.map(Json)
}

/// Gives someone a role.
#[utoipa::path(post, path = "/api/dossiers/{dossier}/grant",
    params(("dossier" = String, Path), Agreement),
    request_body = Grant, responses((status = OK, body = Granted)))]
pub(crate) async fn grant(
    State(service): State<Service>,
    Path(dossier): Path<String>,
    Query(agreement): Query<Agreement>,
    Json(request): Json<Grant>,
) -> Answer<Granted> {
    service.act_and_invite(&dossier, Intention::Grant(request), agreement).await.map(Json)
}

/// Removes someone.
#[utoipa::path(post, path = "/api/dossiers/{dossier}/revoke",
    params(("dossier" = String, Path), Agreement),
    request_body = Revoke, responses((status = OK, body = Acted)))]
pub(crate) async fn revoke(
    State(service): State<Service>,
    Path(dossier): Path<String>,
    Query(agreement): Query<Agreement>,
    Json(request): Json<Revoke>,
) -> Answer<Acted> {
    service.act(&dossier, Intention::Revoke(request), agreement).await.map(Json)
}

/// Takes the next step toward making a removal final, or adopts one that lapsed.
#[utoipa::path(post, path = "/api/dossiers/{dossier}/confirm",
    params(("dossier" = String, Path), Agreement),
    request_body = Subject, responses((status = OK, body = Acted)))]
pub(crate) async fn confirm(
    State(service): State<Service>,
    Path(dossier): Path<String>,
    Query(agreement): Query<Agreement>,
    Json(request): Json<Subject>,
) -> Answer<Acted> {
    service.act(&dossier, Intention::Confirm(request), agreement).await.map(Json)
}

/// Contests one's own removal.
#[utoipa::path(post, path = "/api/dossiers/{dossier}/contest",
    params(("dossier" = String, Path), Agreement),
    responses((status = OK, body = Acted)))]
pub(crate) async fn contest(
    State(service): State<Service>,
    Path(dossier): Path<String>,
    Query(agreement): Query<Agreement>,
) -> Answer<Acted> {
    service.act(&dossier, Intention::Contest, agreement).await.map(Json)
}

/// Removes someone if they are still a member, and casts a trustee's vote to make that final.
#[utoipa::path(post, path = "/api/dossiers/{dossier}/vote-out",
    params(("dossier" = String, Path), Agreement),
    request_body = VoteOut, responses((status = OK, body = Acted)))]
pub(crate) async fn vote_out(
    State(service): State<Service>,
    Path(dossier): Path<String>,
    Query(agreement): Query<Agreement>,
    Json(request): Json<VoteOut>,
) -> Answer<Acted> {
    service.act(&dossier, Intention::VoteOut(request), agreement).await.map(Json)
}

/// Replaces a lost key.
#[utoipa::path(post, path = "/api/dossiers/{dossier}/replace-key",
    params(("dossier" = String, Path), Agreement),
    request_body = ReplaceKey, responses((status = OK, body = Granted)))]
pub(crate) async fn replace_key(
    State(service): State<Service>,
    Path(dossier): Path<String>,
    Query(agreement): Query<Agreement>,
    Json(request): Json<ReplaceKey>,
) -> Answer<Granted> {
    service.act_and_invite(&dossier, Intention::ReplaceKey(request), agreement).await.map(Json)
}

/// Writes a new charter, and votes for it.
#[utoipa::path(post, path = "/api/dossiers/{dossier}/propose",
    params(("dossier" = String, Path), Agreement),
    request_body = Propose, responses((status = OK, body = Acted)))]
pub(crate) async fn propose(
    State(service): State<Service>,
    Path(dossier): Path<String>,
    Query(agreement): Query<Agreement>,
    Json(request): Json<Propose>,
) -> Answer<Acted> {
    service.act(&dossier, Intention::Propose(request), agreement).await.map(Json)
}

/// Votes for a charter, or for a grant or revocation.
#[utoipa::path(post, path = "/api/dossiers/{dossier}/vote",
    params(("dossier" = String, Path), Agreement),
    request_body = Vote, responses((status = OK, body = Acted)))]
pub(crate) async fn vote(
    State(service): State<Service>,
    Path(dossier): Path<String>,
    Query(agreement): Query<Agreement>,
    Json(request): Json<Vote>,
) -> Answer<Acted> {
    service.act(&dossier, Intention::Vote(request), agreement).await.map(Json)
}

/// Votes for the charter that would repair the line, writing it if nobody has.
#[utoipa::path(post, path = "/api/dossiers/{dossier}/repair",
    params(("dossier" = String, Path), Agreement),
    request_body = Repair, responses((status = OK, body = Acted)))]
pub(crate) async fn repair(
    State(service): State<Service>,
    Path(dossier): Path<String>,
    Query(agreement): Query<Agreement>,
    Json(request): Json<Repair>,
) -> Answer<Acted> {
    service.act(&dossier, Intention::Repair(request), agreement).await.map(Json)
}

impl Service {
    /// Works out on a copy what an act would change.
    pub(crate) async fn foresee(
        &self,
        dossier: &str,
        intention: Intention,
    ) -> Result<Consequences, Problem> {
        let (copy, peer) = (self.with(dossier, copy_to_plan_on).await?, self.peer.clone());
        let foresee = move || Consequences::in_full(&Plan::make(&intention, &copy, peer.signer())?);
        self.aside(foresee).await?
    }

    /// Plans afresh and signs in one job, so that nothing can arrive between the check and the act.
    pub(super) async fn act(
        &self,
        dossier: &str,
        intention: Intention,
        agreement: Agreement,
    ) -> Result<Acted, Problem> {
        let peer = self.peer.clone();
        let carry_out = move |desk: &mut Desk| {
            let before = copy_to_plan_on(desk)?;
            let plan = Plan::make(&intention, &before, peer.signer())?;
            Droppable::refusal(&Droppable::all_of(&plan)).map_or(Ok(()), Err)?;
            agreement.check(&plan)?;
            desk.sign(|author| plan.sign(author))?;
            let view = desk.dossier().now();
            Ok(Acted {
                signed: desk.signed(plan.principal()),
                removal: plan.removed.and_then(|who| finality::removal(&view, who)),
                missing_steps: plan.missing_steps(),
            })
        };
        self.with(dossier, carry_out).await
    }

    async fn act_and_invite(
        &self,
        dossier: &str,
        intention: Intention,
        agreement: Agreement,
    ) -> Result<Granted, Problem> {
        let ticket = self.peer.ticket(self.find(dossier).await?).to_string();
        Ok(Granted { acted: self.act(dossier, intention, agreement).await?, ticket })
    }
}

fn copy_to_plan_on(desk: &mut Desk) -> Result<Dossier, Problem> {
    desk.require_complete().map(|()| desk.dossier().clone())
}

impl Agreement {
    fn check(&self, plan: &Plan) -> Result<(), Problem> {
        match (&self.shown, &plan.unchecked_promotion) {
            (Some(shown), _) if *shown != Consequences::of(plan)?.outline => Err(Kind::Conflict
                .because(
                    "the dossier has changed, and this would no longer do what you were shown",
                    "nothing was signed; ask again to see anew",
                )),
            (None, Some(person)) => Err(Kind::Conflict.because(
                "nothing was signed, since a promotion by name must be checked first",
                format!("if you mean {person}, add --yes or give their key, {}", person.key),
            )),
            _ => Ok(()),
        }
    }
}
