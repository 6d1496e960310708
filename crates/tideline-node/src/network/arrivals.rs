//! Telling a dossier that a long frame is arriving, so that it does not ask someone else for the same.

use std::time::Instant;

use tideline_core::Key;

use crate::{
    dossier::worker::{Urgency, Worker},
    limits,
};

/// The bytes from one peer that its dossier has not yet been told of.
#[derive(Default)]
pub(super) struct Arrivals {
    bytes: usize,
    told_at: Option<Instant>,
}

impl Arrivals {
    /// Counts a part of a frame, and tells the dossier unless it has just been told.
    pub fn add(&mut self, bytes: usize, from: Key, worker: Option<&Worker>) {
        self.bytes += bytes;
        if self.told_at.is_none_or(|at| at.elapsed() >= limits::ARRIVAL_PAUSE)
            && let Some(worker) = worker
        {
            let bytes = std::mem::take(&mut self.bytes);
            self.told_at = Some(Instant::now());
            worker.post_as(Urgency::Prompt, move |open| {
                open.replica.handle_arrival(from, bytes, open.peer.now());
            });
        }
    }
}
