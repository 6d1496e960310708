//! Removed peers, new members and strangers.

use anyhow::{Context, Result};
use tideline_core::{
    Deed, Log, Pack, Role, Signed,
    rule::{Removal, Standing},
};
use tideline_core_tests::signer_named;
use tideline_sim::laptop::Home;
use tideline_sync::{Hello, Incoming, Message, Opening, Query, Tips};

use crate::office::{Office, key};

const FINAL: Option<Standing> = Some(Standing::Removed(Removal::Final));

#[test]
fn a_removed_peer_learns_its_fate_hands_over_its_work_and_reads_nothing_newer() -> Result<()> {
    for (from, to) in [("ann", "bob"), ("bob", "ann")] {
        let mut office = Office::of_editors(&["bob"])?;
        office.write("ann", "before")?;
        office.remove("ann", "bob")?;
        office.write("ann", " secret")?;
        office.write("bob", "late")?;
        assert!(office.sync(from, to)?.is_some());
        assert_eq!(office.standing("bob", "bob"), FINAL);
        assert_eq!(office.text("bob"), "before");
        assert_eq!(office.text("ann"), "before secret");
        assert_eq!(office.peer("ann").dossier().now().excluded_count(), 1);
    }
    Ok(())
}

#[test]
fn a_peer_removed_while_connected_is_told_and_hears_no_more() -> Result<()> {
    let mut office = Office::of_editors(&["bob"])?;
    office.connect("bob", "ann")?;
    office.fleet.run(3000)?;
    office.write("ann", "before")?;
    office.remove("ann", "bob")?;
    office.write("ann", " secret")?;
    office.fleet.run(10_000)?;
    assert_eq!((office.standing("bob", "bob"), office.text("bob")), (FINAL, "before".into()));

    office.grant("ann", "bob", Role::Reader)?;
    assert!(office.converge(&["ann", "bob"], 1000)?.is_some());
    Ok(())
}

#[test]
fn the_past_of_a_revocation_can_be_proven_by_a_third_peer_after_compaction() -> Result<()> {
    let mut office = Office::of_editors(&["bob", "cy", "dee"])?;
    office.write("cy", "before")?;
    office.sync("cy", "ann")?;
    office.remove("ann", "bob")?;
    office.sync("cy", "ann")?;
    office.write("cy", " secret")?;
    office.sync("dee", "cy")?;
    office.fleet.laptop(key("dee"))?.replica.tidy()?;
    office.start("dee", office.peer("dee").home());
    office.sync("bob", "dee")?;
    assert_eq!((office.standing("bob", "bob"), office.text("bob")), (FINAL, "before".into()));
    Ok(())
}

#[test]
fn someone_whose_grantor_fell_is_heard_and_told() -> Result<()> {
    let mut office = Office::with(&[("bob", Role::Admin)])?;
    office.grant("bob", "cy", Role::Editor)?;
    office.start("cy", office.peer("bob").home());
    office.write("cy", "in vain")?;
    office.remove("ann", "bob")?;
    office.write("ann", "secret")?;
    office.sync("cy", "ann")?;
    assert_eq!(office.standing("cy", "bob"), FINAL);
    assert_eq!((office.standing("cy", "cy"), office.text("cy")), (None, String::new()));
    assert_eq!(office.peer("ann").dossier().now().excluded_count(), 2);
    Ok(())
}

#[test]
fn the_senior_wins_a_duel_on_both_laptops() -> Result<()> {
    for (from, to) in [("bob", "cy"), ("cy", "bob")] {
        let mut office = Office::with(&[("bob", Role::Admin), ("cy", Role::Admin)])?;
        for (name, other) in [("bob", "cy"), ("cy", "bob")] {
            office.write(name, name)?;
            office.remove(name, other)?;
            office.write(name, " secret")?;
        }
        office.sync(from, to)?;
        assert_eq!([office.standing("bob", "cy"), office.standing("cy", "cy")], [FINAL; 2]);
        assert_eq!((office.text("bob"), office.text("cy")), ("bob secret".into(), "bob".into()));
    }
    Ok(())
}

#[test]
fn two_members_who_each_believe_the_other_removed_converge() -> Result<()> {
    let mut office = Office::with(&[
        ("bob", Role::Admin),
        ("cy", Role::Admin),
        ("dee", Role::Editor),
        ("eve", Role::Editor),
    ])?;
    // Each is removed by one admin, and taken back by the other, who tells only them.
    for (remover, restorer, who) in [("bob", "ann", "dee"), ("cy", "ann", "eve")] {
        let before = office.peer(restorer).home();
        office.write(remover, "a")?;
        office.remove(remover, who)?;
        office.sync(remover, restorer)?;
        office.write(restorer, "b")?;
        office.grant(restorer, who, Role::Editor)?;
        office.sync(restorer, who)?;
        office.start(restorer, before);
    }
    for (remover, believer) in [("bob", "eve"), ("cy", "dee")] {
        office.sync(remover, believer)?;
        office.write(believer, believer)?;
    }
    assert_eq!([office.standing("dee", "eve"), office.standing("eve", "dee")], [FINAL; 2]);
    office.connect("dee", "eve")?;
    assert!(office.converge(&["dee", "eve"], 1000)?.is_some());
    assert_eq!(office.standing("dee", "eve"), Some(Standing::Member(Role::Editor)));
    Ok(())
}

#[test]
fn two_peers_who_come_to_take_each_other_for_outsiders_stop_talking() -> Result<()> {
    for (from, to) in [("vic", "wes"), ("wes", "vic")] {
        let mut office = Office::with(&[("mal", Role::Admin)])?;
        for name in ["vic", "wes"] {
            office.write("ann", name)?;
            office.grant("ann", name, Role::Editor)?;
        }
        ["vic", "wes"].iter().for_each(|name| office.start(name, office.peer("ann").home()));
        // Vic takes Wes for an outsider from the start, and Wes learns of it in mid-stream.
        office.remove("mal", "ann")?;
        office.sync("mal", "vic")?;
        office.connect(from, to)?;
        office.fleet.run(20_000)?;
        let progress = office.progress("wes", "vic");
        assert!(progress.is_caught_up && progress.rounds < 20, "{progress:?}");
    }
    Ok(())
}

#[test]
fn a_new_member_is_served_by_a_peer_that_had_not_heard_of_them() -> Result<()> {
    for (from, to) in [("bob", "cy"), ("cy", "bob")] {
        let mut office = Office::of_editors(&["bob"])?;
        office.write("ann", "a")?;
        office.grant("ann", "cy", Role::Editor)?;
        office.start("cy", office.peer("ann").home());
        office.write("bob", "b")?;
        office.sync(from, to)?;
        assert!(office.agree(&["bob", "cy"]));
    }
    Ok(())
}

#[test]
fn a_stranger_is_sent_nothing_and_stores_nothing() -> Result<()> {
    let mut office = Office::with(&[])?;
    for home in [Home::default(), office.peer("ann").home()] {
        office.start("zed", home);
        office.write("zed", "graffiti").ok();
        let record = office.record();
        let before = office.peer("ann").replica.disk().size_bytes();
        office.sync("zed", "ann")?;
        assert!(record.borrow().iter().all(|(to, _)| *to != key("zed")));
        assert_eq!(office.peer("ann").replica.disk().size_bytes(), before);
    }
    Ok(())
}

#[test]
fn no_request_gets_a_removed_peer_newer_text() -> Result<()> {
    let mut office = Office::with(&[("bob", Role::Admin)])?;
    office.remove("ann", "bob")?;
    let removed_at = office.peer("ann").dossier().graph().end();
    office.write("ann", "secret")?;
    office.write("ann", " and more")?;

    // Bob has somehow learnt the ids, and revokes and appoints himself on the newest heads.
    let mut dossier = office.peer("ann").dossier().clone();
    let (had, bob) = (dossier.graph().whole(), signer_named("bob"));
    let names =
        Vec::from_iter(had.tips(dossier.graph()).into_iter().map(|tip| dossier.graph().name(tip)));
    let mut author = dossier.author(&bob, 0);
    author.deed(&Deed::Revoke(key("bob"), Vec::new()))?;
    author.deed(&Deed::Grant(key("bob"), Role::Admin))?;
    author.seal()?.commit();
    let graph = dossier.graph();
    let bytes = graph
        .next_pack(&mut had.clone(), &graph.whole())
        .expect("it is provable")
        .expect("it is news");
    let notices =
        graph.ledger().entries().filter_map(|entry| tideline_sync::Notice::of(graph, entry));
    let tips = |epoch, names| {
        Message::Tips(Tips { epoch, careful: epoch > 1, pull: true, names, ..Tips::default() })
    };
    let nothing = || Some(Query { number: 1, names: Vec::new() });
    let requests = [
        Message::Hello(Hello { dormant: true, ..office.peer("ann").replica.hello() }),
        tips(1, nothing()),
        Message::Pull(names.clone()),
        Message::Notices(notices.collect()),
        tips(2, None),
        Message::Pack { epoch: 2, spare: None, bytes },
        Message::Probe(Query { number: 2, names: names.clone() }),
        Message::Got(names),
        tips(3, nothing()),
    ];

    let ann = &mut office.fleet.laptop(key("ann"))?.replica;
    ann.attach(key("bob"), Opening::Accepted, 0, 0);
    let mut requests = std::collections::VecDeque::from(requests);
    let mut packs = 0;
    while let Some(request) = requests.pop_front() {
        ann.handle_frame(key("bob"), Incoming::check(dossier.id(), &request.encode())?, 0)?;
        while let Some(answer) = ann.poll_message(key("bob"), 0) {
            let told = match answer {
                Message::Pack { bytes, .. } => {
                    let names = Option::from_iter(Pack::decode(&bytes)?.signed().map(Signed::name));
                    names.context("short names are for members")?
                }
                Message::Probe(query) => {
                    requests.push_front(Message::Holds(query.number, Vec::new()));
                    query.names
                }
                Message::Tips(Tips { names: Some(_), .. })
                | Message::Hello(Hello { digest: Some(_), .. })
                | Message::Got(_)
                | Message::GotTips(..)
                | Message::Digest(_) => {
                    panic!("{answer:?} is for members")
                }
                _ => continue,
            };
            packs += 1;
            let edits = told.iter().filter(|name| name.log == Log::Edits);
            assert!(edits.filter_map(|name| graph.locate(name)).all(|op| op < removed_at));
        }
    }
    assert!(packs > 0, "Bob was not even sent what he may read");
    Ok(())
}

#[test]
fn a_damaged_or_partial_copy_is_not_given_to_whoever_it_dials() -> Result<()> {
    for (is_damaged, outsider) in [(true, "zed"), (false, "zed"), (true, "cy"), (false, "cy")] {
        let mut office = Office::with(&[("bob", Role::Admin)])?;
        office.grant("bob", "cy", Role::Editor)?;
        office.start("cy", office.peer("bob").home());
        office.start("zed", office.peer("bob").home());
        office.remove("ann", "bob")?;
        office.sync("bob", "ann")?;
        ["secret", " and", " more"].iter().try_for_each(|text| office.write("ann", text))?;
        let mut home = office.peer("ann").home();
        if is_damaged {
            home.disk.damage(home.disk.blocks() - 2);
        } else {
            home.is_complete = false;
        }
        office.start("ann", home);
        office.sync("ann", outsider)?;
        assert_eq!(office.text(outsider), "");
        assert_eq!(office.peer("ann").replica.is_complete(), is_damaged);
    }
    Ok(())
}

#[test]
fn a_member_whose_grant_comes_last_brings_a_long_history_at_full_speed() -> Result<()> {
    for has_old_copy in [true, false] {
        let mut office = Office::of_editors(&["bob"])?;
        office.type_keys("ann", 'a', 900_000)?;
        office.link_backlog("ann")?;
        office.grant("ann", "cy", Role::Reader)?;
        office.start("cy", office.peer("ann").home());
        if !has_old_copy {
            office.start("bob", Home::default());
        }
        let took = office.sync("bob", "cy")?;
        assert!(took.is_some_and(|took| took < 1000), "{took:?}");
        assert!(office.agree(&["bob", "cy"]) && office.peer("bob").replica.is_complete());
    }
    Ok(())
}

#[test]
fn a_past_whose_signatures_came_with_an_earlier_revocation_is_sent_too() -> Result<()> {
    let mut office = Office::of_editors(&["bob", "cy"])?;
    office.write("ann", "before")?;
    ["cy", "bob"].iter().try_for_each(|name| office.remove("ann", name))?;
    office.sync("bob", "ann")?;
    assert_eq!((office.standing("bob", "bob"), office.text("bob")), (FINAL, "before".into()));
    Ok(())
}
