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
    /// When the latest dial that succeeded began, and the alarms that the hub answered it with.
    greeting: watch::Sender<Option<(Instant, Option<Alarms>)>>,
    /// Told when alarms have come.
    heard: Arc<Notify>,
    /// Whether a long request or reply is on its way.
    pub motion: Motion,
}

impl Client {
    pub fn new(heard: Arc<Notify>) -> Self {
        Self {
            idle: Mutex::default(),
            greeting: watch::Sender::default(),
            heard,
            motion: Motion::default(),
        }
    }

    /// Whether the hub has answered a dial that began no earlier than `since`.
    pub fn has_answered(&self, since: Instant) -> bool {
        self.greeting.borrow().as_ref().is_some_and(|(began, _)| *began >= since)
    }

    /// Whether that answer shows anything urgent for a dossier since the `known` alarm, if it tells.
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
        let (frame, mut idle) = (request.encode(), self.idle.lock().await);
        // A request that is abandoned takes its connection with it. One that was left idle may have
        // been closed by now, so a failure on it is not final.
        if let Some(connection) = idle.take()
            && let Ok(reply) = self.exchange(&connection, hub, frame.clone()).await
        {
            *idle = Some(connection);
            return Ok(reply);
        }
        let connection = self.dial(endpoint, hub).await.map_err(|error| match error {
            DialError::OtherVersion => MailError::OtherVersion,
            _ => MailError::NoAnswer,
        })?;
        let reply = self.exchange(&connection, hub, frame).await?;
        *idle = Some(connection);
        Ok(reply)
    }

    /// Asks for the alarms afresh, on a connection of its own, so that no long request is in the way.
    pub async fn greet(&self, endpoint: &Endpoint, hub: &Hub, dossier: OpId) {
        let Ok(connection) = self.dial(endpoint, hub).await else { return };
        // A caller who makes no request stays a stranger, whose next dial the hub may not answer.
        let nothing = Request::Fetch { mailbox: MailboxId::of(dossier), serials: Vec::new() };
        _ = timeout(
            limits::MAIL_ANSWER_PATIENCE,
            self.exchange(&connection, hub, nothing.encode()),
        )
        .await;
    }

    /// Closes the connection, unless a request is using it.
    pub fn hang_up(&self) {
        if let Some(connection) = self.idle.try_lock().ok().and_then(|mut idle| idle.take()) {
            connection.close("no longer needed");
        }
    }

    async fn dial(&self, endpoint: &Endpoint, hub: &Hub) -> Result<Connection, DialError> {
        let (key, password) = hub.key().zip(hub.password()).ok_or(DialError::InvalidKey)?;
        let began = Instant::now();
        let connection = match endpoint.dial_asking(key, &hub.mailbox_sockets(), &password.0).await
        {
            // Something else has the port beside the hub's.
            Err(DialError::Failed(_)) => endpoint.dial_asking(key, &[], &password.0).await,
            dialled => dialled,
        }?;
        self.greeting.send_replace(Some((began, None)));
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
        let exchange = async {
            let (mut sender, mut receiver) = connection.open_stream().await.ok()?;
            sender.report_to(&self.motion);
            receiver.report_to(&self.motion);
            sender.send(hub.password()?.0.to_vec()).await.ok()?;
            sender.send(frame).await.ok()?;
            receiver.receive(FRAME_BYTES).await.ok()?
        };
        let reply = self.motion.unless_stalled(limits::MAIL_STALL, exchange).await.flatten();
        Reply::decode(&reply.ok_or(MailError::Interrupted)?)
            .map_err(|_| VisitError::OutOfTurn.into())
    }
}
