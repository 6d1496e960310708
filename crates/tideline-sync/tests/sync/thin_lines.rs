//! A laptop whose connections share one thin line, and small work that meets a bulk.

use anyhow::{Context, Result};
use tideline_core::{Anchor, Op, Role, graph::Name};
use tideline_sim::{Link, fleet::Fleet, laptop::Home};
use tideline_sync::{Message, Millis, Opening};

use crate::office::{Office, ROUND_TRIP, key};

/// 1 Mbit/s.
const THIN: u64 = 125;
const PARTNERS: [&str; 6] = ["ann", "bob", "cy", "dee", "eve", "fay"];

/// Sam, on a thin line, is connected to so many of the others, who are all connected.
fn newsroom(partners: usize) -> Result<Office> {
    let mut office = Office::of_editors(&[&PARTNERS[1..], &["sam"]].concat())?;
    for (nth, name) in PARTNERS.iter().enumerate() {
        PARTNERS[..nth].iter().try_for_each(|other| office.connect(name, other))?;
    }
    PARTNERS[..partners].iter().try_for_each(|name| office.connect("sam", name))?;
    office.fleet.share_line(key("sam"), THIN);
    office.fleet.run(5000)?;
    office.fleet.sent_bytes.clear();
    Ok(office)
}

/// Signs a new document of so many bytes, which compress about as prose does.
fn import(office: &mut Office, who: &str, bytes: usize) -> Result<Name> {
    let mut dice = u64::from(key(who).0[0]);
    let letters = std::iter::repeat_with(|| {
        dice = dice.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
        char::from(b"eta "[(dice >> 62) as usize])
    });
    let (text, now) = (String::from_iter(letters.take(bytes)), office.fleet.now);
    office.fleet.laptop(key(who))?.sign(now, |author| {
        let root = author.new_document(&format!("transcript by {who}"))?;
        author.insert(Anchor::after(root), &text).map(drop)
    })?;
    Ok(latest(office, who))
}

fn latest(office: &Office, who: &str) -> Name {
    let graph = office.peer(who).dossier().graph();
    graph.name(Op(graph.end().0 - 1))
}

/// How long it is until all these people hold an operation.
fn arrival(office: &mut Office, name: Name, people: &[&str]) -> Result<Millis> {
    let keys = Vec::from_iter(people.iter().map(|who| key(who)));
    let has_arrived = |fleet: &Fleet| {
        keys.iter().all(|who| fleet.laptops()[who].dossier().graph().locate(&name).is_some())
    };
    office.fleet.run_until(200_000, has_arrived)?.context("it never arrived")
}

/// How long an import takes to reach everyone, and all the bytes that then cross Sam's line.
fn cost_of_import(author: &str, partners: usize, bytes: usize) -> Result<(Millis, usize)> {
    let mut office = newsroom(partners)?;
    let end = import(&mut office, author, bytes)?;
    let took = arrival(&mut office, end, &[&PARTNERS[..], &["sam"]].concat())?;
    office.fleet.run(60_000)?;
    let on_line =
        office.fleet.sent_bytes.iter().filter(|((a, b), _)| [*a, *b].contains(&key("sam")));
    Ok((took, on_line.map(|(_, bytes)| bytes).sum()))
}

fn assert_crosses_once(author: &str) -> Result<()> {
    for bytes in [2_000_000, 6_000_000] {
        let (alone, six) = (cost_of_import(author, 1, bytes)?, cost_of_import(author, 6, bytes)?);
        println!("{bytes} bytes by {author}: {alone:?} with one partner, {six:?} with six");
        assert!(six.1 * 10 <= alone.1 * 12 && six.0 * 10 <= alone.0 * 12, "{six:?} {alone:?}");
    }
    Ok(())
}

#[test]
fn a_member_on_a_thin_line_with_six_partners_is_sent_an_import_once() -> Result<()> {
    assert_crosses_once("ann")
}

#[test]
fn an_author_on_a_thin_line_with_six_partners_uploads_an_import_once() -> Result<()> {
    assert_crosses_once("sam")
}

#[test]
fn a_live_edit_overtakes_an_import_whoever_writes_or_relays_it() -> Result<()> {
    // With one partner, every edit shares a connection with the import.
    for (author, partners) in [("bob", 1), ("bob", 6), ("sam", 1), ("sam", 6)] {
        let mut office = newsroom(partners)?;
        import(&mut office, author, 6_000_000)?;
        office.fleet.run(1500)?;
        for writer in ["ann", "cy", "sam", "ann", "fay"].into_iter().filter(|it| *it != author) {
            office.insert(writer, Some(0), "word ")?;
            let edit = latest(&office, writer);
            let took = arrival(&mut office, edit, &["sam", "ann", "dee"])?;
            assert!(took <= ROUND_TRIP + 1000, "{writer}, {author}, {partners}: {took} ms");
        }
    }
    Ok(())
}

#[test]
fn a_partner_that_is_cleared_and_then_withholds_or_trickles_is_routed_around() -> Result<()> {
    for bytes_each_step in [0, 1, 2000] {
        let mut office = Office::with(&[("mal", Role::Reader), ("sam", Role::Reader)])?;
        office.fleet.share_line(key("sam"), THIN);
        office.connect("sam", "ann")?;
        office.dial_by_hand("mal", "sam", Opening::Accepted)?;
        office.fleet.run(5000)?;
        let end = import(&mut office, "ann", 1_000_000)?;
        office.say("mal", "sam", &Message::RequestToSend(Some(end)))?;
        let began = office.fleet.now;
        while !office.agree(&["ann", "sam"]) && office.fleet.now < began + 30_000 {
            let now = office.fleet.now;
            if bytes_each_step > 0 {
                let sam = &mut office.fleet.laptop(key("sam"))?.replica;
                sam.handle_arrival(key("mal"), bytes_each_step, now);
            }
            office.fleet.run(100)?;
        }
        // The import itself takes 2.5 s.
        let took = office.fleet.now - began;
        assert!(took < 4500, "{bytes_each_step}: {took} ms");
    }
    Ok(())
}

#[test]
fn an_import_is_uploaded_again_if_its_first_receiver_does_not_pass_it_on() -> Result<()> {
    let mut office = Office::of_editors(&["bob", "sam"])?;
    office.fleet.share_line(key("sam"), THIN);
    ["ann", "bob"].iter().try_for_each(|name| office.connect("sam", name))?;
    office.fleet.run(5000)?;
    // Each upload takes 2.5 s.
    let end = import(&mut office, "sam", 1_000_000)?;
    let took = arrival(&mut office, end, &["ann", "bob"])?;
    assert!(took < 8000, "{took} ms");
    Ok(())
}

#[test]
fn junk_from_someone_since_removed_does_not_delay_a_catch_up_on_a_thin_line() -> Result<()> {
    let catch_up = |junk_bytes| -> Result<Millis> {
        let mut office = Office::of_editors(&["cy", "mal", "sam"])?;
        if junk_bytes > 0 {
            import(&mut office, "mal", junk_bytes)?;
        }
        office.sync("sam", "mal")?;
        office.remove("ann", "mal")?;
        import(&mut office, "ann", 100_000)?;
        import(&mut office, "cy", 100_000)?;
        office.sync("sam", "cy")?;
        office.fleet.connect(key("sam"), key("ann"), Opening::Requested, Link::FIELD)?;
        office.converge(&["ann", "sam"], 100_000)?.context("they never agreed")
    };
    let (alone, after_junk) = (catch_up(0)?, catch_up(5_000_000)?);
    println!("{alone} ms alone, {after_junk} ms after junk");
    assert!(2 * after_junk <= 3 * alone, "{after_junk} ms, against {alone}");
    Ok(())
}

#[test]
fn junk_is_not_sent_to_a_colleague_who_has_its_authors_removal_to_bring() -> Result<()> {
    let mut office = Office::of_editors(&["mal", "sam"])?;
    import(&mut office, "mal", 5_000_000)?;
    office.sync("sam", "mal")?;
    office.remove("ann", "mal")?;
    let record = office.record();
    office.fleet.connect(key("sam"), key("ann"), Opening::Requested, Link::FIELD)?;
    office.converge(&["ann", "sam"], 100_000)?.context("they never agreed")?;
    let is_needed_pack = |message: &Message| matches!(message, Message::Pack { spare: None, .. });
    assert!(!record.borrow().iter().any(|(to, it)| *to == key("ann") && is_needed_pack(it)));
    Ok(())
}

#[test]
fn two_floods_that_each_wait_for_the_others_permissions_both_arrive() -> Result<()> {
    let mut office =
        Office::with(&[("dee", Role::Admin), ("mal", Role::Editor), ("max", Role::Editor)])?;
    for (admin, flooder) in [("ann", "mal"), ("dee", "max")] {
        import(&mut office, flooder, 2_000_000)?;
        office.sync(admin, flooder)?;
        office.remove(admin, flooder)?;
    }
    office.connect("ann", "dee")?;
    office.converge(&["ann", "dee"], 3000)?.context("they never agreed").map(drop)
}

#[test]
fn a_laptop_that_returns_to_six_partners_uploads_its_own_work_once() -> Result<()> {
    let cost_of_return = |partners: usize| -> Result<(Millis, usize)> {
        let mut office = newsroom(0)?;
        let (end, sam) = (import(&mut office, "sam", 1_000_000)?, key("sam"));
        for name in &PARTNERS[..partners] {
            office.fleet.connect(sam, key(name), Opening::Chosen, Link::OFFICE)?;
        }
        let took = arrival(&mut office, end, &PARTNERS)?;
        office.fleet.run(60_000)?;
        let uploads = office.fleet.sent_bytes.iter().filter(|((from, _), _)| *from == sam);
        Ok((took, uploads.map(|(_, bytes)| bytes).sum()))
    };
    let (alone, six) = (cost_of_return(1)?, cost_of_return(6)?);
    assert!(six.1 * 10 <= alone.1 * 12 && six.0 * 10 <= alone.0 * 12, "{six:?} {alone:?}");
    Ok(())
}

#[test]
fn a_first_copy_comes_once_from_six_partners_who_are_typing() -> Result<()> {
    let cost_of_copy = |partners: usize| -> Result<(Millis, usize)> {
        let (mut office, sam) = (newsroom(0)?, key("sam"));
        for name in PARTNERS {
            import(&mut office, name, 1_000_000)?;
            office.fleet.run(2000)?;
        }
        office.start("sam", Home::default());
        office.fleet.share_line(sam, THIN);
        for name in &PARTNERS[..partners] {
            office.fleet.connect(sam, key(name), Opening::Chosen, Link::OFFICE)?;
        }
        let began = office.fleet.now;
        for name in PARTNERS.iter().cycle().take(600) {
            if office.peer("sam").replica.is_complete() {
                break;
            }
            office.insert(name, Some(0), "x")?;
            office.fleet.run(100)?;
        }
        let took = office.fleet.now - began;
        office.fleet.run(60_000)?;
        let downloads = office.fleet.sent_bytes.iter().filter(|((_, to), _)| *to == sam);
        Ok((took, downloads.map(|(_, bytes)| bytes).sum()))
    };
    let (alone, six) = (cost_of_copy(1)?, cost_of_copy(6)?);
    assert!(six.1 * 10 <= alone.1 * 12 && six.0 * 10 <= alone.0 * 12, "{six:?} {alone:?}");
    Ok(())
}

#[test]
fn a_long_absence_is_made_up_once_by_six_partners_who_hold_it_in_six_orders() -> Result<()> {
    let cost_of_return = |partners: usize, is_called: bool| -> Result<(Millis, usize)> {
        let (mut office, sam) = (newsroom(0)?, key("sam"));
        // The line needs a minute for these, which is longer than any partner waits in vain.
        let imports = PARTNERS.iter().map(|name| import(&mut office, name, 4_000_000));
        let imports = imports.collect::<Result<Vec<_>>>()?;
        office.converge(&PARTNERS, 60_000)?.context("they never agreed")?;
        for name in &PARTNERS[..partners] {
            let (caller, callee) = if is_called { (key(name), sam) } else { (sam, key(name)) };
            office.fleet.connect(caller, callee, Opening::Chosen, Link::OFFICE)?;
        }
        let began = office.fleet.now;
        for name in PARTNERS.iter().cycle().take(3000) {
            let graph = office.peer("sam").dossier().graph();
            if imports.iter().all(|import| graph.locate(import).is_some()) {
                break;
            }
            office.insert(name, Some(0), "x")?;
            office.fleet.run(100)?;
        }
        let took = office.fleet.now - began;
        office.fleet.run(60_000)?;
        let downloads = office.fleet.sent_bytes.iter().filter(|((_, to), _)| *to == sam);
        Ok((took, downloads.map(|(_, bytes)| bytes).sum()))
    };
    let alone = cost_of_return(1, false)?;
    for is_called in [false, true] {
        let six = cost_of_return(6, is_called)?;
        println!("{alone:?} with one partner, {six:?} with six");
        assert!(six.1 * 10 <= alone.1 * 12 && six.0 * 10 <= alone.0 * 12, "{six:?} {alone:?}");
    }
    Ok(())
}
