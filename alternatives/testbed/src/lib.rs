//! What the comparisons share: the [differences](Case) that they are measured on, and Tideline's own
//! [catch-up](catch_up), with both replicas in one process and no network.

mod case;
mod conversation;
mod laptop;
mod measure;

pub use case::{Case, Shape};
pub use conversation::{Handshake, Talk, catch_up};
pub use laptop::{Laptop, Shelf, load, read_snapshot, text_of, write_log, write_snapshot};
pub use measure::{Opened, output_of, worked};
use tideline_lab::bench::History;

/// How large a comparison is.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Size {
    /// What both sides hold.
    #[command(flatten)]
    pub history: History,
    /// How many operations only one side holds
    #[arg(long, default_value_t = 20_000)]
    pub difference: usize,
}

impl Size {
    /// Small enough for a test.
    pub fn small(seed: u64) -> Self {
        Self {
            history: History { seed, history: 6000, authors: 30, run: 20, prose: None },
            difference: 1200,
        }
    }
}
