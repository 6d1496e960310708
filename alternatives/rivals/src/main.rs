//! Automerge, yrs and Loro beside Tideline, on the same edits. `journal/rivals.md` reads the results.

mod contest;
mod opening;
mod rival;
mod script;
mod with_automerge;
mod with_loro;
mod with_yrs;

use clap::Parser;

#[derive(Debug, Parser)]
enum Command {
    /// Measures all four on one history
    Compare(testbed::Size),
    /// Measures all four on a recorded editing session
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
