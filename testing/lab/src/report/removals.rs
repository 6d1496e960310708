//! What the rule must have made of a fleet's revocations, worked out from the plan and from what
//! each remover showed on signing.

use std::collections::{BTreeMap, BTreeSet};

use super::{
    evidence::{Evidence, matching},
    verdict::{Verdict, verdict},
};
use crate::fleet::{Person, Phase, Record, record::DoomedWork};

/// Exactly the subjects of the standing revocations are out, and every duel has a loser.
pub fn rightly_removed(evidence: &Evidence) -> Verdict {
    let standing = standing_revocations(evidence);
    let replicas = evidence.settled(Phase::Drain);
    let wronged = replicas.iter().filter_map(|it| {
        let (is_out, should_be_out) =
            (it.digest.is_none(), standing.contains_key(&(it.dossier, it.person)));
        let state = if is_out { "out of" } else { "still in" };
        (is_out != should_be_out).then(|| format!("person {} is {state} {}", it.person, it.dossier))
    });
    let unsigned = evidence.plan.removals.iter().filter(|it| {
        [it.by, it.who].iter().all(|&person| !standing.contains_key(&(it.dossier, person)))
    });
    let unsigned =
        unsigned.map(|it| format!("person {} was never revoked in {}", it.who, it.dossier));
    let promise = "exactly the removed, and the rule's loser of each duel, are out";
    verdict(promise, replicas.len(), wronged.chain(unsigned))
}

/// Of a removed person's work, the members show in the end just what the remover showed on signing.
/// Of a duel's winner they show everything. What was checked is the work that had to be hidden.
pub fn rightly_hidden(evidence: &Evidence) -> Verdict {
    let (plan, standing) = (&evidence.plan, standing_revocations(evidence));
    let in_the_end = matching!(evidence, Record::Shown { dossier, shown } => (*dossier, shown));
    let in_the_end = BTreeMap::from_iter(in_the_end);
    let (mut excluded, mut breaches) = (0, Vec::new());
    for dossier in BTreeSet::from_iter(plan.removals.iter().map(|removal| removal.dossier)) {
        let Some(shown) = in_the_end.get(&dossier) else {
            breaches.push(format!("the founder of {dossier} did not say what it shows"));
            continue;
        };
        let edits = plan.keystrokes[dossier].iter().enumerate();
        for (number, edit) in edits.filter(|(_, edit)| plan.is_doomed(edit.author, dossier)) {
            let is_acknowledged = evidence.acknowledged.contains(&(dossier, number));
            let kept = standing.get(&(dossier, edit.author));
            let counts = kept.map_or(is_acknowledged, |kept| kept.edits.contains(&number));
            excluded += usize::from(is_acknowledged && !counts);
            if shown.edits.contains(&number) != counts {
                let state = if counts { "counts and is hidden" } else { "is excluded and shown" };
                breaches.push(format!("edit {number} of {dossier} {state}"));
            }
        }
        // The founder removes every adversary, so the last removal sees all that is kept of them.
        let hostile = plan.cast.adversaries.iter().filter_map(|&who| standing.get(&(dossier, who)));
        let kept = hostile.map(|kept| kept.hostile_characters).max().unwrap_or(0);
        if shown.hostile_characters != kept {
            let shown = shown.hostile_characters;
            breaches
                .push(format!("{dossier} shows {shown} hostile characters, and {kept} were kept"));
        }
    }
    verdict("excluded edits are hidden, and kept ones shown", excluded, breaches.into_iter())
}

/// What the remover showed, by the dossier and the subject of each revocation that stands.
///
/// A signed revocation falls only to one that a senior signed against its author. The founder
/// appointed the members one after another, so the senior is whoever is listed first.
fn standing_revocations(evidence: &Evidence) -> BTreeMap<(usize, Person), &DoomedWork> {
    let plan = &evidence.plan;
    let signed = matching!(evidence, Record::Revoked { removal, shown, .. } => (*removal, shown));
    let signed = BTreeMap::from_iter(signed);
    let standing = plan.removals.iter().enumerate().filter_map(|(number, removal)| {
        let members = &plan.cast.dossiers[removal.dossier].members;
        let rank = |person| members.iter().position(|&member| member == person);
        let has_fallen = plan.removals_in(removal.dossier).any(|(number, other)| {
            other.who == removal.by
                && rank(other.by) < rank(removal.by)
                && signed.contains_key(&number)
        });
        let shown = signed.get(&number).filter(|_| !has_fallen)?;
        Some(((removal.dossier, removal.who), *shown))
    });
    standing.collect()
}
