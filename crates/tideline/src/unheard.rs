//! What a peer could not ask, so that "nothing has changed" is said only when everything has been.

use tideline_core::{Key, OpId, View};

use tideline_node::{Deposit, OpenDossier};

use crate::{
    HubStatus, Person, Problem, Service, count, list,
    status::{Partner, Status, SyncState, partner},
};

/// Why colleagues may have done more than a copy with this `status` knows of, in sentences.
pub(crate) fn doubt(view: &View, me: Key, status: &Status, deposits: &[Deposit]) -> Option<String> {
    let Status { complete, damage, held, awaited, peers, hubs, .. } = status;
    if !complete || damage.is_some() {
        return Some("Your copy of this dossier is not complete.".into());
    } else if *held > 0 || peers.iter().any(|it| it.expected > 0) {
        return Some("More work is still arriving.".into());
    }
    let in_sync = peers.iter().filter(|it| it.state == SyncState::InSync).count();
    if in_sync >= view.permissions().roster.members().filter(|it| it.0 != me).count() {
        return None;
    } else if let Some(other) = status.other_programs.first() {
        return Some(other.message.clone());
    } else if in_sync == 0 && !hubs.iter().any(|it| it.connected && it.key.is_some()) {
        return Some("Nobody has been heard from just now, neither a colleague nor a hub.".into());
    }
    let lack = awaited.as_ref().map(|_| "Some work that is known to exist has yet to come.".into());
    hubs.iter()
        .filter_map(unasked)
        .chain(hub_losses(view, peers, deposits))
        .chain(lack)
        .reduce(|all, one| format!("{all} {one}"))
}

/// That a copy with this `status` has been out of touch for days, if it has.
pub(crate) fn staleness(view: &View, me: Key, status: &Status, unsynced_s: u32) -> Option<String> {
    const DAY_S: u32 = 24 * 60 * 60;
    let is_in_touch = status.peers.iter().any(|it| it.state == SyncState::InSync)
        || status.hubs.iter().any(|it| it.connected && it.is_collected);
    let has_colleagues = view.permissions().roster.members().any(|it| it.0 != me);
    (unsynced_s >= DAY_S && has_colleagues && !is_in_touch && !status.extract).then(|| {
        let days = count(unsynced_s / DAY_S, "day");
        format!("This copy may be stale: it has synced with no colleague or hub for {days}.")
    })
}

/// A sentence for each hub that has lost its disk, while some colleague has been heard neither there nor among the `peers`.
pub(crate) fn hub_losses(view: &View, peers: &[Partner], deposits: &[Deposit]) -> Vec<String> {
    let is_in_sync =
        |who: &Person| peers.iter().any(|it| it.state == SyncState::InSync && it.person == *who);
    let loss = |Deposit { hub, unheard_since_wipe, .. }: &Deposit| {
        let people = unheard_since_wipe.iter().map(|&who| Person::of(view, who));
        let names = Vec::from_iter(people.filter(|it| !is_in_sync(it)).map(|it| it.plain()));
        (!names.is_empty()).then(|| {
            format!(
                "The hub at {} has lost what was left there, and has not heard from {} since.",
                hub.place(),
                list(&names, "or")
            )
        })
    };
    deposits.iter().filter_map(loss).collect()
}

/// Why work may be waiting at a hub. A plain relay keeps none.
fn unasked(
    HubStatus { place, key, connected, is_collected, problem, .. }: &HubStatus,
) -> Option<String> {
    key.as_ref().filter(|_| !is_collected)?;
    Some(match (connected, problem) {
        (false, _) => {
            format!("The hub at {place} could not be asked, and work may be waiting there.")
        }
        (true, Some(problem)) => format!("There is trouble with the hub at {place}: {problem}."),
        (true, None) => format!("The hub at {place} has not been asked yet."),
    })
}

impl Service {
    /// The [sentences](hub_losses) for a dossier as it is now.
    pub(crate) async fn hub_losses(&self, dossier: OpId) -> Result<Vec<String>, Problem> {
        let peer = self.peer.clone();
        let describe = move |open: &mut OpenDossier| {
            let (deposits, view) = (open.deposits(), open.dossier().now());
            let peers =
                Vec::from_iter(open.report().peers.iter().map(|it| partner(&view, &peer, it)));
            hub_losses(&view, &peers, &deposits)
        };
        Ok(self.peer.with(dossier, describe).await?)
    }
}
