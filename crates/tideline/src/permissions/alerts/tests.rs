//! After random disputes among five trustees, the steps that are offered come to an end.

use anyhow::{Context, Result, bail, ensure};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::json;

use super::*;
use crate::permissions::board::Board;

const TRUSTEES: usize = 5;
/// More steps than anyone is asked to take without hearing from a colleague.
const MOST_STEPS: usize = 8;
/// More turns of all five than any dispute takes.
const MOST_ROUNDS: usize = 12;

/// A step, and what it would do now. One command can have other work to do once it has been run.
struct Offer {
    step: Intention,
    purpose: String,
}

impl Board {
    fn after_disputes(dice: &mut impl Rng) -> Result<Self> {
        let mut board = Self::of(TRUSTEES, TRUSTEES)?;
        for _ in 0..dice.random_range(2..7) {
            let [by, subject, hearer] = [(); 3].map(|()| dice.random_range(0..TRUSTEES));
            let who = board.signers[subject].key().to_string();
            let acts = [
                json!({ "revoke": { "who": who } }),
                json!({ "vote_out": { "who": who } }),
                json!({ "grant": { "who": who, "role": "editor" } }),
            ];
            let act = acts[dice.random_range(0..5) / 2].clone();
            // The engine refuses some of these.
            board.take(by, &serde_json::from_value(act)?).ok();
            if dice.random_bool(0.3) {
                board.tell(by, hearer)?;
            }
        }
        Ok(board)
    }

    fn offers(&self, to: usize) -> Result<Vec<Offer>> {
        let (copy, signer) = (&self.copies[to], &self.signers[to]);
        let mut offers = Vec::new();
        for alert in (Alerts { view: &copy.now(), me: signer.key() }).of_permissions() {
            let Some(step) = alert.remedy else { continue };
            let plan = self.plan(to, &step).with_context(|| format!("{step:?} is refused"))?;
            let motions =
                Vec::from_iter(plan.backed().filter(|&it| plan.entries().all(|new| new != it)));
            let purpose = format!("{:?} of {:?}, for {motions:?}", alert.concern, plan.subjects());
            offers.push(Offer { step, purpose });
        }
        Ok(offers)
    }

    /// Has someone take steps in any order until none is offered, and says whether there was any.
    fn take_every_step(&mut self, by: usize, dice: &mut impl Rng) -> Result<bool> {
        let mut offers = self.offers(by)?;
        for taken in 0..MOST_STEPS {
            if offers.is_empty() {
                return Ok(taken > 0);
            }
            let Offer { step, purpose } = offers.swap_remove(dice.random_range(0..offers.len()));
            self.take(by, &step)?;
            offers = self.offers(by)?;
            let is_left = |it: &Offer| it.purpose == purpose && json!(it.step) == json!(step);
            ensure!(!offers.iter().any(is_left), "{step:?} leaves itself on offer");
        }
        bail!("steps are offered by turns")
    }
}

fn trial(seed: u64) -> Result<()> {
    let dice = &mut ChaCha8Rng::seed_from_u64(seed);
    let mut board = Board::after_disputes(dice)?;
    for _ in 0..MOST_ROUNDS {
        let mut is_over = true;
        for by in 0..TRUSTEES {
            (0..TRUSTEES).try_for_each(|other| board.tell(other, by))?;
            is_over &= !board.take_every_step(by, dice)?;
        }
        if is_over {
            return Ok(());
        }
    }
    bail!("the trustees are asked for steps without end")
}

#[test]
fn the_steps_that_are_offered_come_to_an_end() -> Result<()> {
    // The last are rare histories: a lapsed demotion, and two in which no admin is left.
    (0..40).chain([211, 169, 1461]).try_for_each(|seed| trial(seed).context(format!("seed {seed}")))
}

#[test]
fn a_trustee_who_has_voted_to_drop_a_lapsed_removal_is_not_asked_to_adopt_it_again() -> Result<()> {
    let mut board = Board::of(TRUSTEES, TRUSTEES)?;
    let keys = Vec::from_iter(board.signers.iter().map(|it| it.key().to_string()));
    let [ann, ben, cat, dan, eve] = [0, 1, 2, 3, 4];
    let act = |board: &mut Board, by: usize, act| {
        board.take(by, &serde_json::from_value(act)?)?;
        let ledger = board.copies[by].graph().ledger();
        let signed = ledger.authored_by(board.signers[by].key()).iter();
        let motion = signed.copied().rfind(|&it| ledger.motion(it).is_none());
        anyhow::Ok(motion.map(|it| ledger.id(it).to_string()))
    };
    let lapsed = act(&mut board, eve, json!({ "revoke": { "who": keys[dan] } }))?;
    act(&mut board, ann, json!({ "revoke": { "who": keys[eve] } }))?;
    [ann, eve].into_iter().try_for_each(|it| board.tell(it, ben))?;
    // Having voted for a charter, Ben can adopt a removal only by another.
    act(&mut board, ben, json!({ "confirm": { "who": keys[eve] } }))?;
    act(&mut board, ben, json!({ "confirm": { "who": keys[dan] } }))?;
    board.tell(ben, cat)?;
    let terms = json!({ "propose": { "trustees": keys[..3], "drop": [lapsed] } });
    let charter = act(&mut board, cat, terms)?;
    board.tell(cat, ben)?;
    act(&mut board, ben, json!({ "vote": { "op": charter, "drop": [lapsed] } }))?;

    let view = board.copies[ben].now();
    let alerts = Alerts { view: &view, me: board.signers[ben].key() }.of_permissions();
    let alert = alerts.iter().find(|it| it.concern == Concern::Lapsed).context("none lapsed")?;
    assert!(alert.remedy.is_none(), "{alert:?}");
    Ok(())
}
