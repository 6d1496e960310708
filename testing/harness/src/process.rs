//! Real `tideline up` processes: starting them, talking to them, and making sure that they end.

use std::{
    fs::{self, File},
    io::{BufRead, BufReader},
    net::SocketAddr,
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
    sync::{OnceLock, mpsc},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, anyhow, ensure};
use rustix::process::{Pid, Signal, kill_process};
use serde::{Deserialize, de::DeserializeOwned};

use crate::{Api, fate::Fate};

const START_PATIENCE: Duration = Duration::from_secs(120);
const SHUTDOWN_PATIENCE: Duration = Duration::from_secs(30);
const EXIT_POLL: Duration = Duration::from_millis(5);

static OTHER_PROGRAM: OnceLock<PathBuf> = OnceLock::new();

/// Has every peer and hub that is started from now on be another build of the program.
pub fn use_program(path: &Path) -> Result<()> {
    let path = path.canonicalize().with_context(|| format!("there is no {}", path.display()))?;
    OTHER_PROGRAM.set(path).map_err(|_| anyhow!("another program has been chosen already"))
}

/// The `tideline` program, which is built into the same directory as the lab.
pub fn program() -> Result<PathBuf> {
    if let Some(other) = OTHER_PROGRAM.get() {
        return Ok(other.clone());
    }
    let lab = std::env::current_exe()?;
    // A test or an example runs from one directory further down.
    let mut candidates = lab.ancestors().skip(1).take(2).map(|place| place.join("tideline"));
    candidates.find(|candidate| candidate.is_file()).with_context(|| {
        format!("there is no `tideline` beside {}; run `make build`", lab.display())
    })
}

/// The command that runs a peer on `home`, on loopback only. The caller may add flags.
pub fn up(home: &Path) -> Result<Command> {
    up_on(home, SocketAddr::from(([127, 0, 0, 1], 0)))
}

/// The same, for a peer that listens for others on this socket.
pub fn up_on(home: &Path, listen: SocketAddr) -> Result<Command> {
    let mut command = Command::new(program()?);
    command.arg("--home").arg(home).args(["--json", "up", "--no-open", "--no-discovery"]);
    command.args(["--listen", &listen.to_string(), "--api", "127.0.0.1:0"]);
    Ok(command)
}

/// The line that a peer prints when it is ready.
#[derive(Deserialize)]
struct Ready {
    listen: SocketAddr,
    api: String,
    token: String,
}

/// A running peer. Dropping it kills it.
#[derive(Debug)]
pub struct Process {
    child: Reaped,
    listen: SocketAddr,
    api: Api,
}

impl Process {
    /// Runs a command made by [`up`], and waits until the peer is ready. What it writes to standard
    /// error is added to the file `log`.
    pub fn start(command: &mut Command, log: &Path) -> Result<Self> {
        let (child, Ready { listen, api, token }) = Reaped::start(command, log)?;
        let fate = Fate { child: Pid::from_child(&child.0), log: log.into() };
        Ok(Self { child, listen, api: Api::new(&api, &token, fate) })
    }

    /// Its local API.
    pub fn api(&self) -> &Api {
        &self.api
    }

    /// The socket on which it really listens for other peers.
    pub fn listen_address(&self) -> SocketAddr {
        self.listen
    }

    /// Its process id.
    pub fn id(&self) -> u32 {
        self.child.0.id()
    }

    /// Whether it has ended, though nobody asked it to.
    pub fn has_died(&mut self) -> bool {
        !matches!(self.child.0.try_wait(), Ok(None))
    }

    /// Freezes it, as closing a laptop's lid does.
    pub fn pause(&self) -> Result<()> {
        self.child.signal(Signal::STOP)
    }

    /// Undoes [`Process::pause`].
    pub fn resume(&self) -> Result<()> {
        self.child.signal(Signal::CONT)
    }

    /// Asks it to end, and waits until it has.
    pub fn shut_down(mut self) -> Result<()> {
        self.child.signal(Signal::TERM)?;
        self.resume()?;
        let asked = Instant::now();
        while !self.has_died() {
            ensure!(asked.elapsed() < SHUTDOWN_PATIENCE, "the peer would not shut down");
            thread::sleep(EXIT_POLL);
        }
        Ok(())
    }
}

/// A child that is killed, and waited for, when dropped.
#[derive(Debug)]
pub(crate) struct Reaped(pub Child);

impl Reaped {
    /// Runs a command, and waits for the line of JSON that it prints when it is ready.
    pub fn start<T: DeserializeOwned>(command: &mut Command, log: &Path) -> Result<(Self, T)> {
        let errors = File::options().create(true).append(true).open(log)?;
        command.stdin(Stdio::null()).stdout(Stdio::piped()).stderr(errors);
        let mut child = Self(command.spawn().context("cannot start `tideline`")?);
        let output = child.0.stdout.take().context("the peer has no standard output")?;
        let (sender, first_line) = mpsc::channel();
        thread::spawn(move || sender.send(BufReader::new(output).lines().next()));
        let Ok(Some(Ok(line))) = first_line.recv_timeout(START_PATIENCE) else {
            return Err(anyhow!("the peer never became ready: {}", last_words(log)));
        };
        let ready =
            serde_json::from_str(&line).with_context(|| format!("the peer printed {line:?}"))?;
        Ok((child, ready))
    }

    pub fn signal(&self, signal: Signal) -> Result<()> {
        kill_process(Pid::from_child(&self.0), signal).context("cannot signal the process")
    }
}

impl Drop for Reaped {
    fn drop(&mut self) {
        // Either fails only if the child is gone already.
        self.0.kill().and_then(|()| self.0.wait()).ok();
    }
}

/// The end of a peer's log, on one line.
pub fn last_words(log: &Path) -> String {
    let text = fs::read_to_string(log).unwrap_or_default();
    let lines = Vec::from_iter(text.lines());
    lines[lines.len().saturating_sub(4)..].join(" | ")
}

/// The memory of a process, as Linux counts it.
#[derive(Clone, Copy, Debug)]
pub struct Memory {
    /// What is resident now.
    pub resident_bytes: u64,
    /// The most that has been since it started, or since [`Memory::forget_peak`].
    pub peak_bytes: u64,
}

impl Memory {
    /// Measures a process, if it still runs.
    pub fn of(process_id: u32) -> Option<Self> {
        let status = fs::read_to_string(format!("/proc/{process_id}/status")).ok()?;
        let bytes = |field| {
            let kibibytes = status.lines().find_map(|line| line.strip_prefix(field))?;
            Some(kibibytes.split_whitespace().next()?.parse::<u64>().ok()? << 10)
        };
        Some(Self { resident_bytes: bytes("VmRSS:")?, peak_bytes: bytes("VmHWM:")? })
    }

    /// Lowers a process's peak to what is resident now.
    pub fn forget_peak(process_id: u32) -> std::io::Result<()> {
        fs::write(format!("/proc/{process_id}/clear_refs"), "5")
    }
}

/// The bytes in a file, or in all the files below a directory. One that vanishes while it is counted
/// weighs nothing.
pub fn size_of_files(path: &Path) -> u64 {
    match fs::read_dir(path) {
        Ok(entries) => entries.flatten().map(|entry| size_of_files(&entry.path())).sum(),
        Err(_) => fs::metadata(path).map_or(0, |metadata| metadata.len()),
    }
}
