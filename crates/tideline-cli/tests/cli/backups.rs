//! A backup that passes brings everything back, and a doubtful copy never overwrites a good one.

use std::fs::{self, File};

use anyhow::{Context, Result};
use tideline_api::bundle::Bundle;
use tideline_disk_faults::copy_home;
use tideline_harness::{Laptop, Sandbox};

use crate::{colleague, damage::ruin, founder, refusal, soundness::read_half_copy};

/// Runs the nightly backup, and gives its extent and whether it passed. One that passes must give a
/// stranger all that `source` shows.
fn nightly(
    sandbox: &Sandbox,
    maker: &Laptop,
    source: &Laptop,
    file: &str,
) -> Result<(String, bool)> {
    let extent = maker.field(&format!("bundle write d {file}"), "extent")?;
    let stranger = Laptop::new(sandbox, &format!("reader-of-{file}"))?;
    let has_passed = stranger.run(&format!("verify {file}")).is_ok();
    stranger.run(&format!("verify {file} --allow-part"))?;
    stranger.run(&format!("bundle read {file}"))?;
    if has_passed {
        assert_eq!(stranger.field("status d", "digest")?, source.field("status d", "digest")?);
    }
    Ok((extent, has_passed))
}

#[test]
fn the_backups_of_a_reader_fail_while_it_is_removed_and_once_the_dossier_has_moved() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    let shelf = colleague(&sandbox, &ann, "Shelf", "reader")?;
    assert_eq!(nightly(&sandbox, &shelf, &ann, "monday")?, ("whole".into(), true));
    ann.run("revoke d Shelf --yes")?;
    shelf.receive("d", &ann)?;
    assert_eq!(nightly(&sandbox, &shelf, &ann, "tuesday")?, ("stopped".into(), false));
    ann.run(&format!("grant d {} --role reader --yes", shelf.key))?;
    shelf.receive("d", &ann)?;
    assert_eq!(nightly(&sandbox, &shelf, &ann, "wednesday")?, ("whole".into(), true));
    let old = ann.field("status d", "dossier")?;
    ann.run("move d --yes")?;
    shelf.receive(&old, &ann)?;
    assert_eq!(nightly(&sandbox, &shelf, &ann, "thursday")?, ("moved".into(), false));
    Ok(())
}

#[test]
fn a_damaged_or_restored_copy_overwrites_only_an_export_whose_work_it_holds() -> Result<()> {
    for is_restored in [false, true] {
        let sandbox = Sandbox::new()?;
        let (ann, backup) = (founder(&sandbox)?, sandbox.path().join("backup"));
        let text_in =
            |folder: &str| fs::read_to_string(sandbox.path().join(folder).join("notes.md"));
        copy_home(ann.home(), &backup)?;
        ann.run("edit d notes --at 8 --insert ' is'")?;
        ann.run("edit d notes --at 11 --insert ' out'")?;
        ann.run("export d good")?;
        if is_restored {
            fs::remove_dir_all(ann.home())?;
            copy_home(&backup, ann.home())?;
        } else {
            ruin(&ann, 1)?;
        }
        assert!(refusal(&ann, "export d good --force")?.contains("text that this copy lacks"));
        assert_eq!(text_in("good")?, "The tide is out");
        ann.run("export d new")?;
        ann.run("edit d notes --at 8 --insert ' turns'")?;
        ann.run("export d new --force")?;
        assert_eq!(text_in("new")?, "The tide turns");
    }
    Ok(())
}

#[test]
fn a_draft_is_cleared_away_by_the_next_writer_unless_someone_is_writing_there() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let (ann, stick) = (founder(&sandbox)?, sandbox.path().join("stick"));
    let draft = stick.join(".tideline-draft-abcdef");
    fs::create_dir(&stick).and_then(|()| fs::write(&draft, "The tide"))?;
    let writer = File::open(&stick)?;
    writer.lock_shared()?;
    ann.run("export d stick")?;
    assert!(draft.exists());
    writer.unlock()?;
    ann.run("bundle write d stick/nightly")?;
    assert!(!draft.exists());
    Ok(())
}

#[test]
fn the_backups_of_a_reader_fail_once_its_grant_has_fallen_with_its_granter() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    let ben = colleague(&sandbox, &ann, "Ben", "admin")?;
    let shelf = colleague(&sandbox, &ben, "Shelf", "reader")?;
    ann.run("revoke d Ben --yes")?;
    shelf.receive("d", &ann)?;
    assert_eq!(nightly(&sandbox, &shelf, &ann, "monday")?, ("stopped".into(), false));
    Ok(())
}

#[test]
fn half_a_copy_fails_its_backups_until_the_rest_has_come_or_is_given_up() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let (ann, bob) = (founder(&sandbox)?, Laptop::new(&sandbox, "Bob")?);
    ann.run(&format!("grant d {} --role editor", bob.key))?;
    ann.run("bundle write d old")?;
    ann.run("edit d notes --at 8 --insert ' is'")?;
    read_half_copy(&sandbox, &ann, &bob)?;
    ann.run("edit d notes --at 11 --insert ' out'")?;
    fs::remove_dir_all(bob.home().join("records"))?;
    assert_eq!(bob.json("status d")?["complete"], false);

    bob.run("accept-loss d --half-copy --yes")?;
    bob.run("bundle read old")?;
    assert!(bob.field("status d", "awaited")?.contains("the rest of its first copy"));
    assert_eq!(nightly(&sandbox, &bob, &bob, "monday")?, ("half".into(), false));
    bob.run("accept-loss d --yes")?;
    assert!(bob.json("status d")?["awaited"].is_null());
    assert_eq!(nightly(&sandbox, &bob, &bob, "tuesday")?, ("after_loss".into(), true));
    ann.run("bundle write d new")?;
    bob.run("bundle read new")?;
    assert_eq!(nightly(&sandbox, &bob, &ann, "wednesday")?, ("whole".into(), true));
    Ok(())
}

#[test]
fn a_wrong_bit_anywhere_in_a_segment_costs_only_its_own_exhibit() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    for name in ["a", "b", "c"] {
        fs::write(sandbox.path().join(name), name.repeat(2000))?;
        ann.run(&format!("attach d {name}"))?;
    }
    ann.run("bundle write d sound")?;
    let sound = fs::read(sandbox.path().join("sound"))?;
    let start = Bundle::end_of_history(&sound).context("the bundle has no length")? as usize;
    // In the hash, the size, the number, both ends of the length, and the content.
    for offset in [0, 39, 40, 44, 47, 500] {
        let mut spoilt = sound.clone();
        spoilt[start + offset] ^= 1;
        fs::write(sandbox.path().join("spoilt"), spoilt)?;
        let reader = Laptop::new(&sandbox, &format!("reader-{offset}"))?;
        assert!(refusal(&reader, "verify spoilt")?.contains("damaged"));
        assert!(refusal(&reader, "bundle read spoilt")?.contains("but for 1 segment"));
        assert_eq!(reader.run("exhibits d")?.matches("held only by you").count(), 2, "{offset}");
    }
    Ok(())
}

#[test]
fn half_a_copy_that_an_earlier_release_accepted_fails_its_backups() {
    let backup = || {
        let sandbox = Sandbox::new()?;
        let (ann, bob) = (founder(&sandbox)?, Laptop::new(&sandbox, "Bob")?);
        ann.run(&format!("grant d {} --role editor", bob.key))?;
        read_half_copy(&sandbox, &ann, &bob)?;
        let id = bob.field("accept-loss d --half-copy --yes", "dossier")?;
        // Version 0.2.0 wrote neither of these.
        fs::remove_file(bob.home().join(format!("records/{id}.half-copy.record")))?;
        fs::remove_file(bob.home().join(format!("dossiers/{id}.partial")))?;
        nightly(&sandbox, &bob, &bob, "monday")
    };
    assert!(!backup().unwrap().1, "half a copy passes for whole");
}

#[test]
fn a_founders_copy_that_an_earlier_release_left_listening_passes_its_backups() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let (ann, backup) = (founder(&sandbox)?, sandbox.path().join("backup"));
    copy_home(ann.home(), &backup)?;
    fs::remove_dir_all(ann.home())?;
    copy_home(&backup, ann.home())?;
    ann.run("edit d notes --at 8 --insert ' turns'")?;
    // Version 0.3.0 did not write this.
    let id = ann.field("status d", "dossier")?;
    for name in ["matched", "matched-copy"] {
        fs::remove_file(ann.home().join(format!("records/{id}.{name}.record")))?;
    }
    assert_eq!(nightly(&sandbox, &ann, &ann, "monday")?, ("whole".into(), true));
    Ok(())
}

#[test]
fn backups_pass_once_an_admin_has_repeated_the_removal_that_her_disk_lost() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    colleague(&sandbox, &ann, "Eve", "editor")?;
    let mut bob = colleague(&sandbox, &ann, "Bob", "editor")?;
    ann.run("revoke d Eve --yes")?;
    ruin(&ann, 0)?;
    ann.run("accept-loss d --yes")?;
    bob.up_with(|command| command.arg("--manual"))?;
    ann.sync("d", &bob)?;
    assert!(!nightly(&sandbox, &bob, &ann, "monday")?.1, "it passes without the removal");
    ann.run("revoke d Eve --yes")?;
    ann.sync("d", &bob)?;
    assert_eq!(nightly(&sandbox, &ann, &ann, "tuesday")?, ("whole".into(), true));
    assert_eq!(nightly(&sandbox, &bob, &ann, "wednesday")?, ("whole".into(), true));
    assert_eq!(ann.json("verify tuesday")?["omissions"]["lacked_revocations"], 0);
    Ok(())
}
