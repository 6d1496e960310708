//! A dossier's history in the scenario form of `docs/RULE.md`.

use std::{collections::BTreeSet, ops::Range};

use axum::{
    body::Body,
    extract::{Path, State},
    http::header,
    response::IntoResponse,
};
use futures_util::stream;
use serde::Serialize;
use tideline_core::{Action, Key, Op, View, graph::Effect};
use utoipa::ToSchema;

use crate::{Problem, Role, Service};

/// Few enough that writing them keeps no other request waiting.
const LINES_PER_CHUNK: u32 = 500;

/// One operation.
#[derive(Serialize, ToSchema)]
struct LogLine {
    id: String,
    by: String,
    #[serde(flatten)]
    content: LogContent,
    #[serde(skip_serializing_if = "Option::is_none")]
    prev: Option<String>,
    /// Everything that it links. The form has no other place for an edit's anchors.
    after: BTreeSet<String>,
    excluded: bool,
}

#[derive(Serialize, ToSchema)]
#[serde(tag = "do", rename_all = "lowercase")]
enum LogContent {
    Create { admins: Vec<String>, trustees: Vec<String>, quorum: u32 },
    Grant { who: String, role: Role },
    Revoke { who: String, keep: BTreeSet<String> },
    Endorse { motion: String },
    Edit,
}

/// Every operation, one to a line, ancestors first.
#[utoipa::path(get, path = "/api/dossiers/{dossier}/log",
    responses((status = OK, body = LogLine, content_type = "application/jsonl")))]
pub(crate) async fn log(
    State(service): State<Service>,
    Path(dossier): Path<String>,
) -> Result<impl IntoResponse, Problem> {
    // A copy gives a slow reader the verdicts of one moment, and holds up nobody.
    let copy = service.with(&dossier, |desk| Ok(desk.dossier().clone())).await?;
    let end = copy.graph().end().0;
    let chunks = (0..end)
        .step_by(LINES_PER_CHUNK as usize)
        .map(move |start| lines(&copy.now(), start..end.min(start + LINES_PER_CHUNK)));
    Ok(([(header::CONTENT_TYPE, "application/jsonl")], Body::from_stream(stream::iter(chunks))))
}

fn lines(view: &View, ops: Range<u32>) -> serde_json::Result<Vec<u8>> {
    let graph = view.graph();
    let mut out = Vec::new();
    let id = |op| graph.id(op).to_string();
    for op in ops.map(Op) {
        let line = LogLine {
            id: id(op),
            by: graph.author(op).to_string(),
            content: content(view, op),
            prev: graph.prev(op).map(id),
            after: graph.piece(op).links().into_iter().map(id).collect(),
            excluded: view.is_excluded(op),
        };
        serde_json::to_writer(&mut out, &line)?;
        out.push(b'\n');
    }
    Ok(out)
}

fn content(view: &View, op: Op) -> LogContent {
    let Effect::Permission { entry, kept_edits } = view.graph().piece(op).effect() else {
        return LogContent::Edit;
    };
    let hex = |keys: &[Key]| keys.iter().map(Key::to_string).collect();
    match &view.ledger().get(entry).action {
        Action::Create(founding) => LogContent::Create {
            admins: hex(&founding.admins),
            trustees: hex(&founding.trustees),
            quorum: founding.quorum,
        },
        &Action::Grant { who, role } => {
            LogContent::Grant { who: who.to_string(), role: role.into() }
        }
        Action::Revoke { who, keep, .. } => {
            let kept = keep.iter().copied().chain(kept_edits.iter().map(|&op| view.graph().id(op)));
            let keep = kept.map(|id| id.to_string()).collect();
            LogContent::Revoke { who: who.to_string(), keep }
        }
        Action::Endorse { motion } => LogContent::Endorse { motion: motion.to_string() },
    }
}
