//! Not waiting for hubs that plainly will not answer.

use std::time::{Duration, Instant};

use tideline_core::OpId;
use tideline_net::Hub;
use tokio::time::sleep;

use crate::{Peer, limits};

impl Peer {
    /// Resolves when each of a dossier's hubs has long left a dial unanswered, and accepts no connection.
    pub async fn hubs_are_down(&self, id: OpId) {
        let patience = limits::MAIL_DOWN_HUB_PATIENCE;
        let is_there = |hub: &Hub| self.0.endpoint.get().is_some_and(|it| it.is_hub_there(hub));
        sleep(patience).await;
        while self.visited_hubs(id).iter().any(|it| is_there(it) || !self.is_silent(it, patience)) {
            sleep(limits::MAIL_REVIEW).await;
        }
    }

    /// Waits for `answer` from one of the `stragglers` of a round that `began` then. It gives `None` if each
    /// had by then been silent for a straggler's whole patience, so a command of several rounds waits only once.
    pub(crate) async fn unless_given_up<T>(
        &self,
        stragglers: &[Hub],
        began: Instant,
        answer: impl Future<Output = T>,
    ) -> Option<T> {
        let are_given_up = || {
            began.elapsed() >= limits::MAIL_DEAD_HUB_PATIENCE
                && !stragglers.is_empty()
                && stragglers.iter().all(|hub| {
                    self.is_silent(hub, limits::MAIL_STRAGGLER_PATIENCE + began.elapsed())
                })
        };
        let giving_up = async {
            while !are_given_up() {
                sleep(limits::MAIL_REVIEW).await;
            }
        };
        tokio::select! {
            biased;
            answer = answer => Some(answer),
            () = giving_up => None,
        }
    }

    /// Whether each of these hubs that has mailboxes has been dialled in vain for so long.
    pub(crate) fn are_silent(&self, hubs: &[Hub], span: Duration) -> bool {
        hubs.iter().filter(|hub| hub.key().is_some()).all(|hub| self.is_silent(hub, span))
    }

    fn is_silent(&self, hub: &Hub, span: Duration) -> bool {
        self.state().mail.silent_since(hub).is_some_and(|since| since.elapsed() >= span)
    }
}
