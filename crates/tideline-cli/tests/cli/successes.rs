//! Whatever reports that work is safe elsewhere is taken at its word: the home is destroyed, its key is
//! recovered, the dossier is brought back from that place alone, and every view must be as it was.

use std::fs;

use anyhow::Result;
use serde_json::Value;
use tideline_harness::{HubProcess, Laptop, Sandbox};

use crate::{colleague, founder};

#[derive(Clone, Copy, PartialEq)]
enum Place {
    Bundle,
    Colleague,
    Hub,
}

fn views(laptop: &Laptop) -> Result<Vec<Value>> {
    let mut views = vec![laptop.json("status d")?["digest"].take(), laptop.json("members d")?];
    for line in ["cat d notes", "cat d lease", "trustees d"] {
        views.push(laptop.run(line)?.into());
    }
    Ok(views)
}

fn check(place: Place) -> Result<()> {
    let sandbox = Sandbox::new()?;
    let (hub, ann) = (HubProcess::start(&sandbox, "hub")?, founder(&sandbox)?);
    if place == Place::Hub {
        ann.run(&format!("hubs d --add {}", hub.address()))?;
    }
    let eve = colleague(&sandbox, &ann, "Eve", "editor")?;
    let mut ben = colleague(&sandbox, &ann, "Ben", "editor")?;
    fs::write(sandbox.path().join("deed"), "The deed")?;
    eve.run("edit d notes --at 0 --insert 'Too late. '")?;
    for line in ["edit d lease --at 0 --insert Rent", "attach d deed", "revoke d Eve --yes"] {
        ann.run(line)?;
    }
    ann.receive("d", &eve)?;
    let way_back = match place {
        Place::Bundle => {
            ann.run("bundle write d nightly").and_then(|_| ann.run("verify nightly"))?;
            "bundle read nightly".into()
        }
        Place::Colleague => {
            ben.up()?;
            assert!(
                ann.run(&format!("sync d --with {}", ben.address()?))?.contains("Both are done")
            );
            format!("join {}", ben.field("ticket d", "ticket")?)
        }
        Place::Hub => {
            assert!(ann.run("sync d")?.contains("left your work there"));
            ben.run("sync d")?;
            ben.run("bundle write d collected --no-exhibits")?;
            "bundle read collected".into()
        }
    };
    let (before, excluded) = (views(&ann)?, ann.json("excluded d")?);

    fs::write(sandbox.path().join("passphrase"), "four unrelated words here")?;
    let phrase = ann.field("seal --new-passphrase-file passphrase", "phrase")?;
    fs::write(sandbox.path().join("phrase"), phrase)?;
    fs::remove_dir_all(ann.home())?;
    ann.run("recover --phrase-file phrase")?;
    ann.run(&way_back)?;
    assert_eq!(views(&ann)?, before);
    // Only a bundle is said to hold files and excluded text.
    if place == Place::Bundle {
        assert_eq!(ann.json("excluded d")?, excluded);
        ann.run("fetch d deed fetched")?;
        assert_eq!(fs::read(sandbox.path().join("fetched"))?, b"The deed");
    }
    assert!(ann.run("exhibits d")?.contains("deed"));
    Ok(())
}

#[test]
fn a_bundle_that_passes_brings_everything_back() -> Result<()> {
    check(Place::Bundle)
}

#[test]
fn so_does_a_colleague_with_whom_a_sync_was_done() -> Result<()> {
    check(Place::Colleague)
}

#[test]
fn so_does_one_who_collects_what_was_left_at_a_hub() -> Result<()> {
    check(Place::Hub)
}
