//! Reading and comparing earlier [versions](super::versions).

use axum::{
    Json,
    extract::{Path, State},
    response::Response,
};
use serde::Serialize;
use tideline_core::Dossier;
use utoipa::ToSchema;

use super::{
    claimed_times::ClaimedTimes,
    comparison::{Comparison, compare},
    find_document,
    formats::Formats,
    versions::find_version,
};
use crate::{Person, Problem, Service};

#[derive(Serialize, ToSchema)]
pub(super) struct Version {
    /// Whether the document had been made by then.
    exists: bool,
    text: String,
    formats: Formats,
    /// Who signed its last operation.
    author: Person,
    /// A time that they claim it is no later than.
    claimed_at_s: Option<u32>,
}

/// One version of a document.
#[utoipa::path(get, path = "/api/dossiers/{dossier}/history/{document}/{version}",
    responses((status = OK, body = Version)))]
pub(super) async fn version(
    State(service): State<Service>,
    Path((dossier, document, version)): Path<(String, String, String)>,
) -> Result<Response, Problem> {
    let read = move |dossier: &Dossier| {
        let graph = dossier.graph();
        let tideline_core::Document { id, root, .. } = find_document(&dossier.now(), &document)?;
        let (view, last) = find_version(dossier, &version)?;
        Ok(Json(Version {
            exists: view.document_with_id(id).is_some(),
            text: view.text(root),
            formats: view.spans(root).into(),
            author: Person::of(&dossier.now(), graph.author(last)),
            claimed_at_s: ClaimedTimes::in_graph(graph).of(last),
        }))
    };
    service.view(&dossier, read).await
}

/// How a document changed from one version to another.
#[utoipa::path(get, path = "/api/dossiers/{dossier}/history/{document}/{from}/{to}",
    responses((status = OK, body = Comparison)))]
pub(super) async fn comparison(
    State(service): State<Service>,
    Path((dossier, document, from, to)): Path<(String, String, String, String)>,
) -> Result<Response, Problem> {
    let read = move |dossier: &Dossier| {
        let root = find_document(&dossier.now(), &document)?.root;
        let ((from, _), (to, _)) = (find_version(dossier, &from)?, find_version(dossier, &to)?);
        Ok(Json(compare(dossier, &from, &to, root)))
    };
    service.view(&dossier, read).await
}
