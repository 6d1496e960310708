//! The queue between a dossier's thread and the task that writes one of its streams.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering},
};

use tideline_net::FrameSender;
use tideline_sync::Message;
use tokio::sync::{Notify, mpsc};

use crate::limits;

enum Item {
    Message(Message),
    Frame(Vec<u8>),
}

impl Item {
    fn size_bytes(&self) -> usize {
        match self {
            Self::Message(Message::Pack { bytes, .. }) | Self::Frame(bytes) => bytes.len(),
            // Counting a list of names exactly would mean encoding it twice.
            Self::Message(Message::Tips(_) | Message::Probe(_) | Message::Notices(_)) => {
                limits::QUEUED_BYTES / 8
            }
            Self::Message(_) => limits::QUEUED_BYTES / 64,
        }
    }
}

#[derive(Default)]
struct Shared {
    queued_bytes: AtomicUsize,
    has_room_again: Notify,
    is_closed: Notify,
}

/// The near end of the queue. Clones are the same outlet.
#[derive(Clone)]
pub(crate) struct Outlet {
    items: mpsc::UnboundedSender<Item>,
    shared: Arc<Shared>,
}

impl Outlet {
    /// Returns it with the task that writes to `stream`, which ends when the stream does.
    pub fn new(mut stream: FrameSender) -> (Self, impl Future<Output = ()>) {
        let (items, mut queue) = mpsc::unbounded_channel::<Item>();
        let outlet = Self { items, shared: Arc::default() };
        let shared = outlet.shared.clone();
        (outlet, async move {
            while let Some(item) = queue.recv().await {
                let size = item.size_bytes();
                let frame = match item {
                    Item::Frame(frame) => frame,
                    Item::Message(message @ Message::Pack { .. })
                        if size >= limits::HEAVY_FRAME_BYTES =>
                    {
                        let Ok(frame) = tokio::task::spawn_blocking(move || message.encode()).await
                        else {
                            return;
                        };
                        frame
                    }
                    Item::Message(message) => message.encode(),
                };
                if stream.send(frame).await.is_err() {
                    return;
                }
                if shared.queued_bytes.fetch_sub(size, Ordering::AcqRel) >= limits::QUEUED_BYTES {
                    shared.has_room_again.notify_one();
                }
            }
        })
    }

    pub fn has_room(&self) -> bool {
        self.shared.queued_bytes.load(Ordering::Acquire) < limits::QUEUED_BYTES
    }

    pub async fn room_again(&self) {
        self.shared.has_room_again.notified().await;
    }

    pub fn send(&self, message: Message) {
        self.push(Item::Message(message));
    }

    pub fn send_frame(&self, frame: Vec<u8>) {
        self.push(Item::Frame(frame));
    }

    fn push(&self, item: Item) {
        self.shared.queued_bytes.fetch_add(item.size_bytes(), Ordering::AcqRel);
        // If the writer has gone, the stream's task is about to detach it.
        _ = self.items.send(item);
    }

    /// Ends the stream.
    pub fn close(&self) {
        self.shared.is_closed.notify_one();
    }

    pub async fn closed(&self) {
        self.shared.is_closed.notified().await;
    }

    /// Waits until the task that writes the stream has gone.
    pub async fn ended(&self) {
        self.items.closed().await;
    }

    pub fn is(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.shared, &other.shared)
    }
}
