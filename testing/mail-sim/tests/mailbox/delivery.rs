//! Work and removals arrive through an honest hub, whoever has joined, left or lost a disk.

use anyhow::{Result, ensure};
use tideline_core::{Deed, Role};
use tideline_hub::{Caller, Store};
use tideline_mail_sim::{DAY_S, Office, junk, key, seed};
use tideline_mailbox::{Reply, Request, wire::MailboxId};
use tideline_sim::laptop::Home;

use crate::noise;

/// Has these people visit in turn, every ten minutes for an hour.
fn keep_visiting(office: &mut Office, names: &[&str]) -> Result<()> {
    (0..6).try_for_each(|_| {
        office.now_s += 600;
        office.visits(names)
    })
}

#[test]
fn a_newcomer_who_posts_before_the_admin_does_not_hide_her_work_or_her_removal() -> Result<()> {
    let mut office = Office::of_editors(&["ben", "mal"])?;
    office.remove("ann", "mal")?;
    office.write("ann", "Urgent. ")?;
    office.invite("ann", "cy", Role::Editor)?;
    office.hand_over("ann", "cy")?;
    office.person("cy")?.laptop.replica.complete();
    keep_visiting(&mut office, &["cy", "ann", "ben"])?;
    ensure!(office.says_all_is_left("ann"));
    let heard = (office.text("ben"), office.knows_of_removal("ben", "mal"));
    office.write("ben", "Secret. ")?;
    office.visits(&["ben"])?;
    let has_leaked = office.hub.loot.read_with(&seed("mal")).contains("Secret");
    assert_eq!((heard, has_leaked), (("Urgent. ".into(), true), false));
    Ok(())
}

/// Each load of half a first copy reads the mailbox afresh, and must not take the old Report for a new one.
#[test]
fn a_founder_with_an_empty_disk_can_join_again_though_an_old_report_of_hers_is_there() -> Result<()>
{
    let mut office = Office::of_editors(&["ben"])?;
    office.write("ann", "The tide")?;
    office.visits(&["ann", "ben"])?;
    office.now_s += DAY_S;
    office.visits(&["ann", "ben"])?;
    office.restore("ann", Home::default(), &[])?;
    for _ in 0..14 {
        office.now_s += DAY_S;
        office.restart("ann")?;
        keep_visiting(&mut office, &["ann", "ben"])?;
    }
    assert!(office.people["ann"].laptop.replica.is_complete(), "she cannot sign after two weeks");
    Ok(())
}

/// Ben's Report names a tip beyond the restored log, which says nothing of what is written on that log now.
#[test]
fn what_is_written_on_an_old_backup_is_not_said_to_be_left_without_being_posted() -> Result<()> {
    let mut office = Office::of_editors(&["ben"])?;
    let ann = &office.people["ann"];
    let (home, record) = (ann.laptop.home(), ann.mailbox.encode(&ann.laptop.replica));
    (0..5).try_for_each(|_| office.write("ann", "x"))?;
    office.visits(&["ann", "ben"])?;
    for days in [20, 11] {
        office.now_s += days * DAY_S;
        office.hub.store.expire(office.now_s);
        office.visits(&["ann", "ben"])?;
    }
    office.restore("ann", home, &record)?;
    office.write("ann", "Urgent")?;
    keep_visiting(&mut office, &["ann", "ben"])?;
    let (is_left, text) = (office.says_all_is_left("ann"), office.text("ben"));
    assert!(
        text.contains("Urgent"),
        "all is left: {is_left}; after six visits each Ben has {text:?}"
    );
    Ok(())
}

/// The gap must not be forgotten when his own earlier Report is read.
#[test]
fn a_laptop_that_is_restored_from_an_old_backup_asks_for_what_has_expired() -> Result<()> {
    let mut office = Office::of_editors(&["ben"])?;
    let ben = &office.people["ben"];
    let (home, record) = (ben.laptop.home(), ben.mailbox.encode(&ben.laptop.replica));
    office.write("ann", "The tide")?;
    office.visits(&["ann", "ben"])?;
    for days in [20, 11] {
        office.now_s += days * DAY_S;
        office.hub.store.expire(office.now_s);
        office.visits(&["ben", "ann"])?;
    }
    office.restore("ben", home, &record)?;
    keep_visiting(&mut office, &["ben", "ann"])?;
    let ben = &office.people["ben"];
    let has_gap = ben.mailbox.needs_repair(&ben.laptop.replica);
    assert_eq!(office.text("ben"), "The tide", "he is told of a gap: {has_gap}");
    Ok(())
}

/// Cy leaves on good terms, and her import still counts. Ben must not shun her parcels as a flood while Ann relies on them.
#[test]
fn a_former_members_large_import_is_not_said_to_be_left_and_then_shunned() -> Result<()> {
    let mut office = Office::of_editors(&["ben", "cy"])?;
    for _ in 0..12 {
        office.write("cy", &noise(1_000_000))?;
    }
    office.visits(&["cy", "ann"])?;
    office.remove("ann", "cy")?;
    office.write("ann", "Urgent. ")?;
    office.visits(&["ann"])?;
    let is_left = office.says_all_is_left("ann");
    keep_visiting(&mut office, &["ben"])?;
    let (anns, bens) = (office.text("ann").len(), office.text("ben").len());
    assert!(!is_left || anns == bens, "all is left, but Ben collects {bens} letters of {anns}");
    Ok(())
}

fn made_up(nth: u32) -> MailboxId {
    MailboxId(blake3::hash(&nth.to_le_bytes()).into())
}

/// Everyone here comes through the relay, as from a hotel, and so counts as one network.
#[test]
fn a_removed_member_cannot_push_his_removal_out_of_a_hub_by_filling_it() -> Result<()> {
    let mut office = Office::of_editors(&["ben", "mal"])?;
    office.hub.store = Store::open(None, 2_000_000)?;
    office.remove("ann", "mal")?;
    office.visits(&["ann"])?;
    for nth in 0..3000 {
        let puppet = key(&format!("puppet {nth}"));
        office.hub.store.answer(puppet, &junk(made_up(nth), &[], 1000, false), office.now_s);
    }
    office.write("ben", "Secret. ")?;
    _ = office.visit("ben");
    let has_leaked = office.hub.loot.read_with(&seed("mal")).contains("Secret");
    assert_eq!((office.knows_of_removal("ben", "mal"), has_leaked), (true, false));
    Ok(())
}

/// "Keys that have used the hub for a week keep three quarters of it." So an empty parcel in a new
/// mailbox must be charged for all the rows that it takes.
#[test]
fn new_keys_take_no_more_than_a_quarter_of_a_hub_from_old_ones() -> Result<()> {
    const CAPACITY_BYTES: u64 = 8_000_000;
    let store = &mut Store::open(None, CAPACITY_BYTES)?;
    let at = |name, host| Caller { key: key(name), address: Some(([192, 0, 2, host], 1).into()) };
    let mailbox = MailboxId([1; 32]);
    (0..5).for_each(|_| {
        _ = store.answer(at("ann", 1), &junk(mailbox, &["ben"], 1_000_000, false), DAY_S)
    });
    for nth in 0..10_000 {
        store.answer(at("mal", 66), &junk(made_up(nth), &[], 0, false), 9 * DAY_S);
    }
    let fetch = Request::Fetch { mailbox, serials: vec![1, 5], hashes: Vec::new() };
    let Reply::Bodies(bodies) = store.answer(key("ben"), &fetch, 9 * DAY_S) else { panic!() };
    let sizes = Vec::from_iter(bodies.iter().map(Vec::len));
    assert_eq!(sizes, [1_000_000; 2], "Ann held five eighths of the hub");
    Ok(())
}

/// The case in `journal/hostile-reviews.md`: 14 MB of grants come before an admin's revocation.
#[test]
fn removing_an_admin_ends_the_harm_of_his_oversized_removal() -> Result<()> {
    let mut office = Office::with(&[("mal", Role::Admin), ("cy", Role::Editor)], 0)?;
    let grant = Deed::Grant(key("zed"), Role::Reader);
    for _ in 0..70 {
        let grants = |author: &mut tideline_core::Author| {
            (0..1000).try_for_each(|_| author.deed(&grant).map(drop))
        };
        office.person("mal")?.laptop.sign(0, grants)?;
    }
    office.remove("mal", "cy")?;
    office.hand_over("mal", "ann")?;
    office.remove("ann", "mal")?;
    office.write("ann", "Urgent")?;
    office.invite("ann", "dee", Role::Editor)?;
    for name in ["ann", "dee"].repeat(3) {
        office.now_s += 3600;
        _ = office.visit(name);
    }
    let is_complete = office.people["dee"].laptop.replica.is_complete();
    assert_eq!((is_complete, office.text("dee")), (true, "Urgent".into()));
    Ok(())
}

#[test]
fn work_for_which_there_was_no_space_is_collected_as_soon_as_room_is_made() -> Result<()> {
    let mut office = Office::of_editors(&["ben"])?;
    office.visits(&["ann", "ben"])?;
    office.write("ann", "The tide")?;
    let disk = office.person("ben")?.laptop.replica.disk();
    disk.set_capacity(disk.size_bytes() as u64);
    office.visits(&["ann", "ben", "ben"])?;
    assert_eq!(office.text("ben"), "");

    // Ann has left, so she will not post it again.
    office.restart("ben")?;
    office.person("ben")?.laptop.replica.disk().set_capacity(1 << 20);
    office.visits(&["ben"])?;
    assert_eq!(office.text("ben"), "The tide");
    Ok(())
}
