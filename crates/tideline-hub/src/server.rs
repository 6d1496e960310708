//! Starting and stopping a hub.

use std::{
    fs::{File, TryLockError},
    io,
    net::SocketAddr,
    path::{Path, PathBuf},
    sync::Arc,
};

use tideline_net::{Budget, Hub};
use tokio::{net::TcpListener, task::JoinSet, time::sleep};

use crate::{
    StartError, StoreError,
    annex::Annex,
    identity::Identity,
    limits,
    lockers::Lockers,
    mailbox::{Clerks, Service, Store},
    metrics::{self, Metrics},
    observer,
    relay::{Relay, clients::Clients, lobby::Lobby},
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
    /// How much of exhibits the hub keeps, in a file beside that.
    pub exhibit_bytes: u64,
    /// The most links at once, if there are files for so many.
    pub links: usize,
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
            exhibit_bytes: limits::LOCKER_CAPACITY_BYTES,
            links: limits::CLIENTS,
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
    clerks: Arc<Clerks>,
    metrics: Arc<Metrics>,
    tasks: JoinSet<()>,
    _annex: Annex,
    _lock: Option<File>,
}

impl Server {
    /// Binds the port and starts serving. Needs a Tokio runtime.
    pub async fn start(config: Config) -> Result<Self, StartError> {
        let Config { seed, listen, mut advertise, mailboxes, capacity_bytes, exhibit_bytes, links } =
            config;
        let identity = Identity::from_seed(&seed);
        let tls = identity.tls().map_err(StartError::Certificate)?;
        let cannot_listen = |error| StartError::Listen(listen, error);
        let (tcp, udp) = sockets::bind(listen).map_err(cannot_listen)?;
        let annex = Annex::start().map_err(cannot_listen)?;
        let observer = {
            let _on_its_threads = annex.handle.enter();
            observer::open(udp, tls.clone()).map_err(cannot_listen)?
        };
        let listen = tcp.local_addr().map_err(cannot_listen)?;
        if advertise.is_empty() {
            advertise = sockets::reachable_at(listen).await;
        }
        let is_private = advertise.iter().all(|socket| sockets::is_private(socket.ip()));
        let address = Hub::new(identity.key(), identity.password, advertise)
            .map_err(|_| StartError::Advertise)?;

        let budget = Budget::new(limits::BUDGET_BYTES);
        let mut clients = Clients::new(identity.key(), budget);
        clients.capacity = clients.capacity.min(links);
        let metrics = Arc::new(Metrics::new(clients));
        let _lock = mailboxes.as_deref().map(lock).transpose()?.flatten();
        let store = Store::open(mailboxes.as_deref(), capacity_bytes)?;
        let clerks = Arc::new(Clerks::start(store, metrics.clone()).map_err(StoreError::Io)?);
        // A small hub loses little time by that, and shows nobody what expired while it was down.
        let is_tidy = clerks.parts() <= limits::CHORE_PARTS_BEFORE_SERVING;
        if is_tidy {
            clerks.tidy().await;
        }
        let (mut tasks, lobby) = (JoinSet::new(), Lobby::default());
        let file = mailboxes.as_ref().map(|it| it.with_file_name("exhibits.db"));
        let lockers = Arc::new(Lockers::new(file.as_deref(), exhibit_bytes, metrics.clone()));
        tasks.spawn(lockers.clone().keep_tidy());
        tasks.spawn(keep_tidy(clerks.clone(), is_tidy));
        tasks.spawn(
            Relay::new(tls, &identity, clerks.clone(), metrics.clone()).serve(tcp, lobby.clone()),
        );
        let measured = metrics.clone();
        tasks.spawn(async move { measured.lateness.keep_measuring().await });
        tasks.spawn_on(observer::serve(observer.clone(), metrics.clone()), &annex.handle);
        let binding = annex.handle.spawn({
            let (address, clerks, metrics) = (address.clone(), clerks.clone(), metrics.clone());
            async move {
                Service::bind(&identity, &address, listen, (clerks, lockers), lobby, &metrics).await
            }
        });
        let mailboxes = Arc::new(binding.await.map_err(|it| cannot_listen(it.into()))??);
        tasks.spawn_on(mailboxes.clone().serve(), &annex.handle);
        Ok(Self {
            address,
            listen,
            is_private,
            observer,
            mailboxes,
            clerks,
            metrics,
            tasks,
            _annex: annex,
            _lock,
        })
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
        self.clerks.stop().await;
        self.mailboxes.lockers.stop().await;
    }
}

/// Keeps any other hub from these mailboxes, whose pushes it would miss. A hub whose disk is too full for
/// the lock's file must still start.
fn lock(mailboxes: &Path) -> Result<Option<File>, StartError> {
    let file = File::options().append(true).create(true).open(mailboxes.with_extension("lock"));
    match file.as_ref().map(|it| tideline_platform::file::set_locked(it, true)) {
        Ok(Err(TryLockError::WouldBlock)) => Err(StartError::Running),
        _ => Ok(file.ok()),
    }
}

/// Does the chores now and then, for ever.
async fn keep_tidy(clerks: Arc<Clerks>, is_tidy: bool) {
    if !is_tidy {
        clerks.tidy().await;
    }
    loop {
        sleep(limits::EXPIRY_PERIOD).await;
        clerks.tidy().await;
    }
}
