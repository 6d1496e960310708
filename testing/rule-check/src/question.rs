//! Asks the solver for a history that breaks one of the rule's claims.

use anyhow::{Result, ensure};

use crate::{
    assumption::Assumption,
    attack,
    breach::Breach,
    circuit::{Bit, Circuit},
    history::{Operations, Size, UnknownHistory},
    lemmas,
    line::World,
    order::CharterOrder,
    removal::{Finality, Firmness},
    sequel::Sequel,
    sweeps::Decision,
    voting,
};

/// One of the three claims that make up the guarantee.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Claim {
    /// Deleting what the powerless sign changes nothing, whatever the others sign, provided that
    /// what the others sign leaves the removal final.
    Unruly,
    /// Once a peer has called a revocation firm and its removal final, it stays carried, and its
    /// subject becomes no trustee.
    Lasting,
    /// From then on, deleting what its subject signs changes nothing.
    Deletion,
}

/// Which histories to search, and under which rule.
#[derive(Clone, Copy, Debug)]
pub struct Question {
    /// What is to be broken.
    pub claim: Claim,
    /// How large the histories are.
    pub size: Size,
    /// When a removal is called final.
    pub finality: Finality,
    /// An assumption that is not to be made, to see that it is needed.
    pub left_out: Option<Assumption>,
}

impl Question {
    /// Asks whether the rule keeps a claim, with all its assumptions.
    pub fn new(claim: Claim, size: Size) -> Self {
        Question { claim, size, finality: Finality::Version3, left_out: None }
    }

    /// Finds a breach, or returns `None` if no history of this size has one.
    ///
    /// # Errors
    /// If the claim speaks of no history of this size, which would make the answer empty, or if
    /// what the solver finds cannot be confirmed on the naive model.
    pub fn answer(self) -> Result<Option<Breach>> {
        let circuit = &Circuit::new();
        let history = &UnknownHistory::new(circuit, self.size);
        if self.finality == Finality::Version1 {
            history.operations.iter().for_each(|operation| circuit.require(!operation.is_charter));
        }
        let order = &CharterOrder::new(circuit, history);
        let everything = history.everything(circuit);
        let [innocent, known] = [(); 2].map(|()| history.some_operations(circuit));
        let whole = World { circuit, history, order, present: &everything };
        let [rest, known] = [&innocent, &known].map(|present| World { present, ..whole });
        let (rest, known) = match self.claim {
            Claim::Unruly => (rest, rest),
            Claim::Lasting => (whole, known),
            Claim::Deletion => (rest, known),
        };
        let decisions = [known, rest, whole].map(Decision::of);
        let chosen = match self.claim {
            Claim::Unruly => self.deny_unruly(&decisions[1], &decisions[2])?,
            Claim::Lasting => self.deny_lasting(&decisions[0], &decisions[2])?,
            Claim::Deletion => self.deny_deletion(&decisions[0], &decisions[1], &decisions[2])?,
        };
        if !circuit.is_possible(&[]) {
            return Ok(None);
        }
        let are_real = [whole, rest].map(|it| order.is_real(circuit, history, it.present));
        ensure!(
            circuit.is_possible(&are_real),
            "there is a breach, but it takes more operations to put its seats and charters in order"
        );
        Breach::replayed(self.claim, whole, rest, known, &chosen).map(Some)
    }

    /// Requires a breach of [`Claim::Unruly`], which chooses no revocations.
    fn deny_unruly(self, rest: &Decision, whole: &Decision) -> Result<Operations> {
        attack::require_unendorsed(rest.world);
        attack::require_powerless_throughout(rest, self.finality);
        let is_settled = Firmness::of(rest, Finality::Version3).is_settled;
        require_a_change(&is_settled, rest, whole)?;
        Ok(Vec::new())
    }

    /// Requires a breach of [`Claim::Lasting`], and returns which revocation is chosen.
    fn deny_lasting(self, known: &Decision, whole: &Decision) -> Result<Operations> {
        let World { circuit, history, .. } = whole.world;
        let chosen = circuit.choice(history.operations.len(), circuit.constant(true));
        let sequel = Sequel::new(known, whole, chosen, self.finality, self.left_out);
        lemmas::prove_that_the_line_stays(&sequel, whole.world);
        voting::require_honest_votes(&sequel);
        let has_new_charter = circuit.any(history.all().map(|x| sequel.is_new_on_line(x)));
        ensure!(circuit.is_possible(&[has_new_charter]), "no history of this size has a sequel");
        lemmas::prove_that_removals_last(&sequel, whole.world);

        let is_undone = !circuit.overlap(&sequel.chosen, &whole.line.is_carried);
        circuit
            .require_any(history.after_create().map(|x| sequel.reinstates(x)).chain([is_undone]));
        Ok(sequel.chosen)
    }

    /// Requires a breach of [`Claim::Deletion`], and returns which revocations are chosen.
    fn deny_deletion(
        self,
        known: &Decision,
        rest: &Decision,
        whole: &Decision,
    ) -> Result<Operations> {
        let World { circuit, history, .. } = whole.world;
        let chosen = circuit.free_bits(history.operations.len());
        let sequel = Sequel::new(known, rest, chosen, self.finality, self.left_out);
        attack::require_unendorsed(rest.world);
        attack::require_signed_by_the_removed(&sequel);
        lemmas::prove_that_the_line_stays(&sequel, whole.world);
        voting::require_honest_votes(&sequel);
        sequel.rule_out_fresh_appointments();
        lemmas::prove_that_removals_last(&sequel, whole.world);
        require_a_change(&sequel.firmness.is_settled, rest, whole)?;
        Ok(sequel.chosen)
    }
}

/// Requires that the attack changes the outcome.
fn require_a_change(is_settled: &[Bit], rest: &Decision, whole: &Decision) -> Result<()> {
    let World { circuit, present: innocent, .. } = rest.world;
    let has_attack = !circuit.all(innocent.iter().copied());
    ensure!(circuit.is_possible(&[has_attack]), "no history of this size has an attack");
    lemmas::prove_that_the_attack_changes_nothing(is_settled, rest, whole);
    let verdicts = outcome(whole).into_iter().zip(outcome(rest));
    circuit.require_any(verdicts.map(|(with, without)| !circuit.equal(with, without)));
    Ok(())
}

/// All that an attack must not change: the line, what is carried, what passes, stands and counts,
/// and the members' roles. The attack's own operations are included, as they do none of these
/// things in the history that lacks them.
fn outcome(decision: &Decision) -> Vec<Bit> {
    let line = &decision.line;
    let verdicts = [&line.is_on_line, &line.is_carried, decision.passed(), &decision.takes_effect];
    [verdicts.concat(), decision.roles().concat()].concat()
}
