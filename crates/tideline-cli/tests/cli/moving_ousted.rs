//! Escaping from a dossier whose hostile admin has removed the mover first.

use std::fs;

use anyhow::Result;
use serde_json::json;
use tideline_harness::Sandbox;

use crate::{
    colleague, founder,
    moving_steps::{concerns, gets_news, id_of, purge},
    refusal,
    trustees::{share, trustees},
};

#[test]
fn a_hostile_admin_cannot_prevent_a_move_by_removing_the_mover_first() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mal = founder(&sandbox)?;
    let ben = colleague(&sandbox, &mal, "Ben", "editor")?;
    let mut ann = colleague(&sandbox, &mal, "Anna", "admin")?;
    let old = id_of(&ann)?;
    fs::write(sandbox.path().join("scan"), "scanned")?;
    ann.run("edit d notes --at 8 --insert ' turns'")?;
    ann.run("attach d scan")?;
    ben.receive("d", &ann)?;
    ben.run("edit d notes --at 14 --insert ' at six'")?;
    mal.receive("d", &ben)?;
    mal.run("edit d notes --at 0 --insert 'Now. '")?;
    [&ann, &ben].iter().try_for_each(|it| purge(&sandbox, &mal, it))?;
    mal.run("edit d notes --at 0 --insert 'Mine. '")?;
    [&ann, &ben].iter().try_for_each(|it| it.receive("d", &mal))?;
    assert_eq!(ann.run("cat d notes")?, "Mine. Now. The tide");

    assert!(refusal(&ann, "move d --only Ben --yes")?.contains("--despite-removal"));
    assert!(refusal(&ben, "move d --despite-removal --yes")?.contains("admin"));
    let new = ann.field("move d --only Ben --despite-removal", "dossier")?;
    assert_eq!(ann.run(&format!("cat {new} notes"))?, "Now. The tide turns at six");
    ann.run(&format!("fetch {new} scan fetched"))?;
    let members = json!({ &ann.key: "admin", &ben.key: "editor" });
    assert_eq!(ann.json(&format!("members {new}"))?["members"], members);
    assert!(ann.run(&format!("status {new}"))?.contains("“Mine. ”"), "what was left is listed");

    ann.up()?;
    assert!(gets_news(&ben, &ann, &new)? && !gets_news(&mal, &ann, &new)?);
    assert!(!concerns(&ben, &new)?.contains(&"barred".into()));
    assert!(ben.json(&format!("status {old}"))?["moved"].is_null(), "nobody is told to follow");
    Ok(())
}

#[test]
fn such_a_move_leaves_out_the_remover_and_whoever_else_has_been_removed() -> Result<()> {
    for is_demoted in [false, true] {
        let sandbox = Sandbox::new()?;
        let mal = founder(&sandbox)?;
        let ben = colleague(&sandbox, &mal, "Ben", "editor")?;
        colleague(&sandbox, &mal, "Dee", "editor")?;
        let ann = colleague(&sandbox, &mal, "Anna", "admin")?;
        mal.run(match is_demoted {
            true => "grant d Anna --role editor --yes",
            false => "revoke d Anna --yes",
        })?;
        mal.run("revoke d Dee --yes")?;
        ann.receive("d", &mal)?;
        is_demoted.then(|| ann.run("edit d notes --at 8 --insert ' turns'")).transpose()?;
        let text = ann.run("cat d notes")?;

        let new = ann.field("move d --despite-removal", "dossier")?;
        let members = json!({ &ann.key: "admin", &ben.key: "editor" });
        assert_eq!(ann.json(&format!("members {new}"))?["members"], members);
        assert_eq!(ann.run(&format!("cat {new} notes"))?, text);
    }
    Ok(())
}

#[test]
fn nor_can_a_hostile_quorum_by_making_that_removal_final() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let [mal, max, mut ann] = trustees(&sandbox, ["Mal", "Max", "Ann"])?;
    let ben = colleague(&sandbox, &ann, "Ben", "editor")?;
    mal.receive("d", &ann)?;
    mal.run("revoke d Ann --yes")?;
    ann.receive("d", &mal)?;
    ann.run("contest d --yes")?;
    for trustee in [&mal, &max] {
        trustee.run("confirm d Ann --yes")?;
        share(&[&mal, &max])?;
    }
    ann.receive("d", &mal)?;
    assert_eq!(ann.json("members d")?["removed"][&ann.key], "final");
    let new = ann.field("move d --only Ben --despite-removal", "dossier")?;
    ann.up()?;
    assert!(gets_news(&ben, &ann, &new)? && !gets_news(&max, &ann, &new)?);
    Ok(())
}

#[test]
fn nor_by_undoing_her_grant_or_by_seating_her_again_to_remove_her_twice() -> Result<()> {
    for is_grant_undone in [true, false] {
        let sandbox = Sandbox::new()?;
        let mal = founder(&sandbox)?;
        let ben = colleague(&sandbox, &mal, "Ben", "editor")?;
        let max = colleague(&sandbox, &mal, "Max", "admin")?;
        let mut ann = colleague(&sandbox, &max, "Anna", "admin")?;
        ann.run("edit d notes --at 8 --insert ' turns'")?;
        mal.receive("d", &ann)?;
        purge(&sandbox, &mal, if is_grant_undone { &max } else { &ann })?;
        if !is_grant_undone {
            max.receive("d", &mal)?;
            max.run(&format!("grant d {} --role admin --yes", ann.key))?;
            purge(&sandbox, &max, &ann)?;
            mal.receive("d", &max)?;
        }
        ann.receive("d", &mal)?;
        let new = ann.field("move d --only Ben --despite-removal", "dossier")?;
        assert_eq!(ann.run(&format!("cat {new} notes"))?, "The tide turns");
        ann.up()?;
        assert!(gets_news(&ben, &ann, &new)? && !gets_news(&mal, &ann, &new)?);
    }
    Ok(())
}

#[test]
fn an_earlier_removal_is_not_undone_at_a_colleagues_cost_but_its_author_stays_behind() -> Result<()>
{
    let sandbox = Sandbox::new()?;
    let mal = founder(&sandbox)?;
    let ben = colleague(&sandbox, &mal, "Ben", "editor")?;
    let max = colleague(&sandbox, &mal, "Max", "admin")?;
    let ann = colleague(&sandbox, &mal, "Anna", "admin")?;
    ann.run("edit d notes --at 8 --insert ' turns'")?;
    purge(&sandbox, &mal, &ann)?;
    max.receive("d", &mal)?;
    max.run(&format!("grant d {} --role admin --yes", ann.key))?;
    ben.receive("d", &max)?;
    ben.run("edit d notes --at 0 --insert 'Later. '")?;
    max.receive("d", &ben)?;
    max.run("revoke d Anna --yes")?;
    ann.receive("d", &max)?;
    let new = ann.field("move d --despite-removal", "dossier")?;
    assert_eq!(ann.run(&format!("cat {new} notes"))?, "Later. The tide");
    let members = json!({ &ann.key: "admin", &ben.key: "editor" });
    assert_eq!(ann.json(&format!("members {new}"))?["members"], members);
    Ok(())
}
