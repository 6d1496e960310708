//! How one promise fared.

use serde::Serialize;

const EXAMPLES: usize = 5;

/// One promise, how many things were checked against it, and which broke it.
#[derive(Serialize)]
pub struct Verdict {
    promise: &'static str,
    checked: usize,
    pub breaches: usize,
    examples: Vec<String>,
}

/// The verdict on a promise, given a description of each breach.
pub fn verdict(
    promise: &'static str,
    checked: usize,
    found: impl Iterator<Item = String>,
) -> Verdict {
    let mut examples = Vec::from_iter(found);
    let breaches = examples.len();
    examples.truncate(EXAMPLES);
    Verdict { promise, checked, breaches, examples }
}
