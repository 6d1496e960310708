//! What the author of a [stranded](super::stranded) setting or format is known to have seen. Only that may be
//! overwritten when it is signed again.

use std::{collections::BTreeMap, sync::Arc};

use super::{
    Pack,
    skim::{Link, Place, Skimmed, hint},
};
use crate::{
    Edit, Format, Key, Op,
    graph::{BranchId, Graph},
};

/// What someone had seen when they made one stranded edit.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Outlook {
    pub(crate) author: Key,
    pub(crate) precedent: Precedent,
    /// The edits that their stranded records had named by then, by branch.
    pub(crate) tips: Arc<BTreeMap<BranchId, Op>>,
    /// Their last edit in the graph that is known to have come before the loss.
    pub(crate) last_own: Option<Op>,
    /// When their own clock says that its block was signed.
    pub(crate) signed_at_s: Option<u32>,
}

/// What an edit `replaces`, once any stranded ones have been passed through.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Precedent {
    Nothing,
    Held(Op),
    Lost,
}

/// Follows one author's outlook through the stranded edits.
pub(super) struct Outlooks<'a> {
    graph: &'a Graph,
    latest: Outlook,
    precedents: BTreeMap<Place, Precedent>,
    has_begun: bool,
}

impl<'a> Outlooks<'a> {
    pub fn new(graph: &'a Graph, author: Key) -> Self {
        let (tips, last_own, signed_at_s) = Default::default();
        let latest = Outlook { author, precedent: Precedent::Nothing, tips, last_own, signed_at_s };
        Self { graph, latest, precedents: BTreeMap::new(), has_begun: false }
    }

    /// Goes on to the next pack.
    pub fn begin(&mut self, pack: &Pack) {
        let own = pack.witnesses.iter().filter(|it| it.author == self.latest.author);
        self.latest.signed_at_s = own.map(|it| it.proof.claimed_at_s).max();
    }

    /// Takes in the next edit, and gives its outlook if it is the author's.
    pub fn of(&mut self, Skimmed { place, edit, links }: &Skimmed) -> Option<Outlook> {
        let replaces = match edit {
            Edit::Set { replaces, .. } | Edit::Format(Format { replaces, .. }) => *replaces,
            _ => None,
        };
        let precedent = match replaces.and(links.last()) {
            None => Precedent::Nothing,
            Some(&Link::Held(op)) => Precedent::Held(op),
            Some(Link::Stranded(it)) => *self.precedents.get(it).unwrap_or(&Precedent::Nothing),
            Some(Link::Lost) => Precedent::Lost,
        };
        self.precedents.extend(replaces.map(|_| (*place, precedent)));
        if place.0 != hint(self.latest.author) {
            return None;
        }
        if !std::mem::replace(&mut self.has_begun, true) {
            self.latest.last_own = self.last_signed_before(place.1);
        }
        for link in links.iter().filter(|_| matches!(edit, Edit::Seen { .. })) {
            if let &Link::Held(tip) = link {
                Arc::make_mut(&mut self.latest.tips).insert(self.graph.position(tip).0, tip);
            }
        }
        Some(Outlook { precedent, ..self.latest.clone() })
    }

    /// Their log goes on in the places of the lost edits, so only their clock tells which edits those follow.
    fn last_signed_before(&self, seq: u32) -> Option<Op> {
        let (graph, Outlook { author, signed_at_s, .. }) = (self.graph, &self.latest);
        let earlier = graph.proofs().filter(|&(op, proof)| {
            graph.author(op) == *author
                && graph.entry_of(op).is_none()
                && graph.position(op).1 < seq.saturating_sub(1)
                && Some(proof.claimed_at_s) <= *signed_at_s
        });
        earlier.map(|(op, _)| op).max()
    }
}
