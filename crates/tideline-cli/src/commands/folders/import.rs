//! `tideline import`: the changes in an exported folder, or the whole texts of any other.

use std::{
    collections::{BTreeMap, BTreeSet},
    iter,
    path::Path,
};

use tideline_api::{
    FolderFile, FolderHasher, FolderImport, FolderImported, FolderOwner, Import, Imported, Kind,
    LaterEdits, Problem, count,
};
use tideline_core::appearance::composed;

use super::{
    other_exports::Importing,
    record::{Export, FolderRecord, KnownFile, key_of},
    sources::Source,
};
use crate::{
    arguments,
    client::within,
    commands::{Context, Outcome},
};

impl Context {
    pub async fn import(&self, request: arguments::Import) -> Outcome {
        let owner: FolderOwner = self.client.get(&within(&request.dossier, "folder-owner")).await?;
        let id = &owner.dossier;
        let dossiers = Vec::from_iter(iter::once(id).chain(&owner.moved_from));
        let (record, place) = FolderRecord::governing(&request.folder, &dossiers)?;
        let mut sources = self.read_sources(&request.folder, &place)?;
        note_answers(&mut sources, &request)?;
        let (export, hasher) = (record.exports.get(id).cloned(), FolderHasher::of(&owner)?);
        let importing = Importing {
            folder: &request.folder,
            dossiers: &dossiers,
            export: export.as_ref().map(|it| (it, &hasher)),
        };
        self.leave_out_other_exports(&importing, &mut sources).await?;
        let imported = match export {
            None => {
                if let Some(old) = dossiers.iter().find(|it| record.exports.contains_key(**it)) {
                    return Err(from_before_move(old, id));
                }
                if !record.exports.is_empty() {
                    self.console.warn(
                        "the folder is of another dossier, so its files replace the present texts",
                    );
                }
                self.replace_texts(id, &sources, request.replace).await?
            }
            Some(export) => {
                let missing = self.missing_files(&export, &hasher, &sources, &place);
                self.merge_changes(id, &record, &export, &hasher, sources, &missing).await?
            }
        };
        self.console.report_saved(&imported, |Imported { changed, unchanged, caveat }| {
            let changed = count(changed.len(), "document");
            let saved = format!("Saved {changed}; {unchanged} needed no change.");
            [saved].into_iter().chain(caveat.clone()).collect()
        })
    }

    /// Gives documents the texts of files that have no version.
    async fn replace_texts(
        &self,
        dossier: &str,
        sources: &[Source],
        replace: bool,
    ) -> Result<Imported, Problem> {
        let texts = sources.iter().map(|it| Ok((it.name.clone(), self.text_of(it)?)));
        let documents = texts.collect::<Result<_, Problem>>()?;
        let (path, import) = (within(dossier, "import"), Import { documents, replace });
        self.client.with_progress("Importing", self.client.post(&path, &import)).await
    }

    /// Says so if the `sources`, from a folder at `place` within an export, are not all of that. Returns the
    /// keys of the files that are surely gone.
    fn missing_files(
        &self,
        export: &Export,
        hasher: &FolderHasher,
        sources: &[Source],
        place: &Path,
    ) -> BTreeSet<String> {
        if !place.as_os_str().is_empty() {
            self.console.warn(&format!(
                "the folder is part of an export, so its documents' names begin with {}/",
                place.display()
            ));
            return BTreeSet::new();
        }
        let present = BTreeSet::from_iter(sources.iter().map(|it| hasher.hash(&it.key)));
        let missing =
            export.files.iter().filter(|(key, it)| it.basis.is_some() && !present.contains(*key));
        let missing = BTreeSet::from_iter(missing.map(|it| it.0.clone()));
        if !missing.is_empty() {
            self.console.warn(&format!(
                "the folder lacks {} that it had: deleting or renaming a file does not delete or rename its document",
                count(missing.len(), "file")
            ));
        }
        missing
    }

    /// Sends the files that have changed, and brings the folder's record up to date.
    async fn merge_changes(
        &self,
        dossier: &str,
        record: &FolderRecord,
        export: &Export,
        hasher: &FolderHasher,
        mut sources: Vec<Source>,
        missing: &BTreeSet<String>,
    ) -> Result<Imported, Problem> {
        let (total, Some(version)) = (sources.len(), export.version.clone()) else {
            return Err(record.unusable("says that an export was interrupted"));
        };
        let hashes = |it: &Source| (hasher.hash(&it.key), hasher.hash(&it.bytes));
        // Sending the same again is safe. Of a file that has changed since, it is unknown what it is a change to.
        let is_in_doubt = |(key, hash)| export.sent.get(&key).is_some_and(|it| *it != hash);
        if let Some(source) = sources.iter().find(|it| is_in_doubt(hashes(it))) {
            return Err(record.unusable(&format!(
                "says that an import was interrupted, which may have saved an earlier text of {}",
                source.path.display()
            )));
        }
        let is_changed = |(key, hash)| export.files.get(&key).is_none_or(|it| it.hash != hash);
        let present = BTreeSet::from_iter(sources.iter().map(|it| hasher.hash(&it.key)));
        // An unchanged file may then hold the only copy of some work.
        let is_lacked = self.lacks(dossier, export).await? == Some(true);
        let has_document = |(key, _)| export.files.get(&key).is_some_and(|it| it.basis.is_some());
        sources.retain(|it| {
            is_changed(hashes(it)) || is_lacked && !it.bytes.is_empty() && has_document(hashes(it))
        });
        let files =
            sources.iter().map(|it| self.as_change(it, export.files.get(&hasher.hash(&it.key))));
        let import =
            FolderImport { version: version.clone(), files: files.collect::<Result<_, _>>()? };

        let mut sent = BTreeMap::from_iter(sources.iter().map(hashes));
        sent.retain(|key, _| !export.sent.contains_key(key));
        // A folder that cannot be written to may still be imported. That is said afterwards.
        let is_noted = !sent.is_empty()
            && record.amend(dossier, &version, |it| it.sent.extend(sent.clone())).is_ok();
        let path = within(dossier, "folder");
        let answer = self.client.with_progress("Importing", self.client.post(&path, &import)).await;
        if is_noted && answer.as_ref().is_err_and(is_refusal) {
            record
                .amend(dossier, &version, |it| it.sent.retain(|key, _| !sent.contains_key(key)))?;
        }
        let FolderImported { imported, notes, taken_back, version: later, bases } = answer?;

        let is_missing = |key: &String, file: &KnownFile| {
            missing.contains(key) || file.was_missing && !present.contains(key)
        };
        let has_news = !sources.is_empty()
            || export.files.iter().any(|(key, file)| file.was_missing != is_missing(key, file));
        let note = |export: &mut Export| {
            export.version = Some(match &export.version {
                Some(another) if *another != version => later.joined(another),
                _ => later,
            });
            for ((key, hash), basis) in sources.iter().map(hashes).zip(bases) {
                export.sent.remove(&key);
                export.files.insert(key, KnownFile::new(hash, basis));
            }
            for (key, file) in &mut export.files {
                file.was_missing = is_missing(key, file);
            }
        };
        if has_news && let Err(problem) = record.amend(dossier, &version, note) {
            let warning = format!("the folder could not be told of this import: {}", problem.cause);
            self.console.alarm(&warning, "export afresh before you change its files again");
        }
        for note in notes {
            self.console.alarm(&note, "`tideline list DOSSIER` shows the documents");
        }
        for note in taken_back {
            let hint = "if you did not mean that, the file is from an older copy; the editor's History has the earlier text";
            self.console.alarm(&note, hint);
        }
        if !imported.changed.is_empty() {
            self.warn_of_collisions(dossier, "left reading").await?;
        }
        Ok(Imported { unchanged: total - imported.changed.len(), ..imported })
    }

    /// A changed file as it is sent, given what is `known` of it.
    fn as_change(&self, source: &Source, known: Option<&KnownFile>) -> Result<FolderFile, Problem> {
        let basis = known.and_then(|it| it.basis.clone());
        if known.is_some() && basis.is_none() {
            self.console.warn(&format!(
                "{} is left from a document that has been renamed or deleted, so it becomes a new one",
                source.path.display()
            ));
        }
        if basis.is_some()
            && source.bytes.is_empty()
            && source.later_edits != Some(LaterEdits::Undo)
        {
            let file = &source.path;
            let cause = format!(
                "nothing was saved, since {} is empty, as a failed save may leave it",
                file.display()
            );
            let hint = format!(
                "delete the file to keep its document's text, or add `--undo-later {file:?}` to erase that"
            );
            return Err(Kind::Conflict.because(cause, hint));
        }
        // The peer knows what was exported, and so whether such a file is what it seems to be.
        let text = match str::from_utf8(&source.bytes) {
            Ok(text) if basis.is_some() => text.into(),
            _ => self.text_of(source)?,
        };
        Ok(FolderFile {
            name: source.name.clone(),
            text,
            basis,
            hash_before: known.map(|it| it.hash.clone()),
            later_edits: source.later_edits,
            was_missing: known.is_some_and(|it| it.was_missing),
        })
    }
}

/// Whether a request that failed has surely saved nothing.
fn is_refusal(problem: &Problem) -> bool {
    !matches!(problem.kind, Kind::Unreachable | Kind::Failed)
}

/// A file may be named from within the folder or from outside it, with or without its extension.
fn note_answers(sources: &mut [Source], request: &arguments::Import) -> Outcome {
    let arguments::Import { folder, keep_later, undo_later, .. } = request;
    for (files, answer) in [(keep_later, LaterEdits::Keep), (undo_later, LaterEdits::Undo)] {
        for file in files {
            let by_path =
                sources.iter().position(|it| [file, &folder.join(file)].contains(&&it.path));
            let keys = [key_of(file), composed(&file.to_string_lossy())];
            let by_key =
                || keys.iter().find_map(|key| sources.iter().position(|it| it.key == *key));
            let Some(index) = by_path.or_else(by_key) else {
                let cause = format!("{} has no file {}", folder.display(), file.display());
                return Err(Kind::NotFound.because(cause, "nothing was saved; check its name"));
            };
            if sources[index].later_edits.replace(answer).is_some_and(|it| it != answer) {
                let cause = format!("{} cannot both keep and undo later edits", file.display());
                return Err(Kind::Invalid.because(cause, "nothing was saved; choose one"));
            }
        }
    }
    Ok(())
}

/// The two dossiers have one name, so whoever imports such a folder means to merge it.
fn from_before_move(old: &str, new: &str) -> Problem {
    let cause = "nothing was saved, since the folder was exported before the dossier was moved";
    let hint = format!(
        "import it into the old dossier, {old:.12}, and `tideline move {new:.12} --copy-missed` brings each \
         changed document across as a copy; or delete the folder's .tideline-version, and `import --replace` will give the documents its texts"
    );
    Kind::Conflict.because(cause, hint)
}
