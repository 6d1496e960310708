//! News that makes it worth dialling again.

use n0_watcher::Watcher;
use netwatch::netmon::Monitor;

use crate::Key;

/// Something that changes who can be reached.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Change {
    /// This machine has joined or left a network, or has woken. Earlier failures mean nothing now.
    Network,
    /// The [state](crate::HubState) of some hub has changed.
    Hubs,
    /// A peer that is sought at a hub has come there, or has come again.
    Arrived(Key),
}

/// Calls `on_change` whenever the machine's addresses or routes change, or it wakes from sleep.
pub(crate) async fn watch_network(on_change: impl Fn()) {
    let monitor = match Monitor::new().await {
        Ok(monitor) => monitor,
        Err(error) => return tracing::warn!(%error, "changes of network will be noticed late"),
    };
    let mut watcher = monitor.interface_state();
    let mut last = watcher.get();
    while let Ok(state) = watcher.updated().await {
        if state.is_major_change(&last) || state.last_unsuspend > last.last_unsuspend {
            on_change();
        }
        last = state;
    }
}
