//! A running peer leaves its work at the hubs by itself, whatever has gone wrong before.

use std::fs;

use anyhow::Result;
use tideline_disk_faults::Disk;
use tideline_harness::{HubProcess, Sandbox};

use crate::{invitations::within_a_minute, mailbox::office, standing};

#[test]
fn a_peer_that_stops_tries_once_more_a_hub_that_has_refused_its_removal() -> Result<()> {
    let sandbox = Sandbox::new()?;
    drop(HubProcess::start(&sandbox, "hub")?);
    let disk = Disk::new(&sandbox.path().join("hub"), &sandbox.path().join("control"))?;
    let hub = HubProcess::start_on_loopback(&sandbox, "hub", |command| disk.attach(command))?;
    let [mut ann, ben, cy] = office(&sandbox, &hub, ["editor", "editor"])?;
    disk.set_full(true)?;
    ann.run("revoke d Cy --yes")?;
    ann.up_with(|roaming| roaming)?;
    within_a_minute(|| {
        let hub = &ann.json("status d")?["hubs"][0];
        Ok((hub["connected"] == true && !hub["problem"].is_null()).then_some(()))
    })?;
    disk.set_full(false)?;
    ann.down()?;
    ben.run("sync d")?;
    assert_ne!(standing(&ben, &cy)?, "editor");
    Ok(())
}

#[test]
fn after_a_crash_a_dossier_that_cannot_be_read_keeps_no_other_from_its_hub() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let hub = HubProcess::start(&sandbox, "hub")?;
    let [mut ann, ben, _] = office(&sandbox, &hub, ["editor", "editor"])?;
    ann.up()?;
    ann.run("edit d notes --at 0 --insert News")?;
    drop(ann.take_process());
    // This id sorts before any other.
    fs::create_dir(ann.home().join(format!("dossiers/{}.db", "0".repeat(64))))?;
    ann.up_with(|roaming| roaming)?;
    within_a_minute(|| {
        ben.run("sync d")?;
        Ok(ben.run("cat d notes")?.contains("News").then_some(()))
    })
}
