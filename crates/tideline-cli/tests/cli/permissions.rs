//! Removing, confirming and contesting, and what becomes of excluded work.

use anyhow::Result;
use serde_json::{Value, json};
use tideline_harness::{Laptop, Sandbox};

use crate::{colleague, founder, refusal, trustees::trustees};

fn concerns(laptop: &Laptop) -> Result<Vec<Value>> {
    let status = laptop.json("status d")?;
    Ok(status["alerts"].as_array().into_iter().flatten().map(|it| it["concern"].clone()).collect())
}

#[test]
fn a_removal_is_previewed_and_not_signed_unasked() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    let dee = colleague(&sandbox, &ann, "Dee", "editor")?;
    dee.run("edit d notes --at 8 --insert ' is out'")?;
    let vandalism = dee.field("edit d notes --at 0 --delete 3 --insert No", "op")?;
    ann.receive("d", &dee)?;

    let revoke = format!("revoke d Dee --since {vandalism:.10}");
    assert!(refusal(&ann, &revoke)?.contains("--yes"));
    let preview = String::from_utf8(ann.command(&revoke)?.output()?.stdout)?;
    assert!(preview.contains("That is final"), "{preview}");
    assert!(preview.contains(&format!("1 word by Dee ({:.8}) will be excluded: “No”", dee.key)));
    assert_eq!(ann.run("cat d notes")?, "No tide is out");

    assert_eq!(ann.field(&revoke, "removal")?, "final");
    assert_eq!(ann.run("cat d notes")?, "The tide is out");
    let why = ann.run(&format!("why d {vandalism}"))?;
    assert!(why.contains("deleted “The”") && why.contains("revoked Dee"), "{why}");
    Ok(())
}

#[test]
fn excluded_work_is_read_in_context_and_restored_once() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    let dee = colleague(&sandbox, &ann, "Dee", "editor")?;
    let spring = dee.field("edit d notes --at 4 --insert 'sprinXg '", "op")?;
    dee.run("edit d notes --at 9 --delete 1")?;
    dee.run("edit d notes --at 0 --delete 2")?;
    dee.run("edit d draft --at 0 --insert 'Hers 🌊'")?;
    ann.run("revoke d Dee --yes")?;
    ann.receive("d", &dee)?;

    let listing = ann.run("excluded d")?;
    for passage in ["│ [-Th-]e tide", "│ The [+spring +]tide", "│ [+Hers 🌊+]"] {
        assert!(listing.contains(passage), "{listing}");
    }
    ann.run(&format!("restore d {spring:.12}"))?;
    assert_eq!(ann.run("cat d notes")?, "The spring tide");
    assert_eq!(ann.json("restore d --by Dee")?["passages"], 2);
    assert_eq!(ann.run("cat d notes")? + &ann.run("cat d draft")?, "e spring tideHers 🌊");
    refusal(&ann, "restore d --all").map(drop)
}

#[test]
fn restored_text_is_not_doubled_when_the_removal_lapses() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    let cat = colleague(&sandbox, &ann, "Cat", "editor")?;
    let ben = colleague(&sandbox, &ann, "Ben", "admin")?;
    let dee = colleague(&sandbox, &ben, "Dee", "editor")?;
    ann.receive("d", &ben)?;
    dee.run("edit d notes --at 8 --insert ' turns'")?;
    ben.run("revoke d Dee --yes")?;
    ben.receive("d", &dee)?;
    cat.receive("d", &ben)?;
    cat.run("restore d --all")?;

    ann.run("revoke d Ben --yes")?;
    ann.receive("d", &cat)?;
    assert_eq!(ann.json("members d")?["members"][&dee.key], "editor");
    assert_eq!(ann.run("cat d notes")?, "The tide turns");
    assert_eq!(concerns(&ann)?, ["lapsed"]);
    ann.run("confirm d Dee --yes")?;
    assert_eq!(ann.json("members d")?["removed"][&dee.key], "final");
    assert!(concerns(&ann)?.is_empty());
    Ok(())
}

#[test]
fn a_senior_can_contest_a_removal() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    let ben = colleague(&sandbox, &ann, "Ben", "admin")?;
    assert_eq!(ben.field("revoke d Ann", "removal")?, "contestable");
    assert_eq!(concerns(&ben)?, ["contestable"]);
    ann.receive("d", &ben)?;
    assert_eq!(concerns(&ann)?, ["removed"]);
    ann.run("contest d --yes")?;
    let members = json!({
        "members": { &ann.key: "admin" },
        "removed": { &ben.key: "final" },
        "people": [{ "name": "Ann", "keys": [ann.key] }],
    });
    assert_eq!(ann.json("members d")?, members);
    Ok(())
}

#[test]
fn a_quorum_of_trustees_removes_the_founder_for_good() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let [ann, ben, cat] = trustees(&sandbox, ["Ann", "Ben", "Cat"])?;
    ben.run("revoke d Ann --yes")?;
    ben.run("confirm d Ann --yes")?;
    assert_eq!(ben.json("members d")?["removed"][&ann.key], "contestable");
    cat.receive("d", &ben)?;
    let confirmed = cat.run("confirm d Ann --yes")?;
    // Until Ben has seen the charter adopted, he and Ann could adopt another.
    assert!(confirmed.trim_end().ends_with("They are removed (contestable)."), "{confirmed}");
    assert_eq!(cat.json("members d")?["removed"][&ann.key], "contestable");
    ben.receive("d", &cat)?;
    assert_eq!(ben.json("members d")?["removed"][&ann.key], "final");
    ann.receive("d", &ben)?;
    assert_eq!(ann.json("members d")?["removed"][&ann.key], "final");
    assert!(refusal(&ann, "contest d --yes")?.contains("final"));
    Ok(())
}

#[test]
fn confirming_a_removal_does_not_carry_a_lapsed_one_that_excludes_more() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let [ann, ben, cat] = trustees(&sandbox, ["Ann", "Ben", "Cat"])?;
    let dee = colleague(&sandbox, &ann, "Dee", "admin")?;
    let eve = colleague(&sandbox, &ann, "Eve", "admin")?;
    ben.receive("d", &ann)?;
    ann.run(&format!("revoke d {} --yes", ben.key))?;
    ben.run("revoke d Dee --yes")?;
    ben.run("confirm d Dee --yes")?;
    dee.run("edit d notes --at 0 --delete 8 --insert 'Good work'")?;
    eve.receive("d", &dee)?;
    eve.run("revoke d Dee --yes")?;

    [&ann, &ben, &eve].into_iter().try_for_each(|other| cat.receive("d", other))?;
    assert_eq!(cat.run("cat d notes")?, "Good work");
    cat.run("confirm d Dee --yes")?;
    assert_eq!(cat.json("members d")?["removed"][&dee.key], "final");
    assert_eq!(cat.run("cat d notes")?, "Good work");
    Ok(())
}

#[test]
fn admins_are_alerted_to_a_motion_that_a_removed_trustee_could_carry() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let [ann, ben, cat] = trustees(&sandbox, ["Ann", "Ben", "Cat"])?;
    ben.run("revoke d Ann --yes")?;
    ben.run("confirm d Ann --yes")?;
    ann.run(&format!("revoke d {} --yes", ben.key))?;
    ann.receive("d", &ben)?;
    assert!(!concerns(&ann)?.contains(&json!("vote_short")));
    ann.run(&format!("revoke d {} --yes", cat.key))?;
    assert!(concerns(&ann)?.contains(&json!("vote_short")));
    Ok(())
}

#[test]
fn a_senior_whom_a_junior_demotes_raises_an_alert() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    let ben = colleague(&sandbox, &ann, "Ben", "admin")?;
    ben.run("grant d Ann --role reader")?;
    assert_eq!(ben.json("members d")?["members"][&ann.key], "reader");
    assert_eq!(concerns(&ben)?, ["can_still_revoke"]);
    Ok(())
}

#[test]
fn one_command_dismisses_someone_from_every_dossier() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    let dee = colleague(&sandbox, &ann, "Dee", "editor")?;
    ann.run("new unnamed-there")?;
    ann.run("new never-there")?;
    ann.run(&format!("grant unnamed-there {} --role reader", dee.key))?;
    ann.run("revoke --everywhere Dee --yes")?;
    for dossier in ["d", "unnamed-there"] {
        assert_eq!(ann.json(&format!("members {dossier}"))?["removed"][&dee.key], "final");
    }
    assert!(refusal(&ann, "revoke --everywhere Dee --yes")?.contains("none of your dossiers"));
    Ok(())
}

/// Ann, online, and Dee, who has yet to hear of a removal that she can never apply.
fn removed_twice(sandbox: &Sandbox) -> Result<[Laptop<'_>; 2]> {
    remove_twice(sandbox, founder(sandbox)?)
}

fn remove_twice<'a>(sandbox: &'a Sandbox, mut ann: Laptop<'a>) -> Result<[Laptop<'a>; 2]> {
    let fay = colleague(sandbox, &ann, "Fay", "editor")?;
    let gus = colleague(sandbox, &ann, "Gus", "editor")?;
    let dee = colleague(sandbox, &ann, "Dee", "editor")?;
    let ben = colleague(sandbox, &ann, "Ben", "admin")?;
    // Each revocation follows text that the other does not, and that Dee may therefore not read.
    // It is a colleague's and long, so no envelope that Dee carries has it either.
    for (admin, writer) in [(&ann, &fay), (&ben, &gus)] {
        writer.run(&format!("edit d notes --at 0 --insert {}", "Secret".repeat(10_000)))?;
        admin.receive("d", writer)?;
        admin.run("revoke d Dee --yes")?;
    }
    ann.receive("d", &ben)?;
    ann.up()?;
    Ok([ann, dee])
}

#[test]
fn an_admin_is_told_of_a_member_whose_removal_never_arrives_and_can_let_them_back() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    let mut cat = colleague(&sandbox, &ann, "Cat", "admin")?;
    let [ann, dee] = remove_twice(&sandbox, ann)?;
    dee.sync("d", &ann)?;
    drop(ann);
    cat.up()?;
    // Dee passes on word of her own removal, and may be cut off before she is done.
    _ = dee.sync("d", &cat);
    dee.sync("d", &cat)?;
    assert_eq!(concerns(&cat)?, ["suspended"]);

    cat.run(&format!("grant d {} --role editor", dee.key))?;
    cat.run("edit d notes --at 0 --insert Back:")?;
    dee.sync("d", &cat)?;
    assert!(concerns(&cat)?.is_empty());
    assert_eq!(dee.run("cat d notes")?, "Back:The tide");
    Ok(())
}

#[test]
fn a_warning_of_removal_outlasts_a_crash() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let [ann, mut dee] = removed_twice(&sandbox)?;
    dee.up()?;
    dee.sync("d", &ann)?;
    assert_eq!(concerns(&dee)?, ["removal_expected"]);
    let killed = dee.take_process();
    drop(killed);
    assert_eq!(concerns(&dee)?, ["removal_expected"]);
    Ok(())
}

#[test]
fn someone_whose_removal_crosses_her_demotion_is_told_and_saves_nothing_until_she_is_back()
-> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    let cat = colleague(&sandbox, &ann, "Cat", "admin")?;
    let eve = colleague(&sandbox, &ann, "Eve", "admin")?;
    cat.receive("d", &ann)?;
    cat.run("grant d Eve --role editor --yes")?;
    ann.run("edit d notes --at 0 --insert Before:")?;
    ann.run("revoke d Eve --yes")?;
    ann.receive("d", &cat)?;
    ann.up()?;
    _ = eve.sync("d", &ann);
    assert_eq!(eve.field("status d", "standing")?, "announced");
    assert!(eve.run("status d")?.contains("removed (announced)"));
    let file = sandbox.path().join("notes.txt");
    std::fs::write(&file, "In vain")?;
    for command in
        ["edit d notes --at 0 --insert Vain".into(), format!("attach d {}", file.display())]
    {
        assert!(crate::refusal(&eve, &command)?.contains("write-anyway"), "{command}");
    }

    ann.run("grant d Eve --role editor --yes")?;
    eve.sync("d", &ann)?;
    eve.run("edit d notes --at 0 --insert Back:")?;
    eve.sync("d", &ann)?;
    assert_eq!(ann.run("cat d notes")?, "Back:Before:The tide");
    Ok(())
}

#[test]
fn the_choice_to_write_anyway_outlasts_a_restart_but_not_a_readmission() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    let cat = colleague(&sandbox, &ann, "Cat", "admin")?;
    let mut eve = colleague(&sandbox, &ann, "Eve", "admin")?;
    ann.up()?;
    for _ in 0..2 {
        cat.receive("d", &ann)?;
        cat.run("grant d Eve --role editor --yes")?;
        ann.run("edit d notes --at 0 --insert Before:")?;
        ann.run("revoke d Eve --yes")?;
        ann.receive("d", &cat)?;
        eve.up()?;
        _ = eve.sync("d", &ann);
        let edit = "edit d notes --at 0 --insert Vain";
        assert!(crate::refusal(&eve, edit)?.contains("write-anyway"));
        eve.run("write-anyway d")?;
        eve.down()?;
        eve.run(edit)?;
        ann.run(&format!("grant d {} --role admin --yes", eve.key))?;
        eve.sync("d", &ann)?;
        assert_eq!(eve.field("status d", "standing")?, "admin");
        assert!(!eve.run("cat d notes")?.contains("Vain"));
    }
    Ok(())
}

#[test]
fn a_removal_that_can_never_be_applied_is_remembered_as_a_warning() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let [ann, dee] = removed_twice(&sandbox)?;
    dee.sync("d", &ann)?;
    assert_eq!(dee.run("cat d notes")?, "The tide");
    assert_eq!(concerns(&dee)?, ["removal_expected"]);

    ann.run("grant d Dee --role editor --yes")?;
    dee.sync("d", &ann)?;
    assert!(concerns(&dee)?.is_empty());
    Ok(())
}

#[test]
fn nothing_is_signed_that_would_change_other_things_than_were_shown() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    let ben = colleague(&sandbox, &ann, "Ben", "admin")?;
    let cat = colleague(&sandbox, &ann, "Cat", "admin")?;
    let since = ben.field("edit d notes --at 0 --insert No", "op")?;
    ann.receive("d", &ben)?;
    ann.up()?;
    let api = ann.process()?.api();
    let request = json!({ "who": "Ben", "since": since });
    let preview = || {
        let shown: Value = api.post("/dossiers/d/preview", &json!({ "revoke": request }))?;
        anyhow::Ok(shown["outline"].as_str().unwrap_or_default().to_owned())
    };
    let sign =
        |outline| api.post::<Value>(&format!("/dossiers/d/revoke?shown={outline}"), &request);

    // Ben's appointment of Dee is shown to fall, but then Dee, whom Cat has seated too, would stay.
    let dee = colleague(&sandbox, &ben, "Dee", "editor")?;
    ann.receive("d", &ben)?;
    let before_cat = preview()?;
    cat.run(&format!("grant d {} --role reader", dee.key))?;
    ann.receive("d", &cat)?;
    assert!(sign(before_cat).is_err());
    assert_eq!(ann.json("members d")?["members"][&dee.key], "editor");

    // A vandal cannot put off their removal by typing on.
    let with_cat = preview()?;
    ben.run("edit d notes --at 0 --insert No")?;
    ann.receive("d", &ben)?;
    assert_eq!(sign(with_cat)?["removal"], "final");
    Ok(())
}
