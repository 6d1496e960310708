//! Telling a flood of forks from a few restored backups.

use tideline_core::{
    Key, Load, Log, Op,
    graph::{BranchId, Graph},
    rule::Roster,
};

use crate::limits;

/// An author whose forks are beyond any innocent explanation.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Flood {
    /// Who.
    pub author: Key,
    /// The proof: the tips of their forks, each signed by them and none reaching another.
    pub tips: Vec<Op>,
}

/// The forks that `author` made since another admin last appointed them, if those are a flood.
/// Only the operations before `end` are considered.
pub(crate) fn flood_by(
    graph: &Graph,
    roster: &Roster,
    load_of: impl Fn(BranchId) -> Load,
    author: Key,
    end: Op,
) -> Option<Flood> {
    let edits = graph.branches_of(author, Log::Edits);
    let logs = [edits, graph.branches_of(author, Log::Permissions)];
    if logs.iter().all(|branches| branches.len() <= 1) {
        return None;
    }
    let ledger = graph.ledger();
    let grants = ledger.seats_of(author).iter().map(|seat| seat.grant);
    let pardons =
        grants.filter(|&grant| roster.stands(grant) && ledger.get(grant).author != author);
    let since = pardons.map(|grant| graph.op_of(grant)).max().unwrap_or(Op(0))..end;
    let is_recent =
        |id: &&BranchId| since.contains(&graph.branch(**id).op_at(graph.branch(**id).seqs.start));
    let forks =
        Vec::from_iter(logs.iter().flat_map(|branches| branches.iter().skip(1)).filter(is_recent));

    // A few forks can be a flood too, if they are large.
    let held = graph.before(end);
    let longest = edits.iter().max_by_key(|&&id| held.end(id));
    let trunk = graph.cut_of(longest.and_then(|&id| held.last(graph, id)));
    let off_trunk = |&id: &BranchId| {
        let [all, on_trunk] = [&held, &trunk].map(|cut| cut.seqs(graph, id).len() as u64);
        load_of(id).counted / all.max(1) * (all - on_trunk)
    };
    let is_heavy =
        !forks.is_empty() && edits.iter().map(off_trunk).sum::<u64>() > limits::FLOOD_WEIGHT;
    (forks.len() >= limits::FLOOD_FORKS || is_heavy).then(|| Flood {
        author,
        tips: logs.concat().into_iter().map(|id| graph.branch(id).tip()).collect(),
    })
}
