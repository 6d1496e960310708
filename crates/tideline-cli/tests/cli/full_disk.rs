//! When room is made on a full disk, all goes on by itself.

use std::{
    thread::sleep,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use tideline_disk_faults::Disk;
use tideline_harness::{HubProcess, Sandbox};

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
    let _hub = HubProcess::start_with(&sandbox, "hub", |command| {
        disk.attach(command).args(["--listen", "127.0.0.1:0"])
    })?;
    // Whatever Ben has to leave is refused.
    _ = ben.run("sync d");
    assert_eq!(ben.run("cat d memo")?, "Left");
    Ok(())
}
