//! Folders of Markdown files, in and out.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs, io,
    path::{Path, PathBuf},
};

use serde_json::json;
use tideline_api::{
    Basis, Decoded, Document, Exported, FolderFile, FolderImport, FolderImported, FolderVersion,
    Import, Imported, Kind, Problem, Status, count, steers_direction,
};
use tideline_core::appearance::{composed, decomposed};

use super::{
    Context, Outcome,
    folder_record::{Export, FolderRecord, KnownFile, key_of},
    text::LOOKALIKE,
};
use crate::{
    client::within,
    files::{Draft, Finished, file_problem, make_folder},
    unseen::is_deceptive,
};

const EXTENSION: &str = ".md";
/// File systems allow 255, and the extension and perhaps an id must fit too.
const FILE_NAME_BYTES: usize = 200;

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
        let Status { dossier: id, .. } =
            self.client.get(&within(dossier, "status?digest=false")).await?;
        let sources = self.read_sources(folder)?;
        let mut record = FolderRecord::read(folder)?;
        let imported = match record.exports.get(&id).cloned() {
            None => self.replace_texts(&id, sources).await?,
            Some(Export { version: None, .. }) => {
                return Err(record.unusable("says that an export was interrupted"));
            }
            Some(Export { version: Some(version), mut files }) => {
                let (imported, version) =
                    self.merge_changes(&id, version, &mut files, sources).await?;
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
        mut sources: Vec<Source>,
    ) -> Result<(Imported, Option<FolderVersion>), Problem> {
        let total = sources.len();
        sources.retain(|it| !known.get(&it.key).is_some_and(|file| file.holds(&it.bytes)));
        let files = sources.iter().map(|Source { key, text, name, .. }| {
            let basis = known.get(key).and_then(|it| it.basis.clone());
            FolderFile { name: name.clone(), text: text.clone(), basis }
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
            known.insert(key, KnownFile::new(&bytes, basis));
        }
        if !imported.changed.is_empty() {
            self.warn_of_collisions(dossier).await?;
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

    pub async fn export(&self, dossier: &str, folder: &Path, force: bool) -> Outcome {
        self.warn_of_unfinished(dossier).await?;
        self.warn_of_collisions(dossier).await?;
        let Exported { dossier, version, documents } =
            self.client.get(&within(dossier, "folder")).await?;
        let paths = files_for(documents.iter().map(|it| &it.document));
        let (mut files, mut known) = (Vec::new(), BTreeMap::new());
        for (read, path) in documents.into_iter().zip(paths) {
            let path = as_spelt_in(folder, &path);
            refuse_links(folder, &path)?;
            let file = folder.join(&path);
            // Whatever program opens the file would obey marks of direction.
            let text = read.text.replace(steers_direction, "");
            if !force && fs::read(&file).is_ok_and(|present| present != text.as_bytes()) {
                let cause = format!("{} holds something else", file.display());
                return Err(Kind::Conflict.because(cause, "choose another folder, or add --force"));
            }
            let basis = Basis::exported(&read.document.id);
            known.insert(key_of(&path), KnownFile::new(text.as_bytes(), basis));
            files.push((file, text, read));
        }
        let texts = files.iter().map(|(file, text, _)| (file.as_path(), text.as_str()));
        write_folder(folder, texts, dossier, Export { version: Some(version), files: known })?;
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
}

fn rivals(one: &Path, other: &Path, name: &str) -> Problem {
    let (one, other) = (one.display(), other.display());
    let cause = format!("{one} and {other} would both become the document {name:?}");
    Kind::Conflict.because(cause, "nothing was saved; rename one of them")
}

/// Writes the files of an export, and its record. Nothing is replaced until all is on the disk, so a
/// full stick is left with the last export as it was.
fn write_folder<'a>(
    folder: &Path,
    texts: impl Iterator<Item = (&'a Path, &'a str)>,
    dossier: String,
    mut export: Export,
) -> Outcome {
    make_folder(folder)?;
    let mut drafts = Vec::new();
    for (file, text) in texts {
        make_folder(file.parent().unwrap_or(folder))?;
        let mut draft = Draft::replacing(file)?;
        draft.write(text.as_bytes())?;
        drafts.push(draft.finish()?);
    }
    let mut record = FolderRecord::read(folder).unwrap_or_else(|_| FolderRecord::empty(folder));
    // The file of a document that has been renamed or deleted stays, and must not pass for a new one.
    for (key, mut left) in record.exports.remove(&dossier).into_iter().flat_map(|it| it.files) {
        left.basis = None;
        export.files.entry(key).or_insert(left);
    }
    record.exports.insert(dossier.clone(), Export { version: None, ..export.clone() });
    let interrupted = record.draft()?;
    record.exports.insert(dossier, export);
    let finished = record.draft()?;
    [interrupted].into_iter().chain(drafts).chain([finished]).try_for_each(Finished::publish)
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

/// A relative path for each document. Names are other people's, so none may lead out of the folder
/// or onto another's file, even where case and normalization make no difference.
fn files_for<'a>(documents: impl Iterator<Item = &'a Document>) -> Vec<PathBuf> {
    let mut taken = BTreeSet::new();
    let file_for = |document: &Document| {
        let stem = document.name.strip_suffix(EXTENSION).unwrap_or(&document.name);
        let plain = Vec::from_iter(stem.split('/').map(harmless_component)).join("/");
        let (mut path, mut attempt) = (plain.clone(), 0);
        while !taken.insert(composed(&path.to_lowercase())) {
            attempt += 1;
            let number = if attempt > 1 { format!(" {attempt}") } else { String::new() };
            path = format!("{plain} ({:.8}{number})", document.id);
        }
        PathBuf::from(path + EXTENSION)
    };
    documents.map(file_for).collect()
}

fn harmless_component(name: &str) -> String {
    let name = name[..name.floor_char_boundary(FILE_NAME_BYTES)]
        .replace(|char: char| is_deceptive(char) || char == '\\', "_");
    let prefix = if name.is_empty() || name.starts_with('.') { "_" } else { "" };
    // A folder must not take the name of a file.
    let suffix = if name.ends_with(EXTENSION) { "_" } else { "" };
    format!("{prefix}{name}{suffix}")
}
