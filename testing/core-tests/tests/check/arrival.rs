//! A collision is the same in every part, in whatever order forked and partly excluded work arrives.
//!
//! Replicas number operations and characters as they arrive, and cut forked logs into branches and
//! keystrokes into rows accordingly. None of that may show in a collision, or in the choice that settles it.

use std::collections::BTreeSet;

use anyhow::Result;
use rand::{Rng, SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;
use tideline_core::{
    Attribute, Char, Dossier, Edit, Format, Growth, Move, Op, OpId, Role, Ruling, Span, Spans,
    Survey, graph::Cut, limits,
};
use tideline_core_tests::{
    delivery::{deliver, packs, restore},
    paths,
};

use crate::{
    collisions::{
        LEASE, PortableCollision, copy_in_random_order, meet, portable, replace_at_random, team,
    },
    marks::{choose_at_random, essentials_of, import_at_random, rewrite_at_random},
    seeds,
    writer::Writer,
};

const NAMES: [&str; 5] = ["ann", "bob", "cy", "dee", "eve"];

/// A character, by the id of its insertion and its offset in that.
type Place = (OpId, u32);

/// One note of a choice: whether it is the choice itself, where it is, and the earlier edits that it names.
type Note = (bool, Place, BTreeSet<OpId>);

/// All that a replica has to say about collisions, in terms that mean the same on every replica.
#[derive(Debug, PartialEq)]
struct Account {
    places: BTreeSet<Place>,
    collisions: Vec<PortableCollision>,
    follow_moves: Vec<bool>,
    formats: String,
    /// What Ann would sign to leave each collision as it is.
    choices: Vec<BTreeSet<Note>>,
}

fn place_of(dossier: &Dossier, char: Char) -> Place {
    let (insertion, chars) = dossier.graph().origin(char);
    (dossier.graph().id(insertion), char - chars.start)
}

fn account_of(dossier: &Dossier, ann: &Writer) -> Result<Account> {
    let (collisions, mut choices) = (dossier.collisions(), Vec::new());
    for collision in collisions.iter().filter(|_| ann.may_edit()) {
        let mut ann = Writer { dossier: dossier.clone(), signer: ann.signer.clone() };
        ann.rule(collision, Ruling::MERGED)?;
        let (graph, end) = (ann.dossier.graph(), dossier.graph().end());
        let ids = |ops: Vec<Op>| ops.into_iter().filter(|&it| it < end).map(|it| graph.id(it));
        let notes = graph.pieces(end..graph.end()).filter_map(|piece| match piece.edit()? {
            Edit::Mark { at, sides } => Some((false, place_of(dossier, at), ids(sides).collect())),
            Edit::Choose { at, marks, .. } => {
                Some((true, place_of(dossier, at), ids(marks).collect()))
            }
            _ => None,
        });
        let (marks, settled): (Vec<Note>, Vec<Note>) = notes.partition(|it| !it.0);
        // A choice that settles many marks is signed in parts, in any order.
        let choice = settled.into_iter().reduce(|all, it| (true, it.1, &all.2 | &it.2));
        choices.push(marks.into_iter().chain(choice).collect());
    }
    Ok(Account {
        places: Survey::of(dossier).places().map(|it| place_of(dossier, it)).collect(),
        collisions: portable(dossier),
        follow_moves: collisions.iter().map(|it| it.follows_move).collect(),
        formats: format!("{:?}", dossier.rival_formats(dossier.now().documents()[0].root)),
        choices,
    })
}

/// Checks that every way of coming to hold what Ann holds gives the same account.
fn compare_arrivals(ann: &Writer, dice: &mut ChaCha8Rng) -> Result<()> {
    let whole = &ann.dossier;
    let expected = account_of(whole, ann)?;
    let shuffled = copy_fork_by_fork(whole, dice)?;
    let copies = [
        ("restarted", restore(&shuffled.snapshot(), &shuffled)?),
        ("by forks", copy_fork_by_fork(whole, dice)?),
        ("shuffled", copy_in_random_order(whole, dice)?),
    ];
    for (name, copy) in copies {
        assert_eq!(account_of(&copy, ann)?, expected, "{name}");
    }
    // A choice signs a mark at each run of clashes, which excluded text can cut in two.
    let essential = account_of(&essentials_of(whole)?, ann)?;
    assert_eq!(Account { choices: expected.choices.clone(), ..essential }, expected);
    paths::check_all(whole)
}

/// A replica that has got the last edits of the branches in a random order, each with all that it needs.
pub fn copy_fork_by_fork(source: &Dossier, dice: &mut impl Rng) -> Result<Dossier> {
    let graph = source.graph();
    let mut tips = Vec::from_iter(graph.branches().map(|it| it.1.tip()));
    tips.shuffle(dice);
    let (mut copy, mut have, mut want) =
        (Dossier::new(source.id()), Cut::default(), Cut::default());
    for tip in [Op(0)].into_iter().chain(tips) {
        graph.add_provable_history(&mut want, [tip]);
        deliver(&mut copy, &packs(graph, &mut have, &want), |_, _| {})?;
    }
    Ok(copy)
}

#[test]
fn collisions_are_the_same_however_forked_and_partly_excluded_work_arrives() -> Result<()> {
    for seed in seeds(16) {
        println!("seed {seed}");
        let dice = &mut ChaCha8Rng::seed_from_u64(seed);
        let mut team = Writer::team(NAMES, NAMES.len(), [seed as u8; 32])?;
        // Single keystrokes in one sentence, as in a storm of the audit, or all kinds of work on several.
        let (is_storm, steps) = if seed % 2 == 0 { (true, 700) } else { (false, 80) };
        team[0].splice(0, 0, if is_storm { "ab" } else { LEASE })?;
        let first = team[0].clone();
        team.iter_mut().try_for_each(|it| it.hear(&first))?;
        let (mut backups, mut lost) = (team.clone(), Vec::new());
        let mut survey = Survey::default();
        for step in 1..=steps {
            let [who, whom] = [0; 2].map(|_| dice.random_range(0..NAMES.len()));
            let other = team[whom].clone();
            match dice.random_range(0..40) {
                0 | 1 => backups[who] = team[who].clone(),
                2 | 3 if who > 0 => {
                    lost.push(std::mem::replace(&mut team[who], backups[who].clone()))
                }
                4 if !lost.is_empty() => team[who].hear(&lost[dice.random_range(0..lost.len())])?,
                // Whoever is not entitled to is refused, and does nothing.
                5 if whom > 1 && who != whom => _ = remove_or_readmit(&mut team[who], &other),
                6..18 => team[who].hear(&other)?,
                _ if !team[who].may_edit() => team[who].hear(&other)?,
                _ if is_storm => strike_a_key(&mut team[who], dice)?,
                _ => work(&mut team[who], &other, dice)?,
            }
            survey.update(&team[0].dossier);
            if step % 20 == 0 {
                assert!(survey.places().eq(Survey::of(&team[0].dossier).places()), "seed {seed}");
            }
            if step % (steps / 2) == 0 {
                let mut ann = team[0].clone();
                team.iter().chain(&lost).try_for_each(|it| ann.hear(it))?;
                compare_arrivals(&ann, dice)?;
            }
        }
    }
    Ok(())
}

fn remove_or_readmit(admin: &mut Writer, other: &Writer) -> Result<()> {
    match admin.dossier.permissions().roster.role(other.signer.key()) {
        Some(_) => admin.remove(other),
        None => admin.appoint(other, Role::Admin),
    }
}

fn strike_a_key(writer: &mut Writer, dice: &mut impl Rng) -> Result<()> {
    let length = writer.text().len() as u32;
    let at = dice.random_range(0..=length);
    match dice.random_range(0..50) {
        0 => choose_at_random(writer, dice),
        1 | 2 if at < length => {
            let slots = at + 1..length.min(at + 20) + 1;
            let span = Span { attribute: Attribute::LINK, slots, value: 0 };
            writer.format(&Spans {
                values: vec![dice.random::<u32>().to_string()],
                spans: vec![span],
            })
        }
        3..12 if at < length => writer.splice(at, 1, ""),
        _ => {
            let letter = dice.random_range('a'..='z').to_string();
            writer.splice([0, length, at][dice.random_range(0..3)], 0, &letter)
        }
    }
}

fn work(writer: &mut Writer, other: &Writer, dice: &mut impl Rng) -> Result<()> {
    match dice.random_range(0..12) {
        0 => choose_at_random(writer, dice),
        1 => import_at_random(writer, dice),
        2 | 3 => rewrite_at_random(writer, dice),
        4 if !writer.dossier.excluded_passages(other.signer.key()).is_empty() => {
            writer.restore_all(other)
        }
        5 => writer.splice(dice.random_range(0..=writer.text().len() as u32), 0, LEASE),
        6 => {
            let text = writer.text();
            let at = dice.random_range(0..=text.len());
            let rubbed = &text[at..text.len().min(at + 40)];
            writer.backspace(rubbed)?;
            writer.type_word(dice.random_range(0..=writer.text().len() as u32), rubbed, false)
        }
        _ => replace_at_random(writer, dice),
    }
}

/// Two replicas like `start`, which have heard some writers in one order and in the reverse.
fn in_both_orders(start: &Writer, writers: &[Writer]) -> Result<[Writer; 2]> {
    let mut both = [start.clone(), start.clone()];
    writers.iter().try_for_each(|it| both[0].hear(it))?;
    writers.iter().rev().try_for_each(|it| both[1].hear(it))?;
    Ok(both)
}

/// A copy of a writer that has forked their log with an edit that changes nothing.
fn idle_fork(writer: &Writer) -> Result<Writer> {
    let mut fork = writer.clone();
    fork.sign(&Edit::Seen { tips: vec![Op(1)], forgotten: Vec::new() })?;
    Ok(fork)
}

#[test]
fn the_price_of_weighing_doubts_is_the_same_however_a_log_is_cut_into_branches() -> Result<()> {
    let [ann, mut bob, _] = team(0, "It cost  pounds.")?;
    let mut forks = Vec::new();
    for _ in 0..40 {
        bob.splice(8, 0, "9")?;
        forks.push(idle_fork(&bob)?);
    }
    let at = bob.dossier.now().documents()[0].root + 1;
    (0..limits::SENTENCE_STEPS / 64)
        .try_for_each(|_| bob.sign(&Edit::Mark { at, sides: Vec::new() }))?;
    forks.push(bob);
    let [one, other] = in_both_orders(&ann, &forks)?;
    assert_eq!(account_of(&one.dossier, &ann)?, account_of(&other.dossier, &ann)?);
    Ok(())
}

#[test]
fn formats_on_one_path_are_no_rivals_however_it_is_cut_into_branches() -> Result<()> {
    let [ann, mut bob, _] = team(0, LEASE)?;
    let first = bob.dossier.now().documents()[0].root + 1;
    let link = |value: &str, replaces| {
        let (attribute, growth, value) = (Attribute::LINK, Growth::None, value.into());
        Edit::Format(Format { first, last: first + 2, growth, attribute, value, replaces })
    };
    let earlier = bob.dossier.graph().end();
    bob.sign(&link("one", None))?;
    bob.sign(&link("two", Some(earlier)))?;
    let fork = idle_fork(&bob)?;
    // The last link ranks below the one before, which therefore cannot have seen it.
    bob.sign(&link("three", None))?;
    let [one, other] = in_both_orders(&ann, &[fork, bob])?;
    assert_eq!(account_of(&one.dossier, &ann)?, account_of(&other.dossier, &ann)?);
    Ok(())
}

#[test]
fn a_source_that_ends_in_another_document_means_the_same_whichever_came_first() -> Result<()> {
    let [mut ann, mut bob, cy] = team(0, "Notes.")?;
    for (writer, name) in [(&mut ann, "lease"), (&mut bob, "letter")] {
        writer.sign(&Edit::NewDocument { name: name.into() })?;
        writer.splice(0, 0, LEASE)?;
    }
    let mut both = in_both_orders(&cy, &[ann.clone(), bob.clone()])?;
    meet([&mut ann, &mut bob])?;
    ann.splice(0, 34, "")?;
    let [first, last] = [0, 1].map(|it| bob.dossier.now().documents()[it].root + 1);
    bob.splice(0, 34, "")?;
    let cut = Op(bob.dossier.graph().end().0 - 1);
    bob.sign(&Edit::Moved(Move { first, last, cut, copy: first..first + 1 }))?;
    for replica in &mut both {
        [&ann, &bob].into_iter().try_for_each(|it| replica.hear(it))?;
    }
    assert_eq!(account_of(&both[0].dossier, &cy)?, account_of(&both[1].dossier, &cy)?);
    Ok(())
}

#[test]
fn excluded_text_at_the_end_of_a_document_marks_nothing_far_off() -> Result<()> {
    for count in limits::CUT_SENTENCES - 2..limits::CUT_SENTENCES + 2 {
        let [mut ann, mut bob, mut cy] = team(0, "Mend the old roof")?;
        ann.type_over("old ", "")?;
        bob.type_over("old ", "")?;
        meet([&mut ann, &mut bob])?;
        ann.splice(13, 0, &format!(". {}A", "Go on. ".repeat(count)))?;
        cy.hear(&ann)?;
        cy.splice(cy.text().len() as u32, 0, "gain")?;
        ann.remove(&cy)?;
        let without = account_of(&ann.dossier, &ann)?;
        ann.hear(&cy)?;
        assert_eq!(account_of(&ann.dossier, &ann)?, without);
    }
    Ok(())
}

/// A peer keeps its survey while a dossier is rebuilt and its operations are fetched again.
#[test]
fn a_survey_is_not_carried_over_to_a_replica_that_is_numbered_otherwise() -> Result<()> {
    let [mut ann, mut bob, mut cy] = team(0, "It cost 400 pounds.")?;
    let mut blank = cy.clone();
    ann.splice(0, 2, "That")?;
    bob.splice(0, 2, "This one")?;
    let apart = [ann.clone(), bob.clone()];
    meet([&mut ann, &mut bob, &mut cy])?;
    cy.sign(&Edit::NewDocument { name: "other".into() })?;
    let mut survey = Survey::default();
    for order in [[0, 1], [1, 0]] {
        blank.dossier = Dossier::new(cy.dossier.id());
        [&apart[order[0]], &apart[order[1]], &cy].into_iter().try_for_each(|it| blank.hear(it))?;
        survey.update(&blank.dossier);
        assert!(survey.places().eq(Survey::of(&blank.dossier).places()));
    }
    Ok(())
}
