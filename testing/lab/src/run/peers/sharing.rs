//! Keeping the world and the real peers in step, untimed.
//!
//! A view only ever grows, unless the script tampers with a disk. So if a peer loses something that
//! it once reported, the world still expects it, and the next check fails.

use anyhow::Result;
use tideline_core::{
    Pack, Signed,
    graph::{Cut, Name},
};
use tideline_harness::remote::Remote;
use tideline_store::Home;

use super::homes;
use crate::{
    run::{Run, parallel::in_parallel},
    script::Fault,
};

impl Run<'_> {
    pub fn deliver(&mut self, dossier: &str, sources: &[String], to: &[String]) -> Result<()> {
        self.pull(dossier, sources)?;
        let (sources, receivers) = (self.stage.keys(sources), self.stage.keys(to));
        let world = &mut self.stage.case_for(dossier, &[])?.world;
        world.deliver(&world.union(&sources), &receivers);
        self.push(to)
    }

    pub fn pin(&mut self, dossier: &str, peer: &String, name: &str) -> Result<()> {
        self.pull(dossier, std::slice::from_ref(peer))?;
        let key = self.stage.key(peer);
        let case = self.stage.case_for(dossier, &[])?;
        case.pins.insert(name.into(), case.world.view(key).clone());
        Ok(())
    }

    /// Brings the views of these peers up to what they really hold.
    pub fn pull(&mut self, dossier: &str, names: &[String]) -> Result<()> {
        self.catch_up_with_traffic(dossier, names)?;
        let id = self.stage.case(dossier).id();
        let (up, down): (Vec<_>, _) = self.secretive(dossier, names).partition(Remote::is_up);
        for (remote, holdings) in up.iter().zip(in_parallel(&up, |it| it.holdings(id, false))?) {
            self.learn(dossier, remote, &holdings.tips)?;
        }
        for remote in down {
            let mut tips = Vec::new();
            for pack in self.era.machines[&remote.name].packs_on_disk(id)? {
                let signed = Vec::from_iter(Pack::decode(&pack)?.signed().filter_map(Signed::name));
                if !self.stage.case(dossier).locate(&signed).1 {
                    self.stage.case_for(dossier, &[])?.world.absorb(&pack)?;
                }
                tips.extend(signed);
            }
            self.learn(dossier, &remote, &tips)?;
        }
        Ok(())
    }

    /// Those of `names` whose homes may hold more of a dossier than the world knows.
    pub fn secretive(&self, dossier: &str, names: &[String]) -> impl Iterator<Item = Remote> {
        let case = self.stage.case(dossier);
        let machines = names.iter().filter_map(|name| self.era.machines.get(name));
        machines
            .filter(|it| it.has_secrets || self.era.typists.have_typed(dossier, &it.remote.name))
            .filter(|it| it.stored.contains_key(dossier) || case.has_seated(it.remote.key))
            .map(|machine| machine.remote.clone())
    }

    /// Records that a real peer holds these tips, and fetches from it any that are new to the world.
    pub fn learn(&mut self, dossier: &str, remote: &Remote, tips: &[Name]) -> Result<()> {
        let case = self.stage.case_for(dossier, &[])?;
        let (mut known, is_all) = case.locate(tips);
        if !is_all {
            known.merge(case.world.view(remote.key));
            for pack in remote.packs_beyond(case.id(), &case.names(&known))? {
                case.world.absorb(&pack)?;
            }
            known = case.locate(tips).0;
        }
        case.world.deliver(&known, &[remote.key]);
        self.stored_mut(&remote.name, dossier)?.merge(&known);
        Ok(())
    }

    /// Gives the real peers among `names` whatever their views hold and their homes do not. One that
    /// is paused, or has no room, gets it at its restart.
    pub fn push(&mut self, names: &[String]) -> Result<()> {
        let mut owed = Vec::new();
        for machine in names.iter().filter_map(|name| self.era.machines.get(name)) {
            let is_frozen = machine.process_id().is_some() && !machine.remote.is_up();
            if !is_frozen && !machine.faults.contains(&Fault::DiskFull) {
                let dossiers = self.stage.dossiers_of(&machine.remote.name);
                owed.extend(dossiers.into_iter().map(|dossier| (machine.remote.clone(), dossier)));
            }
        }
        self.push_scattered(&owed)?;
        let mut imports = Vec::new();
        for (remote, dossier) in &owed {
            let stored = self.stored_mut(&remote.name, dossier)?.clone();
            let view = self.stage.case(dossier).world.view(remote.key).clone();
            if stored.covers(&view) {
                continue;
            }
            let case = self.stage.case_for(dossier, &[])?;
            let (id, blocks) = (case.id(), case.world.blocks(&stored, &view)?);
            self.stored_mut(&remote.name, dossier)?.merge(&view);
            if remote.is_up() {
                imports.push((remote, id, Vec::from_iter(blocks.into_iter().map(|it| it.pack))));
            } else {
                let machine = &self.era.machines[&remote.name];
                homes::append(&Home::open(&machine.home)?, id, &blocks)?;
                machine.disk.settle()?;
            }
        }
        in_parallel(imports, |(remote, id, packs)| remote.import(id, &packs)).map(drop)
    }

    /// A peer may drop what comes before its parents, so it is then asked what it has kept.
    fn push_scattered(&mut self, owed: &[(Remote, String)]) -> Result<()> {
        let mut imports = Vec::new();
        for (remote, dossier) in owed.iter().filter(|(remote, _)| remote.is_up()) {
            if self.stage.case(dossier).scattered.contains_key(&remote.key) {
                let stored = self.stored_mut(&remote.name, dossier)?.clone();
                let case = self.stage.case_for(dossier, &[])?;
                let scatter = case.scattered.remove(&remote.key);
                let packs = scatter.map(|it| it.packs(&mut case.world, &stored)).transpose()?;
                imports.push((remote, dossier, case.id(), packs.unwrap_or_default()));
            }
        }
        let kept = in_parallel(imports, |(remote, dossier, id, packs)| {
            packs.chunks(1).try_for_each(|pack| remote.import(id, pack))?;
            Ok((remote, dossier, remote.holdings(id, false)?.tips))
        })?;
        kept.into_iter().try_for_each(|(remote, dossier, tips)| self.learn(dossier, remote, &tips))
    }

    pub fn stored_mut(&mut self, name: &str, dossier: &str) -> Result<&mut Cut> {
        Ok(self.era.machine_mut(name)?.stored.entry(dossier.into()).or_default())
    }
}
