//! The list of what a home has backed up, by which a restoring knows that a file is missing.
//!
//! It names contents and not files, so one that a crash has left out of date is still met by the files that
//! have replaced those. Each home replaces only its own, and a restoring holds the folder to them all.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tideline_store::{
    Home, Rescue, Seed,
    backup::{BackupFolder, FileKey, FileKind},
    record,
};

use super::{Label, Settings, blocking, save, unusable, writing::Kept};
use crate::{Problem, count};

/// One dossier's entry.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Listed {
    pub name: Option<String>,
    pub history: Option<Edition>,
    /// Their blobs.
    pub exhibits: BTreeSet<String>,
}

/// By the dossiers' ids.
pub(super) type List = BTreeMap<String, Listed>;

/// Which of a dossier's histories a file has. Each holds all of the earlier ones of its line.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Edition {
    /// It is random.
    pub line: String,
    pub number: u64,
}

/// The file of a home's list, and the hash of what that says.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Own {
    file: Kept,
    hash: String,
}

/// Replaces the home's list, unless that says the same and is sound.
pub(super) async fn write(
    home: &Home,
    settings: &mut Settings,
    list: &List,
) -> Result<(), Problem> {
    let (folder, records) = (BackupFolder(settings.folder.clone()), home.records());
    let list = serde_json::to_vec(list).map_err(Problem::unexpected)?;
    let (home, own, target) = (home.clone(), settings.list.clone(), folder.clone());
    let Some(new) = blocking(move || write_file(&home, &target, own, &list)).await? else {
        return Ok(());
    };
    let (earlier, settings) = (settings.list.replace(new), settings.clone());
    blocking(move || {
        save(&records, record::BACKUP, &settings)?;
        earlier.map_or(Ok(()), |it| folder.remove(&it.file.name).map_err(unusable))
    })
    .await
}

/// Writes a `list`, unless the home's `own` will do.
fn write_file(
    home: &Home,
    folder: &BackupFolder,
    own: Option<Own>,
    list: &[u8],
) -> Result<Option<Own>, Problem> {
    let (hash, phrases) = (blake3::hash(list).to_string(), home.phrases_digest()?);
    let is_current =
        |it: Own| it.hash == hash && it.file.is_in(folder, &phrases) && it.file.is_sound(folder);
    if own.is_some_and(is_current) {
        return Ok(None);
    }
    let mut writer = folder.begin(home, b"{}").map_err(unusable)?;
    let file = writer.write(list).and_then(|()| writer.finish(FileKind::List)).map_err(unusable)?;
    Ok(Some(Own { file: Kept::of(file, phrases), hash }))
}

/// The lists in a folder that are sound, and that this phrase opens.
pub(super) fn read_all(
    folder: &BackupFolder,
    seed: &Seed,
    rescue: &Rescue,
) -> Result<Vec<List>, Problem> {
    let read = |(name, key): (String, Option<FileKey>)| {
        let (mut reader, mut bytes) = (folder.read(&name, key?).ok()?.1, Vec::new());
        while let Some(mut part) = reader.next_part().ok()? {
            bytes.append(&mut part);
        }
        serde_json::from_slice(&bytes).ok()
    };
    let files = folder.keys(FileKind::List, seed, rescue).map_err(unusable)?;
    Ok(files.into_iter().filter_map(read).collect())
}

/// What a folder lacks.
#[derive(Default)]
pub(super) struct Lacks {
    /// How many files that comes to, at least.
    pub files: usize,
    pub in_words: Vec<String>,
}

/// What the `lists` name, and no file with one of these `labels` has.
pub(super) fn lacks<'a>(lists: Vec<List>, labels: impl Iterator<Item = &'a Label>) -> Lacks {
    let mut lacks = Lacks::default();
    if lists.is_empty() {
        lacks.in_words.push("its list of files, so others may be missing too".into());
    }
    let mut listed = BTreeMap::<String, (Vec<Listed>, Vec<&Label>)>::new();
    for (dossier, entry) in lists.into_iter().flatten() {
        listed.entry(dossier).or_default().0.push(entry);
    }
    for label in labels {
        listed.entry(label.dossier.clone()).and_modify(|it| it.1.push(label));
    }
    for (dossier, (entries, labels)) in listed {
        let name = entries.iter().find_map(|it| it.name.as_deref()).unwrap_or_default();
        let title = format!("{name:?} ({dossier:.12})");
        let histories = Vec::from_iter(labels.iter().filter(|it| it.blob.is_none()));
        let is_met = |wanted: &Edition| {
            let mut editions = histories.iter().filter_map(|it| it.edition.as_ref());
            editions.any(|it| it.line == wanted.line && it.number >= wanted.number)
        };
        if histories.is_empty() || !entries.iter().flat_map(|it| &it.history).all(is_met) {
            let what = if histories.is_empty() { "the dossier" } else { "the latest history of" };
            lacks.in_words.push(format!("{what} {title}"));
            lacks.files += 1;
        }
        let mut exhibits = BTreeSet::from_iter(entries.iter().flat_map(|it| &it.exhibits));
        labels.iter().flat_map(|it| &it.blob).for_each(|it| _ = exhibits.remove(it));
        if !exhibits.is_empty() {
            lacks.in_words.push(format!("{} of {title}", count(exhibits.len(), "exhibit")));
            lacks.files += exhibits.len();
        }
    }
    lacks
}
