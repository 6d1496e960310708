//! A wrong bit in a hub's file costs only time.

use std::fs;

use anyhow::Result;
use tideline_hub::Store;
use tideline_mail_sim::{Office, key};

/// What Ben reads of an edit that Ann makes after the hub's file has been spoilt.
fn collected_after(spoil: impl FnOnce(&mut [u8])) -> Result<String> {
    let folder = tempfile::tempdir()?;
    let file = folder.path().join("mailboxes.db");
    let mut office = Office::of_editors(&["ben"])?;
    office.hub.store = Store::open(Some(&file), u64::MAX)?;
    office.write("ann", "One. ")?;
    office.visits(&["ann"])?;
    office.hub.store = Store::open(None, u64::MAX)?;
    let mut image = fs::read(&file)?;
    spoil(&mut image);
    fs::write(&file, image)?;
    office.hub.store = Store::open(Some(&file), u64::MAX)?;
    office.write("ann", "Two. ")?;
    // The visit at which the hub finds the damage is refused.
    _ = office.visits(&["ann"]);
    office.visits(&["ann", "ben", "ann", "ben"])?;
    Ok(office.text("ben"))
}

#[test]
fn a_file_whose_header_calls_it_read_only_is_thrown_away() -> Result<()> {
    assert_eq!(collected_after(|image| image[18] ^= 1)?, "Two. One. ");
    Ok(())
}

#[test]
fn so_is_one_in_which_a_recipient_has_become_somebody_else() -> Result<()> {
    let spoil = |image: &mut [u8]| {
        while let Some(at) = image.windows(32).position(|it| it == key("ben").0) {
            image[at + 31] ^= 1;
        }
    };
    assert_eq!(collected_after(spoil)?, "Two. One. ");
    Ok(())
}
