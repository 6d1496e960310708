//! `tideline-lab histories`: random histories, with some malformed operations, in the scenario form, for `judge`.

use anyhow::Result;
use tideline_model::random;

use crate::output::print_line;

/// Which histories to make.
#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// How many histories. Their seeds count up from zero.
    #[arg(long, default_value_t = 100)]
    count: u64,
    /// About how many operations in each.
    #[arg(long, default_value_t = 20)]
    length: usize,
}

/// Prints one history a line.
pub fn run(arguments: &Arguments) -> Result<()> {
    (0..arguments.count)
        .try_for_each(|seed| print_line(&random::history_with_malformed(seed, arguments.length)))
}
