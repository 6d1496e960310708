//! The script's hub: listing it, visiting it, and what it and its accomplices get up to.

use std::{slice, time::Duration};

use anyhow::{Context, Result};
use tideline_core::Setting;
use tideline_hub::Store;
use tideline_mail_sim::Sabotage;
use tideline_netem::Link;

use crate::{
    hostile_hub::HubServer,
    run::{Run, judging::checks::Outcome, people::token::token},
    script::{self, SabotageKind},
    world,
};

impl Run<'_> {
    /// Has `by` list the hub for a dossier. It is started if this is the first.
    pub fn list_hub(&mut self, dossier: &str, by: &String) -> Result<()> {
        if self.era.hub.is_none() {
            let wiring = &mut self.era.wiring;
            let host = *wiring.hub.insert(wiring.network.add_host(Link::UNLIMITED)?);
            let secret = world::secret(self.stage.seed, "/hub");
            let server = HubServer::start(secret, host.public_address(), self.stage.seed)?;
            wiring.network.attach(host, server.listen_address());
            wiring.apply(&self.stage);
            self.era.hub = Some(server);
        }
        let listing = Setting::Hub(self.hub()?.address.to_string(), true);
        let (admin, key) = (slice::from_ref(by), self.stage.key(by));
        self.pull(dossier, admin)?;
        let world = &mut self.desk(dossier, admin)?.world;
        let edit = world.seen(world.view(key)).set(listing);
        world.edit(key, None, &edit)?;
        self.push(admin)
    }

    /// Has each peer in turn visit the hub. Whether that did any good is for a check to find.
    pub fn visit_hub(&mut self, dossier: &str, names: &[String]) -> Result<()> {
        self.make_real(names)?;
        for name in names {
            let everyone = Vec::from_iter(self.era.machines.keys().cloned());
            let (case, hosts) = (self.stage.case(dossier), self.era.running(&everyone));
            let machine = self.era.machine_mut(name)?;
            machine.has_secrets = true;
            let visitor = &machine.remote;
            let visited = if case.is_held_by(visitor.key) {
                visitor.visit_hubs(case.id())
            } else {
                let host = hosts.iter().find(|host| case.can_invite(host.key, visitor.key));
                visitor.join(case.id(), host.context("no running peer can give a ticket")?)
            };
            if let Err(error) = visited {
                eprintln!("a visit to the hub failed: {error:#}");
            }
            self.pull(dossier, slice::from_ref(name))?;
        }
        Ok(())
    }

    pub fn set_lie(&mut self, step: &script::Lie) -> Result<()> {
        let mut conduct = self.hub()?.conduct();
        conduct.hub.lie = step.kind;
        conduct.delay = Duration::from_secs_f64(step.delay_s);
        if step.forgets {
            conduct.hub.store = Store::open(None, u64::MAX)?;
        }
        Ok(())
    }

    pub fn set_sabotage(&mut self, step: &script::Sabotage) -> Result<()> {
        let saboteur = &self.stage.people[&step.by];
        let victim = step.victim.as_deref().map(|name| self.stage.key(name));
        let sabotage = match step.kind {
            SabotageKind::Garbage => Sabotage::Garbage,
            SabotageKind::OptionalGarbage => Sabotage::OptionalGarbage,
            SabotageKind::BadWraps => Sabotage::BadWraps(victim.context("there is no victim")?),
        };
        self.hub()?.conduct().saboteurs.insert(saboteur.key, (saboteur.secret, sabotage));
        Ok(())
    }

    /// Judges what someone's key opens of all that the hub was ever sent.
    pub fn steal(&mut self, step: &script::Steal) -> Result<()> {
        let stolen = self.hub()?.conduct().hub.loot.read_with(&self.stage.people[&step.by].secret);
        let is_read = |mark: &&String| stolen.contains(&token(mark));
        let leaked = step.hidden.iter().filter(is_read).map(|mark| format!("`{mark}` was read"));
        let missed = step.visible.iter().filter(|mark| !is_read(mark));
        let faults = leaked.chain(missed.map(|mark| format!("`{mark}` could not be read")));
        self.report(&Outcome::untimed(&step.label, faults.collect()))
    }

    fn hub(&self) -> Result<&HubServer> {
        self.era.hub.as_ref().context("there is no hub")
    }
}
