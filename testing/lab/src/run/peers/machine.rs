//! One real peer: its home, its process, and the faults that it can suffer.

use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result};
use tideline_core::{Key, OpId, graph::Cut};
use tideline_disk_faults::{Disk, copy_home};
use tideline_harness::{Process, Sandbox, process, remote::Remote};
use tideline_netem::{Host, Network};
use tideline_store::Home;

use crate::script::Fault;

pub struct Machine {
    pub remote: Remote,
    pub home: PathBuf,
    pub disk: Disk,
    /// What it has suffered since its last `restart`.
    pub faults: Vec<Fault>,
    /// By dossier, what its home is known to have held.
    pub stored: BTreeMap<String, Cut>,
    /// Whether it may hold something that it did not get from the script.
    pub has_secrets: bool,
    /// Whether the home that the lab wrote still lacks the address book that a real one would have
    /// gathered. It is given once, and never to a disk that was wiped, restored or damaged.
    pub is_owed_addresses: bool,
    host: Host,
    process: Option<Process>,
    scratch: PathBuf,
}

impl Machine {
    /// Where the home of the peer with this name is.
    pub fn home_in(sandbox: &Path, name: &str) -> PathBuf {
        sandbox.join("homes").join(name)
    }

    /// A machine that is switched off, whose home has been written.
    pub fn new(sandbox: &Sandbox, name: &str, key: Key, host: Host) -> Result<Self> {
        let home = Self::home_in(sandbox.path(), name);
        // The path of a preloaded library may hold no space, and a name may.
        let scratch = sandbox.path().join("machines").join(key.to_string());
        let disk = Disk::new(&home, &scratch.join("disk"))?;
        let remote = Remote::new(name, key, host.public_address());
        Ok(Self {
            remote,
            home,
            disk,
            faults: Vec::new(),
            stored: BTreeMap::new(),
            has_secrets: false,
            is_owed_addresses: true,
            host,
            process: None,
            scratch,
        })
    }

    /// Starts its process, which dials nobody until it is told to.
    pub fn boot(&mut self, sandbox: &Sandbox, network: &Network) -> Result<()> {
        let mut command = process::up(&self.home)?;
        command.args(["--manual", "--advertise", &self.host.public_address().to_string()]);
        sandbox.enclose(self.disk.attach(&mut command));
        let process = Process::start(&mut command, &self.log())
            .with_context(|| format!("cannot start {}", self.remote.name))?;
        network.attach(self.host, process.listen_address());
        self.remote.reach_through(Some(process.api()));
        self.process = Some(process);
        Ok(())
    }

    pub fn process_id(&self) -> Option<u32> {
        self.process.as_ref().map(Process::id)
    }

    pub fn suffer(&mut self, fault: Fault, network: &Network) -> Result<()> {
        self.faults.push(fault);
        match fault {
            Fault::Shutdown => self.shut_down(network)?,
            Fault::Kill => drop(self.take_process(network)),
            Fault::PowerLoss => {
                drop(self.take_process(network));
                self.disk.cut_power()?;
            }
            Fault::Pause => {
                self.remote.reach_through(None);
                self.process.iter().try_for_each(Process::pause)?;
            }
            Fault::DiskFull => self.disk.set_full(true)?,
            Fault::LyingDisk => {
                self.shut_down(network)?;
                self.disk.ignore_syncs()?;
            }
            Fault::LinkDrop => network.set_isolated(self.host, true),
        }
        Ok(())
    }

    /// Clears every fault. A machine that had none is turned off and on again.
    pub fn recover(&mut self, sandbox: &Sandbox, network: &Network) -> Result<()> {
        if std::mem::take(&mut self.faults).is_empty() {
            self.shut_down(network)?;
        }
        self.disk.set_full(false)?;
        network.set_isolated(self.host, false);
        let Some(process) = &self.process else { return self.boot(sandbox, network) };
        self.remote.reach_through(Some(process.api()));
        process.resume()
    }

    pub fn shut_down(&mut self, network: &Network) -> Result<()> {
        self.remote.reach_through(None);
        let outcome = self.process.take().map_or(Ok(()), Process::shut_down);
        network.detach(self.host);
        outcome
    }

    /// Copies its home as it is at one instant.
    pub fn copy_home(&self, to: &Path) -> Result<()> {
        let running = self.process.as_ref().filter(|_| self.remote.is_up());
        running.map(Process::pause).transpose()?;
        let copied = copy_home(&self.home, to);
        running.map(Process::resume).transpose()?;
        Ok(copied?)
    }

    /// The packs in its log, or none if that is damaged. They are read from a copy, because opening
    /// a log mends it, and that is for the peer to prove that it can do.
    pub fn packs_on_disk(&self, dossier: OpId) -> Result<Vec<Vec<u8>>> {
        let copy = self.scratch.join("copy");
        let mut packs = Vec::new();
        self.copy_home(&copy)?;
        let mut log = Home::open(&copy)?.lock(Duration::ZERO)?.log(&dossier.0)?;
        let damage = log.load(|_, block| packs.push(block.to_vec()))?;
        drop(log);
        fs::remove_dir_all(copy)?;
        Ok(if damage.is_none() { packs } else { Vec::new() })
    }

    /// Why it cannot answer, if it cannot.
    pub fn trouble(&mut self) -> Option<String> {
        let name = &self.remote.name;
        if self.process.as_mut().is_some_and(Process::has_died) {
            return Some(format!("{name} died: {}", process::last_words(&self.log())));
        }
        (!self.remote.is_up()).then(|| format!("{name} has crashed and was not restarted"))
    }

    fn take_process(&mut self, network: &Network) -> Option<Process> {
        self.remote.reach_through(None);
        network.detach(self.host);
        self.process.take()
    }

    fn log(&self) -> PathBuf {
        self.scratch.join("errors.log")
    }
}
