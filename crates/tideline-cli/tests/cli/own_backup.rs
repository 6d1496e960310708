//! The backup that runs by itself brings everything back, and no mishap of the home's takes anything from it.

use std::{
    collections::BTreeSet,
    fs,
    path::{Path, PathBuf},
    process::Stdio,
    thread::sleep,
    time::Duration,
};

use anyhow::{Context, Result};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use serde_json::json;
use tideline_disk_faults::{copy_home, flip_bytes};
use tideline_harness::{Laptop, Sandbox};

use crate::{damage::ruin, founder, refusal};

const RESTORE: &str = "recover --phrase-file phrase --backup stick";

/// Ann, with an exhibit and a first backup. Her home has a phrase, and is left unsealed so that commands are quick.
fn backed_up(sandbox: &Sandbox) -> Result<Laptop<'_>> {
    let (ann, at) = (founder(sandbox)?, |name| sandbox.path().join(name));
    fs::write(at("pier.jpg"), photograph())?;
    fs::write(at("passphrase"), "four quite unrelated words")?;
    fs::create_dir(at("stick"))?;
    ann.run("attach d pier.jpg")?;
    assert!(refusal(&ann, "backup to stick")?.contains("recovery phrase"));
    fs::write(at("phrase"), ann.field("seal --new-passphrase-file passphrase", "phrase")?)?;
    ann.run("recover --phrase-file phrase")?;
    ann.run("backup to stick")?;
    Ok(ann)
}

fn photograph() -> Vec<u8> {
    (0..3_000_000_u64).map(|it| (it * it % 251) as u8).collect()
}

/// Those of the histories and exhibits.
fn files(sandbox: &Sandbox) -> Result<BTreeSet<PathBuf>> {
    Ok(all_files(sandbox)?.into_iter().filter(|it| !is_list(it)).collect())
}

fn is_list(file: &Path) -> bool {
    file.extension().is_some_and(|it| it == "list")
}

fn all_files(sandbox: &Sandbox) -> Result<BTreeSet<PathBuf>> {
    let folder = fs::read_dir(sandbox.path().join("stick"))?.next().context("no backup")??;
    fs::read_dir(folder.path())?.map(|it| Ok(it?.path())).collect()
}

fn restored<'a>(sandbox: &'a Sandbox, name: &str) -> Result<Laptop<'a>> {
    let laptop = Laptop::new(sandbox, name)?;
    laptop.run(RESTORE)?;
    Ok(laptop)
}

#[test]
fn only_what_has_changed_is_written_and_the_phrase_brings_it_all_back() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = backed_up(&sandbox)?;
    let (first, all) = (files(&sandbox)?, all_files(&sandbox)?);
    ann.run("backup now")?;
    assert_eq!((all_files(&sandbox)?, first.len(), all.len()), (all.clone(), 2, 3));
    ann.run("edit d notes --at 0 --insert 'The mayor signed. '")?;
    ann.run("backup now")?;
    let second = files(&sandbox)?;
    assert_eq!((second.len(), second.intersection(&first).count()), (2, 1));
    assert_eq!(all_files(&sandbox)?.len(), 3);

    let id = ann.field("status d", "dossier")?;
    for file in &all_files(&sandbox)? {
        let all = format!("{}{}", file.display(), String::from_utf8_lossy(&fs::read(file)?));
        assert!(
            !all.contains("The mayor") && !all.contains(&id) && !all.contains("tideline bundle")
        );
    }
    let new = restored(&sandbox, "New")?;
    assert_eq!(new.field("id", "key")?, ann.key);
    assert_eq!(new.field("status d", "digest")?, ann.field("status d", "digest")?);
    new.run("fetch d pier.jpg back.jpg")?;
    assert!(fs::read(sandbox.path().join("back.jpg"))? == photograph());
    // It goes on backing up there, and has no need to write the exhibit again.
    assert!(files(&sandbox)?.is_superset(&second) && files(&sandbox)?.len() == 3);
    Ok(())
}

#[test]
fn the_key_alone_opens_nothing_and_a_later_phrase_opens_everything() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let (ann, phrase) = (backed_up(&sandbox)?, sandbox.path().join("phrase"));
    let later = ann.field("seal --new-passphrase-file passphrase", "phrase")?;
    let thief = Laptop::new(&sandbox, "Thief")?;
    fs::write(&phrase, Vec::from_iter(later.split(' ').take(24)).join(" "))?;
    assert!(refusal(&thief, RESTORE)?.contains("all 36 words"));
    fs::write(&phrase, later)?;
    assert!(refusal(&thief, RESTORE)?.contains("open no file"));
    assert_eq!(thief.field("id", "key")?, thief.key);

    ann.run("--passphrase-file passphrase backup now")?;
    assert_eq!(files(&sandbox)?.len(), 2);
    restored(&sandbox, "New")?.run("fetch d pier.jpg back.jpg").map(drop)
}

#[test]
fn a_home_that_is_rolled_back_or_damaged_takes_nothing_from_its_backup() -> Result<()> {
    for is_rolled_back in [true, false] {
        let sandbox = Sandbox::new()?;
        let (ann, old) = (backed_up(&sandbox)?, sandbox.path().join("old"));
        copy_home(ann.home(), &old)?;
        ann.run("edit d notes --at 0 --insert 'The mayor signed. '")?;
        ann.run("backup now")?;
        let good = files(&sandbox)?;
        if is_rolled_back {
            copy_home(&old, ann.home())?;
            ann.run("backup now")?;
        } else {
            ruin(&ann, 0)?;
            ann.run("status d")?;
            assert!(refusal(&ann, "backup now")?.contains("damaged"));
        }
        assert!(files(&sandbox)?.is_superset(&good));
        assert!(restored(&sandbox, "New")?.run("cat d notes")?.starts_with("The mayor signed. "));
    }
    Ok(())
}

#[test]
fn an_unplugged_disk_is_a_failure_until_a_running_peer_finds_it_again_by_itself() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let (mut ann, [stick, away]) =
        (backed_up(&sandbox)?, ["stick", "away"].map(|it| sandbox.path().join(it)));
    fs::rename(&stick, &away).and_then(|()| fs::create_dir(&stick))?;
    for command in ["backup now", "backup"] {
        assert!(refusal(&ann, command)?.contains("is not there"));
    }
    // Only an empty folder can be replaced.
    fs::rename(&away, &stick)?;
    all_files(&sandbox)?.iter().try_for_each(|it| fs::write(it, "cut short"))?;

    ann.up()?;
    let mut looks = (0..600).map(|_| {
        sleep(Duration::from_millis(500));
        ann.run("backup")
    });
    assert!(looks.any(|it| it.is_ok()));
    restored(&sandbox, "New")?.run("fetch d pier.jpg back.jpg").map(drop)
}

#[test]
fn a_damaged_file_of_the_backup_is_reported_and_costs_only_itself() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = backed_up(&sandbox)?;
    let exhibit =
        files(&sandbox)?.into_iter().max_by_key(|it| it.metadata().map_or(0, |it| it.len()));
    flip_bytes(&exhibit.context("no file")?, 1, &mut ChaCha8Rng::seed_from_u64(1))?;
    let new = restored(&sandbox, "New")?;
    assert_eq!(new.json("backup")?["files_unrestored"], 1);
    assert_eq!(new.field("status d", "digest")?, ann.field("status d", "digest")?);
    Ok(())
}

#[test]
fn a_restoring_says_what_is_missing_whichever_file_is_gone() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let (ann, [stick, whole]) =
        (backed_up(&sandbox)?, ["stick", "whole"].map(|it| sandbox.path().join(it)));
    ann.run("new second")?;
    ann.run("backup now")?;
    copy_home(&stick, &whole)?;
    let mut said = Vec::new();
    for (nth, file) in all_files(&sandbox)?.iter().enumerate() {
        fs::remove_file(file)?;
        said.push(
            restored(&sandbox, &format!("New-{nth}"))?.json("backup")?["missing"].to_string(),
        );
        fs::remove_dir_all(&stick)?;
        copy_home(&whole, &stick)?;
    }
    for words in [r#"the dossier \"d"#, r#"the dossier \"second"#, "1 exhibit of", "its list"] {
        assert_eq!(said.iter().filter(|it| it.contains(words)).count(), 1, "{said:?}");
    }
    assert_eq!(restored(&sandbox, "New")?.json("backup")?["missing"], json!([]));
    Ok(())
}

#[test]
fn an_earlier_history_does_not_pass_for_the_latest_but_a_later_one_meets_an_old_list() -> Result<()>
{
    for is_list_old in [false, true] {
        let sandbox = Sandbox::new()?;
        let ann = backed_up(&sandbox)?;
        let read = |file: PathBuf| anyhow::Ok((fs::read(&file)?, file));
        let before = all_files(&sandbox)?.into_iter().map(read).collect::<Result<Vec<_>>>()?;
        ann.run("edit d notes --at 0 --insert 'The mayor signed. '")?;
        ann.run("backup now")?;
        let goes_back = |file: &Path| is_list(file) == is_list_old;
        all_files(&sandbox)?.iter().filter(|it| goes_back(it)).try_for_each(fs::remove_file)?;
        before.iter().filter(|it| goes_back(&it.1)).try_for_each(|it| fs::write(&it.1, &it.0))?;
        let said = restored(&sandbox, "New")?.run("backup")?;
        assert_eq!(said.contains("missing the latest history of"), !is_list_old, "{said}");
    }
    Ok(())
}

#[test]
fn files_that_rot_are_written_again() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = backed_up(&sandbox)?;
    let rotten = all_files(&sandbox)?;
    rotten
        .iter()
        .try_for_each(|it| flip_bytes(it, 1, &mut ChaCha8Rng::seed_from_u64(1)).map(drop))?;
    ann.run("backup now")?;
    assert!(all_files(&sandbox)?.is_disjoint(&rotten));
    let new = restored(&sandbox, "New")?;
    assert_eq!(new.json("backup")?["files_unrestored"], 0);
    new.run("fetch d pier.jpg back.jpg").map(drop)
}

/// Whether the command had succeeded by the time that it was killed.
fn is_done_within(laptop: &Laptop, line: &str, wait_ms: u64) -> Result<bool> {
    let mut child = laptop.command(line)?.stdout(Stdio::null()).stderr(Stdio::null()).spawn()?;
    sleep(Duration::from_millis(wait_ms));
    child.kill()?;
    Ok(child.wait()?.success())
}

#[test]
fn a_backup_and_a_restoring_that_are_killed_at_any_moment_lose_nothing() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = backed_up(&sandbox)?;
    for wait_ms in [5, 10, 20, 30, 45, 65, 90, 130, 200, 300] {
        let before = ann.run("cat d notes")?;
        ann.run(&format!("edit d notes --at 0 --insert '{wait_ms} '"))?;
        let is_confirmed = is_done_within(&ann, "backup now", wait_ms)?;

        let new = Laptop::new(&sandbox, &format!("New-{wait_ms}"))?;
        is_done_within(&new, RESTORE, wait_ms)?;
        let has_begun = new.json("backup").is_ok_and(|it| it["folder"].is_string());
        new.run(if has_begun { "backup now" } else { RESTORE })?;
        let text = new.run("cat d notes")?;
        assert!(text == ann.run("cat d notes")? || !is_confirmed && text == before, "{text}");
        new.run(&format!("fetch d pier.jpg {wait_ms}.jpg"))?;
        ann.run("backup now")?;
    }
    Ok(())
}
