//! What a catch-up leaves unsaid, because the receiver can work it out.

use anyhow::{Context, Result};
use tideline_core::Role;
use tideline_sync::{Message, Opening};

use crate::office::{Office, key, tips};

const AUTHORS: usize = 30;

/// Everyone has written twice, and Bob lacks the second time. Ann has it all.
fn thirty_authors_ahead_of_bob() -> Result<Office> {
    let names = Vec::from_iter((0..AUTHORS).map(|nth| format!("author {nth}")));
    let mut office = Office::of_editors(&Vec::from_iter(names.iter().map(String::as_str)))?;
    office.grant("ann", "bob", Role::Editor)?;
    for is_first in [true, false] {
        for name in &names {
            office.insert(name, Some(0), "x")?;
            office.sync(name, "ann")?;
        }
        if is_first {
            office.start("bob", office.peer("ann").home());
        }
    }
    Ok(office)
}

#[test]
fn an_authors_signature_and_its_receipt_take_under_a_hundred_and_twenty_bytes() -> Result<()> {
    let mut office = thirty_authors_ahead_of_bob()?;
    let record = office.record();
    office.connect("bob", "ann")?;
    office.converge(&["ann", "bob"], 10_000)?.context("no agreement")?;
    office.fleet.run(500)?;
    let counts =
        |it: &Message| matches!(it, Message::Pack { .. } | Message::Got(_) | Message::GotTips(..));
    let messages = record.take().into_iter().map(|(_, message)| message).filter(counts);
    let bytes: usize = messages.map(|message| message.encode().len()).sum();
    assert!(bytes < 120 * AUTHORS, "{bytes} bytes");
    assert_eq!(office.progress("ann", "bob").lacks, 0);
    Ok(())
}

#[test]
fn a_receipt_for_the_tips_of_an_earlier_epoch_confirms_nothing() -> Result<()> {
    let mut office = Office::of_editors(&["bob"])?;
    office.write("ann", "unsent")?;
    office.dial_by_hand("bob", "ann", Opening::Accepted)?;
    office.say("bob", "ann", &tips(1, Vec::new()))?;
    let mut lacks_after = |query| {
        office.say("bob", "ann", &Message::GotTips(query, vec![0xff]))?;
        anyhow::Ok(office.progress("ann", "bob").lacks)
    };
    assert!(lacks_after(1)? > 0);
    assert_eq!(lacks_after(2)?, 0);
    Ok(())
}

#[test]
fn an_author_does_not_offer_the_edits_that_they_push() -> Result<()> {
    let mut office = Office::of_editors(&["bob"])?;
    office.connect("ann", "bob")?;
    office.fleet.run(1000)?;
    let record = office.record();
    office.write("ann", "x")?;
    office.fleet.run(500)?;
    assert!(office.agree(&["ann", "bob"]));
    let is_offer = |(to, message): &(_, _)| *to == key("bob") && matches!(message, Message::Got(_));
    assert!(!record.take().iter().any(is_offer));
    Ok(())
}
