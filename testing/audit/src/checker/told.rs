//! Everyone who is removed in the end, and has a copy, knows it.
//!
//! A former member may read only the past that the revocations of a seat share. What removes them
//! may follow an edit that is not in it, and so can never be applied. Only then may their status call the
//! removal announced. It never calls them a member.
//!
//! Only members owe the removed anything but word. So a warning is also enough if every peer with a copy is removed.

use std::collections::BTreeSet;

use tideline_model::{
    graph::{Graph, Index, Seat},
    rule::{self, Decision},
    scenario::{Act, History, Role},
};

use super::{Verdict, evidence::Evidence};
use crate::record::short;

pub fn check(evidence: &Evidence) -> Verdict {
    let mut verdict = Verdict::default();
    let history = evidence.final_history();
    let Ok(graph) = Graph::new(&history) else { return verdict };
    let decision = rule::decide(&graph);
    let removed = decision.outcome().removed;
    let mut holders = evidence.last_words().into_iter().filter(|(_, (_, it))| it.is_some());
    let are_all_removed = holders.all(|(peer, _)| removed.contains_key(peer));
    for (peer, (entry, reading)) in evidence.last_words() {
        let Some(reading) = reading.filter(|reading| reading.status.complete) else { continue };
        if removed.contains_key(peer) {
            let alerts = |concern| reading.alerts(concern, peer);
            let can_only_be_warned = || {
                let state = evidence.model(&within_reach(&graph, &decision, peer, &reading.log));
                state.is_ok_and(|state| state.roster.members.contains_key(peer))
            };
            let knows = match reading.status.standing.as_deref() {
                Some("final" | "contestable") => alerts("removed"),
                Some("announced") => {
                    alerts("removal_expected") && (are_all_removed || can_only_be_warned())
                }
                _ => false,
            };
            verdict.require(knows, || format!("{} does not know", evidence.who(entry)));
        }
    }
    verdict
}

/// What a former member has or may read, and the permission operations that need no more.
fn within_reach(graph: &Graph, decision: &Decision, person: &str, log: &[String]) -> History {
    let is_closed = |seat| graph.all().any(|x| graph.closes(x, seat) && decision.takes_effect(x));
    let seats = graph.seats().into_iter().filter(|seat| seat.holder == person);
    let seats = seats.filter(|&seat| decision.takes_effect(seat.grant) && is_closed(seat));
    let seats = Vec::from_iter(seats.map(|seat| (seat, bounds(graph, decision, seat))));
    // The past of a revocation whose author knew them to be out already is not theirs to read. Its
    // author may have had notice of any revocation that the seat in question was given in spite of.
    let saw_a_member = |x: Index, closing: &BTreeSet<Index>| {
        let past = graph.past(x);
        seats.iter().any(|(seat, bounds)| {
            past.contains(&seat.grant) && past.is_disjoint(bounds) && bounds.is_subset(closing)
        })
    };
    let closings = seats.iter().map(|(_, bounds)| bounds);
    let closings = Vec::from_iter(closings.filter(|it| it.iter().any(|&x| saw_a_member(x, it))));
    let is_readable = |x: &Index| {
        closings.iter().any(|revocations| revocations.iter().all(|&it| graph.past(it).contains(x)))
    };
    let log = BTreeSet::from_iter(log.iter().map(String::as_str));
    let mut reached = BTreeSet::new();
    for x in graph.all() {
        let operation = graph.operation(x);
        let needs_no_more = operation.act != Act::Edit && graph.past(x).is_subset(&reached);
        if needs_no_more || is_readable(&x) || log.contains(short(&operation.id)) {
            reached.insert(x);
        }
    }
    // A revocation that has fallen is not the removal of which they must learn, though it would seem
    // to stand to someone who lacks what felled it. It is owed only as the past of something else.
    // So is a fallen grant, which removes nobody and may have such a revocation in its own past.
    let has_fallen =
        |x| graph.operation(x).act.is_grant_or_revocation() && !decision.takes_effect(x);
    let is_owed = |&x: &Index| {
        !has_fallen(graph.motion(x).unwrap_or(x)) || log.contains(short(&graph.operation(x).id))
    };
    let owed = reached.into_iter().filter(is_owed);
    let with_past =
        BTreeSet::from_iter(owed.flat_map(|x| graph.past(x).iter().copied().chain([x])));
    let operations = with_past.into_iter().map(|x| graph.operation(x).clone());
    History { name: String::new(), operations: operations.collect() }
}

/// The revocations whose shared past the holder of a closed seat is sent: all that close it, standing
/// or fallen, and the fallen ones that would have made its grant fall.
fn bounds(graph: &Graph, decision: &Decision, seat: Seat) -> BTreeSet<Index> {
    let mut revocations = BTreeSet::from_iter(graph.all().filter(|&x| graph.closes(x, seat)));
    let standing =
        Vec::from_iter(revocations.iter().copied().filter(|&x| decision.takes_effect(x)));
    let (mut grants, mut seen) = (vec![seat.grant], BTreeSet::new());
    while let Some(grant) = grants.pop() {
        let is_sponsor = |other: &Seat| other.role == Role::Admin && graph.held(grant, *other);
        for sponsor in graph.seats().into_iter().filter(is_sponsor) {
            revocations.extend(graph.all().filter(|&x| {
                graph.closes(x, sponsor)
                    && !decision.takes_effect(x)
                    && !graph.keep_reaches(x, grant)
                    && standing.iter().any(|&closer| graph.past(closer).contains(&x))
            }));
            grants.extend(seen.insert(sponsor.grant).then_some(sponsor.grant));
        }
    }
    revocations
}
