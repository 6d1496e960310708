//! Where a connection to the API waits until it has shown the token.
//!
//! Any program on the machine can connect, and each connection takes one of the files that the peer
//! needs in order to save. So only a few may be here at once. A full lobby does not turn newcomers
//! away, or whoever filled it would lock the owner out. It pushes out the connection whose time
//! is up first.

use std::{
    collections::VecDeque,
    io::{self, IoSlice},
    net::SocketAddr,
    pin::Pin,
    sync::{
        Arc, Mutex, PoisonError,
        atomic::{AtomicBool, Ordering},
    },
    task::{Context, Poll},
    time::Duration,
};

use axum::{
    extract::connect_info::Connected,
    serve::{IncomingStream, Listener},
};
use futures_util::FutureExt;
use tideline_platform::socket_owner::{self, is_own_users};
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    net::{TcpListener, TcpStream},
    sync::oneshot,
    task::spawn_blocking,
    time::{Instant, sleep_until},
};

/// How many connections may be open that have not shown the token. A process may have as few as 256
/// files, and a browser opens six connections for the editor's pages.
const PLACES: usize = 48;
/// No connection is pushed out before it has had this long to send its request. One whose request
/// needs the system to say whose it is also has as long as that takes.
const LEAST_STAY: Duration = Duration::from_millis(250);

/// One of the API's sockets.
pub(crate) struct Lobby {
    listener: TcpListener,
    /// Whether the system may be asked whose a connection is.
    may_ask: bool,
    /// Oldest first, with when each came.
    places: VecDeque<(Instant, Place)>,
    /// How long the system is likely to take to say whose a connection is.
    likely_wait: fn() -> Duration,
}

/// One connection's place in the [`Lobby`], for as long as it has one.
#[derive(Clone, Debug, Default)]
pub(crate) struct Place {
    eviction: Arc<Mutex<Option<oneshot::Sender<()>>>>,
    /// The near end of the connection and the far one, if the system may be asked about it.
    ends: Option<(SocketAddr, SocketAddr)>,
    /// Whether the system has been asked whose it is.
    is_asked_about: Arc<AtomicBool>,
}

impl Place {
    /// Whether the system says that the connection was made by the user who runs this peer.
    pub async fn is_own_users(&self) -> bool {
        let Some((near, far)) = self.ends else { return false };
        self.is_asked_about.store(true, Ordering::Relaxed);
        // Anyone can cause this, and each asking takes a thread and a file, so they take turns.
        static TURN: tokio::sync::Mutex<()> = tokio::sync::Mutex::const_new(());
        let asked = Instant::now().into_std();
        let turn = TURN.lock().await;
        let ask = move || {
            let _turn = turn;
            is_own_users(near, far, asked)
        };
        spawn_blocking(ask).await.unwrap_or(false)
    }

    /// The connection has shown the token, and may now stay for as long as it likes.
    pub fn admit(&self) {
        self.with_eviction(Option::take);
    }

    fn evict(&self) {
        if let Some(eviction) = self.with_eviction(Option::take) {
            _ = eviction.send(());
        }
    }

    fn is_held(&self) -> bool {
        self.with_eviction(|eviction| eviction.as_ref().is_some_and(|it| !it.is_closed()))
    }

    fn with_eviction<T>(&self, act: impl FnOnce(&mut Option<oneshot::Sender<()>>) -> T) -> T {
        act(&mut self.eviction.lock().unwrap_or_else(PoisonError::into_inner))
    }
}

impl Connected<IncomingStream<'_, Lobby>> for Place {
    fn connect_info(stream: IncomingStream<'_, Lobby>) -> Self {
        stream.remote_addr().clone()
    }
}

impl Lobby {
    pub fn for_editor(listener: TcpListener) -> Self {
        Self {
            listener,
            may_ask: true,
            places: VecDeque::new(),
            likely_wait: socket_owner::likely_wait,
        }
    }

    /// Nobody is asked about here, so a slow system keeps nobody waiting.
    pub fn for_commands(listener: TcpListener) -> Self {
        Self { may_ask: false, ..Self::for_editor(listener) }
    }

    async fn make_room(&mut self) {
        loop {
            self.places.retain(|(_, place)| place.is_held());
            if self.places.len() < PLACES {
                return;
            }
            let (now, wait) = (Instant::now(), (self.likely_wait)());
            let stays = self.places.iter().map(|(since, place)| {
                let is_asked_about = place.is_asked_about.load(Ordering::Relaxed);
                (*since + LEAST_STAY + wait * u32::from(is_asked_about), place)
            });
            let Some((end, place)) = stays.min_by_key(|&(end, _)| end) else { return };
            if end <= now {
                return place.evict();
            }
            // Meanwhile someone may leave, or ask, or the system may have become quick again.
            sleep_until(end.min(now + LEAST_STAY)).await;
        }
    }
}

impl Listener for Lobby {
    type Io = Visitor;
    type Addr = Place;

    async fn accept(&mut self) -> (Visitor, Place) {
        self.make_room().await;
        let (stream, far) = Listener::accept(&mut self.listener).await;
        // Without it an answer is merely slower.
        _ = stream.set_nodelay(true);
        let (evict, eviction) = oneshot::channel();
        let ends = stream.local_addr().ok().filter(|_| self.may_ask).map(|near| (near, far));
        let place = Place { eviction: Arc::new(Mutex::new(Some(evict))), ends, ..Place::default() };
        self.places.push_back((Instant::now(), place.clone()));
        (Visitor { stream, standing: Standing::Waiting(eviction) }, place)
    }

    fn local_addr(&self) -> io::Result<Place> {
        Ok(Place::default())
    }
}

/// A connection that fails once it has been pushed out.
pub(crate) struct Visitor {
    stream: TcpStream,
    standing: Standing,
}

enum Standing {
    Waiting(oneshot::Receiver<()>),
    Admitted,
    Evicted,
}

impl Visitor {
    fn stream(&mut self, context: &mut Context) -> io::Result<Pin<&mut TcpStream>> {
        if let Standing::Waiting(eviction) = &mut self.standing
            && let Poll::Ready(outcome) = eviction.poll_unpin(context)
        {
            self.standing = if outcome.is_ok() { Standing::Evicted } else { Standing::Admitted };
        }
        match self.standing {
            Standing::Evicted => Err(io::ErrorKind::ConnectionAborted.into()),
            Standing::Waiting(_) | Standing::Admitted => Ok(Pin::new(&mut self.stream)),
        }
    }
}

impl AsyncRead for Visitor {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        self.stream(context)?.poll_read(context, buffer)
    }
}

impl AsyncWrite for Visitor {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.stream(context)?.poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        self.stream(context)?.poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        self.stream(context)?.poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        self.stream(context)?.poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_slow_system_lengthens_the_stay_only_of_those_it_is_asked_about() -> io::Result<()> {
        let listener = TcpListener::bind("127.0.0.1:0").await?;
        let address = listener.local_addr()?;
        let mut lobby =
            Lobby { likely_wait: || Duration::from_secs(3600), ..Lobby::for_editor(listener) };
        let mut enter = async || -> io::Result<_> {
            let client = TcpStream::connect(address).await?;
            let (visitor, place) =
                tokio::time::timeout(Duration::from_secs(30), lobby.accept()).await?;
            Ok((place, visitor, client))
        };
        let owner = enter().await?;
        owner.0.is_own_users().await;
        let mut idlers = Vec::new();
        for _ in 0..PLACES {
            idlers.push(enter().await?);
        }
        assert!(owner.0.is_held() && !idlers[0].0.is_held());
        Ok(())
    }

    #[tokio::test]
    async fn a_command_does_not_wait_for_a_slow_system_to_be_asked_about_a_flood() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        let mut lobby =
            Lobby { likely_wait: || Duration::from_secs(3600), ..Lobby::for_commands(listener) };
        let mut flood = Vec::new();
        for _ in 0..PLACES {
            let client = TcpStream::connect(address).await.unwrap();
            let (visitor, place) = lobby.accept().await;
            place.is_own_users().await;
            flood.push((visitor, client));
        }
        let _command = TcpStream::connect(address).await.unwrap();
        let entered = tokio::time::timeout(20 * LEAST_STAY, lobby.accept()).await;
        assert!(entered.is_ok(), "the command was held up");
    }
}
