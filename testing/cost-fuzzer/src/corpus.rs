//! The programs in `corpus.jsonl`, each of which once made some stage cost too much or is a shape
//! that is expected of attackers.

use anyhow::{Context, Result};
use serde::Deserialize;

use crate::Program;

/// One line of the corpus.
#[derive(Deserialize)]
pub struct Entry {
    /// What it does.
    pub name: String,
    /// The program.
    #[serde(flatten)]
    pub program: Program,
}

/// All of them.
pub fn entries() -> Result<Vec<Entry>> {
    let parse = |line| serde_json::from_str(line).with_context(|| format!("in the corpus: {line}"));
    include_str!("../corpus.jsonl").lines().map(parse).collect()
}
