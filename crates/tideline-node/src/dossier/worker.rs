//! The thread that owns one open dossier. It runs jobs one at a time, the user's first, and between
//! them sends whatever has become sendable.

use std::{
    collections::VecDeque,
    panic::{AssertUnwindSafe, catch_unwind},
    sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError},
    time::{Duration, Instant},
};

use tideline_core::OpId;
use tideline_sync::{Millis, SignatureCache};
use tokio::{
    runtime::Handle,
    sync::{oneshot, watch},
};

use super::{delivery::Inbox, lease::Lease, timesheet::turn_to};
use crate::{
    Error, Event, OpenDossier, Peer, limits,
    strain::{Arrears, Spell},
};

/// Something to do with the dossier, or with the reason that it could not be loaded. If it returns
/// false it is run again after every later job.
pub(crate) type Job = Box<dyn FnMut(Result<&mut OpenDossier, Error>) -> bool + Send>;

/// A job, and when it was queued.
type Queued = (Job, Instant);

/// On whose behalf a job runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Urgency {
    /// The user's change of permissions, which goes ahead of their keystrokes.
    Act,
    User,
    /// A frame from a lane, which may bring a removal. Those take turns with all other jobs together.
    Lane,
    /// A short frame, which need not wait for every partner's long pack.
    Prompt,
    Network,
    /// What nobody is waiting for. It gets what time is left, or else a small share.
    Chore,
}

impl Urgency {
    fn name(self) -> &'static str {
        match self {
            Self::Act | Self::User => "user",
            Self::Lane => "lane",
            Self::Prompt => "prompt",
            Self::Network => "network",
            Self::Chore => "chore",
        }
    }
}

#[derive(Default)]
struct Queue {
    user: VecDeque<Queued>,
    lane: VecDeque<Queued>,
    /// Whether the last job was a lane's.
    has_lane_had_turn: bool,
    prompt: VecDeque<Queued>,
    network: VecDeque<Queued>,
    chores: VecDeque<Queued>,
    /// When the next chore goes ahead of the network's jobs.
    chore_due: Option<Instant>,
    /// How much longer prompt jobs go ahead of the network's others. They get as long as the last of
    /// those took, so neither kind starves the other.
    prompt_share: Duration,
    /// Since when the user's jobs have been keeping others waiting. If that is still to come, they are
    /// giving way until then.
    user_first_since: Option<Instant>,
    /// Whether a job has been queued since the thread last found none.
    is_being_woken: bool,
    is_stopping: bool,
    /// See [`Arrears`].
    is_behind: bool,
    /// Whether it has had a stream or a visit.
    has_been_used: bool,
    /// Held while the dossier is open only to catch up.
    lease: Option<Lease>,
    /// Whether it was opened to be [borrowed](Peer::borrow), and nobody has asked for it since.
    is_only_for_loan: bool,
}

impl Queue {
    fn note_time(&mut self, urgency: Urgency, spent: Duration) {
        self.has_lane_had_turn = urgency == Urgency::Lane;
        match urgency {
            Urgency::Act | Urgency::User | Urgency::Lane => {}
            Urgency::Prompt => self.prompt_share = self.prompt_share.saturating_sub(spent),
            Urgency::Network => self.prompt_share = spent,
            Urgency::Chore => {
                let pause = (spent * limits::JOBS_SHARE).min(limits::LONGEST_CHORE_PAUSE);
                self.chore_due = Some(Instant::now() + pause);
            }
        }
    }

    fn next(&mut self, now: Instant) -> Option<(Urgency, Queued)> {
        let is_lanes_turn = !self.has_lane_had_turn && !self.lane.is_empty();
        let other = if is_lanes_turn { None } else { self.next_besides_lanes(now) };
        other.or_else(|| Some((Urgency::Lane, self.lane.pop_front()?)))
    }

    fn next_besides_lanes(&mut self, now: Instant) -> Option<(Urgency, Queued)> {
        if let Some(job) = self.next_user_job(now) {
            return Some((Urgency::User, job));
        }
        let is_chores_turn = self.chore_due.is_none_or(|due| due <= now)
            || self.prompt.is_empty() && self.network.is_empty() && self.lane.is_empty();
        if is_chores_turn && !self.chores.is_empty() {
            Some((Urgency::Chore, self.chores.pop_front()?))
        } else if !self.prompt.is_empty()
            && (!self.prompt_share.is_zero() || self.network.is_empty())
        {
            Some((Urgency::Prompt, self.prompt.pop_front()?))
        } else {
            Some((Urgency::Network, self.network.pop_front()?))
        }
    }

    /// The user's next job, unless the user's jobs have had their turn. Otherwise someone who typed
    /// faster than their peer could save would hear from nobody.
    fn next_user_job(&mut self, now: Instant) -> Option<Queued> {
        let is_alone = self.prompt.is_empty() && self.network.is_empty() && self.chores.is_empty();
        if self.user.is_empty() || is_alone {
            self.user_first_since = None;
            return self.user.pop_front();
        }
        let since = self.user_first_since.get_or_insert(now);
        if now >= *since + limits::USER_TURN {
            *since = now + (now - *since).min(limits::LONGEST_TURN);
        }
        if now < *since { None } else { self.user.pop_front() }
    }

    fn is_empty(&self) -> bool {
        self.user.is_empty() && !self.has_frames()
    }

    fn has_frames(&self) -> bool {
        [&self.lane, &self.prompt, &self.network, &self.chores].iter().any(|it| !it.is_empty())
    }
}

/// Each visit to a hub holds a clone of what is inside.
#[derive(Default)]
struct Visits(Arc<()>);

/// Keeps a dossier open for a visit to a hub.
pub(crate) struct Visiting {
    pub worker: Worker,
    visit: Arc<()>,
}

impl Visiting {
    /// Closes the dossier if it `is_in_sync`, and another is waiting for its lease.
    pub fn end(self, is_in_sync: bool) {
        drop(self.visit);
        self.worker.make_room(|| is_in_sync);
        self.worker.queue.1.notify_one();
    }
}

/// A handle to the thread.
#[derive(Clone)]
pub(crate) struct Worker {
    queue: Arc<(Mutex<Queue>, Condvar)>,
    /// Its sender is dropped when the thread has closed the log.
    running: watch::Receiver<()>,
    runtime: Handle,
    visits: Arc<Visits>,
    /// Shared by the dossier's streams, which check their frames before the thread sees them.
    pub signatures: SignatureCache,
    pub inbox: Arc<Inbox>,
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
        let (queue, visits, inbox) = Default::default();
        let worker = Self { queue, running, runtime, visits, signatures, inbox };
        worker.queue().lease = lease;
        let own = worker.clone();
        let thread = std::thread::Builder::new().name("dossier".into());
        let started = thread.spawn(move || {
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
                Ok(open) => {
                    if catch_unwind(AssertUnwindSafe(|| own.run(open))).is_err() {
                        own.hand_on_jobs(&peer, id);
                    }
                }
                Err(error) => own.fail(error, || OpenDossier::load(peer.clone(), id).err()),
            }
        });
        started.expect("the system has no room for another thread");
        worker
    }

    /// Queues a job, or gives it back if the dossier is closing.
    pub fn submit(&self, urgency: Urgency, job: Job) -> Result<(), Job> {
        let mut queue = self.queue();
        match urgency {
            _ if queue.is_stopping => return Err(job),
            Urgency::Act => queue.user.push_front((job, Instant::now())),
            Urgency::User => queue.user.push_back((job, Instant::now())),
            Urgency::Lane => queue.lane.push_back((job, Instant::now())),
            Urgency::Prompt => queue.prompt.push_back((job, Instant::now())),
            Urgency::Network => queue.network.push_back((job, Instant::now())),
            Urgency::Chore => queue.chores.push_back((job, Instant::now())),
        }
        queue.is_only_for_loan &= urgency != Urgency::User;
        let is_awake = std::mem::replace(&mut queue.is_being_woken, true);
        drop(queue);
        match urgency {
            Urgency::Prompt if is_awake => {}
            // Short frames come several to a packet, and the thread should wake once for them all.
            Urgency::Prompt => {
                let queue = self.queue.clone();
                self.runtime.spawn(async move { queue.1.notify_one() });
            }
            _ => self.queue.1.notify_one(),
        }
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

    /// The same, with the outcome.
    pub async fn ask<T: Send + 'static>(
        &self,
        urgency: Urgency,
        work: impl FnOnce(&mut OpenDossier) -> T + Send + 'static,
    ) -> Option<T> {
        let (answer, answered) = oneshot::channel();
        self.post_as(urgency, move |open| _ = answer.send(work(open)));
        answered.await.ok()
    }

    /// Has the thread finish the jobs that it has, and close the dossier.
    pub fn stop(&self) {
        self.queue().is_stopping = true;
        self.queue.1.notify_one();
    }

    /// Lets the dossier stay open until it is idle, however many others are waiting to open.
    pub fn end_lease(&self) {
        let mut queue = self.queue();
        (queue.lease, queue.is_only_for_loan) = (None, false);
    }

    pub fn open_for_loan(&self) {
        self.queue().is_only_for_loan = true;
    }

    /// Closes a dossier that was opened only to be copied, unless any other job has come.
    pub fn give_back(&self, open: &OpenDossier) {
        let is_unused = !open.is_wanted() && open.send_queues.is_empty() && !self.is_visiting();
        let mut queue = self.queue();
        queue.is_stopping |= queue.is_only_for_loan && is_unused && queue.is_empty();
    }

    pub fn is_stopping(&self) -> bool {
        self.queue().is_stopping
    }

    pub fn is_behind(&self) -> bool {
        self.queue().is_behind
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

    /// The dossier has been dropped in mid-job, as when a page of its snapshot is lost. The user's jobs
    /// that had not begun go to the thread that loads it again.
    fn hand_on_jobs(&self, peer: &Peer, id: OpId) {
        self.stop();
        let jobs = std::mem::take(&mut self.queue().user);
        for (job, _) in jobs {
            _ = peer.worker(id, ()).map(|next| next.submit(Urgency::User, job));
        }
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
        let (mut has_stirred, mut has_put_off_anchor) = (false, false);
        let ping = tideline_net::next_ping().into_std().saturating_duration_since(Instant::now());
        let turn = ping + tideline_net::PING_PERIOD - limits::TURN_LEAD;
        open.replica.set_turn(open.peer.now() + turn.as_millis() as Millis);
        let (mut spell, mut arrears) = (Spell::begin(), Arrears::new(Instant::now()));
        let (mut last_review, mut round_due) = (Instant::now(), Instant::now());
        loop {
            let operations = open.dossier().graph().end();
            let was_idle = self.queue().is_empty();
            let patience = if was_idle { open.patience(last_used) } else { Duration::ZERO };
            turn_to("idle");
            let (idle_from, next) = (Instant::now(), self.next_job(patience));
            turn_to("tidying");
            if was_idle {
                spell = Spell::begin();
            }
            let wanted = next.as_ref().filter(|it| it.0 != Urgency::Chore);
            arrears.note(idle_from, wanted.map(|(_, (_, queued_at))| *queued_at), Instant::now());
            self.review_arrears(&mut open, &arrears);
            match next {
                Some((urgency, (mut job, queued_at))) => {
                    let start = Instant::now();
                    let hold_up = spell.stalled().min(start - queued_at);
                    open.peer.state().strain.note_hold_up(hold_up);
                    turn_to(urgency.name());
                    if !job(Ok(&mut open)) {
                        waiting.push(job);
                    }
                    self.queue().note_time(urgency, start.elapsed());
                    if urgency == Urgency::User || open.dossier().graph().end() != operations {
                        last_used = Instant::now();
                    }
                    let added = open.dossier().graph().end().0.saturating_sub(operations.0);
                    open.note_added(added);
                    has_stirred |= urgency != Urgency::User;
                }
                None if self.is_stopping() => return open.close(),
                None if last_used.elapsed() < limits::IDLE => open.do_chores(last_used),
                None if waiting.is_empty() && !open.is_wanted() && !self.is_visiting() => {
                    self.stop()
                }
                None => last_used = Instant::now(),
            }
            if self.queue().is_empty() || last_review.elapsed() >= limits::ROUND_PAUSE {
                if std::mem::take(&mut has_stirred) {
                    _ = open.events.send(Event::Sync);
                }
                turn_to("timers");
                open.keep_time();
                last_review = Instant::now();
            }
            turn_to("publish");
            open.publish();
            waiting.retain_mut(|job| !job(Ok(&mut open)));
            let began = Instant::now();
            let is_due = std::mem::take(&mut open.sender.is_pressed) || round_due <= began;
            if is_due || self.queue().is_empty() {
                turn_to("send");
                open.send(|| self.queue().is_empty(), || self.is_user_waiting());
                let pause = (began.elapsed() * limits::JOBS_SHARE).min(limits::LONGEST_ROUND_PAUSE);
                round_due = Instant::now() + pause;
            }
            turn_to("records");
            open.keep_notices();
            // A save that has waited for a removal's other records need not wait for this one too.
            has_put_off_anchor = !has_put_off_anchor && self.is_user_waiting();
            if !has_put_off_anchor {
                open.anchor_if_urgent();
            }
            self.queue().has_been_used |= !open.send_queues.is_empty();
            self.make_room(|| waiting.is_empty() && open.is_in_sync());
        }
    }

    /// It begins to count as behind only among partners who can relieve it.
    fn review_arrears(&self, open: &mut OpenDossier, arrears: &Arrears) {
        let has_relief = open.send_queues.len() >= limits::FEWEST_TO_RELIEVE;
        let is_behind = arrears.is_behind && (has_relief || self.is_behind());
        if std::mem::replace(&mut self.queue().is_behind, is_behind) != is_behind {
            super::timesheet::note_behind(is_behind);
            open.replica.set_behind(is_behind);
        }
    }

    /// Keeps the dossier from being closed as idle, for as long as the result is held.
    pub fn hold_open(&self) -> Visiting {
        self.queue().has_been_used = true;
        Visiting { worker: self.clone(), visit: self.visits.0.clone() }
    }

    fn is_visiting(&self) -> bool {
        Arc::strong_count(&self.visits.0) > 1
    }

    /// If another dossier is waiting for this one's lease, closes it as soon as it `is_done`.
    fn make_room(&self, is_done: impl FnOnce() -> bool) {
        if self.queue().lease.as_ref().is_some_and(Lease::is_wanted) {
            let is_done = is_done();
            let mut queue = self.queue();
            if is_done && queue.has_been_used && !self.is_visiting() && queue.lease.is_some() {
                queue.is_stopping |= !queue.has_frames();
            } else {
                queue.lease.take_if(|lease| lease.has_lapsed());
            }
        }
    }

    fn next_job(&self, patience: Duration) -> Option<(Urgency, Queued)> {
        let is_idle = |queue: &mut Queue| {
            queue.is_being_woken = !queue.is_empty();
            queue.is_empty() && !queue.is_stopping
        };
        let (mut queue, _) = self
            .queue
            .1
            .wait_timeout_while(self.queue(), patience, is_idle)
            .unwrap_or_else(PoisonError::into_inner);
        queue.next(Instant::now())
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
        let pages = self
            .pages_due(last_used)
            .map(|due| due.saturating_duration_since(Instant::now()).max(limits::TIDY_PAUSE));
        let snapshot =
            self.snapshot_due(last_used).map(|due| due.saturating_duration_since(Instant::now()));
        timeout
            .chain(tidying)
            .chain(pages)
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
    }

    fn do_chores(&mut self, last_used: Instant) {
        self.tidy();
        if self.pages_due(last_used).is_some_and(|due| due <= Instant::now()) {
            self.has_spent_pages = false;
            self.replica.drop_pages();
            tideline_platform::memory::release();
        }
        if self.snapshot_due(last_used).is_some_and(|due| due <= Instant::now()) {
            self.start_snapshot();
        }
    }

    /// Takes one step in joining small blocks, as the thread does between jobs. Says whether one was needed.
    pub fn tidy(&mut self) -> bool {
        let is_needed = self.replica.is_untidy();
        if is_needed && let Err(error) = self.replica.tidy() {
            tracing::debug!(%error, "small blocks could not be joined");
        }
        is_needed
    }

    /// Whether closing it now would interrupt nothing.
    pub(crate) fn is_in_sync(&self) -> bool {
        let mut sessions = self.replica.peers().filter_map(|peer| self.replica.progress(peer));
        !self.is_wanted() && sessions.all(|progress| progress.is_in_sync)
    }

    fn is_wanted(&self) -> bool {
        self.events.receiver_count() > 0
            || self.replica.has_outsiders()
            || self.peer.is_on_screen(self.dossier().id())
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
        let loan = has_log.then(|| self.loan(&summary));
        drop(self);
        if has_log && let Err(error) = summary.save(peer.home()) {
            tracing::debug!(%error, "a dossier will have to be loaded to be listed");
        }
        tracing::debug!(id = %summary.id, "a dossier was closed");
        peer.closed(summary, has_log);
        loan.inspect(|it| peer.lend_closed(it));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn only_a_visit_keeps_an_idle_dossier_open_and_no_other_handle_does() {
        let (running, runtime) = (watch::channel(()).1, Handle::current());
        let (queue, visits, signatures, inbox) = Default::default();
        let worker = Worker { queue, running, runtime, visits, signatures, inbox };
        let handle = worker.clone();
        let visit = handle.hold_open();
        assert!(worker.is_visiting());
        drop(visit);
        assert!(!worker.is_visiting());
    }

    #[test]
    fn a_lane_goes_first_but_never_twice_running_while_others_wait() {
        let job = || -> Queued { (Box::new(|_| true), Instant::now()) };
        let (mut queue, now) = (Queue::default(), Instant::now());
        queue.user.push_back(job());
        queue.network.push_back(job());
        queue.lane.extend(std::iter::repeat_with(job).take(4));
        let order = std::iter::from_fn(|| {
            let (urgency, _) = queue.next(now)?;
            queue.note_time(urgency, Duration::ZERO);
            Some(urgency)
        });
        use Urgency::{Lane, Network, User};
        assert_eq!(Vec::from_iter(order), [Lane, User, Lane, Network, Lane, Lane]);
    }

    #[test]
    fn after_a_chore_the_frames_that_wait_get_several_times_as_long() {
        let job = || -> Queued { (Box::new(|_| true), Instant::now()) };
        let (mut queue, start, spent) =
            (Queue::default(), Instant::now(), Duration::from_millis(200));
        queue.chores.extend(std::iter::repeat_with(job).take(2));
        queue.prompt.extend(std::iter::repeat_with(job).take(2));
        queue.note_time(Urgency::Chore, spent);
        let late = Instant::now() + spent * limits::JOBS_SHARE;
        let order = [start + 2 * spent, late, start, start].map(|at| queue.next(at).unwrap().0);
        use Urgency::{Chore, Prompt};
        assert_eq!(order, [Prompt, Chore, Prompt, Chore]);
    }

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
