//! The permission operations as a small graph, with the changes of people's names among them.

use std::collections::BTreeMap;

use axum::{
    Json,
    extract::{Path, State},
    response::Response,
};
use serde::Serialize;
use tideline_core::{Action, Dossier, NameChange, Reason, View, rule::Entry};
use utoipa::ToSchema;

use super::claimed_times::ClaimedTimes;
use crate::{Person, Problem, Role, Service, history::why};

/// An attacker can sign any number. The log has the rest.
const LISTED: usize = 1000;

#[derive(Serialize, ToSchema)]
pub(super) struct Deed {
    id: String,
    kind: DeedKind,
    author: Person,
    /// Whom it, or the motion that it endorses, is about.
    who: Option<Person>,
    /// The role that it, or that motion, grants.
    role: Option<Role>,
    /// The name that it gives, and the one that it replaces.
    name: Option<String>,
    former_name: Option<String>,
    /// The ids of the permission operations that it follows directly. A change of name has none.
    follows: Vec<String>,
    stands: bool,
    /// Whether a quorum of the trustees has endorsed it.
    is_carried: bool,
    /// Why it stands, or does not.
    grounds: Vec<why::Ground>,
    claimed_at_s: Option<u32>,
}

#[derive(Serialize, ToSchema)]
#[serde(rename_all = "lowercase")]
enum DeedKind {
    Create,
    Grant,
    Revoke,
    Charter,
    Endorse,
    Name,
}

/// The last thousand permission operations and the last thousand changes of name, ancestors first.
#[utoipa::path(get, path = "/api/dossiers/{dossier}/permissions",
    responses((status = OK, body = Vec<Deed>)))]
pub(super) async fn permissions(
    State(service): State<Service>,
    Path(dossier): Path<String>,
) -> Result<Response, Problem> {
    let list = |dossier: &Dossier| {
        let (view, times) = (dossier.now(), ClaimedTimes::in_graph(dossier.graph()));
        let entries = view.ledger().entries().skip(view.ledger().len().saturating_sub(LISTED));
        let acts = entries.map(|entry| (view.graph().op_of(entry), describe(&view, &times, entry)));
        let names = view.name_changes().rev().take(LISTED);
        let names = names.map(|change| (change.op, describe_name(&view, &times, change)));
        Ok(Json(Vec::from_iter(BTreeMap::from_iter(acts.chain(names)).into_values())))
    };
    service.view(&dossier, list).await
}

fn describe(view: &View, times: &ClaimedTimes, entry: Entry) -> Deed {
    let (ledger, op) = (view.ledger(), view.graph().op_of(entry));
    let permission = ledger.get(entry);
    let subject = ledger.get(ledger.motion(entry).unwrap_or(entry));
    Deed {
        id: ledger.id(entry).to_string(),
        kind: match permission.action {
            Action::Create(_) => DeedKind::Create,
            Action::Grant { .. } => DeedKind::Grant,
            Action::Revoke { .. } => DeedKind::Revoke,
            Action::Charter(_) => DeedKind::Charter,
            Action::Endorse { .. } => DeedKind::Endorse,
        },
        author: Person::of(view, permission.author),
        who: subject.who().map(|who| Person::of(view, who)),
        role: if let Action::Grant { role, .. } = subject.action {
            Some(role.into())
        } else {
            None
        },
        name: None,
        former_name: None,
        follows: permission.links().map(ToString::to_string).collect(),
        stands: !view.is_excluded(op),
        is_carried: matches!(view.reason(op), Reason::Carried),
        grounds: why::grounds(view, op),
        claimed_at_s: times.of(op),
    }
}

fn describe_name(
    view: &View,
    times: &ClaimedTimes,
    NameChange { op, who, name, former }: NameChange,
) -> Deed {
    let graph = view.graph();
    let shown = |name| Person::new(who, name, None).name;
    Deed {
        id: graph.id(op).to_string(),
        kind: DeedKind::Name,
        author: Person::of(view, graph.author(op)),
        who: Some(Person::of(view, who)),
        role: None,
        name: shown(Some(name)),
        former_name: shown(former),
        follows: Vec::new(),
        stands: view.takes_effect(op),
        is_carried: false,
        grounds: why::grounds(view, op),
        claimed_at_s: times.of(op),
    }
}
