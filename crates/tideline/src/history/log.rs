//! A dossier's history in the scenario form of `docs/RULE.md`.

use std::{collections::BTreeSet, sync::Arc};

use futures_util::{Stream, stream};
use serde::Serialize;
use tideline_core::{Action, Key, Op, OpId, View, graph::Effect};
use utoipa::ToSchema;

use crate::{Problem, Role, Service};

/// The log is written only as fast as it is read, about this much at a time.
const CHUNK_BYTES: usize = 256 << 10;

/// One operation.
#[derive(Serialize, ToSchema)]
pub struct LogLine {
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
    Create {
        admins: Vec<String>,
        trustees: Vec<String>,
        quorum: u32,
    },
    Grant {
        who: String,
        role: Role,
        #[serde(skip_serializing_if = "Vec::is_empty")]
        #[schema(required = false)]
        waives: Vec<String>,
    },
    Revoke {
        who: String,
        keep: BTreeSet<String>,
    },
    Charter {
        follows: String,
        trustees: Vec<String>,
        quorum: u32,
        upholds: Vec<String>,
        #[serde(skip_serializing_if = "Vec::is_empty")]
        #[schema(required = false)]
        drops: Vec<String>,
    },
    Endorse {
        motion: String,
    },
    Edit,
}

/// Every operation, one to a line, ancestors first.
pub async fn log(
    service: &Service,
    dossier: &str,
) -> Result<impl Stream<Item = Result<Vec<u8>, Problem>> + use<>, Problem> {
    // The copy gives a slow reader the verdicts of one moment.
    let copy = Arc::new(service.whole_copy(dossier).await?);
    let service = service.clone();
    Ok(stream::try_unfold(Op(0), move |start| {
        let (service, copy) = (service.clone(), copy.clone());
        async move { service.aside(move || chunk(&copy.now(), start)).await? }
    }))
}

/// Some lines from `start` on, and the operation that comes after them, unless there are no more.
fn chunk(view: &View, start: Op) -> Result<Option<(Vec<u8>, Op)>, Problem> {
    let graph = view.graph();
    let (mut out, mut op) = (Vec::new(), start);
    let id = |op| graph.id(op).to_string();
    while op < graph.end() && out.len() < CHUNK_BYTES {
        let line = LogLine {
            id: id(op),
            by: graph.author(op).to_string(),
            content: content(view, op),
            prev: graph.prev(op).map(id),
            after: graph.piece(op).links().into_iter().map(id).collect(),
            excluded: view.is_excluded(op),
        };
        serde_json::to_writer(&mut out, &line).map_err(Problem::unexpected)?;
        out.push(b'\n');
        op.0 += 1;
    }
    Ok((op > start).then_some((out, op)))
}

fn content(view: &View, op: Op) -> LogContent {
    let Effect::Permission { entry, kept_edits } = view.graph().piece(op).effect() else {
        return LogContent::Edit;
    };
    let hex = |keys: &[Key]| keys.iter().map(Key::to_string).collect();
    let ids = |ids: &[OpId]| ids.iter().map(OpId::to_string).collect();
    match &view.ledger().get(entry).action {
        Action::Create(founding) => LogContent::Create {
            admins: hex(&founding.admins),
            trustees: hex(&founding.trustees),
            quorum: founding.quorum,
        },
        &Action::Grant { who, role, .. } => {
            let waives = view.ledger().revocations_waived_by(entry).map(|id| id.to_string());
            LogContent::Grant { who: who.to_string(), role: role.into(), waives: waives.collect() }
        }
        Action::Revoke { who, keep, .. } => {
            let kept = keep.iter().copied().chain(kept_edits.iter().map(|&op| view.graph().id(op)));
            let keep = kept.map(|id| id.to_string()).collect();
            LogContent::Revoke { who: who.to_string(), keep }
        }
        Action::Charter(charter) => LogContent::Charter {
            follows: charter.follows.to_string(),
            trustees: hex(&charter.trustees),
            quorum: charter.quorum,
            upholds: ids(&charter.upholds),
            drops: ids(&charter.drops),
        },
        Action::Endorse { motion } => LogContent::Endorse { motion: motion.to_string() },
    }
}
