//! A file reaches only its own document, and one with no version undoes no colleague's edit unasked.

use std::fs;

use anyhow::{Context, Result};
use serde_json::{Value, json};
use tideline_harness::Sandbox;

use crate::{
    copy_folder, count,
    folders::{LEASE, change, change_file, exported, import_warnings},
    founder, refusal,
};

#[test]
fn a_file_without_its_version_undoes_no_kind_of_edit_by_a_colleague() -> Result<()> {
    let (fee, pier) = ("The fee is 400 pounds.\n", "The pier was sold.\n");
    let cases: [&[(&str, &str)]; 8] = [
        &[("400", "900")],
        &[("sold", "not sold")],
        &[(" pounds", "")],
        &[("0", "")],
        &[(pier, "")],
        &[(fee, "")],
        &[(fee, ""), ("We", &format!("{fee}We"))],
        &[(pier, ""), ("", pier)],
    ];
    for edits in cases {
        let sandbox = Sandbox::new()?;
        let (ann, ben, file) = exported(&sandbox)?;
        fs::remove_file(file.with_file_name(".tideline-version"))?;
        edits.iter().try_for_each(|(old, new)| change(&ben, old, new))?;
        ann.receive("d", &ben)?;
        change_file(&file, "Monday", "Tuesday")?;
        let operations = count(&ann, "operations")?;
        let said = refusal(&ann, "import d out").with_context(|| format!("{edits:?}"))?;
        assert!(said.contains("Ben") && said.contains("\"lease\""), "{said}");
        assert_eq!(count(&ann, "operations")?, operations);
        ann.run("import d out --replace")?;
        assert_eq!(ann.run("cat d lease")?, LEASE.replace("Monday", "Tuesday"));
    }
    Ok(())
}

#[test]
fn one_that_has_a_colleagues_edits_replaces_the_users_own_words() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let (ann, ben, file) = exported(&sandbox)?;
    fs::remove_file(file.with_file_name(".tideline-version"))?;
    change(&ben, "400", "900")?;
    change(&ben, "The pier was sold.\n", "")?;
    ann.receive("d", &ben)?;
    fs::write(file, "The fee is 900 pounds.\r\nWe file on Friday.\r\n")?;
    ann.run("import d out")?;
    assert_eq!(ann.run("cat d lease")?, "The fee is 900 pounds.\nWe file on Friday.\n");
    Ok(())
}

#[test]
fn it_replaces_neither_a_colleagues_whole_document_nor_their_edit_from_before_a_move() -> Result<()>
{
    let sandbox = Sandbox::new()?;
    let (ann, ben, file) = exported(&sandbox)?;
    fs::remove_file(file.with_file_name(".tideline-version"))?;
    fs::write(&file, "The keys are with Ben.\n")?;
    assert!(refusal(&ben, "import d out")?.contains("Ann"));

    fs::write(&file, LEASE)?;
    change(&ben, "400", "900")?;
    ann.receive("d", &ben)?;
    ann.run("move d --yes")?;
    assert!(refusal(&ann, "import d out")?.contains("wrote “900”"));
    Ok(())
}

#[test]
fn a_file_replaces_only_the_document_of_exactly_its_name() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let (ann, names) = (founder(&sandbox)?, ["lease.md", "2024\\fees", "lease", "2024_fees"]);
    for (index, name) in names.iter().enumerate() {
        let folder = sandbox.path().join(index.to_string());
        fs::create_dir(&folder)?;
        fs::write(folder.join(format!("{name}.md")), name)?;
        assert_eq!(ann.json(&format!("import d {index}"))?["changed"], json!([name]));
    }
    ann.run("export d out")?;
    fs::remove_file(sandbox.path().join("out/.tideline-version"))?;
    ann.run("import d out")?;
    for name in names {
        assert_eq!(ann.run(&format!("cat d '{name}'"))?, name);
    }
    Ok(())
}

#[test]
fn a_folder_within_an_export_reaches_only_its_own_documents() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let (ann, part) = (founder(&sandbox)?, sandbox.path().join("out/Smith"));
    ann.run("edit d Smith/notes --at 0 --insert 'Smith owes 500.'")?;
    ann.run("export d out")?;
    for text in ["Smith owes 600.", "Smith owes 700."] {
        fs::write(part.join("notes.md"), text)?;
        ann.run("import d out/Smith")?;
        assert_eq!([ann.run("cat d notes")?, ann.run("cat d Smith/notes")?], ["The tide", text]);
    }
    assert_eq!(ann.json("import d out")?["changed"], json!([]));
    copy_folder(&part, &sandbox.path().join("stick"))?;
    assert!(refusal(&ann, "import d stick")?.contains("more like \"Smith/notes\""));
    Ok(())
}

#[test]
fn a_document_that_looks_like_another_kind_of_file_makes_the_round_trip() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    ann.up()?;
    let api = ann.process()?.api();
    let texts = |sum: u32| {
        json!({
            "a": format!("Account\0 12 was paid {sum} pounds."),
            "b": format!("%PDF-1.4 begins {sum} files."),
            "c": format!("\u{feff}{sum}"),
        })
    };
    api.post::<Value>("/dossiers/d/import", &json!({ "documents": texts(400) }))?;
    ann.run("export d out")?;
    let file = |name: &str| sandbox.path().join(format!("out/{name}.md"));
    fs::write(file("notes"), "The wind")?;
    assert_eq!(ann.json("import d out")?["changed"], json!(["notes"]));
    for name in ["a", "b", "c"] {
        change_file(&file(name), "400", "900")?;
        ann.run("import d out")?;
        assert_eq!(
            api.get::<Value>(&format!("/dossiers/d/texts/{name}"))?["text"],
            texts(900)[name]
        );
    }
    fs::write(file("notes"), "{\\rtf1 The rain}")?;
    assert!(refusal(&ann, "import d out")?.contains("Rich Text"));
    fs::write(file("notes"), "R\0a\0i\0n\0")?;
    ann.run("import d out")?;
    assert_eq!(ann.run("cat d notes")?, "Rain");
    Ok(())
}

#[cfg(target_os = "linux")]
#[test]
fn odd_names_are_mended_and_strays_are_left_out() -> Result<()> {
    use std::{ffi::OsStr, os::unix::ffi::OsStrExt};

    let sandbox = Sandbox::new()?;
    let (ann, folder) = (founder(&sandbox)?, sandbox.path().join("out"));
    fs::create_dir(&folder)?;
    for name in [&b"1.\tRent.md"[..], b"M\xfcller.md", b"M\xf6ller.md"] {
        fs::write(folder.join(OsStr::from_bytes(name)), "Paid.")?;
    }
    fs::write(folder.join("~$ase.md"), b"\x03Ann\x03\0A\0n\0n\0\0\0\0")?;
    std::os::unix::fs::symlink("gone.md", folder.join("latest.md"))?;
    assert!(std::process::Command::new("mkfifo").arg(folder.join("pipe.md")).status()?.success());
    let said = import_warnings(&ann)?;
    assert!(["~$ase.md", "latest.md", "pipe.md"].iter().all(|it| said.contains(it)), "{said}");
    for name in ["1.␉Rent", "Müller", "Möller"] {
        assert_eq!(ann.run(&format!("cat d {name}"))?, "Paid.");
    }
    Ok(())
}

#[test]
fn carriage_returns_in_place_of_line_feeds_are_no_change() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let (ann, _, file) = exported(&sandbox)?;
    fs::write(file, LEASE.replace('\n', "\r"))?;
    assert_eq!(ann.json("import d out")?["changed"], json!([]));
    Ok(())
}

#[test]
fn an_exported_file_that_has_become_empty_erases_its_document_only_if_asked() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let (ann, _, file) = exported(&sandbox)?;
    fs::write(file, "")?;
    assert!(refusal(&ann, "import d out")?.contains("lease.md is empty"));
    ann.run("import d out --undo-later out/lease.md")?;
    assert_eq!(ann.run("cat d lease")?, "");
    Ok(())
}

#[test]
fn the_files_of_another_dossier_in_the_same_folder_stay_out() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let (ann, ben, file) = exported(&sandbox)?;
    ann.run("new sources")?;
    ann.run("edit sources informant --at 0 --insert Gray")?;
    ann.run("export sources out")?;
    change_file(&file, "400", "900")?;
    assert!(refusal(&ben, "import d out")?.contains("cannot be told apart"));
    assert_eq!(ann.json("import d out")?["changed"], json!(["lease"]));

    ann.run("edit sources notes --at 0 --insert Gray")?;
    ann.run("export sources out --force")?;
    assert!(refusal(&ann, "import d out")?.contains("cannot be told apart"));
    Ok(())
}
