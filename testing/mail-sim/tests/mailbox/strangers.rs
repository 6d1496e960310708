//! Anyone who has held a ticket can post in a dossier's own mailbox, under any number of made-up keys.

use anyhow::Result;
use tideline_core::Role;
use tideline_hub::Store;
use tideline_mail_sim::{Office, junk, key, seed};
use tideline_mailbox::{limits::SKIPPED_POSTERS, wire::MailboxId};

use crate::noise;

/// Has so many new keys each leave a parcel of this size for Ben.
fn crowd(office: &mut Office, keys: usize, bytes: usize) {
    let request = junk(MailboxId::of(office.dossier), &["ben"], bytes, false);
    for nth in 0..keys {
        let puppet = key(&format!("puppet {} {nth}", office.now_s));
        office.hub.store.answer(puppet, &request, office.now_s);
    }
}

/// Ben asks only for the parcels of people whom he knows, and a page names only some of the others.
#[test]
fn a_crowd_does_not_hide_a_new_admins_removal() -> Result<()> {
    let mut office = Office::of_editors(&["ben", "mal"])?;
    crowd(&mut office, SKIPPED_POSTERS, 0);
    office.invite("ann", "cy", Role::Admin)?;
    office.visits(&["ann", "cy"])?;
    office.remove("cy", "mal")?;
    office.write("cy", "New here. ")?;
    office.visits(&["cy"])?;
    assert!(office.says_all_is_left("cy"));
    office.write("ben", "Secret. ")?;
    office.visits(&["ben"])?;
    assert!(office.knows_of_removal("ben", "mal") && office.text("ben").contains("New here"));
    assert!(!office.hub.loot.read_with(&seed("mal")).contains("Secret"));
    Ok(())
}

#[test]
fn nor_a_newcomers_work_from_someone_who_hears_of_her_many_visits_later() -> Result<()> {
    let mut office = Office::of_editors(&["ben"])?;
    office.invite("ann", "cy", Role::Editor)?;
    office.hand_over("ann", "cy")?;
    office.person("cy")?.laptop.replica.complete();
    office.write("cy", "New here")?;
    office.visits(&["cy"])?;
    for _ in 0..6 {
        crowd(&mut office, SKIPPED_POSTERS - 2, 0);
        office.visits(&["ben"])?;
        office.restart("ben")?;
    }
    office.hand_over("ann", "ben")?;
    office.visits(&["ben"])?;
    assert_eq!(office.text("ben"), "New here");
    Ok(())
}

#[test]
fn junk_that_is_pushed_out_of_a_mailbox_does_not_pause_its_members() -> Result<()> {
    let mut office = Office::of_editors(&["ben"])?;
    office.hub.store = Store::open(None, 2_000_000)?;
    for _ in 0..20 {
        office.write("ann", &noise(2_000))?;
        office.visits(&["ann"])?;
        assert!(office.says_all_is_left("ann"), "Ann's work waits for a pause");
        crowd(&mut office, 4, 1_000_000);
    }
    Ok(())
}

#[test]
fn nor_does_junk_under_a_former_members_own_key() -> Result<()> {
    let mut office = Office::of_editors(&["ben", "mal"])?;
    office.hub.store = Store::open(None, 2_000_000)?;
    office.visits(&["ann"])?;
    office.remove("ann", "mal")?;
    for _ in 0..20 {
        office.write("ann", &noise(2_000))?;
        office.visits(&["ann"])?;
        assert!(office.says_all_is_left("ann"), "Ann's work waits for a pause");
        let request = junk(MailboxId::of(office.dossier), &[], 2_000_000, false);
        office.hub.store.answer(key("mal"), &request, office.now_s);
        crowd(&mut office, 1, 0);
    }
    Ok(())
}

/// Cy's parcel builds on Mal's, which is pushed out before Ann has read either. Mal is no member to her.
#[test]
fn the_loss_of_a_former_members_parcel_counts_if_a_colleague_has_built_on_it() -> Result<()> {
    let mut office = Office::of_editors(&["ben", "cy", "mal"])?;
    office.hub.store = Store::open(None, 2_000_000)?;
    office.visits(&["ann", "ben", "cy", "mal"])?;
    office.write("cy", "One. ")?;
    office.hand_over("cy", "mal")?;
    office.visits(&["mal"])?;
    office.write("cy", "Two. ")?;
    office.visits(&["cy"])?;
    office.hand_over("cy", "ann")?;
    office.remove("ann", "mal")?;
    // Any key for the audience that she now knows will do to keep its mark.
    let mailbox = MailboxId::of(office.dossier);
    office.hub.store.answer(
        key("ann"),
        &junk(mailbox, &["ann", "ben", "cy"], 0, false),
        office.now_s,
    );
    office.hub.store.answer(
        key("mal"),
        &junk(MailboxId([1; 32]), &[], 2_000_000, false),
        office.now_s,
    );
    crowd(&mut office, 1, 0);
    office.visits(&["ann"])?;
    assert!(office.says_all_is_left("ann"));
    office.visits(&["ben"])?;
    assert_eq!(office.text("ben"), "Two. One. ");
    Ok(())
}
