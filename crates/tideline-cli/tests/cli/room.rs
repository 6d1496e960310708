//! Honest people are never stopped: not by a restored backup, nor by a large import.

use std::{
    collections::BTreeSet,
    fs,
    path::Path,
    process::Command,
    thread::sleep,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use serde_json::Value;
use tideline_api::Room;
use tideline_harness::{Laptop, Sandbox};

use crate::{colleague, founder, import, refusal};

fn copy_folder(from: &Path, to: &Path) -> Result<()> {
    _ = fs::remove_dir_all(to);
    ensure!(Command::new("cp").arg("-a").args([from, to]).status()?.success());
    Ok(())
}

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
        ann.sync("d", &bob)?;
    }
    copy_folder(&backup, ann.home())?;
    import(&sandbox, &ann, "archive", 900_000)?;
    ann.run(&format!("revoke d {} --yes", mal.key))?;
    assert_eq!(ann.sync("d", &bob)?, bob.field("status d", "digest")?);

    let text = bob.run("cat d notes")?;
    assert!((0..100).all(|nth| text.contains(&format!("<{nth}>"))), "{text}");
    assert_eq!(bob.json("members d")?["removed"][&mal.key], "final");
    assert!(!concerns(&ann)?.contains("little_room"));
    Ok(())
}

#[test]
fn work_beyond_an_editors_room_waits_on_their_laptop_until_an_admin_gives_more() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    let dee = colleague(&sandbox, &ann, "Dee", "editor")?;
    let mut cy = colleague(&sandbox, &ann, "Cy", "reader")?;
    ann.up()?;
    import(&sandbox, &dee, "first", 20_000_000)?;
    assert_eq!(dee.sync("d", &ann)?, ann.field("status d", "digest")?);
    assert!(concerns(&ann)?.contains("little_room") && concerns(&dee)?.contains("little_room"));

    import(&sandbox, &dee, "second", 5_000_000)?;
    let complaint = refusal(&dee, &format!("sync d --with {}", ann.address()?))?;
    assert!(complaint.contains("room"), "{complaint}");
    assert_ne!(dee.field("status d", "digest")?, ann.field("status d", "digest")?);
    assert!(dee.run("room d Dee").is_err(), "an editor gave herself room");

    ann.run("room d Dee")?;
    assert_eq!(dee.sync("d", &ann)?, ann.field("status d", "digest")?);
    assert!(!concerns(&ann)?.contains("little_room"));

    // Cy has heard of none of this, and meets only Dee.
    cy.up()?;
    assert_eq!(dee.sync("d", &cy)?, cy.field("status d", "digest")?);
    Ok(())
}

#[test]
fn admins_are_told_of_an_editor_who_is_filling_their_room_until_they_remove_them() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    let dee = colleague(&sandbox, &ann, "Dee", "editor")?;
    ann.up()?;
    import(&sandbox, &dee, "flood", 17_000_000)?;
    dee.sync("d", &ann)?;
    assert!(concerns(&ann)?.contains("little_room"));
    ann.run("revoke d Dee --yes")?;
    assert_eq!(concerns(&ann)?, "[]");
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
    let rooms: Vec<Room> = serde_json::from_value(ann.json("room d")?)?;
    let bobs = rooms.iter().find(|room| room.person.key == bob.key);
    assert_eq!(bobs.map(|room| room.used_mib), Some(1));
    assert!(!concerns(&ann)?.contains("little_room"));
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
fn room_is_given_only_to_those_who_may_write_and_says_how_much() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    colleague(&sandbox, &ann, "Dee", "editor")?;
    assert!(ann.run("room d Dee")?.contains("now has 96 MiB"));
    ann.run("revoke d Dee --yes")?;
    assert!(refusal(&ann, "room d Dee")?.contains("may not write"));
    Ok(())
}
