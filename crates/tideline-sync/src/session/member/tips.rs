//! Which tips are named one by one, and which are summed up in a few digests.
//!
//! An honest log has one tip, or a few. But an attacker can make any number, and excluded work
//! differs from peer to peer for ever. So a log that is crowded, or in which nothing is essential,
//! is only summarised. Its tips are asked about later, if the digests differ and there is something
//! to send on them.

use std::collections::{BTreeMap, BTreeSet};

use tideline_core::{
    Digest, Op,
    graph::{Cut, Graph, Name},
};

use crate::{Message, Query, TipSummary, limits};

/// Every tip of one replica.
pub(super) struct AllTips {
    /// The tips of the logs that are named.
    pub listed: Vec<Op>,
    /// The tips of the essentials in the other logs.
    essential: Vec<Op>,
    /// The tips of the other logs that are not essential.
    excluded: Vec<Op>,
}

impl AllTips {
    pub fn of(graph: &Graph, essentials: &Cut) -> Self {
        let mut all = Self { listed: Vec::new(), essential: Vec::new(), excluded: Vec::new() };
        let mut is_listed = vec![false; graph.branches().len()];
        for (id, branch) in graph.branches() {
            let log = graph.branches_of(branch.author, branch.log);
            let lists_log = log[0] == id
                && log.len() <= limits::LISTED_BRANCHES
                && log.len() + all.listed.len() <= limits::NAMES
                && log.iter().any(|&id| essentials.end(id) > 0);
            if lists_log {
                all.listed.extend(log.iter().map(|&id| graph.branch(id).tip()));
                log.iter().for_each(|id| is_listed[id.0 as usize] = true);
            } else if !is_listed[id.0 as usize] && essentials.end(id) < branch.seqs.end {
                all.excluded.push(branch.tip());
            }
        }
        all.essential = essentials.tips(graph);
        all.essential.retain(|&tip| !is_listed[graph.position(tip).0.0 as usize]);
        all
    }

    /// Ceases to list the tips that a peer has just named as its own, and returns a bit for each of
    /// those names. Between colleagues who meet often, that is nearly all of them.
    pub fn leave_out(&mut self, theirs: &[Option<Op>]) -> Vec<u8> {
        let mut differing = BTreeSet::from_iter(self.listed.iter().copied());
        let mut bits = vec![0; theirs.len().div_ceil(8)];
        for (index, tip) in theirs.iter().enumerate() {
            bits[index / 8] |= u8::from(tip.is_some_and(|it| differing.remove(&it))) << (index % 8);
        }
        self.listed.retain(|tip| differing.contains(tip));
        bits
    }

    pub fn summary(&self, graph: &Graph) -> TipSummary {
        let summarise = |tips: &[Op]| {
            let count = tips.len().div_ceil(limits::TIPS_A_DIGEST).min(limits::SUMMARY_DIGESTS);
            buckets(graph, tips, count).iter().map(|bucket| digest(graph, bucket)).collect()
        };
        TipSummary { essential: summarise(&self.essential), excluded: summarise(&self.excluded) }
    }

    /// Adds to `confirmed` what a peer's summary shows it to hold. Returns our other unlisted tips,
    /// which it may or may not hold.
    pub fn compare(&self, graph: &Graph, theirs: &TipSummary, confirmed: &mut Cut) -> Cut {
        if theirs.is_empty() {
            return Cut::default();
        }
        let classes = [(&self.essential, &theirs.essential), (&self.excluded, &theirs.excluded)];
        for (tips, digests) in classes {
            for (bucket, theirs) in buckets(graph, tips, digests.len()).iter().zip(digests) {
                if digest(graph, bucket) == *theirs {
                    bucket.iter().for_each(|&tip| confirmed.insert(graph, tip));
                }
            }
        }
        let unlisted = self.essential.iter().chain(&self.excluded).copied();
        graph.cut_of(unlisted.filter(|&tip| !confirmed.contains(graph, tip)))
    }
}

/// The tips that a peer named and we lacked. A catch-up brings a hundred or so, and the receipt for
/// each is a bit in place of a name.
#[derive(Debug, Default)]
pub(super) struct AwaitedTips {
    /// The number of the query that named them.
    query: u32,
    /// The place of each in that query.
    places: BTreeMap<Name, usize>,
}

impl AwaitedTips {
    /// `found` has an entry for each name of the query.
    pub fn new(query: &Query, found: &[Option<Op>]) -> Self {
        let places = query.names.iter().copied().zip(0..).filter(|&(_, at)| found[at].is_none());
        Self { query: query.number, places: places.collect() }
    }

    /// Takes the awaited tips out of `names`, and returns the receipt for them.
    pub fn receipt(&mut self, names: &mut Vec<Name>) -> Option<Message> {
        let mut bits = Vec::new();
        names.retain(|name| {
            let Some(place) = self.places.remove(name) else { return true };
            bits.resize(bits.len().max(place / 8 + 1), 0);
            bits[place / 8] |= 1 << (place % 8);
            false
        });
        (!bits.is_empty()).then_some(Message::GotTips(self.query, bits))
    }
}

/// Deals tips out by their ids, so that one that differs spoils only one digest.
fn buckets(graph: &Graph, tips: &[Op], count: usize) -> Vec<Vec<Op>> {
    let mut buckets = vec![Vec::new(); count];
    for &tip in tips.iter().filter(|_| count > 0) {
        buckets[usize::from(graph.id(tip).0[0]) % count].push(tip);
    }
    buckets
}

fn digest(graph: &Graph, tips: &[Op]) -> Digest {
    Digest::of_set(tips.iter().map(|&tip| graph.id(tip)))
}
