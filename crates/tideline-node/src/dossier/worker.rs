//! The thread that owns one open dossier. It runs jobs one at a time, the user's first, and between
//! them sends whatever has become sendable.

use std::{
    collections::VecDeque,
    sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError},
    time::{Duration, Instant},
};

use tideline_core::OpId;
use tideline_sync::SignatureCache;
use tokio::{runtime::Handle, sync::watch};

use super::lease::Lease;
use crate::{Error, Event, OpenDossier, Peer, limits, strain::Spell};

/// Something to do with the dossier, or with the reason that it could not be loaded. If it returns
/// false it is run again after every later job.
pub(crate) type Job = Box<dyn FnMut(Result<&mut OpenDossier, Error>) -> bool + Send>;

/// A job, and when it was queued.
type Queued = (Job, Instant);

/// On whose behalf a job runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Urgency {
    User,
    /// A frame from a lane, or a short one, which need not wait for every partner's long pack.
    Prompt,
    Network,
}

#[derive(Default)]
struct Queue {
    user: VecDeque<Queued>,
    prompt: VecDeque<Queued>,
    network: VecDeque<Queued>,
    /// How much longer prompt jobs go ahead of the network's others. They get as long as the last of
    /// those took, so neither kind starves the other.
    prompt_share: Duration,
    /// Since when the user's jobs have been keeping others waiting. If that is still to come, they are
    /// giving way until then.
    user_first_since: Option<Instant>,
    is_stopping: bool,
    /// Held while the dossier is open only to catch up.
    lease: Option<Lease>,
}

impl Queue {
    fn note_time(&mut self, urgency: Urgency, spent: Duration) {
        self.prompt_share = match urgency {
            Urgency::User => self.prompt_share,
            Urgency::Prompt => self.prompt_share.saturating_sub(spent),
            Urgency::Network => spent,
        };
    }

    /// The user's next job, unless the user's jobs have had their turn. Otherwise someone who typed
    /// faster than their peer could save would hear from nobody.
    fn next_user_job(&mut self, now: Instant) -> Option<Queued> {
        if self.user.is_empty() || self.prompt.is_empty() && self.network.is_empty() {
            self.user_first_since = None;
            return self.user.pop_front();
        }
        let since = self.user_first_since.get_or_insert(now);
        if now >= *since + limits::USER_TURN {
            *since = now + limits::USER_TURN;
        }
        if now < *since { None } else { self.user.pop_front() }
    }

    fn is_empty(&self) -> bool {
        self.user.is_empty() && self.prompt.is_empty() && self.network.is_empty()
    }
}

/// A handle to the thread.
#[derive(Clone)]
pub(crate) struct Worker {
    queue: Arc<(Mutex<Queue>, Condvar)>,
    /// Its sender is dropped when the thread has closed the log.
    running: watch::Receiver<()>,
    runtime: Handle,
    /// Each visit to a hub holds a clone, so that the dossier is not closed as idle under it.
    pub visits: Arc<()>,
    /// Shared by the dossier's streams, which check their frames before the thread sees them.
    pub signatures: SignatureCache,
}

impl Worker {
    /// Starts loading a dossier once `predecessor`, which may still be closing it, has finished.
    pub fn start(
        peer: Peer,
        id: OpId,
        predecessor: Option<Self>,
        permit: impl Send + 'static,
        lease: Option<Lease>,
    ) -> Self {
        let (is_running, running) = watch::channel(());
        let (runtime, signatures) = (Handle::current(), SignatureCache::default());
        let worker =
            Self { queue: Arc::default(), running, runtime, visits: Arc::default(), signatures };
        worker.queue().lease = lease;
        let own = worker.clone();
        std::thread::spawn(move || {
            let _until_closed = (StopOnExit(own.clone()), is_running);
            // The peer holds the home's lock, so it must be dropped before the thread is said to have ended.
            let peer = { peer };
            if let Some(predecessor) = predecessor {
                own.runtime.block_on(predecessor.stopped());
            }
            // A dossier that was moved opens the old one, and the old one opens it.
            let _may_open_others = own.runtime.enter();
            let loaded = OpenDossier::load(peer.clone(), id);
            drop(permit);
            match loaded {
                Ok(open) => own.run(open),
                Err(error) => own.fail(error, || OpenDossier::load(peer.clone(), id).err()),
            }
        });
        worker
    }

    /// Queues a job, or gives it back if the dossier is closing.
    pub fn submit(&self, urgency: Urgency, job: Job) -> Result<(), Job> {
        let mut queue = self.queue();
        match urgency {
            _ if queue.is_stopping => return Err(job),
            Urgency::User => queue.user.push_back((job, Instant::now())),
            Urgency::Prompt => queue.prompt.push_back((job, Instant::now())),
            Urgency::Network => queue.network.push_back((job, Instant::now())),
        }
        self.queue.1.notify_one();
        Ok(())
    }

    /// Runs `work` on the network's behalf, unless the dossier closes first.
    pub fn post(&self, work: impl FnOnce(&mut OpenDossier) + Send + 'static) {
        self.post_as(Urgency::Network, work);
    }

    pub fn post_as(&self, urgency: Urgency, work: impl FnOnce(&mut OpenDossier) + Send + 'static) {
        let mut work = Some(work);
        let job = move |open: Result<&mut OpenDossier, Error>| {
            if let (Ok(open), Some(work)) = (open, work.take()) {
                work(open);
            }
            true
        };
        _ = self.submit(urgency, Box::new(job));
    }

    /// Has the thread finish the jobs that it has, and close the dossier.
    pub fn stop(&self) {
        self.queue().is_stopping = true;
        self.queue.1.notify_one();
    }

    /// Lets the dossier stay open until it is idle, however many others are waiting to open.
    pub fn end_lease(&self) {
        self.queue().lease = None;
    }

    pub fn is_stopping(&self) -> bool {
        self.queue().is_stopping
    }

    pub fn is_user_waiting(&self) -> bool {
        !self.queue().user.is_empty()
    }

    pub async fn stopped(mut self) {
        while self.running.changed().await.is_ok() {}
    }

    fn queue(&self) -> MutexGuard<'_, Queue> {
        self.queue.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Gives each waiting job an error of its own, which means trying the load again for each.
    fn fail(&self, first: Error, mut again: impl FnMut() -> Option<Error>) {
        tracing::warn!(error = %first, "a dossier could not be opened");
        self.stop();
        let jobs = std::mem::take(&mut self.queue().user);
        let mut first = Some(first);
        for (mut job, _) in jobs {
            job(Err(first.take().or_else(&mut again).unwrap_or(Error::Interrupted)));
        }
    }

    fn run(&self, mut open: OpenDossier) {
        open.peer.set_summary(open.summary());
        open.answer_successors();
        let (mut waiting, mut last_used) = (Vec::<Job>::new(), Instant::now());
        let mut has_had_stream = false;
        let (mut spell, mut last_round) = (Spell::begin(), Instant::now());
        loop {
            let operations = open.dossier().graph().end();
            let was_idle = self.queue().is_empty();
            let patience = if was_idle { open.patience(last_used) } else { Duration::ZERO };
            let next = self.next_job(patience);
            if was_idle {
                (spell, last_round) = (Spell::begin(), Instant::now());
            }
            match next {
                Some((urgency, (mut job, queued_at))) => {
                    let start = Instant::now();
                    let hold_up = spell.stalled().min(start - queued_at);
                    open.peer.state().strain.note_hold_up(hold_up);
                    if !job(Ok(&mut open)) {
                        waiting.push(job);
                    }
                    self.queue().note_time(urgency, start.elapsed());
                    if urgency == Urgency::User || open.dossier().graph().end() != operations {
                        last_used = Instant::now();
                    }
                    if urgency != Urgency::User {
                        _ = open.events.send(Event::Sync);
                    }
                }
                None if self.is_stopping() => return open.close(),
                None if last_used.elapsed() < limits::IDLE => open.do_chores(last_used),
                None if waiting.is_empty() && !open.is_wanted() && !self.is_visiting() => {
                    self.stop()
                }
                None => last_used = Instant::now(),
            }
            open.keep_time();
            waiting.retain_mut(|job| !job(Ok(&mut open)));
            let slack = open.peer.state().strain.slack;
            if self.queue().is_empty() || last_round.elapsed() >= slack / limits::SENDINGS_A_SLACK {
                open.send(|| self.queue().is_empty(), || self.is_user_waiting());
                last_round = Instant::now();
            }
            open.keep_notices();
            open.anchor_if_urgent();
            has_had_stream |= !open.send_queues.is_empty();
            self.make_room(|| has_had_stream && waiting.is_empty() && open.is_in_sync());
        }
    }

    fn is_visiting(&self) -> bool {
        Arc::strong_count(&self.visits) > 1
    }

    /// If another dossier is waiting for this one's lease, closes it as soon as it `is_done`.
    fn make_room(&self, is_done: impl FnOnce() -> bool) {
        if self.queue().lease.as_ref().is_some_and(Lease::is_wanted) {
            let is_done = is_done();
            let mut queue = self.queue();
            if is_done && queue.lease.is_some() {
                queue.is_stopping |= queue.network.is_empty() && queue.prompt.is_empty();
            } else {
                queue.lease.take_if(|lease| lease.has_lapsed());
            }
        }
    }

    fn next_job(&self, patience: Duration) -> Option<(Urgency, Queued)> {
        let is_idle = |queue: &mut Queue| queue.is_empty() && !queue.is_stopping;
        let (mut queue, _) = self
            .queue
            .1
            .wait_timeout_while(self.queue(), patience, is_idle)
            .unwrap_or_else(PoisonError::into_inner);
        if let Some(job) = queue.next_user_job(Instant::now()) {
            return Some((Urgency::User, job));
        }
        if !queue.prompt.is_empty() && (!queue.prompt_share.is_zero() || queue.network.is_empty()) {
            Some((Urgency::Prompt, queue.prompt.pop_front()?))
        } else {
            Some((Urgency::Network, queue.network.pop_front()?))
        }
    }
}

/// However the thread ends, nobody is left waiting on it.
struct StopOnExit(Worker);

impl Drop for StopOnExit {
    fn drop(&mut self) {
        let abandoned = std::mem::replace(
            &mut *self.0.queue(),
            Queue { is_stopping: true, ..Queue::default() },
        );
        drop(abandoned);
    }
}

/// What the thread does between jobs.
impl OpenDossier {
    /// How long it may sleep if no job comes.
    fn patience(&self, last_used: Instant) -> Duration {
        let now = self.peer.now();
        let timeout = self
            .replica
            .poll_timeout(now)
            .into_iter()
            .chain(self.damage_records.due())
            .chain(self.notices_due())
            .chain(self.room_review)
            .chain(self.urgent_anchor_due())
            .chain(self.set_aside.due(now))
            .map(|due| Duration::from_millis(due.saturating_sub(now)));
        let tidying = (self.replica.is_untidy() && !self.replica.disk().is_full)
            .then_some(limits::TIDY_PAUSE);
        let snapshot =
            self.snapshot_due(last_used).map(|due| due.saturating_duration_since(Instant::now()));
        timeout
            .chain(tidying)
            .chain(snapshot)
            .chain(self.sender.patience())
            .fold(limits::IDLE.saturating_sub(last_used.elapsed()), Duration::min)
    }

    fn keep_time(&mut self) {
        self.replica.set_wall_clock(crate::peer::unix_seconds());
        self.replica.set_slack(self.peer.state().strain.slack.as_millis() as u64);
        self.replica.handle_timeout(self.peer.now());
        self.review_room();
        self.review_former_hubs();
        self.review_gaps();
        if self.damage_records.due().is_some_and(|due| due <= self.peer.now()) {
            self.keep_notices();
            self.damage_records.save_inventory(&mut self.replica);
            self.anchor_if_due();
        }
        self.set_aside.advance(&mut self.replica, &mut self.damage_records, self.peer.now());
        // Under traffic that never pauses, tidying cannot wait for a pause.
        if self.replica.is_cluttered() {
            self.tidy();
        }
        self.publish();
    }

    fn do_chores(&mut self, last_used: Instant) {
        self.tidy();
        if self.snapshot_due(last_used).is_some_and(|due| due <= Instant::now()) {
            self.start_snapshot();
        }
    }

    fn tidy(&mut self) {
        if self.replica.is_untidy()
            && let Err(error) = self.replica.tidy()
        {
            tracing::debug!(%error, "small blocks could not be joined");
        }
    }

    /// Whether closing it now would interrupt nothing.
    fn is_in_sync(&self) -> bool {
        let mut sessions = self.replica.peers().filter_map(|peer| self.replica.progress(peer));
        !self.is_wanted() && sessions.all(|progress| progress.is_in_sync)
    }

    fn is_wanted(&self) -> bool {
        self.events.receiver_count() > 0
            || self.replica.has_outsiders()
            || self.peer.state().focus == Some(self.dossier().id())
    }

    fn close(mut self) {
        if self.peer.home().has_dossier(&self.dossier().id().0) {
            self.check_before_closing();
        }
        self.clearing_search()();
        let (peer, summary) = (self.peer.clone(), self.summary());
        std::mem::take(&mut self.send_queues).values().for_each(|queues| queues.close());
        let has_log = peer.home().has_dossier(&summary.id.0);
        if has_log {
            Vec::from_iter(self.replica.peers()).into_iter().for_each(|it| self.note_awaited(it));
            self.save_awaited();
            self.save_caches();
        } else {
            // A first copy that never began leaves nothing behind.
            _ = self.forget_incompleteness();
        }
        drop(self);
        if has_log && let Err(error) = summary.save(peer.home()) {
            tracing::debug!(%error, "a dossier will have to be loaded to be listed");
        }
        peer.closed(summary, has_log);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_user_who_always_has_a_job_waiting_takes_turns_with_the_network() {
        let job = || -> Queued { (Box::new(|_| true), Instant::now()) };
        let (mut queue, start) = (Queue::default(), Instant::now());
        queue.user.extend(std::iter::repeat_with(job).take(6));
        queue.network.push_back(job());
        let is_users = |step| queue.next_user_job(start + limits::USER_TURN / 2 * step).is_some();
        assert_eq!([0, 1, 2, 3, 4, 5].map(is_users), [true, true, false, false, true, true]);
    }
}
