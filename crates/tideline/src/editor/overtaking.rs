//! Typing that is moved past what the same person has just done from elsewhere.
//!
//! Such typing is sent back at first, and a program that edits between every two tries would keep it
//! unsaved for ever. So in the end it is moved. The graph alone would not show it to be the editor's
//! if the answer were lost, so where in the log it begins is written down before it is signed.

use serde::{Deserialize, Serialize};
use tideline_core::{Char, Dossier, Key, Op, graph::Cut};
use tideline_store::{Records, record};

use super::{
    crossing::exchange,
    protocol::{Step, steps_between},
    queue_history::QueueHistory,
    resume,
};
use crate::Problem;

/// How many tries in a row are sent back first. That is cheaper for the disk, and mostly enough.
pub(super) const TRIES: u32 = 2;
const REMEMBERED: usize = 256;

/// The last edits of one queue that were moved so.
#[derive(Serialize, Deserialize)]
pub(super) struct Overtaking {
    pub queue: String,
    /// The place of the first in their author's log.
    pub seq: u32,
    /// How many were about to be signed.
    pub edits: usize,
}

/// What became of an editor's unconfirmed edits, if they overtook.
pub(super) enum Fate {
    Saved(Overtook),
    /// Only the user can tell.
    InDoubt,
}

pub(super) struct Overtook {
    /// How many of the edits were saved.
    pub saved: usize,
    /// The editor's text with those.
    pub text: String,
    /// What leads from that text to `version`.
    pub steps: Vec<Step>,
    /// All that came up to the last of those edits.
    pub version: Cut,
}

/// A record that cannot be read is taken for an empty one.
fn load(records: &Records) -> Vec<Overtaking> {
    let bytes = records.get(record::OVERTAKING).ok().flatten().unwrap_or_default();
    serde_json::from_slice(&bytes).unwrap_or_default()
}

impl Overtaking {
    /// If the disk refuses this, the edits must not be signed.
    pub fn record(self, records: &Records) -> Result<(), Problem> {
        let mut all = load(records);
        all.retain(|it| it.queue != self.queue);
        all.drain(..all.len().saturating_sub(REMEMBERED));
        all.push(self);
        let bytes = serde_json::to_vec(&all).map_err(Problem::unexpected)?;
        Ok(records.put(record::OVERTAKING, &bytes)?)
    }
}

/// There is none unless this queue has overtaken since the version that its editor has.
pub(super) fn fate(
    dossier: &Dossier,
    (records, queue): (&Records, &str),
    own @ (me, root): (Key, Char),
    since: Op,
    unconfirmed: &[Vec<Step>],
) -> Option<Fate> {
    if unconfirmed.is_empty() {
        return None;
    }
    let (graph, queues) = (dossier.graph(), QueueHistory::load(records));
    let Overtaking { seq, edits, .. } = load(records).into_iter().find(|it| it.queue == queue)?;
    let first = resume::own_ops(dossier, me, since).find(|&it| graph.position(it).1 == seq)?;
    let may_be_ours = |op| queues.may_be_from(queue, graph, op);
    if !may_be_ours(first) {
        return None;
    }
    let [then, overtaken] = [since, first].map(|it| dossier.at(graph.before(it)));
    let mut steps = steps_between(&then, &overtaken, root);
    let moved = exchange(unconfirmed, &mut steps.clone());
    let (saved, version) = resume::recognize(dossier, own, first, &moved, may_be_ours);
    if moved.len() < edits.min(unconfirmed.len())
        || saved > 0 && !queues.is_from(queue, graph, first)
    {
        return Some(Fate::InDoubt);
    }
    exchange(&unconfirmed[..saved], &mut steps);
    let text =
        unconfirmed[..saved].iter().fold(then.text(root), |text, it| resume::applied(&text, it));
    (saved > 0).then_some(Fate::Saved(Overtook { saved, text, steps, version }))
}
