//! A checked frame's way from its stream to the dossier's thread, where it gives way to the user.

use tideline_core::{Key, Refusal};
use tideline_sync::{Incoming, Millis};
use tokio::sync::oneshot;

use super::worker::Worker;
use crate::{OpenDossier, network::outlet::Outlet};

/// All that goes with one frame.
pub(crate) struct Delivery {
    pub remote: Key,
    pub outlet: Outlet,
    /// How many more times its pack may be put aside for the user, and begun again.
    pub courtesies: u32,
    /// Told when to read the next frame, if not at once. Dropping it ends the stream.
    pub done: oneshot::Sender<Option<Millis>>,
}

impl Delivery {
    /// Queues the frame behind the network's other jobs.
    pub fn post(self, worker: &Worker, checked: Result<Incoming, Refusal>) {
        let own_worker = worker.clone();
        worker.post(move |open| self.hand_over(open, &own_worker, checked));
    }

    fn hand_over(
        self,
        open: &mut OpenDossier,
        worker: &Worker,
        checked: Result<Incoming, Refusal>,
    ) {
        if !open.is_current(self.remote, &self.outlet) {
            return;
        }
        let now = open.peer.now();
        let is_interrupted = || self.courtesies > 0 && worker.is_user_waiting();
        let outcome = match checked {
            Ok(frame) => open.replica.handle_frame_unless(self.remote, frame, &is_interrupted, now),
            Err(refusal) => {
                open.replica.handle_bad_frame(self.remote, now);
                Err(refusal.into())
            }
        };
        match outcome {
            Ok(None) => _ = self.done.send(open.replica.deaf_until(self.remote, now)),
            Ok(Some(frame)) => {
                Self { courtesies: self.courtesies - 1, ..self }.post(worker, Ok(frame))
            }
            Err(violation) => {
                tracing::info!(peer = ?self.remote, %violation, "a stream was closed");
                open.hang_up(self.remote, &self.outlet);
            }
        }
    }
}

impl OpenDossier {
    /// Closes a stream, and ends its session unless a newer stream has taken that over.
    pub(crate) fn hang_up(&mut self, remote: Key, outlet: &Outlet) {
        outlet.close();
        if self.is_current(remote, outlet) {
            self.outlets.remove(&remote);
            self.replica.detach(remote, self.peer.now());
        }
    }

    fn is_current(&self, remote: Key, outlet: &Outlet) -> bool {
        self.outlets.get(&remote).is_some_and(|current| current.is(outlet))
    }
}
