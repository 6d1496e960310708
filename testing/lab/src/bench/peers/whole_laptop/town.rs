//! The laptop, the colleagues who are online, and the hub if there is one.

use std::{ops::Deref, thread, time::Duration};

use anyhow::Result;
use rand::Rng;
use serde::Serialize;
use tideline_core::OpId;
use tideline_disk_faults::SlowSyncs;
use tideline_harness::Sandbox;
use tideline_netns::{Host, Internet, Link, Namespace};

use super::{
    Job,
    dossiers::{Missed, Shelf, Volume},
};
use crate::{
    bench::{
        measure::sets_of_cores,
        peers::{
            internet::{Hub, Member, Network, Place, Premises, Template, address_book},
            laptops::{CORES_EACH, HERE, Route},
        },
    },
    run::parallel::in_parallel,
};

/// How the laptop can reach its colleagues.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Reach {
    /// They have public addresses, which it knows, and there is no hub
    Dialled,
    /// They are at home, and its router passes only HTTPS, so all goes through the dossiers' hub
    Hub,
    /// The same, but they have left their work at the hub and gone offline
    HubAlone,
}

/// How long the laptop is online in the evening, at the least, before its lid is closed.
const EVENING: Duration = Duration::from_millis(1500);

/// All of it ends when this is dropped.
pub struct Town {
    pub volumes: Vec<Volume>,
    /// It is switched off between trials.
    pub laptop: Member<Host>,
    pub colleagues: Vec<Member<Place>>,
    pub reach: Reach,
    /// The laptop's line.
    pub link: Link,
    /// Where the laptop is, or last was.
    premises: Premises,
    office: Premises,
    _hub: Option<Hub>,
    pub sandbox: Sandbox,
    internet: Internet,
}

impl Town {
    /// Gives everybody their dossiers, and has the laptop meet its colleagues before it is switched off.
    pub fn build(
        shelf: &Shelf,
        reach: Reach,
        route: Route,
        sync_time: Duration,
        job: Job,
        random: &mut impl Rng,
    ) -> Result<Self> {
        let (internet, sandbox) = (Internet::start(random.random())?, Sandbox::new()?);
        let mut volumes = shelf.volumes.clone();
        let hub =
            (reach != Reach::Dialled).then(|| Hub::open(&internet, &sandbox, 0)).transpose()?;
        for Volume { newsroom, .. } in &mut volumes {
            hub.iter().try_for_each(|hub| hub.list_in(newsroom))?;
            newsroom.share();
        }

        // The first sets of cores are the laptops', one for each job. The colleagues share the rest.
        let spare_sets = sets_of_cores(CORES_EACH)?.saturating_sub(job.of).max(1);
        let colleagues = in_parallel(shelf.colleagues.iter().enumerate(), |(nth, &key)| {
            let place = match reach {
                Reach::Dialled => Place::Public(internet.server(Link::OFFICE)?),
                Reach::Hub | Reach::HubAlone => {
                    Place::on(Network::Home.build(&internet, Link::OFFICE)?)?
                }
            };
            let cores = job.of + (job.number * shelf.colleagues.len() + nth) % spare_sets;
            Ok(Member::new(key, place, &sandbox, cores))
        })?;
        let owner = volumes[0].newsroom.laptops[HERE];
        let mut laptop = Member::new(owner, Host::new()?, &sandbox, job.number);
        laptop.disk = Some(SlowSyncs::new(sandbox.path(), sync_time)?);
        // Each evening is spent at the office, which also keeps this set-up short.
        let premises = Network::Home.build(&internet, Link::OFFICE)?;
        laptop.place.join(&premises.inner)?;

        for (volume, template) in volumes.iter_mut().zip(&shelf.templates) {
            volume.give(&laptop, template)?;
            for holder in volume.holders.clone() {
                volume.give(&colleagues[holder], template)?;
            }
        }
        let link = route.link().unwrap_or(Link::UNLIMITED);
        let mut town = Self {
            volumes,
            laptop,
            colleagues,
            reach,
            link,
            office: premises.clone(),
            premises,
            _hub: hub,
            sandbox,
            internet,
        };
        town.meet()?;
        Ok(town)
    }

    /// Starts the laptop at the office with one dossier on screen, and then takes its network away.
    pub fn spend_evening(&mut self, screen: usize) -> Result<()> {
        self.laptop.place.join(&self.office.inner)?;
        self.office.outer.set_online(true);
        self.laptop.start(&self.sandbox)?;
        self.laptop.ask(|remote| remote.open(self.volumes[screen].id()))?;
        thread::sleep(EVENING);
        // Had its Wi-Fi gone first, a laptop with a closed lid would have seen that.
        self.office.outer.set_online(false);
        Ok(())
    }

    /// Brings the colleagues online, if they are not, and has them collect what is at the hub.
    pub fn wake_colleagues(&mut self) -> Result<()> {
        let asleep = self.colleagues.iter_mut().filter(|it| !it.is_running());
        let woken = in_parallel(asleep, |colleague| colleague.start(&self.sandbox))?;
        if woken.is_empty() { Ok(()) } else { self.visit_hub() }
    }

    /// Gives the colleagues what the laptop has missed, and has them leave it at the hub.
    pub fn spread(&mut self, missed: &[Missed]) -> Result<()> {
        let packs = self.volumes.iter_mut().zip(missed).map(|(volume, missed)| {
            let world = &mut volume.newsroom.world;
            world.packs(&missed.before, &world.graph().whole())
        });
        let packs = packs.collect::<Result<Vec<_>>>()?;
        self.at_each_holder(|rank, colleague| {
            colleague.ask(|remote| remote.import(self.volumes[rank].id(), &packs[rank]))
        })?;
        self.visit_hub()?;
        if self.reach == Reach::HubAlone {
            in_parallel(&mut self.colleagues, Member::stop)?;
        }
        Ok(())
    }

    /// Takes the laptop to a hotel where it has never been.
    pub fn check_in(&mut self) -> Result<()> {
        self.laptop.place.leave()?;
        let network = match self.reach {
            Reach::Dialled => Network::Home,
            Reach::Hub | Reach::HubAlone => Network::Hotel,
        };
        self.premises = network.build(&self.internet, self.link)?;
        self.laptop.place.join(&self.premises.inner).map(drop)
    }

    /// The bytes of the packets that have come down the line of this hotel, and gone up it.
    pub fn line_bytes(&self) -> Result<[u64; 2]> {
        self.premises.outer.line_bytes()
    }

    /// Starts everybody, and leaves the laptop as it would be after a day's work with the first dossier.
    fn meet(&mut self) -> Result<()> {
        let book = address_book(&self.colleagues, &self.volumes[0].newsroom.authors);
        in_parallel(&mut self.colleagues, |colleague| {
            colleague.start(&self.sandbox)?;
            colleague.ask(|remote| remote.introduce(&book))
        })?;
        self.at_each_holder(|rank, it| it.ask(|remote| remote.open(self.volumes[rank].id())))?;
        self.visit_hub()?;

        self.laptop.start(&self.sandbox)?;
        self.laptop.ask(|remote| {
            remote.introduce(&book)?;
            in_parallel(&self.volumes, |volume| {
                if self.reach != Reach::Dialled {
                    remote.visit_hubs(volume.id())?;
                }
                let mut holders = volume.holders.iter().map(|&it| self.colleagues[it].key());
                holders.try_for_each(|holder| remote.sync_with(volume.id(), &holder.to_string()))
            })?;
            remote.open(self.volumes[0].id())
        })?;
        self.laptop.stop()
    }

    fn visit_hub(&self) -> Result<()> {
        if self.reach == Reach::Dialled {
            return Ok(());
        }
        self.at_each_holder(|rank, it| it.ask(|remote| remote.visit_hubs(self.volumes[rank].id())))
    }

    /// Does something for each dossier, by its rank, at each of its holders in turn.
    pub fn at_each_holder(
        &self,
        work: impl Fn(usize, &Member<Place>) -> Result<()> + Sync,
    ) -> Result<()> {
        in_parallel(self.volumes.iter().enumerate(), |(rank, volume)| {
            volume.holders.iter().try_for_each(|&holder| work(rank, &self.colleagues[holder]))
        })
        .map(drop)
    }
}

impl Volume {
    pub fn id(&self) -> OpId {
        self.newsroom.world.dossier().id()
    }

    /// Writes all of this dossier into someone's home.
    fn give<P: Deref<Target = Namespace>>(
        &mut self,
        to: &Member<P>,
        template: &Template,
    ) -> Result<()> {
        let world = &mut self.newsroom.world;
        let everything = world.graph().whole();
        world.set_view(to.key(), everything.clone());
        // This adds no operations, but gives a new home its key.
        world.write_home(to.key(), &everything, &to.home)?;
        template.write(&to.home)?;
        world.write_home(to.key(), &template.cut, &to.home)
    }
}
