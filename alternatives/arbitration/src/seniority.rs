//! Seniority alone: Tideline's two sweeps, with no trustees and no endorsements.
//!
//! This is the strongest form of the idea that we know. A revocation needs to outrank a seat to
//! silence it, so a junior cannot come back by removing a bystander as well.

use std::collections::BTreeSet;

use tideline_model::{
    graph::{Graph, Malformed},
    rule,
    scenario::{Act, History, Outcome},
};

pub(crate) fn judge(history: &History) -> Result<Outcome, Malformed> {
    // An endorsement keeps its place in the graph, as an edit whose verdict nobody asks for.
    let mut voteless = history.clone();
    let mut endorsements = BTreeSet::new();
    for operation in &mut voteless.operations {
        if let Act::Endorse { motion } = &operation.act {
            operation.after.push(motion.clone());
            operation.act = Act::Edit;
            endorsements.insert(operation.id.clone());
        }
    }
    let mut outcome = rule::decide(&Graph::new(&voteless)?).outcome();
    outcome.excluded.retain(|label| !endorsements.contains(label));
    Ok(outcome)
}
