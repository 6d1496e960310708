//! A laptop that has missed parcels says so, and a dropped hub is tried once more before it is left.

use std::fs;

use anyhow::{Result, ensure};
use tideline_disk_faults::{Disk, falsify_clock};
use tideline_harness::{HubProcess, Laptop, Sandbox};

use crate::{
    colleague, founder,
    invitations::within_a_minute,
    mailbox::{newcomer, office, visit},
};

const ALL_WELL: &str = "You have collected what was waiting at a hub, and left your work there.";
const DAY_S: i64 = 24 * 3600;

/// Starts the hub with this name again, as if all of its parcels were over a month old.
fn expire_all(sandbox: &Sandbox, name: &str, hub: HubProcess) -> Result<HubProcess> {
    let listen = hub.listen_address().to_string();
    drop(hub);
    let file = rusqlite::Connection::open(sandbox.path().join(name).join("mailboxes.db"))?;
    file.execute("UPDATE parcels SET posted_at_s = posted_at_s - ?", [31 * DAY_S])?;
    let hub = HubProcess::start_with(sandbox, name, |it| it.args(["--listen", &listen]))?;
    within_a_minute(|| {
        let parcels: u32 = file.query_row("SELECT count(*) FROM parcels", [], |row| row.get(0))?;
        Ok((parcels == 0).then_some(()))
    })?;
    Ok(hub)
}

fn assert_all_well(laptop: &Laptop) -> Result<()> {
    let said = laptop.run("sync d")?;
    ensure!(said.contains(ALL_WELL), "{said}");
    let hub = &laptop.json("status d")?["hubs"][0];
    ensure!(hub["problem"].is_null() && hub["unposted"] == 0, "{hub}");
    Ok(())
}

#[test]
fn every_sync_and_status_says_that_a_whole_mailbox_has_expired_until_its_author_answers()
-> Result<()> {
    let sandbox = Sandbox::new()?;
    let hub = HubProcess::start(&sandbox, "hub")?;
    let [ann, ben, cy] = office(&sandbox, &hub, ["editor", "editor"])?;
    ann.run("edit d notes --at 0 --insert 'News. '")?;
    visit(&[&ann])?;
    let _hub = expire_all(&sandbox, "hub", hub)?;
    for _ in 0..2 {
        for (laptop, line) in [(&ben, "sync d"), (&ben, "status d"), (&cy, "sync d")] {
            let said = laptop.run(line)?;
            assert!(said.contains("your copy may lack work"), "{said}");
        }
    }
    assert_all_well(&ann)?;
    [&ben, &cy].into_iter().try_for_each(assert_all_well)?;
    assert_eq!(ben.run("cat d notes")?, "News. The tide");
    Ok(())
}

#[test]
fn a_newcomer_is_not_warned_of_parcels_that_expired_before_her_time() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let hub = HubProcess::start(&sandbox, "hub")?;
    let [ann, ..] = office(&sandbox, &hub, ["editor", "editor"])?;
    visit(&[&ann])?;
    let _hub = expire_all(&sandbox, "hub", hub)?;
    assert_all_well(&newcomer(&sandbox, &ann, "Dee", "editor")?)?;

    let by_bundle = colleague(&sandbox, &ann, "Eve", "editor")?;
    visit(&[&ann])?;
    assert_all_well(&by_bundle)
}

#[test]
fn an_admin_who_has_just_listed_a_hub_does_not_doubt_it_for_being_empty() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let (ann, hub) = (founder(&sandbox)?, HubProcess::start(&sandbox, "hub")?);
    ann.run(&format!("hubs d --add {}", hub.address()))?;
    ann.run(&format!("grant d {} --role admin --yes", Laptop::new(&sandbox, "Ben")?.key))?;
    assert_all_well(&ann)
}

#[test]
fn nor_does_a_colleague_who_has_had_the_listing_from_the_only_admin() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let (mut ann, hub) = (founder(&sandbox)?, HubProcess::start(&sandbox, "hub")?);
    let mut ben = colleague(&sandbox, &ann, "Ben", "editor")?;
    ann.run(&format!("hubs d --add {}", hub.address()))?;
    ann.up()?;
    ben.up()?;
    ben.sync("d", &ann)?;
    ann.down()?;
    ben.run("edit d notes --at 0 --insert 'News. '")?;
    assert_all_well(&ben)
}

/// Ben and Cy have copies from before the drop, and have never been to that hub.
#[test]
fn a_connected_absentee_does_not_speak_for_a_hub_that_was_dropped_and_wiped() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let (ann, old) = (founder(&sandbox)?, HubProcess::start(&sandbox, "old")?);
    ann.run(&format!("hubs d --add {}", old.address()))?;
    let mut cy = colleague(&sandbox, &ann, "Cy", "editor")?;
    let mut ben = colleague(&sandbox, &ann, "Ben", "editor")?;
    // The hub has no word of this, as after a wipe.
    ann.run(&format!("hubs d --remove {}", old.address()))?;
    cy.up()?;
    ben.up()?;
    ben.sync("d", &cy)?;
    ben.run("edit d notes --at 0 --insert 'Important. '")?;
    visit(&[&ben, &cy])?;
    let said = ben.run("sync d")?;
    assert!(said.contains("there: Ann may not get it, because you may have missed"), "{said}");
    Ok(())
}

#[test]
fn a_restored_sole_admin_who_meets_an_absentee_does_not_trust_a_deserted_hub() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let (old, new) = (HubProcess::start(&sandbox, "old")?, HubProcess::start(&sandbox, "new")?);
    let [ann, ben, mut cy] = office(&sandbox, &old, ["editor", "editor"])?;
    ann.run("bundle write d early")?;
    ann.run(&format!("hubs d --add {} --remove {}", new.address(), old.address()))?;
    visit(&[&ann, &ben, &ann, &ben])?;
    let _old = expire_all(&sandbox, "old", old)?;

    fs::write(sandbox.path().join("passphrase"), "four unrelated words here")?;
    let phrase = ann.field("seal --new-passphrase-file passphrase", "phrase")?;
    fs::write(sandbox.path().join("phrase"), phrase)?;
    fs::remove_dir_all(ann.home())?;
    ann.run("recover --phrase-file phrase")?;
    ann.run("bundle read early")?;
    cy.up()?;
    ann.run(&format!("sync d --with {} --still-a-member {}", cy.address()?, cy.key))?;
    cy.down()?;
    ann.run("edit d notes --at 0 --insert 'Important. '")?;
    visit(&[&ann, &cy])?;
    let said = ann.run("sync d")?;
    assert!(said.contains("there: Ben may not get it, because you may have missed"), "{said}");

    ann.run(&format!("join {}", ben.field("ticket d", "ticket")?))?;
    let said = ann.run("sync d")?;
    assert!(said.contains("You have collected what was waiting"), "{said}");
    visit(&[&ben])?;
    assert_eq!(ben.run("cat d notes")?, "Important. The tide");
    Ok(())
}

#[test]
#[cfg(target_os = "linux")]
fn a_dropped_hub_is_told_so_however_late_and_then_left() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let (old, new) = (HubProcess::start(&sandbox, "old")?, HubProcess::start(&sandbox, "new")?);
    let [ann, ben, _] = office(&sandbox, &old, ["editor", "editor"])?;
    ann.run(&format!("hubs d --add {} --remove {}", new.address(), old.address()))?;
    let disk = Disk::new(ann.home(), &sandbox.path().join("disk"))?;
    let sync_much_later = || -> Result<u64> {
        let before = old.metric("mailbox_requests_total")?;
        let mut sync = ann.command("sync d")?;
        ensure!(falsify_clock(disk.attach(&mut sync), 40 * DAY_S).output()?.status.success());
        Ok(old.metric("mailbox_requests_total")? - before)
    };
    assert!(sync_much_later()? > 0);
    assert_eq!(sync_much_later()?, 0);
    visit(&[&ben])?;
    assert_eq!(ben.json("hubs d")?["hubs"], serde_json::json!([new.address()]));
    Ok(())
}
