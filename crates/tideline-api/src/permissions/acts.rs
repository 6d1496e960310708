//! Granting, removing, confirming and contesting: "A person's act" in `docs/RULE.md`.

use axum::{
    Json,
    extract::{Path, Query, State},
};
use serde::{Deserialize, Serialize};
use tideline_core::{Act, Op, Preview, Refusal, Setting, rule::Standing};
use utoipa::{IntoParams, ToSchema};

use super::{consequences::Consequences, names::IdentityCheck};
use crate::{Answer, Kind, Person, Problem, Removal, Role, Service, Signed, lookup, service::Desk};

/// Gives someone exactly this role. To lower a role is to revoke, then grant.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Grant {
    /// Their key; or if the dossier knows them, the start of it or their name. A promotion needs
    /// either the whole key or the outline of a preview, which says whose key that is.
    #[serde(alias = "key")]
    pub who: String,
    /// The role.
    pub role: Role,
    /// What to call them.
    pub name: Option<String>,
}

/// Removes someone, keeping what this peer holds of their work.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Revoke {
    /// Their key, the start of it, or their name.
    pub who: String,
    /// Keep only what is in the past of this operation, and so not the operation itself.
    pub since: Option<String>,
}

/// Someone who is to be acted on.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Subject {
    /// Their key, the start of it, or their name.
    pub who: String,
}

/// Any of the acts, to be previewed.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum Intention {
    /// See [`Grant`].
    Grant(Grant),
    /// See [`Revoke`].
    Revoke(Revoke),
    /// Confirms someone's removal, or adopts one that lapsed.
    Confirm(Subject),
    /// Contests one's own removal.
    Contest,
}

/// What the person agreed to, if they were asked.
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(crate) struct Agreement {
    /// The `outline` of the preview. If the act would now do something else, it is not signed.
    shown: Option<String>,
}

/// A grant that is durable.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Granted {
    /// The grant.
    #[serde(flatten)]
    pub signed: Signed,
    /// What its holder needs to join.
    pub ticket: String,
}

/// A revocation that is durable.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Revoked {
    /// The revocation.
    #[serde(flatten)]
    pub signed: Signed,
    /// Whether the person can undo it.
    pub removal: Removal,
}

/// What an act would change. Nothing is signed.
#[utoipa::path(post, path = "/api/dossiers/{dossier}/preview",
    request_body = Intention, responses((status = OK, body = Consequences)))]
pub(crate) async fn preview(
    State(service): State<Service>,
    Path(dossier): Path<String>,
    Json(intention): Json<Intention>,
) -> Answer<Consequences> {
    service.with(&dossier, move |desk| intention.foresee(desk).map(Json)).await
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
    let ticket = service.peer.ticket(service.find(&dossier).await?).to_string();
    let carry_out = move |desk: &mut Desk| {
        let is_sure = lookup::is_whole_key(&request.who) || agreement.shown.is_some();
        let act = Intention::Grant(request.clone()).agreed_act(desk, agreement)?;
        let view = desk.dossier().now();
        let who = lookup::person(&view, &request.who)?;
        // A further seat of the same role can outlive the first, so it is a promotion too.
        if !is_sure && view.roster().role(who) <= Some(request.role.into()) {
            let cause =
                format!("nothing was signed, since nobody checked who {:?} is", request.who);
            let hint = format!(
                "if you mean {}, add --yes or give their key, {who}",
                Person::of(&view, who)
            );
            return Err(Kind::Conflict.because(cause, hint));
        }
        let naming = request.name.map(|name| view.set(Setting::PersonName(who, name)));
        let op = desk.sign(|author| {
            author.act(&act)?;
            let grant = Op(author.graph().end().0 - 1);
            naming.iter().try_for_each(|naming| author.edit(naming).map(drop))?;
            Ok::<_, Refusal>(grant)
        })?;
        Ok(Json(Granted { signed: desk.signed(op), ticket }))
    };
    service.with(&dossier, carry_out).await
}

/// Removes someone.
#[utoipa::path(post, path = "/api/dossiers/{dossier}/revoke",
    params(("dossier" = String, Path), Agreement),
    request_body = Revoke, responses((status = OK, body = Revoked)))]
pub(crate) async fn revoke(
    State(service): State<Service>,
    Path(dossier): Path<String>,
    Query(agreement): Query<Agreement>,
    Json(request): Json<Revoke>,
) -> Answer<Revoked> {
    let carry_out = move |desk: &mut Desk| {
        // Their name may be among the work that is about to be excluded.
        let who = lookup::person(&desk.dossier().now(), &request.who)?;
        let signed = Intention::Revoke(request).sign(desk, agreement)?;
        let removal = match desk.dossier().roster().standing(who) {
            Some(Standing::Removed(removal)) => removal.into(),
            Some(Standing::Member(_)) => Removal::Contestable,
            None => Removal::Final,
        };
        Ok(Json(Revoked { signed, removal }))
    };
    service.with(&dossier, carry_out).await
}

/// Confirms a removal, or adopts one that lapsed.
#[utoipa::path(post, path = "/api/dossiers/{dossier}/confirm",
    params(("dossier" = String, Path), Agreement),
    request_body = Subject, responses((status = OK, body = Signed)))]
pub(crate) async fn confirm(
    State(service): State<Service>,
    Path(dossier): Path<String>,
    Query(agreement): Query<Agreement>,
    Json(request): Json<Subject>,
) -> Answer<Signed> {
    service.with(&dossier, |desk| Intention::Confirm(request).sign(desk, agreement).map(Json)).await
}

/// Contests one's own removal.
#[utoipa::path(post, path = "/api/dossiers/{dossier}/contest",
    params(("dossier" = String, Path), Agreement),
    responses((status = OK, body = Signed)))]
pub(crate) async fn contest(
    State(service): State<Service>,
    Path(dossier): Path<String>,
    Query(agreement): Query<Agreement>,
) -> Answer<Signed> {
    service.with(&dossier, |desk| Intention::Contest.sign(desk, agreement).map(Json)).await
}

impl Intention {
    pub(crate) fn foresee(&self, desk: &mut Desk) -> Result<Consequences, Problem> {
        let (act, preview) = self.plan(desk)?;
        let view = desk.dossier().now();
        let mut consequences = Consequences::of(&view, desk.me(), &act, &preview);
        if let Self::Grant(Grant { who, name, .. }) = self {
            let who = lookup::person(&view, who)?;
            consequences.subjects = vec![IdentityCheck::of(&view, who, name.as_deref())];
        }
        Ok(consequences)
    }

    fn agreed_act(&self, desk: &mut Desk, agreement: Agreement) -> Result<Act, Problem> {
        let (act, preview) = self.plan(desk)?;
        let now = || Consequences::of(&desk.dossier().now(), desk.me(), &act, &preview).outline;
        if agreement.shown.is_some_and(|shown| shown != now()) {
            let cause = "the dossier has changed, and this would no longer do what you were shown";
            return Err(Kind::Conflict.because(cause, "nothing was signed; ask again to see anew"));
        }
        Ok(act)
    }

    fn sign(&self, desk: &mut Desk, agreement: Agreement) -> Result<Signed, Problem> {
        let act = self.agreed_act(desk, agreement)?;
        let first = desk.dossier().graph().end();
        desk.sign(|author| author.act(&act))?;
        Ok(desk.signed(first))
    }

    fn plan(&self, desk: &mut Desk) -> Result<(Act, Preview), Problem> {
        desk.require_complete()?;
        let act = self.act(desk)?;
        let preview = desk.preview(&act)?;
        let has_admin = preview.roster.members().any(|(_, role)| Role::from(role) == Role::Admin);
        if !has_admin && matches!(self, Self::Revoke(_)) {
            let cause = "that would remove the last admin, and nobody could ever be invited again";
            return Err(Kind::Conflict.because(cause, "first make someone else an admin"));
        }
        Ok((act, preview))
    }

    fn act(&self, desk: &Desk) -> Result<Act, Problem> {
        let (view, me) = (desk.dossier().now(), desk.me());
        Ok(match self {
            Self::Grant(Grant { who, role, name }) => {
                name.as_deref().map_or(Ok(()), lookup::new_person_name)?;
                view.plan_grant(me, lookup::person(&view, who)?, (*role).into())?
            }
            Self::Revoke(Revoke { who, since }) => {
                let since = since.as_ref().map(|op| lookup::operation(view.graph(), op));
                view.plan_removal(me, lookup::person(&view, who)?, since.transpose()?)?
            }
            Self::Confirm(Subject { who }) => {
                view.plan_confirmation(me, lookup::person(&view, who)?)?
            }
            Self::Contest => view.plan_contest(me)?,
        })
    }
}
