//! A QUIC connection, of which iroh is told only if its caller's key is known here.
//!
//! iroh *tracks* each connection whose handshake it is asked to complete, in order to find it better
//! paths. For that it keeps 16 kB of each key for a minute, and a few hundred bytes for good. Keys cost
//! nothing, so a stranger's connection is left untracked. It works as well, but stays on its first path.

use std::{
    sync::{Arc, OnceLock, Weak},
    task::Poll,
    time::Duration,
};

use bytes::Bytes;
use futures_util::{FutureExt, future::poll_fn};
use iroh::{
    TransportAddr,
    endpoint::{
        AcceptBi, ConnectingError, Connection, ConnectionError, ConnectionStats,
        IncomingZeroRttConnection, OpenBi, OpenUni, PathId, WeakConnectionHandle,
    },
};
use noq_proto::congestion::Controller;
use tokio::{sync::watch, time::sleep};

use crate::{
    Key, Knows, hubs, limits,
    progress::{Flight, Progress},
};

/// A connection whose peer has proved its key. It closes when the last clone is dropped.
#[derive(Clone, Debug)]
pub(crate) enum Quic {
    /// It was dialled from here, or by a known key.
    Known(Connection),
    Stranger(Arc<Stranger>),
}

/// The connection of a caller whose key was not known when it called.
#[derive(Debug)]
pub(crate) struct Stranger {
    untracked: IncomingZeroRttConnection,
    key: Key,
    first_route: TransportAddr,
    /// The same connection, once its key has come to be known.
    tracked: OnceLock<Connection>,
    /// Whether it has ended. Its watcher lets go of it when this is dropped.
    has_ended: watch::Sender<bool>,
}

/// A handle that does not keep a connection open.
#[derive(Clone, Debug)]
pub(crate) enum WeakQuic {
    Known(WeakConnectionHandle),
    Stranger(Weak<Stranger>, watch::Receiver<bool>),
}

/// Evaluates an expression for whichever of iroh's two types a connection has.
macro_rules! either {
    ($quic:expr, $it:ident => $expression:expr) => {
        match $quic {
            Quic::Known($it) => $expression,
            Quic::Stranger(stranger) => {
                let $it = &stranger.untracked;
                $expression
            }
        }
    };
}

impl Quic {
    pub fn tracked(connection: Connection) -> Self {
        hubs::close_on_fallback(&connection);
        Self::Known(connection)
    }

    /// Finishes the handshake of a call that came by `route`.
    pub async fn answered(
        untracked: IncomingZeroRttConnection,
        route: TransportAddr,
        knows: Knows,
    ) -> Result<Self, ConnectingError> {
        let key = proven_key(&untracked).await?;
        if knows(key) {
            let tracked = untracked.handshake_completed().await?;
            // iroh takes the end of a handshake for its success, as long as the caller has shown a key.
            return match tracked.close_reason() {
                Some(reason) => Err(reason.into()),
                None => Ok(Self::tracked(tracked)),
            };
        }
        let (has_ended, ended) = watch::channel(false);
        let (first_route, tracked) = (route, OnceLock::new());
        let stranger =
            Stranger { untracked: untracked.clone(), key, first_route, tracked, has_ended };
        let stranger = Arc::new(stranger);
        tokio::spawn(watch_stranger(untracked, Arc::downgrade(&stranger), ended, knows));
        Ok(Self::Stranger(stranger))
    }

    /// The connection as iroh tracks it, if it does.
    pub fn as_tracked(&self) -> Option<&Connection> {
        match self {
            Self::Known(connection) => Some(connection),
            Self::Stranger(stranger) => stranger.tracked.get(),
        }
    }

    pub fn weak_handle(&self) -> WeakQuic {
        match self {
            Self::Known(connection) => WeakQuic::Known(connection.weak_handle()),
            Self::Stranger(it) => WeakQuic::Stranger(Arc::downgrade(it), it.has_ended.subscribe()),
        }
    }

    /// The name that was chosen in the handshake.
    pub fn protocol(&self) -> Vec<u8> {
        match self {
            Self::Known(connection) => connection.alpn().into(),
            Self::Stranger(stranger) => stranger.untracked.alpn().unwrap_or_default(),
        }
    }

    pub fn remote_key(&self) -> Key {
        match self {
            Self::Known(connection) => *connection.remote_id().as_bytes(),
            Self::Stranger(stranger) => stranger.key,
        }
    }

    /// This machine's address on the direct path that is in use, if that is known.
    pub fn local_ip(&self) -> Option<std::net::IpAddr> {
        match self.as_tracked()?.paths().iter().find(|path| path.is_selected())?.local_addr() {
            iroh::endpoint::LocalTransportAddr::Ip(ip) => ip.map(|it| it.to_canonical()),
            _ => None,
        }
    }

    /// Where each of its paths leads, beginning with the one in use.
    pub fn routes(&self) -> Vec<TransportAddr> {
        match (self.as_tracked(), self) {
            (Some(connection), _) => {
                let paths = connection.paths();
                let mut paths = Vec::from_iter(paths.iter());
                paths.sort_by_key(|path| !path.is_selected());
                paths.iter().map(|path| path.remote_addr().clone()).collect()
            }
            (None, Self::Stranger(stranger)) => vec![stranger.first_route.clone()],
            (None, Self::Known(_)) => Vec::new(),
        }
    }

    pub fn round_trip(&self) -> Option<Duration> {
        match self.as_tracked() {
            Some(connection) => connection.paths().iter().map(|path| path.rtt()).min(),
            None => either!(self, it => it.rtt(PathId::ZERO)),
        }
    }

    /// How packets are faring on the path in use, if that is direct. The way through a hub has its own watch.
    pub fn direct_progress(&self) -> Option<Progress> {
        self.routes().first().filter(|route| hubs::hub_and_peer(route).is_none())?;
        Progress::of(self.controller()?)
    }

    /// What is in flight on the path in use.
    pub fn flight(&self) -> Option<Arc<Flight>> {
        Flight::of(self.controller()?)
    }

    /// Has the path in use [yield](crate::yielding).
    pub fn make_yield(&self) -> Option<()> {
        crate::congestion::make_yield(crate::progress::inner(self.controller()?)?)
    }

    /// A copy of the congestion controller of the path in use.
    fn controller(&self) -> Option<Box<dyn Controller>> {
        let path = match self.as_tracked() {
            Some(connection) => connection.paths().iter().min_by_key(|it| !it.is_selected())?.id(),
            None => PathId::ZERO,
        };
        either!(self, it => it.congestion_state(path))
    }

    /// Whether the other side dialled.
    pub fn is_incoming(&self) -> bool {
        self.as_tracked().is_none_or(|connection| connection.side().is_server())
    }

    pub fn open_bi(&self) -> OpenBi<'_> {
        either!(self, it => it.open_bi())
    }

    pub fn open_uni(&self) -> OpenUni<'_> {
        either!(self, it => it.open_uni())
    }

    pub fn accept_bi(&self) -> AcceptBi<'_> {
        either!(self, it => it.accept_bi())
    }

    /// Sends an empty datagram, which the peer only acknowledges.
    pub fn send_probe(&self) -> Option<()> {
        either!(self, it => it.send_datagram(Bytes::new()).ok())
    }

    pub fn stats(&self) -> ConnectionStats {
        either!(self, it => it.stats())
    }

    pub fn set_receive_window(&self, bytes: u32) {
        either!(self, it => it.set_receive_window(bytes.into()));
    }

    pub fn set_max_streams(&self, count: u32) {
        either!(self, it => it.set_max_concurrent_bi_streams(count.into()));
    }

    pub fn close(&self, reason: &str) {
        either!(self, it => it.close(0_u32.into(), reason.as_bytes()));
    }

    pub fn close_reason(&self) -> Option<ConnectionError> {
        either!(self, it => it.close_reason())
    }

    pub async fn closed(&self) -> ConnectionError {
        either!(self, it => it.closed().await)
    }
}

impl WeakQuic {
    pub fn upgrade(&self) -> Option<Quic> {
        match self {
            Self::Known(handle) => handle.upgrade().map(Quic::Known),
            Self::Stranger(handle, _) => handle.upgrade().map(Quic::Stranger),
        }
    }

    pub async fn closed(&self) {
        match self {
            Self::Known(handle) => _ = handle.closed().await,
            Self::Stranger(_, ended) => _ = ended.clone().wait_for(|&it| it).await,
        }
    }
}

/// Waits until a caller has finished its handshake. Only the future that has iroh track the caller is
/// woken by that, so it is polled until then, and no longer.
async fn proven_key(untracked: &IncomingZeroRttConnection) -> Result<Key, ConnectingError> {
    let mut completion = Box::pin(untracked.handshake_completed());
    poll_fn(|context| match (untracked.close_reason(), key_if_finished(untracked)) {
        (Some(reason), _) => Poll::Ready(Err(reason.into())),
        (None, Some(key)) => Poll::Ready(Ok(key)),
        (None, None) => completion.poll_unpin(context).map_ok(|it| *it.remote_id().as_bytes()),
    })
    .await
}

/// A resumed session has a key from its first packet, whose source may be forged. TLS exports no
/// secret until the caller has answered, so that is the sign of a finished handshake.
fn key_if_finished(untracked: &IncomingZeroRttConnection) -> Option<Key> {
    untracked.export_keying_material(&mut [0], b"tideline: finished", b"").ok()?;
    Some(*untracked.remote_id().ok()?.as_bytes())
}

/// Notes the end of a stranger's connection, and has it tracked if its key comes to be known, as a
/// newcomer's does.
async fn watch_stranger(
    untracked: IncomingZeroRttConnection,
    stranger: Weak<Stranger>,
    mut ended: watch::Receiver<bool>,
    knows: Knows,
) {
    let track_once_known = async {
        while !knows(stranger.upgrade()?.key) {
            sleep(limits::KEY_REVIEW).await;
        }
        let tracked = untracked.handshake_completed().await.ok()?;
        hubs::close_on_fallback(&tracked);
        stranger.upgrade()?.tracked.set(tracked).ok()
    };
    tokio::select! {
        _ = async { tokio::join!(track_once_known, std::future::pending::<()>()) } => {}
        _ = untracked.closed() => {}
        _ = ended.changed() => {}
    }
    stranger.upgrade().inspect(|it| _ = it.has_ended.send_replace(true));
}
