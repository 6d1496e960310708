//! Real laptops and the links between them. Most benchmarks have two, [`HERE`] and [`THERE`].

use std::{
    net::{Ipv4Addr, SocketAddr},
    path::{Path, PathBuf},
    process::{Command, Stdio},
    thread,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use tideline_api::Contacts;
use tideline_core::{Digest, Key, OpId, Signer};
use tideline_disk_faults::SlowSyncs;
use tideline_netem::{Host, Link, Network};

use tideline_harness::{Api, Process, Sandbox, process, remote::Remote};
use tideline_net::Config;
use tideline_store::Seed;

use crate::{
    attack::{Attack, Attacker, Plan, Siege, Target},
    bench::measure::{joined, on_cores, sets_of_cores},
    world::{self, World},
};

/// How many cores a real peer is confined to.
pub const CORES_EACH: usize = 2;

/// What lies between two laptops.
#[derive(Clone, Copy, Debug, Serialize, clap::ValueEnum)]
#[serde(rename_all = "lowercase")]
pub enum Route {
    /// Plain sockets, with no emulator
    Loopback,
    /// 80 ms and 100 Mbit/s
    Office,
    /// 150 ms, 8 Mbit/s and 0.1% loss
    Hotel,
    /// 600 ms, 2 Mbit/s down, 0.5 up and 2% loss
    Field,
    /// 80 ms and 1 Mbit/s
    Thin,
}

impl Route {
    pub fn link(self) -> Option<Link> {
        match self {
            Self::Loopback => None,
            Self::Office => Some(Link::OFFICE),
            Self::Hotel => Some(Link::HOTEL),
            Self::Field => Some(Link::FIELD),
            Self::Thin => Some(Link::new(80, 1000, 1000, 0.0)),
        }
    }
}

/// The laptop that has been away, and dials.
pub const HERE: usize = 0;
/// The colleague that it dials.
pub const THERE: usize = 1;

/// Their processes dial nobody until they are told to, and end when this is dropped.
pub struct Laptops {
    keys: Vec<Key>,
    processes: Vec<Option<Process>>,
    emulated: Option<(Network, Vec<Host>)>,
    sandbox: Sandbox,
    slow_syncs: Option<SlowSyncs>,
    /// How many of the first laptops share their cores with no other, if the machine has enough.
    pub undisturbed: usize,
}

impl Laptops {
    /// Laptops that are switched off. The link is that of the first, which dials: the others' are
    /// never the worse.
    pub fn new(keys: impl Into<Vec<Key>>, route: Route, seed: u64) -> Result<Self> {
        let keys = keys.into();
        let emulate = |link| -> Result<_> {
            let network = Network::start(seed)?;
            let links = (0..keys.len()).map(|side| if side == HERE { link } else { Link::OFFICE });
            let hosts = links.map(|link| network.add_host(link)).collect::<Result<_, _>>()?;
            Ok((network, hosts))
        };
        let emulated = route.link().map(emulate).transpose()?;
        let processes = keys.iter().map(|_| None).collect();
        Ok(Self {
            keys,
            processes,
            emulated,
            sandbox: Sandbox::new()?,
            slow_syncs: None,
            undisturbed: 0,
        })
    }

    /// Makes each disk sync last so long, if a time is given, on laptops that start from now on.
    pub fn slow_syncs(&mut self, least_ms: Option<u64>) -> Result<()> {
        let slow = |ms| SlowSyncs::new(self.sandbox.path(), Duration::from_millis(ms));
        self.slow_syncs = least_ms.map(slow).transpose()?;
        Ok(())
    }

    /// The `tideline` program on a laptop's home, to which the caller adds a command.
    pub fn command_line(&self, side: usize) -> Result<Command> {
        let mut command = Command::new(process::program()?);
        self.sandbox.enclose(&mut command).arg("--home").arg(self.home(side));
        command.current_dir(self.sandbox.path()).stdin(Stdio::null());
        Ok(command)
    }

    pub fn home(&self, side: usize) -> PathBuf {
        self.sandbox.path().join(format!("home {side}"))
    }

    pub fn start(&mut self, side: usize) -> Result<()> {
        self.processes[side] = Some(self.launch(side)?);
        Ok(())
    }

    /// Starts a laptop on whichever cores the lab has, and not on two of its own.
    pub fn start_anywhere(&mut self, side: usize) -> Result<()> {
        self.processes[side] = Some(self.launch_here(side)?);
        Ok(())
    }

    /// Starts both at the same moment.
    pub fn start_both(&mut self) -> Result<()> {
        [self.processes[HERE], self.processes[THERE]] =
            on_both(|side| self.launch(side))?.map(Some);
        Ok(())
    }

    pub fn stop(&mut self, side: usize) -> Result<()> {
        self.processes[side].take().map_or(Ok(()), Process::shut_down)
    }

    pub fn shut_down(&mut self) -> Result<()> {
        self.processes.iter_mut().filter_map(Option::take).try_for_each(Process::shut_down)
    }

    /// Ends all at once, and with them any request that still waits.
    pub fn kill(&mut self) {
        self.processes.fill_with(|| None);
    }

    pub fn process(&self, side: usize) -> Result<&Process> {
        self.processes[side].as_ref().context("the peer is not running")
    }

    pub fn api(&self, side: usize) -> Result<&Api> {
        self.process(side).map(Process::api)
    }

    /// What can be asked of a laptop, for as long as its present process runs.
    pub fn remote(&self, side: usize) -> Result<Remote> {
        let remote = Remote::new(&format!("peer {side}"), self.keys[side], self.address(side)?);
        remote.reach_through(Some(self.api(side)?));
        Ok(remote)
    }

    /// Has the first `count` laptops, which are running, choose partners among each other.
    pub fn roam(&self, count: usize) -> Result<Vec<Remote>> {
        let remotes = (0..count).map(|side| self.remote(side)).collect::<Result<Vec<_>>>()?;
        remotes.iter().try_for_each(|remote| remote.introduce(&remotes))?;
        remotes.iter().try_for_each(Remote::roam)?;
        Ok(remotes)
    }

    pub fn remotes(&self) -> Result<[Remote; 2]> {
        Ok([self.remote(HERE)?, self.remote(THERE)?])
    }

    /// Fails unless a laptop shows what it should.
    pub fn check(&self, side: usize, dossier: OpId, expected: Digest) -> Result<()> {
        let digest = self.remote(side)?.holdings(dossier, true)?.digest;
        ensure!(
            digest == Some(expected.to_string()),
            "peer {side} shows {digest:?}, not {expected}"
        );
        Ok(())
    }

    /// What both have sent each other since they started: UDP payload, with the handshakes, the
    /// acknowledgements and whatever was sent twice.
    pub fn sent_bytes(&self) -> Result<u64> {
        let contacts = on_both(|side| self.api(side)?.get::<Contacts>("/network"))?;
        let to_other = |side: usize| contacts[side].peers.get(&self.keys[1 - side].to_string());
        Ok([HERE, THERE].into_iter().filter_map(to_other).map(|peer| peer.sent_bytes).sum())
    }

    /// Has a member flood both laptops with orphans.
    pub fn flood(&self, world: &World, secret: Seed) -> Result<Siege> {
        self.besiege(2, world, secret, Attack::Orphans { chain: 1, parents: 1 })
    }

    /// Has someone attack the first `count` laptops, over the office link if there is an emulator.
    pub fn besiege(
        &self,
        count: usize,
        world: &World,
        secret: Seed,
        attack: Attack,
    ) -> Result<Siege> {
        let plan = Plan { attack, count: u64::MAX, seed: 0 };
        let holds = world.view(world::key(secret)).clone();
        let attacker =
            Attacker::new(Signer::from_seed(secret), world.dossier().clone(), holds, plan)?;
        let target =
            |side: usize| Ok(Target { key: self.keys[side], addresses: vec![self.address(side)?] });
        let targets = (0..count).map(target).collect::<Result<_>>()?;
        let mut config = Config::new(secret, (Ipv4Addr::LOCALHOST, 0).into());
        let Some((network, _)) = &self.emulated else {
            return Siege::start(attacker, config, targets);
        };
        let host = network.add_host(Link::OFFICE)?;
        config.advertise = Some(host.public_address());
        let siege = Siege::start(attacker, config, targets)?;
        network.attach(host, siege.listen_address());
        Ok(siege)
    }

    /// The end of what a laptop wrote to standard error.
    pub fn last_words(&self, side: usize) -> String {
        process::last_words(&log_beside(&self.home(side)))
    }

    fn address(&self, side: usize) -> Result<SocketAddr> {
        match &self.emulated {
            Some((_, hosts)) => Ok(hosts[side].public_address()),
            None => self.process(side).map(Process::listen_address),
        }
    }

    fn launch(&self, side: usize) -> Result<Process> {
        let shared_sets = sets_of_cores(CORES_EACH)?.saturating_sub(self.undisturbed).max(1);
        let set = side
            .checked_sub(self.undisturbed)
            .map_or(side, |nth| self.undisturbed + nth % shared_sets);
        on_cores(set, CORES_EACH, || self.launch_here(side))
    }

    /// Starts a peer on the cores of the calling thread.
    fn launch_here(&self, side: usize) -> Result<Process> {
        let home = self.home(side);
        let mut command = process::up(&home)?;
        self.sandbox.enclose(&mut command).arg("--manual");
        self.slow_syncs.iter().for_each(|disk| disk.attach(&mut command));
        if self.emulated.is_some() {
            command.args(["--advertise", &self.address(side)?.to_string()]);
        }
        let process = Process::start(&mut command, &log_beside(&home))?;
        if let Some((network, hosts)) = &self.emulated {
            network.attach(hosts[side], process.listen_address());
        }
        Ok(process)
    }
}

/// Does something for both sides at once.
pub fn on_both<T: Send>(work: impl Fn(usize) -> Result<T> + Sync) -> Result<[T; 2]> {
    thread::scope(|scope| {
        let there = scope.spawn(|| work(THERE));
        Ok([work(HERE)?, joined(there.join())?])
    })
}

fn log_beside(home: &Path) -> PathBuf {
    home.with_extension("log")
}
