//! The histories, which every machine makes alike, and the homes that start with them.

use std::{
    collections::BTreeSet,
    fs::File,
    path::Path,
    process::Command,
    sync::{Mutex, PoisonError},
    thread,
    time::Duration,
};

use anyhow::{Result, ensure};
use tideline_core::{Block, Founding, Role, Setting, graph::Cut};
use tideline_harness::process;
use tideline_store::Home;

use super::{Person, Phase, Plan, all};
use crate::world::{self, Bulk, World};

/// A file that exists once all the homes do.
const PREPARED: &str = "prepared";
/// Laptops that start the morning closed have missed one edit in this many.
const MISSED: usize = 100;

impl Plan {
    /// A dossier just after its founding, which is enough to know its id.
    pub(super) fn found(&self, dossier: usize) -> Result<World> {
        let founder = self.workload.secret(self.cast.dossiers[dossier].members[0]);
        let salt = world::secret(self.workload.seed, &format!("dossier {dossier}"));
        World::create(Founding::sole(world::key(founder), salt), founder)
    }

    /// A dossier as the morning begins, and as the closed laptops last saw it.
    pub(super) fn history(&self, dossier: usize) -> Result<(World, Cut)> {
        let shape = &self.cast.dossiers[dossier];
        let mut world = self.found(dossier)?;
        let absent = (self.workload.people..).take(shape.absent);
        let members = shape.members.iter().copied().chain(absent);
        let keys = Vec::from_iter(members.clone().map(|it| world.enrol(self.workload.secret(it))));
        for (member, &key) in members.zip(&keys).skip(1) {
            let is_admin = self.removals_in(dossier).any(|(_, removal)| removal.by == member);
            world.grant(keys[0], key, if is_admin { Role::Admin } else { Role::Editor })?;
        }
        for hub in self.workload.hubs_of(dossier) {
            let listing = world.dossier().now().set(Setting::Hub(hub.clone(), true));
            world.sign(keys[0], None, |author| author.edit(&listing))?;
        }
        let missed = shape.operations / MISSED;
        let mut earlier = Cut::default();
        for ops in [shape.operations - missed, missed] {
            earlier = world.graph().whole();
            world.deliver(&earlier, &keys);
            let seed = self.workload.seed ^ (dossier << 32 | ops) as u64;
            world.bulk(&keys, &Bulk { ops, seed, ..Bulk::default() })?;
        }
        Ok((world, earlier))
    }
}

/// Writes the homes of these people, unless that has been done.
pub fn prepare(plan: &Plan, people: &[Person], homes: &Path) -> Result<()> {
    if homes.join(PREPARED).exists() {
        return Ok(());
    }
    for &person in people {
        Home::open(homes.join(person.to_string()))?.seed_or(plan.workload.secret(person))?;
    }
    let dossiers = people.iter().flat_map(|&person| &plan.cast.dossiers_of[person]);
    share_out(dossiers.copied().collect(), |dossier| furnish(plan, dossier, people, homes))?;
    share_out(people.iter().copied().collect(), |person| {
        use_once(&homes.join(person.to_string()))
    })?;
    File::create(homes.join(PREPARED))?.sync_all()?;
    Ok(File::open(homes)?.sync_all()?)
}

/// Does `work` on each number, lowest first, on every core.
fn share_out(numbers: BTreeSet<usize>, work: impl Fn(usize) -> Result<()> + Sync) -> Result<()> {
    let queue = Mutex::new(numbers);
    let next = || queue.lock().unwrap_or_else(PoisonError::into_inner).pop_first();
    all(0..thread::available_parallelism()?.get(), |_| std::iter::from_fn(next).try_for_each(&work))
}

/// Leaves in a home what a peer would have on an earlier day: summaries and snapshots.
fn use_once(home: &Path) -> Result<()> {
    let output = Command::new(process::program()?).arg("--home").arg(home).arg("list").output()?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    Ok(())
}

/// Gives a dossier to those of these people who are its members.
fn furnish(plan: &Plan, dossier: usize, people: &[Person], homes: &Path) -> Result<()> {
    let (mut world, earlier) = plan.history(dossier)?;
    let old = world.blocks(&Cut::default(), &earlier)?;
    let new = world.blocks(&earlier, &world.graph().whole())?;
    let morning = plan.timetable.span(Phase::Morning).start;
    for &person in people.iter().filter(|&&it| plan.cast.dossiers_of[it].contains(&dossier)) {
        let is_current = plan.stays[person].first().is_some_and(|stay| stay.start < morning);
        let blocks = old.iter().chain(new.iter().filter(|_| is_current));
        let blocks = blocks.map(Block::as_bytes);
        // Another thread may be giving this person another dossier.
        let home = Home::open(homes.join(person.to_string()))?.lock(Duration::from_secs(600))?;
        home.log(&world.dossier().id().0)?.append(&Vec::from_iter(blocks))?;
    }
    Ok(())
}
