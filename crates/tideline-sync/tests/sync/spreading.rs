//! A busy dossier among many partners.

use anyhow::{Context, Result};
use tideline_core::{Anchor, Key, Op};
use tideline_sim::Link;
use tideline_sync::{Message, Millis, Opening, Place, Tie};

use crate::office::{Office, ROUND_TRIP, Record, key};

const PEERS: usize = 40;
/// Each peer dials those who are this many places further on.
const STRIDES: [usize; 4] = [1, 3, 8, 17];
const EDITS: usize = 300;
const GAP: Millis = 7;

/// Editors who all have partners, in order of their keys, so that the first is the root of the tree.
fn crowd() -> Result<(Office, Vec<&'static str>)> {
    let mut names = Vec::from_iter((0..PEERS).map(|nth| &*format!("editor {nth}").leak()));
    let mut office = Office::of_editors(&names)?;
    for (from, stride) in (0..PEERS).flat_map(|from| STRIDES.map(|stride| (from, stride))) {
        office.connect(names[from], names[(from + stride) % PEERS])?;
    }
    office.fleet.run(5000)?;
    names.sort_by_key(|name| key(name));
    Ok((office, names))
}

fn count(record: &Record, is_counted: impl Fn(&Message) -> bool) -> usize {
    record.borrow().iter().filter(|(_, message)| is_counted(message)).count()
}

/// Has these people write in turn, and says how long each edit took to reach them all.
fn delays(office: &mut Office, names: &[&str], edits: usize) -> Result<Vec<Millis>> {
    let delay = |edit| {
        office.write(names[edit * 7 % names.len()], "x")?;
        office.converge(names, 10_000)?.context("an edit never arrived")
    };
    (0..edits).map(delay).collect()
}

#[test]
fn an_edit_crosses_each_link_of_the_tree_once_even_after_its_root_has_gone() -> Result<()> {
    let (mut office, names) = crowd()?;
    office.fleet.isolate(key(names[0]));
    office.fleet.run(2000)?;
    let record = office.record();
    delays(&mut office, &names[1..], 10)?;
    assert_eq!(count(&record, |it| matches!(it, Message::Pull(_))), 0);
    assert_eq!(count(&record, |it| matches!(it, Message::Pack { .. })), 10 * (PEERS - 2));
    Ok(())
}

#[test]
fn a_parent_whose_machine_is_silent_is_left_at_once() -> Result<()> {
    let (mut office, names) = crowd()?;
    let (frozen, others) = (key(names[0]), &names[1..]);
    let record = office.record();
    for name in others {
        let now = office.fleet.now;
        office.fleet.laptop(key(name))?.replica.handle_silence(frozen, now);
    }
    office.fleet.run(1)?;
    let leaves = |it: &Message| matches!(it, Message::Place(it) if it.tie == Tie::None);
    let told = record.borrow().iter().filter(|(to, it)| *to == frozen && leaves(it)).count();
    assert_eq!(told, 2 * STRIDES.len());
    Ok(())
}

/// The honest members of a crowd in which a third withhold, the root among them.
fn crowd_with_withholders() -> Result<(Office, Vec<&'static str>)> {
    let (mut office, mut names) = crowd()?;
    office.fleet.withholders.extend(names.drain(..PEERS / 3).map(key));
    Ok((office, names))
}

#[test]
fn a_third_who_withhold_delay_only_the_first_edits_of_a_quiet_dossier() -> Result<()> {
    let (mut office, honest) = crowd_with_withholders()?;
    let first = delays(&mut office, &honest, 20)?;
    let later = delays(&mut office, &honest, 10)?;
    println!("{first:?} {later:?}");
    assert!(first.iter().all(|&delay| delay < 5000), "{first:?}");
    assert!(later.iter().sum::<Millis>() < 10 * 1000, "{later:?}");
    Ok(())
}

/// The most that a peer tells its replicas.
const MOST_SLACK: Millis = 4000;

fn overload(office: &mut Office, names: &[&str]) -> Result<()> {
    for name in names {
        office.fleet.laptop(key(name))?.replica.set_slack(MOST_SLACK);
    }
    Ok(())
}

#[test]
fn a_third_who_withhold_do_not_delay_a_removal_among_overloaded_peers() -> Result<()> {
    let (mut office, honest) = crowd_with_withholders()?;
    honest[1..5].iter().try_for_each(|name| office.connect("ann", name))?;
    office.fleet.run(5000)?;
    overload(&mut office, &honest)?;
    office.remove("ann", honest[0])?;
    assert!(office.converge(&[&["ann"], &honest[1..]].concat(), 2000)?.is_some());
    Ok(())
}

#[test]
#[should_panic(expected = "an edit never arrived")] // Known bug.
fn a_third_who_withhold_do_not_delay_an_edit_among_overloaded_peers() {
    let story = || {
        let (mut office, honest) = crowd_with_withholders()?;
        overload(&mut office, &honest)?;
        delays(&mut office, &honest, 20)
    };
    story().unwrap_or_else(|error| panic!("{error}"));
}

#[test]
fn partners_who_were_all_late_once_still_make_a_tree() -> Result<()> {
    let (mut office, names) = crowd()?;
    // Each asks all its partners for everything, and gets no processor until the answers are overdue.
    for name in &names {
        let now = office.fleet.now;
        let replica = &mut office.fleet.laptop(key(name))?.replica;
        Vec::from_iter(replica.peers()).into_iter().for_each(|peer| replica.resync(peer, now));
    }
    office.fleet.now += 2000;
    for name in &names {
        let now = office.fleet.now;
        office.fleet.laptop(key(name))?.replica.handle_timeout(now);
    }
    office.fleet.run(30_000)?;
    delays(&mut office, &names, 1)?;
    office.fleet.run(5000)?;
    let record = office.record();
    delays(&mut office, &names, 10)?;
    assert_eq!(count(&record, |it| matches!(it, Message::Pull(_))), 0);
    Ok(())
}

/// Digests are never compared meanwhile, so only the silence of a parent can give it away.
#[test]
fn the_tree_grows_round_withholders_while_people_type() -> Result<()> {
    let (mut office, honest) = crowd_with_withholders()?;
    let mut pulls_in_ten_seconds = || {
        let record = office.record();
        for edit in 0..50 {
            office.write(honest[edit * 7 % honest.len()], "x")?;
            office.fleet.run(200)?;
        }
        anyhow::Ok(count(&record, |it| matches!(it, Message::Pull(_))))
    };
    let pulls = [pulls_in_ten_seconds()?, pulls_in_ten_seconds()?];
    println!("{pulls:?}");
    assert!(pulls[0] > 0 && pulls[1] == 0, "{pulls:?}");
    Ok(())
}

#[test]
fn the_tree_grows_round_everyones_parent_who_sends_only_edits_of_his_own() -> Result<()> {
    let (mut office, names) = crowd()?;
    let (mal, honest) = (names[0], &names[1..]);
    honest.iter().try_for_each(|name| office.connect(mal, name))?;
    office.fleet.run(5000)?;
    office.fleet.withholders.insert(key(mal));
    let (mut own, signer) = (office.copy(mal), office.peer(mal).signer.clone());
    let mut push_a_keystroke = |office: &mut Office| -> Result<()> {
        let (mut held, root) = (own.graph().whole(), own.now().documents()[0].root);
        let mut author = own.author(&signer, 0);
        author.insert(Anchor::after(root), "m")?;
        author.seal()?.commit();
        let bytes = own.graph().next_pack(&mut held, &own.graph().whole())?.context("no pack")?;
        let pack = Message::Pack { epoch: 0, spare: None, bytes };
        honest.iter().try_for_each(|name| office.say(mal, name, &pack).map(drop))
    };
    let mut delays = Vec::new();
    for writer in honest.iter().step_by(4) {
        office.insert(writer, Some(0), "x")?;
        let graph = office.peer(writer).dossier().graph();
        let (edit, began) = (graph.name(Op(graph.end().0 - 1)), office.fleet.now);
        while honest.iter().any(|it| office.peer(it).dossier().graph().locate(&edit).is_none()) {
            assert!(office.fleet.now < began + 10_000, "{writer}'s edit is late");
            push_a_keystroke(&mut office)?;
            office.fleet.run(100)?;
        }
        delays.push(office.fleet.now - began);
    }
    println!("{delays:?}");
    assert!(delays[5..].iter().all(|&delay| delay < 2000), "{delays:?}");
    Ok(())
}

#[test]
fn a_member_who_keeps_changing_place_cannot_keep_the_tree_moving() -> Result<()> {
    let mut office = Office::of_editors(&["bob", "mal"])?;
    office.connect("ann", "bob")?;
    office.connect("mal", "ann")?;
    office.fleet.run(1000)?;
    let record = office.record();
    for root in [[0; 32], [u8::MAX; 32]].map(Key).into_iter().cycle().take(1000) {
        office.say("mal", "ann", &Message::Place(Place::of_root(root)))?;
        office.fleet.run(10)?;
    }
    let moves = count(&record, |it| matches!(it, Message::Place(_)));
    assert!((1..300).contains(&moves), "{moves}");
    Ok(())
}

#[test]
fn a_member_who_was_restless_is_believed_again_without_another_word() -> Result<()> {
    let mut office = Office::of_editors(&["mal"])?;
    office.connect("mal", "ann")?;
    office.fleet.run(1000)?;
    let place = |root| Message::Place(Place::of_root(Key([root; 32])));
    (0..100).try_for_each(|_| office.say("mal", "ann", &place(u8::MAX)).map(drop))?;
    office.fleet.run(500)?;
    let record = office.record();
    office.say("mal", "ann", &place(0))?;
    let follows = |it: &Message| matches!(it, Message::Place(it) if it.root == Key([0; 32]));
    office.fleet.run(500)?;
    assert_eq!(count(&record, follows), 0);
    office.fleet.run(4000)?;
    assert!(count(&record, follows) > 0);
    Ok(())
}

#[test]
fn a_busy_dossier_costs_few_copies_and_few_messages_for_each_edit() -> Result<()> {
    let (mut office, names) = crowd()?;
    let record = office.record();
    for edit in 0..EDITS {
        office.write(names[edit * 13 % PEERS], "x")?;
        office.fleet.run(GAP)?;
    }
    assert!(office.converge(&names, 1000)?.is_some());

    let replicas = office.fleet.laptops().values().map(|laptop| &laptop.replica);
    let sessions = replicas.flat_map(|it| it.peers().filter_map(|peer| it.progress(peer)));
    let duplicates: u64 = sessions.map(|progress| progress.duplicates).sum();
    let news = count(&record, |message| matches!(message, Message::Got(_)));
    let deliveries = EDITS * (PEERS - 1);
    assert!(duplicates < deliveries as u64 / 20, "{duplicates} duplicates in {deliveries}");
    assert!(news < deliveries / 10, "{news} announcements for {deliveries} deliveries");
    Ok(())
}

#[test]
fn a_new_partner_that_never_answers_does_not_hold_up_edits_from_the_others() -> Result<()> {
    let mut office = Office::of_editors(&["bob", "cy", "mal"])?;
    office.connect("ann", "bob")?;
    office.connect("bob", "cy")?;
    office.fleet.run(5000)?;
    let silent = Link { delay: 60_000, ..Link::OFFICE };
    office.fleet.connect(key("cy"), key("mal"), Opening::Chosen, silent)?;
    office.write("ann", "news")?;
    assert!(office.converge(&["ann", "cy"], 3 * ROUND_TRIP)?.is_some());
    Ok(())
}

#[test]
fn a_laptop_that_returns_to_a_busy_dossier_is_sent_what_it_missed_once() -> Result<()> {
    const MISSED: usize = 20_000;
    let partners = ["ann", "bob", "cy"];
    let mut office = Office::of_editors(&["bob", "cy", "dee"])?;
    office.type_keys("ann", 'a', MISSED)?;
    ["bob", "cy"].iter().try_for_each(|name| office.sync(name, "ann").map(drop))?;
    for partner in partners {
        // So each has a tip that the others lack, and whose past is all that was missed.
        office.fleet.isolate(key(partner));
        office.write(partner, "x")?;
    }
    // A very slow link stands in for a large difference: the pack, padded to 3 kB, takes a second.
    let link = Link { delay: 40, bytes_per_ms: 3 };
    for partner in partners {
        office.fleet.connect(key("dee"), key(partner), Opening::Chosen, link)?;
    }
    assert!(office.converge(&["ann", "bob", "cy", "dee"], 5000)?.is_some());
    let duplicates = partners.map(|partner| office.progress("dee", partner).duplicates);
    assert!(duplicates.iter().sum::<u64>() < MISSED as u64, "{duplicates:?}");
    Ok(())
}

#[test]
fn those_who_are_behind_relay_nothing_and_are_pushed_seldom_even_the_root() -> Result<()> {
    let (mut office, names) = crowd()?;
    let (laggards, others): (Vec<&str>, Vec<&str>) = (
        names.iter().step_by(8).copied().collect(),
        names.chunks(8).flat_map(|it| &it[1..]).copied().collect(),
    );
    for name in &laggards {
        let now = office.fleet.now;
        let replica = &mut office.fleet.laptop(key(name))?.replica;
        replica.set_behind(true);
        replica.handle_timeout(now);
    }
    office.fleet.run(5000)?;
    let record = office.record();
    let relayed = |office: &Office| -> u64 {
        let from = |name| {
            let replica = &office.peer(name).replica;
            Vec::from_iter(laggards.iter().filter_map(|it| replica.progress(key(it))))
        };
        others.iter().flat_map(|name| from(name)).map(|it| it.received + it.duplicates).sum()
    };
    let before = relayed(&office);
    for edit in 0..EDITS {
        office.insert(others[edit * 13 % others.len()], Some(0), "x")?;
        office.fleet.run(GAP)?;
    }
    assert!(office.converge(&names, 2000)?.is_some());
    assert_eq!(relayed(&office), before);
    let packs_for = |name: &&str| {
        let is_pack =
            |it: &&(Key, Message)| it.0 == key(name) && matches!(it.1, Message::Pack { .. });
        record.borrow().iter().filter(is_pack).count()
    };
    let (most, fewest) = (laggards.iter().map(packs_for).max(), others.iter().map(packs_for).min());
    assert!(most <= Some(5) && fewest >= Some(12), "{most:?} {fewest:?}");

    // A removal waits for no rest.
    office.connect("ann", others[0])?;
    office.fleet.run(2000)?;
    office.insert(others[0], Some(0), "x")?;
    office.fleet.run(300)?;
    office.remove("ann", others[1])?;
    assert!(office.converge(&[&["ann"], &laggards[..]].concat(), 500)?.is_some());
    Ok(())
}

/// Has these people type in turn, so many times and so far apart.
fn keep_typing(office: &mut Office, names: &[&str], edits: usize, gap: Millis) -> Result<()> {
    (0..edits).try_for_each(|edit| {
        office.insert(names[edit * 13 % names.len()], Some(0), "x")?;
        office.fleet.run(gap)
    })
}

fn duplicates(office: &Office) -> u64 {
    let replicas = office.fleet.laptops().values().map(|laptop| &laptop.replica);
    let sessions = replicas.flat_map(|it| it.peers().filter_map(|peer| it.progress(peer)));
    sessions.map(|progress| progress.duplicates).sum()
}

#[test]
fn a_removal_in_a_busy_dossier_does_not_bring_its_past_from_every_partner() -> Result<()> {
    let (mut office, names) = crowd()?;
    office.connect("ann", names[0])?;
    office.fleet.run(2000)?;
    overload(&mut office, &names)?;
    keep_typing(&mut office, &names[2..], 100, 50)?;
    let before = duplicates(&office);
    office.remove("ann", names[1])?;
    assert!(office.converge(&[&["ann"], &names[2..]].concat(), 2000)?.is_some());
    office.fleet.run(3000)?;
    let copies = duplicates(&office) - before;
    assert!(copies < 50 * PEERS as u64, "{copies}");
    Ok(())
}

#[test]
fn a_third_who_withhold_do_not_delay_a_removal_in_a_busy_dossier() -> Result<()> {
    let (mut office, mut names) = crowd()?;
    names[PEERS / 2..][..4].iter().try_for_each(|name| office.connect("ann", name))?;
    office.fleet.run(2000)?;
    overload(&mut office, &names)?;
    keep_typing(&mut office, &names, 100, 50)?;
    office.fleet.run(1000)?;
    office.fleet.withholders.extend(names.drain(..PEERS / 3).map(key));
    office.remove("ann", names[0])?;
    assert!(office.converge(&[&["ann"], &names[1..]].concat(), 2000)?.is_some());
    Ok(())
}

#[test]
fn overloaded_peers_who_fall_behind_by_turns_do_not_keep_the_tree_moving() -> Result<()> {
    let (mut office, names) = crowd()?;
    overload(&mut office, &names)?;
    let record = office.record();
    for turn in 0..10 {
        for (nth, name) in names.iter().enumerate() {
            let now = office.fleet.now;
            let replica = &mut office.fleet.laptop(key(name))?.replica;
            replica.set_behind((nth + turn) % 5 < 2);
            replica.handle_timeout(now);
        }
        keep_typing(&mut office, &names, 20, 50)?;
    }
    assert!(office.converge(&names, 3000)?.is_some());
    let places = count(&record, |it| matches!(it, Message::Place(_)));
    assert!(places < 50 * PEERS, "{places}");
    Ok(())
}

#[test]
fn overloaded_peers_take_few_packs_and_an_edit_is_kept_back_only_once() -> Result<()> {
    let (mut office, names) = crowd()?;
    overload(&mut office, &names)?;
    let record = office.record();
    keep_typing(&mut office, &names, 200, 50)?;
    assert!(office.converge(&names, 1200)?.is_some());
    let packs = count(&record, |it| matches!(it, Message::Pack { .. }));
    assert!(packs < 45 * PEERS, "{packs}");
    Ok(())
}

#[test]
fn an_overloaded_child_that_only_listens_sounds_a_parent_who_has_stopped() -> Result<()> {
    let (mut office, names) = crowd()?;
    overload(&mut office, &names)?;
    let record = office.record();
    keep_typing(&mut office, &names, 40, 100)?;
    let is_sounding = |it: &Message| matches!(it, Message::Got(names) if names.is_empty());
    assert_eq!(count(&record, is_sounding), 0);
    office.fleet.withholders.insert(key(names[0]));
    keep_typing(&mut office, &names[1..], 120, 100)?;
    assert!(record.borrow().iter().any(|(to, it)| *to == key(names[0]) && is_sounding(it)));
    Ok(())
}

#[test]
fn packs_do_not_pile_up_before_a_resting_peer_that_is_slow_to_answer() -> Result<()> {
    let mut office = Office::of_editors(&["bob", "cy"])?;
    let mut names = ["ann", "bob", "cy"];
    names.sort_by_key(|name| key(name));
    let [root, _, slow] = names;
    let link = Link { delay: 1200, ..Link::OFFICE };
    office.fleet.connect(key(slow), key(root), Opening::Requested, link)?;
    office.fleet.laptop(key(slow))?.replica.set_behind(true);
    // So slow a catch-up puts the parent in doubt for a while.
    office.fleet.run(40_000)?;
    keep_typing(&mut office, &[root], 1, 10_000)?;
    let record = office.record();
    keep_typing(&mut office, &[root], 240, 100)?;
    assert!(office.converge(&[root, slow], 4000)?.is_some());
    let packs = count(&record, |it| matches!(it, Message::Pack { .. }));
    assert!(packs <= 15, "{packs}");
    Ok(())
}
