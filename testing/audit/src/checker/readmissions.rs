//! Who would be a member if an acknowledged grant or contest had not been lost with a disk.
//!
//! Its notice may have survived, and means what the operation means. So the operation is put back,
//! and the model decides whether it wins, whom it lets in, and whether a later removal ends that.

use std::collections::{BTreeSet, HashSet};

use tideline_model::{
    graph::Graph,
    rule,
    scenario::{Act, History, Label, Operation},
};

use super::{authority::revokes, evidence::Evidence};
use crate::record::{Entry, Event, Key, Request};

/// The record cannot show which notices survived, so each loss is tried alone, and then all together.
pub fn members_by_notice(calm: &Evidence, whole: &Graph) -> BTreeSet<Key> {
    let held = calm.final_history();
    let is_lost = |entry: &&Entry| {
        matches!(&entry.event, Event::Signed(Request::Grant(..) | Request::Contest, id)
            if !has(&held, id))
    };
    let lost = Vec::from_iter(calm.entries.iter().filter(is_lost));
    let members_with = |some: &[&Entry]| {
        let mut history = held.clone();
        some.iter().for_each(|answer| put_back(calm, whole, answer, &mut history));
        Graph::new(&history).map(|it| rule::decide(&it).outcome().members).unwrap_or_default()
    };
    lost.chunks(1).chain([&lost[..]]).flat_map(|it| members_with(it).into_keys()).collect()
}

/// A grant that was ever listed goes back as it was. Anything else is written afresh from the request,
/// as if its author had seen all that anyone had heard of by then.
fn put_back(calm: &Evidence, whole: &Graph, answer: &Entry, history: &mut History) {
    let Event::Signed(request, id) = &answer.event else { return };
    if let (Request::Grant(..), Some(grant)) = (request, whole.find(id)) {
        let with_past = whole.past(grant).iter().chain([&grant]).map(|&x| whole.operation(x));
        let missing = Vec::from_iter(with_past.filter(|it| !has(history, &it.id)).cloned());
        return history.operations.extend(missing);
    }
    let earlier = calm.entries.iter().take_while(|it| it.to < answer.to);
    let heard_of = HashSet::<&Label>::from_iter(earlier.filter_map(|entry| match &entry.event {
        Event::Signed(_, id) | Event::Listed(Operation { id, .. }) => Some(id),
        _ => None,
    }));
    let seen = history.operations.iter().filter(|it| it.act != Act::Edit);
    let seen = Vec::from_iter(seen.map(|it| &it.id).filter(|it| heard_of.contains(it)).cloned());
    let acts = match request {
        Request::Grant(who, role) => vec![Act::grant(who, *role)],
        _ => contest(history, &answer.peer, &seen),
    };
    for (place, act) in acts.into_iter().enumerate() {
        let id = if place == 0 && !has(history, id) { id.clone() } else { format!("{id}+{place}") };
        let vote = (format!("{id}+vote"), Act::Endorse { motion: id.clone() });
        let vote = (*request == Request::Contest).then_some(vote);
        for (id, act) in [(id, act)].into_iter().chain(vote) {
            let (by, after) = (answer.peer.clone(), seen.clone());
            history.operations.push(Operation { id, by, prev: None, after, act });
        }
    }
}

/// The revocations by which someone contests the standing removals that they have `seen`.
fn contest(history: &History, person: &str, seen: &[Label]) -> Vec<Act> {
    let Ok(graph) = Graph::new(history) else { return Vec::new() };
    let decision = rule::decide(&graph);
    let seen = Vec::from_iter(seen.iter().filter_map(|id| graph.find(id)));
    let removes_them = |x| revokes(graph.operation(x), person) && decision.takes_effect(x);
    let blows = seen.iter().copied().filter(|&x| removes_them(graph.motion(x).unwrap_or(x)));
    let blows = BTreeSet::from_iter(blows);
    let rivals = BTreeSet::from_iter(blows.iter().map(|&x| &graph.operation(x).by));
    let revoke = |who: &Key| {
        let theirs = seen.iter().filter(|&&x| graph.operation(x).by == *who);
        let kept = theirs.filter(|&&x| graph.branch(x).all(|it| !blows.contains(&it)));
        let keep = kept.map(|&x| graph.operation(x).id.clone()).collect();
        Act::Revoke { who: who.clone(), keep }
    };
    rivals.into_iter().filter(|&who| who != person).map(revoke).collect()
}

fn has(history: &History, id: &str) -> bool {
    history.operations.iter().any(|it| it.id == id)
}
