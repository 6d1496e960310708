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
            let actions = Vec::from_iter(steps.iter().map(|it| (it.action, it.after)));
            self.silent.push(format!(
                "{}: {actions:?} without {excluded:?} gave {:?}",
                office.name,
                merged.lines()
            ));
        }
        Ok(())
    }
}

/// Plays stories on every document. None may end wrong and unmarked.
fn survey(play: impl Fn(&Office, &mut ChaCha8Rng, &mut Tally) -> Result<()>) -> Result<()> {
    let (mut tally, dice) = (Tally::default(), &mut ChaCha8Rng::seed_from_u64(0));
    for styles in DOCUMENTS {
        for origin in [Origin::Own, Origin::Stored, Origin::Worn] {
            play(&Office::new(styles, origin)?, dice, &mut tally)?;
        }
    }
    let total: usize = tally.verdicts.values().sum();
    println!("{total} stories: {:?}", tally.verdicts);
    ensure!(tally.silent.is_empty(), "{}", tally.silent.join("\n"));
    Ok(())
}

/// Of a thousand stories, so many are played.
fn is_sampled(dice: &mut ChaCha8Rng) -> bool {
    dice.random_range(0..1000) < seeds(20).count()
}

fn pairs(is_in_turn: bool, excluded: Option<usize>) -> Result<()> {
    survey(|office, dice, tally| {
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

fn triples(excludes: bool) -> Result<()> {
    survey(|office, dice, tally| {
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
    pairs(false, None)
}

#[test]
fn so_they_are_if_one_is_excluded() -> Result<()> {
    pairs(false, Some(0))
}

#[test]
fn an_edit_that_builds_on_an_excluded_one_is_right_or_marked() -> Result<()> {
    pairs(true, Some(0))
}

#[test]
fn a_first_line_loses_an_excluded_number_although_a_line_was_added_above_it() -> Result<()> {
    let office = Office::new(DOCUMENTS[2], Origin::Own)?;
    let first = office.play(0, Action { kind: Kind::Style(1, "number 0"), line: 0 }, None, None)?;
    let second = office.play(1, Action { kind: Kind::Above, line: 0 }, Some(&first), None)?;
    assert_eq!(office.judge(&[&first, &second], Some(0))?.0, Verdict::Right);
    Ok(())
}

#[test]
fn a_blank_first_line_that_keeps_an_excluded_style_is_settled_either_way() -> Result<()> {
    let office = Office::new(DOCUMENTS[3], Origin::Own)?;
    let first =
        office.play(0, Action { kind: Kind::Style(1, "heading 1"), line: 0 }, None, None)?;
    let second = office.play(1, Action { kind: Kind::Above, line: 0 }, Some(&first), None)?;
    let merged = office.judge(&[&first, &second], Some(0))?.1;
    let mut adder = second.writer;
    adder.hear(&merged)?;
    for (value, line) in ["heading 1: ", ": "].into_iter().enumerate() {
        for mut chooser in [merged.clone(), adder.clone()] {
            let choice = chooser.dossier.rival_formats(chooser.root())[0].choice(value);
            chooser.format(&choice.unwrap_or_default())?;
            assert_eq!((chooser.lines()[1].as_str(), chooser.is_marked()), (line, false));
        }
    }
    Ok(())
}

#[test]
fn so_are_three_edits() -> Result<()> {
    triples(false)
}

#[test]
fn and_three_of_which_one_is_excluded() -> Result<()> {
    triples(true)
}

/// Plays a story on one document in every order of its authors' ids. The second is apart, and the third follows the first.
fn story(styles: &[&'static str], actions: [(Kind, usize); 3]) -> Result<()> {
    let ([first, second, third], mut tally) =
        (actions.map(|(kind, line)| Action { kind, line }), Tally::default());
    for origin in [Origin::Own, Origin::Stored, Origin::Worn] {
        let office = Office::new(styles, origin)?;
        for who in [[0, 1, 2], [0, 2, 1], [1, 0, 2], [1, 2, 0], [2, 0, 1], [2, 1, 0]] {
            let first = office.play(who[0], first, None, None)?;
            let second = office.play(who[1], second, None, None)?;
            let third = office.play(who[2], third, Some(&first), None)?;
            tally.judge(&office, &[&first, &second, &third], None)?;
        }
    }
    ensure!(tally.silent.is_empty(), "{}", tally.silent.join("\n"));
    Ok(())
}

const DROP: Kind = Kind::Drop { lines: 1, takes_endings: true };

#[test]
fn a_sentence_that_is_typed_above_a_new_clause_does_not_join_a_colleagues_new_one() -> Result<()> {
    [Kind::Below, Kind::SubClause, Kind::BlankBelow].into_iter().try_for_each(|kind| {
        [0, 3].into_iter().try_for_each(|line| {
            story(DOCUMENTS[1], [(Kind::Below, line), (kind, line), (Kind::Type(2), line)])
        })
    })
}

#[test]
fn a_join_to_a_dropped_line_stays_marked_after_an_edit_that_saw_only_the_dropping() -> Result<()> {
    [(Kind::Above, 0), (Kind::BlankBelow, 0), (Kind::Rewrite, 1)]
        .into_iter()
        .try_for_each(|third| story(DOCUMENTS[3], [(DROP, 1), (Kind::Join, 2), third]))
}

#[test]
fn a_blank_line_that_two_droppings_of_the_first_line_take_is_marked() -> Result<()> {
    story(DOCUMENTS[2], [(Kind::BlankBelow, 0), (DROP, 0), (DROP, 0)])
}

#[test]
fn so_is_a_new_line_with_the_style_of_a_neighbour_that_a_colleague_joins_and_rewrites() -> Result<()>
{
    story(DOCUMENTS[1], [(Kind::Join, 2), (Kind::Above, 2), (Kind::Rewrite, 1)])
}

#[test]
fn people_who_work_in_turn_get_what_they_meant_and_no_mark() -> Result<()> {
    survey(|office, dice, _| {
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
    survey(|office, _, _| {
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
