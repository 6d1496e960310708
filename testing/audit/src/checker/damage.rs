//! Corruption may cost a peer what it had, but never in silence. A whole home that is replaced by an
//! older or an empty one shows no trace of that, and is excused. So is what an owner gives up, where the
//! record proves that a change of permissions was lost for good.

use std::collections::HashSet;

use super::{Verdict, evidence::Evidence, losses::has_lost_permissions};
use crate::record::{Entry, Event, short};

pub fn check(evidence: &Evidence) -> Verdict {
    let mut verdict = Verdict::default();
    let mut was_anything_lost = false;
    for peer in &evidence.honest {
        // What the peer has had since its home was last replaced, and what it had when corrupted.
        let (mut had, mut at_stake) = (HashSet::new(), HashSet::new());
        let (mut was_corrupted, mut harmed_at) = (false, 0);
        let mut last_log = HashSet::new();
        for (index, entry) in evidence.entries.iter().enumerate().filter(|(_, it)| it.peer == *peer)
        {
            match &entry.event {
                Event::Fault(fault) if fault.corrupts() => {
                    (at_stake, was_corrupted, harmed_at) = (had.clone(), true, entry.to);
                }
                Event::Fault(fault) if fault.harms_disk() => {
                    (had, at_stake, harmed_at) = (HashSet::new(), HashSet::new(), entry.to);
                }
                // Such an answer came from the process that ran before the harm.
                _ if entry.from < harmed_at => {}
                Event::Signed(_, id) => had.extend([short(id)]),
                Event::AcceptingLoss => {
                    // Repeating one removal changes whom a laptop bars, so the proof comes before any.
                    let is_repeat = |it: &Entry| matches!(it.event, Event::Repeating);
                    let end = evidence.entries[..index].iter().position(is_repeat).unwrap_or(index);
                    let is_proven = has_lost_permissions(&evidence.entries[..end], peer);
                    verdict.require(is_proven.unwrap_or(false), || {
                        format!("{} gave up a loss that nothing proves", evidence.who(entry))
                    });
                    at_stake.retain(|id| last_log.contains(id));
                }
                Event::NoCopy => verdict.require(at_stake.is_empty(), || {
                    format!("{} has lost its copy in silence", evidence.who(entry))
                }),
                Event::Read(reading) => {
                    let log = HashSet::from_iter(reading.log.iter().map(String::as_str));
                    let lost = at_stake.difference(&log).count();
                    was_anything_lost |= lost > 0;
                    let damage = &reading.status.damage;
                    let is_true = if damage.is_some() { was_corrupted } else { lost == 0 };
                    verdict.require(is_true, || {
                        format!("{} has lost {lost}, and reports {damage:?}", evidence.who(entry))
                    });
                    had.extend(&log);
                    last_log = log;
                }
                _ => {}
            }
        }
    }
    verdict.needs("a reading of a peer that corruption had cost something", was_anything_lost);
    verdict
}
