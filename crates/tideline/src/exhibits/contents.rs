//! Fetching an exhibit's bytes, and reading them.

use futures_util::{Stream, stream::try_unfold};
use serde::{Deserialize, Serialize};
use tideline_core::{Exhibit, OpId};
use tideline_node::{Error, ExhibitReader};
use utoipa::ToSchema;

use super::{
    damage,
    folders::LeftOut,
    lookup::{Meant, find},
};
use crate::{Problem, Service};

/// An exhibit that is here whole, and verified.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Fetched {
    /// Its id.
    pub exhibit: String,
    /// Its size.
    pub bytes: u64,
}

/// Which of an exhibit's bytes are wanted.
#[derive(Default, Deserialize, utoipa::IntoParams)]
#[into_params(parameter_in = Query)]
pub struct ByteRange {
    /// The first. By default, the start.
    pub from: Option<u64>,
    /// The one after the last. By default, the end.
    pub to: Option<u64>,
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
                Err(Error::NoHolder | Error::WantedAtHub | Error::RefusedAtHub(_))
                    if service.is_damaged(id, exhibit.attachment).await? =>
                {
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

/// Some exhibits to fetch.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Selection {
    /// Those with these ids.
    Exhibits(Vec<String>),
    /// Those on the list whose names begin so.
    Folder(String),
}

/// What came of fetching many exhibits.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct FetchedMany {
    /// How many are here whole.
    pub fetched: u64,
    /// The rest.
    pub left_out: Vec<LeftOut>,
}

/// Fetches whatever is missing of some exhibits, without a pause between one and the next.
pub async fn fetch_exhibits(
    service: &Service,
    dossier: &str,
    selection: Selection,
) -> Result<FetchedMany, Problem> {
    let copy = service.copy(dossier).await?;
    let id = copy.id();
    let select = move || match selection {
        Selection::Exhibits(ids) => ids.iter().map(|it| find(&copy, it, Meant::Listed)).collect(),
        Selection::Folder(folder) => {
            let is_within = |it: &Exhibit| !it.is_deleted && it.name.starts_with(&folder);
            Ok(Vec::from_iter(copy.now().exhibits().into_iter().filter(is_within)))
        }
    };
    let selected: Vec<Exhibit> = service.aside(select).await??;
    let (count, lacking) =
        (selected.len() as u64, service.peer.lacking_exhibits(id, selected).await?);
    if !lacking.is_empty() {
        service.reach_for(&[]).await?;
    }
    let (unfetched, why) = service.peer.fetch_exhibits(id, lacking).await?;
    let left_out = Vec::from_iter(
        unfetched.into_iter().map(|it| LeftOut { name: it.name, why: why.to_string() }),
    );
    Ok(FetchedMany { fetched: count - left_out.len() as u64, left_out })
}

/// The size and the bytes of an exhibit that has been fetched.
pub async fn exhibit_content(
    service: &Service,
    dossier: &str,
    exhibit: String,
    ByteRange { from, to }: ByteRange,
) -> Result<(u64, impl Stream<Item = Result<Vec<u8>, Error>> + use<>), Problem> {
    let (id, Exhibit { attachment, .. }) =
        service.find_exhibit(dossier, exhibit, Meant::Listed).await?;
    let end = to.unwrap_or(u64::MAX).min(attachment.size_bytes);
    let wanted = from.unwrap_or(0).min(end)..end;
    let reader = service.peer.read_attachment(id, &attachment).await?.only(wanted.clone());
    let parts = try_unfold(reader, async |mut reader: ExhibitReader| {
        reader.next().await.map(|part| part.map(|part| (part, reader)))
    });
    Ok((wanted.end - wanted.start, parts))
}

impl Service {
    async fn verify_exhibit(&self, dossier: OpId, exhibit: &Exhibit) -> Result<(), Error> {
        let mut reader = self.peer.read_attachment(dossier, &exhibit.attachment).await?;
        while reader.next().await?.is_some() {}
        Ok(())
    }
}
