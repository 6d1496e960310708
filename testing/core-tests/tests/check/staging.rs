//! A host may put a pack aside, so as not to keep its user waiting.

use std::cell::Cell;

use anyhow::Result;
use tideline_core::{Dossier, Op, Pack, Refusal, graph::Cut};
use tideline_core_tests::{delivery::packs, enact::Enactment};
use tideline_model::random;

use crate::seeds;

#[test]
fn a_pack_that_is_interrupted_anywhere_leaves_no_trace_and_can_come_again() -> Result<()> {
    for seed in seeds(10) {
        let source = Enactment::new(&random::history(seed, 30), [0; 32])?.dossier;
        let bytes = packs(source.graph(), &mut Cut::default(), &source.graph().whole()).remove(0);
        let pack = Pack::decode(&bytes)?.verify()?;
        let mut replica = Dossier::new(source.id());
        for allowed in 0.. {
            let records = Cell::new(0);
            let is_interrupted = || records.replace(records.get() + 1) == allowed;
            match replica.stage_unless(&pack, &is_interrupted).map(|batch| batch.commit()) {
                Err(Refusal::Interrupted) => assert_eq!(replica.graph().end(), Op(0)),
                outcome => {
                    outcome?;
                    assert!(allowed > 10, "the pack was hardly interrupted");
                    break;
                }
            }
        }
        assert_eq!(replica.now().digest(), source.now().digest(), "seed {seed}");
    }
    Ok(())
}
