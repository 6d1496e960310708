//! An import leaves out a change only if the document really has it already.

use std::fs;

use anyhow::{Context, Result};
use tideline_harness::Sandbox;

use crate::{
    colleague, copy_folder,
    folders::{LEASE, change, change_file, exported, marks},
};

#[test]
fn a_change_that_was_withdrawn_after_a_colleague_undid_it_can_be_made_again() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let (ann, ben, file) = exported(&sandbox)?;
    let denied = LEASE.replace("sold", "not sold");
    fs::write(&file, &denied)?;
    ann.run("import d out")?;
    ben.receive("d", &ann)?;
    change(&ben, "not ", "")?;
    ann.receive("d", &ben)?;
    for text in [LEASE, &denied] {
        fs::write(&file, text)?;
        ann.run("import d out")?;
        assert_eq!(ann.run("cat d lease")?, text);
    }
    Ok(())
}

#[test]
fn a_colleagues_keystroke_is_the_files_change_only_if_the_figures_agree() -> Result<()> {
    for (figure, marked) in [("8", 1), ("408", 0)] {
        let sandbox = Sandbox::new()?;
        let (ann, ben, file) = exported(&sandbox)?;
        ben.run("edit d lease --at 13 --delete 1 --insert 8")?;
        ann.receive("d", &ben)?;
        let text = LEASE.replace("400", figure).replace("Monday", "Tuesday");
        fs::write(&file, &text)?;
        ann.run("import d out")?;
        assert_eq!(marks(&ann)?, marked);
        assert_eq!(ann.run("cat d lease")? == text, marked == 0);
    }
    Ok(())
}

#[test]
fn going_back_to_a_figure_that_another_folder_imported_writes_it() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let (ann, ben, file) = exported(&sandbox)?;
    ann.run("export d stick")?;
    fs::write(&file, LEASE.replace("400", "900").replace("Monday", "Tuesday"))?;
    ann.run("import d out")?;
    ben.receive("d", &ann)?;
    change(&ben, "900", "500")?;
    ann.receive("d", &ben)?;
    for text in ["500", "900"].map(|it| LEASE.replace("400", it)) {
        fs::write(sandbox.path().join("stick/lease.md"), &text)?;
        ann.run("import d stick")?;
        assert_eq!(ann.run("cat d lease")?, text.replace("Monday", "Tuesday"));
    }
    Ok(())
}

#[test]
fn deleting_a_line_that_a_colleague_has_moved_and_changed_is_marked() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let (ann, ben, file) = exported(&sandbox)?;
    change(&ben, "The pier was sold.\n", "")?;
    change(&ben, "", "The pier was sold.\n")?;
    change(&ben, "sold", "let")?;
    ann.receive("d", &ben)?;
    change_file(&file, "The pier was sold.\n", "")?;
    ann.run("import d out")?;
    assert_eq!(marks(&ann)?, 1);
    Ok(())
}

#[test]
fn a_move_that_a_copy_of_the_folder_has_made_is_not_made_again() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let (ann, ben, file) = exported(&sandbox)?;
    fs::write(file, "The pier was sold.\nThe fee is 400 pounds.\nWe file on Monday.\n")?;
    copy_folder(&sandbox.path().join("out"), &sandbox.path().join("copy"))?;
    ann.run("import d out")?;
    ben.receive("d", &ann)?;
    change(&ben, "Monday", "Tuesday")?;
    let (before, text) = (ben.run("log d")?, ben.run("cat d lease")?);
    ben.run("import d copy")?;
    for line in ben.run("log d")?.lines().filter(|it| !before.contains(it)) {
        let signed: serde_json::Value = serde_json::from_str(line)?;
        let why = ben.json(&format!("why d {}", signed["id"].as_str().context("no id")?))?;
        assert!(why["note"].is_string(), "more than a note was signed: {why}");
    }
    assert_eq!((ben.run("cat d lease")?, marks(&ben)?), (text, 0.into()));
    Ok(())
}

/// Ann imports two changes, of which Ben has made one too. His work is then excluded.
fn exclude_a_shared_change(old: &str, new: &str) -> Result<()> {
    for day in ["Tuesday", "Monday"] {
        let sandbox = Sandbox::new()?;
        let (ann, ben, file) = exported(&sandbox)?;
        let cat = colleague(&sandbox, &ann, "Cat", "admin")?;
        change(&ben, old, new)?;
        ann.receive("d", &ben)?;
        let text = LEASE.replacen(old, new, 1).replace("Monday", day);
        fs::write(&file, &text)?;
        ann.run("import d out")?;
        assert_eq!((&ann.run("cat d lease")?, marks(&ann)?), (&text, 0.into()));
        cat.run("revoke d Ben --yes")?;
        cat.receive("d", &ann)?;
        let card = &cat.json("collisions d")?["listed"][0];
        let id = card["id"].as_str().with_context(|| format!("her change is gone: {new:?}"))?;
        cat.run(&format!("choose d {id} 1"))?;
        // A line that is chosen away leaves a blank one.
        let chosen = cat.run("cat d lease")?.replace("\n\n", "\n");
        assert_eq!((chosen, marks(&cat)?), (text, 0.into()), "{card}");
    }
    Ok(())
}

#[test]
fn a_correction_that_an_excluded_colleague_made_too_is_still_on_offer() -> Result<()> {
    exclude_a_shared_change("400", "900")
}

#[test]
fn an_addition_that_an_excluded_colleague_made_too_is_still_on_offer() -> Result<()> {
    exclude_a_shared_change("", "Note: ")
}

#[test]
fn so_is_a_whole_line_that_both_added() -> Result<()> {
    exclude_a_shared_change("", "Costs follow the event.\n")
}

#[test]
fn so_is_the_deletion_of_a_whole_line() -> Result<()> {
    exclude_a_shared_change("The pier was sold.\n", "")
}

#[test]
fn a_correction_that_a_colleague_made_too_can_be_corrected_by_either() -> Result<()> {
    for is_in_file in [true, false] {
        let sandbox = Sandbox::new()?;
        let (ann, ben, file) = exported(&sandbox)?;
        change(&ben, "400", "900")?;
        ann.receive("d", &ben)?;
        let text = LEASE.replace("400", "900").replace("Monday", "Tuesday");
        fs::write(&file, &text)?;
        ann.run("import d out")?;
        if is_in_file { change_file(&file, "900", "950") } else { change(&ben, "900", "950") }?;
        ann.run("import d out")?;
        ann.receive("d", &ben)?;
        assert_eq!((ann.run("cat d lease")?, marks(&ann)?), (text.replace("900", "950"), 0.into()));
    }
    Ok(())
}
