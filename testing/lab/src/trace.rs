//! `tideline-lab trace`: the text that the engine shows after a recorded editing session.

use std::path::PathBuf;

use anyhow::{Context, Result};
use serde_json::json;
use sha2::{Digest, Sha256};
use tideline_core_tests::trace::Trace;

use crate::output::print_line;

/// What to replay.
#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// A sequential or concurrent editing trace: JSON, compressed with gzip or not.
    file: PathBuf,
}

/// Prints the hash and length of the final text.
pub fn run(arguments: &Arguments) -> Result<()> {
    let file = arguments.file.display();
    let trace = Trace::read(&arguments.file).with_context(|| format!("cannot read {file}"))?;
    let text = trace.replay().with_context(|| format!("cannot replay {file}"))?;
    print_line(&json!({"sha256": hex::encode(Sha256::digest(&text)), "bytes": text.len()}))
}
