//! Excluded junk is set aside, is not fetched again, and comes back when it is needed.

use anyhow::Result;
use tideline_attacks::junk::Junk;
use tideline_core::{Anchor, Op, Role, graph::Name};
use tideline_core_tests::signer_named;
use tideline_sim::set_aside::STEPS;
use tideline_sync::{Message, limits};

use crate::office::{Office, key};

const HEAVY_BYTES: usize = limits::LOADED_EXCLUDED_BYTES as usize * 5 / 4;

/// Ann is senior to Bob. Everyone holds a sentence of Mal's, and these people hold his junk too.
/// Returns the office and the name of the junk's first operation.
fn littered(junk: Junk, bytes: usize, holders: &[&str]) -> Result<(Office, Name)> {
    let people = [("bob", Role::Admin), ("cy", Role::Editor), ("mal", Role::Editor)];
    let mut office = Office::with(&people)?;
    office.write("mal", "Honest. ")?;
    for name in ["ann", "bob", "cy"] {
        office.sync(name, "mal")?;
    }
    let mut mal = office.copy("mal");
    let mut have = mal.graph().whole();
    let first = junk.write(&mut mal, &signer_named("mal"), bytes)?;
    for pack in mal.graph().packs(&mut have, &mal.graph().whole())? {
        for name in holders {
            office.fleet.laptop(key(name))?.replica.import(&pack, 0)?;
        }
    }
    Ok((office, mal.graph().name(first)))
}

impl Office {
    fn remove_mal_since(&mut self, by: &str, first: Name) -> Result<()> {
        self.act(by, |view, by| view.plan_removal(by, key("mal"), view.graph().locate(&first)))
    }

    /// Sets junk aside as far as `steps` go, and restarts. Says whether there was any.
    fn restart_after(&mut self, name: &str, steps: usize) -> Result<bool> {
        let had_junk = self.fleet.laptop(key(name))?.set_junk_aside(steps)?;
        self.start(name, self.peer(name).home());
        Ok(had_junk)
    }

    fn loaded(&self, name: &str) -> u32 {
        self.peer(name).dossier().graph().end().0
    }
}

#[test]
fn junk_of_every_kind_is_neither_loaded_nor_taken_in_again_nor_destroyed() -> Result<()> {
    for junk in Junk::ALL {
        let (mut office, first) = littered(junk, HEAVY_BYTES, &["ann", "bob"])?;
        office.remove_mal_since("ann", first)?;
        let (whole, shown) = (office.loaded("ann"), office.copy("ann").now().digest());
        assert!(office.restart_after("ann", STEPS)?);

        // Bob, who has not heard, offers it all as work that counts.
        office.sync("ann", "bob")?;
        office.restart_after("ann", STEPS)?;
        let record = office.record();
        office.sync("bob", "ann")?;
        let is_pack = |(_, message): &&(_, Message)| matches!(message, Message::Pack { .. });
        assert!(record.borrow().iter().filter(is_pack).count() <= 1, "{junk:?}");

        let ann = office.peer("ann");
        assert!(office.loaded("ann") < 20, "{junk:?}");
        assert_eq!(ann.dossier().now().digest(), shown);
        assert_eq!(ann.replica.operations_set_aside() as u32 + office.loaded("ann"), whole);
        assert_eq!(ann.whole_copy().graph().end(), Op(whole));
        assert!(!ann.replica.is_damaged() && office.agree(&["ann", "bob"]));
    }
    Ok(())
}

#[test]
fn an_honest_absence_stays_loaded_and_still_spreads() -> Result<()> {
    let mut office = Office::of_editors(&["bob", "dee"])?;
    office.type_keys("dee", 'd', 100_000)?;
    office.remove("ann", "dee")?;
    office.sync("dee", "ann")?;
    assert!(!office.restart_after("ann", STEPS)?);
    office.sync("bob", "ann")?;
    assert_eq!(office.peer("bob").dossier().now().excluded_count(), 100_000);
    Ok(())
}

#[test]
fn an_allowance_of_junk_is_set_aside_at_once_only_after_a_removal_from_a_small_dossier()
-> Result<()> {
    for (junk, mib, is_large, can_wait) in [
        (Junk::Forks, 3, false, false),
        (Junk::Forks, 3, true, true),
        (Junk::Pastes, 15, true, true),
        (Junk::Pastes, 17, true, false),
    ] {
        let (mut office, first) = littered(junk, mib << 20, &["ann"])?;
        office.write("ann", &"work".repeat(if is_large { 8 << 20 } else { 1 }))?;
        office.remove_mal_since("ann", first)?;
        assert_eq!(office.peer("ann").replica.can_division_wait(true), can_wait, "{mib} MiB");
        assert_eq!(office.peer("ann").replica.can_division_wait(false), mib < 16, "{mib} MiB");
    }
    Ok(())
}

#[test]
fn nobody_sets_their_own_work_aside() -> Result<()> {
    let (mut office, first) = littered(Junk::Pastes, HEAVY_BYTES, &["ann", "mal"])?;
    office.remove_mal_since("ann", first)?;
    office.sync("mal", "ann")?;
    assert!(office.peer("mal").dossier().now().excluded_count() > 0);
    assert!(!office.restart_after("mal", STEPS)?);
    Ok(())
}

#[test]
fn it_counts_again_if_the_revocation_lapses_wherever_a_crash_came() -> Result<()> {
    for steps in 1..=STEPS {
        let (mut office, first) = littered(Junk::Forks, HEAVY_BYTES / 3, &["bob", "cy"])?;
        let with_junk = office.text("cy");
        office.remove_mal_since("bob", first)?;
        office.sync("cy", "bob")?;
        assert!(office.restart_after("cy", steps)?);
        assert_eq!(office.text("cy"), "Honest. ");

        // Ann, who never had the junk, removes Bob before hearing from him.
        office.remove("ann", "bob")?;
        office.sync("cy", "ann")?;
        assert_eq!(office.text("cy"), with_junk, "after {steps} steps");
        assert_eq!(office.text("ann"), with_junk, "after {steps} steps");
        for steps in [steps, STEPS] {
            office.restart_after("cy", steps)?;
            assert_eq!(office.text("cy"), with_junk, "after {steps} steps");
            assert!(!office.peer("cy").replica.is_damaged());
        }
        // A crash may leave a second copy, until there is next something to set aside.
        let mut home = office.peer("cy").home();
        assert!(home.set_aside.packs.is_empty() || steps < STEPS);
        // It is only a copy: the log holds everything.
        home.set_aside.packs.clear();
        office.start("cy", home);
        assert_eq!(office.text("cy"), with_junk, "after {steps} steps");
    }
    Ok(())
}

#[test]
fn an_edit_that_is_anchored_in_junk_after_it_was_set_aside_survives_a_restart() -> Result<()> {
    let (mut office, first) = littered(Junk::Keystrokes, HEAVY_BYTES, &["ann", "cy"])?;
    let anchor = |office: &Office| {
        let graph = office.peer("cy").dossier().graph();
        graph.locate(&first).map(|op| Anchor::after(graph.chars_of(op).start))
    };
    let anchor = anchor(&office).expect("Cy holds the junk");
    office.fleet.laptop(key("cy"))?.sign(0, |author| author.insert(anchor, "Reply. "))?;
    office.remove_mal_since("ann", first)?;
    assert!(office.fleet.laptop(key("ann"))?.set_junk_aside(STEPS)?);
    office.sync("cy", "ann")?;

    for _ in 0..2 {
        office.restart_after("ann", STEPS)?;
        assert!(office.text("ann").contains("Reply. ") && !office.peer("ann").replica.is_damaged());
    }
    assert!(office.agree(&["ann", "cy"]));
    Ok(())
}

#[test]
fn packs_that_are_lost_while_set_aside_are_damage_once_they_are_wanted() -> Result<()> {
    let (mut office, first) = littered(Junk::Pastes, HEAVY_BYTES, &["bob"])?;
    office.remove_mal_since("bob", first)?;
    office.restart_after("bob", STEPS)?;
    office.fleet.laptop(key("bob"))?.set_aside.packs.pop();
    office.remove("ann", "bob")?;
    office.sync("bob", "ann")?;
    assert!(office.peer("bob").replica.is_damaged());
    office.restart_after("bob", STEPS)?;
    assert!(office.peer("bob").replica.is_damaged());
    Ok(())
}

#[test]
fn junk_that_comes_again_during_a_division_is_taken_out_by_the_next() -> Result<()> {
    let (mut office, first) = littered(Junk::Keystrokes, HEAVY_BYTES, &["ann", "bob"])?;
    office.remove_mal_since("ann", first)?;
    office.restart_after("ann", STEPS)?;
    let bob = office.copy("bob");
    let packs = bob.graph().packs(&mut Default::default(), &bob.graph().whole())?;
    let (last, rest) = packs.split_last().expect("there is junk");

    let ann = office.fleet.laptop(key("ann"))?;
    rest.iter().try_for_each(|pack| ann.replica.import(pack, 0).map(drop))?;
    let division = ann.replica.begin_division().expect("some junk is back");
    ann.replica.import(last, 0)?;
    ann.carry_out(division, STEPS)?;
    assert!(office.restart_after("ann", STEPS)?);
    assert!(office.loaded("ann") < 20);
    Ok(())
}

#[test]
fn an_edit_in_the_honest_text_of_a_litterer_does_not_depend_on_his_junk() -> Result<()> {
    let (mut office, first) = littered(Junk::Pastes, HEAVY_BYTES, &["ann"])?;
    office.remove_mal_since("ann", first)?;
    assert!(office.fleet.laptop(key("ann"))?.set_junk_aside(STEPS)?);
    let ann = office.fleet.laptop(key("ann"))?;
    [(8, 0, ">"), (3, 1, "E"), (0, 0, "<")]
        .into_iter()
        .try_for_each(|(at, deleted, text)| ann.splice(at, deleted, text, 0))?;
    office.grant("ann", "dee", Role::Reader)?;
    office.remove("ann", "cy")?;

    let mut home = office.peer("ann").home();
    home.set_aside.packs.clear();
    office.start("ann", home);
    assert_eq!(office.text("ann"), "<HonEst. >");
    assert!(!office.peer("ann").replica.is_damaged());
    Ok(())
}

#[test]
fn a_lost_block_strands_no_replacement_in_another_sentence() -> Result<()> {
    let mut office = Office::of_editors(&["bob"])?;
    for text in ["First. ", "Second."] {
        office.write("bob", text)?;
        office.sync("ann", "bob")?;
    }
    let second = office.peer("ann").replica.disk().blocks() - 1;
    office.fleet.laptop(key("ann"))?.splice(1, 1, "I", 0)?;

    let home = office.peer("ann").home();
    home.disk.damage(second);
    office.start("ann", home);
    assert_eq!(office.text("ann"), "FIrst. ");
    Ok(())
}

#[test]
fn damage_ends_when_the_lost_block_is_back_though_junk_that_is_set_aside_builds_on_it() -> Result<()>
{
    let (mut office, first) = littered(Junk::Pastes, HEAVY_BYTES, &["ann", "bob"])?;
    office.remove_mal_since("ann", first)?;
    office.sync("bob", "ann")?;
    for name in ["ann", "bob"] {
        assert!(office.restart_after(name, STEPS)?);
    }
    let set_aside = office.peer("ann").replica.operations_set_aside();
    let home = office.peer("ann").home();
    home.disk.damage(home.disk.blocks() - 1);
    office.start("ann", home);
    assert!(office.peer("ann").replica.is_damaged());

    office.sync("ann", "bob")?;
    assert_eq!(office.peer("ann").replica.damage(), None);
    office.restart_after("ann", STEPS)?;
    assert_eq!(office.peer("ann").replica.operations_set_aside(), set_aside);
    Ok(())
}

#[test]
fn honest_work_that_builds_on_junk_arrives_after_the_junk_is_no_longer_loaded() -> Result<()> {
    for junk in Junk::ALL {
        let (mut office, first) = littered(junk, HEAVY_BYTES, &["ann", "cy"])?;
        office.fleet.laptop(key("cy"))?.splice(200, 0, "Reply. ", 0)?;
        office.write("cy", "End. ")?;
        office.remove_mal_since("ann", first)?;
        assert!(office.restart_after("ann", STEPS)?);
        office.sync("ann", "cy")?;
        for _ in 0..2 {
            assert!(office.text("ann").contains("Reply. "), "{junk:?}");
            assert!(office.agree(&["ann", "cy"]) && !office.peer("ann").replica.is_damaged());
            office.restart_after("ann", STEPS)?;
        }
    }
    Ok(())
}

#[test]
fn a_small_disk_takes_a_second_removal_that_keeps_a_little_more_than_was_set_aside() -> Result<()> {
    let (mut office, first) = littered(Junk::ALL[0], HEAVY_BYTES, &["ann", "bob", "mal"])?;
    office.write("mal", "One more line. ")?;
    office.sync("bob", "mal")?;
    office.fleet.isolate(key("bob"));
    office.remove("bob", "mal")?;
    office.write("bob", "Next story. ")?;
    office.remove_mal_since("ann", first)?;
    assert!(office.restart_after("ann", STEPS)?);
    office.peer("ann").replica.disk().set_capacity(400 << 20);

    office.connect("bob", "ann")?;
    assert!(office.converge(&["ann", "bob"], 10_000)?.is_some());
    assert!(office.text("ann").contains("Next story. "));
    Ok(())
}
