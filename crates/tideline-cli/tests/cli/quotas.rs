//! Honest people are never stopped: not by a restored backup, nor by a large import.

use std::{
    collections::BTreeSet,
    thread::sleep,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use serde_json::Value;
use tideline_harness::{Laptop, Sandbox};

use crate::{colleague, copy_folder, founder, import, refusal};

fn concerns(laptop: &Laptop) -> Result<String> {
    Ok(laptop.json("status d")?["alerts"].to_string())
}

#[test]
fn an_admin_who_restores_a_backup_a_hundred_times_loses_nothing_and_is_still_heard() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    let mut bob = colleague(&sandbox, &ann, "Bob", "editor")?;
    let mal = colleague(&sandbox, &ann, "Mal", "editor")?;
    bob.up()?;
    let backup = sandbox.path().join("backup");
    copy_folder(ann.home(), &backup)?;
    for nth in 0..100 {
        copy_folder(&backup, ann.home())?;
        ann.run(&format!("edit d notes --at 0 --insert '<{nth}>'"))?;
        ann.sync_vouching("d", &bob)?;
    }
    copy_folder(&backup, ann.home())?;
    import(&sandbox, &ann, "archive", 900_000)?;
    crate::link_backlog(&sandbox, &ann)?;
    ann.run(&format!("revoke d {} --yes", mal.key))?;
    assert_eq!(ann.sync_vouching("d", &bob)?, bob.field("status d", "digest")?);

    let text = bob.run("cat d notes")?;
    assert!((0..100).all(|nth| text.contains(&format!("<{nth}>"))), "{text}");
    assert_eq!(bob.json("members d")?["removed"][&mal.key], "final");
    assert_eq!([concerns(&ann)?, concerns(&bob)?], ["[]"; 2]);
    Ok(())
}

#[test]
fn work_beyond_the_quota_is_never_plain_success_and_a_forced_sync_fetches_it() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    let mut dee = colleague(&sandbox, &ann, "Dee", "editor")?;
    ann.up()?;
    dee.up()?;
    import(&sandbox, &dee, "first", 30_000_000)?;
    let said = import(&sandbox, &dee, "second", 33_000_000)?;
    assert!(said.contains("only on this computer"), "{said}");
    let complaint = refusal(&dee, &format!("sync d --with {}", ann.address()?))?;
    assert!(complaint.contains("quota"), "{complaint}");
    assert!(dee.run("edit d notes --at 0 --insert Urgent")?.contains("only on this computer"));
    assert!(concerns(&ann)?.contains("heavy_writer") && concerns(&dee)?.contains("work_waiting"));

    // Ann's quota for Dee is as empty after a crash.
    drop(ann.take_process());
    let complaint = refusal(&ann, &format!("sync d --with {}", dee.address()?))?;
    assert!(complaint.contains("--force"), "{complaint}");
    ann.run(&format!("sync d --with {} --force", dee.address()?))?;
    assert!(ann.run("cat d notes")?.starts_with("Urgent"));
    assert_eq!(concerns(&dee)?, "[]");
    Ok(())
}

#[test]
fn an_editor_restores_her_own_excluded_work_and_is_told_what_was_left_behind() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    let dee = colleague(&sandbox, &ann, "Dee", "editor")?;
    ann.up()?;
    import(&sandbox, &dee, "transcript", 12_000_000)?;
    ann.run("revoke d Dee --yes")?;
    for _ in 0..2 {
        let said = dee.run(&format!("sync d --with {}", ann.address()?))?;
        assert!(
            said.contains("only on this computer") && !said.contains("Both are done"),
            "{said}"
        );
    }

    ann.run(&format!("grant d {} --role editor --yes", dee.key))?;
    dee.sync("d", &ann)?;
    dee.run("restore d --all")?;
    dee.run("edit d notes --at 0 --insert Urgent")?;
    assert_eq!(dee.sync("d", &ann)?, ann.field("status d", "digest")?);
    assert!(ann.run("cat d transcript")?.len() >= 12_000_000);
    assert!(!ann.run("status d")?.contains("stuck"));
    Ok(())
}

#[test]
fn two_copies_of_a_home_online_at_once_lose_nothing_and_fork_only_a_little() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    let mut bob = colleague(&sandbox, &ann, "Bob", "editor")?;
    let mut twin = Laptop::new(&sandbox, "Twin")?;
    copy_folder(bob.home(), twin.home())?;
    for laptop in [&mut ann, &mut bob, &mut twin] {
        laptop.up_with(|roaming| roaming)?;
    }
    for round in 0..40 {
        for (copy, letter) in [(&bob, 'b'), (&twin, 't')] {
            copy.run(&format!("edit d notes --at 0 --insert '<{letter}{round}>'"))?;
            if round % 2 == 0 {
                copy.sync("d", &ann)?;
            }
        }
    }

    // Nobody asks for the last edits to be synced.
    let digest = |laptop: &Laptop| laptop.field("status d", "digest");
    let began = Instant::now();
    while digest(&ann)? != digest(&bob)? || digest(&ann)? != digest(&twin)? {
        ensure!(began.elapsed() < Duration::from_secs(60), "the copies never agreed");
        sleep(Duration::from_millis(100));
    }
    eprintln!("agreed after {:?}", began.elapsed());
    assert_eq!(ann.run("cat d notes")?.matches('<').count(), 80);
    assert!(!concerns(&ann)?.contains("heavy_writer"));
    let mut prevs = Vec::new();
    for line in ann.run("log d")?.lines() {
        let operation: Value = serde_json::from_str(line)?;
        prevs.extend((operation["by"] == *bob.key).then(|| operation["prev"].to_string()));
    }
    let forks = prevs.len() - BTreeSet::from_iter(&prevs).len();
    assert!(forks <= 2, "{forks} forks");
    Ok(())
}

#[test]
fn excluded_work_that_is_cut_short_is_reported_on_both_sides_and_not_restored_as_whole()
-> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = crate::founder(&sandbox)?;
    let bob = crate::colleague(&sandbox, &ann, "Bob", "editor")?;
    let dee = crate::colleague(&sandbox, &ann, "Dee", "editor")?;
    crate::import(&sandbox, &dee, "transcript", 10_000_000)?;
    ann.run(&format!("revoke d {} --yes", dee.key))?;
    ann.up()?;
    dee.sync("d", &ann)?;
    ann.down()?;
    let is_told = |laptop: &tideline_harness::Laptop| -> Result<bool> {
        Ok(crate::trustees::alerts(laptop)?.iter().any(|it| it["concern"] == "work_cut_short"))
    };
    assert!(is_told(&ann)? && is_told(&dee)?);

    bob.receive("d", &ann)?;
    for (laptop, line) in [(&ann, "excluded d --skip 1000"), (&bob, "restore d --all")] {
        let said = laptop.run(line)?;
        assert!(said.contains("only part of what Dee wrote"), "{said}");
    }

    ann.receive("d", &dee)?;
    ann.run(&format!("dismiss d --by {}", dee.key))?;
    assert!(!is_told(&ann)? && !ann.run("excluded d --skip 1000")?.contains("only part"));
    Ok(())
}
