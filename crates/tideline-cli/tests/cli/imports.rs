//! An import changes only what differs, and one that has arrived in part says so.

use anyhow::{Context, Result};
use tideline_api::bundle::{Bundle, Extent};
use tideline_harness::{Laptop, Sandbox};

use crate::{colleague, copy_of, founder};

fn import(sandbox: &Sandbox, laptop: &Laptop, text: &str) -> Result<()> {
    let folder = sandbox.path().join("folder");
    std::fs::create_dir_all(&folder)?;
    std::fs::write(folder.join("transcript.md"), text)?;
    laptop.run(&format!("import d {}", folder.display())).map(drop)
}

/// So many numbered lines that say the same.
fn lines(count: usize, words: &str) -> String {
    (0..count).map(|nth| format!("{words} {nth}.\n")).collect()
}

fn warning_of_cat(laptop: &Laptop) -> Result<String> {
    Ok(String::from_utf8(laptop.command("cat d transcript")?.output()?.stderr)?)
}

/// The packs of what `author` has and `reader` lacks.
fn missing_packs(sandbox: &Sandbox, author: &Laptop, reader: &Laptop) -> Result<Vec<Vec<u8>>> {
    let (theirs, ours) = (copy_of(sandbox, author)?, copy_of(sandbox, reader)?);
    let (graph, held) = (theirs.graph(), ours.graph());
    let tips = held.whole().tips(held).into_iter().filter_map(|tip| graph.locate(&held.name(tip)));
    let mut have = graph.history(tips);
    Ok(graph.packs(&mut have, &graph.whole())?)
}

fn hand_over(sandbox: &Sandbox, reader: &Laptop, pack: &[u8]) -> Result<()> {
    let dossier = reader.field("status d", "dossier")?.parse()?;
    let bundle = Bundle {
        dossier,
        extent: Extent::Rest,
        packs: vec![pack],
        notices: Vec::new(),
        awaited: Vec::new(),
        stranded: Vec::new(),
    };
    std::fs::write(sandbox.path().join("part"), bundle.encode())?;
    reader.run("bundle read part").map(drop)
}

#[test]
fn a_colleagues_note_stays_in_lines_that_an_import_did_not_change() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let (ann, body) = (founder(&sandbox)?, lines(40, "The witness said nothing of item"));
    import(&sandbox, &ann, &format!("Day 1\n{body}End 1"))?;
    let dee = colleague(&sandbox, &ann, "Dee", "editor")?;
    ann.run("edit d transcript --at 500 --insert '[NOT TRUE]'")?;
    let expected = ann.run("cat d transcript")?.replace("Day 1", "Day 2").replace("End 1", "End 2");

    import(&sandbox, &dee, &format!("Day 2\n{body}End 2"))?;
    ann.receive("d", &dee)?;
    assert_eq!(ann.run("cat d transcript")?, expected);
    assert_eq!(ann.json("collisions d")?["total"], 0);
    Ok(())
}

#[test]
fn a_word_that_a_colleague_deleted_is_marked_in_a_sentence_that_an_import_moved() -> Result<()> {
    let (short, long) = ("The tenant shall not sublet.", lines(3, "The landlord shall mend roof"));
    for joint in ["\n", " "] {
        let (sandbox, long) = (Sandbox::new()?, long.replace('\n', joint));
        let ann = founder(&sandbox)?;
        import(&sandbox, &ann, &format!("{short}{joint}{long}"))?;
        let dee = colleague(&sandbox, &ann, "Dee", "editor")?;
        ann.run("edit d transcript --at 16 --delete 4")?;
        import(&sandbox, &dee, &format!("{long}{short}{joint}"))?;
        ann.receive("d", &dee)?;
        let collisions = ann.json("collisions d")?;
        assert_eq!(collisions["total"], 1, "{joint:?}");
        assert_eq!(collisions["listed"][0]["text"], short);
        assert_eq!(collisions["listed"][0]["wordings"][0]["text"], "The tenant shall sublet.");
    }
    Ok(())
}

#[test]
fn every_part_of_a_large_import_says_so_and_has_lost_no_text() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let (old, new) = ("old ".repeat(100_000), "NEW".repeat(700_000));
    let ann = founder(&sandbox)?;
    import(&sandbox, &ann, &old)?;
    let rob = colleague(&sandbox, &ann, "Rob", "reader")?;
    assert_eq!(warning_of_cat(&rob)?, "");

    import(&sandbox, &ann, &new)?;
    let packs = missing_packs(&sandbox, &ann, &rob)?;
    let (last, earlier) = packs.split_last().context("no packs")?;
    assert!(earlier.len() >= 2);
    for pack in earlier {
        hand_over(&sandbox, &rob, pack)?;
        let text = rob.run("cat d transcript")?;
        assert!(text.contains(&old) || text.contains(&new));
        assert!(warning_of_cat(&rob)?.contains("Only part of a large change by Ann"));
        assert_eq!(rob.json("status d")?["unfinished"][0]["document"], "transcript");
    }
    hand_over(&sandbox, &rob, last)?;
    assert!(rob.run("cat d transcript")? == new);
    assert_eq!(warning_of_cat(&rob)?, "");
    Ok(())
}

#[test]
fn an_import_that_a_removal_cuts_short_is_flagged_until_an_editor_accepts_it() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    let dee = colleague(&sandbox, &ann, "Dee", "editor")?;
    let rob = colleague(&sandbox, &ann, "Rob", "reader")?;
    import(&sandbox, &dee, &lines(40_000, "The harbour master signed page"))?;
    hand_over(&sandbox, &ann, &missing_packs(&sandbox, &dee, &ann)?[0])?;
    ann.run("revoke d Dee --yes")?;

    rob.receive("d", &dee)?;
    assert_eq!(warning_of_cat(&rob)?, "");
    rob.receive("d", &ann)?;
    let warning = warning_of_cat(&rob)?;
    assert!(warning.contains("The rest does not count"), "{warning}");

    ann.run("accept-part d Dee")?;
    rob.receive("d", &ann)?;
    assert_eq!(warning_of_cat(&rob)?, "");
    Ok(())
}

#[test]
fn an_import_refuses_two_files_that_lead_to_one_document() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let (ann, folder) = (founder(&sandbox)?, sandbox.path().join("folder"));
    ann.run("edit d plan --at 0 --insert start")?;
    std::fs::create_dir(&folder)?;
    for name in ["plan.md", "plan.MD"] {
        std::fs::write(folder.join(name), name)?;
    }
    let refusal = ann.run("import d folder").err().context("a file was dropped")?.to_string();
    assert!(refusal.contains("would both become the document"), "{refusal}");
    assert_eq!(ann.run("cat d plan")?, "start");
    Ok(())
}

#[test]
fn a_word_that_a_colleague_deleted_stays_deleted_between_two_that_an_import_changed() -> Result<()>
{
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    import(&sandbox, &ann, "The landlord shall not terminate the lease.")?;
    let dee = colleague(&sandbox, &ann, "Dee", "editor")?;
    ann.run("edit d transcript --at 18 --delete 4")?;
    import(&sandbox, &dee, "The landlord should not determine the lease.")?;
    ann.receive("d", &dee)?;
    assert_eq!(ann.run("cat d transcript")?, "The landlord should determine the lease.");
    Ok(())
}

#[test]
fn a_word_that_a_colleague_deleted_stays_deleted_when_an_import_wraps_the_lines_anew() -> Result<()>
{
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    import(&sandbox, &ann, "The landlord shall not\nterminate the lease.")?;
    let dee = colleague(&sandbox, &ann, "Dee", "editor")?;
    ann.run("edit d transcript --at 18 --delete 4")?;
    import(&sandbox, &dee, "The landlord shall\nnot terminate the lease.")?;
    ann.receive("d", &dee)?;
    assert_eq!(ann.run("cat d transcript")?, "The landlord shall\n terminate the lease.");
    Ok(())
}

#[test]
fn an_import_names_every_hidden_file_or_folder_of_markdown_that_it_leaves_out() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let (ann, folder) = (founder(&sandbox)?, sandbox.path().join("folder"));
    for path in ["plan.md", ".one.md", ".two.md", ".drafts/old/lease.md", ".git/config"] {
        std::fs::create_dir_all(folder.join(path).parent().context("no folder")?)?;
        std::fs::write(folder.join(path), path)?;
    }
    let warnings = String::from_utf8(ann.command("import d folder")?.output()?.stderr)?;
    let named = [".one.md", ".two.md", ".drafts", ".git"].map(|it| warnings.contains(it));
    assert_eq!(named, [true, true, true, false], "{warnings}");
    Ok(())
}

#[cfg(unix)]
#[test]
fn an_import_names_every_link_to_a_folder_that_it_leaves_out() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let (ann, folder) = (founder(&sandbox)?, sandbox.path().join("folder"));
    for path in ["plan.md", "a.png", ".old/config", "../real/lease.md"] {
        std::fs::create_dir_all(folder.join(path).parent().context("no folder")?)?;
        std::fs::write(folder.join(path), path)?;
    }
    for link in ["leases", ".drafts", ".old/leases"] {
        std::os::unix::fs::symlink(sandbox.path().join("real"), folder.join(link))?;
    }
    let warnings = String::from_utf8(ann.command("import d folder")?.output()?.stderr)?;
    assert!(["leases", ".drafts", ".old"].iter().all(|it| warnings.contains(it)), "{warnings}");
    Ok(())
}

#[test]
fn documents_whose_names_look_alike_are_flagged_in_the_list_and_the_export() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    for name in ["lease", "l\u{435}ase", "letter"] {
        ann.run(&format!("edit d {name} --at 0 --insert text"))?;
    }
    let listed = ann.run("list d")?;
    let flagged = Vec::from_iter(listed.lines().filter(|line| line.contains("beware")));
    assert!(flagged.len() == 2 && flagged.iter().all(|line| line.contains("ase")), "{listed}");
    let warnings = String::from_utf8(ann.command("export d out")?.output()?.stderr)?;
    assert_eq!(warnings.matches("ase.md: beware").count(), 2, "{warnings}");
    Ok(())
}

#[test]
fn a_figure_that_marks_of_direction_would_reverse_is_quoted_as_typed_when_it_goes_out() -> Result<()>
{
    let sandbox = Sandbox::new()?;
    let (ann, text) = (founder(&sandbox)?, "Terms\nPay \u{200f}0\u{200f}0\u{200f}9 pounds.");
    import(&sandbox, &ann, text)?;
    let of_export = String::from_utf8(ann.command("export d out")?.output()?.stderr)?;
    for warning in [of_export, warning_of_cat(&ann)?] {
        assert!(warning.contains("line 2: invisible marks of direction"), "{warning}");
        assert!(warning.contains("9 pounds") && !warning.contains('\u{200f}'), "{warning}");
    }
    let file = sandbox.path().join("out/transcript.md");
    assert_eq!(std::fs::read_to_string(&file)?, "Terms\nPay 009 pounds.");
    // The marks that the file lacks are no change to the document.
    std::fs::write(file, "New terms\nPay 009 pounds.")?;
    assert!(ann.command("import d out")?.output()?.status.success());
    let printed = ann.command("cat d transcript")?.output()?.stdout;
    assert_eq!(String::from_utf8(printed)?, text.replace("Terms", "New terms"));
    Ok(())
}

#[test]
fn an_exported_file_that_is_edited_beside_a_mark_of_direction_does_not_delete_it() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    import(&sandbox, &ann, "Owes \u{200e}-500 and \u{202a}7 8\u{202c} or \u{200f}9 now.")?;
    let report = String::from_utf8(ann.command("--json export d out")?.output()?.stdout)?;
    assert!(report.contains("marks_left_out_of") && report.contains("transcript.md"), "{report}");
    std::fs::write(
        sandbox.path().join("out/transcript.md"),
        "Owed -500 and só 7 8 more or 10 now.",
    )?;
    assert!(ann.command("import d out")?.output()?.status.success());
    let printed = String::from_utf8(ann.command("cat d transcript")?.output()?.stdout)?;
    assert_eq!(printed, "Owed \u{200e}-500 and só \u{202a}7 8\u{202c} more or \u{200f}10 now.");
    Ok(())
}

/// Dee sorts a list whose lines `end` so, while Ann corrects a `figure`. If her line has moved, she chooses her wording.
fn sort_during_a_correction(end: &str, figure: &str) -> Result<()> {
    let mut lines = [
        "King is owed 490 pounds for oil\n",
        "Abbot is owed 802 pounds for copper\n",
        "Shaw is owed 321 pounds for zinc\n",
        "Reed is owed 532 pounds for tar\n",
        "Quinn is owed 843 pounds for wire\n",
        "Owens is owed 129 pounds for rope\n",
    ]
    .map(|it| it.replace('\n', end));
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    import(&sandbox, &ann, &lines.concat())?;
    let dee = colleague(&sandbox, &ann, "Dee", "editor")?;
    let at = lines.concat().find(figure).context("no figure")?;
    ann.run(&format!("edit d transcript --at {at} --delete 3 --insert 999"))?;
    lines.sort();
    import(&sandbox, &dee, &lines.concat())?;
    ann.receive("d", &dee)?;
    let mark = &ann.json("collisions d")?["listed"][0];
    if let Some(wordings) = mark["wordings"].as_array() {
        let hers = wordings.iter().position(|it| it["text"].to_string().contains("999"));
        let (id, hers) = (mark["id"].as_str().context("no id")?, hers.context("not offered")?);
        ann.run(&format!("choose d {id} {}", hers + 1))?;
    }
    assert_eq!(ann.json("collisions d")?["total"], 0);
    let text = ann.run("cat d transcript")?;
    assert_eq!(text, lines.concat().replace(figure, "999"), "the choice changed other lines");
    Ok(())
}

#[test]
fn a_correction_is_carried_into_a_list_that_an_import_sorted() -> Result<()> {
    sort_during_a_correction(".\n", "490")
}

#[test]
fn a_correction_is_carried_into_a_sorted_list_of_long_lines_without_stops() -> Result<()> {
    ["802", "490", "321", "843"].into_iter().try_for_each(|it| sort_during_a_correction("\n", it))
}
