//! The old words of a comment whose text has gone are words that somebody had, and the same on every replica.

use anyhow::{Context, Result};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tideline_core::{Dossier, Edit};

use crate::{
    arrival::copy_fork_by_fork,
    collisions::{LEASE, copy_in_random_order, meet, replace_at_random, team},
    marks::essentials_of,
    seeds,
    writer::Writer,
};

fn comment(writer: &mut Writer, positions: [u32; 2]) -> Result<()> {
    let [first, last] = positions.map(|it| writer.dossier.char_at(writer.root(), it));
    let (first, last) = first.zip(last).context("no such text")?;
    writer.sign(&Edit::Comment { claimed_at_s: Some(0), first, last, text: "Why?".into() })
}

fn comment_on(writer: &mut Writer, words: &str) -> Result<()> {
    let at = writer.text().find(words).context("no such words")? as u32;
    comment(writer, [at, at + words.len() as u32 - 1])
}

fn quotes(dossier: &Dossier) -> Vec<String> {
    dossier.former_quotes(&Vec::from_iter(&dossier.now().threads()))
}

#[test]
fn people_who_delete_commented_words_apart_are_all_shown_what_one_of_them_had() -> Result<()> {
    let [mut ann, mut bob, mut cy] = team(0, "The rent is 400 pounds.")?;
    comment_on(&mut cy, "400")?;
    meet([&mut ann, &mut bob, &mut cy])?;
    ann.type_over("400", "")?;
    bob.splice(13, 0, "5")?;
    bob.backspace("4500")?;
    meet([&mut ann, &mut bob])?;
    assert_eq!(quotes(&ann.dossier), quotes(&bob.dossier));
    assert!(["400", "4500"].contains(&&*quotes(&ann.dossier)[0]));
    Ok(())
}

#[test]
fn what_a_colleague_typed_meanwhile_is_not_among_the_old_words() -> Result<()> {
    let [mut ann, mut bob, _] = team(0, "The rent is 400 pounds.")?;
    comment_on(&mut ann, "400")?;
    bob.hear(&ann)?;
    ann.type_over("400", "")?;
    bob.splice(13, 0, "5")?;
    meet([&mut ann, &mut bob])?;
    ann.type_over("5", "")?;
    bob.hear(&ann)?;
    assert_eq!([quotes(&ann.dossier), quotes(&bob.dossier)], [["400"]; 2]);
    Ok(())
}

#[test]
fn an_earlier_change_in_another_sentence_is_among_them() -> Result<()> {
    let [mut ann, mut bob, mut cy] =
        team(0, "It is let. The rent is 400 pounds. Pay it. Now sign.")?;
    cy.type_over("400", "500")?;
    bob.hear(&cy)?;
    let words = "It is let. The rent is 500 pounds. Pay it. Now sign";
    comment_on(&mut bob, words)?;
    bob.backspace(words)?;
    ann.hear(&bob)?;
    assert_eq!(quotes(&ann.dossier), [words]);
    Ok(())
}

#[test]
fn a_row_of_keystrokes_is_one_deletion_though_other_work_arrives_in_its_midst() -> Result<()> {
    let [mut ann, mut bob, mut cy] = team(0, "The rent is 123456 pounds.")?;
    comment_on(&mut ann, "123456")?;
    for digit in ["4", "3", "2", "1", "5", "6"] {
        ann.backspace(digit)?;
        cy.sign(&Edit::NewDocument { name: "other".into() })?;
        [&ann, &cy].into_iter().try_for_each(|it| bob.hear(it))?;
    }
    assert_eq!([quotes(&ann.dossier), quotes(&bob.dossier)], [["123456"]; 2]);
    Ok(())
}

#[test]
fn excluded_text_that_only_some_replicas_hold_does_not_shorten_them() -> Result<()> {
    let [mut ann, _, mut cy] = team(0, "The rent is 400 pounds.")?;
    comment_on(&mut ann, "400 pounds")?;
    cy.splice(15, 0, &"9".repeat(5000))?;
    ann.remove(&cy)?;
    ann.type_over("400 pounds", "")?;
    ann.hear(&cy)?;
    assert_eq!(quotes(&ann.dossier), ["400 pounds"]);
    Ok(())
}

#[test]
fn they_are_the_same_however_forked_and_partly_excluded_work_arrives() -> Result<()> {
    let mut quoted = 0;
    for seed in seeds(12) {
        let dice = &mut ChaCha8Rng::seed_from_u64(seed);
        let mut team = team(seed, LEASE)?;
        let mut backups = team.clone();
        for step in 0..150 {
            let [who, whom] = [0; 2].map(|_| dice.random_range(0..team.len()));
            let (other, length) = (team[whom].clone(), team[who].text().len() as u32);
            let at = dice.random_range(0..length.max(1));
            let count = dice.random_range(1..40).min(length - at);
            match dice.random_range(0..20) {
                _ if step == 100 && seed % 2 == 0 => team[0].remove(&backups[2])?,
                _ if !team[who].may_edit() => team[who].hear(&other)?,
                _ if length < 40 => team[who].splice(at, 0, LEASE)?,
                0 => std::mem::swap(&mut team[who], &mut backups[who]),
                1..5 => team[who].hear(&other)?,
                5..9 => comment(&mut team[who], [at, at + count - 1])?,
                9..11 => team[who].splice(at, count, "")?,
                _ => replace_at_random(&mut team[who], dice)?,
            }
        }
        let mut ann = team[0].clone();
        team.iter().chain(&backups).try_for_each(|it| ann.hear(it))?;
        let (whole, expected) = (&ann.dossier, quotes(&ann.dossier));
        for copy in [
            copy_in_random_order(whole, dice)?,
            copy_fork_by_fork(whole, dice)?,
            essentials_of(whole)?,
        ] {
            assert_eq!(quotes(&copy), expected, "seed {seed}");
        }
        quoted += expected.iter().filter(|it| !it.is_empty()).count();
    }
    assert!(quoted > 50, "only {quoted} comments had old words");
    Ok(())
}
