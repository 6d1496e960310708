//! Giving up a connection's path through a hub, once a direct path has lasted.
//!
//! QUIC pings every path that it has, so each direct connection would cost its hub a packet a second
//! for ever. iroh offers no way to close a path, but it gives up one that is silent. So the peer that
//! dialled mutes the path until that happens. If the direct path fails later, the connection ends, and
//! the next dial goes through the hub again.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex, MutexGuard, PoisonError},
};

use bytes::Bytes;
use iroh::{
    TransportAddr,
    endpoint::{Connection, WeakConnectionHandle},
};
use tokio::time::{Instant, sleep};

use super::is_handshake;
use crate::{Key, aliases::is_hub, limits};

/// The peers whose paths through hubs are being given up.
#[derive(Clone, Debug, Default)]
pub(super) struct Leaving(Arc<Mutex<BTreeMap<Key, Stage>>>);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Stage {
    /// The connection seems direct, but it may be dead, and a new one may need the hub.
    Watched,
    Muted,
}

impl Leaving {
    /// Whether `packet` is to be sent to `peer` through a hub. A handshake always is, and it ends
    /// the muting, since it begins a connection that has no other path yet.
    pub fn lets_pass(&self, peer: Key, packet: &[u8]) -> bool {
        let mut stages = self.stages();
        if is_handshake(packet) {
            stages.remove(&peer);
        }
        stages.get(&peer) != Some(&Stage::Muted)
    }

    /// Has a connection leave its hubs whenever it can. This ends soon after the connection does.
    pub async fn follow(self, peer: Key, connection: WeakConnectionHandle) {
        let open = || connection.upgrade().filter(|it| it.close_reason().is_none());
        while open().is_some() {
            self.stages().entry(peer).or_insert(Stage::Watched);
            sleep(limits::HUB_PATH_WATCH).await;
            if open().is_some_and(|it| has_spare_hub_path(&it)) {
                self.stages().entry(peer).and_modify(|stage| *stage = Stage::Muted);
                keep_alive_while_muted(&connection).await;
            }
            self.stages().remove(&peer);
        }
    }

    fn stages(&self) -> MutexGuard<'_, BTreeMap<Key, Stage>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Sends empty datagrams on the direct path for as long as the other is muted. QUIC's own pings may
/// take either path, and the peer would end a connection on which they all took the muted one.
async fn keep_alive_while_muted(connection: &WeakConnectionHandle) {
    let end = Instant::now() + limits::HUB_PATH_MUTE;
    while Instant::now() < end {
        // A connection that has ended refuses it, and needs nothing more.
        _ = connection.upgrade().map(|it| it.send_datagram(Bytes::new()));
        sleep(limits::MUTED_KEEP_ALIVE).await;
    }
}

/// Whether a connection uses a direct path, and still has one through a hub.
fn has_spare_hub_path(connection: &Connection) -> bool {
    let is_relayed = |to: &TransportAddr| matches!(to, TransportAddr::Custom(it) if is_hub(it));
    let paths = connection.paths();
    paths.iter().any(|path| path.is_selected() && !is_relayed(path.remote_addr()))
        && paths.iter().any(|path| is_relayed(path.remote_addr()))
}
