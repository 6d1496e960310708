//! Permission operations in the shapes that cost the ledger and the sweeps most.
//!
//! Each shape is signed by an admin and their puppets, once after a final removal and once with no
//! removal. No signature is made or checked, so the figures are those of the rule alone.

use std::time::Duration;

use anyhow::{Result, ensure};
use clap::ValueEnum;
use serde::Serialize;
use tideline_core::{
    Action, Charter, Founding, Key, OpId, Permission, Role, limits,
    rule::{Ledger, Roster},
};

use super::report;
use crate::{
    bench::measure::{megabytes, memory, milliseconds, timed},
    world,
};

/// How many of the last operations are also decided one at a time.
const ARRIVALS: usize = 100;

/// How large the shapes are.
#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// About how many operations each has
    #[arg(long, default_value_t = 10_000, value_parser = clap::value_parser!(u32).range(400..))]
    size: u32,
    /// Just this one [default: all]
    #[arg(long)]
    shape: Option<Shape>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, ValueEnum)]
#[serde(rename_all = "kebab-case")]
enum Shape {
    /// Half are concurrent. The rest follow all those, and each links a hundred of its ancestors.
    WideThenDeep,
    /// Half form chains that arrive interleaved. The rest join two chains each, sharing no past.
    CrossedChains,
    /// Each puppet appoints the next.
    ChainOfPuppets,
    /// One puppet is appointed, signs something and is removed, again and again.
    Reappointments,
    /// One puppet has many seats and signs much. Many revocations keep it all, and one keeps nothing.
    SeatsByOperations,
    /// Each charter follows the last, and has a vote.
    ChainOfCharters,
    /// Every charter follows the create, and has a vote.
    RivalCharters,
}

pub fn run(arguments: &Arguments) -> Result<()> {
    let (mut worst_ms, mut kept) = (0.0_f64, Vec::new());
    let shapes =
        Shape::value_variants().iter().filter(|&&it| arguments.shape.is_none_or(|only| only == it));
    for &shape in shapes {
        for is_removed in [true, false] {
            let permissions = Forger::forge(shape, arguments.size as usize, is_removed)?;
            let [mut placing, mut deciding, mut arriving] = [Duration::ZERO; 3];
            let resident = memory(std::process::id())?.resident_bytes;
            let mut ledger = Ledger::new(permissions[0].dossier_id());
            let (bulk, last) = permissions.split_at(permissions.len() - ARRIVALS);
            for permission in bulk {
                timed(&mut placing, || ledger.insert(permission.clone()))?;
            }
            let mut roster = timed(&mut deciding, || Roster::decide(&ledger));
            for permission in last {
                ledger.insert(permission.clone())?;
                timed(&mut arriving, || roster.catch_up(&ledger));
            }
            let grown = memory(std::process::id())?.resident_bytes.saturating_sub(resident);
            ensure!(roster == Roster::decide(&ledger), "catching up gave another roster");
            let mut encoding = Vec::new();
            permissions.iter().for_each(|permission| permission.encode(&mut encoding));
            report! {
                "shape": shape,
                "removed": is_removed,
                "operations": ledger.len(),
                "sent_mb": megabytes(encoding.len() as u64),
                "memory_mb": megabytes(grown),
                "placing_ms": milliseconds(placing),
                "deciding_ms": milliseconds(deciding),
                "arrival_ms": milliseconds(arriving / ARRIVALS as u32),
            }?;
            worst_ms = worst_ms.max(milliseconds(placing + deciding));
            // Memory that was freed would be used again, and hide the next shape's.
            kept.push((ledger, permissions, encoding));
        }
    }
    report! {"bench": "ledger", "size": arguments.size, "worst_ms": worst_ms}
}

/// Makes the permission operations of one dossier.
struct Forger {
    permissions: Vec<Permission>,
    create: OpId,
    /// The junior of the two founders, and one of the two trustees.
    attacker: Key,
}

impl Forger {
    fn forge(shape: Shape, size: usize, is_removed: bool) -> Result<Vec<Permission>> {
        let [founder, attacker] = [0, 1].map(person);
        let admins = vec![founder, attacker];
        let create =
            Founding { salt: [0; 32], trustees: admins.clone(), admins, quorum: 2 }.create()?;
        let mut forger = Self { create: create.dossier_id(), permissions: vec![create], attacker };
        if is_removed {
            forger.sign(founder, None, &[forger.create], revocation(attacker, None));
        }
        match shape {
            Shape::WideThenDeep => forger.wide_then_deep(size / 2),
            Shape::CrossedChains => forger.crossed_chains(size / 2),
            Shape::ChainOfPuppets => forger.chain_of_puppets(size),
            Shape::Reappointments => forger.reappointments(size / 3),
            Shape::SeatsByOperations => forger.seats_by_operations(size / 3),
            Shape::ChainOfCharters => forger.charters(size / 2, true),
            Shape::RivalCharters => forger.charters(size / 2, false),
        }
        Ok(forger.permissions)
    }

    fn wide_then_deep(&mut self, count: usize) {
        let wide =
            Vec::from_iter((0..count).map(|_| self.filler(self.attacker, None, &[self.create])));
        let mut deep = Vec::new();
        for some in wide.chunks(limits::LINKS) {
            deep.push(self.filler(self.attacker, deep.last().copied(), some));
        }
        for _ in 0..count {
            let ancestors = &deep[..deep.len().min(100)];
            deep.push(self.filler(self.attacker, deep.last().copied(), ancestors));
        }
    }

    fn crossed_chains(&mut self, count: usize) {
        let width = count.isqrt();
        let mut tips = vec![None; width];
        for chain in (0..width).cycle().take(count) {
            tips[chain] = Some(self.filler(self.attacker, tips[chain], &[self.create]));
        }
        for (&one, &other) in tips.iter().flat_map(|one| tips.iter().map(move |other| (one, other)))
        {
            self.filler(self.attacker, one, other.as_slice());
        }
    }

    fn chain_of_puppets(&mut self, count: usize) {
        let (mut admin, mut last) = (self.attacker, self.create);
        for puppet in (2..).map(person).take(count) {
            last = self.sign(admin, None, &[last], appointment(puppet));
            admin = puppet;
        }
    }

    fn reappointments(&mut self, count: usize) {
        let (puppet, mut last, mut work) = (person(2), self.create, None);
        for _ in 0..count {
            last = self.sign(self.attacker, None, &[last], appointment(puppet));
            work = Some(self.filler(puppet, work, &[last]));
            last = self.sign(self.attacker, None, &[last], revocation(puppet, work));
        }
    }

    fn seats_by_operations(&mut self, count: usize) {
        let (puppet, mut last, mut work) = (person(2), self.create, None);
        for _ in 0..count {
            last = self.sign(self.attacker, None, &[last], appointment(puppet));
        }
        for _ in 0..count {
            work = Some(self.filler(puppet, work, &[last]));
        }
        for keep in std::iter::once(None).chain(std::iter::repeat_n(work, count)) {
            last = self.sign(self.attacker, None, &[last], revocation(puppet, keep));
        }
    }

    fn charters(&mut self, count: usize, is_chain: bool) {
        let (mut follows, mut last) = (self.create, self.create);
        for _ in 0..count {
            let charter = Charter {
                follows,
                trustees: vec![self.attacker],
                quorum: 1,
                upholds: Vec::new(),
                drops: Vec::new(),
            };
            let motion = self.sign(self.attacker, None, &[last], Action::Charter(charter));
            last = self.sign(self.attacker, Some(motion), &[], Action::Endorse { motion });
            if is_chain {
                follows = motion;
            }
        }
    }

    /// A revocation of nobody, which is unlike any other operation.
    fn filler(&mut self, author: Key, prev: Option<OpId>, basis: &[OpId]) -> OpId {
        let nobody = Key(world::secret(self.permissions.len() as u64, "nobody"));
        self.sign(author, prev, basis, revocation(nobody, None))
    }

    fn sign(&mut self, author: Key, prev: Option<OpId>, basis: &[OpId], action: Action) -> OpId {
        let mut permission =
            Permission { author, prev, basis: basis.to_vec(), after: None, salt: None, action };
        permission.basis.sort_unstable();
        let id = permission.id(self.create);
        self.permissions.push(permission);
        id
    }
}

fn person(number: u64) -> Key {
    world::key(world::secret(number, "person"))
}

fn appointment(who: Key) -> Action {
    Action::Grant { who, role: Role::Admin, waives: Vec::new() }
}

fn revocation(who: Key, keep: Option<OpId>) -> Action {
    Action::Revoke { who, keep: Vec::from_iter(keep), keep_edits: None }
}
