//! The threads that work on the store: one that writes, one for alarms, a reader for each core, and half as many for word.
//!
//! A laptop serves its colleagues after four seconds without word of removals. So alarms have a thread
//! to themselves, word waits for no long page, and no read waits for the disk to sync a post. Every page is
//! made by a reader, even that of a post, since the one writer would otherwise spend most of its time on them.

use std::{
    iter::repeat_n,
    panic::{AssertUnwindSafe, catch_unwind},
    sync::{Arc, Mutex, OnceLock, PoisonError},
    thread::{self, JoinHandle},
    time::{Duration, Instant, SystemTime, UNIX_EPOCH},
};

use bytes::Bytes;
use tideline_core::Key;
use tideline_mailbox::{
    Reply, Request,
    wire::{Alarms, Page},
};
use tideline_net::{Account, Charge, desk::Lane};
use tokio::{sync::oneshot, task::spawn_blocking};

use super::{
    Caller, Store,
    part::Part,
    reader::Reader,
    store::{Done, Written},
    turns::Turns,
};
use crate::{limits, metrics::Metrics};

/// Something that is asked of a thread, and the way back for its answer.
struct Job<Q> {
    question: Q,
    answer: Mutex<Option<oneshot::Sender<Answer>>>,
}

struct Asked {
    caller: Caller,
    request: Request,
    /// Set once the writer has done its part, and only the page is left to make.
    written: OnceLock<Written>,
    account: Account,
    _charge: Charge,
}

impl Asked {
    /// A reply is charged for from the start, since its caller may never come for it.
    fn encode(&self, reply: &Reply) -> Bytes {
        self.account.charged(reply.encode())
    }

    /// Has the store make a page that no reader could, without posting anything again.
    fn list(&self, store: &mut Store) -> Answer {
        let Request::Exchange { mailbox, collect, .. } = &self.request else { return None };
        let (mailbox, collect, (keys, parcels, slip)) =
            (*mailbox, collect.clone(), Default::default());
        let listing = Request::Exchange { mailbox, keys, parcels, slip, is_urgent: false, collect };
        let has_yielded = self.written.get()?.has_yielded;
        Some(self.encode(&match store.answer(self.caller, &listing, unix_seconds()) {
            Reply::Page(page) => Reply::Page(Page { has_yielded, ..page }),
            other => other,
        }))
    }
}

enum Writing {
    Request(Arc<Asked>),
    /// Whatever has the store to itself.
    Chore(Box<dyn Fn(&mut Store) -> Answer + Send + Sync>),
}

/// An answer is encoded. A reader gives none if the writer must go first, and the writer none if a reader is to follow.
type Answer = Option<Bytes>;
type Queue<Q> = Turns<Job<Q>>;

pub(crate) struct Clerks {
    alarms: Arc<Queue<Key>>,
    words: Arc<Queue<Arc<Asked>>>,
    reads: Arc<Queue<Arc<Asked>>>,
    writes: Arc<Queue<Writing>>,
    inspector: Reader,
    threads: Mutex<Vec<JoinHandle<()>>>,
    metrics: Arc<Metrics>,
}

impl<Q> Job<Q> {
    /// A thread takes this first, so that nobody is left waiting if it panics.
    fn way_back(&self) -> impl FnOnce(Answer) + use<Q> {
        let sender = self.answer.lock().unwrap_or_else(PoisonError::into_inner).take();
        |answer| _ = sender.map(|it| it.send(answer))
    }
}

impl<Q> Queue<Q> {
    async fn ask(&self, caller: Caller, is_pressing: bool, question: Q) -> Answer {
        let (sender, answer) = oneshot::channel();
        let job = Arc::new(Job { question, answer: Mutex::new(Some(sender)) });
        self.push(caller, is_pressing, &job).then_some(())?;
        answer.await.ok()?
    }
}

impl Clerks {
    pub fn start(mut store: Store, metrics: Arc<Metrics>) -> std::io::Result<Self> {
        let clerks = Self {
            alarms: Arc::new(Turns::new()),
            words: Arc::new(Turns::new()),
            reads: Arc::new(Turns::new()),
            writes: Arc::new(Turns::new()),
            inspector: store.reader(),
            threads: Mutex::default(),
            metrics: metrics.clone(),
        };
        let (queue, reader) = (clerks.alarms.clone(), store.reader());
        clerks.hire("alarms", move || {
            while let Some(job) = queue.wait() {
                job.way_back()(reader.alarms(job.question).map(|it| it.encode().to_vec().into()));
            }
        })?;
        let for_word = repeat_n(&clerks.words, crate::cores() / 2);
        for queue in for_word.chain(repeat_n(&clerks.reads, crate::cores())) {
            let (queue, reader) = (queue.clone(), store.reader());
            clerks.hire("reader", move || {
                while let Some(job) = queue.wait() {
                    let (asked, finish) = (&job.question, job.way_back());
                    let Asked { caller, request, written, .. } = &**asked;
                    let reply =
                        reader.answer(caller.key, request, written.get().copied(), unix_seconds());
                    finish(reply.map(|it| asked.encode(&it)));
                }
            })?;
        }
        metrics.mailbox_bytes.set(store.size_bytes() as i64);
        let queue = clerks.writes.clone();
        clerks.hire("writer", move || write(&mut store, &queue, &metrics))?;
        Ok(clerks)
    }

    fn hire(&self, name: &str, mut work: impl FnMut() + Send + 'static) -> std::io::Result<()> {
        let work = move || while catch_unwind(AssertUnwindSafe(&mut work)).is_err() {};
        let thread = thread::Builder::new().name(name.into()).spawn(work)?;
        self.threads.lock().unwrap_or_else(PoisonError::into_inner).push(thread);
        Ok(())
    }

    /// A caller's [`Alarms`], unless they cannot be read.
    pub async fn alarms(&self, caller: Caller) -> Answer {
        let _timer = self.metrics.alarms.begin();
        if let Some(alarms) = self.alarms.ask(caller, true, caller.key).await {
            return Some(alarms);
        }
        let read = move |store: &mut Store| {
            Some(Alarms::encode(&store.alarms(caller.key)?).to_vec().into())
        };
        self.writes.ask(caller, true, Writing::Chore(Box::new(read))).await
    }

    /// The reply to a request, which is charged for until then.
    pub async fn answer(
        &self,
        caller: Caller,
        request: Request,
        lane: Lane,
        account: &Account,
        charge: Charge,
    ) -> Answer {
        let (is_adding, is_pressing) = (request.is_adding(), lane <= Lane::Awaited);
        let _timer = if is_adding { &self.metrics.posts } else { &self.metrics.reads }.begin();
        let (written, account) = (OnceLock::new(), account.clone());
        let asked = Arc::new(Asked { caller, request, written, account, _charge: charge });
        let readers = if lane <= Lane::Word { &self.words } else { &self.reads };
        let mut reply = None;
        if !is_adding {
            reply = readers.ask(caller, is_pressing, asked.clone()).await;
        }
        if reply.is_none() {
            reply = self.writes.ask(caller, is_pressing, Writing::Request(asked.clone())).await;
        }
        if reply.is_none() && asked.written.get().is_some() {
            reply = readers.ask(caller, is_pressing, asked.clone()).await;
            if reply.is_none() {
                let listing = Writing::Chore(Box::new(move |store| asked.list(store)));
                reply = self.writes.ask(caller, is_pressing, listing).await;
            }
        }
        reply.inspect(|_| _ = self.metrics.mailbox_requests.inc())
    }

    /// The parts in which the hourly chores are done.
    pub fn parts(&self) -> u64 {
        self.metrics.mailbox_bytes.get().unsigned_abs().div_ceil(limits::CHORE_PART_BYTES)
    }

    /// Removes expired parcels and looks for damage.
    pub async fn tidy(&self) {
        let (now_s, count) = (unix_seconds(), self.parts());
        for part in Part::all(count) {
            self.chore(move |store| store.expire_parcels(now_s, part)).await;
        }
        for part in Part::all(count) {
            self.chore(move |store| store.expire_the_rest(now_s, part)).await;
            let inspector = self.inspector.clone();
            if !spawn_blocking(move || inspector.vouches_for(part)).await.unwrap_or(false) {
                self.chore(move |store| store.check_part(part)).await;
            }
        }
    }

    async fn chore(&self, work: impl Fn(&mut Store) + Send + Sync + 'static) {
        let chore = move |store: &mut Store| {
            work(store);
            None
        };
        self.writes.ask(Key([0; 32]).into(), false, Writing::Chore(Box::new(chore))).await;
    }

    /// Waits until the file is closed.
    pub async fn stop(&self) {
        self.close();
        let threads =
            std::mem::take(&mut *self.threads.lock().unwrap_or_else(PoisonError::into_inner));
        _ = spawn_blocking(|| threads.into_iter().for_each(|it| _ = it.join())).await;
    }

    fn close(&self) {
        self.alarms.close();
        self.words.close();
        self.reads.close();
        self.writes.close();
    }
}

impl Drop for Clerks {
    fn drop(&mut self) {
        self.close();
    }
}

/// Stores together the posts that have come while the last were being synced.
fn write(store: &mut Store, queue: &Queue<Writing>, metrics: &Metrics) {
    let (mut next, mut last_sync) = (None, Duration::ZERO);
    while let Some(first) = next.take().or_else(|| queue.wait()) {
        let began = Instant::now();
        if let Writing::Chore(chore) = &first.question {
            first.way_back()(chore(store));
        } else {
            let mut joined_at = began;
            let more = std::iter::from_fn(|| {
                joined_at = Instant::now();
                (began.elapsed() < limits::group_time(last_sync)).then(|| queue.pop())?
            });
            let mut ways_back = Vec::new();
            let group = [first].into_iter().chain(more).map_while(|job| {
                let Writing::Request(asked) = &job.question else {
                    next = Some(job);
                    return None;
                };
                let asked = asked.clone();
                ways_back.push((asked.clone(), job.way_back()));
                Some(asked)
            });
            let answers =
                store.answer_together(group, |it| (it.caller, &it.request), unix_seconds());
            last_sync = joined_at.elapsed();
            // The post is durable before anyone is told of it, and they are told even if its poster has gone.
            for ((asked, finish), (done, pushes)) in ways_back.into_iter().zip(answers) {
                for (recipient, alarms) in pushes {
                    metrics.clients.push(&recipient.0, alarms.encode());
                }
                finish(match done {
                    Done::Answered(reply) => Some(asked.encode(&reply)),
                    Done::Written(written) => {
                        _ = asked.written.set(written);
                        None
                    }
                });
            }
        }
        metrics.mailbox_bytes.set(store.look_at_room() as i64);
        metrics.writing_seconds.inc_by(began.elapsed().as_secs_f64());
    }
}

pub(crate) fn unix_seconds() -> u32 {
    SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |since| since.as_secs() as u32)
}
