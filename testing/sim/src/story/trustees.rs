//! The trustees' business: proposing charters, voting, and voting one another out.

use anyhow::{Result, ensure};
use rand::{Rng, seq::IndexedRandom};
use tideline_core::{ActError, Role};

use super::Story;

impl Story {
    /// Has one of the founders take a step that the engine plans for trustees.
    pub(super) fn govern(&mut self) -> Result<String> {
        let founders = ["ann", "bob", "cy"];
        let [who, name] = [(); 2].map(|()| founders[self.dice.random_range(0..founders.len())]);
        let (other, roll) = (self.key(name), self.dice.random::<u32>() as usize);
        let roster = self.laptop(who)?.dossier().roster().clone();
        let admins = roster.members().filter(|&(_, role)| role == Role::Admin);
        let (admins, count) =
            (Vec::from_iter(admins.map(|it| it.0)), self.dice.random_range(1..=3));
        let trustees = Vec::from_iter(admins.choose_multiple(&mut self.dice, count).copied());
        let verb = ["proposes", "votes", "votes", "ousts", "ousts", "repairs"]
            [self.dice.random_range(0..6)];
        let fate = self.save(who, |laptop, now| {
            laptop.act(now, |view, by| match verb {
                "proposes" => view.plan_charter(by, &trustees, None, &[]),
                "votes" => {
                    let proposals = view.proposals();
                    let choice = proposals.get(roll % proposals.len().max(1));
                    view.voter(by).vote_for_repair(choice.ok_or(ActError::NotAMotion)?.op)
                }
                "ousts" => {
                    match view.roster().removed().find(|it| roster.trustees().contains(&it.0)) {
                        Some((trustee, _)) => view.plan_confirmation(by, trustee),
                        None => view.plan_removal(by, other, None),
                    }
                }
                _ => view.voter(by).repair(),
            })
        })?;
        Ok(format!("{who} {verb} as a trustee{fate}"))
    }

    /// Whoever voted for a charter on the line has shown, unasked, that they saw it adopted.
    pub(super) fn check_second_endorsements(&self, members: &[&str]) -> Result<()> {
        for name in members {
            let laptop = &self.fleet.laptops()[&self.key(name)];
            let is_due = laptop.dossier().now().plan_second_endorsement(laptop.key()).is_some();
            ensure!(!is_due || laptop.replica.is_damaged(), "{name} owes a second endorsement");
        }
        Ok(())
    }
}
