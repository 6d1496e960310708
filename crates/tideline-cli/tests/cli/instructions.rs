//! The steps in the README and in `docs/OPERATING.md`, taken as they are written.
//!
//! Each line `who$ tideline …` is run on that person's own machine. `hub` and `reader` have public
//! addresses, and everyone else is behind a router of their own. A word in capitals stands for what an
//! earlier step printed.

use std::{
    collections::BTreeMap,
    thread::sleep,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use tideline_harness::{HubProcess, Laptop, Process, Sandbox};
use tideline_netns::{Host, Internet, Link, Namespace, Router, RouterKind, Server};

const README: &str = include_str!("../../../../README.md");
const OPERATING: &str = include_str!("../../../../docs/OPERATING.md");

enum Place {
    Public(Server),
    Home(Host, #[expect(dead_code, reason = "it must outlive its host")] Router),
}

struct Machine<'a> {
    laptop: Laptop<'a>,
    peer: Option<Process>,
    hub: Option<HubProcess>,
    place: Place,
}

struct Stage<'a> {
    sandbox: &'a Sandbox,
    internet: &'a Internet,
    machines: BTreeMap<String, Machine<'a>>,
    /// What each word in capitals stands for.
    words: BTreeMap<&'static str, String>,
}

impl Place {
    fn namespace(&self) -> &Namespace {
        match self {
            Self::Public(server) => server,
            Self::Home(host, _) => host,
        }
    }
}

impl<'a> Stage<'a> {
    fn new(sandbox: &'a Sandbox, internet: &'a Internet) -> Self {
        Self { sandbox, internet, machines: BTreeMap::new(), words: BTreeMap::new() }
    }

    /// Takes every step between a heading and the next.
    fn follow(&mut self, document: &str, heading: &str) -> Result<()> {
        let (_, rest) =
            document.split_once(&format!("# {heading}\n")).context("no such heading")?;
        let lines = rest.lines().take_while(|line| !line.starts_with('#'));
        let steps = lines.filter_map(|line| line.strip_prefix("    ")?.split_once("$ "));
        let steps = Vec::from_iter(steps);
        ensure!(!steps.is_empty(), "there are no steps under {heading}");
        steps.into_iter().try_for_each(|(who, command)| self.take(who, command).map(drop))
    }

    /// Takes one step, and returns what it printed.
    fn take(&mut self, who: &str, command: &str) -> Result<String> {
        let command = command.split(" #").next().unwrap_or_default().trim();
        let command = command.strip_prefix("tideline ").context("not a tideline command")?;
        let line =
            self.words.iter().fold(command.to_owned(), |line, (word, it)| line.replace(word, it));
        if !self.machines.contains_key(who) {
            let machine = self.new_machine(who)?;
            self.machines.insert(who.into(), machine);
        }
        let sandbox = self.sandbox;
        let Machine { laptop, peer, hub, place } =
            self.machines.get_mut(who).context("no machine")?;
        let printed = place.namespace().enter(|| match line.split(' ').next() {
            Some("hub") => {
                let started =
                    HubProcess::start_with(sandbox, who, |it| it.args(line.split(' ').skip(1)))?;
                Ok(hub.insert(started).address().to_owned())
            }
            Some("up") => {
                let log = laptop.home().with_extension("log");
                *peer = Some(Process::start(&mut laptop.command(&line)?, &log)?);
                Ok(String::new())
            }
            _ => laptop.run(&line),
        })?;
        for (word, start) in [("HUB", "hub3"), ("TICKET", "tideline3")] {
            let found = printed.split_whitespace().find(|it| it.starts_with(start));
            self.words.extend(found.map(|it| (word, it.into())));
        }
        if line.starts_with("id") {
            ensure!(printed.contains(&laptop.key), "`id` printed no key");
            self.words.insert("KEY", laptop.key.clone());
        }
        Ok(printed)
    }

    fn new_machine(&mut self, who: &str) -> Result<Machine<'a>> {
        let place = if ["hub", "reader"].contains(&who) {
            let server = self.internet.server(Link::UNLIMITED)?;
            self.words.insert("ADDRESS", server.ipv4().to_string());
            Place::Public(server)
        } else {
            let (mut host, router) =
                (Host::new()?, self.internet.router(RouterKind::RandomPorts, Link::UNLIMITED)?);
            host.join(&router)?;
            Place::Home(host, router)
        };
        Ok(Machine { laptop: Laptop::new(self.sandbox, who)?, peer: None, hub: None, place })
    }

    /// Has `author` write, and waits until `reader` has that with nobody asking.
    fn passes_an_edit(&mut self, author: &str, reader: &str) -> Result<()> {
        self.take(author, "tideline edit harbour story --at 0 --insert 'News. '")?;
        let (began, text) = (Instant::now(), self.take(author, "tideline cat harbour story")?);
        while self.take(reader, "tideline cat harbour story").ok().as_ref() != Some(&text) {
            ensure!(began.elapsed().as_secs() < 60, "{reader} never caught up");
            sleep(Duration::from_millis(20));
        }
        Ok(())
    }
}

#[test]
fn the_readmes_steps_join_two_homes_and_an_always_on_reader_can_be_added() -> Result<()> {
    let Some(internet) = Internet::start_or_skip(0)? else { return Ok(()) };
    let sandbox = Sandbox::new()?;
    let mut stage = Stage::new(&sandbox, &internet);
    stage.follow(README, "On two laptops")?;
    stage.passes_an_edit("dee", "ann")?;
    stage.follow(OPERATING, "An always-on reader")?;
    stage.passes_an_edit("dee", "reader")
}

#[test]
fn a_hub_is_listed_later_as_the_notes_on_operating_say() -> Result<()> {
    let Some(internet) = Internet::start_or_skip(0)? else { return Ok(()) };
    let sandbox = Sandbox::new()?;
    let mut stage = Stage::new(&sandbox, &internet);
    stage.take("ann", "tideline new harbour")?;
    stage.take("ann", "tideline up")?;
    stage.follow(OPERATING, "A hub")?;
    stage.follow(OPERATING, "An always-on reader")?;
    stage.passes_an_edit("ann", "reader")
}

#[test]
fn a_reader_with_a_public_address_is_added_without_a_hub() -> Result<()> {
    let Some(internet) = Internet::start_or_skip(0)? else { return Ok(()) };
    let sandbox = Sandbox::new()?;
    let mut stage = Stage::new(&sandbox, &internet);
    stage.take("ann", "tideline new harbour")?;
    stage.take("ann", "tideline up")?;
    stage.follow(OPERATING, "Without a hub")?;
    stage
        .machines
        .get_mut("ann")
        .and_then(|ann| ann.peer.take())
        .context("no peer")?
        .shut_down()?;
    stage.take("ann", "tideline up")?;
    stage.passes_an_edit("ann", "reader")
}
