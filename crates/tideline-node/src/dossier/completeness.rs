//! Whether the first copy is all here, and working with half of one.

use tideline_core::{Dossier, OpId, codec::Reader, graph::Name};
use tideline_store::record;
use tokio::time::timeout;

use super::open::OpenDossier;
use crate::{Error, Peer, limits};

impl Peer {
    /// Gives a first copy time to be completed, for as long as anyone is connected. A colleague's word that it is whole
    /// follows the last pack, so the user can see everything before she may sign.
    /// Returns the copy as it was before the wait, unless that was complete.
    pub async fn await_completion(&self, id: OpId) -> Option<Dossier> {
        if self.state().summary(id).is_some_and(|it| it.complete) {
            return None;
        }
        let half = self.with(id, |open| (!open.is_complete()).then(|| open.dossier().clone()));
        let half = half.await.ok()??;
        let is_over = |open: &mut OpenDossier| {
            (open.is_complete() || open.replica.peers().next().is_none()).then_some(())
        };
        _ = timeout(limits::COMPLETION_PATIENCE, self.until(id, is_over)).await;
        Some(half)
    }
}

impl OpenDossier {
    /// Declares the first copy complete, because a whole bundle has been imported.
    ///
    /// It fails unless the disk says so too.
    pub fn complete_by_bundle(&mut self) -> Result<(), Error> {
        let is_news = !self.is_complete()
            || self.records().contains(record::INCOMPLETE)?
            || self.damage_records.inventory().is_incomplete();
        self.replica.complete_from_bundle(self.peer.now());
        self.publish();
        if is_news && self.is_complete() {
            self.damage_records.save_inventory_now(&mut self.replica)?;
            self.forget_incompleteness()?;
        }
        Ok(())
    }

    /// Whether the user works with half a first copy, whose rest is not known to have come.
    pub fn is_half_copy(&self) -> bool {
        self.is_half_copy
    }

    /// The last of colleagues' operations that half a copy held when it was accepted. If that is not
    /// on record, the last that it holds now.
    pub fn tips_of_half_copy(&self) -> Vec<Name> {
        let bytes = self.records().get(record::HALF_COPY).ok().flatten().unwrap_or_default();
        let mut from = Reader::new(&bytes);
        let recorded = Vec::from_iter(std::iter::from_fn(|| Name::decode(&mut from).ok()));
        if recorded.is_empty() { self.tips_of_colleagues() } else { recorded }
    }

    pub(super) fn tips_of_colleagues(&self) -> Vec<Name> {
        let (graph, me) = (self.dossier().graph(), self.peer.key());
        let tips = graph.whole().tips(graph).into_iter().filter(|&tip| graph.author(tip) != me);
        tips.map(|tip| graph.name(tip)).collect()
    }

    /// Notes that this copy holds all that some complete one does.
    pub fn note_rest_of_copy(&mut self) {
        self.note_matched();
        let unmarked = self.peer.home().set_partial(&self.dossier().id().0, false);
        self.is_half_copy &=
            unmarked.and_then(|()| self.records().remove(record::HALF_COPY)).is_err();
    }

    /// Declares the first copy complete, on the host's word that it lacks nothing that its owner signed.
    pub fn complete(&mut self) {
        self.replica.complete();
        self.publish();
    }

    /// Stops waiting for the rest of a first copy, so that the user can sign with what is here.
    pub fn accept_half_copy(&mut self) -> Result<(), Error> {
        self.records().mark(record::HALF_COPY, record::HALF_COPY)?;
        self.is_half_copy = true;
        let mut tips = Vec::new();
        self.tips_of_colleagues().iter().for_each(|it| it.encode(&mut tips));
        // Without them, more is asked of a bundle.
        _ = self.records().put(record::HALF_COPY, &tips);
        // The disk must say that this copy listens first before it stops saying that it is a part.
        self.replica.note_restored(self.peer.now());
        self.damage_records.save_inventory_now(&mut self.replica)?;
        self.replica.accept_half_copy(self.peer.now());
        self.publish();
        self.peer.post_soon(self.dossier().id());
        self.damage_records.save_inventory_now(&mut self.replica)?;
        Ok(self.forget_incompleteness()?)
    }

    /// Whether the first copy is complete.
    pub fn is_complete(&self) -> bool {
        self.replica.is_complete()
    }

    pub(crate) fn forget_incompleteness(&self) -> Result<(), tideline_store::Error> {
        self.records().remove(record::EXTRACT)?;
        self.peer.home().set_partial(&self.dossier().id().0, self.is_half_copy)?;
        self.records().remove(record::INCOMPLETE)
    }
}
