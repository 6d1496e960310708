//! Leaving excluded work for a colleague whose disk has lost it.
//!
//! Much excluded work is not posted unasked, and may not even be loaded. But a copy that has lost some
//! is called damaged until it is back. So its report names the lost tips, and the first colleague who has
//! work in those logs leaves it for that one member.

use std::collections::BTreeMap;

use tideline_core::{
    Key, Malformed, Op,
    codec::{Put, Reader},
    graph::{Graph, Name},
};
use tideline_sync::{Disk, Replica, limits::LOST_TIPS};

use crate::limits;

/// The tips that each member's latest report says are lost, until they have been left.
#[derive(Clone, Debug, Default)]
pub(crate) struct LostWork {
    pub tips: BTreeMap<Key, Vec<Name>>,
    /// Whether the host has been asked to load whatever it has set aside of them. It is not saved.
    pub is_loaded: bool,
}

impl LostWork {
    pub fn note_report(&mut self, poster: Key, lost: &[Name]) {
        self.tips.remove(&poster);
        if !lost.is_empty() {
            self.tips.insert(poster, lost.into());
            self.is_loaded = false;
        }
    }

    /// Notes that a colleague has left `key` a pack with these `ends`.
    pub fn note_left(&mut self, key: Key, ends: &[Name]) {
        let mut lost = self.tips.remove(&key).unwrap_or_default();
        lost.retain(|tip| !ends.contains(tip));
        self.tips.extend((!lost.is_empty()).then_some((key, lost)));
    }

    /// Asks the host to load what is wanted and is set aside, and says whether that was still to do.
    pub fn load<D: Disk>(&mut self, replica: &mut Replica<D>) -> bool {
        let is_due = !self.tips.is_empty() && !std::mem::replace(&mut self.is_loaded, true);
        if is_due {
            self.tips.iter().for_each(|(&key, lost)| replica.handle_lost_tips(key, lost));
        }
        is_due
    }

    pub fn encode(&self, out: &mut Vec<u8>) {
        out.put_list(&Vec::from_iter(&self.tips), |&(key, lost), out| {
            out.put(&key.0);
            out.put_list(lost, Name::encode);
        });
    }

    /// Reads what [`LostWork::encode`] wrote. The record of an older build ends before it.
    pub fn decode(from: &mut Reader) -> Result<Self, Malformed> {
        let request = |from: &mut Reader| Ok((Key::decode(from)?, decode_lost_tips(from)?));
        let tips = match from.rest() {
            [] => Vec::new(),
            _ => from.list::<_, Malformed>(limits::RECIPIENTS, "a mailbox's record", request)?,
        };
        Ok(Self { tips: tips.into_iter().collect(), is_loaded: false })
    }
}

/// Reads a list of lost tips. The report of an older build ends before it.
pub(crate) fn decode_lost_tips(from: &mut Reader) -> Result<Vec<Name>, Malformed> {
    match from.rest() {
        [] => Ok(Vec::new()),
        _ => from.list(LOST_TIPS, "a list of lost tips", Name::decode),
    }
}

/// The tips of every branch in the logs of `lost`, which may name only some of those that are missing.
pub(crate) fn tips_in_logs_of(graph: &Graph, lost: &[Name]) -> Vec<Op> {
    let branches = graph.branches().map(|(_, branch)| branch);
    let wanted = branches.filter(|it| {
        lost.iter().any(|tip| it.log == tip.log && it.author.0.starts_with(&tip.author))
    });
    wanted.map(|branch| branch.tip()).collect()
}
