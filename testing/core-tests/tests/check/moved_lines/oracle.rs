//! Every move of lines against everything that a colleague can do meanwhile, judged by what the two meant.
//!
//! An outcome is right if doing the two in some order gives the same lines and styles. Each run takes a
//! twentieth of the pairs, and `SEEDS=20` takes them all and prints the counts.

use std::collections::BTreeMap;

use anyhow::Result;
use tideline_core::Ruling;

use super::{
    intents::{Action, Reading, actions, serial_outcomes},
    office,
};
use crate::{seeds, writer::Writer};

const PARTS: u64 = 20;
const SENTENCES: [&str; 5] = [
    "Rent is 41 pounds. It falls due monthly.",
    "The term runs 52 weeks.",
    "Notice takes 63 days. Letters must be signed.",
    "Pets cost 14 more.",
    "Disputes go to 25 judges.",
];
/// The styles of each document's lines. A dash is a blank line.
const DOCUMENTS: [[&str; 5]; 3] = [
    ["heading 1", "number 0", "number 0", "number 0", ""],
    ["number 0", "number 0", "number 1", "number 0", "number 0"],
    ["", "", "-", "quote", ""],
];

/// Plays each pair that this run takes, and gives those for which `judge` gave each verdict.
fn survey(
    judge: impl Fn([Writer; 3], &Reading, Action, usize) -> Result<Option<(&'static str, String)>>,
) -> Result<BTreeMap<&'static str, Vec<String>>> {
    let (mut verdicts, mut nth, parts) = (BTreeMap::<_, Vec<_>>::new(), 0_u64, seeds(1));
    for styles in DOCUMENTS {
        let line = |(style, text): (&str, &str)| match style {
            "-" => Default::default(),
            _ => (style.into(), text.into()),
        };
        let lines = Vec::from_iter(styles.into_iter().zip(SENTENCES).map(line));
        let all = actions(&lines);
        for (salt, &moving) in all.iter().filter(|it| matches!(it, Action::Move(..))).enumerate() {
            let team = office(salt as u8, &lines)?;
            for other in 0..all.len() {
                nth += 1;
                if parts.clone().any(|it| it % PARTS == nth % PARTS)
                    && let Some((verdict, story)) = judge(team.clone(), &lines, moving, other)?
                {
                    verdicts
                        .entry(verdict)
                        .or_default()
                        .push(format!("{styles:?} {moving:?} {story}"));
                }
            }
        }
    }
    println!("{:?}", BTreeMap::from_iter(verdicts.iter().map(|it| (it.0, it.1.len()))));
    Ok(verdicts)
}

fn texts(lines: &Reading) -> Vec<&str> {
    lines.iter().map(|it| it.1.as_str()).collect()
}

fn sorted(mut lines: Reading) -> Reading {
    lines.sort();
    lines
}

fn assert_only(verdicts: &BTreeMap<&str, Vec<String>>, allowed: &[&str]) {
    let wrong = verdicts.iter().filter(|it| !allowed.contains(it.0));
    let told = wrong
        .flat_map(|(verdict, stories)| stories.iter().map(move |it| format!("{verdict}: {it}\n")));
    let told = String::from_iter(told);
    assert!(told.is_empty(), "{told}");
}

#[test]
fn one_choice_gives_moved_lines_with_whatever_a_colleague_did_to_them() -> Result<()> {
    let verdicts = survey(|[mut cy, mut ann, mut bob], lines, moving, other| {
        let other = actions(lines)[other];
        ann.perform(moving)?;
        bob.perform(other)?;
        cy.hear(&bob)?;
        cy.hear(&ann)?;
        ann.hear(&bob)?;
        assert_eq!(ann.cards(), cy.cards(), "{moving:?} {other:?}");
        let (meant, merged, marks) =
            (serial_outcomes(lines, [moving, other]), ann.reading(), ann.cards());
        // A second move changes the lines of the first, and the first those of the second.
        let mut choices = 0;
        while choices < 3 && !ann.cards().is_empty() && ann.use_theirs(&bob)? {
            choices += 1;
        }
        let numbers = ann.dossier.rival_formats(ann.notes_root()).len();
        let has_right_text = meant.iter().any(|it| texts(it) == texts(&ann.reading()));
        let is_right = ann.cards().is_empty() && meant.contains(&ann.reading());
        let verdict = match (marks.is_empty(), is_right) {
            (true, true) => "right",
            (false, true) if choices == 1 => "right after one choice",
            (false, true) if matches!(other, Action::Move(..)) => "right after a choice for each",
            (true, false) => "silent",
            // A sub-clause that is parted from its clause, or a line that breaks a list, has a mark of its own.
            _ if numbers > 0 && numbers == ann.cards().len() && has_right_text => "marked number",
            // Nobody can say where a joined line belongs.
            _ if matches!(other, Action::Join(_)) => "marked join",
            // Two who each change which line is first, or one who types where a new first line goes, get a mark.
            _ if other.is_at_top() || matches!(moving, Action::Move(.., 0)) => "marked at the top",
            _ if moving.is_at_top()
                && other.rewording(lines).is_none()
                && !matches!(other, Action::SubClause(_)) =>
            {
                "marked at the top"
            }
            // Where two moves overlap, choosing for each line in turn can mix their orders.
            _ if matches!(other, Action::Move(..))
                && ann.cards().is_empty()
                && sorted(ann.reading()) == sorted(lines.clone()) =>
            {
                "in a mixed order"
            }
            _ => "unsettled",
        };
        Ok(Some((
            verdict,
            format!("{other:?}\n {merged:?}\n {marks:?}\n {:?}\n {:?}", ann.reading(), ann.cards()),
        )))
    })?;
    assert_only(
        &verdicts,
        &[
            "right",
            "right after one choice",
            "right after a choice for each",
            "in a mixed order",
            "marked number",
            "marked join",
            "marked at the top",
        ],
    );
    Ok(())
}

#[test]
fn undoing_the_choice_gives_back_the_lines_and_their_styles() -> Result<()> {
    let verdicts = survey(|[_, mut ann, mut bob], lines, moving, other| {
        let other = actions(lines)[other];
        ann.perform(moving)?;
        bob.perform(other)?;
        ann.hear(&bob)?;
        let (before, collisions) = (ann.reading(), ann.dossier.collisions());
        let mut offers = collisions.iter().filter(|it| it.is_of_lines());
        let Some((collision, wording)) = offers.find_map(|it| Some((it, it.wordings.first()?)))
        else {
            return Ok(None);
        };
        let choice = ann.rule(collision, Ruling::Wording(wording))?;
        ann.unchoose(choice)?;
        let verdict = if ann.reading() == before { "right" } else { "wrong" };
        Ok(Some((verdict, format!("{other:?}\n {before:?}\n {:?}", ann.reading()))))
    })?;
    assert_only(&verdicts, &["right"]);
    Ok(())
}

#[test]
fn excluding_either_leaves_just_what_the_other_did() -> Result<()> {
    let verdicts = survey(|[cy, mut ann, mut bob], lines, moving, other| {
        let other = actions(lines)[other];
        ann.perform(moving)?;
        bob.perform(other)?;
        for (kept, removed) in [(&ann, &bob), (&bob, &ann)] {
            let mut cy = cy.clone();
            cy.remove(removed)?;
            cy.hear(&ann)?;
            cy.hear(&bob)?;
            if cy.reading() != kept.reading() || !cy.cards().is_empty() {
                return Ok(Some((
                    "wrong",
                    format!("{other:?}\n {:?}\n {:?}", cy.reading(), cy.cards()),
                )));
            }
        }
        Ok(Some(("right", String::new())))
    })?;
    assert_only(&verdicts, &["right"]);
    Ok(())
}

/// Bob does something once he has the move, which is then excluded.
fn built_on_excluded_moves() -> Result<BTreeMap<&'static str, Vec<String>>> {
    survey(|[mut cy, mut ann, mut bob], lines, moving, other| {
        ann.perform(moving)?;
        bob.hear(&ann)?;
        let moved = bob.reading();
        let Some(&other) = actions(&moved).get(other) else { return Ok(None) };
        bob.perform(other)?;
        cy.remove(&ann)?;
        cy.hear(&bob)?;
        let (merged, marks) = (cy.reading(), cy.cards());
        let is_settled = !marks.is_empty() && cy.use_theirs(&bob)? && cy.cards().is_empty();
        // Where each line then belongs is open to opinion, but not which lines there are.
        let [meant, found] = [bob.reading(), cy.reading()].map(sorted);
        let is_at_top = moving.is_at_top() || other.is_at_top();
        let verdict = match (marks.is_empty(), meant == found) {
            (true, true) => "right",
            // The line that Bob joined to the copy, or the copy to, is no longer its neighbour.
            (true, false) if matches!(other, Action::Join(_)) && merged == *lines => "right",
            (false, true) if is_settled => "right after one choice",
            (true, false) => "silent",
            _ if matches!(other, Action::Join(_)) => "marked join",
            _ if is_at_top => "marked at the top",
            _ => "unsettled",
        };
        Ok(Some((
            verdict,
            format!("{other:?}\n {merged:?}\n {marks:?}\n {:?}\n {:?}", cy.reading(), cy.cards()),
        )))
    })
}

#[test]
fn a_change_to_lines_whose_move_is_then_excluded_is_kept_or_marked() -> Result<()> {
    assert_only(
        &built_on_excluded_moves()?,
        &["right", "right after one choice", "marked join", "marked at the top"],
    );
    Ok(())
}
