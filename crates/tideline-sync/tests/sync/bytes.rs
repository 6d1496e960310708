//! What a catch-up leaves unsaid, because the receiver can work it out.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use tideline_core::{Anchor, Pack, Role, graph::Name};
use tideline_core_tests::signer_named;
use tideline_sim::Link;
use tideline_sync::{Message, Opening, Tips};

use crate::office::{Office, key, tips};

const AUTHORS: usize = 30;

/// Everyone has written twice, and Bob lacks the second time. Ann has it all.
fn thirty_authors_ahead_of_bob() -> Result<Office> {
    ahead_of_bob(AUTHORS)
}

fn ahead_of_bob(authors: usize) -> Result<Office> {
    let names = Vec::from_iter((0..authors).map(|nth| format!("author {nth}")));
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

#[test]
fn tips_take_under_ten_bytes_for_each_author_each_way_and_their_pins_two() -> Result<()> {
    let mut office = ahead_of_bob(2 * AUTHORS)?;
    let record = office.record();
    office.sync("bob", "ann")?.context("they did not catch up")?;
    assert!(office.agree(&["ann", "bob"]));
    let lengths = Vec::from_iter(record.take().into_iter().filter_map(|(_, message)| {
        let Message::Tips(tips) = &message else { return None };
        let names = tips.names.as_ref().map_or(0, |it| it.names.len());
        assert!(tips.pins.len() <= 4 + 2 * names);
        Some(message.encode().len() - tips.pins.len())
    }));
    assert!(lengths.len() == 2 && lengths.iter().all(|&it| it < 10 * 2 * AUTHORS), "{lengths:?}");
    Ok(())
}

#[test]
#[should_panic(expected = "tips take")] // Known bug.
fn tips_take_under_ten_bytes_for_each_author_each_way() {
    let mut office = ahead_of_bob(2 * AUTHORS).unwrap();
    let record = office.record();
    office.sync("bob", "ann").unwrap().expect("they did not catch up");
    assert!(office.agree(&["ann", "bob"]));
    let tips = record.take().into_iter().filter(|it| matches!(it.1, Message::Tips(_)));
    let lengths = Vec::from_iter(tips.map(|it| it.1.encode().len()));
    assert_eq!(lengths.len(), 2);
    assert!(lengths.iter().all(|&it| it < 10 * 2 * AUTHORS), "tips take {lengths:?} bytes");
}

/// Mal has given Ann and Bob each a fork, and the two have the same abridged name.
fn forks_that_look_alike() -> Result<(Office, [Name; 2])> {
    let (mut office, mal) = (Office::of_editors(&["bob", "cy", "mal"])?, signer_named("mal"));
    let (base, mut forks) = (office.copy("mal"), BTreeMap::new());
    let anchor = Anchor::after(base.now().documents()[0].root);
    for nth in 0.. {
        let mut fork = base.clone();
        let mut author = fork.author(&mal, 0);
        let op = author.insert(anchor, &format!("fork {nth}"))?;
        author.seal()?.commit();
        let graph = fork.graph();
        let fork =
            (graph.name(op), graph.packs(&mut base.graph().whole(), &graph.whole())?.remove(0));
        if let Some(twin) = forks.insert(fork.0.abridged(), fork.clone()) {
            for (name, (_, pack)) in [("ann", &fork), ("bob", &twin)] {
                office.fleet.laptop(key(name))?.replica.import(pack, 0)?;
            }
            return Ok((office, [fork.0, twin.0]));
        }
    }
    unreachable!("two bytes soon repeat")
}

/// Ann and Bob type without a pause, so no digest can show what is amiss. Says whether `who` then holds all `names`.
fn holds_amid_typing(office: &mut Office, who: &str, names: [Name; 2]) -> Result<bool> {
    for _ in 0..40 {
        ["ann", "bob"].iter().try_for_each(|name| office.insert(name, Some(0), "x"))?;
        office.fleet.run(20)?;
    }
    Ok(names.iter().all(|name| office.peer(who).dossier().graph().locate(name).is_some()))
}

#[test]
fn forks_that_look_alike_are_told_apart_by_the_answer_to_tips() -> Result<()> {
    let (mut office, names) = forks_that_look_alike()?;
    let record = office.record();
    office.connect("ann", "bob")?;
    assert!(
        holds_amid_typing(&mut office, "ann", names)?
            && holds_amid_typing(&mut office, "bob", names)?
    );
    let is_careful = |it: &Message| matches!(it, Message::Tips(Tips { careful: true, .. }));
    let mut said = record.take().into_iter().map(|(_, message)| message);
    let first = said.find(|it| is_careful(it) || matches!(it, Message::Stored(_)));
    assert!(first.is_some_and(|it| is_careful(&it)), "a catch-up ended first");
    Ok(())
}

#[test]
fn a_fork_that_a_broken_catch_up_showed_is_still_awaited_once_its_twin_has_come() -> Result<()> {
    let (mut office, [_, bobs]) = forks_that_look_alike()?;
    office.fleet.connect(key("cy"), key("bob"), Opening::Chosen, Link::FIELD)?;
    let shown = |office: &Office| office.peer("cy").replica.unreceived(key("bob"));
    for _ in 0..5000 {
        if shown(&office).is_empty() {
            office.fleet.run(1)?;
        }
    }
    let awaited = shown(&office).pop().context("Bob showed nothing")?;
    office.fleet.disconnect(key("cy"), key("bob"));
    office.sync("cy", "ann")?.context("they did not catch up")?;
    let cy = &office.peer("cy").replica;
    anyhow::ensure!(awaited.stands_for(&bobs) && !cy.holds(&bobs), "Bob's fork has come");
    assert!(!cy.holds(&awaited), "its twin passes for the awaited fork");
    office.sync("cy", "bob")?.context("they did not catch up")?;
    assert!(office.peer("cy").replica.holds(&awaited));
    Ok(())
}

#[test]
fn a_fork_from_one_partner_does_not_pass_for_its_twin_that_another_has_named() -> Result<()> {
    let (mut office, names) = forks_that_look_alike()?;
    for partner in ["ann", "bob"] {
        office.fleet.connect(key("cy"), key(partner), Opening::Chosen, Link::OFFICE)?;
    }
    assert!(holds_amid_typing(&mut office, "cy", names)?);
    Ok(())
}

/// Ann has removed one of many authors, and only Cy has heard. Bob calls Cy, who may withhold packs.
/// Returns how many bare copies Bob has been sent after one second, and after ten.
fn bare_copies_for_bob(is_withheld: bool) -> Result<[usize; 2]> {
    let mut office = ahead_of_bob(2 * AUTHORS)?;
    office.grant("ann", "cy", Role::Editor)?;
    office.start("cy", office.peer("ann").home());
    office.remove("ann", "author 0")?;
    office.sync("cy", "ann")?;
    office.fleet.withholders.extend(is_withheld.then(|| key("cy")));
    let record = office.record();
    office.connect("bob", "cy")?;
    let mut copies_after = |span| {
        office.fleet.run(span)?;
        assert_eq!(office.peer("bob").dossier().permissions().roster.role(key("author 0")), None);
        let to_bob = |(to, message): &(_, Message)| *to == key("bob") && !message.bare().is_empty();
        anyhow::Ok(record.borrow().iter().filter(|it| to_bob(it)).count())
    };
    Ok([copies_after(1000)?, copies_after(9000)?])
}

#[test]
fn a_long_bare_copy_follows_its_notice_only_if_the_catch_up_fails_to_bring_the_removal()
-> Result<()> {
    assert_eq!(bare_copies_for_bob(false)?, [0, 0]);
    assert!(matches!(bare_copies_for_bob(true)?, [0, (1..)]));
    Ok(())
}

#[test]
fn a_long_transfer_has_full_witnesses_only_within_a_building() -> Result<()> {
    let short_witnesses_over = |link| {
        let mut office = thirty_authors_ahead_of_bob()?;
        office.type_keys("ann", 'a', 200_000)?;
        let record = office.record();
        office.fleet.connect(key("bob"), key("ann"), Opening::Requested, link)?;
        office.converge(&["ann", "bob"], 10_000)?.context("no agreement")?;
        let mut short = 0;
        for (_, message) in record.take() {
            for pack in message.packs() {
                short += Pack::decode(pack)?.signed().filter(|it| it.name().is_none()).count();
            }
        }
        anyhow::Ok(short)
    };
    assert!(short_witnesses_over(Link::OFFICE)? >= AUTHORS);
    assert_eq!(short_witnesses_over(Link { delay: 1, ..Link::OFFICE })?, 0);
    Ok(())
}

#[test]
fn a_caller_who_is_ahead_on_permissions_is_not_told_the_old_ones_again() -> Result<()> {
    let mut office = Office::of_editors(&["bob", "dee"])?;
    (0..100).try_for_each(|nth| office.grant("ann", &nth.to_string(), Role::Reader))?;
    office.remove("ann", "dee")?;
    office.start("bob", office.peer("ann").home());
    (0..3).try_for_each(|nth| office.remove("ann", &nth.to_string()))?;
    office.write("bob", "unsent")?;
    let record = office.record();
    office.sync("ann", "bob")?.context("they did not catch up")?;
    assert!(office.agree(&["ann", "bob"]));
    let to_ann = record.take().into_iter().filter(|(to, _)| *to == key("ann"));
    let told: usize = to_ann.map(|(_, message)| message.notices().len()).sum();
    assert!(told <= 1, "{told} notices");
    Ok(())
}
