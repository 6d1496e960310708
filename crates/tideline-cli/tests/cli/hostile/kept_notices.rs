//! A removal that is known only as a notice outlasts a bad disk, and a full one.

use std::{fs, path::PathBuf};

use anyhow::Result;
use tideline_core::Signer;
use tideline_disk_faults::Disk;
use tideline_harness::{HubProcess, Laptop, Sandbox};
use tideline_sync::Message;

use super::intruder::{Intruder, made_up_signer, revocation_of};
use crate::{colleague, founder, mailbox, proofs::lose_proofs, reads_news_at, standing};

/// Ann, her colleague Bob, and Eve, whom she is about to remove.
fn office(sandbox: &Sandbox) -> Result<[Laptop<'_>; 3]> {
    let ann = founder(sandbox)?;
    let eve = colleague(sandbox, &ann, "Eve", "editor")?;
    let bob = colleague(sandbox, &ann, "Bob", "editor")?;
    Ok([ann, bob, eve])
}

/// The records whose names hold this.
fn records(laptop: &Laptop, part: &str) -> Result<Vec<PathBuf>> {
    let files = fs::read_dir(laptop.home().join("records"))?.flatten().map(|file| file.path());
    Ok(files.filter(|path| path.to_string_lossy().contains(part)).collect())
}

fn flip(path: &PathBuf) -> Result<()> {
    let mut bytes = fs::read(path)?;
    bytes[0] ^= 1;
    Ok(fs::write(path, bytes)?)
}

#[test]
fn damage_to_one_record_of_notices_costs_nothing() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let [ann, mut bob, eve] = office(&sandbox)?;
    bob.up()?;
    Intruder::on(&sandbox, &ann)?.send_word([revocation_of(&eve)?], &bob)?;
    bob.down()?;
    for record in records(&bob, ".notices")? {
        flip(&record)?;
        bob.up()?;
        assert!(bob.json("status d")?["damage"].is_null() && !reads_news_at(&eve, &bob)?);
        bob.down()?;
    }
    Ok(())
}

#[test]
fn losing_every_record_of_notices_is_damage_that_ends_when_the_removal_comes() -> Result<()> {
    for spoil in [flip, |path: &PathBuf| Ok(fs::remove_file(path)?)] {
        let sandbox = Sandbox::new()?;
        let [ann, mut bob, eve] = office(&sandbox)?;
        bob.up()?;
        Intruder::on(&sandbox, &ann)?.send_word([revocation_of(&eve)?], &bob)?;
        bob.down()?;
        records(&bob, ".notices")?.iter().try_for_each(spoil)?;
        lose_proofs(&bob)?;

        bob.up()?;
        assert_eq!(bob.json("status d")?["damage"]["barred"][0]["key"], eve.key);
        assert!(!reads_news_at(&eve, &bob)? && !reads_news_at(&ann, &bob)?);
        ann.run("revoke d Eve --yes")?;
        ann.sync("d", &bob)?;
        assert!(bob.json("status d")?["damage"].is_null() && reads_news_at(&ann, &bob)?);
    }
    Ok(())
}

#[test]
fn with_the_inventory_lost_too_nobody_is_served_until_the_loss_is_accepted() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let [ann, mut bob, eve] = office(&sandbox)?;
    bob.up()?;
    Intruder::on(&sandbox, &ann)?.send_word([revocation_of(&eve)?], &bob)?;
    bob.down()?;
    [records(&bob, ".notices")?, records(&bob, ".inventory")?]
        .iter()
        .flatten()
        .try_for_each(flip)?;
    for _ in 0..2 {
        bob.up()?;
        assert!(!reads_news_at(&eve, &bob)? && !reads_news_at(&ann, &bob)?);
        bob.down()?;
    }
    bob.run("accept-loss d --yes")?;
    bob.up()?;
    assert!(reads_news_at(&ann, &bob)?);
    Ok(())
}

#[test]
fn a_notice_that_comes_to_a_full_disk_outlasts_a_power_cut() -> Result<()> {
    for deleted in [[].as_slice(), &[".notices"], &[".notices", ".inventory"]] {
        let sandbox = Sandbox::new()?;
        let [ann, mut bob, eve] = office(&sandbox)?;
        for part in deleted {
            records(&bob, part)?.iter().try_for_each(fs::remove_file)?;
        }
        let disk = Disk::new(bob.home(), &sandbox.path().join("control"))?;
        disk.set_full(true)?;
        bob.up_with(|command| disk.attach(command.arg("--manual")))?;
        Intruder::on(&sandbox, &ann)?.send_word([revocation_of(&eve)?], &bob)?;
        assert_ne!(standing(&bob, &eve)?, "editor");
        drop(bob.take_process());
        disk.cut_power()?;

        for _ in 0..2 {
            bob.up()?;
            assert_eq!(bob.json("status d")?["damage"].is_null(), deleted.is_empty());
            assert!(!reads_news_at(&eve, &bob)?);
            bob.down()?;
        }
        bob.up()?;
        ann.run("revoke d Eve --yes")?;
        ann.sync("d", &bob)?;
        assert!(bob.json("status d")?["damage"].is_null() && reads_news_at(&ann, &bob)?);
    }
    Ok(())
}

/// Each removal comes with its author's last note, and together those outgrow the room for notices.
#[test]
fn notices_are_kept_on_a_full_disk_though_what_came_with_them_does_not_fit() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let hub = HubProcess::start(&sandbox, "hub")?;
    let [ann, ben, cy] = mailbox::office(&sandbox, &hub, ["admin", "admin"])?;
    let gone = Vec::from_iter((1..=6).map(|nth| Signer::from_seed([nth; 32]).key()));
    gone.iter().try_for_each(|key| ann.run(&format!("grant d {key} --role editor")).map(drop))?;
    let mut dee = colleague(&sandbox, &ann, "Dee", "editor")?;
    [&ann, &ben, &cy, &dee].iter().try_for_each(|it| it.run("sync d").map(drop))?;
    for (admin, key) in [&ann, &ben, &cy].into_iter().cycle().zip(&gone) {
        let noise = (0..98).map(|nth| blake3::keyed_hash(&key.0, &[nth]).to_string());
        admin.run(&format!("edit d {key:.8} --at 0 --insert {}", String::from_iter(noise)))?;
        admin.run(&format!("revoke d {key} --yes"))?;
        admin.run("sync d")?;
    }
    let disk = Disk::new(dee.home(), &sandbox.path().join("control"))?;
    disk.set_full(true)?;
    dee.up_with(|command| disk.attach(command.arg("--manual")))?;
    // It may say that it could not keep all that it found.
    _ = dee.run("sync d");
    dee.down()?;
    assert!(dee.json("status d")?["damage"].is_null());
    assert!(!dee.json("members d")?["removed"][gone[0].to_string()].is_null());
    Ok(())
}

#[test]
fn a_notice_that_came_to_a_full_disk_is_missed_if_both_its_records_are_then_spoilt() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let [ann, mut bob, eve] = office(&sandbox)?;
    let disk = Disk::new(bob.home(), &sandbox.path().join("control"))?;
    disk.set_full(true)?;
    bob.up_with(|command| disk.attach(command.arg("--manual")))?;
    Intruder::on(&sandbox, &ann)?.send_word([revocation_of(&eve)?], &bob)?;
    bob.down()?;
    records(&bob, ".notices")?.iter().try_for_each(flip)?;
    lose_proofs(&bob)?;

    bob.up()?;
    assert!(!reads_news_at(&eve, &bob)?);
    Ok(())
}

#[test]
fn a_record_of_notices_that_a_full_disk_cannot_mend_does_not_cost_the_other() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let [ann, mut bob, eve] = office(&sandbox)?;
    bob.up()?;
    Intruder::on(&sandbox, &ann)?.send_word([revocation_of(&eve)?], &bob)?;
    bob.down()?;
    records(&bob, ".notices.")?.iter().try_for_each(fs::remove_file)?;
    let disk = Disk::new(bob.home(), &sandbox.path().join("control"))?;
    disk.set_full(true)?;
    assert!(disk.attach(&mut bob.command("cat d notes")?).output()?.status.success());

    bob.up()?;
    assert!(bob.json("status d")?["damage"].is_null() && !reads_news_at(&eve, &bob)?);
    Ok(())
}

#[test]
fn word_that_a_full_disk_could_not_keep_is_no_longer_missed_once_it_is_back() -> Result<()> {
    let dee = made_up_signer(0).key();
    let stranger = [format!("grant d {dee} --role editor"), format!("revoke d {dee} --yes")];
    // The inventory lists the first removal too. Nothing on the disk names the subject of the second.
    for (deleted, unheard) in [
        ([".notices"].as_slice(), ["revoke d Eve --yes".into()].as_slice()),
        (&[".notices", ".inventory"], &stranger),
    ] {
        let sandbox = Sandbox::new()?;
        let [ann, mut bob, eve] = office(&sandbox)?;
        for part in deleted {
            records(&bob, part)?.iter().try_for_each(fs::remove_file)?;
        }
        let before = Intruder::on(&sandbox, &ann)?;
        unheard.iter().try_for_each(|line| ann.run(line).map(drop))?;
        let word =
            Intruder::on(&sandbox, &ann)?.notices_since(before.dossier.graph().ledger().len());
        let disk = Disk::new(bob.home(), &sandbox.path().join("control"))?;
        disk.set_full(true)?;
        bob.up_with(|command| disk.attach(command.arg("--manual")))?;
        before.client(&bob)?.tell(&Message::Notices(word))?;
        bob.down()?;

        for _ in 0..2 {
            assert!(!bob.json("status d")?["damage"].is_null());
        }
        // Whether they are still out when the word comes back does not matter.
        ann.run(&format!("grant d {} --role reader", eve.key))?;
        bob.up()?;
        assert!(!reads_news_at(&eve, &bob)?);
        bob.receive("d", &ann)?;
        assert!(bob.json("status d")?["damage"].is_null() && reads_news_at(&ann, &bob)?);
    }
    Ok(())
}

#[test]
fn a_full_disk_keeps_a_new_notice_in_the_only_record_that_is_left() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let [ann, mut bob, eve] = office(&sandbox)?;
    records(&bob, ".notices.")?.iter().try_for_each(fs::remove_file)?;
    let disk = Disk::new(bob.home(), &sandbox.path().join("control"))?;
    disk.set_full(true)?;
    bob.up_with(|command| disk.attach(command.arg("--manual")))?;
    Intruder::on(&sandbox, &ann)?.send_word([revocation_of(&eve)?], &bob)?;
    assert_ne!(standing(&bob, &eve)?, "editor");
    drop(bob.take_process());
    disk.cut_power()?;

    bob.up()?;
    assert!(bob.json("status d")?["damage"].is_null() && !reads_news_at(&eve, &bob)?);
    Ok(())
}

#[test]
fn a_vote_that_a_removal_needs_is_missed_though_the_revocation_is_held() -> Result<()> {
    // First the inventory must say so, and then a mark alone.
    for is_full in [false, true] {
        let sandbox = Sandbox::new()?;
        let mut ann = founder(&sandbox)?;
        let eve = colleague(&sandbox, &ann, "Eve", "admin")?;
        let cat = colleague(&sandbox, &ann, "Cat", "admin")?;
        let mut bob = colleague(&sandbox, &ann, "Bob", "editor")?;
        eve.receive("d", &ann)?;
        let before = Intruder::on(&sandbox, &ann)?;
        // Eve is the senior, and wins this duel but for Ann's vote.
        cat.run("revoke d Eve --yes")?;
        eve.run("revoke d Cat --yes")?;
        ann.receive("d", &cat)?;
        ann.run("confirm d Eve --yes")?;
        let word =
            Intruder::on(&sandbox, &ann)?.notices_since(before.dossier.graph().ledger().len());

        let disk = Disk::new(bob.home(), &sandbox.path().join("control"))?;
        if is_full {
            for part in [".notices", ".inventory"] {
                records(&bob, part)?.iter().try_for_each(fs::remove_file)?;
            }
            disk.set_full(true)?;
        }
        bob.up_with(|command| disk.attach(command.arg("--manual")))?;
        before.client(&bob)?.tell(&Message::Notices(word))?;
        bob.down()?;
        if !is_full {
            records(&bob, ".notices")?.iter().try_for_each(flip)?;
            lose_proofs(&bob)?;
        }

        for partner in [&cat, &eve] {
            _ = bob.receive("d", partner);
        }
        bob.up()?;
        assert!(!reads_news_at(&eve, &bob)?);
        assert_eq!(bob.json("status d")?["damage"]["barred"][0]["key"], eve.key);
        // Her call mends the damage, though a copy that is listening sends her nothing yet.
        _ = ann.sync("d", &bob);
        assert!(bob.json("status d")?["damage"].is_null());
        ann.up()?;
        bob.sync_vouching("d", &ann)?;
        ann.down()?;
        assert!(bob.json("status d")?["damage"].is_null() && reads_news_at(&ann, &bob)?);
        assert!(!reads_news_at(&eve, &bob)?);
    }
    Ok(())
}

#[test]
fn a_copy_whose_records_of_a_notice_are_all_lost_or_old_listens_before_it_sends() -> Result<()> {
    for are_lost in [true, false] {
        let sandbox = Sandbox::new()?;
        let [mut ann, mut bob, eve] = office(&sandbox)?;
        let paths = [records(&bob, ".notices")?, records(&bob, ".inventory")?].concat();
        let older = paths.iter().map(fs::read).collect::<Result<Vec<_>, _>>()?;
        bob.up()?;
        Intruder::on(&sandbox, &ann)?.send_word([revocation_of(&eve)?], &bob)?;
        bob.down()?;
        for (path, bytes) in paths.iter().zip(older) {
            if are_lost { fs::remove_file(path)? } else { fs::write(path, bytes)? }
        }
        lose_proofs(&bob)?;

        for _ in 0..2 {
            assert!(bob.run("status d")?.contains("sends nothing until it has heard"));
        }
        bob.up()?;
        ann.sync("d", &bob)?;
        // Not even the only trustee is believed on her own word, until Bob calls her.
        assert!(bob.run("status d")?.contains("sends nothing until it has heard"));
        ann.up()?;
        bob.sync_vouching("d", &ann)?;
        ann.down()?;
        assert!(reads_news_at(&ann, &bob)?);
        bob.down()?;
        assert!(!bob.run("status d")?.contains("sends nothing until it has heard"));
    }
    Ok(())
}

/// Bob is sent word of all that `voter` holds beyond `before`, and his disk spoils both records of that.
pub(super) fn lose_word(
    sandbox: &Sandbox,
    before: &Intruder,
    voter: &Laptop,
    bob: &mut Laptop,
) -> Result<()> {
    lose_all_but_proofs(sandbox, before, voter, bob)?;
    lose_proofs(bob)
}

/// The same, but he keeps his proofs of it.
pub(super) fn lose_all_but_proofs(
    sandbox: &Sandbox,
    before: &Intruder,
    voter: &Laptop,
    bob: &mut Laptop,
) -> Result<()> {
    let word = Intruder::on(sandbox, voter)?.notices_since(before.dossier.graph().ledger().len());
    bob.up_with(|command| command.arg("--manual"))?;
    before.client(bob)?.tell(&Message::Notices(word))?;
    bob.down()?;
    records(bob, ".notices")?.iter().try_for_each(flip)
}

/// Bob learns of Eve's half of a duel, and must keep her out until `voter` brings back what he lost.
fn assert_vote_is_missed(bob: &mut Laptop, [cat, eve, voter]: [&Laptop; 3]) -> Result<()> {
    for partner in [cat, eve] {
        _ = bob.receive("d", partner);
    }
    bob.up()?;
    assert!(!reads_news_at(eve, bob)?);
    bob.receive("d", voter)?;
    assert!(bob.json("status d")?["damage"].is_null());
    Ok(())
}

#[test]
fn so_is_the_endorsement_of_a_senior_who_is_no_trustee() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    let sam = colleague(&sandbox, &ann, "Sam", "admin")?;
    let eve = colleague(&sandbox, &ann, "Eve", "admin")?;
    let cat = colleague(&sandbox, &ann, "Cat", "admin")?;
    let mut bob = colleague(&sandbox, &ann, "Bob", "editor")?;
    [&sam, &eve, &cat].iter().try_for_each(|it| it.receive("d", &ann))?;
    let before = Intruder::on(&sandbox, &ann)?;
    cat.run("revoke d Eve --yes")?;
    eve.run("revoke d Cat --yes")?;
    sam.receive("d", &cat)?;
    sam.run("confirm d Eve --yes")?;
    lose_word(&sandbox, &before, &sam, &mut bob)?;
    assert_vote_is_missed(&mut bob, [&cat, &eve, &sam])
}

/// Eve is a trustee, so her removal is contestable with the votes for it and without them.
#[test]
fn so_are_votes_that_carry_a_trustees_removal_and_leave_it_contestable() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let [eve, ben, cat, mut bob] = crate::consent::board(&sandbox)?;
    let removal = cat.field(&format!("revoke d {} --yes", eve.key), "op")?;
    eve.run("revoke d Cat --yes")?;
    bob.receive("d", &cat)?;
    let before = Intruder::on(&sandbox, &cat)?;
    cat.run(&format!("vote d {removal} --yes"))?;
    ben.receive("d", &cat)?;
    ben.run(&format!("vote d {removal} --yes"))?;
    lose_word(&sandbox, &before, &ben, &mut bob)?;
    assert_vote_is_missed(&mut bob, [&cat, &eve, &ben])
}

/// Ben and Cy are removed, and their votes carry Eve's removal all the same.
#[test]
fn so_are_the_votes_of_trustees_who_are_out() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let [ann, ben, cy, mut bob] = crate::consent::board(&sandbox)?;
    let eve = colleague(&sandbox, &ann, "Eve", "admin")?;
    let cat = colleague(&sandbox, &ann, "Fay", "admin")?;
    [&eve, &cat].iter().try_for_each(|it| it.receive("d", &ann))?;
    let removal = cat.field("revoke d Eve --yes", "op")?;
    eve.run(&format!("revoke d {} --yes", cat.key))?;
    ann.receive("d", &cat)?;
    [&ben, &cy]
        .iter()
        .try_for_each(|it| ann.run(&format!("revoke d {} --yes", it.key)).map(drop))?;
    [&ben, &cy, &bob].iter().try_for_each(|it| it.receive("d", &ann))?;
    let before = Intruder::on(&sandbox, &ann)?;
    ben.run(&format!("vote d {removal} --yes"))?;
    cy.receive("d", &ben)?;
    cy.run(&format!("vote d {removal} --yes"))?;
    lose_word(&sandbox, &before, &cy, &mut bob)?;
    assert_vote_is_missed(&mut bob, [&cat, &eve, &cy])
}

#[test]
fn a_barred_admin_cannot_restore_someone_by_removing_their_remover() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    let sam = colleague(&sandbox, &ann, "Sam", "admin")?;
    let cat = colleague(&sandbox, &ann, "Cat", "admin")?;
    let eve = colleague(&sandbox, &ann, "Eve", "editor")?;
    let mut bob = colleague(&sandbox, &ann, "Bob", "editor")?;
    [&sam, &eve, &cat].iter().try_for_each(|it| it.receive("d", &ann))?;
    cat.run("revoke d Eve --yes")?;
    bob.receive("d", &cat)?;
    ann.receive("d", &cat)?;
    let before = Intruder::on(&sandbox, &ann)?;
    ann.run("revoke d Sam --yes")?;
    lose_word(&sandbox, &before, &ann, &mut bob)?;
    bob.run("accept-loss d --yes")?;
    sam.run("revoke d Cat --yes")?;
    bob.receive("d", &sam)?;
    bob.up()?;
    assert!(!reads_news_at(&sam, &bob)? && !reads_news_at(&eve, &bob)?);
    assert!(reads_news_at(&ann, &bob)?);
    Ok(())
}

/// Cat has removed Eve, her junior. Bob has lost Ann's removal of Sam, and has accepted the loss.
/// Whatever `plot` then has Sam, Eve and the editor Dan do, Eve must not read at Bob's.
fn assert_eve_stays_out(plot: impl FnOnce([&Laptop; 3]) -> Result<()>) -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    let [sam, cat, eve] = ["Sam", "Cat", "Eve"].map(|it| colleague(&sandbox, &ann, it, "admin"));
    let (sam, cat, eve) = (sam?, cat?, eve?);
    let dan = colleague(&sandbox, &ann, "Dan", "editor")?;
    let mut bob = colleague(&sandbox, &ann, "Bob", "editor")?;
    [&sam, &eve, &cat, &dan].iter().try_for_each(|it| it.receive("d", &ann))?;
    cat.run("revoke d Eve --yes")?;
    [&ann, &bob].iter().try_for_each(|it| it.receive("d", &cat))?;
    let before = Intruder::on(&sandbox, &ann)?;
    ann.run("revoke d Sam --yes")?;
    lose_word(&sandbox, &before, &ann, &mut bob)?;
    bob.run("accept-loss d --yes")?;
    dan.receive("d", &cat)?;
    plot([&sam, &eve, &dan])?;
    bob.receive("d", &sam)?;
    assert!(bob.json("members d")?["members"][&eve.key].is_string(), "the plot did nothing");
    bob.up()?;
    assert!(!reads_news_at(&sam, &bob)? && !reads_news_at(&eve, &bob)?);
    assert!(reads_news_at(&ann, &bob)?);
    Ok(())
}

#[test]
fn nor_by_endorsing_her_own_revocation_of_her_remover() -> Result<()> {
    assert_eve_stays_out(|[sam, eve, _]| {
        eve.run("revoke d Cat --yes")?;
        sam.receive("d", eve)?;
        sam.run("confirm d Cat --yes").map(drop)
    })
}

#[test]
fn nor_by_giving_her_a_new_seat() -> Result<()> {
    assert_eve_stays_out(|[sam, eve, dan]| {
        sam.receive("d", dan)?;
        sam.run(&format!("grant d {} --role reader --yes", eve.key)).map(drop)
    })
}

#[test]
fn nor_by_promoting_a_member_who_gives_her_one() -> Result<()> {
    assert_eve_stays_out(|[sam, eve, dan]| {
        sam.run(&format!("grant d {} --role admin --yes", dan.key))?;
        dan.receive("d", sam)?;
        dan.run(&format!("grant d {} --role reader --yes", eve.key))?;
        sam.receive("d", dan)
    })
}

#[test]
fn nor_can_she_then_lift_his_bar_by_repeating_his_removal() -> Result<()> {
    assert_eve_stays_out(|[sam, eve, _]| {
        sam.run("revoke d Cat --yes")?;
        eve.receive("d", sam)?;
        eve.run("revoke d Sam --yes")?;
        sam.receive("d", eve)
    })
}

#[test]
fn nor_by_his_vote_as_a_trustee() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let [ann, ben, cy, mut bob] = crate::consent::board(&sandbox)?;
    let cat = colleague(&sandbox, &ann, "Fay", "admin")?;
    let eve = colleague(&sandbox, &ann, "Eve", "admin")?;
    [&ben, &cy, &cat].iter().try_for_each(|it| it.receive("d", &ann))?;
    cat.run("revoke d Eve --yes")?;
    [&ann, &bob].iter().try_for_each(|it| it.receive("d", &cat))?;
    let before = Intruder::on(&sandbox, &ann)?;
    for trustee in [&ben, &cy] {
        ann.run(&format!("revoke d {} --yes", trustee.key))?;
    }
    lose_word(&sandbox, &before, &ann, &mut bob)?;
    bob.run("accept-loss d --yes")?;
    let revenge = eve.field(&format!("revoke d {} --yes", cat.key), "op")?;
    for (voter, source) in [(&ben, &eve), (&cy, &ben)] {
        voter.receive("d", source)?;
        voter.run(&format!("vote d {revenge} --yes"))?;
    }
    bob.receive("d", &cy)?;
    assert_eq!(bob.json("members d")?["members"][&eve.key], "admin");
    bob.up()?;
    assert!(!reads_news_at(&eve, &bob)? && reads_news_at(&ann, &bob)?);
    Ok(())
}

#[test]
fn older_records_are_noticed_though_the_notice_came_to_a_full_disk() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let [ann, mut bob, eve] = office(&sandbox)?;
    let paths = [records(&bob, ".notices")?, records(&bob, ".inventory")?].concat();
    let older = paths.iter().map(fs::read).collect::<Result<Vec<_>, _>>()?;
    let disk = Disk::new(bob.home(), &sandbox.path().join("control"))?;
    disk.set_full(true)?;
    bob.up_with(|command| disk.attach(command.arg("--manual")))?;
    Intruder::on(&sandbox, &ann)?.send_word([revocation_of(&eve)?], &bob)?;
    bob.down()?;
    paths.iter().zip(older).try_for_each(|(path, bytes)| fs::write(path, bytes))?;
    assert!(bob.run("status d")?.contains("sends nothing until it has heard"));
    Ok(())
}
