//! Random weeks at two honest hubs, which end when an author is told that everything is left at one.
//!
//! Parcels expire and are pushed out, hubs and laptops are wiped, laptops go back to old backups, and
//! people join and are removed. Then the author leaves for good, and each member must collect all that
//! she held from that hub alone, with no help from another.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use tideline_core::{Role, graph::Name};
use tideline_hub::Store;
use tideline_mailbox::Mailbox;
use tideline_sim::laptop::Home;

use crate::{DAY_S, HostileHub, Lie, Office, Sabotage, key};

const CAPACITY_BYTES: u64 = 600_000;
const FOUNDED_WITH: [(&str, Role); 4] =
    [("ben", Role::Admin), ("cy", Role::Editor), ("dee", Role::Reader), ("mal", Role::Editor)];

/// A home, with its records of the first hub and of the second.
#[derive(Clone, Default)]
struct Backup(Home, [Vec<u8>; 2]);

struct Weeks {
    /// The people, and whichever hub is being visited.
    office: Office,
    /// The other hub, and what each person knows of it.
    other: (HostileHub, BTreeMap<&'static str, Mailbox>),
    /// Which of the two hubs is the office's for now.
    place: usize,
    backups: BTreeMap<&'static str, Backup>,
    /// What people held before they lost a disk. Nobody can know that they lack it until they say so.
    lost: BTreeMap<&'static str, Vec<Name>>,
    random: ChaCha8Rng,
    steps: Vec<String>,
}

impl Weeks {
    fn new(random_seed: u64) -> Result<Self> {
        let mut office = Office::with(&FOUNDED_WITH, random_seed)?;
        let mut other = HostileHub::new(random_seed)?;
        other.store = Store::open(None, CAPACITY_BYTES)?;
        office.person("mal")?.sabotage =
            (random_seed.is_multiple_of(4)).then_some(Sabotage::Garbage);
        let (backups, lost, steps, place) = Default::default();
        let random = ChaCha8Rng::seed_from_u64(random_seed);
        Ok(Self { office, other: (other, BTreeMap::new()), place, backups, lost, random, steps })
    }

    fn turn_to_other_hub(&mut self) {
        std::mem::swap(&mut self.office.hub, &mut self.other.0);
        for (&name, person) in &mut self.office.people {
            std::mem::swap(&mut person.mailbox, self.other.1.entry(name).or_default());
            person.mailbox.trust_for_first_copy([key("ann"), key("ben")]);
        }
        self.place ^= 1;
    }

    /// Plays a step, and returns who has visited the office's hub in it, if anyone has.
    fn step(&mut self) -> Result<Option<&'static str>> {
        let names = self.office.names();
        let [name, other] = [(); 2].map(|()| names[self.random.random_range(0..names.len())]);
        let (number, kind) = (self.steps.len(), self.random.random_range(0..100));
        self.steps.push(format!("{number}: kind {kind}, {name} and {other} at hub {}", self.place));
        match kind {
            0..22 => _ = self.office.write(name, &format!("<{number}>")),
            22..64 => return Ok(self.office.visit(name).ok().map(|()| name)),
            64..70 => self.turn_to_other_hub(),
            70..73 => {
                _ = self
                    .office
                    .remove("ann", ["mal", "cy", "eve"].choose(&mut self.random).context("nobody")?)
            }
            73..77 => self.welcome(if number.is_multiple_of(2) { "ann" } else { "ben" })?,
            77..81 if self.office.serves(name, other) => self.office.hand_over(name, other)?,
            81..85 => _ = self.backups.insert(name, self.back_up(name)),
            85..88 => self.restore(name, self.backups.get(name).cloned().unwrap_or_default())?,
            88..90 => self.office.hub.store = Store::open(None, CAPACITY_BYTES)?,
            90..93 => self.office.flood(&mut self.random, self.steps.len()),
            93..100 => {
                self.office.now_s += self.random.random_range(1..20) * DAY_S;
                self.office.hub.store.expire(self.office.now_s);
                self.other.0.store.expire(self.office.now_s);
            }
            _ => {}
        }
        Ok(None)
    }

    fn is_member(&self, by: &str, name: &str) -> bool {
        self.office.people[by].laptop.dossier().permissions().roster.role(key(name)).is_some()
    }

    /// Lets in a newcomer, who may be given their copy across the desk.
    fn welcome(&mut self, admin: &str) -> Result<()> {
        let newcomer =
            ["eve", "fay", "gus"].into_iter().find(|it| !self.office.names().contains(it));
        if let Some(newcomer) = newcomer
            && self.office.invite(admin, newcomer, Role::Editor).is_ok()
            && self.random.random()
        {
            self.office.hand_over(admin, newcomer)?;
            self.office.person(newcomer)?.laptop.replica.complete();
        }
        Ok(())
    }

    fn back_up(&self, name: &str) -> Backup {
        let (person, mut records) = (&self.office.people[name], <[Vec<u8>; 2]>::default());
        let (replica, other) = (&person.laptop.replica, self.other.1.get(name));
        records[self.place] = person.mailbox.encode(replica);
        records[self.place ^ 1] = other.map(|it| it.encode(replica)).unwrap_or_default();
        Backup(person.laptop.home(), records)
    }

    /// Puts a laptop back to a backup, which may be empty, and has it visit both hubs.
    fn restore(&mut self, name: &'static str, Backup(home, records): Backup) -> Result<()> {
        let held = self.office.essentials(name);
        self.lost.entry(name).or_default().extend(held);
        self.office.restore(name, home, &records[self.place])?;
        let replica = &self.office.people[name].laptop.replica;
        self.other.1.insert(name, Mailbox::restore(&records[self.place ^ 1], replica));
        for _ in 0..2 {
            self.turn_to_other_hub();
            _ = self.office.visit(name);
        }
        Ok(())
    }

    /// Whether someone is told that all is left, and has no cause to be wrong: a member who spoils
    /// his posts is believed until he is removed, and an unheard removal may exclude her work.
    fn is_assured(&self, author: &str) -> bool {
        let names = self.office.names();
        let removed_for = |by| {
            names.iter().filter(move |it| {
                let ledger = self.office.people[by].laptop.dossier().permissions().ledger;
                !ledger.revocations_of(key(it)).is_empty()
            })
        };
        let is_fooled = self.office.people["mal"].sabotage.is_some()
            && (author == "mal" || self.is_member(author, "mal"));
        let has_heard = |&by: &&'static str| removed_for(by).all(|it| !self.is_member(author, it));
        self.office.says_all_is_left(author)
            && self.is_member(author, author)
            && !is_fooled
            && names.iter().all(has_heard)
    }

    /// Has each member collect what `author` held, and returns how many had anything to collect.
    fn collect_without(&mut self, author: &str) -> Result<usize> {
        let (promised, mut collectors) = (self.office.essentials(author), 0);
        self.office.hub.lie = Some(Lie::Drops);
        for name in self.office.names() {
            let has_recovered =
                self.lost.get(name).is_none_or(|lost| self.office.holds(name, lost));
            if self.is_member(author, name) && has_recovered && !self.office.holds(name, &promised)
            {
                _ = self.office.visit(name);
                let steps = self.steps.join("\n");
                let laptop = &self.office.people[name].laptop;
                let lacking =
                    promised.iter().filter(|it| laptop.dossier().graph().locate(it).is_none());
                let (lacking, is_whole) = (lacking.count(), laptop.replica.is_complete());
                ensure!(
                    lacking == 0 && is_whole,
                    "{steps}\n{name} lacks {lacking} tips of what {author} left; whole copy: {is_whole}"
                );
                collectors += 1;
            }
        }
        Ok(collectors)
    }
}

/// Plays one story, and returns how many members had something to collect at its end.
pub fn play(random_seed: u64) -> Result<usize> {
    let mut weeks = Weeks::new(random_seed)?;
    let least_steps = weeks.random.random_range(5..120);
    for number in 0..least_steps + 200 {
        if let Some(visitor) = weeks.step()?
            && number >= least_steps
            && weeks.is_assured(visitor)
        {
            return weeks.collect_without(visitor);
        }
    }
    Ok(0)
}
