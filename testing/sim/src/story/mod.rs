//! A fleet's random day, replayable from a seed.
//!
//! Six honest people type and administer while their links, processes and disks fail, and three
//! hostile keys attack them. Then the faults stop. On half of the days two people are left alone for
//! ten seconds; then everyone is connected for ten, and each promise is checked.

mod cut_off;
mod faults;
mod losses;
mod promises;
mod sieges;
mod trustees;
mod withholding;

use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet},
    rc::Rc,
};

use anyhow::{Context, Result};
pub(crate) use promises::tells_outsiders_nothing_new;
use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use tideline_core::{Deed, Dossier, Founding, Key, Op, OpId, Role, Signer, graph::Cut};
use tideline_core_tests::{office::prose, salting_signer_named};
use tideline_sync::{Access, Millis, Opening};

use crate::{
    Link,
    fleet::Fleet,
    laptop::{Home, Laptop},
};

/// Three founders, two editors, and someone who has yet to be invited.
const HONEST: [&str; 6] = ["ann", "bob", "cy", "dee", "eve", "fay"];
/// A member, someone who is finally removed before the day begins, and a stranger.
const HOSTILE: [&str; 3] = ["mal", "outcast", "zed"];
/// How long honest members have to converge.
const PROMISED: Millis = 10_000;
/// How often a host dials the peers to which it has no stream.
const REDIAL: Millis = 500;

/// What kind of day it is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Day {
    /// People type and administer.
    Ordinary,
    /// The trustees also propose charters, vote, and vote one another out.
    OfCharters,
    /// As an ordinary one, but a home that is restored from a backup notices that it is a copy.
    OfNoticedRestores,
    /// As an ordinary one, but a disk that loses a block keeps its proofs of removals, without their spares.
    OfKeptProofs,
    /// The same, but it keeps the spares too, from which a removal is applied again.
    OfKeptSpares,
}

/// What a story came to.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Outcome {
    /// How many operations there were in the end.
    pub operations: usize,
    /// How many of them were excluded.
    pub excluded: usize,
    /// How many charters were on the line, the create included.
    pub charters: usize,
    /// How many honest people were members.
    pub members: usize,
    /// How many of them stayed cut off, because lost notices had left the next step to someone hostile.
    pub without_admin: usize,
    /// How long after the last fault one of them last gained something essential.
    pub settled: Millis,
    /// What happened, a line for each step.
    pub steps: Vec<String>,
}

/// Lives through the day that `seed` stands for. An error names the broken promise, after the steps
/// that led to it.
pub fn run(seed: u64) -> Result<Outcome> {
    run_day(seed, Day::Ordinary)
}

/// As [`run`], for a day of either kind.
pub fn run_day(seed: u64, day: Day) -> Result<Outcome> {
    let mut story = Story::begin(seed)?;
    story
        .live(day)
        .with_context(|| format!("seed {seed}:\n{}\n{}", story.steps.join("\n"), story.describe()))
}

struct Story {
    fleet: Fleet,
    dice: ChaCha8Rng,
    signers: BTreeMap<&'static str, Signer>,
    steps: Vec<String>,
    backups: BTreeMap<&'static str, Home>,
    /// The dossier as the day began, and the version from before the outcast's removal.
    dawn: (Dossier, Cut),
    /// What honest people were told had been saved, unless its last copy was destroyed.
    acknowledged: BTreeSet<OpId>,
    /// Everything that honest people have signed, lost or not.
    signed: BTreeSet<OpId>,
    /// Those who, with part of a copy, ever took the outcast for a member.
    welcomed_outcast: Rc<RefCell<BTreeSet<Key>>>,
    /// Whose it was, for each write that may have been stored without its replica's knowing.
    doubtful_writes: Vec<&'static str>,
    /// What each person's disk has ever lost with a block.
    losses: BTreeMap<&'static str, Vec<losses::Loss>>,
}

impl Story {
    fn begin(seed: u64) -> Result<Self> {
        let mut dice = ChaCha8Rng::seed_from_u64(seed);
        let signers = BTreeMap::from_iter(
            HONEST.into_iter().chain(HOSTILE).map(|name| (name, salting_signer_named(name))),
        );
        let key = |name| signers[name].key();
        let admins = Vec::from(["ann", "bob", "cy"].map(key));
        let (trustees, quorum) =
            if dice.random() { (admins.clone(), 2) } else { (vec![key("ann")], 1) };
        let founding = Founding { salt: dice.random(), admins, trustees, quorum };

        let mut ann = Laptop::found(founding, signers["ann"].clone())?;
        let roles = [
            Role::Editor,
            Role::Editor,
            Role::ALL[dice.random_range(0..3)],
            Role::ALL[dice.random_range(1..3)],
        ];
        for (name, role) in ["dee", "eve", "mal", "outcast"].into_iter().zip(roles) {
            ann.act(0, |view, by| view.plan_grant(by, key(name), role))?;
        }
        let before_removal = ann.dossier().graph().whole();
        ann.act(0, |view, by| view.plan_removal(by, key("outcast"), None))?;
        let removal = Op(ann.dossier().graph().end().0 - 1);
        ann.sign(0, |author| author.deed(&Deed::Endorse(removal)))?;
        let mut bob = Laptop::start(signers["bob"].clone(), ann.dossier().id(), ann.home(), 0);
        bob.sign(0, |author| author.deed(&Deed::Endorse(removal)))?;

        let (home, dawn) = (bob.home(), (bob.dossier().clone(), before_removal));
        let mut fleet = Fleet::new(bob);
        let welcomed_outcast = Rc::new(RefCell::new(BTreeSet::new()));
        let (welcomers, outcast) = (welcomed_outcast.clone(), key("outcast"));
        fleet.tap = Box::new(move |replica, to, message| {
            if replica.dossier().roster().role(outcast).is_some() {
                welcomers.borrow_mut().insert(replica.owner());
            }
            tells_outsiders_nothing_new(replica, to, message)
        });
        let backups = BTreeMap::from_iter(
            HONEST.map(|name| (name, if name == "fay" { Home::default() } else { home.clone() })),
        );
        for (name, home) in &backups {
            fleet.start(signers[name].clone(), home.clone());
        }
        Ok(Self {
            fleet,
            dice,
            signers,
            steps: Vec::new(),
            backups,
            dawn,
            acknowledged: BTreeSet::new(),
            signed: BTreeSet::new(),
            doubtful_writes: Vec::new(),
            welcomed_outcast,
            losses: BTreeMap::new(),
        })
    }

    fn live(&mut self, day: Day) -> Result<Outcome> {
        // Some days are all typing and some all trouble.
        let weights: [u32; 6] =
            [24, 10, 18, 8, 10, 5].map(|most| self.dice.random_range(most / 4..=most));
        for _ in 0..self.dice.random_range(10..80) {
            let (who, kinds) = (self.anyone(), [0, 1, 2, 3, 4, 5]);
            let told = match kinds.choose_weighted(&mut self.dice, |&kind| weights[kind])? {
                0 | 1 if day == Day::OfCharters && self.dice.random() => self.govern()?,
                0 => self.write(who)?,
                1 => self.administer(who)?,
                2 => self.dial(who)?,
                3 => self.cut(who),
                4 => self.break_down(who, day)?,
                _ => self.attack()?,
            };
            self.steps.push(format!("{:6} {told}", self.fleet.now));
            let longest = [0, 0, 50, 50, 300, 300, 2000][self.dice.random_range(0..7)];
            self.fleet.run(self.dice.random_range(0..=longest))?;
        }
        let witness = self.anyone();
        promises::check_against_model(self.laptop(witness)?.dossier())?;
        self.end_faults()?;
        if self.steps.len().is_multiple_of(2) {
            self.leave_a_pair_alone()?;
        }
        let settled = self.heal(&HONEST)?;
        self.check_promises(&settled)
    }

    fn anyone(&mut self) -> &'static str {
        HONEST[self.dice.random_range(0..HONEST.len())]
    }

    fn key(&self, name: &str) -> Key {
        self.signers[name].key()
    }

    fn laptop(&mut self, name: &str) -> Result<&mut Laptop> {
        self.fleet.laptop(self.signers[name].key())
    }

    /// Has someone sign something on a wrong clock, and notes whatever they are told is saved.
    fn save(
        &mut self,
        who: &str,
        sign: impl FnOnce(&mut Laptop, Millis) -> Result<()>,
    ) -> Result<&'static str> {
        let now = self.fleet.now;
        let laptop = self.fleet.laptop(self.signers[who].key())?;
        laptop.clock_skew_s = self.dice.random();
        let before = laptop.dossier().graph().ids().len();
        let is_saved = sign(laptop, now).is_ok();
        let added = Vec::from_iter(laptop.dossier().graph().ids().skip(before));
        anyhow::ensure!(is_saved || added.is_empty(), "{who} is shown what was not saved");
        let are_new = added.iter().all(|&id| self.signed.insert(id));
        anyhow::ensure!(are_new, "{who} has signed a forgotten operation again");
        self.acknowledged.extend(added);
        Ok(if is_saved { "" } else { ", in vain" })
    }

    fn write(&mut self, who: &str) -> Result<String> {
        let at = self.dice.random_range(0..30);
        let delete = self.dice.random_range(0..8_u32).saturating_sub(4);
        let strokes = self.dice.random_range(1..4);
        let length = [1, 1, 1, 9][self.dice.random_range(0..4)];
        let mut fate = "";
        for stroke in 0..strokes {
            let text = prose(&mut self.dice, length);
            fate = self.save(who, |laptop, now| laptop.splice(at + stroke, delete, &text, now))?;
        }
        Ok(format!("{who} types{fate}"))
    }

    fn administer(&mut self, who: &str) -> Result<String> {
        let name = if self.dice.random_ratio(1, 6) { "mal" } else { self.anyone() };
        let other = self.key(name);
        let role = Role::ALL[self.dice.random_range(0..3)];
        let verb = ["grants", "grants", "removes", "removes", "confirms", "contests"]
            [self.dice.random_range(0..6)];
        let fate = self.save(who, |laptop, now| {
            laptop.act(now, |view, by| match verb {
                "grants" => view.plan_grant(by, other, role),
                "removes" => view.plan_removal(by, other, None),
                "confirms" => view.plan_confirmation(by, other),
                _ => view.plan_contest(by),
            })
        })?;
        Ok(format!("{who} {verb} {name} ({role}){fate}"))
    }

    fn link(&mut self) -> Link {
        let link =
            [Link::OFFICE, Link::OFFICE, Link::HOTEL, Link::FIELD][self.dice.random_range(0..4)];
        Link { delay: self.dice.random_range(1..=link.delay), ..link }
    }

    fn dial(&mut self, who: &str) -> Result<String> {
        let opening = if self.dice.random() { Opening::Chosen } else { Opening::Requested };
        let mut partners =
            BTreeSet::from_iter((0..self.dice.random_range(1..4)).map(|_| self.anyone()));
        partners.remove(who);
        for partner in &partners {
            let link = self.link();
            self.fleet.connect(self.key(who), self.key(partner), opening, link)?;
        }
        Ok(format!("{who} dials {partners:?}, {opening:?}"))
    }

    fn leave_a_pair_alone(&mut self) -> Result<()> {
        let pair = [self.anyone(), self.anyone()];
        self.steps.push(format!("{:6} {pair:?} are left alone", self.fleet.now));
        for name in HONEST.into_iter().filter(|name| !pair.contains(name)).chain(HOSTILE) {
            self.fleet.call_off(self.key(name));
        }
        self.heal(&pair)?;
        self.check_pair(pair)
    }

    /// A restored home takes no lone member's word unless its user vouches for them, as in `sync --with`.
    fn name_only_colleague(&mut self, who: &str, people: &[&str]) -> Result<()> {
        let replica = &self.laptop_of(who).replica;
        let is_colleague =
            |name: &&str| *name != who && replica.access(self.key(name)) == Access::Member;
        let [colleague] = Vec::from_iter(people.iter().copied().filter(is_colleague))[..] else {
            return Ok(());
        };
        let (key, now) = (self.key(colleague), self.fleet.now);
        if !replica.must_listen() {
            return Ok(());
        }
        let is_absent =
            |it: Key| it != key && it != replica.owner() && replica.access(it) == Access::Member;
        // With no third member to wait for, it needs no help either.
        if replica.named().any(is_absent) {
            let replica = &mut self.laptop(who)?.replica;
            replica.rely_on(key);
            replica.resync(key, now);
            self.steps.push(format!("{now:6} {who} chooses to sync with {colleague}"));
        }
        Ok(())
    }

    /// Connects people for the promised time, and once more if [withheld work](withholding) is all that
    /// then keeps them apart. Returns when each last gained something essential.
    fn heal(&mut self, people: &[&str]) -> Result<BTreeMap<Key, Millis>> {
        let settled = self.connect_all(people)?;
        if self.release_withheld_work(people)? { self.connect_all(people) } else { Ok(settled) }
    }

    /// Keeps the streams that there are, however stuck.
    fn connect_all(&mut self, people: &[&str]) -> Result<BTreeMap<Key, Millis>> {
        let digest = |laptop: &Laptop| laptop.dossier().now().essentials_digest();
        let mut gains = BTreeMap::from_iter(
            self.fleet.laptops().iter().map(|(&who, laptop)| (who, (0, digest(laptop)))),
        );
        for elapsed in (REDIAL..=PROMISED).step_by(REDIAL as usize) {
            for _ in 0..people.len() * people.len() {
                let [from, to] = [(); 2]
                    .map(|()| self.signers[people[self.dice.random_range(0..people.len())]].key());
                if from != to && !self.fleet.is_connected(from, to) {
                    self.fleet.connect(from, to, Opening::Chosen, Link::HOTEL)?;
                }
            }
            if elapsed == PROMISED / 2 {
                people.iter().try_for_each(|who| self.name_only_colleague(who, people))?;
            }
            self.fleet.run(REDIAL)?;
            for ((at, last), laptop) in gains.values_mut().zip(self.fleet.laptops().values()) {
                if std::mem::replace(last, digest(laptop)) != *last {
                    *at = elapsed;
                }
            }
        }
        Ok(gains.into_iter().map(|(who, (at, _))| (who, at)).collect())
    }

    fn describe(&self) -> String {
        let line = |name: &str| {
            let replica = &self.fleet.laptops().get(&self.key(name))?.replica;
            let (key, dossier) = (self.key(name), replica.dossier());
            let roles = Vec::from_iter(HONEST.map(|name| dossier.roster().role(self.key(name))));
            let serves = |name: &&str| replica.access(self.key(name)) == Access::Member;
            let served = Vec::from_iter(HONEST.into_iter().filter(serves));
            Some(format!(
                "{name} ({key:?}) holds {} and {} more, has essentials {:?}, believes {roles:?}, and serves {served:?}",
                dossier.graph().ids().len(),
                replica.held(),
                dossier.now().essentials_digest(),
            ))
        };
        Vec::from_iter(HONEST.into_iter().filter_map(line)).join("\n")
    }
}
