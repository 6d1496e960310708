//! A second copy of the key of each file that is attached here. Until it has synced, the only other
//! is in one block of the log, whose loss would leave an intact file unreadable.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tideline_core::{Attachment, Digest, Dossier};
use tideline_node::blob_id;
use tideline_store::{LockedHome, Records, blobs::Condition, record};

use crate::Problem;

#[derive(Serialize, Deserialize)]
struct SpareKey {
    hash: [u8; 32],
    key: [u8; 32],
    size_bytes: u64,
    name: String,
}

/// Keeps the key and the name of a file in the records of its dossier.
pub(super) fn keep(records: &Records, file: Attachment, name: String) -> Result<(), Problem> {
    let spare = SpareKey { hash: file.hash.0, key: file.key, size_bytes: file.size_bytes, name };
    let bytes = serde_json::to_vec(&spare).map_err(Problem::unexpected)?;
    Ok(records.put(record::ATTACHED.of(&suffix(file)), &bytes)?)
}

/// The files that were attached here and are still here, though no edit names them, with their names.
/// `dossier` must include the work that is set aside.
pub(crate) fn unlisted(
    home: &LockedHome,
    dossier: &Dossier,
) -> Result<Vec<(Attachment, String)>, Problem> {
    let (records, blobs) = (home.dossier_records(&dossier.id().0), home.blobs(&dossier.id().0));
    let listed = BTreeSet::from_iter(dossier.attachments().map(suffix));
    let read = |suffix: String| {
        let bytes = records.get(record::ATTACHED.of(&suffix)).ok()??;
        let SpareKey { hash, key, size_bytes, name } = serde_json::from_slice(&bytes).ok()?;
        let file = Attachment { hash: Digest(hash), key, size_bytes };
        (blobs.condition(blob_id(&file)) != Condition::Absent).then_some((file, name))
    };
    let all = BTreeSet::from_iter(records.suffixes(record::ATTACHED)?).into_iter();
    Ok(all.filter(|it| !listed.contains(it)).filter_map(read).collect())
}

fn suffix(file: Attachment) -> String {
    file.id().to_string()
}
