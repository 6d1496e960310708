//! One laptop of a run on several machines, whose faults come from outside. After each crash or
//! power cut it is started again with the same arguments.

use std::{path::PathBuf, thread};

use anyhow::{Result, ensure};

use super::{
    Cast, WATCH,
    journal::{Journal, now},
    laptop::Laptop,
    storm::join,
    typist::Habits,
};
use crate::record::{self, Event, Request};

/// Which laptop, and for how long.
#[derive(Debug, clap::Args)]
pub struct Settings {
    /// A copy of what `prepare` made, on the disk that is to be tested
    directory: PathBuf,
    /// Whose laptop this is, counting from 0
    index: usize,
    /// Where to record, on a disk that keeps its power
    #[arg(long)]
    record: PathBuf,
    /// When the outcast is removed, in Unix seconds
    #[arg(long)]
    purge_at: u64,
    /// When the last fault is over and typing stops, in Unix seconds
    #[arg(long)]
    heal_at: u64,
    /// Edits attempted each minute, by everyone together
    #[arg(long, default_value_t = 4000)]
    per_minute: u32,
}

/// Works until the time of healing, and then watches.
pub fn run(settings: &Settings) -> Result<()> {
    let (cast, index) = (Cast::load(&settings.directory)?, settings.index);
    ensure!(index < cast.people.len(), "there are only {} people", cast.people.len());
    let journal = Journal::open(&settings.record)?;
    let laptop = Laptop::new(&cast, index, Cast::home(&settings.directory, index), &journal);

    // It is first read where nobody can reach it, and give back whatever it has lost.
    laptop.start(laptop.up("127.0.0.1:0")?.arg("--manual"))?;
    laptop.read()?;
    laptop.kill()?;
    laptop.start(&mut laptop.up(&laptop.person().address.to_string())?)?;

    let earlier = record::load(&[&settings.record])?;
    let typed = earlier.iter().filter(|it| matches!(it.event, Event::Asked(Request::Insert(..))));
    let habits = Habits {
        edits_per_second: f64::from(settings.per_minute) / 60.0 / cast.people.len() as f64,
        typed: typed.count() as u32,
        purge_at: settings.purge_at * 1_000_000,
        stop_at: settings.heal_at * 1_000_000,
    };
    let end = habits.stop_at + WATCH.as_micros() as u64;
    thread::scope(|scope| {
        let reader = scope.spawn(|| laptop.read_while(|| now() < end, rand::rng()));
        laptop.work(habits, rand::rng())?;
        laptop.note(Event::Healed)?;
        join(vec![reader])
    })?;
    laptop.kill()
}
