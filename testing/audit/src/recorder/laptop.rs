//! One person's `tideline up` process, through all its lives.

use std::{
    fmt::Display,
    fs::{self, OpenOptions},
    io::{BufRead, BufReader},
    net::SocketAddr,
    path::PathBuf,
    process::{Child, ChildStdout, Command, Stdio},
};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, waitid};
use serde::{Deserialize, de::DeserializeOwned};

use super::{
    Cast,
    api::{Api, Failure},
    cast::{Person, tideline},
    journal::Journal,
    program,
};
use crate::record::{Event, Micros, Reading};

/// A process that answers in JSON lines, and is killed when dropped.
pub struct Running {
    pub child: Child,
    output: BufReader<ChildStdout>,
}

impl Running {
    pub fn start(command: &mut Command) -> Result<Self> {
        let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
        let output = BufReader::new(child.stdout.take().context("no output")?);
        Ok(Self { child, output })
    }

    pub fn line<T: DeserializeOwned>(&mut self) -> Result<T> {
        let mut line = String::new();
        self.output.read_line(&mut line)?;
        serde_json::from_str(&line).context("the process ended without answering")
    }

    pub fn id(&self) -> Pid {
        Pid::from_child(&self.child)
    }

    /// Does something while every thread of a process is frozen.
    pub fn pause(process: Pid, meanwhile: impl FnOnce() -> Result<()>) -> Result<()> {
        kill_process(process, Signal::STOP)?;
        let halted = WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
        waitid(WaitId::Pid(process), halted)?;
        let outcome = meanwhile();
        kill_process(process, Signal::CONT)?;
        outcome
    }
}

/// The end of a process's log, on one line.
pub fn last_words(log: &str) -> String {
    let lines: Vec<_> = log.lines().collect();
    lines[lines.len().saturating_sub(5)..].join(" | ")
}

impl Drop for Running {
    fn drop(&mut self) {
        // Either fails only if it has ended already.
        self.child.kill().ok();
        self.child.wait().ok();
    }
}

#[derive(Deserialize)]
pub struct Ready {
    listen: SocketAddr,
    pub api: String,
    pub token: String,
}

pub struct Laptop<'a> {
    pub cast: &'a Cast,
    pub index: usize,
    pub home: PathBuf,
    pub journal: &'a Journal,
    pub last_reading: Mutex<Option<Reading>>,
    life: Mutex<Option<(Running, Api)>>,
}

impl<'a> Laptop<'a> {
    pub fn new(cast: &'a Cast, index: usize, home: PathBuf, journal: &'a Journal) -> Self {
        Self { cast, index, home, journal, last_reading: Mutex::default(), life: Mutex::default() }
    }

    pub fn person(&self) -> &'a Person {
        &self.cast.people[self.index]
    }

    pub fn note(&self, event: Event) -> Result<()> {
        self.journal.note(&self.person().key, event)
    }

    pub fn span(&self, from: Micros, event: Event) -> Result<()> {
        self.journal.span(from, &self.person().key, event)
    }

    pub fn failed(&self, from: Micros, failure: Failure) -> Result<()> {
        self.span(from, Event::Failed(failure.path, failure.why))
    }

    /// The API of the present process. It never reaches a later one.
    pub fn api(&self) -> Option<Api> {
        self.life.lock().as_ref().map(|(_, api)| api.clone())
    }

    /// The command that runs the peer. The caller may add to it.
    pub fn up(&self, listen: &str) -> Result<Command> {
        let mut command = Command::new(program("tideline")?);
        command.arg("--home").arg(&self.home).args(["--json", "up", "--listen", listen]);
        command.args(["--api", "127.0.0.1:0", "--no-open", "--no-discovery"]);
        if self.is_sealed() {
            command.arg("--passphrase-file").arg(self.passphrase());
        }
        command.stderr(OpenOptions::new().create(true).append(true).open(self.log())?);
        Ok(command)
    }

    /// Returns where the peer listens. That it will not start is a finding, and not an error.
    pub fn start(&self, up: &mut Command) -> Result<Option<SocketAddr>> {
        let mut running = Running::start(up)?;
        let Ok(ready) = running.line::<Ready>() else {
            return self.died("it would not start").map(|()| None);
        };
        self.note(Event::Started)?;
        *self.life.lock() = Some((running, Api::new(&ready.api, &ready.token, &self.cast.dossier)));
        Ok(Some(ready.listen))
    }

    pub fn kill(&self) -> Result<()> {
        let Some((mut running, _)) = self.life.lock().take() else { return Ok(()) };
        running.child.try_wait()?.map_or(Ok(()), |status| self.died(status))
    }

    /// Does something while every thread of the peer is frozen.
    pub fn paused(&self, meanwhile: impl FnOnce() -> Result<()>) -> Result<()> {
        let process = self.life.lock().as_ref().map(|(running, _)| running.id());
        let Some(process) = process else { return meanwhile() };
        Running::pause(process, meanwhile)
    }

    /// Protects the home with a passphrase, while no peer runs.
    pub fn seal(&self) -> Result<()> {
        let file = self.passphrase();
        fs::write(&file, "the port sold the pier at dawn")?;
        let seal = ["seal", "--new-passphrase-file", &file.to_string_lossy()];
        tideline(&self.home, &seal, "phrase").map(drop)
    }

    pub fn is_sealed(&self) -> bool {
        self.passphrase().exists()
    }

    fn passphrase(&self) -> PathBuf {
        self.home.with_extension("passphrase")
    }

    fn log(&self) -> PathBuf {
        self.home.with_extension("log")
    }

    fn died(&self, how: impl Display) -> Result<()> {
        self.note(Event::Died(format!("{how}: {}", last_words(&fs::read_to_string(self.log())?))))
    }
}
