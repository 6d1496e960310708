//! The controls of the network, and the state that its threads share.

use std::{
    collections::HashMap,
    io,
    net::SocketAddr,
    sync::{Arc, mpsc},
    thread::{self, JoinHandle},
};

use mio::{Interest, Poll, Registry, Token, Waker};
use parking_lot::{MappedMutexGuard, MutexGuard, RwLock};

use crate::{
    Counters, Host, Link, forwarder,
    host::{Flow, PublicSocket, Station},
    listener,
    reach::Reach,
};

/// The peers need most of the machine.
const CORES_PER_LANE: usize = 4;
/// Reads waiting for the forwarder. Beyond this, the kernel's buffers fill and then drop.
const BACKLOG: usize = 1024;

pub(crate) type SharedWorld = Arc<RwLock<World>>;

#[derive(Debug, Default)]
pub(crate) struct World {
    seed: u64,
    pub(crate) stations: Vec<Station>,
    /// By real address.
    pub(crate) attached: HashMap<SocketAddr, Host>,
    pub(crate) reach: Reach,
}

impl World {
    pub(crate) fn station(&self, host: Host) -> &Station {
        &self.stations[host.index]
    }

    pub(crate) fn flow(&self, from: Host, to: Host) -> MappedMutexGuard<'_, Flow> {
        MutexGuard::map(self.station(to).inbound.lock(), |flows| {
            flows.entry(from).or_insert_with(|| Flow::new(self.seed, from, to))
        })
    }

    fn detach(&mut self, host: Host) {
        if let Some(address) = self.stations[host.index].real_address.take() {
            self.attached.remove(&address);
        }
    }
}

/// An emulated network, on which at first every host reaches every other. Changes apply at once,
/// and dropping it stops all traffic.
#[derive(Debug)]
pub struct Network {
    world: SharedWorld,
    lanes: Vec<Lane>,
}

impl Network {
    /// Starts a network with no hosts. `seed` decides which packets are lost.
    pub fn start(seed: u64) -> io::Result<Self> {
        let world = Arc::new(RwLock::new(World { seed, ..World::default() }));
        let lane_count = thread::available_parallelism()?.get().div_ceil(CORES_PER_LANE);
        let lanes = (0..lane_count).map(|_| Lane::start(&world)).collect::<io::Result<_>>()?;
        Ok(Self { world, lanes })
    }

    /// Adds a host, with a public address of its own and nothing attached.
    pub fn add_host(&self, link: Link) -> io::Result<Host> {
        let mut world = self.world.write();
        let index = world.stations.len();
        let mut public = PublicSocket::bind(index)?;
        let lane = &self.lanes[index % self.lanes.len()];
        lane.registry.register(&mut public.socket, Token(index), Interest::READABLE)?;
        let host = public.host;
        world.stations.push(Station::new(public, link));
        Ok(host)
    }

    /// Says where the host's process really listens, in place of any earlier socket. What that
    /// socket sent in the last two seconds was kept, and sets out now.
    ///
    /// # Panics
    ///
    /// If the address is not on IPv4 loopback: emulated traffic must not leave the machine.
    pub fn attach(&self, host: Host, real_address: SocketAddr) {
        assert!(real_address.is_ipv4() && real_address.ip().is_loopback(), "{real_address}");
        let mut world = self.world.write();
        world.detach(host);
        // The system may hand a dead process's port to another host's process.
        if let Some(&previous) = world.attached.get(&real_address) {
            world.detach(previous);
        }
        world.attached.insert(real_address, host);
        world.stations[host.index].real_address = Some(real_address);
    }

    /// Says that the host's process has ended.
    pub fn detach(&self, host: Host) {
        self.world.write().detach(host);
    }

    /// Replaces the host's link.
    pub fn set_link(&self, host: Host, link: Link) {
        self.world.write().stations[host.index].set_link(link);
    }

    /// Cuts the host off from everyone, or plugs it back in.
    pub fn set_isolated(&self, host: Host, is_isolated: bool) {
        let isolated = &mut self.world.write().reach.isolated;
        if is_isolated {
            isolated.insert(host);
        } else {
            isolated.remove(&host);
        }
    }

    /// Separates the sides, in place of any earlier partition. A host on no side reaches all.
    pub fn partition(&self, sides: &[Vec<Host>]) {
        let numbered = sides.iter().enumerate();
        let members =
            numbered.flat_map(|(side, hosts)| hosts.iter().map(move |&host| (host, side)));
        self.world.write().reach.sides = members.collect();
    }

    /// Ends the partition.
    pub fn heal(&self) {
        self.partition(&[]);
    }

    /// Lets two hosts talk only if one of `groups` holds both, in place of any earlier groups.
    /// A script's `sync` is a group of two, and the peers that are `online` are another.
    pub fn allow_only(&self, groups: &[Vec<Host>]) {
        let groups = groups.iter().map(|group| group.iter().copied().collect()).collect();
        self.world.write().reach.groups = Some(groups);
    }

    /// Undoes [`Network::allow_only`].
    pub fn allow_all(&self) {
        self.world.write().reach.groups = None;
    }

    /// What has become of all that `from` ever sent to `to`.
    pub fn counters(&self, from: Host, to: Host) -> Counters {
        let world = self.world.read();
        world.station(to).inbound.lock().get(&from).map(|flow| flow.counters).unwrap_or_default()
    }
}

/// A listener and a forwarder, which together carry all the traffic toward some of the hosts.
#[derive(Debug)]
struct Lane {
    registry: Registry,
    stop: Waker,
    threads: Vec<JoinHandle<()>>,
}

impl Lane {
    fn start(world: &SharedWorld) -> io::Result<Self> {
        let poll = Poll::new()?;
        let registry = poll.registry().try_clone()?;
        let stop = Waker::new(&registry, listener::STOP)?;
        let (arrived, arrivals) = mpsc::sync_channel(BACKLOG);
        let (listened, forwarded) = (world.clone(), world.clone());
        let listen = move || {
            if let Err(error) = listener::run(poll, &listened, &arrived) {
                tracing::error!(%error, "part of the emulated network has stopped");
            }
        };
        let forward = move || forwarder::run(&forwarded, &arrivals);
        let threads = vec![
            thread::Builder::new().name("net-listener".into()).spawn(listen)?,
            thread::Builder::new().name("net-forwarder".into()).spawn(forward)?,
        ];
        Ok(Self { registry, stop, threads })
    }
}

impl Drop for Lane {
    fn drop(&mut self) {
        if self.stop.wake().is_ok() {
            for thread in self.threads.drain(..) {
                // A thread that panicked has already said so.
                thread.join().ok();
            }
        }
    }
}
