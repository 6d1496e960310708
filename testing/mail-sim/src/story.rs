//! Random weeks of work, removals, lies and sabotage.

use anyhow::{Result, ensure};
use rand::{Rng, seq::IndexedRandom};
use tideline_core::{Dossier, Role};
use tideline_hub::Store;
use tideline_sim::story::Outcome;

use crate::{DAY_S, Lie, Office, Sabotage, key, seed};

const LIES: [Lie; 6] =
    [Lie::Hides, Lie::Corrupts, Lie::Shuffles, Lie::Misattributes, Lie::Drops, Lie::Replays];
const FOUNDED_WITH: [(&str, Role); 4] =
    [("ben", Role::Admin), ("cy", Role::Editor), ("dee", Role::Editor), ("mal", Role::Editor)];

struct Story {
    office: Office,
    /// Each text, with someone whose removal by Ann its author knew of when writing it.
    secrets: Vec<(String, &'static str)>,
    /// A line for each visit.
    steps: Vec<String>,
}

/// What a story came to.
pub struct Played {
    /// The same figures as for a day of peers that meet.
    pub outcome: Outcome,
    /// How many texts it had to keep from someone.
    pub secrets: usize,
}

impl Story {
    /// Whatever a person may not do, or a hub will not, simply does not happen.
    fn step(&mut self, number: u32) -> Result<()> {
        let names = self.office.names();
        let random = &mut self.office.hub.random;
        let [name, other] = [(); 2].map(|()| names[random.random_range(0..names.len())]);
        let admin = if random.random() { "ann" } else { "ben" };
        match random.random_range(0..100) {
            0..30 => self.write(name, format!("<{number}>")),
            30..80 => {
                self.office.hub.lie =
                    LIES.choose(random).copied().filter(|_| random.random_ratio(1, 3));
                let visited = self.office.visit(name);
                let lie = self.office.hub.lie;
                self.steps
                    .push(format!("{number}: {name} visits, with the lie {lie:?}: {visited:?}"));
            }
            80..83 if other != "ann" && other != admin => _ = self.office.remove(admin, other),
            83..87 => {
                if let Some(newcomer) = ["eve", "fay"].into_iter().find(|it| !names.contains(it)) {
                    _ = self.office.invite(admin, newcomer, Role::Editor);
                }
            }
            87..91 if self.office.serves(name, other) => self.office.hand_over(name, other)?,
            91..96 => self.office.restart(name)?,
            96 => self.office.hub.store = Store::open(None, u64::MAX)?,
            97 => {
                self.office.now_s += 20 * DAY_S;
                self.office.hub.store.expire(self.office.now_s);
            }
            _ => {}
        }
        Ok(())
    }

    fn write(&mut self, name: &str, text: String) {
        let ledger = self.office.people[name].laptop.dossier().permissions().ledger;
        let is_removed = |other: &&str| {
            ledger.revocations_of(key(other)).iter().any(|&it| ledger.get(it).author == key("ann"))
        };
        let removed = Vec::from_iter(self.office.names().into_iter().filter(is_removed));
        if !removed.contains(&name) && self.office.write(name, &text).is_ok() {
            self.secrets.extend(removed.into_iter().map(|other| (text.clone(), other)));
        }
    }

    /// The hub stops lying, and Mal does not stop. Everyone visits a few times on each of a few days.
    fn heal(&mut self) {
        self.office.hub.lie = None;
        for round in 0..9 {
            self.office.now_s += if round % 3 == 0 { 3 * DAY_S } else { 0 };
            for name in ["mal"].into_iter().chain(self.office.names()) {
                _ = self.office.visit(name);
            }
        }
    }

    /// The honest members must show what a replica shows that is given all that any of them holds.
    fn check(&self) -> Result<Outcome> {
        let people = &self.office.people;
        let roster = people["ann"].laptop.dossier().roster();
        let is_honest_member = |name: &&str| *name != "mal" && roster.role(key(name)).is_some();
        let members = Vec::from_iter(self.office.names().into_iter().filter(is_honest_member));
        let mut pooled = Dossier::new(people["ann"].laptop.dossier().id());
        for graph in members.iter().map(|name| people[name].laptop.dossier().graph()) {
            for pack in graph.packs(&mut Default::default(), &graph.whole())? {
                pooled.receive(&pack)?;
            }
        }
        for &name in &members {
            let laptop = &people[name].laptop;
            ensure!(laptop.replica.is_complete(), "{name} has no whole copy");
            ensure!(laptop.dossier().now().digest() == pooled.now().digest(), "{name} differs");
        }
        for name in self
            .office
            .names()
            .into_iter()
            .filter(|name| self.secrets.iter().any(|it| it.1 == *name))
        {
            let stolen = self.office.hub.loot.read_with(&seed(name));
            let leaked =
                self.secrets.iter().find(|(text, from)| *from == name && stolen.contains(text));
            ensure!(leaked.is_none(), "this was read: {leaked:?}");
        }
        Ok(Outcome {
            operations: pooled.graph().end().0 as usize,
            excluded: pooled.now().excluded_count(),
            charters: 1,
            members: members.len(),
            without_admin: 0,
            settled: 0,
            steps: self.steps.clone(),
        })
    }
}

/// Plays one story. An error names the promise that it broke.
pub fn play(random_seed: u64) -> Result<Played> {
    let mut office = Office::with(&FOUNDED_WITH, random_seed)?;
    let sabotage = [Sabotage::Garbage, Sabotage::BadWraps(key("cy"))][random_seed as usize % 2];
    office.person("mal")?.sabotage = Some(sabotage);
    let mut story = Story { office, secrets: Vec::new(), steps: Vec::new() };
    (0..120).try_for_each(|number| story.step(number))?;
    story.heal();
    story.check().map(|outcome| Played { outcome, secrets: story.secrets.len() })
}
