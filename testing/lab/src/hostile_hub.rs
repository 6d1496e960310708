//! A [hostile hub](HostileHub) on a real socket. It has mailboxes, and no relay.

use std::{
    collections::BTreeMap,
    net::{Ipv4Addr, SocketAddr},
    sync::Arc,
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use anyhow::Result;
use parking_lot::{Mutex, MutexGuard};
use tideline_core::Key;
use tideline_mail_sim::{HostileHub, Sabotage};
use tideline_mailbox::{Request, limits::FRAME_BYTES};
use tideline_net::{Config, Connection, Endpoint, Hub, Password};
use tideline_store::Seed;
use tokio::{runtime::Runtime, time::sleep};

/// What the hub and its accomplices do for now.
pub struct Conduct {
    /// Its store, its lies and its loot.
    pub hub: HostileHub,
    /// How long it waits before it answers a request. It answers a dial at once.
    pub delay: Duration,
    /// How many requests have come.
    pub requests: usize,
    /// The members whose posts are spoilt as they arrive, and signed again with their secret keys.
    pub saboteurs: BTreeMap<Key, (Seed, Sabotage)>,
}

/// Dropping it stops it.
pub struct HubServer {
    /// What a dossier lists to use it.
    pub address: Hub,
    endpoint: Endpoint,
    conduct: Arc<Mutex<Conduct>>,
    _runtime: Runtime,
}

impl HubServer {
    /// Starts a hub whose mailboxes others reach at `public`, once that leads to its socket.
    pub fn start(secret: Seed, public: SocketAddr, random_seed: u64) -> Result<Self> {
        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
        let config = Config {
            advertise: Some(public),
            ..Config::new(secret, (Ipv4Addr::LOCALHOST, 0).into())
        };
        let endpoint = runtime.block_on(Endpoint::bind(config))?;
        let (hub, saboteurs) = (HostileHub::new(random_seed)?, BTreeMap::new());
        let conduct =
            Arc::new(Mutex::new(Conduct { hub, delay: Duration::ZERO, requests: 0, saboteurs }));
        runtime.spawn(tell_alarms(endpoint.clone(), conduct.clone()));
        runtime.spawn(serve(endpoint.clone(), conduct.clone()));
        // Mailboxes are on the port after the hub's.
        let relay = SocketAddr::new(public.ip(), public.port() - 1);
        let address = Hub::new(endpoint.key(), Password([0; 16]), vec![relay])?;
        Ok(Self { address, endpoint, conduct, _runtime: runtime })
    }

    /// Where its socket is, for an emulated network to attach.
    pub fn listen_address(&self) -> SocketAddr {
        self.endpoint.listen_address()
    }

    /// What it does, to change.
    pub fn conduct(&self) -> MutexGuard<'_, Conduct> {
        self.conduct.lock()
    }
}

async fn tell_alarms(endpoint: Endpoint, conduct: Arc<Mutex<Conduct>>) {
    while let Some(question) = endpoint.next_question().await {
        if let Some(alarms) = conduct.lock().hub.store.alarms(Key(question.caller)) {
            question.answer_even_if_late(alarms.encode());
        }
    }
}

async fn serve(endpoint: Endpoint, conduct: Arc<Mutex<Conduct>>) {
    while let Some(connection) = endpoint.accept().await {
        connection.admit();
        let conduct = conduct.clone();
        tokio::spawn(async move { while answer(&connection, &conduct).await.is_some() {} });
    }
}

async fn answer(connection: &Connection, conduct: &Mutex<Conduct>) -> Option<()> {
    let (mut sender, mut receiver) = connection.accept_stream().await.ok()?;
    let _password = receiver.receive(FRAME_BYTES).await.ok()??;
    let mut request = Request::decode(&receiver.receive(FRAME_BYTES).await.ok()??).ok()?;
    let (caller, delay) = (Key(connection.remote_key()), conduct.lock().delay);
    conduct.lock().requests += 1;
    sleep(delay).await;
    let now_s = SystemTime::now().duration_since(UNIX_EPOCH).ok()?.as_secs() as u32;
    let reply = {
        let Conduct { hub, saboteurs, .. } = &mut *conduct.lock();
        if let Some((secret, sabotage)) = saboteurs.get(&caller) {
            sabotage.spoil(&mut request, secret, &hub.loot);
        }
        hub.ask(caller, &request, now_s)
    };
    sender.send(reply.encode()).await.ok()
}
