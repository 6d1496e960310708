//! The requests that one link carries to [its hub's desk](crate::desk), many at a time.
//!
//! An [`Errand`] waits until the link has a connection, and is then *taken*: from there on it gets a reply
//! or fails. Until then its owner may as well find another way.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::{Arc, Mutex, MutexGuard, PoisonError},
};

use bytes::Bytes;
use iroh_relay::protos::relay::ClientToRelayMsg;
use tokio::sync::{Notify, watch};

use crate::{
    desk::{self, FromDesk, Lane, ToDesk},
    limits,
};

/// Why a request on a link has no reply.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unserved {
    /// Nothing was done, and it is to be made on a connection of its own.
    #[error("the hub does not take it on the link")]
    Referred,
    /// The link broke, before or after the hub had acted on it.
    #[error("the link to the hub broke")]
    Broken,
}

/// One request. Dropping it withdraws it.
#[derive(Debug)]
pub struct Errand {
    errands: Arc<Errands>,
    number: u32,
    progress: watch::Sender<Progress>,
}

#[derive(Debug, Default)]
struct Progress {
    is_taken: bool,
    /// Whether the hub has said anything of it.
    is_noticed: bool,
    reply: Vec<u8>,
    ending: Option<Result<(), Unserved>>,
}

#[derive(Debug, Default)]
pub(super) struct Errands {
    book: Mutex<Book>,
    /// Says that there may be something to send.
    pub has_news: Notify,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Desk {
    #[default]
    Unreached,
    Open,
    /// The link leads to a relay that has none.
    Absent,
}

#[derive(Debug, Default)]
struct Book {
    desk: Desk,
    last_number: u32,
    entries: BTreeMap<u32, Entry>,
    lanes: [Queue; Lane::ALL.len()],
    withdrawn: Vec<u32>,
}

#[derive(Debug)]
struct Entry {
    lane: Lane,
    request: Bytes,
    progress: watch::Sender<Progress>,
}

#[derive(Debug, Default)]
struct Queue {
    unsent: VecDeque<u32>,
    /// The numbers and sizes of those that the hub has, in the order in which it answers.
    sent: VecDeque<(u32, usize)>,
}

impl Errands {
    pub fn begin(self: &Arc<Self>, lane: Lane, request: Bytes) -> Errand {
        let (book, progress) = (&mut *self.book(), watch::Sender::<Progress>::default());
        book.last_number = book.last_number.wrapping_add(1);
        let (number, is_refused) =
            (book.last_number, book.desk == Desk::Absent || request.len() > desk::REQUEST_BYTES);
        progress.send_modify(|it| it.is_taken = book.desk == Desk::Open);
        book.entries.insert(number, Entry { lane, request, progress: progress.clone() });
        match is_refused {
            true => book.end(number, Err(Unserved::Referred)),
            false => book.lanes[lane as usize].unsent.push_back(number),
        }
        self.has_news.notify_one();
        Errand { errands: self.clone(), number, progress }
    }

    /// Takes every errand, as there is a connection to carry it.
    pub fn open(&self) {
        let book = &mut *self.book();
        book.desk = Desk::Open;
        book.entries.values().for_each(|it| it.progress.send_modify(|it| it.is_taken = true));
    }

    /// Refers every errand, until the link is next [closed](Self::close).
    pub fn refer_all(&self) {
        self.book().end_all(Desk::Absent, Unserved::Referred);
    }

    /// Fails the errands that were taken, as their connection has ended.
    pub fn close(&self) {
        let book = &mut *self.book();
        if book.desk != Desk::Unreached {
            book.end_all(Desk::Unreached, Unserved::Broken);
        }
    }

    /// Whether the hub owes a reply that has to do with a removal.
    pub fn is_pressing(&self) -> bool {
        self.book().lanes[..=Lane::Awaited as usize].iter().any(|it| !it.sent.is_empty())
    }

    /// What may be sent now, the most pressing first.
    pub fn take_messages(&self) -> Vec<ClientToRelayMsg> {
        let Book { desk, entries, lanes, withdrawn, .. } = &mut *self.book();
        let mut messages = Vec::from_iter(withdrawn.drain(..).map(ToDesk::Withdraw));
        // A roll names thousands, and would take all of a link's first flight.
        let mut order = Lane::ALL;
        order.sort_by_key(|&lane| lane == Lane::Roll);
        for lane in order.into_iter().filter(|_| *desk == Desk::Open) {
            let Queue { unsent, sent } = &mut lanes[lane as usize];
            while let Some((&number, entry)) =
                unsent.front().and_then(|it| entries.get_key_value(it))
                && sent.len() < desk::LANE_REQUESTS
                && sent.iter().map(|it| it.1).sum::<usize>() + entry.request.len()
                    <= desk::REQUEST_BYTES
            {
                unsent.pop_front();
                sent.push_back((number, entry.request.len()));
                messages.extend(ToDesk::parts(number, entry.lane, entry.request.clone()));
            }
        }
        let packet = |message: ToDesk| ClientToRelayMsg::Datagrams {
            dst_endpoint_id: desk::key(),
            datagrams: message.encode().into(),
        };
        messages.into_iter().map(packet).collect()
    }

    /// Takes a packet from the desk. Only the first of a lane can have a reply, which bounds their memory.
    pub fn hear(&self, message: FromDesk) {
        let (number, bytes, ending) = match message {
            FromDesk::More(number, bytes) => (number, bytes, None),
            FromDesk::End(number, bytes) => (number, bytes, Some(Ok(()))),
            FromDesk::Refer(number) => (number, Bytes::new(), Some(Err(Unserved::Referred))),
        };
        let book = &mut *self.book();
        let Some(Entry { lane, progress, .. }) = book.entries.get(&number) else { return };
        let is_next = book.lanes[*lane as usize].sent.front().is_some_and(|it| it.0 == number);
        let fits = progress.borrow().reply.len() + bytes.len() <= limits::DESK_REPLY_BYTES;
        if is_next && fits {
            progress.send_modify(|it| {
                it.is_noticed = true;
                it.reply.extend_from_slice(&bytes);
            });
        }
        if let Some(ending) = if is_next && fits { ending } else { Some(Err(Unserved::Broken)) } {
            book.end(number, ending);
            if book.lanes.iter().any(|it| !it.unsent.is_empty()) {
                self.has_news.notify_one();
            }
        }
    }

    fn book(&self) -> MutexGuard<'_, Book> {
        self.book.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Book {
    fn end(&mut self, number: u32, ending: Result<(), Unserved>) {
        let Some(Entry { lane, progress, .. }) = self.entries.remove(&number) else { return };
        let Queue { unsent, sent } = &mut self.lanes[lane as usize];
        unsent.retain(|&it| it != number);
        sent.retain(|it| it.0 != number);
        progress.send_modify(|it| (it.is_taken, it.ending) = (true, Some(ending)));
    }

    fn end_all(&mut self, desk: Desk, why: Unserved) {
        (self.desk, self.lanes, self.withdrawn) = (desk, Default::default(), Vec::new());
        while let Some(&number) = self.entries.keys().next() {
            self.end(number, Err(why));
        }
    }
}

impl Errand {
    /// Whether the link has taken it, or it has ended.
    pub fn is_taken(&self) -> bool {
        self.progress.borrow().is_taken
    }

    /// Waits until that is so.
    pub async fn taken(&self) {
        _ = self.progress.subscribe().wait_for(|it| it.is_taken).await;
    }

    /// Brings a `copy` of the reply up to what has come.
    pub fn extend_copy(&self, copy: &mut Vec<u8>) {
        copy.extend(self.progress.borrow().reply.get(copy.len()..).unwrap_or_default());
    }

    /// Waits for the reply. Whenever the hub has sent anything, `on_arrival` is told how many bytes.
    pub async fn reply(&self, mut on_arrival: impl FnMut(usize)) -> Result<Vec<u8>, Unserved> {
        let (mut changes, mut reported_bytes) = (self.progress.subscribe(), 0);
        loop {
            let (is_noticed, bytes, ending) = {
                let progress = changes.borrow_and_update();
                (progress.is_noticed, progress.reply.len(), progress.ending)
            };
            if is_noticed && ending != Some(Err(Unserved::Broken)) {
                on_arrival(bytes - std::mem::replace(&mut reported_bytes, bytes));
            }
            if let Some(ending) = ending {
                let mut reply = Vec::new();
                self.progress.send_modify(|it| reply = std::mem::take(&mut it.reply));
                return ending.map(|()| reply);
            }
            _ = changes.changed().await;
        }
    }
}

impl Drop for Errand {
    fn drop(&mut self) {
        let book = &mut *self.errands.book();
        if book.lanes.iter().flat_map(|it| &it.sent).any(|it| it.0 == self.number) {
            book.withdrawn.push(self.number);
            self.errands.has_news.notify_one();
        }
        book.end(self.number, Err(Unserved::Broken));
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    fn sent(errands: &Errands) -> Vec<ToDesk> {
        let read = |message| match message {
            ClientToRelayMsg::Datagrams { datagrams, .. } => ToDesk::decode(&datagrams.contents),
            _ => None,
        };
        errands.take_messages().into_iter().filter_map(read).collect()
    }

    fn outcome(errand: &Errand) -> Option<Result<Vec<u8>, Unserved>> {
        errand.reply(drop).now_or_never()
    }

    #[test]
    fn errands_outlast_failed_attempts_go_by_their_lanes_and_fail_with_their_connection() {
        let errands = Arc::<Errands>::default();
        let [slow, quick] = [Lane::Rest, Lane::Pressing].map(|it| errands.begin(it, "?".into()));
        errands.close();
        assert!(sent(&errands).is_empty() && !slow.is_taken());
        errands.open();
        let ask = |number, lane| ToDesk::Ask(number, lane, "?".into());
        assert_eq!(sent(&errands), [ask(2, Lane::Pressing), ask(1, Lane::Rest)]);
        errands.hear(FromDesk::More(1, "half".into()));
        errands.hear(FromDesk::More(2, "wh".into()));
        errands.hear(FromDesk::End(2, "ole".into()));
        assert_eq!([outcome(&slow), outcome(&quick)], [None, Some(Ok("whole".into()))]);
        errands.close();
        assert_eq!(outcome(&slow), Some(Err(Unserved::Broken)));
    }

    #[test]
    fn a_full_lane_waits_for_a_withdrawal_and_holds_up_no_other() {
        let errands = Arc::<Errands>::default();
        errands.open();
        let mut many = Vec::from_iter((0..40).map(|_| errands.begin(Lane::Rest, Bytes::new())));
        let _other = errands.begin(Lane::Screen, Bytes::new());
        assert_eq!(sent(&errands).len(), desk::LANE_REQUESTS + 1);
        many.remove(0);
        assert_eq!(sent(&errands), [ToDesk::Withdraw(1), ToDesk::Ask(33, Lane::Rest, "".into())]);
    }

    #[test]
    fn a_hub_cannot_fill_many_replies_at_once_or_one_without_end() {
        let errands = Arc::<Errands>::default();
        errands.open();
        let both = [(); 2].map(|()| errands.begin(Lane::Rest, Bytes::new()));
        sent(&errands);
        errands.hear(FromDesk::More(2, "early".into()));
        errands.hear(FromDesk::More(1, vec![0; limits::DESK_REPLY_BYTES + 1].into()));
        assert!(both.iter().all(|it| outcome(it) == Some(Err(Unserved::Broken))));
    }
}
