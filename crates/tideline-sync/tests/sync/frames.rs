//! Honest frames, damaged and out of turn.

use anyhow::{Context, Result};
use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use tideline_sim::frames::Target;

/// Numbers at which encodings and counters turn over.
const EXTREMES: [&[u8]; 4] = [&[0], &[1], &[0x7f], &[0xff, 0xff, 0xff, 0xff, 0x0f]];

fn mutate(frame: &mut Vec<u8>, dice: &mut impl Rng) {
    let reach = if dice.random() { frame.len() } else { frame.len().min(12) };
    let at = dice.random_range(0..reach);
    match dice.random_range(0..8) {
        0 => frame[at] ^= 1 << dice.random_range(0..8),
        1 => frame.truncate(at),
        2 | 3 => drop(frame.splice(at..=at, EXTREMES[dice.random_range(0..4)].iter().copied())),
        _ => {}
    }
}

#[test]
fn no_frames_in_any_order_crash_a_replica_leak_text_or_stall_an_honest_sync() -> Result<()> {
    let target = Target::new()?;
    for seed in 0..1500 {
        let mut dice = ChaCha8Rng::seed_from_u64(seed);
        let mut frames =
            Vec::from_iter((0..24).filter_map(|_| target.frames.choose(&mut dice).cloned()));
        for frame in &mut frames {
            mutate(frame, &mut dice);
        }
        let frames = Vec::from_iter(frames.iter().map(Vec::as_slice));
        target.send(dice.random(), &frames).with_context(|| format!("seed {seed}"))?;
    }
    Ok(())
}
