//! Which work is honest, and so must reach every member before a check's clock stops.

use std::collections::BTreeSet;

use tideline_core::{Key, Log, graph::Cut};

use crate::world::World;

/// All work is honest, even if it is excluded, until its author attacks, backdates, or signs what
/// they know that they may not. Nobody is obliged to fetch such a person's junk.
#[derive(Clone, Default)]
pub struct Honesty {
    suspects: BTreeSet<Key>,
    attackers: BTreeSet<Key>,
    /// What the suspects had signed by the time that they turned.
    before_turning: Cut,
}

impl Honesty {
    /// From now on, their work is honest only where it counts.
    pub fn suspect(&mut self, world: &World, who: Key) {
        let graph = world.graph();
        if self.suspects.insert(who) {
            let logs = [Log::Edits, Log::Permissions].map(|log| graph.branches_of(who, log));
            for &branch in logs.into_iter().flatten() {
                self.before_turning.insert(graph, graph.branch(branch).tip());
            }
        }
    }

    /// From now on, none of their work is honest.
    pub fn condemn(&mut self, world: &World, who: Key) {
        self.suspect(world, who);
        self.attackers.insert(who);
    }

    pub fn trusts(&self, who: Key) -> bool {
        !self.suspects.contains(&who)
    }

    /// The honest part of `held`.
    pub fn within(&self, world: &World, held: &Cut) -> Cut {
        let graph = world.graph();
        let by = |cut: &Cut, is_wanted: &dyn Fn(Key) -> bool| {
            graph.cut_of(cut.tips(graph).into_iter().filter(|&tip| is_wanted(graph.author(tip))))
        };
        let mut honest = self.before_turning.clone();
        honest.intersect(held);
        honest.merge(&by(held, &|who| self.trusts(who)));
        honest.merge(&by(&world.seen(held).essentials(), &|who| !self.attackers.contains(&who)));
        honest
    }
}
