//! What `status` and `sync` say of the work that is left at a hub is true.

use std::{fs, thread::sleep, time::Duration};

use anyhow::Result;
use serde_json::json;
use tideline_disk_faults::Disk;
use tideline_harness::{HubProcess, Laptop, Sandbox};

use crate::{
    founder,
    mailbox::{await_status, office},
};

#[test]
fn work_that_the_hub_refuses_is_not_said_to_be_left() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let full = ["--mailbox-gigabytes", "0"];
    let hub = HubProcess::start_on_loopback(&sandbox, "hub", |command| command.args(full))?;
    let (mut ann, ben) = (founder(&sandbox)?, Laptop::new(&sandbox, "Ben")?);
    ann.run(&format!("hubs d --add {}", hub.address()))?;
    ann.run(&format!("grant d {} --role editor --name Ben", ben.key))?;
    ann.up_with(|as_usual| as_usual)?;
    await_status(&ann, "/isolation/cause", &json!("nobody_online"))?;
    let status = ann.run("status d")?;
    assert!(!status.contains("is left") && status.contains("Ben may not get it"), "{status}");
    Ok(())
}

#[test]
fn a_running_peer_leaves_its_work_again_as_soon_as_a_wiped_hub_is_back() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let hub = HubProcess::start(&sandbox, "hub")?;
    let [mut ann, ben, _] = office(&sandbox, &hub, ["editor", "editor"])?;
    ann.up_with(|as_usual| as_usual)?;
    ann.run("edit d notes --at 0 --insert 'Urgent. '")?;
    await_status(&ann, "/hubs/0/unposted", &json!(0))?;
    await_status(&ann, "/hubs/0/connected", &json!(true))?;
    drop(hub);
    await_status(&ann, "/hubs/0/connected", &json!(false))?;
    // The visits that her edit called for are over by now, so only the link can prompt another.
    sleep(Duration::from_secs(2));
    for ending in ["", "-wal", "-shm"] {
        _ = fs::remove_file(sandbox.path().join(format!("hub/mailboxes.db{ending}")));
    }
    let _hub = HubProcess::start(&sandbox, "hub")?;
    await_status(&ann, "/hubs/0/connected", &json!(true))?;
    await_status(&ann, "/hubs/0/unposted", &json!(0))?;
    drop(ann.take_process());
    ben.run("sync d")?;
    assert_eq!(ben.run("cat d notes")?, "Urgent. The tide");
    Ok(())
}

#[test]
fn sync_names_whoever_cannot_collect_the_work_and_says_why() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let hub = HubProcess::start(&sandbox, "hub")?;
    let [ann, _, _] = office(&sandbox, &hub, ["editor", "editor"])?;
    let dee = Laptop::new(&sandbox, "Dee")?;
    ann.run(&format!("grant d {} --role editor --name Dee", dee.key))?;
    let bundle = sandbox.path().join("copy");
    ann.run(&format!("bundle write d {}", bundle.display()))?;
    dee.run(&format!("bundle read {}", bundle.display()))?;
    let said = dee.run("sync d")?;
    let parts = ["Ben", "Cy", "may not have heard that you are a member"];
    assert!(parts.iter().all(|it| said.contains(it)) && !said.contains("left your work"), "{said}");
    ann.run("sync d")?;
    assert!(dee.run("sync d")?.contains("and left your work there."));
    Ok(())
}

#[test]
fn once_a_sync_has_found_the_hub_gone_status_no_longer_says_that_work_is_left_there() -> Result<()>
{
    let sandbox = Sandbox::new()?;
    let hub = HubProcess::start(&sandbox, "hub")?;
    let [ann, _, _] = office(&sandbox, &hub, ["editor", "editor"])?;
    ann.run("edit d notes --at 0 --insert 'Urgent. '")?;
    ann.run("sync d")?;
    assert_eq!(ann.json("status d")?["hubs"][0]["unposted"], 0);
    drop(hub);
    assert!(ann.run("sync d").is_err());
    assert_ne!(ann.json("status d")?["hubs"][0]["unposted"], 0);
    Ok(())
}

#[test]
fn nor_once_the_hub_has_answered_that_it_cannot_read_its_disk() -> Result<()> {
    let sandbox = Sandbox::new()?;
    drop(HubProcess::start(&sandbox, "hub")?);
    let disk = Disk::new(&sandbox.path().join("hub"), &sandbox.path().join("control"))?;
    let hub = HubProcess::start_on_loopback(&sandbox, "hub", |command| disk.attach(command))?;
    let [ann, _, _] = office(&sandbox, &hub, ["editor", "editor"])?;
    ann.run("edit d notes --at 0 --insert 'Urgent. '")?;
    ann.run("sync d")?;
    assert_eq!(ann.json("status d")?["hubs"][0]["unposted"], 0);

    // Another program's write makes the hub forget the pages that it has read.
    let file = sandbox.path().join("hub/mailboxes.db");
    let other = rusqlite::Connection::open(&file)?;
    other.execute_batch("CREATE TABLE other (it); PRAGMA wal_checkpoint(TRUNCATE)")?;
    disk.fail_reads(&file, 0..u32::MAX.into())?;
    assert!(ann.run("sync d").is_err());
    assert_ne!(ann.json("status d")?["hubs"][0]["unposted"], 0);
    Ok(())
}

#[test]
fn nor_if_that_sync_has_settled_with_another_hub() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let (hub, second) = (HubProcess::start(&sandbox, "hub")?, HubProcess::start(&sandbox, "two")?);
    let [ann, _, _] = office(&sandbox, &hub, ["editor", "editor"])?;
    ann.run(&format!("hubs d --add {}", second.address()))?;
    ann.run("sync d")?;
    let hubs_with_all = || -> Result<usize> {
        let status = ann.json("status d")?;
        Ok((0..2).filter(|&nth| status["hubs"][nth]["unposted"] == 0).count())
    };
    assert_eq!(hubs_with_all()?, 2);
    second.pause()?;
    ann.run("sync d")?;
    assert_eq!(hubs_with_all()?, 1);
    Ok(())
}
