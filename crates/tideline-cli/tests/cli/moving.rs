//! Moving the work to a new dossier, and following it there.

use anyhow::Result;
use serde_json::json;
use tideline_core::{OpId, Setting};
use tideline_harness::{Laptop, Sandbox};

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
