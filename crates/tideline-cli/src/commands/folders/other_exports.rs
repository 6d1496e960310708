//! Keeping the files of other exports out of an import, where they would pass for new documents.
//!
//! Such an export may have been made to the folder itself, to one within it, or to one around it.

use std::{
    collections::BTreeSet,
    path::{Path, PathBuf},
};

use tideline_api::{DocumentText, FolderHasher, Kind, Problem};

use super::{
    record::{Export, FolderRecord, key_of},
    sources::Source,
};
use crate::{
    client::within,
    commands::{Context, Outcome},
    files::file_problem,
};

/// The folder that is being imported.
pub(super) struct Importing<'a> {
    pub folder: &'a Path,
    /// The dossier that it goes to, and any from which that was moved.
    pub dossiers: &'a [&'a String],
    /// What it remembers of that dossier, if it is an export.
    pub export: Option<(&'a Export, &'a FolderHasher)>,
}

impl Importing<'_> {
    /// Whether a file has changed, if it is one that the folder remembers.
    fn has_changed(&self, source: &Source) -> Option<bool> {
        let (export, hasher) = self.export?;
        Some(export.files.get(&hasher.hash(&source.key))?.hash != hasher.hash(&source.bytes))
    }

    fn path_of<'s>(&self, source: &'s Source) -> &'s Path {
        source.path.strip_prefix(self.folder).unwrap_or(&source.path)
    }
}

impl Context {
    pub(super) async fn leave_out_other_exports(
        &self,
        importing: &Importing<'_>,
        sources: &mut Vec<Source>,
    ) -> Outcome {
        let folder = importing.folder;
        let whole = folder.canonicalize().map_err(|error| file_problem(folder, &error))?;
        let inner = self.leave_out_inner_exports(importing, sources)?;
        if importing.export.is_none() {
            return Ok(());
        }
        let outer = whole.ancestors().filter(|it| FolderRecord::is_in(it)).map(PathBuf::from);
        for root in inner.iter().map(|it| whole.join(it)).chain(outer) {
            let is_around = !root.starts_with(&whole);
            // Most of what lies in a folder around this one has nothing to do with it.
            let record = match FolderRecord::read(&root) {
                Err(_) if is_around => continue,
                read => read?,
            };
            for (other, theirs) in
                record.exports.iter().filter(|it| !importing.dossiers.contains(&it.0))
            {
                let hasher = match self.client.get(&within(other, "folder-owner")).await {
                    Ok(owner) => FolderHasher::of(&owner)?,
                    Err(problem) if problem.kind == Kind::NotFound && is_around => continue,
                    Err(_) => return Err(mixed(other)),
                };
                let is_theirs = |source: &Source| {
                    let path = whole.join(importing.path_of(source));
                    let key = path.strip_prefix(&root).map(|it| hasher.hash(key_of(it)));
                    key.is_ok_and(|it| theirs.files.contains_key(&it))
                };
                for source in sources
                    .iter()
                    .filter(|it| is_theirs(it) && importing.has_changed(it) == Some(true))
                {
                    if root != whole
                        || !self.is_nearer(source, [importing.dossiers[0], other]).await
                    {
                        return Err(mixed(other));
                    }
                }
                for Source { path, .. } in sources
                    .extract_if(.., |it| is_theirs(it) && importing.has_changed(it).is_none())
                {
                    let path = path.display();
                    self.console.warn(&format!("left out {path}: it is of another dossier"));
                }
            }
        }
        Ok(())
    }

    /// Whether a file that two dossiers were exported to has more in common with the first one's document. It may
    /// have been open in an editor while the later export overwrote it, and been saved since.
    async fn is_nearer(&self, source: &Source, dossiers: [&String; 2]) -> bool {
        let words = |text: &str| BTreeSet::from_iter(text.split_whitespace().map(String::from));
        let (own, mut distances) = (words(&String::from_utf8_lossy(&source.bytes)), Vec::new());
        for dossier in dossiers {
            let texts = self.client.get::<Vec<DocumentText>>(&within(dossier, "texts")).await;
            let namesake = texts.into_iter().flatten().find(|it| it.document.name == source.name);
            distances.extend(namesake.map(|it| words(&it.text).symmetric_difference(&own).count()));
        }
        matches!(distances[..], [ours, theirs] if ours < theirs)
    }

    /// Leaves out even the new files in the exports within a folder, and says where those exports are in it.
    fn leave_out_inner_exports(
        &self,
        importing: &Importing,
        sources: &mut Vec<Source>,
    ) -> Result<Vec<PathBuf>, Problem> {
        let folders = sources.iter().flat_map(|it| importing.path_of(it).ancestors().skip(1));
        let mut inner = BTreeSet::from_iter(folders.map(PathBuf::from));
        inner.retain(|it| it != Path::new("") && FolderRecord::is_in(&importing.folder.join(it)));
        for place in &inner {
            let before = sources.len();
            sources.retain(|it| {
                !importing.path_of(it).starts_with(place) || importing.has_changed(it).is_some()
            });
            let path = importing.folder.join(place);
            let cause = format!("left out {}: it is an export of its own", path.display());
            let hint =
                "import it by itself, or delete its .tideline-version if its files belong here";
            if sources.is_empty() {
                return Err(Kind::Conflict.because(cause, hint));
            } else if sources.len() < before {
                self.console.alarm(&cause, hint);
            }
        }
        let is_in_use =
            |place: &PathBuf| sources.iter().any(|it| importing.path_of(it).starts_with(place));
        Ok(inner.into_iter().filter(is_in_use).collect())
    }
}

fn mixed(other: &str) -> Problem {
    let cause = format!(
        "nothing was saved, since the dossier {other:.12} was exported to this folder too, and its files cannot be told apart"
    );
    let hint = "export to a new folder, and copy there the files that you have changed";
    Kind::Conflict.because(cause, hint)
}
