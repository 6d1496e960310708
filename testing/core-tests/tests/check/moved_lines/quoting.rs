//! What is offered as a colleague's wording is what they had, whatever has become of the letters they left behind.

use anyhow::{Context, Result};
use tideline_core::Ruling;

use super::{intents::Action, office};
use crate::writer::Writer;

/// Each clause, the letters of it that Bob changes, and what he types instead.
const CHANGES: [[&str; 3]; 3] = [
    ["Payment is due within 30 days.", "0", "5"],
    ["Liability is capped at $400,000.", "400", "767"],
    ["Interest is 12 per cent.", "2", "9"],
];

/// Cy, Ann and Bob, once Ann has moved some clauses up one by one while Bob changed each; and the right result.
fn crossed(salt: u8, count: usize) -> Result<([Writer; 3], Vec<String>)> {
    let (changes, others) = (&CHANGES[..count], ["Delivery is monthly.", "English law applies."]);
    let lines = [others[0]].into_iter().chain(changes.iter().map(|it| it[0])).chain([others[1]]);
    let [mut cy, mut ann, mut bob] =
        office(salt, &lines.map(|it| ("number 0".into(), it.into())).collect())?;
    for (index, [clause, old, new]) in changes.iter().enumerate() {
        ann.perform(Action::Move(index + 1, 1, index))?;
        let (start, offset) = bob.text().find(clause).zip(clause.find(old)).context("no figure")?;
        bob.splice((start + offset) as u32, old.len() as u32, new)?;
    }
    ann.hear(&bob)?;
    bob.hear(&ann)?;
    cy.hear(&ann)?;
    let changed = changes.iter().map(|[clause, old, new]| clause.replacen(old, new, 1));
    Ok(([cy, ann, bob], changed.chain(others.map(String::from)).collect()))
}

impl Writer {
    /// Uses `count` cards in the order with some number. Each must offer one of the `right` lines.
    fn use_cards(&mut self, count: usize, mut order: usize, right: &[String]) -> Result<()> {
        for left in (1..=count).rev() {
            let cards = self.dossier.collisions();
            assert_eq!(cards.len(), left, "{:?}", self.cards());
            let mut wordings = cards.iter().flat_map(|it| &it.wordings);
            assert!(wordings.all(|it| right.contains(&it.text)), "{:?}", self.cards());
            let card = &cards[order % left];
            self.rule(card, Ruling::Wording(&card.wordings[0]))?;
            order /= left;
        }
        assert_eq!((self.text(), self.cards()), (right.join("\n"), Vec::new()));
        Ok(())
    }
}

#[test]
fn clauses_that_were_moved_one_by_one_have_a_card_each_and_settle_in_any_order() -> Result<()> {
    for (count, orders) in [(2, 2), (3, 6)] {
        for (chooser, order) in (0..3).flat_map(|who| (0..orders).map(move |it| (who, it))) {
            let (mut team, right) = crossed(order as u8, count)?;
            team[chooser].use_cards(count, order, &right)?;
        }
    }
    Ok(())
}

#[test]
fn whoever_deletes_stray_digits_changes_no_offer() -> Result<()> {
    for (who, stray) in [(0, "767"), (1, "767"), (2, "767"), (0, "6"), (1, "6"), (2, "5")] {
        for order in 0..6 {
            let (mut team, right) = crossed(order as u8, 3)?;
            team[who].backspace(stray)?;
            team[who].use_cards(3, order, &right)?;
        }
    }
    Ok(())
}

#[test]
fn stray_digits_that_an_undo_typed_again_can_be_deleted_too() -> Result<()> {
    let ([_, mut ann, _], right) = crossed(0, 2)?;
    let card = ann.dossier.collisions().remove(1);
    let choice = ann.rule(&card, Ruling::Wording(&card.wordings[0]))?;
    ann.unchoose(choice)?;
    ann.backspace("767")?;
    ann.use_cards(2, 0, &right)
}
