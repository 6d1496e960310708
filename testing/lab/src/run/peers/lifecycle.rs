//! Making peers real, and what then befalls their machines.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    rc::Rc,
    slice, thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tideline_core::graph::Cut;

use super::{
    homes::{self, Recipe},
    machine::Machine,
};
use crate::{
    run::{Run, parallel::in_parallel},
    script::{Fault, Step},
};

/// By dossier, what a new home holds and how that is written.
type Contents = BTreeMap<String, (Cut, Recipe)>;

impl Run<'_> {
    /// Gives each of these peers that has none a home and a process. A peer that has been running
    /// has the dossier on its screen loaded, so that is done here, before any clock starts.
    pub fn make_real(&mut self, names: &[String]) -> Result<()> {
        let names =
            BTreeSet::from_iter(names.iter().filter(|it| !self.era.machines.contains_key(*it)));
        let names = Vec::from_iter(names.into_iter().cloned());
        if names.is_empty() {
            return Ok(());
        }
        let mut orders = Vec::new();
        for (name, contents) in names.iter().zip(self.plan_homes(&names)?) {
            let person = &self.stage.people[name];
            let host = self.era.wiring.network.add_host(person.link)?;
            self.era.wiring.peers.insert(name.clone(), host);
            self.ever_started.insert(name.clone());
            orders.push((name, person.secret, person.key, host, contents));
        }
        self.era.wiring.apply(&self.stage);
        let (sandbox, network) = (self.sandbox, &self.era.wiring.network);
        let machines = in_parallel(orders, |(name, secret, key, host, contents)| {
            let recipes = Vec::from_iter(contents.values().map(|(_, recipe)| recipe.clone()));
            homes::write(&Machine::home_in(sandbox.path(), name), secret, &recipes)?;
            let mut machine = Machine::new(sandbox, name, key, host)?;
            machine.stored.extend(contents.into_iter().map(|(dossier, (held, _))| (dossier, held)));
            machine.boot(sandbox, network)?;
            if recipes.len() > 1 {
                // A real home remembers enough of each closed dossier not to have to load it.
                machine.remote.survey_dossiers()?;
                machine.recover(sandbox, network)?;
            }
            Ok((name.clone(), machine))
        })?;
        for (_, machine) in &machines {
            self.era.typists.seat(&machine.remote);
        }
        self.era.machines.extend(machines);
        self.settle_in(&names)
    }

    fn plan_homes(&mut self, names: &[String]) -> Result<Vec<Contents>> {
        let mut contents = vec![Contents::new(); names.len()];
        let keys = self.stage.keys(names);
        for dossier in BTreeSet::from_iter(names.iter().flat_map(|it| self.stage.dossiers_of(it))) {
            self.catch_up_with_traffic(&dossier, names)?;
            let saved = self.baseline.as_ref().and_then(|it| it.stage.cases.get(&dossier));
            let lasting = saved.map(|case| case.world.graph().whole());
            let case = self.stage.case_for(&dossier, names)?;
            let holders = Vec::from_iter((0..names.len()).filter(|&it| case.is_held_by(keys[it])));
            let views = Vec::from_iter(holders.iter().map(|&index| {
                let scattered = case.scattered.get(&keys[index]);
                scattered.map_or(case.world.view(keys[index]), |it| &it.before).clone()
            }));
            let recipes = self.bases.recipes(case, &views, lasting.as_ref())?;
            for (index, planned) in holders.into_iter().zip(views.into_iter().zip(recipes)) {
                contents[index].insert(dossier.clone(), planned);
            }
        }
        Ok(contents)
    }

    /// Brings peers whose processes have just started to where the script has them.
    fn settle_in(&mut self, names: &[String]) -> Result<()> {
        self.push(names)?;
        self.load_screens(names)?;
        for name in names {
            let weighs = |step: &Step| matches!(step, Step::Weigh(it) if it.peers.contains(name));
            let machine = &self.era.machines[name];
            if let Some(process_id) = machine.process_id()
                && self.script.lines().iter().any(|line| weighs(&line.step))
            {
                self.era.scales.watch(name, &machine.home, process_id)?;
            }
        }
        self.come_back(names)
    }

    fn load_screens(&self, names: &[String]) -> Result<()> {
        let screens = self.era.running(names).into_iter().filter_map(|remote| {
            let dossier = self.stage.on_screen(&remote.name)?;
            Some((remote, self.stage.case(&dossier).id()))
        });
        in_parallel(screens, |(remote, dossier)| remote.open(dossier)).map(drop)
    }

    pub fn open(&mut self, peer: &String, dossier: &str) -> Result<()> {
        let began = Instant::now();
        self.stage.person_mut(peer)?.looking_at = Some(dossier.into());
        self.load_screens(slice::from_ref(peer))?;
        if !self.era.loading.is_empty() {
            self.era.loading.push(began..Instant::now());
        }
        Ok(())
    }

    pub fn crash(&mut self, names: &[String], fault: Fault, after: Duration) -> Result<()> {
        self.make_real(names)?;
        thread::sleep(after);
        let victims = self.era.machines.iter_mut().filter(|(name, _)| names.contains(name));
        in_parallel(victims, |(_, machine)| machine.suffer(fault, &self.era.wiring.network))?;
        self.end_syncs()
    }

    pub fn restart(&mut self, names: &[String], after: Duration) -> Result<()> {
        self.make_real(names)?;
        thread::sleep(after);
        let began = Instant::now();
        let (sandbox, network) = (self.sandbox, &self.era.wiring.network);
        let patients = self.era.machines.iter_mut().filter(|(name, _)| names.contains(name));
        in_parallel(patients, |(_, machine)| machine.recover(sandbox, network))?;
        self.load_screens(names)?;
        self.era.loading.push(began..Instant::now());
        self.settle_in(names)
    }

    pub fn backup(&mut self, name: &String) -> Result<()> {
        self.make_real(slice::from_ref(name))?;
        let backup = tempfile::tempdir_in(self.sandbox.path())?;
        self.era.machines[name].copy_home(backup.path())?;
        self.stage.person_mut(name)?.backup = Some(Rc::new(backup));
        Ok(())
    }

    pub fn restore(&mut self, name: &String) -> Result<()> {
        let backup = self.stage.people[name].backup.clone().context("there is no backup")?;
        self.tamper(name, |machine| Ok(machine.disk.restore(backup.path())?))
    }

    pub fn damage(&mut self, name: &String, bytes: usize, seed: u64) -> Result<()> {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        self.tamper(name, |it| {
            Ok(tideline_disk_faults::flip_bytes(&it.home, bytes, &mut random).map(drop)?)
        })
    }

    /// Leaves a peer nothing but its key.
    pub fn wipe(&mut self, name: &String) -> Result<()> {
        let secret = self.stage.people[name].secret;
        self.tamper(name, |machine| {
            fs::remove_dir_all(&machine.home)?;
            homes::write(&machine.home, secret, &[])
        })
    }

    /// Changes a disk while its peer is off, and forgets what that peer held until it is asked again.
    fn tamper(&mut self, name: &String, change: impl FnOnce(&Machine) -> Result<()>) -> Result<()> {
        let (names, key) = (slice::from_ref(name), self.stage.key(name));
        self.make_real(names)?;
        let network = self.era.wiring.network.clone();
        let machine = self.era.machine_mut(name)?;
        let was_up = machine.remote.is_up();
        machine.shut_down(&network)?;
        change(machine)?;
        machine.disk.settle()?;
        machine.has_secrets = true;
        machine.is_owed_addresses = false;
        machine.stored.values_mut().for_each(|held| *held = Cut::default());
        let dossiers = Vec::from_iter(machine.stored.keys().cloned());
        self.era.typists.forget(name);
        for dossier in &dossiers {
            let case = self.stage.case_for(dossier, &[])?;
            case.scattered.remove(&key);
            case.world.set_view(key, Cut::default());
        }
        if was_up {
            self.era.machine_mut(name)?.boot(self.sandbox, &network)?;
        }
        dossiers.iter().try_for_each(|dossier| self.pull(dossier, names))?;
        self.settle_in(names)
    }
}
