//! One author's large packs enter a group of connected peers by at most two of them at a time.

use anyhow::{Context, Result};
use tideline_attacks::Attack;
use tideline_core::{Anchor, Deed, Draft, Edit, Links, Log, Role};
use tideline_core_tests::signer_named;
use tideline_sim::{Link, fleet::Fleet};
use tideline_sync::{Handled, Incoming, Message, Opening, Reservation};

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

fn reservation(office: &Office, receiver: &str, nonce: u64) -> Message {
    let dossier = office.peer("ann").dossier().id();
    Message::Reservation(Reservation::new(dossier, &signer_named("mal"), key(receiver), nonce))
}

/// Mal's first edit is everywhere, and he has dialled everyone.
fn surrounded(readers: usize) -> Result<(Office, Vec<String>)> {
    let (mut office, names) = connected(readers)?;
    for (nth, name) in names.iter().enumerate() {
        office.connect(name, &names[(nth + 11) % names.len()])?;
    }
    office.write("mal", "m")?;
    office.sync("mal", "ann")?;
    names.iter().try_for_each(|name| office.dial_by_hand("mal", name, Opening::Accepted))?;
    Ok((office, names))
}

/// Offers everyone a hundred tiny forks of their own, behind the reservation numbered 7. Says how
/// many peers took theirs.
fn offer_forks_to_all(office: &mut Office, names: &[String]) -> Result<usize> {
    let mals = office.copy("mal");
    let root = mals.now().documents()[0].root;
    let last = mals.now().next_links(key("mal")).last_edit.context("no first edit")?;
    offer_to_all(office, names, |draft, name| {
        for nth in 0..100 {
            let links = Links::following(key("mal"), last);
            let text = format!("{name} {nth}");
            draft.edit(links, &Edit::Insert { anchor: Anchor::after(root), text })?;
        }
        Ok(())
    })?;
    Ok(office.peer("ann").dossier().graph().branches_of(key("mal"), Log::Edits).len() / 100)
}

/// Offers everyone, at the same instant, the pack that Mal writes for them.
fn offer_to_all(
    office: &mut Office,
    names: &[String],
    write: impl Fn(&mut Draft, &str) -> Result<()>,
) -> Result<()> {
    let mut waiting = Vec::new();
    for name in names {
        let mut mals = office.copy("mal");
        let mut held = mals.graph().whole();
        let mut draft = mals.draft();
        write(&mut draft, name)?;
        draft.seal_as(&signer_named("mal"), 0)?.commit();
        let bytes = mals.graph().next_pack(&mut held, &mals.graph().whole())?.context("no pack")?;
        office.say("mal", name, &reservation(office, name, 7))?;
        waiting.push((name, Message::Pack { epoch: 0, spare: None, bytes }, 0));
    }
    while let Some(next) = (0..waiting.len()).min_by_key(|&index| waiting[index].2) {
        let (name, pack, due) = waiting.remove(next);
        office.fleet.run(due.max(office.fleet.now) - office.fleet.now)?;
        if let Handled::Postponed(_, until) = office.say("mal", name, &pack)? {
            waiting.push((name, pack, until));
        }
    }
    office.fleet.run(3000)
}

/// Makes Mal an admin, who offers everyone a different chain of so many grants. Says how many peers
/// took theirs.
fn offer_grants_to_all(grants: usize) -> Result<usize> {
    let (mut office, names) = connected(15)?;
    office.grant("ann", "mal", Role::Admin)?;
    office.sync("mal", "ann")?;
    office.fleet.run(1000)?;
    names.iter().try_for_each(|name| office.dial_by_hand("mal", name, Opening::Accepted))?;
    let basis = office.copy("mal").now().next_links(key("mal")).basis;
    offer_to_all(&mut office, &names, |draft, name| {
        let (deed, mut prev) = (Deed::Grant(key(&format!("{name}'s friend")), Role::Reader), None);
        for _ in 0..grants {
            prev = Some(draft.deed(key("mal"), prev, &basis, &[], &deed)?);
        }
        Ok(())
    })?;
    Ok(office.peer("ann").dossier().graph().branches_of(key("mal"), Log::Permissions).len())
}

#[test]
fn an_admins_permission_operations_need_a_turn_only_in_bulk() -> Result<()> {
    assert_eq!(offer_grants_to_all(50)?, 16);
    assert!((1..=4).contains(&offer_grants_to_all(1000)?));
    Ok(())
}

#[test]
fn many_small_forks_wait_for_rival_claims_as_long_as_large_ones() -> Result<()> {
    let (mut office, names) = surrounded(39)?;
    assert_eq!(offer_forks_to_all(&mut office, &names)?, 2);
    Ok(())
}

#[test]
fn an_author_cannot_hide_claims_by_spending_them_beforehand() -> Result<()> {
    let (mut office, mut names) = surrounded(15)?;
    // From the highest key down, so that each is taken. Its receiver hears of it too late to.
    names.sort_by_key(|name| std::cmp::Reverse(key(name)));
    for name in &names {
        for other in names.iter().filter(|&other| other != name) {
            office.say("mal", name, &reservation(&office, other, 7))?;
        }
    }
    office.fleet.run(6000)?;
    assert!((1..=2).contains(&offer_forks_to_all(&mut office, &names)?));
    Ok(())
}

#[test]
fn a_turn_that_was_kept_idle_does_not_take_a_whole_room_at_once() -> Result<()> {
    let (mut office, _) = surrounded(11)?;
    let mut held = office.copy("mal").graph().whole();
    office.write("mal", &"The tide. ".repeat(1_500_000))?;
    let mals = office.copy("mal");
    let packs = mals.graph().packs(&mut held, &mals.graph().whole())?;
    let mut packs = packs.into_iter().map(|bytes| Message::Pack { epoch: 0, spare: None, bytes });
    // A pack a second is enough to have the turn renewed.
    for (nonce, pack) in (0..7).zip(packs.by_ref()) {
        office.say("mal", "ann", &reservation(&office, "ann", nonce))?;
        office.say("mal", "ann", &pack)?;
        office.fleet.run(1000)?;
        office.say("mal", "ann", &pack)?;
    }
    let before = office.weight("ann");
    for pack in packs {
        if matches!(office.say("mal", "ann", &pack)?, Handled::Postponed(..)) {
            break;
        }
    }
    let at_once = office.weight("ann") - before;
    assert!(before > 6 * MIB && at_once <= 4 * MIB, "{before}, and then {at_once}");
    Ok(())
}

#[test]
fn a_newcomers_import_is_taken_by_peers_that_have_yet_to_hear_of_them() -> Result<()> {
    let (mut office, names) = connected(7)?;
    office.fleet.isolate(key("ann"));
    office.grant("ann", "new", Role::Editor)?;
    office.start("new", office.peer("ann").home());
    office.write("new", &"The tide. ".repeat(40_000))?;
    office.connect("new", &names[0])?;
    assert!(office.converge(&["new", &names[0]], 3000)?.is_some());
    Ok(())
}

#[test]
fn someone_whose_grant_fell_can_still_hand_over_an_editors_many_forks() -> Result<()> {
    let mut office =
        Office::with(&[("bob", Role::Reader), ("mal", Role::Editor), ("out", Role::Admin)])?;
    office.remove("ann", "out")?;
    office.grant("out", "fay", Role::Editor)?;
    office.start("fay", office.peer("out").home());
    let forks = Attack::Equivocate { depth: 1, chars: 1 };
    office.attack("mal", &office.copy("fay"), &["fay"], forks, 50)?;
    office.fleet.run(3000)?;
    office.connect("ann", "bob")?;
    office.fleet.run(1000)?;
    office.connect("fay", "ann")?;
    office.fleet.run(3000)?;
    assert_eq!(office.peer("bob").dossier().graph().branches_of(key("mal"), Log::Edits).len(), 50);
    Ok(())
}

#[test]
fn colleagues_on_slow_links_do_not_keep_the_turns_from_one_in_the_office() -> Result<()> {
    let mut office = Office::of_editors(&["bob", "cy", "dee"])?;
    // Among so many members, even a slow link brings more than a trickle.
    (0..50).try_for_each(|nth| office.grant("ann", &nth.to_string(), Role::Reader))?;
    ["bob", "cy", "dee"].iter().for_each(|name| office.start(name, office.peer("ann").home()));
    let mut names = ["ann", "bob", "cy"];
    names.sort_by_key(|name| key(name));
    // Some 19 MB, which unlike one phrase repeated takes time to send.
    let mut dice = 1_u64;
    let words = std::iter::repeat_with(|| {
        dice = dice.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
        ["the ", "tide ", "and ", "harbour ", "of ", "a ", "boat ", "net. "][(dice >> 61) as usize]
    });
    office.write("dee", &String::from_iter(words.take(4_400_000)))?;
    for slow in &names[..2] {
        office.fleet.connect(key(slow), key(names[2]), Opening::Requested, Link::FIELD)?;
    }
    office.fleet.run(3000)?;
    for (name, link) in names.into_iter().zip([Link::FIELD, Link::FIELD, Link::OFFICE]) {
        office.fleet.connect(key("dee"), key(name), Opening::Requested, link)?;
    }
    let end = office.peer("dee").dossier().graph().end();
    let has_all = |fleet: &Fleet| fleet.laptops()[&key(names[2])].dossier().graph().end() == end;
    let took = office.fleet.run_until(200_000, has_all)?;
    assert!(took.is_some_and(|took| took < 10_000), "{took:?}");
    Ok(())
}
