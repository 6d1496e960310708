//! A counterexample, confirmed on the naive model.

use std::{collections::BTreeMap, fmt};

use anyhow::{Result, ensure};
use tideline_model::{
    graph::Graph,
    rule::decide,
    scenario::{History, Label, Name, Operation, Role},
};

use crate::line::World;

/// A history in which an attack changes something.
#[derive(Clone, Debug)]
pub struct Breach {
    /// Every operation.
    pub with_attack: History,
    /// The same history, had the attack never been signed.
    pub without_attack: History,
    /// The operations on which the attackers were called powerless.
    pub known: History,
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
    /// Reads the solution that was just found, and fails unless the naive model too sees a change.
    pub(crate) fn replayed(
        with_attack: World,
        without_attack: World,
        known: World,
    ) -> Result<Self> {
        let breach = Breach {
            with_attack: with_attack.solution(),
            without_attack: without_attack.solution(),
            known: known.solution(),
        };
        ensure!(
            effects(&breach.with_attack)? != effects(&breach.without_attack)?,
            "the encoding is wrong, as the naive model sees no change in\n{breach}"
        );
        Ok(breach)
    }

    /// The operations of the attack.
    pub fn attack(&self) -> impl Iterator<Item = &Operation> {
        let operations = self.with_attack.operations.iter();
        operations.filter(|it| !has(&self.without_attack, &it.id))
    }
}

/// One operation a line, marked as known, as part of the attack, or as other people's.
impl fmt::Display for Breach {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        for operation in &self.with_attack.operations {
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
