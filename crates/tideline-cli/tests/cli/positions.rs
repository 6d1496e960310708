//! A place in the history means the same whether excluded work is loaded, set aside or brought back.

use std::fs;

use anyhow::{Context, Result};
use serde_json::{Value, json};
use tideline_attacks::junk::Junk;
use tideline_disk_faults::copy_home;
use tideline_harness::{Laptop, Sandbox};
use tideline_store::{Home, record};
use tideline_sync::set_aside::Manifest;

use crate::{colleague, count, founder, set_aside::litter};

fn get(laptop: &Laptop, path: &str) -> Result<Value> {
    laptop.process()?.api().get(&format!("/dossiers/d/{path}"))
}

fn text(value: &Value) -> Result<String> {
    Ok(value.as_str().context("no text")?.into())
}

fn mark_all_as_read(laptop: &Laptop) -> Result<()> {
    let read = json!({ "version": get(laptop, "unread")?["version"] });
    laptop.process()?.api().post::<Value>("/dossiers/d/unread", &read).map(drop)
}

/// Ann holds an honest edit of Mal's in the pleadings, then his offer, and then his junk in the notes.
/// Returns her, and the command that excludes all from the offer on.
fn littered(sandbox: &Sandbox) -> Result<(Laptop<'_>, String)> {
    let ann = founder(sandbox)?;
    let mal = colleague(sandbox, &ann, "Mal", "editor")?;
    mal.run("edit d pleadings --at 0 --insert Honest")?;
    let offer = mal.field("edit d offer --at 0 --insert 900", "op")?;
    ann.receive("d", &mal)?;
    ann.run("edit d offer --at 3 --insert ' pounds'")?;
    litter(sandbox, &mal, &ann, Junk::Pastes)?;
    ann.run("edit d offer --at 0 --insert 'We offer '")?;
    Ok((ann, format!("revoke d Mal --since {offer} --yes")))
}

#[test]
fn every_version_reads_the_same_once_work_is_set_aside_and_once_it_is_back() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let (mut ann, removal) = littered(&sandbox)?;
    let status = ann.json("status d")?;
    let held = count(&ann, "operations")?;
    ann.up()?;
    let offer = text(&get(&ann, "documents")?[1]["id"])?;
    let position = text(&get(&ann, &format!("positions/{held}"))?["version"])?;
    let texts = |ann: &Laptop| -> Result<Vec<String>> {
        let counts = (1..=held).filter(|&it| it < 16 || it + 3 > held).map(|it| it.to_string());
        let read = |version| text(&get(ann, &format!("history/{offer}/{version}"))?["text"]);
        counts.chain([position.clone()]).map(read).collect()
    };
    let shown = texts(&ann)?;
    assert_eq!(shown[shown.len() - 1], "We offer 900 pounds");
    ann.down()?;
    ann.run(&removal)?;
    ann.run("edit d offer --at 0 --insert 'LATER '")?;

    for is_brought_back in [false, true, false] {
        ann.up()?;
        if is_brought_back {
            let restore = json!({ "restore": { "document": offer, "version": position } });
            ann.process()?.api().post::<Value>("/dossiers/d/versions", &restore)?;
            assert_eq!(ann.run("cat d offer")?, "We offer 900 pounds");
        }
        assert_eq!(count(&ann, "set_aside")? == 0, is_brought_back);
        assert_eq!(texts(&ann)?, shown);
        let evidence = ann.process()?.api().get_bytes(&format!("/dossiers/d/evidence/{held}"))?;
        fs::write(sandbox.path().join("evidence"), evidence)?;
        let file = ann.json("verify evidence")?;
        assert_eq!((&file["digest"], &file["operations"]), (&status["digest"], &json!(held)));
        ann.down()?;
    }
    Ok(())
}

#[test]
fn a_position_that_a_restored_home_never_held_is_refused() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let (mut ann, backup) = (founder(&sandbox)?, sandbox.path().join("backup"));
    copy_home(ann.home(), &backup)?;
    ann.run("edit d notes --at 0 --insert denies")?;
    ann.up()?;
    let position = text(&get(&ann, "positions/9999")?["version"])?;
    let path = format!("history/{}/{position}", text(&get(&ann, "documents")?[0]["id"])?);
    assert_eq!(get(&ann, &path)?["text"], "deniesThe tide");
    ann.down()?;

    fs::remove_dir_all(ann.home())?;
    copy_home(&backup, ann.home())?;
    ann.run("edit d notes --at 0 --insert ADMITS")?;
    ann.up()?;
    assert!(format!("{:?}", get(&ann, &path)).contains("has been replaced"));
    Ok(())
}

#[test]
fn what_changed_is_the_same_once_work_is_set_aside() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let (mut ann, removal) = littered(&sandbox)?;
    let changed = |ann: &Laptop| -> Result<Vec<String>> {
        let unread = get(ann, "unread")?;
        unread["documents"].as_array().into_iter().flatten().map(|it| text(&it["name"])).collect()
    };
    ann.up()?;
    mark_all_as_read(&ann)?;
    ann.down()?;
    ann.run(&removal)?;
    ann.up()?;
    assert!(count(&ann, "set_aside")? > 0);
    assert_eq!(changed(&ann)?, ["notes", "offer"]);
    mark_all_as_read(&ann)?;
    assert_eq!(changed(&ann)?, [""; 0]);
    Ok(())
}

#[test]
fn a_folder_is_imported_though_work_that_it_was_exported_with_is_set_aside() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let (ann, removal) = littered(&sandbox)?;
    ann.run("export d folder")?;
    fs::write(sandbox.path().join("folder/pleadings.md"), "Honest work")?;
    ann.run(&removal)?;
    ann.run("edit d pleadings --at 0 --insert 'Most '")?;
    assert!(count(&ann, "set_aside")? > 0);
    ann.run("import d folder")?;
    assert_eq!(ann.run("cat d pleadings")?, "Most Honest work");
    ann.run("verify d").map(drop)
}

#[test]
fn a_comment_is_on_the_words_that_were_shown_though_work_is_set_aside() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let (mut ann, removal) = littered(&sandbox)?;
    ann.run(&removal)?;
    ann.up()?;
    let (document, shown) = (get(&ann, "documents")?[2]["id"].take(), count(&ann, "operations")?);
    ann.run("edit d pleadings --at 0 --insert 'Most '")?;
    let comment =
        json!({ "document": document, "operations": shown, "from": 0, "to": 6, "text": "Agreed" });
    ann.process()?.api().post::<Value>("/dossiers/d/comments", &json!({ "comment": comment }))?;
    assert_eq!(get(&ann, "comments")?[0]["quote"], "Honest");
    Ok(())
}

#[test]
fn a_version_outlasts_the_loading_of_work_that_was_set_aside_without_places() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let (mut ann, removal) = littered(&sandbox)?;
    ann.run(&removal)?;
    let home = Home::open(ann.home())?;
    let records = home.dossier_records(&home.dossiers()?[0]);
    // A manifest of format 6 ends before its places.
    let saved = records.get(record::SET_ASIDE)?.context("nothing is set aside")?;
    let is_old = |&end: &usize| Manifest::decode(&saved[8..end]).is_ok_and(|it| !it.has_places());
    let end = (8..saved.len()).rfind(is_old).context("it has no places")?;
    records.put(record::SET_ASIDE, &saved[..end])?;
    ann.run("status d")?;

    ann.up()?;
    assert!(count(&ann, "set_aside")? > 0);
    let read = json!({ "version": get(&ann, "unread")?["version"] });
    let offer = get(&ann, "excluded")?["passages"].as_array().context("no list")?.clone();
    let offer = offer.iter().find(|it| it["text"] == "900").context("no offer")?;
    ann.run(&format!("restore d {}", text(&offer["op"])?))?;
    ann.process()?.api().post::<Value>("/dossiers/d/unread", &read).map(drop)
}
