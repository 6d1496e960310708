//! What a peer could not ask, so that "nothing has changed" is said only when everything has been.

use tideline_core::{Key, View};

use tideline_node::Deposit;

use crate::{
    HubStatus, Person, list,
    status::{Status, SyncState},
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
    hubs.iter()
        .filter_map(unasked)
        .chain(deposits.iter().filter_map(loss))
        .chain(lack)
        .reduce(|all, one| format!("{all} {one}"))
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
