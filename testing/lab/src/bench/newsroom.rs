//! The standard dossier: two million keystrokes by three hundred authors.

use anyhow::{Result, ensure};
use tideline_core::{Founding, Key, KeyCard, Role, Signer};

use crate::world::{self, Bulk, World};

const LAPTOPS: [&str; 2] = ["here", "there"];
/// Trials remove the busiest authors one by one, and some must be left.
pub const FEWEST_AUTHORS: usize = 30;

/// The history that a benchmark starts from.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct History {
    /// Repeats an earlier run [default: a fresh one, which is printed]
    #[arg(long, default_value_t = rand::random::<u32>().into(), hide_default_value = true)]
    pub seed: u64,
    /// The edits in the history
    #[arg(long, default_value_t = 2_000_000)]
    pub history: usize,
    /// How many people made them
    #[arg(long, default_value_t = 300)]
    pub authors: usize,
    /// How many adjacent keystrokes an author makes at a time
    #[arg(long, default_value_t = Bulk::default().run)]
    pub run: usize,
    /// A file of real text for them to type [default: generated sentences]
    #[arg(long, value_name = "FILE", value_parser = read_prose)]
    pub prose: Option<&'static str>,
}

/// The ASCII of a file. It is needed until the program ends.
pub fn read_prose(path: &str) -> Result<&'static str> {
    let mut text = std::fs::read_to_string(path)?;
    text.retain(|char| char.is_ascii());
    ensure!(!text.is_empty(), "it holds no ASCII text");
    Ok(text.leak())
}

/// A way to write a great deal.
#[derive(Clone, Copy, Debug, serde::Serialize, clap::ValueEnum)]
#[serde(rename_all = "lowercase")]
pub enum Filling {
    /// 20 MB of text
    Pastes,
    /// A million keystrokes
    Keystrokes,
}

/// A dossier of which everyone holds everything.
#[derive(Clone)]
pub struct Newsroom {
    /// Every operation, and who holds what.
    pub world: World,
    /// The busiest first. The first of all is the founder.
    pub authors: Vec<Key>,
    /// Two more editors, who have written nothing. Theirs are the real peers.
    pub laptops: [Key; 2],
    /// Ordinary typing, with the run asked for.
    pub typing: Bulk,
    seed: u64,
}

impl History {
    /// The same in every dossier of this seed.
    pub fn laptops(&self) -> [Key; 2] {
        LAPTOPS.map(|name| world::key(world::secret(self.seed, name)))
    }

    /// The first dossier of this seed.
    pub fn newsroom(&self) -> Result<Newsroom> {
        self.nth_newsroom(0)
    }

    /// Another history, by the same people.
    pub fn nth_newsroom(&self, number: u64) -> Result<Newsroom> {
        ensure!(
            self.authors >= FEWEST_AUTHORS,
            "a benchmark needs at least {FEWEST_AUTHORS} authors"
        );
        eprintln!("making {} edits from seed {}", self.history, self.seed);
        let secret = |name: &str| world::secret(self.seed, name);
        let founder = secret("author 0");
        let salt = secret(&format!("dossier {number}"));
        let world = World::create(Founding::sole(world::key(founder), salt), founder)?;
        let mut newsroom = self.staff(number, world);
        for &editor in newsroom.authors[1..].iter().chain(&newsroom.laptops) {
            newsroom.world.grant(newsroom.authors[0], editor, Role::Editor)?;
        }
        newsroom.share();
        newsroom.write(&newsroom.authors.clone(), Bulk { ops: self.history, ..newsroom.typing })?;
        newsroom.share();
        Ok(newsroom)
    }

    /// Enrols this history's people in a world, which may hold their work already.
    pub fn staff(&self, number: u64, mut world: World) -> Newsroom {
        let secret = |name: &str| world::secret(self.seed, name);
        let names = (0..self.authors).map(|rank| format!("author {rank}"));
        let authors = Vec::from_iter(names.map(|name| world.enrol(secret(&name))));
        let laptops = LAPTOPS.map(|name| world.enrol(secret(name)));
        let seed = self.seed.wrapping_add(number << 48);
        let typing = Bulk { run: self.run, source: self.prose, seed, ..Bulk::default() };
        Newsroom { world, authors, laptops, typing, seed }
    }
}

impl Newsroom {
    /// The one admin.
    pub fn founder(&self) -> Key {
        self.authors[0]
    }

    /// Enrols someone new.
    pub fn recruit(&mut self, name: &str) -> Key {
        self.world.enrol(world::secret(self.seed, name))
    }

    /// Gives each author and laptop a card, with two more keys that are let in and never used.
    pub fn grant_spare_keys(&mut self, seed: u64) -> Result<()> {
        let founder = self.founder();
        let authors = (0..self.authors.len()).map(|rank| format!("author {rank}"));
        for name in authors.chain(LAPTOPS.map(String::from)) {
            let [first, second, third] = ["", ", device 2", ", device 3"]
                .map(|it| Signer::from_seed(world::secret(seed, &format!("{name}{it}"))));
            let card = KeyCard::sign(&[&first, &second, &third], [0; 64]);
            self.world.edit(founder, None, &self.world.dossier().now().set_card(card))?;
            for spare in [second, third] {
                self.world.grant(founder, spare.key(), Role::Editor)?;
            }
        }
        self.share();
        Ok(())
    }

    /// Gives the authors and the laptops everything.
    pub fn share(&mut self) {
        let everything = self.world.graph().whole();
        self.world.deliver(&everything, &self.authors);
        self.world.deliver(&everything, &self.laptops);
    }

    /// Makes what is written from now on differ from what a clone of this newsroom would write.
    pub fn reseed(&mut self, seed: u64) {
        self.seed = seed;
    }

    /// Has one person write a million keystrokes, or 20 MB.
    pub fn write_heavily(&mut self, author: Key, with: Filling) -> Result<()> {
        let bulk = match with {
            Filling::Pastes => {
                Bulk { ops: 200, run: 1, paste_share: 1.0, paste_chars: 100_000, ..self.typing }
            }
            Filling::Keystrokes => Bulk { ops: 1_000_000, ..self.typing },
        };
        self.write(&[author], bulk)
    }

    /// A bulk, with a seed of its own.
    pub fn write(&mut self, authors: &[Key], bulk: Bulk) -> Result<()> {
        self.seed = self.seed.wrapping_add(1 << 32);
        self.world.bulk(authors, &Bulk { seed: self.seed, ..bulk })
    }
}
