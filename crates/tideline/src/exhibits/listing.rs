//! The list of exhibits, and where each one is.

use serde::{Deserialize, Serialize};
use tideline_core::{Dossier, appearance::lookalikes};
use tideline_node::{Availability, ExhibitTag, blob_id};
use tideline_store::blobs::Condition;
use utoipa::{IntoParams, ToSchema};

use super::hubs::{HubCopy, hub_copy};
use crate::{Person, Problem, Service, sharing::Limit};

/// A dossier's exhibits.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Exhibits {
    /// By name, with the deleted ones last.
    pub exhibits: Vec<Exhibit>,
    /// Whether this peer fetches every one by itself, for use offline.
    pub keeps_all: bool,
    /// The names of the excluded or stranded ones that wait to be restored, and that this laptop's disk has damaged.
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
    /// What the hubs have of it, if anything is known or due.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub at_hub: Option<HubCopy>,
    /// Whether no second copy is known on a laptop, so that losing one laptop may lose it.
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
    let list = move || {
        let listed = limit.cut(copy.graph(), copy.now().exhibits(), |it| it.attached);
        (with_lookalikes(listed), copy)
    };
    let (listed, copy) = service.aside(list).await?;
    let id = copy.id();
    Ok(Exhibits {
        exhibits: service.describe_exhibits(copy, listed, ask == Some(true)).await?,
        keeps_all: service.peer.keeps_exhibits(id),
        damaged_excluded: service.damaged_excluded(id).await?,
    })
}

/// Each of some exhibits, of which the deleted come last, and whether its name looks like another's.
pub(super) fn with_lookalikes(
    exhibits: Vec<tideline_core::Exhibit>,
) -> Vec<(tideline_core::Exhibit, bool)> {
    let alike = lookalikes(exhibits.iter().filter(|it| !it.is_deleted).map(|it| it.name.as_str()));
    exhibits.into_iter().zip(alike.into_iter().chain(std::iter::repeat(false))).collect()
}

impl Service {
    /// Says where each of some exhibits is, after asking around if it `may_ask`.
    pub(super) async fn describe_exhibits(
        &self,
        copy: Dossier,
        listed: Vec<(tideline_core::Exhibit, bool)>,
        may_ask: bool,
    ) -> Result<Vec<Exhibit>, Problem> {
        let (id, attachments) =
            (copy.id(), Vec::from_iter(listed.iter().map(|it| it.0.attachment)));
        if may_ask {
            let peer = self.peer.clone();
            let stock = self.aside(move || peer.stock(id)).await?;
            let lacking =
                listed.iter().filter(|it| !stock.whole.contains(&blob_id(&it.0.attachment)));
            let at_hubs = self.peer.survey_hubs(id, lacking.map(|it| it.0.id).collect());
            tokio::join!(self.peer.survey_holders(id, &attachments), at_hubs);
        }
        let found = self.peer.availability(id, attachments).await?;
        let peer = self.peer.clone();
        let describe = move || {
            let (view, hubs) = (copy.now(), peer.exhibits_at_hubs(id));
            let exhibits =
                listed.into_iter().zip(found).map(|((exhibit, has_lookalike), found)| {
                    let is_here = found.is_here();
                    let Availability { condition, fetched_bytes, holders } = found;
                    let (tag, is_own) = (
                        ExhibitTag::of(id, exhibit.id),
                        copy.graph().author(exhibit.attached) == peer.key(),
                    );
                    let at_hub = hub_copy(&hubs, tag, is_own && is_here && !exhibit.is_deleted)
                        .or_else(|| {
                            (!is_here && peer.is_seen_at_hub(id, tag)).then_some(HubCopy::Offered)
                        });
                    Exhibit {
                        id: exhibit.id.to_string(),
                        name: exhibit.name,
                        has_lookalike,
                        blob: blob_id(&exhibit.attachment).to_string(),
                        bytes: exhibit.attachment.size_bytes,
                        attached_by: Person::of(&view, copy.graph().author(exhibit.attached)),
                        deleted: exhibit.is_deleted,
                        here: is_here,
                        damaged: condition == Condition::Damaged,
                        fetched_bytes,
                        at_hub,
                        at_risk: holders.len() + usize::from(is_here) < 2,
                        holders: holders.into_iter().map(|key| Person::of(&view, key)).collect(),
                    }
                });
            exhibits.collect()
        };
        self.aside(describe).await
    }
}
