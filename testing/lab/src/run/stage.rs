//! All that a script has made so far, apart from real processes. A baseline is a copy of it.

use std::{collections::BTreeMap, ops::Range, rc::Rc};

use anyhow::{Context, Result};
use tempfile::TempDir;
use tideline_core::{
    Char, Key, Op, OpId, Role, View,
    graph::{Cut, Name},
};
use tideline_netem::Link;
use tideline_store::Seed;

use super::{judging::honesty::Honesty, peers::scatter::Scatter};
use crate::{
    script::Names,
    world::{self, World},
};

#[derive(Clone, Default)]
pub struct Stage {
    pub seed: u64,
    pub people: BTreeMap<String, Person>,
    /// Copied only once they change, so that a rewind costs nothing for untouched dossiers.
    pub cases: BTreeMap<String, Rc<Case>>,
    pub sides: Vec<Names>,
}

#[derive(Clone)]
pub struct Person {
    pub secret: Seed,
    pub key: Key,
    pub link: Link,
    /// The dossier of their latest `open`.
    pub looking_at: Option<String>,
    pub backup: Option<Rc<TempDir>>,
}

/// One dossier.
#[derive(Clone)]
pub struct Case {
    pub world: World,
    pub marks: BTreeMap<String, Range<Char>>,
    pub pins: BTreeMap<String, Cut>,
    pub honesty: Honesty,
    /// What has been scattered to people, and has yet to reach their process.
    pub scattered: BTreeMap<Key, Scatter>,
}

impl Stage {
    pub fn add_person(&mut self, name: String) {
        let secret = world::secret(self.seed, &name);
        let (key, link) = (world::key(secret), Link::OFFICE);
        self.people.insert(name, Person { secret, key, link, looking_at: None, backup: None });
    }

    pub fn person_mut(&mut self, name: &str) -> Result<&mut Person> {
        self.people.get_mut(name).with_context(|| format!("there is no peer `{name}`"))
    }

    pub fn key(&self, name: &str) -> Key {
        self.people[name].key
    }

    pub fn keys(&self, names: &[String]) -> Vec<Key> {
        names.iter().map(|name| self.key(name)).collect()
    }

    pub fn case(&self, dossier: &str) -> &Case {
        &self.cases[dossier]
    }

    /// A dossier to change, in which the world can sign for each of `actors`.
    pub fn case_for(&mut self, dossier: &str, actors: &[String]) -> Result<&mut Case> {
        let case = self.cases.get_mut(dossier).map(Rc::make_mut);
        let case = case.with_context(|| format!("there is no dossier `{dossier}`"))?;
        for name in actors {
            case.world.enrol(self.people[name].secret);
        }
        Ok(case)
    }

    /// The dossiers of which someone holds anything.
    pub fn dossiers_of(&self, name: &str) -> Vec<String> {
        let held = self.cases.iter().filter(|(_, case)| case.is_held_by(self.key(name)));
        held.map(|(dossier, _)| dossier.clone()).collect()
    }

    /// The dossier that someone's peer has loaded: the one that they opened, or their only one.
    pub fn on_screen(&self, name: &str) -> Option<String> {
        let mut held = self.dossiers_of(name);
        let opened = self.people[name].looking_at.clone().filter(|it| held.contains(it));
        opened.or_else(|| held.pop().filter(|_| held.is_empty()))
    }
}

impl Case {
    pub fn new(world: World) -> Self {
        Self {
            world,
            marks: BTreeMap::new(),
            pins: BTreeMap::new(),
            honesty: Honesty::default(),
            scattered: BTreeMap::new(),
        }
    }

    pub fn id(&self) -> OpId {
        self.world.dossier().id()
    }

    pub fn is_held_by(&self, who: Key) -> bool {
        self.world.view(who).contains(self.world.graph(), Op(0))
    }

    /// Whether someone was ever given a seat, or was a founder.
    pub fn has_seated(&self, who: Key) -> bool {
        !self.world.graph().ledger().seats_of(who).is_empty()
    }

    /// Whether someone may edit, or has yet to hear otherwise.
    pub fn belongs(&self, who: Key) -> bool {
        let may_edit = |view: View| view.require(who, Role::Editor).is_ok();
        may_edit(self.world.dossier().now())
            || self.is_held_by(who) && may_edit(self.world.seen(self.world.view(who)))
    }

    /// Whether `host` holds the dossier and has heard that `guest` was given a seat in it.
    pub fn can_invite(&self, host: Key, guest: Key) -> bool {
        let graph = self.world.graph();
        let mut seats = graph.ledger().seats_of(guest).iter();
        seats.any(|seat| self.world.view(host).contains(graph, graph.op_of(seat.grant)))
    }

    /// The names of a cut's tips, which mean the same to every replica.
    pub fn names(&self, cut: &Cut) -> Vec<Name> {
        let graph = self.world.graph();
        cut.tips(graph).into_iter().map(|tip| graph.name(tip)).collect()
    }

    /// The cut of those of `names` that the world knows, and whether that is all of them.
    pub fn locate(&self, names: &[Name]) -> (Cut, bool) {
        let graph = self.world.graph();
        let known = Vec::from_iter(names.iter().filter_map(|name| graph.locate(name)));
        let is_all = known.len() == names.len();
        (graph.cut_of(known), is_all)
    }
}
