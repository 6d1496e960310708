//! A home that is put back from a backup knows it, and catches up before it votes or honours a link.

use std::{fs, path::Path, process::Command};

use anyhow::Result;
use serde_json::Value;
use tideline_harness::{HubProcess, Laptop, Sandbox};

use crate::{
    colleague, copy_folder,
    damage::{assert_sound, ruin},
    founder,
    gate::wiped,
    mailbox::office,
    proofs::lose_proofs,
    refusal, standing,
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
    ben.sync_vouching("d", &cat)?;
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
        fs::remove_dir_all(ben.home().join(folder))?;
    }
    ben.receive("d", &cat)?;
    let vote = format!("propose d {} --yes", as_trustees(&[&ann, &ben]));
    assert!(refusal(&ben, &vote)?.contains("--despite-restore"));
    ben.run(&format!("{vote} --despite-restore")).map(drop)
}

/// Restores a home as a tool does that leaves alone every file which has not changed since the backup.
fn restore_what_differs(backup: &Path, laptop: &Laptop) -> Result<()> {
    for folder in ["dossiers", "records"] {
        for file in fs::read_dir(laptop.home().join(folder))? {
            let file = file?;
            if !backup.join(folder).join(file.file_name()).exists() {
                fs::remove_file(file.path())?;
            }
        }
        for file in fs::read_dir(backup.join(folder))? {
            let file = file?;
            let (old, path) =
                (fs::read(file.path())?, laptop.home().join(folder).join(file.file_name()));
            if fs::read(&path).ok().as_ref() != Some(&old) {
                fs::write(path, old)?;
            }
        }
    }
    Ok(())
}

#[test]
fn a_restoration_of_only_the_files_that_differ_is_noticed() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    colleague(&sandbox, &ann, "Eve", "editor")?;
    let backup = sandbox.path().join("backup");
    copy_folder(ann.home(), &backup)?;
    ann.run("revoke d Eve --yes")?;
    assert_eq!(ann.json("status d")?["caveats"], Value::Null);

    restore_what_differs(&backup, &ann)?;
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

#[test]
fn a_restoration_is_noticed_though_the_peer_was_killed_just_after_it_heard_of_a_removal()
-> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    let eve = colleague(&sandbox, &ann, "Eve", "editor")?;
    let mut bob = colleague(&sandbox, &ann, "Bob", "editor")?;
    let backup = sandbox.path().join("backup");
    copy_folder(bob.home(), &backup)?;
    ann.run("revoke d Eve --yes")?;
    bob.up()?;
    ann.sync_vouching("d", &bob)?;
    assert_eq!(standing(&bob, &eve)?, "final");
    drop(bob.take_process());

    restore_what_differs(&backup, &bob)?;
    assert!(bob.run("status d")?.contains("sends nothing until it has heard"));
    Ok(())
}

/// Touching its files is enough for that.
#[test]
fn a_home_that_is_wrongly_taken_for_a_copy_is_no_trap() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    let touch = |ann: &Laptop| {
        let each_file = ["-type", "f", "-exec", "touch", "{}", "+"];
        assert!(Command::new("find").arg(ann.home()).args(each_file).status()?.success());
        assert!(ann.run("status d")?.contains("sends nothing until it has heard"));
        anyhow::Ok(())
    };
    // She has no colleague to hear but the newcomer, who has nothing to say.
    touch(&ann)?;
    let bob = Laptop::new(&sandbox, "Bob")?;
    ann.up()?;
    ann.invite("d", &bob, "admin")?;
    assert_eq!(bob.run("cat d notes")?, "The tide");
    assert_eq!(ann.json("status d")?["caveats"], Value::Null);
    ann.down()?;

    // As the only trustee, she waits for nobody's votes.
    touch(&ann)?;
    let cy = colleague(&sandbox, &ann, "Cy", "editor")?;
    ann.run(&format!("vote-out d {} --yes", cy.key))?;
    ann.run("edit d notes --at 0 --insert 'New. '")?;
    ann.up()?;
    bob.sync_vouching("d", &ann)?;
    assert_eq!(bob.run("cat d notes")?, "New. The tide");
    assert_eq!(ann.json("status d")?["caveats"], Value::Null);
    ann.down()?;

    // A folder that is only moved is still the original.
    let elsewhere = sandbox.path().join("elsewhere");
    fs::rename(ann.home(), &elsewhere)?;
    fs::rename(&elsewhere, ann.home())?;
    assert_eq!(ann.json("status d")?["caveats"], Value::Null);
    Ok(())
}

#[test]
fn a_restored_copy_leaves_its_work_at_a_hub_that_holds_nothing_yet() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let hub = HubProcess::start(&sandbox, "hub")?;
    let ann = founder(&sandbox)?;
    let bob = colleague(&sandbox, &ann, "Bob", "editor")?;
    let backup = sandbox.path().join("backup");
    copy_folder(ann.home(), &backup)?;
    copy_folder(&backup, ann.home())?;
    ann.run(&format!("hubs d --add {}", hub.address()))?;
    bob.receive("d", &ann)?;
    ann.run("edit d notes --at 0 --insert 'New. '")?;
    ann.run("sync d")?;
    bob.run("sync d")?;
    assert_eq!(bob.run("cat d notes")?, "New. The tide");
    Ok(())
}

#[test]
fn at_a_wiped_hub_a_restored_copy_waits_for_its_colleagues_to_come_back() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let hub = HubProcess::start(&sandbox, "hub")?;
    let [ann, ben, cy] = office(&sandbox, &hub, ["editor"; 2])?;
    let backup = sandbox.path().join("backup");
    copy_folder(ann.home(), &backup)?;
    copy_folder(&backup, ann.home())?;
    let _hub = wiped(&sandbox, hub)?;
    ann.run("edit d notes --at 0 --insert 'New. '")?;
    for (colleague, text) in [(&ben, "The tide"), (&cy, "New. The tide")] {
        for laptop in [&ann, colleague, &ann, &ben] {
            _ = laptop.run("sync d");
        }
        assert_eq!(ben.run("cat d notes")?, text);
    }
    Ok(())
}

#[test]
fn it_asks_them_to_if_they_have_all_been_there_since_it_was_wiped() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let hub = HubProcess::start(&sandbox, "hub")?;
    let [ann, ben, cy] = office(&sandbox, &hub, ["editor"; 2])?;
    let backup = sandbox.path().join("backup");
    copy_folder(ann.home(), &backup)?;
    let _hub = wiped(&sandbox, hub)?;
    let visit_twice = || [&ann, &ben, &cy].repeat(2).iter().for_each(|it| _ = it.run("sync d"));
    visit_twice();
    copy_folder(&backup, ann.home())?;
    ann.run("edit d notes --at 0 --insert 'New. '")?;
    visit_twice();
    assert_eq!(ben.run("cat d notes")?, "New. The tide");
    Ok(())
}

#[test]
fn a_hub_that_nobody_has_used_does_not_speak_for_several_colleagues() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let hub = HubProcess::start(&sandbox, "hub")?;
    let mut ann = founder(&sandbox)?;
    let mal = colleague(&sandbox, &ann, "Mal", "editor")?;
    colleague(&sandbox, &ann, "Cy", "editor")?;
    let backup = sandbox.path().join("backup");
    copy_folder(ann.home(), &backup)?;
    copy_folder(&backup, ann.home())?;
    ann.run(&format!("hubs d --add {}", hub.address()))?;
    ann.run("edit d notes --at 0 --insert 'Secret. '")?;
    _ = ann.run("sync d");
    ann.up()?;
    refusal(&mal, &format!("sync d --with {}", ann.address()?))?;
    assert_eq!(mal.run("cat d notes")?, "The tide");
    Ok(())
}

#[test]
fn but_one_that_was_listed_before_the_backup_is_left_a_first_copy() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let hub = HubProcess::start(&sandbox, "hub")?;
    let ann = founder(&sandbox)?;
    ann.run(&format!("hubs d --add {}", hub.address()))?;
    let ben = colleague(&sandbox, &ann, "Ben", "editor")?;
    colleague(&sandbox, &ann, "Cy", "editor")?;
    let backup = sandbox.path().join("backup");
    copy_folder(ann.home(), &backup)?;
    copy_folder(&backup, ann.home())?;
    ann.run("edit d notes --at 0 --insert 'New. '")?;
    ann.run("sync d")?;
    ben.run("sync d")?;
    assert_eq!(ben.run("cat d notes")?, "New. The tide");
    Ok(())
}

#[test]
fn a_first_caller_is_told_why_he_gets_nothing_and_counts_after_a_restart() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    let bob = colleague(&sandbox, &ann, "Bob", "editor")?;
    let cy = colleague(&sandbox, &ann, "Cy", "editor")?;
    colleague(&sandbox, &ann, "Dee", "editor")?;
    let backup = sandbox.path().join("backup");
    copy_folder(ann.home(), &backup)?;
    copy_folder(&backup, ann.home())?;
    ann.run("edit d notes --at 0 --insert 'New. '")?;
    ann.up()?;
    let complaint = refusal(&bob, &format!("sync d --with {}", ann.address()?))?;
    assert!(complaint.contains("restored"), "{complaint}");
    drop(ann.take_process());
    ann.up()?;
    cy.sync("d", &ann)?;
    assert_eq!(cy.run("cat d notes")?, "New. The tide");
    Ok(())
}

#[test]
fn a_restored_copy_that_also_lacks_a_removal_still_puts_its_old_work_in_a_bundle() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    colleague(&sandbox, &ann, "Eve", "editor")?;
    let bob = colleague(&sandbox, &ann, "Bob", "editor")?;
    ann.run("edit d notes --at 0 --insert 'Old. '")?;
    ann.run("revoke d Eve --yes")?;
    ruin(&ann, 0)?;
    lose_proofs(&ann)?;
    let backup = sandbox.path().join("backup");
    copy_folder(ann.home(), &backup)?;
    copy_folder(&backup, ann.home())?;
    ann.run("edit d notes --at 0 --insert 'New. '")?;
    bob.receive("d", &ann)?;
    assert_eq!(bob.run("cat d notes")?, "Old. The tide");
    Ok(())
}

#[test]
fn a_home_that_has_lost_all_its_records_listens_before_it_sends() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    let bob = colleague(&sandbox, &ann, "Bob", "editor")?;
    assert!(
        ann.json("status d")?["caveats"].is_null() && bob.json("status d")?["caveats"].is_null()
    );
    fs::remove_dir_all(bob.home().join("records"))?;
    assert!(bob.run("status d")?.contains("sends nothing until it has heard"));

    bob.run("edit d notes --at 0 --insert 'New. '")?;
    ann.up()?;
    bob.sync_vouching("d", &ann)?;
    assert_eq!(ann.run("cat d notes")?, "New. The tide");
    assert_sound(&bob)
}

#[test]
fn a_backup_that_was_taken_just_after_the_first_copy_is_known_for_one() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let (ann, mut bob) = (founder(&sandbox)?, Laptop::new(&sandbox, "Bob")?);
    ann.run(&format!("grant d {} --role editor", bob.key))?;
    bob.up()?;
    bob.receive("d", &ann)?;
    assert!(bob.json("status d")?["caveats"].is_null());
    drop(bob.take_process());
    let backup = sandbox.path().join("backup");
    copy_folder(bob.home(), &backup)?;
    copy_folder(&backup, bob.home())?;
    assert!(bob.run("status d")?.contains("sends nothing until it has heard"));
    Ok(())
}

#[test]
fn a_sync_ends_though_the_copy_that_has_listened_may_still_send_nothing() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    let mut bob = colleague(&sandbox, &ann, "Bob", "editor")?;
    let id = ann.field("status d", "dossier")?;
    for name in ["notices", "notices-copy", "inventory", "inventory-copy"] {
        fs::write(ann.home().join(format!("records/{id}.{name}.record")), "rot")?;
    }
    let backup = sandbox.path().join("backup");
    copy_folder(ann.home(), &backup)?;
    copy_folder(&backup, ann.home())?;
    bob.up()?;
    let complaint = refusal(&ann, &format!("sync d --with {}", bob.address()?))?;
    assert!(complaint.contains("damaged"), "{complaint}");
    Ok(())
}

/// Has `act` happen in a home, and then puts back what was there, in a way that leaves no trace.
fn in_another_life(
    sandbox: &Sandbox,
    laptop: &Laptop,
    act: impl FnOnce() -> Result<()>,
) -> Result<()> {
    let original = sandbox.path().join("original");
    fs::rename(laptop.home(), &original)?;
    copy_folder(&original, laptop.home())?;
    act()?;
    fs::remove_dir_all(laptop.home())?;
    Ok(fs::rename(original, laptop.home())?)
}

#[test]
fn a_trustee_who_is_sent_work_of_his_own_that_he_never_had_hears_the_others_before_he_votes()
-> Result<()> {
    let sandbox = Sandbox::new()?;
    let [mut ann, ben, mut cat] = trustees(&sandbox, ["Ann", "Ben", "Cat"])?;
    in_another_life(&sandbox, &ben, || {
        ben.run("edit d notes --at 0 --insert Forgotten.")?;
        cat.receive("d", &ben)
    })?;
    assert_eq!(ben.json("status d")?["caveats"], Value::Null);
    cat.up_with(|command| command.arg("--manual"))?;
    ben.sync("d", &cat)?;
    let vote = format!("propose d {} --yes", as_trustees(&[&ann, &ben]));
    let said = refusal(&ben, &vote)?;
    assert!(
        said.contains("forgotten a vote") && said.contains("Ann") && !said.contains("Cat"),
        "{said}"
    );
    ann.up_with(|command| command.arg("--manual"))?;
    ben.sync("d", &ann)?;
    ben.run(&vote).map(drop)
}

#[test]
fn the_preview_of_a_vote_names_the_silent_trustees_and_the_last_vote_that_is_known() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let [ann, ben, cat] = trustees(&sandbox, ["Ann", "Ben", "Cat"])?;
    let said = ben.run(&format!("propose d {} --yes", as_trustees(&[&ann, &ben])))?;
    assert!(said.contains("not just heard from") && said.contains("No earlier vote"), "{said}");
    let said = ben.run(&format!("propose d {} --yes", as_trustees(&[&ben, &cat])))?;
    assert!(said.contains("Your last vote here was for the charter"), "{said}");
    Ok(())
}

#[test]
fn a_vote_begins_with_a_round_of_the_trustees() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let [ann, mut ben, mut cat] = trustees(&sandbox, ["Ann", "Ben", "Cat"])?;
    cat.up_with(|command| command.arg("--manual"))?;
    ben.sync("d", &cat)?;
    let proposal = format!("propose d {} --yes", as_trustees(&[&ann, &ben]));
    in_another_life(&sandbox, &ben, || {
        ben.run(&format!("{proposal} --despite-restore"))?;
        cat.receive("d", &ben)
    })?;
    ben.up_with(|command| command)?;
    let said = refusal(&ben, &format!("propose d {} --yes", as_trustees(&[&ben, &cat])))?;
    assert!(said.contains("Ann"), "{said}");
    Ok(())
}

#[test]
fn so_it_does_with_no_peer_running() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let [ann, ben, mut cat] = trustees(&sandbox, ["Ann", "Ben", "Cat"])?;
    cat.up_with(|command| command.arg("--manual"))?;
    ben.sync("d", &cat)?;
    in_another_life(&sandbox, &ben, || {
        ben.run(&format!("propose d {} --yes --despite-restore", as_trustees(&[&ann, &ben])))?;
        cat.receive("d", &ben)
    })?;
    let said = refusal(&ben, &format!("propose d {} --yes", as_trustees(&[&ben, &cat])))?;
    assert!(said.contains("forgotten a vote"), "{said}");
    Ok(())
}

#[test]
fn a_peer_that_syncs_only_when_told_to_asks_the_trustees_for_a_forgotten_vote() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let [ann, mut ben, mut cat] = trustees(&sandbox, ["Ann", "Ben", "Cat"])?;
    cat.up()?;
    ben.sync("d", &cat)?;
    in_another_life(&sandbox, &ben, || {
        ben.run(&format!("propose d {} --yes --despite-restore", as_trustees(&[&ann, &ben])))?;
        cat.receive("d", &ben)
    })?;
    ben.up()?;
    let before = ben.field("status d", "digest")?;
    let said = refusal(&ben, &format!("propose d {} --yes", as_trustees(&[&ben, &cat])))?;
    assert!(said.contains("Cat") && said.contains("yet to arrive"), "{said}");
    assert_eq!(ben.field("status d", "digest")?, before);
    Ok(())
}

#[test]
fn work_of_his_own_that_comes_in_a_bundle_shows_an_old_disk_too() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let [ann, ben, cat] = trustees(&sandbox, ["Ann", "Ben", "Cat"])?;
    in_another_life(&sandbox, &ben, || {
        ben.run("edit d notes --at 0 --insert Forgotten.")?;
        cat.receive("d", &ben)
    })?;
    ben.receive("d", &cat)?;
    let vote = format!("propose d {} --yes", as_trustees(&[&ann, &ben]));
    assert!(refusal(&ben, &vote)?.contains("forgotten a vote"));
    Ok(())
}
