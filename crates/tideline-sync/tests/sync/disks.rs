//! Disks that fill up, are damaged, or are compacted.

use anyhow::Result;
use tideline_core::Role;
use tideline_sim::{
    disk::Health,
    laptop::{Home, Laptop},
};
use tideline_sync::{Decline, Message, Obstacle, Opening, Outcome};

use crate::office::{Office, key};

#[test]
fn a_full_disk_saves_nothing_shows_nothing_new_and_catches_up_once_there_is_room() -> Result<()> {
    let mut office = Office::of_editors(&["bob"])?;
    office.write("ann", "a")?;
    office.write("bob", "b")?;
    office.peer("bob").replica.disk().set_health(Health::Full);
    assert!(office.write("bob", "unsaved").is_err());
    office.connect("ann", "bob")?;
    office.fleet.run(20_000)?;
    assert_eq!((office.text("ann").len(), office.text("bob")), (2, "b".into()));
    assert!(
        !office.progress("ann", "bob").is_in_sync && !office.progress("ann", "bob").is_caught_up
    );
    let is_declined = |fleet: &tideline_sim::fleet::Fleet| {
        let progress = fleet.laptops()[&key("ann")].replica.progress(key("bob"));
        progress.is_some_and(|progress| {
            progress.outcome == Outcome::Blocked(Obstacle::DeclinedByThem(Decline::Disk))
        })
    };
    assert!(office.fleet.run_until(2000, is_declined)?.is_some());

    office.peer("bob").replica.disk().set_health(Health::Sound);
    assert!(office.converge(&["ann", "bob"], 2000)?.is_some());
    Ok(())
}

#[test]
fn a_damaged_block_is_fetched_again_and_unshared_work_after_it_survives() -> Result<()> {
    for damaged in 0..4 {
        let mut office = Office::of_editors(&["bob"])?;
        office.write("ann", "shared")?;
        office.sync("bob", "ann")?;
        office.write("bob", " and private")?;
        let home = office.peer("bob").home();
        home.disk.damage(damaged);
        office.start("bob", home);
        assert!(office.peer("bob").replica.stranded() > 0);

        office.sync("bob", "ann")?;
        assert_eq!(office.text("ann"), "shared and private", "block {damaged}");
        office.start("bob", office.peer("bob").home());
        assert!(office.agree(&["ann", "bob"]));
        assert_eq!(office.peer("bob").replica.held(), 0);
    }
    Ok(())
}

#[test]
fn the_second_endorsement_of_a_charter_waits_for_a_copy_that_lacks_nothing() -> Result<()> {
    let mut office = Office::of_editors(&["bob"])?;
    // Ann, the one trustee, has Bob join her, and then votes to hand over to him alone.
    let both = [key("ann"), key("bob")];
    office.act("ann", |view, by| view.plan_grant(by, both[1], Role::Admin))?;
    office.act("ann", |view, by| view.plan_charter(by, &both, None, &[]))?;
    office.act("ann", |view, by| view.plan_charter(by, &both[1..], None, &[]))?;
    office.sync("bob", "ann")?;
    office.fleet.isolate(key("bob"));
    office.act("bob", |view, by| view.voter(by).vote(view.proposals()[0].op))?;

    let whole = office.peer("bob").home();
    let incomplete = Home { is_complete: false, ..whole.clone() };
    office.write("bob", "lost")?;
    let damaged = Home { inventory: office.peer("bob").home().inventory, ..whole.clone() };
    let id = office.peer("ann").dossier().id();
    for (home, signed) in [(incomplete, 0), (damaged, 0), (whole, 1)] {
        let mut ann = Laptop::start(office.peer("ann").signer.clone(), id, home, 0);
        let before = ann.dossier().graph().ledger().len();
        (0..3).for_each(|now| ann.endorse_adoption(now));
        assert_eq!(ann.dossier().graph().ledger().len() - before, signed);
    }
    Ok(())
}

#[test]
fn compaction_shrinks_the_disk_and_all_can_still_be_loaded_and_proven() -> Result<()> {
    let mut office = Office::of_editors(&["bob", "cy"])?;
    office.connect("ann", "bob")?;
    for name in ["ann", "bob"].repeat(200) {
        office.write(name, "x")?;
        office.fleet.run(50)?;
    }
    let replica = &mut office.fleet.laptop(key("ann"))?.replica;
    let before = replica.disk().size_bytes();
    assert!(replica.is_untidy());
    while replica.is_untidy() {
        replica.tidy()?;
    }
    assert!(replica.disk().size_bytes() < before / 4);
    office.sync("cy", "ann")?;
    office.start("ann", office.peer("ann").home());
    assert!(office.agree(&["ann", "bob", "cy"]));
    Ok(())
}

#[test]
fn blocks_among_many_grants_are_joined_in_parts_that_can_be_loaded_and_proven() -> Result<()> {
    let mut office = Office::of_editors(&["cy"])?;
    for number in 0..100 {
        office.grant("ann", "cy", [Role::Reader, Role::Editor][number % 2])?;
        for _ in 0..2 {
            office.write("ann", "x")?;
        }
    }
    let replica = &mut office.fleet.laptop(key("ann"))?.replica;
    assert!(replica.is_untidy());
    while replica.is_untidy() {
        replica.tidy()?;
    }
    assert!((4..=12).contains(&replica.disk().blocks()), "{}", replica.disk().blocks());
    office.start("ann", office.peer("ann").home());
    office.sync("cy", "ann")?;
    assert!(office.agree(&["ann", "cy"]));
    assert_eq!(office.text("cy").len(), 200);
    Ok(())
}

#[test]
fn an_admin_whose_removal_was_lost_cannot_read_through_a_puppet() -> Result<()> {
    let mut office = Office::with(&[("bob", Role::Admin), ("mal", Role::Admin)])?;
    office.remove("ann", "mal")?;
    let home = office.peer("ann").home();
    home.disk.damage(home.disk.blocks() - 1);
    office.start("ann", home);
    office.write("ann", "secret")?;

    for (by, newcomer) in [("mal", "puppet"), ("bob", "dee")] {
        office.grant(by, newcomer, Role::Reader)?;
        office.start(newcomer, office.peer(by).home());
        office.sync(by, "ann")?;
        office.start("ann", office.peer("ann").home());
        office.sync(newcomer, "ann")?;
    }
    assert_eq!(["mal", "puppet", "bob", "dee"].map(|name| office.text(name)), [""; 4]);

    // Accepting the loss lets her work out, and lifts no bar.
    let now = office.fleet.now;
    office.fleet.laptop(key("ann"))?.replica.accept_loss(now);
    for name in ["mal", "puppet", "dee"] {
        office.start("ann", office.peer("ann").home());
        office.sync(name, "ann")?;
    }
    assert_eq!(["mal", "puppet", "dee"].map(|name| office.text(name)), ["", "", "secret"]);
    Ok(())
}

/// Restarts someone without their `nth_last` block, counting from 0.
fn lose_block(office: &mut Office, name: &str, nth_last: usize) {
    let home = office.peer(name).home();
    home.disk.damage(home.disk.blocks() - 1 - nth_last);
    office.start(name, home);
}

#[test]
fn two_copies_that_each_lack_a_removal_mend_each_other() -> Result<()> {
    let mut office = Office::of_editors(&["bob", "mal"])?;
    office.write("mal", "old")?;
    office.sync("mal", "ann")?;
    office.sync("bob", "ann")?;
    office.remove("ann", "mal")?;
    office.sync("bob", "ann")?;
    // Ann loses the removal itself, and Bob the edit that it keeps.
    lose_block(&mut office, "ann", 0);
    lose_block(&mut office, "bob", 1);
    assert!(["ann", "bob"].iter().all(|name| office.peer(name).replica.lacks_removal()));
    office.write("ann", " secret")?;

    office.connect("ann", "bob")?;
    assert!(office.converge(&["ann", "bob"], 10_000)?.is_some());
    assert!(["ann", "bob"].iter().all(|name| office.peer(name).replica.flaw().is_none()));
    office.sync("mal", "bob")?;
    assert_eq!(["bob", "mal"].map(|name| office.text(name)), ["old secret", "old"]);
    Ok(())
}

#[test]
fn a_bar_is_not_lifted_by_an_earlier_removal_that_its_subject_brings_back() -> Result<()> {
    let mut office = Office::of_editors(&["mal"])?;
    let before = office.peer("ann").home();
    office.remove("ann", "mal")?;
    office.grant("ann", "mal", Role::Editor)?;
    office.sync("mal", "ann")?;
    office.fleet.isolate(key("mal"));
    office.remove("ann", "mal")?;
    office.start("ann", Home { inventory: office.peer("ann").home().inventory, ..before });
    let now = office.fleet.now;
    office.fleet.laptop(key("ann"))?.replica.accept_loss(now);
    office.write("ann", "secret")?;
    for _ in 0..2 {
        office.sync("mal", "ann")?;
        office.start("ann", office.peer("ann").home());
    }
    assert_eq!(office.text("mal"), "");
    Ok(())
}

#[test]
fn a_restored_copy_sends_nothing_until_it_has_heard_a_member_out() -> Result<()> {
    for knows_it in [true, false] {
        let mut office = Office::of_editors(&["bob", "mal"])?;
        office.remove("ann", "mal")?;
        if knows_it {
            office.fleet.laptop(key("bob"))?.replica.note_restored(0);
        }
        office.write("bob", "secret")?;
        office.start("bob", office.peer("bob").home());

        // Mal's call comes a moment before Ann's, and would be answered before she is heard.
        office.connect("mal", "bob")?;
        office.fleet.run(1)?;
        office.connect("ann", "bob")?;
        office.fleet.run(5000)?;
        assert_eq!(office.text("ann"), "secret");
        assert_eq!(office.text("mal").is_empty(), knows_it);
    }
    Ok(())
}

#[test]
fn a_restored_copy_believes_neither_its_first_caller_nor_the_keys_that_he_has_made() -> Result<()> {
    let mut office = Office::with(&[("bob", Role::Editor), ("mal", Role::Admin)])?;
    office.remove("ann", "mal")?;
    office.fleet.laptop(key("bob"))?.replica.note_restored(0);
    office.write("bob", "secret")?;
    for puppet in ["pip", "pup"] {
        office.grant("mal", puppet, Role::Editor)?;
        office.start(puppet, Default::default());
        office.sync(puppet, "mal")?;
    }
    for name in ["mal", "pip", "pup", "mal"] {
        office.sync(name, "bob")?;
        office.start("bob", office.peer("bob").home());
        assert_eq!(office.text(name), "");
    }
    office.sync("ann", "bob")?;
    assert_eq!(office.text("ann"), "secret");
    Ok(())
}

#[test]
fn nor_can_that_caller_remove_the_other_witness_though_the_user_can() -> Result<()> {
    for (remover, text) in [("mal", ""), ("ann", "secret")] {
        let mut office = Office::with(&[("cy", Role::Editor), ("mal", Role::Admin)])?;
        office.fleet.laptop(key("ann"))?.replica.note_restored(0);
        office.remove(remover, "cy")?;
        office.write("ann", "secret")?;
        office.sync("mal", "ann")?;
        assert_eq!(office.text("mal"), text);
        office.sync("cy", "ann")?;
        assert!(!office.peer("ann").replica.must_listen(), "Cy knows nothing against Mal");
    }
    Ok(())
}

#[test]
fn nor_is_the_only_trustee_believed_about_herself() -> Result<()> {
    let mut office = Office::of_editors(&["bob", "cy"])?;
    office.fleet.laptop(key("bob"))?.replica.note_restored(0);
    office.write("bob", "secret")?;
    office.sync("ann", "bob")?;
    assert_eq!(office.text("ann"), "");
    assert_eq!(office.peer("bob").replica.unheard_witnesses(), [key("cy")]);
    office.sync("cy", "bob")?;
    office.sync("ann", "bob")?;
    assert_eq!(office.text("ann"), "secret");
    Ok(())
}

#[test]
fn two_restored_copies_do_not_wait_for_each_other() -> Result<()> {
    let mut office = Office::of_editors(&["bob"])?;
    for name in ["ann", "bob"] {
        office.fleet.laptop(key(name))?.replica.note_restored(0);
        office.write(name, name)?;
    }
    office.sync("ann", "bob")?;
    assert!(office.agree(&["ann", "bob"]) && office.text("ann").len() == 6);
    Ok(())
}

#[test]
fn work_that_was_declined_for_want_of_space_comes_as_soon_as_room_is_made() -> Result<()> {
    let mut office = Office::of_editors(&["bob"])?;
    let disk = office.peer("bob").replica.disk();
    disk.set_capacity(disk.size_bytes() as u64);
    office.write("ann", "news")?;
    office.connect("ann", "bob")?;
    office.fleet.run(2000)?;
    let blocked = Outcome::Blocked(Obstacle::DeclinedByThem(Decline::Space(key("ann"))));
    assert_eq!(office.progress("ann", "bob").outcome, blocked);

    office.peer("bob").replica.disk().set_capacity(1 << 20);
    assert!(office.converge(&["ann", "bob"], 2000)?.is_some());
    Ok(())
}

#[test]
fn a_colleagues_demotion_does_not_stand_in_for_a_lost_removal() -> Result<()> {
    for is_accepted in [false, true] {
        let mut office = Office::with(&[("bob", Role::Admin), ("mal", Role::Editor)])?;
        office.remove("ann", "mal")?;
        office.grant("bob", "mal", Role::Reader)?;
        office.sync("mal", "bob")?;
        office.fleet.isolate(key("bob"));
        lose_block(&mut office, "ann", 0);
        if is_accepted {
            let now = office.fleet.now;
            office.fleet.laptop(key("ann"))?.replica.accept_loss(now);
        }
        office.write("ann", "secret")?;
        for _ in 0..2 {
            office.sync("mal", "ann")?;
            office.start("ann", office.peer("ann").home());
        }
        assert_eq!(office.text("mal"), "", "accepted: {is_accepted}");
        assert_eq!(office.peer("ann").replica.lacks_removal(), !is_accepted);
    }
    Ok(())
}

#[test]
fn a_colleagues_repetition_of_a_lost_removal_is_remembered_after_a_restart() -> Result<()> {
    let mut office = Office::with(&[("bob", Role::Admin), ("mal", Role::Editor)])?;
    office.remove("ann", "mal")?;
    lose_block(&mut office, "ann", 0);
    assert!(office.peer("ann").replica.lacks_removal());
    office.remove("bob", "mal")?;
    office.sync("bob", "ann")?;
    office.start("ann", office.peer("ann").home());
    office.write("ann", "news")?;
    office.sync("bob", "ann")?;
    office.sync("mal", "ann")?;
    assert_eq!(["bob", "mal"].map(|name| office.text(name)), ["news", ""]);
    Ok(())
}

/// Cy's typing explains why their digests differ, but not why she still lacks Bob's work.
#[test]
fn a_sync_with_a_restored_copy_that_keeps_its_work_back_is_not_done() -> Result<()> {
    let mut office = Office::of_editors(&["bob", "cy"])?;
    office.fleet.laptop(key("bob"))?.replica.note_restored(0);
    office.write("bob", "kept back")?;
    office.connect("cy", "bob")?;
    for _ in 0..50 {
        office.fleet.run(20)?;
        office.write("cy", "a")?;
        assert_ne!(office.progress("cy", "bob").outcome, Outcome::Done);
    }
    assert_eq!(office.progress("cy", "bob").outcome, Outcome::Blocked(Obstacle::TheirCopyIsBehind));
    Ok(())
}

#[test]
fn a_restored_copy_learns_of_a_removal_from_another_that_is_still_listening() -> Result<()> {
    let mut office = Office::of_editors(&["bob", "mal"])?;
    office.remove("ann", "mal")?;
    for name in ["ann", "bob"] {
        office.fleet.laptop(key(name))?.replica.note_restored(0);
    }
    office.write("bob", "secret")?;
    office.connect("mal", "bob")?;
    office.fleet.run(1)?;
    office.connect("ann", "bob")?;
    office.fleet.run(5000)?;
    assert_eq!(["ann", "mal"].map(|name| office.text(name)), ["secret", ""]);
    Ok(())
}

/// Ann has removed Dee, and has then lost a grant to someone else that nobody holds. Bob has seen the
/// removal, or has not, and gives Dee a lower role.
fn with_a_lost_grant_and_a_colleagues(has_seen_removal: bool) -> Result<Office> {
    let mut office = Office::with(&[("bob", Role::Admin), ("dee", Role::Editor)])?;
    office.remove("ann", "dee")?;
    if has_seen_removal {
        office.sync("ann", "bob")?;
        office.fleet.isolate(key("ann"));
    }
    office.grant("ann", "fay", Role::Reader)?;
    let home = office.peer("ann").home();
    home.disk.damage(home.disk.blocks() - 1);
    office.start("ann", home);
    office.write("ann", "Heard.")?;
    office.grant("bob", "dee", Role::Reader)?;
    office.connect("ann", "bob")?;
    office.fleet.run(10_000)?;
    assert!(office.peer("ann").replica.is_damaged());
    Ok(office)
}

#[test]
fn a_colleagues_readmission_is_not_taken_for_a_lost_removal() -> Result<()> {
    let mut office = with_a_lost_grant_and_a_colleagues(true)?;
    assert_eq!(office.text("bob"), "Heard.");
    office.fleet.isolate(key("bob"));
    office.sync("dee", "ann")?;
    assert_eq!(office.text("dee"), "Heard.");

    let mut office = with_a_lost_grant_and_a_colleagues(false)?;
    office.sync("dee", "ann")?;
    assert_eq!([office.text("bob"), office.text("dee")], ["Heard.", ""]);
    Ok(())
}

#[test]
fn nor_is_a_readmission_believed_that_had_fallen_by_a_removal_which_is_lost() -> Result<()> {
    let mut office = Office::with(&[("bob", Role::Admin), ("dee", Role::Editor)])?;
    office.remove("ann", "dee")?;
    office.sync("ann", "bob")?;
    office.fleet.isolate(key("ann"));
    // Bob lets Dee back in, but Ann has not seen that when she removes and reappoints him.
    office.grant("bob", "dee", Role::Reader)?;
    let first_lost = office.peer("ann").home().disk.blocks();
    office.remove("ann", "bob")?;
    office.grant("ann", "bob", Role::Admin)?;
    office.sync("ann", "bob")?;
    office.fleet.isolate(key("ann"));
    let home = office.peer("ann").home();
    home.disk.damage(first_lost);
    office.start("ann", home);
    office.write("ann", "Secret.")?;
    office.sync("dee", "ann")?;
    assert!(office.peer("ann").dossier().roster().role(key("dee")).is_some());
    assert_eq!(office.text("dee"), "");
    Ok(())
}

#[test]
fn a_removal_in_a_pack_for_which_there_is_no_room_cuts_its_subject_off() -> Result<()> {
    for demotes in [false, true] {
        let mut office = Office::of_editors(&["bob", "mal"])?;
        let mut known = office.peer("ann").dossier().graph().whole();
        office.remove("ann", "mal")?;
        if demotes {
            office.grant("ann", "mal", Role::Reader)?;
        }
        office.grant("ann", "bob", Role::Admin)?;
        office.peer("bob").replica.disk().set_health(Health::Full);
        office.dial_by_hand("ann", "bob", Opening::Accepted)?;
        let anns = office.copy("ann");
        for bytes in anns.graph().packs(&mut known, &anns.graph().whole())? {
            office.say("ann", "bob", &Message::Pack { epoch: 0, spare: None, bytes })?;
        }
        let roster = office.peer("bob").dossier().permissions().roster;
        assert_eq!(roster.role(key("mal")), demotes.then_some(Role::Reader));
        assert_eq!(roster.role(key("bob")), Some(Role::Editor));

        office.peer("bob").replica.disk().set_health(Health::Sound);
        office.connect("ann", "bob")?;
        assert!(office.converge(&["ann", "bob"], 2000)?.is_some());
    }
    Ok(())
}
