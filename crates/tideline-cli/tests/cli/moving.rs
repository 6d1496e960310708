//! Moving the work to a new dossier, and following it there.

use std::{fs, process::Stdio};

use anyhow::{Result, bail};
use serde_json::json;
use tideline_core::{OpId, Setting};
use tideline_disk_faults::copy_home;
use tideline_harness::{Laptop, Sandbox};
use tideline_store::Home;

use crate::{colleague, founder, refusal, trustees::trustees, write_unchecked};

fn id_of(laptop: &Laptop) -> Result<String> {
    laptop.field("status d", "dossier")
}

#[test]
fn a_move_takes_the_text_and_the_people_and_leaves_the_history() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let [ann, mut ben, cat] = trustees(&sandbox, ["Ann", "Ben", "Cat"])?;
    let mut dee = colleague(&sandbox, &ben, "Dee", "editor")?;
    let eve = colleague(&sandbox, &ben, "Eve", "reader")?;
    let fay = colleague(&sandbox, &ben, "Fay", "editor")?;
    dee.run("edit d notes --at 8 --insert ' turns ☂'")?;
    ben.receive("d", &dee)?;
    ben.run("revoke d Cat --yes")?;
    let old = id_of(&ben)?;
    assert!(refusal(&dee, "move d --yes")?.contains("admin"));
    assert!(refusal(&ben, "move d --trustee Dee --yes")?.contains("cannot be a trustee"));
    assert!(refusal(&ben, "move d")?.contains("nothing was signed"));

    let new = ben.field("move d --without Fay", "dossier")?;
    assert_eq!(id_of(&ben)?, new, "the name goes with the work");
    let roles =
        json!({ &ann.key: "admin", &ben.key: "admin", &dee.key: "editor", &eve.key: "reader" });
    assert_eq!(ben.json("members d")?, json!({ "members": roles, "removed": {} }));
    assert_eq!(ben.json("trustees d")?["trustees"], json!([ben.key, ann.key]));
    assert!(!ben.run("log d")?.contains(&cat.key) && !ben.run("log d")?.contains(&fay.key));

    ben.up()?;
    dee.up()?;
    dee.sync(&old, &ben)?;
    assert_eq!(dee.json("list")?.as_array().map(Vec::len), Some(1), "nobody follows unasked");
    assert!(dee.run("status d")?.contains(&format!("Ben ({:.8}) has moved the work", ben.key)));
    assert_eq!(dee.field("follow d", "dossier")?, new);
    assert_eq!(dee.field("status d", "digest")?, ben.field("status d", "digest")?);
    assert_eq!(dee.run("cat d notes")?, "The tide turns ☂");
    assert!(dee.run("members d")?.contains("Eve"));
    dee.run("edit d notes --at 0 --insert 'Now. '")?;
    assert_eq!(dee.run(&format!("cat {old} notes"))?, "The tide turns ☂");
    assert!(dee.run(&format!("log {old}"))?.contains(&cat.key));
    Ok(())
}

#[test]
fn work_that_missed_the_move_is_named_whenever_it_was_written() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    let ben = colleague(&sandbox, &ann, "Ben", "editor")?;
    let old = id_of(&ann)?;
    ben.run("edit d other --at 0 --insert copied")?;
    ann.receive("d", &ben)?;
    ben.run("edit d notes --at 0 --insert offline")?;
    ann.run("move d --yes")?;
    assert_eq!(ann.json(&format!("status {old}"))?["moved"]["left_behind"], json!([]));

    ben.receive(&old, &ann)?;
    assert!(ben.run("edit d notes --at 7 --insert ' and later'")?.contains("has moved"));
    ann.receive(&old, &ben)?;
    for laptop in [&ann, &ben] {
        let status = laptop.json(&format!("status {old}"))?;
        let [work] = &status["moved"]["left_behind"].as_array().unwrap()[..] else { panic!() };
        assert_eq!(work["excerpt"], "“offline and later”");
        assert_eq!(work["author"]["name"], "Ben");
    }
    ann.run(&format!("move {old} --call-off"))?;
    assert!(ann.json(&format!("status {old}"))?["moved"].is_null());
    Ok(())
}

#[test]
fn a_removal_that_missed_the_move_is_named() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    colleague(&sandbox, &ann, "Cat", "editor")?;
    colleague(&sandbox, &ann, "Dee", "editor")?;
    let ben = colleague(&sandbox, &ann, "Ben", "admin")?;
    let old = id_of(&ann)?;
    ann.run("revoke d Cat --yes")?;
    ben.run("revoke d Dee --yes")?;
    ann.run("move d --yes")?;

    ben.receive(&old, &ann)?;
    ann.receive(&old, &ben)?;
    for laptop in [&ann, &ben] {
        let status = laptop.json(&format!("status {old}"))?;
        let [missed] = &status["moved"]["missed_removals"].as_array().unwrap()[..] else {
            panic!()
        };
        assert_eq!(missed["name"], "Dee");
    }
    assert!(ben.run("status d")?.contains("missed the move"));
    Ok(())
}

#[test]
fn a_dossier_is_not_moved_twice_unless_the_first_move_is_called_off() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    let ben = colleague(&sandbox, &ann, "Ben", "admin")?;
    let old = id_of(&ann)?;
    ann.run("move d --yes")?;
    ben.receive(&old, &ann)?;
    assert!(refusal(&ben, "move d --yes")?.contains("tideline follow"));
    ben.run("move d --call-off")?;
    ben.run("move d --yes")?;
    Ok(())
}

#[test]
fn only_a_sitting_admin_points_the_members_anywhere() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    let ben = colleague(&sandbox, &ann, "Ben", "editor")?;
    let cat = colleague(&sandbox, &ann, "Cat", "admin")?;
    let old = id_of(&ann)?;
    let is_moved = || Ok::<_, anyhow::Error>(!ann.json("status d")?["moved"].is_null());
    write_unchecked(&sandbox, &ben, |dossier, signer| {
        let edit = dossier.now().set(Setting::MovedTo(Some(OpId([7; 32]))));
        let mut author = dossier.author(signer, 0);
        author.edit(&edit)?;
        Ok(author.seal()?.commit())
    })?;
    ann.receive("d", &ben)?;
    assert!(!is_moved()?);

    cat.run("move d --yes")?;
    ann.receive(&old, &cat)?;
    assert!(is_moved()?);
    let pointer = ann.run("log d")?.lines().last().map(serde_json::from_str::<serde_json::Value>);
    let pointer = pointer.transpose()?.unwrap_or_default();
    ann.run(&format!("revoke d Cat --since {} --yes", pointer["id"].as_str().unwrap_or_default()))?;
    assert!(!is_moved()?);
    assert!(refusal(&ann, "follow d --yes")?.contains("has not moved"));
    Ok(())
}

/// A founder whose `move` was killed when the new dossier was on the disk, but before the old one
/// pointed at it. Also gives the id of the old one.
fn killed_in_mid_move(sandbox: &Sandbox) -> Result<(Laptop<'_>, String)> {
    let ann = founder(sandbox)?;
    colleague(sandbox, &ann, "Ben", "editor")?;
    ann.run(&format!("edit d long --at 0 --insert {}", "ebb".repeat(40_000)))?;
    let (old, home) = (id_of(&ann)?, Home::open(ann.home())?);
    let backup = sandbox.path().join("backup");
    copy_home(ann.home(), &backup)?;
    for _ in 0..20 {
        let mut moving = ann.command("move d --yes")?.stdout(Stdio::null()).spawn()?;
        while home.dossiers()?.len() < 2 && moving.try_wait()?.is_none() {}
        moving.kill()?;
        moving.wait()?;
        if ann.json(&format!("status {old}"))?["moved"].is_null() {
            assert_eq!(home.dossiers()?.len(), 2);
            return Ok((ann, old));
        }
        fs::remove_dir_all(ann.home())?;
        copy_home(&backup, ann.home())?;
    }
    bail!("every move finished before it could be killed")
}

#[test]
fn running_a_killed_move_again_finishes_it() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let (ann, old) = killed_in_mid_move(&sandbox)?;
    let new = ann.field(&format!("move {old} --yes"), "dossier")?;
    assert_eq!(ann.json("list")?.as_array().map(Vec::len), Some(2));
    assert_eq!(id_of(&ann)?, new);
    assert_eq!(ann.run("cat d notes")?, "The tide");
    assert_eq!(ann.json("list d")?.as_array().map(Vec::len), Some(2));
    Ok(())
}

#[test]
fn a_killed_move_is_not_finished_with_people_or_text_that_are_out_of_date() -> Result<()> {
    for (text, options) in [("", "--without Ben"), (" turns", "")] {
        let sandbox = Sandbox::new()?;
        let (ann, old) = killed_in_mid_move(&sandbox)?;
        if !text.is_empty() {
            ann.run(&format!("edit {old} notes --at 8 --insert '{text}'"))?;
        }
        let new = ann.field(&format!("move {old} --yes {options}"), "dossier")?;
        assert_eq!(ann.run("cat d notes")?, format!("The tide{text}"));
        assert_eq!(ann.run("members d")?.contains("Ben"), options.is_empty());
        for id in Home::open(ann.home())?.dossiers()?.into_iter().map(|id| OpId(id).to_string()) {
            assert!(id == new || ann.json(&format!("status {id}"))?["moved"]["to"] == new);
        }
    }
    Ok(())
}
