//! When `sync` says that it is done, each of two members has all that counted on the other before.

use std::collections::HashSet;

use tideline_model::scenario::Act;

use super::{Verdict, evidence::Evidence};
use crate::record::{Entry, Event, Reading, short};

pub fn check(evidence: &Evidence) -> Verdict {
    let mut verdict = Verdict::default();
    let mut was_anything_brought = false;
    for sync in evidence.entries {
        let (Event::Synced(other) | Event::SyncedWithCaveat(other)) = &sync.event else { continue };
        let pair = [&sync.peer, other];
        let [Some(ours), Some(theirs)] = pair.map(|peer| around(evidence, peer, sync)) else {
            continue;
        };
        // Word of a removal stops the text as the removal itself does, but the answer must say so.
        let was_told = matches!(sync.event, Event::SyncedWithCaveat(_));
        let is_member = |it: &Reading, who| {
            it.roster.members.contains_key(who)
                && (!was_told || it.access.members.contains_key(who))
        };
        let has_both = |it: &&Reading| pair.iter().all(|&who| is_member(it, who));
        if !ours.iter().chain(&theirs).all(has_both) {
            continue;
        }
        for (giver, taker) in [(ours, theirs), (theirs, ours)] {
            let owed = &counted(evidence, giver[0]) & &counted(evidence, giver[1]);
            let [lacked, lacks] = taker
                .map(|reading| &owed - &HashSet::from_iter(reading.log.iter().map(String::as_str)));
            was_anything_brought |= !lacked.is_empty();
            verdict.require(lacks.is_empty(), || {
                let (who, count, one) = (evidence.who(sync), lacks.len(), lacks.iter().next());
                format!("{who} was done with {}, but for {count}, such as {one:?}", short(other))
            });
        }
    }
    verdict.needs("a sync between members, of whom one lacked something", was_anything_brought);
    verdict
}

/// A peer's readings just before and after a sync, unless its disk was harmed between them.
fn around<'a>(evidence: &Evidence<'a>, peer: &str, sync: &Entry) -> Option<[&'a Reading; 2]> {
    let (first, before) = evidence.readings_of(peer).rfind(|(entry, _)| entry.to < sync.from)?;
    let (last, after) = evidence.readings_of(peer).find(|(entry, _)| entry.from > sync.to)?;
    let was_harmed = evidence.harms(peer).any(|(it, _)| (first.from..=last.to).contains(&it.to));
    (!was_harmed).then_some([before, after])
}

/// The edits that count, and the grants and revocations that stand.
fn counted<'a>(evidence: &Evidence<'a>, reading: &'a Reading) -> HashSet<&'a str> {
    let excluded = HashSet::<&str>::from_iter(reading.excluded.iter().map(String::as_str));
    let judged =
        evidence.log(reading).filter(|it| it.act == Act::Edit || it.act.is_grant_or_revocation());
    judged.map(|it| short(&it.id)).filter(|id| !excluded.contains(id)).collect()
}
