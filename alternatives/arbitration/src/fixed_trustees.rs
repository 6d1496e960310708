//! Version 1 of Tideline's rule: the trustees of the `create` serve for ever, and votes never lapse.
//!
//! Its sweeps were those of version 2. It had no charters, and it called a trustee's removal final
//! once a quorum had carried it, although that trustee could still complete any motion.

use tideline_model::{
    graph::{Graph, Malformed},
    rule::decide,
    scenario::{Act, History, Outcome, Removal},
};

use crate::ignoring::judge_ignoring;

pub(crate) fn judge(history: &History) -> Result<Outcome, Malformed> {
    judge_ignoring(history, |act| matches!(act, Act::Charter(_)), outcome)
}

fn outcome(graph: &Graph) -> Outcome {
    let decision = decide(graph);
    let mut outcome = decision.outcome();
    let founding = graph.founding();
    let outsiders = founding.trustees.iter().filter(|&name| !outcome.members.contains_key(name));
    let outsiders = Vec::from_iter(outsiders);
    let is_voted_out = |trustee: &str| {
        let seats = graph.seats().into_iter();
        seats
            .filter(|seat| seat.holder == trustee && decision.passed(seat.grant))
            .all(|seat| graph.all().any(|x| graph.closes(x, seat) && decision.line().is_carried(x)))
    };
    for &trustee in &outsiders {
        if outsiders.len() < founding.quorum && is_voted_out(trustee) {
            outcome.removed.insert(trustee.clone(), Removal::Final);
        }
    }
    outcome
}
