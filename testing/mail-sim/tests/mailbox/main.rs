//! Real replicas visiting a hub's real store, with no network and on a clock of their own.

mod alarms;
mod backlog;
mod crowds;
mod damaged;
mod delivery;
mod gaps;
mod hostile;
mod keeping;
mod left;
mod lost_disk;
mod overtaking;
mod removals;
mod rot;
mod secrecy;
mod shelf;
mod shelter;
mod slips;
mod spared;
mod stories;
mod strangers;
mod upgrade;

use rand::{Rng, distr::Alphanumeric};

/// After this long, slips have expired too.
const SLIP_DAYS: u32 = 401;

/// So many letters, which hardly compress.
fn noise(letters: usize) -> String {
    rand::rng().sample_iter(Alphanumeric).take(letters).map(char::from).collect()
}
mod word;
