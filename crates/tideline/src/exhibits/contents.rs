//! Fetching an exhibit's bytes, and reading them.

use futures_util::{Stream, stream::try_unfold};
use serde::{Deserialize, Serialize};
use tideline_core::{Exhibit, OpId};
use tideline_node::{Error, ExhibitReader};
use utoipa::ToSchema;

use super::{damage, lookup::Meant};
use crate::{Problem, Service};

/// An exhibit that is here whole, and verified.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Fetched {
    /// Its id.
    pub exhibit: String,
    /// Its size.
    pub bytes: u64,
}

/// Fetches whatever of an exhibit is missing or damaged here.
pub async fn fetch_exhibit(
    service: &Service,
    dossier: &str,
    typed: String,
) -> Result<Fetched, Problem> {
    let (id, exhibit) = service.find_exhibit(dossier, typed.clone(), Meant::Listed).await?;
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
    Ok(Fetched { exhibit: handle, bytes: exhibit.attachment.size_bytes })
}

/// The size and the bytes of an exhibit that has been fetched.
pub async fn exhibit_content(
    service: &Service,
    dossier: &str,
    exhibit: String,
) -> Result<(u64, impl Stream<Item = Result<Vec<u8>, Error>> + use<>), Problem> {
    let (id, Exhibit { attachment, .. }) =
        service.find_exhibit(dossier, exhibit, Meant::Listed).await?;
    let reader = service.peer.read_attachment(id, &attachment).await?;
    let parts = try_unfold(reader, async |mut reader: ExhibitReader| {
        reader.next().await.map(|part| part.map(|part| (part, reader)))
    });
    Ok((attachment.size_bytes, parts))
}

impl Service {
    async fn verify_exhibit(&self, dossier: OpId, exhibit: &Exhibit) -> Result<(), Error> {
        let mut reader = self.peer.read_attachment(dossier, &exhibit.attachment).await?;
        while reader.next().await?.is_some() {}
        Ok(())
    }
}
