//! The indexes that are kept up to date, against listings that are worked out from nothing.

use anyhow::Result;
use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use tideline_core::{Anchor, Dossier, Edit, Op, Setting, graph::Effect};
use tideline_core_tests::delivery::restore;

use crate::{seeds, writer::Writer};

/// Namesakes, and names that look as if they had been numbered.
const NAMES: [&str; 7] = ["a", "a", "a", "a (2)", "a (4)", "a (02)", "a (2) (2)"];

fn random_edit(dossier: &Dossier, dice: &mut impl Rng) -> Edit {
    let (view, graph) = (dossier.now(), dossier.graph());
    let char = dice.random_range(0..graph.char_count());
    let document = graph.origin(dossier.root_of(char)).0;
    let name = NAMES.choose(dice).copied().unwrap_or_default().to_owned();
    let is_root = matches!(graph.piece(graph.origin(char).0).effect(), Effect::NewDocument { .. });
    match dice.random_range(0..8) {
        0..3 => Edit::NewDocument { name },
        3 => view.set(Setting::DocumentName(document, name)),
        4 => view.set(Setting::DocumentDeleted(document, dice.random())),
        5 => view.set(Setting::Title(name)),
        _ if is_root => Edit::Insert { anchor: Anchor::after(char), text: "x".into() },
        _ => Edit::Delete { ranges: Vec::from_iter(Some(char..char + 1)) },
    }
}

fn assert_indexes_are_true(dossier: &Dossier, seed: u64) {
    let (present, afresh) = (dossier.now(), dossier.at(dossier.graph().whole()));
    let listed = afresh.documents();
    assert_eq!((present.documents(), present.title()), (listed.clone(), afresh.title()));
    let numbered = (1..12).flat_map(|number| NAMES.map(|name| format!("{name} ({number})")));
    for name in numbered.chain(NAMES.map(String::from)) {
        let expected = listed.iter().find(|document| document.name == name);
        assert_eq!(present.document(&name).as_ref(), expected, "seed {seed}: {name}");
    }
}

#[test]
fn a_name_finds_the_document_that_is_listed_under_it() -> Result<()> {
    for seed in seeds(40) {
        let mut dice = ChaCha8Rng::seed_from_u64(seed);
        let [mut ann, mut bob] = Writer::pair(dice.random())?;
        let mut anns_other_laptop = ann.clone();
        for step in 0..60 {
            let writer = if dice.random() { &mut ann } else { &mut bob };
            writer.sign(&random_edit(&writer.dossier, &mut dice))?;
            match step {
                10 => anns_other_laptop.hear(&bob)?,
                30 => {
                    anns_other_laptop.remove(&bob)?;
                    ann.hear(&anns_other_laptop)?;
                }
                _ => ann.hear(&bob)?,
            }
            assert_indexes_are_true(&ann.dossier, seed);
        }
        assert_indexes_are_true(&restore(&ann.dossier.snapshot(), &ann.dossier)?, seed);
    }
    Ok(())
}

#[test]
fn a_clone_shows_what_it_did_however_the_original_changes() -> Result<()> {
    let [mut ann, mut bob] = Writer::pair([0; 32])?;
    let mut anns_other_laptop = ann.clone();
    // Enough to fill several pages of every kind.
    bob.splice(0, 0, &"tide ".repeat(60_000))?;
    (0..1500).try_for_each(|step| bob.splice(step * 150, 1, "x"))?;
    ann.hear(&bob)?;
    let clone = ann.dossier.clone();
    let before = (clone.now().digest(), clone.snapshot(), clone.graph().end());

    ann.splice(70_000, 90_000, "line")?;
    anns_other_laptop.remove(&bob)?;
    ann.hear(&anns_other_laptop)?;
    assert_eq!(ann.text(), "line");
    assert!(before == (clone.now().digest(), clone.snapshot(), clone.graph().end()));
    assert!(clone.now().counts(Op(before.2.0 - 1)));
    Ok(())
}

#[test]
fn the_digest_covers_hubs_versions_moves_and_unfinished_changes() -> Result<()> {
    let [mut ann, mut bob] = Writer::pair([0; 32])?;
    let root = ann.dossier.now().documents()[0].root;
    for setting in [
        Setting::Hub("hub.example".into(), true),
        Setting::Version("As filed".into(), true),
        Setting::ProvenVersion("As served".into()),
        Setting::MovedTo(Some(tideline_core::OpId([1; 32]))),
        Setting::Unfinished(ann.signer.key(), Some(ann.dossier.graph().origin(root).0)),
    ] {
        ann.sign(&Edit::Set { setting, replaces: None })?;
        assert_ne!(ann.dossier.now().digest(), bob.dossier.now().digest());
        bob.hear(&ann)?;
        assert_eq!(ann.dossier.now().digest(), bob.dossier.now().digest());
    }
    Ok(())
}

#[test]
fn the_digest_covers_documents_that_are_deleted() -> Result<()> {
    let [mut ann, mut bob] = Writer::pair([0; 32])?;
    let document = ann.dossier.graph().origin(ann.dossier.now().documents()[0].root).0;
    bob.splice(0, 0, "Only Bob could bring this back.")?;
    ann.sign(&Edit::Set { setting: Setting::DocumentDeleted(document, true), replaces: None })?;
    bob.hear(&ann)?;
    assert_ne!(ann.dossier.now().digest(), bob.dossier.now().digest());
    Ok(())
}
