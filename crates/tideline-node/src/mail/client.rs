//! The ways to one hub's mailboxes, which all of a peer's dossiers share.
//!
//! Requests go on the standing link, many at a time. A connection of their own takes those that are too
//! long for it, and any while the hub's port is out of reach. A link that is late is waited for, since a crowd
//! that dialled too would bring the hub to a halt. Only a rare, short *probe* asks whether the lateness is the link's own.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use tideline_core::OpId;
use tideline_mailbox::{
    Reply, Request, VisitError,
    limits::FRAME_BYTES,
    wire::{Alarm, Alarms, MailboxId},
};
use tideline_net::{
    Connection, DialError, Endpoint, Errand, Hub, HubState, Motion, Unserved, desk::Lane,
};
use tokio::{
    sync::{Mutex, MutexGuard, Notify, Semaphore, watch},
    time::{sleep, timeout},
};

use super::claim::Claim;
use crate::limits;

/// Why a visit to a mailbox failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum MailError {
    /// The hub could not be dialled.
    #[error("it does not answer")]
    NoAnswer,
    /// The hub speaks another version of the protocol.
    #[error("it runs a different version of Tideline, which is {0} than yours")]
    OtherVersion(tideline_net::Age),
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
    /// Held by the one request among those that nobody waits for whose turn at a connection is next.
    unhurried: Mutex<()>,
    pub claim: Claim,
    /// The bytes of [word](super::word) that may wait for dossiers to load.
    pub word_room: Semaphore,
    /// When the latest question for alarms was put that the hub has noticed, and its answer.
    greeting: watch::Sender<Option<(Instant, Option<Alarms>)>>,
    /// Told when alarms have come.
    heard: Arc<Notify>,
    /// Whether a long request or reply is on its way.
    pub motion: Motion,
    signs: watch::Sender<SignsOfLife>,
}

#[derive(Clone, Copy, Default)]
struct SignsOfLife {
    /// When the hub last noticed a question for alarms, as it does by completing a handshake.
    connected_at: Option<Instant>,
    /// When it last sent any part of a reply.
    replied_at: Option<Instant>,
    /// When a reply last grew by [`limits::MAIL_REPLY_STEP_BYTES`].
    stepped_at: Option<Instant>,
    /// When it was first dialled after the last thing that it sent.
    silent_since: Option<Instant>,
    /// The same, unless it has been asked for its alarms again since.
    unanswered: Option<Instant>,
    /// When a dial last succeeded.
    dialled_at: Option<Instant>,
    /// When a reply was last too long for the link.
    referred_at: Option<Instant>,
    /// When the last probe began, and how many in a row have shown nothing wrong with the link.
    probes: Option<(Instant, u32)>,
}

impl SignsOfLife {
    fn note_dial(&mut self, at: Instant) {
        self.silent_since.get_or_insert(at);
        self.unanswered.get_or_insert(at);
    }

    /// Notes a probe, unless it is too soon for one.
    fn begin_probe(&mut self) -> bool {
        let (began, count) = self.probes.unzip();
        let count = count.filter(|_| began.is_some_and(|at| at.elapsed() < 2 * limits::MAIL_POLL));
        let rest =
            count.map(|it| limits::MAIL_POLL.min(limits::MAIL_PROBE_REST * (1 << it.min(8))));
        let is_due = began.map(|at| at.elapsed()) >= rest;
        if is_due {
            self.probes = Some((Instant::now(), count.map_or(0, |it| it + 1)));
        }
        is_due
    }

    /// Ends the silence, and gives the time.
    fn note_answer(&mut self) -> Option<Instant> {
        (self.silent_since, self.unanswered) = (None, None);
        Some(Instant::now())
    }
}

/// How soon a request is to go.
pub(super) struct Haste<A, P> {
    pub lane: Lane,
    /// Makes what resolves once it is to go ahead of others that wait for a connection.
    pub is_awaited: A,
    /// The same, once it is not even to wait for the one that is under way.
    pub is_pressing: P,
}

/// A request's turn at a connection.
struct Turn<'a> {
    connection: Connection,
    /// Whether that has only just been made.
    is_new: bool,
    place: MutexGuard<'a, Option<Connection>>,
    _unhurried: Option<MutexGuard<'a, ()>>,
}

impl Client {
    pub fn new(heard: Arc<Notify>) -> Self {
        let (express, unhurried, claim, greeting, motion, signs) = Default::default();
        let word_room = Semaphore::new(limits::MAIL_WORD_BYTES);
        Self {
            idle: Mutex::default(),
            express,
            unhurried,
            claim,
            word_room,
            greeting,
            heard,
            motion,
            signs,
        }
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

    /// Makes a request, on the link or by a connection. The `echo` gets as much of a reply on the link as has come.
    pub async fn ask<A: Future, P: Future>(
        self: &Arc<Self>,
        endpoint: &Endpoint,
        hub: &Hub,
        request: &Request,
        Haste { lane, is_awaited, is_pressing }: Haste<impl Fn() -> A, impl Fn() -> P>,
        echo: Option<&watch::Sender<Vec<u8>>>,
    ) -> Result<Reply, MailError> {
        let (frame, signs) = (request.encode(), *self.signs.borrow());
        let is_recent = |at: Option<Instant>| at.is_some_and(|at| at.elapsed() < limits::MAIL_LULL);
        let is_long = matches!(request, Request::Fetch { .. }) && is_recent(signs.referred_at);
        let mut has_broken = false;
        while !is_long && let Some(errand) = endpoint.ask_desk(hub, lane, frame.clone()) {
            // After a lull the hub may be gone. Its alarms are the one answer that it gives however busy it is.
            let is_lull = !is_recent(signs.connected_at.max(signs.replied_at));
            if (is_lull || has_broken) && self.silent_since().is_none() {
                self.put_question(endpoint, hub);
            }
            let turn = async {
                self.await_link_for_request(endpoint, hub).await?;
                self.take_turn(endpoint, hub, is_awaited(), is_pressing()).await
            };
            tokio::select! {
                biased;
                () = errand.taken() => {}
                turn = Box::pin(turn) => {
                    drop(errand);
                    return Box::pin(self.ask_directly(endpoint, hub, frame, turn?)).await;
                }
            }
            let mut note_arrival = self.arrivals();
            echo.inspect(|it| it.send_modify(Vec::clear));
            let reply = errand.reply(|bytes| {
                echo.inspect(|it| it.send_modify(|copy| errand.extend_copy(copy)));
                if note_arrival(bytes) {
                    self.motion.step();
                }
            });
            match self.motion.unless_stalled(limits::MAIL_STALL, reply).await {
                Some(Ok(reply)) => return decode(&reply),
                Some(Err(Unserved::Referred)) if !request.is_adding() => {
                    self.signs.send_modify(|it| it.referred_at = Some(Instant::now()));
                }
                Some(Err(Unserved::Broken)) if !std::mem::replace(&mut has_broken, true) => {
                    continue;
                }
                Some(Err(Unserved::Referred)) => {}
                Some(Err(Unserved::Broken)) | None => return Err(MailError::Interrupted),
            }
            break;
        }
        let turn = Box::pin(self.take_turn(endpoint, hub, is_awaited(), is_pressing())).await?;
        Box::pin(self.ask_directly(endpoint, hub, frame, turn)).await
    }

    /// Resolves once a request that the link has not taken had better be dialled: if the hub's port is out of reach,
    /// or if a dial has been answered and the link has still had its time.
    async fn await_link_for_request(
        self: &Arc<Self>,
        endpoint: &Endpoint,
        hub: &Hub,
    ) -> Result<(), MailError> {
        let began = Instant::now();
        let is_heard =
            || self.signs.borrow().dialled_at.is_some_and(|at| at.elapsed() < limits::MAIL_POLL);
        loop {
            await_link(endpoint, hub, Duration::ZERO).await;
            let has_failed = !endpoint.hubs().contains(&(hub.clone(), HubState::Connecting));
            let is_overdue = began.elapsed() >= limits::MAIL_LINKED_HUB_PATIENCE;
            if is_better_dialled(endpoint, hub) || (is_heard() && (has_failed || is_overdue)) {
                return Ok(());
            } else if began.elapsed() >= limits::MAIL_LATE_LINK_PATIENCE {
                return Err(MailError::NoAnswer);
            }
            if has_failed || is_overdue {
                tokio::spawn(self.clone().probe(endpoint.clone(), hub.clone()));
            }
            sleep(limits::MAIL_LINK_REVIEW).await;
        }
    }

    async fn take_turn(
        self: &Arc<Self>,
        endpoint: &Endpoint,
        hub: &Hub,
        is_awaited: impl Future,
        is_pressing: impl Future,
    ) -> Result<Turn<'_>, MailError> {
        let unhurried = tokio::select! {
            biased;
            _ = is_awaited => None,
            turn = self.unhurried.lock() => Some(turn),
        };
        let mut place = tokio::select! {
            biased;
            idle = self.idle.lock() => idle,
            express = async { is_pressing.await; self.express.lock().await } => express,
        };
        // A request that is abandoned takes its connection with it.
        let (is_new, connection) = match place.take() {
            Some(connection) => (false, connection),
            None => (true, self.dial(endpoint, hub).await?),
        };
        Ok(Turn { connection, is_new, place, _unhurried: unhurried })
    }

    async fn ask_directly(
        self: &Arc<Self>,
        endpoint: &Endpoint,
        hub: &Hub,
        frame: Vec<u8>,
        Turn { mut connection, mut is_new, mut place, _unhurried }: Turn<'_>,
    ) -> Result<Reply, MailError> {
        let mut may_redial = true;
        loop {
            match self.exchange(&connection, hub, frame.clone()).await {
                // One that was left idle may have been closed by now.
                Err(_) if !is_new => {}
                // The transport gives up a connection whose handshake lost a packet, or whose data is stuck.
                Err(_) if connection.was_given_up() && std::mem::take(&mut may_redial) => {}
                reply => return reply.inspect(|_| *place = Some(connection)),
            }
            (connection, is_new) = (self.dial(endpoint, hub).await?, true);
        }
    }

    /// Asks for the alarms afresh, unless a question that was put no earlier than `since` is still unanswered.
    /// Gives the time of asking. No long request is in its way.
    pub fn ask_for_alarms(
        self: &Arc<Self>,
        endpoint: &Endpoint,
        hub: &Hub,
        since: Instant,
    ) -> Instant {
        let unanswered = self.signs.borrow().unanswered.filter(|&at| at >= since);
        unanswered.unwrap_or_else(|| self.put_question(endpoint, hub))
    }

    /// Asks for the alarms on the link, and by a dial too if that is down or slow.
    fn put_question(self: &Arc<Self>, endpoint: &Endpoint, hub: &Hub) -> Instant {
        let asked_at = Instant::now();
        self.signs.send_modify(|it| {
            it.unanswered = None;
            it.note_dial(asked_at);
        });
        let errand = endpoint.ask_desk(hub, Lane::Alarms, Vec::new());
        let (client, endpoint, hub) = (self.clone(), endpoint.clone(), hub.clone());
        tokio::spawn(async move {
            let hear =
                async |errand: Option<Errand>| client.hear_alarms(errand.as_ref(), asked_at).await;
            let on_link = async {
                // The link that follows a broken one is asked too.
                if hear(errand).await.is_none() {
                    hear(endpoint.ask_desk(&hub, Lane::Alarms, Vec::new())).await?;
                }
                Some(())
            };
            let by_dial = async {
                await_link(&endpoint, &hub, limits::MAIL_QUESTION_HEAD_START).await;
                let is_noticed =
                    || client.greeting.borrow().as_ref().is_some_and(|it| it.0 >= asked_at);
                while asked_at.elapsed() < limits::MAIL_REMOVAL_PATIENCE {
                    if is_better_dialled(&endpoint, &hub) {
                        let connection =
                            Box::pin(client.connect(endpoint.dial_mailboxes(&hub))).await;
                        return client.make_known(&connection.ok()?, &hub).await;
                    } else if !is_noticed() {
                        Box::pin(client.clone().probe(endpoint.clone(), hub.clone())).await;
                    }
                    sleep(limits::MAIL_LINK_REVIEW).await;
                }
                None
            };
            let mut by_dial = std::pin::pin!(by_dial);
            tokio::select! {
                biased;
                heard = on_link => if heard.is_none() { by_dial.await; },
                _ = &mut by_dial => {}
            }
        });
        asked_at
    }

    /// Gives a hub whose link is late one short dial, unless it has had one lately. Something other than the hub
    /// may be accepting the link's connections.
    async fn probe(self: Arc<Self>, endpoint: Endpoint, hub: Hub) -> Option<()> {
        self.signs.send_if_modified(SignsOfLife::begin_probe).then_some(())?;
        let dial = self.connect(endpoint.dial_mailboxes_directly(&hub));
        let connection = timeout(limits::MAIL_PROBE, dial).await.ok()?.ok()?;
        if !endpoint.hubs().contains(&(hub.clone(), HubState::Connected)) {
            self.signs.send_modify(|it| it.probes = None);
        }
        self.make_known(&connection, &hub).await
    }

    /// A caller who makes no request stays a stranger, whose next dial the hub may not answer.
    async fn make_known(&self, connection: &Connection, hub: &Hub) -> Option<()> {
        let nothing =
            Request::Fetch { mailbox: MailboxId([0; 32]), serials: Vec::new(), hashes: Vec::new() };
        let request = Box::pin(self.exchange(connection, hub, nothing.encode()));
        timeout(limits::MAIL_ANSWER_PATIENCE, request).await.ok()?.ok().map(drop)
    }

    /// Waits for the answer to a question for alarms that was put on the link.
    async fn hear_alarms(&self, errand: Option<&Errand>, asked_at: Instant) -> Option<()> {
        let reply = errand?.reply(|_| self.note_greeting(asked_at, None)).await.ok()?;
        self.note_greeting(asked_at, Some(Alarms::decode(&reply)?));
        Some(())
    }

    /// Notes that the hub has noticed the question that was put at this time, or has answered it.
    fn note_greeting(&self, asked_at: Instant, alarms: Option<Alarms>) {
        let is_answer = alarms.is_some();
        self.greeting.send_modify(|latest| match latest {
            Some((at, known)) if *at > asked_at && (known.is_some() || !is_answer) => {}
            Some((at, _)) if *at == asked_at && !is_answer => {}
            _ => *latest = Some((asked_at, alarms)),
        });
        match is_answer {
            true => self.heard.notify_waiters(),
            false => self.signs.send_modify(|it| it.connected_at = it.note_answer()),
        }
    }

    /// Closes the connections that no request is using.
    pub fn hang_up(&self) {
        let unused = [&self.idle, &self.express].map(|it| it.try_lock().ok()?.take());
        unused.iter().flatten().for_each(|connection| connection.close("no longer needed"));
    }

    /// Makes a connection for a request. That is dropped if the link takes the request first, so the link is
    /// asked for the alarms too.
    async fn dial(
        self: &Arc<Self>,
        endpoint: &Endpoint,
        hub: &Hub,
    ) -> Result<Connection, MailError> {
        let (client, asked_at) = (self.clone(), Instant::now());
        let errand = endpoint.ask_desk(hub, Lane::Alarms, Vec::new());
        tokio::spawn(timeout(limits::MAIL_REMOVAL_PATIENCE, async move {
            client.hear_alarms(errand.as_ref(), asked_at).await
        }));
        self.connect(endpoint.dial_mailboxes(hub)).await.map_err(|error| match error {
            DialError::OtherVersion(age) => MailError::OtherVersion(age),
            _ => MailError::NoAnswer,
        })
    }

    async fn connect(
        self: &Arc<Self>,
        dial: impl Future<Output = Result<Connection, DialError>>,
    ) -> Result<Connection, DialError> {
        let began = Instant::now();
        self.signs.send_modify(|it| it.note_dial(began));
        let connection = dial.await?;
        self.signs.send_modify(|it| it.dialled_at = Some(Instant::now()));
        self.note_greeting(began, None);
        let (asked, client) = (connection.clone(), self.clone());
        tokio::spawn(timeout(limits::MAIL_ANSWER_PATIENCE, async move {
            let alarms = Alarms::decode(&asked.answer().await?)?;
            client.note_greeting(began, Some(alarms));
            Some(())
        }));
        Ok(connection)
    }

    /// What notes each arrival of some bytes of one reply, and says whether that has made a step.
    fn arrivals(&self) -> impl FnMut(usize) -> bool {
        let mut step_bytes = 0;
        move |bytes| {
            step_bytes += bytes;
            let is_step = step_bytes >= limits::MAIL_REPLY_STEP_BYTES;
            self.signs.send_modify(|it| {
                it.replied_at = it.note_answer();
                if is_step {
                    (it.stepped_at, step_bytes) = (it.replied_at, 0);
                }
            });
            is_step
        }
    }

    async fn exchange(
        &self,
        connection: &Connection,
        hub: &Hub,
        frame: Vec<u8>,
    ) -> Result<Reply, MailError> {
        let mut arrivals = self.arrivals();
        let mut note_arrival = |bytes| _ = arrivals(bytes);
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
        decode(&reply.ok_or(MailError::Interrupted)?)
    }
}

/// Whether a link that is not up is not worth waiting for: the hub's port is out of reach, or the same hub is
/// linked to at another address. Anything may be accepting connections at this one.
fn is_better_dialled(endpoint: &Endpoint, hub: &Hub) -> bool {
    let hubs = endpoint.hubs();
    let linked =
        Vec::from_iter(hubs.iter().filter(|it| it.1 == HubState::Connected).map(|it| &it.0));
    !endpoint.is_hub_there(hub)
        || !linked.contains(&hub) && linked.iter().any(|it| it.key() == hub.key())
}

/// Gives a link that is being made its time, which is `patience` if the hub's port has accepted it.
async fn await_link(endpoint: &Endpoint, hub: &Hub, patience: Duration) {
    let (began, mut changes) = (Instant::now(), endpoint.changes());
    loop {
        let patience = match endpoint.is_hub_there(hub) {
            true => patience,
            false if endpoint.hubs().contains(&(hub.clone(), HubState::Connecting)) => {
                limits::MAIL_LINK_HEAD_START
            }
            false => return,
        };
        let Some(rest) = patience.checked_sub(began.elapsed()) else { return };
        _ = timeout(rest.min(limits::MAIL_LINK_HEAD_START), changes.recv()).await;
    }
}

fn decode(reply: &[u8]) -> Result<Reply, MailError> {
    Reply::decode(reply).map_err(|_| VisitError::OutOfTurn.into())
}
