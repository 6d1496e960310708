//! What must hold however slow the machines are.

use std::collections::BTreeSet;

use super::{
    evidence::{Evidence, matching},
    removals,
    verdict::{Verdict, verdict},
};
use crate::fleet::{Phase, Record};

pub fn judge(evidence: &Evidence) -> Vec<Verdict> {
    let troubles = matching!(evidence,
        Record::Trouble { person, at, cause } => format!("person {person} at {at} ms: {cause}"));
    let forks = evidence.forked(Phase::Drain).into_iter().map(|it| format!("dossier {it}"));
    let plan = &evidence.plan;
    vec![
        all_accounted_for(evidence),
        verdict("no peer died, or refused its user", plan.workload.people, troubles),
        really_attacked(evidence),
        nothing_lost(evidence),
        verdict("a dossier's members end with one digest", plan.cast.dossiers.len(), forks),
        removals::rightly_removed(evidence),
        removals::rightly_hidden(evidence),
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

/// Some adversaries may be removed before they are heard, but not all.
fn really_attacked(evidence: &Evidence) -> Verdict {
    let delivered =
        matching!(evidence, Record::Attacked { delivered_items, .. } => delivered_items);
    let breach = (delivered.sum::<u64>() == 0).then(|| "no hostile item was delivered".to_owned());
    verdict("the adversaries were heard", evidence.plan.cast.adversaries.len(), breach.into_iter())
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
