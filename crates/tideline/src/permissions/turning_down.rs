//! Withdrawing a link, and refusing someone who has asked to join with one. Neither signs anything:
//! only this home can approve its links.

use serde::{Deserialize, Serialize};
use tideline_core::OpId;
use utoipa::ToSchema;

use crate::{Kind, Problem, Service, lookup};

/// Takes back the unused links that were made for someone. One with which somebody waits is spared while there are others.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Withdraw {
    /// The name on them.
    pub name: String,
    /// Take back instead those with which this key waits.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub key: Option<String>,
}

/// Turns down a key that has asked to join. Its link stays good for another.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Refuse {
    /// The whole key.
    pub key: String,
}

/// A withdrawal or refusal that is durable.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct TurnedDown {
    /// How many links it concerns.
    pub links: usize,
    /// How many other links with that name are still good, after a withdrawal.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub spared: Option<usize>,
}

/// Makes links useless, and tells whoever waits with one.
pub async fn withdraw(
    service: &Service,
    dossier: &str,
    Withdraw { name, key }: Withdraw,
) -> Result<TurnedDown, Problem> {
    let id = service.find(dossier).await?;
    let cause = format!("this computer has made no link for {name:?} that is still unused");
    let asker = key.as_deref().map(lookup::key).transpose()?;
    let (links, spared) = service.peer.withdraw_invitations(id, name, asker).await?;
    let spared = Some(spared).filter(|&it| it > 0);
    Ok(TurnedDown { spared, ..announce(service, id, links, cause).await? })
}

/// Takes a request off the list for good, and tells whoever made it.
pub async fn refuse(
    service: &Service,
    dossier: &str,
    Refuse { key }: Refuse,
) -> Result<TurnedDown, Problem> {
    let (id, who) = (service.find(dossier).await?, lookup::key(&key)?);
    let cause = "that key is not waiting to be approved".into();
    announce(service, id, service.peer.refuse_requests(id, who).await?, cause).await
}

/// Leaves the answer at the hubs, or fails with `cause` if there were no `links` to answer for.
async fn announce(
    service: &Service,
    id: OpId,
    links: usize,
    cause: String,
) -> Result<TurnedDown, Problem> {
    if links == 0 {
        return Err(Kind::NotFound.because(cause, "`tideline requests` lists links and requests"));
    }
    // It holds whether or not a hub hears of it, and a running peer tries again.
    _ = service.check_invitations(id).await;
    Ok(TurnedDown { links, spared: None })
}
