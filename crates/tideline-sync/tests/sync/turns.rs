//! One author's large packs enter a group of connected peers by at most two of them at a time.

use anyhow::{Context, Result};
use tideline_attacks::Attack;
use tideline_core::Role;
use tideline_core_tests::signer_named;
use tideline_sync::{Incoming, Message, Reservation};

use crate::office::{Office, key};

const MIB: u64 = 1 << 20;

/// Mal, Dee and so many readers. Ann and the readers are each connected to four of the others.
fn connected(readers: usize) -> Result<(Office, Vec<String>)> {
    let mut names = Vec::from_iter((0..readers).map(|nth| format!("reader {nth}")));
    let readers = names.iter().map(|name| (name.as_str(), Role::Reader));
    let editors = ["mal", "dee"].map(|name| (name, Role::Editor));
    let mut office = Office::with(&Vec::from_iter(readers.chain(editors)))?;
    names.push("ann".into());
    for (nth, name) in names.iter().enumerate() {
        for step in [1, 4] {
            office.connect(name, &names[(nth + step) % names.len()])?;
        }
    }
    office.fleet.run(1000)?;
    Ok((office, names))
}

fn borrowed(names: &[String]) -> Vec<&str> {
    names.iter().map(String::as_str).collect()
}

#[test]
fn different_large_forks_shown_to_every_peer_at_once_do_not_add_up() -> Result<()> {
    let (mut office, names) = connected(11)?;
    let names = borrowed(&names);
    // Each peer is offered 9 MB, which alone would fit in Mal's room.
    let attack = Attack::Equivocate { depth: 20, chars: 50_000 };
    office.attack("mal", &office.copy("ann"), &names, attack, 1)?;
    office.fleet.run(20_000)?;
    let taken = office.weight("ann");
    println!(
        "of {} MiB shown to {} peers, {} were taken",
        9 * names.len(),
        names.len(),
        taken / MIB
    );
    assert!(office.agree(&names) && (8 * MIB..=48 * MIB).contains(&taken), "{taken}");
    Ok(())
}

#[test]
fn an_import_offered_to_every_peer_at_once_reaches_them_all_within_ten_seconds() -> Result<()> {
    let (mut office, names) = connected(4)?;
    let mut names = borrowed(&names);
    office.write("dee", &"The tide. ".repeat(2_000_000))?;
    names.iter().try_for_each(|name| office.connect("dee", name))?;
    names.push("dee");
    let took = office.converge(&names, 10_000)?;
    println!("20 MB reached everyone in {took:?} ms");
    assert!(took.is_some());
    Ok(())
}

#[test]
fn someone_who_types_faster_than_the_trickle_is_only_delayed() -> Result<()> {
    let (mut office, names) = connected(4)?;
    office.connect("dee", "ann")?;
    for _ in 0..400 {
        office.type_keys("dee", 'd', 100)?;
        office.fleet.run(5)?;
    }
    assert!(office.converge(&["dee", &names[0]], 3000)?.is_some());
    Ok(())
}

#[test]
fn replaying_an_authors_old_reservations_holds_up_their_import_only_once() -> Result<()> {
    let (mut office, names) = connected(4)?;
    let mut names = borrowed(&names);
    names.sort_by_key(|name| key(name));
    let (target, dossier) = (names[4], office.peer("ann").dossier().id());
    let old = [names[0], names[1]]
        .map(|receiver| Reservation::new(dossier, &signer_named("dee"), key(receiver), 7));
    office.connect("mal", target)?;
    office.fleet.run(1000)?;
    office.write("dee", &"The tide. ".repeat(300_000))?;
    office.connect("dee", target)?;
    let mut seconds = 0;
    while !office.agree(&["dee", target]) && seconds < 30 {
        let now = office.fleet.now;
        for claim in old {
            let frame = Incoming::check(dossier, &Message::Reservation(claim).encode())?;
            office.fleet.laptop(key(target))?.replica.handle_frame(key("mal"), frame, now)?;
        }
        office.fleet.run(1000)?;
        seconds += 1;
    }
    assert!((4..10).contains(&seconds), "{seconds} s");
    Ok(())
}

#[test]
fn nobody_can_reserve_in_anothers_name() -> Result<()> {
    let dossier = Office::of_editors(&[])?.peer("ann").dossier().id();
    let mut forged = Reservation::new(dossier, &signer_named("mal"), key("ann"), 7);
    forged.author = key("dee");
    let refusal = Incoming::check(dossier, &Message::Reservation(forged).encode()).err();
    refusal.context("a forged reservation was believed").map(drop)
}
