//! What a hostile admin of the old dossier, or a fault in its log, can do to the new one.

use std::{fs, path::PathBuf};

use anyhow::Result;
use tideline_core::{Deed, Dossier, Edit, Founding, Inheritance, OpId, Setting, Signer};
use tideline_harness::{Laptop, Sandbox};
use tideline_store::Home;

use crate::{
    colleague, copy_of, founder,
    moving::id_of,
    moving_bars::record_of,
    moving_origin::{gets_news, write_bundle},
    moving_transcripts::flood,
    write_unchecked,
};

#[test]
fn a_flood_does_not_let_its_author_blame_the_mover_for_an_undone_grant() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mal = founder(&sandbox)?;
    let mut ben = colleague(&sandbox, &mal, "Ben", "editor")?;
    let ann = colleague(&sandbox, &mal, "Anna", "admin")?;
    let max = colleague(&sandbox, &ann, "Max", "admin")?;
    ann.run("revoke d Max --yes")?;
    let dee = colleague(&sandbox, &ann, "Dee", "editor")?;
    max.run(&format!("grant d {} --role editor --yes", dee.key))?;
    [&max, &ann].iter().try_for_each(|it| mal.receive("d", it))?;
    flood(&sandbox, &mal)?;
    ann.receive("d", &mal)?;
    let (old, new) = (id_of(&ann)?, ann.field("move d --only Ben --only Dee", "dossier")?);
    // Mal undoes Anna's grant to Dee, and keeps the revocation by which she undid Max's.
    write_unchecked(&sandbox, &mal, |dossier, signer| {
        let kept = dossier.graph().ledger().revocations_of(max.key.parse()?)[0];
        let removal = Deed::Revoke(ann.key.parse()?, vec![dossier.graph().op_of(kept)]);
        let mut author = dossier.author(signer, 0);
        author.deed(&removal)?;
        author.seal()?.commit();
        Ok(())
    })?;
    ben.receive(&old, &mal)?;
    ben.receive(&new, &ann)?;
    ben.up()?;
    assert!(gets_news(&dee, &ben, &new)? && gets_news(&ann, &ben, &new)?);

    // Nor after a second move, by someone who has never had the first dossier.
    let cat = colleague(&sandbox, &ann, "Cat", "admin")?;
    let third = cat.field("move d", "dossier")?;
    ben.receive(&third, &cat)?;
    assert!(gets_news(&dee, &ben, &third)?);
    Ok(())
}

#[test]
fn a_revocation_without_its_past_bars_only_where_the_move_knew_no_transcripts() -> Result<()> {
    for is_flooded in [false, true] {
        let sandbox = Sandbox::new()?;
        let ann = founder(&sandbox)?;
        let mal = colleague(&sandbox, &ann, "Mal", "editor")?;
        let ben = colleague(&sandbox, &ann, "Ben", "admin")?;
        ben.run("revoke d Mal --yes")?;
        let record = record_of(&sandbox, &ben, &mal)?;
        is_flooded.then(|| flood(&sandbox, &ann)).transpose()?;
        let (old, mut cat) = (copy_of(&sandbox, &ann)?, Laptop::new(&sandbox, "Cat")?);
        // The earlier program wrote no transcript, and recorded a bar by its revocation alone.
        let signer = Signer::from_seed(Home::open(ann.home())?.seed()?);
        let admins = vec![signer.key(), ben.key.parse()?, mal.key.parse()?, cat.key.parse()?];
        let founding = Founding { admins, ..Founding::sole(signer.key(), [1; 32]) };
        let mut new = Dossier::create(founding, &signer, 0)?;
        let mut author = new.author(&signer, 0);
        author.edit(&Edit::Set { setting: Setting::MovedFrom(old.id()), replaces: None })?;
        let bequest = Inheritance::bequest(&old, None, &Default::default());
        bequest.iter().filter(|_| is_flooded).try_for_each(|it| author.edit(it).map(drop))?;
        author.new_document("notes")?;
        author.edit(&Edit::Set { setting: record.into(), replaces: None })?;
        author.seal()?.commit();
        write_bundle(&sandbox, "new", &new)?;
        cat.run("bundle read new")?;
        cat.up()?;
        let new = new.id().to_string();
        assert_eq!(gets_news(&mal, &cat, &new)?, is_flooded);
        assert!(gets_news(&ben, &cat, &new)?);
    }
    Ok(())
}

/// Ben holds both dossiers, and only the old one says that Mal is removed, since a reader records nothing.
fn reader_who_knows(sandbox: &Sandbox) -> Result<([Laptop<'_>; 3], [String; 2])> {
    let ann = founder(sandbox)?;
    let mal = colleague(sandbox, &ann, "Mal", "editor")?;
    let ben = colleague(sandbox, &ann, "Ben", "reader")?;
    let dee = colleague(sandbox, &ann, "Dee", "editor")?;
    let cat = colleague(sandbox, &ann, "Cat", "admin")?;
    let (old, new) = (id_of(&ann)?, ann.field("move d --yes", "dossier")?);
    ben.receive(&new, &ann)?;
    cat.run("revoke d Mal --yes")?;
    ben.receive(&old, &cat)?;
    Ok(([ben, dee, mal], [old, new]))
}

fn is_served(reader: &Laptop, holder: &Laptop, dossier: &str) -> Result<bool> {
    _ = reader.run(&format!("join {}", holder.field(&format!("ticket {dossier}"), "ticket")?));
    _ = reader.sync(dossier, holder);
    Ok(reader.run(&format!("cat {dossier} notes")).is_ok_and(|text| text.contains("tide")))
}

#[test]
fn nobody_is_served_while_the_old_dossier_cannot_be_read() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ([mut ben, dee, mal], [old, new]) = reader_who_knows(&sandbox)?;
    let (log, aside) = (log_of(&ben, &old)?, sandbox.path().join("aside"));
    fs::rename(&log, &aside)?;
    fs::create_dir(&log)?;
    ben.up()?;
    assert!(!is_served(&mal, &ben, &new)?);
    assert!(ben.run(&format!("status {new}"))?.contains("may hold a removal"));

    fs::remove_dir(&log)?;
    fs::rename(&aside, &log)?;
    ben.run(&format!("status {old}"))?;
    assert!(is_served(&dee, &ben, &new)? && !is_served(&mal, &ben, &new)?);
    Ok(())
}

#[test]
fn nor_while_it_has_lost_a_removal_whose_subject_stays_barred_once_that_is_accepted() -> Result<()>
{
    let sandbox = Sandbox::new()?;
    let ([mut ben, dee, mal], [old, new]) = reader_who_knows(&sandbox)?;
    fs::write(log_of(&ben, &old)?, "")?;
    ben.up()?;
    assert!(!is_served(&mal, &ben, &new)?);
    assert!(ben.run(&format!("status {new}"))?.contains("may hold a removal"));

    ben.run(&format!("accept-loss {old} --yes"))?;
    assert!(is_served(&dee, &ben, &new)? && !is_served(&mal, &ben, &new)?);
    ben.run(&format!("accept-loss {old} --readmit --yes"))?;
    assert!(is_served(&mal, &ben, &new)?);
    Ok(())
}

fn log_of(laptop: &Laptop, dossier: &str) -> Result<PathBuf> {
    Ok(Home::open(laptop.home())?.log_path(&dossier.parse::<OpId>()?.0))
}

#[test]
#[should_panic(expected = "only the new dossier has it")] // Known bug.
fn a_file_that_is_freed_in_the_new_dossier_can_still_be_fetched_in_the_old() {
    let play = || -> Result<bool> {
        let sandbox = Sandbox::new()?;
        let mut ann = founder(&sandbox)?;
        fs::write(sandbox.path().join("scan"), "scanned")?;
        ann.run("attach d scan")?;
        let mut ben = colleague(&sandbox, &ann, "Ben", "editor")?;
        let (old, new) = (id_of(&ann)?, ann.field("move d", "dossier")?);
        ann.up()?;
        ben.up()?;
        ben.run(&format!("join {}", ann.field(&format!("ticket {new}"), "ticket")?))?;
        ben.sync(&old, &ann)?;
        ben.run(&format!("fetch {new} scan first"))?;
        ann.run(&format!("exhibits {new} --free scan"))?;
        Ok(ann.run(&format!("fetch {old} scan second")).is_ok())
    };
    assert!(play().unwrap(), "only the new dossier has it");
}
