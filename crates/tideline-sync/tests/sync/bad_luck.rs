//! Honest people on slow links, behind sleeping colleagues, or back after a removal are not kept waiting.

use anyhow::Result;
use tideline_core::Role;
use tideline_sim::{Link, fleet::Fleet, laptop::Home};
use tideline_sync::{Message, Opening};

use crate::office::{Office, key, tips};

/// These editors, among many members.
fn among_many(editors: &[&str]) -> Result<Office> {
    let mut office = Office::of_editors(editors)?;
    (0..30).try_for_each(|nth| office.grant("ann", &nth.to_string(), Role::Reader))?;
    editors.iter().for_each(|name| office.start(name, office.peer("ann").home()));
    Ok(office)
}

/// A table of so many figures, which compresses poorly.
fn figures(count: u64) -> String {
    (1..count).map(|nth| format!("{:x} ", nth.wrapping_pow(23))).collect()
}

#[test]
fn someone_who_is_let_back_in_is_sent_a_large_import() -> Result<()> {
    let mut office = among_many(&["bob", "dee"])?;
    office.remove("ann", "dee")?;
    office.sync("bob", "ann")?;
    office.sync("dee", "ann")?;
    office.write("ann", &"The tide. ".repeat(500_000))?;
    office.link_backlog("ann")?;
    office.grant("ann", "dee", Role::Editor)?;
    office.connect("dee", "bob")?;
    office.fleet.run(1000)?;
    office.connect("dee", "ann")?;
    assert!(office.converge(&["ann", "bob", "dee"], 10_000)?.is_some());
    Ok(())
}

#[test]
fn a_member_who_seems_far_away_does_not_hold_up_an_import() -> Result<()> {
    let mut office = among_many(&["dee", "mal"])?;
    let (hello, now) = (office.peer("mal").replica.hello(), office.fleet.now);
    office.fleet.laptop(key("ann"))?.replica.attach(key("mal"), Opening::Accepted, 9000, now);
    office.say("mal", "ann", &Message::Hello(hello))?;
    office.say("mal", "ann", &tips(0, Vec::new()))?;
    office.write("dee", &"The tide. ".repeat(500_000))?;
    office.connect("dee", "ann")?;
    assert!(office.converge(&["ann", "dee"], 10_000)?.is_some());
    Ok(())
}

#[test]
fn a_slow_upload_to_a_busy_colleague_is_not_broken_off() -> Result<()> {
    let mut office = Office::of_editors(&["bob", "dee"])?;
    office.connect("bob", "ann")?;
    office.write("dee", &figures(60_000))?;
    // What each of six partners gets of 100 kbit/s.
    let link = Link { bytes_per_ms: 2, ..Link::FIELD };
    office.fleet.connect(key("dee"), key("ann"), Opening::Requested, link)?;
    for _ in 0..2000 {
        office.write("bob", "b")?;
        office.fleet.run(100)?;
    }
    assert!(office.converge(&["ann", "bob", "dee"], 900_000)?.is_some());
    Ok(())
}

#[test]
fn an_import_does_not_wait_for_nearer_colleagues_who_have_gone_silent() -> Result<()> {
    let mut office = among_many(&["bob", "cy", "dee", "eve"])?;
    office.connect("ann", "eve")?;
    office.fleet.connect(key("dee"), key("ann"), Opening::Requested, Link::HOTEL)?;
    office.dial_by_hand("bob", "dee", Opening::Accepted)?;
    office.dial_by_hand("cy", "dee", Opening::Accepted)?;
    office.fleet.run(1000)?;
    office.write("dee", &"The tide. ".repeat(500_000))?;
    assert!(office.converge(&["ann", "dee"], 10_000)?.is_some());
    Ok(())
}

#[test]
fn an_import_does_not_wait_for_nearer_colleagues_who_lack_only_the_latest_keystroke() -> Result<()>
{
    let mut office = among_many(&["bob", "cy", "dee", "eve"])?;
    office.write("dee", &"The tide. ".repeat(500_000))?;
    office.connect("dee", "bob")?;
    office.connect("dee", "cy")?;
    office.connect("ann", "eve")?;
    office.fleet.run(5000)?;
    let imported = office.weight("dee");
    office.fleet.connect(key("ann"), key("dee"), Opening::Requested, Link::HOTEL)?;
    for _ in 0..200 {
        office.write("dee", "d")?;
        office.fleet.run(50)?;
    }
    assert!(office.weight("ann") >= imported);
    Ok(())
}

#[test]
fn the_winner_of_a_duel_can_bring_all_that_they_wrote_before_it() -> Result<()> {
    let mut office = Office::with(&[("bob", Role::Admin)])?;
    office.write("ann", &"The tide. ".repeat(5_200_000))?;
    office.link_backlog("ann")?;
    office.remove("ann", "bob")?;
    office.remove("bob", "ann")?;
    office.connect("ann", "bob")?;
    let has_won =
        |fleet: &Fleet| fleet.laptops()[&key("bob")].dossier().roster().role(key("ann")).is_some();
    assert!(office.fleet.run_until(10_000, has_won)?.is_some());
    Ok(())
}

#[test]
fn a_first_copy_of_an_import_comes_only_once_over_a_hotel_link() -> Result<()> {
    let partners = ["ann", "bob", "cy", "dee"];
    let mut office = Office::of_editors(&["bob", "cy", "dee", "new"])?;
    office.write("ann", &figures(1_200_000))?;
    partners[1..].iter().for_each(|name| office.start(name, office.peer("ann").home()));
    office.start("new", Home::default());
    for name in partners {
        office.fleet.connect(key("new"), key(name), Opening::Chosen, Link::HOTEL)?;
    }
    let is_complete = |fleet: &Fleet| fleet.laptops()[&key("new")].replica.is_complete();
    assert!(office.fleet.run_until(10_000, is_complete)?.is_some());
    let sent = partners.map(|name| office.fleet.sent_bytes[&(key(name), key("new"))]);
    assert!(sent[1..].iter().sum::<usize>() < sent[0] / 10, "{sent:?}");
    Ok(())
}

#[test]
fn an_import_is_not_uploaded_again_to_a_colleague_who_gets_it_by_relay() -> Result<()> {
    let mut office = among_many(&["bob", "cy", "dee"])?;
    office.connect("ann", "bob")?;
    office.connect("bob", "cy")?;
    office.write("dee", &figures(400_000))?;
    for (name, delay) in [("bob", 100), ("cy", 100), ("ann", 300)] {
        let link = Link { delay, bytes_per_ms: 200 };
        office.fleet.connect(key("dee"), key(name), Opening::Requested, link)?;
    }
    let end = office.peer("dee").dossier().graph().end();
    let has_all = |fleet: &Fleet| fleet.laptops()[&key("ann")].dossier().graph().end() == end;
    assert!(office.fleet.run_until(60_000, has_all)?.is_some());
    // Bob and Cy are as near as each other, so either may be the one who passes it on.
    let [bob, cy, ann] =
        ["bob", "cy", "ann"].map(|to| office.fleet.sent_bytes[&(key("dee"), key(to))]);
    let (taken, wasted) = (bob.max(cy), bob.min(cy).max(ann));
    assert!(wasted < taken / 3, "{wasted} bytes, beside {taken}");
    Ok(())
}
