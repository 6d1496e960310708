//! Reads a history as a rule does that lacks some kinds of operation.

use std::collections::BTreeSet;

use tideline_model::{
    graph::{Graph, Malformed},
    scenario::{Act, History, Outcome},
};

/// Judges a history in which the operations of an `unknown` kind, and the endorsements of those,
/// keep their place in the graph as edits whose verdict nobody asks for.
pub(crate) fn judge_ignoring(
    history: &History,
    unknown: impl Fn(&Act) -> bool,
    judge: impl Fn(&Graph) -> Outcome,
) -> Result<Outcome, Malformed> {
    let mut history = history.clone();
    let mut ignored = BTreeSet::new();
    for operation in &mut history.operations {
        let act = &operation.act;
        if unknown(act) || matches!(act, Act::Endorse { motion } if ignored.contains(motion)) {
            operation.after = operation.links().cloned().collect();
            operation.act = Act::Edit;
            ignored.insert(operation.id.clone());
        }
    }
    let mut outcome = judge(&Graph::new(&history)?);
    outcome.excluded.retain(|label| !ignored.contains(label));
    Ok(outcome)
}
