//! A few random stories. `SEEDS=100` tries a hundred times as many.

use anyhow::{Context, Result, ensure};
use tideline_mail_sim::story::play;

#[test]
fn honest_members_converge_and_the_removed_read_nothing_new_whatever_the_hub_did() -> Result<()> {
    let times = std::env::var("SEEDS").ok().and_then(|it| it.parse().ok()).unwrap_or(1);
    let stories = (0..20 * times).map(|it| play(it).with_context(|| format!("seed {it}")));
    ensure!(
        stories.map(|played| Ok(played?.secrets)).sum::<Result<usize>>()? > 0,
        "no story had a secret to keep"
    );
    Ok(())
}
