//! How things stand once the faults are over.
//!
//! Who is a member is decided from all that any honest peer holds in the end, the removed included.
//! Otherwise two camps that each believed the other removed would both pass.
//!
//! A member is cut off if their removal was lost with its author's disk after word of it had spread.
//! They must then be warned, all the others must be alerted and converge, and after one admin's step
//! everyone must converge.

use anyhow::Result;

use super::{Verdict, evidence::Evidence};
use crate::record::{Entry, Event, Key, Micros, Reading, Request, Roster, short};

pub const ALLOWED: Micros = 10_000_000;

/// The verdict, and how many milliseconds the slowest member took.
pub fn check(evidence: &Evidence) -> Result<(Verdict, Option<u64>)> {
    let mut verdict = Verdict::default();
    let is_step = |entry: &Entry| matches!(entry.event, Event::Settling);
    let mut slowest = None;
    if let Some(step) = evidence.entries.iter().position(is_step) {
        let before = Evidence::gather(&evidence.entries[..step])?;
        slowest = check_calm(&before, &mut verdict, |who| is_suspended(&before, who));
    }
    slowest = slowest.max(check_calm(evidence, &mut verdict, |_| false));
    Ok((verdict, slowest))
}

/// Checks the calm in which a record ends. Whoever `is_cut_off` need only be the subject of alerts.
fn check_calm(
    evidence: &Evidence,
    verdict: &mut Verdict,
    is_cut_off: impl Fn(&Key) -> bool,
) -> Option<u64> {
    let (Some(healed), Some(roster)) = (healed(evidence), final_roster(evidence)) else {
        verdict.require(false, || "the record does not end in calm".to_owned());
        return None;
    };
    let last_words = evidence.last_words();
    let members = roster.members.keys().filter(|key| evidence.honest.contains(key.as_str()));
    let (suspended, members): (Vec<_>, Vec<_>) = members.partition(|it| is_cut_off(it));
    for (member, (entry, reading)) in &last_words {
        for who in suspended.iter().filter(|_| members.iter().any(|it| it == member)) {
            verdict.require(reading.is_some_and(|it| it.alerts("suspended", who)), || {
                format!("{} does not say that {} is cut off", evidence.who(entry), short(who))
            });
        }
    }
    verdict.needs("two honest members in the end", members.len() >= 2);
    let finals = members.iter().filter_map(|member| last_words.get(member.as_str())?.1);
    let digest = finals.clone().next().map(|reading| &reading.status.digest);
    let goal = evidence.model(&evidence.union(finals)).ok();
    let is_there = |reading: &Reading| {
        Some(&reading.status.digest) == digest
            && goal
                .as_ref()
                .is_some_and(|it| it.text == reading.text && it.roster == reading.roster)
    };
    let mut slowest = None;
    for member in members {
        let took = arrival(evidence, member, healed, is_there).map(|at| at - healed);
        verdict.require(took.is_some_and(|took| took <= ALLOWED), || match took {
            Some(took) => format!("{} took {} ms", short(member), took / 1000),
            None => format!("{} never showed what the members hold between them", short(member)),
        });
        slowest = slowest.max(Some(took.unwrap_or(Micros::MAX)));
    }
    slowest.filter(|&took| took != Micros::MAX).map(|took| took / 1000)
}

/// Whether a member is warned in the end of a removal that a harmed disk has taken from everyone.
fn is_suspended(evidence: &Evidence, who: &Key) -> bool {
    let Some(&(_, Some(last))) = evidence.last_words().get(who.as_str()) else { return false };
    let survivors = evidence.final_history().operations;
    let is_lost_removal = |asked: &Entry| {
        let Event::Asked(request) = &asked.event else { return false };
        let removes = matches!(request, Request::Revoke(it) | Request::Confirm(it) if it == who);
        // The answer may have died with the peer.
        let later =
            evidence.entries.iter().filter(|it| it.peer == asked.peer && it.from >= asked.to);
        let mut ids = later.filter_map(|answer| match &answer.event {
            Event::Signed(answered, id) if answered == request => Some(Some(id)),
            Event::Asked(again) if again == request && answer.to > asked.to => Some(None),
            _ => None,
        });
        removes
            && evidence.harms(&asked.peer).any(|(harm, _)| harm.to > asked.to)
            && ids.next().flatten().is_none_or(|id| survivors.iter().all(|it| it.id != *id))
    };
    last.alerts("removal_expected", who) && evidence.entries.iter().any(is_lost_removal)
}

fn healed(evidence: &Evidence) -> Option<Micros> {
    let begins_calm = |entry: &&Entry| matches!(entry.event, Event::Healed | Event::Settling);
    evidence.entries.iter().rfind(begins_calm).map(|it| it.to)
}

fn final_roster(evidence: &Evidence) -> Option<Roster> {
    Some(evidence.model(&evidence.final_history()).ok()?.roster)
}

/// The end of the first reading after healing from which on a peer showed nothing but the goal.
fn arrival(
    evidence: &Evidence,
    peer: &Key,
    healed: Micros,
    is_there: impl Fn(&Reading) -> bool,
) -> Option<Micros> {
    let entries = evidence.entries.iter().rev().take_while(|entry| entry.to >= healed);
    let answers = entries.filter(|it| it.peer == *peer).filter_map(|entry| match &entry.event {
        Event::Read(reading) => Some(is_there(reading).then_some(entry.to)),
        Event::NoCopy => Some(None),
        _ => None,
    });
    answers.map_while(|arrived| arrived).last()
}
