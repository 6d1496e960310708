//! `tideline export`: a file for each document, and a record of the version that they are of.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs, io,
    path::{Path, PathBuf},
};

use serde_json::json;
use tideline_api::{
    Basis, DocumentText, Exported, FolderHasher, Kind, Problem, as_exported, count,
    steers_direction,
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

/// A document's file, and what was in its place when the export began.
struct Planned {
    file: PathBuf,
    /// Its key in the folder's record.
    key: String,
    text: String,
    /// The hash of what was there, if anything was.
    found: Option<String>,
    /// Whether that was this very text.
    is_current: bool,
    read: DocumentText,
}

impl Context {
    pub async fn export(&self, dossier: &str, folder: &Path, force: bool) -> Outcome {
        self.warn_of_unfinished(dossier).await?;
        self.warn_of_collisions(dossier, "will be exported reading").await?;
        let Exported { owner, version, documents, is_doubtful } =
            self.client.get(&within(dossier, "folder")).await?;
        let earlier = self.earlier_exports(&owner, folder, is_doubtful).await?;
        let hasher = FolderHasher::of(&owner)?;
        let paths = files_for(documents.iter().map(|it| &it.document));
        let last =
            FolderRecord::read(folder).ok().and_then(|mut it| it.exports.remove(&owner.dossier));
        let (mut files, mut known, mut edited) = (Vec::new(), BTreeMap::new(), Vec::new());
        for (read, path) in documents.into_iter().zip(paths) {
            let path = as_spelt_in(folder, &path);
            refuse_links(folder, &path)?;
            let (file, key) = (folder.join(&path), hasher.hash(key_of(&path)));
            let text = as_exported(&read.text);
            let (found, hash) = (hash_of(&file, &hasher)?, hasher.hash(&text));
            if let Some(found) = found.as_ref().filter(|it| **it != hash) {
                if earlier.may_have_only_copy(&path, &file) {
                    return Err(would_lose(&file));
                }
                if !last.as_ref().is_some_and(|it| it.knows(&key, found)) {
                    edited.push(file.clone());
                }
            }
            let is_current = found.as_ref() == Some(&hash);
            known.insert(key.clone(), KnownFile::new(hash, Basis::exported(&read.document.id)));
            files.push(Planned { file, key, text, found, is_current, read });
        }
        let left = match &last {
            Some(last) if last.files.keys().any(|it| !known.contains_key(it)) => {
                let is_left = |path: PathBuf| {
                    let key = hasher.hash(key_of(&path));
                    let file = last.files.get(&key).filter(|_| !known.contains_key(&key))?;
                    Some((folder.join(path), file))
                };
                markdown_in(folder)?.into_iter().filter_map(is_left).collect()
            }
            _ => BTreeMap::new(),
        };
        // It would be recorded as a deleted document's file, which no import brings in.
        if let Some((file, _)) = left.iter().find(|it| earlier.lacks_own && it.1.basis.is_some()) {
            return Err(would_lose(file));
        }
        for (file, recorded) in left.iter().filter(|it| it.1.basis.is_some()) {
            if hash_of(file, &hasher)?.is_some_and(|it| it != recorded.hash) {
                edited.push(file.clone());
            }
        }
        if !force && !edited.is_empty() {
            let verb = if edited.len() == 1 { "holds" } else { "hold" };
            let cause = format!("{} {verb} something else, so nothing was written", named(&edited));
            let hint = "import your changes first, or choose another folder, or add --force to overwrite them";
            return Err(Kind::Conflict.because(cause, hint));
        }
        let record = self.record_for_export(&owner.dossier, folder).await?;
        let export = Export { version: Some(version), files: known, sent: BTreeMap::new() };
        let spared = write_folder(folder, &files, &hasher, record, owner.dossier, export)?;
        for file in left.keys() {
            let warning = format!(
                "{} is still there, though its document has been deleted, renamed or excluded",
                file.display()
            );
            self.console.alarm(&warning, "delete it before you hand the folder to anyone");
        }
        if !spared.is_empty() {
            let cause = format!(
                "the export is written but for {}, which changed meanwhile",
                named(&spared)
            );
            return Err(Kind::Conflict.because(cause, "import your changes, and export again"));
        }
        for Planned { file, read, .. } in &files {
            self.warn_of_misreadings(&file.display().to_string(), read);
            if read.document.has_lookalike {
                self.console.warn(&format!("{}: {LOOKALIKE}", file.display()));
            }
        }
        let mut report = json!({ "documents": files.len() });
        // A program is given none of the warnings above, and must know which files differ from their texts.
        let altered = files.iter().filter(|it| it.read.text.contains(steers_direction));
        let altered = Vec::from_iter(altered.map(|it| it.file.display().to_string()));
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

fn named(files: &[PathBuf]) -> String {
    Vec::from_iter(files.iter().map(|it| it.display().to_string())).join(", ")
}

/// Writes the files of an export, and its record. Nothing is replaced until all is on the disk, so a
/// full stick is left with the last export as it was. Returns those that it spares, since they have changed meanwhile.
fn write_folder(
    folder: &Path,
    files: &[Planned],
    hasher: &FolderHasher,
    mut record: FolderRecord,
    dossier: String,
    mut export: Export,
) -> Result<Vec<PathBuf>, Problem> {
    let outdated = files.iter().filter(|it| !it.is_current);
    let outdated = BTreeMap::from_iter(outdated.map(|it| (it.file.as_path(), it)));
    let parents = outdated.keys().filter_map(|file| file.parent());
    for parent in BTreeSet::from_iter(parents.chain([folder])) {
        make_folder(parent)?;
    }
    let mut drafts = Vec::new();
    for Planned { file, text, is_current, .. } in files {
        if *is_current {
            // Another program may have written it, and the stick may be pulled out at once.
            _ = fs::File::open(file).and_then(|it| it.sync_all());
            continue;
        }
        let mut draft = Draft::replacing(file)?;
        draft.write(text.as_bytes())?;
        drafts.push(draft.finish()?);
    }
    let last = record.exports.remove(&dossier);
    // The file of a document that has been renamed or deleted stays, and must not pass for a new one.
    for (key, mut left) in last.iter().flat_map(|it| it.files.clone()) {
        left.basis = None;
        export.files.entry(key).or_insert(left);
    }
    record.exports.insert(dossier.clone(), Export { version: None, ..export.clone() });
    let interrupted = record.draft()?;
    record.exports.insert(dossier.clone(), export.clone());
    let mut finished = record.draft()?;
    interrupted.publish()?;
    let spared = Finished::publish_sparing(drafts, |file, place| {
        hash_of(place, hasher).is_ok_and(|it| it == outdated[file].found)
    })?;
    if !spared.is_empty() {
        // Each is still a change to the text that it had before.
        for Planned { key, .. } in spared.iter().map(|it| outdated[it.as_path()]) {
            export.files.remove(key);
            export.files.extend(last.as_ref().and_then(|it| Some((key.clone(), it.carried(key)?))));
        }
        record.exports.insert(dossier, export);
        finished = record.draft()?;
    }
    finished.publish()?;
    Ok(spared)
}

fn hash_of(file: &Path, hasher: &FolderHasher) -> Result<Option<String>, Problem> {
    match fs::read(file) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        read => Ok(Some(hasher.hash(read.map_err(|error| file_problem(file, &error))?))),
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
