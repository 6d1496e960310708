//! What a hub keeps, for how long, and at whose expense.

use anyhow::Result;
use rand::{Rng, distr::Alphanumeric};
use tideline_core::Role;
use tideline_hub::{Caller, Store};
use tideline_mailbox::{
    Reply, Request, VisitError,
    limits::{BODY_BYTES, QUOTA_BYTES, SKIPPED_POSTERS},
    wire::{Audience, Collect, MailboxId, Parcel, Refusal, SlotId, WrappedKey},
};

use tideline_mail_sim::{DAY_S, Office, key};

/// Posts a parcel with a body of this size, addressed to Ben, and lists the poster's own.
fn post(store: &mut Store, poster: &str, bytes: usize, now_s: u32) -> Reply {
    store.answer(key(poster), &parcel(1, bytes), now_s)
}

fn parcel(mailbox: u8, bytes: usize) -> Request {
    let (audience, body) = (Audience::new([key("ben")]), vec![0; bytes]);
    Request::Exchange {
        mailbox: MailboxId([mailbox; 32]),
        keys: vec![WrappedKey { id: [2; 32], audience, wraps: vec![[0; 80]] }],
        parcels: vec![Parcel {
            key: [2; 32],
            label: Vec::new(),
            body_hash: [0; 32],
            signature: [0; 64],
            body,
        }],
        slip: None,
        is_urgent: false,
        collect: Collect::default(),
    }
}

/// Someone at the nth address.
fn caller(name: &str, network: u8) -> Caller {
    Caller { key: key(name), address: Some(([192, 0, 2, network], 1).into()) }
}

fn body_size(store: &mut Store, caller: &str, serial: u32) -> usize {
    let request =
        Request::Fetch { mailbox: MailboxId([1; 32]), serials: vec![serial], hashes: Vec::new() };
    match store.answer(key(caller), &request, 0) {
        Reply::Bodies(bodies) => bodies[0].len(),
        other => panic!("{other:?}"),
    }
}

#[test]
fn a_flood_is_refused_for_a_day_and_then_pushes_out_only_its_posters_own_parcels() -> Result<()> {
    let store = &mut Store::open(None, u64::MAX)?;
    post(store, "ann", 100, DAY_S);
    let taken =
        (0..).take_while(|_| matches!(post(store, "mal", BODY_BYTES, DAY_S), Reply::Page(_)));
    assert_eq!(taken.count() as u64, QUOTA_BYTES / BODY_BYTES as u64);
    assert_eq!(post(store, "mal", BODY_BYTES, DAY_S), Reply::Refused(Refusal::OverQuota));
    assert!(matches!(post(store, "ann", 100, DAY_S), Reply::Page(_)));

    assert!(matches!(post(store, "mal", BODY_BYTES, 3 * DAY_S), Reply::Page(_)));
    assert_eq!([1, 2, 3].map(|serial| body_size(store, "ben", serial)), [100, 0, BODY_BYTES]);
    assert_eq!(body_size(store, "someone else", 1), 0);
    Ok(())
}

const CAPACITY_BYTES: u64 = 2_000_000;

/// Fills a hub with parcels and notes under many keys, each from the network that `network` gives.
fn flood(store: &mut Store, network: impl Fn(u8) -> u8, now_s: u32) {
    for nth in 0..=u8::MAX {
        let puppet = caller(&format!("puppet {nth}"), network(nth));
        store.answer(puppet, &parcel(nth, 20_000), now_s);
        store.answer(puppet, &Request::Slot { slot: SlotId([nth; 32]), note: vec![1] }, now_s);
    }
    assert!((CAPACITY_BYTES * 9 / 10..CAPACITY_BYTES * 11 / 10).contains(&store.size_bytes()));
}

#[test]
fn made_up_keys_that_fill_a_hub_push_out_and_keep_out_nobody_on_another_network() -> Result<()> {
    let store = &mut Store::open(None, CAPACITY_BYTES)?;
    // Ann holds ten times as much as any of his keys, and is as new as they are.
    store.answer(caller("ann", 1), &parcel(1, 200_000), DAY_S);
    flood(store, |_| 66, DAY_S);
    assert_eq!(body_size(store, "ben", 1), 200_000);
    let note = Request::Slot { slot: SlotId([1; 32]), note: vec![2] };
    for (name, request) in [("ann", parcel(1, 200_000)), ("cy", parcel(1, 200_000)), ("dee", note)]
    {
        assert!(!matches!(store.answer(caller(name, 1), &request, DAY_S), Reply::Refused(_)));
    }
    Ok(())
}

#[test]
fn from_any_network_they_push_out_nobody_who_was_there_a_week_before() -> Result<()> {
    for network in [|_| 1, |nth| nth] {
        let store = &mut Store::open(None, CAPACITY_BYTES)?;
        store.answer(caller("ann", 1), &parcel(1, 600_000), DAY_S);
        store.expire(9 * DAY_S);
        flood(store, network, 9 * DAY_S);
        let more = store.answer(caller("ann", 1), &parcel(1, 600_000), 9 * DAY_S);
        assert!(matches!(more, Reply::Page(_)));
        assert_eq!(body_size(store, "ben", 1), 600_000);
    }
    Ok(())
}

#[test]
fn a_crowd_of_strangers_does_not_make_a_laptop_forget_a_newcomers_parcels() -> Result<()> {
    let mut office = Office::of_editors(&["ben"])?;
    let mut junk = parcel(1, 0);
    if let Request::Exchange { mailbox, .. } = &mut junk {
        *mailbox = MailboxId::of(office.dossier);
    }
    for nth in 0..SKIPPED_POSTERS {
        office.hub.store.answer(key(&format!("puppet {nth}")), &junk, office.now_s);
    }
    office.invite("ann", "cy", Role::Editor)?;
    office.visits(&["ann", "cy"])?;
    office.write("cy", "New here")?;
    office.visits(&["cy", "ben", "ann", "cy", "ben", "ann"])?;
    assert_eq!([office.text("ann"), office.text("ben")], ["New here"; 2]);
    Ok(())
}

#[test]
fn a_full_hub_refuses_posts_and_still_hands_out_what_it_has() -> Result<()> {
    let mut office = Office::of_editors(&["ben"])?;
    office.hub.store = Store::open(None, office.hub.store.size_bytes() + 20_000)?;
    let text =
        String::from_iter(rand::rng().sample_iter(Alphanumeric).take(100_000).map(char::from));
    office.write("ann", &text)?;
    office.visits(&["ann"])?;
    office.write("ann", "More")?;
    assert_eq!(office.visit("ann"), Err(VisitError::Refused(Refusal::NoSpace)));
    office.visits(&["ben"])?;
    assert_eq!(office.text("ben"), text);
    Ok(())
}

#[test]
fn someone_whose_parcels_expired_while_they_were_away_asks_for_them_again() -> Result<()> {
    let mut office = Office::of_editors(&["ben", "cy"])?;
    office.write("ann", "Old. ")?;
    office.visits(&["ann", "cy"])?;
    office.now_s += 20 * DAY_S;
    office.visits(&["cy"])?;
    office.now_s += 11 * DAY_S;
    office.hub.store.expire(office.now_s);
    office.visits(&["ben"])?;
    assert_eq!(office.text("ben"), "");
    office.visits(&["cy", "ben"])?;
    assert_eq!(office.text("ben"), "Old. ");
    Ok(())
}

#[test]
fn work_is_posted_once_and_nobody_downloads_somebody_elses_first_copy() -> Result<()> {
    let mut office = Office::of_editors(&["ben", "cy"])?;
    let text =
        String::from_iter(rand::rng().sample_iter(Alphanumeric).take(1_500_000).map(char::from));
    office.write("ann", &text)?;
    office.visits(&["ann", "ben", "cy"])?;
    office.invite("ann", "dee", Role::Reader)?;
    // Ben hears of the grant first, and leaves the copy to the admin.
    office.hand_over("ann", "ben")?;
    office.volunteers = false;
    office.visits(&["ben", "dee"])?;
    assert_eq!(office.text("dee"), "");
    office.visits(&["ann"])?;
    office.volunteers = true;

    let (parcels, replied_bytes) = (office.hub.loot.bodies.len(), office.hub.replied_bytes);
    office.visits(&["ben", "cy", "ann"])?;
    assert_eq!(office.hub.loot.bodies.len(), parcels);
    assert!(office.hub.replied_bytes - replied_bytes < 50_000);
    office.visits(&["dee"])?;
    assert!(office.people["dee"].laptop.replica.is_complete() && office.text("dee") == text);
    Ok(())
}

#[test]
fn a_former_member_is_told_by_a_later_visit_than_the_members_are() -> Result<()> {
    let mut office = Office::of_editors(&["ben", "cy"])?;
    let is_listed = |office: &Office, by: &str| {
        office.people[by].laptop.dossier().permissions().roster.role(key("cy")).is_some()
    };
    office.remove("ann", "cy")?;
    office.volunteers = false;
    office.visits(&["ann", "ben", "cy"])?;
    assert_eq!(["ben", "cy"].map(|by| is_listed(&office, by)), [false, true]);
    office.volunteers = true;
    office.visits(&["ann", "cy"])?;
    assert!(!is_listed(&office, "cy"));
    Ok(())
}
