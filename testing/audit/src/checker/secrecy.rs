//! What strangers and the removed must never get.
//!
//! A peer that has not heard of a removal may go on serving its subject, and rightly. But whoever
//! holds an edit holds its past, so nobody can serve an edit made *after* a removal in ignorance.

use std::collections::{BTreeSet, HashSet};

use tideline_model::{
    graph::{Graph, Index},
    scenario::Act,
};

use super::{Verdict, authority::revokes, evidence::Evidence};
use crate::record::Event;

pub fn check(evidence: &Evidence, graph: &Graph) -> Verdict {
    let mut verdict = Verdict::default();
    let invited: HashSet<&str> = graph.seats().iter().map(|seat| seat.holder).collect();
    for entry in evidence.entries.iter().filter(|entry| !invited.contains(entry.peer.as_str())) {
        let got = match &entry.event {
            Event::Attacked { received_operations, .. } => *received_operations as usize,
            Event::Read(reading) => reading.log.len() + reading.text.len() + reading.status.held,
            Event::NoCopy => 0,
            _ => continue,
        };
        verdict.require(got == 0, || format!("the stranger {} was served", evidence.who(entry)));
    }
    for peer in &evidence.honest {
        let removals = lasting_removals(graph, peer);
        if removals.is_empty() {
            continue;
        }
        for &(entry, reading) in evidence.readings.iter().filter(|(it, _)| it.peer == *peer) {
            let leaked = evidence.log(reading).find(|it| {
                let is_others = it.act == Act::Edit && it.by != *peer;
                let follows_a_removal = |x| !graph.past(x).is_disjoint(&removals);
                is_others && graph.find(&it.id).is_some_and(follows_a_removal)
            });
            verdict.require(leaked.is_none(), || {
                format!("{} was removed before {leaked:?}", evidence.who(entry))
            });
        }
    }
    verdict
}

/// The revocations that shut someone out on every peer that has them, whatever else it has or
/// lacks: no grant to them follows, and the author is a founder whose every remover kept this.
fn lasting_removals(graph: &Graph, person: &str) -> BTreeSet<Index> {
    let seats = graph.seats();
    let revocations = |of| graph.all().filter(move |&x| revokes(graph.operation(x), of));
    let lasting = revocations(person).filter(|&revocation| {
        let author = &graph.operation(revocation).by;
        graph.founding().admins.contains(author)
            && revocations(author).all(|other| graph.keep_reaches(other, revocation))
            && seats.iter().all(|&seat| seat.holder != person || graph.closes(revocation, seat))
    });
    lasting.collect()
}
