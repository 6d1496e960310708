//! Attached files. A peer gives exactly the bytes that were attached, or an error. It keeps what it
//! has acknowledged or fetched, unless its own disk is harmed. In the inventory that follows the calm,
//! each member can get whatever any member has, and the removed get nothing.

use std::{
    cell::LazyCell,
    collections::{HashMap, HashSet},
};

use tideline_model::graph::Graph;

use super::{Verdict, evidence::Evidence, readmissions::members_by_notice, saved::could_undo};
use crate::record::{Entry, Event, Fault, Reading, Request, short};

pub fn check(calm: &Evidence, graph: &Graph) -> Verdict {
    let mut verdict = Verdict::default();
    let is_inventory = |entry: &Entry| matches!(entry.event, Event::Inventory);
    let start = calm.entries.iter().position(is_inventory).unwrap_or(calm.entries.len());
    check_bytes(calm, &mut verdict);
    check_keeping(calm, start, &mut verdict);
    let members = calm.model(&calm.final_history()).map(|state| state.roster.members);
    let members = HashSet::from_iter(members.iter().flatten().map(|(key, _)| key.as_str()));
    check_lists(calm, &calm.entries[start..], &members, &mut verdict);
    check_fetches(calm, graph, &calm.entries[start..], &members, &mut verdict);
    verdict
}

fn check_bytes(calm: &Evidence, verdict: &mut Verdict) {
    let mut attached = HashMap::new();
    for entry in calm.entries {
        match &entry.event {
            Event::Asked(Request::Attach(file)) => attached.extend([(&file.name, &file.hash)]),
            Event::Opened(name, Ok(hash)) => {
                verdict.require(attached.get(name) == Some(&hash), || {
                    format!("{} gave other bytes for {name}", calm.who(entry))
                });
            }
            _ => {}
        }
    }
}

/// Before the inventory, a file may fail to open only because its peer is being killed.
fn check_keeping(calm: &Evidence, inventory_start: usize, verdict: &mut Verdict) {
    let mut owed: HashMap<(&str, &str), &Entry> = HashMap::new();
    let mut crashed_at = HashMap::new();
    let mut was_at_stake = false;
    for (index, entry) in calm.entries.iter().enumerate() {
        let peer = entry.peer.as_str();
        let mut require = |name: &str, is_kept: bool| {
            let Some(answer) = owed.get(&(peer, name)).filter(|it| it.to < entry.from) else {
                return;
            };
            if !calm.harms(peer).any(|(harm, _)| harm.to <= entry.to && could_undo(harm, answer)) {
                was_at_stake |= crashed_at.get(peer).is_some_and(|&at| answer.to < at);
                verdict.require(is_kept, || format!("{} has lost {name}", calm.who(entry)));
            }
        };
        match &entry.event {
            Event::Exhibits(listed) => listed.iter().for_each(|it| require(&it.name, it.here)),
            Event::Opened(name, bytes) if index > inventory_start => require(name, bytes.is_ok()),
            Event::Signed(Request::Attach(file), _) => _ = owed.insert((peer, &file.name), entry),
            Event::Fetched(name, Ok(())) => _ = owed.insert((peer, name), entry),
            Event::Fault(Fault::Kill | Fault::PowerCut) => _ = crashed_at.insert(peer, entry.to),
            _ => {}
        }
    }
    verdict.needs("a list after a crash, of a peer that owed a file", was_at_stake);
}

/// A member lists a file exactly if the edit that attached it counts.
fn check_lists(
    calm: &Evidence,
    inventory: &[Entry],
    members: &HashSet<&str>,
    verdict: &mut Verdict,
) {
    let last_words = calm.last_words();
    for entry in inventory.iter().filter(|entry| members.contains(entry.peer.as_str())) {
        let Event::Exhibits(listed) = &entry.event else { continue };
        let Some((_, Some(reading))) = last_words.get(entry.peer.as_str()) else { continue };
        for attaching in calm.entries {
            let Event::Signed(Request::Attach(file), id) = &attaching.event else { continue };
            let id = short(id).to_owned();
            let counts = reading.log.contains(&id) && !reading.excluded.contains(&id);
            verdict.require(listed.iter().any(|it| it.name == file.name) == counts, || {
                format!("{} is wrong about whether {} counts", calm.who(entry), file.name)
            });
        }
    }
}

/// Someone who is removed may be served by another such person who cannot know of it. A notice means
/// what its operation means, so someone whose readmission survives only as a notice is owed what a member is.
fn check_fetches(
    calm: &Evidence,
    graph: &Graph,
    inventory: &[Entry],
    members: &HashSet<&str>,
    verdict: &mut Verdict,
) {
    let last_words = calm.last_words();
    let serves = |holder: &str, asker: &str| {
        let reading = last_words.get(holder).and_then(|&(_, reading)| reading);
        !members.contains(holder) && reading.is_some_and(|it| it.access.members.contains_key(asker))
    };
    let readmitted = LazyCell::new(|| members_by_notice(calm, graph));
    let is_served_on_notice = |asker: &str| {
        let readings = Vec::from_iter(members.iter().filter_map(|&it| last_words.get(it)?.1));
        let says_so = |it: &&Reading| {
            it.access.members.contains_key(asker) && it.alerts("served_on_notice", asker)
        };
        !readings.is_empty() && readings.iter().all(says_so) && readmitted.contains(asker)
    };
    let (mut was_passed_on, mut was_withheld) = (false, false);
    for entry in inventory {
        let Event::Fetched(name, outcome) = &entry.event else { continue };
        let has_opened = |it: &&Entry| matches!(&it.event, Event::Opened(it, Ok(_)) if it == name);
        let holders = inventory.iter().filter(|it| it.to < entry.from).filter(has_opened);
        let holders = Vec::from_iter(holders.map(|it| it.peer.as_str()));
        let asker = entry.peer.as_str();
        let had_every_byte = inventory
            .iter()
            .any(|it| it.peer == asker && matches!(&it.event, Event::Unfinished(it) if it == name));
        if holders.contains(&asker) || had_every_byte && !members.contains(asker) {
            continue;
        }
        let has_a_member = holders.iter().any(|holder| members.contains(holder));
        let is_owed = members.contains(asker) || is_served_on_notice(asker);
        if is_owed && has_a_member {
            was_passed_on = true;
            verdict.require(outcome.is_ok(), || {
                format!("{} could not fetch {name}: {outcome:?}", calm.who(entry))
            });
        } else if !is_owed && !holders.iter().any(|it| serves(it, asker)) {
            was_withheld |= has_a_member;
            verdict.require(outcome.is_err(), || {
                format!("{} is removed, and was given {name}", calm.who(entry))
            });
        }
    }
    verdict.needs("a member who asked for a file that only others had", was_passed_on);
    verdict.needs("someone removed who asked for a file that a member had", was_withheld);
}
