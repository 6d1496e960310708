//! A laptop that has missed parcels says so, until someone who missed none has answered it.

use anyhow::{Context, Result, ensure};
use tideline_mail_sim::desertion::{self, Tally};

/// `SEEDS=100` tries a hundred times as many.
#[test]
fn left_and_collected_are_true_through_expiry_dropped_hubs_and_false_clocks() -> Result<()> {
    let times = std::env::var("SEEDS").ok().and_then(|it| it.parse().ok()).unwrap_or(1);
    let mut tally = Tally::default();
    for seed in 0..20 * times {
        desertion::play(seed, &mut tally).with_context(|| format!("seed {seed}"))?;
    }
    let wrong = [&tally.wrongly_left, &tally.wrongly_collected, &tally.needlessly_warned];
    let counts = wrong.map(|seeds| seeds.len());
    println!("{counts:?} {tally:?}");
    ensure!(counts == [0; 3] && tally.warnings > 0 && tally.claims > tally.warnings);
    Ok(())
}
