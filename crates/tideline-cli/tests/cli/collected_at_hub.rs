//! `sync` says that it has collected what was waiting at a hub only if it has.

use std::{fs, process::Command};

use anyhow::Result;
use rand::{Rng, SeedableRng, distr::Alphanumeric};
use rand_chacha::ChaCha8Rng;
use tideline_harness::{HubProcess, Sandbox};

use crate::{await_digest, mailbox::office};

const ALL_COLLECTED: &str = "You have collected what was waiting";

/// Copies the home `$1` to a disk at `$2` that has 64 KiB to spare, and has the program `$0` sync there twice.
const SYNC_ON_A_SMALL_DISK: &str = r#"
    mount -t tmpfs -o mode=700 tmpfs "$2" && cp -a "$1/." "$2" &&
    mount -o "remount,size=$(($(du -sk "$2" | cut -f1) + 64))k" "$2" || exit
    echo mounted
    for visit in 1 2; do "$0" --home "$2" sync d 2>&1 && echo succeeded; done
    mount -o remount,size=1g "$2" && echo roomy && "$0" --home "$2" sync d && "$0" --home "$2" cat d notes"#;

#[test]
fn sync_fails_while_the_disk_has_no_room_for_what_is_waiting() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let hub = HubProcess::start(&sandbox, "hub")?;
    let [ann, ben, _] = office(&sandbox, &hub, ["editor", "editor"])?;
    let report =
        Vec::from_iter(ChaCha8Rng::seed_from_u64(1).sample_iter(Alphanumeric).take(1 << 20));
    let [folder, disk] = ["papers", "disk"].map(|name| sandbox.path().join(name));
    fs::create_dir(&folder)?;
    fs::write(folder.join("report.md"), report)?;
    fs::create_dir(&disk)?;
    ann.run(&format!("import d {}", folder.display()))?;
    ann.run("edit d notes --at 0 --insert 'News. '")?;
    ann.run("sync d")?;

    let mut script = Command::new("unshare");
    script.args(["--mount", "sh", "-c", SYNC_ON_A_SMALL_DISK, env!("CARGO_BIN_EXE_tideline")]);
    let said = script.arg(ben.home()).arg(disk).output().map(|it| it.stdout).unwrap_or_default();
    let said = String::from_utf8(said)?;
    if !said.starts_with("mounted") {
        assert!(std::env::var_os("CI").is_none(), "a small disk cannot be mounted here");
        eprintln!("skipped: a small disk cannot be mounted here");
        return Ok(());
    }
    let (full, roomy) = said.split_once("roomy").unwrap_or_default();
    assert!(full.matches("has no room").count() == 2 && !full.contains("succeeded"), "{said}");
    assert!(roomy.contains(ALL_COLLECTED) && roomy.contains("News. The tide"), "{said}");
    Ok(())
}

fn spoil_last_parcel(sandbox: &Sandbox, column: &str) -> Result<()> {
    let last = "row = (SELECT max(row) FROM parcels)";
    let spoil = format!("UPDATE parcels SET {column} = zeroblob(length({column})) WHERE {last}");
    Ok(rusqlite::Connection::open(sandbox.path().join("hub/mailboxes.db"))?
        .execute_batch(&spoil)?)
}

/// Has Ann leave an edit for Ben, of whose parcel the hub's disk then spoils one column.
fn spoil_and_mend(column: &str, says: &str, visits: usize) -> Result<()> {
    let sandbox = Sandbox::new()?;
    let hub = HubProcess::start(&sandbox, "hub")?;
    let [ann, ben, _] = office(&sandbox, &hub, ["editor", "editor"])?;
    ann.run("edit d notes --at 0 --insert 'News. '")?;
    ann.run("sync d")?;
    spoil_last_parcel(&sandbox, column)?;
    for _ in 0..visits {
        let said = ben.run("sync d")?;
        assert!(said.contains(says) && !said.contains(ALL_COLLECTED), "{said}");
    }
    assert_eq!(ben.run("cat d notes")?, "The tide");

    ann.run("sync d")?;
    let said = ben.run("sync d")?;
    assert!(said.contains(ALL_COLLECTED), "{said}");
    assert_eq!(ben.run("cat d notes")?, "News. The tide");
    Ok(())
}

#[test]
fn sync_says_that_spoilt_work_is_lacking_until_it_comes() -> Result<()> {
    spoil_and_mend("body", "your copy lacks it", 2)
}

#[test]
fn sync_says_that_it_met_a_parcel_which_cannot_be_read() -> Result<()> {
    spoil_and_mend("label", "your copy may lack", 1)
}

#[test]
fn sync_says_so_again_until_what_that_parcel_held_comes() -> Result<()> {
    spoil_and_mend("label", "your copy may lack", 2)
}

#[test]
fn sync_says_that_a_visit_in_the_background_met_such_a_parcel() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let hub = HubProcess::start(&sandbox, "hub")?;
    let [ann, mut ben, cy] = office(&sandbox, &hub, ["editor", "editor"])?;
    ann.run("edit d notes --at 0 --insert 'News. '")?;
    ann.run("sync d")?;
    spoil_last_parcel(&sandbox, "label")?;
    // Cy's parcel comes later, so whoever has his edit has met Ann's.
    cy.run("edit d notes --at 0 --insert 'Later. '")?;
    cy.run("sync d")?;
    ben.up_with(|as_usual| as_usual)?;
    await_digest(&ben, &cy.field("status d", "digest")?)?;
    ben.down()?;

    let said = ben.run("sync d")?;
    assert!(said.contains("your copy may lack") && !said.contains(ALL_COLLECTED), "{said}");
    assert_eq!(ben.run("cat d notes")?, "Later. The tide");
    ann.run("sync d")?;
    let said = ben.run("sync d")?;
    assert!(said.contains(ALL_COLLECTED), "{said}");
    assert!(ben.run("cat d notes")?.contains("News. "));
    Ok(())
}
