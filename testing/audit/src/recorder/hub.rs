//! A real `tideline hub` process, and the faults that it suffers.
//!
//! Peers reach it on loopback, and not over the emulated network. So while it is well, it joins
//! laptops that a partition or an unplugging has parted, and all their traffic goes through it.

use std::{
    fmt::Display,
    fs::{self, OpenOptions},
    path::{Path, PathBuf},
    process::Command,
};

use anyhow::Result;
use rand::{Rng, seq::SliceRandom};
use serde::Deserialize;
use tideline_disk_faults::{Disk, copy_home, falsify_clock};
use tideline_netem::LastingPort;

use super::{
    cast::tideline,
    journal::{Journal, now},
    laptop::{Running, last_words},
    misfortune::wait,
    program,
};
use crate::record::{Event, Fault, Micros};

/// What stands for the hub in the record, in place of a key.
const NAME: &str = "hub";

const FAULTS: [Fault; 6] =
    [Fault::Kill, Fault::Pause, Fault::PowerCut, Fault::FullDisk, Fault::OldDisk, Fault::EmptyDisk];

#[derive(Deserialize)]
struct Ready {
    hub: String,
}

pub struct Hub<'a> {
    /// What a dossier lists.
    pub address: String,
    port: LastingPort,
    home: PathBuf,
    disk: Disk,
    clock_ahead_s: i64,
    journal: &'a Journal,
    running: Option<Running>,
}

impl<'a> Hub<'a> {
    pub fn start(home: &Path, journal: &'a Journal) -> Result<Self> {
        tideline(home, &["id"], "key")?;
        copy_home(home, &home.with_extension("blank"))?;
        let disk = Disk::new(home, &home.with_extension("disk"))?;
        let port = LastingPort::claim()?;
        let (address, home) = (String::new(), home.to_owned());
        let mut hub = Self { address, port, home, disk, clock_ahead_s: 0, journal, running: None };
        hub.boot()?;
        Ok(hub)
    }

    /// Suffers each fault in turn, with a calm before it, and is well again by `until`.
    pub fn suffer(&mut self, until: Micros, mut dice: impl Rng) -> Result<()> {
        let mut faults = FAULTS;
        faults.shuffle(&mut dice);
        for fault in faults.into_iter().cycle().take_while(|_| now() < until) {
            if fault == Fault::OldDisk {
                self.back_up()?;
            }
            wait(&mut dice, until);
            self.undergo(fault, || wait(&mut dice, until))?;
        }
        Ok(())
    }

    /// A hub that would not start is copied too, so that the run goes on and its death is judged.
    fn back_up(&self) -> Result<()> {
        let copy = || Ok(copy_home(&self.home, &self.home.with_extension("backup"))?);
        match &self.running {
            Some(running) => Running::pause(running.id(), copy),
            None => copy(),
        }
    }

    /// Suffers one fault for as long as `wait` takes.
    pub fn undergo(&mut self, fault: Fault, wait: impl FnOnce()) -> Result<()> {
        self.journal.note(NAME, Event::HubFault(fault))?;
        match (fault, &self.running) {
            (Fault::Pause, Some(running)) => Running::pause(running.id(), || {
                wait();
                Ok(())
            }),
            (Fault::FullDisk, _) => {
                self.disk.set_full(true)?;
                wait();
                Ok(self.disk.set_full(false)?)
            }
            _ => {
                self.kill()?;
                match fault {
                    Fault::PowerCut => self.disk.cut_power()?,
                    Fault::OldDisk => self.disk.restore(&self.home.with_extension("backup"))?,
                    Fault::EmptyDisk => self.disk.restore(&self.home.with_extension("blank"))?,
                    _ => {}
                }
                wait();
                self.boot()
            }
        }
    }

    /// Starts again forty days later, by when all its parcels have expired.
    pub fn outlive_its_parcels(&mut self) -> Result<()> {
        self.clock_ahead_s += 40 * 24 * 60 * 60;
        self.undergo(Fault::Kill, || ())
    }

    pub fn kill(&mut self) -> Result<()> {
        let Some(mut running) = self.running.take() else { return Ok(()) };
        running.child.try_wait()?.map_or(Ok(()), |status| self.died(status))
    }

    /// That it will not start is a finding, and not an error.
    pub fn boot(&mut self) -> Result<()> {
        let mut command = Command::new(program("tideline")?);
        command.arg("--home").arg(&self.home).args(["--json", "hub"]);
        command.args(["--listen", &self.port.address().to_string(), "--metrics", "127.0.0.1:0"]);
        command.stderr(OpenOptions::new().create(true).append(true).open(self.log())?);
        falsify_clock(&mut command, self.clock_ahead_s);
        let mut running = Running::start(self.disk.attach(&mut command))?;
        let Ok(Ready { hub }) = running.line() else { return self.died("it would not start") };
        (self.address, self.running) = (hub, Some(running));
        Ok(())
    }

    fn log(&self) -> PathBuf {
        self.home.with_extension("log")
    }

    fn died(&self, how: impl Display) -> Result<()> {
        let log = fs::read_to_string(self.log())?;
        self.journal.note(NAME, Event::Died(format!("{how}: {}", last_words(&log))))
    }
}
