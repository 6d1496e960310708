//! A real `tideline hub` on a server of its own, which it is left to find the addresses of.

use anyhow::{Context, Result};
use tideline_core::Setting;
use tideline_harness::{HubProcess, Sandbox};
use tideline_netns::{Internet, Link, Server};

use crate::bench::newsroom::Newsroom;

pub struct Hub {
    server: Server,
    name: String,
    process: Option<HubProcess>,
}

impl Hub {
    /// Starts the `nth` hub of a town.
    pub fn open(internet: &Internet, sandbox: &Sandbox, nth: usize) -> Result<Self> {
        let server = internet.server(Link::OFFICE)?;
        let mut hub = Self { server, name: format!("hub {nth}"), process: None };
        hub.start(sandbox)?;
        Ok(hub)
    }

    /// Has the founder list this hub.
    pub fn list_in(&self, newsroom: &mut Newsroom) -> Result<()> {
        let address = self.process.as_ref().context("the hub is not running")?.address();
        let (founder, world) = (newsroom.founder(), &mut newsroom.world);
        let edit = world.dossier().now().set(Setting::Hub(address.into(), true));
        world.edit(founder, None, &edit).map(drop)
    }

    /// Its clients are told nothing: their packets just vanish.
    pub fn lose_power(&mut self) {
        self.server.set_online(false);
        self.process = None;
    }

    /// Starts it, unless it is running.
    pub fn start(&mut self, sandbox: &Sandbox) -> Result<()> {
        if self.process.is_none() {
            self.server.set_online(true);
            let start = || HubProcess::start_with(sandbox, &self.name, |command| command);
            self.process = Some(self.server.enter(start)?);
        }
        Ok(())
    }
}
