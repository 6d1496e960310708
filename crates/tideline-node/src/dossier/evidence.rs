//! A copy that was made from evidence, and is only for reading.
//!
//! Evidence lacks the addresses of the hubs, and word of removals on which its text may have been written. So it is
//! never mixed with a member's copy. It goes only where there was nothing, that copy serves nobody, and it makes way
//! for a first copy if its owner is let in.

use tideline_core::OpId;
use tideline_store::record;

use super::{open::OpenDossier, summary::Summary};
use crate::{Error, Peer};

impl OpenDossier {
    /// Whether this copy is only what evidence has made it.
    pub fn is_evidence(&self) -> bool {
        !self.is_complete()
            && (self.dossier().lacks_hubs()
                || self
                    .peer
                    .is_marked_as_evidence(self.dossier().id(), Summary::count(&self.replica)))
    }

    /// Sets this copy apart for evidence, unless it holds, or ever held, anything else. Says whether it is one.
    pub fn reserve_for_evidence(&mut self) -> Result<bool, Error> {
        let is_unused = self.dossier().permissions().ledger.is_empty()
            && self.replica.held() == 0
            && self.given_up() == 0
            && self.stranded_packs().is_empty()
            && !self.replica.is_damaged()
            && self.replica.peers().next().is_none()
            && !self.peer.home().was_anchored(&self.dossier().id().0);
        let is_reserved = is_unused || self.is_evidence();
        if is_reserved {
            self.records().put(record::EXTRACT, &[])?;
        }
        Ok(is_reserved)
    }

    /// Takes a pack of evidence, and says whether it was applied.
    pub fn import_evidence(&mut self, pack: &[u8]) -> Result<bool, Error> {
        let applied = self.replica.import_evidence(pack, self.peer.now());
        self.publish();
        Ok(applied?)
    }
}

impl Peer {
    /// Whether the copy with this summary was made from evidence.
    pub fn is_evidence(&self, summary: &Summary) -> bool {
        !summary.complete && self.is_marked_as_evidence(summary.id, summary.operations)
    }

    /// The mark of 0.4.0 is a number of operations, and is void once more have come.
    fn is_marked_as_evidence(&self, id: OpId, operations: u32) -> bool {
        let mark = self.home().dossier_records(&id.0).get(record::EXTRACT).ok().flatten();
        mark.is_some_and(|it| it.is_empty() || it == operations.to_le_bytes())
    }

    /// Empties the copy of a dossier, if it is such a one.
    pub async fn discard_evidence(&self, id: OpId) -> Result<(), Error> {
        if self.has_complete_copy(id) || !self.home().has_dossier(&id.0) {
            return Ok(());
        }
        let give_up = move |open: &mut OpenDossier| {
            if !open.is_evidence() {
                return Ok::<_, Error>(false);
            }
            open.records().put(record::DISCARDED, &[])?;
            open.peer.open_worker(id).inspect(|it| it.stop());
            Ok(true)
        };
        if self.with(id, give_up).await?? {
            // The next load does it, when nothing has the files open.
            self.with(id, |_| ()).await?;
        }
        Ok(())
    }
}
