//! The lockers on the network. Each caller has one connection, and one turn at a time at the file.

use std::{collections::BTreeSet, path::Path, sync::Arc};

use bytes::Bytes;
use tideline_mailbox::{
    limits::{LOCKER_FRAME_BYTES, LOCKER_PAGE},
    locker::{DrawerNumber, Opening, Reply, Request, Run, Upload},
};
use tideline_net::{Connection, FrameReceiver, FrameSender, Motion};
use tokio::{
    sync::{Mutex, OwnedSemaphorePermit, Semaphore, watch},
    task::spawn_blocking,
    time::{sleep, timeout},
};

use super::{
    permits::Access,
    store::{Store, Turn, Visitor},
};
use crate::{Caller, limits, mailbox::unix_seconds, metrics::Metrics};

pub(crate) struct Lockers {
    store: Arc<Mutex<Store>>,
    /// Changes whenever someone is newly refused. Each caller holds a receiver.
    refusals: watch::Sender<()>,
    metrics: Arc<Metrics>,
}

/// One caller's conversation.
struct Call<'a> {
    lockers: &'a Lockers,
    connection: &'a Connection,
    visitor: Arc<Visitor>,
    sender: FrameSender,
    motion: &'a Motion,
    /// Stands for the bytes that may be sent before the caller confirms any.
    window: Arc<Semaphore>,
}

/// A frame that keeps its part of the window until the transport has done with it.
struct Unconfirmed {
    frame: Bytes,
    _part: OwnedSemaphorePermit,
}

impl AsRef<[u8]> for Unconfirmed {
    fn as_ref(&self) -> &[u8] {
        &self.frame
    }
}

impl Lockers {
    pub fn new(path: Option<&Path>, capacity_bytes: u64, metrics: Arc<Metrics>) -> Self {
        let store = Arc::new(Mutex::new(Store::new(path, capacity_bytes)));
        Self { store, refusals: watch::Sender::new(()), metrics }
    }

    /// Does the chores now and then, for ever.
    pub async fn keep_tidy(self: Arc<Self>) {
        for (holder, locker) in self.with(Store::sought).await.unwrap_or_default() {
            self.metrics.clients.remind(holder.0, locker.reminder());
        }
        while let Some(bytes) = self.with(|store| store.tidy(unix_seconds())).await {
            self.metrics.locker_bytes.set(bytes as i64);
            sleep(limits::LOCKER_REVIEW).await;
        }
    }

    /// Waits until the file is closed.
    pub async fn stop(&self) {
        self.with(Store::close).await;
    }

    /// Answers a caller whose first frame was this `opening`, until either side has had enough.
    pub async fn serve(
        &self,
        (connection, caller): (&Connection, Caller),
        opening: &[u8],
        (sender, receiver): (FrameSender, FrameReceiver),
        motion: &Motion,
    ) -> Option<()> {
        let visitor = Arc::new(Visitor::new(caller, Opening::decode(opening).ok()?));
        self.metrics.locker_calls.inc();
        let _charge = connection.account().charge(4 * opening.len());
        let window = Arc::new(Semaphore::new(limits::UNCONFIRMED_BYTES));
        let call =
            Call { lockers: self, connection, visitor: visitor.clone(), sender, motion, window };
        let read_from = watch::Sender::new(BTreeSet::new());
        tokio::select! {
            ended = call.converse(receiver, &read_from) => ended,
            // Megabytes may be queued, and they must not follow the refusal.
            _ = self.await_refusal(&visitor, &read_from) => None,
        }
    }

    async fn await_refusal(
        &self,
        visitor: &Arc<Visitor>,
        read_from: &watch::Sender<BTreeSet<DrawerNumber>>,
    ) -> Option<()> {
        let mut refusals = self.refusals.subscribe();
        loop {
            refusals.changed().await.ok()?;
            let drawers = read_from.borrow().clone();
            for drawer in drawers {
                let access = self.turn(visitor, move |turn| turn.access(drawer)).await?;
                matches!(access, Access::Granted).then_some(())?;
            }
        }
    }

    async fn with<T: Send + 'static>(
        &self,
        work: impl FnOnce(&mut Store) -> T + Send + 'static,
    ) -> Option<T> {
        let mut store = self.store.clone().lock_owned().await;
        spawn_blocking(move || work(&mut store)).await.ok()
    }

    async fn turn<T: Send + 'static>(
        &self,
        visitor: &Arc<Visitor>,
        work: impl FnOnce(&mut Turn) -> rusqlite::Result<T> + Send + 'static,
    ) -> Option<T> {
        let visitor = visitor.clone();
        self.with(move |store| store.turn(&visitor, (false, unix_seconds()), work)).await?.ok()
    }
}

impl Call<'_> {
    async fn converse(
        mut self,
        mut receiver: FrameReceiver,
        read_from: &watch::Sender<BTreeSet<DrawerNumber>>,
    ) -> Option<()> {
        let (opened, has_refused) = self.lockers.turn(&self.visitor, |turn| turn.open()).await?;
        if has_refused {
            self.lockers.refusals.send_replace(());
        }
        self.send(&opened).await?;
        let (mut unstored, mut charge) = (Vec::new(), self.connection.account().charge(0));
        let mut unstored_bytes = 0;
        loop {
            let next = self
                .motion
                .unless_stalled(limits::MAILBOX_STALL, receiver.receive(LOCKER_FRAME_BYTES));
            let frame = match unstored.is_empty() {
                true => Some(next.await),
                false => timeout(limits::STORING_PAUSE, next).await.ok(),
            };
            let is_over = matches!(frame, Some(None | Some(Err(_) | Ok(None))));
            let mut request = match frame {
                Some(Some(Ok(Some(frame)))) => Some(Request::decode(&frame).ok()?),
                _ => None,
            };
            if let Some(Request::Store(upload, segment, sealed)) =
                request.take_if(|it| matches!(it, Request::Store(..)))
            {
                unstored_bytes += limits::UPLOAD_OVERHEAD_BYTES as usize + sealed.len();
                unstored.push((upload, segment, sealed));
                charge.set(unstored_bytes);
                if unstored_bytes < limits::STORED_TOGETHER_BYTES {
                    continue;
                }
            }
            if !unstored.is_empty() {
                self.store(std::mem::take(&mut unstored)).await?;
                unstored_bytes = 0;
                charge.set(0);
            }
            match request {
                Some(Request::Get(runs)) => self.hand_out(runs, read_from).await?,
                Some(request) => self.answer(request).await?,
                None if is_over => return Some(()),
                None => {}
            }
        }
    }

    async fn store(&self, segments: Vec<(Upload, u32, Vec<u8>)>) -> Option<()> {
        let store = move |turn: &mut Turn| {
            segments
                .iter()
                .try_for_each(|(upload, segment, sealed)| turn.store(*upload, *segment, sealed))
        };
        self.lockers.turn(&self.visitor, store).await
    }

    async fn answer(&mut self, request: Request) -> Option<()> {
        let (visitor, clients) = (self.visitor.clone(), self.lockers.metrics.clients.clone());
        // Reminders change in the same turn as wants, or one that came between the two would be lost.
        let answer = move |store: &mut Store| {
            let (reply, reminder) =
                (store.answer(&visitor, &request, unix_seconds()), visitor.locker.reminder());
            match (&request, &reply) {
                (Request::Want(wants), Reply::Done) => {
                    let holders = BTreeSet::from_iter(wants.iter().map(|it| it.0));
                    holders.into_iter().for_each(|it| clients.remind(it.0, reminder));
                }
                (_, Reply::Wanted(tags)) if tags.len() < LOCKER_PAGE => {
                    clients.stop_reminding(visitor.caller.key.0, reminder);
                }
                _ => {}
            }
            reply
        };
        let reply = self.lockers.with(answer).await?;
        self.send(&reply).await
    }

    async fn hand_out(
        &mut self,
        runs: Vec<Run>,
        read_from: &watch::Sender<BTreeSet<DrawerNumber>>,
    ) -> Option<()> {
        for (upload, segments) in runs {
            let mut is_lacking = false;
            for segment in segments {
                let mut sealed = None;
                if !is_lacking {
                    // It is noted first, so that no refusal can come between the reading and the noting.
                    let is_new = read_from.send_if_modified(|it| it.insert(upload.drawer));
                    sealed = self
                        .lockers
                        .turn(&self.visitor, move |turn| turn.get(upload, segment))
                        .await?;
                    is_lacking = sealed.is_none();
                    read_from
                        .send_if_modified(|it| is_new && is_lacking && it.remove(&upload.drawer));
                }
                self.send(&Reply::Segment(sealed.unwrap_or_default())).await?;
            }
        }
        Some(())
    }

    async fn send(&mut self, reply: &Reply) -> Option<()> {
        let frame = self.connection.account().charged(reply.encode());
        // The more callers there are, the more of her window each byte takes.
        let crowding =
            self.lockers.refusals.receiver_count().div_ceil(limits::CALLERS_AT_FULL_WINDOW);
        let part = (frame.len() * crowding).min(limits::UNCONFIRMED_BYTES / 2);
        let sending = async {
            let _part = self.window.clone().acquire_many_owned(part as u32).await.ok()?;
            self.connection.yield_to_others();
            self.sender.send(Bytes::from_owner(Unconfirmed { frame, _part })).await.ok()
        };
        self.motion.unless_stalled(limits::MAILBOX_STALL, sending).await?
    }
}
