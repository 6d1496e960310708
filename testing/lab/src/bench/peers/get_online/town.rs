//! One laptop, the colleagues who are online, their routers, and the dossier's hubs.

use std::{
    collections::VecDeque,
    fs, thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use rand::Rng;
use serde::Serialize;
use tideline_core::{Key, OpId, graph::Cut};
use tideline_harness::{Sandbox, remote::Remote};
use tideline_netns::{Host, Internet, Link};

use crate::{
    bench::{
        newsroom::Newsroom,
        peers::{
            internet::{Hub, Member, Network, Place, Premises, Template, address_book},
            laptops::{HERE, Route, THERE},
        },
    },
    run::parallel::in_parallel,
};

/// The busiest authors are never online, since the trials remove them one by one.
const BUSY_AUTHORS: usize = 30;
/// How long the peers have to meet before the first trial.
const SETTLING: Duration = Duration::from_secs(3);
/// They have this much longer for each colleague, as they all start at once on one machine.
const SETTLING_EACH: Duration = Duration::from_millis(200);

/// Who else is on the network.
#[derive(Clone, Copy, Debug, Serialize, clap::Args)]
pub struct Layout {
    /// How many other members are online
    #[arg(long, default_value_t = 1)]
    online: usize,
    /// How many of those have a public address, which everybody has been told
    #[arg(long, default_value_t = 0)]
    dialable: usize,
    /// Where each of the rest is
    #[arg(long, value_enum, default_value_t = Network::Home)]
    colleagues: Network,
    // Shows whether a laptop finds colleagues whom it did not last see. Off so that trials differ
    // only in the absence. Turn it on after changing whom a peer dials. The gain was not measured.
    // It has no journal entry; the nearest is journal/getting-online.md.
    /// Have those go offline during each absence, and other members come online elsewhere
    #[arg(long)]
    turnover: bool,
    /// How many hubs the dossier lists. Each is as far from a home as another home is.
    #[arg(long, default_value_t = 1)]
    hubs: usize,
    /// The laptop's line. Everybody else's is the office link.
    #[arg(long, value_enum, default_value_t = Route::Office)]
    link: Route,
    // Stands in for a hub with a machine of its own: with 270 online, one run took 1.2 s with it
    // and one 5.8 s without. Off because it makes the benchmark easier. Turn it on only to compare
    // with older figures. See journal/bugs/crowd_jams_its_hubs_line.md.
    /// Have the colleagues give way to the hubs on the processors, and give them extra time to settle
    #[arg(long)]
    favour_hubs: bool,
}

/// All of it ends when this is dropped.
pub struct Town {
    pub laptop: Member<Host>,
    /// Where the laptop is, or last was.
    pub premises: Premises,
    pub colleagues: Vec<Member<Place>>,
    pub hubs: Vec<Hub>,
    pub sandbox: Sandbox,
    internet: Internet,
    network: Network,
    link: Link,
    layout: Layout,
    /// The members who may come online, those who have waited longest first.
    offline: VecDeque<Key>,
    template: Template,
}

impl Town {
    /// Lists the hubs in the dossier, and starts everybody with all of it.
    pub fn build(
        newsroom: &mut Newsroom,
        layout: Layout,
        network: Network,
        number: usize,
        random: &mut impl Rng,
    ) -> Result<Self> {
        let (internet, sandbox) = (Internet::start(random.random())?, Sandbox::new()?);
        let hubs = (0..layout.hubs).map(|nth| Hub::open(&internet, &sandbox, nth));
        let hubs = hubs.collect::<Result<Vec<_>>>()?;
        hubs.iter().try_for_each(|hub| hub.list_in(newsroom))?;
        newsroom.share();

        let link = layout.link.link().unwrap_or(Link::UNLIMITED);
        let premises = network.build(&internet, link)?;
        let cores = |nth: usize| number * (layout.online + 1) + nth;
        let mut laptop = Member::new(newsroom.laptops[HERE], Host::new()?, &sandbox, cores(0));
        laptop.proxy = premises.proxy.clone();
        laptop.place.join(&premises.inner)?;

        let quiet_authors = newsroom.authors[BUSY_AUTHORS..].iter().rev().copied();
        let mut offline = VecDeque::from_iter(quiet_authors);
        offline.push_front(newsroom.laptops[THERE]);
        ensure!(layout.online <= offline.len(), "there are too few authors for so many online");
        ensure!(layout.online >= layout.dialable.max(1), "too few are online");
        let colleagues = in_parallel(offline.drain(..layout.online).enumerate(), |(nth, key)| {
            let place = match nth < layout.dialable {
                true => Place::Public(internet.server(Link::OFFICE)?),
                false if network == Network::Local => Place::on(premises.clone())?,
                false => Place::on(layout.colleagues.build(&internet, Link::OFFICE)?)?,
            };
            Ok(Member::new(key, place, &sandbox, cores(nth + 1))
                .in_the_background(layout.favour_hubs))
        })?;

        let mut town = Self {
            laptop,
            premises,
            colleagues,
            hubs,
            sandbox,
            internet,
            network,
            link,
            layout,
            offline,
            template: Template::of(&mut newsroom.world)?,
        };
        town.start_everybody(newsroom)?;
        let crowd = if layout.favour_hubs { layout.online as u32 } else { 0 };
        thread::sleep(SETTLING + SETTLING_EACH * crowd);
        Ok(town)
    }

    /// Whether the laptop's router leads anywhere.
    pub fn has_line(&self) -> bool {
        self.network != Network::Local
    }

    /// Takes the laptop to another place of the same kind, and returns when it got its address.
    pub fn move_laptop(&mut self) -> Result<Instant> {
        self.laptop.place.leave()?;
        // A running peer would not learn the address of another proxy.
        if self.has_line() && self.premises.proxy.is_none() {
            self.premises = self.network.build(&self.internet, self.link)?;
        }
        self.premises.outer.set_online(true);
        self.laptop.place.join(&self.premises.inner)
    }

    /// If the layout asks for it, replaces each colleague who is not dialable by another member who
    /// holds `view`, behind a router of their own.
    pub fn turn_over(&mut self, newsroom: &mut Newsroom, view: &Cut) -> Result<()> {
        if !self.layout.turnover {
            return Ok(());
        }
        let (dossier, everything) = (newsroom.world.dossier().id(), newsroom.world.graph().whole());
        let cards = address_book(&self.colleagues, &newsroom.authors);
        for colleague in &mut self.colleagues[self.layout.dialable..] {
            let key = self.offline.pop_front().context("nobody is left to come online")?;
            let premises = match self.network {
                Network::Local => self.premises.clone(),
                _ => self.layout.colleagues.build(&self.internet, Link::OFFICE)?,
            };
            let next = Member::new(key, Place::on(premises)?, &self.sandbox, colleague.cores);
            let mut last =
                std::mem::replace(colleague, next.in_the_background(self.layout.favour_hubs));
            last.stop()?;
            newsroom.world.write_home(key, &everything, &colleague.home)?;
            self.template.write(&colleague.home)?;
            newsroom.world.set_view(key, view.clone());
            newsroom.world.write_home(key, &self.template.cut, &colleague.home)?;
            fs::remove_dir_all(&last.home)?;
            self.offline.push_back(last.key());
            colleague.start(&self.sandbox)?;
            colleague.ask(|remote| settle(remote, &cards, dossier))?;
        }
        Ok(())
    }

    fn start_everybody(&mut self, newsroom: &mut Newsroom) -> Result<()> {
        let world = &mut newsroom.world;
        let (dossier, everything) = (world.dossier().id(), world.graph().whole());
        world.write_home(self.laptop.key(), &everything, &self.laptop.home)?;
        self.template.write(&self.laptop.home)?;
        // A home that was really used has whatever caches a peer leaves when it closes a dossier.
        self.laptop.start(&self.sandbox)?;
        self.laptop.ask(|remote| remote.open(dossier))?;
        self.laptop.stop()?;
        self.template.take_records(&self.laptop.home)?;
        for colleague in &self.colleagues {
            world.write_home(colleague.key(), &everything, &colleague.home)?;
        }
        let (cards, sandbox, template) =
            (address_book(&self.colleagues, &newsroom.authors), &self.sandbox, &self.template);
        let settle = |remote: &Remote| settle(remote, &cards, dossier);
        // The dialable come first, as they would have been there when the others joined.
        let (dialable, others) = self.colleagues.split_at_mut(self.layout.dialable);
        for group in [dialable, others] {
            in_parallel(group, |colleague| {
                template.write(&colleague.home)?;
                colleague.start(sandbox)?;
                colleague.ask(settle)
            })?;
        }
        self.laptop.start(sandbox)?;
        self.laptop.ask(settle)
    }
}

/// Tells a peer what it would have heard before, and puts the dossier on its screen.
fn settle(remote: &Remote, cards: &[Remote], dossier: OpId) -> Result<()> {
    remote.introduce(cards)?;
    remote.open(dossier)
}
