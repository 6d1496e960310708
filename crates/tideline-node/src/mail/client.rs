//! The connection to one hub's mailboxes, which all of a peer's dossiers share.

use tideline_mailbox::{Reply, Request, VisitError, limits::FRAME_BYTES};
use tideline_net::{Connection, DialError, Endpoint, Hub};
use tokio::{sync::Mutex, time::timeout};

use crate::limits;

/// Why a visit to a mailbox failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum MailError {
    /// The hub could not be dialled.
    #[error("it does not answer")]
    NoAnswer,
    /// The connection failed or stalled in the middle, or the dossier was closed.
    #[error("the visit was interrupted")]
    Interrupted,
    /// The hub answered, but not as it should.
    #[error(transparent)]
    Visit(#[from] VisitError),
}

/// Requests take turns, as the hub answers one caller's in order.
#[derive(Default)]
pub(super) struct Client(Mutex<Option<Connection>>);

impl Client {
    pub async fn ask(
        &self,
        endpoint: &Endpoint,
        hub: &Hub,
        request: &Request,
    ) -> Result<Reply, MailError> {
        let (frame, mut idle) = (request.encode(), self.0.lock().await);
        // A request that is abandoned takes its connection with it. One that was left idle may have
        // been closed by now, so a failure on it is not final.
        if let Some(connection) = idle.take()
            && let Ok(reply) = exchange(&connection, hub, frame.clone()).await
        {
            *idle = Some(connection);
            return Ok(reply);
        }
        let connection = dial(endpoint, hub).await.map_err(|_| MailError::NoAnswer)?;
        let reply = exchange(&connection, hub, frame).await?;
        *idle = Some(connection);
        Ok(reply)
    }

    /// Closes the connection, unless a request is using it.
    pub fn hang_up(&self) {
        if let Some(connection) = self.0.try_lock().ok().and_then(|mut idle| idle.take()) {
            connection.close("no longer needed");
        }
    }
}

async fn dial(endpoint: &Endpoint, hub: &Hub) -> Result<Connection, DialError> {
    let key = hub.key().ok_or(DialError::InvalidKey)?;
    match endpoint.dial(key, &hub.mailbox_sockets()).await {
        // Something else has the port beside the hub's.
        Err(DialError::Failed(_)) => endpoint.dial(key, &[]).await,
        dialled => dialled,
    }
}

async fn exchange(connection: &Connection, hub: &Hub, frame: Vec<u8>) -> Result<Reply, MailError> {
    let exchange = async {
        let (mut sender, mut receiver) = connection.open_stream().await.ok()?;
        sender.send(hub.password()?.0.to_vec()).await.ok()?;
        sender.send(frame).await.ok()?;
        receiver.receive(FRAME_BYTES).await.ok()?
    };
    let reply = timeout(limits::MAIL_REQUEST_TIMEOUT, exchange).await.ok().flatten();
    Reply::decode(&reply.ok_or(MailError::Interrupted)?).map_err(|_| VisitError::OutOfTurn.into())
}
