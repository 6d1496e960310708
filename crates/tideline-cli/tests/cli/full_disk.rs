//! When room is made on a full disk, all goes on by itself.

use std::{
    collections::BTreeSet,
    thread::{self, sleep},
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use serde_json::{Value, json};
use tideline_disk_faults::Disk;
use tideline_harness::{HubProcess, Laptop, Sandbox};

use crate::{colleague, founder, refusal};

fn within_ten_seconds(mut is_so: impl FnMut() -> Result<bool>) -> Result<()> {
    let began = Instant::now();
    while !is_so()? {
        ensure!(began.elapsed().as_secs() < 10, "it did not go on by itself");
        sleep(Duration::from_millis(100));
    }
    Ok(())
}

#[test]
fn commands_reach_a_peer_that_started_on_a_full_disk() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    colleague(&sandbox, &ann, "Dee", "editor")?;
    let disk = Disk::new(ann.home(), &sandbox.path().join("control"))?;
    disk.set_full(true)?;
    ann.up_with(|command| disk.attach(command))?;
    assert_eq!(ann.run("cat d notes")?, "The tide");
    refusal(&ann, "revoke d Dee --yes")?;
    assert_eq!(ann.json("status d")?["disk_full"], true);

    disk.set_full(false)?;
    within_ten_seconds(|| Ok(ann.json("status d")?["disk_full"] == false))?;
    ann.run("revoke d Dee --yes").map(drop)
}

#[test]
fn a_peer_that_has_no_room_to_say_where_it_is_says_so_once_there_is() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    std::fs::remove_file(ann.home().join("records/public.api.record"))?;
    let disk = Disk::new(ann.home(), &sandbox.path().join("control"))?;
    disk.set_full(true)?;
    ann.up_with(|command| disk.attach(command))?;
    assert!(refusal(&ann, "cat d notes")?.contains("too full"));
    disk.set_full(false)?;
    within_ten_seconds(|| Ok(ann.run("cat d notes").is_ok()))
}

#[test]
fn a_hub_starts_on_a_full_disk_and_hands_out_what_it_holds() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let hub = HubProcess::start(&sandbox, "hub")?;
    let [ann, ben, _] = crate::mailbox::office(&sandbox, &hub, ["editor", "editor"])?;
    ann.run("edit d memo --at 0 --insert Left")?;
    ann.run("sync d")?;
    drop(hub);

    let disk = Disk::new(&sandbox.path().join("hub"), &sandbox.path().join("control"))?;
    disk.set_full(true)?;
    let _hub = HubProcess::start_on_loopback(&sandbox, "hub", |command| disk.attach(command))?;
    // Whatever Ben has to leave is refused.
    _ = ben.run("sync d");
    assert_eq!(ben.run("cat d memo")?, "Left");
    Ok(())
}

#[test]
fn it_starts_too_if_its_port_is_not_on_record_or_its_mailboxes_are_damaged() -> Result<()> {
    for spoilt in
        [&["records/hub-port.record", "records/hub-port-copy.record"][..], &["mailboxes.db"]]
    {
        let sandbox = Sandbox::new()?;
        drop(HubProcess::start(&sandbox, "hub")?);
        let home = sandbox.path().join("hub");
        // Closing the file moves all that its write-ahead log holds into it.
        rusqlite::Connection::open(home.join("mailboxes.db"))?.execute_batch("VACUUM")?;
        spoilt.iter().try_for_each(|file| std::fs::write(home.join(file), [7; 512]))?;
        let disk = Disk::new(&home, &sandbox.path().join("control"))?;
        disk.set_full(true)?;
        let hub = HubProcess::start_on_loopback(&sandbox, "hub", |command| disk.attach(command))?;
        disk.set_full(false)?;
        let ann = founder(&sandbox)?;
        ann.run(&format!("hubs d --add {}", hub.address()))?;
        colleague(&sandbox, &ann, "Ben", "editor")?;
        within_ten_seconds(|| Ok(ann.run("sync d").is_ok()))?;
    }
    Ok(())
}

#[test]
fn a_first_copy_that_found_no_room_leaves_no_damage() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    colleague(&sandbox, &ann, "Eve", "editor")?;
    ann.run("revoke d Eve --yes")?;
    ann.up()?;
    let id = ann.field("status d", "dossier")?;
    for (name, has_room_for_records) in [("Bob", true), ("Cat", false)] {
        let guest = Laptop::new(&sandbox, name)?;
        ann.run(&format!("grant d {} --role editor", guest.key))?;
        if has_room_for_records {
            ann.run("bundle write d first")?;
            let disk = Disk::new(guest.home(), &sandbox.path().join("control"))?;
            guest.run("list")?;
            disk.fail_writes(&guest.home().join("dossiers"))?;
            assert!(
                !disk.attach(&mut guest.command("bundle read first")?).output()?.status.success()
            );
        } else {
            // With less room still, all that is left is the mark of a notice that could not be saved.
            let mark = format!("records/{id}.notices-unsaved-71014b18.record");
            std::fs::write(guest.home().join(mark), [])?;
        }

        guest.sync(&id, &ann)?;
        crate::damage::assert_sound(&guest)?;
        guest.run(&format!("edit d notes --at 0 --insert {name}"))?;
        guest.sync("d", &ann)?;
        assert!(ann.run("cat d notes")?.starts_with(name));
    }
    Ok(())
}

#[test]
fn an_anchor_that_could_not_be_written_is_written_once_it_can_be() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let (ann, mut bob) = (founder(&sandbox)?, Laptop::new(&sandbox, "Bob")?);
    ann.run(&format!("grant d {} --role editor", bob.key))?;
    let id = ann.field("status d", "dossier")?;
    let disk = Disk::new(bob.home(), &sandbox.path().join("control"))?;
    bob.up_with(|command| disk.attach(command))?;
    let witnesses = bob.home().join(format!("records/{id}.witness"));
    std::fs::write(&witnesses, [])?;
    disk.fail_writes(&witnesses)?;
    bob.receive("d", &ann)?;
    let anchor = bob.home().join(format!("records/{id}.anchor.record"));
    assert!(bob.json("status d")?["caveats"].is_null() && !anchor.exists());

    disk.heal()?;
    within_ten_seconds(|| Ok(anchor.exists()))
}

/// Edits that wait for each other are saved with one write, so a disk that refuses it must refuse them all.
#[test]
fn of_edits_that_are_sent_at_once_just_those_that_were_confirmed_outlast_a_full_disk_and_a_power_cut()
-> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    let path = format!("/dossiers/{}/edit", ann.field("status d", "dossier")?);
    let disk = Disk::new(ann.home(), &sandbox.path().join("control"))?;
    ann.up_with(|command| disk.attach(command))?;
    let api = ann.process()?.api().clone();
    let mut confirmed = BTreeSet::from_iter(ann.run("cat d notes")?.chars());
    let mut letters = 'α'..;
    for is_full in [false, true, false, true, false] {
        disk.set_full(is_full)?;
        let save = |letter| {
            let edit = json!({"document": "notes", "at": 0, "insert": letter});
            api.post::<Value>(&path, &edit).ok().map(|_| letter)
        };
        let saved = thread::scope(|scope| {
            let typists =
                Vec::from_iter(letters.by_ref().take(32).map(|it| scope.spawn(move || save(it))));
            Vec::from_iter(typists.into_iter().filter_map(|it| it.join().ok()?))
        });
        assert!(is_full || saved.len() == 32, "{saved:?}");
        confirmed.extend(saved);
        assert_eq!(BTreeSet::from_iter(ann.run("cat d notes")?.chars()), confirmed);
    }
    let text = ann.run("cat d notes")?;
    drop(ann.take_process());
    disk.cut_power()?;
    assert_eq!(ann.run("cat d notes")?, text);
    Ok(())
}
