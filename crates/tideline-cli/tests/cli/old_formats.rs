//! A home of the previous format is upgraded with nothing lost. Earlier homes and bundles are refused
//! clearly, and left as they are.

use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
    time::SystemTime,
};

use anyhow::Result;
use tideline_disk_faults::{Disk, copy_home};
use tideline_harness::{HubProcess, Laptop, Sandbox};

use crate::refusal;

const FORMAT_1: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/format-1");
const FORMAT_3: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/format-3");

/// Every file and folder under `root`, with when it was last changed and what it holds.
fn contents(root: &Path) -> Result<BTreeMap<PathBuf, (SystemTime, Vec<u8>)>> {
    let (mut found, mut unvisited) = (BTreeMap::new(), vec![root.to_owned()]);
    while let Some(path) = unvisited.pop() {
        unvisited.extend(fs::read_dir(&path).into_iter().flatten().flatten().map(|it| it.path()));
        let state = (path.metadata()?.modified()?, fs::read(&path).unwrap_or_default());
        found.insert(path, state);
    }
    Ok(found)
}

#[test]
fn a_home_in_the_old_format_is_refused_and_left_untouched() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = Laptop::new(&sandbox, "Ann")?;
    copy_home(&Path::new(FORMAT_1).join("home"), ann.home())?;
    let before = contents(ann.home())?;
    for line in ["id", "list", "cat harbour story", "new other", "up --no-open --no-discovery"] {
        let complaint = refusal(&ann, line)?;
        assert!(complaint.contains("format 1") && complaint.contains("export"), "{complaint}");
    }
    assert!(contents(ann.home())? == before);
    Ok(())
}

#[test]
fn an_old_log_that_is_copied_into_a_new_home_is_not_taken_for_a_damaged_one() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = Laptop::new(&sandbox, "Ann")?;
    let dossiers = ann.home().join("dossiers");
    copy_home(&Path::new(FORMAT_1).join("home/dossiers"), &dossiers)?;
    let logs = || -> Result<Vec<_>> {
        let files = contents(&dossiers)?.into_iter().filter(|(_, (_, bytes))| !bytes.is_empty());
        Ok(files.collect())
    };
    let before = logs()?;
    assert!(refusal(&ann, "cat harbour story")?.contains("format 1"));
    assert!(logs()? == before);
    Ok(())
}

#[test]
fn a_bundle_in_the_old_format_is_refused() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = Laptop::new(&sandbox, "Ann")?;
    for command in ["bundle read", "verify"] {
        assert!(refusal(&ann, &format!("{command} {FORMAT_1}/bundle"))?.contains("older version"));
    }
    Ok(())
}

/// A laptop with one of the homes in format 3.
fn with_old_home<'a>(sandbox: &'a Sandbox, name: &str) -> Result<Laptop<'a>> {
    let laptop = Laptop::new(sandbox, name)?;
    copy_home(&Path::new(FORMAT_3).join(name), laptop.home())?;
    Ok(laptop)
}

/// Checks that an old home is sound, takes new work, and is no longer the old program's to open.
fn assert_upgraded(laptop: &Laptop) -> Result<()> {
    laptop.run("verify d")?;
    laptop.run("edit d story --at 0 --insert 'New. '")?;
    assert!(laptop.run("cat d story")?.starts_with("New. "));
    assert!(laptop.home().join("format-9").exists() && !laptop.home().join("format-3").exists());
    Ok(())
}

#[test]
fn a_home_in_the_previous_format_is_upgraded_with_nothing_lost() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let bob = with_old_home(&sandbox, "closed")?;
    assert_eq!(bob.run("cat d story")?, "Bob's line. start");
    assert!(bob.run("excluded d")?.contains("Eve's line."));
    assert!(bob.run("requests d")?.contains("Dee"));
    bob.run("fetch d deed.txt deed")?;
    assert_eq!(fs::read(sandbox.path().join("deed"))?, b"The deed of the pier.\n");
    assert_upgraded(&bob)?;
    let members = bob.json("members d")?["members"].as_object().map(|members| members.len());
    assert_eq!(members, Some(2), "Mal's removal, which is only a notice, was forgotten");
    Ok(())
}

#[test]
fn a_home_in_the_previous_format_keeps_what_a_crash_left_in_its_write_ahead_log() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let cy = with_old_home(&sandbox, "killed")?;
    assert_eq!(cy.run("cat d story")?, "Saved, and only in the write-ahead log. start");
    assert_upgraded(&cy)
}

#[test]
fn a_damaged_home_in_the_previous_format_keeps_its_bar_and_its_stranded_work() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = with_old_home(&sandbox, "damaged")?;
    for _ in 0..2 {
        assert!(refusal(&ann, "verify d")?.contains("A removal that kept Eve"));
        assert!(ann.run("excluded d")?.contains("Later."));
    }
    Ok(())
}

#[test]
fn a_sealed_home_in_the_previous_format_opens_with_its_short_passphrase() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let dee = with_old_home(&sandbox, "sealed")?;
    fs::write(sandbox.path().join("passphrase"), "pier")?;
    assert_eq!(dee.run("--passphrase-file passphrase cat d story")?, "start");
    assert!(refusal(&dee, "cat d story")?.contains("passphrase"));
    Ok(())
}

#[test]
fn an_upgrade_on_a_full_disk_or_with_a_power_cut_after_it_loses_nothing() -> Result<()> {
    for (name, is_full) in
        [("closed", true), ("closed", false), ("killed", true), ("killed", false)]
    {
        let sandbox = Sandbox::new()?;
        let laptop = with_old_home(&sandbox, name)?;
        let disk = Disk::new(laptop.home(), &sandbox.path().join("control"))?;
        disk.set_full(is_full)?;
        let shown = disk.attach(&mut laptop.command("cat d story")?).output()?;
        assert!(shown.status.success() && shown.stdout.ends_with(b". start"), "{shown:?}");
        disk.cut_power()?;
        assert_eq!(laptop.run("cat d story")?.as_bytes(), shown.stdout);
        assert_eq!(laptop.run("members d")?.contains("announced"), name == "closed");
        assert_upgraded(&laptop)?;
    }
    Ok(())
}

#[test]
fn a_hub_raises_the_format_of_its_home_so_that_the_earlier_program_refuses_it() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let home = with_old_home(&sandbox, "closed")?.home().to_owned();
    let _hub = HubProcess::start(&sandbox, "closed")?;
    assert!(home.join("format-9").exists() && !home.join("format-3").exists());
    Ok(())
}

#[test]
fn a_bundle_of_version_3_is_still_read() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let (ann, ben) = (crate::founder(&sandbox)?, Laptop::new(&sandbox, "Ben")?);
    ann.run("bundle write d latest")?;
    let latest = fs::read(sandbox.path().join("latest"))?;
    // That version had the same id, extent and history, with no length between them.
    let (id_and_extent, rest) = latest[b"tideline bundle 4\n".len()..].split_at(33);
    let earlier = [b"tideline bundle 3\n", id_and_extent, &rest[8..]].concat();
    fs::write(sandbox.path().join("earlier"), earlier)?;
    ben.run("verify earlier")?;
    ben.run("bundle read earlier")?;
    assert_eq!(ben.run("cat d notes")?, "The tide");
    Ok(())
}

#[test]
fn an_upgrade_brings_back_no_mark_that_was_settled() -> Result<()> {
    let stored = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/settled-marks");
    let texts: BTreeMap<String, String> =
        serde_json::from_slice(&fs::read(stored.join("texts.json"))?)?;
    let sandbox = Sandbox::new()?;
    let mut ann = Laptop::new(&sandbox, "Ann")?;
    copy_home(&stored.join("home"), ann.home())?;
    let marks = ann.json("collisions d")?;
    let listed = marks["listed"].as_array().into_iter().flatten();
    assert_eq!(marks["total"], listed.clone().count());
    let back =
        listed.filter_map(|it| it["document_name"].as_str().filter(|&it| texts.contains_key(it)));
    assert_eq!(Vec::from_iter(back), [""; 0]);
    ann.up()?;
    let now: Vec<serde_json::Value> = ann.process()?.api().get("/dossiers/d/texts")?;
    for (name, text) in &texts {
        let document = now.iter().find(|it| it["document"]["name"] == **name);
        assert_eq!(document.and_then(|it| it["text"].as_str()), Some(text.as_str()), "{name}");
    }
    Ok(())
}
