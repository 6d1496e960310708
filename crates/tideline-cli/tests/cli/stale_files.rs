//! A file that is older or newer than its folder's record says undoes nothing, and brings nothing back.

use std::{fs, process::Command};

use anyhow::{Context, Result};
use serde_json::json;
use tideline_harness::{Sandbox, process::program};

use crate::{
    copy_folder, count,
    folders::{LEASE, change, change_file, exported, import_warnings, marks},
    founder, refusal,
};

const LINE: &str = "The source is the clerk.\n";

#[test]
fn a_file_copied_from_an_earlier_export_is_merged_from_that_one() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let (ann, ben, file) = exported(&sandbox)?;
    change_file(&file, "Monday", "Tuesday")?;
    change(&ben, "400", "900")?;
    ben.run("edit d notes --at 8 --insert ' turned'")?;
    ann.receive("d", &ben)?;
    ann.run("export d later")?;
    let copy = sandbox.path().join("later/lease.md");
    fs::copy(&file, &copy)?;
    change_file(&copy.with_file_name("notes.md"), "tide", "wind")?;
    assert!(refusal(&ann, "import d later")?.contains("--keep-later \"lease.md\""));
    ann.run("import d later --keep-later lease.md")?;
    let merged = LEASE.replace("400", "900").replace("Monday", "Tuesday");
    assert_eq!([ann.run("cat d lease")?, ann.run("cat d notes")?], [&merged, "The wind turned"]);
    assert_eq!(marks(&ann)?, 0);

    // The folder remembers that this file has never had Ben's figure.
    change_file(&copy, "pounds", "euros")?;
    ann.run("import d later")?;
    assert_eq!(
        (ann.run("cat d lease")?, marks(&ann)?),
        (merged.replace("pounds", "euros"), json!(1))
    );
    Ok(())
}

#[test]
fn a_file_that_may_be_older_than_its_folder_is_refused_until_its_user_says() -> Result<()> {
    let edits = [
        ("400", "900"),
        ("The pier was sold.\n", ""),
        ("We file", "He objects.\nWe file"),
        ("The fee is 400 pounds.\n", ""),
    ];
    for ((old, new), is_kept) in edits.into_iter().zip([true; 4]).chain([(edits[0], false)]) {
        let sandbox = Sandbox::new()?;
        let (ann, ben, file) = exported(&sandbox)?;
        change(&ben, old, new)?;
        ann.receive("d", &ben)?;
        ann.run("export d out --force")?;
        // A program that had the file open saves it over the new one.
        let written = LEASE.replace("Monday", "Tuesday");
        fs::write(&file, &written)?;
        let operations = count(&ann, "operations")?;
        assert!(refusal(&ann, "import d out")?.contains("--keep-later \"lease.md\""));
        assert_eq!(count(&ann, "operations")?, operations);
        let answer = if is_kept { "--keep-later lease.md" } else { "--undo-later out/lease.md" };
        ann.run(&format!("import d out {answer}"))?;
        assert_eq!(
            ann.run("cat d lease")?,
            if is_kept { written.replace(old, new) } else { written }
        );
    }
    Ok(())
}

#[test]
fn a_file_from_a_colleagues_earlier_export_is_found_in_the_history() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let (_, ben, file) = exported(&sandbox)?;
    change_file(&file, "Monday", "Tuesday")?;
    change(&ben, "400", "900")?;
    change(&ben, "sold", "let")?;
    ben.run("export d his")?;
    fs::rename(&file, sandbox.path().join("his/lease.md"))?;
    assert!(refusal(&ben, "import d his")?.contains("lease.md"));
    assert!(refusal(&ben, "import d his --keep-later deed.md")?.contains("no file deed.md"));
    ben.run("import d his --keep-later lease.md")?;
    assert_eq!(
        ben.run("cat d lease")?,
        "The fee is 900 pounds.\nThe pier was let.\nWe file on Tuesday.\n"
    );
    Ok(())
}

#[test]
fn a_colleagues_file_that_lacks_only_the_latest_passage_is_refused() -> Result<()> {
    let denied = LEASE.replace("sold", "not sold");
    for (day, is_imported, is_kept) in [
        ("Monday", false, true),
        ("Tuesday", false, true),
        ("Tuesday", true, true),
        ("Tuesday", false, false),
    ] {
        let sandbox = Sandbox::new()?;
        let (_, ben, file) = exported(&sandbox)?;
        let his = sandbox.path().join("his/lease.md");
        change_file(&file, "Monday", day)?;
        if is_imported {
            ben.run("export d his")?;
            fs::write(&his, &denied)?;
            ben.run("import d his")?;
        } else {
            ben.run("edit d lease --at 36 --insert 'not '")?;
        }
        ben.run("export d his")?;
        fs::rename(&file, his)?;
        assert!(refusal(&ben, "import d his")?.contains("--keep-later \"lease.md\""));
        assert_eq!(ben.run("cat d lease")?, denied);
        let (answer, text) = if is_kept { ("keep", denied.as_str()) } else { ("undo", LEASE) };
        ben.run(&format!("import d his --{answer}-later lease.md"))?;
        assert_eq!(ben.run("cat d lease")?, text.replace("Monday", day));
    }
    Ok(())
}

#[test]
fn a_file_that_a_colleague_exported_in_the_midst_of_typing_is_refused() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let (ann, ben, file) = exported(&sandbox)?;
    for (index, key) in "Go. Do".chars().enumerate() {
        if key == ' ' {
            ben.run("export d his")?;
        }
        ben.run(&format!("edit d lease --at {} --insert '{key}'", LEASE.len() + index))?;
    }
    ann.receive("d", &ben)?;
    ann.run("export d out --force")?;
    fs::rename(sandbox.path().join("his/lease.md"), &file)?;
    change_file(&file, "400", "900")?;
    assert!(refusal(&ann, "import d out")?.contains("lease.md"));
    ann.run("import d out --keep-later lease.md")?;
    assert_eq!(ann.run("cat d lease")?, LEASE.replace("400", "900") + "Go. Do");
    Ok(())
}

#[test]
fn a_colleagues_file_that_lacks_only_an_edit_of_signs_or_spaces_is_refused() -> Result<()> {
    let edits = [
        "--at 31 --insert ,",
        "--at 12 --insert .",
        "--at 40 --delete 1 --insert '?'",
        "--at 40 --delete 1",
        "--at 22 --insert '\n'",
        "--at 22 --delete 1 --insert ' '",
    ];
    for edit in edits {
        let sandbox = Sandbox::new()?;
        let (_, ben, file) = exported(&sandbox)?;
        change_file(&file, "Monday", "Tuesday")?;
        ben.run(&format!("edit d lease {edit}"))?;
        let merged = ben.run("cat d lease")?.replace("Monday", "Tuesday");
        ben.run("export d his")?;
        fs::rename(&file, sandbox.path().join("his/lease.md"))?;
        assert!(refusal(&ben, "import d his").context(edit)?.contains("--keep-later"));
        ben.run("import d his --keep-later lease.md")?;
        assert_eq!(ben.run("cat d lease")?, merged);
    }
    Ok(())
}

/// Each file may be a colleague's older one, but is byte for byte what its user would have written.
#[test]
fn a_file_that_passes_for_a_correction_says_whose_last_edit_it_took_back() -> Result<()> {
    let denied = LEASE.replace("sold", "not sold");
    for (written, is_said) in [
        (LEASE.replace("sold", "never sold"), true),
        ("All is agreed.".into(), true),
        (denied.replace("400", "900"), false),
    ] {
        let sandbox = Sandbox::new()?;
        let (_, ben, file) = exported(&sandbox)?;
        ben.run("edit d lease --at 36 --insert 'not '")?;
        ben.run("export d out --force")?;
        fs::write(&file, &written)?;
        let warnings = import_warnings(&ben)?;
        let found = ["in which Ben", "wrote “not ”"].map(|it| warnings.contains(it));
        assert_eq!((found, warnings.is_empty()), ([is_said; 2], !is_said), "{warnings}");
        assert_eq!(ben.run("cat d lease")?, written);
    }
    Ok(())
}

#[test]
fn so_does_one_that_restores_what_its_users_own_import_removed() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let (ann, _, file) = exported(&sandbox)?;
    change_file(&file, "The pier was sold.\n", "")?;
    ann.run("import d out")?;
    ann.run("export d out")?;
    fs::write(&file, LEASE)?;
    let warnings = import_warnings(&ann)?;
    assert!(warnings.contains("deleted “¶The pier was sold.”"), "{warnings}");
    Ok(())
}

#[test]
fn correcting_the_latest_word_or_deleting_an_older_one_needs_no_answer() -> Result<()> {
    for (old, new) in [("900", "950"), ("The pier was sold.\n", "")] {
        let sandbox = Sandbox::new()?;
        let (_, ben, _) = exported(&sandbox)?;
        change(&ben, "400", "900")?;
        ben.run("export d his")?;
        change_file(&sandbox.path().join("his/lease.md"), old, new)?;
        ben.run("import d his")?;
        assert_eq!(ben.run("cat d lease")?, LEASE.replace("400", "900").replace(old, new));
    }
    Ok(())
}

#[test]
fn deleting_the_latest_passage_needs_no_answer_in_a_dossier_that_was_never_shared() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    ann.run("edit d notes --at 8 --insert ' turned'")?;
    ann.run("export d out")?;
    fs::write(sandbox.path().join("out/notes.md"), "The tide")?;
    ann.run("import d out")?;
    assert_eq!(ann.run("cat d notes")?, "The tide");
    Ok(())
}

#[test]
fn deleting_what_one_wrote_in_the_file_since_its_export_needs_no_answer() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let (ann, _, file) = exported(&sandbox)?;
    for text in [&format!("{LEASE}{LINE}"), LEASE] {
        fs::write(&file, text)?;
        ann.run("import d out")?;
        assert_eq!(ann.run("cat d lease")?, text);
    }
    Ok(())
}

#[test]
fn taking_back_ones_own_imports_needs_no_answer() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let (ann, _, file) = exported(&sandbox)?;
    for figure in ["500", "600", "500", "400"] {
        fs::write(&file, LEASE.replace("400", figure))?;
        ann.run("import d out")?;
        assert_eq!(ann.run("cat d lease")?, LEASE.replace("400", figure));
        ann.run("export d out")?;
    }
    Ok(())
}

#[test]
fn a_stale_copy_brings_back_nothing_that_its_importer_has_deleted() -> Result<()> {
    const MORE: &str = "Costs follow the event.\n";
    for (in_folder, in_copy) in [("", ""), ("", MORE), (MORE, "")] {
        let sandbox = Sandbox::new()?;
        let (ann, _, file) = exported(&sandbox)?;
        change_file(&file, "We file", &format!("{LINE}We file"))?;
        fs::write(file.with_file_name("reply.md"), "Denied by the clerk.")?;
        copy_folder(&sandbox.path().join("out"), &sandbox.path().join("copy"))?;
        change_file(&file, "We file", &format!("{in_folder}We file"))?;
        change_file(
            &sandbox.path().join("copy/lease.md"),
            "We file",
            &format!("{in_copy}We file"),
        )?;
        ann.run("import d out")?;
        change(&ann, LINE, "")?;
        ann.run("edit d reply --at 6 --delete 13")?;
        ann.run("import d copy")?;
        let lease = LEASE.replace("We file", &format!("{in_folder}{in_copy}We file"));
        assert_eq!([ann.run("cat d lease")?, ann.run("cat d reply")?], [&lease, "Denied."]);
        assert_eq!(ann.json("export d fresh")?["documents"], 3);
    }
    Ok(())
}

#[test]
fn a_file_from_a_later_export_brings_back_nothing_that_was_deleted_since() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let (ann, _, file) = exported(&sandbox)?;
    ann.run(&format!("edit d lease --at {} --insert '{LINE}'", LEASE.len()))?;
    ann.run("export d later")?;
    change(&ann, LINE, "")?;
    fs::rename(sandbox.path().join("later/lease.md"), &file)?;
    change_file(&file, "400", "900")?;
    // She might as well have written the line in the file herself.
    assert!(refusal(&ann, "import d out")?.contains("--keep-later \"lease.md\""));
    assert_eq!(ann.run("cat d lease")?, LEASE);
    ann.run("import d out --keep-later lease.md")?;
    assert_eq!(ann.run("cat d lease")?, LEASE.replace("400", "900"));
    Ok(())
}

#[test]
fn words_that_were_typed_and_deleted_can_be_written_in_a_file() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let (ann, _, file) = exported(&sandbox)?;
    ann.run(&format!("edit d lease --at {} --insert '{LINE}'", LEASE.len()))?;
    change(&ann, LINE, "")?;
    fs::write(&file, format!("{LEASE}{LINE}"))?;
    ann.run("import d out")?;
    assert_eq!(ann.run("cat d lease")?, format!("{LEASE}{LINE}"));
    Ok(())
}

#[test]
fn a_colleague_is_asked_before_a_stale_copy_brings_back_deleted_words() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let (ann, ben, file) = exported(&sandbox)?;
    change_file(&file, "We file", &format!("{LINE}We file"))?;
    for copy in ["copy", "other"] {
        copy_folder(&sandbox.path().join("out"), &sandbox.path().join(copy))?;
    }
    ann.run("import d out")?;
    change(&ann, LINE, "")?;
    ben.receive("d", &ann)?;
    assert!(refusal(&ben, "import d copy")?.contains("lease.md"));
    ben.run("import d copy --keep-later lease")?;
    assert_eq!(ben.run("cat d lease")?, LEASE);
    ben.run("import d other --undo-later lease.md")?;
    assert_eq!(ben.run("cat d lease")?, fs::read_to_string(file)?);
    Ok(())
}

#[test]
fn a_file_that_has_changed_since_a_killed_import_of_it_is_refused() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let (mut ann, _, file) = exported(&sandbox)?;
    let ledger = |sum| String::from_iter((0..40).map(|it| format!("Bill {it} is {sum}.\n")));
    change(&ann, LEASE, &ledger(400))?;
    ann.run("export d out --force")?;
    ann.up()?;
    fs::write(&file, ledger(900) + LINE)?;
    // The system kills the command as it writes the record of those forty changes, which passes this limit.
    let mut import = Command::new("sh");
    import.args(["-c", "ulimit -c 0; ulimit -f 4; exec \"$@\"", "sh"]).arg(program()?);
    import.arg("--home").arg(ann.home()).args(["import", "d", "out"]);
    assert!(!import.current_dir(sandbox.path()).output()?.status.success());
    assert_eq!(ann.run("cat d lease")?, ledger(900) + LINE);

    fs::write(&file, ledger(900))?;
    assert!(refusal(&ann, "import d out")?.contains("an import was interrupted"));
    for text in [ledger(900) + LINE, ledger(900)] {
        fs::write(&file, &text)?;
        ann.run("import d out")?;
        assert_eq!(ann.run("cat d lease")?, text);
    }
    Ok(())
}

#[test]
fn a_change_of_mind_does_not_make_an_older_file_pass_for_a_new_one() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let (ann, ben, file) = exported(&sandbox)?;
    ben.run("edit d lease --at 11 --delete 3 --insert 900")?;
    ann.receive("d", &ben)?;
    for day in ["Tuesday", "Monday"] {
        fs::write(&file, LEASE.replace("Monday", day))?;
        ann.run("import d out")?;
    }
    ann.run("export d out --force")?;
    fs::write(&file, LEASE.replace("sold", "let"))?;
    assert!(refusal(&ann, "import d out")?.contains("--keep-later"));
    ann.run("import d out --keep-later lease.md")?;
    assert_eq!(ann.run("cat d lease")?, LEASE.replace("sold", "let").replace("400", "900"));
    Ok(())
}

#[test]
fn a_colleagues_file_that_has_the_last_edit_to_arrive_may_lack_an_earlier_one() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let (ann, ben, file) = exported(&sandbox)?;
    ann.run("edit d lease --at 36 --insert 'not '")?;
    change(&ben, "400", "900")?;
    let his = ben.run("cat d lease")?.replace("Monday", "Tuesday");
    ann.receive("d", &ben)?;
    ann.run("export d out --force")?;
    fs::write(file, &his)?;
    assert!(refusal(&ann, "import d out")?.contains("--keep-later"));
    ann.run("import d out --keep-later lease.md")?;
    assert_eq!(
        (ann.run("cat d lease")?, marks(&ann)?),
        (his.replace("sold", "not sold"), json!(0))
    );
    Ok(())
}

#[test]
fn a_plain_file_undoes_no_colleagues_edit_in_a_line_that_its_user_has_moved() -> Result<()> {
    for (old, new, said) in [("sold", "not sold", "wrote"), ("was ", "", "deleted")] {
        let sandbox = Sandbox::new()?;
        let (ann, ben, file) = exported(&sandbox)?;
        fs::remove_file(file.with_file_name(".tideline-version"))?;
        change(&ben, old, new)?;
        ann.receive("d", &ben)?;
        let line = "The pier was sold.\n".replace(old, new);
        change(&ann, &line, "")?;
        change(&ann, "", &line)?;
        let moved = ann.run("cat d lease")?.replace("400", "900");
        for stale in [LEASE, &moved.replace(&line, "The pier was sold.\n")] {
            fs::write(&file, stale)?;
            assert!(refusal(&ann, "import d out")?.contains(said));
        }
        fs::write(&file, &moved)?;
        ann.run("import d out")?;
        assert_eq!(ann.run("cat d lease")?, moved);
    }
    Ok(())
}
