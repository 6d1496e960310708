//! Which files of a folder may hold exported work that this computer lacks, and so must not be overwritten.

use std::{collections::BTreeSet, fs, path::Path};

use serde_json::{Value, json};
use tideline_api::{FolderHasher, FolderOwner, Problem};

use super::record::{Export, FolderRecord, key_of};
use crate::{client::within, commands::Context};

/// The last export of each dossier to one folder.
#[derive(Default)]
pub(super) struct EarlierExports {
    /// Whether that of the dossier which is now being exported may have work that this copy lacks.
    pub lacks_own: bool,
    /// Those whose work is all here.
    held: Vec<(FolderHasher, Export)>,
    lacked: Vec<(FolderHasher, Export)>,
    /// Whether one is of a dossier that cannot be read here. Any file may be its.
    has_unknown: bool,
}

impl EarlierExports {
    /// Whether `file`, which is at `path` within the folder, may hold work that this computer lacks.
    pub fn may_have_only_copy(&self, path: &Path, file: &Path) -> bool {
        let key = key_of(path);
        let lists = |(hasher, export): &(FolderHasher, Export)| {
            export.files.contains_key(&hasher.hash(&key))
        };
        let wrote = |(hasher, export): &(FolderHasher, Export)| {
            let known = export.files.get(&hasher.hash(&key));
            known.is_some_and(|it| fs::read(file).is_ok_and(|bytes| hasher.hash(bytes) == it.hash))
        };
        self.lacks_own
            || (self.has_unknown || self.lacked.iter().any(lists)) && !self.held.iter().any(wrote)
    }
}

impl Context {
    /// If the folder's record is damaged or unfinished, a copy lacks work only if it `is_doubtful`.
    pub(super) async fn earlier_exports(
        &self,
        owner: &FolderOwner,
        folder: &Path,
        is_doubtful: bool,
    ) -> Result<EarlierExports, Problem> {
        let mut earlier = EarlierExports::default();
        let Ok(record) = FolderRecord::read(folder) else {
            return Ok(EarlierExports { lacks_own: is_doubtful, ..earlier });
        };
        // Once a folder has followed a move, it stays of use to someone who has only the new dossier.
        let superseded =
            owner.moved_from.clone().filter(|_| record.exports.contains_key(&owner.dossier));
        for (dossier, export) in record.exports {
            let Ok(its_owner) = self.client.get(&within(&dossier, "folder-owner")).await else {
                earlier.has_unknown |= Some(dossier) != superseded;
                continue;
            };
            let is_lacked = self.lacks(&dossier, &export).await?.unwrap_or(is_doubtful);
            earlier.lacks_own |= is_lacked && dossier == owner.dossier;
            let kind = if is_lacked { &mut earlier.lacked } else { &mut earlier.held };
            kind.push((FolderHasher::of(&its_owner)?, export));
        }
        Ok(earlier)
    }

    /// Whether this copy lacks work that was exported, or imported since. Of an unfinished export that is unknown.
    pub(super) async fn lacks(
        &self,
        dossier: &str,
        export: &Export,
    ) -> Result<Option<bool>, Problem> {
        let Some(version) = &export.version else { return Ok(None) };
        let of_files = export.files.values().filter_map(|it| it.basis.as_ref()?.own_version().ok());
        let names = BTreeSet::from_iter(of_files.chain([version]).flat_map(|it| it.last_names()));
        let request = json!({ "names": names, "timeout_ms": 0, "unless_set_aside": true });
        let answer: Value = self.client.post(&within(dossier, "await"), &request).await?;
        Ok(Some(answer["held"] != true))
    }
}
