//! A real peer in a network namespace, started with the flags that a user would give it.

use std::{
    net::{Ipv4Addr, SocketAddr},
    ops::Deref,
    path::PathBuf,
    process::Command,
};

use anyhow::{Context, Result};
use rustix::process::nice;
use tideline_core::Key;
use tideline_disk_faults::SlowSyncs;
use tideline_harness::{Process, Sandbox, process, remote::Remote};
use tideline_netns::Namespace;

use crate::bench::{measure::on_cores, peers::laptops::CORES_EACH};

/// The port on which a peer listens unless it is told otherwise.
pub const USUAL_PORT: u16 = 7433;
const BACKGROUND_NICENESS: i32 = 19;

/// One person's machine, which is a `P`.
pub struct Member<P> {
    pub place: P,
    pub home: PathBuf,
    /// The HTTP proxy that its environment names.
    pub proxy: Option<String>,
    /// Its disk, if that is slower than the machine's. It counts the syncs.
    pub disk: Option<SlowSyncs>,
    remote: Remote,
    process: Option<Process>,
    /// Which pair of cores its process runs on.
    pub cores: usize,
    /// How readily its process gives way to others on those cores.
    niceness: i32,
}

impl<P: Deref<Target = Namespace>> Member<P> {
    /// A member whose peer is not running yet.
    pub fn new(key: Key, place: P, sandbox: &Sandbox, cores: usize) -> Self {
        let nowhere = SocketAddr::from((Ipv4Addr::UNSPECIFIED, 0));
        let name = key.to_string()[..8].to_owned();
        let (home, remote) = (sandbox.path().join(&name), Remote::new(&name, key, nowhere));
        Self { place, home, proxy: None, disk: None, remote, process: None, cores, niceness: 0 }
    }

    /// Has it give way to the hubs and the backbone. They serve everybody, and would have machines of
    /// their own, but the kernel gives each only the share of one among hundreds of colleagues.
    pub fn in_the_background(self, gives_way: bool) -> Self {
        Self { niceness: if gives_way { BACKGROUND_NICENESS } else { 0 }, ..self }
    }

    pub fn key(&self) -> Key {
        self.remote.key
    }

    pub fn start(&mut self, sandbox: &Sandbox) -> Result<()> {
        let mut command = Command::new(process::program()?);
        sandbox.enclose(&mut command).arg("--home").arg(&self.home);
        command.args(["--json", "up", "--no-open"]);
        // A proxy of the machine's own cannot be reached from here.
        for variable in
            ["HTTPS_PROXY", "https_proxy", "ALL_PROXY", "all_proxy", "NO_PROXY", "no_proxy"]
        {
            command.env_remove(variable);
        }
        command.envs(self.proxy.iter().map(|url| ("HTTPS_PROXY", url)));
        self.disk.iter().for_each(|disk| disk.attach_counting(&mut command));
        let (log, cores) = (self.log(), self.cores);
        let niceness = self.niceness;
        let start = || {
            // A thread's niceness passes to whatever it starts, and this thread ends with that.
            nice(niceness)?;
            on_cores(cores, CORES_EACH, || Process::start(&mut command, &log))
        };
        let process = self.place.enter(start)?;
        self.remote.reach_through(Some(process.api()));
        self.process = Some(process);
        Ok(())
    }

    pub fn stop(&mut self) -> Result<()> {
        self.process.take().map_or(Ok(()), Process::shut_down)
    }

    pub fn process(&self) -> Result<&Process> {
        self.process.as_ref().context("the peer is not running")
    }

    /// Uses its local API, which can be reached only from inside its namespace.
    pub fn ask<T: Send>(&self, request: impl FnOnce(&Remote) -> Result<T> + Send) -> Result<T> {
        let remote = &self.remote;
        self.place.enter(|| request(remote))
    }

    pub fn is_running(&self) -> bool {
        self.process.is_some()
    }

    /// The end of what it wrote to standard error.
    pub fn last_words(&self) -> String {
        process::last_words(&self.log())
    }

    /// All that it has written there.
    pub fn all_words(&self) -> String {
        std::fs::read_to_string(self.log()).unwrap_or_default()
    }

    fn log(&self) -> PathBuf {
        self.home.with_extension("log")
    }
}
