//! A named version is the same on every member's computer, as evidence and when it is restored.

use std::fs;

use anyhow::{Context, Result};
use serde_json::{Value, json};
use tideline_core::Setting;
use tideline_harness::{Laptop, Sandbox};

use crate::{colleague, count, founder, write_a_fork, write_unchecked};

/// Names the present version on a running peer, and returns its id.
fn name(laptop: &Laptop, name: &str) -> Result<String> {
    let signed: Value =
        laptop.process()?.api().post("/dossiers/d/versions", &json!({ "name": name }))?;
    Ok(signed["op"].as_str().context("no id")?.into())
}

/// Leaves a running peer's evidence of a version in the file `evidence`.
fn save_evidence(sandbox: &Sandbox, laptop: &Laptop, version: &str) -> Result<()> {
    let bytes = laptop.process()?.api().get_bytes(&format!("/dossiers/d/evidence/{version}"))?;
    Ok(fs::write(sandbox.path().join("evidence"), bytes)?)
}

#[test]
fn evidence_is_just_the_named_version_whoever_makes_it_and_however_late() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let (mut ann, judge) = (founder(&sandbox)?, Laptop::new(&sandbox, "Judge")?);
    let mut ben = colleague(&sandbox, &ann, "Ben", "editor")?;
    ann.run("edit d notes --at 0 --insert 'Privileged. '")?;
    ben.run("edit d notes --at 8 --insert ' turned'")?;
    ben.up()?;
    let version = name(&ben, "As served")?;
    let served = ben.json("status d")?;

    // So much typing makes each let go of every signature that is not pinned.
    ann.receive("d", &ben)?;
    ann.up()?;
    let keystroke = json!({ "document": "notes", "at": 0, "insert": "x" });
    for laptop in [&ann, &ben].repeat(300) {
        laptop.process()?.api().post::<Value>("/dossiers/d/edit", &keystroke)?;
    }
    ann.receive("d", &ben)?;
    let mut cat = colleague(&sandbox, &ann, "Cat", "reader")?;
    cat.up()?;
    ann.run("revoke d Ben --yes")?;
    ann.down()?;
    ann.up()?;
    for laptop in [&ann, &ben, &cat] {
        save_evidence(&sandbox, laptop, &version)?;
        let file = judge.json("verify evidence")?;
        assert_eq!(
            [&file["digest"], &file["operations"]],
            [&served["digest"], &served["operations"]]
        );
        assert!(judge.run("verify evidence")?.contains("exactly the version \"As served\""));
    }
    Ok(())
}

#[test]
fn so_it_is_where_a_fork_that_the_version_lacks_arrived_first() -> Result<()> {
    prove_one_side_of_a_fork(0)
}

#[test]
fn so_it_is_where_more_than_a_pack_of_work_arrived_between_the_two_sides() -> Result<()> {
    prove_one_side_of_a_fork(400_000)
}

/// Cat gets so many `sentences` of Ann's after the side that the version lacks, and before the other.
fn prove_one_side_of_a_fork(sentences: usize) -> Result<()> {
    let sandbox = Sandbox::new()?;
    let (mut ann, judge) = (founder(&sandbox)?, Laptop::new(&sandbox, "Judge")?);
    let dee = colleague(&sandbox, &ann, "Dee", "editor")?;
    let mut cat = colleague(&sandbox, &ann, "Cat", "reader")?;
    dee.run("edit d notes --at 8 --insert ' turned'")?;
    ann.receive("d", &dee)?;
    dee.run("edit d notes --at 0 --insert 'Privileged. '")?;
    cat.receive("d", &dee)?;
    if sentences > 0 {
        fs::create_dir(sandbox.path().join("folder"))?;
        fs::write(sandbox.path().join("folder/report.md"), "A long report. ".repeat(sentences))?;
        ann.run("import d folder")?;
    }
    write_a_fork(&dee, &ann, &ann, 1)?;
    ann.up()?;
    let version = name(&ann, "As served")?;
    cat.receive("d", &ann)?;
    cat.up()?;

    save_evidence(&sandbox, &cat, &version)?;
    assert_eq!(judge.json("verify evidence")?["digest"], ann.json("status d")?["digest"]);
    assert!(judge.run("verify evidence")?.contains("exactly the version \"As served\""));
    Ok(())
}

#[test]
fn a_version_from_an_earlier_release_takes_later_edits_along_only_if_asked() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let (ann, judge) = (founder(&sandbox)?, Laptop::new(&sandbox, "Judge")?);
    let mut ben = colleague(&sandbox, &ann, "Ben", "reader")?;
    let version = write_unchecked(&sandbox, &ann, |dossier, signer| {
        let naming = dossier.now().set(Setting::Version("As filed".into(), true));
        let mut author = dossier.author(signer, 0);
        let op = author.edit(&naming)?;
        author.new_document("Privileged")?;
        author.seal()?.commit();
        Ok(dossier.graph().id(op))
    })?;
    ben.receive("d", &ann)?;
    ben.up()?;
    let complaint =
        save_evidence(&sandbox, &ben, &version.to_string()).expect_err("it is unproven");
    assert!(format!("{complaint:#}").contains("1 later edit"), "{complaint:#}");
    save_evidence(&sandbox, &ben, &format!("{version}?with_later_edits=true"))?;
    let said = judge.run("verify evidence")?;
    assert!(said.contains("\"As filed\"") && said.contains("1 operation besides"), "{said}");
    Ok(())
}

#[test]
fn a_document_is_not_restored_to_a_version_from_before_it_existed() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    ann.up()?;
    let (version, api) = (name(&ann, "As filed")?, ann.process()?.api());
    ann.run("edit d reply --at 0 --insert Denied")?;
    let reply: Value = api.get("/dossiers/d/texts/reply")?;
    let document = reply["document"]["id"].as_str().context("no id")?;
    let restore = json!({ "restore": { "document": document, "version": version } });
    let complaint =
        api.post::<Value>("/dossiers/d/versions", &restore).expect_err("it was emptied");
    assert!(format!("{complaint:#}").contains("did not exist"), "{complaint:#}");
    assert_eq!(ann.run("cat d reply")?, "Denied");
    assert_eq!(
        api.get::<Value>(&format!("/dossiers/d/history/{document}/{version}"))?["exists"],
        false
    );
    Ok(())
}

#[test]
fn restoring_lists_again_only_the_pictures_that_somebody_holds() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    let mut ben = colleague(&sandbox, &ann, "Ben", "editor")?;
    let (mut values, mut spans) = (Vec::new(), Vec::new());
    for (nth, (by, file)) in [(&ann, "here"), (&ann, "gone"), (&ben, "there")].iter().enumerate() {
        fs::write(sandbox.path().join(file), file)?;
        values.push(format!("picture {}", by.field(&format!("attach d {file}"), "exhibit")?));
        spans.push(
            json!({ "attribute": "paragraph", "from": 2 * nth, "to": 2 * nth + 1, "value": nth }),
        );
    }
    ann.up()?;
    ben.up()?;
    ann.sync("d", &ben)?;
    let api = ann.process()?.api();
    let formats = json!({ "values": values, "spans": spans });
    let make = json!({ "make": { "name": "survey", "text": "a\nb\nc", "formats": formats } });
    let document = api.post::<Value>("/dossiers/d/filing", &make)?["op"].clone();
    let version = name(&ann, "As filed")?;
    for file in ["here", "gone", "there"] {
        ann.run(&format!("exhibits d --delete {file}"))?;
    }
    ann.run("exhibits d --destroy-for-ever gone")?;

    let restore = json!({ "restore": { "document": document, "version": version } });
    api.post::<Value>("/dossiers/d/versions", &restore)?;
    let all: Value = api.get("/dossiers/d/exhibits")?;
    let listed =
        all["exhibits"].as_array().into_iter().flatten().filter(|it| it["deleted"] == false);
    assert_eq!(Vec::from_iter(listed.map(|it| &it["name"])), ["here", "there"]);
    Ok(())
}

#[test]
fn a_past_version_is_credited_alike_whichever_signatures_a_laptop_has_kept() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    let mut ben = colleague(&sandbox, &ann, "Ben", "editor")?;
    ann.run("edit d hers --at 0 --insert Claim")?;
    ben.run("edit d his --at 0 --insert Reply")?;
    ann.receive("d", &ben)?;
    ben.receive("d", &ann)?;
    let version = count(&ann, "operations")?;
    ann.up()?;
    ben.up()?;
    let document = ann.process()?.api().get::<Value>("/dossiers/d/documents")?[0]["id"].clone();
    let history = format!("/dossiers/d/history/{}", document.as_str().context("no id")?);
    let credits = |laptop: &Laptop| -> Result<_> {
        let past: Value = laptop.process()?.api().get(&format!("{history}/{version}"))?;
        let all = past["coauthors"].as_array().into_iter().flatten().chain([&past["author"]]);
        Ok(Vec::from_iter(all.map(|it| it["key"].clone())))
    };
    let at_first = credits(&ann)?;
    assert_eq!(at_first.len(), 2);

    // So much typing makes each let go of their own signature, and date that edit by a later one.
    for (laptop, document) in [(&ann, "hers"), (&ben, "his")].repeat(300) {
        let keystroke = json!({ "document": document, "at": 0, "insert": "x" });
        laptop.process()?.api().post::<Value>("/dossiers/d/edit", &keystroke)?;
    }
    assert_eq!([credits(&ann)?, credits(&ben)?], [at_first.clone(), at_first]);

    let named = name(&ben, "As served")?;
    ann.receive("d", &ben)?;
    let past: Value = ann.process()?.api().get(&format!("{history}/{named}"))?;
    assert_eq!((&past["author"]["name"], &past["coauthors"]), (&json!("Ben"), &json!([])));
    Ok(())
}

#[test]
fn a_version_is_not_named_if_it_would_hold_anything_later_than_was_shown() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let (mut ann, ben) = (founder(&sandbox)?, Laptop::new(&sandbox, "Ben")?);
    fs::write(sandbox.path().join("advice"), "Settle.")?;
    ann.up()?;
    let api = ann.process()?.api();
    let document = api.get::<Value>("/dossiers/d/documents")?[0]["id"].clone();
    let label = |name: &str, operations: u64| {
        let label = json!({ "label": { "name": name, "operations": operations } });
        api.post::<Value>("/dossiers/d/versions", &label)
    };
    let grant = format!("grant d {} --role reader", ben.field("id", "key")?);
    for later in ["comment", "attach d advice", &grant] {
        let shown = count(&ann, "operations")?;
        label(&format!("First of {shown}"), shown)?;
        label(&format!("Second of {shown}"), shown)?;
        if later == "comment" {
            let comment = json!({ "document": document, "operations": shown, "from": 0, "to": 3, "text": "Privileged" });
            api.post::<Value>("/dossiers/d/comments", &json!({ "comment": comment }))?;
        } else {
            ann.run(later)?;
        }
        assert!(format!("{:?}", label("As filed", shown)).contains("has changed since"), "{later}");
    }
    Ok(())
}

#[test]
fn evidence_that_an_outsider_has_read_is_not_said_to_be_arriving() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let (mut ann, judge) = (founder(&sandbox)?, Laptop::new(&sandbox, "Judge")?);
    ann.up()?;
    save_evidence(&sandbox, &ann, &name(&ann, "As served")?)?;
    assert!(judge.run("bundle read evidence")?.contains("`tideline cat`"));
    for command in ["list", "status d"] {
        let said = judge.run(command)?;
        assert!(said.contains("as a file gave it") && !said.contains("incomplete"), "{said}");
    }
    Ok(())
}
