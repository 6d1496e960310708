//! Starting and stopping a hub.

use std::{io, net::SocketAddr, path::PathBuf, sync::Arc};

use tideline_net::{Budget, Hub};
use tokio::{net::TcpListener, task::JoinSet};

use crate::{
    StartError,
    identity::Identity,
    limits,
    mailbox::{Service, Store},
    metrics::{self, Metrics},
    observer,
    relay::{Relay, clients::Clients},
    sockets,
};

/// How to start a [`Server`].
#[derive(Clone)]
pub struct Config {
    /// The secret from which the hub's key and password follow. Keep it, and the address is kept.
    pub seed: [u8; 32],
    /// The socket to bind, for both TCP and UDP. Port 0 picks a free port.
    pub listen: SocketAddr,
    /// Where peers reach that socket. With none, the hub goes by the machine's own addresses.
    pub advertise: Vec<SocketAddr>,
    /// The file that holds the mailboxes. With none, they last only as long as the hub runs.
    pub mailboxes: Option<PathBuf>,
    /// How large that may grow.
    pub capacity_bytes: u64,
}

impl Config {
    /// A hub that is reached where it listens.
    pub fn new(seed: [u8; 32], listen: SocketAddr) -> Self {
        Self {
            seed,
            listen,
            advertise: Vec::new(),
            mailboxes: None,
            capacity_bytes: limits::MAILBOX_CAPACITY_BYTES,
        }
    }
}

/// A running hub. Call [`Server::stop`] before dropping it, so that its clients hear of it.
pub struct Server {
    address: Hub,
    listen: SocketAddr,
    is_private: bool,
    observer: noq::Endpoint,
    mailboxes: Arc<Service>,
    metrics: Arc<Metrics>,
    tasks: JoinSet<()>,
}

impl Server {
    /// Binds the port and starts serving. Needs a Tokio runtime.
    pub async fn start(config: Config) -> Result<Self, StartError> {
        let Config { seed, listen, mut advertise, mailboxes, capacity_bytes } = config;
        let identity = Identity::from_seed(&seed);
        let tls = identity.tls().map_err(StartError::Certificate)?;
        let cannot_listen = |error| StartError::Listen(listen, error);
        let (tcp, udp) = sockets::bind(listen).map_err(cannot_listen)?;
        let observer = observer::open(udp, tls.clone()).map_err(cannot_listen)?;
        let listen = tcp.local_addr().map_err(cannot_listen)?;
        if advertise.is_empty() {
            advertise = sockets::reachable_at(listen).await;
        }
        let is_private = advertise.iter().all(|socket| sockets::is_private(socket.ip()));
        let address = Hub::new(identity.key(), identity.password, advertise)
            .map_err(|_| StartError::Advertise)?;

        let budget = Budget::new(limits::BUDGET_BYTES);
        let metrics = Arc::new(Metrics::new(Clients::new(identity.key(), budget)));
        let relay = Relay::new(tls, &identity, metrics.clone());
        let mut tasks = JoinSet::new();
        tasks.spawn(relay.serve(tcp));
        tasks.spawn(observer::serve(observer.clone(), metrics.clone()));
        let store = Store::open(mailboxes.as_deref(), capacity_bytes)?;
        let mailboxes =
            Arc::new(Service::bind(&identity, &address, listen, store, metrics.clone()).await?);
        tasks.spawn(mailboxes.clone().serve());
        tasks.spawn(mailboxes.clone().expire());
        Ok(Self { address, listen, is_private, observer, mailboxes, metrics, tasks })
    }

    /// All that a peer needs to use this hub. It holds the password.
    pub fn address(&self) -> &Hub {
        &self.address
    }

    /// The socket that was bound, with its real port.
    pub fn listen_address(&self) -> SocketAddr {
        self.listen
    }

    /// The socket on which its mailboxes listen.
    pub fn mailbox_address(&self) -> SocketAddr {
        self.mailboxes.endpoint.listen_address()
    }

    /// Whether its address means nothing outside its own network, as on a machine behind a router.
    pub fn is_private(&self) -> bool {
        self.is_private
    }

    /// Its figures, in Prometheus's text format.
    pub fn metrics(&self) -> String {
        self.metrics.render()
    }

    /// Serves those at `/metrics`, to anyone who can reach `listen`. Returns the socket that was bound.
    pub async fn serve_metrics(&mut self, listen: SocketAddr) -> io::Result<SocketAddr> {
        let listener = TcpListener::bind(listen).await?;
        let bound = listener.local_addr()?;
        self.tasks.spawn(metrics::serve(listener, self.metrics.clone()));
        Ok(bound)
    }

    /// Frees the port and closes every connection.
    pub async fn stop(mut self) {
        self.mailboxes.endpoint.close().await;
        self.tasks.shutdown().await;
        self.observer.close(0_u8.into(), b"stopping");
    }
}
