//! Whether the record itself proves that a disk has lost a change of permissions for good. A laptop's own
//! word is not enough, since one that barred its colleagues for no reason would say the same.

use std::collections::HashSet;

use anyhow::Result;
use tideline_model::{graph::Graph, scenario::Act};

use super::{authentic::fulfils, evidence::Evidence};
use crate::record::{Entry, Event, Micros, Request, short};

/// Whether `peer`, before its disk was corrupted, had a permission operation that no honest peer holds
/// at the end of `entries`.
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
    Ok(entries.iter().filter(|it| it.peer == peer && it.from < last_corruption.to).any(shows_loss))
}

fn is_about_permissions(request: &Request) -> bool {
    use Request::*;
    matches!(request, Grant(..) | Revoke(_) | Confirm(_) | Contest | Propose(_) | Vote(_))
}

/// Whether any honest peer holds, in the end, an operation that may be what an `unanswered` request signed.
pub(super) fn has_arrived(
    evidence: &Evidence,
    graph: &Graph,
    unanswered: &Entry,
    request: &Request,
) -> bool {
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
