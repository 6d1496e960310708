//! A waiver keeps someone a member, and excuses no edit.

use anyhow::{Context, Result};
use tideline_core::{Deed, Notice, Role};
use tideline_core_tests::{delivery::restore, oracle};

use crate::writer::Writer;

/// Ben has removed Dee. Cat has had only word of that, and has let her back in.
fn after_a_waiver() -> Result<[Writer; 4]> {
    let [ann, mut ben, mut cat, mut dee] = Writer::team(["ann", "ben", "cat", "dee"], 4, [0; 32])?;
    ben.remove(&dee)?;
    let graph = ben.dossier.graph();
    let revocation = graph.ledger().entries().last().context("no revocation")?;
    cat.dossier.hold_notices(Vec::from_iter(Notice::of(graph, revocation)));
    cat.appoint(&dee, Role::Editor)?;
    dee.hear(&cat)?;
    dee.splice(0, 0, "beside")?;
    assert_eq!(dee.text(), "beside");
    Ok([ann, ben, cat, dee])
}

#[test]
fn edits_are_excluded_up_to_the_first_that_has_seen_the_waived_revocation() -> Result<()> {
    let [mut ann, ben, _, mut dee] = after_a_waiver()?;
    dee.hear(&ben)?;
    assert_eq!(dee.text(), "");
    dee.type_word(0, "after", false)?;
    ann.hear(&dee)?;
    for dossier in [&ann.dossier, &dee.dossier, &restore(&dee.dossier.snapshot(), &dee.dossier)?] {
        let view = dossier.now();
        assert_eq!(view.text(view.documents()[0].root), "after");
        oracle::check(&view)?;
    }
    Ok(())
}

#[test]
fn an_edit_names_a_waived_revocation_that_does_not_stand_since_it_may_come_to() -> Result<()> {
    let [mut ann, ben, _, mut dee] = after_a_waiver()?;
    let mut backer = ann.clone();
    ann.remove(&ben)?;
    dee.hear(&ann)?;
    dee.hear(&ben)?;
    dee.splice(6, 0, " after")?;
    assert_eq!(dee.text(), "beside after");

    backer.hear(&ben)?;
    let graph = backer.dossier.graph();
    let revocation = graph.op_of(graph.ledger().revocations_of(dee.signer.key())[0]);
    backer.act(&vec![Deed::Endorse(revocation)].into())?;
    dee.hear(&backer)?;
    assert_eq!(dee.text(), " after");
    oracle::check(&dee.dossier.now())
}
