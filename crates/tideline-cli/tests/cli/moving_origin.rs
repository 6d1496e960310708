//! What the new dossier makes of that which happens in the old one, and misses the move.

use std::fs;

use anyhow::Result;
use serde_json::Value;
use tideline_harness::{Laptop, Sandbox};

use crate::{colleague, founder, moving::id_of, refusal};

/// Whether `reader` can get what `holder` writes now in a dossier, by a ticket to their running peer.
pub fn gets_news(reader: &Laptop, holder: &Laptop, dossier: &str) -> Result<bool> {
    let news = format!("NEWS{}.", holder.json(&format!("status {dossier}"))?["operations"]);
    holder.run(&format!("edit {dossier} notes --at 0 --insert {news}"))?;
    _ = reader.run(&format!("join {}", holder.field(&format!("ticket {dossier}"), "ticket")?));
    _ = reader.sync(dossier, holder);
    Ok(reader.run(&format!("cat {dossier} notes")).is_ok_and(|text| text.contains(&news)))
}

/// The concerns of the alerts about moves that `laptop` has in a dossier.
fn concerns(laptop: &Laptop, dossier: &str) -> Result<Vec<String>> {
    let wanted =
        ["doubtful_move", "barred", "missed_removal", "work_left_behind", "withdrawn_work"];
    let status = laptop.json(&format!("status {dossier}"))?;
    let all = status["alerts"].as_array().into_iter().flatten().map(|it| &it["concern"]);
    Ok(all.filter_map(Value::as_str).filter(|it| wanted.contains(it)).map(String::from).collect())
}

#[test]
fn a_removal_that_missed_the_move_bars_its_subject_until_it_is_waived_or_repeated() -> Result<()> {
    for is_running in [false, true] {
        let sandbox = Sandbox::new()?;
        let mut ann = founder(&sandbox)?;
        let mal = colleague(&sandbox, &ann, "Mal", "editor")?;
        let ben = colleague(&sandbox, &ann, "Ben", "admin")?;
        let old = id_of(&ann)?;
        ben.run("revoke d Mal --yes")?;
        let new = ann.field("move d --yes", "dossier")?;
        if is_running {
            ann.up()?;
            assert!(gets_news(&mal, &ann, &new)?);
        }
        ann.receive(&old, &ben)?;
        if !is_running {
            ann.up()?;
        }
        assert!(!gets_news(&mal, &ann, &new)?);
        ann.run("move d --dismiss")?;
        assert_eq!(concerns(&ann, &new)?, ["barred"]);

        ann.run(if is_running { "move d --waive Mal" } else { "revoke d Mal --yes" })?;
        assert!(concerns(&ann, &new)?.is_empty());
        assert_eq!(gets_news(&mal, &ann, &new)?, is_running);
    }
    Ok(())
}

#[test]
fn the_move_of_an_admin_who_was_then_removed_is_followed_only_by_an_override() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    let mut mal = colleague(&sandbox, &ann, "Mal", "admin")?;
    let mut ben = colleague(&sandbox, &ann, "Ben", "editor")?;
    let old = id_of(&ann)?;
    mal.receive("d", &ann)?;
    let new = mal.field("move d --trustee Mal", "dossier")?;
    ann.receive(&old, &mal)?;
    ann.run("revoke d Mal --yes")?;
    ben.receive("d", &ann)?;
    mal.up()?;
    ben.up()?;
    _ = ben.sync(&old, &mal);
    assert!(ben.json("status d")?["moved"].is_null());
    assert_eq!(concerns(&ben, &old)?, ["doubtful_move"]);
    assert!(refusal(&ben, "follow d --yes")?.contains("no longer an admin"));
    assert!(ben.json("follow d").is_err());
    assert!(ben.json("edit d notes --at 0 --insert x")?["caveat"].is_null());

    ben.run(&format!("follow d --yes --despite-doubt {new:.12}"))?;
    assert_eq!(concerns(&ben, &new)?[..2], ["barred", "doubtful_move"]);
    ann.run("move d --yes")?;
    Ok(())
}

#[test]
fn a_removed_mover_reads_nothing_new_from_those_who_followed_nor_does_his_puppet() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    let mut ben = colleague(&sandbox, &ann, "Ben", "editor")?;
    let mal = colleague(&sandbox, &ann, "Mal", "admin")?;
    let old = id_of(&ann)?;
    let new = mal.field("move d --yes", "dossier")?;
    let puppet = Laptop::new(&sandbox, "Puppet")?;
    mal.run(&format!("grant d {} --role admin --yes", puppet.key))?;
    ann.run("revoke d Mal --yes")?;
    for dossier in [&old, &new] {
        puppet.receive(dossier, &mal)?;
        ben.receive(dossier, &mal)?;
    }
    for laptop in [&ben, &puppet] {
        laptop.receive(&old, &ann)?;
    }
    assert!(refusal(&puppet, &format!("move {new} --waive Mal"))?.contains("another admin"));
    assert_eq!(concerns(&ben, &old)?, ["doubtful_move"]);
    assert_eq!(concerns(&ben, &new)?, ["barred", "doubtful_move"]);
    ben.up()?;
    assert!(!gets_news(&mal, &ben, &new)? && !gets_news(&puppet, &ben, &new)?);
    assert!(gets_news(&ann, &ben, &new)?);

    // No bar stops a permission operation, even one by someone who is barred.
    mal.run(&format!("revoke {new} {} --yes", puppet.key))?;
    _ = mal.sync(&new, &ben);
    assert!(ben.json(&format!("members {new}"))?["members"][&puppet.key].is_null());
    Ok(())
}

#[test]
fn a_hostile_admin_can_neither_prevent_an_escape_nor_bar_those_who_made_it() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mal = founder(&sandbox)?;
    let mut ben = colleague(&sandbox, &mal, "Ben", "editor")?;
    let mut ann = colleague(&sandbox, &mal, "Anna", "admin")?;
    let old = id_of(&ann)?;
    for laptop in [&mal, &ann] {
        laptop.run(&format!("edit d notes --at 4 --delete 4 --insert {}", &laptop.key[..4]))?;
    }
    colleague(&sandbox, &mal, "Puppet", "admin")?;
    mal.run("move d --yes")?;
    ann.receive(&old, &mal)?;
    assert!(refusal(&ann, "move d --only Ben --yes")?.contains("--despite-earlier-move"));
    let new = ann.field("move d --only Ben --despite-earlier-move", "dossier")?;
    assert_eq!(ann.json("members d")?["members"].as_object().map(|it| it.len()), Some(2));

    for who in [&ann.key, &ben.key] {
        mal.run(&format!("revoke {old} {who} --yes"))?;
    }
    for laptop in [&ann, &ben] {
        laptop.receive(&old, &mal)?;
    }
    ann.up()?;
    assert!(gets_news(&ben, &ann, &new)? && !gets_news(&mal, &ann, &new)?);
    assert_eq!(concerns(&ann, &new)?[..2], ["missed_removal", "doubtful_move"]);
    ann.run(&format!("move {new} --dismiss"))?;
    assert!(concerns(&ann, &new)?.is_empty());
    ann.down()?;
    ben.up()?;
    assert!(gets_news(&ann, &ben, &new)?);
    Ok(())
}

#[test]
fn the_loser_of_two_rival_moves_is_told_in_both_dossiers() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    let ben = colleague(&sandbox, &ann, "Ben", "admin")?;
    let old = id_of(&ann)?;
    let made = [ann.field("move d --yes", "dossier")?, ben.field("move d --yes", "dossier")?];
    ann.receive(&old, &ben)?;
    ben.receive(&old, &ann)?;
    let winner = ann.json(&format!("status {old}"))?["moved"]["to"].clone();
    for (laptop, new) in [&ann, &ben].into_iter().zip(made) {
        assert_eq!(concerns(laptop, &old)?, ["doubtful_move"]);
        assert_eq!(laptop.run(&format!("status {new}"))?.contains("that move won"), winner != new);
    }
    Ok(())
}

#[test]
fn text_that_was_copied_and_then_excluded_is_quoted_in_the_new_dossier() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    let mal = colleague(&sandbox, &ann, "Mal", "editor")?;
    let ben = colleague(&sandbox, &ann, "Ben", "admin")?;
    let old = id_of(&ann)?;
    ben.run("revoke d Mal --yes")?;
    mal.run("edit d notes --at 0 --insert 'We admit the fraud.'")?;
    ann.receive("d", &mal)?;
    let new = ann.field("move d --yes", "dossier")?;
    ann.receive(&old, &ben)?;
    assert_eq!(concerns(&ann, &new)?, ["barred", "withdrawn_work"]);
    for dossier in [old, new] {
        assert!(ann.run(&format!("status {dossier}"))?.contains("“We admit the fraud.”"));
    }
    Ok(())
}

#[test]
fn work_that_missed_the_move_is_listed_in_the_new_dossier_and_copied_across_once() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    ann.run("edit d other --at 0 --insert Untouched")?;
    let ben = colleague(&sandbox, &ann, "Ben", "editor")?;
    let old = id_of(&ann)?;
    fs::write(sandbox.path().join("scan"), "scanned")?;
    ben.run("edit d notes --at 8 --insert ' turns'")?;
    ben.run("attach d scan")?;
    let new = ann.field("move d --yes", "dossier")?;
    ben.receive(&old, &ann)?;
    ben.receive(&new, &ann)?;
    assert_eq!(concerns(&ben, &new)?, ["work_left_behind"]);

    let copied = ben.json("move d --copy-missed")?["copied"].clone();
    assert_eq!(copied, serde_json::json!(["notes (missed the move)", "scan"]));
    assert_eq!(ben.run("cat d 'notes (missed the move)'")?, "The tide turns");
    ben.run("fetch d scan fetched")?;
    assert!(ben.run("move d --copy-missed")?.contains("Nothing is left"));
    Ok(())
}

#[test]
fn an_admin_who_was_left_out_cannot_lift_a_bar_from_the_old_dossier() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    let dee = colleague(&sandbox, &ann, "Dee", "editor")?;
    let mal = colleague(&sandbox, &ann, "Mal", "admin")?;
    let ben = colleague(&sandbox, &ann, "Ben", "admin")?;
    let old = id_of(&ann)?;
    let new = ann.field("move d --without Mal", "dossier")?;
    ben.run("revoke d Dee --yes")?;
    mal.receive(&old, &ben)?;
    mal.run(&format!("grant d {} --role editor --yes", dee.key))?;
    ann.receive(&old, &mal)?;
    assert_eq!(ann.json(&format!("members {old}"))?["members"][&dee.key], "editor");
    ann.up()?;
    assert!(!gets_news(&dee, &ann, &new)?);
    Ok(())
}

#[test]
fn a_removal_that_was_undone_before_the_move_bars_nobody() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    let dee = colleague(&sandbox, &ann, "Dee", "editor")?;
    ann.run("revoke d Dee --yes")?;
    let mal = colleague(&sandbox, &ann, "Mal", "admin")?;
    mal.run(&format!("grant d {} --role editor --yes", dee.key))?;
    ann.receive("d", &mal)?;
    let old = id_of(&ann)?;
    let new = ann.field("move d --without Mal", "dossier")?;
    assert!(concerns(&ann, &new)?.is_empty());
    mal.run("revoke d Dee --yes")?;
    ann.receive(&old, &mal)?;
    assert_eq!(concerns(&ann, &new)?, ["missed_removal"]);
    Ok(())
}

#[test]
#[should_panic(expected = "Mal read new text through a colleague")] // Known bug.
fn a_bar_holds_at_a_colleague_who_has_only_the_new_dossier() {
    let reads_through_cat = || -> Result<bool> {
        let sandbox = Sandbox::new()?;
        let ann = founder(&sandbox)?;
        let mal = colleague(&sandbox, &ann, "Mal", "editor")?;
        let ben = colleague(&sandbox, &ann, "Ben", "admin")?;
        let old = id_of(&ann)?;
        ben.run("revoke d Mal --yes")?;
        let new = ann.field("move d --yes", "dossier")?;
        ann.receive(&old, &ben)?;
        ann.run("edit d notes --at 0 --insert Secret")?;
        let mut cat = colleague(&sandbox, &ann, "Cat", "editor")?;
        cat.up()?;
        gets_news(&mal, &cat, &new)?;
        Ok(mal.run(&format!("cat {new} notes")).is_ok_and(|text| text.contains("Secret")))
    };
    assert!(!reads_through_cat().unwrap(), "Mal read new text through a colleague");
}
