//! A network namespace without a name.

use std::{
    fs::{self, File},
    io::Write,
    os::fd::AsRawFd,
    panic::resume_unwind,
    process::{self, Command, Stdio},
    thread,
};

use anyhow::{Context, Result, ensure};
use nix::sched::{CloneFlags, setns, unshare};

/// A network stack of its own, which begins with nothing but loopback.
#[derive(Debug)]
pub struct Namespace {
    handle: File,
}

impl Namespace {
    pub(crate) fn new() -> Result<Self> {
        let handle = on_new_thread(|| {
            unshare(CloneFlags::CLONE_NEWNET).context("cannot make a network namespace")?;
            Ok(File::open("/proc/thread-self/ns/net")?)
        })?;
        let namespace = Self { handle };
        // Checking that an IPv6 address is free takes a second, during which it cannot be used.
        namespace.sysctl("ipv6/conf/default/accept_dad", "0")?;
        namespace.ip("link set lo up")?;
        Ok(namespace)
    }

    /// Does some work on a thread inside the namespace. The sockets, threads and processes that it
    /// makes stay there.
    pub fn enter<T: Send>(&self, work: impl FnOnce() -> Result<T> + Send) -> Result<T> {
        on_new_thread(|| {
            setns(&self.handle, CloneFlags::CLONE_NEWNET).context("cannot enter a namespace")?;
            work()
        })
    }

    /// Runs commands of `ip`, one on each line.
    pub fn ip(&self, commands: &str) -> Result<()> {
        self.enter(|| feed(Command::new("ip").args(["-batch", "-"]), commands))
    }

    /// Changes a setting below `/proc/sys/net`.
    pub(crate) fn sysctl(&self, name: &str, value: &str) -> Result<()> {
        let path = format!("/proc/sys/net/{name}");
        self.enter(|| fs::write(&path, value).with_context(|| format!("cannot write {path}")))
    }

    /// A path by which `ip` can name this namespace.
    pub(crate) fn path(&self) -> String {
        format!("/proc/{}/fd/{}", process::id(), self.handle.as_raw_fd())
    }
}

/// Loads rules of nftables into the namespace of the calling thread.
pub(crate) fn nft(rules: &str) -> Result<()> {
    feed(Command::new("nft").args(["--file", "-"]), rules)
}

fn feed(command: &mut Command, input: &str) -> Result<()> {
    let program = command.get_program().display().to_string();
    command.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::piped());
    let mut child = command.spawn().with_context(|| format!("cannot run `{program}`"))?;
    writeln!(child.stdin.take().context("the child has no standard input")?, "{input}")?;
    let output = child.wait_with_output()?;
    let complaint = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "`{program}` refused {input:?}: {}", complaint.trim());
    Ok(())
}

/// A namespace belongs to a thread, so using a new one leaves the caller where it was.
fn on_new_thread<T: Send>(work: impl FnOnce() -> Result<T> + Send) -> Result<T> {
    thread::scope(|scope| scope.spawn(work).join().unwrap_or_else(|panic| resume_unwind(panic)))
}
