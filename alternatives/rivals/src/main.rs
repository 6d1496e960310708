//! Automerge, yrs, Loro and diamond-types beside Tideline, on the same edits.
//! `journal/rivals.md` reads the results.

mod contest;
mod opening;
mod rival;
mod script;
mod with_automerge;
mod with_diamond_types;
mod with_loro;
mod with_yrs;

use clap::Parser;

#[derive(Debug, Parser)]
enum Command {
    /// Measures all five on one history
    Compare(testbed::Size),
    /// Measures all five on a recorded editing session
    Trace { path: std::path::PathBuf },
    #[command(hide = true)]
    Open(opening::Arguments),
}

fn main() -> anyhow::Result<()> {
    match Command::parse() {
        Command::Compare(size) => contest::run(&size),
        Command::Trace { path } => contest::run_trace(&path),
        Command::Open(arguments) => opening::run(&arguments),
    }
}
