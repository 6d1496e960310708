//! Selection. The costliest program for each stage and measure is kept, and each new program is a
//! variant of one of those, so that one large finding does not crowd out the search for others.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

use crate::{Finding, Program, Reach, Trial};

/// What programs compete in, by name.
type Measure = (&'static str, fn(&Finding) -> f64);

const MEASURES: [Measure; 4] = [
    ("exponent", |finding| finding.exponent),
    ("ns_per_byte", |finding| finding.ns_per_byte),
    ("memory_per_byte", |finding| finding.memory_per_byte),
    ("projected_s", |finding| finding.projected_s),
];

/// A simpler program is preferred if it grows nearly as steeply.
const SIMPLIFYING_SLACK: f64 = 0.05;

/// A search in progress.
pub struct Search {
    scale: usize,
    reach: Reach,
    dice: ChaCha8Rng,
    /// By measure and stage.
    worst: BTreeMap<(&'static str, String), (Finding, Program)>,
}

impl Search {
    /// Begins with no programs.
    pub fn new(seed: u64, scale: usize, reach: Reach) -> Self {
        Self { scale, reach, dice: ChaCha8Rng::seed_from_u64(seed), worst: BTreeMap::new() }
    }

    /// Makes up a program, or varies one that is kept.
    pub fn propose(&mut self) -> Program {
        let (kept, dice) = (Vec::from_iter(self.worst.values()), &mut self.dice);
        // The steeper a finding, the more often it is varied.
        let weight = |(finding, _): &&(Finding, Program)| finding.exponent.max(0.5).powi(4);
        match [kept.choose_weighted(dice, weight), kept.choose_weighted(dice, weight)] {
            [Ok(one), Ok(other)] if dice.random_ratio(2, 3) => one.1.mutate(&other.1, dice),
            _ => Program::random(dice),
        }
    }

    /// Tries a program, and keeps it wherever it is the worst so far. Returns its steepest finding,
    /// unless it was too large to try.
    pub fn attempt(&mut self, program: &Program) -> Result<Option<Finding>> {
        let Some(trial) = self.trial(program)? else { return Ok(None) };
        for (finding, (name, measure)) in
            trial.findings().flat_map(|finding| MEASURES.map(|it| (finding.clone(), it)))
        {
            let key = (name, finding.stage.clone());
            if self.worst.get(&key).is_none_or(|(worst, _)| measure(&finding) > measure(worst)) {
                self.worst.insert(key, (finding, program.clone()));
            }
        }
        Ok(trial.findings().max_by(|one, other| one.exponent.total_cmp(&other.exponent)))
    }

    /// Takes steps out of a program for as long as a finding stays as steep.
    pub fn simplify(&self, program: &Program, finding: &Finding) -> Result<Program> {
        let is_as_steep = |it: Finding| {
            it.stage == finding.stage && it.exponent > finding.exponent - SIMPLIFYING_SLACK
        };
        for simpler in program.simpler() {
            if self.trial(&simpler)?.is_some_and(|trial| trial.findings().any(is_as_steep)) {
                return self.simplify(&simpler, finding);
            }
        }
        Ok(program.clone())
    }

    /// For each measure, its name and the stages that did worst by it, from the worst down.
    pub fn ranking(&self) -> impl Iterator<Item = (&'static str, Vec<&(Finding, Program)>)> {
        MEASURES.into_iter().map(|(name, measure)| {
            let kept = self.worst.iter().filter(|((kept_for, _), _)| *kept_for == name);
            let mut kept = Vec::from_iter(kept.map(|(_, kept)| kept));
            kept.sort_by(|one, other| measure(&other.0).total_cmp(&measure(&one.0)));
            (name, kept)
        })
    }

    fn trial(&self, program: &Program) -> Result<Option<Trial>> {
        Trial::run(program, self.scale, self.reach)
            .with_context(|| serde_json::to_string(program).unwrap_or_default())
    }
}
