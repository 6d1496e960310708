//! What goes wrong with honest people's links, processes and disks.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use rand::Rng;
use tideline_core::OpId;

use super::{Day, HONEST, Story, losses::Loss};
use crate::{
    disk::Health,
    laptop::{Home, Laptop},
    set_aside,
};

impl Story {
    /// Drops one stream, or all that cross a partition, with whatever is on its way.
    pub(super) fn cut(&mut self, who: &'static str) -> String {
        let mut side = BTreeSet::from([who]);
        side.extend((0..self.dice.random_range(0..3)).map(|_| self.anyone()));
        let only = self.dice.random_bool(0.5).then(|| self.anyone());
        for other in HONEST
            .into_iter()
            .filter(|other| !side.contains(other) && only.is_none_or(|only| only == *other))
        {
            for one in &side {
                self.fleet.disconnect(self.signers[one].key(), self.signers[other].key())
            }
        }
        format!("{side:?} are cut off from {}", only.unwrap_or("the rest"))
    }

    pub(super) fn break_down(&mut self, who: &'static str, day: Day) -> Result<String> {
        let roll = self.dice.random_range(0..16);
        let block = self.dice.random::<u16>();
        // So a later start finds a snapshot that is fresh, stale, or of blocks that are gone.
        if block % 3 == 0 {
            self.laptop(who)?.save_snapshot();
        }
        let replica = &mut self.laptop(who)?.replica;
        let disk = replica.disk().clone();
        let what = match roll {
            0..3 => {
                // Most crashes come after any junk is set aside, and the rest in the middle of that.
                let steps = usize::from(block) % (2 * set_aside::STEPS);
                let had_junk = self.laptop(who)?.set_junk_aside(steps)?;
                self.crash(who)?;
                if had_junk { "crashes, having set junk aside" } else { "crashes" }
            }
            3..5 => {
                let home = self.laptop(who)?.home();
                self.backups.insert(who, home);
                "makes a backup"
            }
            5..8 => {
                self.destroy(who, self.backups[who].clone())?;
                if day == Day::OfNoticedRestores {
                    let now = self.fleet.now;
                    self.laptop(who)?.replica.note_restored(now);
                }
                "restores the backup"
            }
            8 => self.destroy(who, Home::default()).map(|()| "gets an empty disk")?,
            9..11 => {
                let mut home = self.laptop(who)?.home();
                if matches!(day, Day::OfKeptProofs | Day::OfKeptSpares) {
                    let mut proofs = tideline_sync::Proofs::default();
                    proofs.update(&self.laptop(who)?.replica);
                    let [whole, short] = proofs.encoder()();
                    home.proofs = if day == Day::OfKeptSpares { whole } else { short };
                }
                home.disk.damage(usize::from(block) % disk.blocks().max(1));
                let before = self.laptop(who)?.dossier().clone();
                self.destroy(who, home)?;
                let lost = Loss::between(&before, self.laptop(who)?.dossier());
                self.losses.entry(who).or_default().push(lost);
                "loses a block"
            }
            11 | 12 => replica.tidy().map_or("fails to compact", |()| "compacts"),
            _ => {
                let (health, what) = [
                    (Health::Full, "fills the disk"),
                    (Health::Doubtful, "cannot sync the disk"),
                    (Health::Sound, "mends the disk"),
                ][roll - 13];
                disk.set_health(health);
                self.doubtful_writes.extend((health == Health::Doubtful).then_some(who));
                what
            }
        };
        Ok(format!("{who} {what}"))
    }

    pub(super) fn end_faults(&mut self) -> Result<()> {
        for name in HONEST {
            self.laptop(name)?.replica.disk().set_health(Health::Sound);
        }
        self.end_sieges();
        self.steps.push(format!("{:6} the faults stop", self.fleet.now));
        Ok(())
    }

    /// All that is not on the disk is lost, and all that was shown must have been on it.
    pub(super) fn crash(&mut self, who: &str) -> Result<()> {
        let laptop = self.laptop(who)?;
        let (home, graph) = (laptop.home(), laptop.dossier().graph());
        let essentials = laptop.dossier().now().essentials().tips(graph);
        let essentials = Vec::from_iter(essentials.into_iter().map(|tip| graph.name(tip)));
        let lost = self.restart(who, home)?;
        ensure!(lost.is_empty(), "{who} lost {} operations in a crash", lost.len());
        let graph = self.laptop(who)?.dossier().graph();
        let is_loaded = essentials.iter().all(|tip| graph.locate(tip).is_some());
        ensure!(is_loaded, "{who} left work that counts among what is set aside");
        Ok(())
    }

    /// Replaces a home. An operation is no longer promised if that was its last copy.
    fn destroy(&mut self, who: &str, home: Home) -> Result<()> {
        let mut lost = self.restart(who, home)?;
        let survivors =
            self.fleet.laptops().values().flat_map(|laptop| laptop.dossier().graph().ids());
        survivors.for_each(|id| _ = lost.remove(&id));
        self.acknowledged.retain(|id| !lost.contains(id));
        Ok(())
    }

    /// Returns what the laptop held before and does not now.
    fn restart(&mut self, who: &str, home: Home) -> Result<BTreeSet<OpId>> {
        let mut lost = BTreeSet::from_iter(self.laptop(who)?.whole_copy().graph().ids());
        let signer = self.signers[who].clone();
        let replayed = Home { snapshot: Vec::new(), ..home.clone() };
        let id = self.laptop(who)?.dossier().id();
        let replayed = Laptop::start(signer.clone(), id, replayed, self.fleet.now);
        self.fleet.start(signer, home);
        let shown = |laptop: &Laptop| {
            let is_founded = !laptop.dossier().graph().ledger().is_empty();
            is_founded.then(|| laptop.dossier().now().digest())
        };
        let is_alike = shown(self.laptop(who)?) == shown(&replayed);
        ensure!(is_alike, "{who} shows something else for having loaded a snapshot");
        self.laptop(who)?.whole_copy().graph().ids().for_each(|id| _ = lost.remove(&id));
        Ok(lost)
    }
}
