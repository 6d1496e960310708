//! What strangers and the removed must never get.
//!
//! A peer that has not heard of a removal may go on serving its subject, and rightly. But whoever
//! holds an edit holds its past, so nobody can serve an edit made *after* a removal in ignorance.

use std::collections::{BTreeSet, HashSet};

use tideline_model::{
    graph::{Graph, Index},
    scenario::{Act, Name},
};

use super::{Verdict, authority::revokes, evidence::Evidence};
use crate::record::{Event, short};

const SALT_DIGITS: usize = 32;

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
    verdict.needs("a stranger who asked", verdict.checks > 0);
    let mut was_there_a_secret = false;
    for peer in &evidence.honest {
        let removals = lasting_removals(graph, peer);
        if removals.is_empty() {
            continue;
        }
        let is_secret = |x: Index| {
            let operation = graph.operation(x);
            operation.act == Act::Edit
                && operation.by != *peer
                && !graph.past(x).is_disjoint(&removals)
        };
        let has_secret = graph.all().any(is_secret);
        for &(entry, reading) in evidence.readings.iter().filter(|(it, _)| it.peer == *peer) {
            was_there_a_secret |= has_secret;
            let leaked = evidence.log(reading).find(|it| graph.find(&it.id).is_some_and(is_secret));
            verdict.require(leaked.is_none(), || {
                format!("{} was removed before {leaked:?}", evidence.who(entry))
            });
        }
    }
    verdict.needs("an edit after the lasting removal of a peer that was read", was_there_a_secret);
    check_salts(evidence, &mut verdict);
    verdict
}

/// The removed could guess the id of an honest edit that names a revocation, but for its own salt.
fn check_salts(evidence: &Evidence, verdict: &mut Verdict) {
    let mut taken = HashSet::from(["0".repeat(SALT_DIGITS)]);
    let is_revocation = |id: &String| {
        evidence.operations.get(short(id)).is_some_and(|it| matches!(it.act, Act::Revoke { .. }))
    };
    let edits = evidence.listed.iter().filter(|it| it.act == Act::Edit);
    for edit in edits.filter(|edit| evidence.honest.contains(edit.by.as_str())) {
        let salt = evidence.quoted.get(edit.id.as_str()).and_then(|quote| quote.salt.clone());
        let is_sound = match salt {
            Some(salt) => salt.len() == SALT_DIGITS && taken.insert(salt),
            None => !edit.after.iter().any(is_revocation),
        };
        verdict.require(is_sound, || format!("{edit:?} has no salt of its own"));
    }
}

/// The revocations that shut someone out on every peer that has them, whatever else it has or
/// lacks: no grant to them follows, and the author is a founder whom nothing can silence. That is so
/// if every revocation of the founder either keeps this one or can never outrank the founder.
fn lasting_removals(graph: &Graph, person: &str) -> BTreeSet<Index> {
    let (seats, founders) = (graph.seats(), &graph.founding().admins);
    let revocations = |of| graph.all().filter(move |&x| revokes(graph.operation(x), of));
    let lasting = revocations(person).filter(|&revocation| {
        let author = &graph.operation(revocation).by;
        let Some(rank) = founders.iter().position(|founder| founder == author) else {
            return false;
        };
        let is_harmless = |other| {
            graph.keep_reaches(other, revocation) || !could_outrank(graph, other, &founders[..rank])
        };
        revocations(author).all(is_harmless)
            && seats.iter().all(|&seat| seat.holder != person || graph.closes(revocation, seat))
    });
    lasting.collect()
}

/// Whether, on some peer, a revocation might be carried or be passed by one of some `seniors`.
fn could_outrank(graph: &Graph, revocation: Index, seniors: &[Name]) -> bool {
    let endorsements = graph.all().filter(|&x| graph.motion(x) == Some(revocation));
    let endorsers = BTreeSet::from_iter(endorsements.map(|x| &graph.operation(x).by));
    let mut charters = graph.all().filter(|&x| graph.operation(x).act.is_charter());
    let could_carry = |charter| {
        let (trustees, quorum) = graph.trustees(charter);
        let votes = trustees.iter().filter(|trustee| endorsers.contains(trustee)).count();
        votes >= quorum || graph.upholds(charter, revocation)
    };
    let author = &graph.operation(revocation).by;
    seniors.iter().any(|senior| senior == author || endorsers.contains(senior))
        || charters.any(could_carry)
}
