//! Every program in the corpus, through every stage of a peer. Costs are counted in steps, which do
//! not depend on the machine.

use anyhow::{Context, Result};
use tideline_cost_fuzzer::{Finding, Reach, Trial, corpus};

const SCALE: usize = 512;
const THREADS: usize = 6;
/// Above this, growth is more than a logarithm can explain.
const STEEPEST_EXPONENT: f64 = 1.2;
/// A keystroke is charged 48 bytes, so this is a thousand steps for each.
const MOST_STEPS_PER_BYTE: f64 = 20.0;
/// What copying a dossier or signing an edit may take, however large the dossier is.
const MOST_STEPS_HOLDING_UP_SAVES: u64 = 40_000;
/// The same for a save that may be as large as the attack, or change all its verdicts, at this scale.
const MOST_STEPS_IN_A_LARGE_SAVE: u64 = 2_000_000;
/// How fast the steps of such a save may grow beyond this scale.
const MOST_STEPS_PER_BYTE_IN_A_LARGE_SAVE: f64 = 2.0;
/// The one entry and stage whose save is known to take too long. Only its growth is judged with the rest.
const SLOW_SAVE: (&str, &str) = ("replacements that collide", "POST /folder, holding up saves");

fn complaint(finding: &Finding) -> Option<String> {
    let Finding { stage, steps, steps_per_byte, .. } = finding;
    let is_too_long = match finding.must_be_brief() {
        true => *steps > MOST_STEPS_HOLDING_UP_SAVES,
        false => {
            finding.holds_up_saves()
                && (*steps > MOST_STEPS_IN_A_LARGE_SAVE
                    || *steps_per_byte > MOST_STEPS_PER_BYTE_IN_A_LARGE_SAVE)
        }
    };
    complaint_about_growth(finding).or(is_too_long.then(|| format!("{stage} takes {steps} steps")))
}

fn complaint_about_growth(finding: &Finding) -> Option<String> {
    let Finding { stage, exponent, steps_per_byte, .. } = finding;
    if *exponent > STEEPEST_EXPONENT {
        Some(format!("{stage} grows with the power {exponent:.2} of the history"))
    } else {
        (*steps_per_byte > MOST_STEPS_PER_BYTE)
            .then(|| format!("{stage} takes {steps_per_byte:.0} steps for each byte"))
    }
}

fn complaints(corpus::Entry { name, program }: &corpus::Entry) -> Vec<String> {
    let trial = Trial::run(program, SCALE, Reach::Local).and_then(|it| it.context("too large"));
    let judge = |finding: Finding| match (name.as_str(), finding.stage.as_str()) {
        SLOW_SAVE => complaint_about_growth(&finding),
        _ => complaint(&finding),
    };
    let found = match trial {
        Ok(trial) => trial.findings().filter_map(judge).collect(),
        Err(error) => vec![format!("{error:#}")],
    };
    found.into_iter().map(|complaint| format!("{name}: {complaint}")).collect()
}

#[test]
fn cost_follows_bytes_and_no_view_holds_up_a_save() -> Result<()> {
    let entries = corpus::entries()?;
    // Steps are counted by thread, so trials do not disturb one another.
    let complaints = std::thread::scope(|scope| {
        let shares = entries.chunks(entries.len().div_ceil(THREADS));
        let run =
            |share| scope.spawn(move || Vec::from_iter(<[_]>::iter(share).flat_map(complaints)));
        let threads = Vec::from_iter(shares.map(run));
        Vec::from_iter(threads.into_iter().flat_map(|it| it.join().expect("a trial panicked")))
    });
    assert!(complaints.is_empty(), "{}", complaints.join("\n"));
    Ok(())
}

#[test]
#[should_panic(expected = "holding up saves takes")] // Known bug.
fn a_letter_that_is_imported_into_a_sentence_of_many_forks_is_saved_briefly() {
    let entry = corpus::entries().unwrap().into_iter().find(|it| it.name == SLOW_SAVE.0).unwrap();
    let trial = Trial::run(&entry.program, SCALE, Reach::Local).unwrap().unwrap();
    let finding = trial.findings().find(|it| it.stage == SLOW_SAVE.1).unwrap();
    assert_eq!(complaint(&finding), None);
}

#[test]
fn the_blocks_of_hundreds_of_grants_are_joined_briefly() {
    let name = "an admin's grants to themselves, one in each pack";
    let entry = corpus::entries().unwrap().into_iter().find(|it| it.name == name).unwrap();
    let trial = Trial::run(&entry.program, 200, Reach::Local).unwrap().unwrap();
    for stage in ["one join", "chores after"] {
        let finding = trial.findings().find(|it| it.stage.starts_with(stage)).unwrap();
        assert!(finding.steps > 0 || stage == "chores after", "no blocks were joined");
        assert_eq!(complaint(&finding), None);
    }
}

#[test]
#[should_panic(expected = "all joins take")] // Known bug.
fn all_the_joins_of_hundreds_of_grants_together_are_brief() {
    let name = "an admin's grants to themselves, one in each pack";
    let entry = corpus::entries().unwrap().into_iter().find(|it| it.name == name).unwrap();
    let trial = Trial::run(&entry.program, 200, Reach::Local).unwrap().unwrap();
    let steps = trial.findings().find(|it| it.stage == "join blocks").unwrap().steps;
    assert!(steps <= MOST_STEPS_HOLDING_UP_SAVES, "all joins take {steps} steps");
}

/// Packets vary these steps a little, but far less than the walk for each pack that this once found.
#[test]
fn serving_a_history_of_many_packs_follows_its_bytes() -> Result<()> {
    let trial = served("scattered keystrokes", 16 * SCALE)?;
    let serving = Vec::from_iter(trial.findings().filter(|it| it.stage.starts_with("serve")));
    assert_eq!(serving.len(), 4);
    for Finding { stage, exponent, steps_per_byte, .. } in serving {
        assert!(steps_per_byte > 0.05, "{stage} sent next to nothing");
        assert!(exponent < STEEPEST_EXPONENT, "{stage} grows with the power {exponent:.2}");
    }
    Ok(())
}

/// The deputy is among those revoked, so what they may hear must be worked out from all of it.
#[test]
fn serving_someone_who_was_revoked_thousands_of_times_follows_the_bytes() -> Result<()> {
    let trial = served("an admin's revocations and endorsements", SCALE)?;
    let stage = trial.findings().find(|it| it.stage == "serve a member, holding up saves");
    assert_eq!(complaint_about_growth(&stage.context("nobody was served")?), None);
    Ok(())
}

/// What is too steep about one stage, when an editor makes many forks and then sends many small packs.
fn complaint_about_packs_among_forks(stage: &str) -> Option<String> {
    let program = r#"{"attacker":"editor","steps":[
        {"repeat":["many",[{"fork":"first"},{"type":["random","one"]}]]}, "send",
        {"repeat":["many",[{"type":["last","one"]},"send"]]}]}"#;
    let program = serde_json::from_str(program).expect("the program is well formed");
    let trial = Trial::run(&program, SCALE / 2, Reach::Local).expect("the trial runs");
    let finding = trial.and_then(|it| it.findings().find(|it| it.stage == stage));
    complaint_about_growth(&finding.expect("there is such a stage"))
}

#[test]
fn packs_are_decided_in_proportion_to_their_size_however_many_forks_there_are() {
    assert_eq!(complaint_about_packs_among_forks("decide"), None);
}

#[test]
fn packs_are_stored_in_proportion_to_their_size_however_many_forks_there_are() {
    assert_eq!(complaint_about_packs_among_forks("store"), None);
}

fn served(name: &str, scale: usize) -> Result<Trial> {
    let entry = corpus::entries()?.into_iter().find(|entry| entry.name == name);
    Trial::run(&entry.context("no entry")?.program, scale, Reach::Network)?.context("too large")
}
