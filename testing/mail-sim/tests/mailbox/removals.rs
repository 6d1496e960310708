//! A hub in use always has word of the standing removals, and a laptop uses that as soon as it can.

use anyhow::Result;
use tideline_core::Role;
use tideline_mail_sim::Office;

#[test]
fn removals_that_everyone_has_reported_are_left_again_once_they_have_expired() -> Result<()> {
    for visitor in ["ann", "cy"] {
        let mut office = Office::of_editors(&["ben", "cy"])?;
        let old_disk = office.people["ben"].laptop.home();
        office.invite("ann", "dee", Role::Editor)?;
        office.remove("ann", "dee")?;
        for _ in 0..2 {
            office.visits(&["ann", "ben", "cy"])?;
            office.days_pass(14);
        }
        office.visits(&["ben", "cy", "ann"])?;
        office.days_pass(31);
        office.visits(&[visitor])?;
        let parcels = office.hub.last_serial();
        office.visits(&[visitor])?;
        assert_eq!(office.hub.last_serial(), parcels, "they are left at every visit");
        office.restore("ben", old_disk, &[])?;
        office.visits(&["ben"])?;
        let ledger = office.people["ben"].laptop.dossier().permissions().ledger;
        assert_eq!(ledger.revocations_of(tideline_mail_sim::key("dee")).len(), 1, "{visitor}");
    }
    Ok(())
}

#[test]
fn word_of_a_removal_is_kept_across_a_restart_until_its_past_has_come() -> Result<()> {
    let mut office = Office::of_editors(&["ben", "dee"])?;
    let old_disk = office.people["ben"].laptop.home();
    office.invite("ann", "cy", Role::Editor)?;
    for _ in 0..3 {
        office.visits(&["ann", "cy", "ben", "dee"])?;
        office.days_pass(20);
    }
    office.remove("ann", "dee")?;
    office.visits(&["ann"])?;
    office.restore("ben", old_disk, &[])?;
    office.visits(&["ben"])?;
    office.restart("ben")?;
    assert!(!office.knows_of_removal("ben", "dee"));
    office.hand_over("dee", "ben")?;
    let ben = office.person("ben")?;
    ben.mailbox.heed_waiting_notices(&mut ben.laptop.replica, 0);
    assert!(office.knows_of_removal("ben", "dee"));
    Ok(())
}
