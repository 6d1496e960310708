//! Keeps any one peer from taking more than a share of the processor.
//!
//! The host measures the time that each frame really took, since an estimate is only as good as its
//! author's imagination. A peer that has used up its share is not read from until the share has
//! refilled. Its own stream holds it back meanwhile, which costs the receiver nothing.

use std::time::Duration;

use tideline_core::{
    Key, Pack,
    graph::{Cut, Graph, Piece},
};

use crate::{Access, Disk, Millis, Replica, bucket::Bucket, limits};

/// What one peer has used. It outlasts their connections.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Share {
    time: Bucket,
    pub served: Bucket,
    pub moves: Bucket,
}

/// A pack of one keystroke needs this much besides, for its signature and the names of its links.
const PACK_OVERHEAD_BYTES: u64 = 1024;

impl<D: Disk> Replica<D> {
    /// Charges a peer for processor time that was spent on it and brought no new operations.
    pub fn charge_time(&mut self, peer: Key, spent: Duration, now: Millis) {
        let spent_us = u64::try_from(spent.as_micros()).unwrap_or(u64::MAX);
        let time = &mut self.account(peer).time;
        time.spend(limits::PROCESSOR_TIME, spent_us, now);
        time.cap_debt(limits::PROCESSOR_TIME, limits::LONGEST_TIME_DEBT, now);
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

    /// Charges a peer for being sent so much, as a part of the whole dossier.
    pub(crate) fn charge_serving(&mut self, peer: Key, bytes: usize, now: Millis) {
        if bytes == 0 {
            return;
        }
        // An outsider's budget must not tell them how much the dossier has grown.
        let is_member = self.access(peer) == Access::Member;
        let whole = if is_member { self.dossier.total_load() } else { 0 };
        let share = bytes as u64 * 1_000_000 / limits::SERVED_LEAST_BYTES.max(whole);
        self.account(peer).served.spend(limits::SERVED, share, now);
    }
}

/// What a pack takes of its receiver's budget. Neither its length nor its operations would do alone:
/// typing packs into very few bytes, and an import is very few operations.
pub(crate) fn served_bytes(operations: usize, pack: &[u8]) -> usize {
    pack.len().max(operations * limits::SERVED_OPERATION_BYTES)
}

/// Whether a pack that has been taken was worth its cost, and adds it to what its session has
/// `delivered`. An honest relay must not pay for what it brings, however slow that is to decide, and
/// even if someone else has just brought it first. But one new keystroke must not excuse a megabyte
/// of old operations or signatures.
pub(crate) fn is_mostly_new(graph: &Graph, pack: &Pack, delivered: &mut Cut) -> bool {
    let before = delivered.clone();
    pack.signed_in(graph).for_each(|op| delivered.insert(graph, op));
    let new = delivered.count_beyond(graph, &before);
    let mut worth = PACK_OVERHEAD_BYTES;
    let mut pieces = graph.pieces_between(&before, delivered);
    let is_paid_for = |piece: Piece| {
        worth += 4 * piece.size();
        pack.size_bytes() as u64 <= worth
    };
    new > 0 && pack.operations() <= 2 * new && pieces.any(is_paid_for)
}
