//! Runs real peers and their users, and writes the [record](crate::record).
//!
//! [`storm`] does everything on one machine. For several machines, [`Cast::prepare`] makes the
//! homes, each machine runs [`alone`], and the faults come from outside.

pub mod alone;
mod api;
mod attacks;
mod ballast;
mod calm;
mod cast;
mod charters;
mod drill;
mod errands;
mod exhibits;
mod hub;
mod journal;
mod laptop;
mod links;
mod misfortune;
mod reader;
mod shifts;
pub mod storm;
pub mod theft;
mod typist;
mod views;

use std::{
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result};
pub use cast::Cast;

/// Plays one kind of run from a seed in a directory, and writes its record.
pub type Recorder = fn(storm::Settings, u64, &Path, &Path) -> Result<()>;

/// How long peers are watched after healing: half as long again as they are allowed.
const WATCH: Duration = Duration::from_secs(15);

/// A program that is built into the same directory as this one, or the one above it for a test.
fn program(name: &str) -> Result<PathBuf> {
    let audit = std::env::current_exe()?;
    let mut places = audit.ancestors().skip(1).take(2).map(|directory| directory.join(name));
    places.find(|place| place.is_file()).with_context(|| format!("`{name}` has not been built"))
}
