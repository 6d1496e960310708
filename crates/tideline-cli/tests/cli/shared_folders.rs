//! A folder may hold several exports, another laptop's work, or a new file under an old name.

use std::fs;

use anyhow::Result;
use serde_json::{Value, json};
use tideline_disk_faults::copy_home;
use tideline_harness::Sandbox;

use crate::{
    folders::{LEASE, change, change_file, exported, import_warnings},
    refusal,
};

#[test]
fn an_export_within_a_folder_is_left_out_with_its_new_files() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let (ann, _, file) = exported(&sandbox)?;
    ann.run("new private")?;
    ann.run("edit private source --at 0 --insert Clerk")?;
    for line in ["private out/a/b", "d out/again", "private plain/b"] {
        ann.run(&format!("export {line}"))?;
    }
    for path in ["out/a/b/more.md", "out/a/reply.md", "plain/plan.md"] {
        fs::write(sandbox.path().join(path), "New")?;
    }
    change_file(&file, "400", "900")?;
    assert_eq!(ann.json("import d out")?["changed"], json!(["a/reply", "lease"]));
    assert!(import_warnings(&ann)?.contains("an export of its own"));
    assert_eq!(ann.json("import d plain")?["changed"], json!(["plan"]));
    assert_eq!(ann.json("import private out/a/b")?["changed"], json!(["more"]));

    // The two exports now share a folder, and each is given only its own files.
    ann.run("export private out/a")?;
    change_file(&sandbox.path().join("out/a/reply.md"), "New", "Newer")?;
    assert_eq!(ann.json("import private out/a")?["changed"], json!([]));
    assert_eq!(ann.json("import d out")?["changed"], json!(["a/reply"]));
    Ok(())
}

#[test]
fn a_sound_copy_spares_an_export_until_it_has_that_work() -> Result<()> {
    for name in ["lease", "interview"] {
        let sandbox = Sandbox::new()?;
        let (ann, ben, _) = exported(&sandbox)?;
        ben.run(&format!("edit d {name} --at 0 --insert Unsent"))?;
        ben.run("export d out --force")?;
        assert!(refusal(&ann, "export d out --force")?.contains(&format!("{name}.md may hold")));
        ann.receive("d", &ben)?;
        change(&ann, "400", "900")?;
        ann.run("export d out --force")?;
    }
    Ok(())
}

#[test]
fn a_new_file_under_a_deleted_ones_name_spares_its_renamed_document() -> Result<()> {
    for is_renamed in [true, false] {
        let sandbox = Sandbox::new()?;
        let (mut ann, _, file) = exported(&sandbox)?;
        ann.up()?;
        let api = ann.process()?.api();
        if is_renamed {
            let listed: Value = api.get("/dossiers/d/documents")?;
            let rename = json!({ "rename": { "document": listed[0]["id"], "name": "deed" } });
            api.post::<Value>("/dossiers/d/filing", &rename)?;
        }
        fs::remove_file(&file)?;
        ann.run("import d out")?;
        fs::write(&file, "A memo.")?;
        assert_eq!(import_warnings(&ann)?.contains("\"deed\""), is_renamed);
        assert_eq!(ann.run("cat d lease")?, "A memo.");
        assert_eq!(ann.run("cat d deed").ok().as_deref(), is_renamed.then_some(LEASE));
        assert!(ann.run("cat d 'lease (2)'").is_err());
    }
    Ok(())
}

#[test]
fn a_file_is_imported_though_the_work_in_another_has_not_arrived() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let (ann, ben, file) = exported(&sandbox)?;
    change(&ben, "sold", "let")?;
    ann.receive("d", &ben)?;
    ben.run("edit d notes --at 8 --insert ' turned'")?;
    ben.run("export d out --force")?;
    change(&ann, "400", "900")?;
    for (old, new) in [("Monday", "Tuesday"), ("Tuesday", "Friday")] {
        change_file(&file, old, new)?;
        assert!(import_warnings(&ann)?.contains("work that this computer lacks"));
    }
    change_file(&file, "Friday", "Sunday")?;
    change_file(&file.with_file_name("notes.md"), "tide", "wind")?;
    assert!(refusal(&ann, "import d out")?.contains("does not hold"));
    ann.receive("d", &ben)?;
    assert_eq!(import_warnings(&ann)?, "");
    let lease = fs::read_to_string(file)?.replace("400", "900");
    assert_eq!([ann.run("cat d lease")?, ann.run("cat d notes")?], [&lease, "The wind turned"]);
    Ok(())
}

#[test]
fn a_file_that_overwrote_another_dossiers_is_imported_unless_it_is_that_ones_again() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let (ann, _, file) = exported(&sandbox)?;
    ann.run("new other")?;
    ann.run("edit other lease --at 0 --insert 'The shed is let for 50 pounds.'")?;
    ann.run("export other out --force")?;
    change_file(&file, "50", "60")?;
    assert_eq!(ann.json("import other out")?["changed"], json!(["lease"]));
    fs::write(&file, LEASE.replace("400", "900"))?;
    assert!(refusal(&ann, "import other out")?.contains("cannot be told apart"));
    assert_eq!(ann.run("cat other lease")?, "The shed is let for 60 pounds.");
    Ok(())
}

#[test]
fn a_file_of_a_version_that_is_not_here_comes_in_as_a_new_document_once_it_is_renamed() -> Result<()>
{
    let sandbox = Sandbox::new()?;
    let (ann, ben, file) = exported(&sandbox)?;
    change(&ann, "400", "900")?;
    ann.run("export d out --force")?;
    change_file(&file, "Monday", "Tuesday")?;
    assert!(refusal(&ben, "import d out")?.contains("rename a file"));
    fs::rename(&file, file.with_file_name("hers.md"))?;
    assert_eq!(ben.json("import d out")?["changed"], json!(["hers"]));
    let hers = LEASE.replace("400", "900").replace("Monday", "Tuesday");
    assert_eq!([ben.run("cat d lease")?, ben.run("cat d hers")?], [LEASE, &hers]);
    Ok(())
}

#[test]
fn an_export_brings_back_its_authors_lost_work_and_undoes_nothing_later() -> Result<()> {
    for types_first in [false, true] {
        let sandbox = Sandbox::new()?;
        let (ann, ben, _) = exported(&sandbox)?;
        let backup = sandbox.path().join("backup");
        copy_home(ann.home(), &backup)?;
        change(&ann, "400", "900")?;
        ann.run("edit d memo --at 0 --insert 'Ring Flo.'")?;
        ann.run("export d out --force")?;
        fs::remove_dir_all(ann.home())?;
        copy_home(&backup, ann.home())?;
        change(&ben, "sold", "let")?;
        ann.receive("d", &ben)?;
        let mut lease = LEASE.replace("400", "900").replace("sold", "let");
        if types_first {
            change(&ann, "Monday.", "Monday. Be early.")?;
            assert!(refusal(&ann, "import d out")?.contains("--keep-later"));
            ann.run("import d out --keep-later lease.md")?;
            lease = lease.replace("Monday.", "Monday. Be early.");
        } else {
            assert!(import_warnings(&ann)?.contains("this computer has lost"));
        }
        assert_eq!(ann.json("import d out")?["changed"], json!([]));
        assert_eq!([ann.run("cat d lease")?, ann.run("cat d memo")?], [&lease, "Ring Flo."]);
    }
    Ok(())
}

#[test]
fn a_text_that_begins_like_a_byte_order_mark_reaches_another_dossier_whole() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let (ann, ..) = exported(&sandbox)?;
    ann.run("edit d notes --at 0 --insert \u{feff}")?;
    for line in ["export d out --force", "new other", "import other out"] {
        ann.run(line)?;
    }
    assert!(ann.run("cat d notes")?.starts_with('\u{feff}'));
    assert_eq!(ann.run("cat other notes")?, ann.run("cat d notes")?);
    Ok(())
}
