//! One person's machine, driven as they would drive it: through the command line alone.

use std::{
    path::{Path, PathBuf},
    process::{Command, Output, Stdio},
};

use anyhow::{Context, Result, ensure};
use serde_json::Value;

use crate::{Process, Sandbox, process};

/// A home, and perhaps a peer running on it. Command lines are split as a shell splits them.
#[derive(Debug)]
pub struct Laptop<'a> {
    /// Whose it is.
    pub name: String,
    /// Their key.
    pub key: String,
    home: PathBuf,
    sandbox: &'a Sandbox,
    process: Option<Process>,
}

impl<'a> Laptop<'a> {
    /// A laptop with no dossiers, and no peer running.
    pub fn new(sandbox: &'a Sandbox, name: &str) -> Result<Self> {
        let (home, key) = (sandbox.path().join(name), String::new());
        let mut laptop = Self { name: name.into(), key, home, sandbox, process: None };
        laptop.key = laptop.field(&format!("id --name '{name}'"), "key")?;
        Ok(laptop)
    }

    /// Its home.
    pub fn home(&self) -> &Path {
        &self.home
    }

    /// Starts a peer that dials only when told to.
    pub fn up(&mut self) -> Result<()> {
        self.up_with(|command| command.arg("--manual"))
    }

    /// Starts a peer as a user would, after any changes to its command.
    pub fn up_with(&mut self, change: impl FnOnce(&mut Command) -> &mut Command) -> Result<()> {
        let mut command = process::up(&self.home)?;
        let command = self.sandbox.enclose(change(&mut command));
        self.process = Some(Process::start(command, &self.home.with_extension("log"))?);
        Ok(())
    }

    /// Stops its peer, if one is running.
    pub fn down(&mut self) -> Result<()> {
        self.process.take().map_or(Ok(()), Process::shut_down)
    }

    /// Gives up its peer, which dies as by `kill -9` when it is dropped.
    pub fn take_process(&mut self) -> Option<Process> {
        self.process.take()
    }

    /// Its running peer.
    pub fn process(&self) -> Result<&Process> {
        self.process.as_ref().with_context(|| format!("{} is not running a peer", self.name))
    }

    /// The `KEY@IP:PORT` of its running peer.
    pub fn address(&self) -> Result<String> {
        Ok(format!("{}@{}", self.key, self.process()?.listen_address()))
    }

    /// `tideline` with these arguments, ready to run.
    pub fn command(&self, line: &str) -> Result<Command> {
        let words = shlex::split(line).with_context(|| format!("cannot split `{line}`"))?;
        let mut command = Command::new(process::program()?);
        self.sandbox.enclose(&mut command).arg("--home").arg(&self.home).args(words);
        command.current_dir(self.sandbox.path()).stdin(Stdio::null());
        Ok(command)
    }

    /// Runs a command that must succeed, and returns what it printed.
    pub fn run(&self, line: &str) -> Result<String> {
        let Output { status, stdout, stderr } = self.command(line)?.output()?;
        let complaint = String::from_utf8_lossy(&stderr);
        ensure!(status.success(), "{}'s `tideline {line}` failed: {complaint}", self.name);
        Ok(String::from_utf8(stdout)?)
    }

    /// As [`Laptop::run`], with `--json`.
    pub fn json(&self, line: &str) -> Result<Value> {
        Ok(serde_json::from_str(&self.run(&format!("--json {line}"))?)?)
    }

    /// One string from [`Laptop::json`].
    pub fn field(&self, line: &str, field: &str) -> Result<String> {
        let reply = self.json(line)?;
        Ok(reply[field].as_str().with_context(|| format!("no {field} in {reply}"))?.into())
    }

    /// Syncs a dossier with another laptop's running peer, and returns this one's digest.
    pub fn sync(&self, dossier: &str, other: &Self) -> Result<String> {
        self.field(&format!("sync {dossier} --with {}", other.address()?), "digest")
    }

    /// The same, on the user's word that the other is still a member.
    pub fn sync_vouching(&self, dossier: &str, other: &Self) -> Result<String> {
        let sync = format!("sync {dossier} --with {}", other.address()?);
        self.field(&format!("{sync} --still-a-member {}", other.key), "digest")
    }

    /// Gives `guest` a role under their own name, and has them join from this running peer.
    pub fn invite(&self, dossier: &str, guest: &Self, role: &str) -> Result<()> {
        let grant = format!("grant {dossier} {} --role {role} --name '{}'", guest.key, guest.name);
        guest.run(&format!("join {}", self.field(&grant, "ticket")?)).map(drop)
    }

    /// Takes in all that `source` holds of a dossier, by way of a file. Nothing goes the other way.
    pub fn receive(&self, dossier: &str, source: &Self) -> Result<()> {
        let stick = tempfile::tempdir_in(self.sandbox.path())?;
        let file = stick.path().join("bundle");
        source.run(&format!("bundle write --no-exhibits {dossier} '{}'", file.display()))?;
        self.run(&format!("bundle read '{}'", file.display())).map(drop)
    }
}
