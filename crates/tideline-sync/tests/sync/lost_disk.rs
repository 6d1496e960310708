//! An admin who removes someone, and then loses her disk, leaves nobody half removed.

use anyhow::{Context, Result, bail, ensure};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tideline_core::{Deed, NextLinks, Notice, Op, OpId, Role, codec::Put, graph::Cut};
use tideline_core_tests::signer_named;
use tideline_sim::{Link, fleet::Fleet, laptop::Home};
use tideline_sync::{Bare, Message, Millis, Opening, Proofs};

use crate::office::{Office, key};

/// Whether Bob serves Dee exactly if her edits count for him.
fn is_settled(office: &Office) -> bool {
    office.peer("bob").dossier().permissions().unsettled().next().is_none()
}

/// Cy types, perhaps imports, and removes or demotes Dee, online or just before connecting. Her disk is
/// lost at a random moment. Returns whether Bob had heard by then.
fn trial(seed: u64) -> Result<bool> {
    let mut dice = ChaCha8Rng::seed_from_u64(seed);
    let mut office =
        Office::with(&[("cy", Role::Admin), ("bob", Role::Editor), ("dee", Role::Editor)])?;
    let link = [Link::OFFICE, Link::HOTEL, Link::FIELD][dice.random_range(0..3)];
    let (from, to) = if dice.random() { ("cy", "bob") } else { ("bob", "cy") };
    let is_online = dice.random();
    office.connect("dee", "bob")?;
    if is_online {
        office.fleet.connect(key(from), key(to), Opening::Chosen, link)?;
    }
    for _ in 0..dice.random_range(1..12) {
        office.write(["cy", "cy", "bob", "dee"][dice.random_range(0..4)], "word ")?;
        office.fleet.run(dice.random_range(0..400))?;
    }
    match dice.random_range(0..4) {
        0 => office.type_keys("cy", 'a', dice.random_range(1..3000))?,
        1 => office.type_keys("cy", 'a', dice.random_range(3000..150_000))?,
        _ => {}
    }
    office.fleet.run(dice.random_range(0..200))?;
    match dice.random_range(0..4) {
        0 => office.grant("cy", "dee", Role::Reader)?,
        _ => office.remove("cy", "dee")?,
    }
    if !is_online {
        office.fleet.connect(key(from), key(to), Opening::Chosen, link)?;
    }
    office.fleet.run(dice.random_range(0..5 * link.delay))?;
    office.fleet.stop(key("cy"));
    office.fleet.run(10_000)?;
    assert!(is_settled(&office), "seed {seed}: Dee is neither in nor out");
    Ok(office.peer("bob").dossier().roster().role(key("dee")) != Some(Role::Editor))
}

#[test]
fn nobody_is_stranded_when_the_disk_is_lost_at_a_random_moment() -> Result<()> {
    let outcomes = (0..200).map(trial).collect::<Result<Vec<bool>>>()?;
    let heard = outcomes.iter().filter(|&&has_heard| has_heard).count();
    assert!((40..=160).contains(&heard), "the moments test little: {heard} removals arrived");
    Ok(())
}

/// As [`trial`], but Cy may hold long work of others', sign several operations, remove a senior, and be
/// heard by her subject alone. Afterwards everyone else meets Bob.
fn harder_trial(seed: u64) -> Result<bool> {
    let mut dice = ChaCha8Rng::seed_from_u64(seed);
    let people = [("senior", Role::Admin), ("cy", Role::Admin), ("bob", Role::Editor)];
    let mut office = Office::with(&[&people[..], &[("dee", Role::Editor)]].concat())?;
    let others = ["ann", "senior", "dee"];
    let (writer, subject) = (others[dice.random_range(0..3)], others[dice.random_range(1..3)]);
    office.type_keys(writer, 'a', dice.random_range(1..20_000))?;
    office.sync(writer, "cy")?;
    for nth in 0..dice.random_range(0..8) {
        match dice.random_range(0..6) {
            0 => office.grant("cy", &nth.to_string(), Role::Editor)?,
            1 => office.type_keys("cy", 'b', dice.random_range(1..2000))?,
            _ => office.write("cy", "word ")?,
        }
    }
    match dice.random_range(0..4) {
        0 => office.grant("cy", subject, Role::Reader)?,
        _ => office.remove("cy", subject)?,
    }
    let link = Link { bytes_per_ms: dice.random_range(3..30), ..Link::HOTEL };
    for hearer in [&["bob"][..], &[subject], &["ann", subject]][dice.random_range(0..3)] {
        office.fleet.connect(key(hearer), key("cy"), Opening::Chosen, link)?;
    }
    office.fleet.run(dice.random_range(0..16 * link.delay))?;
    office.fleet.stop(key("cy"));
    others.iter().try_for_each(|name| office.connect(name, "bob"))?;
    office.fleet.run(10_000)?;
    assert!(is_settled(&office), "seed {seed}: {subject} is neither in nor out");
    Ok(office.peer("bob").dossier().roster().role(key(subject)) <= Some(Role::Reader))
}

#[test]
fn nobody_is_stranded_whatever_the_removal_follows_and_whoever_hears_it() -> Result<()> {
    let outcomes = (0..200).map(harder_trial).collect::<Result<Vec<bool>>>()?;
    let heard = outcomes.iter().filter(|&&has_heard| has_heard).count();
    assert!((40..=160).contains(&heard), "the moments test little: {heard} removals arrived");
    Ok(())
}

/// Cy's disk is lost once she has had so long on a thin line to Bob.
fn lose_disk_after(office: &mut Office, time: Millis) -> Result<()> {
    let link = Link { bytes_per_ms: 3, ..Link::OFFICE };
    office.fleet.connect(key("bob"), key("cy"), Opening::Requested, link)?;
    office.fleet.run(time)?;
    office.fleet.stop(key("cy"));
    ensure!(!is_settled(office), "Bob has not heard, or has all that he needs");
    Ok(())
}

#[test]
fn nobody_is_stranded_by_a_lost_removal_that_keeps_much_which_the_hearer_lacks() -> Result<()> {
    // A demotion is two operations, which take that much longer on the line.
    let demotion = ("dee", Some(Role::Reader), 1500, true);
    for (writer, role, time, restarts) in
        [("dee", None, 1000, false), ("ann", None, 1000, true), demotion]
    {
        let mut office =
            Office::with(&[("cy", Role::Admin), ("bob", Role::Editor), ("dee", Role::Editor)])?;
        office.type_keys(writer, 'a', 400_000)?;
        office.sync(writer, "cy")?;
        match role {
            Some(role) => office.grant("cy", "dee", role)?,
            None => office.remove("cy", "dee")?,
        }
        lose_disk_after(&mut office, time)?;
        if restarts {
            let home = office.peer("bob").home();
            office.fleet.stop(key("bob"));
            office.start("bob", home);
        }
        office.sync(writer, "bob")?;
        assert!(
            is_settled(&office),
            "Dee is neither in nor out, as {role:?} after {writer}'s work"
        );
        assert_eq!(office.peer("bob").dossier().roster().role(key("dee")), role);
        assert_eq!(office.text("bob").len(), 400_000);
    }
    Ok(())
}

/// Cy's disk is lost in the very millisecond in which `hearer` has word that `subject` is out.
fn lose_disk_at_word(office: &mut Office, hearer: &str, subject: &str) -> Result<()> {
    let (hearer, subject) = (key(hearer), key(subject));
    let link = Link { bytes_per_ms: 3, ..Link::OFFICE };
    office.fleet.connect(hearer, key("cy"), Opening::Requested, link)?;
    let deadline = office.fleet.now + 30_000;
    while office.fleet.laptops()[&hearer].dossier().permissions().roster.role(subject).is_some() {
        ensure!(office.fleet.now < deadline, "the word never came");
        office.fleet.run(1)?;
    }
    office.fleet.stop(key("cy"));
    Ok(())
}

fn assert_is_out(office: &Office, who: &str) {
    assert!(is_settled(office), "{who} is neither in nor out");
    assert_eq!(office.peer("bob").dossier().roster().role(key(who)), None);
}

#[test]
fn nobody_is_stranded_by_a_lost_removal_that_needs_work_which_was_lost_with_it() -> Result<()> {
    let mut office = with_a_backlog()?;
    office.type_keys("cy", 'a', 300_000)?;
    office.remove("cy", "senior")?;
    lose_disk_at_word(&mut office, "bob", "senior")?;
    office.sync("senior", "bob")?;
    assert_is_out(&office, "senior");
    Ok(())
}

/// A grant to someone who was removed goes ahead as a notice too. An appointment cannot, since it needs
/// the backlog, so it is lost whole.
#[test]
fn nobody_is_stranded_by_a_lost_readmission() -> Result<()> {
    for (role, outcome) in [(Role::Editor, Some(Role::Editor)), (Role::Admin, None)] {
        let mut office =
            Office::with(&[("cy", Role::Admin), ("bob", Role::Editor), ("dee", Role::Editor)])?;
        office.remove("cy", "dee")?;
        office.sync("cy", "bob")?;
        office.type_keys("cy", 'a', 300_000)?;
        office.grant("cy", "dee", role)?;
        let link = Link { bytes_per_ms: 3, ..Link::OFFICE };
        office.fleet.connect(key("bob"), key("cy"), Opening::Requested, link)?;
        office.fleet.run(1500)?;
        office.fleet.stop(key("cy"));
        office.fleet.run(10_000)?;
        assert!(is_settled(&office), "dee is neither out nor back");
        assert_eq!(office.peer("bob").dossier().roster().role(key("dee")), outcome);
    }
    Ok(())
}

#[test]
fn nobody_is_stranded_by_a_lost_removal_that_follows_an_unsent_appointment() -> Result<()> {
    let mut office = with_a_backlog()?;
    office.type_keys("cy", 'a', 300_000)?;
    office.grant("cy", "eve", Role::Admin)?;
    office.remove("cy", "dee")?;
    lose_disk_at_word(&mut office, "bob", "dee")?;
    office.sync("dee", "bob")?;
    assert_is_out(&office, "dee");
    Ok(())
}

/// Each step is signed after a restart and a few more words, and all of them after an unsent appointment.
#[test]
fn nor_whatever_else_is_signed_between_the_appointment_and_the_removal() -> Result<()> {
    let (admin, editor, reader) = (Some(Role::Admin), Some(Role::Editor), Some(Role::Reader));
    let stories: [&[(&str, Option<Role>)]; 5] = [
        &[("fay", editor), ("gus", admin), ("fay", None), ("dee", None)],
        &[("dee", admin), ("dee", None)],
        &[("dee", admin), ("dee", reader)],
        &[("eve", None), ("eve", admin), ("dee", None)],
        &[("senior", None), ("dee", None)],
    ];
    for steps in stories {
        let mut office = with_a_backlog()?;
        office.type_keys("cy", 'a', 300_000)?;
        office.grant("cy", "eve", Role::Admin)?;
        for &(who, role) in steps {
            let home = office.peer("cy").home();
            office.fleet.stop(key("cy"));
            office.start("cy", home);
            office.write("cy", "A few words. ")?;
            match role {
                Some(role) => office.grant("cy", who, role)?,
                None => office.remove("cy", who)?,
            }
        }
        let cys = office.copy("cy");
        for (who, role) in std::collections::BTreeMap::from_iter(steps.iter().copied()) {
            assert_eq!(cys.roster().role(key(who)), role, "{who} after {steps:?}");
        }
        let link = Link { bytes_per_ms: 3, ..Link::OFFICE };
        office.fleet.connect(key("bob"), key("cy"), Opening::Requested, link)?;
        office.fleet.run_until(30_000, |fleet| {
            fleet.laptops()[&key("bob")].dossier().permissions().roster.role(key("dee")) != editor
        })?;
        office.fleet.stop(key("cy"));
        let bobs = office.peer("bob").dossier();
        assert_eq!(bobs.permissions().notices.len(), 0, "{steps:?}");
        assert_eq!(bobs.roster().role(key("dee")), cys.roster().role(key("dee")), "{steps:?}");
    }
    Ok(())
}

/// Cy is offline as she removes Dee, but knows in one of three ways that her appointment of Eve got out.
#[test]
fn a_removal_follows_an_appointment_that_a_colleague_is_known_to_hold() -> Result<()> {
    type Step = fn(&mut Office) -> Result<()>;
    let signs: [Step; 3] = [
        |office| office.write("bob", "A word. ").and(office.sync("bob", "cy").map(drop)),
        |office| office.grant("ann", "fay", Role::Reader).and(office.sync("ann", "cy").map(drop)),
        |office| office.connect("bob", "cy").and(office.fleet.run(5000)),
    ];
    for sign in signs {
        let mut office = with_a_backlog()?;
        office.grant("cy", "eve", Role::Admin)?;
        let appointment = latest(&office, "cy")?;
        ["ann", "bob"].iter().try_for_each(|name| office.sync(name, "cy").map(drop))?;
        sign(&mut office)?;
        office.remove("cy", "dee")?;
        let graph = office.peer("cy").dossier().graph();
        assert!(graph.past(latest(&office, "cy")?).contains(graph, appointment));
    }
    Ok(())
}

#[test]
fn a_charter_can_name_an_admin_whose_appointment_is_unsent() -> Result<()> {
    let mut office = Office::of_editors(&["bob"])?;
    office.type_keys("ann", 'a', 1000)?;
    office.grant("ann", "eve", Role::Admin)?;
    let trustees = [key("ann"), key("eve")];
    office.act("ann", |view, by| view.voter(by).propose(&trustees, None))?;
    assert!(office.peer("ann").dossier().roster().trustees().contains(&key("eve")));
    Ok(())
}

/// Each of Cy's grants links what she has typed since the last, which is too little to leave out.
#[test]
fn nobody_is_stranded_by_a_lost_removal_that_follows_many_unsent_operations() -> Result<()> {
    for (grants, keys) in [(4, 300), (40, 300), (300, 0)] {
        let mut office = with_a_report("dee")?;
        for nth in 0..grants {
            if keys > 0 {
                office.type_keys("cy", 'b', keys)?;
            }
            office.grant("cy", &nth.to_string(), Role::Reader)?;
        }
        office.remove("cy", "dee")?;
        office.fleet.connect(key("bob"), key("cy"), Opening::Requested, Link::HOTEL)?;
        while is_settled(&office) {
            ensure!(office.fleet.now < 60_000, "the word never came");
            office.fleet.run(1)?;
        }
        office.fleet.stop(key("cy"));
        office.sync("dee", "bob")?;
        assert!(is_settled(&office), "Dee is neither in nor out, after {grants} grants");
    }
    Ok(())
}

/// The vote travels in one pack with the grant that follows it, and is applied with that or not at all.
/// An appointment waits for the backlog, and Cy's disk may be lost at any moment until then.
#[test]
fn a_vote_is_not_stranded_with_the_readmission_that_follows_it() -> Result<()> {
    for role in [Role::Editor, Role::Admin] {
        let mut office = with_a_backlog()?;
        office.remove("ann", "dee")?;
        let (anns, now) = (office.copy("ann"), office.fleet.now);
        for pack in anns.graph().packs(&mut Cut::default(), &anns.graph().whole())? {
            for name in ["cy", "bob"] {
                office.fleet.laptop(key(name))?.replica.import(&pack, now)?;
            }
        }
        let vote = Deed::Endorse(latest(&office, "cy")?);
        office.fleet.laptop(key("cy"))?.sign(now, |author| author.deed(&vote))?;
        office.grant("cy", "dee", role)?;
        office.fleet.connect(key("bob"), key("cy"), Opening::Requested, Link::HOTEL)?;
        while office.peer("bob").dossier().permissions().roster.role(key("dee")).is_none() {
            ensure!(office.fleet.now < now + 30_000, "the word never came");
            office.fleet.run(1)?;
            assert_eq!(office.peer("bob").dossier().permissions().notices.len(), 0, "{role:?}");
        }
    }
    Ok(())
}

/// Cy holds a long report by `writer`, which is too much to go whole with any removal.
fn with_a_report(writer: &str) -> Result<Office> {
    let people = [("cy", Role::Admin), ("bob", Role::Editor), ("dee", Role::Editor)];
    let mut office = Office::with(&[&people[..], &[("eve", Role::Editor)]].concat())?;
    office.type_keys(writer, 'a', 400_000)?;
    office.sync(writer, "cy")?;
    Ok(office)
}

#[test]
fn nobody_is_stranded_when_the_disk_is_lost_just_behind_the_notice() -> Result<()> {
    type Step = fn(&mut Office) -> Result<()>;
    let earlier_steps: [Step; 4] = [
        |_| Ok(()),
        |office| office.write("cy", "A line that nobody else has. "),
        |office| office.grant("cy", "fay", Role::Editor),
        |office| {
            let guests = ["1", "2", "3", "4", "5"];
            guests.iter().try_for_each(|it| office.grant("cy", it, Role::Reader))?;
            guests.iter().try_for_each(|it| office.remove("cy", it))
        },
    ];
    for step in earlier_steps {
        let mut office = with_a_report("dee")?;
        step(&mut office)?;
        office.remove("cy", "dee")?;
        lose_disk_at_word(&mut office, "bob", "dee")?;
        ensure!(!is_settled(&office), "Bob has all that he needs");
        office.sync("dee", "bob")?;
        assert_is_out(&office, "dee");
    }
    Ok(())
}

/// Cy is connected to Bob as she signs, and her disk is lost so long after he has word.
fn lose_disk_while_connected(delay: Millis) -> Result<Office> {
    let mut office = tell_bob_in_haste(delay)?;
    office.sync("dee", "bob")?;
    Ok(office)
}

/// The same, but Dee has yet to bring the work that her removal keeps.
fn tell_bob_in_haste(delay: Millis) -> Result<Office> {
    let mut office =
        Office::with(&[("cy", Role::Admin), ("bob", Role::Editor), ("dee", Role::Editor)])?;
    office.type_keys("dee", 'a', 400_000)?;
    let link = Link { bytes_per_ms: 3, ..Link::OFFICE };
    office.fleet.connect(key("cy"), key("bob"), Opening::Chosen, link)?;
    office.fleet.run(2000)?;
    let (dees, now) = (office.copy("dee"), office.fleet.now);
    for pack in dees.graph().packs(&mut Cut::default(), &dees.graph().whole())? {
        office.fleet.laptop(key("cy"))?.replica.import(&pack, now)?;
    }
    office.remove("cy", "dee")?;
    while is_settled(&office) {
        ensure!(office.fleet.now < now + 30_000, "the word never came");
        office.fleet.run(1)?;
    }
    office.fleet.run(delay)?;
    office.fleet.stop(key("cy"));
    Ok(office)
}

#[test]
fn nobody_is_stranded_half_a_second_after_a_connected_colleague_has_word() -> Result<()> {
    assert_is_out(&lose_disk_while_connected(500)?, "dee");
    Ok(())
}

#[test]
fn nobody_is_stranded_in_the_instant_in_which_a_connected_colleague_has_word() -> Result<()> {
    assert_is_out(&lose_disk_while_connected(0)?, "dee");
    Ok(())
}

#[test]
fn nor_if_he_then_passes_the_word_on_and_loses_his_disk_too() -> Result<()> {
    let mut office = tell_bob_in_haste(0)?;
    office.sync("bob", "ann")?;
    office.fleet.stop(key("bob"));
    office.sync("dee", "ann")?;
    assert_eq!(office.peer("ann").dossier().roster().role(key("dee")), None);
    Ok(())
}

#[test]
fn nor_if_the_removal_links_unsent_words_and_the_colleague_restarts() -> Result<()> {
    let mut office =
        Office::with(&[("cy", Role::Admin), ("bob", Role::Editor), ("dee", Role::Editor)])?;
    office.type_keys("dee", 'a', 400_000)?;
    let link = Link { bytes_per_ms: 3, ..Link::OFFICE };
    office.fleet.connect(key("cy"), key("bob"), Opening::Chosen, link)?;
    office.fleet.run(2000)?;
    hand_over(&mut office, "cy")?;
    office.write("cy", "A line that builds on the report.")?;
    office.grant("cy", "dee", Role::Reader)?;
    office.fleet.run_until(30_000, |fleet| {
        !fleet.laptops()[&key("bob")].dossier().permissions().notices.is_empty()
    })?;
    office.fleet.stop(key("cy"));
    ensure!(!is_settled(&office), "Bob has not heard, or has all that he needs");
    let home = office.peer("bob").home();
    office.fleet.stop(key("bob"));
    office.start("bob", home);
    office.sync("dee", "bob")?;
    assert_eq!(office.peer("bob").dossier().roster().role(key("dee")), Some(Role::Reader));
    Ok(())
}

#[test]
fn an_unsigned_bare_pack_is_taken_only_from_its_author() -> Result<()> {
    for sender in ["ann", "cy"] {
        let mut office = with_a_report("dee")?;
        office.remove("cy", "dee")?;
        let word = word_of(&office, "cy");
        let unsigned = Bare { signature: [0; 64], ..word.bare()[0].clone() };
        office.dial_by_hand(sender, "bob", Opening::Accepted)?;
        office.say(
            sender,
            "bob",
            &Message::NoticesWithBare(word.notices().into(), vec![unsigned]),
        )?;
        office.sync("dee", "bob")?;
        assert_eq!(is_settled(&office), sender == "cy");
    }
    Ok(())
}

#[test]
fn to_repeat_a_stranded_removal_keeps_no_edit_that_it_did_not() -> Result<()> {
    for kept in ["", "Kept."] {
        let people = [("cy", Role::Admin), ("bob", Role::Editor), ("dee", Role::Editor)];
        let mut office = Office::with(&people)?;
        if !kept.is_empty() {
            office.write("dee", kept)?;
            office.sync("dee", "cy")?;
        }
        office.type_keys("cy", 'a', 300_000)?;
        office.link_backlog("cy")?;
        office.remove("cy", "dee")?;
        lose_disk_at_word(&mut office, "bob", "dee")?;
        office.write("dee", "Late.")?;
        office.sync("dee", "ann")?;
        office.sync("bob", "ann")?;
        ensure!(office.text("ann").contains("Late."), "there is nothing to exclude");
        office.remove("ann", "dee")?;
        office.sync("bob", "ann")?;
        assert_eq!(office.peer("bob").dossier().roster().role(key("dee")), None);
        assert_eq!(office.text("bob"), kept);
    }
    Ok(())
}

/// Cy does `act` to Dee behind a long import, and Ann has only word of it when Cy's disk is lost.
fn strand(office: &mut Office, act: fn(&mut Office) -> Result<()>) -> Result<()> {
    office.sync("dee", "cy")?;
    office.type_keys("cy", 'a', 300_000)?;
    office.link_backlog("cy")?;
    act(office)?;
    let word = word_of(office, "cy").notices().to_vec();
    office.fleet.stop(key("cy"));
    office.fleet.laptop(key("ann"))?.replica.import_notices(word, 0);
    Ok(())
}

/// Dee goes back to an `old` home, and writes there.
fn fork(office: &mut Office, old: &Home, text: &str) -> Result<()> {
    office.fleet.stop(key("dee"));
    office.start("dee", old.clone());
    office.write("dee", text)
}

/// Someone is handed all that Dee holds.
fn hand_over(office: &mut Office, to: &str) -> Result<()> {
    let (dees, now) = (office.copy("dee"), office.fleet.now);
    for pack in dees.graph().packs(&mut Cut::default(), &dees.graph().whole())? {
        office.fleet.laptop(key(to))?.replica.import(&pack, now)?;
    }
    Ok(())
}

#[test]
fn nor_does_it_keep_the_later_edits_of_someone_who_has_made_very_many() -> Result<()> {
    let mut office = Office::with(&[("cy", Role::Admin), ("dee", Role::Editor)])?;
    office.write("dee", "Kept.")?;
    strand(&mut office, |office| office.remove("cy", "dee"))?;
    office.type_keys("dee", 'z', 150_000)?;
    hand_over(&mut office, "ann")?;
    office.remove("ann", "dee")?;
    assert_eq!(office.text("ann").len(), "Kept.".len());
    Ok(())
}

#[test]
fn nor_those_of_someone_who_has_forked() -> Result<()> {
    for is_withheld in [false, true] {
        let mut office = Office::with(&[("cy", Role::Admin), ("dee", Role::Editor)])?;
        office.write("dee", "Trunk.")?;
        let old = office.peer("dee").home();
        office.write("dee", "One.")?;
        office.sync("dee", "cy")?;
        hand_over(&mut office, "ann")?;
        fork(&mut office, &old, "Two.")?;
        strand(&mut office, |office| office.remove("cy", "dee"))?;
        match is_withheld {
            true => fork(&mut office, &old, "Late.")?,
            false => office.write("dee", "Late.")?,
        }
        hand_over(&mut office, "ann")?;
        office.remove("ann", "dee")?;
        let text = office.text("ann");
        assert!(text.contains("Trunk.") && !text.contains("Late."), "{text}");
        assert!(is_withheld || text.contains("One.") && text.contains("Two."), "{text}");
    }
    Ok(())
}

#[test]
fn nor_a_puppet_that_an_admin_has_appointed_since() -> Result<()> {
    let mut office = Office::with(&[("cy", Role::Admin), ("dee", Role::Admin)])?;
    office.grant("dee", "eve", Role::Editor)?;
    strand(&mut office, |office| office.remove("cy", "dee"))?;
    office.grant("dee", "puppet", Role::Admin)?;
    hand_over(&mut office, "ann")?;
    office.remove("ann", "dee")?;
    let role = |name| office.peer("ann").dossier().roster().role(key(name));
    assert_eq!([role("eve"), role("puppet")], [Some(Role::Editor), None]);
    Ok(())
}

/// Dee's own revocation would fall with her removal, so she cannot dictate what that keeps.
#[test]
fn word_that_someone_has_revoked_herself_takes_nothing_from_her_removal() -> Result<()> {
    let mut office = Office::with(&[("dee", Role::Admin)])?;
    office.write("dee", "Kept.")?;
    office.grant("dee", "eve", Role::Editor)?;
    hand_over(&mut office, "ann")?;
    let revocation = Deed::Revoke(key("dee"), Vec::new());
    office.fleet.laptop(key("dee"))?.sign(0, |author| author.deed(&revocation))?;
    let dees = office.copy("dee");
    let word = dees.graph().ledger().entries().filter_map(|it| Notice::of(dees.graph(), it));
    office.fleet.laptop(key("ann"))?.replica.import_notices(word.collect(), 0);
    ensure!(office.peer("ann").replica.notices().len() == 1, "Ann has no word of it");
    office.remove("ann", "dee")?;
    assert_eq!(office.peer("ann").dossier().roster().role(key("eve")), Some(Role::Editor));
    assert_eq!(office.text("ann"), "Kept.");
    Ok(())
}

/// The puppet's word binds as the operation would, but only until the puppet is removed.
#[test]
fn nor_does_her_puppets_word_once_he_is_removed() -> Result<()> {
    let mut office = Office::with(&[("dee", Role::Admin)])?;
    office.grant("dee", "puppet", Role::Admin)?;
    office.write("dee", "Kept.")?;
    office.grant("dee", "eve", Role::Editor)?;
    hand_over(&mut office, "ann")?;
    office.start("puppet", office.peer("dee").home());
    for by in ["puppet", "dee"] {
        let revocation = Deed::Revoke(key("dee"), Vec::new());
        office.fleet.laptop(key(by))?.sign(0, |author| author.deed(&revocation))?;
        let theirs = office.copy(by);
        let word =
            theirs.graph().ledger().entries().filter_map(|it| Notice::of(theirs.graph(), it));
        office.fleet.laptop(key("ann"))?.replica.import_notices(word.collect(), 0);
    }
    ensure!(office.peer("ann").replica.notices().len() == 2, "Ann has no word of them");
    office.remove("ann", "puppet")?;
    office.remove("ann", "dee")?;
    assert_eq!(office.peer("ann").dossier().roster().role(key("eve")), Some(Role::Editor));
    assert_eq!(office.text("ann"), "Kept.");
    Ok(())
}

#[test]
fn to_repeat_a_stranded_demotion_keeps_no_later_edit_either() -> Result<()> {
    let mut office = Office::with(&[("cy", Role::Admin), ("dee", Role::Editor)])?;
    office.write("dee", "Kept.")?;
    strand(&mut office, |office| office.grant("cy", "dee", Role::Reader))?;
    office.write("dee", "Late.")?;
    hand_over(&mut office, "ann")?;
    office.grant("ann", "dee", Role::Reader)?;
    assert_eq!(office.text("ann"), "Kept.");
    Ok(())
}

/// The hearer passes the word on, and never meets Eve, who has the report.
#[test]
fn nobody_is_stranded_who_has_the_word_at_second_hand_even_from_its_subject() -> Result<()> {
    for hearer in ["ann", "dee"] {
        let mut office = with_a_report("eve")?;
        office.write("cy", "A line that nobody else has. ")?;
        office.remove("cy", "dee")?;
        lose_disk_at_word(&mut office, hearer, "dee")?;
        let home = office.peer(hearer).home();
        office.fleet.stop(key(hearer));
        office.start(hearer, home);
        office.sync(hearer, "bob")?;
        ensure!(!is_settled(&office), "Bob has not heard, or has all that he needs");
        office.sync("eve", "bob")?;
        assert_is_out(&office, "dee");
    }
    Ok(())
}

/// The frame in which an admin tells a member of every removal.
fn word_of(office: &Office, admin: &str) -> Message {
    let (replica, held) = (&office.peer(admin).replica, Cut::default());
    replica.word_for_members(replica.notices_for_members(&held), &held)
}

#[test]
fn nobody_else_can_spoil_or_crowd_out_what_goes_bare() -> Result<()> {
    let mut office = with_a_report("dee")?;
    office.remove("cy", "dee")?;
    let Message::NoticesWithBare(notices, bare) = word_of(&office, "cy") else { bail!("no bare") };
    office.dial_by_hand("ann", "bob", Opening::Accepted)?;
    let spoiled = Bare { needs: vec![OpId([1; 32])], ..bare[0].clone() };
    let forgery = Message::NoticesWithBare(notices, vec![spoiled.clone()]);
    assert!(office.say("ann", "bob", &forgery).is_err());
    let (ann, dossier) = (office.peer("ann").signer.clone(), office.peer("ann").dossier().id());
    for id in (0..1000_u32).map(|nth| OpId(key(&nth.to_string()).0)).chain([spoiled.id]) {
        let mut junk = Bare { author: ann.key(), id, ..spoiled.clone() };
        junk.signature = ann.sign(&junk.message(dossier));
        office.say("ann", "bob", &Message::NoticesWithBare(Vec::new(), vec![junk]))?;
    }
    office.fleet.disconnect(key("ann"), key("bob"));
    lose_disk_at_word(&mut office, "bob", "dee")?;
    let kept = office.peer("bob").replica.notices_to_keep().context("nothing is kept")?;
    assert!(kept.len() < 256 << 10, "{} bytes are kept", kept.len());
    office.sync("dee", "bob")?;
    assert_is_out(&office, "dee");
    Ok(())
}

/// Dee has had word of her removal first, and signs its pack again under as many keys as she likes.
#[test]
fn nor_can_the_person_removed_crowd_it_out_with_made_up_keys() -> Result<()> {
    let mut office = with_a_report("dee")?;
    office.remove("cy", "dee")?;
    let (word, dossier) = (word_of(&office, "cy"), office.peer("cy").dossier().id());
    office.dial_by_hand("dee", "bob", Opening::Accepted)?;
    for nth in 0..200 {
        let signer = signer_named(&format!("made up {nth}"));
        // The last ones are short, to fill what room is left.
        let ids = vec![OpId([1; 32]); if nth < 110 { 512 } else { 1 }];
        let (author, needs, heeded) = (signer.key(), ids.clone(), ids);
        let mut junk = Bare { author, needs, heeded, ..word.bare()[0].clone() };
        junk.signature = signer.sign(&junk.message(dossier));
        office.say("dee", "bob", &Message::NoticesWithBare(word.notices().into(), vec![junk]))?;
    }
    office.fleet.disconnect(key("dee"), key("bob"));
    let kept = office.peer("bob").replica.notices_to_keep().context("nothing is kept")?;
    office.dial_by_hand("cy", "bob", Opening::Accepted)?;
    office.say("cy", "bob", &word)?;
    office.fleet.disconnect(key("cy"), key("bob"));
    office.sync("dee", "bob")?;
    assert_is_out(&office, "dee");
    assert!(kept.len() < 16 << 10, "{} bytes were kept", kept.len());
    Ok(())
}

/// Her keys are admins this time, and fill the room with long packs and then with short ones.
#[test]
fn nor_with_keys_that_she_has_appointed() -> Result<()> {
    let people = [("cy", Role::Admin), ("bob", Role::Editor), ("dee", Role::Admin)];
    let mut office = Office::with(&people)?;
    let puppets = Vec::from_iter((0..24).map(|nth| format!("puppet {nth}")));
    puppets.iter().try_for_each(|name| office.grant("dee", name, Role::Admin))?;
    office.sync("dee", "bob")?;
    office.type_keys("dee", 'a', 400_000)?;
    office.sync("dee", "cy")?;
    office.remove("cy", "dee")?;
    let (word, dossier) = (word_of(&office, "cy"), office.peer("cy").dossier().id());
    office.dial_by_hand("dee", "bob", Opening::Accepted)?;
    for (links, name) in
        [512, 16, 1].iter().flat_map(|&it| puppets.iter().map(move |name| (it, name)))
    {
        let signer = signer_named(name);
        for nth in 0..6 {
            let (id, ids) = (OpId(key(&format!("{links} {nth}")).0), vec![OpId([1; 32]); links]);
            let (author, needs, heeded) = (signer.key(), ids.clone(), ids);
            let mut junk = Bare { author, id, needs, heeded, ..word.bare()[0].clone() };
            junk.signature = signer.sign(&junk.message(dossier));
            office.say("dee", "bob", &Message::NoticesWithBare(Vec::new(), vec![junk]))?;
        }
    }
    office.fleet.disconnect(key("dee"), key("bob"));
    office.dial_by_hand("cy", "bob", Opening::Accepted)?;
    office.say("cy", "bob", &word)?;
    office.fleet.disconnect(key("cy"), key("bob"));
    let kept = office.peer("bob").replica.notices_to_keep().context("nothing is kept")?;
    assert!((3000 << 10..3300 << 10).contains(&kept.len()), "{} bytes are kept", kept.len());
    office.sync("dee", "bob")?;
    assert_is_out(&office, "dee");
    Ok(())
}

#[test]
fn a_bare_edit_waits_for_word_of_each_removal_that_its_writer_knew_of() -> Result<()> {
    let mut office = Office::with(&[
        ("cy", Role::Admin),
        ("bob", Role::Editor),
        ("dee", Role::Editor),
        ("eve", Role::Editor),
    ])?;
    office.remove("ann", "eve")?;
    let of_eve = word_of(&office, "ann").notices().to_vec();
    office.fleet.laptop(key("cy"))?.replica.import_notices(of_eve.clone(), 0);
    office.write("cy", "Not for Eve.")?;
    office.remove("cy", "dee")?;
    let Message::NoticesWithBare(mut notices, bare) = word_of(&office, "cy") else {
        bail!("no bare")
    };
    notices.retain(|notice| !of_eve.contains(notice));
    office.dial_by_hand("dee", "bob", Opening::Accepted)?;
    office.say("dee", "bob", &Message::NoticesWithBare(notices, bare.clone()))?;
    assert_eq!(office.text("bob"), "");
    office.sync("ann", "bob")?;
    assert_eq!(office.text("bob"), "Not for Eve.");
    Ok(())
}

/// The version before this one kept a bare operation with no signature.
#[test]
fn a_bare_operation_that_an_earlier_version_kept_is_still_applied() -> Result<()> {
    let mut office = with_a_report("dee")?;
    office.remove("cy", "dee")?;
    let (word, mut kept) = (word_of(&office, "cy"), Vec::new());
    kept.put_list(word.notices(), Notice::encode);
    kept.put_list(word.bare(), |bare, out| {
        out.put(&bare.id.0);
        out.put_bytes(&bare.pack);
    });
    office.fleet.stop(key("cy"));
    office.fleet.laptop(key("bob"))?.replica.recall_notices(&kept, 0);
    office.sync("dee", "bob")?;
    assert_is_out(&office, "dee");
    Ok(())
}

/// Cy has typed much that nobody holds.
fn with_a_backlog() -> Result<Office> {
    let people = [("senior", Role::Admin), ("cy", Role::Admin), ("bob", Role::Editor)];
    let mut office = Office::with(&[&people[..], &[("dee", Role::Editor)]].concat())?;
    office.type_keys("cy", 'a', 100_000)?;
    Ok(office)
}

fn latest(office: &Office, on: &str) -> Result<Op> {
    let graph = office.peer(on).dossier().graph();
    Ok(graph.op_of(graph.ledger().entries().last().context("no entry")?))
}

#[test]
fn a_backlog_is_left_out_of_all_but_the_grant_of_an_admin() -> Result<()> {
    type Step = fn(&mut Office) -> Result<()>;
    let steps: [Step; 4] = [
        |office| office.remove("cy", "dee"),
        |office| office.grant("cy", "eve", Role::Editor),
        |office| office.remove("cy", "senior"),
        |office| office.grant("cy", "eve", Role::Admin),
    ];
    for (index, step) in steps.into_iter().enumerate() {
        let mut office = with_a_backlog()?;
        step(&mut office)?;
        let graph = office.peer("cy").dossier().graph();
        let is_left_out = graph.past(latest(&office, "cy")?).count(graph) < 100;
        assert_eq!(is_left_out, index < 3, "step {index}");
    }
    Ok(())
}

#[test]
fn no_admin_can_reach_back_to_what_the_founder_wrote_alone() -> Result<()> {
    let mut office = Office::with(&[])?;
    office.type_keys("ann", 'a', 100_000)?;
    office.grant("ann", "bob", Role::Editor)?;
    office.grant("ann", "cy", Role::Admin)?;
    office.start("cy", office.peer("ann").home());
    let revocation = Deed::Revoke(key("ann"), Vec::new());
    office.fleet.laptop(key("cy"))?.sign(0, |author| author.deed(&revocation))?;
    assert_eq!(office.text("cy").len(), 100_000);
    Ok(())
}

/// Cy is offline as she signs, and so cannot tell that Bob holds her work.
#[test]
fn an_admin_who_was_appointed_offline_cannot_reach_back_before_that() {
    let play = || -> Result<String> {
        let mut office = Office::with(&[("cy", Role::Admin), ("bob", Role::Editor)])?;
        office.type_keys("cy", 'a', 1000)?;
        office.sync("cy", "bob")?;
        office.grant("cy", "eve", Role::Admin)?;
        office.start("eve", office.peer("cy").home());
        let revocation = Deed::Revoke(key("cy"), Vec::new());
        office.fleet.laptop(key("eve"))?.sign(0, |author| author.deed(&revocation))?;
        Ok(office.text("eve"))
    };
    assert!(play().expect("the story is played").len() == 1000, "Eve has reached back");
}

/// An earlier version signed appointments so.
#[test]
fn whoever_left_a_backlog_out_of_an_appointment_can_undo_its_exclusion() -> Result<()> {
    let mut office = with_a_backlog()?;
    let (mut cys, cy) = (office.copy("cy"), signer_named("cy"));
    let links = NextLinks { seen: Cut::default(), ..cys.now().next_links(cy.key()) };
    let (mut have, mut author) = (cys.graph().whole(), cys.author_on(links, &cy, 0));
    author.deed(&Deed::Grant(key("eve"), Role::Admin))?;
    author.seal()?.commit();
    for pack in cys.graph().packs(&mut have, &cys.graph().whole())? {
        office.fleet.laptop(key("cy"))?.replica.import(&pack, 0)?;
    }
    office.start("eve", office.peer("cy").home());
    let revocation = Deed::Revoke(key("cy"), Vec::new());
    office.fleet.laptop(key("eve"))?.sign(0, |author| author.deed(&revocation))?;
    office.sync("cy", "eve")?;
    ensure!(office.text("cy").is_empty(), "nothing was excluded");
    office.act("cy", |view, by| view.plan_contest(by))?;
    assert_eq!(office.text("cy").len(), 100_000);
    Ok(())
}

#[test]
fn what_a_connected_colleague_holds_is_no_backlog() -> Result<()> {
    let mut office = with_a_backlog()?;
    office.connect("cy", "bob")?;
    office.fleet.run(5000)?;
    office.remove("cy", "dee")?;
    office.sync("dee", "cy")?;
    assert_eq!(office.text("dee").len(), 100_000);
    Ok(())
}

#[test]
fn a_removal_as_of_an_operation_keeps_the_backlog_that_had_arrived_before_it() -> Result<()> {
    let mut office = with_a_backlog()?;
    office.sync("cy", "ann")?;
    office.remove("cy", "dee")?;
    office.sync("cy", "ann")?;
    let since = latest(&office, "ann")?;
    office.act("ann", |view, by| view.plan_removal(by, key("cy"), Some(since)))?;
    assert_eq!(office.text("ann").len(), 100_000);
    Ok(())
}

#[test]
fn and_the_appointment_that_it_was_signed_beside() -> Result<()> {
    let mut office = with_a_backlog()?;
    office.grant("cy", "eve", Role::Admin)?;
    office.sync("cy", "ann")?;
    office.remove("cy", "dee")?;
    office.sync("cy", "ann")?;
    let since = latest(&office, "ann")?;
    office.act("ann", |view, by| view.plan_removal(by, key("cy"), Some(since)))?;
    let role = |name| office.peer("ann").dossier().roster().role(key(name));
    assert_eq!([role("eve"), role("dee")], [Some(Role::Admin), Some(Role::Editor)]);
    Ok(())
}

/// Whether a pack was taken would show, if it could bring an operation that had not been announced.
#[test]
fn an_admin_who_has_left_can_bring_nothing_new_bare() -> Result<()> {
    let mut office = with_a_report("dee")?;
    office.remove("cy", "cy")?;
    let word = word_of(&office, "cy");
    let mut guess = office.copy("bob");
    let (cy, mut have) = (office.peer("cy").signer.clone(), guess.graph().whole());
    let mut author = guess.author(&cy, 0);
    author.deed(&Deed::Revoke(key("ann"), Vec::new()))?;
    author.seal()?.commit();
    let pack = guess.graph().next_pack(&mut have, &guess.graph().whole())?.context("no pack")?;
    let mut bare = Bare { pack, ..word.bare()[0].clone() };
    bare.signature = cy.sign(&bare.message(guess.id()));
    let before = office.copy("bob").graph().end();
    office.dial_by_hand("cy", "bob", Opening::Accepted)?;
    office.say("cy", "bob", &Message::NoticesWithBare(word.notices().into(), vec![bare]))?;
    assert_eq!(office.copy("bob").graph().end(), before);
    Ok(())
}

#[test]
fn nobody_is_stranded_by_an_admin_who_removes_herself() -> Result<()> {
    let mut office = with_a_report("dee")?;
    office.remove("cy", "cy")?;
    lose_disk_at_word(&mut office, "bob", "cy")?;
    office.sync("dee", "bob")?;
    assert_is_out(&office, "cy");
    Ok(())
}

/// Ann removes Cy, and keeps Cy's removal of Dee. Bob has word of both, and then only Dee is left to meet.
#[test]
fn nobody_is_stranded_by_a_lost_removal_that_stands_though_its_author_is_out() -> Result<()> {
    let mut office = with_a_report("dee")?;
    office.remove("cy", "dee")?;
    office.sync("cy", "ann")?;
    office.remove("ann", "cy")?;
    office.dial_by_hand("ann", "bob", Opening::Accepted)?;
    office.say("ann", "bob", &Message::Notices(word_of(&office, "ann").notices().into()))?;
    office.say("ann", "bob", &word_of(&office, "cy"))?;
    office.fleet.disconnect(key("ann"), key("bob"));
    office.sync("dee", "bob")?;
    assert_eq!(office.peer("bob").dossier().roster().role(key("dee")), None);
    Ok(())
}

/// Dee has given her report to Cy alone, and gives it to nobody else. No `keep` may leave it out.
#[test]
fn a_lost_removal_that_keeps_withheld_work_cuts_off_but_excludes_nothing_until_it_is_repeated()
-> Result<()> {
    let mut office = with_a_report("dee")?;
    office.remove("cy", "dee")?;
    lose_disk_at_word(&mut office, "bob", "dee")?;
    office.sync("ann", "bob")?;
    let bob = office.peer("bob");
    assert_eq!(bob.replica.access(key("dee")), tideline_sync::Access::Outsider);
    assert_eq!(bob.dossier().roster().role(key("dee")), Some(Role::Editor));
    office.remove("ann", "dee")?;
    office.sync("ann", "bob")?;
    assert_is_out(&office, "dee");
    Ok(())
}

/// Bob can never apply the removal of `who`, but serves them no longer. Ann's repetition settles it.
fn assert_is_cut_off_until_repeated(mut office: Office, who: &str) -> Result<()> {
    office.sync("ann", "bob")?;
    ensure!(!is_settled(&office), "Bob has not heard, or has all that he needs");
    office.write("bob", "A secret.")?;
    office.sync(who, "bob")?;
    office.remove("ann", who)?;
    office.sync("ann", "bob")?;
    assert_is_out(&office, who);
    assert!(office.agree(&["ann", "bob"]) && !office.text(who).contains("A secret."));
    Ok(())
}

/// Dee's report was on her disk and Cy's alone, and both are lost. No `keep` may leave it out.
#[test]
fn a_lost_removal_that_keeps_work_which_nobody_else_supplies_cuts_off_until_it_is_repeated()
-> Result<()> {
    let mut office = with_a_report("dee")?;
    office.remove("cy", "dee")?;
    lose_disk_at_word(&mut office, "bob", "dee")?;
    office.fleet.stop(key("dee"));
    office.start("dee", office.peer("eve").home());
    assert_is_cut_off_until_repeated(office, "dee")
}

/// Cy shares a thin line among five colleagues. She removes Dee and then herself, and her disk is lost
/// as Bob has word of that.
fn leave_after_a_removal(is_dee_online: bool) -> Result<Office> {
    let editors = ["dee", "bob", "eve", "fay", "gus"];
    let people = editors.map(|it| (it, Role::Editor));
    let mut office = Office::with(&[&people[..], &[("cy", Role::Admin)]].concat())?;
    office.fleet.share_line(key("cy"), 10);
    for (index, name) in editors.iter().enumerate() {
        for other in editors[..index].iter().chain(&["cy"]) {
            office.fleet.connect(key(other), key(name), Opening::Chosen, Link::OFFICE)?;
        }
    }
    for name in editors.iter().chain(&["cy"]).cycle().take(30) {
        office.write(name, "Some words. ")?;
        office.fleet.run(100)?;
    }
    office.fleet.run(2000)?;
    if !is_dee_online {
        office.fleet.stop(key("dee"));
    }
    for who in ["dee", "cy"] {
        office.insert("cy", Some(8), "A word.")?;
        office.fleet.run(20)?;
        office.remove("cy", who)?;
        office.fleet.run(20)?;
    }
    let has_word = office.fleet.run_until(10_000, |fleet| {
        fleet.laptops()[&key("bob")].dossier().permissions().roster.role(key("cy")).is_none()
    })?;
    ensure!(has_word.is_some(), "the word never came");
    office.fleet.stop(key("cy"));
    office.fleet.run(10_000)?;
    Ok(office)
}

#[test]
fn nobody_is_stranded_by_an_admin_who_leaves_just_after_a_removal() -> Result<()> {
    assert_is_out(&leave_after_a_removal(false)?, "cy");
    Ok(())
}

/// Dee may be told that her remover has left, but may not be sent the text that this keeps.
#[test]
fn nobody_is_stranded_by_word_that_only_a_removed_person_passes_on() -> Result<()> {
    assert_is_out(&leave_after_a_removal(true)?, "cy");
    Ok(())
}

/// Ann has removed Dee, who must also be told of Cy's removal of Eve, since the two are concurrent.
fn remove_another_beside_dee() -> Result<Office> {
    let people = [("cy", Role::Admin), ("bob", Role::Editor), ("dee", Role::Editor)];
    let mut office = Office::with(&[&people[..], &[("eve", Role::Editor)]].concat())?;
    office.remove("ann", "dee")?;
    office.write("cy", "Not for Dee.")?;
    office.remove("cy", "eve")?;
    let (anns, now) = (office.copy("ann"), office.fleet.now);
    for pack in anns.graph().packs(&mut Cut::default(), &anns.graph().whole())? {
        office.fleet.laptop(key("cy"))?.replica.import(&pack, now)?;
    }
    Ok(office)
}

fn has_word_of_eve(fleet: &Fleet, hearer: &str) -> bool {
    fleet.laptops()[&key(hearer)].dossier().permissions().roster.role(key("eve")).is_none()
}

#[test]
fn nor_by_word_of_anothers_removal_that_reaches_her_on_a_quicker_line() -> Result<()> {
    let mut office = remove_another_beside_dee()?;
    office.fleet.connect(key("cy"), key("bob"), Opening::Chosen, Link::FIELD)?;
    office.fleet.connect(key("dee"), key("cy"), Opening::Requested, Link::OFFICE)?;
    let has_word = office.fleet.run_until(10_000, |fleet| has_word_of_eve(fleet, "dee"))?;
    ensure!(has_word.is_some(), "the word never came");
    office.fleet.stop(key("cy"));
    office.sync("dee", "bob")?;
    assert_is_out(&office, "eve");
    Ok(())
}

#[test]
fn a_silent_member_keeps_word_from_the_removed_for_only_a_few_seconds() -> Result<()> {
    let mut office = remove_another_beside_dee()?;
    office.dial_by_hand("bob", "cy", Opening::Accepted)?;
    office.fleet.connect(key("dee"), key("cy"), Opening::Requested, Link::OFFICE)?;
    assert!(office.fleet.run_until(4000, |fleet| has_word_of_eve(fleet, "dee"))?.is_some());
    Ok(())
}

/// Cy can reach no member, and Dee must not be left to pass her text on to Eve.
#[test]
fn nobody_is_stranded_by_word_that_could_reach_only_a_removed_person() {
    let story = || -> Result<Office> {
        let mut office = remove_another_beside_dee()?;
        office.sync("dee", "cy")?;
        office.fleet.stop(key("cy"));
        office.sync("dee", "bob")?;
        Ok(office)
    };
    assert_is_out(&story().expect("the story is played"), "eve");
}

/// As above, but Dee passes on only the notice, and keeps the envelope to herself.
#[test]
fn word_whose_envelope_a_removed_person_withholds_cuts_off_until_it_is_repeated() -> Result<()> {
    let mut office = remove_another_beside_dee()?;
    office.sync("dee", "cy")?;
    office.fleet.stop(key("cy"));
    let notices = office.peer("dee").replica.notices_to_keep_alone().context("no notices")?;
    let home = Home { notices, ..office.peer("dee").home() };
    office.fleet.stop(key("dee"));
    office.start("dee", home);
    office.sync("dee", "bob")?;
    assert!(!office.text("dee").contains("Not for Dee."));
    assert_is_cut_off_until_repeated(office, "eve")
}

/// Dee restarts, and meets Eve before any member. Neither can open what she carries.
#[test]
fn an_envelope_outlasts_a_restart_and_opens_only_for_members() -> Result<()> {
    let mut office = remove_another_beside_dee()?;
    office.sync("dee", "cy")?;
    let home = office.peer("dee").home();
    ["cy", "dee"].into_iter().for_each(|name| _ = office.fleet.stop(key(name)));
    office.start("dee", home);
    office.dial_by_hand("dee", "eve", Opening::Accepted)?;
    office.say("dee", "eve", &word_of(&office, "dee"))?;
    for name in ["dee", "eve"] {
        assert!(word_of(&office, name).bare().iter().any(Bare::is_envelope));
        let kept = office.peer(name).replica.notices_to_keep().context("no notices")?;
        assert!(!kept.windows(7).any(|it| it == b"Not for") && office.text(name).is_empty());
    }
    office.sync("dee", "bob")?;
    assert_is_out(&office, "eve");
    assert_eq!(office.text("bob"), "Not for Dee.");
    Ok(())
}

/// Ann has applied Cy's removal of Eve, and has told only Dee when both their disks are lost.
#[test]
fn nor_is_anyone_stranded_by_a_colleagues_word_to_a_removed_person() -> Result<()> {
    let mut office = remove_another_beside_dee()?;
    office.sync("cy", "ann")?;
    office.sync("dee", "ann")?;
    ["cy", "ann"].into_iter().for_each(|name| _ = office.fleet.stop(key(name)));
    office.sync("dee", "bob")?;
    assert_is_out(&office, "eve");
    Ok(())
}

#[test]
fn an_envelope_is_as_long_whatever_was_written_and_whoever_is_a_member_since() -> Result<()> {
    let lengths = |is_busy: bool| -> Result<Vec<usize>> {
        let editors = ["bob", "dee", "eve"].map(|name| (name, Role::Editor));
        let mut office = Office::with(&[&editors[..], &[("cy", Role::Admin)]].concat())?;
        office.remove("ann", "dee")?;
        office.type_keys("cy", 'a', if is_busy { 300 } else { 1 })?;
        office.remove("cy", "eve")?;
        office.sync("cy", "ann")?;
        if is_busy {
            office.grant("cy", "jane", Role::Reader)?;
            office.remove("cy", "bob")?;
        }
        let record = office.record();
        office.sync("dee", "cy")?;
        let heard = record.take().into_iter().filter(|(to, _)| *to == key("dee"));
        let bare = heard.flat_map(|(_, message)| message.bare().to_vec());
        Ok(bare.filter(Bare::is_envelope).map(|it| it.pack.len()).collect())
    };
    let quiet = lengths(false)?;
    assert!(!quiet.is_empty() && quiet == lengths(true)?);
    Ok(())
}

/// Eve's line reached only Cy, and then both their disks are lost.
#[test]
fn nobody_is_stranded_for_want_of_a_colleagues_last_words() -> Result<()> {
    for hearer in ["bob", "dee"] {
        let mut office = with_three_editors()?;
        office.write("eve", "A line that is soon on no disk of hers.")?;
        office.sync("eve", "ann")?;
        office.remove("ann", "dee")?;
        office.sync("ann", "cy")?;
        ["ann", "eve"].into_iter().for_each(|name| _ = office.fleet.stop(key(name)));
        office.type_keys("cy", 'a', 100_000)?;
        lose_disk_at_word(&mut office, hearer, "dee")?;
        office.sync("dee", "bob")?;
        assert_is_out(&office, "dee");
    }
    Ok(())
}

/// Cy's home is restored, so she sends Bob no text. She types and removes Dee, and her disk is lost.
fn remove_from_a_listening_home(office: &mut Office) -> Result<()> {
    let now = office.fleet.now;
    office.fleet.laptop(key("cy"))?.replica.note_restored(now);
    office.write("cy", "Not for whoever was removed.")?;
    office.grant("cy", "jane", Role::Admin)?;
    office.remove("cy", "dee")?;
    office.sync("bob", "cy")?;
    office.fleet.stop(key("cy"));
    ensure!(office.text("bob").is_empty(), "Bob's own removal may be the one that is forgotten");
    Ok(())
}

fn with_three_editors() -> Result<Office> {
    let editors = ["bob", "dee", "eve"].map(|name| (name, Role::Editor));
    Office::with(&[&editors[..], &[("cy", Role::Admin)]].concat())
}

#[test]
fn nobody_is_stranded_by_a_removal_from_a_restored_home_that_still_listens() -> Result<()> {
    let mut office = with_three_editors()?;
    remove_from_a_listening_home(&mut office)?;
    office.sync("bob", "eve")?;
    assert_is_out(&office, "dee");
    Ok(())
}

/// Fay was let in after Cy's backup, and Dee is the very person removed.
#[test]
fn nor_if_it_is_heard_only_by_a_newcomer_or_by_its_subject() -> Result<()> {
    for hearer in ["fay", "dee"] {
        let mut office = with_three_editors()?;
        office.fleet.laptop(key("cy"))?.replica.note_restored(0);
        office.grant("ann", "fay", Role::Editor)?;
        office.start("fay", office.peer("ann").home());
        office.write("cy", "Not for whoever was removed.")?;
        office.remove("cy", "dee")?;
        office.sync(hearer, "cy")?;
        office.fleet.stop(key("cy"));
        assert_eq!(office.text("fay"), "");
        office.sync(hearer, "bob")?;
        assert_is_out(&office, "dee");
    }
    Ok(())
}

#[test]
fn nor_does_its_text_reach_someone_whose_removal_it_has_forgotten() -> Result<()> {
    let mut office = with_three_editors()?;
    office.remove("ann", "eve")?;
    office.sync("ann", "bob")?;
    remove_from_a_listening_home(&mut office)?;
    office.sync("eve", "bob")?;
    assert_eq!(office.text("eve"), "");
    office.sync("bob", "ann")?;
    assert_is_out(&office, "dee");
    Ok(())
}

/// Cy's disk has lost word of some removal, so she sends no new text. Then it is lost altogether.
#[test]
fn nobody_is_stranded_by_a_removal_from_a_copy_that_withholds_its_work() -> Result<()> {
    let mut office =
        Office::with(&[("cy", Role::Admin), ("bob", Role::Editor), ("dee", Role::Editor)])?;
    office.fleet.laptop(key("cy"))?.replica.note_lost_removals(0);
    office.write("cy", "Not for whoever was removed.")?;
    office.remove("cy", "dee")?;
    lose_disk_at_word(&mut office, "bob", "dee")?;
    assert_is_out(&office, "dee");
    assert_eq!(office.text("bob"), "");
    Ok(())
}

/// Ann has applied Cy's removal, and tells Bob of it ahead of the rest. Then both their disks are lost.
#[test]
fn nobody_is_stranded_when_whoever_passed_the_word_on_loses_a_disk_too() {
    let story = || -> Result<Office> {
        let mut office = with_a_report("dee")?;
        office.remove("cy", "dee")?;
        office.sync("cy", "ann")?;
        office.fleet.stop(key("cy"));
        office.dial_by_hand("ann", "bob", Opening::Accepted)?;
        office.say("ann", "bob", &word_of(&office, "ann"))?;
        office.fleet.stop(key("ann"));
        office.sync("dee", "bob")?;
        Ok(office)
    };
    assert_is_out(&story().expect("the story is played"), "dee");
}

/// The same over a real line, whatever the colleague's role, though she has restarted, and though the
/// removal links a line that only the two lost disks had. The hearer may be the person removed.
#[test]
fn nor_if_she_is_a_reader_who_has_restarted_and_the_removal_links_unsent_words() -> Result<()> {
    for (role, hearer) in [(Role::Reader, "bob"), (Role::Editor, "dee"), (Role::Admin, "bob")] {
        let editors = ["bob", "dee", "eve"].map(|name| (name, Role::Editor));
        let people = [&[("cy", Role::Admin), ("fay", role)][..], &editors].concat();
        let mut office = Office::with(&people)?;
        office.type_keys("eve", 'a', 100_000)?;
        office.sync("eve", "cy")?;
        office.write("cy", "A line that nobody else has. ")?;
        office.remove("cy", "dee")?;
        office.sync("cy", "fay")?;
        let home = office.peer("fay").home();
        ["cy", "fay"].into_iter().for_each(|name| _ = office.fleet.stop(key(name)));
        office.start("fay", home);
        let link = Link { bytes_per_ms: 3, ..Link::OFFICE };
        office.fleet.connect(key(hearer), key("fay"), Opening::Requested, link)?;
        office.fleet.run_until(30_000, |fleet| {
            fleet.laptops()[&key(hearer)].dossier().permissions().roster.role(key("dee")).is_none()
        })?;
        office.fleet.stop(key("fay"));
        office.sync("dee", "bob")?;
        ensure!(!is_settled(&office), "Bob has not heard, or has all that he needs");
        office.sync("eve", "bob")?;
        assert_is_out(&office, "dee");
    }
    Ok(())
}

#[test]
fn a_removal_that_a_third_member_is_known_to_hold_is_passed_on_as_a_mere_notice() -> Result<()> {
    let mut office =
        Office::with(&[("cy", Role::Admin), ("bob", Role::Editor), ("dee", Role::Editor)])?;
    office.remove("cy", "dee")?;
    office.sync("cy", "ann")?;
    let goes_bare = |office: &Office, from| {
        let removal = office.peer(from).replica.latest_removals()[0];
        word_of(office, from).bare().iter().any(|it| it.id == removal)
    };
    assert!(goes_bare(&office, "ann"));
    office.sync("ann", "bob")?;
    assert!(!goes_bare(&office, "bob"), "Ann sent it to him");
    office.write("bob", "A word.")?;
    office.sync("ann", "bob")?;
    assert!(!goes_bare(&office, "ann"), "Bob has built on it");
    Ok(())
}

/// The two remove each other, and the senior's log is lost before anyone has heard of her side.
#[test]
fn a_restored_copys_removal_and_the_typing_that_it_follows_come_back_from_its_proofs() -> Result<()>
{
    let mut office = Office::with(&[("cy", Role::Admin), ("bob", Role::Editor)])?;
    office.fleet.laptop(key("ann"))?.replica.note_restored(0);
    office.write("ann", "Unsent. ")?;
    office.remove("ann", "cy")?;
    office.remove("cy", "ann")?;
    office.sync("cy", "bob")?;
    let mut kept = Proofs::default();
    kept.update(&office.peer("ann").replica);
    let [proofs, _] = kept.encoder()();
    office.start("ann", Home { proofs, ..Home::default() });

    office.sync("ann", "bob")?;
    office.sync("ann", "bob")?;
    assert!(is_settled(&office) && office.text("bob").contains("Unsent. "));
    assert_eq!(office.peer("bob").dossier().roster().role(key("ann")), Some(Role::Admin));
    Ok(())
}

/// Cy has removed Dee, written a secret and removed Eve, so the secret goes bare with the second removal.
fn with_a_secret_between_two_removals() -> Result<Office> {
    let editors = ["bob", "dee", "eve"].map(|name| (name, Role::Editor));
    let mut office = Office::with(&[&[("cy", Role::Admin)][..], &editors].concat())?;
    office.remove("cy", "dee")?;
    office.write("cy", "Not for Dee.")?;
    office.remove("cy", "eve")?;
    Ok(office)
}

/// The word of both removals, with only Cy's own operations bare, as when the others are long in the past.
fn word_of_cy_alone(office: &Office) -> Message {
    let word = word_of(office, "cy");
    Message::NoticesWithBare(word.notices().into(), word.bare()[..1].into())
}

/// Has Dee call Bob, whose copy holds that word and no operation.
fn assert_bob_keeps_the_secret(mut office: Office) -> Result<()> {
    let bob = office.peer("bob").dossier();
    ensure!(bob.graph().ledger().is_empty() && !bob.permissions().notices.is_empty());
    let record = office.record();
    office.sync("dee", "bob")?;
    assert_eq!(office.text("dee"), "");
    let told = record.borrow();
    let mut to_dee = told.iter().filter(|it| it.0 == key("dee")).flat_map(|it| it.1.bare());
    assert!(!to_dee.any(Bare::has_edits));
    Ok(())
}

#[test]
fn a_first_copy_that_has_brought_only_word_so_far_keeps_its_text_from_the_removed() -> Result<()> {
    let mut office = with_a_secret_between_two_removals()?;
    office.start("bob", Home::default());
    office.dial_by_hand("cy", "bob", Opening::Requested)?;
    office.say("cy", "bob", &word_of_cy_alone(&office))?;
    let now = office.fleet.now;
    office.fleet.laptop(key("bob"))?.replica.detach(key("cy"), now);
    assert_bob_keeps_the_secret(office)
}

#[test]
fn so_does_a_copy_that_has_lost_its_log_and_kept_the_word() -> Result<()> {
    let mut office = with_a_secret_between_two_removals()?;
    office.start("bob", Home::default());
    office.dial_by_hand("cy", "bob", Opening::Requested)?;
    office.say("cy", "bob", &word_of_cy_alone(&office))?;
    let notices = office.peer("bob").home().notices;
    office.start("bob", Home { notices, ..Home::default() });
    assert_bob_keeps_the_secret(office)
}
