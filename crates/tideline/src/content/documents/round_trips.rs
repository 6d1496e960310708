//! What this home has exported to folders and imported from them.
//!
//! A folder's own record goes stale when the folder is copied, and says nothing of a file that was brought
//! in from elsewhere. This one stays in the home, so an import can tell where a file really [began](super::provenance).

use std::collections::HashSet;

use serde::{Deserialize, Serialize};
use tideline_core::{Op, graph::Graph};
use tideline_store::{Records, record};

use super::{
    basis::{Basis, FolderVersion, locate_stretch},
    repeats::Attempt,
};
use crate::{Problem, Service};

/// How many exports and imports are remembered. An import compares each changed file with them all.
const REMEMBERED: usize = 16;
/// For how many imports it is remembered which edits they signed.
const SIGNED_REMEMBERED: usize = 1000;

/// The names of the first and last of some consecutive edits.
pub(super) type NamedStretch = [String; 2];

/// Each list is oldest first.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct RoundTrips {
    pub exports: Vec<FolderVersion>,
    pub imports: Vec<PastImport>,
    /// What each import signed.
    signed: Vec<NamedStretch>,
    /// How many imports have begun and not been recorded, as when the program was killed during one.
    pub unfinished: u32,
    /// What the latest of those set out to save.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub attempts: Vec<Attempt>,
}

/// Some files of one version, as an import left them.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct PastImport {
    pub version: FolderVersion,
    /// Each file's name and basis.
    pub files: Vec<(String, Basis)>,
}

impl RoundTrips {
    /// A record that cannot be read is empty, and an import then asks about what it would have known.
    pub fn load(records: &Records) -> Self {
        let bytes = records.get(record::ROUND_TRIPS).ok().flatten().unwrap_or_default();
        serde_json::from_slice(&bytes).unwrap_or_default()
    }

    /// Changes a dossier's record durably.
    pub async fn amend(
        service: &Service,
        dossier: &str,
        change: impl FnOnce(&mut Self) + Send + 'static,
    ) -> Result<(), Problem> {
        let queue = service.queues.of(service.find(dossier).await?);
        let (records, _until_saved) =
            (service.records(dossier).await?, queue.planning.lock().await);
        service.aside(move || Self::amend_in(&records, change)).await?
    }

    /// The same, for a caller who holds the dossier's lock for planning.
    pub fn amend_in(records: &Records, change: impl FnOnce(&mut Self)) -> Result<(), Problem> {
        let mut trips = Self::load(records);
        change(&mut trips);
        let bytes = serde_json::to_vec(&trips).map_err(Problem::unexpected)?;
        Ok(records.put(record::ROUND_TRIPS, &bytes)?)
    }

    pub fn add_attempt(&mut self, attempt: Attempt) {
        push_within(&mut self.attempts, attempt, REMEMBERED);
    }

    /// The files with these hashes have been imported, so the same request is a new one from now on.
    pub fn end_attempts(&mut self, files: &[String]) {
        let files = HashSet::<&String>::from_iter(files);
        self.attempts.retain_mut(|attempt| {
            attempt.files.retain(|it| !files.contains(it));
            !attempt.files.is_empty()
        });
    }

    pub fn add_export(&mut self, version: FolderVersion) {
        self.exports.retain(|it| !it.is_of_same_export(&version));
        push_within(&mut self.exports, version, REMEMBERED);
    }

    pub fn add_import(&mut self, import: PastImport, signed: Option<NamedStretch>) {
        if !import.files.is_empty() {
            push_within(&mut self.imports, import, REMEMBERED);
        }
        if let Some(signed) = signed {
            push_within(&mut self.signed, signed, SIGNED_REMEMBERED);
        }
    }

    /// The stretches of the user's edits that imports signed.
    pub fn imported(&self, graph: &Graph) -> Vec<[Op; 2]> {
        self.signed.iter().filter_map(|it| locate_stretch(graph, it).ok()).collect()
    }

    /// Whether [those](Self::imported) are surely all since this version, so that the user typed the rest.
    pub fn is_complete_since(&self, version: &FolderVersion) -> bool {
        self.unfinished == 0
            && self.signed.len() < SIGNED_REMEMBERED
            && self.exports.iter().any(|it| it.is_of_same_export(version))
    }
}

fn push_within<T>(list: &mut Vec<T>, item: T, limit: usize) {
    list.push(item);
    list.drain(..list.len().saturating_sub(limit));
}
