//! What earlier releases stored shows just what they showed, and their unsent work still arrives.

use std::{
    collections::BTreeMap,
    fs,
    path::Path,
    time::{SystemTime, UNIX_EPOCH},
};

use anyhow::Result;
use serde_json::Value;
use tideline_disk_faults::copy_home;
use tideline_harness::{HubProcess, Laptop, Sandbox};
use tideline_store::record;

const FORMAT_4: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/format-4");
const FORMAT_5: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/format-5");
const FORMAT_6: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/format-6");
const FORMAT_7: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/format-7");
const FORMAT_8: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/format-8");

fn with_stored_home<'a>(sandbox: &'a Sandbox, stored: &str, name: &str) -> Result<Laptop<'a>> {
    let laptop = Laptop::new(sandbox, name)?;
    copy_home(&Path::new(stored).join(name), laptop.home())?;
    fs::write(sandbox.path().join("passphrase"), "the tide turned at noon")?;
    Ok(laptop)
}

/// An answer without the fields that an `earlier` one lacked.
fn in_fields_of(earlier: &Value, mut answer: Value) -> Value {
    match &mut answer {
        Value::Object(fields) => {
            // Members are listed by their keys, and a new one is no new field.
            fields.retain(|name, _| earlier.get(name).is_some() || name.len() == 64);
            fields.iter_mut().for_each(|(name, it)| *it = in_fields_of(&earlier[name], it.take()));
        }
        Value::Array(items) => {
            items
                .iter_mut()
                .enumerate()
                .for_each(|(nth, it)| *it = in_fields_of(&earlier[nth], it.take()));
        }
        _ => {}
    }
    answer
}

/// Checks that a running peer answers as the release did for the home with this name.
fn assert_shows_as(sandbox: &Sandbox, laptop: &Laptop, stored: &str, name: &str) -> Result<()> {
    let shown = fs::read(Path::new(stored).join(name).with_extension("json"))?;
    for (route, earlier) in serde_json::from_slice::<BTreeMap<String, Value>>(&shown)? {
        let answer = laptop.process()?.api().get(&format!("/dossiers/d/{route}"))?;
        assert_eq!(in_fields_of(&earlier, answer), earlier, "{route} in {name}");
    }
    laptop.run("verify d")?;
    laptop.run("fetch d deed.txt deed")?;
    assert_eq!(fs::read(sandbox.path().join("deed"))?, b"The deed of the pier.\n");
    Ok(fs::remove_file(sandbox.path().join("deed"))?)
}

#[test]
fn a_closed_a_killed_and_a_sealed_home_show_what_they_did() -> Result<()> {
    for (stored, marker) in [(FORMAT_5, "format-5"), (FORMAT_8, "format-8")] {
        for name in ["closed", "killed", "sealed"] {
            let sandbox = Sandbox::new()?;
            let mut laptop = with_stored_home(&sandbox, stored, name)?;
            let passphrase = sandbox.path().join("passphrase");
            laptop.up_with(|it| it.args(["--manual", "--passphrase-file"]).arg(passphrase))?;
            assert_shows_as(&sandbox, &laptop, stored, name)?;
            assert!(!laptop.home().join(marker).exists());
        }
    }
    Ok(())
}

#[test]
fn a_phrase_of_format_8_opens_its_home() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let cy = with_stored_home(&sandbox, FORMAT_8, "sealed")?;
    cy.run(&format!("recover --phrase-file {FORMAT_8}/phrase"))?;
    assert_eq!(cy.run("cat d note")?, "Left at the hub.");
    Ok(())
}

#[test]
fn a_home_of_format_8_that_has_missed_a_parcel_still_makes_no_whole_backup() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ben = with_stored_home(&sandbox, FORMAT_8, "short")?;
    ben.run("bundle write d backup")?;
    assert!(crate::refusal(&ben, "verify --file backup")?.contains("awaits work"));
    Ok(())
}

#[test]
fn a_folder_that_format_8_exported_brings_in_just_what_was_changed_there() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = with_stored_home(&sandbox, FORMAT_8, "closed")?;
    copy_home(&Path::new(FORMAT_8).join("exported"), &sandbox.path().join("exported"))?;
    let lease = ann.run("cat d lease")?;
    ann.run("edit d draft --at 0 --insert 'A draft. '")?;
    fs::write(sandbox.path().join("exported/draft.md"), "Not yet sent or signed.")?;
    ann.run("import d exported")?;
    assert_eq!(ann.run("cat d draft")?, "A draft. Not yet sent or signed.");
    assert_eq!(ann.run("cat d lease")?, lease);
    Ok(())
}

#[test]
fn so_do_those_of_format_7_though_the_file_of_the_passphrase_had_unseen_characters() -> Result<()> {
    for name in ["closed", "killed", "sealed"] {
        let sandbox = Sandbox::new()?;
        let mut laptop = with_stored_home(&sandbox, FORMAT_7, name)?;
        let passphrase = format!("{FORMAT_7}/passphrase");
        laptop.up_with(|it| it.args(["--manual", "--passphrase-file", &passphrase]))?;
        assert_shows_as(&sandbox, &laptop, FORMAT_7, name)?;
        assert!(!laptop.home().join("format-7").exists());
    }
    Ok(())
}

#[test]
fn a_phrase_of_format_7_opens_its_home_until_that_is_sealed_again() -> Result<()> {
    let recover = format!("recover --phrase-file {FORMAT_7}/phrase");
    for is_sealed_again in [false, true] {
        let sandbox = Sandbox::new()?;
        let cy = with_stored_home(&sandbox, FORMAT_7, "sealed")?;
        if is_sealed_again {
            cy.run(&format!("--passphrase-file {FORMAT_7}/passphrase seal"))?;
            assert!(crate::refusal(&cy, &recover)?.contains("36 words"));
        } else {
            cy.run(&recover)?;
        }
        // These are the words that can be seen in that file.
        assert_eq!(cy.run("--passphrase-file passphrase cat d note")?, "Left at the hub.");
    }
    Ok(())
}

#[test]
fn a_home_in_format_4_shows_what_it_did() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = with_stored_home(&sandbox, FORMAT_4, "closed")?;
    ann.up_with(|it| it.arg("--manual"))?;
    assert_shows_as(&sandbox, &ann, FORMAT_4, "closed")?;
    assert!(ann.home().join("format-9").exists() && !ann.home().join("format-4").exists());
    ann.run("bundle write d latest")?;
    assert!(fs::read(sandbox.path().join("latest"))?.starts_with(b"tideline bundle 9\n"));
    Ok(())
}

#[test]
fn a_bundle_shows_what_its_home_did() -> Result<()> {
    for stored in [FORMAT_4, FORMAT_5, FORMAT_6, FORMAT_7, FORMAT_8] {
        let sandbox = Sandbox::new()?;
        let mut judge = Laptop::new(&sandbox, "Judge")?;
        judge.run(&format!("verify --file {stored}/bundle"))?;
        judge.run(&format!("bundle read {stored}/bundle"))?;
        judge.up()?;
        assert_shows_as(&sandbox, &judge, stored, "closed")?;
    }
    Ok(())
}

#[test]
fn a_home_whose_snapshot_forgot_the_records_of_lines_heals_and_stays_healed() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = with_stored_home(&sandbox, FORMAT_6, "closed")?;
    for _ in 0..2 {
        ann.up_with(|it| it.arg("--manual"))?;
        assert_shows_as(&sandbox, &ann, FORMAT_6, "closed")?;
        ann.down()?;
    }
    assert!(!ann.home().join("format-6").exists());
    Ok(())
}

/// Starts the hub that was stored, and has these laptops list it.
fn start_stored_hub(sandbox: &Sandbox, stored: &str, laptops: &[&Laptop]) -> Result<HubProcess> {
    copy_home(&Path::new(stored).join("hub"), &sandbox.path().join("hub"))?;
    // They would otherwise expire a month after they were stored.
    let now_s = SystemTime::now().duration_since(UNIX_EPOCH)?.as_secs() as i64;
    let file = rusqlite::Connection::open(sandbox.path().join("hub/mailboxes.db"))?;
    for table in ["parcels", "slots"] {
        file.execute(&format!("UPDATE {table} SET posted_at_s = ?"), [now_s])?;
    }
    drop(file);
    // Its old port may be taken, so it is listed at the one that it gets.
    let hub = HubProcess::start(sandbox, "hub")?;
    let old = hub.address().replace(&hub.listen_address().to_string(), "127.0.0.1:24715");
    for laptop in laptops {
        laptop.run(&format!("hubs d --add {} --remove {old}", hub.address()))?;
    }
    Ok(hub)
}

#[test]
fn a_parcel_that_a_hub_kept_in_format_6_is_collected() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = with_stored_home(&sandbox, FORMAT_6, "closed")?;
    let _hub = start_stored_hub(&sandbox, FORMAT_6, &[&ann])?;
    // Ben has not heard of the hub's new port, so the sync may report that her own work cannot reach him.
    ann.command("sync d")?.output()?;
    assert_eq!(ann.run("cat d note")?, "Left at the hub.");
    Ok(())
}

#[test]
fn parcels_at_a_hub_and_work_that_was_never_sent_reach_colleagues() -> Result<()> {
    [FORMAT_5, FORMAT_7, FORMAT_8].into_iter().try_for_each(reach_colleagues_from)
}

fn reach_colleagues_from(stored: &str) -> Result<()> {
    let sandbox = Sandbox::new()?;
    let (ann, ben) = (
        with_stored_home(&sandbox, stored, "closed")?,
        with_stored_home(&sandbox, stored, "killed")?,
    );
    let _hub = start_stored_hub(&sandbox, stored, &[&ann, &ben])?;
    for laptop in [&ann, &ben, &ann] {
        laptop.run("sync d")?;
    }
    for laptop in [&ann, &ben] {
        assert_eq!(laptop.run("cat d note")?, "Left at the hub.");
        assert_eq!(laptop.run("cat d draft")?, "Not yet sent.");
        assert!(laptop.run("cat d lease")?.contains("One crane and its cable"));
    }
    assert_eq!(ann.field("status d", "digest")?, ben.field("status d", "digest")?);
    Ok(())
}

#[test]
fn every_command_says_how_to_restart_a_peer_that_was_running_before_an_upgrade() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = crate::founder(&sandbox)?;
    ann.up_with(|it| it.arg("--manual"))?;
    // Those versions announce themselves in the same way, but for their version.
    let records = tideline_store::Home::open(ann.home())?.public_records();
    let mut access: Value = serde_json::from_slice(&records.get(record::API)?.unwrap_or_default())?;
    access["version"].take();
    records.put(record::API, access.to_string().as_bytes())?;
    for line in ["list", "revoke d Ann --yes", "up --no-open --no-discovery"] {
        let refusal = crate::refusal(&ann, line)?;
        assert!(
            refusal.contains("is an older version") && refusal.contains("restart the peer"),
            "{refusal}"
        );
    }
    Ok(())
}
