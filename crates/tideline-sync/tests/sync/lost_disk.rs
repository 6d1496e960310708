//! An admin who removes someone, and then loses her disk, leaves nobody half removed.

use anyhow::{Context, Result, ensure};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tideline_core::{Op, Role};
use tideline_sim::Link;
use tideline_sync::{Millis, Opening};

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

/// No cure is complete. A removal that can be contested must link its author's work, and that is gone.
#[test]
#[should_panic(expected = "the senior is neither in nor out")] // Known bug.
fn nobody_is_stranded_by_a_lost_removal_that_needs_work_which_was_lost_with_it() {
    let story = || -> Result<Office> {
        let mut office = with_a_backlog()?;
        office.type_keys("cy", 'a', 300_000)?;
        office.remove("cy", "senior")?;
        lose_disk_after(&mut office, 2000)?;
        office.sync("senior", "bob")?;
        Ok(office)
    };
    assert!(is_settled(&story().expect("the story is played")), "the senior is neither in nor out");
}

/// Bob has the notice before the operation that follows it on the line.
#[test]
#[should_panic(expected = "Dee is neither in nor out")] // Known bug.
fn nobody_is_stranded_when_the_disk_is_lost_just_behind_the_notice() {
    let story = || -> Result<Office> {
        let mut office =
            Office::with(&[("cy", Role::Admin), ("bob", Role::Editor), ("dee", Role::Editor)])?;
        office.type_keys("dee", 'a', 400_000)?;
        office.sync("dee", "cy")?;
        office.remove("cy", "dee")?;
        let link = Link { bytes_per_ms: 3, ..Link::OFFICE };
        office.fleet.connect(key("bob"), key("cy"), Opening::Requested, link)?;
        while is_settled(&office) {
            ensure!(office.fleet.now < 600_000, "Bob never heard");
            office.fleet.run(1)?;
        }
        office.fleet.stop(key("cy"));
        office.sync("dee", "bob")?;
        Ok(office)
    };
    assert!(is_settled(&story().expect("the story is played")), "Dee is neither in nor out");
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
fn a_backlog_is_left_out_only_where_no_verdict_can_depend_on_it() -> Result<()> {
    type Step = fn(&mut Office) -> Result<()>;
    let steps: [(Step, bool); 4] = [
        (|office| office.remove("cy", "dee"), false),
        (|office| office.grant("cy", "eve", Role::Editor), false),
        (|office| office.remove("cy", "senior"), true),
        (|office| office.grant("cy", "eve", Role::Admin), true),
    ];
    for (index, (step, is_linked)) in steps.into_iter().enumerate() {
        let mut office = with_a_backlog()?;
        step(&mut office)?;
        let graph = office.peer("cy").dossier().graph();
        let past = graph.past(latest(&office, "cy")?);
        assert_eq!(past.count(graph) > 100_000, is_linked, "step {index}");
    }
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
