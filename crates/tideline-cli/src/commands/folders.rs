//! Folders of Markdown files, in and out.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs, io,
    path::{Path, PathBuf},
};

use serde_json::json;
use tideline_api::{
    Decoded, Document, DocumentText, Import, Imported, Kind, Problem, count, steers_direction,
};

use super::{Context, Outcome, text::LOOKALIKE};
use crate::{client::within, files::file_problem, unseen::is_deceptive};

const EXTENSION: &str = ".md";
/// File systems allow 255, and the extension and perhaps an id must fit too.
const FILE_NAME_BYTES: usize = 200;

impl Context {
    pub async fn import(&self, dossier: &str, folder: &Path) -> Outcome {
        let existing: Vec<Document> = self.client.get(&within(dossier, "documents")).await?;
        let names = BTreeMap::from_iter(files_for(existing.iter()).into_iter().zip(&existing));
        let (mut documents, mut sources) = (BTreeMap::new(), BTreeMap::new());
        let (visible, hidden) = files_in(folder)?;
        let (files, others): (Vec<_>, Vec<_>) = visible.into_iter().partition(|it| is_markdown(it));
        for file in files {
            let relative = file.strip_prefix(folder).unwrap_or(&file);
            let stem = relative.to_str().map(|path| &path[..path.len() - EXTENSION.len()]);
            let name = names.get(relative).map(|document| document.name.as_str()).or(stem);
            let bytes = fs::read(&file).map_err(|error| file_problem(&file, &error))?;
            let Decoded { text, is_guess } = Decoded::of(&file.display().to_string(), &bytes)?;
            if is_guess {
                let file = file.display();
                self.console.warn(&format!("{file} was read as Windows-1252; check its accents"));
            }
            let bad_name = || file_problem(&file, &io::ErrorKind::InvalidData.into());
            let name = name.ok_or_else(bad_name)?.to_owned();
            if let Some(other) = sources.insert(name.clone(), file.clone()) {
                let (one, other) = (file.display(), other.display());
                let cause = format!("{one} and {other} would both become the document {name:?}");
                return Err(Kind::Conflict.because(cause, "nothing was saved; rename one of them"));
            }
            documents.insert(name, text);
        }
        if documents.is_empty() {
            let cause = format!("there is no Markdown in {}", folder.display());
            return Err(Kind::NotFound.because(cause, "only files that end in .md are imported"));
        }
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
        let (path, import) = (within(dossier, "import"), Import { documents });
        let request = self.client.post(&path, &import);
        let imported = self.client.with_progress("Importing", request).await?;
        self.console.report(&imported, |Imported { changed, unchanged, caveat }| {
            let changed = count(changed.len(), "document");
            let saved = format!("Saved {changed}; {unchanged} needed no change.");
            [saved].into_iter().chain(caveat.clone()).collect()
        })
    }

    pub async fn export(&self, dossier: &str, folder: &Path, force: bool) -> Outcome {
        self.warn_of_unfinished(dossier).await?;
        self.warn_of_collisions(dossier).await?;
        let documents: Vec<DocumentText> = self.client.get(&within(dossier, "texts")).await?;
        let paths = files_for(documents.iter().map(|it| &it.document));
        let mut files = Vec::new();
        for (read, path) in documents.into_iter().zip(paths) {
            refuse_links(folder, &path)?;
            let file = folder.join(path);
            // Whatever program opens the file would obey marks of direction.
            let text = read.text.replace(steers_direction, "");
            if !force && fs::read(&file).is_ok_and(|present| present != text.as_bytes()) {
                let cause = format!("{} holds something else", file.display());
                return Err(Kind::Conflict.because(cause, "choose another folder, or add --force"));
            }
            files.push((file, text, read));
        }
        for (file, text, read) in &files {
            let written = fs::create_dir_all(file.parent().unwrap_or(folder));
            written.and_then(|()| fs::write(file, text)).map_err(|it| file_problem(file, &it))?;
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
/// or onto another's file, even where case makes no difference.
fn files_for<'a>(documents: impl Iterator<Item = &'a Document>) -> Vec<PathBuf> {
    let mut taken = BTreeSet::new();
    let file_for = |document: &Document| {
        let stem = document.name.strip_suffix(EXTENSION).unwrap_or(&document.name);
        let plain = Vec::from_iter(stem.split('/').map(harmless_component)).join("/");
        let (mut path, mut attempt) = (plain.clone(), 0);
        while !taken.insert(path.to_lowercase()) {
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
