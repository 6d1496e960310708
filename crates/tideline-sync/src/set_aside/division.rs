//! Dividing a copy of a dossier into what stays in its log and what is set aside. This takes a
//! second or two for a large dossier, and any thread can do it.

use std::collections::{BTreeMap, BTreeSet};

use tideline_core::{
    Batch, Block, Dossier, Key, Op, Pack, Refusal, VerifiedPack,
    graph::{BranchId, Cut, Graph},
};

use super::{
    burden::{burdens, heavy_burdens},
    manifest::{Manifest, Part},
};

/// The work of dividing, from [`Replica::begin_division`](crate::Replica::begin_division).
pub struct Division {
    pub(super) copy: Dossier,
    pub(super) me: Key,
    /// What is set aside already.
    pub(super) earlier: Manifest,
    /// Where the operations end that are in the copy and have been taken out of the log.
    pub(super) unstored: Cut,
    /// Whether some of that is needed again, so that the log must be rewritten in any case.
    pub(super) is_required: bool,
    /// Whether nothing may leave the log, because the host [bars](crate::Replica::bar) someone who is a
    /// member or could make himself one again. That bar may rest on a record among the excluded work.
    pub(super) keeps_all: bool,
}

/// What a host should store. [The module](super) says in which order.
pub struct Divided {
    /// The blocks that are to replace the log's.
    pub blocks: Vec<Block>,
    /// A [snapshot](Dossier::snapshot) of those.
    pub snapshot: Vec<u8>,
    /// The packs of all that is to be set aside, including what was before.
    pub packs: Vec<Vec<u8>>,
    /// Their manifest.
    pub manifest: Manifest,
    /// The end of the replica's graph when it was copied.
    pub end: Op,
}

impl Division {
    /// Whether there is enough to set aside, now that the past of what must stay has been walked.
    pub fn is_worthwhile(&self) -> bool {
        self.is_required || {
            let mut settled = self.what_stays();
            settled.merge(&self.unstored);
            !heavy_burdens(&self.copy, &settled, self.me, &self.earlier).is_empty()
        }
    }

    /// Divides the copy together with the packs that are set aside already, so that nothing is stored
    /// twice. It fails if those lack anything, which the host should then
    /// [bring back](crate::Replica::bring_back) to put on record.
    pub fn run(mut self, earlier_packs: &[Vec<u8>]) -> Result<Divided, Refusal> {
        let end = self.copy.graph().end();
        if !add_to_copy(&mut self.copy, earlier_packs, &self.earlier) {
            return Err(Refusal::MissingAncestor);
        }
        let (graph, kept) = (self.copy.graph(), self.what_stays());
        let packs = graph.packs(&mut kept.clone(), &graph.whole())?;
        let (rest, blocks) = rebuild(graph, &kept)?;
        // Nothing leaves the log on the strength of the reasoning above alone.
        if rest.now().essentials_digest() != self.copy.now().essentials_digest() {
            return Err(Refusal::MissingAncestor);
        }
        let arrivals = self.earlier.arrivals().with_all_beyond(graph, &kept);
        let manifest = Manifest::new(self.parts_beyond(&kept), arrivals, &self.copy);
        Ok(Divided { blocks, snapshot: rest.snapshot(), packs, manifest, end })
    }

    /// All but the heavy burdens, though with the removals that have lapsed among those, with its whole past, and on as far as the signatures that prove it.
    fn what_stays(&self) -> Cut {
        if self.keeps_all {
            return self.copy.graph().whole();
        }
        let (graph, essentials) = (self.copy.graph(), self.copy.now().essentials());
        let heavy = heavy_burdens(&self.copy, &essentials, self.me, &self.earlier);
        let lapsed = Vec::from_iter(heavy.values().flat_map(|it| it.lapsed_removals(&self.copy)));
        let heavy = BTreeSet::from_iter(heavy.values().flat_map(|burden| &burden.branches));
        // The user's own work always stays, or their next operation would fork their log.
        let others =
            graph.branches().filter(|(id, it)| !heavy.contains(id) || it.author == self.me);
        let tips = essentials.tips(graph).into_iter().chain(others.map(|(_, it)| it.tip()));
        let mut kept = Cut::default();
        graph.add_provable_history(&mut kept, tips.chain(lapsed));
        kept
    }

    fn parts_beyond(&self, kept: &Cut) -> Vec<Part> {
        let (graph, mut parts) = (self.copy.graph(), Vec::new());
        let mut sizes = BTreeMap::<BranchId, u64>::new();
        for piece in graph.pieces_between(kept, &graph.whole()) {
            *sizes.entry(piece.branch()).or_default() += piece.size();
        }
        for (sponsor, burden) in burdens(&self.copy, kept) {
            parts.extend(burden.branches.into_iter().map(|id| {
                let branch = graph.branch(id);
                let operations = branch.seqs.end - kept.seqs(graph, id).end;
                let (tip, bytes) = (graph.name(branch.tip()), sizes.get(&id).copied().unwrap_or(0));
                Part { tip, author: branch.author, sponsor, operations, bytes }
            }));
        }
        parts
    }
}

/// A dossier of just `kept`, and its blocks. Every id and signature is checked afresh.
fn rebuild(graph: &Graph, kept: &Cut) -> Result<(Dossier, Vec<Block>), Refusal> {
    let (mut rest, mut have) = (Dossier::new(graph.ledger().dossier()), Cut::default());
    let mut blocks = Vec::new();
    while let Some(pack) = graph.next_pack(&mut have, kept)? {
        let batch = rest.stage(&Pack::decode(&pack)?.verify()?)?;
        blocks.extend(batch.blocks().map(|(_, block)| block));
        batch.commit();
    }
    Ok((rest, blocks))
}

/// Adds the packs that were set aside to a copy of a dossier, for someone who wants to read it all.
/// Says whether it then holds all that `manifest` lists.
pub fn add_to_copy(copy: &mut Dossier, packs: &[Vec<u8>], manifest: &Manifest) -> bool {
    take_all(&mut verified(packs), |pack| copy.stage(pack).map(Batch::commit).is_ok());
    manifest.absent(copy.graph()).next().is_none()
}

/// Those of `packs` that are sound.
pub(super) fn verified(packs: &[Vec<u8>]) -> Vec<VerifiedPack> {
    packs.iter().filter_map(|pack| Pack::decode(pack).ok()?.verify().ok()).collect()
}

/// Gives `take` each of `waiting` until it has taken all that it can, and leaves the rest. It says
/// whether it took one. After a crash there may be packs of two divisions, which need not be in order
/// of ancestry.
pub(super) fn take_all(
    waiting: &mut Vec<VerifiedPack>,
    mut take: impl FnMut(&VerifiedPack) -> bool,
) {
    let mut before = usize::MAX;
    while waiting.len() < std::mem::replace(&mut before, waiting.len()) {
        waiting.retain(|pack| !take(pack));
    }
}
