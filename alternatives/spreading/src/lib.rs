//! Ways of spreading an edit among a dossier's partners, compared on a simulated network.
//!
//! This is a model of the messages, and not the real protocol: it has delays, and peers that
//! withhold, but no losses, queues or work. `journal/spreading.md` has the results, and how they
//! compare with real peers'. `cargo run --release -p spreading` prints them again.

mod network;
mod spread;

pub use network::{Network, Setting};
use rand::{SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use spread::Spreader;
pub use spread::Way;

/// A tree needs this many edits to take shape, so they are not measured.
const WARM_UP: usize = 10;
/// How many are measured on each network.
const EDITS: usize = 10;

/// What a way costs, and how fast it is.
#[derive(Clone, Copy, Debug)]
pub struct Summary {
    /// The median of the milliseconds until every honest peer has an edit, if they ever do.
    pub median_ms: Option<u32>,
    /// The 99th percentile likewise.
    pub p99_ms: Option<u32>,
    /// The share of edits that some honest peer never gets, until it changes partners.
    pub stranded: f64,
    /// How many times an honest peer receives an edit.
    pub copies: f64,
    /// How many messages of any kind it receives for each.
    pub messages: f64,
}

/// Spreads edits by random authors over so many random networks, which are the same for every way.
pub fn measure(way: Way, setting: Setting, networks: u64) -> Summary {
    let mut times = Vec::new();
    let mut copies = 0;
    let mut messages = 0;
    let mut receivers = 0;
    for seed in 0..networks {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let network = Network::draw(setting, random);
        let honest = network.honest();
        let mut spreader = Spreader::new(way, &network);
        // Withholders behave until they have their places in the tree.
        for edit in 0..WARM_UP + EDITS {
            let Some(&author) = honest.choose(random) else { break };
            let outcome = spreader.spread(author, edit >= WARM_UP);
            if edit >= WARM_UP {
                times.push(outcome.reached_all_ms);
                copies += outcome.copies;
                messages += outcome.messages;
                receivers += honest.len() - 1;
            }
        }
    }
    times.sort_by_key(|time| time.unwrap_or(u32::MAX));
    let percentile = |percent: usize| times.get(times.len() * percent / 100).copied().flatten();
    Summary {
        median_ms: percentile(50),
        p99_ms: percentile(99),
        stranded: times.iter().filter(|time| time.is_none()).count() as f64 / times.len() as f64,
        copies: copies as f64 / receivers as f64,
        messages: messages as f64 / receivers as f64,
    }
}
