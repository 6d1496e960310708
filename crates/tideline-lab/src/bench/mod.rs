//! Benchmarks. Each makes its own history, checks its result, and prints its headline figure last.

mod engine;
mod measure;
mod newsroom;
mod report;

use anyhow::Result;
pub use measure::{megabytes, memory, milliseconds, timed};
pub use newsroom::{History, Newsroom};
pub use report::Fields;

/// Which benchmark to run.
#[derive(Debug, clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    benchmark: Benchmark,
}

#[derive(Debug, clap::Subcommand)]
enum Benchmark {
    /// The core takes in a whole history from another peer: time and peak memory
    Apply(History),
    /// The core takes in a whole history from its own disk
    Load(History),
    /// The core decides one revocation that excludes days of work, of four kinds
    Revocation(engine::revocation::Arguments),
    /// The core decides thousands of revocations and re-grants
    Churn(engine::churn::Arguments),
    /// The core takes in hostile shapes of text, at two sizes
    Shapes(engine::shapes::Arguments),
    #[command(hide = true)]
    Replay(engine::apply::Replay),
}

/// Runs the benchmark.
pub fn run(arguments: &Arguments) -> Result<()> {
    match &arguments.benchmark {
        Benchmark::Apply(history) => engine::apply::run(history, false),
        Benchmark::Load(history) => engine::apply::run(history, true),
        Benchmark::Revocation(arguments) => engine::revocation::run(arguments),
        Benchmark::Churn(arguments) => engine::churn::run(arguments),
        Benchmark::Shapes(arguments) => engine::shapes::run(arguments),
        Benchmark::Replay(arguments) => engine::apply::replay(arguments),
    }
}
