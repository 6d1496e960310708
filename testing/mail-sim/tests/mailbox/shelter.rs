//! Nobody can push a removal out of an honest hub, even with posts that are marked urgent.

use anyhow::Result;
use tideline_core::Role;
use tideline_hub::{Caller, Store};
use tideline_mail_sim::{Office, junk, key, seed};
use tideline_mailbox::{Reply, Shortfall, wire::MailboxId};

/// An office whose hub is small, and which has heard that.
fn office() -> Result<Office> {
    let mut office = Office::of_editors(&["ben", "mal"])?;
    office.hub.store = Store::open(None, 2_000_000)?;
    office.visits(&["ann", "ben"])?;
    Ok(office)
}

/// Fills the hub with urgent junk under made-up keys, from this host or else through the relay.
fn flood(office: &mut Office, host: Option<u8>) {
    for nth in 0..1500_u32 {
        let address = host.map(|host| ([192, 0, 2, host], 1).into());
        let puppet = Caller { key: key(&format!("puppet {} {nth}", office.now_s)), address };
        let mailbox = MailboxId(blake3::hash(&nth.to_le_bytes()).into());
        office.hub.store.answer(puppet, &junk(mailbox, &[], 500, true), office.now_s);
    }
}

fn assert_that_ben_hears(office: &mut Office) -> Result<()> {
    office.write("ben", "Secret. ")?;
    _ = office.visit("ben");
    assert!(office.knows_of_removal("ben", "mal"));
    assert!(!office.hub.loot.read_with(&seed("mal")).contains("Secret"));
    Ok(())
}

#[test]
fn urgent_junk_does_not_push_out_a_removal() -> Result<()> {
    let mut office = office()?;
    office.remove("ann", "mal")?;
    office.visits(&["ann"])?;
    flood(&mut office, None);
    assert_that_ben_hears(&mut office)
}

#[test]
fn nor_does_it_keep_out_one_from_another_network_or_from_an_older_key() -> Result<()> {
    for (host, days) in [(Some(66), 0), (None, 8)] {
        let mut office = office()?;
        office.now_s += days * tideline_mail_sim::DAY_S;
        flood(&mut office, host);
        office.remove("ann", "mal")?;
        office.visits(&["ann"])?;
        assert!(office.says_all_is_left("ann"));
        flood(&mut office, None);
        assert_that_ben_hears(&mut office)?;
    }
    Ok(())
}

#[test]
fn an_admin_whose_share_is_full_is_told_and_her_removal_is_still_handed_out() -> Result<()> {
    let mut office = office()?;
    for nth in 0..100 {
        let request = junk(MailboxId([nth; 32]), &[], 0, true);
        office.hub.store.answer(key(&format!("puppet {nth}")), &request, office.now_s);
    }
    office.remove("ann", "mal")?;
    office.visits(&["ann"])?;
    let ann = &office.people["ann"];
    let unreached = ann.mailbox.reach(&ann.laptop.replica, true, |_| true).unreached;
    assert_eq!(unreached, [(key("ben"), Shortfall::Exposed)]);
    assert_that_ben_hears(&mut office)
}

/// A notice is of no use without the permission operations before it, so those must be sheltered too.
#[test]
fn a_removal_is_heard_though_the_grants_before_it_have_been_pushed_out() -> Result<()> {
    let mut office = office()?;
    office.invite("ann", "cy", Role::Editor)?;
    office.visits(&["ann"])?;
    office.remove("ann", "mal")?;
    office.visits(&["ann"])?;
    assert!(office.says_all_is_left("ann"));
    flood(&mut office, None);
    assert_that_ben_hears(&mut office)
}

#[test]
fn a_hundred_networks_do_not_fill_the_shelter_for_another() -> Result<()> {
    let mut office = Office::of_editors(&["ben", "mal"])?;
    office.hub.store = Store::open(None, 1 << 28)?;
    office.visits(&["ann", "ben"])?;
    for (host, halvings) in (0..100).flat_map(|host| (0..22).map(move |it| (host, it))) {
        let address = Some(([192, 0, 2, host], 1).into());
        let puppet = Caller { key: key(&format!("puppet {host} {halvings}")), address };
        // Each network takes all that it is given, and the first few are given megabytes.
        let bytes = (if host < 5 { 1 << 21 } else { 1 << 12 }) >> (halvings.max(3) - 3);
        let request = junk(MailboxId([host; 32]), &[], bytes, true);
        office.hub.store.answer(puppet, &request, office.now_s);
    }
    office.remove("ann", "mal")?;
    office.visits(&["ann"])?;
    assert!(office.says_all_is_left("ann"));
    Ok(())
}

#[test]
fn an_admin_who_has_used_her_quota_can_still_leave_a_removal() -> Result<()> {
    let mut office = Office::of_editors(&["ben", "mal"])?;
    office.spend_quota("ann", tideline_mailbox::limits::QUOTA_BYTES);
    for halvings in 0..22 {
        let request =
            junk(MailboxId::of(office.dossier), &[], (1 << 21) >> (halvings / 2 * 2), false);
        while matches!(office.hub.store.answer(key("ann"), &request, office.now_s), Reply::Page(_))
        {
        }
    }
    office.remove("ann", "mal")?;
    _ = office.visit("ann");
    assert_that_ben_hears(&mut office)
}

/// However full the shelter is, a removal either outlasts any flood or is not said to be left.
#[test]
fn an_admin_is_never_told_that_a_removal_is_left_which_can_be_pushed_out() -> Result<()> {
    let mut assurances = 0;
    for puppets in [0, 20, 40, 70] {
        let mut office = office()?;
        for nth in 0..puppets {
            let request = junk(MailboxId([nth; 32]), &[], 0, true);
            office.hub.store.answer(key(&format!("puppet {nth}")), &request, office.now_s);
        }
        office.remove("ann", "mal")?;
        office.visits(&["ann"])?;
        office.restart("ann")?;
        office.write("ann", "More. ")?;
        office.visits(&["ann"])?;
        let was_assured = office.says_all_is_left("ann");
        flood(&mut office, None);
        _ = office.visit("ben");
        assert!(!was_assured || office.knows_of_removal("ben", "mal"), "{puppets} puppets");
        assurances += usize::from(was_assured);
    }
    assert!((1..4).contains(&assurances), "the shelter was never full, or always");
    Ok(())
}

#[test]
fn a_removal_outlives_the_parcels_of_its_month() -> Result<()> {
    for absences in [&[31][..], &[31, 31, 337]] {
        let mut office = office()?;
        office.remove("ann", "mal")?;
        office.visits(&["ann"])?;
        absences.iter().for_each(|&days| office.days_pass(days));
        assert_that_ben_hears(&mut office)?;
    }
    Ok(())
}

#[test]
fn urgent_junk_leaves_the_shelter_after_a_month_and_the_hub_with_the_slips() -> Result<()> {
    let mut office = office()?;
    let empty_bytes = office.hub.store.size_bytes();
    flood(&mut office, None);
    office.days_pass(31);
    office.visits(&["ann", "ben", "mal", "ann"])?;
    office.remove("ann", "mal")?;
    office.visits(&["ann"])?;
    let ann = &office.people["ann"];
    let unreached = ann.mailbox.reach(&ann.laptop.replica, true, |_| true).unreached;
    assert!(unreached.iter().all(|it| it.1 != Shortfall::Exposed));
    let lingering_bytes = office.hub.store.size_bytes();
    office.days_pass(370);
    assert!(office.hub.store.size_bytes() < empty_bytes.midpoint(lingering_bytes));
    Ok(())
}
