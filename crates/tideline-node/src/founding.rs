//! Making a dossier. All that it begins with is signed in memory and then written at once, so no crash
//! or refusal leaves one half made.

use tideline_core::{Author, Dossier, Edit, Founding, Op, OpId, Refusal, Setting};

use crate::{Error, Peer, unix_seconds};

/// A dossier that is signed, and not yet on the disk.
pub struct Founded {
    /// Its id.
    pub id: OpId,
    /// How many operations it begins with.
    pub operations: u32,
    blocks: Vec<Vec<u8>>,
}

impl Peer {
    /// Makes a dossier with these settings. The founding's first admin must be this peer.
    pub async fn create(&self, founding: Founding, settings: Vec<Setting>) -> Result<OpId, Error> {
        let founded = self.found(founding, |author| {
            let mut edits =
                settings.into_iter().map(|it| Edit::Set { setting: it, replaces: None });
            edits.try_for_each(|edit| author.edit(&edit).map(drop))
        })?;
        let (peer, id) = (self.clone(), founded.id);
        let writing = tokio::task::spawn_blocking(move || peer.establish(&founded));
        writing.await.map_err(|_| Error::ShuttingDown)?.map(|()| id)
    }

    /// Signs a dossier and all that `fill` puts in it, and checks that it can be loaded again.
    pub fn found(
        &self,
        founding: Founding,
        fill: impl FnOnce(&mut Author) -> Result<(), Refusal>,
    ) -> Result<Founded, Refusal> {
        let mut dossier = Dossier::create(founding, self.signer(), unix_seconds())?;
        let create = dossier.graph().block(Op(0)..Op(1))?;
        let mut author = dossier.author(self.signer(), unix_seconds());
        fill(&mut author)?;
        let batch = author.seal()?;
        let (id, end) = (batch.dossier().id(), batch.graph().end());
        let blocks = match batch.graph().block(Op(0)..end) {
            Ok(all) => vec![all.pack],
            Err(_) => [create]
                .into_iter()
                .chain(batch.blocks().map(|it| it.1))
                .map(|it| it.pack)
                .collect(),
        };
        let mut loaded = Dossier::new(id);
        blocks.iter().try_for_each(|block| loaded.receive(block).map(drop))?;
        if loaded.graph().end() != end {
            return Err(Refusal::MissingAncestor);
        }
        Ok(Founded { id, operations: end.0, blocks })
    }

    /// Writes such a dossier durably. This waits for the disk.
    pub fn establish(&self, founded: &Founded) -> Result<(), Error> {
        let blocks = Vec::from_iter(founded.blocks.iter().map(Vec::as_slice));
        self.home().log(&founded.id.0)?.begin(&blocks)?;
        self.expect(founded.id);
        Ok(())
    }
}
