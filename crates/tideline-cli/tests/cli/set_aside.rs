//! After a removal, excluded junk leaves the log, and nothing is lost whenever the power fails.

use std::{
    fs, thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::Value;
use tideline_attacks::junk::Junk;
use tideline_disk_faults::{Disk, copy_home};
use tideline_harness::{HubProcess, Laptop, Sandbox};
use tideline_store::Home;

use crate::{colleague, count, founder, refusal, write_unchecked};

const JUNK_BYTES: usize = 8 << 20;

/// Has Mal fill the dossier on `holder`'s laptop, and returns the id of the first of that.
pub fn litter(sandbox: &Sandbox, mal: &Laptop, holder: &Laptop, junk: Junk) -> Result<String> {
    let first = write_unchecked(sandbox, mal, |dossier, signer| {
        let first = junk.write(dossier, signer, JUNK_BYTES)?;
        Ok(dossier.graph().id(first).to_string())
    })?;
    holder.receive("d", mal).map(|()| first)
}

fn log_bytes(laptop: &Laptop) -> Result<u64> {
    let home = Home::open(laptop.home())?;
    Ok(fs::metadata(home.log_path(&home.dossiers()?[0]))?.len())
}

pub fn await_a_small_log(laptop: &Laptop) -> Result<()> {
    await_log(laptop, |bytes| bytes <= 200_000)
}

fn await_log(laptop: &Laptop, has_its_size: fn(u64) -> bool) -> Result<()> {
    let began = Instant::now();
    while !has_its_size(log_bytes(laptop)?) {
        ensure!(began.elapsed() < Duration::from_secs(60), "the log has not been rewritten");
        thread::sleep(Duration::from_millis(2));
    }
    Ok(())
}

#[test]
fn junk_is_set_aside_and_can_still_be_counted_read_exported_and_restored() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    let mal = colleague(&sandbox, &ann, "Mal", "editor")?;
    let first = litter(&sandbox, &mal, &ann, Junk::Pastes)?;
    let before = count(&ann, "operations")?;
    ann.run(&format!("revoke d Mal --since {first} --yes"))?;

    assert!(log_bytes(&ann)? < 200_000);
    let (set_aside, all) = (count(&ann, "set_aside")?, count(&ann, "operations")?);
    assert!(set_aside > 0 && set_aside == count(&ann, "excluded")? && all > before);
    assert_eq!(ann.run("log d")?.lines().count() as u64, all);
    assert!(ann.run("excluded d")?.contains("JUNK 0"));
    assert_eq!(ann.json(&format!("why d {first}"))?["excluded"], true);
    ann.run("bundle write d whole")?;
    for subject in ["d", "whole"] {
        assert_eq!(ann.json(&format!("verify {subject}"))?["operations"], all);
    }

    // Taking it all in again leaves one copy of it, as before.
    let size = tideline_harness::size_of_files(ann.home());
    ann.run("bundle read whole")?;
    assert_eq!((count(&ann, "set_aside")?, count(&ann, "operations")?), (set_aside, all));
    assert!(tideline_harness::size_of_files(ann.home()) < size * 5 / 4);

    ann.run(&format!("restore d {first}"))?;
    assert!(ann.run("cat d notes")?.contains("JUNK 0"));
    assert!(ann.json("status d")?["damage"].is_null());
    ann.run("verify d").map(drop)
}

#[test]
fn a_running_peer_shows_it_again_as_soon_as_the_revocation_lapses() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    let bob = colleague(&sandbox, &ann, "Bob", "admin")?;
    let mal = colleague(&sandbox, &ann, "Mal", "editor")?;
    let mut cy = colleague(&sandbox, &ann, "Cy", "editor")?;
    let first = litter(&sandbox, &mal, &bob, Junk::Keystrokes)?;
    bob.run(&format!("revoke d Mal --since {first} --yes"))?;
    cy.receive("d", &bob)?;
    assert!(count(&cy, "set_aside")? > 0);

    cy.up()?;
    ann.run("revoke d Bob --yes")?;
    cy.receive("d", &ann)?;
    assert_eq!(cy.run("cat d notes")?, mal.run("cat d notes")?);
    cy.down()?;
    assert_eq!((count(&cy, "set_aside")?, cy.run("cat d notes")?), (0, mal.run("cat d notes")?));
    Ok(())
}

#[test]
fn a_lost_manifest_loses_nothing() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    let mal = colleague(&sandbox, &ann, "Mal", "editor")?;
    let first = litter(&sandbox, &mal, &ann, Junk::Pastes)?;
    ann.run(&format!("revoke d Mal --since {first} --yes"))?;
    let status = ann.json("status d")?;
    fs::remove_dir_all(ann.home().join("records"))?;
    assert_eq!(count(&ann, "operations")?, status["operations"]);
    // Her other records went too, so the copy counts as a restored one. Nothing else differs.
    let mut after = ann.json("status d")?;
    let caveats = after.as_object_mut().and_then(|it| it.remove("caveats")).unwrap_or_default();
    assert_eq!(caveats.as_array().map(Vec::len), Some(1), "{caveats}");
    assert!(caveats.to_string().contains("until it has heard"));
    assert!(after.as_object_mut().and_then(|it| it.remove("listening")).is_some());
    assert_eq!(after, status);
    Ok(())
}

#[test]
fn an_older_manifest_beside_newer_logs_hides_nothing_that_counts_again() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    let bob = colleague(&sandbox, &ann, "Bob", "admin")?;
    let mal = colleague(&sandbox, &ann, "Mal", "editor")?;
    let cy = colleague(&sandbox, &ann, "Cy", "editor")?;
    let first = litter(&sandbox, &mal, &ann, Junk::Pastes)?;
    ann.run(&format!("revoke d Mal --since {first} --yes"))?;
    let id = ann.field("status d", "dossier")?;
    let manifest = ann.home().join(format!("records/{id}.set-aside.record"));
    let older = fs::read(&manifest)?;

    let first = litter(&sandbox, &cy, &bob, Junk::Pastes)?;
    let mistake = bob.field(&format!("revoke d Cy --since {first} --yes"), "op")?;
    ann.receive("d", &bob)?;
    ensure!(fs::read(&manifest)? != older && ann.run("cat d notes")? == "The tide");
    fs::write(&manifest, older)?;
    ann.run(&format!("revoke d Bob --since {mistake} --yes"))?;
    assert!(ann.run("cat d notes")? == cy.run("cat d notes")?);
    ann.run("verify d").map(drop)
}

#[test]
fn a_power_cut_at_any_moment_of_setting_junk_aside_loses_nothing() -> Result<()> {
    const ROUNDS: u32 = 12;
    let sandbox = Sandbox::new()?;
    let mut random = ChaCha8Rng::seed_from_u64(4);
    let mut ann = founder(&sandbox)?;
    let mal = colleague(&sandbox, &ann, "Mal", "editor")?;
    let first = litter(&sandbox, &mal, &ann, Junk::Pastes)?;
    let (junk, backup) = (count(&ann, "operations")?, sandbox.path().join("backup"));
    copy_home(ann.home(), &backup)?;
    let disk = Disk::new(ann.home(), &sandbox.path().join("control"))?;

    let mut span = None;
    for round in 0..=ROUNDS {
        disk.restore(&backup)?;
        ann.up_with(|command| disk.attach(command.arg("--manual")))?;
        ann.run(&format!("revoke d Mal --since {first} --yes"))?;
        let (began, api) = (Instant::now(), ann.process()?.api().clone());
        let edit = serde_json::json!({ "document": "notes", "at": 0, "insert": "x" });
        let typist = thread::spawn(move || {
            let save = || api.post::<Value>("/dossiers/d/edit", &edit).ok();
            std::iter::from_fn(save).count()
        });
        // The first round times the whole of it, and is cut just after the log is replaced.
        match span {
            None => span = await_a_small_log(&ann).map(|()| Some(began.elapsed()))?,
            Some(span) => thread::sleep(span.mul_f64(random.random_range(0.0..1.3))),
        }
        drop(ann.take_process());
        let saved = typist.join().unwrap_or_default();
        disk.cut_power()?;

        let typed = ann.run("cat d notes")?.matches('x').count();
        assert!(typed >= saved, "round {round}: {typed} of {saved}");
        let verified = ann.json("verify d")?["operations"].as_u64();
        assert!(verified > Some(junk + typed as u64), "round {round}");
        assert_eq!(verified, Some(count(&ann, "operations")?), "round {round}");
        assert!(count(&ann, "set_aside")? > 0, "round {round}");
    }
    Ok(())
}

fn lose_what_is_set_aside(laptop: &Laptop) -> Result<()> {
    let home = Home::open(laptop.home())?;
    Ok(fs::remove_file(home.set_aside_file(&home.dossiers()?[0]).shown())?)
}

#[test]
fn edits_saved_after_junk_is_set_aside_survive_its_loss() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    let mal = colleague(&sandbox, &ann, "Mal", "editor")?;
    mal.run("edit d notes --at 0 --insert Honest")?;
    ann.receive("d", &mal)?;
    let first = litter(&sandbox, &mal, &ann, Junk::Pastes)?;
    ann.up()?;
    ann.run(&format!("revoke d Mal --since {first} --yes"))?;
    await_a_small_log(&ann)?;
    let middle = ann.run("cat d notes")?.find("est").context("the honest text is gone")?;
    ann.run(&format!("edit d notes --at {middle} --insert saved"))?;
    ann.down()?;

    lose_what_is_set_aside(&ann)?;
    assert!(ann.run("cat d notes")?.contains("Honsavedest"));
    Ok(())
}

#[test]
fn the_loss_of_what_is_set_aside_is_reported_until_it_is_accepted() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    let mal = colleague(&sandbox, &ann, "Mal", "editor")?;
    colleague(&sandbox, &ann, "Cy", "reader")?;
    let first = litter(&sandbox, &mal, &ann, Junk::Pastes)?;
    ann.run(&format!("revoke d Mal --since {first} --yes"))?;
    ann.up()?;
    // After a removal the inventory is up to date, so nothing else will have it saved again.
    ann.run("revoke d Cy --yes")?;
    lose_what_is_set_aside(&ann)?;
    refusal(&ann, "verify d")?;
    drop(ann.take_process());

    assert!(!ann.json("status d")?["damage"].is_null());
    ann.run("accept-loss d --yes")?;
    ann.run("verify d").map(drop)
}

#[test]
fn what_is_set_aside_and_lost_comes_back_from_a_colleague_who_has_set_it_aside_too() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    let mal = colleague(&sandbox, &ann, "Mal", "editor")?;
    let bob = colleague(&sandbox, &ann, "Bob", "editor")?;
    let first = litter(&sandbox, &mal, &ann, Junk::Pastes)?;
    ann.run(&format!("revoke d Mal --since {first} --yes"))?;
    bob.receive("d", &ann)?;
    ensure!(count(&ann, "set_aside")? > 0 && count(&bob, "set_aside")? > 0);
    lose_what_is_set_aside(&bob)?;
    refusal(&bob, "verify d")?;

    ann.up()?;
    bob.sync("d", &ann)?;
    ann.down()?;
    assert_eq!(bob.json("verify d")?["operations"], ann.json("verify d")?["operations"]);
    assert!(log_bytes(&ann)? < 200_000 && log_bytes(&bob)? < 200_000);
    Ok(())
}

/// Whether a copy that has lost what it had set aside is mended by visits to a hub alone.
fn is_mended_through_a_mailbox(does_it_count_again: bool) -> Result<bool> {
    let sandbox = Sandbox::new()?;
    let hub = HubProcess::start(&sandbox, "hub")?;
    let [ann, ben, cy] = crate::mailbox::office(&sandbox, &hub, ["admin", "editor"])?;
    let mal = colleague(&sandbox, &ann, "Mal", "editor")?;
    let first = litter(&sandbox, &mal, &ben, Junk::Pastes)?;
    let removal = ben.field(&format!("revoke d Mal --since {first} --yes"), "op")?;
    ann.receive("d", &ben)?;
    cy.receive("d", &ben)?;
    lose_what_is_set_aside(&cy)?;
    refusal(&cy, "verify d")?;
    if does_it_count_again {
        ann.run(&format!("revoke d Ben --since {removal} --yes"))?;
    }
    for _ in 0..3 {
        ann.run("sync d")?;
        // It fails for as long as the copy is damaged.
        _ = cy.run("sync d");
    }
    Ok(cy.run("verify d").is_ok() && cy.run("cat d notes")? == ann.run("cat d notes")?)
}

#[test]
fn what_is_set_aside_and_lost_comes_back_through_a_mailbox_once_it_counts_again() -> Result<()> {
    assert!(is_mended_through_a_mailbox(true)?);
    Ok(())
}

#[test]
fn what_is_set_aside_and_lost_comes_back_through_a_mailbox_while_it_is_excluded() -> Result<()> {
    assert!(is_mended_through_a_mailbox(false)?, "the mailbox did not bring it");
    Ok(())
}

#[test]
fn the_loss_of_what_is_set_aside_is_told_before_anyone_asks_for_that_work() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    let mal = colleague(&sandbox, &ann, "Mal", "editor")?;
    let first = litter(&sandbox, &mal, &ann, Junk::Pastes)?;
    ann.run(&format!("revoke d Mal --since {first} --yes"))?;
    lose_what_is_set_aside(&ann)?;
    assert!(ann.run("list")?.contains("damaged"));
    ann.run("accept-loss d --yes")?;
    assert!(!ann.run("list")?.contains("damaged"));
    ann.run("verify d").map(drop)
}

#[test]
fn a_peer_that_stops_sets_aside_again_what_was_deleted_under_it() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    let mal = colleague(&sandbox, &ann, "Mal", "editor")?;
    let first = litter(&sandbox, &mal, &ann, Junk::Pastes)?;
    ann.up()?;
    ann.run(&format!("revoke d Mal --since {first} --yes"))?;
    await_a_small_log(&ann)?;
    lose_what_is_set_aside(&ann)?;
    ann.down()?;
    assert!(ann.run("excluded d")?.contains("JUNK 0"));
    ann.run("verify d").map(drop)
}

#[test]
fn work_that_counts_again_is_called_missing_until_the_disk_will_read_it() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    let bob = colleague(&sandbox, &ann, "Bob", "admin")?;
    let mal = colleague(&sandbox, &ann, "Mal", "editor")?;
    let mut cy = colleague(&sandbox, &ann, "Cy", "editor")?;
    let first = litter(&sandbox, &mal, &bob, Junk::Pastes)?;
    bob.run(&format!("revoke d Mal --since {first} --yes"))?;
    cy.receive("d", &bob)?;
    ann.run("revoke d Bob --yes")?;

    let disk = Disk::new(cy.home(), &sandbox.path().join("control"))?;
    cy.up_with(|command| disk.attach(command.arg("--manual")))?;
    ensure!(count(&cy, "set_aside")? > 0);
    let home = Home::open(cy.home())?;
    disk.fail_reads(&home.set_aside_file(&home.dossiers()?[0]).shown(), 0..u64::MAX)?;
    cy.receive("d", &ann)?;
    assert!(!cy.json("status d")?["damage"].is_null(), "text is missing, and nothing says so");

    disk.heal()?;
    let began = Instant::now();
    while !cy.json("status d")?["damage"].is_null() {
        ensure!(began.elapsed() < Duration::from_secs(60), "it was not read again");
        thread::sleep(Duration::from_millis(100));
    }
    cy.down()?;
    assert!(cy.run("cat d notes")? == mal.run("cat d notes")?);
    cy.run("verify d").map(drop)
}

#[test]
fn part_of_a_history_that_builds_on_what_is_set_aside_is_applied() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    let mal = colleague(&sandbox, &ann, "Mal", "editor")?;
    let mut cy = colleague(&sandbox, &ann, "Cy", "editor")?;
    let first = litter(&sandbox, &mal, &ann, Junk::Pastes)?;
    cy.receive("d", &ann)?;
    cy.up()?;
    let shared: Value = cy.process()?.api().get("/dossiers/d/tips")?;
    cy.run("edit d notes --at 1000 --insert Reply")?;
    let request = serde_json::to_vec(&shared)?;
    let part =
        cy.process()?.api().post_bytes("/dossiers/d/missing", "application/json", &request)?;

    ann.run(&format!("revoke d Mal --since {first} --yes"))?;
    ann.up()?;
    ann.process()?.api().post_bytes("/dossiers/d/bundle", "application/octet-stream", &part)?;
    ann.down()?;
    assert!(ann.run("cat d notes")?.contains("Reply"));
    Ok(())
}

#[test]
fn a_full_disk_and_a_power_cut_while_junk_comes_back_lose_nothing() -> Result<()> {
    const ROUNDS: u32 = 8;
    let sandbox = Sandbox::new()?;
    let mut random = ChaCha8Rng::seed_from_u64(5);
    let ann = founder(&sandbox)?;
    let bob = colleague(&sandbox, &ann, "Bob", "admin")?;
    let mal = colleague(&sandbox, &ann, "Mal", "editor")?;
    let mut cy = colleague(&sandbox, &ann, "Cy", "editor")?;
    let first = litter(&sandbox, &mal, &bob, Junk::Pastes)?;
    bob.run(&format!("revoke d Mal --since {first} --yes"))?;
    cy.receive("d", &bob)?;
    ann.run("revoke d Bob --yes")?;
    let (text, backup) = (mal.run("cat d notes")?, sandbox.path().join("backup"));
    copy_home(cy.home(), &backup)?;
    let disk = Disk::new(cy.home(), &sandbox.path().join("control"))?;

    let mut span = None;
    for round in 0..=ROUNDS {
        disk.restore(&backup)?;
        cy.up_with(|command| disk.attach(command.arg("--manual")))?;
        cy.receive("d", &ann)?;
        let (began, api) = (Instant::now(), cy.process()?.api().clone());
        let edit = serde_json::json!({ "document": "notes", "at": 100_000, "insert": "x" });
        let typist = thread::spawn(move || {
            std::iter::from_fn(|| api.post::<Value>("/dossiers/d/edit", &edit).ok()).count()
        });
        // The first round times the whole of it.
        match span {
            None => {
                span = await_log(&cy, |bytes| bytes > 1 << 20).map(|()| Some(began.elapsed()))?
            }
            Some(span) => {
                thread::sleep(span.mul_f64(random.random_range(0.0..1.3)));
                disk.set_full(round % 2 == 0)?;
                thread::sleep(span.mul_f64(random.random_range(0.0..0.3)));
            }
        }
        drop(cy.take_process());
        let saved = typist.join().unwrap_or_default();
        disk.cut_power()?;
        disk.set_full(false)?;

        let shown = cy.run("cat d notes")?;
        assert!(shown.matches('x').count() >= saved, "round {round}");
        assert!(shown.replace('x', "") == text, "round {round}");
        cy.run("verify d")?;
        assert_eq!(count(&cy, "set_aside")?, 0, "round {round}");
    }
    Ok(())
}

#[test]
fn a_preview_shows_what_work_that_is_set_aside_would_do_once_it_counts_again() -> Result<()> {
    preview_the_return_of_a_lapsed_removal(3, |ann| {
        assert!(count(ann, "set_aside")? > 0);
        Ok(())
    })
}

#[test]
fn a_lapsed_removal_is_told_though_it_follows_much_excluded_work() -> Result<()> {
    preview_the_return_of_a_lapsed_removal(1, |ann| {
        let status = ann.json("status d")?;
        let mut alerts = status["alerts"].as_array().into_iter().flatten();
        assert!(alerts.any(|it| it["concern"] == "lapsed" && it["person"]["name"] == "Dee"));
        Ok(())
    })
}

/// Vic's removal of Dee follows so many `loads` of junk, of which his allowance takes fewer than three.
fn preview_the_return_of_a_lapsed_removal(
    loads: usize,
    check_while_lapsed: fn(&Laptop) -> Result<()>,
) -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    let ben = colleague(&sandbox, &ann, "Ben", "admin")?;
    let vic = colleague(&sandbox, &ann, "Vic", "admin")?;
    let dee = colleague(&sandbox, &ann, "Dee", "editor")?;
    let chapter = dee.field("edit d notes --at 0 --insert Chapter", "op")?;
    [&ann, &ben, &vic].into_iter().try_for_each(|admin| admin.receive("d", &dee))?;
    for _ in 0..loads {
        litter(&sandbox, &vic, &vic, Junk::Pastes)?;
    }
    crate::link_backlog(&sandbox, &vic)?;
    vic.run(&format!("revoke d Dee --since {chapter} --yes"))?;
    let removal = ben.field("revoke d Vic", "op")?;
    ann.receive("d", &ben)?;
    ann.receive("d", &vic)?;
    check_while_lapsed(&ann)?;

    let shown = ann.run(&format!("revoke d Ben --since {removal} --yes"))?;
    for consequence in ["Dee will be removed", "will be excluded: “Chapter", "will count again"] {
        assert!(shown.contains(consequence), "{shown}");
    }
    assert!(!ann.run("cat d notes")?.contains("Chapter"));
    Ok(())
}

#[test]
fn work_within_the_allowance_reaches_colleagues_though_it_is_set_aside() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    let mal = colleague(&sandbox, &ann, "Mal", "editor")?;
    let mut bob = colleague(&sandbox, &ann, "Bob", "editor")?;
    let cy = colleague(&sandbox, &ann, "Cy", "reader")?;
    ann.run("revoke d Mal --yes")?;
    // Each then holds just what Ann has loaded, so a closed dossier has no other cause to open.
    [&bob, &cy].iter().try_for_each(|laptop| laptop.receive("d", &ann))?;
    litter(&sandbox, &mal, &ann, Junk::Pastes)?;
    let excluded = count(&ann, "set_aside")?;
    assert!(excluded > 0);

    bob.up()?;
    ann.sync("d", &bob)?;
    assert_eq!(count(&bob, "excluded")?, excluded);
    bob.down()?;
    ann.up()?;
    bob.sync("d", &ann)?;
    assert_eq!(count(&ann, "set_aside")?, excluded, "it was loaded for someone who has it");
    cy.sync("d", &ann)?;
    assert_eq!(count(&cy, "excluded")?, excluded);
    Ok(())
}

/// Mal writes a long report, which Ann gets and sets aside, and then a sentence that she has yet to get.
/// Returns the command that asks about that sentence.
fn leave_a_sentence(
    sandbox: &Sandbox,
    [ann, mal]: [&Laptop; 2],
    hand_over: impl Fn() -> Result<()>,
) -> Result<String> {
    let first = mal.field("edit d notes --at 0 --insert 'My first. '", "op")?;
    fs::create_dir(sandbox.path().join("folder"))?;
    fs::write(sandbox.path().join("folder/report.md"), "A long report. ".repeat(220_000))?;
    mal.run("import d folder")?;
    hand_over()?;
    let last = mal.field("edit d notes --at 0 --insert 'My last. '", "op")?;
    ann.run(&format!("revoke d Mal --since {first} --yes"))?;
    ensure!(count(ann, "set_aside")? > 0);
    Ok(format!("why d {last}"))
}

#[test]
fn setting_work_aside_leaves_the_rest_of_its_authors_allowance() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    let mal = colleague(&sandbox, &ann, "Mal", "editor")?;
    let why = leave_a_sentence(&sandbox, [&ann, &mal], || ann.receive("d", &mal))?;
    let bob = colleague(&sandbox, &ann, "Bob", "editor")?;
    assert!(count(&bob, "set_aside")? > 0);
    for partner in [&mal, &bob] {
        ann.up()?;
        partner.sync("d", &ann)?;
        ann.down()?;
        assert!(count(&ann, "set_aside")? > 0);
    }
    assert_eq!(bob.json(&why)?["excluded"], true);
    Ok(())
}

#[test]
fn the_rest_of_an_allowance_can_be_handed_over_through_a_mailbox() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let hub = HubProcess::start(&sandbox, "hub")?;
    let [ann, ..] = crate::mailbox::office(&sandbox, &hub, ["editor", "editor"])?;
    let mal = colleague(&sandbox, &ann, "Mal", "editor")?;
    let hand_over = || [&ann, &mal, &ann].iter().try_for_each(|it| it.run("sync d").map(drop));
    let why = leave_a_sentence(&sandbox, [&ann, &mal], hand_over)?;
    hand_over()?;
    assert_eq!(ann.json(&why)?["excluded"], true);
    Ok(())
}
