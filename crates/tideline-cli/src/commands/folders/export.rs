//! `tideline export`: a file for each document, and a record of the version that they are of.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs, io,
    path::{Path, PathBuf},
};

use serde_json::{Value, json};
use tideline_api::{Basis, Exported, Kind, Problem, count, steers_direction};
use tideline_core::appearance::{composed, decomposed};

use super::{
    files_for,
    record::{Export, FolderRecord, Hasher, KnownFile, key_of},
    sources::keys_in,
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
        let may_lose_text = is_doubtful && !self.holds_last_export(&owner.dossier, folder).await?;
        let hasher = Hasher::of(&owner)?;
        let paths = files_for(documents.iter().map(|it| &it.document));
        let (mut files, mut known) = (Vec::new(), BTreeMap::new());
        for (read, path) in documents.into_iter().zip(paths) {
            let path = as_spelt_in(folder, &path);
            refuse_links(folder, &path)?;
            let file = folder.join(&path);
            // Whatever program opens the file would obey marks of direction.
            let text = read.text.replace(steers_direction, "");
            if may_lose_text && holds_other_than(&file, &text)? {
                let cause = format!(
                    "{} may hold text that this copy lacks, so nothing was written",
                    file.display()
                );
                let hint =
                    "keep that folder and export to a new one, or bring this copy up to date first";
                return Err(Kind::Conflict.because(cause, hint));
            }
            if !force && holds_other_than(&file, &text)? {
                let cause = format!("{} holds something else", file.display());
                return Err(Kind::Conflict.because(cause, "choose another folder, or add --force"));
            }
            let basis = Some(Basis::exported(&read.document.id));
            known.insert(hasher.hash(key_of(&path)), KnownFile { hash: hasher.hash(&text), basis });
            files.push((file, text, read));
        }
        let texts = files.iter().map(|(file, text, _)| (file.as_path(), text.as_str()));
        write_folder(
            folder,
            texts,
            self.record_for_export(&owner.dossier, folder).await?,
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
        let altered = files.iter().filter(|(_, text, read)| *text != read.text);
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
                && let Ok(keys) = keys_in(folder)
            {
                let hasher = Hasher::of(&owner)?;
                let present = BTreeSet::from_iter(keys.iter().map(|it| hasher.hash(it)));
                export.files.retain(|key, _| present.contains(key));
            }
        }
        Ok(record)
    }

    /// Whether this copy has all the work that was last exported to `folder`, or imported from it since. That is so
    /// of a folder to which the dossier was never exported.
    async fn holds_last_export(&self, dossier: &str, folder: &Path) -> Result<bool, Problem> {
        let Ok(mut record) = FolderRecord::read(folder) else { return Ok(false) };
        let Some(export) = record.exports.remove(dossier) else { return Ok(true) };
        let Some(version) = export.version else { return Ok(false) };
        let request = json!({ "names": version.last_names(), "timeout_ms": 0 });
        let answer: Value = self.client.post(&within(dossier, "await"), &request).await?;
        Ok(answer["held"] == true)
    }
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
