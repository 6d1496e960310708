//! Whose frames count against their share of the processor.

use std::time::Duration;

use anyhow::{Context, Result};
use tideline_core::{Role, graph::Cut};
use tideline_sync::{Handled, Incoming, Message, Opening, Query, Tips};

use crate::office::{Office, key};

/// What Ann makes of a pack from Bob that holds all of his operations beyond `left_out`.
fn hand_over(office: &mut Office, mut left_out: Cut) -> Result<Handled> {
    let bobs = office.copy("bob");
    let bytes = bobs.graph().next_pack(&mut left_out, &bobs.graph().whole())?.context("no pack")?;
    let frame = Message::Pack { epoch: 0, spare: None, bytes }.encode();
    let ann = &mut office.fleet.laptop(key("ann"))?.replica;
    Ok(ann.handle_frame_unless(key("bob"), Incoming::check(bobs.id(), &frame)?, &|| false, 0)?)
}

#[test]
fn new_operations_are_free_but_one_of_them_does_not_excuse_many_old_ones() -> Result<()> {
    let mut office = Office::of_editors(&["bob"])?;
    office.connect("bob", "ann")?;
    office.fleet.run(1000)?;
    let start = office.copy("bob").graph().whole();
    office.type_keys("bob", 'b', 100)?;
    assert!(matches!(hand_over(&mut office, start.clone())?, Handled::News));
    assert!(matches!(hand_over(&mut office, start.clone())?, Handled::NoNews));
    office.type_keys("bob", 'c', 1)?;
    assert!(matches!(hand_over(&mut office, start)?, Handled::NoNews));
    Ok(())
}

#[test]
fn a_peer_that_took_a_second_of_the_processor_is_not_read_for_five_and_nobody_else_waits()
-> Result<()> {
    let mut office = Office::of_editors(&["bob", "cy"])?;
    let ann = &mut office.fleet.laptop(key("ann"))?.replica;
    ann.charge_time(key("bob"), Duration::from_secs(1), 60_000);
    assert_eq!(ann.deaf_until(key("bob"), 60_000), Some(65_000));
    assert_eq!(ann.deaf_until(key("cy"), 60_000), None);
    Ok(())
}

#[test]
fn a_relay_does_not_pay_for_what_someone_else_has_just_brought_first() -> Result<()> {
    let mut office = Office::of_editors(&["bob", "mal"])?;
    office.connect("bob", "ann")?;
    office.dial_by_hand("mal", "ann", Opening::Accepted)?;
    office.fleet.run(1000)?;
    let start = office.copy("bob").graph().whole();
    office.type_keys("bob", 'b', 10_000)?;
    let bobs = office.copy("bob");
    for bytes in bobs.graph().packs(&mut start.clone(), &bobs.graph().whole())? {
        office.say("mal", "ann", &Message::Pack { epoch: 0, spare: None, bytes })?;
    }
    assert!(office.agree(&["ann", "bob"]));
    assert!(matches!(hand_over(&mut office, start.clone())?, Handled::News));
    assert!(matches!(hand_over(&mut office, start)?, Handled::NoNews));
    Ok(())
}

#[test]
fn a_reader_is_not_sent_a_few_large_operations_again_and_again() -> Result<()> {
    let mut office = Office::with(&[("mal", Role::Reader)])?;
    office.write("ann", &"The tide. ".repeat(1_000_000))?;
    office.dial_by_hand("mal", "ann", Opening::Accepted)?;
    let ann = &mut office.fleet.laptop(key("ann"))?.replica;
    let mut sent_bytes = 0;
    for epoch in 1..=40 {
        let names = Some(Query { number: 0, names: Vec::new() });
        let demand = Message::Tips(Tips { epoch, pull: true, names, ..Tips::default() });
        ann.handle_frame(key("mal"), Incoming::check(ann.dossier().id(), &demand.encode())?, 0)?;
        while let Some(message) = ann.poll_message(key("mal"), 0) {
            sent_bytes += if let Message::Pack { bytes, .. } = message { bytes.len() } else { 0 };
        }
    }
    assert!((1..=13).contains(&(sent_bytes / 10_000_000)), "{sent_bytes} bytes");
    Ok(())
}

#[test]
fn a_relay_does_not_pay_for_a_keystroke_by_each_of_many_authors() -> Result<()> {
    let names = Vec::from_iter((0..100).map(|nth| format!("editor {nth}")));
    let mut office =
        Office::of_editors(&Vec::from_iter(names.iter().map(String::as_str).chain(["bob"])))?;
    let type_round = |office: &mut Office| {
        for name in &names {
            office.write(name, "x")?;
            office.connect(name, "bob")?;
            office.fleet.run(500)?;
            office.fleet.isolate(key(name));
        }
        anyhow::Ok(())
    };
    type_round(&mut office)?;
    office.sync("bob", "ann")?;
    let start = office.copy("bob").graph().whole();
    type_round(&mut office)?;
    office.dial_by_hand("bob", "ann", Opening::Accepted)?;
    assert!(matches!(hand_over(&mut office, start)?, Handled::News));
    Ok(())
}

#[test]
fn a_keystroke_does_not_excuse_reading_a_large_orphan_again() -> Result<()> {
    let mut office = Office::of_editors(&["bob", "cy"])?;
    office.connect("bob", "ann")?;
    office.fleet.run(1000)?;
    office.write("cy", "withheld")?;
    let mut held = office.copy("cy").graph().whole();
    office.type_keys("cy", 'c', 50_000)?;
    let cys = office.copy("cy");
    let bytes = cys.graph().next_pack(&mut held, &cys.graph().whole())?.context("no pack")?;
    office.say("bob", "ann", &Message::Pack { epoch: Message::EARLY, spare: None, bytes })?;
    assert_eq!(office.peer("ann").replica.held(), 50_000);
    let start = office.copy("bob").graph().whole();
    office.type_keys("bob", 'b', 1)?;
    assert!(matches!(hand_over(&mut office, start)?, Handled::NoNews));
    Ok(())
}
