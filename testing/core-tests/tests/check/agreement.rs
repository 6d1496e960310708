//! One history shows one dossier, and its digest tells apart whatever a user can.

use anyhow::Result;
use tideline_core::{Attribute, Change, Edit, Format, Growth, Op, Spans, Styling};
use tideline_core_tests::{
    observation::{Scope, observe},
    paths::{self, Path},
};

use crate::{
    collisions::{meet, team},
    writer::Writer,
};

/// Ann, who has deleted the heading above two clauses.
fn after_dropping_a_heading() -> Result<Writer> {
    let [mut ann, ..] = team(0, "Terms\nRent is due.\nNotice is written.")?;
    let mut styles = Spans::default();
    for (slot, style) in [(0, "heading 1"), (6, "number 0"), (19, "number 0")] {
        styles.set(Attribute::PARAGRAPH, slot..slot + 1, style);
    }
    ann.change(&[], &styles, Styling::Exact)?;
    let dropping = Change { at: 0, delete: 6, insert: String::new() };
    ann.change(&[dropping], &Spans::default(), Styling::ByLine)?;
    assert_eq!(ann.lines(), ["number 0: Rent is due.", "number 0: Notice is written."]);
    Ok(ann)
}

#[test]
fn clauses_keep_their_numbers_after_a_restart() -> Result<()> {
    paths::check(&after_dropping_a_heading()?.dossier, &[Path::Reloaded, Path::SetAside]).map(drop)
}

#[test]
fn clauses_keep_their_numbers_in_a_past_version() -> Result<()> {
    paths::check(&after_dropping_a_heading()?.dossier, &[Path::Past]).map(drop)
}

#[test]
fn a_later_record_of_a_line_prevails_whatever_its_id() -> Result<()> {
    let mut ann = after_dropping_a_heading()?;
    let (root, attribute) = (ann.root(), Attribute::GONE);
    let in_force = |ann: &Writer| ann.dossier.now().formats_in_force(root)(attribute, root);
    for value in ["kept", "gone"].repeat(4).into_iter().map(String::from) {
        let (growth, replaces) = (Growth::None, in_force(&ann));
        ann.sign(&Edit::Format(Format {
            first: root,
            last: root,
            growth,
            attribute,
            value,
            replaces,
        }))?;
        assert_eq!(in_force(&ann), Some(Op(ann.dossier.graph().end().0 - 1)));
    }
    Ok(())
}

#[test]
fn excluded_passages_are_the_same_whether_keystrokes_arrived_singly_or_together() -> Result<()> {
    let [mut ann, mut bob, mut cy] = team(0, "The pier is sold. It was cheap.")?;
    let mut watcher = cy.clone();
    let typing = (0..).zip(["N", "o", "w", " "]).map(|(at, letter)| (at, 0, letter));
    for (at, delete, letter) in typing.chain([(33, 1, ""), (32, 1, ""), (31, 1, "")]) {
        bob.splice(at, delete, letter)?;
        watcher.hear(&bob)?;
        watcher.sign(&Edit::NewDocument { name: "sources".into() })?;
    }
    cy.hear(&bob)?;
    cy.splice(2, 0, "-")?;
    ann.remove(&bob)?;
    meet([&mut watcher, &mut ann, &mut cy])?;
    assert_eq!(watcher.dossier.excluded_passages(bob.signer.key()).len(), 2);
    observe(&watcher.dossier).require_same(&observe(&cy.dossier), Scope::Operations)
}

#[test]
fn settling_a_mark_changes_the_digest_though_not_the_text() -> Result<()> {
    let [mut ann, mut bob, _] = team(0, "The price is 400 pounds.")?;
    ann.type_over("400", "500")?;
    bob.type_over("400", "900")?;
    meet([&mut ann, &mut bob])?;
    ann.choose(None)?;
    assert_eq!((ann.text(), ann.is_marked(), bob.is_marked()), (bob.text(), false, true));
    assert_ne!(ann.dossier.now().digest(), bob.dossier.now().digest());
    Ok(())
}

#[test]
fn the_same_words_by_another_author_have_another_digest() -> Result<()> {
    let [mut ann, mut bob] = Writer::pair([0; 32])?;
    [&mut ann, &mut bob].into_iter().try_for_each(|it| it.splice(0, 0, "Agreed."))?;
    assert_ne!(ann.dossier.now().digest(), bob.dossier.now().digest());
    Ok(())
}

#[test]
fn versions_are_listed_in_one_order_everywhere_and_each_after_those_that_it_holds() -> Result<()> {
    let name = |writer: &mut Writer, name: &str| -> Result<()> {
        writer.sign(&Edit::NewDocument { name: name.into() })?;
        let Writer { dossier, signer } = writer;
        let naming = dossier.plan_naming(signer.key(), &dossier.now(), name.into());
        let mut author = dossier.author(signer, 0);
        author.name_version(&naming)?;
        author.seal()?.commit();
        Ok(())
    };
    for salt in 0..8 {
        let [mut ann, mut bob] = Writer::pair([salt; 32])?;
        name(&mut ann, "First")?;
        bob.hear(&ann)?;
        let mut restored = ann.clone();
        name(&mut ann, "Hers")?;
        name(&mut restored, "Forked")?;
        name(&mut bob, "His")?;
        meet([&mut ann, &mut bob, &mut restored])?;
        name(&mut bob, "Last")?;
        ann.hear(&bob)?;
        let [hers, his] =
            [&ann, &bob].map(|it| Vec::from_iter(it.dossier.now().named_versions().map(|it| it.1)));
        assert_eq!((&hers, hers[0], hers[4]), (&his, "First", "Last"));
    }
    Ok(())
}
