//! Freeing a file that an old dossier shares with the new one.

use std::fs;

use anyhow::Result;
use tideline_harness::{Laptop, Sandbox};

use crate::{
    colleague, copy_of, founder,
    moving_steps::{id_of, join, set_unchecked},
    refusal,
};

/// Ann has attached a scan and moved the dossier, of which Ben has only the old. Both ids are given.
fn moved_with_a_scan(sandbox: &Sandbox) -> Result<([Laptop<'_>; 2], [String; 2])> {
    let ann = founder(sandbox)?;
    fs::write(sandbox.path().join("scan"), "scanned")?;
    ann.run("attach d scan")?;
    let ben = colleague(sandbox, &ann, "Ben", "editor")?;
    let ids = [id_of(&ann)?, ann.field("move d", "dossier")?];
    Ok(([ann, ben], ids))
}

#[test]
fn a_file_that_is_freed_in_the_new_dossier_can_still_be_fetched_in_the_old() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ([mut ann, mut ben], [old, new]) = moved_with_a_scan(&sandbox)?;
    ann.up()?;
    ben.up()?;
    join(&ben, &ann, &new)?;
    ben.sync(&old, &ann)?;
    ben.run(&format!("fetch {new} scan first"))?;
    ann.run(&format!("exhibits {new} --free scan"))?;
    assert!(ann.run(&format!("fetch {old} scan second")).is_ok(), "only the new dossier has it");
    Ok(())
}

#[test]
fn the_old_dossiers_last_copy_is_not_freed_on_the_proof_of_a_newcomer() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ([mut ann, _], [old, new]) = moved_with_a_scan(&sandbox)?;
    let mut cat = colleague(&sandbox, &ann, "Cat", "editor")?;
    ann.up()?;
    cat.up()?;
    cat.sync(&new, &ann)?;
    cat.run(&format!("fetch {new} scan first"))?;
    let free = format!("exhibits {new} --free scan");
    assert!(refusal(&ann, &free)?.contains("the old dossier"));
    ann.run(&format!("fetch {old} scan second"))?;

    ann.run(&format!("exhibits {old} --destroy-for-ever scan"))?;
    ann.run(&free)?;
    ann.run(&format!("fetch {new} scan third")).map(drop)
}

#[test]
fn listing_a_new_file_in_the_old_dossier_does_not_draw_it_there() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    let mut ben = colleague(&sandbox, &ann, "Ben", "editor")?;
    let mut mal = colleague(&sandbox, &ann, "Mal", "admin")?;
    let (old, new) = (id_of(&ann)?, ann.field("move d --without Mal", "dossier")?);
    [&old, &new].iter().try_for_each(|it| ben.receive(it, &ann))?;
    fs::write(sandbox.path().join("scan"), "scanned")?;
    ben.run(&format!("attach {new} scan"))?;
    for exhibit in copy_of(&sandbox, &ben)?.now().exhibits() {
        set_unchecked(&sandbox, &mal, exhibit.into_setting())?;
    }
    [&ann, &ben].iter().try_for_each(|it| it.receive(&old, &mal))?;
    [&mut ann, &mut ben, &mut mal].into_iter().try_for_each(|it| it.up().map(drop))?;
    for (laptop, dossier) in [(&mal, &old), (&ann, &old), (&ann, &new)] {
        laptop.sync(dossier, &ben)?;
    }
    ann.run(&format!("fetch {new} scan first"))?;
    assert!(ann.run(&format!("fetch {old} scan second")).is_err());
    ann.run(&format!("exhibits {new} --free scan"))?;
    assert!(mal.run(&format!("fetch {old} scan third")).is_err());
    Ok(())
}

#[test]
fn a_colleague_can_fetch_a_file_in_the_old_dossier_that_its_holder_has_only_in_the_new()
-> Result<()> {
    let sandbox = Sandbox::new()?;
    let ([mut ann, mut ben], [old, _]) = moved_with_a_scan(&sandbox)?;
    fs::remove_dir_all(ann.home().join("blobs").join(&old))?;
    ann.up()?;
    ben.up()?;
    ben.sync(&old, &ann)?;
    ben.run(&format!("fetch {old} scan fetched")).map(drop)
}

#[test]
fn so_he_can_if_the_old_dossiers_file_is_cut_short() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ([mut ann, mut ben], [old, _]) = moved_with_a_scan(&sandbox)?;
    for file in fs::read_dir(ann.home().join("blobs").join(&old))?.collect::<Result<Vec<_>, _>>()? {
        // The two dossiers share the file.
        fs::remove_file(file.path())?;
        fs::write(file.path(), [])?;
    }
    ann.up()?;
    ben.up()?;
    ben.sync(&old, &ann)?;
    ben.run(&format!("fetch {old} scan fetched")).map(drop)
}

#[test]
fn a_file_that_vanishes_from_the_old_dossier_is_taken_back_from_the_new() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ([ann, _], [old, _]) = moved_with_a_scan(&sandbox)?;
    fs::remove_dir_all(ann.home().join("blobs").join(&old))?;
    ann.run(&format!("fetch {old} scan fetched"))?;
    ann.run(&format!("verify {old}")).map(drop)
}

#[test]
fn a_backup_says_that_its_dossier_has_moved_and_keeps_every_file_of_the_new_one() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    let mut shelf = colleague(&sandbox, &ann, "Shelf", "reader")?;
    for laptop in [&ann, &shelf] {
        laptop.run("exhibits d --keep-all true")?;
    }
    let (old, new) = (id_of(&ann)?, ann.field("move d", "dossier")?);
    ann.up()?;
    shelf.up()?;
    shelf.sync(&old, &ann)?;
    assert_eq!(shelf.json(&format!("bundle write {old} nightly"))?["moved_to"], new);
    shelf.run(&format!("follow {old} --yes"))?;
    for laptop in [&ann, &shelf] {
        assert_eq!(laptop.json(&format!("exhibits {new}"))?["keeps_all"], true);
    }
    Ok(())
}

#[test]
fn so_does_one_that_gets_the_new_dossier_by_bundle() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    let shelf = colleague(&sandbox, &ann, "Shelf", "reader")?;
    shelf.run("exhibits d --keep-all true")?;
    let new = ann.field("move d", "dossier")?;
    shelf.receive(&new, &ann)?;
    assert_eq!(shelf.json(&format!("exhibits {new}"))?["keeps_all"], true);
    Ok(())
}
