//! Folders of Markdown, bundles, and the privacy of a home.

use std::{
    fs,
    io::{Read, Write},
    os::unix::fs::PermissionsExt,
    process::Stdio,
};

use anyhow::{Context, Result};
use serde_json::json;
use tideline_harness::{Laptop, Sandbox};

use crate::{colleague, founder, refusal};

#[test]
fn a_folder_goes_out_and_comes_back_changed() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let (ann, folder) = (founder(&sandbox)?, sandbox.path().join("out"));
    ann.run("export d out")?;
    assert_eq!(fs::read_to_string(folder.join("notes.md"))?, "The tide");
    assert_eq!(ann.json("import d out")?, json!({ "changed": [], "unchanged": 1 }));

    let long = "é🌊\n".repeat(100_000);
    fs::create_dir(folder.join("court"))?;
    fs::write(folder.join("court/day 1.md"), &long)?;
    fs::write(folder.join("notes.md"), "The low tide")?;
    assert!(refusal(&ann, "export d out")?.contains("--force"));
    ann.run("import d out")?;
    assert_eq!(ann.run("cat d notes")?, "The low tide");
    assert_eq!(ann.run("cat d 'court/day 1'")?, long);
    Ok(())
}

#[test]
fn hostile_names_neither_leave_the_folder_nor_share_a_file() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    let names = ["../escaped", "/absolute", "notes.md", "NOTES", "notes.md/inside", ".", "a%2Fb?#"];
    for name in names {
        ann.run(&format!("edit d '{name}' --at 0 --insert '{name}'"))?;
    }
    ann.run("export d out")?;
    assert!(!sandbox.path().join("escaped.md").exists());
    assert_eq!(ann.json("import d out")?, json!({ "changed": [], "unchanged": names.len() + 1 }));
    Ok(())
}

#[test]
fn others_text_cannot_drive_the_terminal() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    let op = ann.field("edit d notes --at 0 --insert '\u{1b}[2J'", "op")?;
    assert!(ann.run(&format!("why d {op}"))?.contains("“\u{fffd}[2J”"));
    Ok(())
}

#[test]
fn a_stranger_can_verify_a_bundle_but_not_a_tampered_one() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let (ann, judge) = (founder(&sandbox)?, Laptop::new(&sandbox, "Judge")?);
    let dee = colleague(&sandbox, &ann, "Dee", "editor")?;
    ann.run("edit d notes --at 8 --insert ' is out'")?;
    ann.run("bundle write d evidence")?;
    assert_eq!(judge.field("verify evidence", "digest")?, ann.field("status d", "digest")?);
    assert!(refusal(&ann, "bundle write d evidence")?.contains("another name"));

    let mut bytes = fs::read(sandbox.path().join("evidence"))?;
    fs::write(sandbox.path().join("short"), &bytes[..bytes.len() - 1])?;
    let forged = bytes.windows(6).position(|window| window == b"is out").unwrap();
    bytes[forged..forged + 6].copy_from_slice(b"is in!");
    fs::write(sandbox.path().join("forged"), bytes)?;
    for file in ["short", "forged"] {
        refusal(&judge, &format!("verify {file}"))?;
        refusal(&dee, &format!("bundle read {file}"))?;
    }
    assert_eq!(dee.run("cat d notes")?, "The tide");
    assert_eq!(judge.json("list")?, json!([]));
    Ok(())
}

#[test]
fn half_a_first_copy_can_be_neither_edited_nor_passed_on() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let (ann, dee) = (founder(&sandbox)?, Laptop::new(&sandbox, "Dee")?);
    ann.run(&format!("grant d {} --role editor", dee.key))?;
    fs::create_dir(sandbox.path().join("in"))?;
    fs::write(sandbox.path().join("in/several packs.md"), "tide ".repeat(250_000))?;
    ann.run("import d in")?;
    ann.run("bundle write d damaged")?;
    let mut bytes = fs::read(sandbox.path().join("damaged"))?;
    let in_last_pack = bytes.windows(4).rposition(|window| window == b"tide").unwrap();
    bytes[in_last_pack] = b'w';
    fs::write(sandbox.path().join("damaged"), bytes)?;

    refusal(&dee, "bundle read damaged")?;
    assert_eq!(dee.json("status d")?["complete"], false);
    for line in ["edit d notes --at 0 --insert x", "bundle write d half"] {
        assert!(refusal(&dee, line)?.contains("not complete"));
    }
    dee.receive("d", &ann)?;
    dee.run("edit d notes --at 0 --insert x").map(drop)
}

#[test]
fn nothing_in_a_home_is_open_to_other_users() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    ann.up()?;
    let mut unvisited = vec![ann.home().to_owned()];
    while let Some(path) = unvisited.pop() {
        assert_eq!(fs::metadata(&path)?.permissions().mode() & 0o077, 0, "{}", path.display());
        unvisited.extend(fs::read_dir(&path).into_iter().flatten().flatten().map(|it| it.path()));
    }
    Ok(())
}

#[test]
fn completions_know_the_commands() -> Result<()> {
    let sandbox = Sandbox::new()?;
    assert!(Laptop::new(&sandbox, "Ann")?.run("completions bash")?.contains("--everywhere"));
    Ok(())
}

#[test]
fn files_from_windows_are_imported_with_their_accents() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    let folder = sandbox.path().join("in");
    std::fs::create_dir(&folder)?;
    std::fs::write(folder.join("old.md"), b"Caf\xe9 \x93\xa3400\x94")?;
    let wide = "\u{feff}Café “£400”".encode_utf16().flat_map(u16::to_le_bytes);
    std::fs::write(folder.join("wide.md"), Vec::from_iter(wide))?;
    let warnings = String::from_utf8(ann.command("import d in")?.output()?.stderr)?;
    assert!(warnings.contains("old.md was read as Windows-1252"), "{warnings}");
    assert_eq!([ann.run("cat d old")?, ann.run("cat d wide")?], ["Café “£400”"; 2]);
    Ok(())
}

#[test]
fn an_import_takes_capital_extensions_and_says_what_it_left_out() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    let folder = sandbox.path().join("in");
    std::fs::create_dir(&folder)?;
    for name in ["DEED.MD", "witness.txt"] {
        std::fs::write(folder.join(name), "Signed")?;
    }
    let warnings = String::from_utf8(ann.command("import d in")?.output()?.stderr)?;
    assert!(warnings.contains("left out 1 file") && warnings.contains("witness.txt"), "{warnings}");
    assert_eq!(ann.run("cat d DEED")?, "Signed");
    Ok(())
}

#[test]
fn a_long_exhibit_that_pauses_in_its_pipe_leaves_the_home_to_others() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let (ann, half) = (founder(&sandbox)?, "The tide. ".repeat(200_000));
    let mut attach = ann.command("attach d /dev/stdin --name piped")?;
    let mut attach = attach.stdin(Stdio::piped()).stdout(Stdio::null()).spawn()?;
    let mut pipe = attach.stdin.take().context("no pipe")?;
    // No pipe holds so much, so the command is well under way by the time that it is written.
    pipe.write_all(half.as_bytes())?;

    ann.run("edit d notes --at 0 --insert Meanwhile")?;
    pipe.write_all(half.as_bytes())?;
    drop(pipe);
    assert!(attach.wait()?.success() && ann.run("cat d notes")?.starts_with("Meanwhile"));
    ann.run("fetch d piped fetched")?;
    assert!(fs::read_to_string(sandbox.path().join("fetched"))? == half.repeat(2));
    Ok(())
}

#[test]
fn a_command_that_waits_for_a_pipe_leaves_the_home_to_others() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let (ann, long) = (founder(&sandbox)?, "The tide. ".repeat(100_000));
    fs::create_dir(sandbox.path().join("in"))?;
    fs::write(sandbox.path().join("in/long.md"), &long)?;
    ann.run("import d in")?;
    let mut attach = ann.command("attach d /dev/stdin --name piped")?;
    let mut attach = attach.stdin(Stdio::piped()).stdout(Stdio::null()).spawn()?;
    let mut cat = ann.command("cat d long")?.stdout(Stdio::piped()).spawn()?;
    let (mut output, mut text) = (cat.stdout.take().context("no pipe")?, vec![0]);
    output.read_exact(&mut text)?;

    ann.run("edit d notes --at 0 --insert x")?;
    output.read_to_end(&mut text)?;
    attach.stdin.take().context("no pipe")?.write_all(&text)?;
    assert!(cat.wait()?.success() && attach.wait()?.success() && text == long.as_bytes());
    ann.run("fetch d piped fetched")?;
    assert!(fs::read(sandbox.path().join("fetched"))? == text);
    Ok(())
}
