//! Which queue of edits signed each stretch of this person's log.
//!
//! Two windows can type the same key at the same place, and the graph does not say whose was saved.
//! So before a queue signs, unless it was the last to, that is written down as durably as the edit.

use serde::{Deserialize, Serialize};
use tideline_core::{Key, Log, Op, graph::Graph};
use tideline_store::{Records, record};

use crate::Problem;

/// Older stretches are forgotten, and typing that reads like their edits is then shown to its author.
const REMEMBERED: usize = 256;

/// Where in the log each stretch begins, with the name of its queue, from the oldest.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct QueueHistory(Vec<(u32, String)>);

impl QueueHistory {
    /// A record that cannot be read is taken for an empty one.
    pub fn load(records: &Records) -> Self {
        let bytes = records.get(record::QUEUES).ok().flatten().unwrap_or_default();
        serde_json::from_slice(&bytes).unwrap_or_default()
    }

    /// Records that `queue` signs from `seq` on. If the disk refuses this, it must not sign.
    pub fn begin_stretch(
        mut self,
        records: &Records,
        queue: &str,
        seq: u32,
    ) -> Result<(), Problem> {
        if self.queue_at(seq) == Some(queue) {
            return Ok(());
        }
        self.0.retain(|&(start, _)| start < seq);
        self.0.drain(..self.0.len().saturating_sub(REMEMBERED));
        self.0.push((seq, queue.into()));
        self.store(records)
    }

    /// Records that `queue` did not sign `seq`. A command begins no stretch, so it would seem to have.
    pub fn end_stretch(mut self, records: &Records, queue: &str, seq: u32) {
        if self.queue_at(seq) == Some(queue) {
            let later = self.0.partition_point(|&(start, _)| start <= seq);
            self.0.insert(later, (seq, String::new()));
            _ = self.store(records);
        }
    }

    fn store(self, records: &Records) -> Result<(), Problem> {
        let bytes = serde_json::to_vec(&self).map_err(Problem::unexpected)?;
        Ok(records.put(record::QUEUES, &bytes)?)
    }

    /// Whether one of this person's operations is not known to be another queue's.
    pub fn may_be_from(&self, queue: &str, graph: &Graph, op: Op) -> bool {
        self.queue_at(graph.position(op).1).is_none_or(|signer| signer == queue)
    }

    /// Whether one of this person's operations is in a stretch of this queue's.
    pub fn is_from(&self, queue: &str, graph: &Graph, op: Op) -> bool {
        self.queue_at(graph.position(op).1) == Some(queue)
    }

    fn queue_at(&self, seq: u32) -> Option<&str> {
        self.0.iter().rfind(|&&(start, _)| start <= seq).map(|(_, queue)| queue.as_str())
    }
}

/// The place in their log of this person's next edit.
pub(super) fn next_seq(graph: &Graph, me: Key) -> u32 {
    let branches = graph.branches_of(me, Log::Edits).iter();
    branches.map(|&id| graph.branch(id).seqs.end).max().unwrap_or(0)
}
