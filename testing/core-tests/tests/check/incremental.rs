//! A roster that has caught up is the roster decided afresh, and the essentials alone decide it.

use anyhow::Result;
use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use tideline_core::{
    Op,
    rule::{Ledger, Roster},
};
use tideline_core_tests::{delivery::copy, enact::Enactment};
use tideline_model::random;

use crate::seeds;

#[test]
fn a_roster_that_catches_up_in_any_order_equals_one_decided_afresh() -> Result<()> {
    for seed in seeds(600) {
        let mut dice = ChaCha8Rng::seed_from_u64(seed);
        let history = random::history(seed, 10 + seed as usize % 70);
        let dossier = Enactment::new(&history, dice.random())?.dossier;
        let source = dossier.graph().ledger();
        let (mut ledger, mut roster) = (Ledger::new(source.dossier()), Roster::default());
        let most_at_once = 1 + seed as usize % 3;
        while ledger.len() < source.len() {
            for _ in 0..dice.random_range(1..=most_at_once) {
                let missing = source.entries().filter(|&it| ledger.find(source.id(it)).is_none());
                let ready = missing.map(|entry| source.get(entry));
                let ready = ready.filter(|it| it.links().all(|&id| ledger.find(id).is_some()));
                if let Some(&permission) = Vec::from_iter(ready).choose(&mut dice) {
                    // An operation that is taken out again must leave no trace.
                    let length = ledger.len();
                    ledger.insert(permission.clone())?;
                    ledger.truncate(length);
                    ledger.insert(permission.clone())?;
                }
            }
            roster.catch_up(&ledger);
            assert_eq!(roster, Roster::decide(&ledger), "seed {seed}, {} entries", ledger.len());
        }
        assert!(roster.people().eq(dossier.roster().people()), "seed {seed}");
    }
    Ok(())
}

#[test]
fn a_replica_of_just_the_essentials_shows_the_same_and_wants_no_more() -> Result<()> {
    let mut left_out = 0;
    for seed in seeds(600) {
        let history = random::history(seed, 10 + seed as usize % 50);
        let whole = Enactment::new(&history, [0; 32])?.dossier;
        let (view, graph) = (whole.now(), whole.graph());
        let part = copy(&whole, &graph.history(view.essentials().tips(graph)))?;
        assert_eq!(part.now().digest(), view.digest(), "seed {seed}");
        assert_eq!(part.now().essentials_digest(), view.essentials_digest(), "seed {seed}");
        let Op(kept) = part.graph().end();
        left_out += graph.end().0 - kept;
    }
    assert!(left_out > 500, "only {left_out} operations were inessential");
    Ok(())
}
