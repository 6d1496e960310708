//! Reconciliation: working out what a peer holds, from names alone.
//!
//! A tip of theirs that is here tells all about its log. One that is not leaves a doubt: they are
//! ahead, or on a fork. If it is further along than ours, they are presumed to be ahead, which
//! saves a round trip and is checked anyway. Otherwise probes, spaced ever wider, find the fork.
//! A doubt is settled only when there is something to send on its branch.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use tideline_core::{
    Log, Op, Pack,
    graph::{Branch, BranchId, Cut, Graph, Name},
};

use super::conversation::Conversation;
use crate::{Message, Query, limits};

/// What a peer is known to hold, in one epoch.
#[derive(Debug, Default)]
pub(super) struct Holdings {
    /// What they have said or shown that they hold.
    pub confirmed: Cut,
    /// It ends at the tips that they last told of or sent, whose signatures they must have had.
    pub signed: Cut,
    /// What they have been sent besides.
    pub sent: Cut,
    /// What they hold, we lack, and we have not asked them for.
    pub offered: BTreeSet<Name>,
    /// What they hold, we lack, and we have asked them for.
    pub asked: BTreeSet<Name>,
    /// Their abridged tips that we lack, or have only a look-alike of, each with its pinned form.
    pub pinned: BTreeMap<Name, Name>,
    pub listing: Listing,
    unanswered: BTreeMap<u32, Vec<Op>>,
    has_answered: bool,
    /// The branches on which they have denied holding something.
    denied: BTreeSet<BranchId>,
    probed: BTreeSet<BranchId>,
}

/// What follows from the absence of a name among a peer's tips.
#[derive(Debug, Default)]
pub(super) enum Listing {
    /// Nothing: they gave us no tips.
    #[default]
    Withheld,
    /// That they lack the operation, unless it is on one of these branches.
    CompleteBut(Cut),
}

/// What a peer holds or has been sent, as far as can be told now.
pub(super) struct Estimate {
    pub held: Cut,
    /// The branches on which that is only presumed, in order.
    presumed: Vec<BranchId>,
}

impl Holdings {
    /// Their digest is ours, so they hold exactly `whole`.
    pub fn exactly(whole: Cut) -> Self {
        let listing = Listing::CompleteBut(Cut::default());
        Self { signed: whole.clone(), confirmed: whole, listing, ..Self::default() }
    }

    /// Notes that they hold these, and returns a bit for each that we can `find`.
    pub fn note_held(
        &mut self,
        graph: &Graph,
        names: &[Name],
        mut find: impl FnMut(&Name) -> Option<Op>,
    ) -> Vec<u8> {
        let mut bits = vec![0; names.len().div_ceil(8)];
        for (index, op) in names.iter().enumerate().filter_map(|(at, name)| Some((at, find(name)?)))
        {
            self.confirmed.insert(graph, op);
            bits[index / 8] |= 1 << (index % 8);
        }
        bits
    }

    /// As [`Holdings::note_held`], for names that are tips of theirs. Those that we cannot find are
    /// on offer. If too many are, digests will differ and a later epoch will bring the rest.
    pub fn note_tips(
        &mut self,
        graph: &Graph,
        names: &[Name],
        mut find: impl FnMut(&Name) -> Option<Op>,
    ) -> Vec<u8> {
        let (mut signed, mut unknown) = (std::mem::take(&mut self.signed), Vec::new());
        let bits = self.note_held(graph, names, |name| {
            let found = find(name);
            match found {
                Some(op) => signed.insert(graph, op),
                None => unknown.push(*name),
            }
            found
        });
        self.signed = signed;
        unknown.retain(|name| !self.asked.contains(name));
        let room = limits::NAMES.saturating_sub(self.offered.len() + self.asked.len());
        self.offered.extend(unknown.into_iter().take(room));
        bits
    }

    /// Notes which of the tips that we named are theirs too, or have become so.
    pub fn note_same_tips(&mut self, graph: &Graph, ours: &[Op], bits: &[u8]) {
        for (_, &tip) in ours.iter().enumerate().filter(|&(index, _)| is_set(bits, index)) {
            self.confirmed.insert(graph, tip);
            self.signed.insert(graph, tip);
        }
    }

    /// Notes that a pack of theirs was taken, and returns the operations that it has signatures for.
    pub fn note_pack(&mut self, graph: &Graph, pack: &Pack) -> Vec<Op> {
        let signed = Vec::from_iter(pack.signed_in(graph));
        for &op in &signed {
            self.confirmed.insert(graph, op);
            self.signed.insert(graph, op);
        }
        signed
    }

    /// Whether we have asked them for a permission operation that has not come.
    pub fn has_unknown_permissions(&self) -> bool {
        self.asked.iter().any(|name| name.log == Log::Permissions)
    }

    /// Whether we have asked them for this, perhaps by a name of another length.
    pub fn has_asked_for(&self, name: &Name) -> bool {
        self.asked.range(name.alike()).any(|it| it.stands_for(name) || name.stands_for(it))
    }

    /// Notes that we have asked for all that is on offer.
    pub fn ask_for_all(&mut self) {
        self.asked.append(&mut self.offered);
    }

    /// Looks again for what was unknown, now that the graph has gained these seqs of a branch.
    pub fn grew(&mut self, graph: &Graph, branch: &Branch, from_seq: u32) {
        for seq in self.unknown_seqs(branch, from_seq..branch.seqs.end) {
            let op = branch.op_at(seq);
            let name = graph.name(op);
            self.unpin_if(&name.abridged(), |pinned| pinned.stands_for(&name));
            let mut take = |name| self.offered.remove(&name) | self.asked.remove(&name);
            if take(name) | take(name.abridged()) {
                self.signed.insert(graph, op);
                self.confirmed.insert(graph, op);
            }
        }
    }

    /// Forgets the pin of an `abridged` tip, if the very operation is here.
    pub fn unpin_if(&mut self, abridged: &Name, is_here: impl FnOnce(&Name) -> bool) {
        if self.pinned.get(abridged).is_some_and(is_here) {
            self.pinned.remove(abridged);
        }
    }

    /// What they hold and we lack, by names for which no look-alike passes.
    pub fn lacking(&self) -> impl Iterator<Item = Name> {
        let named = self.offered.iter().chain(&self.asked);
        named.filter(|it| !self.pinned.contains_key(it)).chain(self.pinned.values()).copied()
    }

    /// The places among `seqs` of a branch's log at which they hold something that we lack.
    fn unknown_seqs(&self, branch: &Branch, seqs: Range<u32>) -> Vec<u32> {
        let next = |from: u32| self.first_unknown(branch, from..seqs.end);
        std::iter::successors(next(seqs.start), |&seq| next(seq + 1)).collect()
    }

    fn first_unknown(&self, branch: &Branch, seqs: Range<u32>) -> Option<u32> {
        let names = (!seqs.is_empty()).then(|| Name::all_at(branch.author, branch.log, seqs))?;
        let firsts = [&self.offered, &self.asked].map(|set| set.range(names.clone()).next());
        firsts.into_iter().flatten().map(|name| name.seq).min()
    }

    /// A query about at most [`limits::NAMES`] operations, whose answer is then awaited.
    pub fn query(&mut self, graph: &Graph, number: u32, ops: &[Op]) -> Query {
        self.unanswered.insert(number, ops.into());
        Query { number, names: ops.iter().map(|&op| graph.name(op)).collect() }
    }

    /// Takes an answer. One to a query of an earlier epoch says nothing.
    pub fn on_holds(&mut self, graph: &Graph, number: u32, bits: &[u8]) {
        self.has_answered |= self.unanswered.contains_key(&number);
        for (index, op) in self.unanswered.remove(&number).into_iter().flatten().enumerate() {
            if is_set(bits, index) {
                self.confirmed.insert(graph, op);
            } else {
                self.denied.insert(graph.position(op).0);
            }
        }
    }

    pub fn is_waiting(&self) -> bool {
        !self.unanswered.is_empty()
    }

    /// Whether they have answered the query in our tips, which is the first of an epoch.
    pub fn has_answered_tips(&self) -> bool {
        self.has_answered || !self.is_waiting()
    }

    /// Whether nothing should be sent until probes are answered.
    pub fn is_probing(&self) -> bool {
        self.is_waiting() && !self.probed.is_empty()
    }

    /// Whether they hold, or have been sent, all of `wanted`.
    pub fn covers(&self, wanted: &Cut) -> bool {
        wanted.branches_beyond(&self.confirmed).all(|id| wanted.end(id) <= self.sent.end(id))
    }

    /// What they hold or have been sent, with nothing presumed.
    pub fn certain(&self) -> Estimate {
        let mut held = self.confirmed.clone();
        held.merge(&self.sent);
        Estimate { held, presumed: Vec::new() }
    }

    /// The same, and all of each unforked log in which they seem to be ahead.
    pub fn presumed(&self, graph: &Graph) -> Estimate {
        let mut estimate = self.certain();
        if matches!(self.listing, Listing::Withheld) || self.offered.len() + self.asked.len() == 0 {
            return estimate;
        }
        for id in Vec::from_iter(graph.whole().branches_beyond(&estimate.held)) {
            let branch = graph.branch(id);
            let is_ahead = graph.branches_of(branch.author, branch.log).len() == 1
                && self.first_unknown(branch, 0..u32::MAX) >= Some(branch.seqs.end)
                && !self.denied.contains(&id)
                && !self.probed.contains(&id);
            if is_ahead {
                estimate.held.insert(graph, branch.tip());
                estimate.presumed.push(id);
            }
        }
        estimate
    }

    /// The branches on which `wanted` has more than `held`, and they may hold more than we know.
    pub fn doubts(&self, graph: &Graph, held: &Cut, wanted: &Cut) -> Vec<BranchId> {
        let is_doubtful = |&id: &BranchId| match &self.listing {
            _ if self.probed.contains(&id) => false,
            Listing::Withheld => true,
            Listing::CompleteBut(unlisted) => {
                unlisted.end(id) > 0 || self.first_unknown(graph.branch(id), 0..u32::MAX).is_some()
            }
        };
        wanted.branches_beyond(held).filter(is_doubtful).collect()
    }

    /// Asks how much they hold of some branches, naming only operations `within` a cut.
    pub fn probe(
        &mut self,
        conversation: &mut Conversation,
        graph: &Graph,
        branches: Vec<BranchId>,
        within: &Cut,
    ) {
        let held = self.certain().held;
        let unsure = |id| held.seqs(graph, id).end..within.end(id);
        let ops =
            Vec::from_iter(branches.iter().flat_map(|&id| probes(graph.branch(id), unsure(id))));
        self.probed.extend(branches);
        for part in ops.chunks(limits::NAMES) {
            let query = self.query(graph, conversation.next_query(), part);
            conversation.say(Message::Probe(query));
        }
    }

    /// They have declined a pack, and so probably all that came after it.
    pub fn forget_sent(&mut self) {
        self.sent = Cut::default();
    }

    /// Notes that they have been sent what makes an estimate true, presumptions apart.
    pub fn note_sent(&mut self, graph: &Graph, Estimate { held, presumed }: &Estimate) {
        let is_sent = |id: &BranchId| presumed.binary_search(id).is_err();
        for id in Vec::from_iter(held.branches_beyond(&self.sent).filter(is_sent)) {
            self.sent.insert(graph, graph.branch(id).op_at(held.end(id) - 1));
        }
    }
}

pub(super) fn is_set(bits: &[u8], index: usize) -> bool {
    bits.get(index / 8).is_some_and(|byte| byte >> (index % 8) & 1 == 1)
}

/// Operations from the last of `seqs` back to the first, each a quarter further than the last. So at
/// most a quarter more than the difference is sent needlessly, for a few dozen names.
fn probes(branch: &Branch, seqs: Range<u32>) -> impl Iterator<Item = Op> {
    let span = seqs.end - seqs.start;
    let distances = std::iter::successors(Some(1), move |&back| {
        (back < span).then(|| span.min(back + 1 + back / 4))
    });
    distances.map(move |back| branch.op_at(seqs.end - back))
}
