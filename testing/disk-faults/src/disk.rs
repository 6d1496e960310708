//! The switches of one peer's disk.

use std::{
    fs, io,
    ops::Range,
    os::unix::fs::{MetadataExt, symlink},
    path::{Path, PathBuf},
    process::Command,
};

use crate::{
    journal::Journal,
    tampering::{copy_home, remove_if_present},
};

const SHIM: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/shim.so"));

/// The disk under one home. It outlives the processes that use it: what a killed process left
/// unsynced is still lost in a later power cut.
#[derive(Debug)]
pub struct Disk {
    home: PathBuf,
    control: PathBuf,
    journal: Journal,
}

impl Disk {
    /// Watches `home`, which is made if need be. What it holds now counts as synced.
    ///
    /// `control` is a directory for this disk alone, outside the home but on the same file system.
    /// Whatever it held is deleted.
    pub fn new(home: &Path, control: &Path) -> io::Result<Self> {
        if SHIM.is_empty() {
            return Err(io::Error::new(io::ErrorKind::Unsupported, "disk faults need Linux"));
        }
        remove_if_present(control)?;
        fs::create_dir_all(control)?;
        fs::create_dir_all(home)?;
        let (home, control) = (home.canonicalize()?, control.canonicalize()?);
        fs::write(control.join("shim.so"), SHIM)?;
        let journal = Journal::new(&control);
        journal.clear()?;
        Ok(Self { home, control, journal })
    }

    /// Makes the process that `command` starts use this disk.
    pub fn attach<'a>(&self, command: &'a mut Command) -> &'a mut Command {
        command
            .env("LD_PRELOAD", self.control.join("shim.so"))
            .env("TIDELINE_FAULTS_HOME", &self.home)
            .env("TIDELINE_FAULTS_CONTROL", &self.control)
    }

    /// Undoes every change that was not synced. Kill the process, and wait for it, first.
    ///
    /// Fails if no process ever loaded the shim, since the cut would then prove nothing.
    pub fn cut_power(&self) -> io::Result<()> {
        if !self.control.join("attached").exists() {
            return Err(io::Error::other("no process has loaded the disk fault shim"));
        }
        self.journal.undo(&self.home)?;
        self.journal.clear()
    }

    /// From now on, writes that need another block fail with `ENOSPC`, or succeed again. As on a
    /// real disk, files can still be overwritten, renamed, deleted and created empty.
    pub fn set_full(&self, is_full: bool) -> io::Result<()> {
        let flag = self.control.join("full");
        if is_full { fs::write(flag, []) } else { remove_if_present(&flag) }
    }

    /// Makes these bytes of `file` unreadable, under whatever name, until [`Disk::heal`].
    pub fn fail_reads(&self, file: &Path, bytes: Range<u64>) -> io::Result<()> {
        let sectors = format!("{} {} {}", file.metadata()?.ino(), bytes.start, bytes.end);
        symlink(sectors, self.control.join("bad-sectors"))
    }

    /// Fails every write to a file whose path starts as that of `file` does, until [`Disk::heal`].
    pub fn fail_writes(&self, file: &Path) -> io::Result<()> {
        symlink(file.canonicalize()?, self.control.join("failing-writes"))
    }

    /// Fails every sync of such a file likewise. What was written stays in it.
    pub fn fail_syncs(&self, file: &Path) -> io::Result<()> {
        symlink(file.canonicalize()?, self.control.join("failing-syncs"))
    }

    /// Fails only the next one.
    pub fn fail_next_sync(&self, file: &Path) -> io::Result<()> {
        symlink(file.canonicalize()?, self.control.join("failing-sync"))
    }

    /// Ends all those failures.
    pub fn heal(&self) -> io::Result<()> {
        let switches = ["bad-sectors", "failing-writes", "failing-syncs", "failing-sync"];
        switches.iter().try_for_each(|name| remove_if_present(&self.control.join(name)))
    }

    /// Makes syncs do nothing in processes started from now on, as if the program never asked for
    /// them. A test of durability that still passes is not testing anything.
    pub fn ignore_syncs(&self) -> io::Result<()> {
        fs::write(self.control.join("ignore-syncs"), [])
    }

    /// Puts back a backup made by [`copy_home`], while no process runs.
    pub fn restore(&self, backup: &Path) -> io::Result<()> {
        copy_home(backup, &self.home)?;
        self.settle()
    }

    /// Counts all that the home holds as synced. Call this after changing the home from outside,
    /// while no process runs, or a later power cut would undo old changes in new files.
    pub fn settle(&self) -> io::Result<()> {
        self.journal.clear()
    }
}

/// Sets the time of day wrong in the process that `command` starts, if a [`Disk`] is attached to it.
pub fn falsify_clock(command: &mut Command, ahead_s: i64) -> &mut Command {
    command.env("TIDELINE_FAULTS_SKEW_S", ahead_s.to_string())
}
