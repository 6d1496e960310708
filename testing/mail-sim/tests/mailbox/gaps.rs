//! A laptop that has missed parcels says so, until someone who missed none has answered it.

use anyhow::{Context, Result, ensure};
use tideline_core::Role;
use tideline_hub::Store;
use tideline_mail_sim::{
    Office, Sabotage,
    desertion::{self, Tally},
    junk, key,
};
use tideline_mailbox::{Receipt, Reply, wire::MailboxId};

use crate::SLIP_DAYS;

/// `SEEDS=100` tries a hundred times as many.
#[test]
fn left_and_collected_are_true_through_expiry_dropped_hubs_and_false_clocks() -> Result<()> {
    let times = std::env::var("SEEDS").ok().and_then(|it| it.parse().ok()).unwrap_or(1);
    let mut tally = Tally::default();
    for seed in 0..20 * times {
        desertion::play(seed, &mut tally).with_context(|| format!("seed {seed}"))?;
    }
    let wrong = [&tally.wrongly_left, &tally.wrongly_collected, &tally.needlessly_warned];
    let counts = wrong.map(|seeds| seeds.len());
    println!("{counts:?} {tally:?}");
    ensure!(counts == [0; 3] && tally.warnings > 0 && tally.claims > tally.warnings);
    Ok(())
}

/// Ann's edit has expired before any of these editors came for it.
fn after_expiry(editors: &[&'static str]) -> Result<Office> {
    let mut office = Office::of_editors(editors)?;
    office.write("ann", "Missed. ")?;
    office.visits(&["ann"])?;
    office.days_pass(31);
    Ok(office)
}

#[test]
fn one_answer_serves_everyone_and_then_the_mailbox_is_quiet() -> Result<()> {
    let editors = ["ben", "cy", "dee"];
    let mut office = after_expiry(&editors)?;
    office.visits(&["ben", "cy", "dee", "ben", "cy"])?;
    let parcels = office.hub.last_serial();
    for name in editors {
        office.restart(name)?;
        office.visits(&[name])?;
        assert!(!office.says_all_is_collected(name));
    }
    assert_eq!(office.hub.last_serial(), parcels, "absentees go on answering each other");
    office.visits(&["ann"])?;
    let parcels = office.hub.last_serial();
    office.visits(&["ben", "cy", "dee", "ann"])?;
    assert!(
        editors.iter().all(|it| office.says_all_is_collected(it) && office.says_all_is_left(it))
    );
    assert_eq!(office.hub.last_serial(), parcels);
    Ok(())
}

#[test]
fn a_gap_that_everyone_has_ends_when_all_have_answered() -> Result<()> {
    let mut office = after_expiry(&["ben"])?;
    office.days_pass(SLIP_DAYS);
    let home = office.person("ann")?.laptop.home();
    office.restore("ann", home, &[])?;
    office.visits(&["ann"])?;
    assert!(!office.says_all_is_collected("ann"));
    office.visits(&["ben", "ann", "ben"])?;
    assert!(office.says_all_is_collected("ann") && office.says_all_is_collected("ben"));
    assert_eq!(office.text("ben"), "Missed. ");
    Ok(())
}

#[test]
fn a_wipe_neither_ends_a_gap_nor_opens_one() -> Result<()> {
    let mut office = Office::of_editors(&["ben"])?;
    office.write("ann", "Missed. ")?;
    for days in [20, 11] {
        office.visits(&["ann"])?;
        office.days_pass(days);
    }
    office.visits(&["ben"])?;
    office.hub.store = Store::open(None, u64::MAX)?;
    office.visits(&["ben"])?;
    assert!(!office.says_all_is_collected("ben"));
    office.visits(&["ann", "ben"])?;
    assert!(office.says_all_is_collected("ann") && office.says_all_is_collected("ben"));
    Ok(())
}

#[test]
fn a_strangers_parcel_that_expires_opens_no_gap_for_whoever_has_visited_since() -> Result<()> {
    let mut office = Office::of_editors(&["ben"])?;
    let request = junk(MailboxId::of(office.dossier), &[], 0, false);
    office.hub.store.answer(key("stranger"), &request, office.now_s);
    office.visits(&["ben"])?;
    office.days_pass(31);
    office.visits(&["ben"])?;
    assert!(office.says_all_is_collected("ben") && office.says_all_is_left("ben"));
    Ok(())
}

#[test]
fn a_members_unreadable_parcel_cancels_nobodys_left_and_is_forgotten_when_he_is_removed()
-> Result<()> {
    let mut office = Office::of_editors(&["mal"])?;
    office.person("mal")?.sabotage = Some(Sabotage::BadWraps(key("ann")));
    for name in ["mal", "ann"] {
        office.write(name, "Mine. ")?;
        office.visits(&[name])?;
    }
    assert!(office.says_all_is_left("ann") && !office.says_all_is_collected("ann"));
    office.remove("ann", "mal")?;
    assert!(office.says_all_is_collected("ann"));
    Ok(())
}

#[test]
fn a_hub_remembers_only_so_many_emptied_mailboxes_and_the_busiest_longest() -> Result<()> {
    let mut office = Office::of_editors(&["ben"])?;
    office.hub.store = Store::open(None, 1_000_000)?;
    office.write("ann", "Missed. ")?;
    office.visits(&["ann"])?;
    let requests = Vec::from_iter((0..200).map(|nth| junk(MailboxId([nth; 32]), &[], 0, false)));
    requests.iter().for_each(|it| _ = office.hub.store.answer(key("mal"), it, office.now_s));
    office.days_pass(SLIP_DAYS);
    let is_remembered = |request| {
        let reply = office.hub.store.answer(key("mal"), request, office.now_s);
        matches!(reply, Reply::Page(page) if page.has_lost)
    };
    assert_eq!(requests.iter().map(is_remembered).filter(|&it| it).count(), 60);
    office.visits(&["ben"])?;
    assert!(!office.says_all_is_collected("ben"));
    Ok(())
}

/// Ann has dropped the hub, and a month later it has lost its disk. Ben comes back.
fn after_drop_and_wipe() -> Result<Office> {
    let mut office = after_expiry(&["ben", "cy"])?;
    office.hub.store = Store::open(None, u64::MAX)?;
    office.write("ben", "Back. ")?;
    office.visits(&["ben"])?;
    Ok(office)
}

#[test]
fn a_wipe_does_open_one_after_a_month_away_by_the_hubs_own_clock() -> Result<()> {
    let mut office = after_drop_and_wipe()?;
    office.visits(&["cy", "ben"])?;
    assert!(!office.says_all_is_left("ben") && !office.says_all_is_collected("ben"));
    Ok(())
}

/// Cy has no record of the mailbox, and finds one in use from which nothing has been lost.
#[test]
fn an_absentees_first_visit_does_not_vouch_for_a_hub_that_was_dropped_and_wiped() -> Result<()> {
    let mut office = after_drop_and_wipe()?;
    let home = office.people["cy"].laptop.home();
    office.restore("cy", home, &[])?;
    office.visits(&["cy", "ben"])?;
    assert!(!office.says_all_is_left("ben") && !office.says_all_is_left("cy"));
    Ok(())
}

#[test]
fn a_lost_record_raises_no_doubt_of_a_wiped_hub_that_was_in_use_within_a_month() -> Result<()> {
    for (days_away, is_left) in [(29, true), (31, false)] {
        let mut office = Office::of_editors(&["ben"])?;
        let ben = &office.people["ben"];
        let (home, in_use_at_s) = (ben.laptop.home(), ben.mailbox.in_use_at_s());
        office.restore("ben", home, &[])?;
        office.person("ben")?.mailbox.recall_in_use(in_use_at_s);
        office.days_pass(days_away);
        office.hub.store = Store::open(None, u64::MAX)?;
        office.write("ben", "Back. ")?;
        office.visits(&["ben"])?;
        assert_eq!(office.says_all_is_left("ben"), is_left, "after {days_away} days");
        assert_eq!(office.people["ben"].mailbox.in_use_at_s().is_some(), is_left);
    }
    Ok(())
}

/// Cy has lost her record, and finds a parcel for Dee alone. Ann never comes.
#[test]
fn a_colleague_who_cannot_vouch_for_all_work_still_ends_a_doubt_of_the_hub() -> Result<()> {
    let people = [("ben", Role::Admin), ("cy", Role::Editor), ("dee", Role::Editor)];
    let mut office = Office::with(&people, 0)?;
    office.visits(&["ann", "ben", "cy", "dee"])?;
    let in_use_at_s = office.people["cy"].mailbox.in_use_at_s();
    office.hub.store = Store::open(None, u64::MAX)?;
    for name in ["ben", "cy"] {
        office.restore(name, office.people[name].laptop.home(), &[])?;
    }
    office.person("cy")?.mailbox.recall_in_use(in_use_at_s);
    office.remove("ben", "dee")?;
    office.write("ben", "Back. ")?;
    office.visits(&["ben", "dee", "ben"])?;
    assert!(!office.says_all_is_left("ben"));
    office.visits(&["cy", "ben"])?;
    assert!(office.says_all_is_left("ben"));
    Ok(())
}

/// Ann's clock jumps by a month, so her visit is her last. Ben has been away for only a day.
/// He cannot tell that from any other wipe, so he is told just what is known.
#[test]
fn at_a_dropped_hub_that_was_left_early_and_then_wiped_nobody_is_said_to_come() -> Result<()> {
    let mut office = Office::of_editors(&["ben"])?;
    office.write("ann", "This stands for the drop. ")?;
    office.visits(&["ann"])?;
    office.days_pass(1);
    office.hub.store = Store::open(None, u64::MAX)?;
    office.write("ben", "Back. ")?;
    office.visits(&["ben"])?;
    let unseen =
        Receipt { held_at_s: Some(office.now_s), unseen: vec![key("ann")], ..Receipt::default() };
    assert_eq!(office.receipt("ben"), unseen);
    office.visits(&["ann", "ben"])?;
    assert!(office.text("ann").contains("Back. "));
    assert_eq!(office.receipt("ben").holders, [key("ann")]);
    Ok(())
}

#[test]
fn a_poster_who_has_lost_what_her_parcel_named_says_so_at_her_next_visit() -> Result<()> {
    let mut office = Office::of_editors(&["ben", "cy"])?;
    let ann = &office.people["ann"];
    let (home, record) = (ann.laptop.home(), ann.mailbox.encode(&ann.laptop.replica));
    office.write("ann", "Doomed. ")?;
    office.person("ann")?.sabotage = Some(Sabotage::Garbage);
    _ = office.visit("ann");
    let spoilt = office.hub.last_serial();
    office.visits(&["ben"])?;
    assert!(!office.says_all_is_collected("ben"));
    office.hub.hidden.insert(spoilt);
    office.person("ann")?.sabotage = None;
    office.restore("ann", home, &record)?;
    office.visits(&["cy", "ann", "ben"])?;
    assert!(office.says_all_is_collected("ben"));
    Ok(())
}

/// A parcel names work that it cannot bring, and which its author has lost with her disk.
#[test]
fn work_that_exists_nowhere_is_not_awaited_for_ever() -> Result<()> {
    let mut tally = Tally::default();
    desertion::play(282, &mut tally)?;
    assert!(tally.needlessly_warned.is_empty());
    Ok(())
}

#[test]
fn work_that_builds_on_the_guest_of_a_removed_admin_is_collected() -> Result<()> {
    let mut office = Office::with(&[("bob", Role::Admin), ("ben", Role::Editor)], 0)?;
    office.visits(&["ann", "bob", "ben"])?;
    office.remove("ann", "bob")?;
    office.invite("bob", "eve", Role::Editor)?;
    office.visits(&["bob", "eve"])?;
    office.write("eve", "Void. ")?;
    office.visits(&["eve", "ben"])?;
    office.write("ben", "Report. ")?;
    office.visits(&["ben", "ann", "ann"])?;
    assert_eq!(office.text("ann"), "Report. ");
    Ok(())
}
