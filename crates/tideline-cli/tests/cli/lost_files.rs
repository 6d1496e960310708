//! Files that vanish, are ruined under a running peer, or cannot be read.

use std::{fs, path::PathBuf};

use anyhow::Result;
use tideline_core::OpId;
use tideline_disk_faults::Disk;
use tideline_harness::{Laptop, Sandbox};
use tideline_store::Home;

use crate::{colleague, founder, proofs::lose_proofs, refusal};

fn log_of(laptop: &Laptop, dossier: &str) -> Result<PathBuf> {
    let id: OpId = laptop.field(&format!("status {dossier}"), "dossier")?.parse()?;
    Ok(Home::open(laptop.home())?.log_path(&id.0))
}

#[test]
fn a_dossier_whose_log_has_vanished_is_listed_as_damaged_and_a_colleague_mends_it() -> Result<()> {
    // A home of format 3 has no mark, and only its inventory says that there was a log.
    for has_mark in [true, false] {
        let sandbox = Sandbox::new()?;
        let ann = founder(&sandbox)?;
        let mut bob = colleague(&sandbox, &ann, "Bob", "editor")?;
        let log = log_of(&ann, "d")?;
        fs::remove_file(&log)?;
        if !has_mark {
            let mark = log.with_extension("mark");
            fs::remove_file(ann.home().join("records").join(mark.file_name().unwrap_or_default()))?;
        }
        assert!(ann.run("list")?.contains("damaged"));
        assert!(refusal(&ann, "verify d")?.contains("damaged on disk"));
        bob.up()?;
        ann.sync("d", &bob)?;
        assert_eq!(ann.run("cat d notes")?, "The tide");
        ann.run("verify d")?;
    }
    Ok(())
}

/// Does `work`, and then loses the log of `d` as if a crash had come before the inventory was saved.
fn lose_the_log_just_after(laptop: &Laptop, work: impl FnOnce() -> Result<()>) -> Result<()> {
    let (id, log) = (laptop.field("status d", "dossier")?, log_of(laptop, "d")?);
    let inventories = ["inventory", "inventory-copy"]
        .map(|name| laptop.home().join(format!("records/{id}.{name}.record")));
    let earlier = [fs::read(&inventories[0])?, fs::read(&inventories[1])?];
    work()?;
    inventories.iter().zip(earlier).try_for_each(|(path, bytes)| fs::write(path, bytes))?;
    Ok(fs::remove_file(log)?)
}

#[test]
fn a_log_that_is_lost_just_after_a_crash_is_called_sound_once_all_of_it_is_back() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    let mut bob = colleague(&sandbox, &ann, "Bob", "editor")?;
    bob.run("edit d notes --at 8 --insert ' is out'")?;
    bob.up()?;
    lose_the_log_just_after(&ann, || ann.sync("d", &bob).map(drop))?;
    ann.sync("d", &bob)?;
    assert_eq!(ann.run("cat d notes")?, "The tide is out");
    crate::damage::assert_sound(&ann)
}

#[test]
fn own_work_that_is_lost_with_such_a_log_is_named_until_the_loss_is_accepted() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    let mut bob = colleague(&sandbox, &ann, "Bob", "editor")?;
    bob.up()?;
    lose_the_log_just_after(&ann, || ann.run("edit d notes --at 0 --insert Lost").map(drop))?;
    assert!(ann.sync("d", &bob).is_err());
    let complaint = refusal(&ann, "verify d")?;
    assert!(complaint.contains("your own work") && !complaint.contains("Not all"), "{complaint}");
    ann.run("accept-loss d --yes")?;
    crate::damage::assert_sound(&ann)
}

#[test]
fn a_log_that_is_lost_after_crashes_in_a_row_is_called_sound_once_all_of_it_is_back() -> Result<()>
{
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    let (bob, log) = (colleague(&sandbox, &ann, "Bob", "editor")?, log_of(&ann, "d")?);
    for word in ["One", "Two"] {
        ann.up()?;
        ann.run(&format!("edit d notes --at 0 --insert {word}"))?;
        bob.receive("d", &ann)?;
        drop(ann.take_process());
    }
    fs::remove_file(log.with_extension("db-wal")).and_then(|()| fs::remove_file(log))?;
    assert!(refusal(&ann, "verify d")?.contains("your own work"));
    ann.receive("d", &bob)?;
    assert_eq!(ann.run("cat d notes")?, "TwoOneThe tide");
    crate::damage::assert_sound(&ann)
}

#[test]
fn an_edit_that_is_lost_in_a_crash_together_with_the_mark_is_named_and_mended() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    let (bob, log) = (colleague(&sandbox, &ann, "Bob", "editor")?, log_of(&ann, "d")?);
    let mark = ann.home().join(format!("records/{}.mark", ann.field("status d", "dossier")?));
    ann.up()?;
    ann.run("edit d notes --at 0 --insert Lost")?;
    bob.receive("d", &ann)?;
    drop(ann.take_process());
    fs::remove_file(log.with_extension("db-wal")).and_then(|()| fs::remove_file(mark))?;
    assert!(refusal(&ann, "verify d")?.contains("your own work"));
    ann.receive("d", &bob)?;
    crate::damage::assert_sound(&ann)
}

#[test]
fn verify_finds_a_file_that_was_ruined_under_a_running_peer_and_writes_it_again() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    let log = log_of(&ann, "d")?;
    ann.up()?;
    assert!(!ann.run("verify d")?.contains("written again"));
    // Rot leaves a file's length and age as they were.
    let before = log.metadata()?;
    fs::write(&log, vec![0; before.len() as usize])?;
    fs::File::options().write(true).open(&log)?.set_modified(before.modified()?)?;
    assert!(ann.run("verify d")?.contains("written again"));
    drop(ann.take_process());
    assert_eq!(ann.run("cat d notes")?, "The tide");
    ann.run("verify d").map(drop)
}

#[test]
fn a_peer_that_stops_writes_again_the_log_and_key_that_were_deleted_under_it() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    ann.up()?;
    for file in [log_of(&ann, "d")?, ann.home().join("key"), ann.home().join("key.copy")] {
        fs::remove_file(file)?;
    }
    ann.down()?;
    assert_eq!(ann.run("cat d notes")?, "The tide");
    ann.run("verify d").map(drop)
}

#[test]
fn a_log_that_cannot_be_read_stops_only_its_own_dossier() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    ann.run("new other")?;
    let log = log_of(&ann, "other")?;
    ann.up()?;
    ann.run("edit other notes --at 0 --insert Unread")?;
    drop(ann.take_process());

    let disk = Disk::new(ann.home(), &sandbox.path().join("control"))?;
    disk.fail_reads(&log, 0..u64::MAX)?;
    ann.up_with(|command| disk.attach(command).arg("--manual"))?;
    assert!(ann.run("list")?.lines().any(|it| it.contains("other") && it.contains("unreadable")));
    ann.run("edit d notes --at 8 --insert ' is out'")?;
    assert_eq!(ann.run("cat d notes")?, "The tide is out");
    assert!(refusal(&ann, "cat other notes")?.contains("cannot use"));
    disk.heal()?;
    assert_eq!(ann.run("cat other notes")?, "Unread");
    Ok(())
}

#[test]
fn a_log_that_was_missed_and_is_put_back_takes_edits_again_with_no_colleague() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    let (log, elsewhere) = (log_of(&ann, "d")?, sandbox.path().join("elsewhere"));
    fs::rename(&log, &elsewhere)?;
    assert!(ann.run("list")?.contains("damaged"));
    fs::rename(&elsewhere, &log)?;
    ann.run("edit d notes --at 8 --insert ' is out'")?;
    assert_eq!(ann.run("cat d notes")?, "The tide is out");
    ann.run("verify d").map(drop)
}

#[test]
fn work_that_follows_a_lost_first_block_can_be_read_after_the_loss_is_accepted() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    crate::damage::ruin(&ann, 1)?;
    ann.run("accept-loss d --yes")?;
    for _ in 0..2 {
        assert!(!ann.run("list")?.contains("damaged"));
        let listed = ann.run("excluded d")?;
        assert!(listed.contains("│ The tide") && !listed.contains('\u{fffd}'), "{listed}");
    }
    Ok(())
}

#[test]
fn a_bar_is_not_forgotten_while_neither_copy_of_the_inventory_can_be_read() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    let eve = colleague(&sandbox, &ann, "Eve", "editor")?;
    let id = ann.field("status d", "dossier")?;
    ann.run("revoke d Eve --yes")?;
    crate::damage::ruin(&ann, 0)?;
    crate::damage::assert_damaged(&ann)?;

    for name in ["inventory", "inventory-copy"] {
        // A folder cannot be read as a file.
        let record = ann.home().join(format!("records/{id}.{name}.record"));
        fs::remove_file(&record).and_then(|()| fs::create_dir(&record))?;
    }
    ann.up()?;
    _ = ann.run("edit d notes --at 0 --insert Secret");
    _ = eve.sync("d", &ann);
    assert_eq!(eve.run("cat d notes")?, "The tide");
    assert!(refusal(&ann, "verify d")?.contains("cannot use"));
    Ok(())
}

#[test]
fn a_damaged_copy_that_has_lost_both_inventories_sends_nothing_until_the_loss_is_accepted()
-> Result<()> {
    for is_whole_log_lost in [false, true] {
        let sandbox = Sandbox::new()?;
        let mut ann = founder(&sandbox)?;
        let mut eve = colleague(&sandbox, &ann, "Eve", "editor")?;
        let bob = colleague(&sandbox, &ann, "Bob", "editor")?;
        let (id, log) = (ann.field("status d", "dossier")?, log_of(&ann, "d")?);
        eve.receive("d", &ann)?;
        ann.run("revoke d Eve --yes")?;
        bob.receive("d", &ann)?;
        if is_whole_log_lost {
            fs::remove_file(log)?;
        } else {
            crate::damage::ruin(&ann, 0)?;
        }
        for name in ["inventory", "inventory-copy"] {
            fs::remove_file(ann.home().join(format!("records/{id}.{name}.record")))?;
        }

        // Eve is the first whom Ann meets, and the second meeting follows a restart.
        eve.up()?;
        for _ in 0..2 {
            _ = ann.sync("d", &eve);
            ann.run("edit d notes --at 0 --insert Secret")?;
            _ = ann.sync("d", &eve);
            assert_eq!(eve.run("cat d notes")?, "The tide");
        }
        assert!(refusal(&ann, "verify d")?.contains("Nobody is sent anything new"));

        _ = ann.receive("d", &bob);
        ann.run("accept-loss d --yes")?;
        ann.up()?;
        bob.sync("d", &ann)?;
        _ = eve.sync("d", &ann);
        assert_eq!(bob.run("cat d notes")?, "SecretSecretThe tide");
        assert_eq!(eve.run("cat d notes")?, "The tide");
    }
    Ok(())
}

#[test]
fn a_new_copy_that_loses_its_log_and_inventories_sends_nothing_until_its_permissions_are_back()
-> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    let bob = Laptop::new(&sandbox, "Bob")?;
    ann.run(&format!("grant d {} --role editor", bob.key))?;
    let mut eve = colleague(&sandbox, &ann, "Eve", "editor")?;
    ann.run("revoke d Eve --yes")?;
    // The addendum of this one save names all that the log holds, but not whom it removes.
    bob.receive("d", &ann)?;
    let id = bob.field("status d", "dossier")?;
    fs::remove_file(log_of(&bob, "d")?)?;
    lose_proofs(&bob)?;
    for name in ["inventory", "inventory-copy", "notices", "notices-copy"] {
        fs::remove_file(bob.home().join(format!("records/{id}.{name}.record")))?;
    }

    eve.up()?;
    _ = bob.sync(&id, &eve);
    bob.run("edit d notes --at 0 --insert Secret")?;
    _ = bob.sync("d", &eve);
    assert_eq!(eve.run("cat d notes")?, "The tide");
    bob.receive("d", &ann)?;
    crate::damage::assert_sound(&bob)
}

#[test]
fn a_bar_that_has_outlasted_an_accepted_loss_is_missed_if_both_inventories_are_lost() -> Result<()>
{
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    let eve = colleague(&sandbox, &ann, "Eve", "editor")?;
    let mut bob = colleague(&sandbox, &ann, "Bob", "editor")?;
    ann.run("revoke d Eve --yes")?;
    bob.run("bundle write d stale")?;
    bob.receive("d", &ann)?;
    let id = bob.field("status d", "dossier")?;
    fs::remove_file(log_of(&bob, "d")?)?;
    lose_proofs(&bob)?;
    for name in ["notices", "notices-copy"] {
        fs::remove_file(bob.home().join(format!("records/{id}.{name}.record")))?;
    }
    _ = bob.run("bundle read stale");
    bob.run("accept-loss d --yes")?;
    for name in ["inventory", "inventory-copy"] {
        fs::remove_file(bob.home().join(format!("records/{id}.{name}.record")))?;
    }

    bob.up()?;
    assert!(!crate::reads_news_at(&eve, &bob)?);
    assert!(refusal(&bob, "verify d")?.contains("check who is a member"));
    bob.run("accept-loss d --yes")?;
    bob.run("verify d").map(drop)
}

#[test]
fn such_a_bar_is_missed_if_older_inventories_are_put_back() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    let eve = colleague(&sandbox, &ann, "Eve", "editor")?;
    let mut bob = colleague(&sandbox, &ann, "Bob", "editor")?;
    ann.run("revoke d Eve --yes")?;
    bob.run("bundle write d stale")?;
    let id = bob.field("status d", "dossier")?;
    let record = |name: &str| bob.home().join(format!("records/{id}.{name}.record"));
    let inventories = ["inventory", "inventory-copy"].map(record);
    let older = [fs::read(&inventories[0])?, fs::read(&inventories[1])?];
    bob.receive("d", &ann)?;
    [log_of(&bob, "d")?, record("notices"), record("notices-copy")]
        .iter()
        .try_for_each(fs::remove_file)?;
    lose_proofs(&bob)?;
    _ = bob.run("bundle read stale");
    bob.run("accept-loss d --yes")?;
    inventories.iter().zip(older).try_for_each(|(path, bytes)| fs::write(path, bytes))?;

    bob.up()?;
    assert!(!crate::reads_news_at(&eve, &bob)?);
    assert!(refusal(&bob, "verify d")?.contains("check who is a member"));
    Ok(())
}
