//! Admission under attack. Run with `--nocapture` for the figures in `journal/admission.md`.

use anyhow::{Context, Result};
use tideline_attacks::{Attack, Base, is_marked};
use tideline_core::{Deed, Log, Op, Role};
use tideline_sim::{Link, fleet::Fleet};
use tideline_sync::{Millis, Opening};

use crate::office::{Office, ROUND_TRIP, key};

const MIB: u64 = 1 << 20;
const MILLION: u64 = 1_000_000;

fn fork(depth: u32, chars: u32) -> Attack {
    Attack::Fork { depth, chars, base: Base::Anywhere }
}

/// Ann, Bob and Cy are honest, Mal is an editor, and Out was an admin until Ann removed him.
fn besieged() -> Result<Office> {
    let editors = ["bob", "cy", "mal"].map(|name| (name, Role::Editor));
    let mut office = Office::with(&[&editors[..], &[("out", Role::Admin)]].concat())?;
    office.remove("ann", "out")?;
    for name in ["bob", "cy", "mal", "out"] {
        office.start(name, office.peer("ann").home());
    }
    Ok(office)
}

/// The weight that Ann gains from an attack. Beside it, a catch-up and a revocation must then take
/// at most twice the round trip that they would alone.
fn withstand(by: &str, attack: Attack, span: Millis) -> Result<(Office, u64)> {
    let mut office = besieged()?;
    let old_branches = office.peer("ann").dossier().graph().branches().len();
    let weight = office.weight("ann");
    let disk = office.peer("ann").replica.disk().size_bytes();
    office.attack(by, &office.copy("ann"), &["ann"], attack.clone(), MILLION)?;
    office.fleet.run(span)?;
    let grown = office.weight("ann") - weight;
    let stored = office.peer("ann").replica.disk().size_bytes() - disk;
    let branches = office.peer("ann").dossier().graph().branches().len();
    let held = office.peer("ann").replica.held();

    catch_up_while_the_flood_is_passed_on(&mut office)?;
    office.type_keys("bob", 'b', 20_000)?;
    office.remove("ann", "cy")?;
    office.connect("bob", "ann")?;
    let took =
        office.converge(&["ann", "bob"], 10_000)?.context("no agreement beside the attack")?;
    let tally = office.fleet.call_off(key(by)).context("no attacker")?.tally();
    println!(
        "{by} {attack:?}: weight {grown}, disk {stored}, {branches} branches, {held} held, caught up in {took} ms; {tally:?}"
    );
    assert!(took <= 2 * ROUND_TRIP, "{took} ms");
    // Each new branch has a signature on disk besides.
    assert!(stored as u64 <= grown + 128 * (branches - old_branches) as u64);
    Ok((office, grown))
}

/// What Ann has accepted must reach Bob too, and must not hold up the work that he brings.
fn catch_up_while_the_flood_is_passed_on(office: &mut Office) -> Result<()> {
    office.type_keys("bob", 'b', 20_000)?;
    let graph = office.peer("bob").dossier().graph();
    let last = graph.name(Op(graph.end().0 - 1));
    office.connect("ann", "bob")?;
    let has_arrived =
        |fleet: &Fleet| fleet.laptops()[&key("ann")].dossier().graph().locate(&last).is_some();
    office.fleet.run_until(2 * ROUND_TRIP, has_arrived)?.context("honest work was held up")?;
    let took = office.converge(&["ann", "bob"], 10_000)?.context("the flood was not passed on")?;
    println!("passed on in {took} ms more");
    office.fleet.disconnect(key("bob"), key("ann"));
    Ok(())
}

#[test]
fn a_stranger_gets_nothing_and_leaves_nothing_whatever_it_shows() -> Result<()> {
    for attack in
        [fork(1, 1), Attack::Demand, Attack::Bombs, Attack::Puppets { base: Base::Present }]
    {
        let (office, grown) = withstand("zed", attack, 3000)?;
        assert_eq!((grown, office.fleet.sent_bytes.get(&(key("ann"), key("zed")))), (0, None));
    }
    Ok(())
}

#[test]
fn orphans_forgeries_and_bombs_are_never_stored() -> Result<()> {
    let orphans =
        [(1, 1), (5000, 1), (1, 1000)].map(|(chain, parents)| Attack::Orphans { chain, parents });
    for attack in orphans.into_iter().chain([Attack::Forge { claim: key("bob") }, Attack::Bombs]) {
        for by in ["mal", "out"] {
            assert_eq!(withstand(by, attack.clone(), 3000)?.1, 0);
        }
    }
    Ok(())
}

#[test]
fn a_removed_members_forks_and_puppets_stop_at_the_allowance() -> Result<()> {
    for attack in
        [fork(1, 1), fork(20_000, 1), fork(4, 50_000), Attack::Puppets { base: Base::Anywhere }]
    {
        let (office, grown) = withstand("out", attack, 10_000)?;
        assert!(0 < grown && grown <= 17 * MIB, "{grown}");
        assert!(office.peer("ann").dossier().graph().branches().len() < 400);
        assert!(!is_marked(&office.text("ann")));
    }
    Ok(())
}

#[test]
fn a_members_forks_stop_at_their_quota_and_the_others_see_that() -> Result<()> {
    for (attack, most_mib) in [(fork(1, 1), 1), (fork(20_000, 1), 64), (fork(4, 50_000), 84)] {
        let (office, grown) = withstand("mal", attack, 10_000)?;
        assert!(grown <= most_mib * MIB, "{grown}");
        let bob = office.peer("bob");
        assert!(bob.replica.heavy_quota_uses().any(|it| it.sponsor == key("mal")));
        assert!(bob.dossier().graph().branches_of(key("mal"), Log::Edits).len() < 130);
    }
    Ok(())
}

#[test]
fn two_million_keystrokes_of_ones_own_are_not_slowed() -> Result<()> {
    let mut office = besieged()?;
    office.type_keys("mal", 'm', 2_000_000)?;
    let took = office.sync("mal", "ann")?;
    assert!(office.agree(&["ann", "mal"]) && took.is_some_and(|took| took < 1000), "{took:?}");
    Ok(())
}

#[test]
fn an_editor_has_one_quota_however_many_peers_they_write_to_in_turn() -> Result<()> {
    let mut office = besieged()?;
    office.connect("bob", "ann")?;
    office.connect("cy", "ann")?;
    for target in ["ann", "bob", "cy", "ann", "bob", "cy"] {
        office.write("mal", &"m".repeat(16_000_000))?;
        office.connect("mal", target)?;
        office.fleet.run(10_000)?;
        office.fleet.isolate(key("mal"));
    }
    println!("of 206 MiB written to peers in turn, {} were taken", office.weight("ann") / MIB);
    assert!(office.agree(&["ann", "bob", "cy"]));
    assert!((120 * MIB..129 * MIB).contains(&office.weight("ann")), "{}", office.weight("ann"));
    Ok(())
}

#[test]
fn a_relay_is_not_slowed_by_how_much_one_author_wrote() -> Result<()> {
    let mut office = besieged()?;
    office.type_keys("mal", 'm', 1_000_000)?;
    office.start("bob", office.peer("mal").home());
    let took = office.sync("bob", "ann")?;
    println!("a million relayed keystrokes took {took:?} ms");
    assert!(office.agree(&["ann", "bob"]) && took.is_some_and(|took| took < 1000));
    Ok(())
}

#[test]
fn excluded_work_beyond_the_allowance_stays_with_its_author_who_is_told() -> Result<()> {
    let mut office = Office::of_editors(&["bob"])?;
    office.remove("ann", "bob")?;
    office.type_keys("bob", 'b', 700_000)?;
    office.connect("bob", "ann")?;
    office.fleet.run(10_000)?;
    let kept = office.peer("ann").dossier().now().excluded_count();
    println!("{kept} of 700,000 excluded keystrokes were kept");
    assert!((250_000..400_000).contains(&kept));
    assert!(office.progress("bob", "ann").left_behind.has_ours);
    assert!(office.progress("ann", "bob").left_behind.has_theirs);
    assert_eq!(office.peer("bob").dossier().now().excluded_count(), 700_000);
    Ok(())
}

#[test]
fn peers_that_were_each_shown_a_different_flood_converge() -> Result<()> {
    let honest = ["ann", "bob", "cy"];
    for (depth, chars) in [(1, 1), (4, 50_000)] {
        let mut office = besieged()?;
        office.attack(
            "mal",
            &office.copy("ann"),
            &honest,
            Attack::Equivocate { depth, chars },
            MILLION,
        )?;
        office.fleet.run(5000)?;
        let alone = office.weight("ann");
        honest.iter().try_for_each(|name| office.write(name, name))?;
        office.connect("ann", "bob")?;
        office.connect("bob", "cy")?;
        let took = office.converge(&honest, 10_000)?;
        println!(
            "three floods of {depth} x {chars}: weight {alone} alone and {} together, after {took:?} ms",
            office.weight("ann")
        );
        assert!(took.is_some() && office.weight("ann") <= 3 * alone + MIB);
    }
    Ok(())
}

#[test]
fn honest_work_on_a_fork_that_others_refused_arrives_with_that_fork() -> Result<()> {
    let mut office = besieged()?;
    office.remove("ann", "mal")?;
    let unaware = office.copy("bob");
    office.attack(
        "mal",
        &unaware,
        &["ann", "bob"],
        Attack::Equivocate { depth: 1, chars: 1 },
        5000,
    )?;
    office.fleet.run(10_000)?;
    let forks = |office: &Office| {
        office.peer("ann").dossier().graph().branches_of(key("mal"), Log::Edits).len()
    };
    let allowed = forks(&office);
    office.write("bob", "built on forks")?;
    office.sync("bob", "ann")?;
    println!("forks kept: {allowed}, and {} with honest work on them", forks(&office));
    assert_eq!([office.text("ann"), office.text("bob")], ["built on forks"; 2]);
    assert!(forks(&office) > allowed.max(128));
    Ok(())
}

#[test]
fn a_flood_in_the_past_of_a_contest_does_not_keep_it_out() -> Result<()> {
    let mut office = Office::with(&[("bob", Role::Admin), ("mal", Role::Editor)])?;
    office.attack(
        "mal",
        &office.copy("ann"),
        &["ann", "bob"],
        Attack::Equivocate { depth: 1, chars: 1 },
        5000,
    )?;
    office.fleet.run(5000)?;
    office.remove("bob", "ann")?;
    office.remove("ann", "mal")?;
    office.sync("ann", "bob")?;
    assert!(office.peer("bob").dossier().roster().role(key("mal")).is_none());
    Ok(())
}

#[test]
fn a_withholder_delays_what_it_advertises_only_briefly() -> Result<()> {
    let mut office = besieged()?;
    office.type_keys("bob", 'b', 1000)?;
    office.attack(
        "mal",
        &office.copy("bob"),
        &["ann", "bob"],
        Attack::Withhold { drip: 60_000, writes: u64::MAX },
        MILLION,
    )?;
    office.fleet.run(200)?;
    office.fleet.connect(key("ann"), key("bob"), Opening::Chosen, Link::OFFICE)?;
    let took = office.converge(&["ann", "bob"], 10_000)?;
    println!("a catch-up beside a withholder took {took:?} ms");
    assert!(took.is_some_and(|took| took <= 240), "{took:?}");
    Ok(())
}

#[test]
fn demands_are_served_at_a_rate_and_a_removed_member_gets_only_its_past() -> Result<()> {
    for (by, least, most) in [("mal", MILLION, 4 * MILLION), ("out", 1, 10_000)] {
        let mut office = besieged()?;
        office.type_keys("ann", 'a', 200_000)?;
        office.attack(by, &office.copy("bob"), &["ann"], Attack::Demand, MILLION)?;
        office.fleet.run(60_000)?;
        let tally = office.fleet.call_off(key(by)).context("no attacker")?.tally();
        println!("{by} demands for a minute: {tally:?}");
        assert!((least..most).contains(&tally.received_operations));
    }
    Ok(())
}

#[test]
fn an_admins_forked_grants_are_bounded_and_block_nobody_elses_revocation() -> Result<()> {
    let mut office = Office::with(&[("bob", Role::Admin), ("mal", Role::Admin)])?;
    office.attack(
        "mal",
        &office.copy("ann"),
        &["bob"],
        Attack::Puppets { base: Base::Present },
        MILLION,
    )?;
    office.fleet.run(5000)?;
    let entries = office.peer("bob").dossier().graph().ledger().len();
    office.remove("ann", "mal")?;
    office.connect("ann", "bob")?;
    let took = office.converge(&["ann", "bob"], 10_000)?;
    println!("an admin's puppets: {entries} permission operations, undone in {took:?} ms");
    // There are two operations on each fork, and a quota holds 128 forks at most.
    assert!((2 * 100..=4 + 2 * 129).contains(&entries) && took.is_some(), "{entries}");
    assert!(office.weight("bob") < 2 * MIB, "{}", office.weight("bob"));
    assert_eq!(office.peer("bob").dossier().roster().members().count(), 2);
    Ok(())
}

#[test]
fn an_admins_plain_grants_are_not_slowed_and_block_nobody_elses_revocation() -> Result<()> {
    let mut office = Office::with(&[("bob", Role::Editor), ("mal", Role::Admin)])?;
    office.connect("mal", "bob")?;
    for batch in 0..12 {
        let mut puppets = (0..500).map(|nth| key(&format!("{batch} {nth}")));
        let now = office.fleet.now;
        office.fleet.laptop(key("mal"))?.sign(now, |author| {
            puppets.try_for_each(|who| author.deed(&Deed::Grant(who, Role::Admin)).map(drop))
        })?;
        office.fleet.run(200)?;
    }
    assert_eq!(office.peer("bob").dossier().roster().members().count(), 6003);
    office.remove("ann", "mal")?;
    office.connect("ann", "bob")?;
    assert!(office.converge(&["ann", "bob"], 3 * ROUND_TRIP)?.is_some());
    Ok(())
}
