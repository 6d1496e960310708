//! Someone whose removal is only a notice reads nothing that is written afterwards, and can do no
//! harm with that notice.

use anyhow::{Result, ensure};
use tideline_core::{Deed, Notice, Role, codec::Put};
use tideline_sim::{Link, laptop::Home};
use tideline_sync::{Access, Incoming, Message, Opening};

use crate::{
    lane::{revocation, send_notices, serves, sign_notices},
    office::{Office, key, tips},
};

/// Cy's removal of Mal is lost with his laptop, but Ann has had word of it, and has then written.
fn after_a_lost_removal() -> Result<Office> {
    let mut office =
        Office::with(&[("cy", Role::Admin), ("bob", Role::Editor), ("mal", Role::Editor)])?;
    office.connect("cy", "ann")?;
    office.fleet.run(1000)?;
    let copy = office.copy("cy");
    send_notices(&mut office, "cy", copy, &revocation("mal"), "ann")?;
    office.fleet.stop(key("cy"));
    office.write("ann", "secret")?;
    Ok(office)
}

/// Has Mal sit beside Bob, while Bob is brought up to date from far away.
fn eavesdrop(office: &mut Office, from: &str, to: &str) -> Result<()> {
    let beside = Link { delay: 1, ..Link::OFFICE };
    office.fleet.connect(key("mal"), key("bob"), Opening::Requested, beside)?;
    office.fleet.run(100)?;
    office.fleet.connect(key(from), key(to), Opening::Requested, Link::FIELD)?;
    office.fleet.run(20_000)?;
    assert!(office.text("bob").contains("secret") && !serves(office, "bob", "mal"));
    Ok(())
}

#[test]
fn removing_someone_afresh_does_not_send_them_what_was_written_since_the_notice() -> Result<()> {
    let mut office = after_a_lost_removal()?;
    office.remove("ann", "mal")?;
    office.sync("mal", "ann")?;
    assert_eq!(office.text("mal"), "");
    assert!(!serves(&office, "mal", "mal"), "he was not told");
    Ok(())
}

#[test]
fn a_returning_laptop_is_given_a_notice_before_what_was_written_since() -> Result<()> {
    for (from, to) in [("bob", "ann"), ("ann", "bob")] {
        let mut office = after_a_lost_removal()?;
        eavesdrop(&mut office, from, to)?;
        assert_eq!(office.text("mal"), "", "{from} dialled");
    }
    Ok(())
}

#[test]
fn so_is_a_first_copy() -> Result<()> {
    let mut office = after_a_lost_removal()?;
    office.start("bob", Home::default());
    eavesdrop(&mut office, "bob", "ann")?;
    assert_eq!(office.text("mal"), "");
    Ok(())
}

#[test]
fn no_pack_goes_ahead_of_a_removal_that_was_applied_after_its_text_was_written() -> Result<()> {
    let mut office = Office::of_editors(&["bob", "mal"])?;
    office.write("ann", "secret")?;
    office.type_keys("ann", 'a', 400_000)?;
    office.link_backlog("ann")?;
    office.remove("ann", "mal")?;
    // Whoever carries their packets lets the main stream through up to its first pack, and no lane.
    for (name, other, opening) in
        [("ann", "bob", Opening::Accepted), ("bob", "ann", Opening::Requested)]
    {
        office.fleet.laptop(key(name))?.replica.attach(key(other), opening, 0, 0);
    }
    for (from, to) in [("bob", "ann"), ("ann", "bob")].repeat(4) {
        while !office.text("bob").contains("secret")
            && let Some(message) = office.fleet.laptop(key(from))?.replica.poll_message(key(to), 0)
        {
            let replica = &mut office.fleet.laptop(key(to))?.replica;
            let frame = Incoming::check(replica.dossier().id(), &message.encode())?;
            replica.handle_frame(key(from), frame, 0)?;
        }
    }
    let has_applied = office.peer("bob").dossier().roster().role(key("mal")).is_none();
    assert!(office.text("bob").contains("secret") && !has_applied);
    assert!(!serves(&office, "bob", "mal"));
    Ok(())
}

#[test]
fn replaying_an_admins_notice_does_not_slow_her_next() -> Result<()> {
    let mut office =
        Office::with(&[("bob", Role::Editor), ("eve", Role::Editor), ("mal", Role::Editor)])?;
    let grants = vec![Deed::Grant(key("zed"), Role::Reader); 300];
    let deeds = [&grants[..], &revocation("mal"), &grants[..9], &revocation("eve")].concat();
    let mut notices = sign_notices("ann", office.copy("ann"), &deeds)?;
    let of_eve = notices.split_off(grants.len() + 1);
    office.dial_by_hand("ann", "bob", Opening::Accepted)?;
    office.say("ann", "bob", &Message::Notices(notices.clone()))?;
    // Mal has been told all of these, since they decide his standing.
    let graph = office.peer("mal").dossier().graph();
    let applied = graph.ledger().entries().filter_map(|it| Notice::of(graph, it));
    let known = Vec::from_iter(applied.chain(notices));
    let hello = Message::Hello(office.peer("mal").replica.hello());
    for count in [known.len(); 60].into_iter().chain([5; 150]) {
        let bob = &mut office.fleet.laptop(key("bob"))?.replica;
        bob.attach(key("mal"), Opening::Accepted, 0, 0);
        // He says it all in one breath, before Bob can tell him the same.
        for message in [&hello, &tips(0, Vec::new()), &Message::Notices(known[..count].into())] {
            let frame = Incoming::check(bob.dossier().id(), &message.encode())?;
            bob.handle_frame(key("mal"), frame, 0)?;
        }
    }
    office.say("ann", "bob", &Message::Notices(of_eve))?;
    assert!(!serves(&office, "bob", "eve"));
    Ok(())
}

/// Cy restored a backup, so Bob holds a longer fork of her log of permissions, and seems to have the removal.
#[test]
fn a_longer_fork_of_the_removers_log_does_not_let_text_outrun_the_removal() -> Result<()> {
    let mut leaks = Vec::new();
    for (from, to) in [("bob", "ann"), ("ann", "bob")] {
        let people = [("cy", Role::Admin), ("bob", Role::Editor), ("mal", Role::Editor)];
        let mut office = Office::with(&people)?;
        let backup = office.peer("cy").home();
        ["x", "y", "z"].iter().try_for_each(|who| office.grant("cy", who, Role::Reader))?;
        office.sync("cy", "bob")?;
        office.sync("mal", "bob")?;
        office.fleet.stop(key("cy"));
        office.start("cy", backup);
        office.remove("cy", "mal")?;

        // Ann writes on notice of it, so her text does not link it. The removal itself follows.
        let (mut notices, now) = (Vec::new(), office.fleet.now);
        let known = office.peer("cy").replica.notices_for_members(&Default::default());
        notices.put_list(&known, Notice::encode);
        office.fleet.laptop(key("ann"))?.replica.recall_notices(&notices, now);
        ensure!(office.peer("ann").replica.access(key("mal")) == Access::Outsider);
        office.write("ann", "secret")?;
        office.sync("cy", "ann")?;

        let beside = Link { delay: 1, ..Link::OFFICE };
        office.fleet.connect(key("mal"), key("bob"), Opening::Requested, beside)?;
        office.fleet.run(100)?;
        office.fleet.connect(key(from), key(to), Opening::Requested, Link::FIELD)?;
        office.fleet.run(20_000)?;
        ensure!(office.text("bob").contains("secret"));
        leaks.extend(office.text("mal").contains("secret").then_some(from));
    }
    assert!(leaks.is_empty(), "Mal read it when these dialled: {leaks:?}");
    Ok(())
}

#[test]
fn peers_are_not_in_step_while_only_one_has_word_of_a_removal() -> Result<()> {
    let mut office =
        Office::with(&[("cy", Role::Admin), ("bob", Role::Editor), ("mal", Role::Editor)])?;
    let notices = sign_notices("cy", office.copy("cy"), &revocation("mal"))?;
    office.fleet.laptop(key("ann"))?.replica.import_notices(notices, 0);
    let digest = |office: &Office, name| office.peer(name).replica.hello().digest;
    assert_ne!(
        digest(&office, "ann"),
        digest(&office, "bob"),
        "a closed dossier would stay closed"
    );

    // No lane gets through, so the main stream alone must bring the word before the sync is done.
    for (name, other, opening) in
        [("ann", "bob", Opening::Accepted), ("bob", "ann", Opening::Requested)]
    {
        office.fleet.laptop(key(name))?.replica.attach(key(other), opening, 0, 0);
    }
    for (from, to) in [("bob", "ann"), ("ann", "bob")].repeat(4) {
        while let Some(message) = office.fleet.laptop(key(from))?.replica.poll_message(key(to), 0) {
            let replica = &mut office.fleet.laptop(key(to))?.replica;
            let frame = Incoming::check(replica.dossier().id(), &message.encode())?;
            replica.handle_frame(key(from), frame, 0)?;
        }
    }
    assert!(office.progress("bob", "ann").is_caught_up && !serves(&office, "bob", "mal"));
    assert_eq!(digest(&office, "ann"), digest(&office, "bob"));
    Ok(())
}
