//! The faults of one laptop, on an emulated network and a disk that can lose power.

use std::{fs, path::PathBuf, thread::sleep, time::Duration};

use anyhow::{Context, Result};
use rand::{Rng, seq::IndexedRandom};
use tideline_disk_faults::{Disk, copy_home, flip_bytes};
use tideline_netem::{Host, Network};

use super::{journal::now, laptop::Laptop};
use crate::record::{Event, Fault, Micros};

const YEAR_S: i64 = 365 * 24 * 60 * 60;
const FLIPPED_BYTES: usize = 12;
const FLIPPED_BLOB_BYTES: usize = 3;
const SCRATCHED_BYTES: usize = 100;

pub struct Victim<'a> {
    pub laptop: Laptop<'a>,
    pub host: Host,
    pub disk: Disk,
    network: &'a Network,
}

/// Sleeps for a few seconds, and now and then for longer than a connection outlives silence.
pub fn wait(dice: &mut impl Rng, until: Micros) {
    let longest_ms = if dice.random_bool(0.1) { 12_000 } else { 3_000 };
    let wanted = Duration::from_millis(dice.random_range(300..longest_ms));
    sleep(wanted.min(Duration::from_micros(until.saturating_sub(now()))));
}

impl<'a> Victim<'a> {
    pub fn new(laptop: Laptop<'a>, host: Host, network: &'a Network) -> Result<Self> {
        let disk = Disk::new(&laptop.home, &laptop.home.with_extension("disk"))?;
        let victim = Self { laptop, host, disk, network };
        let blank = victim.beside("blank");
        copy_home(&victim.laptop.home, &blank)?;
        for folder in ["blobs", "dossiers", "records"].map(|name| blank.join(name)) {
            if folder.exists() {
                fs::remove_dir_all(folder)?;
            }
        }
        Ok(victim)
    }

    /// Starts the peer with a clock that is years out. It is read before it is let on the network,
    /// or its colleagues would give back whatever it had lost.
    pub fn boot(&self, dice: &mut impl Rng) -> Result<()> {
        let mut up = self.laptop.up("127.0.0.1:0")?;
        up.args(["--advertise", &self.host.public_address().to_string()]);
        self.disk.attach(&mut up);
        tideline_disk_faults::falsify_clock(&mut up, dice.random_range(-3 * YEAR_S..3 * YEAR_S));
        self.network.set_isolated(self.host, true);
        if self.laptop.has_snapshot() {
            self.laptop.note(Event::Snapshot)?;
        }
        if let Some(address) = self.laptop.start(&mut up)? {
            self.network.attach(self.host, address);
            self.laptop.read()?;
        }
        self.network.set_isolated(self.host, false);
        Ok(())
    }

    /// Kills the peer.
    pub fn stop(&self) -> Result<()> {
        self.laptop.kill()?;
        self.network.detach(self.host);
        Ok(())
    }

    /// Suffers each fault in turn, with a calm before it, and is well again by `until`.
    pub fn suffer(
        &self,
        faults: impl Iterator<Item = Fault>,
        until: Micros,
        mut dice: impl Rng,
    ) -> Result<()> {
        for fault in faults.take_while(|_| now() < until) {
            let backed_up = (fault == Fault::OldDisk).then(|| self.back_up()).transpose()?;
            wait(&mut dice, until);
            wait(&mut dice, until);
            match fault {
                Fault::Pause | Fault::Unplug | Fault::FullDisk => {
                    self.laptop.note(Event::Fault(fault))?;
                    self.hinder(fault, || wait(&mut dice, until))?;
                }
                _ => {
                    self.crash(fault, backed_up, &mut dice)?;
                    wait(&mut dice, until);
                    self.boot(&mut dice)?;
                }
            }
        }
        Ok(())
    }

    /// Makes the copy that [`Fault::OldDisk`] puts back, and says when.
    pub fn back_up(&self) -> Result<Micros> {
        let began = now();
        self.laptop.paused(|| Ok(copy_home(&self.laptop.home, &self.beside("backup"))?))?;
        Ok(began)
    }

    fn hinder(&self, fault: Fault, wait: impl FnOnce()) -> Result<()> {
        if fault == Fault::Pause {
            return self.laptop.paused(|| {
                wait();
                Ok(())
            });
        }
        self.network.set_isolated(self.host, fault == Fault::Unplug);
        self.disk.set_full(fault == Fault::FullDisk)?;
        wait();
        self.network.set_isolated(self.host, false);
        Ok(self.disk.set_full(false)?)
    }

    /// Kills the peer, and does to its disk what the fault says.
    pub fn crash(
        &self,
        fault: Fault,
        backed_up: Option<Micros>,
        dice: &mut impl Rng,
    ) -> Result<()> {
        self.stop()?;
        match fault {
            Fault::PowerCut => self.disk.cut_power()?,
            Fault::OldDisk => self.disk.restore(&self.beside("backup"))?,
            Fault::EmptyDisk => self.disk.restore(&self.beside("blank"))?,
            Fault::FlippedBytes => {
                self.flip_home(dice)?;
                // In a large home they would never hit the key.
                let key = if self.laptop.is_sealed() { "key.sealed" } else { "key" };
                let copy = if dice.random() { key.to_owned() } else { format!("{key}.copy") };
                flip_bytes(&self.laptop.home.join(copy), 1, dice)?;
                self.disk.settle()?;
            }
            Fault::Scratch | Fault::ShortLog | Fault::LostLog => {
                self.harm_log(fault, dice)?;
                self.disk.settle()?;
            }
            Fault::LostRecord => {
                self.lose_record(dice)?;
                self.disk.settle()?;
            }
            Fault::Kill | Fault::Pause | Fault::Unplug | Fault::FullDisk => {}
        }
        self.laptop.span(backed_up.unwrap_or_else(now), Event::Fault(fault))
    }

    /// Kills the peer, and deletes both copies of its proofs of removals, as part of the
    /// [crash](Self::crash) that must follow. Either copy would bring back a removal that the log loses.
    pub fn lose_proofs(&self) -> Result<()> {
        self.stop()?;
        ["proofs", "proofs-copy"].into_iter().try_for_each(|name| {
            let record = format!("records/{}.{name}.record", self.laptop.cast.dossier);
            fs::remove_file(self.laptop.home.join(record)).with_context(|| format!("no {name}"))
        })
    }

    /// Attached files would draw most of the flips away from the log, so they get some of their own.
    fn flip_home(&self, dice: &mut impl Rng) -> Result<()> {
        let (blobs, aside) = (self.laptop.home.join("blobs"), self.beside("blobs"));
        let has_blobs = fs::rename(&blobs, &aside).is_ok();
        flip_bytes(&self.laptop.home, FLIPPED_BYTES, dice)?;
        if has_blobs {
            fs::rename(&aside, &blobs)?;
            flip_bytes(&blobs, FLIPPED_BLOB_BYTES, &mut rand::rng())?;
        }
        Ok(())
    }

    /// Scratches, shortens or deletes the dossier's file, unless there is no copy.
    fn harm_log(&self, fault: Fault, dice: &mut impl Rng) -> Result<()> {
        let path = self.laptop.home.join(format!("dossiers/{}.db", self.laptop.cast.dossier));
        let Ok(mut bytes) = fs::read(&path) else { return Ok(()) };
        let used = bytes.iter().rposition(|&byte| byte != 0).unwrap_or(0);
        let start = dice.random_range(0..=used);
        match fault {
            Fault::LostLog => {
                // A peer that was killed has left these beside it.
                for ending in ["db-wal", "db-shm"] {
                    fs::remove_file(path.with_extension(ending)).ok();
                }
                return Ok(fs::remove_file(path)?);
            }
            Fault::ShortLog => bytes.truncate(start),
            _ => dice.fill(&mut bytes[start..used.min(start + SCRATCHED_BYTES)]),
        }
        Ok(fs::write(path, bytes)?)
    }

    fn lose_record(&self, dice: &mut impl Rng) -> Result<()> {
        let Ok(records) = fs::read_dir(self.laptop.home.join("records")) else { return Ok(()) };
        let mut paths = records.map(|it| Ok(it?.path())).collect::<Result<Vec<_>>>()?;
        paths.sort();
        Ok(paths.choose(dice).map_or(Ok(()), fs::remove_file)?)
    }

    fn beside(&self, name: &str) -> PathBuf {
        self.laptop.home.with_extension(name)
    }
}
