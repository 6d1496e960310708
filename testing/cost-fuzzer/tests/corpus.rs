//! Every program in the corpus, through every stage of a peer. Costs are counted in steps, which do
//! not depend on the machine.

use anyhow::{Context, Result};
use tideline_cost_fuzzer::{Finding, Reach, Trial, corpus};

const SCALE: usize = 512;
/// Above this, growth is more than a logarithm can explain.
const STEEPEST_EXPONENT: f64 = 1.2;
/// A keystroke is charged 48 bytes, so this is a thousand steps for each.
const MOST_STEPS_PER_BYTE: f64 = 20.0;
/// What copying a dossier or signing an edit may take, however large the dossier is.
const MOST_STEPS_HOLDING_UP_SAVES: u64 = 40_000;
/// These sign something that may be as large as the attack, or that may change all its verdicts.
const LARGE_SAVES: [&str; 11] = [
    "restore",
    "choose",
    "grant",
    "revoke",
    "confirm",
    "contest",
    "vote",
    "vote-out",
    "replace-key",
    "propose",
    "repair",
];

fn complaint(finding: &Finding) -> Option<String> {
    let Finding { stage, exponent, steps, steps_per_byte, .. } = finding;
    let must_be_brief = finding.holds_up_saves()
        && !LARGE_SAVES.iter().any(|large| stage.starts_with(&format!("POST /{large},")));
    if *exponent > STEEPEST_EXPONENT {
        Some(format!("{stage} grows with the power {exponent:.2} of the history"))
    } else if *steps_per_byte > MOST_STEPS_PER_BYTE {
        Some(format!("{stage} takes {steps_per_byte:.0} steps for each byte"))
    } else {
        (must_be_brief && *steps > MOST_STEPS_HOLDING_UP_SAVES)
            .then(|| format!("{stage} takes {steps} steps"))
    }
}

#[test]
fn cost_follows_bytes_and_no_view_holds_up_a_save() -> Result<()> {
    let mut complaints = Vec::new();
    for corpus::Entry { name, program } in corpus::entries()? {
        let trial = Trial::run(&program, SCALE, Reach::Local)?;
        let trial = trial.with_context(|| format!("{name:?} could not be tried"))?;
        let found = trial.findings().filter_map(|finding| complaint(&finding));
        complaints.extend(found.map(|complaint| format!("{name}: {complaint}")));
    }
    assert!(complaints.is_empty(), "{}", complaints.join("\n"));
    Ok(())
}

/// Packets vary these steps a little, but far less than the walk for each pack that this once found.
#[test]
fn serving_a_history_of_many_packs_follows_its_bytes() -> Result<()> {
    let mut entries = corpus::entries()?.into_iter();
    let entry = entries.find(|entry| entry.name == "scattered keystrokes").context("no entry")?;
    let trial = Trial::run(&entry.program, 16 * SCALE, Reach::Network)?.context("too large")?;
    let serving = Vec::from_iter(trial.findings().filter(|it| it.stage.starts_with("serve")));
    assert_eq!(serving.len(), 4);
    for Finding { stage, exponent, steps_per_byte, .. } in serving {
        assert!(steps_per_byte > 0.05, "{stage} sent next to nothing");
        assert!(exponent < STEEPEST_EXPONENT, "{stage} grows with the power {exponent:.2}");
    }
    Ok(())
}
