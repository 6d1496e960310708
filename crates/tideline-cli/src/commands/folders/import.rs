//! `tideline import`: the changes in an exported folder, or the whole texts of any other.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs, io,
    path::{Path, PathBuf},
};

use tideline_api::{
    Decoded, Document, FolderFile, FolderImport, FolderImported, FolderOwner, FolderVersion,
    Import, Imported, Kind, Problem, count,
};
use tideline_core::appearance::composed;

use super::{
    EXTENSION, files_for,
    record::{Export, FolderRecord, Hasher, KnownFile, key_of},
};
use crate::{
    client::within,
    commands::{Context, Outcome},
    files::{Finished, file_problem},
};

/// A Markdown file that is to be imported.
struct Source {
    /// See [`key_of`].
    key: String,
    bytes: Vec<u8>,
    text: String,
    /// The name that its path spells.
    name: String,
    path: PathBuf,
}

impl Context {
    pub async fn import(&self, dossier: &str, folder: &Path) -> Outcome {
        let owner: FolderOwner = self.client.get(&within(dossier, "folder-owner")).await?;
        let (hasher, id) = (Hasher::of(&owner)?, owner.dossier);
        let sources = self.read_sources(folder)?;
        let mut record = FolderRecord::read(folder)?;
        let imported = match record.exports.get(&id).cloned() {
            None => {
                if let Some(old) = owner.moved_from.filter(|it| record.exports.contains_key(it)) {
                    return Err(from_before_move(&old, &id));
                }
                if !record.exports.is_empty() {
                    self.console.warn(
                        "the folder is of another dossier, so its files replace the present texts",
                    );
                }
                self.replace_texts(&id, sources).await?
            }
            Some(Export { version: None, .. }) => {
                return Err(record.unusable("says that an export was interrupted"));
            }
            Some(Export { version: Some(version), mut files }) => {
                let (imported, version) =
                    self.merge_changes(&id, version, &mut files, &hasher, sources).await?;
                if let Some(version) = version {
                    record.exports.insert(id, Export { version: Some(version), files });
                    if let Err(problem) = record.draft().and_then(Finished::publish) {
                        let warning = format!(
                            "the folder could not be told of this import: {}",
                            problem.cause
                        );
                        self.console
                            .alarm(&warning, "export afresh before you change its files again");
                    }
                }
                imported
            }
        };
        self.console.report(&imported, |Imported { changed, unchanged, caveat }| {
            let changed = count(changed.len(), "document");
            let saved = format!("Saved {changed}; {unchanged} needed no change.");
            [saved].into_iter().chain(caveat.clone()).collect()
        })
    }

    /// Gives documents the texts of files that have no version.
    async fn replace_texts(
        &self,
        dossier: &str,
        sources: Vec<Source>,
    ) -> Result<Imported, Problem> {
        let existing: Vec<Document> = self.client.get(&within(dossier, "documents")).await?;
        let keys = files_for(existing.iter()).into_iter().map(|path| key_of(&path));
        let names = BTreeMap::from_iter(keys.zip(existing.into_iter().map(|it| it.name)));
        let (mut documents, mut paths) = (BTreeMap::new(), BTreeMap::new());
        for Source { key, text, name, path, .. } in sources {
            let name = names.get(&key).cloned().unwrap_or(name);
            if let Some(other) = paths.insert(name.clone(), path.clone()) {
                return Err(rivals(&path, &other, &name));
            }
            documents.insert(name, text);
        }
        let (path, import) = (within(dossier, "import"), Import { documents });
        self.client.with_progress("Importing", self.client.post(&path, &import)).await
    }

    /// Sends the files that have changed, and brings what is `known` of them up to date. The version is
    /// returned if there were any.
    async fn merge_changes(
        &self,
        dossier: &str,
        version: FolderVersion,
        known: &mut BTreeMap<String, KnownFile>,
        hasher: &Hasher,
        mut sources: Vec<Source>,
    ) -> Result<(Imported, Option<FolderVersion>), Problem> {
        let total = sources.len();
        let present = BTreeSet::from_iter(sources.iter().map(|it| hasher.hash(&it.key)));
        let missing =
            known.iter().filter(|(key, it)| it.basis.is_some() && !present.contains(*key));
        if let missing @ 1.. = missing.count() {
            self.console.warn(&format!(
                "the folder lacks {} that it had: deleting or renaming a file does not delete or rename its document",
                count(missing, "file")
            ));
        }
        sources.retain(|it| {
            known.get(&hasher.hash(&it.key)).is_none_or(|file| file.hash != hasher.hash(&it.bytes))
        });
        let files = sources.iter().map(|Source { key, text, name, path, .. }| {
            let basis = known.get(&hasher.hash(key)).map(|it| it.basis.clone());
            if matches!(basis, Some(None)) {
                self.console.warn(&format!(
                    "{} is left from a document that has been renamed or deleted, so it becomes a new one",
                    path.display()
                ));
            }
            FolderFile { name: name.clone(), text: text.clone(), basis: basis.flatten() }
        });
        let (path, import) =
            (within(dossier, "folder"), FolderImport { version, files: files.collect() });
        let FolderImported { imported, notes, version, bases } =
            self.client.with_progress("Importing", self.client.post(&path, &import)).await?;
        notes.iter().for_each(|note| {
            self.console.alarm(note, "`tideline list DOSSIER` shows the documents")
        });
        let version = (!sources.is_empty()).then_some(version);
        for (Source { key, bytes, .. }, basis) in sources.into_iter().zip(bases) {
            known.insert(
                hasher.hash(key),
                KnownFile { hash: hasher.hash(bytes), basis: Some(basis) },
            );
        }
        if !imported.changed.is_empty() {
            self.warn_of_collisions(dossier, "left reading").await?;
        }
        Ok((Imported { unchanged: total - imported.changed.len(), ..imported }, version))
    }

    /// Reads a folder's Markdown, and warns of all that is left out.
    fn read_sources(&self, folder: &Path) -> Result<Vec<Source>, Problem> {
        let (mut sources, mut paths) = (Vec::new(), BTreeMap::new());
        let (visible, hidden) = files_in(folder)?;
        let (files, others): (Vec<_>, Vec<_>) = visible.into_iter().partition(|it| is_markdown(it));
        for path in files {
            let relative = path.strip_prefix(folder).unwrap_or(&path);
            let stem = relative.to_str().map(|path| &path[..path.len() - EXTENSION.len()]);
            let bytes = fs::read(&path).map_err(|error| file_problem(&path, &error))?;
            let Decoded { text, is_guess } = Decoded::of(&path.display().to_string(), &bytes)?;
            if is_guess {
                let file = path.display();
                self.console.warn(&format!("{file} was read as Windows-1252; check its accents"));
            }
            let bad_name = || file_problem(&path, &io::ErrorKind::InvalidData.into());
            let (name, key) = (composed(stem.ok_or_else(bad_name)?), key_of(relative));
            if let Some(other) = paths.insert(key.clone(), path.clone()) {
                return Err(rivals(&path, &other, &name));
            }
            sources.push(Source { key, bytes, text, name, path });
        }
        if sources.is_empty() {
            let cause = format!("there is no Markdown in {}", folder.display());
            return Err(Kind::NotFound.because(cause, "only files that end in .md are imported"));
        }
        sources.sort_unstable_by(|one, other| one.name.cmp(&other.name));
        let (links, others): (BTreeSet<_>, _) = others.into_iter().partition(|it| it.is_dir());
        for link in links {
            let link = link.display();
            self.console.warn(&format!("left out {link}: a link to a folder is not followed"));
        }
        if let Some(first) = others.first() {
            let (number, first) = (count(others.len(), "file"), first.display());
            self.console.warn(&format!("left out {number} not ending in .md, such as {first}"));
        }
        for path in BTreeSet::from_iter(hidden.iter().filter(|it| has_markdown(it))) {
            let hint = "a file or folder whose name begins with a dot is not imported";
            self.console.warn(&format!("left out {}: {hint}", path.display()));
        }
        Ok(sources)
    }
}

/// The two dossiers have one name, so whoever imports such a folder means to merge it.
fn from_before_move(old: &str, new: &str) -> Problem {
    let cause = "nothing was saved, since the folder was exported before the dossier was moved";
    let hint = format!(
        "import it into the old dossier, {old:.12}, and `tideline move {new:.12} --copy-missed` brings each \
         changed document across as a copy; or delete the folder's .tideline-version, and its files will replace the present texts"
    );
    Kind::Conflict.because(cause, hint)
}

fn rivals(one: &Path, other: &Path, name: &str) -> Problem {
    let (one, other) = (one.display(), other.display());
    let cause = format!("{one} and {other} would both become the document {name:?}");
    Kind::Conflict.because(cause, "nothing was saved; rename one of them")
}

fn is_markdown(file: &Path) -> bool {
    file.to_string_lossy().to_ascii_lowercase().ends_with(EXTENSION)
}

/// Whether it is a Markdown file, or a folder that may have one, as any may that is behind a link.
fn has_markdown(path: &Path) -> bool {
    if path.is_symlink() || !path.is_dir() {
        return is_markdown(path) || path.is_dir();
    }
    let Ok((visible, hidden)) = files_in(path) else { return true };
    visible.iter().chain(&hidden).any(|it| has_markdown(it))
}

/// The visible files, and then the hidden files and folders, which are not looked into. No link to a
/// folder is followed.
fn files_in(folder: &Path) -> Result<(Vec<PathBuf>, Vec<PathBuf>), Problem> {
    let (mut files, mut hidden, mut unvisited) = (Vec::new(), Vec::new(), vec![folder.to_owned()]);
    while let Some(folder) = unvisited.pop() {
        let entries = fs::read_dir(&folder).and_then(Iterator::collect::<io::Result<Vec<_>>>);
        for entry in entries.map_err(|error| file_problem(&folder, &error))? {
            let name = entry.file_name().to_string_lossy().into_owned();
            if name.starts_with('.') {
                hidden.push(entry.path());
            } else if entry.file_type().is_ok_and(|kind| kind.is_dir()) {
                unvisited.push(entry.path());
            } else {
                files.push(entry.path());
            }
        }
    }
    Ok((files, hidden))
}
