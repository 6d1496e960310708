//! What is left at the hub can be collected by someone who has set excluded work aside, or declined it.

use anyhow::{Result, ensure};
use tideline_core::{Op, Role};
use tideline_mail_sim::{Lie, Office, key};
use tideline_sim::set_aside::STEPS;
use tideline_sync::limits::LOADED_EXCLUDED_BYTES;

use crate::noise;

/// Dee has written "Kept. ", which all hold, and then a great deal that only Ann has not collected.
fn with_much_of_dees_work() -> Result<Office> {
    let mut office = Office::of_editors(&["ben", "cy", "dee"])?;
    office.write("dee", "Kept. ")?;
    office.visits(&["dee", "ann", "ben", "cy"])?;
    office.write("dee", &"x".repeat(LOADED_EXCLUDED_BYTES as usize / 2))?;
    office.visits(&["dee", "ben", "cy"])?;
    Ok(office)
}

/// Ann's change of Dee's role to reader has excluded that great deal, and Cy has set it aside.
/// Ben has heard nothing since.
fn with_work_set_aside() -> Result<Office> {
    let mut office = with_much_of_dees_work()?;
    let ann = &mut office.person("ann")?.laptop;
    ann.act(0, |view, by| view.plan_grant(by, key("dee"), Role::Reader))?;
    office.visits(&["ann", "cy"])?;
    set_aside_at_cys(&mut office)?;
    Ok(office)
}

fn set_aside_at_cys(office: &mut Office) -> Result<()> {
    ensure!(office.person("cy")?.laptop.set_junk_aside(STEPS)?);
    office.restart("cy")?;
    ensure!(is_aside(office) && office.text("cy") == "Kept. ");
    Ok(())
}

fn is_aside(office: &Office) -> bool {
    office.people["cy"].laptop.replica.operations_set_aside() > 0
}

/// The author leaves what they have written, and Cy has it after one visit.
fn cy_collects_from(office: &mut Office, author: &str) -> Result<()> {
    office.visits(&[author])?;
    ensure!(office.says_all_is_left(author));
    office.visits(&["cy"])?;
    ensure!(office.text("cy") != "Kept. ", "Cy has collected nothing");
    assert_eq!(office.text("cy"), office.text(author));
    Ok(())
}

#[test]
fn an_edit_beside_the_work_that_was_kept_needs_none_of_what_is_set_aside() -> Result<()> {
    let mut office = with_work_set_aside()?;
    office.visits(&["ben"])?;
    office.person("ben")?.laptop.splice(4, 0, " well", 0)?;
    cy_collects_from(&mut office, "ben")?;
    assert!(is_aside(&office));
    Ok(())
}

#[test]
fn an_edit_that_builds_on_what_is_set_aside_brings_it_back() -> Result<()> {
    let mut office = with_work_set_aside()?;
    office.person("ben")?.laptop.splice(4, 0, "Ben's. ", 0)?;
    cy_collects_from(&mut office, "ben")
}

#[test]
fn an_edit_that_builds_on_what_was_declined_is_collected_with_that() -> Result<()> {
    let mut office = with_work_set_aside()?;
    office.write("dee", "Later. ")?;
    office.hand_over("dee", "ben")?;
    office.person("ben")?.laptop.splice(4, 0, "Ben's. ", 0)?;
    office.visits(&["dee", "cy"])?;
    office.restart("cy")?;
    cy_collects_from(&mut office, "ben")
}

/// Ann has removed Dee and told only Cy, who has set Dee's excluded work aside. Dee has since left one
/// more edit at the hub. Ben has collected that, and typed inside it.
fn with_an_edit_inside_a_removed_posters() -> Result<Office> {
    let mut office = with_much_of_dees_work()?;
    office.remove("ann", "dee")?;
    office.hand_over("ann", "cy")?;
    set_aside_at_cys(&mut office)?;
    office.write("dee", "Later. ")?;
    office.visits(&["dee", "ben"])?;
    office.person("ben")?.laptop.splice(4, 0, "Ben's. ", 0)?;
    Ok(office)
}

#[test]
fn an_edit_that_builds_on_a_removed_posters_parcel_is_collected_with_that() {
    let mut office = with_an_edit_inside_a_removed_posters().unwrap();
    office.visits(&["ben"]).unwrap();
    assert!(office.says_all_is_left("ben"));
    office.visits(&["cy"]).unwrap();
    assert_eq!(office.text("cy"), "Ben's. Kept. ", "Cy lacks Ben's edit");
}

#[test]
fn an_edit_that_builds_on_a_removed_posters_parcel_comes_once_its_author_returns() -> Result<()> {
    let mut office = with_an_edit_inside_a_removed_posters()?;
    office.visits(&["ben", "cy"])?;
    cy_collects_from(&mut office, "ben")
}

#[test]
fn a_removed_poster_has_no_more_taken_than_a_members_edit_needs() -> Result<()> {
    let mut office = with_an_edit_inside_a_removed_posters()?;
    office.visits(&["ben"])?;
    office.write("dee", "Unneeded. ")?;
    let graph = office.people["dee"].laptop.dossier().graph();
    let unneeded = graph.name(Op(graph.end().0 - 1));
    office.visits(&["dee", "cy"])?;
    let taken = office.people["cy"].laptop.dossier().graph().locate(&unneeded);
    ensure!(taken.is_none(), "Cy has taken what nobody needs");
    Ok(())
}

/// Cy passed over Dee's parcels at an earlier visit, and her report of that was lost on the way.
#[test]
fn a_chain_of_a_shunned_posters_parcels_is_fetched_again_as_far_as_it_is_needed() -> Result<()> {
    let mut office = with_an_edit_inside_a_removed_posters()?;
    for text in ["One. ", &noise(700_000), "Three. "] {
        office.write("dee", text)?;
        office.visits(&["dee"])?;
    }
    office.hub.lie = Some(Lie::Drops);
    _ = office.visit("cy");
    office.hub.lie = None;
    office.restart("cy")?;
    office.hand_over("dee", "ben")?;
    office.person("ben")?.laptop.splice(2, 0, "More. ", 0)?;
    office.write("dee", "Unneeded. ")?;
    office.visits(&["dee"])?;
    let unneeded = office.essentials("dee");
    office.visits(&["ben", "cy"])?;
    assert_eq!(office.text("cy"), "More. Ben's. Kept. ");
    ensure!(!office.holds("cy", &unneeded), "Cy has taken what nobody needs");
    Ok(())
}

#[test]
fn long_excluded_work_is_passed_on_once() -> Result<()> {
    let mut office = Office::of_editors(&["ben", "cy", "dee"])?;
    office.write("dee", &noise(2_000_000))?;
    let report = office.essentials("dee");
    office.remove("ann", "dee")?;
    office.hand_over("dee", "ann")?;
    office.visits(&["ann", "ben"])?;
    ensure!(office.holds("ben", &report), "Ben lacks the excluded work");
    let last = office.hub.last_serial();
    office.visits(&["ann", "ben"])?;
    assert_eq!(office.hub.last_serial(), last, "it is posted again");
    Ok(())
}

/// Cy holds more of it than Ann, and so has set it all aside.
#[test]
fn long_excluded_work_is_not_posted_after_every_report() -> Result<()> {
    let mut office = Office::of_editors(&["cy", "dee"])?;
    office.write("dee", "Kept. ")?;
    office.visits(&["dee", "ann", "cy"])?;
    office.remove("ann", "dee")?;
    office.visits(&["ann", "cy"])?;
    for holder in ["ann", "cy"] {
        office.write("dee", &noise(2_000_000))?;
        office.hand_over("dee", holder)?;
    }
    set_aside_at_cys(&mut office)?;
    office.visits(&["ann", "cy"])?;
    let before = office.hub.store.size_bytes();
    for _ in 0..3 {
        office.days_pass(2);
        office.visits(&["cy", "ann"])?;
    }
    ensure!(office.hub.store.size_bytes() < before + 200_000, "it is posted again");
    Ok(())
}

#[test]
fn work_that_is_set_aside_is_loaded_and_passed_on_once() -> Result<()> {
    let mut office = Office::of_editors(&["ben", "cy", "dee"])?;
    office.write("dee", "Kept. ")?;
    office.visits(&["dee", "ann", "ben", "cy"])?;
    office.remove("ann", "dee")?;
    office.visits(&["ann", "cy"])?;
    office.write("dee", &"x".repeat(LOADED_EXCLUDED_BYTES as usize / 2))?;
    let report = office.essentials("dee");
    office.hand_over("dee", "cy")?;
    set_aside_at_cys(&mut office)?;
    office.visits(&["cy", "ann", "ben"])?;
    ensure!(office.holds("ben", &report), "Ben lacks the excluded work");
    office.restart("cy")?;
    for _ in 0..3 {
        office.days_pass(20);
        office.visits(&["ann", "ben", "cy"])?;
    }
    ensure!(is_aside(&office), "it is loaded again, though everyone has reported holding it");
    Ok(())
}

#[test]
fn the_guest_of_a_removed_admin_hands_in_her_work() -> Result<()> {
    let mut office = Office::with(&[("bob", Role::Admin)], 0)?;
    office.remove("ann", "bob")?;
    office.invite("bob", "eve", Role::Editor)?;
    office.visits(&["bob", "eve"])?;
    office.write("eve", "Void. ")?;
    let work = office.essentials("eve");
    office.visits(&["eve", "ann"])?;
    ensure!(
        office.holds("ann", &work) && office.text("ann").is_empty(),
        "Ann lacks Eve's excluded work"
    );
    Ok(())
}
