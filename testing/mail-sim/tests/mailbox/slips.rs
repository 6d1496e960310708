//! Slips name what lost parcels held, and reports what has not come, so a laptop waits for just that.

use anyhow::Result;
use tideline_core::Role;
use tideline_hub::Store;
use tideline_mail_sim::{Lie, Office, junk, key};
use tideline_mailbox::{limits::QUOTA_BYTES, wire::MailboxId};

use crate::SLIP_DAYS;

/// Ann's edit has expired before Ben came for it. Dee never comes.
fn after_expiry() -> Result<Office> {
    let mut office = Office::of_editors(&["ben", "cy", "dee"])?;
    office.write("ann", "Missed. ")?;
    office.visits(&["ann"])?;
    office.days_pass(31);
    Ok(office)
}

#[test]
fn parcels_that_expire_are_no_loss_to_someone_who_holds_their_work() -> Result<()> {
    let mut office = after_expiry()?;
    office.hand_over("ann", "ben")?;
    office.visits(&["cy", "ben"])?;
    assert!(office.says_all_is_collected("ben") && !office.says_all_is_collected("cy"));
    Ok(())
}

#[test]
fn the_wait_ends_when_the_work_comes_by_any_route() -> Result<()> {
    let mut office = after_expiry()?;
    office.visits(&["ben"])?;
    office.restart("ben")?;
    assert!(!office.says_all_is_collected("ben"));
    office.hand_over("ann", "ben")?;
    assert!(office.says_all_is_collected("ben"));
    Ok(())
}

#[test]
fn a_slip_names_what_its_poster_relayed_earlier_even_if_she_loses_her_record() -> Result<()> {
    let mut office = Office::of_editors(&["ben", "cy"])?;
    office.write("ann", "Ann's. ")?;
    let early = office.people["ann"].laptop.home();
    office.write("cy", "Relayed. ")?;
    office.hand_over("cy", "ann")?;
    office.visits(&["ann"])?;
    office.days_pass(31);
    let home = office.people["ann"].laptop.home();
    office.restore("ann", home, &[])?;
    office.visits(&["ann"])?;
    office.days_pass(31);
    office.restore("ann", early, &[])?;
    office.hand_over("ann", "ben")?;
    office.visits(&["ben"])?;
    assert!(!office.says_all_is_collected("ben"));
    office.hand_over("cy", "ben")?;
    assert!(office.says_all_is_collected("ben"));
    Ok(())
}

/// The shelter is full, or the word would linger and Ben would collect it.
#[test]
fn a_removal_that_was_left_only_as_word_is_awaited_too() -> Result<()> {
    let mut office = Office::of_editors(&["ben", "cy", "dee"])?;
    office.hub.store = Store::open(None, 2_000_000)?;
    office.visits(&["ann", "ben", "cy", "dee", "ann", "ben", "cy"])?;
    for nth in 0..100 {
        let request = junk(MailboxId([nth; 32]), &[], 0, true);
        office.hub.store.answer(key(&format!("puppet {nth}")), &request, office.now_s);
    }
    assert!(office.says_all_is_collected("ben"));
    office.remove("ann", "dee")?;
    office.tell("ann", "cy")?;
    office.visits(&["cy"])?;
    office.days_pass(31);
    office.visits(&["ben"])?;
    assert!(!office.knows_of_removal("ben", "dee"));
    assert!(!office.says_all_is_collected("ben"));
    office.tell("ann", "ben")?;
    assert!(office.says_all_is_collected("ben"));
    Ok(())
}

#[test]
fn whoever_finds_word_of_a_removal_gone_sends_nothing_until_a_colleague_brings_it() -> Result<()> {
    let mut office = Office::of_editors(&["ben", "cy", "dee"])?;
    office.hub.store = Store::open(None, 2_000_000)?;
    office.visits(&["ann", "ben", "cy", "dee", "ann", "ben", "cy"])?;
    for nth in 0..100 {
        let request = junk(MailboxId([nth; 32]), &[], 0, true);
        office.hub.store.answer(key(&format!("puppet {nth}")), &request, office.now_s);
    }
    office.remove("ann", "dee")?;
    office.tell("ann", "cy")?;
    office.visits(&["cy"])?;
    office.days_pass(31);
    office.write("ben", "Secret. ")?;
    office.visits(&["ben", "dee"])?;
    office.restart("ben")?;
    office.visits(&["ben", "dee", "ben", "dee"])?;
    assert!(!office.knows_of_removal("ben", "dee") && !office.says_all_is_left("ben"));
    assert!(!office.text("dee").contains("Secret"));
    office.visits(&["ann", "ben", "ann", "dee"])?;
    assert!(office.text("ann").contains("Secret") && !office.text("dee").contains("Secret"));
    Ok(())
}

#[test]
fn what_no_slip_names_is_a_gap_until_someone_answers() -> Result<()> {
    for is_spoilt in [false, true] {
        let mut office = after_expiry()?;
        office.hand_over("ann", "ben")?;
        match is_spoilt {
            true => office.hub.lie = Some(Lie::Misattributes),
            false => office.days_pass(SLIP_DAYS),
        }
        _ = office.visit("ben");
        office.hub.lie = None;
        office.visits(&["ben"])?;
        assert!(!office.says_all_is_collected("ben"));
        office.visits(&["ann", "ben"])?;
        assert!(office.says_all_is_collected("ben"));
    }
    Ok(())
}

#[test]
fn a_hub_keeps_one_slip_for_each_poster_however_often_she_posts() -> Result<()> {
    let size_after = |posts: usize| -> Result<u64> {
        let mut office = Office::of_editors(&["ben"])?;
        office.hub.store = Store::open(None, u64::MAX)?;
        (0..posts).try_for_each(|_| office.write("ann", "x").and(office.visits(&["ann"])))?;
        office.days_pass(31);
        Ok(office.hub.store.size_bytes())
    };
    assert_eq!(size_after(2)?, size_after(100)?);
    Ok(())
}

/// Ben was out when Dee left her work, and has missed nothing that was sealed for him.
#[test]
fn someone_for_whom_a_parcel_was_never_sealed_does_not_end_the_wait_for_it() -> Result<()> {
    for days in [31, SLIP_DAYS] {
        let mut office = Office::of_editors(&["ben", "dee"])?;
        office.remove("ann", "ben")?;
        office.visits(&["ann", "dee", "ben", "ann"])?;
        office.write("dee", "Missed. ")?;
        office.visits(&["dee", "ben"])?;
        let ann = &mut office.person("ann")?.laptop;
        ann.act(0, |view, by| view.plan_grant(by, tideline_mail_sim::key("ben"), Role::Editor))?;
        office.hand_over("ann", "ben")?;
        for _ in 0..days.div_ceil(20) {
            office.visits(&["ben"])?;
            office.days_pass(20);
        }
        office.visits(&["ann", "ben", "ann", "ben", "ann"])?;
        assert!(office.text("ann").is_empty() && !office.says_all_is_collected("ann"), "{days}");
        office.visits(&["dee", "ann"])?;
        assert!(office.text("ann") == "Missed. " && office.says_all_is_collected("ann"), "{days}");
    }
    Ok(())
}

#[test]
fn work_that_a_report_names_is_awaited_until_it_comes_or_its_reporter_is_removed() -> Result<()> {
    for is_removed in [false, true] {
        let mut office = Office::of_editors(&["ben"])?;
        office.write("ben", "Hidden. ")?;
        office.visits(&["ben"])?;
        office.hub.hidden.insert(office.hub.last_serial());
        office.days_pass(1);
        office.visits(&["ben", "ann"])?;
        office.restart("ann")?;
        assert!(office.awaits_reported_work("ann"));
        match is_removed {
            true => office.remove("ann", "ben")?,
            false => office.visits(&["ben", "ann"])?,
        }
        assert!(!office.awaits_reported_work("ann"));
    }
    Ok(())
}

#[test]
fn so_is_excluded_work_for_which_the_hub_has_no_room() -> Result<()> {
    let mut office = Office::of_editors(&["ben", "dee"])?;
    office.write("dee", &"x".repeat(1_000_000))?;
    office.remove("ann", "dee")?;
    office.hand_over("dee", "ann")?;
    office.spend_quota("ann", QUOTA_BYTES / 4);
    office.visits(&["ann", "ben"])?;
    assert!(office.awaits_reported_work("ben"));
    office.days_pass(2);
    office.visits(&["ann", "ben"])?;
    assert!(!office.awaits_reported_work("ben"));
    Ok(())
}

/// Ben's backup lacks what his last pack builds on, so he cannot take that pack back.
#[test]
#[should_panic(expected = "Dee is said to have collected")] // Known bug.
fn a_restored_posters_slip_still_names_a_pack_of_his_that_he_cannot_apply() {
    let play = || -> Result<Office> {
        let mut office = Office::of_editors(&["ben", "dee"])?;
        let ben = &office.people["ben"];
        let (home, record) = (ben.laptop.home(), ben.mailbox.encode(&ben.laptop.replica));
        office.write("ann", "Early. ")?;
        office.visits(&["ann", "ben", "dee"])?;
        office.days_pass(20);
        office.write("ben", "Missed. ")?;
        office.visits(&["ben", "ann"])?;
        office.restore("ben", home, &record)?;
        office.days_pass(20);
        office.write("ben", "Late. ")?;
        office.visits(&["ben"])?;
        office.hand_over("ben", "dee")?;
        office.days_pass(31);
        office.visits(&["dee"])?;
        Ok(office)
    };
    let office = play().unwrap();
    assert!(office.text("ann").contains("Missed. ") && !office.text("dee").contains("Missed. "));
    assert!(!office.says_all_is_collected("dee"), "Dee is said to have collected");
}
