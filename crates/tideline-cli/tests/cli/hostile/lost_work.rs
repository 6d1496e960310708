//! No pack makes its receiver lose what they save afterwards.

use anyhow::Result;
use tideline_core::{After, Links, Op, Role, limits};
use tideline_core_tests::handwritten::Handwritten;
use tideline_harness::{Laptop, Sandbox};
use tideline_lab::hostile_client::Answer;

use super::intruder::{Intruder, idle_revocation};
use crate::{colleague, copy_of, count, founder};

/// Has Ann edit, remove Mal and restart, and checks that she and a newcomer then have all of it.
fn assert_that_later_work_survives(
    sandbox: &Sandbox,
    ann: &mut Laptop,
    mal: &Laptop,
) -> Result<()> {
    ann.run("edit d notes --at 0 --insert 'Saved. '")?;
    ann.run(&format!("revoke d {} --yes", mal.key))?;
    let before = (count(ann, "operations")?, ann.field("status d", "digest")?);
    ann.down()?;
    ann.up()?;
    assert_eq!((count(ann, "operations")?, ann.field("status d", "digest")?), before);

    let bob = Laptop::new(sandbox, "Bob")?;
    ann.invite("d", &bob, "reader")?;
    assert_eq!(bob.sync("d", ann)?, ann.field("status d", "digest")?);
    assert!(bob.run("cat d notes")?.starts_with("Saved. "));
    assert_eq!(bob.json("members d")?["removed"][&mal.key], "final");
    ann.run("verify d").map(drop)
}

/// A pack of `forks` erasures from `tip`, and then so many keystrokes that one more would be refused.
/// It is written more tightly than the engine would write it.
fn fullest_pack(intruder: &mut Intruder, tip: Op, forks: u32) -> Result<Vec<u8>> {
    let (name, mut pack) = (intruder.dossier.graph().name(tip), Handwritten::default());
    let fixed = pack.lane_at(name);
    for back in 0..forks {
        let lane = pack.lane_at(name);
        pack.erase(lane, (fixed, back), 1);
    }
    let lane = pack.lane_at(name);
    let mut with_typing = |keystrokes| {
        let mut pack = pack.clone();
        pack.type_text(lane, (fixed, 0), &".".repeat(keystrokes));
        let signed = pack.sign(&mut intruder.dossier, &intruder.signer)?;
        intruder.dossier.clone().receive(&signed)?;
        Ok(signed)
    };
    let lengths = Vec::from_iter(1..1 << 17);
    let longest = lengths.partition_point(|&keystrokes| with_typing(keystrokes).is_ok());
    assert!(longest < lengths.len(), "the limit was not reached");
    with_typing(longest)
}

#[test]
fn the_fullest_pack_that_a_peer_takes_is_stored_loaded_and_passed_on() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    let mal = colleague(&sandbox, &ann, "Mal", "editor")?;
    ann.up()?;
    let mut intruder = Intruder::on(&sandbox, &mal)?;
    let tip = intruder.begin_typing(intruder.key(), 250)?;
    intruder.send(&ann)?;
    let pack = fullest_pack(&mut intruder, tip, 250)?;
    // So many forks are taken only from a relay.
    let relay = Intruder::on(&sandbox, &colleague(&sandbox, &ann, "Cy", "reader")?)?;
    assert_eq!(relay.client(&ann)?.offer(&pack)?, Answer::Read);
    assert!(count(&ann, "operations")? > 90_000);
    assert_that_later_work_survives(&sandbox, &mut ann, &mal)
}

#[test]
fn forks_by_an_editors_former_key_lose_nothing_that_is_saved_after_them() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    let former = colleague(&sandbox, &ann, "Former", "editor")?;
    ann.run(&format!("revoke d {} --yes", former.key))?;
    let mal = colleague(&sandbox, &ann, "Mal", "editor")?;
    ann.up()?;
    let (mut intruder, former) = (Intruder::on(&sandbox, &mal)?, Intruder::on(&sandbox, &former)?);
    intruder.other_signers.push(former.signer.clone());
    let root = intruder.begin_typing(former.key(), 1)?;
    let forks = intruder.fork(root, 4000)?;
    let prev = intruder.begin_typing(intruder.key(), 1)?;
    let links = Links { after: After::unsalted(&forks), ..Links::following(intruder.key(), prev) };
    let start = intruder.start;
    intruder.write(|draft| Ok(draft.type_text(links, start, "!")?))?;
    intruder.send(&ann)?;
    assert!(count(&ann, "excluded")? > 100);
    assert_that_later_work_survives(&sandbox, &mut ann, &mal)
}

#[test]
fn more_heads_than_an_edit_can_link_push_no_revocation_out_of_its_past() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    let dee = colleague(&sandbox, &ann, "Dee", "editor")?;
    let mal = colleague(&sandbox, &ann, "Mal", "admin")?;
    ann.run(&format!("revoke d {} --yes", dee.key))?;
    ann.up()?;
    let mut intruder = Intruder::on(&sandbox, &mal)?;
    let deed = idle_revocation();
    intruder.raise_puppets(limits::LINKS as u32 + 10, Role::Admin, |draft, puppet, grant| {
        Ok(draft.deed(puppet, None, &[grant], &[], &deed)?)
    })?;
    assert_eq!(intruder.send(&ann)?, Answer::Read);
    ann.run("edit d notes --at 0 --insert !")?;

    let copy = copy_of(&sandbox, &ann)?;
    let graph = copy.graph();
    let edit = copy.now().next_links(ann.key.parse()?).last_edit.expect("Ann has edited");
    let revocation = graph.op_of(graph.ledger().revocations_of(dee.key.parse()?)[0]);
    assert_eq!(graph.piece(edit).after().len(), limits::LINKS);
    assert!(graph.past(edit).contains(graph, revocation));
    Ok(())
}
