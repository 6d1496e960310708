//! A grant or revocation that has lapsed is still in the past of whoever builds on work that saw
//! it, and that matters if it ever comes back. A random session first showed the engine forgetting.

use anyhow::Result;
use tideline_core::{Anchor, Edit, Role};
use tideline_core_tests::oracle;

use crate::writer::Writer;

/// Cy does something to Dee, which Ann sees and builds on, and which lapses as Bob removes Cy.
/// Returns Ann and Dee, who have heard all that, and Ann's removal of Bob, which would undo it.
fn lapse(deed: fn(&mut Writer, &Writer) -> Result<()>) -> Result<[Writer; 3]> {
    let [mut ann, mut bob, mut cy, mut dee] =
        Writer::team(["ann", "bob", "cy", "dee"], 3, [0; 32])?;
    let mut reversal = ann.clone();
    reversal.remove(&bob)?;
    bob.appoint(&dee, Role::Editor)?;
    cy.hear(&bob)?;
    bob.remove(&cy)?;
    deed(&mut cy, &dee)?;
    ann.hear(&cy)?;
    ann.splice(0, 0, "tide")?;
    ann.hear(&bob)?;
    dee.hear(&ann)?;
    Ok([ann, dee, reversal])
}

#[test]
fn an_edit_holds_a_seat_whose_grant_had_lapsed_when_it_was_made() -> Result<()> {
    let [_, mut dee, reversal] = lapse(|cy, dee| cy.appoint(dee, Role::Editor))?;
    dee.splice(4, 0, "line")?;
    dee.hear(&reversal)?;
    assert_eq!(dee.text(), "tideline");
    oracle::check(&dee.dossier.now())
}

#[test]
fn a_grant_starts_afresh_after_a_revocation_that_had_lapsed_when_it_was_made() -> Result<()> {
    let [mut ann, dee, reversal] = lapse(Writer::remove)?;
    ann.appoint(&dee, Role::Admin)?;
    ann.hear(&reversal)?;
    assert_eq!(ann.dossier.roster().role(dee.signer.key()), Some(Role::Admin));
    oracle::check(&ann.dossier.now())
}

#[test]
fn an_edit_holds_a_seat_whose_lapsed_grant_it_reaches_only_through_its_anchor() -> Result<()> {
    let [mut ann, mut bob, mut cy, mut dee] =
        Writer::team(["ann", "bob", "cy", "dee"], 3, [0; 32])?;
    ann.remove(&bob)?;
    bob.appoint(&dee, Role::Editor)?;
    bob.remove(&cy)?;
    cy.appoint(&dee, Role::Editor)?;
    cy.splice(0, 0, "~")?;
    let anchor = Anchor::after(cy.dossier.graph().char_count() - 1);
    dee.hear(&cy)?;
    dee.hear(&bob)?;
    assert_eq!(dee.text(), "");
    dee.sign(&Edit::Insert { anchor, text: "tide".into() })?;
    dee.hear(&ann)?;
    assert_eq!(dee.text(), "~tide");
    oracle::check(&dee.dossier.now())
}
