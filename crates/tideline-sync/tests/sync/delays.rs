//! Honest people who might be kept waiting: by one hostile member, or by their own bad luck.

use anyhow::Result;
use tideline_core::{Anchor, Op, Role, reads};
use tideline_sim::{Link, disk::Health, fleet::Fleet, laptop::Home};
use tideline_sync::{Incoming, Message, Millis, Opening, Query, Tips};

use crate::office::{Office, key, tips};

/// How long the last operation that `from` holds takes to reach `to`, if it is within `patience`.
fn arrival(office: &mut Office, from: &str, to: &str, patience: Millis) -> Result<Option<Millis>> {
    let graph = office.peer(from).dossier().graph();
    let last = graph.name(Op(graph.end().0 - 1));
    let has_arrived =
        |fleet: &Fleet| fleet.laptops()[&key(to)].dossier().graph().locate(&last).is_some();
    office.fleet.run_until(patience, has_arrived)
}

#[test]
fn a_partner_that_keeps_beginning_again_does_not_hold_up_a_returning_laptop() -> Result<()> {
    let mut office = Office::with(&[("bob", Role::Editor), ("mal", Role::Reader)])?;
    office.type_keys("ann", 'a', 20_000)?;
    let now = office.fleet.now;
    office.dial_by_hand("mal", "bob", Opening::Chosen)?;
    office.fleet.connect(key("bob"), key("ann"), Opening::Chosen, Link::OFFICE)?;
    // While anyone is typing, digests are not compared.
    for epoch in 1..40 {
        office.write("ann", "a")?;
        office.write("bob", "b")?;
        office.say("mal", "bob", &tips(epoch, Vec::new()))?;
        office.fleet.run(500)?;
        if office.text("bob").len() > 20_000 {
            break;
        }
    }
    assert!(office.fleet.now - now <= 2000, "{} ms", office.fleet.now - now);
    Ok(())
}

#[test]
fn a_disk_that_was_full_for_a_minute_catches_up_as_soon_as_it_has_room() -> Result<()> {
    let mut office = Office::of_editors(&["bob"])?;
    office.type_keys("ann", 'a', 500_000)?;
    office.peer("bob").replica.disk().set_health(Health::Full);
    office.connect("ann", "bob")?;
    office.fleet.run(60_000)?;
    office.peer("bob").replica.disk().set_health(Health::Sound);
    let took = arrival(&mut office, "ann", "bob", 200_000)?;
    assert!(took.is_some_and(|took| took < 3000), "{took:?}");
    Ok(())
}

#[test]
fn an_admin_who_wrote_a_great_deal_is_still_heard_as_an_editor() -> Result<()> {
    let mut office = Office::with(&[("dee", Role::Admin)])?;
    office.write("dee", &"The tide. ".repeat(2_500_000))?;
    office.sync("dee", "ann")?;
    office.grant("ann", "dee", Role::Editor)?;
    office.sync("dee", "ann")?;
    office.write("dee", "d")?;
    office.connect("dee", "ann")?;
    assert!(arrival(&mut office, "dee", "ann", 1000)?.is_some());
    Ok(())
}

#[test]
fn those_who_got_a_large_piece_of_work_by_relay_still_get_its_authors_next_edit() -> Result<()> {
    let others = ["ann", "bob", "cy", "eve"];
    let mut office = Office::of_editors(&["bob", "cy", "dee", "eve"])?;
    (0..4).try_for_each(|nth| office.connect(others[nth], others[(nth + 1) % 4]))?;
    office.fleet.run(1000)?;
    office.type_keys("dee", 'd', 1_000_000)?;
    others.iter().try_for_each(|name| office.connect("dee", name))?;
    for name in others {
        assert!(arrival(&mut office, "dee", name, 10_000)?.is_some());
    }
    (0..4).for_each(|nth| office.fleet.disconnect(key(others[nth]), key(others[(nth + 1) % 4])));
    office.fleet.run(1000)?;
    office.write("dee", "d")?;
    for name in others {
        let took = arrival(&mut office, "dee", name, 100_000)?;
        assert!(took.is_some_and(|took| took < 1000), "{name}: {took:?}");
    }
    Ok(())
}

#[test]
fn a_first_copy_comes_from_an_editor_who_has_written_a_great_deal() -> Result<()> {
    let mut office = Office::of_editors(&["dee"])?;
    office.write("dee", &"The tide. ".repeat(2_500_000))?;
    office.sync("dee", "ann")?;
    office.write("ann", "This follows Dee's work.")?;
    office.grant("ann", "cy", Role::Reader)?;
    office.sync("dee", "ann")?;
    office.start("cy", Home::default());
    office.connect("cy", "dee")?;
    let took = office.converge(&["cy", "dee"], 100_000)?;
    assert!(took.is_some_and(|took| took < 10_000), "{took:?}");
    Ok(())
}

/// The reads that Ann spends on the first pack for a reader who holds nothing, when her history has so
/// many passages and an excluded edit. The reader asks for everything, and then for her last edit alone.
fn costs_of_first_pack(passages: usize) -> Result<[u64; 2]> {
    let mut office = Office::with(&[("cy", Role::Editor), ("mal", Role::Reader)])?;
    office.write("cy", "This is excluded.")?;
    office.remove("ann", "cy")?;
    office.sync("cy", "ann")?;
    let (now, text) = (office.fleet.now, "The tide. ".repeat(20));
    let laptop = office.fleet.laptop(key("ann"))?;
    let root = laptop.dossier().now().documents()[0].root;
    for _ in 0..passages / 1000 {
        laptop.sign(now, |author| {
            (0..1000).try_for_each(|_| author.insert(Anchor::after(root), &text).map(drop))
        })?;
    }
    let (id, graph) = (laptop.dossier().id(), laptop.dossier().graph());
    assert!(laptop.dossier().now().excluded_count() > 0);
    let names = Some(Query { number: 0, names: Vec::new() });
    let requests = [
        Message::Tips(Tips { epoch: 1, pull: true, names, ..Tips::default() }),
        Message::Pull(vec![graph.name(Op(graph.end().0 - 1))]),
    ];
    let mut costs = [0; 2];
    for (request, cost) in requests.iter().zip(&mut costs) {
        office.dial_by_hand("mal", "ann", Opening::Accepted)?;
        let replica = &mut office.fleet.laptop(key("ann"))?.replica;
        let before = reads::count();
        replica.handle_frame(key("mal"), Incoming::check(id, &request.encode())?, now)?;
        let is_bulk = |it: Message| matches!(it, Message::Pack { .. } | Message::RequestToSend(_));
        assert!(std::iter::from_fn(|| replica.poll_message(key("mal"), now)).any(is_bulk));
        *cost = reads::count() - before;
    }
    Ok(costs)
}

#[test]
fn choosing_a_pack_costs_no_more_in_a_longer_history() -> Result<()> {
    let (short, long) = (costs_of_first_pack(20_000)?, costs_of_first_pack(80_000)?);
    assert!((0..2).all(|nth| 4 * long[nth] <= 5 * short[nth]), "{short:?}, and then {long:?}");
    Ok(())
}
