//! The list of exhibits, and where each one is.

use serde::{Deserialize, Serialize};
use tideline_core::appearance::lookalikes;
use tideline_node::{Availability, blob_id};
use tideline_store::blobs::Condition;
use utoipa::{IntoParams, ToSchema};

use crate::{Person, Problem, Service, sharing::Limit};

/// A dossier's exhibits.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Exhibits {
    /// By name, with the deleted ones last.
    pub exhibits: Vec<Exhibit>,
    /// Whether this peer fetches every one by itself, for use offline.
    pub keeps_all: bool,
    /// The names of the excluded ones that wait to be restored, and that this laptop's disk has damaged.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub damaged_excluded: Vec<String>,
}

/// An attached file.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Exhibit {
    /// Its id, which survives a renaming.
    pub id: String,
    /// Its name.
    pub name: String,
    /// Whether its name looks like that of another exhibit on the list.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_lookalike: bool,
    /// The hash and size of its ciphertext, by which a bundle carries it.
    pub blob: String,
    /// Its size.
    pub bytes: u64,
    /// Who attached it.
    pub attached_by: Person,
    /// Whether it has been taken off the list.
    pub deleted: bool,
    /// Whether all of it is on this laptop.
    pub here: bool,
    /// Whether it was, and the disk has damaged a part. Fetching it mends that.
    pub damaged: bool,
    /// How much has come, while it is being fetched.
    pub fetched_bytes: Option<u64>,
    /// Some other members who held it when they were last asked.
    pub holders: Vec<Person>,
    /// Whether no second copy is known, so that losing one laptop may lose it.
    pub at_risk: bool,
}

/// Whether a listing asks colleagues what they hold.
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Asking {
    /// Whether to ask the connected members first which they hold. That takes up to three seconds.
    pub ask: Option<bool>,
}

/// The exhibits, and who is known to hold each.
pub async fn exhibits(
    service: &Service,
    dossier: &str,
    limit: Limit,
    Asking { ask }: Asking,
) -> Result<Exhibits, Problem> {
    let copy = service.copy(dossier).await?;
    let list = move || (limit.cut(copy.graph(), copy.now().exhibits(), |it| it.attached), copy);
    let (listed, copy) = service.aside(list).await?;
    let (id, attachments) = (copy.id(), Vec::from_iter(listed.iter().map(|it| it.attachment)));
    if ask == Some(true) {
        service.peer.survey_holders(id, &attachments).await;
    }
    let found = service.peer.availability(id, attachments).await?;
    let keeps_all = service.peer.keeps_exhibits(id);
    let damaged_excluded = service.damaged_excluded(id).await?;
    let describe = move || {
        let view = copy.now();
        // The deleted ones come last.
        let names = listed.iter().filter(|it| !it.is_deleted).map(|it| it.name.as_str());
        let mut alike = lookalikes(names).into_iter();
        let exhibits = listed.into_iter().zip(found).map(|(exhibit, found)| {
            let is_here = found.is_here();
            let Availability { condition, fetched_bytes, holders } = found;
            Exhibit {
                id: exhibit.id.to_string(),
                name: exhibit.name,
                has_lookalike: alike.next().unwrap_or(false),
                blob: blob_id(&exhibit.attachment).to_string(),
                bytes: exhibit.attachment.size_bytes,
                attached_by: Person::of(&view, copy.graph().author(exhibit.attached)),
                deleted: exhibit.is_deleted,
                here: is_here,
                damaged: condition == Condition::Damaged,
                fetched_bytes,
                at_risk: holders.len() + usize::from(is_here) < 2,
                holders: holders.into_iter().map(|key| Person::of(&view, key)).collect(),
            }
        });
        Exhibits { exhibits: exhibits.collect(), keeps_all, damaged_excluded }
    };
    service.aside(describe).await
}
