//! `tideline export`: a file for each document, and a record of the version that they are of.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs, io,
    path::{Path, PathBuf},
};

use serde_json::json;
use tideline_api::{
    Basis, Exported, FolderHasher, Kind, Problem, as_exported, count, steers_direction,
};
use tideline_core::appearance::{composed, decomposed};

use super::{
    files_for,
    record::{Export, FolderRecord, KnownFile, key_of},
    sources::markdown_in,
};
use crate::{
    client::within,
    commands::{Context, Outcome, text::LOOKALIKE},
    files::{Draft, Finished, file_problem, make_folder},
};

impl Context {
    pub async fn export(&self, dossier: &str, folder: &Path, force: bool) -> Outcome {
        self.warn_of_unfinished(dossier).await?;
        self.warn_of_collisions(dossier, "will be exported reading").await?;
        let Exported { owner, version, documents, is_doubtful } =
            self.client.get(&within(dossier, "folder")).await?;
        let earlier = self.earlier_exports(&owner, folder, is_doubtful).await?;
        let hasher = FolderHasher::of(&owner)?;
        let paths = files_for(documents.iter().map(|it| &it.document));
        let (mut files, mut known) = (Vec::new(), BTreeMap::new());
        for (read, path) in documents.into_iter().zip(paths) {
            let path = as_spelt_in(folder, &path);
            refuse_links(folder, &path)?;
            let file = folder.join(&path);
            let text = as_exported(&read.text);
            if earlier.may_have_only_copy(&path, &file) && holds_other_than(&file, &text)? {
                return Err(would_lose(&file));
            }
            if !force && holds_other_than(&file, &text)? {
                let cause = format!("{} holds something else", file.display());
                return Err(Kind::Conflict.because(cause, "choose another folder, or add --force"));
            }
            let basis = Basis::exported(&read.document.id);
            known.insert(hasher.hash(key_of(&path)), KnownFile::new(hasher.hash(&text), basis));
            files.push((file, text, read));
        }
        let record = self.record_for_export(&owner.dossier, folder).await?;
        if earlier.lacks_own
            && let Some(last) = record.exports.get(&owner.dossier)
        {
            // It would be recorded as a deleted document's file, which no import brings in.
            let is_left = |path: &PathBuf| {
                let key = hasher.hash(key_of(path));
                !known.contains_key(&key)
                    && last.files.get(&key).is_some_and(|it| it.basis.is_some())
            };
            if let Some(path) = markdown_in(folder)?.into_iter().find(is_left) {
                return Err(would_lose(&folder.join(path)));
            }
        }
        let texts = files.iter().map(|(file, text, _)| (file.as_path(), text.as_str()));
        write_folder(
            folder,
            texts,
            record,
            owner.dossier,
            Export { version: Some(version), files: known, sent: BTreeMap::new() },
        )?;
        for (file, _, read) in &files {
            self.warn_of_misreadings(&file.display().to_string(), read);
            if read.document.has_lookalike {
                self.console.warn(&format!("{}: {LOOKALIKE}", file.display()));
            }
        }
        let mut report = json!({ "documents": files.len() });
        // A program is given none of the warnings above, and must know which files differ from their texts.
        let altered = files.iter().filter(|(.., read)| read.text.contains(steers_direction));
        let altered = Vec::from_iter(altered.map(|(file, ..)| file.display().to_string()));
        if !altered.is_empty() {
            report["marks_left_out_of"] = json!(altered);
        }
        self.console.report(&report, |_| {
            vec![format!("Wrote {} to {}.", count(files.len(), "document"), folder.display())]
        })
    }

    /// A folder's record, without the files of other dossiers that are gone, so that their names are free.
    /// Files that cannot be shown to be gone stay in it, and so stay out of imports.
    async fn record_for_export(
        &self,
        dossier: &str,
        folder: &Path,
    ) -> Result<FolderRecord, Problem> {
        let mut record = FolderRecord::read(folder).unwrap_or_else(|_| FolderRecord::empty(folder));
        for (other, export) in record.exports.iter_mut().filter(|it| it.0 != dossier) {
            if let Ok(owner) = self.client.get(&within(other, "folder-owner")).await
                && let Ok(paths) = markdown_in(folder)
            {
                let hasher = FolderHasher::of(&owner)?;
                let present = BTreeSet::from_iter(paths.iter().map(|it| hasher.hash(key_of(it))));
                export.files.retain(|key, _| present.contains(key));
            }
        }
        Ok(record)
    }
}

fn would_lose(file: &Path) -> Problem {
    let cause =
        format!("{} may hold text that this copy lacks, so nothing was written", file.display());
    let hint = "keep that folder and export to a new one, or bring this copy up to date first";
    Kind::Conflict.because(cause, hint)
}

/// Writes the files of an export, and its record. Nothing is replaced until all is on the disk, so a
/// full stick is left with the last export as it was.
fn write_folder<'a>(
    folder: &Path,
    texts: impl Iterator<Item = (&'a Path, &'a str)> + Clone,
    mut record: FolderRecord,
    dossier: String,
    mut export: Export,
) -> Outcome {
    let parents = texts.clone().filter_map(|(file, _)| file.parent());
    for parent in BTreeSet::from_iter(parents.chain([folder])) {
        make_folder(parent)?;
    }
    let mut drafts = Vec::new();
    for (file, text) in texts {
        let mut draft = Draft::replacing(file)?;
        draft.write(text.as_bytes())?;
        drafts.push(draft.finish()?);
    }
    // The file of a document that has been renamed or deleted stays, and must not pass for a new one.
    for (key, mut left) in record.exports.remove(&dossier).into_iter().flat_map(|it| it.files) {
        left.basis = None;
        export.files.entry(key).or_insert(left);
    }
    record.exports.insert(dossier.clone(), Export { version: None, ..export.clone() });
    let interrupted = record.draft()?;
    record.exports.insert(dossier, export);
    let finished = record.draft()?;
    interrupted.publish()?;
    Finished::publish_all(drafts)?;
    finished.publish()
}

fn holds_other_than(file: &Path, text: &str) -> Result<bool, Problem> {
    match fs::read(file) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(false),
        read => Ok(read.map_err(|error| file_problem(file, &error))? != text.as_bytes()),
    }
}

/// A relative path with its accents composed as they are in the files and folders that exist.
fn as_spelt_in(folder: &Path, relative: &Path) -> PathBuf {
    relative.iter().fold(PathBuf::new(), |done, step| {
        let (parent, name) = (folder.join(&done), step.to_string_lossy());
        let spellings = [name.to_string(), composed(&name), decomposed(&name)];
        let found = spellings.iter().find(|it| parent.join(it).symlink_metadata().is_ok());
        done.join(found.unwrap_or(&spellings[0]))
    })
}

/// A document could be named after a symbolic link in the folder, and so be written wherever that
/// leads.
fn refuse_links(folder: &Path, relative: &Path) -> Outcome {
    let steps = relative.ancestors().filter(|step| !step.as_os_str().is_empty());
    match steps.map(|step| folder.join(step)).find(|step| step.is_symlink()) {
        Some(link) => {
            let cause = format!("a document would be written through the link {}", link.display());
            Err(Kind::Conflict.because(cause, "choose an empty folder"))
        }
        None => Ok(()),
    }
}
