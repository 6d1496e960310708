//! A directory and a process group that do not outlive the lab, however it ends.

use std::{
    net::SocketAddr,
    os::unix::process::CommandExt,
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tideline_netem::LastingPort;

/// Waits for its input to end, which the kernel sees to even if the lab is killed outright. A dying
/// peer may yet make a file, late if the disk is busy, hence the further tries. Whoever sets
/// `KEEP_HOMES` clears up the files themselves.
const JANITOR: &str = r#"read _; kill -s KILL -- "-$1"; [ -z "$KEEP_HOMES" ] || exit
    for _ in $(seq 30); do rm -rf "$2" && break; sleep 1; done"#;

/// A temporary directory, and the processes that work in it. Three hundred peers and their homes
/// are too much to leave behind, and a signal handler would not see a `kill -9`.
#[derive(Debug)]
pub struct Sandbox {
    path: PathBuf,
    /// An idle process that keeps the group in being while no peer runs.
    leader: Child,
    janitor: Child,
    ports: Mutex<Vec<LastingPort>>,
}

impl Sandbox {
    /// Makes a directory under `TMPDIR`, and lets the lab open a few sockets for each of many peers.
    pub fn new() -> Result<Self> {
        let maximum = getrlimit(Resource::Nofile).maximum;
        setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?;
        let directory = tempfile::Builder::new().prefix("tideline-lab-").tempdir()?;
        let leader = detach(&mut Command::new("cat"))?;
        let group = leader.id().to_string();
        let janitor =
            detach(Command::new("sh").args(["-c", JANITOR, "sh", &group]).arg(directory.path()))?;
        Ok(Self { path: directory.keep(), leader, janitor, ports: Mutex::default() })
    }

    /// The directory.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// An address on loopback that no other test is given, even while nothing listens there.
    pub fn lasting_address(&self) -> Result<SocketAddr> {
        let port = LastingPort::claim()?;
        let address = port.address();
        self.ports.lock().push(port);
        Ok(address)
    }

    /// Makes the process that `command` starts end with the sandbox.
    pub fn enclose<'a>(&self, command: &'a mut Command) -> &'a mut Command {
        command.process_group(self.leader.id().cast_signed())
    }
}

impl Drop for Sandbox {
    fn drop(&mut self) {
        // Waiting closes their input first. If it fails, there is nobody left to wait for.
        self.janitor.wait().ok();
        self.leader.wait().ok();
    }
}

/// Starts a helper in a group of its own, where a Ctrl-C meant for the lab does not reach it.
fn detach(command: &mut Command) -> Result<Child> {
    command.process_group(0).stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null());
    command.spawn().with_context(|| format!("cannot start {:?}", command.get_program()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nothing_outlives_a_sandbox() -> Result<()> {
        let sandbox = Sandbox::new()?;
        let path = sandbox.path().to_owned();
        let mut sleeper = sandbox.enclose(Command::new("sleep").arg("600")).spawn()?;
        drop(sandbox);
        assert!(!sleeper.wait()?.success());
        assert!(!path.exists());
        Ok(())
    }
}
