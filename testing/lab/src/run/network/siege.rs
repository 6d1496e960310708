//! Setting attackers on real peers. Each attacker is a host of its own on the emulated network, with
//! the link and the side of the person whose key it holds.

use anyhow::Result;
use tideline_core::Signer;
use tideline_net::Config;

use super::campaign::Campaign;
use crate::{
    attack::{Attack, Attacker, Base, Plan, Siege, Tally, Target},
    run::{Run, parallel::in_parallel},
    script::{self, AttackKind},
};

impl Run<'_> {
    pub fn attack(&mut self, step: &script::Attack) -> Result<()> {
        self.make_real(&step.targets)?;
        self.pull(&step.dossier, &step.by)?;
        for target in step.targets.iter() {
            self.era.machine_mut(target)?.has_secrets = true;
        }
        let mut campaign = Campaign {
            line: self.line().number,
            dossier: self.stage.case(&step.dossier).id(),
            attackers: self.stage.keys(&step.by),
            targets: self.era.remotes(&step.targets),
            has_items: step.count != Some(0),
            running: Vec::new(),
            ended: Tally::default(),
        };
        let mut is_brief = false;
        for name in step.by.iter() {
            let plan = self.plan(step, name);
            is_brief = plan.attack.is_brief();
            campaign.running.push(self.besiege(step, name, plan)?);
        }
        if is_brief {
            campaign.finish()?;
            // A revocation that stands changes who must catch up, which the next clock has to know.
            self.pull(&step.dossier, &step.targets)?;
        } else {
            campaign.get_under_way();
        }
        self.era.attacks.push(campaign);
        Ok(())
    }

    /// What all the attacks since the rewind have come to.
    pub fn attack_tally(&self) -> Tally {
        self.era.attacks.iter().map(Campaign::tally).chain([self.era.ended_attacks]).sum()
    }

    pub fn end_attacks(&mut self) -> Result<()> {
        in_parallel(&mut self.era.attacks, Campaign::stop)?;
        self.era.ended_attacks = self.attack_tally();
        for campaign in self.era.attacks.drain(..) {
            eprintln!("the attack of line {} ended: {:?}", campaign.line, campaign.tally());
        }
        self.era.wiring.attackers.clear();
        self.era.wiring.apply(&self.stage);
        Ok(())
    }

    fn besiege(&mut self, step: &script::Attack, name: &String, plan: Plan) -> Result<Siege> {
        let person = self.stage.people[name].clone();
        let case = self.stage.case_for(&step.dossier, std::slice::from_ref(name))?;
        case.honesty.condemn(&case.world, person.key);
        let mut holds = case.world.view(person.key).clone();
        if let Some(pin) = step.pin().map(|pin| &case.pins[pin]) {
            case.world.prove(pin)?;
            holds.merge(pin);
        }
        case.world.prove(&holds)?;
        let dossier = case.world.dossier().clone();
        let attacker = Attacker::new(Signer::from_seed(person.secret), dossier, holds, plan)?;

        let wiring = &mut self.era.wiring;
        let host = wiring.network.add_host(person.link)?;
        wiring.attackers.push((name.clone(), host, step.targets.to_vec()));
        wiring.apply(&self.stage);
        let targets = step.targets.iter().filter(|&target| target != name).map(|target| Target {
            key: self.stage.key(target),
            addresses: vec![wiring.peers[target].public_address()],
        });
        let config = Config::new(person.secret, "127.0.0.1:0".parse()?);
        let config = Config { advertise: Some(host.public_address()), ..config };
        let siege = Siege::start(attacker, config, targets.collect())?;
        wiring.network.attach(host, siege.listen_address());
        Ok(siege)
    }

    fn plan(&self, step: &script::Attack, by: &str) -> Plan {
        let base = match step.pin() {
            _ if step.is_anywhere() => Base::Anywhere,
            Some(pin) => Base::Pin(self.stage.case(&step.dossier).pins[pin].clone()),
            None => Base::Present,
        };
        let [chain, parents, depth, chars, grind] =
            [step.chain, step.parents, step.depth, step.chars, step.grind]
                .map(|it| it.unwrap_or(1));
        let attack = match step.kind {
            AttackKind::Orphans => Attack::Orphans { chain, parents },
            AttackKind::Forge => {
                let claim = step.claim.iter().chain(step.targets.iter()).next();
                Attack::Forge { claim: self.stage.key(claim.map_or(by, String::as_str)) }
            }
            AttackKind::Fork => Attack::Fork { depth, chars, base },
            AttackKind::Equivocate => Attack::Equivocate { depth, chars },
            AttackKind::Withhold => {
                let drip = (step.drip_s.unwrap_or(1.0) * 1e3) as u64;
                // Peers can never be identical at one instant while a member goes on writing.
                Attack::Withhold { drip, writes: step.writes.unwrap_or(1) }
            }
            AttackKind::Demand => Attack::Demand,
            AttackKind::BackdateRevoke => {
                Attack::BackdateRevoke { who: self.stage.keys(&step.who), base, grind }
            }
            AttackKind::Puppets => Attack::Puppets { base },
            AttackKind::Bombs => Attack::Bombs,
        };
        let count = if attack.is_brief() { 1 } else { step.count.unwrap_or(u64::MAX) };
        Plan { attack, count, seed: self.seed_or_default(step.seed) }
    }
}
