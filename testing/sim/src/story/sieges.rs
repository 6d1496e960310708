//! What the hostile keys do.

use anyhow::Result;
use rand::Rng;
use tideline_attacks::{Attack, Attacker, Base, Plan};
use tideline_core::graph::Cut;

use super::{HOSTILE, Story};

impl Story {
    /// One hostile key begins another attack. Each has stolen a look at someone's laptop, or else
    /// knows the dossier as the day began, or, for a stranger, not at all.
    pub(super) fn attack(&mut self) -> Result<String> {
        let name = ["mal", "mal", "mal", "outcast", "outcast", "zed"][self.dice.random_range(0..6)];
        let (victim, is_informed) = (self.anyone(), self.dice.random_bool(0.7));
        let dossier =
            if is_informed { self.laptop(victim)?.dossier() } else { &self.dawn.0 }.clone();
        let graph = dossier.graph();
        let holds = if name == "zed" && !is_informed { Cut::default() } else { graph.whole() };

        let mut pin = Cut::default();
        let old = self.dawn.0.graph();
        let dawn = self.dawn.1.tips(old).into_iter().filter_map(|tip| graph.locate(&old.name(tip)));
        graph.add_provable_history(&mut pin, dawn);
        let bases = [Base::Present, Base::Anywhere, Base::Pin(pin)];
        let is_pinned = holds.branches().next().is_some() && graph.ids().len() >= old.ids().len();
        let base = bases[self.dice.random_range(0..if is_pinned { 3 } else { 2 })].clone();

        let attack = self.choose_attack(base);
        let is_flood = matches!(attack, Attack::Fork { .. }) && self.dice.random_ratio(1, 8);
        let count = if is_flood { 140 } else { self.dice.random_range(1..4) };
        let targets = Vec::from_iter((0..self.dice.random_range(1..5)).map(|_| self.anyone()));
        let told = format!(
            "{name} attacks {targets:?}, knowing what {victim} does ({is_informed}): {count} of {attack:?}"
        );
        let plan = Plan { attack, count, seed: self.dice.random() };
        let attacker = Attacker::new(self.signers[name].clone(), dossier, holds, plan)?;
        let targets = Vec::from_iter(targets.iter().map(|name| self.key(name)));
        let link = self.link();
        self.fleet.unleash(attacker, &targets, link);
        Ok(told)
    }

    fn choose_attack(&mut self, base: Base) -> Attack {
        let victims = [self.anyone(), self.anyone()].map(|name| self.key(name));
        let small = self.dice.random_range(1..4);
        match self.dice.random_range(0..100) {
            0..10 => Attack::Orphans { chain: small, parents: 4 - small },
            10..20 => Attack::Forge { claim: victims[0] },
            20..40 => Attack::Fork { depth: small, chars: 4 - small, base },
            40..55 => Attack::Equivocate { depth: small, chars: 1 },
            55..67 => Attack::Withhold { drip: u64::from(small) * 1500, writes: u64::MAX },
            67..75 => Attack::Demand,
            75..90 => Attack::BackdateRevoke { who: victims.into(), base, grind: small },
            90..99 => Attack::Puppets { base },
            _ => Attack::Bombs,
        }
    }

    /// The member stops, as there is no converging on someone who is still writing. The others
    /// carry on.
    pub(super) fn end_sieges(&mut self) {
        self.fleet.call_off(self.key(HOSTILE[0]));
    }
}
