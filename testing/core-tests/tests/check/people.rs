//! Who can give a person a name, and which names draw a warning.

use anyhow::Result;
use tideline_core::{Key, Role, Setting, appearance::NameWarning};
use tideline_core_tests::oracle;

use crate::writer::Writer;

fn rename(by: &mut Writer, who: Key, name: &str) -> Result<()> {
    let edit = by.dossier.now().set(Setting::PersonName(who, name.into()));
    by.sign(&edit)
}

/// Ann the founder, who has named Bob, and Bob, who has this role.
fn colleagues(role: Role) -> Result<[Writer; 2]> {
    let [mut ann, mut bob] = Writer::team(["ann", "bob"], 1, [0; 32])?;
    ann.appoint(&bob, role)?;
    rename(&mut ann, bob.signer.key(), "Bob")?;
    bob.hear(&ann)?;
    Ok([ann, bob])
}

fn name_on_both(pair: [&mut Writer; 2], who: Key) -> Result<Option<String>> {
    let [one, other] = pair;
    one.hear(other)?;
    other.hear(one)?;
    assert_eq!(one.dossier.now().digest(), other.dossier.now().digest());
    oracle::check(&one.dossier.now())?;
    Ok(one.dossier.now().person_name(who).map(String::from))
}

#[test]
fn an_editor_renames_nobody_even_once_promoted() -> Result<()> {
    let [mut ann, mut bob] = colleagues(Role::Editor)?;
    let [anns, bobs] = [&ann, &bob].map(|it| it.signer.key());
    rename(&mut bob, bobs, "Ann")?;
    rename(&mut bob, anns, "Bob")?;
    assert_eq!(name_on_both([&mut ann, &mut bob], bobs)?.as_deref(), Some("Bob"));
    ann.appoint(&bob, Role::Admin)?;
    assert_eq!(name_on_both([&mut ann, &mut bob], anns)?, None);
    rename(&mut bob, anns, "Ann")?;
    assert_eq!(name_on_both([&mut ann, &mut bob], anns)?.as_deref(), Some("Ann"));
    Ok(())
}

#[test]
fn a_demoted_admin_keeps_the_names_that_were_seen_and_gives_no_more() -> Result<()> {
    let [mut ann, mut bob] = colleagues(Role::Admin)?;
    let bobs = bob.signer.key();
    rename(&mut bob, bobs, "Robert")?;
    ann.hear(&bob)?;
    let before = ann.dossier.graph().whole();
    ann.appoint(&bob, Role::Editor)?;
    rename(&mut bob, bobs, "Unaware")?;
    assert_eq!(name_on_both([&mut ann, &mut bob], bobs)?.as_deref(), Some("Robert"));
    rename(&mut bob, bobs, "Aware")?;
    assert_eq!(name_on_both([&mut ann, &mut bob], bobs)?.as_deref(), Some("Robert"));
    assert_eq!(ann.dossier.at(before).person_name(bobs), Some("Robert"));
    Ok(())
}

#[test]
fn a_name_with_a_control_character_never_enters_the_graph() -> Result<()> {
    let [mut ann, bob] = colleagues(Role::Editor)?;
    for name in ["", "Bob\nAnn  admin", "Bob\u{1b}[2K", "Bob\u{9b}2K"] {
        assert!(rename(&mut ann, bob.signer.key(), name).is_err(), "{name:?}");
    }
    Ok(())
}

#[test]
fn both_of_two_similar_names_draw_a_warning_until_one_changes() -> Result<()> {
    let [mut ann, bob] = colleagues(Role::Editor)?;
    let keys = [&ann, &bob].map(|it| it.signer.key());
    let warnings = |writer: &Writer| keys.map(|key| writer.dossier.now().name_warning(key));
    assert_eq!(warnings(&ann), [None; 2]);
    rename(&mut ann, keys[0], "Воb")?;
    assert_eq!(warnings(&ann), [Some(NameWarning::SimilarName); 2]);
    rename(&mut ann, keys[0], "Ann")?;
    assert_eq!(warnings(&ann), [None; 2]);
    Ok(())
}
