//! Excluded work: reading it in its context, and restoring it.

use std::{collections::BTreeSet, ops::Range};

use axum::{
    Json,
    extract::{Path, Query, State},
    response::Response,
};
use serde::{Deserialize, Serialize};
use tideline_core::{self as core, Dossier, Edit, Key, Op, Role, graph::Effect};
use utoipa::{IntoParams, ToSchema};

use crate::{
    Answer, Kind, Person, Problem, Service,
    history::why::{self, Explanation, Ground},
    lookup,
    service::Desk,
};

const CONTEXT_CHARS: u32 = 40;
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

/// Text that one author's excluded edits would add or take away at one place.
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
    /// Whether they deleted this text, which therefore still shows, rather than wrote it.
    pub is_deletion: bool,
    /// The text just before.
    pub before: String,
    /// The text itself.
    pub text: String,
    /// The text just after.
    pub after: String,
    /// Why it is excluded.
    pub grounds: Vec<Ground>,
}

/// Each author's passages take a walk through all the text, which a caller in a hurry can forgo.
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(crate) struct Whose {
    /// The key of the one person whose passages are wanted.
    by: Option<String>,
}

/// Which passages to restore. With neither field, all of them.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Restore {
    /// Only those that these edits began or wrote part of.
    pub ops: Vec<String>,
    /// Only this person's.
    pub by: Option<String>,
}

/// What was restored.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Restored {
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
    service.view(&dossier, move |dossier| Ok(Json(survey(dossier, by)))).await
}

/// Signs excluded passages as one's own work.
#[utoipa::path(post, path = "/api/dossiers/{dossier}/restore",
    request_body = Restore, responses((status = OK, body = Restored)))]
pub(crate) async fn restore(
    State(service): State<Service>,
    Path(dossier): Path<String>,
    Json(request): Json<Restore>,
) -> Answer<Restored> {
    service.with(&dossier, move |desk| request.carry_out(desk).map(Json)).await
}

impl Restore {
    fn carry_out(&self, desk: &mut Desk) -> Result<Restored, Problem> {
        desk.require(Role::Editor)?;
        let dossier = desk.dossier();
        let passages = self.select(dossier)?;
        if passages.is_empty() {
            let hint = "`tideline excluded` lists what can be restored";
            return Err(Kind::NotFound.because("no such passage is excluded", hint));
        }
        let plans = Vec::from_iter(passages.iter().map(|it| dossier.plan_restoration(it)));
        desk.sign(|author| plans.iter().try_for_each(|plan| author.restore(plan)))?;
        Ok(Restored { passages: plans.len() })
    }

    fn select(&self, dossier: &Dossier) -> Result<Vec<core::Passage>, Problem> {
        let graph = dossier.graph();
        let by = self.by.as_ref().map(|by| lookup::person(&dossier.now(), by)).transpose()?;
        let ops = self.ops.iter().map(|op| lookup::operation(graph, op));
        let ops = ops.collect::<Result<Vec<Op>, _>>()?;
        let is_part = |op: Op, passage: &core::Passage| {
            let made = graph.chars_of(op);
            let overlaps = |chars: &Range<u32>| chars.start < made.end && made.start < chars.end;
            op == passage.op || !passage.is_deletion && passage.chars.iter().any(overlaps)
        };
        Ok(authors(dossier)
            .filter(|&author| by.is_none_or(|by| by == author))
            .flat_map(|author| dossier.excluded_passages(author))
            .filter(|passage| ops.is_empty() || ops.iter().any(|&op| is_part(op, passage)))
            .collect())
    }
}

fn authors(dossier: &Dossier) -> impl Iterator<Item = Key> {
    BTreeSet::from_iter(dossier.graph().branches().map(|(_, branch)| branch.author)).into_iter()
}

fn survey(dossier: &Dossier, by: Option<Key>) -> Excluded {
    let (view, graph) = (dossier.now(), dossier.graph());
    let permissions = view.ledger().entries().map(|entry| graph.op_of(entry));
    let edits = authors(dossier).flat_map(|author| view.excluded_edits(author)).filter(|piece| {
        matches!(piece.effect(), Effect::Edit(edit) if !matches!(edit, Edit::Delete { .. }))
    });
    let others = permissions.filter(|&op| view.is_excluded(op)).chain(edits.map(|it| it.first()));
    let wanted = authors(dossier).filter(|&author| by.is_none_or(|by| by == author));
    let passages = wanted.flat_map(|author| dossier.excluded_passages(author));
    Excluded {
        operations: view.excluded_count(),
        passages: passages.map(|passage| in_context(dossier, &passage)).collect(),
        others: others.take(OTHERS_LISTED).map(|op| why::explain(dossier, op)).collect(),
    }
}

fn in_context(dossier: &Dossier, passage: &core::Passage) -> Passage {
    let (view, graph) = (dossier.now(), dossier.graph());
    let shown = |positions: Range<u32>| {
        let chars = positions.map_while(|position| dossier.char_at(passage.root, position));
        chars.flat_map(|char| graph.chars(char..char + 1)).collect()
    };
    let at = dossier.position_of(passage.chars[0].start);
    let text = dossier.text_of(passage);
    let end = at + if passage.is_deletion { text.chars().count() as u32 } else { 0 };
    Passage {
        op: graph.id(passage.op).to_string(),
        author: Person::of(&view, passage.author),
        document: view.document_name(passage.root).into(),
        at,
        is_deletion: passage.is_deletion,
        before: shown(at.saturating_sub(CONTEXT_CHARS)..at),
        text,
        after: shown(end..end + CONTEXT_CHARS),
        grounds: why::grounds(&view, passage.op),
    }
}
