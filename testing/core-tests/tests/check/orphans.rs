//! Words that are added to a paragraph while a colleague deletes it are marked where they are left.

use anyhow::{Context, Result};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tideline_core::{Attribute, Dossier, Span, Spans};

use crate::{
    collisions::{copy_in_random_order, meet, team},
    seeds,
    writer::Writer,
};

const REPORT: &str =
    "Nobody objected.\nDeed of sale.\nAnonymous source. Met in May.\nLand register.";
const SECOND_NOTE: &str = "\nAnonymous source. Met in May.";
const CLERK: &str = " He is the clerk.";

/// A team that reads the report, all of whose paragraphs but the first are footnotes.
fn reporters(seed: u64) -> Result<[Writer; 3]> {
    let mut team = team(seed, REPORT)?;
    let notes = REPORT.match_indices('\n').enumerate().map(|(value, (at, _))| Span {
        attribute: Attribute::PARAGRAPH,
        slots: at as u32 + 1..at as u32 + 2,
        value,
    });
    let values = ["note 1", "note 2", "note 3"].map(String::from).into();
    team[0].format(&Spans { values, spans: notes.collect() })?;
    meet(team.each_mut())?;
    Ok(team)
}

impl Writer {
    pub fn type_after(&mut self, old: &str, new: &str) -> Result<()> {
        let at = self.text().find(old).context("no such text")? + old.len();
        self.type_word(at as u32, new, false)
    }
}

/// The text of each group of orphans, and after it their style in brackets.
fn orphans(dossier: &Dossier) -> Vec<String> {
    let root = dossier.now().documents()[0].root;
    let found = dossier.orphans(root).into_iter();
    found
        .map(|it| format!("{}[{}]", dossier.text_at(root, it.positions), it.style.unwrap_or("?")))
        .collect()
}

#[test]
fn a_sentence_that_outlives_its_footnote_is_marked_however_that_was_deleted() -> Result<()> {
    let cases = [
        (SECOND_NOTE, "May.", "note 2"),
        (SECOND_NOTE, "source.", "note 2"),
        ("\nDeed of sale.", "sale.", "note 1"),
        ("\nDeed of sale.\nAnonymous source. Met in May.\nLand register.", "May.", "note 2"),
    ];
    for (seed, (deleted, after, style)) in seeds(4).flat_map(|seed| cases.map(|it| (seed, it))) {
        let [mut ann, mut bob, mut cy] = reporters(seed)?;
        match seed % 2 {
            0 => ann.type_over(deleted, "")?,
            _ => _ = ann.backspace(deleted)?,
        }
        bob.type_after(after, CLERK)?;
        meet([&mut ann, &mut bob, &mut cy])?;
        for writer in [&ann, &bob, &cy] {
            assert_eq!(orphans(&writer.dossier), [format!("{CLERK}[{style}]")], "{deleted:?}");
        }
        cy.type_over("clerk", "mayor")?;
        cy.type_over("He", "She")?;
        assert_eq!(orphans(&cy.dossier).len(), 1, "typing in it does not clear the mark");
        cy.type_over(" She is the mayor.", " She is the mayor.")?;
        assert_eq!(orphans(&cy.dossier), [""; 0], "typing it all again does");
    }
    Ok(())
}

#[test]
fn so_is_one_that_is_left_at_the_start_of_the_next() -> Result<()> {
    let [mut ann, mut bob, _] = reporters(0)?;
    ann.type_over("Anonymous source. Met in May.\n", "")?;
    bob.type_after("source.", CLERK)?;
    meet([&mut ann, &mut bob])?;
    assert_eq!(orphans(&ann.dossier).len() + ann.wordings().len(), 1, "{}", ann.text());
    Ok(())
}

#[test]
fn words_that_go_along_with_their_paragraph_or_were_seen_to_be_left_are_not_marked() -> Result<()> {
    for (is_apart, is_joined_first, tidier) in
        [(true, true, 2), (false, true, 1), (false, false, 0)]
    {
        let mut team = reporters(0)?;
        let join =
            |ann: &mut Writer| ann.splice(REPORT.find(SECOND_NOTE).unwrap_or(0) as u32, 1, "");
        for is_joining in [is_joined_first, !is_joined_first] {
            if is_joining {
                join(&mut team[0])?
            } else {
                team[1].type_after("May.", CLERK)?
            }
            if !is_apart {
                meet(team.each_mut())?;
            }
        }
        meet(team.each_mut())?;
        assert_eq!(orphans(&team[0].dossier), [""; 0]);
        team[tidier].type_over(&SECOND_NOTE[1..], "")?;
        assert_eq!(orphans(&team[tidier].dossier), [""; 0]);
    }
    Ok(())
}

#[test]
fn a_changed_word_of_a_deleted_footnote_is_asked_about_only_once() -> Result<()> {
    let [mut ann, mut bob, _] = reporters(0)?;
    ann.type_over("\nDeed of sale.", "")?;
    bob.type_over("sale", "gift")?;
    meet([&mut ann, &mut bob])?;
    let [wordings] = ann.wordings().try_into().ok().context("expected one collision")?;
    assert_eq!(orphans(&ann.dossier), [""; 0]);
    for wording in wordings.iter().map(|it| Some(it.as_str())).chain([None]) {
        let mut chooser = ann.clone();
        chooser.choose(wording)?;
        assert_eq!(orphans(&chooser.dossier), [""; 0], "{wording:?}");
    }
    Ok(())
}

/// Adds a sentence at the end of a line, or deletes a line, its text or its newline.
fn edit_lines_at_random(writer: &mut Writer, dice: &mut ChaCha8Rng) -> Result<()> {
    let text = writer.text() + "\n";
    let ends = Vec::from_iter(text.match_indices('\n').map(|it| it.0 as u32));
    let line = dice.random_range(0..ends.len());
    let (end, length) = (ends[line], ends.get(line + 1).map_or(0, |next| next - ends[line]));
    match dice.random_range(0..6) {
        0 | 1 => writer.splice(end, length, ""),
        2 => writer.splice(end, length.min(1), ""),
        3 => writer.splice(end + length.min(1), length.saturating_sub(1), ""),
        4 => {
            writer.splice(end, 0, &format!("\nSee {}.", dice.random::<u32>()))?;
            let span = Span { attribute: Attribute::PARAGRAPH, slots: end + 1..end + 2, value: 0 };
            writer.format(&Spans { values: vec!["quote".into()], spans: vec![span] })
        }
        _ => writer.type_word(end, &format!(" Add {}.", dice.random::<u32>()), false),
    }
}

#[test]
fn orphans_are_alike_in_any_order_and_work_done_in_turn_leaves_none() -> Result<()> {
    let mut marks = 0;
    for seed in seeds(120) {
        let (dice, is_in_turn) = (&mut ChaCha8Rng::seed_from_u64(seed), seed % 3 == 0);
        let mut team = reporters(seed)?;
        for _ in 0..24 {
            let other = team[dice.random_range(0..3)].clone();
            let writer = &mut team[dice.random_range(0..3)];
            if dice.random_ratio(1, 3) {
                writer.hear(&other)?;
            }
            edit_lines_at_random(writer, dice)?;
            if is_in_turn {
                meet(team.each_mut())?;
                assert_eq!(orphans(&team[0].dossier), [""; 0], "seed {seed}");
            }
        }
        if seed % 3 == 1 {
            let cy = team[2].clone();
            team[0].remove(&cy)?;
        }
        meet(team.each_mut())?;
        let shuffled = copy_in_random_order(&team[0].dossier, dice)?;
        for dossier in team.iter().map(|it| &it.dossier).chain([&shuffled]) {
            assert_eq!(orphans(dossier), orphans(&team[0].dossier), "seed {seed}");
        }
        marks += orphans(&shuffled).len();
    }
    assert!(marks > 0, "the sessions must leave some orphans");
    Ok(())
}
