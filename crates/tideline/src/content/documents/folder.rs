//! A folder of files that [remembers its version](super::basis). What its user changes there is signed as
//! work done apart: it claims to have seen nothing that came since, so collisions are marked as usual.

use serde::{Deserialize, Serialize};
use tideline_core::Dossier;
use utoipa::ToSchema;

use super::{
    DocumentText, Imported, all_texts,
    basis::{Basis, FolderVersion},
    folder_plan::FolderPlan,
    provenance::LaterEdits,
    repeats,
    round_trips::RoundTrips,
};
use crate::{Kind, Problem, Service, Viewed, service::Desk, timeline::Timeline};

/// What is needed to read or write a folder's record of a dossier.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct FolderOwner {
    /// The dossier's id.
    pub dossier: String,
    /// The id of the dossier that it was moved from.
    pub moved_from: Option<String>,
    /// The same on every member's computer, and never put in a folder. A record's hashes are keyed with it,
    /// so an outsider who is handed the folder cannot test guesses at what was deleted there.
    pub secret: String,
}

/// Every document as at one instant, and what a folder of them is to remember.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Exported {
    /// Their dossier.
    pub owner: FolderOwner,
    /// The version that the texts are of.
    pub version: FolderVersion,
    /// The documents.
    pub documents: Vec<DocumentText>,
    /// Whether this copy is damaged, half received or restored, and so may lack text that it once had.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_doubtful: bool,
}

/// Brings in the changes to some files of an exported folder, all or none.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct FolderImport {
    /// What the export gave, or else the last import.
    pub version: FolderVersion,
    /// The files that may have changed; or all of them, if this copy lacks some of the version.
    pub files: Vec<FolderFile>,
}

/// One file of an exported folder.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct FolderFile {
    /// The name that it gives a new document.
    pub name: String,
    /// What it holds now.
    pub text: String,
    /// What it held before, unless it is new.
    pub basis: Option<Basis>,
    /// The hash of that text, under the dossier's secret. It is needed if some of the folder's version is not here.
    #[serde(default)]
    pub hash_before: Option<String>,
    /// The user's answer, if an import was refused because the file may be older than edits that it undoes.
    #[serde(default)]
    pub later_edits: Option<LaterEdits>,
    /// Whether the folder has lacked a file of this name since that basis, so that this may be another.
    #[serde(default)]
    pub was_missing: bool,
}

/// What an import did, and what the folder is to remember from now on.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct FolderImported {
    /// What was saved.
    pub imported: Imported,
    /// Whatever its user would not expect about where that went.
    pub notes: Vec<String>,
    /// Whose latest edits each file has replaced or undone, as a colleague's older file would have too.
    pub taken_back: Vec<String>,
    /// The folder's version.
    pub version: FolderVersion,
    /// The basis of each file, in the order of the request.
    pub bases: Vec<Basis>,
}

/// Hashes names and texts under a dossier's [secret](FolderOwner::secret).
pub struct FolderHasher([u8; 32]);

impl FolderHasher {
    /// That of one dossier.
    pub fn of(owner: &FolderOwner) -> Result<Self, Problem> {
        Ok(Self(blake3::Hash::from_hex(&owner.secret).map_err(Problem::unexpected)?.into()))
    }

    /// In hexadecimal.
    pub fn hash(&self, bytes: impl AsRef<[u8]>) -> String {
        blake3::keyed_hash(&self.0, bytes.as_ref()).to_string()
    }
}

impl FolderOwner {
    pub(super) fn of(dossier: &Dossier) -> Result<Self, Problem> {
        let founding = dossier.graph().ledger().founding();
        let founding = founding.ok_or_else(|| {
            Kind::Conflict.because("none of the dossier has arrived yet", "sync, and try again")
        })?;
        let secret = blake3::derive_key("tideline exported folder", &founding.salt);
        Ok(Self {
            dossier: dossier.id().to_string(),
            moved_from: dossier.now().moved_from().map(|it| it.to_string()),
            secret: blake3::Hash::from(secret).to_string(),
        })
    }
}

/// What is needed to read a folder's record of this dossier.
pub async fn folder_owner(
    service: &Service,
    dossier: &str,
) -> Result<Viewed<FolderOwner>, Problem> {
    service.view(dossier, |dossier: &Dossier| FolderOwner::of(dossier)).await
}

/// Every document with its text, and the version that they are of.
pub async fn export_folder(service: &Service, dossier: &str) -> Result<Viewed<Exported>, Problem> {
    // This is asked first, or a copy that is mended meanwhile could vouch for its damaged texts.
    let doubt = |desk: &mut Desk| Ok(desk.open.flaw().is_some() || desk.open.report().must_listen);
    let is_doubtful = service.with(dossier, doubt).await?;
    let read = move |dossier: &Dossier| {
        let (version, documents) = (FolderVersion::of(&dossier.now()), all_texts(dossier));
        Ok(Exported { owner: FolderOwner::of(dossier)?, version, documents, is_doubtful })
    };
    let exported = service.view(dossier, read).await?;
    let version = exported.value.version.clone();
    // A full disk must not keep the texts in. An import also looks in the history for exports that it does not know.
    _ = RoundTrips::amend(service, dossier, |it| it.add_export(version)).await;
    Ok(exported)
}

/// Merges in what has been changed in an exported folder.
pub async fn import_folder(
    service: &Service,
    dossier: &str,
    request: FolderImport,
) -> Result<FolderImported, Problem> {
    load_versions(service, dossier, &request).await?;
    let hashes = request.files.iter().map(|it| repeats::hash_of(&request.version, it));
    let hashes: Vec<_> = hashes.collect::<Result<_, _>>()?;
    RoundTrips::amend(service, dossier, |it| it.unfinished += 1).await?;
    let (me, records) = (service.peer.key(), service.records(dossier).await?);
    let plan = move |dossier: &Dossier| {
        // It is read only now, since another import may have come first.
        let mut trips = RoundTrips::load(&records);
        trips.unfinished = trips.unfinished.saturating_sub(1);
        FolderPlan::of(dossier, me, &trips, request)
    };
    let sign = |desk: &mut Desk, mut plan: FolderPlan| {
        let records = desk.open.records();
        desk.sign(|author| {
            plan.sign(author)?;
            let attempts = plan.attempts(author.graph());
            if !attempts.is_empty() {
                // If the disk takes the edits and not this, a repeat is compared with the text, as a copy of the folder is.
                _ = RoundTrips::amend_in(&records, |trips| {
                    attempts.into_iter().for_each(|it| trips.add_attempt(it));
                });
            }
            Ok(())
        })?;
        Ok((plan, desk.dossier().clone(), desk.caveat()))
    };
    let (imported, parts) = match service.plan_and_sign(dossier, plan, sign).await {
        Ok((plan, copy, caveat)) => {
            let queue = service.queues.of(copy.id());
            let (imported, parts) = queue.run(move || plan.outcome(&copy, caveat)).await?;
            (Ok(imported), parts)
        }
        Err(problem) => (Err(problem), Vec::new()),
    };
    let finished = if imported.is_ok() { hashes } else { Vec::new() };
    let finish = move |trips: &mut RoundTrips| {
        trips.end_attempts(&finished);
        trips.unfinished = trips.unfinished.saturating_sub(1);
        parts.into_iter().for_each(|(import, signed)| trips.add_import(import, signed));
    };
    // The edits are saved whether or not this is, and the record then says that it is incomplete.
    _ = RoundTrips::amend(service, dossier, finish).await;
    imported
}

/// Brings back the work that is set aside, if a file may have begun in a version that has some of it.
async fn load_versions(
    service: &Service,
    dossier: &str,
    request: &FolderImport,
) -> Result<(), Problem> {
    // The search takes a copy of the dossier, for which saves wait.
    if !service.has_set_aside(dossier).await? {
        return Ok(());
    }
    let bases = request.files.iter().filter_map(|file| file.basis.as_ref()?.own_version().ok());
    let mut versions = Vec::from_iter(bases.chain([&request.version]).cloned());
    // A file may really have begun in any earlier round trip.
    let earlier = RoundTrips::load(&service.records(dossier).await?);
    versions.extend(earlier.imports.into_iter().map(|it| it.version).chain(earlier.exports));
    let seek = move |past: &Timeline| versions.iter().try_for_each(|it| it.require_in(past));
    service.load_past(dossier, seek).await.map(drop)
}
