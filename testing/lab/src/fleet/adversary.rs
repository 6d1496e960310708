//! An editor with a valid key and a hostile program, who attacks before their removal and after.

use anyhow::Result;
use tideline_core::Signer;
use tideline_net::Config;

use super::{Machine, Person, Record};
use crate::attack::{Attack, Attacker, Base, Plan, Siege, Tally, Target};

/// How many collaborators each attacks: as many as an honest peer has partners.
const TARGETS: usize = 8;
/// The most items for each of them.
const ITEMS: u64 = 500;

/// Attacks the largest of this person's dossiers for as long as the bustle lasts.
pub fn attack(machine: &Machine, person: Person) -> Result<()> {
    let (plan, bustle) = (&machine.plan, machine.plan.timetable.bustle());
    let dossier = plan.cast.dossiers_of[person].first().filter(|_| machine.now() < bustle.end);
    let Some(&dossier) = dossier else { return Ok(()) };
    let members = &plan.cast.dossiers[dossier].members;
    let (mut world, _) = plan.history(dossier)?;
    let (secret, holds) = (plan.workload.secret(person), world.graph().whole());
    world.prove(&holds)?;
    let attacks = [
        (Attack::Withhold { drip: 500, writes: u64::MAX }, ITEMS),
        (Attack::Fork { depth: 2, chars: 4, base: Base::Present }, ITEMS),
        (Attack::Orphans { chain: 4, parents: 2 }, ITEMS),
        (Attack::Equivocate { depth: 4, chars: 4 }, 1),
        (Attack::Forge { claim: machine.key_of(members[0]) }, ITEMS),
        (Attack::Demand, ITEMS),
        (Attack::Bombs, ITEMS),
    ];
    let (attack, count) =
        attacks[plan.cast.adversaries.range(..person).count() % attacks.len()].clone();
    let orders = Plan { attack, count, seed: plan.workload.seed ^ person as u64 };
    let attacker =
        Attacker::new(Signer::from_seed(secret), world.dossier().clone(), holds, orders)?;
    drop(world);

    let online = members.iter().filter(|&&member| plan.is_open(member, bustle.clone()));
    let targets = online.cycle().skip(person % members.len());
    let targets = std::collections::BTreeSet::from_iter(targets.take(TARGETS));
    let target = |&member| Target {
        key: machine.key_of(member),
        addresses: vec![machine.address_of(member)],
    };
    let address = machine.address_of(person);
    let listen = machine.socket(address.port());
    let config = Config { advertise: Some(address), ..Config::new(secret, listen) };
    machine.sleep_until(bustle.start);
    let siege = Siege::start(attacker, config, targets.into_iter().map(target).collect())?;
    machine.sleep_until(bustle.end);
    let Tally { delivered_items, sent_bytes, .. } = siege.stop()?;
    machine.recorder.write(&Record::Attacked { delivered_items, sent_bytes });
    Ok(())
}
