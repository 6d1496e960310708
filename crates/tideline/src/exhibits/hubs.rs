//! Leaving exhibits at hubs, and saying how far that has got.

use serde::{Deserialize, Serialize};
use tideline_core::{Dossier, OpId};
use tideline_node::{AtHub, ExhibitTag, LockerError, Peer, blob_id};
use utoipa::ToSchema;

use super::tree::LastTree;
use crate::{Person, Problem, Service, count, list};

/// What a hub has of one exhibit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum HubCopy {
    /// The user has left it, and a hub has proved that it holds it and lately confirmed that.
    Left,
    /// It is not here, and a hub has lately said that it has it for the user.
    Offered,
    /// It was left, and the hub has not been asked about it lately.
    Unconfirmed,
    /// It is the user's, and has yet to be left.
    Due,
}

/// How the files that the user has attached stand at a dossier's hubs. Those that have expired there are not counted.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct Leaving {
    /// Whether every one is [left](HubCopy::Left), so that this laptop can be closed.
    pub is_done: bool,
    /// How many there are.
    pub files: u64,
    /// Their size.
    pub bytes: u64,
    /// How many of them no hub has had whole.
    pub files_due: u64,
    /// How much of those is still to be sent.
    pub bytes_due: u64,
    /// Whether every hub has failed at the last attempt.
    pub is_stuck: bool,
    /// All that in a few sentences.
    pub message: String,
}

/// What one exhibit has at some hubs. It `is_to_be_left` if it is the user's, on the list and here.
pub(super) fn hub_copy(hubs: &[AtHub], tag: ExhibitTag, is_to_be_left: bool) -> Option<HubCopy> {
    match hubs.iter().filter(|it| it.has(tag)).map(|it| it.is_confirmed).max() {
        Some(true) => Some(HubCopy::Left),
        Some(false) => Some(HubCopy::Unconfirmed),
        None => (is_to_be_left && !hubs.is_empty() && !hubs.iter().any(|it| it.has_had(tag)))
            .then_some(HubCopy::Due),
    }
}

impl Leaving {
    /// There is none for someone who has no files to leave, or nowhere to leave them.
    pub(super) fn of(peer: &Peer, dossier: &Dossier, tree: &LastTree) -> Option<Self> {
        let hubs = Some(peer.exhibits_at_hubs(dossier.id())).filter(|it| !it.is_empty())?;
        let (stock, mut leaving, mut are_confirmed) =
            (peer.stock(dossier.id()), Self::default(), true);
        let mut held = vec![0; hubs.len()];
        for entry in
            tree.of(dossier).iter().filter(|it| it.author == peer.key() && !it.exhibit.is_deleted)
        {
            let blob = blob_id(&entry.exhibit.attachment);
            let Some(copy) = hub_copy(&hubs, entry.tag, stock.whole.contains(&blob)) else {
                continue;
            };
            (leaving.files, leaving.bytes) = (leaving.files + 1, leaving.bytes + blob.size_bytes);
            are_confirmed &= copy != HubCopy::Unconfirmed;
            if copy == HubCopy::Due {
                (leaving.files_due, leaving.bytes_due) =
                    (leaving.files_due + 1, leaving.bytes_due + blob.size_bytes);
            }
            let is_there = |hub: &AtHub| {
                hub.has(entry.tag) && (hub.is_confirmed || copy == HubCopy::Unconfirmed)
            };
            hubs.iter().zip(&mut held).for_each(|(hub, files)| *files += u64::from(is_there(hub)));
        }
        let under_way = hubs.iter().map(|it| it.bytes_under_way).max().unwrap_or(0);
        leaving.bytes_due = leaving.bytes_due.saturating_sub(under_way);
        if leaving.files_due > 0 {
            peer.see_to_due_exhibits(dossier.id());
        }
        leaving.is_done = leaving.files_due == 0 && are_confirmed;
        leaving.is_stuck = !leaving.is_done && hubs.iter().all(|it| it.trouble.is_some());
        // A hub that has only some is named only if none has all.
        let (least, conjunction) =
            if held.contains(&leaving.files) { (leaving.files, "and") } else { (1, "or") };
        let places = hubs.iter().zip(held).filter(|it| it.1 >= least);
        let places = Vec::from_iter(places.map(|it| it.0.hub.place()));
        let place = format!(
            "the hub{} at {}",
            if places.len() > 1 { "s" } else { "" },
            list(&places, conjunction)
        );
        let (all, is) = match leaving.files {
            1 => ("Your exhibit".into(), "is"),
            files => (format!("Your {}", count(files as usize, "exhibit")), "are"),
        };
        leaving.message = match leaving.files_due {
            0 if are_confirmed => format!(
                "{all} {is} left at {place}, sealed, so colleagues need not wait for this laptop."
            ),
            0 => format!("{all} had reached {place}, but that has not been confirmed lately."),
            due => format!(
                "{} of yours {} yet to reach a hub, and can be fetched only while a laptop that has {} is on.",
                count(due as usize, "exhibit"),
                if due == 1 { "has" } else { "have" },
                if due == 1 { "it" } else { "them" },
            ),
        };
        let name = |key| Person::of(&dossier.now(), key).plain();
        for (hub, trouble) in hubs.iter().filter_map(|it| Some((it.hub.place(), it.trouble?))) {
            let why = match trouble {
                LockerError::ShutOut { whom, by } => {
                    format!("{} has told it to refuse your files to {}", name(by), name(whom))
                }
                trouble => trouble.to_string(),
            };
            leaving.message += &format!(" The hub at {hub} takes no more for now, because {why}.");
        }
        (leaving.files > 0).then_some(leaving)
    }
}

/// How the user's exhibits stand at the hubs. This asks nobody.
pub async fn leaving(service: &Service, dossier: &str) -> Result<Option<Leaving>, Problem> {
    let (copy, peer, tree) =
        (service.copy(dossier).await?, service.peer.clone(), service.last_tree.clone());
    service.aside(move || Leaving::of(&peer, &copy, &tree)).await
}

/// Leaves the user's exhibits at the hubs, and any that colleagues have asked her for. It answers when every hub has
/// them or has failed.
pub async fn leave_exhibits(service: &Service, dossier: &str) -> Result<Option<Leaving>, Problem> {
    let id = service.find(dossier).await?;
    if service.reach_for_hubs(id).await? {
        service.peer.leave_exhibits(id).await;
    }
    leaving(service, dossier).await
}

impl Service {
    /// Tells the hubs who may fetch a dossier's exhibits, if it has any. Says how the user's own stand, and whether
    /// any file is due.
    pub(crate) async fn look_at_lockers(
        &self,
        id: OpId,
    ) -> Result<(Option<Leaving>, bool), Problem> {
        if self.peer.with(id, |open| open.dossier().now().exhibits_stamp() == 0).await? {
            return Ok((None, false));
        }
        let is_due = self.peer.look_at_lockers(id).await;
        Ok((leaving(self, &id.to_string()).await?, is_due))
    }
}
