//! With no attacker, nothing that a member does holds up their next edit or revocation.

use std::{env::consts::ARCH, fs, path::Path};

use anyhow::{Result, ensure};
use tideline_attacks::junk::Junk;
use tideline_harness::Sandbox;

use crate::{
    await_agreement, colleague, connect, copy_folder, count, founder, import, write_unchecked,
};

#[test]
fn a_revocation_after_a_large_import_reaches_a_connected_colleague() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    let mut bob = colleague(&sandbox, &ann, "Bob", "editor")?;
    let mal = colleague(&sandbox, &ann, "Mal", "editor")?;
    connect(&mut bob, &mut ann)?;
    import(&sandbox, &ann, "archive", 10_000_000)?;
    crate::link_backlog(&sandbox, &ann)?;
    ann.run(&format!("revoke d {} --yes", mal.key))?;
    await_agreement(&bob, &ann)?;
    assert_eq!(bob.json("members d")?["removed"][&mal.key], "final");
    Ok(())
}

#[test]
fn an_editors_million_offline_keystrokes_reach_a_colleague() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    let bob = colleague(&sandbox, &ann, "Bob", "editor")?;
    write_unchecked(&sandbox, &bob, |dossier, signer| {
        Junk::Keystrokes.write(dossier, signer, 48_000_000)
    })?;
    ann.up()?;
    assert_eq!(bob.sync("d", &ann)?, ann.field("status d", "digest")?);
    assert!(count(&ann, "operations")? > 1_000_000);
    Ok(())
}

#[test]
fn a_member_twenty_grants_deep_is_heard_by_a_peer_that_knows_of_none_of_them() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    let mut last = colleague(&sandbox, &ann, "Deputy1", "admin")?;
    for depth in 2..=20 {
        last = colleague(&sandbox, &last, &format!("Deputy{depth}"), "admin")?;
    }
    last.run("edit d notes --at 0 --insert 'Far off. '")?;
    ann.up()?;
    last.sync("d", &ann)?;
    assert_eq!(ann.run("cat d notes")?, "Far off. The tide");
    Ok(())
}

#[test]
#[ignore = "it signs two million operations; `make test-attacks` runs it"]
fn an_editor_types_a_whole_dossier_in_a_day_with_no_help() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    let bob = colleague(&sandbox, &ann, "Bob", "editor")?;
    write_unchecked(&sandbox, &bob, |dossier, signer| {
        Junk::Keystrokes.write(dossier, signer, 96_000_000)
    })?;
    ann.up()?;
    assert_eq!(bob.sync("d", &ann)?, ann.field("status d", "digest")?);
    assert!(count(&ann, "operations")? > 2_000_000);
    Ok(())
}

#[test]
#[ignore = "it moves 25 MB twice; `make test-attacks` runs it"]
fn an_editor_pastes_25_megabytes_and_again_after_going_back_to_a_backup() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    let dee = colleague(&sandbox, &ann, "Dee", "editor")?;
    let backup = sandbox.path().join("backup");
    copy_folder(dee.home(), &backup)?;
    ann.up()?;
    for name in ["transcript", "again"] {
        copy_folder(&backup, dee.home())?;
        import(&sandbox, &dee, name, 25_000_000)?;
        assert_eq!(dee.sync("d", &ann)?, ann.field("status d", "digest")?);
    }
    Ok(())
}

/// A tenth of the file is new each day, so the year comes to 200 MiB and needs the quota to refill.
#[test]
#[ignore = "it takes minutes, and needs libfaketime; `make test-attacks` runs it"]
fn an_editor_imports_a_revised_file_daily_for_a_year_with_no_help() -> Result<()> {
    const PARTS: usize = 10;
    const WORDS_IN_A_PART: usize = 25_000;
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    let mut dee = colleague(&sandbox, &ann, "Dee", "editor")?;
    let (clock, folder) = (sandbox.path().join("clock"), sandbox.path().join("files"));
    fs::write(&clock, "+0d")?;
    fs::create_dir(&folder)?;
    let library = format!("/usr/lib/{ARCH}-linux-gnu/faketime/libfaketimeMT.so.1");
    ensure!(Path::new(&library).exists(), "install libfaketime");
    for laptop in [&mut ann, &mut dee] {
        laptop.up_with(|command| {
            command.arg("--manual").env("LD_PRELOAD", &library);
            command.env("FAKETIME_TIMESTAMP_FILE", &clock).env("FAKETIME_NO_CACHE", "1");
            command.env("FAKETIME_DONT_FAKE_MONOTONIC", "1")
        })?;
    }
    let part = |day: usize| format!("{day:09}\n").repeat(WORDS_IN_A_PART);
    let mut parts = vec![part(0); PARTS];
    for day in 1..=365 {
        fs::write(clock.with_extension("new"), format!("+{day}d"))?;
        fs::rename(clock.with_extension("new"), &clock)?;
        parts[day % PARTS] = part(day);
        fs::write(folder.join("transcript.md"), parts.concat())?;
        let said = dee.run("import d files")?;
        assert!(!said.contains("only on"), "day {day}: {said}");
        dee.sync("d", &ann)?;
    }
    assert!(ann.run("cat d transcript")? == parts.concat());
    assert_eq!(ann.json("status d")?["alerts"].to_string(), "[]");
    Ok(())
}
