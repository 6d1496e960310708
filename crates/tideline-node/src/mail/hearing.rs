//! Asking one hub whether a removal is waiting in one dossier's mailbox, and judging what comes back.
//!
//! A hub's first answer comes with its handshake, and usually rules out a removal. Otherwise its
//! mailbox is read. A [`Hearing`] dials and reads by itself, so it needs no scheduled visit, and it
//! times the hub only from the moment at which it was asked.

use std::{
    future::pending,
    sync::{Arc, OnceLock},
    time::{Duration, Instant},
};

use tideline_net::Endpoint;
use tokio::{
    task::JoinHandle,
    time::{sleep, timeout},
};

use super::{MailError, route::Route, word};
use crate::{Peer, limits};

/// What a hub has said so far.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Word {
    /// Every removal that was left there is enforced, or none was.
    Heard,
    /// It has answered in a way that asking again will not mend, or has broken off every visit.
    Failed,
    /// It has answered, and a removal may be waiting there. Its mailbox has been wanted for this long.
    Pending(Duration),
    /// It was dialled this long ago, and has not answered.
    Silent(Duration),
}

/// An attempt to learn of every removal that was left at a hub before some moment.
pub(super) struct Hearing {
    /// That moment.
    pub since: Instant,
    /// Only an answer from this time on shows that the hub is still there.
    alive_since: Instant,
    /// When the dial began that is yet to be answered.
    asked_at: Option<Instant>,
    /// When the dossier was loaded, and so only the hub was left to wait for.
    ready_at: Arc<OnceLock<Instant>>,
    /// When each visit began that has failed meanwhile.
    failures: Vec<Instant>,
    /// The tasks that have been started to read the mailbox. Only the last can be running.
    readings: Vec<JoinHandle<()>>,
}

impl Hearing {
    pub fn new(peer: &Peer, route: &Route, since: Instant) -> Self {
        if route.progress.borrow().alarm.is_none() {
            route.read_bookmark(peer);
        }
        Self {
            since,
            alive_since: within_last(limits::MAIL_ANSWER_PATIENCE, since),
            asked_at: None,
            ready_at: Arc::default(),
            failures: Vec::new(),
            readings: Vec::new(),
        }
    }

    /// Dials the hub or reads its mailbox, if that is still to do, and says how things stand.
    pub fn advance(&mut self, peer: &Peer, endpoint: &Endpoint, route: &Arc<Route>) -> Word {
        if route.is_heard_since(self.since) {
            return Word::Heard;
        }
        let last = route.progress.borrow().last.filter(|it| it.began >= self.since);
        match last.and_then(|it| Some((it.began, it.failure?))) {
            Some((_, MailError::OtherVersion(_) | MailError::Visit(_))) => return Word::Failed,
            Some(_) if self.failures.len() >= limits::MAIL_TRIES => return Word::Failed,
            Some((began, MailError::Interrupted)) if !self.failures.contains(&began) => {
                self.failures.push(began);
                self.alive_since = Instant::now();
            }
            _ => {}
        }
        if !route.client.has_answered(self.alive_since) {
            let ask = || route.client.ask_for_alarms(endpoint, &route.hub, self.since);
            return Word::Silent(self.asked_at.get_or_insert_with(ask).elapsed());
        }
        self.asked_at = None;
        if self.readings.last().is_none_or(JoinHandle::is_finished) {
            if self.readings.len() >= limits::MAIL_TRIES {
                return Word::Failed;
            }
            let reading = read(peer.clone(), route.clone(), self.since, self.ready_at.clone());
            self.readings.push(tokio::spawn(reading));
        }
        Word::Pending(self.ready_at.get().map(Instant::elapsed).unwrap_or_default())
    }
}

/// `moment`, or the start of the last `span` if that is later.
pub(super) fn within_last(span: Duration, moment: Instant) -> Instant {
    moment + moment.elapsed().saturating_sub(span)
}

/// Reads a mailbox, unless its alarms or another visit make that needless, or the network changes.
async fn read(peer: Peer, route: Arc<Route>, since: Instant, ready_at: Arc<OnceLock<Instant>>) {
    let reading = async {
        while route.client.expects_alarms() && !route.is_heard_since(since) {
            sleep(limits::MAIL_REVIEW).await;
        }
        // A hub that dawdles over that must not stop the clock.
        let mut progress = route.progress.subscribe();
        _ = timeout(limits::MAIL_ANSWER_PATIENCE, progress.wait_for(|it| !it.is_asking)).await;
        let asking = async {
            word::keep_asking(&peer, &route, since).await;
            pending().await
        };
        tokio::select! {
            read = peer.listen(&route, since, || _ = ready_at.set(Instant::now())) => read,
            never = asking => never,
        }
    };
    tokio::select! {
        _ = reading => {}
        () = peer.0.network_changed.notified() => {}
    }
}
