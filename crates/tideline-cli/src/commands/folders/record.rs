//! The hidden file in which an exported folder remembers its version. It holds no text, and no name of a file.

use std::{
    collections::BTreeMap,
    fs, io,
    path::{Path, PathBuf},
};

use serde::{Deserialize, Serialize};
use tideline_api::{Basis, FolderVersion, Kind, Problem, file_name_as_text};
use tideline_core::appearance::composed;

use crate::{
    files::{Draft, Finished, file_problem, folder_of},
    leftovers::Leftovers,
};

const FILE_NAME: &str = ".tideline-version";

/// What a folder remembers of each dossier that has been exported to it.
pub struct FolderRecord {
    path: PathBuf,
    /// By the dossier's id.
    pub exports: BTreeMap<String, Export>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Export {
    /// There is none while an export replaces the files, which may then be of either version.
    pub version: Option<FolderVersion>,
    /// By the [keyed hash](tideline_api::FolderHasher) of [`key_of`] each one's path.
    pub files: BTreeMap<String, KnownFile>,
    /// The hashes of the files of an import that is under way or was interrupted, by the same keys. The
    /// dossier may or may not have their changes.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub sent: BTreeMap<String, String>,
}

/// A file as it was last exported or imported.
#[derive(Clone, Serialize, Deserialize)]
pub struct KnownFile {
    /// The [keyed hash](tideline_api::FolderHasher) of its bytes.
    pub hash: String,
    /// There is none if an earlier export left the file, and its document has been renamed or deleted.
    pub basis: Option<Basis>,
    /// Whether the last import found it gone, so that a file of its name may be another.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub was_missing: bool,
}

impl Export {
    /// Whether the file with this key had this hash when it was last exported or imported.
    pub fn knows(&self, key: &str, hash: &str) -> bool {
        self.files.get(key).is_some_and(|it| it.hash == hash)
    }

    /// What a later export is to remember of a file that it has not replaced.
    pub fn carried(&self, key: &str) -> Option<KnownFile> {
        let (file, version) = (self.files.get(key)?.clone(), self.version.clone()?);
        Some(KnownFile { basis: file.basis.map(|it| it.in_version(version)), ..file })
    }
}

impl KnownFile {
    pub fn new(hash: String, basis: Basis) -> Self {
        Self { hash, basis: Some(basis), was_missing: false }
    }
}

impl FolderRecord {
    pub fn empty(folder: &Path) -> Self {
        Self { path: folder.join(FILE_NAME), exports: BTreeMap::new() }
    }

    /// Whether anything has been exported to this very folder.
    pub fn is_in(folder: &Path) -> bool {
        folder.join(FILE_NAME).is_file()
    }

    /// That of a folder which was never exported to is empty.
    pub fn read(folder: &Path) -> Result<Self, Problem> {
        let mut record = Self::empty(folder);
        match fs::read(&record.path) {
            Ok(bytes) => {
                record.exports =
                    serde_json::from_slice(&bytes).map_err(|_| record.unusable("is damaged"))?
            }
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            Err(error) => return Err(file_problem(&record.path, &error)),
        }
        Ok(record)
    }

    /// The record that governs a folder, and where the folder lies within that record's. It is the folder's
    /// own, or else that of the nearest folder above to which one of these `dossiers` was exported.
    pub fn governing(folder: &Path, dossiers: &[&String]) -> Result<(Self, PathBuf), Problem> {
        let whole = folder.canonicalize().map_err(|error| file_problem(folder, &error))?;
        let own = Self::read(folder)?;
        let above = whole.ancestors().skip(1).filter(|it| Self::is_in(it));
        for root in above.filter(|_| own.exports.is_empty()) {
            let record = Self::read(root)?;
            if dossiers.iter().any(|&it| record.exports.contains_key(it)) {
                return Ok((record, whole.strip_prefix(root).map_err(Problem::unexpected)?.into()));
            }
        }
        Ok((own, PathBuf::new()))
    }

    /// Changes what the folder remembers of the export of one dossier that has this `version`, durably. The
    /// record is read afresh, under a lock, since another command may have changed it.
    pub fn amend(
        &self,
        dossier: &str,
        version: &FolderVersion,
        change: impl FnOnce(&mut Export),
    ) -> Result<(), Problem> {
        let folder = folder_of(&self.path);
        let save = || {
            let mut record = Self::read(folder)?;
            let export = record.exports.get_mut(dossier);
            let is_same = |it: &FolderVersion| it.is_of_same_export(version);
            change(export.filter(|it| it.version.as_ref().is_some_and(is_same)).ok_or_else(
                || Kind::Conflict.because("it has been exported to meanwhile", "export afresh"),
            )?);
            record.draft()?.publish()
        };
        Leftovers::lock().enter_alone(folder)?;
        let saved = save();
        Leftovers::lock().leave(folder);
        saved
    }

    /// The refusal to import a folder whose record `is` as described.
    pub fn unusable(&self, is: &str) -> Problem {
        let cause = format!("nothing was saved, since {} {is}", self.path.display());
        let hint = "export to a new folder, and make your changes there; or delete that file, and \
                    `import --replace` will give the documents the folder's texts";
        Kind::Conflict.because(cause, hint)
    }

    /// The record as a file that is ready to take the old one's place.
    pub fn draft(&self) -> Result<Finished, Problem> {
        let mut draft = Draft::replacing(&self.path)?;
        draft.write(&serde_json::to_vec(&self.exports).map_err(Problem::unexpected)?)?;
        draft.finish()
    }
}

/// The same for all the spellings that a file's path within the folder may come back with.
pub fn key_of(relative: &Path) -> String {
    composed(&Vec::from_iter(relative.with_extension("").iter().map(file_name_as_text)).join("/"))
}
