//! An exported folder remembers its version, and importing it changes only what its user changed.

use std::{fs, path::PathBuf, process::Command};

use anyhow::{Context, Result};
use serde_json::{Value, json};
use tideline_harness::{Laptop, Sandbox, process::program};

use crate::{colleague, copy_folder, count, founder, refusal};

pub const LEASE: &str = "The fee is 400 pounds.\nThe pier was sold.\nWe file on Monday.\n";

/// Ann and Ben, who both have the document `lease`, and the file to which Ann has exported it.
pub fn exported(sandbox: &Sandbox) -> Result<(Laptop<'_>, Laptop<'_>, PathBuf)> {
    let ann = founder(sandbox)?;
    ann.run(&format!("edit d lease --at 0 --insert '{LEASE}'"))?;
    let ben = colleague(sandbox, &ann, "Ben", "editor")?;
    ann.run("export d out")?;
    Ok((ann, ben, sandbox.path().join("out/lease.md")))
}

pub fn change(laptop: &Laptop, old: &str, new: &str) -> Result<()> {
    let at = laptop.run("cat d lease")?.find(old).context("no such words")?;
    laptop.run(&format!("edit d lease --at {at} --delete {} --insert '{new}'", old.len())).map(drop)
}

pub fn change_file(file: &PathBuf, old: &str, new: &str) -> Result<()> {
    Ok(fs::write(file, fs::read_to_string(file)?.replacen(old, new, 1))?)
}

pub fn marks(laptop: &Laptop) -> Result<Value> {
    Ok(laptop.json("collisions d")?["total"].clone())
}

#[test]
fn a_colleagues_edits_outlast_any_number_of_imports() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let (ann, ben, file) = exported(&sandbox)?;
    change(&ben, "400", "900")?;
    ben.run("edit d notes --at 8 --insert ' turned'")?;
    ann.receive("d", &ben)?;

    let mut day = "Monday";
    for next in ["Tuesday", "Tuesday at noon", "Friday"] {
        change_file(&file, day, next)?;
        assert_eq!(ann.json("import d out")?["changed"], json!(["lease"]));
        let operations = count(&ann, "operations")?;
        assert_eq!(ann.json("import d out")?["unchanged"], 2);
        assert_eq!(count(&ann, "operations")?, operations);
        assert_eq!(ann.run("cat d lease")?, LEASE.replace("400", "900").replace("Monday", next));
        day = next;
    }
    ben.receive("d", &ann)?;
    assert_eq!((ben.run("cat d notes")?, marks(&ben)?), ("The tide turned".into(), json!(0)));

    // Whoever is handed the folder carries on from there.
    change_file(&file, "Friday", "Sunday")?;
    ben.run("import d out")?;
    assert_eq!(ben.run("cat d lease")?, LEASE.replace("400", "900").replace("Monday", "Sunday"));
    assert_eq!(marks(&ben)?, 0);
    let record = fs::read_to_string(file.with_file_name(".tideline-version"))?;
    assert!(["pier", "Sunday", "tide"].iter().all(|it| !record.contains(it)), "{record}");
    Ok(())
}

#[test]
fn a_sentence_that_was_changed_in_the_file_and_in_the_dossier_is_marked() -> Result<()> {
    for (is_own, old, new) in
        [(false, "400", "900"), (true, "400", "900"), (false, "The fee is 400 pounds.", "")]
    {
        let sandbox = Sandbox::new()?;
        let (ann, ben, file) = exported(&sandbox)?;
        change(if is_own { &ann } else { &ben }, old, new)?;
        ann.receive("d", &ben)?;
        // An import in between must not make the folder claim to have seen that.
        change_file(&file, "Monday", "Tuesday")?;
        ann.run("import d out")?;
        assert_eq!(marks(&ann)?, 0);
        change_file(&file, "pounds", "euros")?;
        ann.run("import d out")?;
        ben.receive("d", &ann)?;
        let text = ben.run("cat d lease")?;
        assert!(text.contains("euros") && text.contains(new) && !text.contains("400"), "{text}");
        assert_eq!(marks(&ben)?, 1, "{text}");
    }
    Ok(())
}

#[test]
fn a_copy_of_a_folder_adds_only_what_the_original_did_not() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let (ann, ben, file) = exported(&sandbox)?;
    change(&ben, "sold", "let")?;
    ann.receive("d", &ben)?;
    change_file(&file, " pounds", "")?;
    change_file(&file, "Monday.\n", "Tuesday. Be early.\nCosts follow.\n")?;
    fs::write(file.with_file_name("reply.md"), "Denied.")?;
    copy_folder(&sandbox.path().join("out"), &sandbox.path().join("copy"))?;
    ann.run("import d out")?;
    ben.receive("d", &ann)?;
    change(&ben, "early", "late")?;
    ann.receive("d", &ben)?;
    let operations = count(&ann, "operations")?;
    ann.run("import d copy")?;
    assert_eq!(count(&ann, "operations")?, operations);

    change_file(&sandbox.path().join("copy/lease.md"), "Tuesday", "Friday")?;
    change_file(&sandbox.path().join("copy/reply.md"), "Denied", "Admitted")?;
    ann.run("import d copy")?;
    let lease = "The fee is 400.\nThe pier was let.\nWe file on Friday. Be late.\nCosts follow.\n";
    assert_eq!([ann.run("cat d lease")?, ann.run("cat d reply")?], [lease, "Admitted."]);
    assert_eq!(marks(&ann)?, 0);
    Ok(())
}

#[test]
fn a_file_follows_its_document_through_a_renaming_and_replaces_no_later_one() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let (mut ann, ben, file) = exported(&sandbox)?;
    ben.run("edit d reply --at 0 --insert His")?;
    ann.receive("d", &ben)?;
    ann.up()?;
    let api = ann.process()?.api();
    let listed: Value = api.get("/dossiers/d/documents")?;
    let rename = json!({ "rename": { "document": listed[0]["id"], "name": "deed" } });
    for filing in [rename, json!({ "delete": { "document": listed[1]["id"] } })] {
        api.post::<Value>("/dossiers/d/filing", &filing)?;
    }
    change_file(&file, "Monday", "Tuesday")?;
    fs::write(file.with_file_name("reply.md"), "Hers")?;
    ann.run("import d out")?;
    assert_eq!(ann.run("cat d deed")?, LEASE.replace("Monday", "Tuesday"));
    let mut replies = [ann.run("cat d reply")?, ann.run("cat d 'reply (2)'")?];
    replies.sort();
    assert_eq!(replies, ["Hers", "His"]);

    // The files under the old names stay in the folder, and bring nothing back.
    ann.run("export d out --force")?;
    assert_eq!(ann.json("import d out")?["changed"], json!([]));
    assert_eq!(api.get::<Vec<Value>>("/dossiers/d/documents")?.len(), 3);
    change_file(&file, "Tuesday", "Friday")?;
    assert!(import_warnings(&ann)?.contains("becomes a new one"));
    Ok(())
}

#[test]
fn an_unknown_version_is_refused_and_another_dossiers_is_ignored() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let (ann, ben, file) = exported(&sandbox)?;
    change(&ann, "400", "900")?;
    ann.run("export d out --force")?;
    change_file(&file, "Monday", "Tuesday")?;
    assert!(refusal(&ben, "import d out")?.contains("does not hold"));
    assert_eq!(ben.run("cat d lease")?, LEASE);

    ben.run("new other")?;
    ben.run("import other out")?;
    assert_eq!(ben.run("cat other lease")?, fs::read_to_string(&file)?);

    let record = file.with_file_name(".tideline-version");
    fs::write(&record, "{")?;
    assert!(refusal(&ben, "import d out")?.contains("is damaged"));
    fs::remove_file(record)?;
    ben.run("import d out")?;
    assert_eq!(ben.run("cat d lease")?, fs::read_to_string(&file)?);
    Ok(())
}

#[test]
fn names_that_differ_only_in_normalization_are_one_name() -> Result<()> {
    let (composed, decomposed) = ("M\u{fc}ller", "Mu\u{308}ller");
    let sandbox = Sandbox::new()?;
    let (ann, folder) = (founder(&sandbox)?, sandbox.path().join("out"));
    ann.run(&format!("edit d {composed} --at 0 --insert 400"))?;
    ann.run(&format!("edit d {decomposed} --at 0 --insert 'Rent: '"))?;
    ann.run("export d out")?;
    fs::remove_file(folder.join(format!("{composed}.md")))?;
    for rent in ["Rent: 900", "Rent: 950"] {
        fs::write(folder.join(format!("{decomposed}.md")), rent)?;
        ann.run("import d out")?;
        assert_eq!(ann.run(&format!("cat d {composed}"))?, rent);
        _ = fs::remove_file(folder.join(".tideline-version"));
    }
    assert_eq!(ann.json("export d out")?["documents"], 2);
    assert_eq!(fs::read_dir(folder)?.count(), 3);
    Ok(())
}

#[test]
fn an_export_that_fails_leaves_the_last_one_as_it_was() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let (mut ann, _, file) = exported(&sandbox)?;
    change(&ann, "400", "900")?;
    ann.run(&format!("edit d notes --at 0 --insert {}", "x".repeat(20_000)))?;
    ann.up()?;
    // A limit on the size of files stands in for a full stick.
    let mut export = Command::new("sh");
    export.args(["-c", "trap '' XFSZ; ulimit -f 8; exec \"$@\"", "sh"]).arg(program()?);
    export.arg("--home").arg(ann.home()).args(["export", "d", "out", "--force"]);
    let complaint = String::from_utf8(export.current_dir(sandbox.path()).output()?.stderr)?;
    assert!(complaint.contains("notes.md"), "{complaint}");
    assert_eq!(fs::read_to_string(&file)?, LEASE);
    assert_eq!(fs::read_to_string(file.with_file_name("notes.md"))?, "The tide");
    assert_eq!(fs::read_dir(sandbox.path().join("out"))?.count(), 3);
    assert_eq!(ann.json("import d out")?["changed"], json!([]));
    Ok(())
}

#[test]
fn a_change_in_the_file_is_offered_where_a_colleague_has_moved_its_sentence() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let (ann, ben, file) = exported(&sandbox)?;
    change(&ben, "The fee is 400 pounds.\n", "")?;
    change(&ben, "We file", "The fee is 400 pounds.\nWe file")?;
    ann.receive("d", &ben)?;
    change_file(&file, "400", "900")?;
    ann.run("import d out")?;
    let collisions = ann.json("collisions d")?.to_string();
    assert!(collisions.contains("The fee is 900 pounds."), "{collisions}");
    Ok(())
}

#[test]
fn formatting_stays_on_its_words_when_an_import_meets_a_colleagues_edit() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    ann.up()?;
    let (api, text) = (ann.process()?.api(), "Terms\nRent is due.\nKeys are kept.");
    // A paragraph's style is in the slot of the line break before it.
    let span = |attribute: &str, from, to, value| json!({ "attribute": attribute, "from": from, "to": to, "value": value });
    let spans = [span("paragraph", 6, 7, 0), span("paragraph", 19, 20, 0), span("bold", 20, 24, 1)];
    let formats = json!({ "values": ["number 0", "1"], "spans": spans });
    let make = json!({ "make": { "name": "lease", "text": text, "formats": formats } });
    api.post::<Value>("/dossiers/d/filing", &make)?;
    ann.run("export d out")?;
    change(&ann, "Terms", "The terms")?;
    change_file(&sandbox.path().join("out/lease.md"), "Keys", "Pets stay out.\nKeys")?;
    ann.run("import d out")?;

    let id = api.get::<Value>("/dossiers/d/texts/lease")?["document"]["id"].clone();
    let now: Value =
        api.get(&format!("/dossiers/d/history/{}/99", id.as_str().context("no id")?))?;
    assert_eq!(now["text"], "The terms\nRent is due.\nPets stay out.\nKeys are kept.");
    let spans = now["formats"]["spans"].as_array().context("no spans")?;
    let has = |attribute: &str, slot: u64| {
        let covers =
            |it: &Value| it["from"].as_u64() <= Some(slot) && Some(slot) < it["to"].as_u64();
        spans.iter().any(|it| it["attribute"] == attribute && covers(it))
    };
    assert_eq!(
        [0, 10, 23, 38].map(|slot| has("paragraph", slot)),
        [false, true, true, true],
        "{now}"
    );
    assert_eq!(
        Vec::from_iter((0..53).filter(|&slot| has("bold", slot))),
        [39, 40, 41, 42],
        "{now}"
    );
    Ok(())
}

#[test]
fn one_character_is_not_imported_twice_though_a_colleague_has_written_beside_it() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let (ann, ben, file) = exported(&sandbox)?;
    change_file(&file, "sold.", "sold!.")?;
    change_file(&file, "Monday.", "Monday. We are ready.")?;
    copy_folder(&sandbox.path().join("out"), &sandbox.path().join("copy"))?;
    ann.run("import d out")?;
    ben.receive("d", &ann)?;
    ben.run(&format!("edit d lease --at {} --insert ' twice'", LEASE.find(".\nWe").unwrap()))?;
    ann.receive("d", &ben)?;
    ann.run("import d copy")?;
    assert_eq!(
        ann.run("cat d lease")?,
        LEASE.replace("sold", "sold twice!").replace("Monday.", "Monday. We are ready.")
    );
    Ok(())
}

#[test]
fn words_and_a_line_on_either_side_of_a_colleagues_line_are_imported_once() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let (ann, ben, file) = exported(&sandbox)?;
    change(&ben, "We file", "He objects.\nWe file")?;
    ann.receive("d", &ben)?;
    change_file(&file, "sold.\n", "sold. It was cheap.\nCosts follow.\n")?;
    copy_folder(&sandbox.path().join("out"), &sandbox.path().join("copy"))?;
    ann.run("import d out")?;
    let merged = ann.run("cat d lease")?;
    ann.run("import d copy")?;
    assert_eq!(ann.run("cat d lease")?, merged);
    Ok(())
}

/// What an import of the folder `out` says on standard error.
pub fn import_warnings(laptop: &Laptop) -> Result<String> {
    let output = laptop.command("import d out")?.output()?;
    assert!(output.status.success(), "{output:?}");
    Ok(String::from_utf8(output.stderr)?)
}

#[test]
fn the_line_endings_that_a_program_saves_with_are_no_change() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let (ann, ben, file) = exported(&sandbox)?;
    change(&ben, "The pier was sold.\n", "")?;
    ann.receive("d", &ben)?;
    fs::write(&file, format!("\u{feff}{}", LEASE.replace('\n', "\r\n")))?;
    assert_eq!(ann.json("import d out")?["changed"], json!([]));
    change_file(&file, "Monday.", "Monday.\r\nCosts follow.")?;
    ann.run("import d out")?;
    assert_eq!(
        ann.run("cat d lease")?,
        "The fee is 400 pounds.\nWe file on Monday.\nCosts follow.\n"
    );

    let reply = file.with_file_name("reply.md");
    for text in ["One.\r\nTwo.", "One.\nTwo.\nThree."] {
        fs::write(&reply, text)?;
        ann.run("import d out")?;
    }
    assert_eq!(ann.run("cat d reply")?, "One.\r\nTwo.\r\nThree.");
    Ok(())
}

#[test]
fn a_colleagues_sentence_stays_in_a_line_whose_last_word_the_file_changes() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let (ann, ben, file) = exported(&sandbox)?;
    ben.run(&format!("edit d lease --at {} --insert ' Be early.'", LEASE.len() - 1))?;
    ann.receive("d", &ben)?;
    change_file(&file, "Monday.\n", "Friday.\nCosts follow.\n")?;
    ann.run("import d out")?;
    assert_eq!(
        ann.run("cat d lease")?,
        LEASE.replace("Monday.", "Friday. Be early.\nCosts follow.")
    );
    Ok(())
}

#[test]
fn a_folders_record_gives_away_neither_a_deleted_files_name_nor_a_guess_at_a_text() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let (ann, _, file) = exported(&sandbox)?;
    fs::remove_file(&file)?;
    assert!(import_warnings(&ann)?.contains("lacks 1 file"));
    assert_eq!(ann.run("cat d lease")?, LEASE);
    let record = fs::read_to_string(file.with_file_name(".tideline-version"))?;
    for guess in ["lease", LEASE] {
        let hash = blake3::hash(guess.as_bytes()).to_string();
        assert!(!record.contains(guess) && !record.contains(&hash), "{record}");
    }
    Ok(())
}

#[test]
fn a_folder_from_before_a_move_does_not_undo_what_colleagues_wrote() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let (ann, ben, file) = exported(&sandbox)?;
    change(&ben, "400", "900")?;
    ann.receive("d", &ben)?;
    ann.run("move d --yes")?;
    change_file(&file, "Monday", "Tuesday")?;
    assert!(refusal(&ann, "import d out")?.contains("before the dossier was moved"));
    assert_eq!(ann.run("cat d lease")?, LEASE.replace("400", "900"));
    Ok(())
}

#[test]
fn an_import_brings_back_nothing_that_has_been_excluded_and_says_so() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let (ann, ben, file) = exported(&sandbox)?;
    ben.run("edit d reply --at 0 --insert 'We admit it.'")?;
    ben.run("export d out")?;
    change_file(&file, "400", "900")?;
    ben.run("import d out")?;
    ann.run("revoke d Ben --yes")?;
    ann.receive("d", &ben)?;

    change_file(&file, "Monday", "Tuesday")?;
    change_file(&file.with_file_name("reply.md"), "it.", "it. Or not.")?;
    let said = import_warnings(&ann)?;
    assert!(said.contains("an earlier import") && said.contains("making of \"reply\""), "{said}");
    assert_eq!(ann.run("cat d lease")?, LEASE.replace("Monday", "Tuesday"));
    assert!(!ann.run("cat d reply")?.contains("admit"));
    Ok(())
}

#[test]
fn words_that_a_file_adds_within_excluded_text_keep_their_order_through_later_imports() -> Result<()>
{
    let sandbox = Sandbox::new()?;
    let (ann, ben, file) = exported(&sandbox)?;
    // Ids decide the order of a wrongly placed word, so one alone might come out right by chance.
    let clauses = String::from_iter((0..12).map(|nth| format!(" We admit claim {nth} in full.")));
    ben.run(&format!("edit d lease --at {} --insert '{clauses}'", LEASE.len() - 1))?;
    ben.run("export d out --force")?;
    ann.run("revoke d Ben --yes")?;
    ann.receive("d", &ben)?;
    fs::write(&file, fs::read_to_string(&file)?.replace("in full", "only in full"))?;
    ann.run("import d out")?;
    // This has the file compared again, and is no change to its text.
    change_file(&file, "The fee", "\u{feff}The fee")?;
    assert_eq!(ann.json("import d out")?["changed"], json!([]));
    Ok(())
}

#[test]
fn an_export_clears_away_the_hidden_texts_of_one_that_was_killed() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let (mut ann, ..) = exported(&sandbox)?;
    ann.run(&format!("edit d notes --at 0 --insert {}", "x".repeat(20_000)))?;
    ann.up()?;
    // The system kills a program that passes its limit on the size of files.
    let mut export = Command::new("sh");
    export.args(["-c", "ulimit -c 0; ulimit -f 8; exec \"$@\"", "sh"]).arg(program()?);
    export.arg("--home").arg(ann.home()).args(["export", "d", "out", "--force"]);
    assert!(!export.current_dir(sandbox.path()).output()?.status.success());
    let entries = || fs::read_dir(sandbox.path().join("out")).map(Iterator::count);
    assert!(entries()? > 3);
    assert_eq!(ann.json("import d out")?["changed"], json!([]));
    ann.run("export d out --force")?;
    assert_eq!(entries()?, 3);
    Ok(())
}

#[test]
fn a_change_to_a_sentence_from_which_an_edit_has_since_been_excluded_is_marked() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let (ann, ben, file) = exported(&sandbox)?;
    change(&ben, "400", "900")?;
    ben.run("export d out --force")?;
    ann.run("revoke d Ben --yes")?;
    ann.receive("d", &ben)?;
    for (old, new, marked) in [("Monday", "Tuesday", 0), ("900", "950", 1)] {
        change_file(&file, old, new)?;
        ann.run("import d out")?;
        assert_eq!(marks(&ann)?, marked);
    }
    let offered = ann.json("collisions d")?["listed"][0]["wordings"].to_string();
    assert!(offered.contains("The fee is 950 pounds."), "{offered}");
    Ok(())
}

#[test]
fn an_export_refreshes_the_files_that_it_wrote_and_names_every_one_that_was_edited() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let (ann, _, file) = exported(&sandbox)?;
    change(&ann, "400", "900")?;
    ann.run("export d out")?;
    assert_eq!(fs::read_to_string(&file)?, LEASE.replace("400", "900"));

    change_file(&file, "Monday", "Friday")?;
    change_file(&file.with_file_name("notes.md"), "tide", "ebb")?;
    let said = refusal(&ann, "export d out")?;
    assert!(said.contains("lease.md") && said.contains("notes.md"), "{said}");
    ann.run("import d out")?;
    change(&ann, "900", "950")?;
    ann.run("export d out")?;
    assert_eq!(fs::read_to_string(&file)?, LEASE.replace("400", "950").replace("Monday", "Friday"));
    Ok(())
}
