//! The declared workload: how many people and dossiers there are, and who is in which.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use clap::{Args, Command, FromArgMatches};
use rand::{Rng, seq::SliceRandom};
use serde::{Deserialize, Serialize};
use tideline_store::Seed;

use crate::world;

/// A person, and their one laptop, by number.
pub type Person = usize;

/// Beyond the full dossiers, collaborators fall off with this power of the rank.
const COLLABORATOR_SKEW: f64 = 0.7;
/// Operations fall off with this one.
const OPERATION_SKEW: f64 = 1.5;
const FEWEST_COLLABORATORS: usize = 6;
const FEWEST_OPERATIONS: usize = 200;
/// One person in this many is an adversary.
const PEOPLE_PER_ADVERSARY: usize = 100;
/// One person in this many is busy.
const PEOPLE_PER_BUSY: usize = 200;
/// A busy person is in this many dossiers.
const BUSY_DOSSIERS: usize = 22;
/// A dossier lists this many hubs, if there are that many.
const HUBS_A_DOSSIER: usize = 2;
/// The operations of the yardstick.
const YARDSTICK_OPERATIONS: usize = 20_000;

/// What every machine must be told alike. The defaults are the whole cooperative.
#[derive(Clone, Debug, PartialEq, clap::Args, Serialize, Deserialize)]
pub struct Workload {
    /// Decides everything that is drawn
    #[arg(long)]
    pub seed: u64,
    /// The people, each with one peer
    #[arg(long, default_value_t = 40_000)]
    pub people: usize,
    /// The dossiers, of Zipf sizes and traffic
    #[arg(long, default_value_t = 3000)]
    pub dossiers: usize,
    /// How many of them are of the full size
    #[arg(long, default_value_t = 20)]
    pub full: usize,
    /// The collaborators of a full dossier
    #[arg(long, default_value_t = 300)]
    pub collaborators: usize,
    /// Further members of a full dossier, who wrote its history with the others and stay away
    #[arg(long, default_value_t = 0)]
    #[serde(default)]
    pub absent: usize,
    /// The operations of a full dossier
    #[arg(long, default_value_t = 2_000_000)]
    pub operations: usize,
    /// The people of the yardstick: one more dossier, the same in every fleet, and their only one
    #[arg(long, default_value_t = 30)]
    pub yardstick: usize,
    /// The ordinary traffic, in edits a minute. The peak is ten times that
    #[arg(long, default_value_t = 8000)]
    pub rate: u32,
    /// The multiples of the peak to try at the end, in search of the limit
    #[arg(long, value_delimiter = ',')]
    pub ramp: Vec<u32>,
    /// A running hub, as `tideline hub` printed it. Each dossier lists two of those given
    #[arg(long = "hub")]
    pub hubs: Vec<String>,
    /// The seconds that the laptops have to start, before the morning. Crowded machines need more
    #[arg(long, default_value_t = 20, value_parser = clap::value_parser!(u32).range(1..=3600))]
    pub waking_s: u32,
    /// The seconds of the morning phase, in which laptops come and go. An hour of it shows slow leaks
    #[arg(long, default_value_t = 30, value_parser = clap::value_parser!(u32).range(1..=86_400))]
    pub morning_s: u32,
    /// Multiplies the length of every phase
    #[arg(long, default_value_t = 1.0)]
    pub pace: f64,
    /// How many of the machines hold only the members of the second busiest dossier. That sample shows what crowding costs the others
    #[arg(long, default_value_t = 0)]
    #[serde(default)]
    pub roomy: usize,
}

/// A dossier as it is when the morning begins.
#[derive(Clone, Debug)]
pub struct Shape {
    /// The busiest first. The first of all is the founder.
    pub members: Vec<Person>,
    /// The edits in its history.
    pub operations: usize,
    /// How many more members it has, who have no peer.
    pub absent: usize,
}

/// Who is in which dossier.
#[derive(Clone, Debug)]
pub struct Cast {
    /// The largest and busiest first, and the yardstick last.
    pub dossiers: Vec<Shape>,
    /// Each person's dossiers, in that order.
    pub dossiers_of: Vec<Vec<usize>>,
    /// Editors with valid keys and hostile programs.
    pub adversaries: BTreeSet<Person>,
}

impl Workload {
    /// The whole cooperative, scaled to so many people.
    pub fn in_proportion(seed: u64, people: usize) -> Result<Self> {
        let flags = Self::augment_args(Command::new("fleet"));
        let whole = Self::from_arg_matches(&flags.try_get_matches_from(["fleet", "--seed", "0"])?)?;
        let scaled = |count: usize| (count * people).div_ceil(whole.people);
        let (dossiers, full) = (scaled(whole.dossiers), scaled(whole.full));
        let collaborators = whole.collaborators.min(people / 2);
        Ok(Self { seed, people, dossiers, full, collaborators, ..whole })
    }

    /// The secret of a person's key.
    pub fn secret(&self, person: Person) -> Seed {
        world::secret(self.seed, &format!("person {person}"))
    }

    /// The hubs that a dossier lists.
    pub fn hubs_of(&self, dossier: usize) -> impl Iterator<Item = &String> {
        self.hubs.iter().cycle().skip(dossier).take(self.hubs.len().min(HUBS_A_DOSSIER))
    }

    /// Seats everyone in at least one dossier, if there are seats enough.
    pub fn cast(&self, random: &mut impl Rng) -> Result<Cast> {
        self.check()?;
        let mut people = Vec::from_iter(self.yardstick..self.people);
        people.shuffle(random);
        let adversaries = BTreeSet::from_iter(people.iter().step_by(PEOPLE_PER_ADVERSARY).copied());
        let mut seated = vec![BTreeSet::new(); self.dossiers];
        let seats_of = |rank| std::iter::repeat_n(rank, self.size(rank).0);
        let mut seats = Vec::from_iter((0..self.dossiers).flat_map(seats_of));
        seats.shuffle(random);
        for &busy in people.iter().skip(1).step_by(PEOPLE_PER_BUSY) {
            let mut taken = 0;
            seats.retain(|&rank| {
                let takes = taken < BUSY_DOSSIERS && seated[rank].insert(busy);
                taken += usize::from(takes);
                !takes
            });
        }
        for (index, &rank) in seats.iter().enumerate() {
            let mut candidate = people.get(index).copied();
            while !candidate.is_some_and(|person| seated[rank].insert(person)) {
                candidate = Some(random.random_range(self.yardstick..self.people));
            }
        }
        let mut dossiers = Vec::from_iter(seated.into_iter().enumerate().map(|(rank, members)| {
            let mut members = Vec::from_iter(members);
            members.shuffle(random);
            members.sort_by_key(|member| adversaries.contains(member));
            let absent = if rank < self.full { self.absent } else { 0 };
            Shape { members, operations: self.size(rank).1, absent }
        }));
        let operations = YARDSTICK_OPERATIONS.min(self.operations);
        dossiers.push(Shape { members: (0..self.yardstick).collect(), operations, absent: 0 });
        let mut dossiers_of = vec![Vec::new(); self.people];
        for (rank, shape) in dossiers.iter().enumerate() {
            shape.members.iter().for_each(|&member| dossiers_of[member].push(rank));
        }
        Ok(Cast { dossiers, dossiers_of, adversaries })
    }

    fn check(&self) -> Result<()> {
        ensure!((1..=self.dossiers).contains(&self.full), "--full must be from 1 to --dossiers");
        ensure!(self.yardstick > 0, "--yardstick must be at least 1");
        ensure!(self.pace > 0.0, "--pace must be above 0");
        ensure!(
            self.collaborators.max(FEWEST_COLLABORATORS) + self.yardstick <= self.people,
            "--people must be at least --collaborators and --yardstick together"
        );
        Ok(())
    }

    /// The collaborators and the operations of the dossier with this rank.
    fn size(&self, rank: usize) -> (usize, usize) {
        let share = (self.full as f64 / (rank + 1) as f64).min(1.0);
        let scale = |most: usize, skew| (most as f64 * share.powf(skew)) as usize;
        (
            scale(self.collaborators, COLLABORATOR_SKEW).max(FEWEST_COLLABORATORS),
            scale(self.operations, OPERATION_SKEW).max(FEWEST_OPERATIONS),
        )
    }
}
