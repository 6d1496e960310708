//! One person's junk holds up nobody else's work.

use std::{thread, time::Duration};

use anyhow::Result;
use tideline_api::{Contact, Contacts};
use tideline_core::{After, Edit, Links, Role};
use tideline_harness::{Laptop, Sandbox, size_of_files};
use tideline_lab::hostile_client::{Answer, HostileClient};
use tideline_sync::limits;

use super::intruder::{Intruder, is_beyond_quota};
use crate::{agree_within, await_agreement, colleague, connect, count, founder};

/// Has Ann remove Mal and edit, and checks that both reach every colleague unasked,
/// within the promised ten seconds.
fn assert_that_ann_is_still_heard(ann: &Laptop, mal: &Laptop, colleagues: &[Laptop]) -> Result<()> {
    ann.run(&format!("revoke d {} --yes", mal.key))?;
    ann.run("edit d notes --at 0 --insert 'Heard. '")?;
    for colleague in colleagues {
        agree_within(colleague, ann, Duration::from_secs(10))?;
        assert!(colleague.run("cat d notes")?.contains("Heard. "));
        assert_eq!(colleague.json("members d")?["removed"][&mal.key], "final");
    }
    Ok(())
}

#[test]
fn an_editors_forks_stop_at_their_quota_and_do_not_hold_up_whoever_relays_them() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    let mut bob = colleague(&sandbox, &ann, "Bob", "editor")?;
    let mal = colleague(&sandbox, &ann, "Mal", "editor")?;
    connect(&mut bob, &mut ann)?;
    let mut intruder = Intruder::on(&sandbox, &mal)?;
    let root = intruder.begin_typing(intruder.key(), 1)?;
    intruder.fork(root, 2000)?;
    let answer = intruder.send(&ann)?;
    assert!(is_beyond_quota(answer), "{answer:?}");
    assert!((100..150).contains(&count(&ann, "operations")?));
    assert_that_ann_is_still_heard(&ann, &mal, &[bob])
}

#[test]
fn different_junk_for_every_peer_at_once_does_not_hold_up_a_revocation() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    let mal = colleague(&sandbox, &ann, "Mal", "editor")?;
    let mut intruder = Intruder::on(&sandbox, &mal)?;
    let root = intruder.begin_typing(intruder.key(), 1)?;
    let (links, start) = (Links::following(intruder.key(), root), intruder.start);
    let (mut peers, mut attacks) = (Vec::new(), Vec::new());
    for letter in ["b", "c", "d", "e"] {
        let mut peer = colleague(&sandbox, &ann, &format!("Peer{letter}"), "editor")?;
        connect(&mut peer, &mut ann)?;
        let mut intruder = intruder.clone();
        intruder.write(|draft| Ok(draft.type_text(links, start, &letter.repeat(170_000))?))?;
        attacks.push((intruder.client(&peer)?, intruder.take_packs()));
        peers.push(peer);
    }
    thread::scope(|scope| {
        let begin = |(mut client, packs): (HostileClient, Vec<_>)| {
            scope.spawn(move || client.offer_all(&packs))
        };
        let attacks = Vec::from_iter(attacks.into_iter().map(begin));
        attacks.into_iter().try_for_each(|it| it.join().expect("an attack panicked").map(drop))
    })?;
    await_agreement(&peers[0], &ann)?;
    assert!(count(&ann, "operations")? > 100_000);
    assert_that_ann_is_still_heard(&ann, &mal, &peers)
}

#[test]
#[ignore = "it sends 60 MB; `make test-attacks` runs it"]
fn an_editor_who_writes_to_each_peer_in_turn_has_one_quota_among_them_all() -> Result<()> {
    const PASTE_BYTES: usize = 250_000;
    const PASTES_FOR_A_PEER: usize = 85;
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    let mal = colleague(&sandbox, &ann, "Mal", "editor")?;
    let mut intruder = Intruder::on(&sandbox, &mal)?;
    let (me, anchor) = (intruder.key(), intruder.start);
    let (mut last, mut answers) = (intruder.begin_typing(me, 1)?, Vec::new());
    let paste = Edit::Insert { anchor, text: "x".repeat(PASTE_BYTES) };
    // All three are members from the start, since what a newcomer's first copy brings is not charged.
    for peer in ["Bob", "Cy", "Dee"].map(|name| colleague(&sandbox, &ann, name, "editor")) {
        let mut peer = peer?;
        connect(&mut peer, &mut ann)?;
        for _ in 0..PASTES_FOR_A_PEER {
            last = intruder.write(|draft| Ok(draft.edit(Links::following(me, last), &paste)?))?;
        }
        answers.push(intruder.send(&peer)?);
        await_agreement(&ann, &peer)?;
    }
    assert!(answers[..2] == [Answer::Read; 2] && is_beyond_quota(answers[2]), "{answers:?}");
    assert!(size_of_files(ann.home()) < limits::FIRST_HAND_BYTES);
    Ok(())
}

/// An editor's quota holds 128 forks, so it takes an admin's puppets to make this many branches.
#[test]
#[ignore = "it signs 66,000 operations; `make test-attacks` runs it"]
fn peers_with_more_branches_than_a_message_can_name_agree_in_one_round_without_resending()
-> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    let mal = colleague(&sandbox, &ann, "Mal", "admin")?;
    ann.up()?;
    let mut intruder = Intruder::on(&sandbox, &mal)?;
    let start = intruder.start;
    intruder.raise_puppets(limits::NAMES as u32 + 100, Role::Editor, |draft, author, grant| {
        let links = Links { author, prev: None, after: After::NONE, claims: &[grant] };
        Ok(draft.type_text(links, start, "p")?)
    })?;
    assert_eq!(intruder.send(&ann)?, Answer::Read);
    let bob = colleague(&sandbox, &ann, "Bob", "editor")?;
    ann.run("edit d notes --at 0 --insert 'One more. '")?;

    let report = bob.json(&format!("sync d --with {}", ann.address()?))?;
    assert_eq!(report["digest"], ann.field("status d", "digest")?);
    assert_eq!(report["rounds"], 1);
    let contacts: Contacts = ann.process()?.api().get("/network")?;
    let Contact { sent_bytes, received_bytes, .. } = contacts.peers[&bob.key];
    assert!(sent_bytes + received_bytes < 4 << 20, "{sent_bytes} and {received_bytes} bytes");
    Ok(())
}
