//! Marks follow from the operations that are held and from which of them count, and from nothing else.
//!
//! In each session people type, move text, import, choose and restore. One of them works from a
//! backup as well, and another is removed part of the way through, unknown to the rest.

use anyhow::Result;
use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use tideline_core::{Dossier, Revision, Ruling, Survey, graph::Cut};
use tideline_core_tests::delivery::{deliver, packs, restore};

use crate::{
    collisions::{LEASE, copy_in_random_order, meet, portable, replace_at_random, team},
    seeds,
    writer::Writer,
};

const STEPS: usize = 40;

/// Something that a writer does, given a colleague and the one who is removed.
type Action = fn(&mut Writer, &Writer, &Writer, &mut ChaCha8Rng) -> Result<()>;

#[test]
fn marks_are_the_same_in_any_order_of_arrival_and_without_the_excluded_work() -> Result<()> {
    // The last session once failed.
    play_sessions(seeds(100).chain([500133]), act_at_random)
}

#[test]
fn so_are_the_marks_of_rewritten_sentences_and_of_long_passages_that_are_restored() -> Result<()> {
    // The last three sessions once failed.
    play_sessions(seeds(25).chain([10137, 11193, 100297]), |writer, other, removed, dice| {
        let is_removed = writer.signer.key() == removed.signer.key();
        let has_passages = !writer.dossier.excluded_passages(removed.signer.key()).is_empty();
        match dice.random_range(0..4) {
            _ if !writer.may_edit() => writer.hear(other),
            0 | 1 if is_removed && writer.text().len() < 300 => {
                let passage = String::from_iter((0..12).map(|it| format!("Go on {it}. ")));
                writer.splice(dice.random_range(0..=writer.text().len() as u32), 0, &passage)
            }
            0 if has_passages => writer.restore_all(removed),
            1 => rewrite_at_random(writer, dice),
            2 => writer.hear(other),
            _ => act_at_random(writer, other, removed, dice),
        }
    })
}

impl Writer {
    pub fn may_edit(&self) -> bool {
        self.dossier.permissions().roster.role(self.signer.key()).is_some()
    }
}

fn play_sessions(seeds: impl Iterator<Item = u64>, act: Action) -> Result<()> {
    let mut marks = 0;
    for seed in seeds {
        println!("seed {seed}");
        let dice = &mut ChaCha8Rng::seed_from_u64(seed);
        let [ann, bob, cy] = team(seed, LEASE)?;
        let (blank, mut writers) = (ann.clone(), [ann, bob.clone(), cy, bob]);
        let (removal, mut survey) = (dice.random_range(0..STEPS), Survey::default());
        for step in 0..STEPS {
            let (other, cy) = (writers[dice.random_range(0..4)].clone(), writers[2].clone());
            if step == removal {
                writers[0].remove(&cy)?;
            }
            act(&mut writers[dice.random_range(0..4)], &other, &cy, dice)?;
            survey.update(&writers[0].dossier);
            assert!(survey.places().eq(Survey::of(&writers[0].dossier).places()), "seed {seed}");
        }

        let mut orders = [blank.clone(), blank];
        writers.iter().try_for_each(|it| orders[0].hear(it))?;
        writers.iter().rev().try_for_each(|it| orders[1].hear(it))?;
        meet(writers.each_mut())?;
        let whole = &writers[0].dossier;
        let copies = [
            ("forward", orders[0].dossier.clone()),
            ("backward", orders[1].dossier.clone()),
            ("shuffled", copy_in_random_order(whole, dice)?),
            ("restarted", restore(&whole.snapshot(), whole)?),
            ("essential", essentials_of(whole)?),
        ];
        for (name, copy) in copies {
            assert_eq!(portable(&copy), portable(whole), "seed {seed}, {name}");
        }
        marks += whole.collisions().len();
        for _ in 0..STEPS.max(whole.collisions().len()) {
            choose_at_random(&mut writers[0], dice)?;
            survey.update(&writers[0].dossier);
            assert!(survey.places().eq(Survey::of(&writers[0].dossier).places()), "seed {seed}");
        }
        assert_eq!(writers[0].dossier.collisions(), [], "seed {seed}");
    }
    assert!(marks > 0, "the sessions must make some collisions");
    Ok(())
}

fn act_at_random(
    writer: &mut Writer,
    other: &Writer,
    removed: &Writer,
    dice: &mut ChaCha8Rng,
) -> Result<()> {
    match dice.random_range(0..10) {
        0..3 => writer.hear(other),
        _ if !writer.may_edit() => Ok(()),
        3 | 4 => choose_at_random(writer, dice),
        5 if !writer.dossier.excluded_passages(removed.signer.key()).is_empty() => {
            writer.restore_all(removed)
        }
        6 => import_at_random(writer, dice),
        _ => replace_at_random(writer, dice),
    }
}

pub fn choose_at_random(writer: &mut Writer, dice: &mut impl Rng) -> Result<()> {
    let collisions = writer.dossier.collisions();
    let Some(collision) = collisions.choose(dice) else { return Ok(()) };
    let ruling = collision.wordings.choose(dice).map_or(Ruling::MERGED, Ruling::Wording);
    writer.rule(collision, ruling).map(drop)
}

/// Cuts a sentence, and types or pastes it elsewhere with a word changed.
pub fn rewrite_at_random(writer: &mut Writer, dice: &mut impl Rng) -> Result<()> {
    let text = writer.text();
    let sentences = Vec::from_iter(text.split_inclusive(". "));
    let Some(&sentence) = sentences.choose(dice) else { return Ok(()) };
    writer.type_over(sentence, "")?;
    let (at, rewritten) =
        (dice.random_range(0..=writer.text().len() as u32), sentence.replacen(' ', " now ", 1));
    match dice.random_bool(0.5) {
        true => writer.type_word(at, &rewritten, false),
        false => writer.splice(at, 0, &rewritten),
    }
}

/// Replaces a stretch in each half of the text, in one change.
pub fn import_at_random(writer: &mut Writer, dice: &mut impl Rng) -> Result<()> {
    let (root, half) = (writer.dossier.now().documents()[0].root, writer.text().len() as u32 / 2);
    let mut replacements = Vec::new();
    for start in [0, half] {
        let at = dice.random_range(0..=half);
        let splice = writer.dossier.splice(root, start + at, dice.random_range(0..=half - at))?;
        replacements.push((splice, format!("{} ", dice.random_range(0..1000))));
    }
    let mut author = writer.dossier.author(&writer.signer, 0);
    author.revise(&[Revision::Replace { root, replacements }])?;
    author.seal()?.commit();
    Ok(())
}

/// A replica that holds no more of the excluded work than the rest refers to.
pub fn essentials_of(source: &Dossier) -> Result<Dossier> {
    let (graph, mut wanted) = (source.graph(), Cut::default());
    graph.add_provable_history(&mut wanted, source.now().essentials().tips(graph));
    let mut copy = Dossier::new(source.id());
    deliver(&mut copy, &packs(graph, &mut Cut::default(), &wanted), |_, _| {})?;
    Ok(copy)
}
