//! How long saves take, by the clock, while every view of a history is being asked for.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use serde::Serialize;

use crate::{
    Program,
    client::{Client, stocked_peer},
    history::{History, Person},
    routes::{self, Kind},
};

/// A fast typist's.
const KEYSTROKE_PAUSE: Duration = Duration::from_millis(20);
/// As many as the program has.
const RUNTIME_THREADS: usize = 2;

/// The outcome.
#[derive(Serialize)]
pub struct SaveTimes {
    size: u64,
    operations: u32,
    saves: usize,
    p50_ms: f64,
    p99_ms: f64,
    max_ms: f64,
    /// The views that took longest, in milliseconds.
    slowest_views: Vec<(String, u128)>,
}

impl SaveTimes {
    /// Saves keystrokes while two clients go through all the views, again and again.
    pub fn measure(program: &Program, scale: usize, duration: Duration) -> Result<Self> {
        let history = History::of(program, scale)?.context("the program is too large")?;
        let mut runtime = tokio::runtime::Builder::new_multi_thread();
        let runtime = runtime.worker_threads(RUNTIME_THREADS).enable_all().build()?;
        let homes = tempfile::tempdir()?;
        runtime.block_on(async {
            let id = history.dossier.id();
            let peer = stocked_peer(Person::Victim, homes.path(), id, &history.packs).await?;
            let times = Self::under_views(&Client::of(&peer), &history, duration).await;
            peer.shut_down().await;
            times
        })
    }

    async fn under_views(client: &Client, history: &History, duration: Duration) -> Result<Self> {
        let deadline = Instant::now() + duration;
        let mut views = routes::requests(history)?;
        let save = views.iter().position(|request| request.name == "POST /edit");
        let save = views.remove(save.context("no route saves an edit")?);
        views.retain(|it| !matches!(it.kind, Kind::Post(_)) || it.name == "POST /preview");
        for view in &mut views {
            // Later messages would name a version that the saves have made stale.
            if let Kind::Socket(turns) = &mut view.kind {
                turns.truncate(1);
            }
        }
        let viewers = [views.clone(), views.into_iter().rev().collect()]
            .map(|views| tokio::spawn(view_until(client.clone(), views, deadline)));

        let mut times = Vec::new();
        while !viewers.iter().all(|viewer| viewer.is_finished()) {
            let started = Instant::now();
            client.ask(&save).await?;
            times.push(started.elapsed());
            tokio::time::sleep(KEYSTROKE_PAUSE).await;
        }
        let [first, second] = viewers;
        second.await??;
        let mut slowest_views = first.await??;
        slowest_views.sort_unstable_by_key(|&(_, ms)| std::cmp::Reverse(ms));
        slowest_views.truncate(5);
        times.sort_unstable();
        let ms = |percent: usize| times[(times.len() - 1) * percent / 100].as_secs_f64() * 1e3;
        Ok(Self {
            size: history.size(),
            operations: history.dossier.graph().end().0,
            saves: times.len(),
            p50_ms: ms(50),
            p99_ms: ms(99),
            max_ms: ms(100),
            slowest_views,
        })
    }
}

/// Asks for every view at least once. Returns how long each took in the last round.
async fn view_until(
    client: Client,
    views: Vec<routes::Request>,
    deadline: Instant,
) -> Result<Vec<(String, u128)>> {
    loop {
        let mut times = Vec::new();
        for view in &views {
            let started = Instant::now();
            client.ask(view).await?;
            times.push((view.name.clone(), started.elapsed().as_millis()));
        }
        if Instant::now() >= deadline {
            return Ok(times);
        }
    }
}
