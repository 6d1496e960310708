//! Sharing the processor between hosts, and limiting what each connection sends.
//!
//! All the work that a caller causes begins with a read from its socket, and each read takes a turn.
//! A host may read only a few kilobytes in each round of the scheduler, however many connections it
//! has, and those connections take their turns in order. So one that floods the hub from thousands of
//! connections delays others by a single read. On an idle hub a round takes no time, and a newsroom
//! behind one router can have the whole processor.

use std::{
    collections::HashMap,
    io::{self, IoSlice},
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
    time::Duration,
};

use futures_util::FutureExt;
use prometheus_client::metrics::counter::Counter;
use tokio::{
    io::{AsyncRead, AsyncWrite, Interest, ReadBuf},
    net::TcpStream,
    sync::Semaphore,
    task::{JoinHandle, yield_now},
    time::{Instant, sleep_until},
};

use crate::{limits, sockets::Host};

/// The turns of every host that has a connection.
#[derive(Default)]
pub(super) struct Throttles(HashMap<Host, Arc<Turns>>);

struct Turns {
    reads: Semaphore,
    openings: Semaphore,
}

impl Throttles {
    /// Makes a connection wait for its host's turns. `slowed` is raised if it ever sends too fast.
    pub fn apply(&mut self, stream: TcpStream, host: Host, slowed: Counter) -> Throttled {
        if self.0.len() == self.0.capacity() {
            self.0.retain(|_, turns| Arc::strong_count(turns) > 1);
            self.0.reserve(self.0.len());
        }
        let new = || {
            Arc::new(Turns {
                reads: Semaphore::new(limits::ROUND_BYTES),
                openings: Semaphore::new(limits::HANDSHAKES_A_ROUND / 2),
            })
        };
        let turns = self.0.entry(host).or_insert_with(new).clone();
        let turn = Some(next_turn(turns.clone(), 0, None));
        Throttled {
            stream,
            turns,
            free_reads: 0,
            turn,
            refilled_at: Instant::now(),
            slowed: Some(slowed),
            read_bytes: 0,
        }
    }
}

pub(super) struct Throttled {
    stream: TcpStream,
    turns: Arc<Turns>,
    /// How many more reads have been paid for with the turn of its handshake.
    free_reads: u32,
    /// What the next read waits for. It is sought as soon as the last read is done, so a client that
    /// seldom sends never waits.
    turn: Option<JoinHandle<()>>,
    /// When the connection's token bucket will be full again.
    refilled_at: Instant,
    slowed: Option<Counter>,
    /// All that has been read.
    pub read_bytes: u64,
}

impl Throttled {
    /// Waits until a handshake may begin, which takes one of its host's turns and one of `all` for a round. So a
    /// hub that is busy begins only as many as it can finish.
    pub async fn await_opening(&mut self, all: &Semaphore) {
        let _turns = (self.turns.openings.acquire().await, all.acquire().await);
        yield_now().await;
        (self.turn, self.free_reads) = (None, limits::HANDSHAKE_READS);
    }

    /// Whether the caller is known to have hung up.
    pub fn is_closed(&self) -> bool {
        let readiness = self.stream.ready(Interest::READABLE).now_or_never();
        readiness.is_some_and(|it| it.ok().is_none_or(|it| it.is_read_closed()))
    }

    /// Takes bytes from the token bucket. If that leaves it in debt, returns when the debt is paid.
    fn spend(&mut self, bytes: usize) -> Option<Instant> {
        let now = Instant::now();
        let cost = Duration::from_secs_f64(bytes as f64 / limits::CLIENT_BYTES_PER_SECOND);
        self.refilled_at = self.refilled_at.max(now) + cost;
        let debt = (self.refilled_at - now).checked_sub(limits::CLIENT_BURST)?;
        if let Some(slowed) = self.slowed.take() {
            slowed.inc();
        }
        Some(now + debt)
    }
}

/// Waits until a host has paid for a read of this size, by lacking that much for a round.
///
/// A turn is a task of its own, since a reader that polled twice in a row would cut its yield short.
fn next_turn(turns: Arc<Turns>, bytes: usize, not_before: Option<Instant>) -> JoinHandle<()> {
    tokio::spawn(async move {
        if let Some(time) = not_before {
            sleep_until(time).await;
        }
        let _turn = turns
            .reads
            .acquire_many(bytes.clamp(limits::READ_BYTES, limits::ROUND_BYTES) as u32)
            .await;
        yield_now().await;
    })
}

impl AsyncRead for Throttled {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        if let Some(turn) = &mut self.turn {
            ready!(Pin::new(turn).poll(context))?;
            self.turn = None;
        }
        let before = buffer.filled().len();
        ready!(Pin::new(&mut self.stream).poll_read(context, buffer))?;
        let bytes = buffer.filled().len() - before;
        self.read_bytes += bytes as u64;
        let not_before = self.spend(bytes);
        self.free_reads = self.free_reads.saturating_sub(1);
        if self.free_reads == 0 {
            self.turn = Some(next_turn(self.turns.clone(), bytes, not_before));
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Throttled {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write_vectored(context, slices)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
