//! Background typing.

use std::{
    collections::BTreeMap,
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use anyhow::Result;
use rand::{Rng, SeedableRng, distr::weighted::WeightedIndex};
use rand_chacha::ChaCha8Rng;
use tideline_core::{Char, Key};
use tideline_harness::remote::Landmark;

use super::typists::{Typist, Typists};
use crate::{
    run::{
        Run,
        lease::{Lease, Tenure},
        stage::Case,
    },
    script::Traffic,
    world::{self, Prose, zipf},
};

const AUTHOR_SKEW: f64 = 1.1;
const MINUTE_S: f64 = 60.0;
const BURST_S: f64 = 5.0;
/// How many characters are tried for a place to start typing.
const PLACES_TRIED: usize = 32;

/// Those who type in one dossier.
struct Room {
    typists: Vec<Arc<Typist>>,
    draw: WeightedIndex<f64>,
}

struct Generator {
    per_s: f64,
    burst: f64,
    rooms: Vec<Room>,
    draw: WeightedIndex<f64>,
    random: ChaCha8Rng,
}

impl Run<'_> {
    pub fn start_traffic(&mut self, step: &Traffic) -> Result<()> {
        self.era.traffic = None;
        let mut random = ChaCha8Rng::seed_from_u64(self.seed_or_default(step.seed));
        let mut rooms = Vec::new();
        for dossier in step.dossiers.iter() {
            let case = self.stage.case(dossier);
            let authors = step.authors.iter().map(|name| (name, self.stage.key(name)));
            let typists =
                Vec::from_iter(authors.filter(|&(_, key)| case.belongs(key)).map(|(name, key)| {
                    Arc::new(Typist::new(
                        name,
                        dossier,
                        case.id(),
                        case.place_to_type(key, &mut random),
                    ))
                }));
            if !typists.is_empty() {
                rooms.push(Room { draw: zipf(typists.len(), AUTHOR_SKEW)?, typists });
            }
        }
        if step.per_min > 0.0 && !rooms.is_empty() {
            let draw = zipf(rooms.len(), step.dossier_skew.unwrap_or(1.0))?;
            let (per_s, burst) = (step.per_min / MINUTE_S, step.burst.unwrap_or(1.0));
            let generator = Generator { per_s, burst, rooms, draw, random };
            let (lease, typists) = (Lease::default(), self.era.typists.clone());
            lease.spawn(move |tenure| generator.run(tenure, &typists));
            self.era.traffic = Some((step.clone(), lease));
        }
        Ok(())
    }

    /// Signs in the world what those of `names` who have no process have typed meanwhile.
    pub fn catch_up_with_traffic(&mut self, dossier: &str, names: &[String]) -> Result<()> {
        let owed = self.era.typists.take_unsigned(dossier, names);
        let mut by_count = BTreeMap::<usize, Vec<String>>::new();
        for (name, count) in
            owed.into_iter().filter(|(name, _)| !self.era.machines.contains_key(name))
        {
            if self.stage.case(dossier).is_held_by(self.stage.key(&name)) {
                // Finding the text of a view is the costly part, so like typists share one bulk.
                by_count.entry(count.next_power_of_two()).or_default().extend(vec![name; count]);
            }
        }
        for mut keystrokes in by_count.into_values() {
            let ops = keystrokes.len();
            keystrokes.dedup();
            let authors = self.stage.keys(&keystrokes);
            let seed = self.seed_or_default(None);
            let usual = world::Bulk::default();
            let bulk = world::Bulk {
                ops,
                seed,
                author_skew: 0.0,
                run: 1,
                deletes: 0.0,
                merge_every: 0,
                ..usual
            };
            self.desk(dossier, &keystrokes)?.world.bulk(&authors, &bulk)?;
        }
        Ok(())
    }
}

impl Case {
    /// A character that `who` holds and that is in no token, so that typing after it splits none.
    fn place_to_type(&self, who: Key, random: &mut impl Rng) -> Option<Landmark> {
        let (graph, root) = (self.world.graph(), self.world.root());
        let suits = |&char: &Char| {
            self.world.view(who).contains(graph, graph.origin(char).0)
                && char != root
                && !self.marks.values().any(|token| token.contains(&char))
        };
        let mut tried = (0..PLACES_TRIED).map(|_| random.random_range(0..graph.char_count()));
        tried.find(suits).map(|char| self.landmark(char))
    }
}

impl Generator {
    /// Keystrokes come at random, each on its own thread, so that a slow peer delays no other's.
    fn run(mut self, tenure: &Tenure, typists: &Typists) {
        let began = Instant::now();
        let mut due_s = 0.0;
        let mut prose = Prose::new(self.random.random());
        let fastest = self.burst.max(1.0);
        loop {
            due_s -= (1.0 - self.random.random::<f64>()).ln() / (self.per_s * fastest);
            let due = Duration::try_from_secs_f64(due_s).unwrap_or(Duration::MAX);
            if !tenure.outlasts(due.saturating_sub(began.elapsed())) {
                return;
            }
            let pace = if due_s % MINUTE_S < BURST_S { self.burst } else { 1.0 };
            if self.random.random_bool(pace / fastest) {
                let room = &self.rooms[self.random.sample(&self.draw)];
                let typist = room.typists[self.random.sample(&room.draw)].clone();
                let keystroke = typists.press(typist, prose.take(1), self.random.random());
                thread::spawn(keystroke);
            }
        }
    }
}
