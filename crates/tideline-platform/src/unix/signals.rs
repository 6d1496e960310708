//! The signals that ask a program to stop: a shutdown, Ctrl-C, and the closing of its terminal.
#![allow(unsafe_code, reason = "only libc can read and reset what a signal does")]

use std::{future::poll_fn, io, task::Poll};

use libc::c_int;
use tokio::signal::unix::{Signal, SignalKind, signal};

const STOPS: [Stop; 3] = [
    Stop { number: libc::SIGTERM, name: "SIGTERM" },
    Stop { number: libc::SIGINT, name: "SIGINT" },
    Stop { number: libc::SIGHUP, name: "SIGHUP" },
];

/// One of those signals.
#[derive(Clone, Copy)]
pub struct Stop {
    number: c_int,
    /// What it is called.
    pub name: &'static str,
}

/// Signals that are listened for. From then on they never end the process by themselves.
pub struct Stops(Vec<(Stop, Signal)>);

impl Stops {
    /// Those that stop a peer or a hub: all, except a hangup under `nohup`.
    pub fn of_service() -> io::Result<Self> {
        Self::listen(|stop| stop.number != libc::SIGHUP || !stop.is_ignored())
    }

    /// Those that would have ended this process.
    pub fn unless_ignored() -> io::Result<Self> {
        Self::listen(|stop| !stop.is_ignored())
    }

    fn listen(is_wanted: fn(&Stop) -> bool) -> io::Result<Self> {
        let listen = |stop: Stop| signal(SignalKind::from_raw(stop.number)).map(|it| (stop, it));
        let all: Result<_, _> = STOPS.into_iter().filter(is_wanted).map(listen).collect();
        all.map(Self)
    }

    /// Waits for one of them.
    pub async fn next(&mut self) -> Stop {
        poll_fn(|context| {
            let mut all = self.0.iter_mut();
            let come = all.find_map(|(stop, it)| it.poll_recv(context).is_ready().then_some(*stop));
            come.map_or(Poll::Pending, Poll::Ready)
        })
        .await
    }
}

impl Stop {
    /// Dies of this signal, by which a shell knows to stop the script that ran the command.
    pub fn end_process(self) {
        // SAFETY: neither call touches this program's memory.
        unsafe {
            libc::signal(self.number, libc::SIG_DFL);
            libc::raise(self.number);
        }
        // The first process of a container cannot be ended in that way.
        std::process::exit(128 + self.number);
    }

    fn is_ignored(self) -> bool {
        // SAFETY: zeros are a valid `sigaction`, and with no new action the call only fills that in.
        unsafe {
            let mut action: libc::sigaction = std::mem::zeroed();
            libc::sigaction(self.number, std::ptr::null(), &raw mut action);
            action.sa_sigaction == libc::SIG_IGN
        }
    }
}
