//! The connection to one hub's mailboxes, which all of a peer's dossiers share.

use std::{sync::Arc, time::Instant};

use tideline_core::OpId;
use tideline_mailbox::{
    Reply, Request, VisitError,
    limits::FRAME_BYTES,
    wire::{Alarm, Alarms, MailboxId},
};
use tideline_net::{Connection, DialError, Endpoint, Hub, Motion};
use tokio::{
    sync::{Mutex, Notify, watch},
    time::timeout,
};

use super::{claim::Claim, route::Route};
use crate::limits;

/// Why a visit to a mailbox failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum MailError {
    /// The hub could not be dialled.
    #[error("it does not answer")]
    NoAnswer,
    /// The hub speaks another version of the protocol.
    #[error("it runs a different version of Tideline")]
    OtherVersion,
    /// The connection failed or stalled in the middle, or the dossier was closed.
    #[error("the visit was interrupted")]
    Interrupted,
    /// Another hub had settled, and this one was not waited for.
    #[error("it was too slow")]
    Slow,
    /// The hub answered, but not as it should.
    #[error(transparent)]
    Visit(#[from] VisitError),
}

pub(super) struct Client {
    /// Requests take turns, as the hub answers one caller's in order.
    idle: Mutex<Option<Connection>>,
    /// A second connection, for the short requests that must not wait for another dossier's long one.
    express: Mutex<Option<Connection>>,
    /// Held by the one request among those that nobody [waits for](Route::ask) whose turn is next.
    pub unhurried: Mutex<()>,
    pub claim: Claim,
    /// When the latest dial that succeeded began, and the alarms that the hub answered it with.
    greeting: watch::Sender<Option<(Instant, Option<Alarms>)>>,
    /// Told when alarms have come.
    heard: Arc<Notify>,
    /// Whether a long request or reply is on its way.
    pub motion: Motion,
    signs: watch::Sender<SignsOfLife>,
}

#[derive(Clone, Copy, Default)]
struct SignsOfLife {
    /// When the hub last completed a handshake.
    connected_at: Option<Instant>,
    /// When it last sent any part of a reply.
    replied_at: Option<Instant>,
    /// When a reply last grew by [`limits::MAIL_REPLY_STEP_BYTES`].
    stepped_at: Option<Instant>,
    /// When it was first dialled after the last thing that it sent.
    silent_since: Option<Instant>,
    /// The same, unless it has been asked for its alarms again since.
    unanswered: Option<Instant>,
}

impl SignsOfLife {
    fn note_dial(&mut self, at: Instant) {
        self.silent_since.get_or_insert(at);
        self.unanswered.get_or_insert(at);
    }

    /// Ends the silence, and gives the time.
    fn note_answer(&mut self) -> Option<Instant> {
        (self.silent_since, self.unanswered) = (None, None);
        Some(Instant::now())
    }
}

impl Client {
    pub fn new(heard: Arc<Notify>) -> Self {
        let (express, unhurried, claim, greeting, motion, signs) = Default::default();
        Self { idle: Mutex::default(), express, unhurried, claim, greeting, heard, motion, signs }
    }

    /// Whether the hub has sent anything from `since` on, and since it was last dialled.
    pub fn has_answered(&self, since: Instant) -> bool {
        let SignsOfLife { connected_at, replied_at, silent_since, .. } = *self.signs.borrow();
        silent_since.is_none() && connected_at.max(replied_at) >= Some(since)
    }

    /// When the hub was first dialled after the last thing that it sent, if it has been.
    pub fn silent_since(&self) -> Option<Instant> {
        self.signs.borrow().silent_since
    }

    /// Whether a long reply is arriving at a pace that a thin line explains.
    pub fn is_receiving(&self) -> bool {
        self.signs.borrow().stepped_at.is_some_and(|at| at.elapsed() < limits::MAIL_REPLY_STEP)
    }

    /// Whether a handshake has only just ended, and its alarms have yet to follow.
    pub fn expects_alarms(&self) -> bool {
        let connected_at = self.signs.borrow().connected_at;
        connected_at.is_some_and(|at| at.elapsed() < limits::MAIL_ALARMS_PATIENCE)
            && matches!(*self.greeting.borrow(), Some((_, None)))
    }

    /// Whether the answer to a dial that began no earlier than `since` shows anything urgent for a
    /// dossier after the `known` alarm, if it tells.
    pub fn has_news(&self, dossier: OpId, known: Option<Alarm>, since: Instant) -> Option<bool> {
        let greeting = self.greeting.borrow();
        let (_, alarms) = greeting.as_ref().filter(|(began, _)| *began >= since)?;
        Some(alarms.as_ref()?.has_news(dossier, known?))
    }

    pub async fn ask(
        &self,
        endpoint: &Endpoint,
        hub: &Hub,
        request: &Request,
    ) -> Result<Reply, MailError> {
        self.ask_or_overtake(endpoint, hub, request, std::future::pending()).await
    }

    /// As [`Client::ask`], but the request stops waiting for its turn once it `is_pressing`.
    pub async fn ask_or_overtake(
        &self,
        endpoint: &Endpoint,
        hub: &Hub,
        request: &Request,
        is_pressing: impl Future<Output = ()>,
    ) -> Result<Reply, MailError> {
        let frame = request.encode();
        let mut idle = tokio::select! {
            biased;
            idle = self.idle.lock() => idle,
            express = async { is_pressing.await; self.express.lock().await } => express,
        };
        // A request that is abandoned takes its connection with it. One that was left idle may have
        // been closed by now, so a failure on it is not final.
        if let Some(connection) = idle.take()
            && let Ok(reply) = self.exchange(&connection, hub, frame.clone()).await
        {
            *idle = Some(connection);
            return Ok(reply);
        }
        let mut may_redial = true;
        loop {
            let connection = self.dial(endpoint, hub).await.map_err(|error| match error {
                DialError::OtherVersion => MailError::OtherVersion,
                _ => MailError::NoAnswer,
            })?;
            match self.exchange(&connection, hub, frame.clone()).await {
                // The transport gives up a connection whose handshake lost a packet, or whose data is stuck.
                Err(_) if connection.was_given_up() && std::mem::take(&mut may_redial) => {}
                reply => return reply.inspect(|_| *idle = Some(connection)),
            }
        }
    }

    /// Asks for the alarms afresh, unless a dial that began no earlier than `since` is still unanswered.
    /// Gives the time of asking. It uses a connection of its own, so that no long request is in the way.
    pub fn ask_for_alarms(
        self: &Arc<Self>,
        endpoint: &Endpoint,
        route: &Route,
        since: Instant,
    ) -> Instant {
        if let Some(asked_at) = self.signs.borrow().unanswered.filter(|&at| at >= since) {
            return asked_at;
        }
        let asked_at = Instant::now();
        self.signs.send_modify(|it| {
            it.unanswered = None;
            it.note_dial(asked_at);
        });
        let (client, endpoint, hub) = (self.clone(), endpoint.clone(), route.hub.clone());
        // A caller who makes no request stays a stranger, whose next dial the hub may not answer.
        let nothing = Request::Fetch { mailbox: MailboxId::of(route.dossier), serials: Vec::new() };
        tokio::spawn(async move {
            let Ok(connection) = client.dial(&endpoint, &hub).await else { return };
            let request = client.exchange(&connection, &hub, nothing.encode());
            _ = timeout(limits::MAIL_ANSWER_PATIENCE, request).await;
        });
        asked_at
    }

    /// Closes the connections that no request is using.
    pub fn hang_up(&self) {
        let unused = [&self.idle, &self.express].map(|it| it.try_lock().ok()?.take());
        unused.iter().flatten().for_each(|connection| connection.close("no longer needed"));
    }

    async fn dial(&self, endpoint: &Endpoint, hub: &Hub) -> Result<Connection, DialError> {
        let began = Instant::now();
        self.signs.send_modify(|it| it.note_dial(began));
        let connection = endpoint.dial_mailboxes(hub).await?;
        self.greeting.send_replace(Some((began, None)));
        self.signs.send_modify(|it| it.connected_at = it.note_answer());
        let (asked, greeting, heard) =
            (connection.clone(), self.greeting.clone(), self.heard.clone());
        tokio::spawn(timeout(limits::MAIL_ANSWER_PATIENCE, async move {
            let alarms = Alarms::decode(&asked.answer().await?)?;
            greeting.send_modify(|latest| {
                if let Some((_, place)) = latest.as_mut().filter(|(dialled, _)| *dialled == began) {
                    *place = Some(alarms);
                }
            });
            heard.notify_waiters();
            Some(())
        }));
        Ok(connection)
    }

    async fn exchange(
        &self,
        connection: &Connection,
        hub: &Hub,
        frame: Vec<u8>,
    ) -> Result<Reply, MailError> {
        let mut step_bytes = 0;
        let mut note_arrival = |bytes: usize| {
            step_bytes += bytes;
            self.signs.send_modify(|it| {
                it.replied_at = it.note_answer();
                if step_bytes >= limits::MAIL_REPLY_STEP_BYTES {
                    (it.stepped_at, step_bytes) = (it.replied_at, 0);
                }
            });
        };
        let exchange = async {
            let (mut sender, mut receiver) = connection.open_stream().await.ok()?;
            sender.report_to(&self.motion);
            receiver.report_to(&self.motion);
            sender.send(hub.password()?.0.to_vec()).await.ok()?;
            sender.send(frame).await.ok()?;
            let reply = receiver.receive_reporting(FRAME_BYTES, &mut note_arrival).await.ok()?;
            reply.inspect(|_| note_arrival(0))
        };
        let reply = self.motion.unless_stalled(limits::MAIL_STALL, exchange).await.flatten();
        Reply::decode(&reply.ok_or(MailError::Interrupted)?)
            .map_err(|_| VisitError::OutOfTurn.into())
    }
}
