//! A counterexample, confirmed on the naive model.

use std::{collections::BTreeMap, fmt};

use anyhow::{Result, ensure};
use tideline_model::{
    graph::{Graph, Index},
    rule::decide,
    scenario::{Act, History, Label, Name, Operation, Role},
};

use crate::{circuit::Bit, line::World, question::Claim, solution::label};

/// A history that breaks a claim.
#[derive(Clone, Debug)]
pub struct Breach {
    /// Every operation.
    pub whole: History,
    /// The same history, had the attack never been signed. [`Claim::Lasting`] needs no attack.
    pub without_attack: History,
    /// The operations on which the removals were called final.
    pub known: History,
    /// The revocations that were called firm there.
    pub revocations: Vec<Label>,
}

/// What the naive model makes of a history, in the terms that an attack must not change.
#[derive(Debug, PartialEq, Eq)]
struct Effects {
    carried: Vec<Label>,
    passed: Vec<Label>,
    effective: Vec<Label>,
    members: BTreeMap<Name, Role>,
}

impl Breach {
    /// Reads the solution that was just found, and fails unless the naive model too sees a breach.
    pub(crate) fn replayed(
        claim: Claim,
        whole: World,
        without_attack: World,
        known: World,
        chosen: &[Bit],
    ) -> Result<Self> {
        let breach = Breach {
            whole: whole.solution(),
            without_attack: without_attack.solution(),
            known: known.solution(),
            revocations: whole.chosen(chosen).map(label).collect(),
        };
        let is_confirmed = match claim {
            Claim::Lasting => breach.lasts_in(&breach.known)? && !breach.lasts_in(&breach.whole)?,
            Claim::Unruly | Claim::Deletion => {
                effects(&breach.whole)? != effects(&breach.without_attack)?
            }
        };
        ensure!(
            is_confirmed,
            "the encoding is wrong, as the naive model sees no breach in\n{breach}"
        );
        Ok(breach)
    }

    /// Whether the revocations are carried in a history, and no charter beyond the known line has
    /// one of their subjects as a trustee.
    fn lasts_in(&self, history: &History) -> Result<bool> {
        let known = Graph::well_formed(&self.known)?;
        let known_line = decide(&known).line().charters().to_vec();
        let graph = Graph::well_formed(history)?;
        let line = decide(&graph).line().clone();
        let is_new = |&&x: &&Index| {
            known_line.iter().all(|&y| known.operation(y).id != graph.operation(x).id)
        };
        let new_trustees = Vec::from_iter(
            line.charters().iter().filter(is_new).flat_map(|&x| graph.trustees(x).0),
        );
        Ok(graph.all().all(|x| match graph.operation(x) {
            Operation { id, act: Act::Revoke { who, .. }, .. } if self.revocations.contains(id) => {
                line.is_carried(x) && !new_trustees.contains(&who)
            }
            _ => true,
        }))
    }

    /// The operations of the attack.
    pub fn attack(&self) -> impl Iterator<Item = &Operation> {
        let operations = self.whole.operations.iter();
        operations.filter(|it| !has(&self.without_attack, &it.id))
    }
}

/// One operation a line, marked as known, as part of the attack, or as other people's.
impl fmt::Display for Breach {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        writeln!(out, "firm   {:?}", self.revocations)?;
        for operation in &self.whole.operations {
            let part = match [&self.known, &self.without_attack].map(|it| has(it, &operation.id)) {
                [true, _] => "known ",
                [false, true] => "other ",
                [false, false] => "ATTACK",
            };
            writeln!(out, "{part} {}", serde_json::to_string(operation).map_err(|_| fmt::Error)?)?;
        }
        Ok(())
    }
}

fn has(history: &History, label: &Label) -> bool {
    history.operations.iter().any(|operation| operation.id == *label)
}

fn effects(history: &History) -> Result<Effects> {
    let graph = Graph::well_formed(history)?;
    let decision = decide(&graph);
    let labels = |holds: &dyn Fn(usize) -> bool| {
        graph.all().filter(|&x| holds(x)).map(|x| graph.operation(x).id.clone()).collect()
    };
    Ok(Effects {
        carried: labels(&|x| decision.line().is_carried(x)),
        passed: labels(&|x| decision.passed(x)),
        effective: labels(&|x| decision.takes_effect(x)),
        members: decision.outcome().members,
    })
}
