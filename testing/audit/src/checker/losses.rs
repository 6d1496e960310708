//! Whether the record itself proves that a disk has lost a change of permissions for good. A laptop's own
//! word is not enough, since one that barred its colleagues for no reason would say the same.

use std::collections::HashSet;

use anyhow::Result;
use tideline_model::{graph::Graph, scenario::Act};

use super::{authentic::fulfils, convergence::final_roster, evidence::Evidence};
use crate::record::{Entry, Event, Key, Micros, Request, short};

/// Whether `peer`, before its disk was corrupted, had a permission operation that no honest peer holds
/// at the end of `entries`. A colleague's removal may be in none of its readings, since it can come as a notice,
/// or just before the fault. So a loss that makes it withhold its work is proof too.
pub fn has_lost_permissions(entries: &[Entry], peer: &str) -> Result<bool> {
    let evidence = Evidence::gather(entries)?;
    let history = evidence.final_history();
    let whole = evidence.history(evidence.listed.iter().map(|it| &it.id));
    let graph = Graph::new(&whole)?;
    let held: HashSet<_> = history.operations.iter().map(|it| short(&it.id)).collect();
    let corruptions = evidence.harms(peer).filter(|(_, fault)| fault.corrupts());
    let Some((last_corruption, _)) = corruptions.last() else { return Ok(false) };
    let shows_loss = |entry: &Entry| match &entry.event {
        Event::Read(reading) => {
            evidence.log(reading).any(|it| it.act != Act::Edit && !held.contains(short(&it.id)))
        }
        Event::Signed(it, id) => is_about_permissions(it) && !held.contains(short(id)),
        Event::Unanswered(it) => {
            is_about_permissions(it) && !has_arrived(&evidence, &graph, entry, it)
        }
        _ => false,
    };
    let mut own = entries.iter().filter(|it| it.peer == peer && it.from < last_corruption.to);
    Ok(own.any(shows_loss) || must_withhold(&evidence, &graph, peer))
}

/// Whether `peer` has lost a removal for good. The record must show that an honest person signed a removal of a member
/// whom it bars, that its disk was corrupted after that, and that no honest peer holds the removal. Nor may
/// the removal stand by its notice, so every member's access roster must still have its subject.
pub(super) fn must_withhold(evidence: &Evidence, graph: &Graph, peer: &str) -> bool {
    let Some((_, reading)) = evidence.readings_of(peer).next_back() else { return false };
    let held = evidence.final_history().operations;
    let members = final_roster(evidence).unwrap_or_default().members;
    let last_words = evidence.last_words();
    let of_members = members.keys().filter_map(|it| last_words.get(it.as_str())?.1);
    let is_in = |&who: &&Key| {
        members.contains_key(who)
            && of_members.clone().all(|it| it.access.members.contains_key(who))
    };
    let barred = Vec::from_iter(reading.barred().filter(is_in));
    let bars_its_subject = |request: &Request| match request {
        Request::Revoke(who) | Request::Confirm(who) => barred.contains(&who),
        Request::Contest => !barred.is_empty(),
        _ => false,
    };
    let is_lost_removal = |entry: &&Entry| match &entry.event {
        Event::Signed(it, id) => bars_its_subject(it) && held.iter().all(|it| it.id != *id),
        Event::Unanswered(it) => bars_its_subject(it) && !has_arrived(evidence, graph, entry, it),
        _ => false,
    };
    // A contest names nobody, so a colleague's is an excuse only if their own disk can have lost it.
    let can_excuse = |entry: &&Entry| match entry.event {
        Event::Signed(Request::Contest, _) | Event::Unanswered(Request::Contest) => {
            evidence.harms(&entry.peer).any(|(harm, _)| entry.from < harm.to)
        }
        _ => true,
    };
    let mut removals = evidence.entries.iter().filter(is_lost_removal).filter(can_excuse);
    removals
        .any(|it| evidence.harms(peer).any(|(harm, fault)| fault.corrupts() && it.from < harm.to))
}

fn is_about_permissions(request: &Request) -> bool {
    use Request::*;
    matches!(request, Grant(..) | Revoke(_) | Confirm(_) | Contest | Propose(_) | Vote(_))
}

/// Whether any honest peer holds, in the end, an operation that may be what an `unanswered` request signed.
fn has_arrived(evidence: &Evidence, graph: &Graph, unanswered: &Entry, request: &Request) -> bool {
    let held = evidence.final_history().operations;
    let mut signed =
        held.iter().filter(|it| it.by == unanswered.peer && fulfils(evidence, graph, it, request));
    signed.any(|it| is_unaccounted_for(evidence, &it.id, unanswered.from))
}

/// Whether an operation was the answer to no request, and was listed by nobody before some time.
fn is_unaccounted_for(evidence: &Evidence, id: &str, since: Micros) -> bool {
    !evidence.entries.iter().any(|entry| match &entry.event {
        Event::Signed(_, it) => it == id,
        Event::Listed(it) => it.id == id && entry.to < since,
        _ => false,
    })
}
