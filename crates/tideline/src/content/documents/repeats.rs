//! An import that is run again, because whoever asked for it never heard that it was saved.
//!
//! What an import signs is recorded before that is saved, under a hash of each file as it was sent.
//! A file that comes again begins where those edits left it, and so has nothing new.

use std::collections::HashSet;

use serde::{Deserialize, Serialize};
use tideline_core::{
    Char, Dossier, Op,
    graph::{Effect, Graph},
};

use super::{
    basis::{FolderVersion, locate_stretch},
    folder::FolderFile,
    round_trips::NamedStretch,
};
use crate::Problem;

/// Some files of an import that may not have finished, and their edits, which may not have been saved.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Attempt {
    pub files: Vec<String>,
    pub signed: NamedStretch,
}

/// The same for two requests just if they ask the same of one file.
pub(super) fn hash_of(version: &FolderVersion, file: &FolderFile) -> Result<String, Problem> {
    let request = (version.tips(), &file.name, &file.basis, &file.text);
    Ok(blake3::hash(&serde_json::to_vec(&request).map_err(Problem::unexpected)?).to_string())
}

/// The edits by which the file with this hash has been saved already, if it has.
pub(super) fn saved_as(graph: &Graph, attempts: &[Attempt], hash: &String) -> Option<[Op; 2]> {
    let own = attempts.iter().filter(|it| it.files.contains(hash));
    own.filter_map(|it| locate_stretch(graph, &it.signed).ok()).next_back()
}

/// What some edits made of these characters of a document, in reading order.
pub(super) fn after(dossier: &Dossier, edits: [Op; 2], root: Char, chars: &[Char]) -> Vec<Char> {
    let mut held = HashSet::<Char>::from_iter(chars.iter().copied());
    for piece in dossier.graph().pieces(edits[0]..Op(edits[1].0 + 1)) {
        let is_insertion = matches!(piece.effect(), Effect::Typed { .. } | Effect::Pasted { .. });
        for char in piece.chars().flatten() {
            _ = if is_insertion { held.insert(char) } else { held.remove(&char) };
        }
    }
    dossier.now().all_chars(root).flatten().filter(|it| held.contains(it)).collect()
}

/// The operation among some edits that made a document of this name.
pub(super) fn making_of(graph: &Graph, [first, last]: [Op; 2], file: &str) -> Option<Op> {
    let mut pieces = graph.pieces(first..Op(last.0 + 1));
    let found =
        pieces.find(|it| matches!(it.effect(), Effect::NewDocument { name, .. } if name == file));
    found.map(|it| it.first())
}
