//! Counts what the same attacks change under each rule.

use std::ops::Range;

use tideline_model::{
    attack::{PUPPETS, Target, attack, ousting, revenge},
    graph::Malformed,
    scenario::Act,
};

use crate::Rule;

/// How the removed admin chooses what to sign.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Plan {
    /// Up to eight operations at random, with puppets.
    Random,
    /// A backdated revocation of everyone who had a hand in the removal.
    Revenge,
}

/// How many attacks did each kind of harm. One attack can do several.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Tally {
    /// The attacker or a puppet is a member afterwards, or a new edit of theirs counts.
    pub regained_access: usize,
    /// An honest member is one no longer.
    pub ousted_a_member: usize,
    /// An honest edit that counted is excluded.
    pub excluded_work: usize,
    /// Any of those.
    pub any: usize,
}

/// Runs one attack for each seed. A seed gives the same history and attack under every rule.
pub fn tally(
    rule: Rule,
    plan: Plan,
    target: Target,
    confirmed: bool,
    seeds: Range<u64>,
) -> Result<Tally, Malformed> {
    let mut tally = Tally::default();
    for seed in seeds {
        let ousting = ousting(seed, target, confirmed);
        let attacked = match plan {
            // The attack throws its own dice, or its first choices would mirror the history's.
            Plan::Random => attack(!seed, &ousting.history, &ousting.removed),
            Plan::Revenge => revenge(&ousting.history, &ousting.removed),
        };
        let before = rule.judge(&ousting.history)?;
        let after = rule.judge(&attacked)?;
        let (honest, steps) = attacked.operations.split_at(ousting.history.operations.len());
        let is_hostile =
            |name: &String| *name == ousting.removed || PUPPETS.contains(&name.as_str());

        let regained_access = after.members.keys().any(is_hostile)
            || steps.iter().any(|x| x.act == Act::Edit && !after.excluded.contains(&x.id));
        let ousted_a_member = before.members.keys().any(|name| !after.members.contains_key(name));
        let excluded_work = honest
            .iter()
            .filter(|x| x.act == Act::Edit && !is_hostile(&x.by))
            .any(|x| after.excluded.contains(&x.id) && !before.excluded.contains(&x.id));

        tally.regained_access += usize::from(regained_access);
        tally.ousted_a_member += usize::from(ousted_a_member);
        tally.excluded_work += usize::from(excluded_work);
        tally.any += usize::from(regained_access || ousted_a_member || excluded_work);
    }
    Ok(tally)
}
