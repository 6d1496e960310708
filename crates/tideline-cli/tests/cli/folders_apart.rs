//! What two laptops import while they are apart is marked where it comes twice, and one choice leaves it once.

use std::fs;

use anyhow::{Context, Result};
use serde_json::Value;
use tideline_harness::{Laptop, Sandbox};

use crate::{colleague, founder};

const STORY: &str = "The pier was sold.\nWe file on Monday.\n";

/// Ann and Ben each import their own text of each file, and have yet to meet. Files named `new…` were not exported.
fn imported<'a>(
    sandbox: &'a Sandbox,
    files: &[(&str, [&str; 2])],
) -> Result<(Laptop<'a>, Laptop<'a>)> {
    let ann = founder(sandbox)?;
    for (name, _) in files.iter().filter(|it| !it.0.starts_with("new")) {
        ann.run(&format!("edit d {name} --at 0 --insert '{STORY}'"))?;
    }
    let ben = colleague(sandbox, &ann, "Ben", "editor")?;
    for (index, (laptop, folder)) in [(&ann, "hers"), (&ben, "his")].into_iter().enumerate() {
        laptop.run(&format!("export d {folder}"))?;
        for (name, texts) in files {
            fs::write(sandbox.path().join(format!("{folder}/{name}.md")), texts[index])?;
        }
        laptop.run(&format!("import d {folder}"))?;
    }
    Ok((ann, ben))
}

/// The marks that both have once they have met.
fn meet(ann: &Laptop, ben: &Laptop) -> Result<Vec<Value>> {
    ann.receive("d", ben)?;
    ben.receive("d", ann)?;
    let marks = ann.json("collisions d")?;
    assert_eq!(marks, ben.json("collisions d")?);
    marks["listed"].as_array().cloned().context("no list")
}

fn choose(laptop: &Laptop, marks: &[Value], how: &str) -> Result<()> {
    for mark in marks {
        laptop.run(&format!("choose d {} {how}", mark["id"].as_str().context("no id")?))?;
    }
    Ok(())
}

#[test]
fn one_choice_leaves_each_addition_once_even_if_both_make_it() -> Result<()> {
    let long = String::from_iter((0..4000).map(|it| format!("Entry {it} of the ledger.\n")));
    let files = [
        ("middle", "The pier was sold.\nThe buyer is unknown.\nWe file on Monday.\n"),
        ("top", &format!("Draft\n\nNot for print.\n{STORY}")),
        ("end", &format!("{STORY}\nAsk.\nAsk.\n\nThen wait.\n")),
        ("sentence", "The pier was sold. Nobody was told.\nWe file on Monday.\n"),
        ("word", "The old pier was sold.\nWe file on Monday.\n"),
        ("long", &format!("{STORY}{long}")),
        ("new", "Call the clerk.\n"),
        ("newer", &long),
    ];
    let sandbox = Sandbox::new()?;
    let (ann, ben) = imported(&sandbox, &files.map(|(name, text)| (name, [text; 2])))?;
    let marks = meet(&ann, &ben)?;
    assert_eq!(marks.len(), files.len());
    // Where two people both delete thousands of lines, the place is marked for another reason: either may have moved them.
    let is_short_repeat =
        |it: &&Value| it["misplacement"].is_string() && it["document_name"] != "long";
    let repeats = Vec::from_iter(marks.iter().filter(is_short_repeat).cloned());
    choose(&ann, &marks, "1")?;
    choose(&ben, &repeats, "1")?;
    assert_eq!(meet(&ann, &ben)?, [] as [Value; 0]);
    for (name, text) in files {
        assert_eq!(ben.run(&format!("cat d {name}"))?, text);
        assert!(ben.run(&format!("cat d '{name} (2)'")).is_err());
    }
    Ok(())
}

#[test]
fn corrections_and_lines_that_only_one_copy_has_outlast_the_choice() -> Result<()> {
    let with = |lines: &str| STORY.replace("We file", &format!("{lines}We file"));
    let line = with("The buyer is unknown.\n");
    let [hers, his] =
        ["Ask Flo.\n", "Ring Gus.\n"].map(|it| with(&format!("The buyer is unknown.\n{it}")));
    let files = [
        ("anns", [line.as_str(); 2]),
        ("bens", [line.as_str(); 2]),
        ("both", [hers.as_str(), his.as_str()]),
        ("new", ["Call the clerk.\n"; 2]),
    ];
    let sandbox = Sandbox::new()?;
    let (ann, ben) = imported(&sandbox, &files)?;
    ann.run("edit d anns --at 23 --delete 5 --insert price")?;
    ben.run("edit d bens --at 40 --insert ' So far.'")?;
    ben.run("edit d new --at 9 --delete 5 --insert judge")?;
    let marks = meet(&ann, &ben)?;
    assert_eq!(marks.len(), files.len());
    choose(&ann, &marks, "1")?;
    assert_eq!(meet(&ann, &ben)?, [] as [Value; 0]);
    assert_eq!(ben.run("cat d anns")?, with("The price is unknown.\n"));
    assert_eq!(ben.run("cat d bens")?, with("The buyer is unknown. So far.\n"));
    assert_eq!(ben.run("cat d new")?, "Call the judge.\n");
    let both = ben.run("cat d both")?;
    assert_eq!(["buyer", "Flo", "Gus", "\n"].map(|it| both.matches(it).count()), [1, 1, 1, 5]);
    Ok(())
}

#[test]
fn both_copies_can_be_kept() -> Result<()> {
    let text = format!("{STORY}Paid: 400.\n");
    let sandbox = Sandbox::new()?;
    let (ann, ben) = imported(&sandbox, &[("story", [text.as_str(); 2]), ("new", ["Call.\n"; 2])])?;
    let marks = meet(&ann, &ben)?;
    assert_eq!(marks.len(), 2);
    choose(&ben, &marks, "--as-it-is")?;
    assert_eq!(meet(&ann, &ben)?, [] as [Value; 0]);
    assert_eq!(ann.run("cat d story")?, format!("{text}Paid: 400.\n"));
    assert_eq!(ann.run("cat d 'new (2)'")?, "Call.\n");
    Ok(())
}
