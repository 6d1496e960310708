//! Files that are attached to a dossier, and fetched from whoever holds them.

use std::{
    fs,
    path::PathBuf,
    process::{Child, Stdio},
    thread::sleep,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use rand::{RngCore, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};
use tideline_core::{Attachment, Setting};
use tideline_disk_faults::Disk;
use tideline_harness::{Laptop, Sandbox};
use tideline_netem::{Host, Link, Network};

use crate::{await_agreement, colleague, connect, founder, refusal, write_unchecked};

/// A file of [`LARGE`] bytes takes two seconds on this.
const SLOW: Link = Link::new(10, 24_000, 24_000, 0.0);
const LARGE: usize = 6 << 20;
const PHRASE: &[u8] = b"the source is the harbour master";

/// Writes a file that begins with [`PHRASE`], and returns its bytes.
fn write(sandbox: &Sandbox, name: &str, size: usize) -> Result<Vec<u8>> {
    let mut bytes = vec![0; size];
    ChaCha8Rng::seed_from_u64(size as u64).fill_bytes(&mut bytes);
    bytes[..PHRASE.len()].copy_from_slice(PHRASE);
    fs::write(sandbox.path().join(name), &bytes)?;
    Ok(bytes)
}

/// The bytes that `laptop` gets for an exhibit.
fn fetch(sandbox: &Sandbox, laptop: &Laptop, name: &str) -> Result<Vec<u8>> {
    let reply = laptop.json(&format!("fetch d '{name}' fetched"))?;
    let bytes = fs::read(sandbox.path().join("fetched"))?;
    fs::remove_file(sandbox.path().join("fetched"))?;
    assert_eq!(reply["bytes"], bytes.len());
    Ok(bytes)
}

fn listed(laptop: &Laptop) -> Result<Vec<Value>> {
    Ok(laptop.json("exhibits d")?["exhibits"].as_array().context("no list")?.clone())
}

fn names(laptop: &Laptop) -> Result<Vec<Value>> {
    Ok(listed(laptop)?
        .iter()
        .filter(|it| it["deleted"] == false)
        .map(|it| it["name"].clone())
        .collect())
}

/// Waits until something is true of the first exhibit, for a minute at most.
fn await_first(laptop: &Laptop, is_so: impl Fn(&Value) -> bool) -> Result<()> {
    let began = Instant::now();
    while !is_so(&laptop.process()?.api().get::<Value>("/dossiers/d/exhibits")?["exhibits"][0]) {
        ensure!(began.elapsed().as_secs() < 60, "{} waited in vain", laptop.name);
        sleep(Duration::from_millis(10));
    }
    Ok(())
}

/// The files in which `laptop` keeps blobs, of all its dossiers.
fn blobs(laptop: &Laptop) -> Result<Vec<PathBuf>> {
    let mut files = Vec::new();
    for folder in fs::read_dir(laptop.home().join("blobs"))? {
        files.extend(fs::read_dir(folder?.path())?.flatten().map(|file| file.path()));
    }
    Ok(files)
}

/// Starts a peer behind a slow link.
fn up_slowly(laptop: &mut Laptop, network: &Network) -> Result<Host> {
    let host = network.add_host(SLOW)?;
    laptop
        .up_with(|it| it.arg("--manual").arg(format!("--advertise={}", host.public_address())))?;
    network.attach(host, laptop.process()?.listen_address());
    Ok(host)
}

fn meet(guest: &Laptop, host: &Laptop, at: Host) -> Result<()> {
    guest.run(&format!("sync d --with {}@{}", host.key, at.public_address())).map(drop)
}

/// Begins to fetch `film`, and returns once part of it has come.
fn begin_fetch(laptop: &Laptop) -> Result<Child> {
    let mut command = laptop.command("fetch d film copy")?;
    let fetching = command.stdout(Stdio::null()).stderr(Stdio::null()).spawn()?;
    await_first(laptop, |it| it["fetched_bytes"].as_u64() > Some(LARGE as u64 / 4))?;
    Ok(fetching)
}

#[test]
fn an_exhibit_comes_from_any_holder_and_is_never_on_a_disk_in_the_clear() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let (mut ann, scan) = (founder(&sandbox)?, write(&sandbox, "scan.pdf", 700_000)?);
    assert!(ann.json("attach d scan.pdf")?["op"].is_string());
    assert!(fetch(&sandbox, &ann, "scan.pdf")? == scan, "that needs no network");
    let mut ben = colleague(&sandbox, &ann, "Ben", "reader")?;
    let mut cat = colleague(&sandbox, &ann, "Cat", "reader")?;
    ben.receive("d", &ann)?;
    assert!(refusal(&ben, "fetch d scan.pdf copy")?.contains("nobody who holds"));
    assert!(!sandbox.path().join("copy").exists());

    connect(&mut ben, &mut ann)?;
    assert_eq!(listed(&ann)?[0]["at_risk"], true);
    assert!(refusal(&ann, "exhibits d --free scan.pdf")?.contains("only copy"));
    assert!(fetch(&sandbox, &ben, "scan.pdf")? == scan);
    assert!(ann.run("exhibits d")?.contains("held by you and Ben"));
    ann.run("exhibits d --free scan.pdf")?;
    assert!(blobs(&ann)?.is_empty());
    ann.down()?;

    connect(&mut cat, &mut ben)?;
    cat.down()?;
    assert!(fetch(&sandbox, &cat, "scan.pdf")? == scan, "she needs no running peer of her own");
    let kept = fs::read(&blobs(&cat)?[0])?;
    assert!(kept.len() > scan.len() && !kept.windows(PHRASE.len()).any(|it| it == PHRASE));
    Ok(())
}

#[test]
fn bad_input_gets_a_clear_error_and_changes_nothing() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let (mut ann, _) = (founder(&sandbox)?, write(&sandbox, "scan", LARGE)?);
    ann.run("attach d scan")?;
    let mut ben = colleague(&sandbox, &ann, "Ben", "reader")?;
    fs::File::create(sandbox.path().join("vast"))?.set_len(17 << 30)?;
    let before = ann.field("status d", "digest")?;
    ann.up()?;
    ben.up()?;
    for (laptop, line, cause) in [
        (&ann, "attach d scan", "already an exhibit"),
        (&ann, "attach d scan --name ' '", "cannot be a name"),
        (&ann, "attach d absent", "cannot use absent"),
        (&ann, "attach d Ann", "is a folder"),
        (&ann, "attach d vast", "larger than 16 GiB"),
        (&ben, "attach d scan --name other", "ask an admin"),
        (&ben, "exhibits d --delete scan", "ask an admin"),
        (&ann, "fetch d absent copy", "no exhibit is called"),
        (&ann, "fetch d scan vast", "choose another name"),
        (&ann, "fetch d scan absent/copy", "cannot use absent/copy"),
    ] {
        let complaint = refusal(laptop, line)?;
        assert!(complaint.contains(cause), "{line}: {complaint}");
    }
    assert_eq!((ann.field("status d", "digest")?, blobs(&ann)?.len()), (before, 1));
    Ok(())
}

#[test]
fn namesakes_are_both_kept_and_a_removal_excludes_what_it_did_not_see() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    let dee = colleague(&sandbox, &ann, "Dee", "editor")?;
    let mut ben = colleague(&sandbox, &ann, "Ben", "editor")?;
    let before = ann.field("status d", "digest")?;
    let deed = write(&sandbox, "deed", 100)?;
    ann.run("attach d deed")?;
    assert_ne!(ann.field("status d", "digest")?, before);
    dee.run("attach d deed")?;
    dee.receive("d", &ann)?;
    assert_eq!(names(&dee)?, ["deed", "deed (2)"]);

    for exhibit in listed(&dee)? {
        dee.run(&format!("exhibits d --delete {}", exhibit["id"]))?;
    }
    ben.receive("d", &dee)?;
    assert_eq!(names(&ben)?, Vec::<Value>::new());
    ann.run("revoke d Dee --yes")?;
    let mut ann = ann;
    connect(&mut ben, &mut ann)?;
    await_agreement(&ben, &ann)?;
    assert_eq!((names(&ben)?, listed(&ben)?.len()), (vec![json!("deed")], 1));
    assert!(fetch(&sandbox, &ben, "deed")? == deed);
    Ok(())
}

#[test]
fn a_removal_stops_a_transfer_and_the_removed_get_no_more() -> Result<()> {
    let (sandbox, network) = (Sandbox::new()?, Network::start(1)?);
    let (mut ann, _) = (founder(&sandbox)?, write(&sandbox, "film", LARGE)?);
    ann.run("attach d film")?;
    let mut dee = colleague(&sandbox, &ann, "Dee", "editor")?;
    let (anns_line, dees_line) = (up_slowly(&mut ann, &network)?, up_slowly(&mut dee, &network)?);
    meet(&dee, &ann, anns_line)?;

    let mut fetching = begin_fetch(&dee)?;
    network.set_link(dees_line, Link { down_kbit: 2_000, ..SLOW });
    ann.run("revoke d Dee --yes")?;
    network.set_link(dees_line, SLOW);
    assert!(!fetching.wait()?.success());
    assert!(refusal(&dee, "fetch d film copy")?.contains("nobody who holds"));
    assert!(!sandbox.path().join("copy").exists());
    Ok(())
}

#[test]
fn a_slow_holder_is_replaced_by_a_quick_one_who_comes_later() -> Result<()> {
    let (sandbox, network) = (Sandbox::new()?, Network::start(1)?);
    let (mut ann, film) = (founder(&sandbox)?, write(&sandbox, "film", 3 * LARGE)?);
    ann.run("attach d film")?;
    let mut ben = colleague(&sandbox, &ann, "Ben", "reader")?;
    let mut cat = colleague(&sandbox, &ann, "Cat", "reader")?;
    ann.run("bundle write d everything")?;
    ben.run("bundle read everything")?;
    let (anns_line, bens_line) = (up_slowly(&mut ann, &network)?, up_slowly(&mut ben, &network)?);
    up_slowly(&mut cat, &network)?;
    meet(&cat, &ann, anns_line)?;

    // No segment is so late that Ann is given up for that, but all of them would take three minutes.
    network.set_link(anns_line, Link { up_kbit: 800, ..SLOW });
    let mut fetching = cat.command("fetch d film copy")?.stdout(Stdio::null()).spawn()?;
    await_first(&cat, |it| it["fetched_bytes"].as_u64() > Some(0))?;
    meet(&cat, &ben, bens_line)?;
    assert!(fetching.wait()?.success() && fs::read(sandbox.path().join("copy"))? == film);
    let contacts: Value = cat.process()?.api().get("/network")?;
    let from_ann = contacts["peers"][ann.key.to_string()]["received_bytes"].as_u64();
    assert!(from_ann.is_some_and(|bytes| bytes < LARGE as u64), "{from_ann:?}");
    Ok(())
}

#[test]
fn the_last_copy_is_not_freed_under_a_deleted_exhibit_that_names_the_same_bytes() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let (ann, deed) = (founder(&sandbox)?, write(&sandbox, "deed", 100)?);
    ann.run("attach d deed")?;
    let mal = colleague(&sandbox, &ann, "Mal", "editor")?;
    write_unchecked(&sandbox, &mal, |dossier, signer| {
        let twin = Attachment { key: [0; 32], ..dossier.now().exhibits()[0].attachment };
        let (attachment, name) = (Box::new(twin), "junk".into());
        let edit = dossier.now().set(Setting::Exhibit { attachment, name, is_deleted: true });
        let mut author = dossier.author(signer, 0);
        author.edit(&edit)?;
        author.seal()?.commit();
        Ok(())
    })?;
    ann.receive("d", &mal)?;
    assert!(refusal(&ann, "exhibits d --free junk")?.contains("only copy"));
    assert!(fetch(&sandbox, &ann, "deed")? == deed);
    Ok(())
}

#[test]
fn two_holders_who_free_a_file_at_once_do_not_rely_on_each_other() -> Result<()> {
    let (sandbox, network) = (Sandbox::new()?, Network::start(4)?);
    let (mut ann, _) = (founder(&sandbox)?, write(&sandbox, "deed", 100)?);
    ann.run("attach d deed")?;
    let mut ben = colleague(&sandbox, &ann, "Ben", "reader")?;
    let lines = [up_slowly(&mut ann, &network)?, up_slowly(&mut ben, &network)?];
    meet(&ben, &ann, lines[0])?;
    fetch(&sandbox, &ben, "deed")?;

    lines.into_iter().for_each(|line| network.set_link(line, Link::new(1000, 24_000, 24_000, 0.0)));
    let free = |laptop: &Laptop| -> Result<Child> {
        let mut command = laptop.command("exhibits d --free deed")?;
        Ok(command.stdout(Stdio::null()).stderr(Stdio::null()).spawn()?)
    };
    for mut freeing in [free(&ann)?, free(&ben)?] {
        freeing.wait()?;
    }
    assert!(blobs(&ann)?.len() + blobs(&ben)?.len() > 0, "no copy is left");
    Ok(())
}

#[test]
fn a_fetch_goes_on_from_another_holder_when_one_dies() -> Result<()> {
    let (sandbox, network) = (Sandbox::new()?, Network::start(2)?);
    let (mut ann, film) = (founder(&sandbox)?, write(&sandbox, "film", LARGE)?);
    ann.run("attach d film")?;
    let mut ben = colleague(&sandbox, &ann, "Ben", "reader")?;
    let mut cat = colleague(&sandbox, &ann, "Cat", "reader")?;
    let lines = [up_slowly(&mut ann, &network)?, up_slowly(&mut ben, &network)?];
    let cats_line = up_slowly(&mut cat, &network)?;
    meet(&ben, &ann, lines[0])?;
    fetch(&sandbox, &ben, "film")?;
    meet(&cat, &ann, lines[0])?;
    meet(&cat, &ben, lines[1])?;

    let mut fetching = begin_fetch(&cat)?;
    let sent = || lines.map(|line| network.counters(line, cats_line).delivered_bytes);
    drop(if sent()[0] > sent()[1] { ann.take_process() } else { ben.take_process() });
    assert!(fetching.wait()?.success());
    assert!(fs::read(sandbox.path().join("copy"))? == film);
    assert!(sent().iter().all(|&bytes| bytes < LARGE as u64), "it began again: {:?}", sent());
    Ok(())
}

#[test]
fn an_attached_file_and_half_a_fetched_one_outlast_a_power_cut() -> Result<()> {
    let (sandbox, network) = (Sandbox::new()?, Network::start(3)?);
    let (mut ann, film) = (founder(&sandbox)?, write(&sandbox, "film", LARGE)?);
    let mut ben = colleague(&sandbox, &ann, "Ben", "reader")?;
    let anns_disk = Disk::new(ann.home(), &sandbox.path().join("anns-disk"))?;
    ann.up_with(|command| anns_disk.attach(command))?;
    ann.run("attach d film")?;
    drop(ann.take_process());
    anns_disk.cut_power()?;

    let anns_line = up_slowly(&mut ann, &network)?;
    let bens_disk = Disk::new(ben.home(), &sandbox.path().join("bens-disk"))?;
    let bens_line = network.add_host(SLOW)?;
    ben.up_with(|it| {
        bens_disk.attach(it).arg(format!("--advertise={}", bens_line.public_address()))
    })?;
    network.attach(bens_line, ben.process()?.listen_address());
    meet(&ben, &ann, anns_line)?;
    let mut fetching = begin_fetch(&ben)?;
    drop(ben.take_process());
    bens_disk.cut_power()?;
    assert!(!fetching.wait()?.success() && !sandbox.path().join("copy").exists());

    up_slowly(&mut ben, &network)?;
    meet(&ben, &ann, anns_line)?;
    assert!(fetch(&sandbox, &ben, "film")? == film);
    Ok(())
}

#[test]
fn a_laptop_that_keeps_all_exhibits_fetches_them_unasked_and_mends_a_colleagues_copy() -> Result<()>
{
    let sandbox = Sandbox::new()?;
    let (mut ann, scan) = (founder(&sandbox)?, write(&sandbox, "scan", 700_000)?);
    ann.run("attach d scan")?;
    let mut ben = colleague(&sandbox, &ann, "Ben", "reader")?;
    connect(&mut ben, &mut ann)?;
    ben.run("exhibits d --keep-all true")?;
    await_first(&ben, |it| it["here"] == true)?;

    let path = &blobs(&ann)?[0];
    let mut bytes = fs::read(path)?;
    bytes[600_000] ^= 1;
    fs::write(path, bytes)?;
    assert!(fetch(&sandbox, &ann, "scan")? == scan);
    Ok(())
}

#[test]
fn a_file_that_would_be_fetched_again_is_not_freed() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    write(&sandbox, "scan", 100)?;
    ann.run("attach d scan")?;
    let mut ben = colleague(&sandbox, &ann, "Ben", "reader")?;
    connect(&mut ben, &mut ann)?;
    ben.run("exhibits d --keep-all true")?;
    await_first(&ben, |it| it["here"] == true)?;
    let refusal = ben.run("exhibits d --free scan").unwrap_err();
    assert!(format!("{refusal:#}").contains("--keep-all false"), "{refusal:#}");
    ben.run("exhibits d --keep-all false")?;
    ben.run("exhibits d --free scan")?;
    await_first(&ben, |it| it["here"] == false).map(drop)
}

#[test]
fn exhibits_go_along_when_the_work_moves() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    let mut ben = colleague(&sandbox, &ann, "Ben", "editor")?;
    let (anns, bens) = (write(&sandbox, "anns", 100)?, write(&sandbox, "bens", 200)?);
    ann.run("attach d anns")?;
    ben.run("attach d bens")?;
    connect(&mut ben, &mut ann)?;
    let old = ann.field("status d", "dossier")?;
    let new = ann.field("move d --yes", "dossier")?;
    ben.sync(&old, &ann)?;
    ben.run("follow d --yes")?;

    assert_eq!(ben.field("status d", "dossier")?, new);
    assert!(fetch(&sandbox, &ben, "anns")? == anns && fetch(&sandbox, &ann, "bens")? == bens);
    Ok(())
}

/// Flips one bit in `laptop`'s only blob.
fn rot(laptop: &Laptop, at: usize) -> Result<()> {
    let path = &blobs(laptop)?[0];
    let mut bytes = fs::read(path)?;
    bytes[at] ^= 1;
    Ok(fs::write(path, bytes)?)
}

/// Ann and Ben, who are connected and both hold `deed`, and its bytes.
fn two_holders(sandbox: &Sandbox) -> Result<(Laptop<'_>, Laptop<'_>, Vec<u8>)> {
    let (mut ann, deed) = (founder(sandbox)?, write(sandbox, "deed", 2_000_000)?);
    ann.run("attach d deed")?;
    let mut ben = colleague(sandbox, &ann, "Ben", "reader")?;
    connect(&mut ben, &mut ann)?;
    fetch(sandbox, &ben, "deed")?;
    Ok((ann, ben, deed))
}

#[test]
fn a_copy_is_not_freed_on_the_word_of_a_holder_whose_own_has_rotted() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let (ann, ben, deed) = two_holders(&sandbox)?;
    rot(&ben, 1_999_000)?;
    assert!(refusal(&ann, "exhibits d --free deed")?.contains("only copy"));
    assert_eq!(listed(&ben)?[0]["damaged"], true);
    assert!(refusal(&ann, "exhibits d --free deed")?.contains("only copy"));

    assert!(fetch(&sandbox, &ben, "deed")? == deed);
    ann.run("exhibits d --free deed")?;
    assert!(blobs(&ann)?.is_empty() && fetch(&sandbox, &ann, "deed")? == deed);
    Ok(())
}

#[test]
fn the_last_copy_of_a_deleted_exhibit_goes_only_by_its_own_override() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let (ann, deed) = (founder(&sandbox)?, write(&sandbox, "deed", 100)?);
    ann.run("attach d deed")?;
    let mal = colleague(&sandbox, &ann, "Mal", "editor")?;
    let ben = colleague(&sandbox, &ann, "Ben", "admin")?;
    ben.run("revoke d Mal --yes")?;
    mal.run("exhibits d --delete deed")?;
    ann.receive("d", &mal)?;
    assert!(refusal(&ann, "exhibits d --free deed")?.contains("for ever"));
    assert!(ann.json("exhibits d --free deed").is_err());
    ann.receive("d", &ben)?;
    assert!(names(&ann)? == ["deed"] && fetch(&sandbox, &ann, "deed")? == deed);

    ann.run("exhibits d --destroy-for-ever deed")?;
    assert!(blobs(&ann)?.is_empty());
    Ok(())
}

#[test]
fn two_damaged_copies_mend_each_other_and_a_damaged_hash_tree_mends_itself() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let (mut ann, mut ben, deed) = two_holders(&sandbox)?;
    ann.down()?;
    ben.down()?;
    let last = fs::read(&blobs(&ann)?[0])?.len() - 1;
    rot(&ann, last)?;
    assert!(fetch(&sandbox, &ann, "deed")? == deed);

    // The last pair of hashes proves the last two segments, so she can check neither of them.
    rot(&ann, last)?;
    rot(&ann, 300_000)?;
    rot(&ben, 1_600_000)?;
    for laptop in [&ann, &ben] {
        assert!(refusal(laptop, "fetch d deed copy")?.contains("damaged"));
    }
    connect(&mut ben, &mut ann)?;
    assert!(fetch(&sandbox, &ann, "deed")? == deed && fetch(&sandbox, &ben, "deed")? == deed);
    Ok(())
}

#[test]
fn verify_finds_a_rotten_exhibit_which_is_reported_until_a_backup_mends_it() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let (ann, deed) = (founder(&sandbox)?, write(&sandbox, "deed", 700_000)?);
    ann.run("attach d deed")?;
    ann.run("bundle write d nightly")?;
    rot(&ann, 600_000)?;
    for _ in 0..2 {
        assert!(refusal(&ann, "verify d")?.contains("damaged part of the exhibit \"deed\""));
        assert!(
            ann.run("status d")?.contains("damaged") && ann.run("exhibits d")?.contains("damaged")
        );
    }
    assert!(refusal(&ann, "bundle write d rotten")?.contains("no whole backup"));
    assert_eq!(
        ann.json("bundle write d later --allow-missing-exhibits")?["left_out"],
        json!(["deed"])
    );

    ann.run("bundle read nightly")?;
    ann.run("verify d")?;
    assert!(!ann.run("status d")?.contains("damaged") && fetch(&sandbox, &ann, "deed")? == deed);
    Ok(())
}

#[test]
fn a_bundle_brings_back_the_exhibits_and_names_those_that_it_leaves_out() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let (ann, deed) = (founder(&sandbox)?, write(&sandbox, "deed", 700_000)?);
    let mut shelf = colleague(&sandbox, &ann, "Shelf", "reader")?;
    let ben = colleague(&sandbox, &ann, "Ben", "editor")?;
    let (draft, _) = (write(&sandbox, "draft", 100)?, write(&sandbox, "bens", 200)?);
    ben.run("attach d bens")?;
    ann.receive("d", &ben)?;
    for line in ["attach d deed", "attach d draft", "exhibits d --delete draft"] {
        ann.run(line)?;
    }
    assert!(refusal(&ann, "bundle write d unasked")?.contains("lacks 1 exhibit"));
    for line in
        ["bundle write d nightly --allow-missing-exhibits", "verify nightly", "verify unasked"]
    {
        let said = ann.run(line)?;
        assert!(said.contains("2 exhibits whole") && said.contains("out 1 exhibit: \"bens\""));
    }

    let mut bytes = fs::read(sandbox.path().join("nightly"))?;
    fs::write(sandbox.path().join("short"), &bytes[..bytes.len() - 1])?;
    bytes[400_000] ^= 1;
    fs::write(sandbox.path().join("rotten"), bytes)?;
    shelf.up()?;
    for line in ["verify short", "verify rotten", "bundle read rotten"] {
        assert!(refusal(&shelf, line)?.contains("the bundle is damaged"));
    }
    assert!(fetch(&sandbox, &shelf, "draft")? == draft, "damage costs only its own segment");
    shelf.run("bundle read nightly")?;
    assert!(fetch(&sandbox, &shelf, "deed")? == deed);
    Ok(())
}

#[test]
fn an_exhibit_follows_a_move_though_its_holder_comes_by_a_ticket() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let (mut ann, deed) = (founder(&sandbox)?, write(&sandbox, "deed", 100)?);
    let mut ben = colleague(&sandbox, &ann, "Ben", "editor")?;
    ben.run("attach d deed")?;
    connect(&mut ben, &mut ann)?;
    let old = ann.field("status d", "dossier")?;
    let new = ann.field("move d --yes", "dossier")?;
    ben.sync(&old, &ann)?;
    ben.run(&format!("join {}", ann.field(&format!("ticket {new}"), "ticket")?))?;
    assert!(fetch(&sandbox, &ann, "deed")? == deed && fetch(&sandbox, &ben, "deed")? == deed);
    Ok(())
}

#[test]
fn damage_to_an_exhibit_that_two_dossiers_share_is_found_and_mended_in_the_new_one() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let (ann, deed) = (founder(&sandbox)?, write(&sandbox, "deed", 700_000)?);
    let old = ann.field("status d", "dossier")?;
    for line in ["attach d deed", "move d --yes", "bundle write d nightly"] {
        ann.run(line)?;
    }
    rot(&ann, 600_000)?;
    for _ in 0..2 {
        assert!(refusal(&ann, "verify d")?.contains("damaged part of the exhibit"));
    }
    ann.run("bundle read nightly")?;
    ann.run("verify d")?;
    ann.run(&format!("verify {old}"))?;
    assert!(fetch(&sandbox, &ann, "deed")? == deed);
    Ok(())
}

#[test]
fn an_exhibit_follows_an_escape_whose_pointer_has_been_excluded() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let (mal, deed) = (founder(&sandbox)?, write(&sandbox, "deed", 100)?);
    let mut ben = colleague(&sandbox, &mal, "Ben", "editor")?;
    let mut ann = colleague(&sandbox, &mal, "Anna", "admin")?;
    let old = ann.field("status d", "dossier")?;
    ben.run("attach d deed")?;
    ann.receive("d", &ben)?;
    let new = ann.field("move d --only Ben", "dossier")?;
    mal.run("revoke d Anna --yes")?;
    ben.receive(&old, &mal)?;
    ann.up()?;
    ben.up()?;
    ben.run(&format!("join {}", ann.field(&format!("ticket {new}"), "ticket")?))?;
    // Nothing tells Anna's dossier from a removed admin's bait, so Ben must say that he trusts her.
    assert!(ann.run(&format!("fetch {new} deed copy")).is_err());
    assert!(ben.run(&format!("status {new}"))?.contains("--trust-mover"));
    ben.run(&format!("move {new} --trust-mover"))?;
    ann.run(&format!("fetch {new} deed copy"))?;
    assert!(fs::read(sandbox.path().join("copy"))? == deed);
    Ok(())
}

#[test]
fn a_file_that_once_failed_to_read_passes_verify_though_its_hash_tree_has_rotted_since()
-> Result<()> {
    let sandbox = Sandbox::new()?;
    let (ann, _) = (founder(&sandbox)?, write(&sandbox, "deed", 700_000)?);
    ann.run("attach d deed")?;
    let path = blobs(&ann)?.remove(0);
    let mut bytes = fs::read(&path)?;
    bytes.iter_mut().rev().take(1).for_each(|byte| *byte ^= 1);
    fs::write(path.with_extension("damaged"), bytes)?;
    fs::remove_file(path)?;
    ann.run("verify d").map(drop)
}

#[test]
fn an_exhibit_whose_file_has_vanished_is_reported_unless_it_was_freed() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let (ann, ben, deed) = two_holders(&sandbox)?;
    for laptop in [&ann, &ben] {
        fs::remove_file(&blobs(laptop)?[0])?;
        assert!(refusal(laptop, "verify d")?.contains("\"deed\""));
        assert!(laptop.run("status d")?.contains("damaged"));
        assert!(fetch(&sandbox, laptop, "deed")? == deed);
        laptop.run("verify d")?;
    }
    ann.run("exhibits d --free deed")?;
    ann.run("verify d")?;
    assert!(!ann.run("status d")?.contains("damaged"));
    Ok(())
}

#[test]
fn an_exhibit_that_an_earlier_version_stored_cannot_vanish_unreported() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let (ann, _) = (founder(&sandbox)?, write(&sandbox, "deed", 100)?);
    ann.run("attach d deed")?;
    // An earlier version kept the file in the same place, and no record of it.
    let mut records = Vec::from_iter(fs::read_dir(ann.home().join("records"))?.flatten());
    records.retain(|it| it.file_name().to_string_lossy().contains(".holds-"));
    assert_eq!(records.len(), 1);
    fs::remove_file(records[0].path())?;
    ann.run("status d")?;
    fs::remove_file(&blobs(&ann)?[0])?;
    assert!(refusal(&ann, "verify d")?.contains("\"deed\""));
    Ok(())
}

#[test]
fn two_holders_who_free_a_file_at_once_in_dossiers_that_share_it_leave_a_copy() -> Result<()> {
    let (sandbox, network) = (Sandbox::new()?, Network::start(5)?);
    let (mut ann, _) = (founder(&sandbox)?, write(&sandbox, "deed", 100)?);
    let mut ben = colleague(&sandbox, &ann, "Ben", "reader")?;
    ann.run("attach d deed")?;
    let (old, new) = (ann.field("status d", "dossier")?, ann.field("move d", "dossier")?);
    // With each dossier pointing at the other, freeing the file in either takes it from both.
    write_unchecked(&sandbox, &ann, |dossier, signer| {
        let edit = dossier.now().set(Setting::MovedTo(Some(old.parse()?)));
        let mut author = dossier.author(signer, 0);
        author.edit(&edit)?;
        author.seal()?.commit();
        Ok(())
    })?;
    for dossier in [&old, &new] {
        ann.run(&format!("bundle write {dossier} {dossier}.bundle"))?;
        ben.run(&format!("bundle read {dossier}.bundle"))?;
    }
    let lines = [up_slowly(&mut ann, &network)?, up_slowly(&mut ben, &network)?];
    for dossier in [&old, &new] {
        ben.run(&format!("sync {dossier} --with {}@{}", ann.key, lines[0].public_address()))?;
    }

    lines.into_iter().for_each(|line| network.set_link(line, Link::new(1000, 24_000, 24_000, 0.0)));
    let free = |laptop: &Laptop, dossier| -> Result<Child> {
        let mut command = laptop.command(&format!("exhibits {dossier} --free deed"))?;
        Ok(command.stdout(Stdio::null()).stderr(Stdio::null()).spawn()?)
    };
    for mut freeing in [free(&ann, &old)?, free(&ben, &new)?] {
        freeing.wait()?;
    }
    assert!(blobs(&ann)?.len() + blobs(&ben)?.len() > 0, "no copy is left");
    Ok(())
}

#[test]
fn a_bundle_mends_damage_that_nobody_has_met_yet() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let (ann, scan) = (founder(&sandbox)?, write(&sandbox, "scan", 700_000)?);
    ann.run("attach d scan")?;
    ann.run("bundle write d backup")?;
    let file = &blobs(&ann)?[0];
    let mut bytes = fs::read(file)?;
    bytes[300_000] ^= 1;
    fs::write(file, bytes)?;
    ann.run("bundle read backup")?;
    assert!(fetch(&sandbox, &ann, "scan")? == scan);
    Ok(())
}

#[test]
fn an_exhibit_whose_attaching_is_excluded_can_be_read_and_restored() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    let dee = colleague(&sandbox, &ann, "Dee", "editor")?;
    let mut ben = colleague(&sandbox, &ann, "Ben", "editor")?;
    let photo = write(&sandbox, "photo", 100)?;
    dee.run("attach d photo")?;
    dee.run("bundle write d stick")?;
    ben.run("bundle read stick")?;
    ann.run("revoke d Dee --yes")?;
    ben.receive("d", &ann)?;

    let excluded = ben.json("excluded d")?;
    assert_eq!(excluded["waiting"], 1);
    let op = excluded["exhibits"][0]["op"].as_str().context("it is not offered")?;
    assert!(refusal(&ben, "fetch d photo copy")?.contains(&op[..12]));
    assert!(fetch(&sandbox, &ben, &op[..12])? == photo);
    ben.run(&format!("dismiss d {op}"))?;
    assert_eq!(ben.json("excluded d")?["waiting"], 0);

    let other = write(&sandbox, "photo", 200)?;
    ben.run("attach d photo")?;
    assert!(refusal(&ben, "exhibits d --destroy-for-ever photo")?.contains("which is excluded"));
    assert_eq!(ben.json("restore d --all")?["exhibits"], 1);
    refusal(&ben, &format!("restore d {op}"))?;
    connect(&mut ann, &mut ben)?;
    assert!(fetch(&sandbox, &ann, "Restored photo")? == photo);
    assert!(fetch(&sandbox, &ann, "photo")? == other);
    Ok(())
}

#[test]
fn a_name_that_a_deleted_exhibit_shares_destroys_neither_and_undeletes_that_one() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    write(&sandbox, "deed", 100)?;
    ann.run("attach d deed")?;
    ann.run("exhibits d --delete deed")?;
    let right = write(&sandbox, "deed", 200)?;
    ann.run("attach d deed")?;
    assert!(refusal(&ann, "exhibits d --destroy-for-ever deed")?.contains("which is deleted"));
    assert!(fetch(&sandbox, &ann, "deed")? == right);
    ann.run("exhibits d --undelete deed")?;
    assert_eq!(names(&ann)?, ["deed", "deed (2)"]);
    Ok(())
}

#[test]
fn an_exhibit_that_follows_a_lost_block_is_named_and_can_be_restored() -> Result<()> {
    for accepts_loss_first in [false, true] {
        let sandbox = Sandbox::new()?;
        let ann = founder(&sandbox)?;
        let deed = write(&sandbox, "scan", 100)?;
        write(&sandbox, "mistake", 200)?;
        ann.run("edit d notes --at 0 --insert Lost")?;
        let later = [
            "attach d scan",
            "exhibits d --rename scan deed",
            "attach d mistake",
            "exhibits d --delete mistake",
        ];
        later.iter().try_for_each(|line| ann.run(line).map(drop))?;
        crate::damage::ruin(&ann, later.len())?;
        if accepts_loss_first {
            ann.run("accept-loss d --yes")?;
        }
        let stranded = json!([{ "document": null, "kind": "attached", "text": "deed" }]);
        assert_eq!(ann.json("excluded d")?["stranded"], stranded);
        assert_eq!(ann.json("restore d --all")?["exhibits"], 1);
        assert_eq!(names(&ann)?, ["deed"]);
        assert!(fetch(&sandbox, &ann, "deed")? == deed);
        refusal(&ann, "restore d --all")?;
    }
    Ok(())
}
