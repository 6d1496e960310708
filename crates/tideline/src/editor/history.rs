//! Reading and comparing earlier [versions](super::versions).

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
use crate::{Person, Problem, Service, Viewed};

#[derive(Serialize, ToSchema)]
pub struct Version {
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
pub async fn version(
    service: &Service,
    dossier: &str,
    document: String,
    version: String,
) -> Result<Viewed<Version>, Problem> {
    let read = move |dossier: &Dossier| {
        let graph = dossier.graph();
        let tideline_core::Document { id, root, .. } = find_document(&dossier.now(), &document)?;
        let (view, last) = find_version(dossier, &version)?;
        Ok(Version {
            exists: view.document_with_id(id).is_some(),
            text: view.text(root),
            formats: view.spans(root).into(),
            author: Person::of(&dossier.now(), graph.author(last)),
            claimed_at_s: ClaimedTimes::in_graph(graph).of(last),
        })
    };
    service.view(dossier, read).await
}

/// How a document changed from one version to another.
pub async fn comparison(
    service: &Service,
    dossier: &str,
    document: String,
    from: String,
    to: String,
) -> Result<Viewed<Comparison>, Problem> {
    let read = move |dossier: &Dossier| {
        let root = find_document(&dossier.now(), &document)?.root;
        let ((from, _), (to, _)) = (find_version(dossier, &from)?, find_version(dossier, &to)?);
        Ok(compare(dossier, &from, &to, root))
    };
    service.view(dossier, read).await
}
