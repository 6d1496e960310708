//! Keeps any one peer from taking more than a share of the processor.
//!
//! The host measures the time that each frame really took, since an estimate is only as good as its
//! author's imagination. A peer that has used up its share is not read from until the share has
//! refilled. Its own stream holds it back meanwhile, which costs the receiver nothing.

use std::time::Duration;

use tideline_core::{Key, Op, Pack, graph::Graph};

use crate::{Disk, Millis, Replica, bucket::Bucket, limits};

/// What one peer has used. It outlasts their connections.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Share {
    time: Bucket,
    pub served: Bucket,
}

/// A pack of one keystroke needs this much besides, for its signature and the names of its links.
const PACK_OVERHEAD_BYTES: u64 = 1024;

impl<D: Disk> Replica<D> {
    /// Charges a peer for processor time that was spent on it and brought no new operations.
    pub fn charge_time(&mut self, peer: Key, spent: Duration, now: Millis) {
        let spent_us = u64::try_from(spent.as_micros()).unwrap_or(u64::MAX);
        self.account(peer).time.spend(limits::PROCESSOR_TIME, spent_us, now);
    }

    /// Charges a peer for a frame that no honest peer would send, before its stream closes. Dialling
    /// again is no way round the charge, since accounts outlast streams.
    pub fn handle_bad_frame(&mut self, peer: Key, now: Millis) {
        self.charge_time(peer, Duration::from_micros(limits::PROCESSOR_TIME.burst), now);
    }

    /// When to read a peer's next frame, if it has used up its share for now.
    pub fn deaf_until(&mut self, peer: Key, now: Millis) -> Option<Millis> {
        self.account(peer).time.empty_until(limits::PROCESSOR_TIME, now)
    }
}

/// Whether a pack that added the last `new` operations to `graph` was worth its cost. An honest relay
/// must not pay for what it brings, however slow that is to decide; but one new keystroke must not
/// excuse a megabyte of old operations or signatures.
pub(crate) fn is_mostly_new(graph: &Graph, pack: &Pack, new: u32) -> bool {
    let added = graph.pieces(Op(graph.end().0 - new)..graph.end());
    let added_bytes: u64 = added.map(|piece| piece.size()).sum();
    new > 0
        && pack.operations() <= 2 * new as usize
        && pack.size_bytes() as u64 <= 4 * added_bytes + PACK_OVERHEAD_BYTES
}
