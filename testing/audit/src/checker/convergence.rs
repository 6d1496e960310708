//! How things stand once the faults are over.
//!
//! Who is a member is decided from all that any honest peer holds in the end, the removed included.
//! Otherwise two camps that each believed the other removed would both pass.

use super::{Verdict, evidence::Evidence};
use crate::record::{Entry, Event, Key, Micros, Reading, Roster, short};

pub const ALLOWED: Micros = 10_000_000;

/// The verdict, and how many milliseconds the slowest member took.
pub fn check(evidence: &Evidence) -> (Verdict, Option<u64>) {
    let mut verdict = Verdict::default();
    let (Some(healed), Some(roster)) = (healed(evidence), final_roster(evidence)) else {
        verdict.require(false, || "the record does not end in calm".to_owned());
        return (verdict, None);
    };
    let last_words = evidence.last_words();
    let members = roster.members.keys().filter(|key| evidence.honest.contains(key.as_str()));
    let members = Vec::from_iter(members);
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
    (verdict, slowest.filter(|&took| took != Micros::MAX).map(|took| took / 1000))
}

fn healed(evidence: &Evidence) -> Option<Micros> {
    let begins_calm = |entry: &&Entry| matches!(entry.event, Event::Healed);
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
