//! Whole sessions, signed through the calls that the program makes.

use anyhow::{Context, Result};
use tideline_core::{Op, graph::Cut};
use tideline_core_tests::{
    office::{Clock, Office},
    oracle, paths,
};

use crate::seeds;

const TRUE_CLOCK: Clock = |operations| 1_800_000_000 + operations;

#[test]
fn laptops_that_have_heard_everything_agree_with_each_other_the_model_and_their_disks() -> Result<()>
{
    for seed in seeds(40) {
        let mut office = Office::run(seed, 200, TRUE_CLOCK)?;
        office.settle()?;
        let first = office.laptops[0].dossier.now();
        oracle::check(&first).with_context(|| format!("seed {seed}"))?;
        paths::check_all(&office.laptops[0].dossier).with_context(|| format!("seed {seed}"))?;
        for laptop in &office.laptops {
            assert_eq!(laptop.dossier.now().digest(), first.digest(), "seed {seed}");
            let restarted = laptop.restart()?;
            assert!(restarted.graph().ids().eq(laptop.dossier.graph().ids()), "seed {seed}");
            assert_eq!(restarted.now().digest(), first.digest(), "seed {seed}");
        }
    }
    Ok(())
}

#[test]
fn false_clocks_change_nothing() -> Result<()> {
    let clocks: [Clock; 3] =
        [|_| 0, |operations| u32::MAX - operations, |operations| operations.reverse_bits()];
    for seed in seeds(4) {
        let state = |clock| -> Result<_> {
            let mut office = Office::run(seed, 100, clock)?;
            office.settle()?;
            let dossier = &office.laptops[0].dossier;
            Ok((Vec::from_iter(dossier.graph().ids()), dossier.now().digest()))
        };
        let truth = state(TRUE_CLOCK)?;
        for clock in clocks {
            assert_eq!(state(clock)?, truth, "seed {seed}");
        }
    }
    Ok(())
}

/// A pack that is chosen by these cuts would otherwise leave something out.
#[test]
fn the_cuts_that_a_dossier_keeps_up_to_date_are_those_that_a_search_finds() -> Result<()> {
    let are_equal = |one: &Cut, other: &Cut| one.covers(other) && other.covers(one);
    for seed in seeds(40) {
        for laptop in Office::run(seed, 20 + seed as usize % 40 * 4, TRUE_CLOCK)?.laptops {
            let (dossier, graph) = (&laptop.dossier, laptop.dossier.graph());
            let mut found = Cut::default();
            for op in (0..graph.end().0).map(Op) {
                assert!(are_equal(&graph.before(op), &found), "seed {seed}, {op:?}");
                found.insert(graph, op);
            }
            assert!(are_equal(&graph.whole(), &found), "seed {seed}");
            let counted = dossier.at(found).counted_edits();
            assert!(are_equal(&dossier.now().counted_edits(), &counted), "seed {seed}");
        }
    }
    Ok(())
}
