//! No revocation's fall widens what a removed person is sent, and no text goes to a key without a grant
//! that stands.

use anyhow::{Context, Result};
use tideline_core::Role;

use crate::{
    lane::serves,
    office::{Office, key},
};

/// Ann removes Ben as of his latest permission operation, which therefore falls.
fn undo_bens_last_act(office: &mut Office) -> Result<()> {
    let graph = office.peer("ann").dossier().graph();
    let last = graph.ledger().authored_by(key("ben")).last().context("Ben signed nothing")?;
    let since = graph.op_of(*last);
    office.act("ann", |view, by| view.plan_removal(by, key("ben"), Some(since)))
}

fn reads_the_secret(office: &mut Office, who: &str) -> Result<bool> {
    office.sync(who, "ann")?;
    assert!(!serves(office, who, who), "{who} was not told");
    Ok(office.text(who).contains("secret"))
}

#[test]
fn a_removal_that_lapses_and_is_repeated_bounds_what_its_subject_is_sent() -> Result<()> {
    let mut office = Office::with(&[("ben", Role::Admin), ("dee", Role::Editor)])?;
    office.remove("ben", "dee")?;
    office.sync("ben", "ann")?;
    office.write("ann", "secret")?;
    office.write("dee", "her own")?;
    undo_bens_last_act(&mut office)?;
    office.remove("ann", "dee")?;
    assert!(!reads_the_secret(&mut office, "dee")?);
    assert_eq!(office.peer("ann").dossier().excluded_passages(key("dee")).len(), 1);

    office.grant("ann", "dee", Role::Editor)?;
    office.sync("dee", "ann")?;
    assert!(office.text("dee").contains("secret"), "she is a member again");
    Ok(())
}

#[test]
fn so_does_a_lapsed_removal_of_the_admin_who_let_them_in() -> Result<()> {
    let mut office = Office::with(&[("ben", Role::Admin), ("cy", Role::Admin)])?;
    office.sync("cy", "ann")?;
    office.grant("cy", "dee", Role::Editor)?;
    office.start("dee", office.peer("cy").home());
    office.remove("ben", "cy")?;
    office.sync("ben", "ann")?;
    office.sync("cy", "ann")?;
    office.write("ann", "secret")?;
    undo_bens_last_act(&mut office)?;
    office.sync("cy", "ann")?;
    office.remove("ann", "dee")?;
    assert!(!reads_the_secret(&mut office, "dee")?);
    Ok(())
}

/// Ben let Mal in as an admin, and Mal was removed. Ann then wrote, and removed Ben for letting him in.
fn after_mals_grant_fell() -> Result<Office> {
    let mut office = Office::with(&[("ben", Role::Admin)])?;
    office.grant("ben", "mal", Role::Admin)?;
    office.start("mal", office.peer("ben").home());
    office.sync("ben", "ann")?;
    office.remove("ann", "mal")?;
    office.write("ann", "secret")?;
    undo_bens_last_act(&mut office)?;
    Ok(office)
}

#[test]
fn a_key_that_a_removed_admin_names_is_sent_no_text() -> Result<()> {
    let mut office = after_mals_grant_fell()?;
    office.grant("mal", "puppet", Role::Editor)?;
    office.start("puppet", office.peer("mal").home());
    assert!(!reads_the_secret(&mut office, "puppet")?);
    assert!(!reads_the_secret(&mut office, "mal")?);
    Ok(())
}

#[test]
fn nor_is_someone_whose_grant_fell_together_with_their_removal() -> Result<()> {
    let mut office = Office::with(&[("ben", Role::Admin)])?;
    office.grant("ben", "dee", Role::Editor)?;
    office.start("dee", office.peer("ben").home());
    office.remove("ben", "dee")?;
    office.sync("ben", "ann")?;
    office.write("ann", "secret")?;
    let graph = office.peer("ann").dossier().graph();
    let hiring = graph.op_of(graph.ledger().seats_of(key("dee"))[0].grant);
    office.act("ann", |view, by| view.plan_removal(by, key("ben"), Some(hiring)))?;
    assert!(!reads_the_secret(&mut office, "dee")?);
    Ok(())
}

/// Ann removes Eve and writes. Bob has heard of the removal alone, and lets Eve back in.
fn after_a_readmission_that_ann_has_not_heard_of() -> Result<Office> {
    let people = [("bob", Role::Admin), ("cy", Role::Editor), ("eve", Role::Editor)];
    let mut office = Office::with(&people)?;
    office.write("ann", "earlier")?;
    office.remove("ann", "eve")?;
    office.sync("bob", "ann")?;
    office.grant("bob", "eve", Role::Editor)?;
    office.write("ann", "secret")?;
    Ok(office)
}

#[test]
fn a_repeated_removal_that_crosses_a_readmission_widens_nothing() -> Result<()> {
    let mut office = after_a_readmission_that_ann_has_not_heard_of()?;
    office.remove("ann", "eve")?;
    office.sync("bob", "ann")?;
    assert!(!reads_the_secret(&mut office, "eve")?);
    assert!(office.text("eve").contains("earlier"), "she is owed the past of her first removal");
    Ok(())
}

/// Cy's seat has the secret in its past, so no choice of links could keep it out of the repetition's.
#[test]
fn nor_does_one_by_an_admin_who_was_appointed_meanwhile() -> Result<()> {
    let mut office = after_a_readmission_that_ann_has_not_heard_of()?;
    office.grant("ann", "cy", Role::Admin)?;
    office.sync("cy", "ann")?;
    office.remove("cy", "eve")?;
    office.sync("cy", "ann")?;
    office.sync("bob", "ann")?;
    assert!(!reads_the_secret(&mut office, "eve")?);
    office.remove("ann", "eve")?;
    assert!(!reads_the_secret(&mut office, "eve")?, "a third removal had seen the readmission");
    Ok(())
}

#[test]
fn a_readmission_that_the_remover_had_seen_does_earn_the_text() -> Result<()> {
    let mut office = after_a_readmission_that_ann_has_not_heard_of()?;
    office.sync("bob", "ann")?;
    office.remove("ann", "eve")?;
    assert!(reads_the_secret(&mut office, "eve")?);
    Ok(())
}

#[test]
fn a_revocation_that_a_former_admin_backdates_takes_nothing_from_what_is_owed() -> Result<()> {
    let mut office = Office::with(&[("ben", Role::Admin), ("dee", Role::Editor)])?;
    office.remove("ann", "ben")?;
    office.write("ann", "owed")?;
    office.remove("ann", "dee")?;
    office.write("ann", "secret")?;
    office.remove("ben", "dee")?;
    office.sync("ben", "ann")?;
    assert_eq!(office.peer("ann").dossier().graph().ledger().revocations_of(key("dee")).len(), 2);
    assert!(!reads_the_secret(&mut office, "dee")?);
    assert!(office.text("dee").contains("owed"));
    assert_eq!(office.peer("dee").dossier().roster().role(key("dee")), None);
    Ok(())
}
