//! One dossier's stream to one peer. While the dossier is closed and both digests agree, the stream
//! is *parked*: it stays open and costs nothing, and news from either side wakes the dossier.

use std::time::{Duration, Instant};

use tideline_core::{Key, OpId};
use tideline_net::{FrameReceiver, FrameSender};
use tideline_sync::{
    Hello, Message, Millis, Notice, Opening,
    limits::{FRAME_BYTES, HELLO_BYTES},
};
use tokio::{
    sync::oneshot,
    time::{sleep, timeout},
};

use super::{connections::Link, gossip::Gossip, outlet::Outlet};
use crate::{
    Peer,
    dossier::{
        delivery::{Checked, Delivery},
        worker::Worker,
    },
    limits,
    peer::Slot,
};

/// All that a stranger is ever sent, and all that anyone is about a dossier that is not here.
const REFUSAL: &[u8] = &[];

/// A stream, as the rest of the peer knows it.
pub(crate) struct Stream {
    outlet: Outlet,
    /// Whether we opened it.
    pub is_ours: bool,
    pub since: Instant,
    /// The identity of its connection.
    pub link: Instant,
}

impl Stream {
    pub fn close(&self) {
        self.outlet.close();
    }

    pub fn ending(&self) -> impl Future<Output = ()> + use<> {
        let outlet = self.outlet.clone();
        async move { outlet.ended().await }
    }
}

/// How a stream ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Ending {
    /// The peer lacks the dossier, or does not know us.
    Refused,
    Other,
}

/// Opens a stream, and runs it to its end.
pub(crate) async fn open(peer: Peer, link: Link, dossier: OpId, opening: Opening) -> Ending {
    let Ok((sender, receiver)) = link.connection.open_stream().await else { return Ending::Other };
    Task::run(peer, link, dossier, (sender, receiver), opening, None).await
}

/// Answers a stream that a peer opened, and runs it to its end.
pub(crate) async fn answer(
    peer: Peer,
    link: Link,
    (mut sender, mut receiver): (FrameSender, FrameReceiver),
) {
    let Ok(Ok(Some(frame))) = timeout(limits::HELLO_PATIENCE, receiver.receive(HELLO_BYTES)).await
    else {
        return;
    };
    let refusal = sleep(limits::REFUSAL_DELAY);
    match Hello::decode(&frame) {
        Ok(hello) if is_heard(&peer, Key(link.connection.remote_key()), &hello).await => {
            peer.adopt(&link);
            Task::run(
                peer,
                link,
                hello.dossier,
                (sender, receiver),
                Opening::Accepted,
                Some(frame),
            )
            .await;
        }
        _ => {
            refusal.await;
            _ = sender.send(REFUSAL).await;
        }
    }
}

/// Turns strangers away without troubling, or loading, the dossier.
async fn is_heard(peer: &Peer, remote: Key, hello: &Hello) -> bool {
    let Some(summary) = peer.state().dossiers.get(&hello.dossier).map(|slot| slot.summary.clone())
    else {
        return false;
    };
    if summary.as_ref().is_some_and(|summary| summary.names(remote))
        || Notice::chain_names(hello.dossier, &hello.credentials, remote)
    {
        return true;
    }
    summary.is_none()
        && peer.with(hello.dossier, move |open| open.summary().names(remote)).await.unwrap_or(false)
}

struct Task {
    peer: Peer,
    dossier: OpId,
    remote: Key,
    round_trip: Millis,
    receiver: FrameReceiver,
    outlet: Outlet,
    gossip: Gossip,
    has_heard: bool,
    ending: Ending,
    worker: Option<Worker>,
}

impl Task {
    async fn run(
        peer: Peer,
        link: Link,
        dossier: OpId,
        (sender, receiver): (FrameSender, FrameReceiver),
        opening: Opening,
        hello: Option<Vec<u8>>,
    ) -> Ending {
        sender.set_priority(
            (opening == Opening::Requested || peer.state().focus == Some(dossier)).into(),
        );
        let remote = Key(link.connection.remote_key());
        let (outlet, writing) = Outlet::new(sender);
        let mut task = Self {
            gossip: Gossip::new(peer.clone(), dossier, remote),
            round_trip: link.connection.round_trip().unwrap_or_default().as_millis() as Millis,
            outlet: outlet.clone(),
            has_heard: hello.is_some(),
            ending: Ending::Other,
            worker: None,
            peer,
            dossier,
            remote,
            receiver,
        };
        if task.register(&link, opening != Opening::Accepted) {
            // The reader learns how the peer ended the stream, so a failed write does not end it.
            let writing = async {
                writing.await;
                sleep(limits::REFUSAL_DELAY).await;
            };
            tokio::select! {
                _ = task.converse(opening, hello) => {}
                _ = writing => {}
                () = outlet.closed() => {}
            }
        }
        task.ending
    }

    /// Makes this the one stream to its peer about its dossier, unless another has the better claim.
    fn register(&self, link: &Link, is_ours: bool) -> bool {
        let mut state = self.peer.state();
        let Some(slot) = state.dossiers.get_mut(&self.dossier) else { return false };
        if let Some(other) = slot.streams.get(&self.remote) {
            // If both sides open one at once, both keep that of the lower key.
            let crossing = limits::CROSSING + Duration::from_millis(2 * self.round_trip);
            if other.is_ours != is_ours
                && other.since.elapsed() < crossing
                && other.is_ours == (self.peer.key() < self.remote)
            {
                return false;
            }
            other.close();
        }
        let stream = Stream {
            outlet: self.outlet.clone(),
            is_ours,
            since: Instant::now(),
            link: link.since,
        };
        slot.streams.insert(self.remote, stream);
        true
    }

    async fn converse(&mut self, opening: Opening, hello: Option<Vec<u8>>) -> Option<()> {
        // A dossier that closes ends its streams, and their replacements must not open it again.
        let closing = self.peer.state().dossiers.get(&self.dossier).and_then(Slot::closing_worker);
        if let Some(worker) = closing {
            worker.stopped().await;
        }
        let (opening, unhandled) =
            match self.dormant_hello(hello.as_deref()).filter(|_| opening != Opening::Requested) {
                Some(ours) => (Opening::Woken, self.park(ours, hello).await?),
                None => (opening, hello),
            };
        let worker = self.peer.background_worker(self.dossier).await.ok()?;
        let remote = self.remote;
        let outlet = self.outlet.clone();
        let round_trip = self.round_trip;
        worker.post(move |open| {
            if let Some(replaced) = open.outlets.insert(remote, outlet) {
                replaced.close();
            }
            open.replica.attach(remote, opening, round_trip, open.peer.now());
        });
        self.worker = Some(worker.clone());
        let outlet = self.outlet.clone();
        let refilling = async {
            loop {
                outlet.room_again().await;
                worker.post(|_| {});
            }
        };
        tokio::select! {
            ending = self.relay_frames(&worker, unhandled) => ending,
            () = worker.clone().stopped() => None,
            never = refilling => never,
        }
    }

    /// What to say without loading the dossier, if it is closed and nothing calls for opening it.
    fn dormant_hello(&self, theirs: Option<&[u8]>) -> Option<Hello> {
        let summary = self.peer.state().dossiers.get(&self.dossier).and_then(Slot::dormant)?;
        let agrees = theirs.is_none_or(|frame| {
            Hello::decode(frame).is_ok_and(|hello| hello.digest == summary.hello.digest)
        });
        (agrees && summary.is_member(self.remote)).then(|| summary.hello.clone())
    }

    /// Waits until either side has news, and returns the frame that brought it, if one did.
    async fn park(&mut self, ours: Hello, theirs: Option<Vec<u8>>) -> Option<Option<Vec<u8>>> {
        let mut openings = self.peer.0.openings.subscribe();
        self.outlet.send(Message::Hello(ours));
        if theirs.is_none() {
            let reply = Hello::decode(&self.next_frame(HELLO_BYTES).await?).ok()?;
            if reply.dossier != self.dossier {
                return None;
            }
        }
        while self.peer.state().dossiers.get(&self.dossier)?.dormant().is_some() {
            tokio::select! {
                _ = openings.changed() => {}
                frame = self.next_frame(FRAME_BYTES) => match frame? {
                    frame if Message::can_be_ignored_while_dormant(&frame) => {}
                    frame => return Some(Some(frame)),
                }
            }
        }
        Some(None)
    }

    /// Checks each frame while the dossier's thread is still busy with the one before.
    async fn relay_frames(
        &mut self,
        worker: &Worker,
        mut unhandled: Option<Vec<u8>>,
    ) -> Option<()> {
        let mut handled = None::<oneshot::Receiver<Option<Millis>>>;
        loop {
            let frame = match unhandled.take() {
                Some(frame) => frame,
                None => {
                    self.next_frame(if self.has_heard { FRAME_BYTES } else { HELLO_BYTES }).await?
                }
            };
            let dossier = self.dossier;
            let is_heavy = frame.len() >= limits::HEAVY_FRAME_BYTES;
            let checked = if is_heavy {
                tokio::task::spawn_blocking(move || Checked::new(dossier, &frame)).await.ok()?
            } else {
                Checked::new(dossier, &frame)
            };
            let (done, is_done) = oneshot::channel();
            let deaf_until = match handled.replace(is_done) {
                Some(earlier) => earlier.await.ok()?,
                None => None,
            };
            if let Some(until) = deaf_until {
                sleep(Duration::from_millis(until.saturating_sub(self.peer.now()))).await;
            }
            let delivery = Delivery {
                remote: self.remote,
                outlet: self.outlet.clone(),
                courtesies: if is_heavy { limits::COURTESIES } else { 0 },
                done,
            };
            delivery.post(worker, checked);
        }
    }

    /// The next frame of the sync protocol. Gossip is dealt with on the way. Cancel-safe.
    async fn next_frame(&mut self, limit_bytes: usize) -> Option<Vec<u8>> {
        loop {
            let received = tokio::select! {
                received = self.receiver.receive(limit_bytes) => received.ok()?,
                news = self.gossip.next_news(), if self.has_heard => {
                    self.outlet.send_frame(news);
                    continue;
                }
                () = sleep(limits::HELLO_PATIENCE), if !self.has_heard => return None,
            };
            let frame = received?;
            if frame == REFUSAL {
                self.ending = Ending::Refused;
                return None;
            } else if !self.has_heard {
                self.has_heard = true;
                self.peer.state().contacts.entry(self.remote).or_default().failures = None;
            } else if Gossip::is_gossip(&frame) {
                // Answers must not pile up for a peer that asks and never reads.
                if let Some(answer) = self.gossip.hear(&frame).ok()?
                    && self.outlet.has_room()
                {
                    self.outlet.send_frame(answer);
                }
                continue;
            }
            return Some(frame);
        }
    }
}

impl Drop for Task {
    fn drop(&mut self) {
        let (remote, outlet) = (self.remote, self.outlet.clone());
        if let Some(slot) = self.peer.state().dossiers.get_mut(&self.dossier)
            && slot.streams.get(&remote).is_some_and(|stream| stream.outlet.is(&outlet))
        {
            slot.streams.remove(&remote);
        }
        if let Some(worker) = &self.worker {
            worker.post(move |open| open.hang_up(remote, &outlet));
        }
        self.peer.reconsider_partners();
    }
}

#[cfg(test)]
mod tests {
    use tideline_core::Founding;
    use tideline_store::Home;

    use super::*;
    use crate::{Network, OpenDossier};

    async fn wait_until(is_so: impl Fn() -> bool) {
        while !is_so() {
            sleep(Duration::from_millis(5)).await;
        }
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn a_stream_that_comes_while_a_dossier_is_closing_does_not_open_it_again() {
        let homes = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let lock = |home| Home::open(home).unwrap().lock(Duration::ZERO).unwrap();
        let [ann, dee] = homes.each_ref().map(|home| Peer::open(lock(home)).unwrap());
        for peer in [&ann, &dee] {
            peer.set_roaming(false);
            peer.go_online(Network::on("127.0.0.1:0".parse().unwrap())).await.unwrap();
        }
        let mut founding = Founding::sole(ann.key(), [0; 32]);
        founding.admins.push(dee.key());
        let id = ann.create(founding, Vec::new()).await.unwrap();
        dee.join(&ann.ticket(id), |_| {}).await.unwrap();

        // A job that waits keeps the dossier closing for as long as it takes a new stream to come.
        let worker = ann.worker(id, ()).unwrap();
        let (release, released) = oneshot::channel::<()>();
        worker.post(|_| _ = released.blocking_recv());
        worker.stop();
        let (link, began) = (dee.connect(ann.key()).await.unwrap(), Instant::now());
        tokio::spawn(open(dee.clone(), link, id, Opening::Chosen));
        let newest = || Some(ann.state().dossiers[&id].streams.get(&dee.key())?.since);
        wait_until(|| newest() > Some(began)).await;
        drop(release);
        worker.stopped().await;

        let anns_key = ann.key();
        let is_answered = move |open: &mut OpenDossier| {
            open.replica.progress(anns_key)?.is_caught_up.then_some(())
        };
        dee.until(id, is_answered).await.unwrap();
        assert_eq!(ann.open_dossiers(), []);
    }
}
