//! Which tips are named one by one, and which are summed up in a few digests.
//!
//! An honest log has one tip, or a few. But an attacker can make any number, and excluded work
//! differs from peer to peer for ever. So a log that is crowded, or in which nothing is essential,
//! is only summarised. Its tips are asked about later, if the digests differ and there is something
//! to send on them.
//!
//! Most tips are [abridged](Name::abridged). Whoever finds one says what they took it for, in a
//! [`Message::Found`], and if that was another fork the two begin again with full names. They may part
//! before that, so each comes with a pin, by which it is awaited.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
};

use tideline_core::{
    Digest, Key, Log, Op,
    graph::{Cut, Graph, Name, PinSalt},
};

use crate::{
    Message, Query, TipSummary, limits,
    session::{
        holdings::{Holdings, is_set},
        local::Local,
    },
};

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

    /// Puts last, and in order, the listed tips that may be abridged, and returns how many are not.
    /// Those are of permissions, of forked logs, and the user's own, whose loss must never go unseen.
    pub fn put_abridged_last(&mut self, Local { graph, me, .. }: Local) -> usize {
        let order = |&tip: &Op| {
            let branch = graph.branch(graph.position(tip).0);
            let is_plain = branch.log == Log::Edits
                && branch.author != me
                && graph.branches_of(branch.author, branch.log).len() == 1;
            is_plain.then_some(branch.author)
        };
        self.listed.sort_by_cached_key(order);
        self.listed.partition_point(|tip| order(tip).is_none())
    }

    /// The operations that are 1, 4, 16 … before the listed tips of the longest logs of permissions.
    pub fn earlier(&self, graph: &Graph) -> Box<[Name]> {
        let branches = self.listed.iter().map(|&tip| graph.branch(graph.position(tip).0));
        let mut long =
            Vec::from_iter(branches.filter(|it| {
                it.log == Log::Permissions && it.seqs.len() > limits::SHORT_LEDGER_LOG
            }));
        long.sort_by_key(|it| Reverse(it.seqs.len()));
        let earlier = long.into_iter().flat_map(|branch| {
            let distances = std::iter::successors(Some(1usize), |it| it.checked_mul(4));
            distances.map_while(|back| Some(branch.op_at(branch.seqs.clone().nth_back(back)?)))
        });
        earlier.take(limits::EARLIER_NAMES).map(|op| graph.name(op)).collect()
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

    /// Takes the awaited ones out of `tips`. Returns the receipt for those, and the names of the others.
    pub fn receipt(&mut self, graph: &Graph, tips: &[Op]) -> (Vec<Message>, Vec<Name>) {
        let (mut bits, mut found, mut others, mut is_loose) = (vec![], vec![], vec![], false);
        for (&tip, name) in tips.iter().map(|tip| (tip, graph.name(*tip))) {
            let exact = self.places.remove(&name);
            let Some(place) = exact.or_else(|| self.places.remove(&name.abridged())) else {
                others.push(name);
                continue;
            };
            bits.resize(bits.len().max(place / 8 + 1), 0);
            bits[place / 8] |= 1 << (place % 8);
            found.push(tip);
            is_loose |= exact.is_none();
        }
        let check =
            is_loose.then(|| Message::Found(self.query, bits.clone(), digest(graph, &found)));
        let receipt = (!bits.is_empty()).then_some(Message::GotTips(self.query, bits));
        (check.into_iter().chain(receipt).collect(), others)
    }
}

/// Abridges names that are for `peer`, and gives their pins.
pub(super) fn abridge(local: Local, peer: Key, names: &mut [Name]) -> Box<[u8]> {
    if names.is_empty() {
        return Box::default();
    }
    // Nobody else can foresee a signature.
    let words = [b"tideline 8: the salt of pins".as_slice(), &peer.0, &local.now.to_le_bytes()];
    let signature = local.signer.sign(&words.concat());
    let salt: PinSalt = std::array::from_fn(|index| signature[index]);
    let pins = names.iter_mut().flat_map(|it| std::mem::replace(it, it.abridged()).pin(salt));
    salt.into_iter().chain(pins).collect()
}

/// Each of `names` that is abridged, with its pinned form.
pub(super) fn pinned(names: &[Name], pins: &[u8]) -> BTreeMap<Name, Name> {
    let Some((&salt, pins)) = pins.split_first_chunk() else { return BTreeMap::new() };
    let names = names.iter().filter(|it| it.is_abridged());
    names.zip(pins.as_chunks().0).map(|(&name, &pin)| (name, name.pinned(salt, pin))).collect()
}

/// What lets the maker of a query check what its names were `found` to be, if any of those is abridged.
/// Those that fit their pins are no longer awaited.
pub(super) fn check_of(
    graph: &Graph,
    query: &Query,
    found: &[Option<Op>],
    bits: &[u8],
    holdings: &mut Holdings,
) -> Option<Message> {
    let is_loose =
        query.names.iter().zip(found).any(|(name, op)| op.is_some() && name.is_abridged());
    let ids = query.names.iter().zip(found).filter_map(|(name, op)| {
        let id = graph.id((*op)?);
        holdings.unpin_if(name, |pinned| pinned.stands_for_id(id));
        Some(id)
    });
    is_loose.then(|| Message::Found(query.number, bits.into(), Digest::of_set(ids)))
}

/// Whether those of the `named` tips that have a bit are what a peer has `found`.
pub(super) fn are_found(graph: &Graph, named: &[Op], bits: &[u8], found: Digest) -> bool {
    let meant = named.iter().enumerate().filter(|&(index, _)| is_set(bits, index));
    Digest::of_set(meant.map(|(_, &tip)| graph.id(tip))) == found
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
