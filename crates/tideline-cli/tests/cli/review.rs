//! What waits for a person: collisions to settle, and excluded work to restore or dismiss.

use anyhow::{Context, Result};
use serde_json::json;
use tideline_harness::Sandbox;

use crate::{colleague, founder, refusal};

#[test]
fn concurrent_replacements_are_reported_alike_and_settled_in_one_step() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    let ben = colleague(&sandbox, &ann, "Ben", "editor")?;
    let cat = colleague(&sandbox, &ann, "Cat", "reader")?;
    ann.run("edit d notes --at 4 --delete 4 --insert pier")?;
    ben.run("edit d notes --at 4 --delete 4 --insert quay")?;
    ann.receive("d", &ben)?;
    ben.receive("d", &ann)?;
    cat.receive("d", &ann)?;

    assert!(ben.run("status d")?.contains("1 collision to settle"));
    let listing = ben.run("collisions d")?;
    assert!(listing.contains("│ The pier\n") && listing.contains("│ The quay\n"), "{listing}");
    let collisions = ann.json("collisions d")?;
    assert_eq!(collisions, ben.json("collisions d")?);

    let collision = &collisions["listed"][0];
    let id = collision["id"].as_str().context("no id")?;
    let number = if collision["wordings"][0]["text"] == "The quay" { 1 } else { 2 };
    refusal(&cat, &format!("choose d {id:.12} {number}"))?;
    refusal(&ann, &format!("choose d {id:.12} 3"))?;
    let choice = ann.field(&format!("choose d {id:.12} --text 'The dock'"), "op")?;
    assert_eq!(ann.run("cat d notes")?, "The dock");
    ann.run(&format!("unchoose d {choice}"))?;
    let collision = &ann.json("collisions d")?["listed"][0];
    assert_eq!(collision["text"], collisions["listed"][0]["text"]);
    let id = collision["id"].as_str().context("no id")?;
    ann.run(&format!("choose d {id:.12} {number}"))?;
    assert!(refusal(&ann, &format!("choose d {id:.12} 1"))?.contains("has been settled"));
    ben.receive("d", &ann)?;
    assert_eq!(ben.run("cat d notes")?, "The quay");
    assert_eq!(ben.json("status d --review")?["review"]["collisions"], 0);
    Ok(())
}

#[test]
fn a_removal_says_which_sentences_it_leaves_as_nobody_wrote_them() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    ann.run("edit d notes --at 8 --insert ' is out. The rent is 400 pounds.'")?;
    let dee = colleague(&sandbox, &ann, "Dee", "editor")?;
    let ben = colleague(&sandbox, &ann, "Ben", "editor")?;
    let since = dee.field("edit d notes --at 29 --delete 3 --insert 800", "op")?;
    dee.run("edit d notes --at 29 --delete 1 --insert 9")?;
    ben.receive("d", &dee)?;
    ben.run("edit d notes --at 29 --delete 3 --insert 950")?;
    ann.receive("d", &ben)?;
    assert_eq!(ann.json("collisions d")?["total"], 0);

    let preview = ann.run(&format!("revoke d Dee --since {since} --yes"))?;
    let text = ann.run("cat d notes")?;
    let (_, rent) = text.split_once("out. ").context("two sentences")?;
    assert!(rent.contains("950") && rent.contains("400"), "{rent}");
    assert!(preview.contains("1 sentence will read") && preview.contains(rent), "{preview}");
    assert!(preview.contains("will be excluded: “900”"), "{preview}");
    ben.receive("d", &ann)?;
    assert_eq!(ben.json("collisions d")?, ann.json("collisions d")?);
    assert!(ben.run("collisions d")?.contains("│ The rent is 950 pounds."));

    let warning = String::from_utf8(ben.command("export d out")?.output()?.stderr)?;
    assert!(warning.contains(rent), "{warning}");
    assert_eq!(std::fs::read_to_string(sandbox.path().join("out/notes.md"))?, text);
    Ok(())
}

#[test]
fn the_count_of_excluded_passages_falls_as_they_are_restored_or_dismissed() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    let dee = colleague(&sandbox, &ann, "Dee", "editor")?;
    let replacement = dee.field("edit d notes --at 4 --delete 4 --insert pier", "op")?;
    let remark = dee.field("edit d notes --at 0 --insert 'Hm. '", "op")?;
    ann.run("revoke d Dee --yes")?;
    ann.receive("d", &dee)?;
    let counts = || {
        let status = ann.json("status d --review")?;
        anyhow::Ok(json!([status["excluded"], status["review"]["excluded_passages"]]))
    };
    assert_eq!(counts()?, json!([4, 2]));
    assert!(ann.run("excluded d")?.contains("│ The [-tide-][+pier+]"));

    ann.run(&format!("restore d {replacement}"))?;
    refusal(&ann, &format!("restore d {replacement}"))?;
    assert_eq!((ann.run("cat d notes")?.as_str(), counts()?), ("The pier", json!([4, 1])));
    ann.run(&format!("dismiss d {remark}"))?;
    assert_eq!(counts()?, json!([4, 0]));
    ann.run(&format!("restore d {remark}"))?;
    assert_eq!(ann.run("cat d notes")?, "Hm. The pier");
    Ok(())
}

#[test]
fn a_long_list_of_excluded_passages_comes_in_pages_that_miss_none() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    let dee = colleague(&sandbox, &ann, "Dee", "editor")?;
    std::fs::create_dir(sandbox.path().join("in"))?;
    for number in 0..1005 {
        std::fs::write(sandbox.path().join(format!("in/{number}.md")), number.to_string())?;
    }
    dee.run("import d in")?;
    ann.run("revoke d Dee --yes")?;
    ann.receive("d", &dee)?;

    assert!(ann.run("excluded d")?.contains("For 5 more passages, add --skip 1000."));
    let pages = [ann.json("excluded d")?, ann.json("excluded d --by Dee --skip 1000")?];
    let passages = pages.iter().flat_map(|page| page["passages"].as_array()).flatten();
    let texts = std::collections::BTreeSet::from_iter(passages.map(|it| it["text"].as_str()));
    assert_eq!(
        (texts.len(), &pages[1]["more"], &pages[1]["waiting"]),
        (1005, &json!(0), &json!(1005))
    );
    Ok(())
}

#[test]
fn imports_that_change_different_digits_of_one_figure_collide() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    ann.run("edit d notes --at 8 --insert ' cost 1,400 pounds'")?;
    let ben = colleague(&sandbox, &ann, "Ben", "editor")?;
    std::fs::create_dir(sandbox.path().join("in"))?;
    for (laptop, price) in [(&ann, "2,400"), (&ben, "1,409")] {
        std::fs::write(
            sandbox.path().join("in/notes.md"),
            format!("The tide cost {price} pounds"),
        )?;
        laptop.run("import d in")?;
    }
    ann.receive("d", &ben)?;
    let listing = ann.run("collisions d")?;
    assert!(listing.contains("cost 2,400 p") && listing.contains("cost 1,409 p"), "{listing}");
    Ok(())
}

#[test]
fn a_suggestion_is_no_text_until_it_is_accepted_and_then_stands_once() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    let ben = colleague(&sandbox, &ann, "Ben", "editor")?;
    let cat = colleague(&sandbox, &ann, "Cat", "reader")?;
    let quay = ben.field("suggest d notes --at 4 --delete 4 --insert quay", "op")?;
    let stop = ben.field("suggest d notes --at 8 --insert .", "op")?;
    let old = ben.field("suggest d notes --at 0 --insert 'Old: '", "op")?;
    for line in ["notes --at 9 --insert x", "notes --at 0", "other --at 0 --insert x"] {
        refusal(&ben, &format!("suggest d {line}"))?;
    }
    ann.receive("d", &ben)?;
    cat.receive("d", &ann)?;
    assert_eq!(ann.run("cat d notes")?, "The tide");
    assert_eq!(ann.json("suggestions d")?["total"], 3);
    assert!(cat.run("suggestions d")?.contains("│ [-tide-][+quay+]\n"));
    refusal(&cat, &format!("accept d {quay}"))?;

    ann.field(&format!("accept d {quay:.12}"), "op")?;
    ann.field(&format!("reject d {stop}"), "op")?;
    ben.run(&format!("accept d {quay} {stop}"))?;
    refusal(&ben, &format!("reject d {quay}"))?;
    ann.receive("d", &ben)?;
    assert_eq!(ann.run("cat d notes")?, "The quay.");
    let collisions = ann.json("collisions d")?;
    assert_eq!(collisions["total"], 1, "{collisions}");
    let id = collisions["listed"][0]["id"].as_str().context("no id")?;
    ann.run(&format!("choose d {id:.12} 2"))?;
    ben.receive("d", &ann)?;
    assert_eq!(ben.run("cat d notes")?, "The quay");
    assert_eq!(ben.json("collisions d")?["total"], 0);
    assert_eq!(ben.json("suggestions d")?["listed"][0]["op"], old);

    ann.run("move d --yes")?;
    assert_eq!(ann.json("suggestions d")?["listed"][0]["claimed_author"], "Ben");
    ann.run("accept d --all")?;
    assert_eq!(ann.run("cat d notes")?, "Old: The quay");
    Ok(())
}
