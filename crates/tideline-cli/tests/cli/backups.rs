//! A backup that passes brings everything back, and a doubtful copy never overwrites a good one.

use std::fs::{self, File};

use anyhow::Result;
use tideline_disk_faults::copy_home;
use tideline_harness::{Laptop, Sandbox};

use crate::{colleague, damage::ruin, founder, refusal};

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
