//! What `verify` says of a file, and what hostile names can do to any command's output.

use std::fs;

use anyhow::Result;
use tideline_api::bundle::Bundle;
use tideline_core::Setting;
use tideline_harness::{Laptop, Sandbox};

use crate::{colleague, count, founder, refusal, write_unchecked};

/// Gives the dossier a title and documents with names that the program would refuse.
fn misname(sandbox: &Sandbox, laptop: &Laptop, title: &str, documents: &[&str]) -> Result<()> {
    write_unchecked(sandbox, laptop, |dossier, signer| {
        let retitle = dossier.now().set(Setting::Title(title.into()));
        let mut author = dossier.author(signer, 0);
        author.edit(&retitle)?;
        documents.iter().try_for_each(|name| author.new_document(name).map(drop))?;
        author.seal()?.commit();
        Ok(())
    })
}

#[test]
fn a_dossier_named_after_a_file_is_never_checked_in_its_place() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    ann.run("bundle write d evidence")?;
    let mut bytes = fs::read(sandbox.path().join("evidence"))?;
    let forged = bytes.windows(8).position(|window| window == b"The tide").unwrap();
    bytes[forged] = b't';
    fs::write(sandbox.path().join("evidence"), bytes)?;
    ann.run("new evidence")?;

    assert!(refusal(&ann, "verify evidence")?.contains("both a file and a dossier"));
    assert!(refusal(&ann, "verify --file evidence")?.contains("does not verify"));
    assert!(ann.run("verify --dossier evidence")?.contains("your own copy"));
    Ok(())
}

#[test]
fn verify_says_what_it_cannot_prove_and_which_revocations_a_file_lacks() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let (ann, judge) = (founder(&sandbox)?, Laptop::new(&sandbox, "Judge")?);
    let mal = colleague(&sandbox, &ann, "Mal", "editor")?;
    let revocation = ann.field("revoke d Mal", "op")?;
    mal.run("edit d notes --at 0 --insert 'After my removal. '")?;
    mal.run("bundle write d omits")?;

    assert!(judge.run("verify omits")?.contains("a revocation that is not in it"));
    assert!(judge.json("verify omits")?["omissions"].is_null());
    assert!(ann.run("verify omits")?.contains("lacks 1 revocation"));
    let lacked = &ann.json("verify omits")?["omissions"]["revocations"][0];
    assert!(lacked["op"] == revocation && lacked["who"]["key"] == mal.key, "{lacked}");
    assert_eq!(ann.run("cat d notes")?, "The tide");

    ann.run("bundle write d whole")?;
    assert_eq!(ann.json("verify whole")?["omissions"]["lacked_revocations"], 0);
    Ok(())
}

#[test]
fn a_bundle_that_is_cut_between_two_packs_is_refused() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    fs::create_dir(sandbox.path().join("in"))?;
    fs::write(sandbox.path().join("in/several packs.md"), "tide ".repeat(1_000_000))?;
    ann.run("import d in")?;
    ann.run("bundle write d whole")?;
    let bytes = fs::read(sandbox.path().join("whole"))?;
    let mut bundle = Bundle::decode(&bytes)?;
    assert!(bundle.packs.len() > 1);
    bundle.packs.pop();
    fs::write(sandbox.path().join("cut"), &bytes[..bundle.encode().len()])?;
    assert!(refusal(&ann, "verify cut")?.contains("cut short"));
    Ok(())
}

#[test]
fn no_name_starts_a_line_or_drives_the_terminal() -> Result<()> {
    const NAME: &str = "d\nFORGED\rFORGED\u{2028}FORGED\u{1b}[2J\u{9b}2J\u{202e}";
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    let id = ann.field("status d", "dossier")?;
    misname(&sandbox, &ann, NAME, &[NAME])?;
    let op = ann.field(&format!("edit {id} notes --at 0 --insert '{NAME}'"), "op")?;
    let lines =
        ["list".into(), format!("list {id}"), format!("status {id}"), format!("why {id} {op}")];
    for line in lines.into_iter().flat_map(|line: String| [format!("--json {line}"), line]) {
        let output = ann.run(&line)?;
        assert!(output.contains("FORGED") && !output.contains("\nFORGED"), "{line}: {output}");
        assert!(!output.contains(['\r', '\u{2028}', '\u{1b}', '\u{9b}', '\u{202e}']), "{line}");
    }
    assert_eq!(ann.json(&format!("status {id}"))?["name"], NAME);
    Ok(())
}

#[test]
fn every_document_is_exported_inside_the_folder_whatever_it_is_called() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    let (long, deep) = ("é".repeat(500), "/".repeat(1000));
    let names = ["", "", " ", "..", "a/../../b", "\0", &long, &long, &deep, "link/through"];
    misname(&sandbox, &ann, "d", &names)?;
    assert_eq!(ann.json("export d in/out")?["documents"], names.len() + 1);
    assert_eq!(fs::read_dir(sandbox.path().join("in"))?.count(), 1);

    fs::create_dir(sandbox.path().join("linked"))?;
    std::os::unix::fs::symlink(sandbox.path(), sandbox.path().join("linked/link"))?;
    assert!(refusal(&ann, "export d linked")?.contains("through the link"));
    assert!(!sandbox.path().join("through.md").exists());
    Ok(())
}

#[test]
fn a_bundle_whose_last_pack_is_lost_still_brings_word_of_the_removal_in_it() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = crate::founder(&sandbox)?;
    let dee = crate::colleague(&sandbox, &ann, "Dee", "editor")?;
    let cat = crate::colleague(&sandbox, &ann, "Cat", "editor")?;
    crate::import(&sandbox, &dee, "report", 6_000_000)?;
    ann.receive("d", &dee)?;
    ann.run(&format!("revoke d {} --yes", dee.key))?;
    ann.run("bundle write d whole")?;
    let bytes = std::fs::read(sandbox.path().join("whole"))?;
    let mut bundle = tideline_api::bundle::Bundle::decode(&bytes)?;
    assert!(bundle.packs.pop().is_some() && !bundle.packs.is_empty());
    std::fs::write(sandbox.path().join("part"), bundle.encode())?;

    cat.run("bundle read part")?;
    assert_eq!(crate::standing(&cat, &dee)?, "announced");
    Ok(())
}

/// The reading is stopped, by a bad pack, just before the one with the removal.
#[test]
fn a_bundle_of_format_5_brings_word_of_its_removal_before_any_text() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    let dee = colleague(&sandbox, &ann, "Dee", "editor")?;
    let cat = colleague(&sandbox, &ann, "Cat", "editor")?;
    crate::import(&sandbox, &dee, "report", 6_000_000)?;
    ann.receive("d", &dee)?;
    ann.run("revoke d Dee --yes")?;
    ann.run("bundle write d whole")?;
    let bytes = fs::read(sandbox.path().join("whole"))?;
    let mut bundle = Bundle { notices: Vec::new(), ..Bundle::decode(&bytes)? };
    bundle.packs.insert(bundle.packs.len() - 1, b"not a pack");
    let mut old = bundle.encode();
    old["tideline bundle ".len()] = b'5';
    fs::write(sandbox.path().join("old"), old)?;

    refusal(&cat, "bundle read old")?;
    assert_eq!(crate::standing(&cat, &dee)?, "announced");
    Ok(())
}

#[test]
fn evidence_of_an_earlier_version_holds_nothing_later() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let (mut ann, judge) = (founder(&sandbox)?, Laptop::new(&sandbox, "Judge")?);
    let mut ben = colleague(&sandbox, &ann, "Ben", "reader")?;
    ann.run("edit d notes --at 0 --insert Filed")?;
    let version = count(&ann, "operations")?;
    ann.run("edit d notes --at 0 --insert Privileged")?;
    // Ben is sent both edits under the signature of the second.
    ben.receive("d", &ann)?;
    ann.up()?;
    ben.up()?;
    let held = |laptop: &Laptop, version: u64, query: &str| {
        let path = format!("/dossiers/d/evidence/{version}{query}");
        fs::write(sandbox.path().join("evidence"), laptop.process()?.api().get_bytes(&path)?)?;
        anyhow::Ok(judge.json("verify evidence")?["operations"].as_u64())
    };
    let complaint = held(&ben, version, "").expect_err("Ben cannot prove just that");
    assert!(format!("{complaint:#}").contains("later edit"), "{complaint:#}");
    assert_eq!(held(&ben, version, "?with_later_edits=true")?, Some(count(&ben, "operations")?));

    // An author lets her signatures go as she types on, but can sign again at any of her edits.
    let keystroke = serde_json::json!({ "document": "notes", "at": 0, "insert": "x" });
    for _ in 0..300 {
        ann.process()?.api().post::<serde_json::Value>("/dossiers/d/edit", &keystroke)?;
    }
    for version in version - 3..=version + 3 {
        assert_eq!(held(&ann, version, "")?, Some(version));
    }
    Ok(())
}
