//! No bound on what a save or a survey reads lets a deleted clause come back unmarked.

use anyhow::{Context, Result};
use tideline_core::{Edit, Revision, Survey, limits};

use crate::{
    collisions::{NONE, meet, team},
    hostile_notes::reads_of,
    writer::Writer,
};

pub const CLAUSE: &str = "The tenant shall not sublet the flat.";

pub fn lease(clause: &str) -> String {
    format!("Rent is due monthly. {clause} Pets are allowed. Keys are kept by the agent.")
}

impl Writer {
    pub fn end(&self) -> u32 {
        self.text().len() as u32
    }

    /// Whether a kept survey and a fresh one find a mark once a colleague is heard, and choices settle it.
    pub fn has_mark_after_hearing(&mut self, other: &mut Self) -> Result<bool> {
        let mut survey = Survey::of(&self.dossier);
        meet([self, other])?;
        survey.update(&self.dossier);
        assert!(survey.places().eq(Survey::of(&self.dossier).places()));
        let (marks, mut chooser) = (self.wordings().len(), self.clone());
        (0..marks).try_for_each(|_| chooser.choose(None).map(drop))?;
        assert_eq!(chooser.wordings(), NONE);
        Ok(marks > 0)
    }
}

#[test]
fn a_replacement_is_marked_however_many_sentences_have_parted_it_from_its_place() -> Result<()> {
    let mut unmarked = Vec::new();
    for count in [1, 2, 3, 6, 2 * limits::CUT_SENTENCES, 5000] {
        for is_before in [false, true] {
            let [mut ann, mut ben, mut cy] = team(0, &lease(CLAUSE))?;
            let at = if is_before { 21 } else { 22 + CLAUSE.len() as u32 };
            ann.splice(at, 0, "Lodgers need our consent. ")?;
            cy.hear(&ann)?;
            cy.splice(if is_before { at + 26 } else { at }, 0, &"Go on. ".repeat(count))?;
            ann.type_over(&format!("{CLAUSE} "), "")?;
            ann.hear(&cy)?;
            ben.type_over(&format!("{CLAUSE} "), "")?;
            let is_marked = ann.has_mark_after_hearing(&mut ben)?;
            unmarked.extend((!is_marked).then_some((count, is_before)));
        }
    }
    assert_eq!(unmarked, []);
    Ok(())
}

#[test]
fn two_who_delete_a_clause_get_no_mark_however_much_is_later_written_in_its_place() -> Result<()> {
    for (count, text) in [(6, lease(CLAUSE)), (5000, lease(CLAUSE)), (5000, format!("{CLAUSE} "))] {
        let [mut ann, mut ben, _] = team(0, &text)?;
        let at = text.find(CLAUSE).context("no such text")? as u32;
        ann.type_over(&format!("{CLAUSE} "), "")?;
        ben.type_over(&format!("{CLAUSE} "), "")?;
        meet([&mut ann, &mut ben])?;
        ann.splice(at, 0, &"Go on. ".repeat(count))?;
        assert_eq!(ann.wordings(), NONE, "{count} sentences");
    }
    Ok(())
}

#[test]
fn a_clause_that_was_typed_out_again_stays_marked_whatever_is_done_to_its_start() -> Result<()> {
    let long = "The tenant, and anyone else who lives with the tenant at any time of the year,";
    let mut unmarked = Vec::new();
    for (start, new) in [(long, "She"), (long, ""), ("Mr. Hale", "Ms. Hart"), ("1.2", "3")] {
        let clause = format!("{start} shall not sublet the flat.");
        let [mut ann, mut ben, _] = team(0, &lease(&clause))?;
        ann.type_over(&clause, "")?;
        ann.type_word(ann.end(), &format!(" {clause}"), false)?;
        ben.type_over(&clause, "")?;
        let mut unchanged = ann.clone();
        assert!(unchanged.has_mark_after_hearing(&mut ben.clone())?, "{start}");
        ann.type_over(start, new)?;
        unmarked.extend((!ann.has_mark_after_hearing(&mut ben)?).then_some((start, new)));
    }
    assert_eq!(unmarked, []);
    Ok(())
}

#[test]
fn a_typed_copy_that_is_deleted_too_leaves_no_mark() -> Result<()> {
    for at in [0, 22, lease("").len() as u32] {
        let [mut ann, mut ben, _] = team(0, &lease(CLAUSE))?;
        ann.type_over(CLAUSE, "")?;
        ann.type_word(at, &format!(" {CLAUSE} "), false)?;
        ann.type_over(CLAUSE, "")?;
        ben.type_over(CLAUSE, "")?;
        assert!(!ann.has_mark_after_hearing(&mut ben)?, "at {at}");
    }
    Ok(())
}

#[test]
fn a_typed_copy_stays_marked_if_its_start_is_changed_and_it_is_moved_again() -> Result<()> {
    for (new, is_typed) in [("", false), ("", true), ("A", false), ("A", true)] {
        let [mut ann, mut ben, _] = team(0, &lease(CLAUSE))?;
        ann.type_over(CLAUSE, "")?;
        ann.type_word(0, &format!("{CLAUSE} "), false)?;
        ann.type_over("The", new)?;
        let rest = CLAUSE.replacen("The", new, 1);
        ann.type_over(&format!("{rest} "), "")?;
        let (end, again) = (ann.end(), format!(" {rest}"));
        if is_typed { ann.type_word(end, &again, false) } else { ann.splice(end, 0, &again) }?;
        ben.type_over(CLAUSE, "")?;
        assert!(ann.has_mark_after_hearing(&mut ben)?, "{rest}");
    }
    Ok(())
}

#[test]
fn a_replacement_is_marked_though_it_reads_as_the_end_of_the_sentence_before() -> Result<()> {
    for new in ["30 days are allowed.", "(a) Lodgers need consent.", "eBay lets are barred."] {
        let [mut ann, mut ben, _] = team(0, &lease(CLAUSE))?;
        ann.type_over(CLAUSE, new)?;
        ben.type_over(CLAUSE, "")?;
        assert!(ann.has_mark_after_hearing(&mut ben)?, "{new}");
        let without = ann.wordings().concat().into_iter().find(|it| !it.contains(new));
        ann.choose(Some(&without.context("the deletion is not offered")?))?;
        assert_eq!(ann.words(), Vec::from_iter(lease("").split_whitespace()).join(" "));
    }
    Ok(())
}

#[test]
fn a_replacement_is_marked_though_the_old_sentence_reads_as_part_of_a_neighbour() -> Result<()> {
    let (old, new) = ("The tenant shall repair the roof.", "Nobody may keep dogs here.");
    let cases = [
        ("Rent is due monthly. ", old, new, " 30 days are allowed. Keys stay."),
        ("Rent is due monthly. ", old, new, " (b) Notice must be written."),
        ("Rent is due monthly. ", "30 days are allowed for repairs.", new, " Keys stay."),
        ("Rent is due monthly. ", "(b) Mend the roof.", "(b) Keep no dogs.", " Keys stay."),
        ("1. Rent is due monthly. ", "2. Mend the roof.", "2. Keep no dogs.", " 3. Keys stay."),
    ];
    for (before, old, new, after) in cases {
        for (new, is_marked) in [(new, true), ("", false)] {
            let [mut ann, mut ben, _] = team(0, &format!("{before}{old}{after}"))?;
            ann.splice(before.len() as u32, old.len() as u32, new)?;
            ben.type_over(old, "")?;
            assert_eq!(ann.has_mark_after_hearing(&mut ben)?, is_marked, "{}", ann.text());
            if is_marked {
                let without = ann.wordings().concat().into_iter().find(|it| !it.contains("dogs"));
                ann.choose(Some(&without.context("the deletion is not offered")?))?;
                assert_eq!(ann.words(), format!("{}{after}", before.trim_end()));
                assert!(ann.wordings().is_empty());
            }
        }
    }
    Ok(())
}

#[test]
fn a_long_sentence_that_was_once_cut_does_not_slow_later_saves() -> Result<()> {
    let [few, many] = [1 << 15, 1 << 17].map(|words| {
        let [mut ann, ..] = team(0, &lease(CLAUSE))?;
        let junk = "tenant ".repeat(words);
        ann.splice(0, 0, &junk)?;
        ann.type_over(&junk, "")?;
        ann.type_word(0, &"Go on. ".repeat(200), false)?;
        anyhow::Ok(reads_of(|| ann.splice(0, 0, &format!("{CLAUSE} ").repeat(100))))
    });
    let (few, many) = (few?, many?);
    assert!(many < 2 * few, "{few} reads, and then {many}");
    Ok(())
}

#[test]
fn a_plan_is_no_witness_to_its_authors_typing_in_a_sentence_too_long_to_read() -> Result<()> {
    let text = format!("It cost 400 pounds {}in all.", "and more ".repeat(2000));
    let [mut ann, ..] = team(0, &text)?;
    let version = ann.dossier.now().counted_edits();
    let root = ann.dossier.now().documents()[0].root;
    let replacements = vec![(ann.dossier.splice(root, 8, 3)?, "500".into())];
    ann.type_over("400", "900")?;
    let mut author = ann.dossier.author(&ann.signer, 0);
    author.recorder().planned_on(&version);
    author.revise(&[Revision::Replace { root, replacements }])?;
    author.seal()?.commit();
    assert_eq!(ann.wordings().len(), 1, "{:.30}", ann.text());
    ann.choose(None)?;
    assert_eq!(ann.wordings(), NONE);
    Ok(())
}

#[test]
fn a_clause_has_still_moved_in_a_passage_of_a_hundred_pages() -> Result<()> {
    let passage =
        String::from_iter((0..9000).map(|it| format!("Item {it} is kept in good repair. ")));
    let [mut ann, mut ben, _] = team(0, &format!("{CLAUSE} {passage}The end."))?;
    let (root, end) = (ann.dossier.now().documents()[0].root, ann.end());
    let replacements = vec![
        (ann.dossier.splice(root, 0, end - 8)?, String::new()),
        (ann.dossier.splice(root, end, 0)?, format!(" {CLAUSE} {passage}")),
    ];
    let mut author = ann.dossier.author(&ann.signer, 0);
    author.revise(&[Revision::Replace { root, replacements }])?;
    author.seal()?.commit();
    ben.type_over(CLAUSE, "")?;
    ann.hear(&ben)?;
    assert!(ann.wordings() == [[""]], "the deletion is not offered at the copy");
    Ok(())
}

/// Whether a clause that Ben deletes is marked, if Ann wrote this long before she cut it.
fn is_marked_with_early_copy(copy: &str, is_typed: bool) -> Result<bool> {
    let [mut ann, mut ben, _] = team(0, &lease(CLAUSE))?;
    let (end, copy) = (ann.end(), format!(" {copy}"));
    if is_typed { ann.type_word(end, &copy, false) } else { ann.splice(end, 0, &copy) }?;
    ann.type_word(0, &"Go on. ".repeat(limits::MOVE_EDITS as usize / 6), false)?;
    ann.type_over(CLAUSE, "")?;
    ben.type_over(CLAUSE, "")?;
    ann.has_mark_after_hearing(&mut ben)
}

#[test]
fn a_clause_that_is_cut_long_after_its_copy_was_written_has_still_moved() -> Result<()> {
    assert!(is_marked_with_early_copy(CLAUSE, false)? && is_marked_with_early_copy(CLAUSE, true)?);
    Ok(())
}

#[test]
fn a_clause_that_is_cut_long_after_it_was_rewritten_elsewhere_has_still_moved() {
    let marked = is_marked_with_early_copy("The tenant shall not sublet the shop.", true);
    assert!(marked.expect("the edits are valid"), "the deleted clause is back, unmarked");
}

#[test]
fn a_choice_settles_any_number_of_marks_that_an_earlier_one_forestalled() -> Result<()> {
    let [mut ann, mut ben, mut cy] = team(0, &lease("It cost 400 pounds."))?;
    ann.type_over("400", "500")?;
    ben.type_over("400", "900")?;
    meet([&mut ann, &mut ben, &mut cy])?;
    ann.choose(None)?;
    let first = cy.dossier.graph().end();
    cy.type_over("cost", "")?;
    let graph = cy.dossier.graph();
    let mut edits = graph.pieces(first..graph.end()).filter_map(|it| it.edit());
    let mark = edits.find(|it| matches!(it, Edit::Mark { .. })).context("no mark")?;
    drop(edits);
    for _ in 0..30 {
        (0..6).try_for_each(|_| cy.sign(&mark))?;
        ann.clone().has_mark_after_hearing(&mut cy.clone())?;
    }
    Ok(())
}
