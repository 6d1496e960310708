//! An outsider's copy that was made from evidence, and so lacks the addresses of the hubs.
//!
//! It can never be a member's copy, since no colleague would send it an operation that it holds. So if
//! its owner is let in, it makes way for a first copy. It has none of the user's work, and is never complete.

use tideline_core::OpId;
use tideline_store::record;

use super::open::OpenDossier;
use crate::{Error, Peer};

impl OpenDossier {
    /// Takes a pack of evidence, and says whether it was applied.
    pub fn import_evidence(&mut self, pack: &[u8]) -> Result<bool, Error> {
        let applied = self.replica.import_evidence(pack, self.peer.now());
        self.publish();
        Ok(applied?)
    }
}

impl Peer {
    /// Empties the copy of a dossier, if it is such a one.
    pub async fn discard_evidence(&self, id: OpId) -> Result<(), Error> {
        if self.has_complete_copy(id) || !self.home().has_dossier(&id.0) {
            return Ok(());
        }
        let give_up = move |open: &mut OpenDossier| {
            if open.is_complete() || !open.dossier().lacks_hubs() {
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
