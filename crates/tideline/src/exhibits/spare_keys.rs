//! A second copy of the key of each file that is attached here. Until it has synced, the only other
//! is in one block of the log, whose loss would leave an intact file unreadable.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tideline_core::{Attachment, Digest, Dossier, limits::ATTACHMENT_BYTES};
use tideline_node::blob_id;
use tideline_store::{LockedHome, Records, blobs::Condition, record};

use crate::Problem;

/// How one begins among the stranded packs of a bundle. No pack begins so.
const CARRIED: &[u8] = b"spare key\n";

#[derive(Serialize, Deserialize)]
struct SpareKey {
    hash: [u8; 32],
    key: [u8; 32],
    size_bytes: u64,
    name: String,
}

impl SpareKey {
    fn of((file, name): (Attachment, String)) -> Self {
        Self { hash: file.hash.0, key: file.key, size_bytes: file.size_bytes, name }
    }

    fn file(self) -> (Attachment, String) {
        let Self { hash, key, size_bytes, name } = self;
        (Attachment { hash: Digest(hash), key, size_bytes }, name)
    }
}

/// A file's key and name, as a backup carries them.
pub(crate) fn to_carry(file: (Attachment, String)) -> Result<Vec<u8>, Problem> {
    let spare = serde_json::to_vec(&SpareKey::of(file)).map_err(Problem::unexpected)?;
    Ok([CARRIED, &spare].concat())
}

/// The file that such bytes stand for.
pub(crate) fn carried(bytes: &[u8]) -> Option<(Attachment, String)> {
    let file = serde_json::from_slice(bytes.strip_prefix(CARRIED)?).ok().map(SpareKey::file);
    file.filter(|it| it.0.size_bytes <= ATTACHMENT_BYTES)
}

/// Keeps the keys and the names of some files in one record of their dossier.
pub(super) fn keep(records: &Records, files: Vec<(Attachment, String)>) -> Result<(), Problem> {
    let (Some(&(first, _)), mut bytes) = (files.first(), Vec::new()) else { return Ok(()) };
    for spare in files.into_iter().map(SpareKey::of) {
        serde_json::to_writer(&mut bytes, &spare).map_err(Problem::unexpected)?;
    }
    Ok(records.put(record::ATTACHED.of(&first.id().to_string()), &bytes)?)
}

/// The files that were attached here and are still here, though no edit names them, with their names.
/// `dossier` must include the work that is set aside.
pub(crate) fn unlisted(
    home: &LockedHome,
    dossier: &Dossier,
) -> Result<Vec<(Attachment, String)>, Problem> {
    let (records, blobs) = (home.dossier_records(&dossier.id().0), home.blobs(&dossier.id().0));
    let listed = BTreeSet::from_iter(dossier.attachments().map(|it| it.id()));
    let mut found = Vec::new();
    for suffix in records.suffixes(record::ATTACHED)? {
        let bytes = records.get(record::ATTACHED.of(&suffix)).ok().flatten().unwrap_or_default();
        for spare in serde_json::Deserializer::from_slice(&bytes).into_iter().map_while(Result::ok)
        {
            let (file, name) = SpareKey::file(spare);
            if !listed.contains(&file.id()) && blobs.condition(blob_id(&file)) != Condition::Absent
            {
                found.push((file, name));
            }
        }
    }
    Ok(found)
}
