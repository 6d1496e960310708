//! Naming versions, and restoring a document to one.
//!
//! A request gives a version as a number, for what this peer showed when it held that many
//! operations, or as the id of a named version, which reads the same on every peer.

use axum::{
    Json,
    extract::{Path, Query, State},
    response::Response,
};
use serde::{Deserialize, Serialize};
use tideline_core::{Char, Dossier, Edit, Op, Replaced, Revision, Setting, Spans, View};
use utoipa::ToSchema;

use super::{claimed_times::ClaimedTimes, find_document, view_after};
use crate::{
    Answer, Kind, Person, Problem, Service, Signed, content::documents::revision_to, lookup,
    service::Desk, sharing::Limit,
};

/// A version of the whole dossier, as the person who named it saw it.
#[derive(Serialize, ToSchema)]
pub(super) struct NamedVersion {
    id: String,
    name: String,
    /// How many operations this peer held once it had all of it.
    operations: u32,
    author: Person,
    claimed_at_s: Option<u32>,
}

#[derive(Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub(super) enum Versioning {
    /// Gives the present version this name.
    Name(String),
    /// Takes this name away. The version stays in the history.
    Unname(String),
    /// Makes a document read as it did, by new edits. Later versions stay in the history.
    Restore { document: String, version: String },
}

enum Plan {
    /// An edit, and the edits that it must have in its past.
    Set(Edit, Vec<Op>),
    Restore {
        root: Char,
        revision: Option<Revision>,
        replaced: Vec<Replaced>,
        formats: Spans,
    },
}

/// The named versions, the last to have arrived first.
#[utoipa::path(get, path = "/api/dossiers/{dossier}/versions",
    params(("dossier" = String, Path), Limit), responses((status = OK, body = Vec<NamedVersion>)))]
pub(super) async fn named(
    State(service): State<Service>,
    Path(dossier): Path<String>,
    Query(limit): Query<Limit>,
) -> Result<Response, Problem> {
    let list = move |dossier: &Dossier| {
        let (graph, view) = (dossier.graph(), dossier.now());
        let mut versions = limit.cut(graph, view.named_versions().collect(), |&(op, _)| op);
        versions.sort_unstable();
        let times = ClaimedTimes::in_graph(graph);
        let describe = |(op, name): (Op, &str)| NamedVersion {
            id: graph.id(op).to_string(),
            name: name.into(),
            operations: op.0 + 1,
            author: Person::of(&view, graph.author(op)),
            claimed_at_s: times.of(op),
        };
        Ok(Json(Vec::from_iter(versions.into_iter().rev().map(describe))))
    };
    service.view(&dossier, list).await
}

/// Names the present version, takes a name away, or restores a document.
#[utoipa::path(post, path = "/api/dossiers/{dossier}/versions",
    request_body = Versioning, responses((status = OK, body = Signed)))]
pub(super) async fn change(
    State(service): State<Service>,
    Path(dossier): Path<String>,
    Json(request): Json<Versioning>,
) -> Answer<Signed> {
    let sign = |desk: &mut Desk, plan: Plan| {
        let first = desk.dossier().graph().end();
        desk.sign(|author| match plan {
            Plan::Set(edit, past) => {
                author.put_after(past);
                author.edit(&edit).map(drop)
            }
            Plan::Restore { root, revision, replaced, formats } => {
                author.revise(revision.as_slice())?;
                author.format(root, &replaced, &formats)
            }
        })?;
        Ok(Json(desk.signed(first)))
    };
    service.plan_and_sign(&dossier, move |dossier| request.plan(dossier), sign).await
}

impl Versioning {
    fn plan(self, dossier: &Dossier) -> Result<Plan, Problem> {
        let (graph, view) = (dossier.graph(), dossier.now());
        let is_taken = |name: &str| view.named_versions().any(|it| it.1 == name);
        match self {
            Self::Name(name) if is_taken(&name) => {
                Err(Kind::Conflict.because("a version has that name already", "choose another"))
            }
            Self::Name(name) => {
                lookup::new_name(&name)?;
                let mut past = view.essentials().tips(graph);
                past.retain(|&op| graph.entry_of(op).is_none());
                Ok(Plan::Set(view.set(Setting::Version(name, true)), past))
            }
            Self::Unname(name) if is_taken(&name) => {
                Ok(Plan::Set(view.set(Setting::Version(name, false)), Vec::new()))
            }
            Self::Unname(_) => Err(Kind::NotFound.because("no version has that name", "reload")),
            Self::Restore { document, version } => {
                let root = find_document(&view, &document)?.root;
                let (then, _) = find_version(dossier, &version)?;
                let (revision, replaced) = revision_to(dossier, root, &then.text(root))?;
                let formats = dossier.plan_formatting(root, &replaced, &then.spans(root));
                if revision.is_none() && formats.spans.is_empty() {
                    return Err(
                        Kind::Invalid.because("it reads so already", "choose another version")
                    );
                }
                Ok(Plan::Restore { root, revision, replaced, formats })
            }
        }
    }
}

/// The version that a request gives, and its last operation.
pub(super) fn find_version<'a>(
    dossier: &'a Dossier,
    typed: &str,
) -> Result<(View<'a>, Op), Problem> {
    let graph = dossier.graph();
    if let Ok(operations) = typed.parse::<u32>() {
        return Ok((view_after(dossier, operations), Op(operations.clamp(1, graph.end().0) - 1)));
    }
    let op = lookup::operation(graph, typed)?;
    Ok((dossier.at(graph.history([op])), op))
}
