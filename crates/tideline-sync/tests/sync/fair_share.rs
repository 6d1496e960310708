//! Whose frames count against their share of the processor.

use std::time::Duration;

use anyhow::{Context, Result};
use tideline_core::graph::Cut;
use tideline_sync::{Handled, Incoming, Message};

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
