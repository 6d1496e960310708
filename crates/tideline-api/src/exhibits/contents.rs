//! Fetching an exhibit's bytes, and reading them.

use axum::{
    Json,
    body::Body,
    extract::{Path, State},
    http::header,
    response::{IntoResponse, Response},
};
use futures_util::stream::try_unfold;
use serde::{Deserialize, Serialize};
use tideline_core::{Exhibit, OpId};
use tideline_node::{Error, ExhibitReader};
use utoipa::ToSchema;

use super::{damage, lookup::Meant};
use crate::{Answer, Problem, Service};

/// An exhibit that is here whole, and verified.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Fetched {
    /// Its id.
    pub exhibit: String,
    /// Its size.
    pub bytes: u64,
}

/// Fetches whatever of an exhibit is missing or damaged here. A request that is abandoned keeps what has come.
#[utoipa::path(post, path = "/api/dossiers/{dossier}/exhibits/{exhibit}/fetch",
    responses((status = OK, body = Fetched)))]
pub(super) async fn fetch_exhibit(
    State(service): State<Service>,
    Path((dossier, typed)): Path<(String, String)>,
) -> Answer<Fetched> {
    let (id, exhibit) = service.find_exhibit(&dossier, typed.clone(), Meant::Listed).await?;
    match service.verify_exhibit(id, &exhibit).await {
        Err(Error::NoHolder | Error::Store(tideline_store::Error::BlobDamaged)) => {
            service.reach_for(&[]).await?;
            match service.peer.fetch_exhibit(id, &exhibit).await {
                Err(Error::NoHolder) if service.is_damaged(id, &exhibit).await? => {
                    return Err(damage::unmended(&[exhibit.name]));
                }
                fetched => fetched?,
            }
            // Its hash has been checked, but not yet that its key opens it.
            service.verify_exhibit(id, &exhibit).await?;
        }
        verified => verified?,
    }
    // An excluded exhibit is not found by its own id, so only a name is turned into that.
    let handle = if typed == exhibit.name { exhibit.id.to_string() } else { typed };
    Ok(Json(Fetched { exhibit: handle, bytes: exhibit.attachment.size_bytes }))
}

/// The bytes of an exhibit that has been fetched. If the disk has damaged them, the answer breaks off.
#[utoipa::path(get, path = "/api/dossiers/{dossier}/exhibits/{exhibit}/content",
    responses((status = OK, content(("application/octet-stream")))))]
pub(super) async fn exhibit_content(
    State(service): State<Service>,
    Path((dossier, exhibit)): Path<(String, String)>,
) -> Result<Response, Problem> {
    let (id, Exhibit { attachment, .. }) =
        service.find_exhibit(&dossier, exhibit, Meant::Listed).await?;
    let reader = service.peer.read_attachment(id, &attachment).await?;
    let parts = try_unfold(reader, async |mut reader: ExhibitReader| {
        reader.next().await.map(|part| part.map(|part| (part, reader)))
    });
    // A colleague chose these bytes, so no browser may take them for a page, or keep them on its disk.
    let headers = [
        (header::CONTENT_TYPE, "application/octet-stream"),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
        (header::CACHE_CONTROL, "no-store"),
    ];
    let length = [(header::CONTENT_LENGTH, attachment.size_bytes)];
    Ok((headers, length, Body::from_stream(parts)).into_response())
}

impl Service {
    async fn verify_exhibit(&self, dossier: OpId, exhibit: &Exhibit) -> Result<(), Error> {
        let mut reader = self.peer.read_attachment(dossier, &exhibit.attachment).await?;
        while reader.next().await?.is_some() {}
        Ok(())
    }
}
