//! The queues between a dossier's thread and the task that writes to one peer.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, AtomicUsize, Ordering},
    },
    time::{Duration, Instant},
};

use tideline_net::FrameSender;
use tideline_sync::{Bare, Message, Notice, Tips};
use tokio::sync::{Notify, mpsc};

use crate::limits;

enum Item {
    Message(Message),
    Frame(Vec<u8>),
}

impl Item {
    /// What it holds in memory, but no less than a share of the queue, so that few items wait.
    fn size_bytes(&self) -> usize {
        match self {
            Self::Message(Message::Pack { bytes, .. }) | Self::Frame(bytes) => bytes.len(),
            Self::Message(word @ (Message::Notices(_) | Message::NoticesWithBare(..))) => {
                let notices = word.notices().iter().map(Notice::size_bytes);
                let bytes: usize = notices.chain(word.bare().iter().map(Bare::size_bytes)).sum();
                bytes.max(limits::QUEUED_BYTES / 8)
            }
            Self::Message(
                Message::Tips(Tips { names: Some(query), .. }) | Message::Probe(query),
            ) => size_of_val(&query.names[..]).max(limits::QUEUED_BYTES / 8),
            Self::Message(Message::Got(names) | Message::Pull(names)) => {
                size_of_val(&names[..]).max(limits::QUEUED_BYTES / 64)
            }
            Self::Message(_) => limits::QUEUED_BYTES / 64,
        }
    }

    fn is_heavy_pack(&self) -> bool {
        matches!(self, Self::Message(Message::Pack { .. }))
            && self.size_bytes() >= limits::HEAVY_FRAME_BYTES
    }

    async fn encode(self) -> Option<Vec<u8>> {
        // Thousands of notices take as long to compress as a pack.
        let is_heavy = self.is_heavy_pack() || self.size_bytes() > limits::QUEUED_BYTES / 8;
        match self {
            Self::Frame(frame) => Some(frame),
            Self::Message(message) if is_heavy => {
                tokio::task::spawn_blocking(move || message.encode()).await.ok()
            }
            Self::Message(message) => Some(message.encode()),
        }
    }
}

/// Messages that are queued in one step.
#[derive(Default)]
pub(crate) struct Burst(Vec<Item>);

impl Burst {
    pub fn add(&mut self, message: Message) {
        self.0.push(Item::Message(message));
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether it could wait for another message: it has only a few, and no long pack.
    pub fn is_short(&self) -> bool {
        let is_long = |it: &Item| it.is_heavy_pack() || it.size_bytes() > limits::QUEUED_BYTES / 64;
        self.0.len() < limits::LIGHT_FRAMES && !self.0.last().is_some_and(is_long)
    }
}

#[derive(Default)]
struct Shared {
    /// How many times all that was queued has been withdrawn.
    withdrawals: AtomicU64,
    is_withdrawn: Notify,
    has_room_again: Notify,
    is_closed: Notify,
}

/// The near end of the queue for one stream.
#[derive(Clone)]
pub(crate) struct SendQueue {
    /// Each burst, with the number of withdrawals before it.
    items: mpsc::UnboundedSender<(u64, Burst)>,
    queued_bytes: Arc<AtomicUsize>,
    shared: Arc<Shared>,
}

impl SendQueue {
    /// Returns it with the task that writes it, which ends when the stream does. The stream is not
    /// asked for until there is something to write.
    fn new(
        shared: Arc<Shared>,
        stream: impl Future<Output = Option<FrameSender>>,
    ) -> (Self, impl Future<Output = Option<()>>) {
        let (items, mut waiting) = mpsc::unbounded_channel();
        let queue = Self { items, queued_bytes: Arc::default(), shared: shared.clone() };
        let queued_bytes = queue.queued_bytes.clone();
        (queue, async move {
            let mut next = waiting.recv().await?;
            let mut stream = stream.await?;
            loop {
                let (withdrawals, Burst(items)) = next;
                for item in items {
                    let size = item.size_bytes();
                    stream = shared.write(stream, (withdrawals, item)).await?;
                    if queued_bytes.fetch_sub(size, Ordering::AcqRel) >= limits::QUEUED_BYTES {
                        shared.has_room_again.notify_one();
                    }
                }
                next = waiting.recv().await?;
            }
        })
    }

    pub fn has_room(&self) -> bool {
        self.queued_bytes.load(Ordering::Acquire) < limits::QUEUED_BYTES
    }

    pub fn send(&self, message: Message) {
        self.send_all(Burst(vec![Item::Message(message)]));
    }

    pub fn send_frame(&self, frame: Vec<u8>) {
        self.send_all(Burst(vec![Item::Frame(frame)]));
    }

    pub fn send_all(&self, burst: Burst) {
        self.queued_bytes.fetch_add(burst.0.iter().map(Item::size_bytes).sum(), Ordering::AcqRel);
        // If the writer has gone, the stream's task is about to detach it.
        _ = self.items.send((self.shared.withdrawals.load(Ordering::Acquire), burst));
    }
}

impl Shared {
    /// Writes an item unless it has been withdrawn. Half a frame cannot be taken back, so if that
    /// happens while the peer is keeping it waiting, the stream is broken off.
    async fn write(
        &self,
        mut stream: FrameSender,
        (before, item): (u64, Item),
    ) -> Option<FrameSender> {
        let is_hello = matches!(item, Item::Message(Message::Hello(_)));
        let frame = item.encode().await?;
        let withdrawal = self.is_withdrawn.notified();
        if is_hello || self.withdrawals.load(Ordering::Acquire) == before {
            tokio::select! {
                biased;
                sent = stream.send(frame) => sent.ok()?,
                () = withdrawal, if !is_hello => {
                    stream.abort();
                    return None;
                }
            }
        }
        Some(stream)
    }
}

/// Where a dossier's thread puts what is for one peer. Clones are the same queues.
#[derive(Clone)]
pub(crate) struct SendQueues {
    pub main: SendQueue,
    pub lane: SendQueue,
    since: Instant,
}

impl SendQueues {
    /// Returns it with the task that writes both streams, which ends when either does.
    pub fn new(
        main: FrameSender,
        lane: impl Future<Output = Option<FrameSender>>,
    ) -> (Self, impl Future<Output = ()>) {
        let shared = Arc::<Shared>::default();
        let (main, writing_main) = SendQueue::new(shared.clone(), async { Some(main) });
        let (lane, writing_lane) = SendQueue::new(shared, lane);
        (Self { main, lane, since: Instant::now() }, async {
            tokio::select! {
                biased;
                _ = writing_lane => {}
                _ = writing_main => {}
            }
        })
    }

    /// How long ago the streams were opened.
    pub fn age(&self) -> Duration {
        self.since.elapsed()
    }

    /// Waits until a queue that was full has room.
    pub async fn room_again(&self) {
        self.main.shared.has_room_again.notified().await;
    }

    /// Drops all that is queued, but for a hello.
    pub fn withdraw(&self) {
        self.main.shared.withdrawals.fetch_add(1, Ordering::AcqRel);
        self.main.shared.is_withdrawn.notify_waiters();
    }

    /// Ends the streams.
    pub fn close(&self) {
        self.main.shared.is_closed.notify_one();
    }

    pub async fn closed(&self) {
        self.main.shared.is_closed.notified().await;
    }

    /// Waits until the task that writes the streams has gone.
    pub async fn ended(&self) {
        self.main.items.closed().await;
    }

    pub fn is(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.main.shared, &other.main.shared)
    }
}
