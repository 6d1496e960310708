//! Random months at one honest hub, after each visit to which "left" and "collected" are checked.
//!
//! People stay away until parcels expire, floods push parcels out, laptops go back to old backups or lose
//! their record of the mailbox, and every clock is wrong by up to three years. An admin may drop the hub.
//! Whoever has heard of that may leave it after any visit, as they would with a clock that jumps.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tideline_core::{Role, graph::Name};
use tideline_hub::Store;
use tideline_sim::laptop::Home;

use crate::{DAY_S, Office};

const CAPACITY_BYTES: u64 = 600_000;
const CLOCK_ERROR_S: i32 = 900 * DAY_S as i32;
const STEPS: u32 = 120;
/// An edit with this text stands for the drop of the hub.
const DROP: &str = "<dropped>";

/// What some stories came to.
#[derive(Debug, Default)]
pub struct Tally {
    /// How often a visitor was told that their work was left, or that they had collected what was waiting.
    pub claims: usize,
    /// How often they were told that they might lack work.
    pub warnings: usize,
    /// The seeds in which work was said to be left for someone who had deserted the hub.
    pub wrongly_left: BTreeSet<u64>,
    /// Those in which someone was said to have collected, and lacked work that had been left for them.
    pub wrongly_collected: BTreeSet<u64>,
    /// Those in which someone was still warned after everyone had visited the hub three times.
    pub needlessly_warned: BTreeSet<u64>,
}

struct Months<'a> {
    seed: u64,
    office: Office,
    random: ChaCha8Rng,
    /// Each person's home and record of the mailbox, as they once were.
    backups: BTreeMap<&'static str, (Home, Vec<u8>)>,
    /// Those who will never come to the hub again.
    deserters: BTreeSet<&'static str>,
    /// What each person was said to be able to collect, while they lacked it.
    promised: BTreeMap<&'static str, Vec<Name>>,
    tally: &'a mut Tally,
}

impl Months<'_> {
    fn step(&mut self, number: u32) -> Result<()> {
        let names = self.office.names();
        let [name, other] = [(); 2].map(|()| names[self.random.random_range(0..names.len())]);
        let admin = if self.seed.is_multiple_of(2) && self.random.random() { "ben" } else { "ann" };
        match self.random.random_range(0..100) {
            0..22 => _ = self.office.write(name, &format!("<{number}>")),
            22..68 if !self.deserters.contains(name) => self.visit(name),
            68..71 if self.office.serves(name, other) => self.office.hand_over(name, other)?,
            71..73 if !names.contains(&"eve") => _ = self.office.invite(admin, "eve", Role::Editor),
            73..75 if self.seed % 4 < 2 => _ = self.office.write(admin, DROP),
            75..79 => self.office.restart(name)?,
            79..82 => {
                let person = self.office.person(name)?;
                let record = person.mailbox.encode(&person.laptop.replica);
                self.backups.insert(name, (person.laptop.home(), record));
            }
            82..84 => self.restore(name)?,
            84..89 => {
                self.office.person(name)?.clock_error_s =
                    self.random.random_range(-CLOCK_ERROR_S..CLOCK_ERROR_S);
            }
            89..90 => self.office.flood(&mut self.random, number as usize),
            90..100 => self.office.days_pass(self.random.random_range(1..40)),
            _ => {}
        }
        Ok(())
    }

    /// Puts a laptop back to its backup, or if it has none, loses its record of the mailbox.
    fn restore(&mut self, name: &'static str) -> Result<()> {
        let present = (self.office.person(name)?.laptop.home(), Vec::new());
        let (home, record) = self.backups.remove(name).unwrap_or(present);
        // What a disk has lost is no longer waiting at the hub.
        let promised = self.promised.entry(name).or_default();
        promised.retain(|&it| !self.office.holds(name, &[it]));
        self.office.restore(name, home, &record)
    }

    fn visit(&mut self, name: &'static str) {
        if self.office.visit(name).is_err() || !self.office.holds(name, &[]) {
            return;
        }
        let knows_of_drop = self.office.text(name).contains(DROP);
        if self.office.says_all_is_left(name) {
            self.check_left(name, knows_of_drop);
        }
        self.check_collected(name);
        if knows_of_drop && self.random.random() {
            self.deserters.insert(name);
        }
    }

    /// Nothing is said to be left at a hub by someone who knows that it is no longer listed.
    fn check_left(&mut self, author: &'static str, knows_of_drop: bool) {
        let (office, work) = (&self.office, self.office.essentials(author));
        let is_owed = |name: &&str| office.serves(author, name) && !office.holds(name, &work);
        for name in office.names().into_iter().filter(is_owed).filter(|_| !knows_of_drop) {
            self.tally.claims += 1;
            let lacking = work.iter().filter(|&&it| !office.holds(name, &[it]));
            self.promised.entry(name).or_default().extend(lacking);
            if self.deserters.contains(name) {
                self.tally.wrongly_left.insert(self.seed);
            }
        }
    }

    fn check_collected(&mut self, name: &'static str) {
        if !self.office.says_all_is_collected(name) {
            self.tally.warnings += 1;
            return;
        }
        self.tally.claims += 1;
        let office = &self.office;
        let survives = |it: &Name| office.names().iter().any(|who| office.holds(who, &[*it]));
        let promised = Vec::from_iter(self.promised.entry(name).or_default().drain(..));
        if !office.holds(name, &Vec::from_iter(promised.into_iter().filter(survives))) {
            self.tally.wrongly_collected.insert(self.seed);
        }
    }

    /// Everyone comes to a hub that nobody has deserted, with a pause that outlasts any backoff.
    fn reunite(&mut self) -> Result<()> {
        // While a flood fills the hub, each post pushes out an unread one, and the warnings are true.
        if self.office.hub.store.size_bytes() > CAPACITY_BYTES * 2 / 3 {
            self.office.days_pass(31);
        }
        let names = self.office.names();
        for _ in 0..3 {
            self.office.now_s += 3600;
            self.office.visits(&names)?;
        }
        // A grant may have been lost with its author's disk. Nobody is excused of whose grant anyone has a copy.
        let is_known = |it: &&str| names.iter().any(|who| !self.office.knows_of_removal(who, it));
        let members = Vec::from_iter(names.iter().copied().filter(is_known));
        ensure!(members.len() >= 4, "a founding member is left out");
        for name in members {
            self.office.visit(name)?;
            if !(self.office.says_all_is_collected(name) && self.office.says_all_is_left(name)) {
                self.tally.needlessly_warned.insert(self.seed);
            }
        }
        Ok(())
    }
}

/// Plays one story, and adds what it came to to `tally`.
pub fn play(seed: u64, tally: &mut Tally) -> Result<()> {
    let bens_role = if seed.is_multiple_of(2) { Role::Admin } else { Role::Editor };
    let people = [("ben", bens_role), ("cy", Role::Editor), ("dee", Role::Editor)];
    let mut office = Office::with(&people, seed)?;
    office.hub.store = Store::open(None, CAPACITY_BYTES)?;
    office.visits(&office.names())?;
    let (backups, deserters, promised) = Default::default();
    let random = ChaCha8Rng::seed_from_u64(seed);
    let mut months = Months { seed, office, random, backups, deserters, promised, tally };
    (0..STEPS).try_for_each(|number| months.step(number))?;
    if months.deserters.is_empty() { months.reunite() } else { Ok(()) }
}
