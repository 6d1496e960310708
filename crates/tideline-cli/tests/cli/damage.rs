//! Damage on disk is survived or reported, and goes on being reported until it is really mended.

use std::{collections::BTreeMap, fs, path::PathBuf, time::Duration};

use anyhow::{Context, Result};
use serde_json::Value;
use tideline_harness::{Laptop, Sandbox};
use tideline_store::Home;

use crate::{
    colleague, founder,
    proofs::{lose_proofs, lose_spares},
    refusal,
};

/// Where a piece of a block has its position, and where its body begins.
const POSITION_AT: usize = 20;
const BODY_AT: usize = 72;

fn log_file(laptop: &Laptop) -> Result<PathBuf> {
    let home = Home::open(laptop.home())?;
    Ok(home.log_path(home.dossiers()?.first().context("there is no dossier")?))
}

/// Flips a bit in each of so many bytes of a block, counting from the last, which is block 0.
fn flip(laptop: &Laptop, nth_last: usize, bytes: usize) -> Result<()> {
    let path = log_file(laptop)?;
    let mut file = fs::read(&path)?;
    let mut copies = BTreeMap::<u64, Vec<usize>>::new();
    for start in (0..file.len()).filter(|&start| file[start..].starts_with(b"\x89TL1")) {
        let position = file[start + POSITION_AT..].first_chunk().context("a piece is cut short")?;
        copies.entry(u64::from_le_bytes(*position)).or_default().push(start + BODY_AT + 40);
    }
    for &start in copies.values().nth_back(nth_last).context("there is no such block")? {
        file[start..start + bytes].iter_mut().for_each(|byte| *byte ^= 1);
    }
    Ok(fs::write(path, file)?)
}

/// Damages a block beyond repair, with any spare of a removal that it holds.
pub fn ruin(laptop: &Laptop, nth_last: usize) -> Result<()> {
    ruin_block_alone(laptop, nth_last).and_then(|()| lose_spares(laptop))
}

pub fn ruin_block_alone(laptop: &Laptop, nth_last: usize) -> Result<()> {
    flip(laptop, nth_last, 16)
}

fn kept(laptop: &Laptop, extension: &str) -> Result<usize> {
    let files = fs::read_dir(laptop.home().join("dossiers"))?.flatten();
    Ok(files.filter(|file| file.path().extension().is_some_and(|it| it == extension)).count())
}

pub fn warnings(laptop: &Laptop, line: &str) -> Result<String> {
    let output = laptop.command(line)?.output()?;
    assert!(output.status.success(), "`{line}` failed");
    Ok(String::from_utf8(output.stderr)?)
}

pub fn assert_damaged(laptop: &Laptop) -> Result<()> {
    for line in ["cat d notes", "members d", "--json log d", "list"] {
        assert!(warnings(laptop, line)?.contains("damaged on disk"), "`{line}` says nothing");
    }
    assert!(laptop.json("status d")?["damage"].is_object());
    assert!(refusal(laptop, "verify d")?.contains("damaged on disk"));
    Ok(())
}

pub fn assert_sound(laptop: &Laptop) -> Result<()> {
    assert_eq!(warnings(laptop, "verify d")?, "");
    assert_eq!(laptop.json("status d")?["damage"], Value::Null);
    assert_eq!(kept(laptop, "damaged")? + kept(laptop, "damage")?, 0);
    Ok(())
}

#[test]
fn one_flipped_bit_in_an_unsynced_revocation_loses_nothing() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    let mal = colleague(&sandbox, &ann, "Mal", "editor")?;
    ann.run("revoke d Mal --yes")?;
    flip(&ann, 0, 1)?;
    assert_eq!(ann.json("members d")?["removed"][&mal.key], "final");
    assert_sound(&ann)
}

#[test]
fn a_lost_revocation_is_reported_and_its_subject_is_sent_nothing_new() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    let mal = colleague(&sandbox, &ann, "Mal", "editor")?;
    let bob = colleague(&sandbox, &ann, "Bob", "editor")?;
    ann.up()?;
    ann.run("revoke d Mal --yes")?;
    drop(ann.take_process());
    // Closing the log moves its blocks into one file, and leaves the inventory as the crash did.
    let home = Home::open(ann.home())?.lock(Duration::ZERO)?;
    drop(home.log(&home.dossiers()?[0])?);
    drop(home);
    ruin(&ann, 0)?;
    lose_proofs(&ann)?;

    assert_damaged(&ann)?;
    assert_eq!(ann.json("status d")?["damage"]["barred"][0]["key"], mal.key);
    ann.run("edit d notes --at 0 --insert 'Secret. '")?;
    // Without more to keep, removing him again would sign the very operation that was lost.
    mal.run("edit d memo --at 0 --insert Late.")?;
    ann.up()?;
    _ = mal.sync("d", &ann);
    assert!(refusal(&bob, &format!("sync d --with {}", ann.address()?))?.contains("damaged"));
    assert_eq!(mal.run("cat d notes")?, "The tide");
    assert_eq!(bob.run("cat d notes")?, "The tide");
    assert_damaged(&ann)?;

    assert!(refusal(&ann, "accept-loss d --yes")?.contains("Mal"));
    ann.run("revoke d Mal --yes")?;
    bob.sync("d", &ann)?;
    assert_eq!(bob.run("cat d notes")?, "Secret. The tide");
    assert_eq!(bob.json("members d")?["removed"][&mal.key], "final");
    _ = mal.sync("d", &ann);
    assert_eq!(mal.run("cat d notes")?, "The tide");
    ann.run("accept-loss d --yes")?;
    ann.down()?;
    assert_eq!(ann.json("members d")?["removed"][&mal.key], "final");
    assert_eq!(kept(&ann, "lost")?, 1);
    assert_sound(&ann)
}

#[test]
fn a_lost_last_block_is_mended_only_by_a_colleague_who_has_it() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    let mut bob = colleague(&sandbox, &ann, "Bob", "editor")?;
    let mut cy = colleague(&sandbox, &ann, "Cy", "editor")?;
    ann.run("edit d notes --at 8 --insert ' is out'")?;
    cy.receive("d", &ann)?;
    ruin(&ann, 0)?;

    bob.up()?;
    let said = refusal(&ann, &format!("sync d --with {}", bob.address()?))?;
    assert!(said.contains("still damaged") && !said.contains("done"), "{said}");
    assert_damaged(&ann)?;
    assert_eq!(kept(&ann, "damaged")?, 1);

    cy.up()?;
    ann.sync("d", &cy)?;
    assert_eq!(ann.run("cat d notes")?, "The tide is out");
    assert_sound(&ann)
}

#[test]
fn a_bundle_that_omits_stranded_edits_says_so_and_completes_no_copy() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let (ann, dee) = (founder(&sandbox)?, Laptop::new(&sandbox, "Dee")?);
    ann.run(&format!("grant d {} --role editor", dee.key))?;
    ann.run("edit d notes --at 8 --insert ' is'")?;
    ann.run("bundle write d backup")?;
    ann.run("edit d notes --at 11 --insert ' out'")?;
    ruin(&ann, 1)?;

    assert!(ann.run("bundle write d part")?.contains("only part"));
    assert!(refusal(&dee, "verify part")?.contains("only part"));
    assert!(dee.run("verify part --allow-part")?.contains("only part"));
    assert_eq!(dee.json("bundle read part")?["complete"], false);
    ann.run("accept-loss d --yes")?;
    assert_sound(&ann)?;
    assert!(ann.run("bundle write d rest")?.contains("lost to damage"));

    // Even what was given up is applied if its ancestors come back.
    ann.run("bundle read backup")?;
    assert_eq!(ann.run("cat d notes")?, "The tide is out");
    assert!(ann.run("bundle write d whole")?.contains("whole history"));
    Ok(())
}

#[test]
fn a_block_that_cannot_be_decoded_is_kept_and_reported() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    let block = b"no pack at all";
    let log = || -> Result<_> {
        let home = Home::open(ann.home())?.lock(Duration::ZERO)?;
        Ok(home.log(&home.dossiers()?[0])?)
    };
    log()?.append(&[block])?;
    assert_damaged(&ann)?;
    ann.run("accept-loss d --yes")?;
    assert_sound(&ann)?;
    let mut is_kept = false;
    log()?.load(|_, found| is_kept |= found == block)?;
    assert!(is_kept);
    Ok(())
}

#[test]
fn a_log_that_is_replaced_by_an_older_sound_one_is_reported() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    let older = fs::read(log_file(&ann)?)?;
    ann.run("edit d notes --at 8 --insert ' is out'")?;
    fs::write(log_file(&ann)?, older)?;
    assert_damaged(&ann)
}

#[test]
fn a_loss_that_no_inventory_covers_is_never_taken_to_be_mended() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    let mut bob = colleague(&sandbox, &ann, "Bob", "editor")?;
    ann.run("edit d notes --at 8 --insert ' is out'")?;
    ruin(&ann, 0)?;
    fs::remove_dir_all(ann.home().join("records"))?;
    bob.up()?;
    bob.run("edit d notes --at 0 --insert 'So. '")?;
    assert!(refusal(&ann, &format!("sync d --with {}", bob.address()?))?.contains("still damaged"));
    assert!(ann.run("cat d notes")?.starts_with("So. "), "the sync gave up before the exchange");
    assert_damaged(&ann)?;
    ann.run("accept-loss d --yes")?;
    assert_sound(&ann)
}

fn note_of_damage(laptop: &Laptop) -> Result<std::path::PathBuf> {
    Ok(laptop.home().join(format!("dossiers/{}.damage", laptop.field("status d", "dossier")?)))
}

#[test]
fn such_a_loss_is_still_reported_when_the_note_of_it_has_vanished() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    ann.run("edit d notes --at 8 --insert ' is out'")?;
    ruin(&ann, 0)?;
    fs::remove_dir_all(ann.home().join("records"))?;
    fs::remove_file(note_of_damage(&ann)?)?;
    assert_damaged(&ann)?;
    ann.run("accept-loss d --yes")?;
    assert_sound(&ann)
}

#[test]
fn a_known_loss_is_still_mended_when_the_note_of_it_has_rotted() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    let bob = colleague(&sandbox, &ann, "Bob", "editor")?;
    ruin(&ann, 0)?;
    fs::write(note_of_damage(&ann)?, "rot")?;
    ann.receive("d", &bob)?;
    assert_sound(&ann)
}

#[test]
fn work_that_follows_a_lost_block_can_be_read_and_restored() -> Result<()> {
    // A link into a lost insertion is written in one way if that was a keystroke, and in another if not.
    for lost in [",", " is out"] {
        let sandbox = Sandbox::new()?;
        let ann = founder(&sandbox)?;
        ann.run(&format!("edit d notes --at 8 --insert '{lost}'"))?;
        let later = [
            format!("notes --at {} --insert ' and the wind'", 8 + lost.len()),
            "notes --at 0 --delete 3 --insert A".into(),
            "interviews --at 0 --insert 'He paid 400 on the pier.'".into(),
            "interviews --at 8 --delete 3 --insert 900".into(),
            "interviews --at 0 --insert 'First: '".into(),
        ];
        later.iter().try_for_each(|edit| ann.run(&format!("edit d {edit}")).map(drop))?;
        ruin(&ann, later.len())?;

        let shows_it_all = || -> Result<bool> {
            let listed = ann.run("excluded d")?;
            Ok(["│  and the wind\n", "│ First: He paid 900 on the pier.\n"]
                .iter()
                .all(|it| listed.contains(it)))
        };
        assert!(shows_it_all()?);
        assert!(ann.run("accept-loss d --yes")?.contains("can still be read"));
        // These take the places of the lost edits in Ann's log.
        ann.run("edit d notes --at 8 --insert ' turns'")?;
        ann.run("edit d notes --at 14 --insert .")?;
        assert!(shows_it_all()?);

        ann.run("restore d --all")?;
        assert_eq!(ann.run("cat d interviews")?, "First: He paid 900 on the pier.");
        assert_eq!(ann.run("cat d notes")?, "The tide turns.");
        assert!(ann.run("cat d 'notes (recovered)'")?.contains("[Deleted: The]"));
        let all: Vec<Value> = serde_json::from_value(ann.json("list d")?)?;
        let text_of = |it: &Value| ann.run(&format!("cat d {}", it["name"]));
        assert!(all.iter().map(text_of).collect::<Result<String>>()?.contains(" and the wind"));
        refusal(&ann, "restore d --all")?;
        assert_sound(&ann)?;
    }
    Ok(())
}

#[test]
fn a_colleagues_stranded_work_is_named_and_is_restored_once_though_the_record_is_lost() -> Result<()>
{
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    let ben = colleague(&sandbox, &ann, "Ben", "editor")?;
    for word in ["Lost", "Stranded"] {
        ben.run(&format!("edit d notes --at {} --insert {word}", word.len() - 4))?;
        ann.receive("d", &ben)?;
    }
    ruin(&ann, 1)?;
    ann.run("accept-loss d --yes")?;
    let option = format!("--by {}", ben.key);
    assert!(ann.run("excluded d")?.contains(&option));

    let restored = ann.json(&format!("restore d {option}"))?;
    ann.run(&format!("edit d {} --at 0 --insert Corrected", restored["documents"][0]))?;
    let (id, listed) = (ann.field("status d", "dossier")?, ann.run("list d")?);
    for name in ["recovered-documents", "recovered-documents-copy"] {
        fs::remove_file(ann.home().join(format!("records/{id}.{name}.record")))?;
    }
    refusal(&ann, &format!("restore d {option}"))?;
    assert_eq!(ann.run("list d")?, listed);
    Ok(())
}
