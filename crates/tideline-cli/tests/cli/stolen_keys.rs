//! Undoing exactly what a thief did with someone's key.

use anyhow::{Context, Result};
use tideline_harness::{Laptop, Sandbox};

use crate::{colleague, founder, refusal};

/// The id of the act of Gus whose line in `moments` holds these words.
fn moment(laptop: &Laptop, words: &str) -> Result<String> {
    let listing = laptop.run("moments d Gus")?;
    let line = listing.lines().find(|line| line.contains(words)).context(listing.clone())?;
    Ok(line[..16].to_owned())
}

#[test]
fn keystrokes_are_one_moment_only_while_they_do_one_thing_in_one_place() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    let gus = colleague(&sandbox, &ann, "Gus", "editor")?;
    for keystroke in [
        "8 --insert w",
        "9 --insert a",
        "10 --insert y",
        "10 --delete 1",
        "9 --delete 1",
        "0 --delete 1",
        "0 --delete 1",
        "0 --insert W",
        "3 --insert r",
    ] {
        gus.run(&format!("edit d notes --at {keystroke}"))?;
    }
    ann.receive("d", &gus)?;
    let listing = ann.run("moments d Gus")?;
    let acts = listing.lines().filter_map(|line| line.split_once("Gus ")?.1.split('”').next());
    let expected = ["inserted “r", "inserted “W", "deleted “Th", "deleted “ay", "inserted “way"];
    assert_eq!(Vec::from_iter(acts), expected);

    ann.run(&format!("revoke d Gus --since {} --yes", moment(&ann, "deleted “ay”")?))?;
    assert_eq!(ann.run("cat d notes")?, "The tideway");
    Ok(())
}

#[test]
fn a_preview_names_the_acts_that_go_and_those_that_stay() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    let gus = colleague(&sandbox, &ann, "Gus", "admin")?;
    colleague(&sandbox, &gus, "Cat", "editor")?;
    let pip = colleague(&sandbox, &gus, "Pip", "editor")?;
    let forgery = pip.field("edit d notes --at 0 --delete 4", "op")?;
    gus.run("revoke d Cat --yes")?;
    ann.receive("d", &gus)?;
    ann.receive("d", &pip)?;

    let theft = moment(&ann, "made Pip")?;
    let refused = refusal(&ann, &format!("revoke d Gus --since {forgery} --yes"))?;
    assert!(refused.contains(&format!("--since {theft}")), "{refused}");

    let revoke = format!("revoke d Gus --since {theft}");
    let preview = String::from_utf8(ann.command(&revoke)?.output()?.stdout)?;
    let (undone, kept) = preview.split_once("will still count:").context(preview.clone())?;
    for act in ["Gus made Pip", "Pip deleted “The ”", "Gus removed Cat"] {
        assert!(undone.contains(act) && !kept.contains(act), "{act}: {preview}");
    }
    assert!(kept.contains("Gus made Cat") && !undone.contains("Gus made Cat"), "{preview}");

    let signed = ann.json(&revoke)?;
    let others = signed["others"].as_array().into_iter().flatten();
    let mut others =
        Vec::from_iter(others.map(|it| (it["person"]["name"].as_str(), it["after"].as_str())));
    others.sort_unstable();
    assert_eq!(others, [(Some("Cat"), Some("editor")), (Some("Pip"), None)]);
    Ok(())
}

#[test]
fn a_new_key_gets_the_role_and_name_from_before_the_theft() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    let gus = colleague(&sandbox, &ann, "Gus", "admin")?;
    let theft = gus.field("edit d notes --at 0 --insert 'Not '", "op")?;
    let pip = colleague(&sandbox, &gus, "Pip", "admin")?;
    pip.run(&format!("grant d {} --role reader --name Nobody --yes", gus.key))?;
    ann.receive("d", &pip)?;

    let new = Laptop::new(&sandbox, "New")?;
    ann.run(&format!("replace-key d {} {} --since {theft} --yes", gus.key, new.key))?;
    let members = ann.run("members d")?;
    let line = members.lines().find(|it| it.contains(&new.key[..8])).context(members.clone())?;
    assert!(line.contains("Gus") && line.contains("admin"), "{members}");
    Ok(())
}
