//! Hubs that lie, and members who post what cannot be used.

use anyhow::Result;
use tideline_core::Role;
use tideline_mailbox::{Mailbox, VisitError};

use tideline_mail_sim::{DAY_S, Lie, Office, Sabotage, key, seed};

#[test]
fn a_member_who_always_gets_in_first_with_spoilt_parcels_costs_one_visit_by_each_side() -> Result<()>
{
    for sabotage in [Sabotage::Garbage, Sabotage::BadWraps(key("ben"))] {
        let mut office = Office::of_editors(&["ben", "cy", "mal"])?;
        office.person("mal")?.sabotage = Some(sabotage);
        office.write("cy", "Urgent")?;
        office.hand_over("cy", "ann")?;
        office.hand_over("ann", "mal")?;
        _ = office.visit("mal");
        office.visits(&["ann", "ben"])?;
        assert_eq!(office.text("ben"), "", "{sabotage:?} did not fool Ann");

        _ = office.visit("mal");
        office.visits(&["ann", "ben"])?;
        assert_eq!(office.text("ben"), "Urgent", "{sabotage:?}");
    }
    Ok(())
}

#[test]
fn nor_can_he_keep_two_colleagues_apart_by_calling_his_garbage_optional() -> Result<()> {
    let mut office = Office::of_editors(&["ben", "cy", "mal"])?;
    office.person("mal")?.sabotage = Some(Sabotage::OptionalGarbage);
    office.write("cy", "Urgent")?;
    office.hand_over("cy", "ann")?;
    office.hand_over("ann", "mal")?;
    for expected in ["", "Urgent"] {
        _ = office.visit("mal");
        office.visits(&["ann", "ben"])?;
        assert_eq!(office.text("ben"), expected);
    }
    Ok(())
}

#[test]
fn an_author_posts_her_own_work_whatever_he_says_that_he_has_left() -> Result<()> {
    for sabotage in [Sabotage::Garbage, Sabotage::OptionalGarbage, Sabotage::BadWraps(key("ben"))] {
        let mut office = Office::of_editors(&["ben", "mal"])?;
        office.person("mal")?.sabotage = Some(sabotage);
        office.write("ann", "Urgent")?;
        office.hand_over("ann", "mal")?;
        _ = office.visit("mal");
        office.restart("ann")?;
        office.visits(&["ann"])?;
        assert!(office.says_all_is_left("ann"));
        office.visits(&["ben"])?;
        assert_eq!(office.text("ben"), "Urgent", "{sabotage:?}");
    }
    Ok(())
}

#[test]
fn nor_by_saying_that_he_has_left_word_of_a_removal() -> Result<()> {
    let mut office = Office::of_editors(&["ben", "cy", "dee", "mal"])?;
    office.person("mal")?.sabotage = Some(Sabotage::EmptyNotices);
    office.remove("ann", "dee")?;
    office.tell("ann", "cy")?;
    office.tell("ann", "mal")?;
    office.write("cy", "Urgent")?;
    for expected in ["", "Urgent"] {
        _ = office.visit("mal");
        office.visits(&["cy", "ben"])?;
        assert_eq!(office.text("ben"), expected);
    }
    Ok(())
}

#[test]
fn a_removal_ends_the_collecting_of_its_subjects_flood() -> Result<()> {
    let mut office = Office::of_editors(&["ben", "mal"])?;
    office.person("mal")?.sabotage = Some(Sabotage::Flood);
    office.write("mal", "x")?;
    (0..2).for_each(|_| _ = office.visit("mal"));
    assert!(office.hub.store.size_bytes() > 20_000_000);
    office.remove("ann", "mal")?;
    office.write("ann", "Urgent")?;
    for name in ["ann", "ben"] {
        let before = office.hub.replied_bytes;
        office.visits(&[name])?;
        let bytes = office.hub.replied_bytes - before;
        assert!(bytes < 8_000_000, "{name} collected {bytes} bytes");
    }
    assert_eq!(office.text("ben"), "Urgent");
    Ok(())
}

#[test]
fn small_parcels_share_a_block_and_one_that_lacks_an_ancestor_spoils_no_other() -> Result<()> {
    for hides_first in [false, true] {
        let mut office = Office::of_editors(&["ben", "cy"])?;
        office.write("ann", "x")?;
        office.visits(&["ann", "ben", "cy"])?;
        let first = office.hub.last_serial() + 1;
        for name in ["ann", "ann", "cy", "cy"] {
            office.write(name, name)?;
            // Cy is not shown Ann's parcels, so her own do not build on them.
            office.hub.hidden.extend(first..=office.hub.last_serial());
            office.visits(&[name])?;
        }
        office.hub.hidden = hides_first.then_some(first).into_iter().collect();
        let seams = |office: &Office| office.people["ben"].laptop.dossier().graph().seams().len();
        let before = seams(&office);
        office.visits(&["ben"])?;
        let (text, blocks) = (office.text("ben"), seams(&office) - before);
        let expected = if hides_first { (0, 2, 2) } else { (2, 2, 1) };
        assert_eq!((text.matches("ann").count(), text.matches("cy").count(), blocks), expected);
    }
    Ok(())
}

#[test]
fn a_parcel_that_the_hub_spoilt_is_asked_for_again() -> Result<()> {
    let mut office = Office::of_editors(&["ben"])?;
    office.write("ann", "Urgent")?;
    office.visits(&["ann"])?;
    office.hub.lie = Some(Lie::Misattributes);
    _ = office.visit("ben");
    assert_eq!(office.text("ben"), "");
    office.hub.lie = None;
    office.visits(&["ben", "ann", "ben"])?;
    assert_eq!(office.text("ben"), "Urgent");
    Ok(())
}

#[test]
fn work_that_the_hub_dropped_is_not_said_to_be_left() -> Result<()> {
    let mut office = Office::of_editors(&["ben"])?;
    office.write("ann", "Urgent")?;
    office.hub.lie = Some(Lie::Drops);
    assert_eq!(office.visit("ann"), Err(VisitError::Dropped));
    let ann = office.person("ann")?;
    let left = ann.mailbox.left(&ann.laptop.replica);
    assert!(left.is_some_and(|left| !left.covers(ann.laptop.replica.essentials())));
    office.hub.lie = None;
    office.visits(&["ann", "ben"])?;
    assert_eq!(office.text("ben"), "Urgent");
    Ok(())
}

#[test]
fn a_last_parcel_that_was_hidden_without_a_trace_is_found_by_the_periodic_report() -> Result<()> {
    let mut office = Office::of_editors(&["ben"])?;
    let mut written = 0;
    // The hub hides parcels at random, so Ann writes until it has hidden one.
    while office.text("ben").len() == written {
        office.write("ann", "x")?;
        written += 1;
        office.hub.lie = None;
        office.visits(&["ann"])?;
        office.hub.lie = Some(Lie::Hides);
        office.visits(&["ben"])?;
    }
    office.hub.lie = None;
    office.visits(&["ben", "ann", "ben"])?;
    assert_ne!(office.text("ben"), office.text("ann"));
    office.now_s += DAY_S;
    office.visits(&["ben", "ann", "ben"])?;
    assert_eq!(office.text("ben"), office.text("ann"));
    Ok(())
}

#[test]
fn what_follows_a_removal_is_not_sealed_for_its_subject_even_by_someone_who_relays_it() -> Result<()>
{
    let mut office = Office::of_editors(&["ben", "cy", "mal"])?;
    office.write("ann", "Before. ")?;
    office.visits(&["ann"])?;
    office.remove("ann", "mal")?;
    office.write("ann", "After. ")?;
    office.hand_over("ann", "ben")?;
    office.visits(&["ben", "mal", "cy", "ann", "mal"])?;
    // A first copy brings everything again, under keys that must be new too.
    office.invite("ann", "dee", Role::Reader)?;
    office.visits(&["ann", "dee"])?;

    assert_eq!(office.text("dee"), "After. Before. ");
    let stolen = office.hub.loot.read_with(&seed("mal"));
    assert!(stolen.contains("Before") && !stolen.contains("After"), "{stolen}");
    assert!(office.hub.loot.read_with(&seed("cy")).contains("After"));
    assert_eq!(office.hub.loot.read_with(&seed("a stranger")), "");
    Ok(())
}

#[test]
fn what_was_written_on_notice_of_a_removal_is_not_resealed_by_someone_who_was_denied_it()
-> Result<()> {
    for is_applied_before_posting in [false, true] {
        let mut office = Office::of_editors(&["ben", "cy", "mal"])?;
        office.remove("ann", "mal")?;
        let notices = office.hub.last_serial() + 1;
        office.visits(&["ann"])?;
        // Cy is shown only the notice, so what she writes does not build on the removal.
        office.hub.hidden.extend(notices + 1..=office.hub.last_serial());
        office.visits(&["cy"])?;
        let cy = office.person("cy")?;
        assert_eq!(cy.laptop.dossier().permissions().roster.role(key("mal")), None);
        office.write("cy", "Mal is gone")?;
        if is_applied_before_posting {
            office.hub.hidden.clear();
            office.person("cy")?.mailbox = Mailbox::default();
        }
        office.visits(&["cy"])?;

        // Ben is shown only her pack, and would think that Mal had been left out by accident.
        office.hub.hidden.extend(notices..office.hub.last_serial());
        office.visits(&["ben"])?;
        assert!(!office.hub.loot.read_with(&seed("mal")).contains("Mal is gone"));

        office.hub.hidden.clear();
        office.visits(&["cy", "ben"])?;
        assert_eq!(office.text("ben"), "Mal is gone");
        assert!(!office.hub.loot.read_with(&seed("mal")).contains("Mal is gone"));
    }
    Ok(())
}

#[test]
fn a_newcomers_parcels_are_passed_over_until_their_grant_comes_and_then_collected() -> Result<()> {
    let mut office = Office::of_editors(&["ben"])?;
    office.invite("ann", "cy", Role::Editor)?;
    office.hand_over("ann", "cy")?;
    office.person("cy")?.laptop.replica.complete();
    office.write("cy", "New here")?;
    office.visits(&["cy", "ben"])?;
    assert_eq!(office.text("ben"), "");
    office.hand_over("ann", "ben")?;
    office.visits(&["ben"])?;
    assert_eq!(office.text("ben"), "New here");
    Ok(())
}
