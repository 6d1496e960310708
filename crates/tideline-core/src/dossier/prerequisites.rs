//! Finding which of some packs another builds on, without taking any.

use std::ops::Range;

use super::Dossier;
use crate::{Op, VerifiedPack, graph::Graph};

/// How many packs on offer may turn out to be unusable. Each costs a reading of those before it.
const UNUSABLE_PACKS: usize = 4;

impl Dossier {
    /// Those of the packs on `offer` that `pack` cannot be staged without, in their order, which must be
    /// ancestors first. There are none if it needs none of them, or more than them.
    pub fn prerequisites<'a>(
        &mut self,
        pack: &VerifiedPack,
        offer: &[&'a VerifiedPack],
    ) -> Vec<&'a VerifiedPack> {
        let mut offer = offer.to_vec();
        for _ in 0..=UNUSABLE_PACKS {
            let mut draft = self.draft();
            let mut read = |pack: &VerifiedPack| {
                let start = draft.graph().end();
                pack.read_proven(&mut draft, None, &|| false).ok()?;
                Some(start..draft.graph().end())
            };
            let brought = Vec::from_iter(offer.iter().map_while(|pack| read(pack)));
            if brought.len() < offer.len() {
                offer.remove(brought.len());
                continue;
            }
            let Some(own) = read(pack) else { break };
            return in_past_of(draft.graph(), own, &brought).map(|nth| offer[nth]).collect();
        }
        Vec::new()
    }
}

/// The places of the stretches that hold any of the past of `last`, or of another such stretch.
fn in_past_of(
    graph: &Graph,
    last: Range<Op>,
    stretches: &[Range<Op>],
) -> impl Iterator<Item = usize> {
    let mut past = graph.before(stretches.first().unwrap_or(&last).start);
    graph.add_history(&mut past, graph.pieces(last).map(|piece| piece.last()));
    let mut needed = Vec::new();
    for (nth, stretch) in stretches.iter().enumerate().rev() {
        let pieces = || graph.pieces(stretch.clone());
        if pieces().any(|piece| past.contains(graph, piece.first())) {
            graph.add_history(&mut past, pieces().map(|piece| piece.last()));
            needed.push(nth);
        }
    }
    needed.into_iter().rev()
}
