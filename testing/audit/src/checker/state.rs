//! The promises about what one reading shows.

use std::{
    collections::{BTreeSet, HashMap, HashSet},
    thread,
};

use tideline_model::graph::Malformed;

use super::{
    Verdict,
    evidence::{Evidence, State},
};
use crate::record::{Entry, Event, Reading, short};

pub fn set(ids: &[String]) -> BTreeSet<&String> {
    ids.iter().collect()
}

/// Compares peers with each other, and needs no model.
pub fn agreement(evidence: &Evidence) -> Verdict {
    let mut verdict = Verdict::default();
    let (mut by_operations, mut by_digest) = (HashMap::new(), HashMap::new());
    let mut were_two_compared = false;
    for &(entry, reading) in evidence.readings.iter().filter(|(_, reading)| reading.is_still()) {
        let bytes = (&reading.text, &reading.links, &reading.roster, &reading.views);
        let shown = (bytes, &reading.status.digest, set(&reading.excluded));
        let differs = |other, what| {
            format!("{} and {} have equal {what}", evidence.who(entry), evidence.who(other))
        };
        if let Some((other, theirs)) =
            by_operations.insert((set(&reading.log), reading.ballast), (entry, shown.clone()))
        {
            were_two_compared |= other.peer != entry.peer && !reading.text.is_empty();
            verdict.require(shown == theirs, || differs(other, "operations, but differ"));
        }
        if let Some((other, theirs)) = by_digest.insert(&reading.status.digest, (entry, bytes)) {
            verdict.require(bytes == theirs, || differs(other, "digests, but differ"));
        }
    }
    verdict.needs("two peers with equal operations and some text", were_two_compared);
    for entry in evidence.entries {
        if let Event::Listed(operation) = &entry.event {
            verdict.require(evidence.operations[short(&operation.id)] == operation, || {
                format!("{} describes {} differently", evidence.who(entry), operation.id)
            });
        }
    }
    verdict
}

pub fn held(evidence: &Evidence) -> Verdict {
    let mut verdict = Verdict::default();
    for &(entry, reading) in &evidence.readings {
        let mut earlier = HashSet::new();
        let misplaced = evidence.log(reading).find(|operation| {
            operation.links().any(|link| !earlier.contains(link)) || !earlier.insert(&operation.id)
        });
        verdict.require(misplaced.is_none(), || {
            format!("{} lists, twice or too soon, {misplaced:?}", evidence.who(entry))
        });
    }
    verdict
}

/// The readings that have one log, and what the model makes of it.
pub struct Modelled<'a> {
    readings: Vec<(&'a Entry, &'a Reading)>,
    state: Result<State, Malformed>,
}

pub fn model_each_log<'a>(evidence: &Evidence<'a>) -> Vec<Modelled<'a>> {
    let mut by_log: HashMap<_, Vec<_>> = HashMap::new();
    for &(entry, reading) in evidence.readings.iter().filter(|(_, it)| !it.log.is_empty()) {
        by_log.entry(&reading.log).or_default().push((entry, reading));
    }
    let groups: Vec<_> = by_log.into_iter().collect();
    let cores = thread::available_parallelism().map_or(1, usize::from).min(4);
    let model = |log| evidence.model(&evidence.history(log));
    let states: Vec<_> = thread::scope(|scope| {
        let shares = groups.chunks(groups.len().div_ceil(cores).max(1));
        let threads = shares.map(|share| {
            scope.spawn(move || share.iter().map(|&(log, _)| model(log)).collect::<Vec<_>>())
        });
        let threads: Vec<_> = threads.collect();
        threads.into_iter().flat_map(|it| it.join().expect("the model panicked")).collect()
    });
    let groups = groups.into_iter().zip(states);
    groups.map(|((_, readings), state)| Modelled { readings, state }).collect()
}

/// Compares the charter in force with the model's.
pub fn trustees(evidence: &Evidence, modelled: &[Modelled]) -> Verdict {
    let mut verdict = Verdict::default();
    let mut charters = HashSet::new();
    for Modelled { readings, state } in modelled {
        let Ok(state) = state else { continue };
        for (entry, reading) in readings.iter().filter(|(_, reading)| reading.is_still()) {
            charters.insert(&state.charter);
            verdict.require(reading.charter == state.charter, || {
                format!("{} has {} in force", evidence.who(entry), short(&reading.charter))
            });
        }
    }
    verdict.needs("a new charter in force", charters.len() > 1);
    verdict
}

/// Compares every reading with the model.
pub fn rule(evidence: &Evidence, modelled: &[Modelled]) -> Verdict {
    let mut verdict = Verdict::default();
    let excludes = modelled.iter().flat_map(|it| &it.state).any(|it| !it.excluded.is_empty());
    verdict.needs("a log of which the rule excludes something", excludes);
    for Modelled { readings, state } in modelled {
        for (entry, reading) in readings {
            let fault = match state {
                Ok(state) => difference(reading, state),
                Err(malformed) => Some(malformed.to_string()),
            };
            verdict.require(fault.is_none(), || {
                format!("{}: {}", evidence.who(entry), fault.unwrap_or_default())
            });
        }
    }
    verdict
}

/// The log is one answer, so its verdicts can be checked even if the peer moved on meanwhile.
fn difference(reading: &Reading, state: &State) -> Option<String> {
    let shown = set(&reading.excluded);
    let expected = state.excluded.iter().collect();
    let status = &reading.status;
    if let Some(id) = shown.symmetric_difference(&expected).next() {
        Some(format!("the verdict on {id} is wrong"))
    } else if !reading.is_still() {
        None
    } else if (status.operations, status.excluded) != (reading.log.len(), expected.len()) {
        Some(format!("{status:?}, for {} with {} excluded", reading.log.len(), expected.len()))
    } else if reading.roster != state.roster {
        Some(format!("with {} held, {:?} is not {:?}", status.held, reading.roster, state.roster))
    } else if reading.text != state.text {
        let same = reading.text.chars().zip(state.text.chars()).take_while(|(a, b)| a == b);
        Some(format!("the text is wrong from position {}", same.count()))
    } else if reading.links != state.links {
        Some(format!("the links are {:?}, and not {:?}", reading.links, state.links))
    } else {
        None
    }
}
