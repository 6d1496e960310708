//! Whether a peer that failed to answer has died, and what it said last.

use std::{
    fmt,
    path::PathBuf,
    thread,
    time::{Duration, Instant},
};

use rustix::process::{Pid, WaitId, WaitIdOptions, waitid};

use crate::process::last_words;

/// A dying process closes its sockets a moment before its parent can learn of the death.
const DYING: Duration = Duration::from_millis(300);
const POLL: Duration = Duration::from_millis(5);

/// A child process and its log. Displaying it says what has become of the process.
#[derive(Clone, Debug)]
pub(crate) struct Fate {
    pub child: Pid,
    pub log: PathBuf,
}

impl Fate {
    /// How the process ended, if it has. It is left for its owner to reap.
    fn ending(&self) -> Option<String> {
        let options = WaitIdOptions::EXITED | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT;
        let Ok(status) = waitid(WaitId::Pid(self.child), options) else {
            return Some("had already ended".to_owned());
        };
        let status = status?;
        Some(match status.terminating_signal() {
            Some(signal) => format!("died of signal {signal}"),
            None => format!("exited with status {}", status.exit_status().unwrap_or_default()),
        })
    }
}

impl fmt::Display for Fate {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let asked = Instant::now();
        while self.ending().is_none() && asked.elapsed() < DYING {
            thread::sleep(POLL);
        }
        let state = self.ending().unwrap_or_else(|| "is still running".to_owned());
        write!(formatter, "the peer {state}, and its last words were {:?}", last_words(&self.log))
    }
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use anyhow::Result;

    use super::*;
    use crate::Api;

    #[test]
    fn a_request_that_is_dropped_says_whether_the_peer_died_and_gives_its_last_words() -> Result<()>
    {
        let log = tempfile::NamedTempFile::new()?;
        std::fs::write(&log, "out of memory\n")?;
        let mut child = Command::new("sleep").arg("600").spawn()?;
        let fate = Fate { child: Pid::from_child(&child), log: log.path().into() };
        let api = Api::new("http://127.0.0.1:1", "token", fate);
        let failure = || format!("{:#}", api.get_bytes("/dossiers").unwrap_err());
        let while_alive = failure();
        child.kill()?;
        assert!(while_alive.contains("is still running"), "{while_alive}");
        assert!(failure().contains(r#"died of signal 9, and its last words were "out of memory""#));
        Ok(child.wait().map(drop)?)
    }
}
