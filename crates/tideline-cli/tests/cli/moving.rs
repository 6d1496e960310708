//! Moving the work to a new dossier, and following it there.

use std::{
    fs,
    process::Stdio,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use serde_json::json;
use tideline_core::{Anchor, OpId, Setting};
use tideline_harness::{Laptop, Sandbox};
use tideline_store::Home;

use crate::{
    colleague, copy_of, founder,
    moving_steps::{die_before_pointing, gets_news, id_of, log_of, signer_of},
    refusal,
    trustees::trustees,
    write_unchecked,
};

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
    let people = [&ann, &ben, &dee, &eve].map(|it| json!({ "name": it.name, "keys": [it.key] }));
    assert_eq!(
        ben.json("members d")?,
        json!({ "members": roles, "removed": {}, "people": people })
    );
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
fn whoever_has_followed_can_be_followed_while_the_mover_is_away() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    let others = ["Ben", "Cat", "Dee"].map(|name| colleague(&sandbox, &ann, name, "editor"));
    let mut others = others.into_iter().collect::<Result<Vec<_>>>()?;
    let mut eve = colleague(&sandbox, &ann, "Eve", "editor")?;
    let (old, new) = (id_of(&ann)?, ann.field("move d", "dossier")?);
    // A ticket has room for only the first few by key.
    others.sort_by(|one, other| one.key.cmp(&other.key));
    others[2].receive(&new, &ann)?;
    eve.receive(&old, &ann)?;
    eve.up()?;
    for other in &mut others {
        other.receive(&old, &ann)?;
        other.up()?;
        eve.sync(&old, other)?;
    }
    assert_eq!(eve.field("follow d", "dossier")?, new);
    Ok(())
}

#[test]
fn following_does_not_wait_for_a_connection_that_has_died() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    let mut ben = colleague(&sandbox, &ann, "Ben", "editor")?;
    let mut eve = colleague(&sandbox, &ann, "Eve", "editor")?;
    let (old, new) = (id_of(&ann)?, ann.field("move d", "dossier")?);
    ben.receive(&old, &ann)?;
    [&mut ann, &mut eve].into_iter().try_for_each(Laptop::up)?;
    eve.sync(&old, &ann)?;
    // Eve must dial Ann afresh, so Ben is asked first.
    eve.down()?;
    [&mut ben, &mut eve].into_iter().try_for_each(Laptop::up)?;
    eve.sync(&old, &ben)?;
    ben.process()?.pause()?;
    let start = Instant::now();
    assert_eq!(eve.field("follow d", "dossier")?, new);
    assert!(start.elapsed() < Duration::from_secs(10), "it took {:?}", start.elapsed());
    ben.process()?.resume()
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

/// A founder whose `move` was killed in that way, and the id of the old dossier.
fn killed_in_mid_move(sandbox: &Sandbox) -> Result<(Laptop<'_>, String)> {
    let ann = founder(sandbox)?;
    colleague(sandbox, &ann, "Ben", "editor")?;
    ann.run(&format!("edit d long --at 0 --insert {}", "ebb".repeat(40_000)))?;
    let old = id_of(&ann)?;
    die_before_pointing(&ann, &old)?;
    assert!(ann.json(&format!("status {old}"))?["moved"].is_null());
    assert_eq!(Home::open(ann.home())?.dossiers()?.len(), 2);
    Ok((ann, old))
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

#[test]
fn a_move_that_is_killed_as_its_dossier_appears_is_whole_in_the_end() -> Result<()> {
    for _ in 0..3 {
        let sandbox = Sandbox::new()?;
        let (ann, long) = (founder(&sandbox)?, "ebb".repeat(40_000));
        colleague(&sandbox, &ann, "Ben", "editor")?;
        ann.run(&format!("edit d long --at 0 --insert {long}"))?;
        let (old, home) = (id_of(&ann)?, Home::open(ann.home())?);
        let mut moving = ann.command("move d --yes")?.stdout(Stdio::null()).spawn()?;
        while home.dossiers()?.len() < 2 && moving.try_wait()?.is_none() {}
        moving.kill()?;
        moving.wait()?;
        if ann.json(&format!("status {old}"))?["moved"].is_null() {
            ann.run(&format!("move {old} --yes"))?;
        }
        assert_eq!(ann.json("list")?.as_array().map(Vec::len), Some(2));
        assert!(id_of(&ann)? != old && ann.run("cat d long")? == long);
        assert!(ann.run("members d")?.contains("Ben"));
        ann.run("verify d")?;
    }
    Ok(())
}

#[test]
fn a_killed_move_is_finished_by_a_running_peer_whatever_was_typed_in_the_new_dossier() -> Result<()>
{
    let sandbox = Sandbox::new()?;
    let (mut ann, old) = killed_in_mid_move(&sandbox)?;
    let mut ids = Home::open(ann.home())?.dossiers()?.into_iter().map(|id| OpId(id).to_string());
    let made = ids.find(|id| *id != old).unwrap();
    ann.up()?;
    ann.run(&format!("edit {made} aside --at 0 --insert 'Is it all here?'"))?;
    assert!(ann.run(&format!("status {made}"))?.contains("no word of the move"));
    assert_eq!(ann.field(&format!("move {old} --yes"), "dossier")?, made);
    assert_eq!(ann.run("cat d notes")? + &ann.run("cat d aside")?, "The tideIs it all here?");
    assert!(ann.run("members d")?.contains("Ben") && !ann.run("status d")?.contains("no word"));
    Ok(())
}

#[test]
fn what_others_sign_after_the_cut_is_listed_and_does_not_hold_up_a_move() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    let ben = colleague(&sandbox, &ann, "Ben", "admin")?;
    let old = id_of(&ann)?;
    die_before_pointing(&ann, &old)?;
    ben.run("edit d notes --at 0 --insert Late")?;
    // This brings his edit into the past of the permissions, but changes nobody's role.
    let cat = colleague(&sandbox, &ben, "Cat", "reader")?;
    ben.run(&format!("revoke d {} --yes", cat.key))?;
    ann.receive(&old, &ben)?;
    ann.run(&format!("move {old} --yes"))?;
    assert_eq!(ann.json("list")?.as_array().map(Vec::len), Some(2));
    assert!(ann.run("cat d notes")? == "The tide" && ann.run("status d")?.contains("“Late”"));
    Ok(())
}

/// Moves Ann's large dossier, and runs a command while it is being copied. Gives the new one's id.
fn move_during(sandbox: &Sandbox, ann: &mut Laptop, line: &str) -> Result<String> {
    crate::import(sandbox, ann, "transcript", 4 << 20)?;
    let old = id_of(ann)?;
    ann.up()?;

    let api = ann.process()?.api();
    let new = thread::scope(|scope| {
        let moving = scope
            .spawn(|| api.post::<serde_json::Value>(&format!("/dossiers/{old}/move"), &json!({})));
        let outcome = ann.run(&line.replace("OLD", &old));
        outcome.and_then(|_| moving.join().ok().context("the request panicked"))
    })??;
    Ok(new["dossier"].as_str().context("no dossier")?.into())
}

#[test]
fn what_the_mover_saves_during_a_move_is_copied_or_listed() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    let new = move_during(&sandbox, &mut ann, "edit OLD notes --at 0 --insert Pier")?;
    assert_eq!(id_of(&ann)?, new);
    assert!(ann.run("cat d notes")?.contains("Pier") != ann.run("status d")?.contains("“Pier”"));
    assert_eq!(ann.json("list")?.as_array().map(Vec::len), Some(2));
    Ok(())
}

#[test]
fn a_mover_who_types_all_through_a_move_loses_no_word_unlisted() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    crate::import(&sandbox, &ann, "transcript", 4 << 20)?;
    let (old, mut words) = (id_of(&ann)?, Vec::new());
    ann.up()?;
    let api = ann.process()?.api();
    let is_moved = thread::scope(|scope| {
        let path = format!("/dossiers/{old}/move");
        let moving = scope.spawn(move || api.post::<serde_json::Value>(&path, &json!({})).is_ok());
        while !moving.is_finished() {
            let word = format!("w{}w", words.len());
            ann.run(&format!("edit {old} notes --at 0 --insert {word}"))?;
            words.push(word);
        }
        moving.join().ok().context("the request panicked")
    })?;
    if !is_moved {
        ann.run(&format!("move {old} --yes"))?;
    }
    assert_eq!(ann.json("list")?.as_array().map(Vec::len), Some(2));
    let (copied, listed) = (ann.run("cat d notes")?, ann.run("status d")?);
    assert!(words.iter().all(|it| copied.contains(it) || listed.contains(it)));
    Ok(())
}

#[test]
fn someone_whom_the_mover_removes_during_a_move_reads_nothing_new() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    let mal = colleague(&sandbox, &ann, "Mal", "editor")?;
    let new = move_during(&sandbox, &mut ann, "revoke OLD Mal --yes")?;
    assert!(!gets_news(&mal, &ann, &new)?);
    Ok(())
}

#[test]
fn a_damaged_copy_is_not_moved_until_it_is_mended() -> Result<()> {
    for line in ["edit d notes --at 0 --insert Pier", "revoke d Mal --yes"] {
        let sandbox = Sandbox::new()?;
        let ann = founder(&sandbox)?;
        let mal = colleague(&sandbox, &ann, "Mal", "editor")?;
        let ben = colleague(&sandbox, &ann, "Ben", "reader")?;
        let log = log_of(&ann, &id_of(&ann)?)?;
        let earlier = fs::read(&log)?;
        ann.run(line)?;
        ben.receive("d", &ann)?;
        fs::write(log, earlier)?;
        crate::proofs::lose_spares(&ann)?;
        assert!(refusal(&ann, "move d --yes")?.contains("damaged"));
        assert_eq!(ann.json("list")?.as_array().map(Vec::len), Some(1));

        ann.receive("d", &ben)?;
        ann.run("move d --yes")?;
        let is_member = ann.json("members d")?["members"][&mal.key].is_string();
        assert_eq!(
            [ann.run("cat d notes")?.contains("Pier"), is_member],
            [line.contains("Pier"); 2]
        );
    }
    Ok(())
}

#[test]
fn a_collision_stays_marked_in_the_new_dossier_until_someone_chooses() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    ann.run("edit d deed --at 0 --insert 'It is sold. The fee is 400 pounds. It is due.'")?;
    let ben = colleague(&sandbox, &ann, "Ben", "editor")?;
    ann.run("edit d deed --at 23 --delete 3 --insert 500")?;
    ben.run("edit d deed --at 23 --delete 3 --insert 900")?;
    ann.receive("d", &ben)?;
    let garbled = ann.json("collisions d")?["listed"][0]["text"].clone();
    assert!(ann.run("move d --yes")?.contains("1 collision will stay marked"));

    let collisions = ann.json("collisions d")?;
    assert_eq!((&collisions["total"], &collisions["listed"][0]["text"]), (&json!(1), &garbled));
    ann.run(&format!(
        "choose d {} --text 'The fee is 500 pounds.'",
        collisions["listed"][0]["id"]
    ))?;
    assert_eq!(ann.json("collisions d")?["total"], 0);
    Ok(())
}

#[test]
fn namesakes_with_the_longest_names_are_moved() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let (ann, name) = (founder(&sandbox)?, "n".repeat(1024));
    let ben = colleague(&sandbox, &ann, "Ben", "editor")?;
    fs::write(sandbox.path().join("scan"), "scanned")?;
    for laptop in [&ann, &ben] {
        laptop.run(&format!("edit d {name} --at 0 --insert {}", laptop.name))?;
        laptop.run(&format!("attach d scan --name {name}"))?;
    }
    ann.receive("d", &ben)?;
    ann.run("move d --yes")?;
    assert_eq!(ann.json("list d")?.as_array().map(Vec::len), Some(3));
    assert_eq!(ann.json("exhibits d")?["exhibits"].as_array().map(Vec::len), Some(2));
    Ok(())
}

#[test]
fn nothing_can_be_signed_that_refers_to_a_character_which_does_not_exist() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    let mut dossier = copy_of(&sandbox, &ann)?;
    let signer = signer_of(&ann)?;
    let beyond = dossier.graph().char_count();
    assert!(dossier.author(&signer, 0).insert(Anchor::after(beyond), "x").is_err());
    Ok(())
}
