//! Members who are never online together pass on their work by the hub, whatever it has suffered.
//!
//! A member who has typed must be told within ten seconds that it is left at the hub. Every other
//! member must then get it within ten seconds of next starting, although the hub lost power between.

use std::collections::BTreeSet;

use super::{Verdict, convergence::ALLOWED, evidence::Evidence};
use crate::record::{Entry, Event, Micros, Reading, short};

/// `calm` is the record up to the shifts, and says who the members are.
pub fn check(evidence: &Evidence, calm: &Evidence) -> Verdict {
    let mut verdict = Verdict::default();
    let shifts = &evidence.entries[calm.entries.len()..];
    let Ok(state) = calm.model(&calm.final_history()) else { return verdict };
    let members = state.roster.members.keys().map(String::as_str);
    let members = BTreeSet::from_iter(members.filter(|it| calm.honest.contains(it)));
    let of_members = || shifts.iter().filter(|it| members.contains(it.peer.as_str()));
    let mut was_anything_due = false;
    for signed in of_members().filter(|_| members.len() > 1) {
        let Event::Signed(_, id) = &signed.event else { continue };
        let holds = |reading: &Reading| reading.log.iter().any(|it| it == short(id));
        let left = first_showing(evidence, signed, |it| it.is_left_at_hub() && holds(it));
        verdict.require(left.is_some(), || {
            format!("what {} signed was not left at the hub in time", evidence.who(signed))
        });
        let Some(left) = left else { continue };
        let is_due = |it: &&Entry| matches!(it.event, Event::Started) && it.to > left;
        for member in members.iter().filter(|it| **it != signed.peer) {
            let mut starts = of_members().filter(is_due).filter(|it| it.peer == *member);
            let Some(started) = starts.next_back() else { continue };
            was_anything_due = true;
            verdict.require(first_showing(evidence, started, holds).is_some(), || {
                format!("{} did not collect {} in time", evidence.who(started), short(id))
            });
        }
    }
    verdict.needs("work that one member left at a hub for another", was_anything_due);
    verdict
}

/// When the peer of an entry first showed something after it, if that was in time.
fn first_showing(
    evidence: &Evidence,
    since: &Entry,
    is_wanted: impl Fn(&Reading) -> bool,
) -> Option<Micros> {
    let mut readings = evidence.readings_of(&since.peer);
    let first = readings.find(|(entry, reading)| entry.from >= since.to && is_wanted(reading));
    first.map(|(entry, _)| entry.to).filter(|at| at - since.to <= ALLOWED)
}
