//! Peers with equal operations mark the same sentences.
//!
//! Once members have converged, they must agree on the marks, whatever excluded work each holds.

use std::{collections::HashMap, hash::Hash};

use super::{Verdict, evidence::Evidence, state::set};
use crate::record::{Entry, Reading};

/// `calm` is the record for as long as the peers were together.
pub fn check(evidence: &Evidence, calm: &Evidence) -> Verdict {
    let mut verdict = Verdict::default();
    let still = evidence.readings.iter().copied().filter(|(_, reading)| reading.is_still());
    let were_two_compared = compare(evidence, still, |it| set(&it.log), &mut verdict);
    verdict.needs("two peers with equal operations and a collision", were_two_compared);

    let last = calm.last_words().into_values().filter_map(|(entry, it)| Some((entry, it?)));
    let of_members = last.filter(|(entry, it)| it.access.members.contains_key(&entry.peer));
    compare(evidence, of_members, |it| &it.status.digest, &mut verdict);
    verdict
}

/// Compares readings that have the same `state`, and says whether two peers had a collision to compare.
fn compare<'a, State: Eq + Hash>(
    evidence: &Evidence,
    readings: impl Iterator<Item = (&'a Entry, &'a Reading)>,
    state: impl Fn(&'a Reading) -> State,
    verdict: &mut Verdict,
) -> bool {
    let mut latest = HashMap::new();
    let mut were_two_compared = false;
    for (entry, reading) in readings {
        let shown = (entry, &reading.collisions);
        let Some((other, theirs)) = latest.insert(state(reading), shown) else { continue };
        were_two_compared |= other.peer != entry.peer && !theirs.is_empty();
        verdict.require(*theirs == reading.collisions, || {
            format!("{} and {} list other collisions", evidence.who(entry), evidence.who(other))
        });
    }
    were_two_compared
}
