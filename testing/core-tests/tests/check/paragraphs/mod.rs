//! Whatever people do to lines at once, the result is what they would have had in turn, or else is marked.
//!
//! Each test plays a sample of its stories. With `SEEDS=50` it plays them all.

mod intents;
mod office;

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use intents::{Action, Kind};
use office::{Office, Origin, Step, Verdict, actions};
use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

use crate::seeds;

const DOCUMENTS: [&[&str]; 4] = [
    &["heading 1", "number 0", "number 0", "number 0", ""],
    &["number 0", "number 0", "number 1", "number 0"],
    &["", "", "-", "", ""],
    &["-", "quote", "number 0", "number 0-"],
];

#[derive(Default)]
struct Tally {
    verdicts: BTreeMap<Verdict, usize>,
    silent: Vec<String>,
}

impl Tally {
    fn judge(&mut self, office: &Office, steps: &[&Step], excluded: Option<usize>) -> Result<()> {
        let (verdict, merged) = office.judge(steps, excluded)?;
        *self.verdicts.entry(verdict).or_default() += 1;
        // No line was meant to be left then, so any style will do for the blank that is.
        if verdict == Verdict::Silent && !merged.text().is_empty() {
            let actions = Vec::from_iter(steps.iter().map(|it| it.action));
            self.silent.push(format!("{actions:?} without {excluded:?} gave {:?}", merged.lines()));
        }
        Ok(())
    }
}

/// Plays stories on every document. At most so many in a thousand may end wrong and unmarked.
fn survey(
    silent_per_thousand: usize,
    play: impl Fn(&Office, &mut ChaCha8Rng, &mut Tally) -> Result<()>,
) -> Result<()> {
    let (mut tally, dice) = (Tally::default(), &mut ChaCha8Rng::seed_from_u64(0));
    for styles in DOCUMENTS {
        for origin in [Origin::Own, Origin::Stored, Origin::Worn] {
            play(&Office::new(styles, origin)?, dice, &mut tally)?;
        }
    }
    let total: usize = tally.verdicts.values().sum();
    println!("{total} stories: {:?}", tally.verdicts);
    ensure!(
        tally.silent.len() <= (silent_per_thousand * total).div_ceil(1000),
        "{}",
        tally.silent.join("\n")
    );
    Ok(())
}

/// Of a thousand stories, so many are played.
fn is_sampled(dice: &mut ChaCha8Rng) -> bool {
    dice.random_range(0..1000) < seeds(20).count()
}

fn pairs(silent_per_thousand: usize, is_in_turn: bool, excluded: Option<usize>) -> Result<()> {
    survey(silent_per_thousand, |office, dice, tally| {
        for action in actions(&office.intents) {
            let first = office.play(0, action, None, None)?;
            let after = is_in_turn.then_some(&first);
            for action in actions(after.map_or(&office.intents, |it| &it.intents)) {
                if is_sampled(dice) {
                    tally.judge(
                        office,
                        &[&first, &office.play(1, action, after, None)?],
                        excluded,
                    )?;
                }
            }
        }
        Ok(())
    })
}

fn triples(silent_per_thousand: usize, excludes: bool) -> Result<()> {
    survey(silent_per_thousand, |office, dice, tally| {
        for _ in seeds(20) {
            let first = office.play(0, any_action(office, None, dice), None, None)?;
            let second = office.play(1, any_action(office, None, dice), None, None)?;
            let after = dice.random_bool(0.5).then_some(&first);
            let third = office.play(2, any_action(office, after, dice), after, None)?;
            tally.judge(
                office,
                &[&first, &second, &third],
                excludes.then(|| dice.random_range(0..3)),
            )?;
        }
        Ok(())
    })
}

fn any_action(office: &Office, after: Option<&Step>, dice: &mut ChaCha8Rng) -> Action {
    let all = actions(after.map_or(&office.intents, |it| &it.intents));
    all.choose(dice).copied().unwrap_or(Action { kind: Kind::Below, line: 0 })
}

#[test]
fn two_edits_that_are_made_apart_are_right_or_marked() -> Result<()> {
    pairs(0, false, None)
}

#[test]
fn so_they_are_if_one_is_excluded() -> Result<()> {
    pairs(0, false, Some(0))
}

#[test]
fn an_edit_that_builds_on_an_excluded_one_is_seldom_wrong_and_unmarked() -> Result<()> {
    pairs(4, true, Some(0))
}

#[test]
#[should_panic(expected = "the excluded number stays")] // Known bug.
fn a_first_line_loses_an_excluded_number_although_a_line_was_added_above_it() {
    let judge = || -> Result<_> {
        let office = Office::new(DOCUMENTS[2], Origin::Own)?;
        let numbering = Action { kind: Kind::Style(1, "number 0"), line: 0 };
        let first = office.play(0, numbering, None, None)?;
        let second = office.play(1, Action { kind: Kind::Above, line: 0 }, Some(&first), None)?;
        Ok(office.judge(&[&first, &second], Some(0))?.0)
    };
    assert_ne!(judge().expect("the edits are valid"), Verdict::Silent, "the excluded number stays");
}

#[test]
fn nor_are_three_edits() -> Result<()> {
    triples(1, false)
}

#[test]
fn nor_three_of_which_one_is_excluded() -> Result<()> {
    triples(2, true)
}

#[test]
fn people_who_work_in_turn_get_what_they_meant_and_no_mark() -> Result<()> {
    survey(0, |office, dice, _| {
        for _ in seeds(4) {
            let (mut last, mut done) = (None::<Step>, Vec::new());
            for nth in 0..12 {
                let (action, who) =
                    (any_action(office, last.as_ref(), dice), dice.random_range(0..2));
                done.push((who, action));
                let step =
                    office.play(who, action, last.as_ref(), Some(&format!("Term {nth} holds.")))?;
                ensure!(!step.writer.is_marked(), "{done:?} marked {:?}", step.writer.lines());
                last = Some(step);
            }
        }
        Ok(())
    })
}

#[test]
fn an_excluded_edit_that_is_restored_reads_as_its_author_left_it() -> Result<()> {
    survey(0, |office, _, _| {
        for action in actions(&office.intents) {
            let step = office.play(0, action, None, None)?;
            let mut merged = office.judge(&[&step], Some(0))?.1;
            merged.restore_all(&step.writer)?;
            let (lines, wanted) = (merged.lines(), step.writer.lines());
            ensure!(
                lines == wanted && !merged.is_marked(),
                "{action:?} gave {lines:?}, for {wanted:?}"
            );
        }
        Ok(())
    })
}
