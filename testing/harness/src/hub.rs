//! Real `tideline hub` processes.

use std::{net::SocketAddr, process::Command};

use anyhow::{Context, Result};
use rustix::process::Signal;
use serde::Deserialize;

use crate::{
    Sandbox,
    process::{self, Reaped},
};

/// The line that a hub prints when it is ready.
#[derive(Debug, Deserialize)]
struct Ready {
    hub: String,
    listen: SocketAddr,
    metrics: String,
}

/// A running hub. Dropping it kills it.
#[derive(Debug)]
pub struct HubProcess {
    child: Reaped,
    ready: Ready,
}

impl HubProcess {
    /// Starts a hub on loopback. One that had this name before has the same home, and so its address.
    pub fn start(sandbox: &Sandbox, name: &str) -> Result<Self> {
        Self::start_on_loopback(sandbox, name, |command| command)
    }

    /// The same, after any changes to its command.
    pub fn start_on_loopback(
        sandbox: &Sandbox,
        name: &str,
        change: impl FnOnce(&mut Command) -> &mut Command,
    ) -> Result<Self> {
        // One that has run before must find its port again by itself.
        let listen = match sandbox.path().join(name).with_extension("log").exists() {
            true => "127.0.0.1:0".into(),
            false => sandbox.lasting_address()?.to_string(),
        };
        Self::start_with(sandbox, name, |command| change(command).args(["--listen", &listen]))
    }

    /// Starts a hub with only the flags that `change` adds.
    pub fn start_with(
        sandbox: &Sandbox,
        name: &str,
        change: impl FnOnce(&mut Command) -> &mut Command,
    ) -> Result<Self> {
        let home = sandbox.path().join(name);
        let mut command = Command::new(process::program()?);
        command.arg("--home").arg(&home).args(["--json", "hub", "--metrics", "127.0.0.1:0"]);
        let command = sandbox.enclose(change(&mut command));
        let (child, ready) = Reaped::start(command, &home.with_extension("log"))?;
        Ok(Self { child, ready })
    }

    /// What a peer needs to use it.
    pub fn address(&self) -> &str {
        &self.ready.hub
    }

    /// The socket on which it really listens.
    pub fn listen_address(&self) -> SocketAddr {
        self.ready.listen
    }

    /// Its process id.
    pub fn id(&self) -> u32 {
        self.child.0.id()
    }

    /// One of its figures, named without the `tideline_hub_` that they all begin with.
    pub fn metric(&self, name: &str) -> Result<u64> {
        let agent = ureq::Agent::from(ureq::Agent::config_builder().proxy(None).build());
        let page = agent.get(&self.ready.metrics).call()?.body_mut().read_to_string()?;
        let prefix = format!("tideline_hub_{name} ");
        let value = page.lines().find_map(|line| line.strip_prefix(&prefix));
        Ok(value.with_context(|| format!("no {name} in {page}"))?.parse()?)
    }

    /// Freezes it with its connections open, as a cut in its power or its line does.
    pub fn pause(&self) -> Result<()> {
        self.child.signal(Signal::STOP)
    }

    /// Undoes [`HubProcess::pause`].
    pub fn resume(&self) -> Result<()> {
        self.child.signal(Signal::CONT)
    }
}
