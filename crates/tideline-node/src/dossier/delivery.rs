//! A checked frame's way from its stream to the dossier's thread, where it gives way to the user.

use std::time::Duration;

use cpu_time::ThreadTime;
use tideline_core::{Key, OpId, Refusal};
use tideline_sync::{Handled, Incoming, Millis};
use tokio::sync::oneshot;

use super::worker::Worker;
use crate::{OpenDossier, network::outlet::Outlet};

/// The outcome of the checks that need no replica, and the processor time that they took.
pub(crate) struct Checked {
    frame: Result<Incoming, Refusal>,
    spent: Duration,
}

impl Checked {
    pub fn new(dossier: OpId, frame: &[u8]) -> Self {
        let start = ThreadTime::now();
        Self { frame: Incoming::check(dossier, frame), spent: start.elapsed() }
    }
}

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
    pub fn post(self, worker: &Worker, checked: Checked) {
        let own_worker = worker.clone();
        worker.post(move |open| self.hand_over(open, &own_worker, checked));
    }

    fn hand_over(self, open: &mut OpenDossier, worker: &Worker, checked: Checked) {
        if !open.is_current(self.remote, &self.outlet) {
            return;
        }
        let (now, start) = (open.peer.now(), ThreadTime::now());
        let is_interrupted = || self.courtesies > 0 && worker.is_user_waiting();
        let outcome = match checked.frame {
            Ok(frame) => open.replica.handle_frame_unless(self.remote, frame, &is_interrupted, now),
            Err(refusal) => {
                open.replica.handle_bad_frame(self.remote, now);
                Err(refusal.into())
            }
        };
        if !matches!(outcome, Ok(Handled::News | Handled::PutAside(_))) {
            open.replica.charge_time(self.remote, checked.spent + start.elapsed(), now);
        }
        match outcome {
            Ok(Handled::News | Handled::NoNews) => {
                _ = self.done.send(open.replica.deaf_until(self.remote, now))
            }
            Ok(Handled::PutAside(frame)) => {
                let again = Self { courtesies: self.courtesies - 1, ..self };
                again.post(worker, Checked { frame: Ok(frame), spent: checked.spent })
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
