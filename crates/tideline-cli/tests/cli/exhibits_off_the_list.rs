//! Exhibits that are deleted, excluded or set aside, and their namesakes on the list.

use std::fs;

use anyhow::{Context, Result};
use tideline_attacks::junk::Junk;
use tideline_harness::{Laptop, Sandbox};

use crate::{colleague, count, founder, refusal, set_aside::litter};

fn attach(sandbox: &Sandbox, laptop: &Laptop, name: &str, contents: &str) -> Result<()> {
    fs::write(sandbox.path().join("file"), contents)?;
    laptop.run(&format!("attach d file --name '{name}'")).map(drop)
}

fn read(sandbox: &Sandbox, laptop: &Laptop, name: &str) -> Result<String> {
    laptop.run(&format!("fetch d '{name}' fetched"))?;
    let contents = fs::read_to_string(sandbox.path().join("fetched"))?;
    fs::remove_file(sandbox.path().join("fetched"))?;
    Ok(contents)
}

/// Has `author` attach a photo, and hand it to `holder` with its bytes.
fn hand_over_a_photo(sandbox: &Sandbox, author: &Laptop, holder: &Laptop) -> Result<()> {
    attach(sandbox, author, "photo", "excluded")?;
    author.run("bundle write d stick")?;
    holder.run("bundle read stick").map(drop)
}

#[test]
fn an_undeleted_exhibit_leaves_its_name_to_its_replacement() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    attach(&sandbox, &ann, "deed", "wrong")?;
    ann.run("exhibits d --delete deed")?;
    attach(&sandbox, &ann, "deed", "right")?;
    ann.run("exhibits d --undelete deed")?;
    assert_eq!(read(&sandbox, &ann, "deed")?, "right");
    // The number is its own, and does not depend on which of the two has the lower id.
    ann.run("exhibits d --delete deed")?;
    assert_eq!(read(&sandbox, &ann, "deed (2)")?, "wrong");
    Ok(())
}

#[test]
fn nor_does_a_restored_one_take_the_name_of_an_earlier_restoration() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    let dee = colleague(&sandbox, &ann, "Dee", "editor")?;
    ann.run("revoke d Dee --yes")?;
    hand_over_a_photo(&sandbox, &dee, &ann)?;
    attach(&sandbox, &ann, "photo", "first")?;
    attach(&sandbox, &ann, "Restored photo", "second")?;
    ann.run("restore d --all")?;
    assert_eq!(read(&sandbox, &ann, "Restored photo")?, "second");
    ann.run("exhibits d --delete 'Restored photo'")?;
    assert_eq!(read(&sandbox, &ann, "Restored photo (2)")?, "excluded");
    Ok(())
}

#[test]
fn an_excluded_exhibit_that_is_set_aside_is_still_found() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    let mal = colleague(&sandbox, &ann, "Mal", "editor")?;
    let first = litter(&sandbox, &mal, &ann, Junk::Pastes)?;
    hand_over_a_photo(&sandbox, &mal, &ann)?;
    ann.run(&format!("revoke d Mal --since {first} --yes"))?;
    assert_eq!(count(&ann, "set_aside")?, count(&ann, "excluded")?);
    attach(&sandbox, &ann, "photo", "counts")?;
    assert!(refusal(&ann, "exhibits d --destroy-for-ever photo")?.contains("which is excluded"));

    let excluded = ann.json("excluded d")?;
    let op = excluded["exhibits"][0]["op"].as_str().context("it is not offered")?;
    assert_eq!(read(&sandbox, &ann, op)?, "excluded");
    ann.run(&format!("exhibits d --destroy-for-ever {op}"))?;
    assert!(read(&sandbox, &ann, op).is_err());
    assert_eq!(read(&sandbox, &ann, "photo")?, "counts");
    Ok(())
}
