//! The timed part of a catch-up: from dialling until both laptops have stored and decided it all.

use std::{
    sync::mpsc::{self, Receiver, RecvTimeoutError},
    thread,
    time::{Duration, Instant},
};

use anyhow::Result;
use serde_json::json;
use tideline_core::{OpId, graph::Name};
use tideline_harness::remote::{Holdings, Remote};

use super::laptops::{HERE, Laptops, THERE, on_both};
use crate::{
    bench::measure::joined,
    world::{DOCUMENT, Prose},
};

/// One catch-up.
pub struct Race {
    pub dossier: OpId,
    /// The names of the last operations that each side lacks.
    pub awaited: [Vec<Name>; 2],
    pub timeout: Duration,
    /// The time between keystrokes on each laptop, if its user types meanwhile.
    pub typing: Option<Duration>,
}

/// How it went.
pub struct Finish {
    pub at: Instant,
    /// What each laptop held and showed when it was asked, straight after the clock had stopped.
    pub holdings: [Holdings; 2],
    /// From when each keystroke was due until it was durable.
    pub keystrokes: Vec<Duration>,
}

impl Race {
    /// Dials, and waits. If time runs out, the pair is killed and there is no finish.
    pub fn run(&self, pair: &mut Laptops) -> Result<Option<Finish>> {
        let remotes = pair.remotes()?;
        thread::scope(|scope| {
            let syncing = scope.spawn(|| remotes[HERE].sync(self.dossier, &remotes[THERE]));
            let (stops, typists): (Vec<_>, Vec<_>) = remotes
                .iter()
                .map(|remote| {
                    let (stop, stopped) = mpsc::channel::<()>();
                    (stop, scope.spawn(move || self.type_until(remote, &stopped)))
                })
                .unzip();
            let held = on_both(|side| {
                remotes[side].awaits(self.dossier, &self.awaited[side], self.timeout)
            });
            let at = Instant::now();
            drop(stops);
            if !matches!(held, Ok([true, true])) {
                eprintln!("no finish: {} / {}", pair.last_words(HERE), pair.last_words(THERE));
                pair.kill();
                joined(syncing.join())
                    .unwrap_or_else(|error| eprintln!("the sync said: {error:#}"));
                return held.map(|_| None);
            }
            let holdings = on_both(|side| remotes[side].holdings(self.dossier, true))?;
            let keystrokes = typists.into_iter().map(|typist| joined(typist.join()));
            let keystrokes = keystrokes.collect::<Result<Vec<_>>>()?.concat();
            joined(syncing.join())?;
            Ok(Some(Finish { at, holdings, keystrokes }))
        })
    }

    /// A typist does not wait for the peer, so a stall counts against each keystroke that it delays.
    fn type_until(&self, remote: &Remote, stopped: &Receiver<()>) -> Result<Vec<Duration>> {
        let Some(interval) = self.typing else { return Ok(Vec::new()) };
        let mut prose = Prose::new(0);
        let mut due = Instant::now() + interval.mul_f64(rand::random());
        let mut waits = Vec::new();
        let mut stopped_at = None;
        loop {
            let pause = due.saturating_duration_since(Instant::now());
            if stopped.recv_timeout(pause) == Err(RecvTimeoutError::Disconnected)
                && due > *stopped_at.get_or_insert_with(Instant::now)
            {
                return Ok(waits);
            }
            let edit = json!({"document": DOCUMENT, "at": waits.len(), "insert": prose.take(1)});
            remote.sign(self.dossier, "edit", &edit)?;
            waits.push(due.elapsed());
            due += interval;
        }
    }
}
