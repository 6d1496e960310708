//! Giving memory back to the system when dossiers close.

use std::time::Duration;

use tideline_node::Peer;

/// How often to look whether a dossier has closed.
const WATCH: Duration = Duration::from_secs(5);

/// Returns the free pages among small blocks whenever a dossier has closed. It never ends.
pub async fn release_after_closings(peer: Peer) {
    let mut were_open = 0;
    loop {
        tokio::time::sleep(WATCH).await;
        let are_open = peer.open_dossiers().len();
        if are_open < std::mem::replace(&mut were_open, are_open) {
            tokio::time::sleep(WATCH).await;
            tideline_platform::memory::release();
        }
    }
}
