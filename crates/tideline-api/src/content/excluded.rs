//! Excluded work: reading it in its context, and restoring or dismissing it.

use std::collections::BTreeSet;

use axum::{
    Json,
    extract::{Path, Query, State},
    response::Response,
};
use serde::{Deserialize, Serialize};
use tideline_core::{self as core, Dossier, Edit, Key, Op, graph::Effect};
use utoipa::{IntoParams, ToSchema};

use super::{dismissed::Dismissed, surroundings::surroundings};
use crate::{
    Answer, Kind, Person, Problem, Service,
    history::why::{self, Explanation, Ground},
    lookup,
    service::Desk,
};

/// A flood must not make the list unreadable. The log has the rest.
const OTHERS_LISTED: usize = 1000;

/// All that does not count.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Excluded {
    /// How many operations that is.
    pub operations: usize,
    /// What they would change in the text, by author and then in reading order.
    pub passages: Vec<Passage>,
    /// The first thousand that are not text: grants, revocations, comments and names.
    pub others: Vec<Explanation>,
}

/// What one author's excluded edits would add, take away or replace at one place.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Passage {
    /// The edit responsible for its start, by which it can be restored.
    pub op: String,
    /// Whose work it is.
    pub author: Person,
    /// The name of its document.
    pub document: String,
    /// Its position in the present text.
    pub at: u32,
    /// The text just before.
    pub before: String,
    /// What they deleted, which therefore still shows. It may be empty.
    pub deleted: String,
    /// What they wrote. It may be empty.
    pub text: String,
    /// The text just after.
    pub after: String,
    /// Why it is excluded.
    pub grounds: Vec<Ground>,
    /// Whether this person has dismissed it. It can still be restored.
    pub is_dismissed: bool,
}

/// Each author's passages take a walk through all the text, which a caller in a hurry can forgo.
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(crate) struct Whose {
    /// The key of the one person whose passages are wanted.
    by: Option<String>,
}

/// Which passages to restore or dismiss. With neither field, all of them.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct PassageFilter {
    /// Only those that these edits wrote or deleted part of.
    pub ops: Vec<String>,
    /// Only this person's.
    pub by: Option<String>,
}

/// A number of excluded passages.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct PassageCount {
    /// How many passages.
    pub passages: usize,
}

/// The excluded work, in its context and with the reasons.
#[utoipa::path(get, path = "/api/dossiers/{dossier}/excluded",
    params(("dossier" = String, Path), Whose), responses((status = OK, body = Excluded)))]
pub(crate) async fn excluded(
    State(service): State<Service>,
    Path(dossier): Path<String>,
    Query(Whose { by }): Query<Whose>,
) -> Result<Response, Problem> {
    let by = by.as_deref().map(lookup::key).transpose()?;
    let records = service.records(&dossier).await?;
    service.view(&dossier, move |it| Ok(Json(survey(it, by, &Dismissed::load(&records))))).await
}

/// How many excluded passages are neither restored nor dismissed.
#[utoipa::path(get, path = "/api/dossiers/{dossier}/excluded/waiting",
    responses((status = OK, body = PassageCount)))]
pub(crate) async fn count_waiting(
    State(service): State<Service>,
    Path(dossier): Path<String>,
) -> Result<Response, Problem> {
    let records = service.records(&dossier).await?;
    let count = move |dossier: &Dossier| {
        Ok(Json(PassageCount { passages: waiting(dossier, &Dismissed::load(&records)) }))
    };
    service.view(&dossier, count).await
}

/// Signs excluded passages as one's own work.
#[utoipa::path(post, path = "/api/dossiers/{dossier}/restore",
    request_body = PassageFilter, responses((status = OK, body = PassageCount)))]
pub(crate) async fn restore(
    State(service): State<Service>,
    Path(dossier): Path<String>,
    Json(filter): Json<PassageFilter>,
) -> Answer<PassageCount> {
    let plan = move |dossier: &Dossier| {
        Ok(Vec::from_iter(filter.select(dossier)?.iter().map(|it| dossier.plan_restoration(it))))
    };
    let sign = |desk: &mut Desk, plans: Vec<_>| {
        desk.sign(|author| plans.iter().try_for_each(|plan| author.restore(plan)))?;
        Ok(Json(PassageCount { passages: plans.len() }))
    };
    service.plan_and_sign(&dossier, plan, sign).await
}

/// Stops counting excluded passages as waiting, on this peer alone. Nothing is signed.
#[utoipa::path(post, path = "/api/dossiers/{dossier}/dismiss",
    request_body = PassageFilter, responses((status = OK, body = PassageCount)))]
pub(crate) async fn dismiss(
    State(service): State<Service>,
    Path(dossier): Path<String>,
    Json(filter): Json<PassageFilter>,
) -> Result<Response, Problem> {
    let records = service.records(&dossier).await?;
    let dismiss = move |dossier: &Dossier| {
        let passages = filter.select(dossier)?;
        Dismissed::load(&records).add(dossier, &passages, &records)?;
        Ok(Json(PassageCount { passages: passages.len() }))
    };
    service.view(&dossier, dismiss).await
}

impl PassageFilter {
    /// Fails if there is none.
    fn select(&self, dossier: &Dossier) -> Result<Vec<core::Passage>, Problem> {
        let graph = dossier.graph();
        let by = self.by.as_ref().map(|by| lookup::person(&dossier.now(), by)).transpose()?;
        let ops = self.ops.iter().map(|op| lookup::operation(graph, op));
        let ops = ops.collect::<Result<Vec<Op>, _>>()?;
        let is_part = |op: Op, passage: &core::Passage| {
            let mut chars = graph.piece(op).chars();
            graph.author(op) == passage.author
                && chars.any(|chars| {
                    passage.inserted.iter().chain(&passage.deleted).any(|it| chars.contains(it))
                })
        };
        let is_wanted = |passage: &core::Passage| {
            ops.is_empty() || ops.iter().any(|&op| op == passage.op || is_part(op, passage))
        };
        let passages = Vec::from_iter(passages(dossier, by).filter(is_wanted));
        if passages.is_empty() {
            let hint = "`tideline excluded` lists the passages";
            return Err(Kind::NotFound.because("no such passage is excluded", hint));
        }
        Ok(passages)
    }
}

pub(crate) fn waiting(dossier: &Dossier, dismissed: &Dismissed) -> usize {
    passages(dossier, None).filter(|passage| !dismissed.contains(dossier, passage)).count()
}

/// The excluded passages of one person, or of everyone.
fn passages(dossier: &Dossier, by: Option<Key>) -> impl Iterator<Item = core::Passage> {
    let wanted = authors(dossier).filter(move |&author| by.is_none_or(|by| by == author));
    wanted.flat_map(|author| dossier.excluded_passages(author))
}

fn authors(dossier: &Dossier) -> impl Iterator<Item = Key> {
    BTreeSet::from_iter(dossier.graph().branches().map(|(_, branch)| branch.author)).into_iter()
}

fn survey(dossier: &Dossier, by: Option<Key>, dismissed: &Dismissed) -> Excluded {
    let (view, graph) = (dossier.now(), dossier.graph());
    let permissions = view.ledger().entries().map(|entry| graph.op_of(entry));
    let edits = authors(dossier).flat_map(|author| view.excluded_edits(author)).filter(|piece| {
        matches!(piece.effect(), Effect::Edit(edit) if !matches!(edit, Edit::Delete { .. }))
    });
    let others = permissions.filter(|&op| view.is_excluded(op)).chain(edits.map(|it| it.first()));
    Excluded {
        operations: view.excluded_count(),
        passages: passages(dossier, by).map(|it| in_context(dossier, &it, dismissed)).collect(),
        others: others.take(OTHERS_LISTED).map(|op| why::explain(dossier, op)).collect(),
    }
}

fn in_context(dossier: &Dossier, passage: &core::Passage, dismissed: &Dismissed) -> Passage {
    let view = dossier.now();
    let at = dossier.position_of(passage.first);
    let end = dossier.position_of(passage.last) + u32::from(view.shows(passage.last));
    let (before, after) = surroundings(dossier, passage.root, &(at..end));
    Passage {
        op: dossier.graph().id(passage.op).to_string(),
        author: Person::of(&view, passage.author),
        document: view.document_name(passage.root).into(),
        at,
        before,
        deleted: dossier.spell(&passage.deleted),
        text: dossier.spell(&passage.inserted),
        after,
        grounds: why::grounds(&view, passage.op),
        is_dismissed: dismissed.contains(dossier, passage),
    }
}
