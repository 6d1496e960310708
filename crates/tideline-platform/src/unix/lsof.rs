//! Asking `lsof` whose the connections at a port are, on a system that has no table of them.
//!
//! It reads every process, which is slow, and anyone on the machine can cause an asking. So one run
//! answers all who were waiting when it began, and none may last for ever.

use std::{
    io,
    process::{Command, Stdio},
    sync::{Mutex, PoisonError, mpsc},
    thread,
    time::{Duration, Instant},
};

/// A Mac always has the first, which need not be on the path.
const PROGRAMS: [&str; 2] = ["/usr/sbin/lsof", "lsof"];
/// A run that takes longer is ended, and vouches for nobody.
const LONGEST_RUN: Duration = Duration::from_secs(20);

static LAST_RUN: Mutex<Option<Run>> = Mutex::new(None);

#[derive(Clone)]
struct Run {
    port: u16,
    began: Instant,
    took: Duration,
    output: String,
}

impl Run {
    /// A run that hung vouched for nobody, so it is no reason to keep everyone waiting afterwards.
    fn likely_wait(&self) -> Duration {
        if self.took < LONGEST_RUN { 2 * self.took } else { Duration::ZERO }
    }
}

/// What `lsof` says of the connections at a port, as of some time after `asked`. It leaves out those of
/// other users, unless root asks.
pub(crate) fn list(port: u16, asked: Instant) -> String {
    if let Some(run) = last_run().filter(|it| it.port == port && it.began > asked) {
        return run.output;
    }
    // It is to look up no names, and to wait for no file system.
    let (flags, began) = (["-nPbw", "-Fun", &format!("-iTCP:{port}")], Instant::now());
    let output = PROGRAMS.iter().find_map(|it| output_of(it, &flags, LONGEST_RUN).ok());
    let output = output.unwrap_or_default();
    let run = Run { port, began, took: began.elapsed(), output: output.clone() };
    *LAST_RUN.lock().unwrap_or_else(PoisonError::into_inner) = Some(run);
    output
}

/// How long an asking is likely to take: the rest of a run that has begun, and then its own.
pub fn likely_wait() -> Duration {
    last_run().map(|it| it.likely_wait()).unwrap_or_default()
}

fn last_run() -> Option<Run> {
    LAST_RUN.lock().unwrap_or_else(PoisonError::into_inner).clone()
}

/// What a program prints, or nothing if it has not finished in time. Fails if it cannot be started.
fn output_of(program: &str, flags: &[&str], limit: Duration) -> io::Result<String> {
    let mut command = Command::new(program);
    command.args(flags).stdin(Stdio::null()).stdout(Stdio::piped()).stderr(Stdio::null());
    let mut child = command.spawn()?;
    let (stdout, (sender, printed)) = (child.stdout.take(), mpsc::channel());
    thread::spawn(move || sender.send(stdout.and_then(|it| io::read_to_string(it).ok())));
    let output = printed.recv_timeout(limit).ok().flatten();
    _ = child.kill();
    // A program that is stuck in the kernel does not end even now.
    thread::spawn(move || child.wait());
    Ok(output.unwrap_or_default())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_program_that_hangs_is_given_up() {
        let hanging = ["-c", "echo u0; exec sleep 600"];
        assert_eq!(output_of("sh", &hanging, Duration::from_millis(50)).unwrap(), "");
        assert!(output_of("/no/such/program", &[], LONGEST_RUN).is_err());
    }

    #[test]
    fn nobody_is_kept_waiting_for_a_run_like_one_that_hung() {
        let run = |took| Run { port: 1, began: Instant::now(), took, output: String::new() };
        assert_eq!(run(Duration::from_secs(1)).likely_wait(), Duration::from_secs(2));
        assert_eq!(run(LONGEST_RUN).likely_wait(), Duration::ZERO);
    }
}
