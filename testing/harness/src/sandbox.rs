//! A directory and a process group that do not outlive the lab, however it ends.

use std::{
    os::unix::process::CommandExt,
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
};

use anyhow::{Context, Result};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

/// Waits for its input to end, which the kernel sees to even if the lab is killed outright. A dying
/// peer may yet make a file, hence the second try.
const JANITOR: &str = r#"read _; kill -s KILL -- "-$1"; rm -rf "$2" || { sleep 1; rm -rf "$2"; }"#;

/// A temporary directory, and the processes that work in it. Three hundred peers and their homes
/// are too much to leave behind, and a signal handler would not see a `kill -9`.
#[derive(Debug)]
pub struct Sandbox {
    path: PathBuf,
    /// An idle process that keeps the group in being while no peer runs.
    leader: Child,
    janitor: Child,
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
        Ok(Self { path: directory.keep(), leader, janitor })
    }

    /// The directory.
    pub fn path(&self) -> &Path {
        &self.path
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
