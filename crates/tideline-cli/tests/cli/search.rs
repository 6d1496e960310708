//! One search over every dossier, with no browser.

use std::{fs, path::PathBuf};

use anyhow::{Context, Result};
use serde_json::Value;
use tideline_harness::{Laptop, Sandbox};

use crate::{colleague, founder};

const SAMPLES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../tideline-reader/tests/samples");

/// The names in the results of a search, and then those of what it could not read, after a `?`.
fn names(laptop: &Laptop, words: &str) -> Result<Vec<String>> {
    let found = laptop.json(&format!("search {words}"))?;
    let list = |field: &str, sign: &str| {
        let name = |it: &Value| Some(format!("{sign}{}", it["name"].as_str()?));
        found[field].as_array()?.iter().map(name).collect::<Option<Vec<_>>>()
    };
    Ok([list("results", "").context("no results")?, list("unsearched", "?").context("no list")?]
        .concat())
}

fn attach(sandbox: &Sandbox, laptop: &Laptop, dossier: &str, name: &str, text: &str) -> Result<()> {
    fs::write(sandbox.path().join("file"), text)?;
    laptop.run(&format!("attach {dossier} file --name {name}")).map(drop)
}

/// The files of a home's records whose names have `part`.
fn records(laptop: &Laptop, part: &str) -> Result<Vec<PathBuf>> {
    let paths = fs::read_dir(laptop.home().join("records"))?.flatten().map(|it| it.path());
    Ok(paths
        .filter(|it| it.file_name().is_some_and(|it| it.to_string_lossy().contains(part)))
        .collect())
}

#[test]
fn every_match_in_every_dossier_is_found_and_nothing_that_is_excluded() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    let ben = colleague(&sandbox, &ann, "Ben", "editor")?;
    ann.run("new a")?;
    ann.run("edit a brief --at 0 --insert 'Ókafor paid OKAFOR.'")?;
    ann.run(&format!("attach a {SAMPLES}/fees.xlsx"))?;
    let kept = ben.field("edit d notes --at 0 --insert 'So. '", "op")?;
    ben.run("edit d notes --at 0 --insert 'Okafor lied. '")?;
    attach(&sandbox, &ben, "d", "forged.txt", "Okafor signed.")?;
    ben.run("bundle write d bens")?;
    ann.run("bundle read bens")?;
    let all = ["brief", "brief", "fees.xlsx", "notes", "forged.txt"];
    assert_eq!(names(&ann, "okafor")?, all);
    assert!(
        ann.run("search 45,000")?.contains("a / fees.xlsx, Fees, row 2: Okafor | $«45,000».00")
    );
    assert_eq!(names(&ann, "okafor --dossier d")?, all[3..]);

    ann.up()?;
    assert_eq!(names(&ann, "okafor")?, all);
    assert_eq!(ann.process()?.api().metric("tideline_open_dossiers")?, 0.0);
    ann.run(&format!("revoke d Ben --since {kept} --yes"))?;
    assert_eq!(names(&ann, "okafor")?, all[..3]);
    ann.run("edit d notes --at 0 --insert Okafor")?;
    drop(ann.take_process());
    assert_eq!(names(&ann, "okafor")?, all[..4]);
    Ok(())
}

#[test]
fn the_index_is_sealed_mends_itself_and_forgets_what_is_destroyed() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    attach(&sandbox, &ann, "d", "one", &"The marlinspike is kept. ".repeat(2))?;
    attach(&sandbox, &ann, "d", "two", &format!("A marlinspike.{}", " Burn this.".repeat(10_000)))?;
    assert_eq!(names(&ann, "linspi")?, ["one", "one", "two"]);
    for file in records(&ann, "")? {
        let bytes = String::from_utf8_lossy(&fs::read(&file)?).into_owned();
        assert!(
            !["linspike", "SQLite format", "he tide"].iter().any(|it| bytes.contains(it)),
            "{file:?}"
        );
    }

    for part in [".pages", "reading-list", "texts"] {
        for file in records(&ann, part)? {
            let mut bytes = fs::read(&file)?;
            bytes[20] ^= 1;
            fs::write(file, bytes)?;
        }
        assert_eq!(names(&ann, "linspi")?, ["one", "one", "two"], "{part}");
    }

    let size = || {
        records(&ann, "readings-")?.iter().map(|it| Ok(it.metadata()?.len())).sum::<Result<u64>>()
    };
    assert!(size()? > 200_000);
    ann.run("exhibits d --destroy-for-ever two")?;
    assert!(size()? < 50_000);
    assert_eq!(names(&ann, "linspi")?, ["one", "one", "?two"]);
    Ok(())
}

#[test]
fn a_file_that_kills_its_reader_is_named_and_the_others_are_searched() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    // Its one page is two gigabytes of spaces, deflated twice.
    ann.run(&format!("attach d {SAMPLES}/bomb.pdf"))?;
    attach(&sandbox, &ann, "d", "note", "The tide.")?;
    for _ in 0..3 {
        assert_eq!(names(&ann, "tide")?, ["notes", "note", "?bomb.pdf"]);
    }
    Ok(())
}
