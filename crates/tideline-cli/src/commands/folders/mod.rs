//! Folders of Markdown files, in and out, and the file that each document has there.

mod earlier_exports;
mod export;
mod import;
mod other_exports;
mod record;
mod sources;

use std::{collections::BTreeSet, path::PathBuf};

use tideline_api::Document;
use tideline_core::appearance::composed;
use tideline_platform::names::{acceptable, folded};

use crate::unseen::is_deceptive;

const EXTENSION: &str = ".md";
/// File systems allow 255, and the extension and perhaps an id must fit too.
const FILE_NAME_BYTES: usize = 200;

/// A relative path for each document. Names are other people's, so none may lead out of the folder
/// or onto another's file, even where case and normalization make no difference. Nor may a name that had
/// to be altered come to spell another document's, which its file would replace if it lost its folder.
fn files_for<'a>(documents: impl Iterator<Item = &'a Document>) -> Vec<PathBuf> {
    let documents = Vec::from_iter(documents);
    let names = BTreeSet::from_iter(documents.iter().map(|it| composed(&it.name)));
    let mut taken = BTreeSet::new();
    let file_for = |document: &Document| {
        let stem = document.name.strip_suffix(EXTENSION).unwrap_or(&document.name);
        let plain = Vec::from_iter(stem.split('/').map(harmless_component)).join("/");
        let (mut path, mut attempt) = (plain.clone(), 0);
        while path != document.name && names.contains(&composed(&path))
            || !taken.insert(composed(&folded(&path)))
        {
            attempt += 1;
            let number = if attempt > 1 { format!(" {attempt}") } else { String::new() };
            path = format!("{plain} ({:.8}{number})", document.id);
        }
        PathBuf::from(path + EXTENSION)
    };
    documents.into_iter().map(file_for).collect()
}

fn harmless_component(name: &str) -> String {
    let name = name[..name.floor_char_boundary(FILE_NAME_BYTES)]
        .replace(|char: char| is_deceptive(char) || char == '\\', "_");
    let prefix = if name.is_empty() || name.starts_with('.') { "_" } else { "" };
    // A folder must not take the name of a file.
    let suffix = if name.ends_with(EXTENSION) { "_" } else { "" };
    acceptable(format!("{prefix}{name}{suffix}"))
}
