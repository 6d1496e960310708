//! "Left at the hub" means that every member can collect it now.

use anyhow::{Context, Result, ensure};
use tideline_core::Role;
use tideline_hub::Store;
use tideline_mail_sim::{DAY_S, Office, Sabotage, departure, key};
use tideline_mailbox::{
    Shortfall,
    limits::{QUOTA_BYTES, RESERVED_FROM_FIRST_COPIES_BYTES},
};
use tideline_sim::laptop::Home;

use crate::noise;

fn unreached(office: &Office, name: &str) -> Vec<(tideline_core::Key, Shortfall)> {
    let person = &office.people[name];
    person.mailbox.reach(&person.laptop.replica, true, |_| true).unreached
}

fn days_pass(office: &mut Office, days: u32) {
    office.now_s += days * DAY_S;
    office.hub.store.expire(office.now_s);
}

/// `SEEDS=100` tries a hundred times as many.
#[test]
fn whenever_an_author_is_told_so_each_member_can_collect_it_all_without_her() -> Result<()> {
    let times = std::env::var("SEEDS").ok().and_then(|it| it.parse().ok()).unwrap_or(1);
    let play = |seed| departure::play(seed).with_context(|| format!("seed {seed}"));
    let collectors = (0..60 * times).map(play).sum::<Result<usize>>()?;
    ensure!(collectors as u64 > 60 * times, "only {collectors} had anything to collect");
    Ok(())
}

#[test]
fn half_a_first_copy_is_never_told_so() -> Result<()> {
    [142, 180, 1160].into_iter().try_for_each(|seed| departure::play(seed).map(drop))
}

/// What she has missed could have been a change of hubs, for which Ben would no longer be waiting here.
#[test]
fn someone_who_has_been_away_for_over_a_month_is_not_told_so_until_a_colleague_comes() -> Result<()>
{
    let mut office = Office::of_editors(&["ben"])?;
    office.visits(&["ben", "ann"])?;
    office.write("ben", "Missed. ")?;
    office.visits(&["ben"])?;
    days_pass(&mut office, 32);
    office.write("ann", "Back. ")?;
    office.visits(&["ann", "ann"])?;
    assert_eq!(unreached(&office, "ann"), [(key("ben"), Shortfall::Deserted)]);
    office.visits(&["ben", "ann"])?;
    assert!(office.says_all_is_left("ann"));
    Ok(())
}

#[test]
fn a_colleague_who_has_been_away_as_long_shows_nothing_about_the_others() {
    let story = || -> Result<()> {
        let mut office = Office::of_editors(&["ben", "dee"])?;
        office.visits(&["ann", "ben", "dee"])?;
        office.write("ann", "Missed. ")?;
        office.visits(&["ann"])?;
        days_pass(&mut office, 32);
        for name in ["ben", "dee"] {
            office.write(name, "Back. ")?;
            office.visits(&[name])?;
        }
        office.visits(&["ben"])?;
        assert_eq!(unreached(&office, "ben"), [(key("ann"), Shortfall::Deserted)]);
        office.visits(&["ann", "ben", "dee", "ann", "ben"])?;
        assert!(office.says_all_is_left("ben"));
        Ok(())
    };
    story().unwrap();
}

#[test]
fn nor_is_a_copy_that_came_by_hand_and_first_reads_the_mailbox_after_parcels_have_expired() {
    let story = || -> Result<()> {
        for earlier_visitors in [&[][..], &["ben"], &["dee"]] {
            let mut office = Office::of_editors(&["dee"])?;
            office.person("ann")?.laptop.clock_skew_s = office.now_s;
            office.invite("ann", "ben", Role::Editor)?;
            office.visits(&["ann"])?;
            days_pass(&mut office, 32);
            office.write("dee", "Me too. ")?;
            office.visits(earlier_visitors)?;
            office.hand_over("ann", "ben")?;
            office.person("ben")?.laptop.replica.complete();
            office.write("ben", "Back. ")?;
            office.visits(&["ben", "ben"])?;
            assert!(unreached(&office, "ben").contains(&(key("ann"), Shortfall::Deserted)));
            office.visits(&["ann", "dee", "ben", "ann", "dee", "ben"])?;
            assert!(office.says_all_is_left("ben"));
        }
        Ok(())
    };
    story().unwrap();
}

#[test]
fn nor_is_a_founders_old_copy_in_which_nobody_else_has_signed() {
    let story = || -> Result<()> {
        let mut office = Office::of_editors(&[])?;
        office.person("ann")?.laptop.clock_skew_s = office.now_s;
        office.invite("ann", "cy", Role::Admin)?;
        days_pass(&mut office, 32);
        let home = office.person("ann")?.laptop.home();
        office.restore("ann", home, &[])?;
        office.visits(&["ann", "ann"])?;
        assert_eq!(unreached(&office, "ann"), [(key("cy"), Shortfall::Deserted)]);
        Ok(())
    };
    story().unwrap();
}

#[test]
fn a_fellow_absentees_new_work_does_not_hide_the_age_of_a_copy() {
    let story = || -> Result<()> {
        let mut office = Office::of_editors(&["dee"])?;
        office.person("ann")?.laptop.clock_skew_s = office.now_s;
        office.invite("ann", "ben", Role::Editor)?;
        office.hand_over("ann", "ben")?;
        office.person("ben")?.laptop.replica.complete();
        days_pass(&mut office, 32);
        office.person("dee")?.laptop.clock_skew_s = office.now_s;
        office.write("dee", "In the field. ")?;
        office.hand_over("dee", "ben")?;
        office.visits(&["ben", "ben"])?;
        assert!(unreached(&office, "ben").contains(&(key("ann"), Shortfall::Deserted)));
        Ok(())
    };
    story().unwrap();
}

#[test]
fn the_only_admin_has_missed_no_change_of_hubs_at_her_first_visit() -> Result<()> {
    let mut office = Office::of_editors(&[])?;
    office.person("ann")?.laptop.clock_skew_s = office.now_s;
    office.invite("ann", "ben", Role::Editor)?;
    days_pass(&mut office, 32);
    let home = office.person("ann")?.laptop.home();
    office.restore("ann", home, &[])?;
    office.visits(&["ann", "ann"])?;
    assert_eq!(unreached(&office, "ann"), []);
    Ok(())
}

#[test]
fn unless_her_copy_is_restored_from_before_a_change_that_she_may_have_made() {
    let story = || -> Result<()> {
        let mut office = Office::of_editors(&[])?;
        office.person("ann")?.laptop.clock_skew_s = office.now_s;
        office.invite("ann", "ben", Role::Editor)?;
        days_pass(&mut office, 32);
        let home = office.person("ann")?.laptop.home();
        office.restore("ann", home, &[])?;
        office.person("ann")?.laptop.replica.note_restored(0);
        office.visits(&["ann", "ann"])?;
        assert_eq!(unreached(&office, "ann"), [(key("ben"), Shortfall::Deserted)]);
        Ok(())
    };
    story().unwrap();
}

#[test]
fn an_author_hears_that_her_parcels_have_expired_and_posts_again_only_what_is_lacking() -> Result<()>
{
    let mut office = Office::of_editors(&["ben"])?;
    office.write("ann", &noise(200_000))?;
    days_pass(&mut office, 1);
    office.visits(&["ann", "ben"])?;
    let posted_bytes = |office: &Office| office.hub.loot.bodies.iter().map(Vec::len).sum::<usize>();
    let before = posted_bytes(&office);
    for text in ["One. ", "Two. ", "Three. ", "Four. "] {
        days_pass(&mut office, 16);
        office.write("ann", text)?;
        office.visits(&["ann"])?;
        assert!(office.says_all_is_left("ann"));
    }
    assert!(posted_bytes(&office) - before < 20_000, "Ben had reported holding the archive");
    office.visits(&["ben"])?;
    assert!(office.text("ben") == office.text("ann"));
    Ok(())
}

#[test]
fn a_hub_that_keeps_losing_a_backlog_is_sent_it_after_growing_pauses() -> Result<()> {
    let mut office = Office::of_editors(&["ben"])?;
    office.write("ann", &noise(100_000))?;
    let mut paused = 0;
    for _ in 0..40 {
        office.hub.store = Store::open(None, u64::MAX)?;
        office.visits(&["ann"])?;
        paused += usize::from(unreached(&office, "ann") == [(key("ben"), Shortfall::Paused)]);
    }
    assert!(paused > 20, "only {paused} of 40 visits kept a pause");
    office.now_s += 3600;
    office.visits(&["ann", "ben"])?;
    assert!(office.text("ben") == office.text("ann"));
    Ok(())
}

#[test]
fn the_first_seven_losses_are_made_good_at_once_and_each_later_pause_is_twice_the_last()
-> Result<()> {
    let mut office = Office::of_editors(&["ben"])?;
    office.write("ann", &noise(100_000))?;
    for pause_s in [0; 7].into_iter().chain((2..12).map(|power| 1 << power)).chain([3600; 2]) {
        office.hub.store = Store::open(None, u64::MAX)?;
        office.visits(&["ann"])?;
        let lost_at_s = office.now_s;
        for after_s in [pause_s.max(1) - 1, pause_s] {
            // The clock is moved on by a minute as a visit begins.
            office.now_s = lost_at_s + after_s - 60;
            office.visits(&["ann"])?;
            assert_eq!(office.says_all_is_left("ann"), after_s == pause_s, "{pause_s}");
        }
    }
    Ok(())
}

#[test]
fn a_newcomer_is_told_that_a_colleague_has_yet_to_hear_of_her() -> Result<()> {
    let mut office = Office::of_editors(&["ben"])?;
    office.invite("ann", "cy", Role::Editor)?;
    office.hand_over("ann", "cy")?;
    office.person("cy")?.laptop.replica.complete();
    office.write("cy", "New here")?;
    office.visits(&["cy"])?;
    assert_eq!(unreached(&office, "cy"), [(key("ben"), Shortfall::UnknownPoster)]);
    office.visits(&["ann", "cy"])?;
    assert!(office.says_all_is_left("cy"));
    Ok(())
}

#[test]
fn what_a_member_claimed_to_have_left_is_posted_again_once_he_is_removed() -> Result<()> {
    let mut office = Office::of_editors(&["ben", "mal"])?;
    office.person("mal")?.sabotage = Some(Sabotage::Garbage);
    office.write("ann", "Urgent")?;
    office.hand_over("ann", "mal")?;
    _ = office.visit("mal");
    office.visits(&["ann"])?;
    office.remove("ann", "mal")?;
    office.visits(&["ann"])?;
    assert!(office.says_all_is_left("ann"));
    office.visits(&["ben"])?;
    assert_eq!(office.text("ben"), "Urgent");
    Ok(())
}

#[test]
fn an_admin_posts_her_own_removal_though_a_member_says_that_he_has() -> Result<()> {
    for sabotage in [Sabotage::Garbage, Sabotage::EmptyNotices] {
        let mut office = Office::of_editors(&["ben", "cy", "mal"])?;
        office.person("mal")?.sabotage = Some(sabotage);
        office.remove("ann", "cy")?;
        office.hand_over("ann", "mal")?;
        _ = office.visit("mal");
        office.visits(&["ann", "ben"])?;
        assert!(office.knows_of_removal("ben", "cy"), "{sabotage:?}");
    }
    Ok(())
}

#[test]
fn a_newcomer_for_whom_the_quota_has_no_copy_is_named() -> Result<()> {
    let mut office = Office::of_editors(&["ben"])?;
    office.spend_quota("ann", QUOTA_BYTES - RESERVED_FROM_FIRST_COPIES_BYTES);
    office.invite("ann", "cy", Role::Editor)?;
    office.visits(&["ann"])?;
    assert_eq!(unreached(&office, "ann"), [(key("cy"), Shortfall::Rationed)]);
    office.now_s += 2 * DAY_S;
    office.visits(&["ann", "cy"])?;
    assert!(office.says_all_is_left("ann") && office.people["cy"].laptop.replica.is_complete());
    Ok(())
}

#[test]
fn a_newcomer_is_left_one_copy_from_the_half_of_the_quota_that_repairs_cannot_use() -> Result<()> {
    let mut office = Office::of_editors(&["ben", "dee"])?;
    office.spend_quota("ann", QUOTA_BYTES / 2);
    office.invite("ann", "cy", Role::Editor)?;
    office.visits(&["cy", "ann", "cy"])?;
    assert!(office.says_all_is_left("ann") && office.people["cy"].laptop.replica.is_complete());

    // She now says that she lacks it all, and that what was left was of no use.
    office.restore("cy", Home::default(), &[])?;
    office.hub.hidden.extend(0..=office.hub.last_serial() + 100);
    _ = office.visit("cy");
    office.hub.hidden.clear();
    office.restart("ann")?;
    office.visits(&["ann"])?;
    assert_eq!(unreached(&office, "ann"), [(key("cy"), Shortfall::Rationed)]);
    Ok(())
}

#[test]
fn a_colleagues_copy_stands_in_for_a_newcomer_and_is_named() -> Result<()> {
    let mut office = Office::of_editors(&["ben"])?;
    office.write("ben", "Mine. ")?;
    office.visits(&["ben", "ann"])?;
    assert!(office.receipt("ben").stand_ins.is_empty());
    office.invite("ann", "cy", Role::Editor)?;
    office.visits(&["ann"])?;
    let parcels = office.hub.last_serial();
    office.visits(&["ben"])?;
    office.restart("ben")?;
    let receipt = office.receipt("ben");
    assert_eq!((receipt.unseen, receipt.stand_ins), (vec![key("cy")], [key("ann")].into()));
    assert_eq!(office.hub.last_serial(), parcels, "Ben has left his old work again");
    Ok(())
}
