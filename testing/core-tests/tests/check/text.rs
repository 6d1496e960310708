//! The engine's text is the model's, whatever the anchors, the verdicts and the order of arrival.

use std::ops::Range;

use anyhow::{Context, Result, ensure};
use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use tideline_core::{
    Anchor, Char, Dossier, Edit, Op,
    graph::{Effect, Graph},
};
use tideline_core_tests::{
    delivery::{copy, deliver, jumble, random_packs, restore},
    enact::Enactment,
    office::prose,
    oracle::{self, Screen},
};
use tideline_model::{
    random,
    scenario::{Act, History, Operation},
};

use crate::seeds;

const SHORT_BURST: usize = 24;

/// Any well-formed change to the text in a history. Unlike an editor, this hangs text on anchors
/// that are taken, deleted or excluded, and deletes what is already gone.
fn wild_edit(dice: &mut ChaCha8Rng, graph: &Graph, links: &[Op]) -> Edit {
    let history = graph.history(links.iter().copied());
    let known = (0..graph.end().0).map(Op).filter(|&op| history.contains(graph, op));
    let makers = known.filter(|&op| !graph.chars_of(op).is_empty());
    let (documents, insertions): (Vec<_>, Vec<_>) =
        makers.partition(|&op| matches!(graph.piece(op).effect(), Effect::NewDocument { .. }));
    let Some(&document) = documents.choose(dice).filter(|_| dice.random_bool(0.97)) else {
        return Edit::NewDocument { name: "notes".into() };
    };
    let length = [1, 1, 1, 1, 2, 5, 70, 300][dice.random_range(0..8)];
    let text = prose(dice, length);
    let Some(&last) = insertions.last().filter(|_| dice.random_bool(0.95)) else {
        return Edit::Insert { anchor: Anchor::after(graph.chars_of(document).start), text };
    };
    let stretch = |dice: &mut ChaCha8Rng| -> Range<Char> {
        // A few old insertions are favourites, so that siblings and double deletions are common.
        let among = if dice.random_bool(0.4) { insertions.len().min(2) } else { insertions.len() };
        let chars = graph.chars_of(insertions[dice.random_range(0..among)]);
        let start =
            if dice.random_bool(0.4) { chars.start } else { dice.random_range(chars.clone()) };
        start..if dice.random_bool(0.4) {
            start + 1
        } else {
            dice.random_range(start..chars.end) + 1
        }
    };
    match dice.random_range(0..12) {
        10 => Edit::Insert {
            anchor: Anchor::after(stretch(dice).start).for_lines(),
            text: format!("\n{text}"),
        },
        11 => Edit::Insert {
            anchor: Anchor::before(stretch(dice).start).for_lines(),
            text: format!("\n{text}"),
        },
        0..3 => Edit::Insert { anchor: Anchor::after(graph.chars_of(last).end - 1), text },
        3..5 => Edit::Insert { anchor: Anchor::after(stretch(dice).start), text },
        5..8 => Edit::Insert { anchor: Anchor::before(stretch(dice).start), text },
        _ => {
            Edit::Delete { ranges: (0..dice.random_range(1..=2)).map(|_| stretch(dice)).collect() }
        }
    }
}

/// An unruly history in which every edit has become a burst of them, each following the last.
fn with_bursts(history: History, longest: usize, dice: &mut ChaCha8Rng) -> History {
    let mut operations = Vec::new();
    for mut operation in history.operations {
        for index in 0..if operation.act == Act::Edit { dice.random_range(0..longest) } else { 0 } {
            let id = format!("{}.{index}", operation.id);
            let prev = operation.prev.replace(id.clone());
            let after = std::mem::take(&mut operation.after);
            operations.push(Operation {
                id,
                by: operation.by.clone(),
                prev,
                after,
                act: Act::Edit,
            });
        }
        operations.push(operation);
    }
    History { name: history.name, operations }
}

fn wild_dossier(seed: u64, longest_burst: usize, dice: &mut ChaCha8Rng) -> Result<Dossier> {
    let history = with_bursts(random::history(seed, 10 + seed as usize % 40), longest_burst, dice);
    let salt = dice.random();
    let mut content = |graph: &Graph, links: &[Op]| wild_edit(dice, graph, links);
    Ok(Enactment::with_content(&history, salt, &mut content)?.dossier)
}

/// Sends a new replica everything in a random order and batching, and checks what it shows.
fn deliver_jumbled(source: &Dossier, dice: &mut ChaCha8Rng) -> Result<()> {
    let mut packs = random_packs(source.graph(), dice);
    jumble(&mut packs, dice);
    let mut replica = Dossier::new(source.id());
    let mut screen = Screen::default();
    let mut followed = Ok(());
    deliver(&mut replica, &packs, |replica, update| {
        if followed.is_ok() {
            followed = screen.follow(&update.text, &replica.now());
        }
    })?;
    followed?;
    oracle::check_text(&replica.now())?;
    // This replica has only the signatures that its packs needed, and must relay with those.
    let relayed = copy(&replica, &replica.graph().whole())?;
    let digests = |dossier: &Dossier| (dossier.now().digest(), dossier.now().essentials_digest());
    ensure!([&replica, &relayed].map(digests) == [digests(source); 2], "the replicas differ");
    Ok(())
}

#[test]
fn every_order_and_batching_shows_the_models_bytes_and_lists_the_changes_that_lead_there()
-> Result<()> {
    for seed in seeds(60) {
        let mut dice = ChaCha8Rng::seed_from_u64(seed);
        let source = wild_dossier(seed, SHORT_BURST, &mut dice)?;
        oracle::check(&source.now()).with_context(|| format!("seed {seed}"))?;
        for _ in 0..3 {
            deliver_jumbled(&source, &mut dice).with_context(|| format!("seed {seed}"))?;
        }
    }
    Ok(())
}

#[test]
fn a_text_in_thousands_of_fragments_shows_the_models_bytes_too() -> Result<()> {
    for seed in seeds(1).map(|seed| 39 + 40 * seed) {
        let mut dice = ChaCha8Rng::seed_from_u64(seed);
        let source = wild_dossier(seed, 800, &mut dice)?;
        deliver_jumbled(&source, &mut dice).with_context(|| format!("seed {seed}"))?;
    }
    Ok(())
}

#[test]
fn rivals_are_those_that_a_climb_up_the_tree_finds() -> Result<()> {
    let mut counts = [0; 2];
    for seed in seeds(30) {
        let mut dice = ChaCha8Rng::seed_from_u64(seed);
        let dossier = wild_dossier(seed, SHORT_BURST, &mut dice)?;
        let graph = dossier.graph();
        let anchor_of = |char: Char| match graph.piece(graph.origin(char).0).effect() {
            Effect::Typed { anchor, chars } | Effect::Pasted { anchor, chars } => {
                if chars.start == char { anchor } else { Anchor::after(char - 1) }
            }
            _ => panic!("a root hangs from nothing"),
        };
        for _ in 0..graph.char_count().min(300) {
            let both = [0; 2].map(|_| dice.random_range(0..graph.char_count()));
            if dossier.root_of(both[0]) != dossier.root_of(both[1]) {
                continue;
            }
            let (mut chars, mut sides) = (both, [None; 2]);
            while chars[0] != chars[1] {
                let later = usize::from(chars[1] > chars[0]);
                let anchor = anchor_of(chars[later]);
                (chars[later], sides[later]) = (anchor.char, Some(anchor.side));
            }
            let are_rivals = sides[0].is_some() && sides[0] == sides[1];
            assert_eq!(dossier.are_rivals(both), are_rivals, "seed {seed}");
            counts[usize::from(are_rivals)] += 1;
        }
    }
    assert!(counts.iter().all(|&it| it > 100), "{counts:?}");
    Ok(())
}

#[test]
fn a_past_version_shows_what_a_replica_that_held_only_it_would() -> Result<()> {
    for seed in seeds(40) {
        let mut dice = ChaCha8Rng::seed_from_u64(!seed);
        let source = wild_dossier(seed, SHORT_BURST, &mut dice)?;
        let graph = source.graph();
        for _ in 0..4 {
            let version = graph.history([(); 2].map(|()| Op(dice.random_range(0..graph.end().0))));
            let view = source.at(version.clone());
            oracle::check(&view).with_context(|| format!("seed {seed}"))?;
            assert_eq!(view.digest(), copy(&source, &version)?.now().digest(), "seed {seed}");
        }
    }
    Ok(())
}

#[test]
fn the_essentials_and_their_past_decide_all_that_is_shown() -> Result<()> {
    for seed in seeds(40) {
        let source = wild_dossier(seed, SHORT_BURST, &mut ChaCha8Rng::seed_from_u64(seed))?;
        let (view, graph) = (source.now(), source.graph());
        let lean = copy(&source, &graph.history(view.essentials().tips(graph)))?;
        assert_eq!(lean.now().digest(), view.digest(), "seed {seed}");
        assert_eq!(lean.now().essentials_digest(), view.essentials_digest(), "seed {seed}");
    }
    Ok(())
}

#[test]
fn a_replica_restored_from_a_snapshot_carries_on_as_the_original_would() -> Result<()> {
    for seed in seeds(40) {
        let dice = &mut ChaCha8Rng::seed_from_u64(seed);
        let source = wild_dossier(seed, if seed % 10 == 0 { 120 } else { SHORT_BURST }, dice)?;
        let mut replica = Dossier::new(source.id());
        for pack in random_packs(source.graph(), dice) {
            replica.receive(&pack)?;
            if dice.random_ratio(1, 8) {
                let restored = restore(&replica.snapshot(), &replica)?;
                ensure!(
                    restored.snapshot() == replica.snapshot(),
                    "seed {seed}: something was lost"
                );
                replica = restored;
            }
        }
        oracle::check(&replica.now())?;
        let relayed = copy(&replica, &replica.graph().whole())?;
        ensure!(
            relayed.now().digest() == source.now().digest(),
            "seed {seed}: the replicas differ"
        );
    }
    Ok(())
}

#[test]
fn a_snapshot_is_refused_with_the_same_operations_in_another_order() -> Result<()> {
    let dice = &mut ChaCha8Rng::seed_from_u64(0);
    let source = wild_dossier(30, SHORT_BURST, dice)?;
    let mut reordered = Dossier::new(source.id());
    deliver(&mut reordered, &random_packs(source.graph(), dice), |_, _| {})?;
    ensure!(reordered.graph().ids().ne(source.graph().ids()), "the order should have changed");
    ensure!(restore(&source.snapshot(), &reordered).is_err());
    Ok(())
}
