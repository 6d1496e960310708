//! Seeded fuzzing of every decoder, by mutation of honest input. `make fuzz` goes on from here.

use anyhow::{Context, Result};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tideline_core::{Op, Pack};
use tideline_core_tests::{
    enact::Enactment,
    hostile::{Target, check_canonical, sections},
};
use tideline_model::random;

use crate::seeds;

/// Numbers at the edges of the encoding, and some that are not canonical or not numbers at all.
const AWKWARD: [&[u8]; 6] =
    [&[0], &[0x7f], &[0x80, 0x01], &[0x80, 0x00], &[0xff, 0xff, 0xff, 0xff, 0x0f], &[0xff; 6]];

/// Damages `bytes` somewhere from `start` on.
fn mutate(bytes: &mut Vec<u8>, start: usize, dice: &mut ChaCha8Rng) {
    let Some(last) = bytes.len().checked_sub(1).filter(|&last| last >= start) else { return };
    // Most of a pack is keys, hashes and text. Its structure is in the small numbers.
    let tries = [(); 4].map(|()| dice.random_range(start..=last));
    let at = tries.into_iter().find(|&at| bytes[at] < 16).unwrap_or(tries[0]);
    let stretch = at..(at + dice.random_range(1..=8)).min(bytes.len());
    match dice.random_range(0..12) {
        0..3 => bytes[at] = bytes[at].wrapping_add(1),
        3..6 => bytes[at] = bytes[at].wrapping_sub(1),
        6 => bytes[at] ^= 1 << dice.random_range(0..8),
        7 => bytes[at] = dice.random_range(0..16),
        8 => drop(bytes.splice(at..=at, AWKWARD[dice.random_range(0..AWKWARD.len())].to_vec())),
        9 => drop(bytes.drain(stretch)),
        10 => drop(bytes.splice(tries[1]..tries[1], bytes[stretch].to_vec())),
        _ => bytes.truncate(at),
    }
}

fn mutant(honest: &[u8], start: usize, dice: &mut ChaCha8Rng) -> Vec<u8> {
    let mut bytes = honest.to_vec();
    for _ in 0..[1, 1, 1, 2, 4][dice.random_range(0..5)] {
        mutate(&mut bytes, start, dice);
    }
    bytes
}

#[test]
fn a_damaged_pack_is_refused_whole_or_says_what_the_honest_one_did() -> Result<()> {
    for seed in seeds(6) {
        let target = Target::new(seed)?;
        let mut dice = ChaCha8Rng::seed_from_u64(seed);
        for round in 0..200 {
            let bytes = mutant(&target.pack, 0, &mut dice);
            let checked = target.send_forged(&bytes).and_then(|()| target.load(&bytes));
            checked.with_context(|| format!("seed {seed}, round {round}"))?;
        }
    }
    Ok(())
}

#[test]
fn so_is_a_damaged_pack_in_columns() -> Result<()> {
    for seed in seeds(6) {
        let target = Target::new(seed)?;
        let mut dice = ChaCha8Rng::seed_from_u64(seed);
        assert!(Pack::decode(&target.columns)?.operations() > 0);
        for round in 0..400 {
            let bytes = mutant(&target.columns, 0, &mut dice);
            let checked = target.send_forged(&bytes).and_then(|()| target.load(&bytes));
            checked.with_context(|| format!("seed {seed}, round {round}"))?;
        }
    }
    Ok(())
}

#[test]
fn a_hostile_pack_with_good_signatures_cannot_make_replicas_differ() -> Result<()> {
    let mut accepted = 0;
    for seed in seeds(10) {
        let target = Target::new(seed)?;
        let mut dice = ChaCha8Rng::seed_from_u64(seed);
        let [header, proofs, _] = sections(&target.pack).context("the honest pack is sound")?;
        for round in 0..600 {
            let bytes = mutant(&target.pack, header.len() + proofs.len(), &mut dice);
            if let Some(signed) = target.sign_afresh(&bytes).filter(|signed| *signed != target.pack)
            {
                let sent =
                    target.send(&signed).with_context(|| format!("seed {seed}, round {round}"));
                accepted += usize::from(sent?);
            }
        }
    }
    println!("{accepted} hostile packs were accepted");
    assert!(accepted > 50, "too few mutants are well formed to show anything");
    Ok(())
}

#[test]
fn every_value_has_one_encoding() -> Result<()> {
    for seed in seeds(20) {
        let mut dice = ChaCha8Rng::seed_from_u64(seed);
        let dossier = Enactment::new(&random::history(seed, 20), [0; 32])?.dossier;
        let graph = dossier.graph();
        for op in (0..graph.end().0).map(Op) {
            let mut encodings = [Vec::new(), Vec::new(), Vec::new()];
            graph.name(op).encode(&mut encodings[0]);
            if let Some(proof) = graph.proof(op) {
                proof.encode(&mut encodings[1]);
            }
            if let Some(entry) = graph.entry_of(op) {
                graph.ledger().get(entry).encode(&mut encodings[2]);
            }
            for honest in encodings.iter().cycle().take(300) {
                check_canonical(&mutant(honest, 0, &mut dice))?;
            }
        }
    }
    Ok(())
}
