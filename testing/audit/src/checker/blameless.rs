//! Honest people fork when they restore a backup, and write far less than their quota. So no peer
//! may ever warn of them, and in the end no member may be turning another's work away.

use std::collections::HashSet;

use tideline_model::scenario::Act;

use super::{Verdict, evidence::Evidence};
use crate::record::{Fault, short};

pub fn check(evidence: &Evidence) -> Verdict {
    let mut verdict = Verdict::default();
    let is_honest = |who: &str| evidence.honest.contains(who);
    for (entry, reading) in &evidence.readings {
        let mut alerts = reading.status.alerts.iter();
        let accusation = alerts.find(|it| {
            let to_remove = it.remedy["revoke"]["who"].as_str();
            it.concern == "heavy_writer"
                && (is_honest(&it.person.key) || to_remove.is_some_and(is_honest))
        });
        verdict.require(accusation.is_none(), || {
            format!("{} shows {accusation:?}", evidence.who(entry))
        });
    }
    for (peer, (entry, reading)) in evidence.last_words() {
        let Some(reading) = reading.filter(|it| it.roster.members.contains_key(peer)) else {
            continue;
        };
        for partner in &reading.status.peers {
            let who = &partner.person.key;
            if is_honest(who) && reading.roster.members.contains_key(who) {
                verdict.require(partner.stuck.is_none(), || {
                    format!("{} and {}: {:?}", evidence.who(entry), short(who), partner.stuck)
                });
            }
        }
    }
    let was_restored = |who| evidence.harms(who).any(|(_, fault)| fault == Fault::OldDisk);
    let mut edits = evidence.listed.iter().filter(|it| it.act == Act::Edit);
    let mut continued = HashSet::new();
    let has_forked = edits.any(|it| !continued.insert((&it.by, &it.prev)) && was_restored(&it.by));
    verdict.needs("a fork by someone who restored a backup", has_forked);
    verdict
}
