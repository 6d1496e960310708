//! What earlier builds have left at a hub, or saved of it, is still read.
//!
//! `format-3.db` is what the programs of 27b17ac left, under this simulator's keys. Ann's editors Ben, Cy
//! and Mal had all joined, and she and Cy had written. Then she let in Dee, removed Mal, and wrote again.
//!
//! `format-5` is what the mailbox of 0035fbc6 left: the hub's file, and the history and the record of two
//! of Ann's editors. Her first edit has expired. Dee had collected it, and Ben has found that he has missed
//! something. Ann's second edit is waiting for Dee.

use std::{fs, path::Path};

use anyhow::Result;
use tideline_hub::Store;
use tideline_mail_sim::{DAY_S, Office, seed};
use tideline_mailbox::{Bookmark, Mailbox};
use tideline_sim::laptop::Home;

const OLD_TEXT: &str = "Third. Second. First. ";
const OLD_PARCELS: u32 = 9;
const DOSSIER: &str = "9a9901d8835021b79f55d122eea8fcf662f130fdaa7de188456f13fdab9b30e4";
const POSTED_AT_S: u32 = 1_799_143_906;
const FORMAT_5_DOSSIER: &str = "239ab38109ece2dabf81716d2a1473ed647827ce7a63674dc8420cd34491f4d5";
const FORMAT_5_SAVED_AT_S: u32 = 89_165_640;

/// That hub, and Ben and Dee with nothing on their laptops.
fn office(folder: &Path) -> Result<Office> {
    let names = ["ben", "dee"];
    let mut office = Office::of_editors(&names)?;
    office.dossier = DOSSIER.parse()?;
    names.into_iter().try_for_each(|name| office.restore(name, Home::default(), &[]))?;
    fs::write(folder.join("mailboxes.db"), include_bytes!("format-3.db"))?;
    office.hub.store = Store::open(Some(&folder.join("mailboxes.db")), u64::MAX)?;
    office.now_s = POSTED_AT_S + DAY_S;
    office.hub.store.expire(office.now_s);
    Ok(office)
}

#[test]
fn the_work_and_the_removal_that_an_earlier_build_left_are_collected() -> Result<()> {
    let folder = tempfile::tempdir()?;
    let mut office = office(folder.path())?;
    office.visits(&["dee"])?;
    assert_eq!(office.text("dee"), OLD_TEXT);
    assert!(office.people["dee"].laptop.replica.is_complete());
    assert!(office.knows_of_removal("dee", "mal"));
    Ok(())
}

/// An old label does not say what it builds on, so nobody could tell when that has gone.
#[test]
fn what_is_said_to_be_left_does_not_rest_on_an_earlier_builds_parcels() -> Result<()> {
    let folder = tempfile::tempdir()?;
    let mut office = office(folder.path())?;
    office.visits(&["ben"])?;
    office.write("ben", "Secret. ")?;
    office.visits(&["ben"])?;
    assert!(office.says_all_is_left("ben"));
    assert!(!office.hub.loot.read_with(&seed("mal")).contains("Secret"));
    office.hub.hidden.extend(1..=OLD_PARCELS);
    office.visits(&["dee"])?;
    assert_eq!(office.text("dee"), format!("Secret. {OLD_TEXT}"));
    Ok(())
}

#[test]
fn a_saved_cursor_is_kept_and_a_saved_doubt_becomes_a_gap() -> Result<()> {
    let (folder, saved) = (tempfile::tempdir()?, Path::new("tests/mailbox/format-5"));
    let mut office = Office::of_editors(&["ben", "dee"])?;
    fs::copy(saved.join("mailboxes.db"), folder.path().join("mailboxes.db"))?;
    office.hub.store = Store::open(Some(&folder.path().join("mailboxes.db")), u64::MAX)?;
    (office.dossier, office.now_s) = (FORMAT_5_DOSSIER.parse()?, FORMAT_5_SAVED_AT_S);
    for name in ["ben", "dee"] {
        let [pack, record] =
            ["pack", "record"].map(|it| fs::read(saved.join(name).with_extension(it)));
        let record = record?;
        office.restore(name, Home::default(), &[])?;
        let person = office.person(name)?;
        person.laptop.replica.import(&pack?, 0)?;
        person.laptop.replica.complete();
        person.mailbox = Mailbox::restore(&record, &person.laptop.replica);
        assert!(Bookmark::decode(&record).is_some());
        office.restart(name)?;
    }
    office.visits(&["ben"])?;
    assert!(!office.says_all_is_collected("ben"));
    office.visits(&["dee"])?;
    assert!(office.says_all_is_collected("dee"));
    office.visits(&["ben"])?;
    assert!(office.says_all_is_collected("ben") && office.says_all_is_left("ben"));
    assert_eq!([office.text("ben"), office.text("dee")], ["Waiting. Missed. "; 2]);
    Ok(())
}
