//! One first copy serves every newcomer of the week.

use anyhow::Result;
use tideline_core::Role;
use tideline_hub::Store;
use tideline_mail_sim::{Lie, Office, key, seed};
use tideline_mailbox::{
    Reply, Request,
    limits::{QUOTA_BYTES, RESERVED_FROM_FIRST_COPIES_BYTES},
    wire::MailboxId,
};

use crate::noise;

const NEWCOMERS: [&str; 12] =
    ["cy", "dee", "eve", "fay", "gus", "hal", "ida", "jo", "kit", "lee", "max", "ned"];

/// Ann has left a copy of three megabytes for Ben.
fn office() -> Result<Office> {
    let mut office = Office::of_editors(&["zed"])?;
    (0..40).try_for_each(|_| office.write("ann", &noise(100_000)))?;
    admit(&mut office, "ben")?;
    Ok(office)
}

/// Lets someone in, who must then collect it all without Ann. Returns the bytes of the bodies that this took.
fn admit(office: &mut Office, name: &'static str) -> Result<usize> {
    let before = office.hub.loot.bodies.len();
    office.invite("ann", name, Role::Editor)?;
    office.visits(&["ann"])?;
    assert!(office.says_all_is_left("ann"), "{name}");
    let bytes = office.hub.loot.bodies[before..].iter().map(Vec::len).sum();
    office.visits(&[name])?;
    assert!(office.holds(name, &office.essentials("ann")), "{name}");
    assert!(office.text(name) == office.text("ann") && office.says_all_is_collected(name));
    Ok(bytes)
}

#[test]
fn a_dozen_newcomers_join_in_a_day_with_room_for_only_one_more_copy() -> Result<()> {
    let mut office = office()?;
    office.spend_quota("ann", QUOTA_BYTES - RESERVED_FROM_FIRST_COPIES_BYTES - (14 << 20));
    for name in NEWCOMERS {
        office.write("ann", name)?;
        office.restart("ann")?;
        let bytes = admit(&mut office, name)?;
        assert!(bytes < 300_000, "{name}: {bytes}");
    }
    let before = office.hub.replied_bytes;
    office.visits(&["ben"])?;
    assert!(office.text("ben") == office.text("ann"));
    assert!(office.hub.replied_bytes - before < 1_000_000);
    Ok(())
}

#[test]
fn a_copy_that_is_old_or_gone_is_left_afresh() -> Result<()> {
    let mut office = office()?;
    office.days_pass(8);
    assert!(admit(&mut office, "cy")? > 2_000_000);
    assert!(admit(&mut office, "dee")? < 300_000);
    office.hub.store = Store::open(None, u64::MAX)?;
    office.visits(&["ben", "cy", "dee", "zed", "ann"])?;
    admit(&mut office, "eve").map(drop)
}

#[test]
fn a_newcomer_whose_parts_are_spoilt_is_left_a_copy_of_her_own() -> Result<()> {
    let mut office = office()?;
    office.invite("ann", "cy", Role::Editor)?;
    office.visits(&["ann"])?;
    office.hub.lie = Some(Lie::Corrupts);
    _ = office.visit("cy");
    office.hub.lie = None;
    office.visits(&["cy", "ann", "cy"])?;
    assert!(office.holds("cy", &office.essentials("ann")));
    Ok(())
}

#[test]
fn a_newcomer_who_is_removed_again_reads_nothing_later_and_a_stranger_fetches_nothing() -> Result<()>
{
    let mut office = office()?;
    admit(&mut office, "mal")?;
    office.remove("ann", "mal")?;
    office.write("ann", "Secret. ")?;
    admit(&mut office, "cy")?;
    office.visits(&["mal"])?;
    assert!(!office.text("mal").contains("Secret"));
    assert!(!office.hub.loot.read_with(&seed("mal")).contains("Secret"));

    let serials = Vec::from_iter(1..=office.hub.last_serial());
    let (mailbox, hashes) = (MailboxId::of(office.dossier), vec![[7; 32]; serials.len()]);
    let reply = office.hub.ask(key("stranger"), &Request::Fetch { mailbox, serials, hashes }, 0);
    assert!(matches!(reply, Reply::Bodies(it) if it.iter().all(Vec::is_empty)));
    Ok(())
}
