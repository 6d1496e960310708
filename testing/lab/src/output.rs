//! Results, as JSON lines on standard output.

use std::io::Write;

use anyhow::{Context, Result};
use serde::Serialize;

/// Prints one result on a line of its own.
pub fn print_line(result: &impl Serialize) -> Result<()> {
    let line = serde_json::to_string(result)?;
    writeln!(std::io::stdout().lock(), "{line}").context("cannot write to standard output")
}
