//! Asks the solver for a history in which an attack changes something.

use anyhow::{Result, ensure};

use crate::{
    breach::Breach,
    circuit::{Bit, Circuit},
    history::{Size, UnknownHistory},
    hypothesis::{self, Exception, HonestSequel, Others},
    lemmas,
    line::World,
    order::CharterOrder,
    removal::Finality,
    sweeps::Decision,
};

/// Which histories to search, and under which rule.
#[derive(Clone, Copy, Debug)]
pub struct Question {
    /// How large the histories are.
    pub size: Size,
    /// How the others behave.
    pub others: Others,
    /// When a removal is called final.
    pub finality: Finality,
    /// An exception that is not to be made, to see that it is needed.
    pub unexcused: Option<Exception>,
}

impl Question {
    /// Asks whether the rule keeps its guarantee, with all the exceptions.
    pub fn new(size: Size, others: Others) -> Self {
        Question { size, others, finality: Finality::Version2, unexcused: None }
    }

    /// Finds a breach, or returns `None` if no history of this size has one.
    ///
    /// # Errors
    /// If no history of this size has an attack at all, which would make the answer empty, or if
    /// what the solver finds cannot be confirmed on the naive model.
    pub fn answer(self) -> Result<Option<Breach>> {
        let circuit = &Circuit::new();
        let history = &UnknownHistory::new(circuit, self.size);
        if self.finality == Finality::Version1 {
            history.operations.iter().for_each(|operation| circuit.require(!operation.is_charter));
        }
        let order = &CharterOrder::new(circuit, history);
        let is_nudge_sought = self.unexcused == Some(Exception::CharterNudge);
        let unnudged = is_nudge_sought.then(|| CharterOrder::new(circuit, history));

        let everything = history.everything(circuit);
        let [innocent, known] = [(); 2].map(|()| history.some_operations(circuit));
        let whole = World { circuit, history, order, present: &everything };
        let rest = World { present: &innocent, order: unnudged.as_ref().unwrap_or(order), ..whole };
        let known = match self.others {
            Others::Unruly => rest,
            Others::Honest => World { present: &known, ..whole },
        };
        let have_real_orders =
            || circuit.all([whole, rest].map(|it| it.order.is_real(circuit, history, it.present)));
        if is_nudge_sought {
            circuit.require(have_real_orders());
        }
        if !self.has_breach(&Decision::of(known), &Decision::of(rest), &Decision::of(whole))? {
            return Ok(None);
        }
        ensure!(
            circuit.is_possible(&[have_real_orders()]),
            "there is a breach, but it takes more operations to put its seats and charters in order"
        );
        Breach::replayed(whole, rest, known).map(Some)
    }

    /// Requires the hypothesis and a breach of the conclusion, and says whether both can be had.
    fn has_breach(
        self,
        known: &Decision,
        without_attack: &Decision,
        with_attack: &Decision,
    ) -> Result<bool> {
        let World { circuit, present: innocent, .. } = without_attack.world;
        hypothesis::require_unendorsed(without_attack.world);
        match self.others {
            Others::Unruly => {
                hypothesis::require_powerless_throughout(without_attack, self.finality)
            }
            Others::Honest => HonestSequel::new(known, without_attack, self.finality)
                .rule_out_exceptions(self.unexcused),
        }
        let has_attack = !circuit.all(innocent.iter().copied());
        ensure!(circuit.is_possible(&[has_attack]), "no history of this size has an attack");

        lemmas::prove(known, without_attack, with_attack, self.others);
        circuit.require(!agree(circuit, &outcome(with_attack), &outcome(without_attack)));
        Ok(circuit.is_possible(&[]))
    }
}

/// All that an attack must not change: the line, what is carried, what passes, stands and counts,
/// and the members' roles. The attack's own operations are included, as they do none of these
/// things in the history that lacks them.
fn outcome(decision: &Decision) -> Vec<Bit> {
    let line = &decision.line;
    let verdicts = [&line.is_on_line, &line.is_carried, decision.passed(), &decision.takes_effect];
    [verdicts.concat(), decision.roles().concat()].concat()
}

fn agree(circuit: &Circuit, one: &[Bit], other: &[Bit]) -> Bit {
    circuit.all(one.iter().zip(other).map(|(&one, &other)| circuit.equal(one, other)))
}
