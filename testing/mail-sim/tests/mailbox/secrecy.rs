//! A hub that helps a removed member, by choosing which parcels each colleague is shown.

use anyhow::Result;
use tideline_core::{Act, Deed, Role};
use tideline_mailbox::wire::Serial;

use tideline_mail_sim::{DAY_S, Office, key, seed};

const SECRET: &str = "Mal is gone";

fn knows_of_removal(office: &Office, name: &str) -> bool {
    let ledger = office.people[name].laptop.dossier().permissions().ledger;
    !ledger.revocations_of(key("mal")).is_empty()
}

/// Plays `story` once for each unbroken run of the parcels that it posts, and shows `victim` only
/// that run. The story returns the serial of its first parcel.
fn show_each_run(victim: &str, story: impl Fn() -> Result<(Office, Serial)>) -> Result<()> {
    let (office, first) = story()?;
    let serials = first..=office.hub.last_serial();
    for shown in serials.clone().flat_map(|from| (from..=*serials.end()).map(move |to| from..=to)) {
        let (mut office, _) = story()?;
        office.hub.hidden = serials.clone().filter(|serial| !shown.contains(serial)).collect();
        office.visits(&[victim])?;
        let holds_secret = office.text(victim).contains(SECRET);
        assert!(!office.hub.loot.read_with(&seed("mal")).contains(SECRET), "leaked by {shown:?}");
        assert!(!holds_secret || knows_of_removal(&office, victim), "held after {shown:?}");

        office.hub.hidden.clear();
        office.now_s += 2 * DAY_S;
        office.visits(&[victim, "cy", "ann", "cy", "ann", victim])?;
        assert!(office.text(victim).contains(SECRET), "never repaired after {shown:?}");
    }
    Ok(())
}

#[test]
fn a_first_copy_brings_no_text_without_the_removals_that_its_author_knew_of() -> Result<()> {
    show_each_run("dee", || {
        let mut office = Office::of_editors(&["cy", "mal"])?;
        office.invite("ann", "dee", Role::Editor)?;
        office.hand_over("ann", "cy")?;
        let first = office.hub.last_serial() + 1;
        office.remove("ann", "mal")?;
        office.tell("ann", "cy")?;
        office.write("cy", SECRET)?;
        office.visits(&["cy"])?;
        Ok((office, first))
    })
}

#[test]
fn nor_does_a_pack_that_comes_ahead_of_the_one_with_the_removal() -> Result<()> {
    show_each_run("ben", || {
        let mut office = Office::of_editors(&["ben", "cy", "mal"])?;
        let first = office.hub.last_serial() + 1;
        office.remove("ann", "mal")?;
        office.tell("ann", "cy")?;
        office.write("cy", SECRET)?;
        // These fill the pack, so the removal goes in the next.
        (0..3).try_for_each(|_| office.write("cy", &"-".repeat(220_000)))?;
        office.hand_over("ann", "cy")?;
        office.visits(&["cy"])?;
        Ok((office, first))
    })
}

#[test]
fn nor_does_the_past_that_another_former_member_is_left() -> Result<()> {
    let members = [("ben", Role::Admin), ("dee", Role::Editor), ("mal", Role::Editor)];
    let mut office = Office::with(&members, 0)?;
    office.remove("ann", "mal")?;
    office.tell("ann", "ben")?;
    office.write("ben", SECRET)?;
    office.remove("ben", "dee")?;
    office.visits(&["ben", "dee"])?;
    assert!(office.text("dee").contains(SECRET));
    assert!(!office.hub.loot.read_with(&seed("mal")).contains(SECRET));
    Ok(())
}

#[test]
fn a_first_copy_passes_though_its_latest_vote_is_by_someone_whose_notices_are_not_held()
-> Result<()> {
    let mut office = Office::with(&[("ben", Role::Admin), ("mal", Role::Editor)], 0)?;
    office.remove("ann", "mal")?;
    office.hand_over("ann", "ben")?;
    let ben = &mut office.person("ben")?.laptop;
    let graph = ben.dossier().graph();
    let motion = graph.op_of(graph.ledger().revocations_of(key("mal"))[0]);
    ben.act(0, |_, _| Ok(Act { deeds: vec![Deed::Endorse(motion)], endorses: false }))?;
    office
        .person("ann")?
        .laptop
        .act(0, |view, by| view.plan_grant(by, key("ben"), Role::Editor))?;
    (0..3).try_for_each(|_| office.write("ann", &"-".repeat(220_000)))?;
    office.hand_over("ben", "ann")?;
    office.invite("ann", "dee", Role::Reader)?;
    office.visits(&["ann", "dee"])?;
    assert!(office.people["dee"].laptop.replica.is_complete());
    Ok(())
}
