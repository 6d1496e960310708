//! What a peer leaves beside a dossier's log, to be copied into other homes.

use std::{fs, io::Write, path::PathBuf};

use anyhow::Result;
use tideline_core::OpId;
use tideline_store::{Home, Record};

/// Among them is the snapshot, without which a peer is slower to start than usual.
#[derive(Default)]
pub struct Caches {
    /// By name.
    records: Vec<(String, Vec<u8>)>,
    /// The files of the large records, by their paths within a home. The records hold their keys.
    pages: Vec<(PathBuf, Vec<u8>)>,
}

impl Caches {
    /// Those of the one dossier in a home.
    pub fn take(home: &Home, dossier: OpId) -> Result<Self> {
        let (records, mut caches) = (home.dossier_records(&dossier.0), Self::default());
        for name in records.names()? {
            caches.records.extend(records.get(Record::durable(&name))?.map(|value| (name, value)));
        }
        for file in fs::read_dir(home.path().join("records"))? {
            let path = file?.path();
            if path.extension().is_some_and(|it| it == "pages") {
                caches.pages.push((path.strip_prefix(home.path())?.into(), fs::read(&path)?));
            }
        }
        Ok(caches)
    }

    /// Writes them into a home that has its key and the dossier's log.
    pub fn write(&self, home: &Home, dossier: OpId) -> Result<()> {
        // Unless they are synced now, the peer's first save waits for them while the clock runs.
        for (path, bytes) in &self.pages {
            let mut file = fs::File::create(home.path().join(path))?;
            file.write_all(bytes).and_then(|()| file.sync_all())?;
        }
        let records = home.dossier_records(&dossier.0);
        for (name, value) in &self.records {
            records.put(Record::durable(name), value)?;
        }
        // The records are copies, so the home would otherwise be taken for a restored one.
        Ok(home.anchor(&dossier.0, 0)?)
    }
}
