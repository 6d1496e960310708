//! A home that is put back from a backup knows it, and catches up before it votes or honours a link.

use anyhow::Result;
use serde_json::Value;
use tideline_harness::{HubProcess, Sandbox};

use crate::{
    colleague, copy_folder,
    damage::assert_sound,
    founder, refusal, standing,
    trustees::{as_trustees, trustees},
};

#[test]
fn a_restored_trustee_votes_only_once_he_has_synced_with_every_other_trustee() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let [mut ann, ben, mut cat] = trustees(&sandbox, ["Ann", "Ben", "Cat"])?;
    let dee = colleague(&sandbox, &ann, "Dee", "editor")?;
    ben.receive("d", &ann)?;
    let backup = sandbox.path().join("backup");
    copy_folder(ben.home(), &backup)?;
    copy_folder(&backup, ben.home())?;

    // He is not damaged: he writes bundles, and removes people.
    assert_sound(&ben)?;
    assert!(ben.run("bundle write d bundle")?.contains("whole history"));
    ben.run(&format!("revoke d {} --yes", dee.key))?;

    let vote = format!("propose d {} --yes", as_trustees(&[&ann, &ben]));
    cat.up()?;
    ben.sync("d", &cat)?;
    assert_eq!(standing(&cat, &dee)?, "final");
    let said = refusal(&ben, &vote)?;
    assert!(said.contains("Ann") && !said.contains("Cat"), "{said}");
    assert!(ben.json(&vote).is_err() && ben.run("status d")?.contains("cannot vote"));

    ann.up()?;
    ben.sync("d", &ann)?;
    assert_eq!(ben.json("status d")?["caveats"], Value::Null);
    ben.run(&vote).map(drop)
}

#[test]
fn a_trustee_who_is_back_with_an_empty_disk_waits_for_the_others_too() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let [ann, ben, cat] = trustees(&sandbox, ["Ann", "Ben", "Cat"])?;
    ben.run("edit d notes --at 0 --insert Ben.")?;
    cat.receive("d", &ben)?;
    for folder in ["dossiers", "records"] {
        std::fs::remove_dir_all(ben.home().join(folder))?;
    }
    ben.receive("d", &cat)?;
    let vote = format!("propose d {} --yes", as_trustees(&[&ann, &ben]));
    assert!(refusal(&ben, &vote)?.contains("--despite-restore"));
    ben.run(&format!("{vote} --despite-restore")).map(drop)
}

/// Such a tool leaves alone every file that has not changed since the backup.
#[test]
fn a_restoration_of_only_the_files_that_differ_is_noticed() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    colleague(&sandbox, &ann, "Eve", "editor")?;
    let backup = sandbox.path().join("backup");
    copy_folder(ann.home(), &backup)?;
    ann.run("revoke d Eve --yes")?;
    assert_eq!(ann.json("status d")?["caveats"], Value::Null);

    for folder in ["dossiers", "records"] {
        for file in std::fs::read_dir(backup.join(folder))? {
            let file = file?;
            let (old, path) =
                (std::fs::read(file.path())?, ann.home().join(folder).join(file.file_name()));
            if std::fs::read(&path).ok().as_ref() != Some(&old) {
                std::fs::write(path, old)?;
            }
        }
    }
    assert!(ann.run("status d")?.contains("sends nothing until it has heard"));
    Ok(())
}

#[test]
fn a_restored_copy_sends_again_once_it_has_read_a_hubs_mailbox() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let hub = HubProcess::start(&sandbox, "hub")?;
    let ann = founder(&sandbox)?;
    ann.run(&format!("hubs d --add {}", hub.address()))?;
    let eve = colleague(&sandbox, &ann, "Eve", "editor")?;
    let bob = colleague(&sandbox, &ann, "Bob", "editor")?;
    let backup = sandbox.path().join("backup");
    copy_folder(bob.home(), &backup)?;
    ann.run("revoke d Eve --yes")?;
    ann.run("sync d")?;
    copy_folder(&backup, bob.home())?;
    bob.run("edit d notes --at 0 --insert 'Secret. '")?;

    bob.run("sync d")?;
    assert_eq!(bob.json("status d")?["caveats"], Value::Null);
    ann.run("sync d")?;
    _ = eve.run("sync d");
    assert_eq!(
        [ann.run("cat d notes")?, eve.run("cat d notes")?],
        ["Secret. The tide", "The tide"]
    );
    Ok(())
}
