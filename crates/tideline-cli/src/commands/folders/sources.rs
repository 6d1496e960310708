//! Reading the Markdown files of a folder that is to be imported.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs, io,
    path::{Path, PathBuf},
};

use tideline_api::{Decoded, Kind, LaterEdits, Problem, count};

use super::{EXTENSION, record::key_of};
use crate::{commands::Context, files::file_problem};

/// A Markdown file that is to be imported.
pub struct Source {
    /// See [`key_of`].
    pub key: String,
    pub bytes: Vec<u8>,
    /// The name that its path spells.
    pub name: String,
    pub path: PathBuf,
    /// What the user has said of any edits that it would undo.
    pub later_edits: Option<LaterEdits>,
}

impl Context {
    /// Reads a folder's Markdown, and warns of all that is left out. The folder is at `place` within its export.
    pub(super) fn read_sources(&self, folder: &Path, place: &Path) -> Result<Vec<Source>, Problem> {
        let (mut sources, mut paths) = (Vec::new(), BTreeMap::new());
        let (visible, hidden) = files_in(folder)?;
        let (files, others): (Vec<_>, Vec<_>) = visible.into_iter().partition(|it| is_markdown(it));
        for path in files {
            let leave_out = |why| self.console.warn(&format!("left out {}: {why}", path.display()));
            if !path.is_file() {
                leave_out("it is neither an ordinary file nor a link to one");
                continue;
            }
            let bytes = fs::read(&path).map_err(|error| file_problem(&path, &error))?;
            if is_owner_file(&path, &bytes) {
                leave_out("it only says who has a file open in Word");
                continue;
            }
            let relative = place.join(path.strip_prefix(folder).unwrap_or(&path));
            let (name, key) = (name_of(&relative), key_of(&relative));
            if let Some(other) = paths.insert(name.clone(), path.clone()) {
                return Err(rivals(&path, &other, &name));
            }
            sources.push(Source { key, bytes, name, path, later_edits: None });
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

    /// A file's text, with a warning if its encoding had to be guessed.
    pub(super) fn text_of(&self, source: &Source) -> Result<String, Problem> {
        let file = source.path.display().to_string();
        let Decoded { text, is_guess } = Decoded::of(&file, &source.bytes)?;
        if is_guess {
            self.console.warn(&format!("{file} was read as Windows-1252; check its accents"));
        }
        Ok(text)
    }
}

/// The Markdown files that an import of a folder would find, by their paths within it.
pub(super) fn markdown_in(folder: &Path) -> Result<Vec<PathBuf>, Problem> {
    let files = files_in(folder)?.0.into_iter().filter(|it| is_markdown(it));
    Ok(files.map(|it| it.strip_prefix(folder).unwrap_or(&it).into()).collect())
}

/// A document's name can hold no control character. Each becomes its own picture, such as ␉ for a tab, since
/// a space in its place could spell the name of another document.
fn name_of(relative: &Path) -> String {
    let shown = |char: char| match char {
        '\0'..' ' => char::from_u32(0x2400 + u32::from(char)).unwrap_or(char),
        _ if char.is_control() => char::REPLACEMENT_CHARACTER,
        _ => char,
    };
    key_of(relative).chars().map(shown).collect()
}

/// Whether it is what Word keeps beside a file that it has open.
fn is_owner_file(path: &Path, bytes: &[u8]) -> bool {
    path.file_name().is_some_and(|it| it.as_encoded_bytes().starts_with(b"~$"))
        && bytes.contains(&0)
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
