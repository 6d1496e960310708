//! Whatever a peer has acknowledged or listed, it owes: every later log of its must have it. Only
//! harm to its own disk lets it off, and then only for what the harm could have taken.
//!
//! So an operation survives while any copy does. That it also spreads is convergence.

use std::collections::{HashMap, HashSet};

use super::{Verdict, evidence::Evidence};
use crate::record::{Entry, Event, Fault, short};

pub fn check(evidence: &Evidence) -> Verdict {
    let mut verdict = Verdict::default();
    let mut was_at_stake = false;
    for peer in &evidence.honest {
        let entries: Vec<_> = evidence.entries.iter().filter(|it| it.peer == *peer).collect();
        let harms: Vec<_> = evidence.harms(peer).map(|(harm, _)| harm).collect();
        // For each operation, the first answer that still binds the peer to it.
        let mut owed: HashMap<&str, &Entry> = HashMap::new();
        let mut crashed_at = 0;
        for &entry in &entries {
            let ids: HashSet<&str> = match &entry.event {
                Event::Signed(_, id) => HashSet::from([short(id)]),
                Event::Read(reading) => reading.log.iter().map(String::as_str).collect(),
                Event::NoCopy => HashSet::new(),
                Event::Fault(Fault::Kill | Fault::PowerCut) => {
                    crashed_at = entry.to;
                    continue;
                }
                _ => continue,
            };
            let so_far = &harms[..harms.partition_point(|harm| harm.to <= entry.to)];
            if !matches!(entry.event, Event::Signed(..)) {
                owed.retain(|_, answer| !so_far.iter().any(|harm| could_undo(harm, answer)));
                let is_acknowledgement = |answer: &Entry| matches!(answer.event, Event::Signed(..));
                was_at_stake |=
                    owed.values().any(|it| is_acknowledgement(it) && it.to < crashed_at);
                let lost = owed.extract_if(|id, it| it.to < entry.from && !ids.contains(id));
                let lost: Vec<_> = lost.map(|(id, answer)| (id, answer.to)).collect();
                verdict.require(lost.is_empty(), || {
                    let (count, first) = (lost.len(), lost[0]);
                    format!("{} has lost {count}, such as {first:?}", evidence.who(entry))
                });
            }
            for id in ids {
                owed.entry(id).or_insert(entry);
            }
        }
    }
    verdict.needs(
        "a reading after a crash, of a peer that owed an acknowledged operation",
        was_at_stake,
    );
    verdict
}

/// What was answered before a backup was made is in the backup.
pub fn could_undo(harm: &Entry, answer: &Entry) -> bool {
    let is_backed_up = matches!(harm.event, Event::Fault(Fault::OldDisk)) && answer.to < harm.from;
    answer.from <= harm.to && !is_backed_up
}
