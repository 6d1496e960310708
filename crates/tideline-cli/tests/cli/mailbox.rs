//! Laptops that are never online together, and a real hub between them. With no peer running,
//! `tideline sync` is one visit to the hub, so each test says exactly who visits when.

use std::{
    fs,
    net::UdpSocket,
    path::Path,
    process::Stdio,
    thread::sleep,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};
use tideline_attacks::Loot;
use tideline_core::{Key, OpId};
use tideline_disk_faults::Disk;
use tideline_harness::{HubProcess, Laptop, Sandbox};
use tideline_store::Home;

use crate::{await_digest, count, founder, invitations::within_a_minute, refusal};

/// Ann's dossier, which lists `hub`, and two people who have joined it through that hub alone.
pub fn office<'a>(
    sandbox: &'a Sandbox,
    hub: &HubProcess,
    roles: [&str; 2],
) -> Result<[Laptop<'a>; 3]> {
    let ann = founder(sandbox)?;
    ann.run(&format!("hubs d --add {}", hub.address()))?;
    let [ben, cy] = [("Ben", roles[0]), ("Cy", roles[1])]
        .map(|(name, role)| newcomer(sandbox, &ann, name, role));
    let (ben, cy) = (ben?, cy?);
    visit(&[&ben])?;
    Ok([ann, ben, cy])
}

/// Someone whom `admin` grants by key, and who joins after `admin` has left.
pub fn newcomer<'a>(
    sandbox: &'a Sandbox,
    admin: &Laptop,
    name: &str,
    role: &str,
) -> Result<Laptop<'a>> {
    let guest = Laptop::new(sandbox, name)?;
    let ticket =
        admin.field(&format!("grant d {} --role {role} --name {name}", guest.key), "ticket")?;
    visit(&[admin])?;
    guest.run(&format!("join {ticket}"))?;
    Ok(guest)
}

pub fn visit(laptops: &[&Laptop]) -> Result<()> {
    laptops.iter().try_for_each(|laptop| laptop.run("sync d").map(drop))
}

fn write(laptop: &Laptop, text: &str) -> Result<()> {
    laptop.run(&format!("edit d notes --at 0 --insert '{text}'")).map(drop)
}

/// The text on which all these laptops agree, as they do on the permissions.
fn agreed_text(laptops: &[&Laptop]) -> Result<String> {
    for laptop in laptops {
        let digests = [laptop, &laptops[0]].map(|it| it.field("status d", "digest").ok());
        ensure!(digests[0] == digests[1], "{} and {} differ", laptop.name, laptops[0].name);
    }
    laptops[0].run("cat d notes")
}

/// Waits until something in `laptop`'s status has this value, for a minute at most.
pub fn await_status(laptop: &Laptop, pointer: &str, value: &Value) -> Result<()> {
    let began = Instant::now();
    while laptop.json("status d")?.pointer(pointer) != Some(value) {
        ensure!(
            began.elapsed().as_secs() < 60,
            "{pointer} is not {value}: {}",
            laptop.json("status d")?
        );
        sleep(Duration::from_millis(20));
    }
    Ok(())
}

/// Every wrap and every body in a hub's home.
fn seize(home: &Path) -> Result<Loot> {
    let database = rusqlite::Connection::open(home.join("mailboxes.db"))?;
    let mut wraps = database.prepare("SELECT id, wrap FROM keys JOIN wraps ON key = row")?;
    let mut bodies = database.prepare("SELECT body FROM parcels")?;
    Ok(Loot {
        wraps: wraps.query_map([], |row| row.try_into())?.collect::<Result<_, _>>()?,
        bodies: bodies.query_map([], |row| row.get(0))?.collect::<Result<_, _>>()?,
    })
}

fn copy_mailboxes(from: &Path, to: &Path) -> Result<()> {
    fs::create_dir_all(to)?;
    for name in ["mailboxes.db", "mailboxes.db-wal", "mailboxes.db-shm"] {
        _ = fs::remove_file(to.join(name));
        _ = fs::copy(from.join(name), to.join(name));
    }
    Ok(())
}

#[test]
fn running_peers_that_never_meet_converge_unasked_and_the_hub_holds_no_text() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let hub = HubProcess::start(&sandbox, "hub")?;
    let mut laptops = office(&sandbox, &hub, ["editor", "editor"])?;
    for laptop in &mut laptops {
        laptop.up_with(|as_usual| as_usual)?;
        await_status(laptop, "/isolation/cause", &json!("nobody_online"))?;
        write(laptop, &format!("{} met the harbourmaster. ", laptop.name))?;
        // One is killed once its work is said to be at the hub. The others are stopped at once.
        if laptop.name == "Ben" {
            await_status(laptop, "/hubs/0/unposted", &json!(0))?;
            drop(laptop.take_process());
        }
        laptop.down()?;
    }
    let [ann, ben, cy] = &mut laptops;
    for laptop in [&mut *ann, &mut *ben] {
        laptop.up_with(|as_usual| as_usual)?;
        await_digest(laptop, &cy.field("status d", "digest")?)?;
        laptop.down()?;
    }
    assert_eq!(agreed_text(&[ann, ben, cy])?.matches("harbourmaster").count(), 3);

    let files = ["mailboxes.db", "mailboxes.db-wal"]
        .map(|it| fs::read(sandbox.path().join("hub").join(it)));
    let disk = files.into_iter().flatten().collect::<Vec<_>>().concat();
    let holds = |bytes: &[u8]| disk.windows(bytes.len()).any(|it| it == bytes);
    assert!(holds(&ann.key.parse::<Key>()?.0), "these are not the hub's files");
    let id: OpId = ann.field("status d", "dossier")?.parse()?;
    assert!(![&b"harbourmaster"[..], b"The tide", b"notes", &id.0].into_iter().any(holds));
    Ok(())
}

#[test]
fn a_removal_in_mid_edit_reaches_everyone_and_its_subject_reads_nothing_after() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let hub = HubProcess::start(&sandbox, "hub")?;
    let [ann, ben, cy] = office(&sandbox, &hub, ["editor", "editor"])?;
    write(&cy, "Unseen. ")?;
    visit(&[&cy, &ben])?;
    assert_eq!(ben.run("cat d notes")?, "Unseen. The tide");
    ann.run("revoke d Cy --yes")?;
    visit(&[&ann])?;
    // Ben has not heard when he writes this, but he has by the time that he seals it.
    write(&ben, "Secret. ")?;
    write(&cy, "Late. ")?;
    visit(&[&ben, &cy, &ann, &ben])?;

    assert_eq!(agreed_text(&[&ann, &ben])?, "Secret. The tide");
    // Both hold all of Cy's excluded work: her two edits, and whatever her peer signed beside them.
    let excluded = count(&cy, "excluded")?;
    assert!(excluded >= 2);
    assert_eq!((count(&ann, "excluded")?, count(&ben, "excluded")?), (excluded, excluded));
    assert_eq!(cy.json("members d")?["removed"][&cy.key], "final");
    assert_eq!(cy.run("cat d notes")?, "The tide");
    let stolen = seize(&sandbox.path().join("hub"))?.read_with(&Home::open(cy.home())?.seed()?);
    assert!(stolen.contains("Unseen") && !stolen.contains("Secret"), "{stolen}");
    Ok(())
}

#[test]
fn the_senior_wins_a_duel_and_the_juniors_other_removal_lapses() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let hub = HubProcess::start(&sandbox, "hub")?;
    let [ann, ben, cy] = office(&sandbox, &hub, ["admin", "editor"])?;
    let dee = newcomer(&sandbox, &ann, "Dee", "editor")?;
    visit(&[&ben, &cy])?;
    ann.run("revoke d Ben --yes")?;
    ben.run("revoke d Ann --yes")?;
    ben.run("revoke d Dee --yes")?;
    write(&dee, "Dee. ")?;
    visit(&[&ben, &cy, &dee])?;
    assert_eq!(dee.json("members d")?["members"].get(&dee.key), None);
    // Cy seals this for Ben alone, since she takes Ann and Dee to be removed.
    write(&cy, "Cy. ")?;
    visit(&[&cy, &ann, &cy, &dee, &ann, &cy, &ben])?;

    let text = agreed_text(&[&ann, &cy, &dee])?;
    assert!(text.contains("Cy. ") && text.contains("Dee. "), "{text}");
    for laptop in [&ann, &ben, &dee] {
        let members = &laptop.json("members d")?["members"];
        assert_eq!((&members[&ann.key], &members[&ben.key]), (&json!("admin"), &Value::Null));
    }
    Ok(())
}

#[test]
fn a_senior_who_learns_of_her_removal_at_the_hub_can_contest_it_there() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let hub = HubProcess::start(&sandbox, "hub")?;
    let [ann, ben, cy] = office(&sandbox, &hub, ["admin", "editor"])?;
    ben.run("revoke d Ann --yes")?;
    visit(&[&ben, &cy])?;
    write(&cy, "Meanwhile. ")?;
    visit(&[&cy, &ann])?;
    assert_eq!(ann.json("members d")?["removed"][&ann.key], "contestable");
    assert_eq!(ann.run("cat d notes")?, "The tide");
    ann.run("contest d --yes")?;
    visit(&[&ann, &cy, &ann])?;
    assert_eq!(agreed_text(&[&ann, &cy])?, "Meanwhile. The tide");
    Ok(())
}

#[test]
fn a_hub_that_is_killed_rolled_back_wiped_or_damaged_costs_only_visits() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let hub = HubProcess::start(&sandbox, "hub")?;
    let [ann, ben, cy] = office(&sandbox, &hub, ["editor", "editor"])?;
    let (home, backup) = (sandbox.path().join("hub"), sandbox.path().join("backup"));
    write(&ann, "Killed. ")?;
    visit(&[&ann])?;
    drop(hub);
    let rejoining = ben
        .command(&format!("join {}", ann.field("ticket d", "ticket")?))?
        .stderr(Stdio::null())
        .spawn();
    assert!(refusal(&ann, "sync d")?.contains("does not answer"));
    assert!(!rejoining?.wait()?.success(), "Ben joined again though he reached nobody");
    copy_mailboxes(&home, &backup)?;
    let mut hub = HubProcess::start(&sandbox, "hub")?;
    visit(&[&ben, &cy])?;
    assert_eq!(agreed_text(&[&ann, &ben, &cy])?, "Killed. The tide");

    for mishap in ["Rolled back. ", "Wiped. ", "Damaged. "] {
        write(&ann, mishap)?;
        visit(&[&ann, &ben])?;
        drop(hub);
        copy_mailboxes(
            if mishap == "Rolled back. " { &backup } else { Path::new("nowhere") },
            &home,
        )?;
        if mishap == "Damaged. " {
            fs::write(home.join("mailboxes.db"), [0x55; 8192])?;
        }
        hub = HubProcess::start(&sandbox, "hub")?;
        // Ann is away, so it is Ben who must notice and leave her work again.
        visit(&[&ben, &cy])?;
        assert!(agreed_text(&[&ann, &ben, &cy])?.starts_with(mishap));
    }
    Ok(())
}

#[test]
fn what_a_hub_has_acknowledged_survives_a_power_cut() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let home = sandbox.path().join("hub");
    fs::create_dir(&home)?;
    let disk = Disk::new(&home, &sandbox.path().join("control"))?;
    let start = || HubProcess::start_on_loopback(&sandbox, "hub", |it| disk.attach(it));
    let mut hub = start()?;
    let [ann, ben, _] = office(&sandbox, &hub, ["editor", "editor"])?;
    for text in ["First. ", "Second. "] {
        write(&ann, text)?;
        visit(&[&ann])?;
        drop(hub);
        disk.cut_power()?;
        disk.settle()?;
        hub = start()?;
        visit(&[&ben])?;
        assert!(ben.run("cat d notes")?.starts_with(text));
    }
    Ok(())
}

#[test]
fn the_mailbox_is_reached_through_the_relay_where_its_own_port_is_not() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let hub = HubProcess::start(&sandbox, "hub")?;
    let [mut ann, mut ben, _] = office(&sandbox, &hub, ["editor", "editor"])?;
    let port = hub.listen_address().port() + 1;
    drop(hub);
    let _black_hole = UdpSocket::bind(("127.0.0.1", port))?;
    let hub = HubProcess::start(&sandbox, "hub")?;
    write(&ann, "Relayed. ")?;
    // This is too long for the link, so it needs a connection to the mailboxes.
    for _ in 0..2 {
        let noise = String::from_iter((0..6000).map(|_| format!("{:016x}", rand::random::<u64>())));
        ann.run(&format!("edit d scan --at 0 --insert {noise}"))?;
    }
    for laptop in [&mut ann, &mut ben] {
        // A laptop that advertises an address punches no holes.
        laptop.up_with(|command| command.args(["--manual", "--advertise", "127.0.0.1:9"]))?;
        visit(&[laptop])?;
        laptop.down()?;
    }
    assert_eq!(agreed_text(&[&ann, &ben])?, "Relayed. The tide");
    assert_eq!(ben.run("cat d scan")?, ann.run("cat d scan")?);
    assert!(hub.metric("sent_bytes_total")? > 64_000);
    Ok(())
}

#[test]
fn a_member_with_an_empty_disk_gets_their_own_last_work_back_from_the_hub() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let hub = HubProcess::start(&sandbox, "hub")?;
    let [ann, ben, _] = office(&sandbox, &hub, ["editor", "editor"])?;
    write(&ben, "Only at the hub. ")?;
    visit(&[&ben])?;
    for entry in fs::read_dir(ben.home())?.flatten().filter(|it| it.path().is_dir()) {
        fs::remove_dir_all(entry.path())?;
    }
    assert!(refusal(&ben, "cat d notes").is_ok());
    ben.run(&format!("join {}", ann.field("ticket d", "ticket")?))?;
    assert_eq!(ben.run("cat d notes")?, "Only at the hub. The tide");
    Ok(())
}

#[test]
fn a_revocation_at_the_hub_is_enforced_before_a_returning_laptop_serves_its_subject() -> Result<()>
{
    let sandbox = Sandbox::new()?;
    let hub = HubProcess::start(&sandbox, "hub")?;
    let [ann, mut ben, mut cy] = office(&sandbox, &hub, ["editor", "editor"])?;
    cy.up()?;
    ann.run("revoke d Cy --yes")?;
    visit(&[&ann])?;
    write(&ben, "Secret. ")?;

    // The hub is slow to answer Ben, and Cy asks him for everything as soon as he is up.
    hub.pause()?;
    ben.up_with(|as_usual| as_usual)?;
    let mut asking = cy.command(&format!("sync d --with {}", ben.address()?))?.spawn()?;
    sleep(Duration::from_millis(400));
    hub.resume()?;
    asking.wait()?;
    assert_eq!(cy.json("members d")?["removed"][&cy.key], "final");
    assert_eq!(cy.run("cat d notes")?, "The tide");
    Ok(())
}

#[test]
fn so_it_is_when_an_outage_ends_and_the_laptops_own_network_has_not_changed() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let hub = HubProcess::start(&sandbox, "hub")?;
    let [ann, mut ben, mut cy] = office(&sandbox, &hub, ["editor", "editor"])?;
    ann.run("revoke d Cy --yes")?;
    visit(&[&ann])?;
    write(&ben, "Secret. ")?;

    // Ben is behind a hotel's login page, and reaches nobody until Cy's call gets through.
    hub.pause()?;
    ben.up_with(|as_usual| as_usual)?;
    await_status(&ben, "/isolation/cause", &json!("hubs_unreachable"))?;
    cy.up()?;
    let mut asking = cy.command(&format!("sync d --with {}", ben.address()?))?.spawn()?;
    sleep(Duration::from_millis(400));
    hub.resume()?;
    asking.wait()?;
    assert_eq!(cy.run("cat d notes")?, "The tide");
    assert_eq!(cy.json("members d")?["removed"][&cy.key], "final");
    Ok(())
}

#[test]
fn a_bundle_brings_word_of_the_removals_that_its_text_was_written_on() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let hub = HubProcess::start(&sandbox, "hub")?;
    let [ann, ben, cy] = office(&sandbox, &hub, ["editor", "editor"])?;
    let dee = newcomer(&sandbox, &ann, "Dee", "editor")?;
    visit(&[&ben, &cy])?;
    let mailboxes = rusqlite::Connection::open(sandbox.path().join("hub/mailboxes.db"))?;
    let last: u32 = mailboxes.query_row("SELECT max(row) FROM parcels", [], |row| row.get(0))?;
    write(&cy, "Work that the removal keeps. ")?;
    ann.receive("d", &cy)?;
    ann.run("revoke d Cy --yes")?;
    visit(&[&ann])?;
    // The hub shows Ben only the notice of the removal, and Dee nothing.
    mailboxes.execute("DELETE FROM parcels WHERE row > ? + 1", [last])?;
    visit(&[&ben])?;
    mailboxes.execute("DELETE FROM parcels WHERE row > ?", [last])?;
    assert_eq!(ben.json("members d")?["removed"][&cy.key], "announced");

    write(&ben, "Secret. ")?;
    dee.receive("d", &ben)?;
    visit(&[&dee])?;
    assert_eq!(dee.run("cat d notes")?, "Secret. The tide");
    let stolen = seize(&sandbox.path().join("hub"))?.read_with(&Home::open(cy.home())?.seed()?);
    assert!(!stolen.contains("Secret"));
    Ok(())
}

#[test]
fn status_says_how_each_peer_is_reached_or_why_none_is() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let hub = HubProcess::start(&sandbox, "hub")?;
    let [mut ann, mut ben, _] = office(&sandbox, &hub, ["editor", "editor"])?;
    let cause =
        |laptop: &Laptop, cause: &str| await_status(laptop, "/isolation/cause", &json!(cause));
    cause(&ann, "not_running")?;
    // Neither can be dialled where it says that it is, so only the hub joins them.
    for laptop in [&mut ann, &mut ben] {
        laptop.up_with(|command| command.args(["--advertise", "127.0.0.1:9"]))?;
    }
    await_status(&ann, "/peers/0/relayed", &json!(true))?;
    assert!(ann.run("status d")?.contains("(relayed)"));
    ben.process()?.pause()?;
    cause(&ann, "colleague_at_hub")?;
    ben.process()?.resume()?;
    ben.down()?;
    cause(&ann, "nobody_online")?;
    drop(hub);
    cause(&ann, "hubs_unreachable")?;

    let listed = ann.json("hubs d")?["hubs"][0].as_str().map(String::from).context("no hub")?;
    ann.run(&format!("hubs d --remove {listed}"))?;
    cause(&ann, "no_hub")?;
    assert!(ann.run("status d")?.contains("Ask an admin to list a hub"));
    ben.up_with(|as_usual| as_usual)?;
    ann.run(&format!("sync d --with {}", ben.address()?))?;
    await_status(&ann, "/peers/0/relayed", &json!(false))
}

#[test]
fn a_running_peer_follows_a_hub_that_has_moved_to_another_address() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let hub = HubProcess::start(&sandbox, "hub")?;
    let [mut ann, ben, cy] = office(&sandbox, &hub, ["editor", "editor"])?;
    ann.up_with(|as_usual| as_usual)?;
    await_status(&ann, "/hubs/0/unposted", &json!(0))?;
    let old = hub.address().to_owned();
    drop(hub);
    // Its port is kept only if it is free.
    let _squatter = UdpSocket::bind(old.split_once('@').context("no place")?.1)?;
    let hub = HubProcess::start(&sandbox, "hub")?;
    assert_ne!(hub.address(), old);
    ann.run(&format!("hubs d --add {} --remove {old}", hub.address()))?;
    // The change of hubs alone takes her there. Nothing is left for the others until they know where it is.
    within_a_minute(|| {
        let shortfall = ann.json("status d")?["hubs"][0]["shortfall"].to_string();
        let names_both = ["Ben", "Cy", "heard of this hub"].iter().all(|it| shortfall.contains(it));
        Ok((names_both && hub.metric("mailbox_requests_total")? > 0).then_some(()))
    })?;
    let ticket = ann.field("ticket d", "ticket")?;
    for laptop in [&ben, &cy] {
        laptop.run(&format!("join {ticket}"))?;
        visit(&[laptop])?;
    }
    write(&ann, "Moving. ")?;
    await_status(&ann, "/hubs/0/unposted", &json!(0))?;

    // Left to the poll, which comes after 30 s at the soonest, this would miss a lid that closes.
    sleep(Duration::from_secs(2));
    let began = Instant::now();
    write(&ann, "Moved. ")?;
    await_status(&ann, "/hubs/0/unposted", &json!(0))?;
    assert!(began.elapsed().as_secs() < 20, "the edit waited for a poll");
    Ok(())
}

mod timed {
    use super::*;

    #[test]
    fn a_removal_is_heard_from_a_hub_that_stands_still_for_two_seconds() -> Result<()> {
        let sandbox = Sandbox::new()?;
        let hub = HubProcess::start(&sandbox, "hub")?;
        let [ann, mut ben, mut cy] = office(&sandbox, &hub, ["editor", "editor"])?;
        cy.up()?;
        ann.run("revoke d Cy --yes")?;
        visit(&[&ann])?;
        write(&ben, "Secret. ")?;

        hub.pause()?;
        ben.up_with(|as_usual| as_usual)?;
        let mut asking = cy.command(&format!("sync d --with {}", ben.address()?))?.spawn()?;
        sleep(Duration::from_secs(2));
        hub.resume()?;
        asking.wait()?;
        assert_eq!(cy.run("cat d notes")?, "The tide");
        Ok(())
    }
}
