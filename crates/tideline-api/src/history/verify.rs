//! Checking a history from nothing: every id recomputed, every signature verified.

use std::collections::BTreeMap;

use axum::{
    Json,
    body::Bytes,
    extract::{Path, State},
};
use serde::{Deserialize, Serialize};
use tideline_core::{Dossier, Key, Pack, Refusal, graph::Cut};
use utoipa::ToSchema;

use super::bundle::{self, Bundle};
use crate::{Answer, Kind, Person, Problem, Service, Standing, service::Desk};

/// A history in which every hash and signature is good.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Verified {
    /// The dossier's id.
    pub dossier: String,
    /// The digest of what it shows.
    pub digest: String,
    /// How many operations it has.
    pub operations: u32,
    /// How many of them are excluded.
    pub excluded: usize,
    /// Who signed them.
    pub authors: Vec<Contribution>,
}

/// One author's part in a history.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Contribution {
    /// Who.
    pub person: Person,
    /// Where they stand at its end.
    pub standing: Option<Standing>,
    /// How many operations they signed.
    pub operations: usize,
}

/// Rebuilds a dossier from its operations alone, and checks that it shows what this peer shows.
#[utoipa::path(post, path = "/api/dossiers/{dossier}/verify",
    responses((status = OK, body = Verified)))]
pub(crate) async fn verify_dossier(
    State(service): State<Service>,
    Path(dossier): Path<String>,
) -> Answer<Verified> {
    let read = |desk: &mut Desk| {
        let report = desk.open.report();
        if !report.complete || report.stranded > 0 {
            let cause = "part of this copy is missing or was damaged on disk";
            return Err(Kind::Conflict.because(cause, "a sync with any member mends it"));
        }
        Ok(desk.dossier().clone())
    };
    let copy = service.with(&dossier, read).await?;
    let pack = move || (bundle::beyond(copy.graph(), Cut::default()), copy.now().digest());
    let (bytes, shown) = service.aside(pack).await?;
    let verified = check_aside(bytes?.into()).await?;
    if verified.digest != shown.to_string() {
        let cause = "this peer shows something other than its operations say";
        return Err(Kind::Failed.because(cause, "restart it, and please report this"));
    }
    Ok(Json(verified))
}

/// Checks a bundle by itself, of any dossier. Nothing is stored.
#[utoipa::path(post, path = "/api/verify",
    request_body(content(("application/octet-stream"))),
    responses((status = OK, body = Verified)))]
pub(crate) async fn verify_bundle(bytes: Bytes) -> Answer<Verified> {
    check_aside(bytes).await.map(Json)
}

async fn check_aside(bytes: Bytes) -> Result<Verified, Problem> {
    let check = move || rebuild(&Bundle::decode(&bytes)?).map(|dossier| describe(&dossier));
    tokio::task::spawn_blocking(check).await.map_err(Problem::unexpected)?
}

fn rebuild(bundle: &Bundle) -> Result<Dossier, Problem> {
    let mut dossier = Dossier::new(bundle.dossier);
    for pack in &bundle.packs {
        let pack = Pack::decode(pack).map_err(|error| unsound(error.into()))?;
        dossier.stage(&pack.verify().map_err(unsound)?).map_err(unsound)?.commit();
    }
    if dossier.graph().ledger().is_empty() {
        return Err(unsound(Refusal::MissingAncestor));
    }
    Ok(dossier)
}

pub(crate) fn unsound(refusal: Refusal) -> Problem {
    let hint = "it was damaged or tampered with; get a fresh copy from a member";
    Kind::Invalid.because(format!("the history does not verify: {refusal}"), hint)
}

fn describe(dossier: &Dossier) -> Verified {
    let (view, mut signed) = (dossier.now(), BTreeMap::<Key, usize>::new());
    for (_, branch) in dossier.graph().branches() {
        *signed.entry(branch.author).or_default() += branch.seqs.len();
    }
    let contribution = |(author, operations)| Contribution {
        person: Person::of(&view, author),
        standing: view.roster().standing(author).map(Standing::from),
        operations,
    };
    Verified {
        dossier: dossier.id().to_string(),
        digest: view.digest().to_string(),
        operations: dossier.graph().end().0,
        excluded: view.excluded_count(),
        authors: signed.into_iter().map(contribution).collect(),
    }
}
