//! Exhibits wait at hubs, so that two laptops need never be on together.

use std::{
    fs,
    thread::sleep,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use rand::{RngCore, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::Value;
use tideline_core::{Key, OpId};
use tideline_harness::{HubProcess, Laptop, Sandbox};
use tideline_mailbox::{
    limits::LOCKER_FRAME_BYTES,
    locker::{Drawer, DrawerKey, LockerId, Opening, Reply, Request, Tag, Upload},
};
use tideline_net::{Config, Connection, Endpoint, FrameReceiver, FrameSender, Hub};
use tideline_store::Home;
use tokio::runtime::Runtime;

use crate::{
    mailbox::{newcomer, office},
    refusal,
};

fn noise(size: usize) -> Vec<u8> {
    let mut bytes = vec![0; size];
    ChaCha8Rng::seed_from_u64(size as u64).fill_bytes(&mut bytes);
    bytes
}

fn attach(sandbox: &Sandbox, laptop: &Laptop, name: &str, size: usize) -> Result<()> {
    fs::write(sandbox.path().join(name), noise(size))?;
    laptop.json(&format!("attach d {name}")).map(drop)
}

/// Fails unless `laptop` gets the file of this size.
fn fetch(sandbox: &Sandbox, laptop: &Laptop, name: &str, size: usize) -> Result<()> {
    laptop.run(&format!("fetch d {name} fetched"))?;
    ensure!(fs::read(sandbox.path().join("fetched"))? == noise(size), "{name} differs");
    Ok(fs::remove_file(sandbox.path().join("fetched"))?)
}

fn until(what: &str, mut is_so: impl FnMut() -> Result<bool>) -> Result<()> {
    let began = Instant::now();
    while !is_so()? {
        ensure!(began.elapsed().as_secs() < 60, "it never came about that {what}");
        sleep(Duration::from_millis(20));
    }
    Ok(())
}

fn is_left(laptop: &Laptop) -> Result<bool> {
    Ok(laptop.process()?.api().get::<Value>("/dossiers/d/left-exhibits")?["is_done"] == true)
}

/// Kills the hub, does something with its lockers' file, and starts it again.
fn meddle<T>(
    sandbox: &Sandbox,
    hub: HubProcess,
    work: impl FnOnce(&rusqlite::Connection) -> rusqlite::Result<T>,
) -> Result<(HubProcess, T)> {
    drop(hub);
    let outcome = work(&rusqlite::Connection::open(sandbox.path().join("hub/exhibits.db"))?)?;
    Ok((HubProcess::start(sandbox, "hub")?, outcome))
}

/// Someone who calls a locker with a member's key, and heeds no removal.
struct Thief {
    halves: (FrameSender, FrameReceiver),
    _open: (Connection, Endpoint),
    runtime: Runtime,
}

impl Thief {
    fn new(laptop: &Laptop, hub: &HubProcess, dossier: OpId, poster: Key) -> Result<Self> {
        let (runtime, hub): (_, Hub) = (Runtime::new()?, hub.address().parse()?);
        let members = vec![tideline_mailbox::wire::poster_hint(poster)];
        let opening = Opening {
            locker: LockerId::of(dossier),
            members,
            outsiders: Vec::new(),
            is_sure: true,
        };
        let (halves, _open) = runtime.block_on(async {
            let endpoint = Endpoint::bind(Config::new(
                Home::open(laptop.home())?.seed()?,
                "127.0.0.1:0".parse()?,
            ))
            .await?;
            let connection = endpoint.dial_mailboxes(&hub).await?;
            let (mut sender, mut receiver) = connection.open_stream().await?;
            sender.send(hub.password().context("no password")?.0.to_vec()).await?;
            sender.send(opening.encode()).await?;
            receiver.receive(LOCKER_FRAME_BYTES).await?;
            anyhow::Ok(((sender, receiver), (connection, endpoint)))
        })?;
        Ok(Self { halves, _open, runtime })
    }

    fn ask(&mut self, request: &Request) -> Result<Reply> {
        self.runtime.block_on(async {
            self.halves.0.send(request.encode()).await?;
            Ok(Reply::decode(
                &self.halves.1.receive(LOCKER_FRAME_BYTES).await?.context("it has ended")?,
            )?)
        })
    }

    fn gets(&mut self, upload: Upload) -> bool {
        matches!(self.ask(&Request::Get(vec![(upload, 0..1)])), Ok(Reply::Segment(sealed)) if !sealed.is_empty())
    }
}

#[test]
fn a_file_reaches_sleepers_and_newcomers_through_the_hub_and_never_the_removed() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let hub = HubProcess::start(&sandbox, "hub")?;
    let [mut ann, ben, cy] = office(&sandbox, &hub, ["admin", "editor"])?;
    ann.up_with(|as_usual| as_usual)?;
    attach(&sandbox, &ann, "harbourmaster", 700_000)?;
    attach(&sandbox, &ann, "empty", 0)?;
    until("they are left", || is_left(&ann))?;
    assert!(ann.run("exhibits d")?.contains("left at a hub"));
    drop(ann.take_process());

    ben.run("sync d")?;
    fetch(&sandbox, &ben, "harbourmaster", 700_000)?;
    let dee = newcomer(&sandbox, &ben, "Dee", "reader")?;
    assert_eq!(dee.json("fetch d / copy")?["fetched"], 2);
    assert!(fs::read(sandbox.path().join("copy/harbourmaster"))? == noise(700_000));

    let (dossier, poster): (OpId, Key) =
        (ben.field("status d", "dossier")?.parse()?, ann.key.parse()?);
    let id = ben.json("exhibits d")?["exhibits"][1]["id"].as_str().context("no id")?.parse()?;
    let mut thief = Thief::new(&cy, &hub, dossier, poster)?;
    let Reply::Found { uploads, .. } = thief.ask(&Request::Find(vec![Tag::of(dossier, id)]))?
    else {
        bail!("no list")
    };
    assert!(thief.gets(uploads[0]));
    ben.run("revoke d Cy --yes")?;
    ben.run("sync d")?;
    assert!(!thief.gets(uploads[0]));
    drop(thief);
    assert!(!Thief::new(&cy, &hub, dossier, poster)?.gets(uploads[0]));

    // Ann has not heard of that, and signs a new file before she does.
    attach(&sandbox, &ann, "later", 1000)?;
    assert_eq!(ann.json("sync d")?["exhibits"]["is_done"], true);
    let seed = Home::open(cy.home())?.seed()?;
    let (_hub, (opened, all)) = meddle(&sandbox, hub, |file| {
        let mut keys = file.prepare(
            "SELECT drawers.payer, id, label, wrap FROM drawers JOIN permits ON drawer = number",
        )?;
        let unwrap = |row: &rusqlite::Row| {
            let drawer = Drawer {
                number: 0,
                poster: Key(row.get(0)?),
                id: row.get(1)?,
                label: row.get(2)?,
                wrap: row.get(3)?,
            };
            Ok(DrawerKey::unwrap(&drawer, LockerId::of(dossier), &seed))
        };
        let keys = Vec::from_iter(keys.query_map([], unwrap)?.flatten().flatten());
        let all = Vec::<Vec<u8>>::from_iter(
            file.prepare("SELECT sealed FROM segments")?.query_map([], |row| row.get(0))?.flatten(),
        );
        Ok((
            all.iter().filter(|it| keys.iter().any(|key| key.open(it).is_some())).count(),
            all.len(),
        ))
    })?;
    assert_eq!((opened, all), (4, 5), "with the hub's disk, he opens only what was sealed for him");
    dee.run("sync d")?;
    fetch(&sandbox, &dee, "later", 1000)?;

    let disk = fs::read(sandbox.path().join("hub/exhibits.db"))?;
    let kept = fs::read_dir(ann.home().join("blobs").join(dossier.to_string()))?
        .flatten()
        .map(|it| fs::read(it.path()));
    let kept = kept.flatten().max_by_key(Vec::len).context("no blob")?;
    for secret in
        [&b"harbourmaster"[..], &noise(700_000)[..16], &kept[..16], &id.0[..16], &dossier.0[..16]]
    {
        assert!(!disk.windows(secret.len()).any(|it| it == secret));
    }
    ann.run("exhibits d --destroy-for-ever harbourmaster")?;
    ann.run("exhibits d --delete later")?;
    assert_eq!(ann.json("sync d")?["exhibits"]["files"], 1);
    assert!(fs::metadata(sandbox.path().join("hub/exhibits.db"))?.len() < 300_000);
    Ok(())
}

#[test]
fn transfers_resume_and_what_a_hub_spoils_or_loses_is_left_again_when_it_is_wanted() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let hub = HubProcess::start(&sandbox, "hub")?;
    let [mut ann, ben, cy] = office(&sandbox, &hub, ["editor", "editor"])?;
    attach(&sandbox, &ann, "film", 1_000_000)?;
    assert!(ann.run("sync d --no-exhibits")?.contains("yet to reach a hub"));
    assert!(ann.run("sync d")?.contains("is left at the hub"));

    // It is as if the hub had been killed after two segments.
    let (hub, ()) = meddle(&sandbox, hub, |file| {
        file.execute_batch(
            "DELETE FROM segments WHERE number > 1; UPDATE segments SET rowid = rowid + 1000;
             UPDATE uploads SET held = 2, room_bytes = 600000",
        )
    })?;
    assert_eq!(ann.json("sync d --no-exhibits")?["exhibits"]["files_due"], 1);
    assert_eq!(ann.json("sync d")?["exhibits"]["is_done"], true);
    let (hub, last) = meddle(&sandbox, hub, |file| {
        assert_eq!(
            file.query_row("SELECT min(rowid) FROM segments", [], |row| row.get(0)),
            Ok(1001)
        );
        let last: Vec<u8> =
            file.query_row("SELECT sealed FROM segments WHERE number = 3", [], |row| row.get(0))?;
        file.execute("UPDATE segments SET sealed = (SELECT sealed FROM segments WHERE number = 2) WHERE number = 3", [])?;
        Ok(last)
    })?;
    ben.run("sync d")?;
    assert!(refusal(&ben, "fetch d film fetched")?.contains("has been asked to leave it"));
    let (hub, _) = meddle(&sandbox, hub, |file| {
        file.execute("UPDATE segments SET sealed = iif(number = 3, ?, zeroblob(100))", [last])
    })?;
    fetch(&sandbox, &ben, "film", 1_000_000)?;

    // Nothing is due as far as Ann knows. The hub reminds her of Ben's wish, and then cannot prove the file.
    ann.up_with(|as_usual| as_usual)?;
    until("it is left again", || is_left(&ann))?;
    cy.run("sync d")?;
    drop(hub);
    until("it is in doubt", || Ok(!is_left(&ann)?))?;
    ann.down()?;
    let hub = HubProcess::start(&sandbox, "hub")?;
    fetch(&sandbox, &cy, "film", 1_000_000)?;

    ann.run("sync d")?;
    let calls = hub.metric("exhibit_calls_total")?;
    ann.up_with(|as_usual| as_usual)?;
    ann.run("edit d notes --at 0 --insert y")?;
    crate::mailbox::await_status(&ann, "/hubs/0/unposted", &0.into())?;
    assert_eq!(
        hub.metric("exhibit_calls_total")?,
        calls,
        "a laptop with nothing to do calls no locker"
    );

    drop(hub);
    for file in fs::read_dir(sandbox.path().join("hub"))?.flatten() {
        if file.file_name().to_string_lossy().contains(".db") {
            fs::remove_file(file.path())?;
        }
    }
    let _hub = HubProcess::start(&sandbox, "hub")?;
    until("the wiped hub has it", || is_left(&ann))?;
    assert!(sandbox.path().join("hub/exhibits.db").exists());
    Ok(())
}

#[test]
fn a_full_hub_says_so_and_still_takes_short_files_and_text() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let hub = HubProcess::start_on_loopback(&sandbox, "hub", |it| {
        it.args(["--exhibit-gigabytes", "0.001"])
    })?;
    let [ann, ben, _] = office(&sandbox, &hub, ["editor", "editor"])?;
    attach(&sandbox, &ann, "film", 2_000_000)?;
    attach(&sandbox, &ann, "deed", 100_000)?;
    ann.run("edit d notes --at 0 --insert 'Urgent. '")?;
    let said = ann.run("sync d")?;
    assert!(
        said.contains("1 exhibit of yours has yet to reach a hub") && said.contains("it is full"),
        "{said}"
    );
    ben.run("sync d")?;
    assert_eq!(ben.run("cat d notes")?, "Urgent. The tide");
    fetch(&sandbox, &ben, "deed", 100_000)
}

#[test]
fn files_are_not_said_to_be_left_at_a_second_hub_that_has_only_some() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let start = |name, gigabytes: &'static str| {
        HubProcess::start_on_loopback(&sandbox, name, move |it| {
            it.args(["--exhibit-gigabytes", gigabytes])
        })
    };
    let (roomy, small) = (start("roomy", "1")?, start("small", "0.001")?);
    let [ann, ..] = office(&sandbox, &roomy, ["editor", "editor"])?;
    ann.run(&format!("hubs d --add {}", small.address()))?;
    attach(&sandbox, &ann, "deed", 100_000)?;
    let said = ann.run("sync d")?;
    assert!(said.contains("Your exhibit is left at the hubs at"), "{said}");
    attach(&sandbox, &ann, "film", 2_000_000)?;
    let said = ann.run("sync d")?;
    let truth = format!("Your 2 exhibits are left at the hub at {},", roomy.listen_address());
    assert!(said.contains(&truth), "{said}");
    Ok(())
}
