//! What one key can cost a peer, at the full size of its quotas. `make test-attacks` runs most of these, and
//! each of those takes several gigabytes of memory.

use anyhow::{Context, Result};
use tideline_core::{Anchor, Deed, Edit, Links, Op, Role, Signer};
use tideline_harness::{Laptop, Sandbox, size_of_files};
use tideline_lab::hostile_client::Answer;
use tideline_store::Home;
use tideline_sync::limits::{FIRST_HAND_BYTES, RELAYED_BYTES};

use super::intruder::{Intruder, is_beyond_quota, made_up_signer};
use crate::{await_agreement, colleague, connect, founder, refusal, standing};

const PASTE_BYTES: usize = 250_000;
/// So many pastes have a size of 126 MiB, which is just within what one peer takes first hand.
const PASTES_IN_A_QUOTA: usize = 235;

/// Adds so many pastes of one letter after `last`.
fn paste(intruder: &mut Intruder, mut last: Op, letter: &str, pastes: usize) -> Result<()> {
    let author = intruder.dossier.graph().author(last);
    let paste = Edit::Insert { anchor: intruder.start, text: letter.repeat(PASTE_BYTES) };
    for _ in 0..pastes {
        last = intruder.write(|draft| Ok(draft.edit(Links::following(author, last), &paste)?))?;
    }
    Ok(())
}

/// Ann and a colleague for each further letter, each of whom Mal has shown a whole quota of that letter.
fn flooded_apart<'a>(sandbox: &'a Sandbox, letters: &[&str]) -> Result<Vec<Laptop<'a>>> {
    let ann = founder(sandbox)?;
    let mal = colleague(sandbox, &ann, "Mal", "editor")?;
    let others =
        letters[1..].iter().map(|it| colleague(sandbox, &ann, &format!("Peer{it}"), "editor"));
    let mut peers = others.collect::<Result<Vec<_>>>()?;
    peers.insert(0, ann);
    for (peer, letter) in peers.iter_mut().zip(letters) {
        let mut intruder = Intruder::on(sandbox, &mal)?;
        let first = intruder.begin_typing(intruder.key(), 1)?;
        paste(&mut intruder, first, letter, PASTES_IN_A_QUOTA)?;
        peer.up()?;
        assert_eq!(intruder.send(peer)?, Answer::Read);
        peer.run(&format!("edit d other --at 0 --insert '<{letter}>'"))?;
        peer.down()?;
    }
    Ok(peers)
}

/// The command that `laptop`'s status gives as its user's step.
fn offered_step(laptop: &Laptop) -> Result<String> {
    let status = laptop.run("status d")?;
    let step = status.lines().find_map(|line| line.trim().strip_prefix("your step: tideline "));
    step.map(|step| format!("{step} --yes")).with_context(|| format!("no step in {status}"))
}

#[test]
#[ignore = "it moves 500 MiB; `make test-attacks` runs it"]
fn four_peers_that_were_each_flooded_with_a_whole_quota_converge_unaided() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut peers = flooded_apart(&sandbox, &["a", "b", "c", "d"])?;
    let (ann, others) = peers.split_first_mut().context("no peers")?;
    others.iter_mut().try_for_each(|peer| connect(peer, ann))?;
    others.iter().try_for_each(|peer| await_agreement(peer, ann))?;
    assert!((3 * FIRST_HAND_BYTES / 4..RELAYED_BYTES).contains(&size_of_files(ann.home())));
    Ok(())
}

#[test]
#[ignore = "it moves 630 MiB; `make test-attacks` runs it"]
fn five_such_peers_say_that_they_are_apart_and_the_admins_one_step_ends_it() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut peers = flooded_apart(&sandbox, &["a", "b", "c", "d", "e"])?;
    let (ann, others) = peers.split_first_mut().context("no peers")?;
    ann.up()?;
    others[..3].iter().try_for_each(|peer| peer.sync("d", ann).map(drop))?;
    let complaint = refusal(&others[3], &format!("sync d --with {}", ann.address()?))?;
    assert!(complaint.contains("quota"), "{complaint}");
    assert!(size_of_files(ann.home()) < RELAYED_BYTES);

    ann.run(&offered_step(ann)?)?;
    for _ in 0..2 {
        others.iter().try_for_each(|peer| peer.sync("d", ann).map(drop))?;
    }
    others.iter().try_for_each(|peer| await_agreement(peer, ann))?;
    assert_eq!(ann.run("cat d notes")?, "The tide");
    assert_eq!(ann.json("list d")?.as_array().map(Vec::len), Some(6));
    Ok(())
}

#[test]
#[ignore = "it moves 540 MiB; `make test-attacks` runs it"]
fn a_former_editors_key_with_a_members_stops_at_the_quota_and_the_member_is_named() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    let old = colleague(&sandbox, &ann, "Old", "editor")?;
    let mal = colleague(&sandbox, &ann, "Mal", "reader")?;
    ann.run("revoke d Old --yes")?;
    ann.up()?;
    let mut intruder = Intruder::on(&sandbox, &mal)?;
    let old_key = Signer::from_seed(Home::open(old.home())?.seed()?);
    intruder.other_signers = vec![old_key.clone()];
    let first = intruder.begin_typing(old_key.key(), 1)?;
    paste(&mut intruder, first, "x", 1000)?;
    let packs = intruder.take_packs();
    let mut client = intruder.client(&ann)?;
    let mut sent = 0;
    while sent < packs.len() && client.offer(&packs[sent])? == Answer::Read {
        sent += 1;
    }
    assert!((900..960).contains(&sent), "{sent} pastes were taken");
    assert!(is_beyond_quota(client.offer(&packs[sent])?));

    let alerts = ann.json("status d")?["alerts"].to_string();
    assert!(alerts.contains("Old (") && alerts.contains("Mal ("), "{alerts}");
    // An honest carrier would look just the same, so the admin must decide for herself.
    assert!(offered_step(&ann).is_err());
    ann.run("revoke d Mal --yes")?;
    assert_eq!(ann.json("members d")?["removed"][&mal.key], "final");
    assert_eq!(ann.json("status d")?["alerts"].to_string(), "[]");
    Ok(())
}

#[test]
fn admins_are_told_who_built_on_a_flood_and_how_to_end_it_but_only_its_author_is_accused()
-> Result<()> {
    for is_by_puppet in [false, true] {
        let sandbox = Sandbox::new()?;
        let mut ann = founder(&sandbox)?;
        let mut bob = colleague(&sandbox, &ann, "Bob", "editor")?;
        let mal = colleague(&sandbox, &ann, "Mal", "editor")?;
        let old = colleague(&sandbox, &ann, "Old", "admin")?;
        let mut intruder = Intruder::on(&sandbox, &old)?;
        ann.run("revoke d Old --yes")?;
        bob.receive("d", &ann)?;
        bob.up()?;

        let (puppet, mals) = (made_up_signer(0), Intruder::on(&sandbox, &mal)?);
        let author = if is_by_puppet { puppet.key() } else { intruder.key() };
        intruder.sign_deeds([Deed::Grant(puppet.key(), Role::Editor)])?;
        intruder.other_signers = vec![puppet, mals.signer.clone()];
        let root = intruder.begin_typing(author, 1)?;
        let forks = intruder.fork(root, 70)?;
        let mut last = intruder.begin_typing(mals.key(), 1)?;
        for fork in forks {
            let anchor = Anchor::after(intruder.dossier.graph().chars_of(fork).start);
            let links = Links::following(mals.key(), last);
            last = intruder.write(|draft| Ok(draft.type_text(links, anchor, "m")?))?;
        }
        assert_eq!(mals.client(&bob)?.offer_all(&intruder.take_packs())?, Answer::Read);
        ann.up()?;
        bob.sync("d", &ann)?;

        let status = ann.run("status d")?;
        assert!(status.contains("Bob (") && status.contains("built on it"), "{status}");
        // Mal's edits are just what someone would sign who had not heard that Old is out.
        assert!(offered_step(&ann).is_err(), "{status}");
        let alerts = ann.json("status d")?["alerts"].take();
        let is_of_flood = |it: &&serde_json::Value| it["concern"] == "heavy_writer";
        let alert = alerts.as_array().and_then(|it| it.iter().find(is_of_flood));
        assert_eq!(alert.context("no alert")?["person"]["key"], *old.key);
        let command = status.split('`').find_map(|it| it.strip_prefix("tideline revoke "));
        ann.run(&format!("revoke {} --yes", command.context("no command")?))?;
        assert!(!ann.run("status d")?.contains("built on it"));
        assert_eq!([standing(&ann, &mal)?, standing(&ann, &bob)?], ["final", "editor"]);
    }
    Ok(())
}
