//! A link to a hub with no endpoint behind it, so that one process can stand in for thousands of laptops.

use std::{collections::BTreeSet, sync::Arc};

use bytes::Bytes;
use iroh::{PublicKey, SecretKey};
use tokio::{
    sync::{broadcast, mpsc, watch},
    task::JoinSet,
};

use super::{Errand, Hub, HubState, introducing::Introducing, link::Link};
use crate::{Key, desk::Lane};

/// It connects, keeps the roll, pings and reconnects as a peer's does. What is relayed to it is thrown away.
#[derive(Debug)]
pub struct LoneLink {
    link: Arc<Link>,
    _task: JoinSet<()>,
}

impl LoneLink {
    /// Connects as the holder of `secret`, who seeks these keys, until this is dropped.
    pub fn open(hub: Hub, secret: &[u8; 32], sought: BTreeSet<Key>) -> Self {
        let introducing =
            Introducing { circles: watch::channel(Vec::new()).1, heard: mpsc::channel(1).0 };
        let (arrivals, changes) = (mpsc::channel(1).0, broadcast::Sender::new(1));
        let (link, work) =
            Link::new(hub, SecretKey::from_bytes(secret), introducing, arrivals, changes);
        link.seek(sought);
        Self { link, _task: JoinSet::from_iter([work]) }
    }

    /// How things stand with the hub.
    pub fn state(&self) -> HubState {
        self.link.state()
    }

    /// As [`Endpoint::ask_desk`](crate::Endpoint::ask_desk).
    pub fn ask_desk(&self, lane: Lane, request: impl Into<Bytes>) -> Errand {
        self.link.errands.begin(lane, request.into())
    }

    /// Those of the sought who are known to be there.
    pub fn present(&self) -> Vec<Key> {
        self.link.present()
    }

    /// Sends a packet through the hub.
    pub fn send(&self, to: PublicKey, packet: &[u8]) {
        self.link.send(to, packet.into());
    }
}
