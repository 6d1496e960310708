//! Moving the line in which a colleague's letters were left, before anyone has chosen.

use anyhow::{Context, Result};
use tideline_core::Ruling;
use tideline_core_tests::delivery::restore;

use super::{intents::Action, office};
use crate::writer::Writer;

const LINES: [&str; 5] = [
    "The flat is on the second floor.",
    "The tenant shall keep the garden tidy.",
    "The rent is 400 pounds a month.",
    "Notice is in writing.",
    "Keys go back at the end.",
];

impl Writer {
    /// Uses a colleague's wording on the first or the last card, until there is none. It returns their number.
    fn use_all(&mut self, colleague: &Self, is_backward: bool) -> Result<usize> {
        for count in 0..5 {
            let mut cards = self.dossier.collisions();
            if is_backward {
                cards.reverse();
            }
            let Some(card) = cards.first() else { return Ok(count) };
            let theirs =
                card.wordings.iter().find(|it| it.authors.contains(&colleague.signer.key()));
            self.rule(card, theirs.map_or(Ruling::MERGED, Ruling::Wording))?;
        }
        anyhow::bail!("the cards do not end")
    }
}

#[test]
fn one_choice_clears_stray_letters_that_were_moved_on_with_their_neighbour() -> Result<()> {
    let mut wrong = Vec::new();
    let places = |line: usize| (0..=LINES.len()).filter(move |&it| it != line && it != line + 1);
    for (old, new) in
        [("400", "900"), ("The rent", "Hire"), ("month.", "week."), ("month.", "month. Zed pays.")]
    {
        for to in places(2) {
            let [_, mut ann, mut bob] =
                office(0, &LINES.map(|it| ("number 0".into(), it.into())).into())?;
            ann.perform(Action::Move(2, 1, to))?;
            match new.strip_prefix(old) {
                Some(added) => bob.splice(
                    (bob.text().find(old).context("no word")? + old.len()) as u32,
                    0,
                    added,
                )?,
                None => bob.type_over(old, new)?,
            }
            ann.hear(&bob)?;
            bob.hear(&ann)?;
            let line =
                ann.text().lines().position(|it| it.contains("garden")).context("no line")?;
            for (onward, is_bob, is_backward) in
                places(line).flat_map(|it| [(it, false, false), (it, true, true)])
            {
                let mut mover = if is_bob { bob.clone() } else { ann.clone() };
                mover.perform(Action::Move(line, 1, onward))?;
                let (text, cards) = (mover.text(), mover.cards());
                let right =
                    text.lines().map(|it| match LINES.iter().find(|&line| it.starts_with(line)) {
                        Some(line) => line.replace(old, new),
                        None => it.into(),
                    });
                let right = Vec::from_iter(right).join("\n");
                let count = mover.use_all(&bob, is_backward).unwrap_or(9);
                if (count, mover.text()) != (1, right.clone()) {
                    wrong.push(format!(
                        "{} {new} {to} {onward} {is_bob} {count} {cards:?}\n    -> {:?}",
                        mover.text() == right,
                        mover.text()
                    ));
                }
            }
        }
    }
    assert!(wrong.is_empty(), "{}\n{}", wrong.len(), wrong.join("\n"));
    Ok(())
}

/// Ann and Bob, once she has moved the rent up while he changed it, and has then moved its neighbour to the end.
fn moved_on(before: impl Fn(&mut Writer, &mut Writer) -> Result<()>) -> Result<[Writer; 2]> {
    let [_, mut ann, mut bob] = office(0, &LINES.map(|it| ("number 0".into(), it.into())).into())?;
    before(&mut ann, &mut bob)?;
    ann.perform(Action::Move(2, 1, 1))?;
    bob.type_over("400", "900")?;
    ann.hear(&bob)?;
    ann.perform(Action::Move(2, 1, 5))?;
    bob.hear(&ann)?;
    assert_eq!(ann.cards(), bob.cards());
    assert_eq!(
        ann.dossier.collisions(),
        restore(&ann.dossier.snapshot(), &ann.dossier)?.collisions()
    );
    Ok([ann, bob])
}

#[test]
fn a_neighbour_that_is_moved_again_and_again_needs_no_second_choice() -> Result<()> {
    for (first, second) in [(1, 0), (1, 4), (0, 2), (0, 3), (2, 0)] {
        let [mut ann, bob] = moved_on(|_, _| Ok(()))?;
        ann.perform(Action::Move(4, 1, first))?;
        ann.perform(Action::Move(first, 1, second))?;
        let (right, cards) = (ann.text().replace("900", "").replace("400", "900"), ann.cards());
        assert_eq!((ann.use_all(&bob, false)?, ann.text()), (1, right), "{cards:?}");
    }
    Ok(())
}

#[test]
fn a_moved_neighbours_own_collision_outlasts_that_choice() -> Result<()> {
    let [mut ann, _] = moved_on(|ann, bob| {
        ann.type_over("garden", "lawn")?;
        bob.type_over("garden", "yard")
    })?;
    let card = ann.dossier.collisions().into_iter().find(|it| it.is_of_lines());
    let card = card.context("no card for the move")?;
    ann.rule(&card, Ruling::Wording(&card.wordings[0]))?;
    assert_eq!(ann.wordings(), [["lawn", "yard"].map(|it| LINES[1].replace("garden", it))]);
    Ok(())
}

#[test]
fn undoing_that_choice_leaves_the_stray_letters_marked() -> Result<()> {
    let [mut ann, bob] = moved_on(|_, _| Ok(()))?;
    let (text, card) = (ann.text(), ann.dossier.collisions().remove(0));
    let choice = ann.rule(&card, Ruling::Wording(&card.wordings[0]))?;
    let settled = ann.text();
    ann.unchoose(choice)?;
    assert_eq!(ann.text(), text);
    let cards = ann.cards();
    ann.use_all(&bob, false)?;
    assert_eq!(ann.text(), settled, "{cards:?}");
    Ok(())
}
