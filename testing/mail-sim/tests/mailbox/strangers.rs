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

/// A hub says only how far a mailbox has lost parcels, and not whose they were.
#[test]
#[should_panic(expected = "Ann's work waits for a pause")] // Known bug.
fn junk_that_is_pushed_out_of_a_mailbox_does_not_pause_its_members() {
    let play = || {
        let mut office = Office::of_editors(&["ben"])?;
        office.hub.store = Store::open(None, 2_000_000)?;
        for _ in 0..20 {
            office.write("ann", &noise(2_000))?;
            office.visits(&["ann"])?;
            assert!(office.says_all_is_left("ann"), "Ann's work waits for a pause");
            crowd(&mut office, 4, 1_000_000);
        }
        anyhow::Ok(())
    };
    play().expect("the story plays");
}
