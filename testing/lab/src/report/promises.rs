//! What must hold however slow the machines are.

use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;

use super::evidence::{Evidence, matching};
use crate::fleet::{Phase, Record};

const EXAMPLES: usize = 5;

/// One promise, how many things were checked against it, and which broke it.
#[derive(Serialize)]
pub struct Verdict {
    promise: &'static str,
    checked: usize,
    pub breaches: usize,
    examples: Vec<String>,
}

fn verdict(promise: &'static str, checked: usize, found: impl Iterator<Item = String>) -> Verdict {
    let mut examples = Vec::from_iter(found);
    let breaches = examples.len();
    examples.truncate(EXAMPLES);
    Verdict { promise, checked, breaches, examples }
}

pub fn judge(evidence: &Evidence) -> Vec<Verdict> {
    let troubles = matching!(evidence,
        Record::Trouble { person, at, cause } => format!("person {person} at {at} ms: {cause}"));
    let forks = evidence.forked(Phase::Drain).into_iter().map(|it| format!("dossier {it}"));
    let plan = &evidence.plan;
    vec![
        all_accounted_for(evidence),
        verdict("no peer died, or refused its user", plan.workload.people, troubles),
        nothing_lost(evidence),
        verdict("a dossier's members end with one digest", plan.cast.dossiers.len(), forks),
        rightly_removed(evidence),
    ]
}

/// Silence must not pass for success.
fn all_accounted_for(evidence: &Evidence) -> Verdict {
    let (plan, cast) = (&evidence.plan, &evidence.plan.cast);
    let ended = BTreeSet::from_iter(matching!(evidence, Record::Ended { machine } => *machine));
    let machines = (0..plan.machines).filter(|machine| !ended.contains(machine));
    let heard = evidence.settled(Phase::Drain).into_iter().map(|it| (it.person, it.dossier));
    let heard = BTreeSet::from_iter(heard);
    let honest = (0..plan.workload.people).filter(|person| !cast.adversaries.contains(person));
    let replicas = honest.flat_map(|who| cast.dossiers_of[who].iter().map(move |&it| (who, it)));
    let replicas = Vec::from_iter(replicas);
    let unheard = replicas.iter().filter(|replica| !heard.contains(replica));
    let silent = machines
        .map(|machine| format!("machine {machine}"))
        .chain(unheard.map(|(person, dossier)| format!("person {person} in dossier {dossier}")));
    verdict("every machine and honest replica is accounted for", replicas.len(), silent)
}

fn nothing_lost(evidence: &Evidence) -> Verdict {
    let audits = Vec::from_iter(matching!(evidence,
        Record::Audited { acknowledged, lost, hidden } => (*acknowledged, *lost, *hidden)));
    let audited: usize = audits.iter().map(|audit| audit.0).sum();
    let saved = evidence.saves.during(&(0..u32::MAX)).total() as usize;
    let failed = audits.iter().filter(|(_, lost, hidden)| lost + hidden > 0);
    let breaches = failed
        .map(|(all, lost, hidden)| format!("of {all}, {lost} are lost and {hidden} not shown"))
        .chain((audited != saved).then(|| format!("{audited} of {saved} were audited")));
    verdict(
        "an acknowledged edit is held, and counts unless its author was removed",
        saved,
        breaches,
    )
}

/// Everyone whom the founder removed knows it, each duel has one loser, and nobody else is out.
fn rightly_removed(evidence: &Evidence) -> Verdict {
    let plan = &evidence.plan;
    let replicas = evidence.settled(Phase::Drain).into_iter();
    let is_out =
        BTreeMap::from_iter(replicas.map(|it| ((it.person, it.dossier), it.digest.is_none())));
    let wronged = is_out.iter().filter(|&(&(person, dossier), &is_removed)| {
        let removal = plan.removals_in(dossier).find(|(_, removal)| removal.who == person);
        let is_rightly_out = removal.is_some_and(|(_, removal)| {
            let has_won = is_out.get(&(removal.by, dossier)) == Some(&true);
            !has_won
        });
        is_removed != is_rightly_out
    });
    let wronged = wronged.map(|((person, dossier), _)| format!("person {person} in {dossier}"));
    verdict("exactly the removed, and one side of each duel, are out", is_out.len(), wronged)
}
