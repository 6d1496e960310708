//! Two hostile keys, for which `tideline-lab attack` speaks the real protocol: a mole, who is an
//! admin until the first founder removes them, and an outsider.

use std::{
    fs,
    net::SocketAddr,
    path::{Path, PathBuf},
    process::Command,
};

use anyhow::{Result, anyhow, ensure};
use rand::{Rng, seq::SliceRandom};
use serde::Deserialize;
use tideline_model::scenario::Role;
use tideline_netem::{Host, Link, Network};

use super::{
    cast::{Part, tideline},
    journal::now,
    laptop::{Laptop, Running},
    misfortune::wait,
    program,
};
use crate::record::{Event, Key, Micros, Request};

/// Each attack, with its number of items. Those that add to the history are few, since the naive
/// model takes quadratic time. The siege scripts of the lab are the ones that flood.
type Arsenal = [(&'static str, u32); 4];
const AS_MEMBER: Arsenal = [("equivocate", 1), ("forge", 20), ("fork", 10), ("withhold", 20)];
const ONCE_REMOVED: Arsenal = [("backdate-revoke", 1), ("puppets", 2), ("fork", 10), ("demand", 9)];
const AS_OUTSIDER: Arsenal = [("orphans", 5000), ("forge", 500), ("bombs", 20), ("demand", 100)];

#[derive(Deserialize)]
struct Listening {
    listen: SocketAddr,
}

#[derive(Deserialize)]
struct Tally {
    sent_bytes: u64,
    received_operations: u64,
}

pub struct Hostile<'a> {
    key: Key,
    home: PathBuf,
    host: Host,
    network: &'a Network,
    founder: &'a Laptop<'a>,
}

impl<'a> Hostile<'a> {
    pub fn new(home: &Path, network: &'a Network, founder: &'a Laptop<'a>) -> Result<Self> {
        let key = tideline(home, &["id"], "key")?;
        let host = network.add_host(Link::OFFICE)?;
        Ok(Self { key, home: home.to_owned(), host, network, founder })
    }

    /// Becomes an admin, and takes a copy on which to backdate later.
    pub fn infiltrate(&self) -> Result<()> {
        let api = self.founder.api().ok_or(anyhow!("the founder's peer did not start"))?;
        let is_granted = self.founder.sign(&api, Request::Grant(self.key.clone(), Role::Admin))?;
        ensure!(is_granted, "the mole could not be appointed");
        let bundle = api.bytes("bundle").map_err(|failure| anyhow!("{failure:?}"))?;
        Ok(fs::write(self.home.with_extension("bundle"), bundle)?)
    }

    pub fn betray(&self, purge_at: Micros, until: Micros, mut dice: impl Rng) -> Result<()> {
        self.campaign(AS_MEMBER, purge_at, &mut dice)?;
        while now() < until {
            let removal = Request::Revoke(self.key.clone());
            if let Some(api) = self.founder.api()
                && self.founder.sign(&api, removal)?
            {
                break;
            }
            wait(&mut dice, until);
        }
        self.campaign(ONCE_REMOVED, until, &mut dice)
    }

    pub fn besiege(&self, until: Micros, mut dice: impl Rng) -> Result<()> {
        self.campaign(AS_OUTSIDER, until, &mut dice)
    }

    fn campaign(&self, mut arsenal: Arsenal, until: Micros, dice: &mut impl Rng) -> Result<()> {
        arsenal.shuffle(dice);
        for (kind, count) in arsenal.into_iter().cycle().take_while(|_| now() < until) {
            let from = now();
            let mut attacker = Running::start(&mut self.command(kind, count, dice.random())?)?;
            self.network.attach(self.host, attacker.line::<Listening>()?.listen);
            wait(dice, until);
            drop(attacker.child.stdin.take());
            let Tally { sent_bytes, received_operations } = attacker.line()?;
            self.network.detach(self.host);
            let attacked = Event::Attacked { kind: kind.into(), sent_bytes, received_operations };
            self.founder.journal.span(from, &self.key, attacked)?;
        }
        Ok(())
    }

    fn command(&self, kind: &str, count: u32, seed: u64) -> Result<Command> {
        let cast = self.founder.cast;
        let mut command = Command::new(program("tideline-lab")?);
        command.args(["attack", kind, "--dossier", &cast.dossier, "--home"]).arg(&self.home);
        command.args([format!("--count={count}"), format!("--seed={seed}")]);
        command.arg(format!("--advertise={}", self.host.public_address()));
        // The mole has a copy, and would hand it to the stranger or the leaver: no system could prevent that.
        let targets =
            cast.people.iter().filter(|it| !matches!(it.part, Part::Stranger | Part::Leaver));
        command.args(targets.map(|it| format!("--target={}@{}", it.key, it.address)));
        let bundle = self.home.with_extension("bundle");
        if bundle.exists() {
            command.arg("--bundle").arg(bundle);
        }
        Ok(command)
    }
}
