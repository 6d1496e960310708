//! One absence, the timed return after it, and the checks of what the laptop then shows.

use std::{
    fs::{self, File},
    path::Path,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    thread,
    time::{Duration, Instant, SystemTime, UNIX_EPOCH},
};

use anyhow::{Context, Result, ensure};
use rand::{Rng, seq::index};
use rustix::fs::{Advice, fadvise};
use serde::Serialize;
use tideline_core::{OpId, graph::Name};
use tideline_harness::{
    Memory,
    remote::{Remote, typing},
};

use super::{
    dossiers::{Backlog, Missed, Volume, draw_other},
    gauge::{Gauge, Spent},
    town::{Reach, Town},
};
use crate::{
    bench::{
        measure::{joined, memory},
        peers::difference::names,
    },
    run::parallel::in_parallel,
};

/// The laptop stays off for up to this much longer, at random, to fall out of step with timers.
const LINGERING: Duration = Duration::from_secs(1);
const LIST_POLL: Duration = Duration::from_millis(20);
/// Besides the one on screen, the user has written in so many dossiers.
const OTHERS_WRITTEN_IN: usize = 2;
const OWN_WORDS: &str = "as the witness said ";

/// How the laptop comes back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "lowercase")]
pub enum Wake {
    /// Its peer is started, with nothing in the file cache
    Start,
    /// Its lid is opened, and the dossiers in which she wrote are still in memory
    Lid,
}

/// Which dossier is on screen.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "lowercase")]
pub enum Looking {
    /// The largest
    Largest,
    /// One of the others, the busier ones more often
    Other,
}

/// What is played.
#[derive(Clone, Copy, Debug)]
pub struct Plan {
    pub wake: Wake,
    pub looking: Looking,
    pub backlog: Backlog,
    /// How many edits the user makes offline in each dossier in which she writes.
    pub own_edits: usize,
    pub timeout: Duration,
}

/// How one trial went. The times are from before the program is started or woken. Whatever did not
/// happen counts as having taken until the timeout.
#[derive(Clone, Debug)]
pub struct Outcome {
    pub wake: Wake,
    /// The rank of the dossier on screen.
    pub screen: usize,
    pub timed_out: bool,
    /// Until its right text had been read.
    pub on_screen: Duration,
    /// Until nobody whose removal the laptop had missed was taken for a member.
    pub enforced: Duration,
    /// Until each dossier had all its operations, the quickest first, with its rank.
    pub right: Vec<(Duration, usize)>,
    /// Until all of that.
    pub all: Duration,
    /// Until a colleague had all the user's own work, if any was online.
    pub sent: Option<Duration>,
    /// What had crossed the laptop's line by then, down and up, with the packets' headers.
    pub line_bytes: [u64; 2],
    /// The most memory that the laptop's peer had used.
    pub peak_bytes: u64,
    /// Where its time had gone by each moment.
    pub course: Vec<(Duration, Spent)>,
    /// What it logged, after a line that has the Unix time of the start.
    pub log: String,
}

impl Outcome {
    /// Until so many dossiers in a hundred were right.
    pub fn right_by(&self, percent: usize) -> Duration {
        self.right[(self.right.len() * percent).div_ceil(100) - 1].0
    }

    pub fn spent_by(&self, time: Duration) -> Spent {
        let later = self.course.iter().find(|(at, _)| *at >= time);
        later.or(self.course.last()).map(|&(_, spent)| spent).unwrap_or_default()
    }
}

/// What the dossier on screen must come to show.
struct Screen {
    dossier: OpId,
    awaited: Vec<Name>,
    text: String,
}

/// What the list of dossiers must come to say of one.
struct Goal {
    id: String,
    operations: u32,
    /// How many members it has, if it has lost one.
    members: Option<u32>,
}

/// What the user has written in one dossier, and nobody else holds.
struct OwnWork {
    rank: usize,
    last: Name,
    packs: Vec<Vec<u8>>,
}

pub fn play(town: &mut Town, plan: Plan, random: &mut impl Rng) -> Result<Outcome> {
    let rank = match plan.looking {
        Looking::Largest => 0,
        Looking::Other => draw_other(town.volumes.len(), random),
    };
    town.spend_evening(rank)?;
    let own_work = write_offline(town, rank, plan.own_edits, random)?;
    let heard_earlier = if plan.wake == Wake::Lid { bytes_heard(town)? } else { 0 };
    match plan.wake {
        Wake::Start => town.laptop.stop()?,
        Wake::Lid => town.laptop.process()?.pause()?,
    }
    let missed = plan.backlog.write(&mut town.volumes, rank, random)?;
    town.spread(&missed)?;
    for OwnWork { rank, packs, .. } in &own_work {
        let newsroom = &mut town.volumes[*rank].newsroom;
        packs.iter().try_for_each(|pack| newsroom.world.absorb(pack).map(drop))?;
        newsroom.share();
    }
    let screen = Screen::of(&town.volumes[rank], &missed[rank]);
    let goals = Vec::from_iter(town.volumes.iter().zip(&missed).map(Goal::of));
    town.check_in()?;
    if plan.wake == Wake::Start {
        forget_cached(&town.laptop.home)?;
    }
    thread::sleep(LINGERING.mul_f64(random.random()));

    let (start, outcome) = time_return(town, plan, &screen, rank, &goals, &own_work)?;
    if outcome.timed_out {
        eprintln!("no finish: {}", town.laptop.last_words());
        return Ok(outcome);
    }
    check_line(town, start, heard_earlier)?;
    town.laptop.ask(|remote| in_parallel(&town.volumes, |volume| check_digest(volume, remote)))?;
    // With nobody else online, her work must be at the hub when she has gone.
    if town.reach == Reach::HubAlone {
        town.laptop.stop()?;
    }
    town.wake_colleagues()?;
    town.at_each_holder(|rank, colleague| {
        let own = Vec::from_iter(own_work.iter().filter(|it| it.rank == rank).map(|it| it.last));
        let id = town.volumes[rank].id();
        ensure!(colleague.ask(|it| it.awaits(id, &own, plan.timeout))?, "her work did not arrive");
        Ok(())
    })?;
    town.laptop.stop()?;
    Ok(outcome)
}

/// Has the user write in the dossier on screen, and in a few others.
fn write_offline(
    town: &Town,
    screen: usize,
    edits: usize,
    random: &mut impl Rng,
) -> Result<Vec<OwnWork>> {
    let count = town.volumes.len();
    let others = index::sample(random, count - 1, OTHERS_WRITTEN_IN.min(count - 1));
    let ranks = others.iter().map(|step| (screen + 1 + step) % count).chain([screen]);
    let write = |remote: &Remote, rank: usize| {
        let (id, graph) = (town.volumes[rank].id(), town.volumes[rank].newsroom.world.graph());
        let signed = (0..edits).map(|_| remote.sign(id, "edit", &typing(None, OWN_WORDS)));
        let Some(last) = signed.collect::<Result<Vec<_>>>()?.pop() else { return Ok(None) };
        let known = names(graph, &graph.whole(), &Default::default());
        Ok(Some(OwnWork { rank, last, packs: remote.packs_beyond(id, &known)? }))
    };
    let ranks = Vec::from_iter(ranks);
    let written = town.laptop.ask(|remote| in_parallel(ranks, |rank| write(remote, rank)))?;
    Ok(written.into_iter().flatten().collect())
}

/// Starts or wakes the laptop, and watches it until it has caught up.
fn time_return(
    town: &mut Town,
    plan: Plan,
    screen: &Screen,
    rank: usize,
    goals: &[Goal],
    own_work: &[OwnWork],
) -> Result<(Instant, Outcome)> {
    let disk = town.laptop.disk.clone().context("the laptop has no disk")?;
    let (syncs, _) = disk.tally()?;
    let logged_earlier = town.laptop.all_words().len();
    let mut start = Instant::now();
    if plan.wake == Wake::Start {
        town.laptop.start(&town.sandbox)?;
    }
    let (town, process) = (&*town, town.laptop.process()?);
    let mut gauge = Gauge::new(process.id(), &disk, syncs);
    if plan.wake == Wake::Lid {
        gauge.reset()?;
        Memory::forget_peak(process.id())?;
        start = Instant::now();
        process.resume()?;
    }
    let deadline = start + plan.timeout;
    let (is_read, is_over) = (AtomicBool::new(false), AtomicBool::new(false));
    let (read, listed, sent, course) = thread::scope(|scope| {
        let course = scope.spawn(|| gauge.watch(start, || is_over.load(Relaxed)));
        let watch = |remote: &Remote| watch_list(remote, goals, &is_read, start, plan.timeout);
        let listed = scope.spawn(move || town.laptop.ask(watch));
        let sent = scope.spawn(|| await_own_work(town, own_work, start, plan.timeout));
        let read = town.laptop.ask(|remote| screen.read(remote, deadline));
        is_read.store(true, Relaxed);
        let (listed, sent) = (joined(listed.join()), joined(sent.join()));
        is_over.store(true, Relaxed);
        (read, listed, sent, joined(course.join()))
    });
    let on_screen = read?.map_or(plan.timeout, |read| read - start);
    let (enforced, right) = listed?;
    let mut right = Vec::from_iter(right.into_iter().zip(0..));
    right.sort_unstable();
    let (all, sent) = (right[right.len() - 1].0.max(on_screen), sent?);
    let outcome = Outcome {
        wake: plan.wake,
        screen: rank,
        timed_out: all.max(sent.unwrap_or_default()) >= plan.timeout,
        on_screen,
        enforced,
        right,
        all,
        sent,
        line_bytes: town.line_bytes()?,
        peak_bytes: memory(process.id())?.peak_bytes,
        course: course?,
        log: format!(
            "{:?}\n{}",
            (SystemTime::now() - start.elapsed()).duration_since(UNIX_EPOCH)?.as_secs_f64(),
            &town.laptop.all_words()[logged_earlier..]
        ),
    };
    Ok((start, outcome))
}

/// Watches the list of dossiers, which opens none. Returns when every removal was enforced, and when
/// each dossier had all its operations.
fn watch_list(
    remote: &Remote,
    goals: &[Goal],
    is_screen_read: &AtomicBool,
    start: Instant,
    timeout: Duration,
) -> Result<(Duration, Vec<Duration>)> {
    let (mut enforced, mut right) = (timeout, vec![timeout; goals.len()]);
    while right.contains(&timeout) && start.elapsed() < timeout {
        let (list, now) = (remote.list()?, start.elapsed());
        let mut is_enforced = true;
        for (goal, right) in goals.iter().zip(&mut right) {
            let row = list.iter().find(|it| it.id == goal.id).context("a dossier is not listed")?;
            let is_right = row.operations == goal.operations;
            *right = if is_right { now.min(*right) } else { timeout };
            is_enforced &= is_right || goal.members.is_none_or(|it| it == row.members);
        }
        enforced = if is_enforced { now.min(enforced) } else { timeout };
        thread::sleep(LIST_POLL);
        // The list of a program that counts no members interrupts its dossiers.
        while list.iter().all(|it| it.members == 0) && !is_screen_read.load(Relaxed) {
            thread::sleep(LIST_POLL);
        }
    }
    Ok((enforced, right))
}

/// When the first holder of each dossier had what the user wrote in it.
fn await_own_work(
    town: &Town,
    own_work: &[OwnWork],
    start: Instant,
    timeout: Duration,
) -> Result<Option<Duration>> {
    if town.reach == Reach::HubAlone {
        return Ok(None);
    }
    for OwnWork { rank, last, .. } in own_work {
        let (volume, patience) = (&town.volumes[*rank], timeout.saturating_sub(start.elapsed()));
        let holder = &town.colleagues[volume.holders[0]];
        holder.ask(|remote| remote.awaits(volume.id(), &[*last], patience))?;
    }
    Ok(Some(start.elapsed()))
}

impl Goal {
    fn of((volume, missed): (&Volume, &Missed)) -> Self {
        let dossier = volume.newsroom.world.dossier();
        let members = || dossier.permissions().roster.members().count() as u32;
        Self {
            id: volume.id().to_string(),
            operations: dossier.graph().end().0,
            members: missed.has_removal.then(members),
        }
    }
}

impl Screen {
    fn of(volume: &Volume, missed: &Missed) -> Self {
        let world = &volume.newsroom.world;
        let everything = world.graph().whole();
        let awaited = names(world.graph(), &everything, &missed.before);
        Self { dossier: volume.id(), awaited, text: world.text(&everything) }
    }

    /// Opens the dossier, as the editor does, and returns when its text had been read, unless that
    /// was too late. It fails if the text is wrong.
    fn read(&self, remote: &Remote, deadline: Instant) -> Result<Option<Instant>> {
        remote.focus(self.dossier)?;
        let patience = deadline.saturating_duration_since(Instant::now());
        if !remote.awaits(self.dossier, &self.awaited, patience)? {
            return Ok(None);
        }
        let (text, read) = (remote.text(self.dossier)?, Instant::now());
        ensure!(text == self.text, "the dossier on screen shows a wrong text");
        Ok(Some(read))
    }
}

/// Fails if the laptop heard anything that did not come down its line, or sooner than that allows.
/// It had heard `earlier` bytes before the `start`.
fn check_line(town: &Town, start: Instant, earlier: u64) -> Result<()> {
    let contacts = town.laptop.ask(Remote::contacts)?.peers;
    let heard = bytes_heard(town)?.saturating_sub(earlier);
    let [down, _] = town.line_bytes()?;
    let has_company = town.reach != Reach::HubAlone;
    ensure!(
        (0 < heard || !has_company) && heard <= down,
        "it heard {heard} bytes, and its line brought {down}"
    );
    let most = town.link.down_kbit.saturating_mul(start.elapsed().as_millis() as u64) / 8;
    ensure!(down <= most, "the line brought {down} bytes, where it has room for {most}");
    // A laptop that has not been restarted remembers the office.
    let is_relayed = earlier > 0 || contacts.values().all(|peer| !peer.direct);
    ensure!(town.reach == Reach::Dialled || is_relayed, "it found a way round the hub");
    Ok(())
}

fn bytes_heard(town: &Town) -> Result<u64> {
    Ok(town.laptop.ask(Remote::contacts)?.peers.values().map(|peer| peer.received_bytes).sum())
}

fn check_digest(volume: &Volume, remote: &Remote) -> Result<()> {
    let shown = remote.holdings(volume.id(), true)?.digest.context("a dossier has no digest")?;
    let expected = volume.newsroom.world.dossier().now().digest().to_string();
    ensure!(shown == expected, "{} shows {shown}, not {expected}", volume.id());
    Ok(())
}

/// Drops the files below a folder from the operating system's cache, as a night switched off does.
fn forget_cached(path: &Path) -> Result<()> {
    if path.is_dir() {
        return fs::read_dir(path)?.try_for_each(|entry| forget_cached(&entry?.path()));
    }
    let file = File::open(path)?;
    file.sync_all()?;
    Ok(fadvise(&file, 0, None, Advice::DontNeed)?)
}
