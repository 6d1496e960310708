//! What a colleague does to a sentence follows it when it is moved.

use anyhow::{Context, Result};
use tideline_core::{Revision, Ruling, Survey, limits};
use tideline_core_tests::delivery::restore;

use crate::{
    collisions::{LEASE, NONE, meet, outcomes, team},
    writer::Writer,
};

const ROOF: &str = "The tenant shall repair the roof.";
const REST: &str = "Rent is due monthly. The rent is 400 pounds.";
const SHORTER: &str = "The tenant shall repair.";

impl Writer {
    /// Cuts a sentence, and pastes it before some text, or else at the end.
    fn move_before(&mut self, sentence: &str, next: Option<&str>) -> Result<()> {
        self.type_over(sentence, "")?;
        let text = self.text();
        match next {
            Some(next) => {
                let at = text.find(next).context("no such text")?;
                self.splice(at as u32, 0, &format!("{sentence} "))
            }
            None => self.splice(text.len() as u32, 0, &format!(" {sentence}")),
        }
    }

    /// The text with single spaces between its words.
    pub fn words(&self) -> String {
        Vec::from_iter(self.text().split_whitespace()).join(" ")
    }
}

#[test]
fn a_word_that_is_deleted_from_a_moved_sentence_marks_the_copy_however_it_was_moved() -> Result<()>
{
    let ways: [fn(&mut Writer) -> Result<()>; 4] = [
        |ann| ann.move_before(ROOF, None),
        |ann| {
            ann.splice(LEASE.len() as u32, 0, &format!(" {ROOF}"))?;
            ann.splice(0, 34, "")
        },
        |ann| {
            ann.move_before(ROOF, Some("The rent"))?;
            ann.move_before(ROOF, None)
        },
        |ann| {
            let root = ann.dossier.now().documents()[0].root;
            let replacements = vec![
                (ann.dossier.splice(root, 0, 34)?, String::new()),
                (ann.dossier.splice(root, LEASE.len() as u32, 0)?, format!(" {ROOF}")),
            ];
            let mut author = ann.dossier.author(&ann.signer, 0);
            author.revise(&[Revision::Replace { root, replacements }])?;
            author.seal()?.commit();
            Ok(())
        },
    ];
    for (index, way) in ways.into_iter().enumerate() {
        let [mut ann, mut bob, _] = team(0, LEASE)?;
        way(&mut ann)?;
        let mut survey = Survey::of(&ann.dossier);
        assert_eq!(survey.places().count(), 0);
        bob.type_over(" the roof", "")?;
        meet([&mut ann, &mut bob])?;
        survey.update(&ann.dossier);
        assert_eq!(survey.places().count(), 1, "way {index}");
        assert!(ann.dossier.collisions()[0].follows_move);
        ann.choose(Some(SHORTER))?;
        assert_eq!((ann.words(), ann.wordings().len()), (format!("{REST} {SHORTER}"), 0));
    }
    Ok(())
}

#[test]
fn a_clause_that_one_deletes_while_another_types_it_out_elsewhere_is_marked() -> Result<()> {
    fn type_out(ann: &mut Writer) -> Result<()> {
        ann.type_word(ann.text().len() as u32, " The tenamt", false)?;
        let at = ann.backspace("mt")?;
        ann.type_word(at, "nt shall repair the roof.", false)
    }
    let ways: [fn(&mut Writer) -> Result<()>; 4] = [
        |ann| ann.type_over(ROOF, "").and_then(|()| type_out(ann)),
        |ann| type_out(ann).and_then(|()| ann.type_over(ROOF, "")),
        |ann| ann.backspace(ROOF).and_then(|_| type_out(ann)),
        |ann| ann.backspace(ROOF).and_then(|_| ann.splice(45, 0, &format!(" {ROOF}"))),
    ];
    for (index, way) in ways.into_iter().enumerate() {
        for (deleted, left) in [(ROOF, ""), (" the roof", SHORTER)] {
            let [mut ann, mut bob, _] = team(0, LEASE)?;
            way(&mut ann)?;
            assert_eq!(ann.wordings(), NONE);
            bob.type_over(deleted, "")?;
            meet([&mut ann, &mut bob])?;
            assert_eq!(ann.wordings(), [[left]], "way {index}");
            ann.choose(Some(left))?;
            assert_eq!(ann.words(), format!("{REST} {left}").trim(), "way {index}");
            assert_eq!(ann.wordings(), NONE);
        }
    }
    Ok(())
}

#[test]
fn a_clause_that_one_deletes_while_another_rewrites_it_elsewhere_is_marked() -> Result<()> {
    let clause = "The tenant shall not sublet the flat. ";
    let rewrites = [
        "The tenant shall not sublet the shop. ",
        "A tenant shall not sublet the flat again. ",
        "The flat may not be sublet by the tenant. ",
        "The tenant shall not sublet the flat \n\n",
    ];
    let ways: [fn(&mut Writer, &str) -> Result<()>; 3] = [
        |ann, text| ann.type_word(0, text, false),
        |ann, text| ann.splice(0, 0, text),
        // Other typing comes first, and the page then sends a few keystrokes at a time.
        |ann, text| {
            ann.type_over("Rent", "Some of the money that everyone thinks of as rent")?;
            let mut parts =
                (0..text.len()).step_by(3).map(|at| (at, &text[at..text.len().min(at + 3)]));
            parts.try_for_each(|(at, part)| ann.splice(at as u32, 0, part))
        },
    ];
    for (rewrite, way) in rewrites.into_iter().flat_map(|it| ways.map(|way| (it, way))) {
        for is_cut_first in [true, false] {
            let [mut ann, mut bob, _] =
                team(0, &format!("Rent is due. {clause}Pets are allowed."))?;
            if is_cut_first {
                ann.type_over(clause, "")?;
            }
            way(&mut ann, rewrite)?;
            if !is_cut_first {
                ann.type_over(clause, "")?;
            }
            assert_eq!(ann.wordings(), NONE);
            bob.type_over(clause, "")?;
            meet([&mut ann, &mut bob])?;
            assert_eq!(ann.wordings(), [[""]], "the deleted clause is back, unmarked: {rewrite}");
            ann.choose(Some(""))?;
            assert!(ann.wordings().is_empty() && !ann.text().contains("sublet"), "{}", ann.text());
        }
    }
    Ok(())
}

#[test]
fn two_who_delete_a_clause_get_no_mark_though_one_writes_another_that_begins_alike() -> Result<()> {
    let [mut ann, mut bob, _] = team(0, LEASE)?;
    ann.type_over(ROOF, "")?;
    let end = ann.text().len() as u32;
    ann.type_word(end, " The tenant shall keep no dogs, cats or other animals.", false)?;
    bob.type_over(ROOF, "")?;
    meet([&mut ann, &mut bob])?;
    assert_eq!(ann.wordings(), NONE);
    Ok(())
}

#[test]
fn a_clause_that_waited_long_on_the_clipboard_has_still_moved() -> Result<()> {
    let [mut ann, mut bob, _] = team(0, LEASE)?;
    ann.type_over(ROOF, "")?;
    ann.type_word(0, &"Go on. ".repeat(limits::MOVE_EDITS as usize / 6), false)?;
    ann.splice(ann.text().len() as u32, 0, &format!(" {ROOF}"))?;
    bob.type_over(ROOF, "")?;
    meet([&mut ann, &mut bob])?;
    assert_eq!(ann.wordings(), [[""]]);
    Ok(())
}

#[test]
fn a_clause_that_is_written_again_long_after_its_cut_has_still_moved() -> Result<()> {
    for (edits, is_typed) in [(limits::MOVE_EDITS, true), (16 << 10, false)] {
        let [mut ann, mut bob, _] = team(0, LEASE)?;
        ann.type_over(ROOF, "")?;
        ann.type_word(ann.text().len() as u32, &" Go on.".repeat(edits as usize / 6), false)?;
        // She also cuts many clauses that are much like it, and starts her program again.
        let others =
            String::from_iter((0..999).map(|it| format!(" The tenant shall repair {it}.")));
        ann.splice(ann.text().len() as u32, 0, &others)?;
        ann.type_over(&others, "")?;
        ann.dossier = restore(&ann.dossier.snapshot(), &ann.dossier)?;
        let (end, again) = (ann.text().len() as u32, format!(" {ROOF}"));
        if is_typed { ann.type_word(end, &again, false) } else { ann.splice(end, 0, &again) }?;
        bob.type_over(ROOF, "")?;
        meet([&mut ann, &mut bob])?;
        assert_eq!(ann.wordings(), [[""]], "the deleted clause is back, unmarked");
        ann.choose(Some(""))?;
        assert!(ann.wordings().is_empty() && !ann.text().contains("roof"));
    }
    Ok(())
}

#[test]
fn a_clause_has_still_moved_among_more_text_than_a_save_searches() {
    let is_marked = |before: usize, between: usize| {
        let [mut ann, mut bob, _] = team(0, LEASE)?;
        let [before, between] = [before, between].map(|it| format!(" {}.", "X".repeat(it)));
        ann.type_over(ROOF, "")?;
        ann.splice(ann.text().len() as u32, 0, &between)?;
        ann.type_over(&between, "")?;
        ann.splice(ann.text().len() as u32, 0, &format!(" {ROOF}{before}"))?;
        bob.type_over(ROOF, "")?;
        meet([&mut ann, &mut bob]).map(|()| !ann.wordings().is_empty())
    };
    assert!(is_marked(9, limits::MOVE_SEARCH_CHARS).expect("the edits are valid"));
    assert!(is_marked(limits::MOVE_SEARCH_CHARS, 9).expect("the edits are valid"));
    let marked = is_marked(limits::MOVE_SEARCH_CHARS + limits::PAST_CUT_CHARS, 9)
        .expect("the edits are valid");
    assert!(marked, "the deleted clause is back, unmarked");
}

#[test]
fn only_a_choice_clears_the_mark_of_a_moved_sentence_and_undo_brings_it_back() -> Result<()> {
    let [mut ann, mut bob, _] = team(0, LEASE)?;
    ann.move_before(ROOF, None)?;
    bob.type_over(" the roof", "")?;
    meet([&mut ann, &mut bob])?;
    bob.type_over("The tenant", "She")?;
    assert_eq!(bob.wordings().len(), 1);

    let choice = ann.choose(None)?;
    let mut undone = ann.clone();
    undone.unchoose(choice)?;
    assert_eq!(undone.wordings(), [[SHORTER]]);
    ann.type_over("shall", "must")?;
    assert_eq!(ann.wordings(), NONE);
    ann.move_before("The tenant must repair the roof.", Some("Rent"))?;
    assert_eq!(ann.wordings(), NONE);
    Ok(())
}

#[test]
fn a_word_that_a_moved_sentence_leaves_behind_is_offered_where_it_went() -> Result<()> {
    let [mut ann, mut bob, _] = team(0, LEASE)?;
    ann.move_before(&format!("{ROOF} "), None)?;
    bob.splice(17, 0, "not ")?;
    meet([&mut ann, &mut bob])?;
    assert!(ann.text().starts_with("not Rent is due monthly."));
    let bobs = "The tenant shall not repair the roof.";
    assert_eq!(ann.wordings(), [["Rent is due monthly."], [bobs]]);
    ann.choose(Some("Rent is due monthly."))?;
    ann.choose(Some(bobs))?;
    assert_eq!((ann.words(), ann.wordings().len()), (format!("{REST} {bobs}"), 0));
    Ok(())
}

#[test]
fn a_sentence_that_two_people_move_is_marked_until_it_is_there_once() -> Result<()> {
    for kept in 0..2 {
        let [mut ann, mut bob, _] = team(0, &format!("{LEASE} {}", "And so on. ".repeat(9)))?;
        ann.move_before(ROOF, None)?;
        bob.move_before(ROOF, Some("The rent"))?;
        meet([&mut ann, &mut bob])?;
        assert_eq!(ann.wordings(), [[""], [""]]);
        let mut survey = Survey::of(&ann.dossier);
        let collision = ann.dossier.collisions().remove(1 - kept);
        ann.rule(&collision, Ruling::Wording(&collision.wordings[0]))?;
        survey.update(&ann.dossier);
        assert_eq!((ann.text().matches(ROOF).count(), survey.places().count()), (1, 0));
    }
    Ok(())
}

#[test]
fn a_marked_sentence_takes_its_mark_along() -> Result<()> {
    for stops in 0..3 {
        let [mut ann, mut bob, _] = team(0, LEASE)?;
        ann.type_over("shall", "must")?;
        bob.type_over("shall", "may")?;
        meet([&mut ann, &mut bob])?;
        let merged = ann.text().split_inclusive('.').next().context("no sentence")?.to_owned();
        for _ in 0..stops {
            ann.move_before(&merged, Some("The rent"))?;
        }
        ann.move_before(&merged, None)?;
        meet([&mut ann, &mut bob])?;
        let meant = ["may", "must"].map(|verb| format!("{REST} {}", ROOF.replace("shall", verb)));
        let words = |text: &String| Vec::from_iter(text.split_whitespace()).join(" ");
        assert_eq!(Vec::from_iter(outcomes(&bob)?.iter().map(words)), meant, "{stops} stops");
    }
    Ok(())
}

#[test]
fn a_deleted_sentence_has_not_moved_to_another_document_that_already_had_the_same() -> Result<()> {
    let [mut ann, mut bob, _] = team(0, LEASE)?;
    let root = ann.dossier.now().documents()[0].root;
    bob.splice(17, 0, "not ")?;
    let replacements = vec![(ann.dossier.splice(root, 0, 34)?, String::new())];
    let other = Revision::Make { name: "other lease".into(), text: LEASE.into() };
    for revision in [other, Revision::Replace { root, replacements }] {
        let mut author = ann.dossier.author(&ann.signer, 0);
        author.revise(&[revision])?;
        author.seal()?.commit();
    }
    meet([&mut ann, &mut bob])?;
    let [collision] = &ann.dossier.collisions()[..] else { panic!("expected one collision") };
    assert!(collision.wordings.iter().any(|it| it.text.contains("shall not repair")));
    Ok(())
}

#[test]
fn a_move_marks_only_the_sentences_that_a_colleague_changed() -> Result<()> {
    let [mut ann, mut bob, _] = team(0, &format!("{LEASE}\nSigned today."))?;
    bob.type_over("monthly", "weekly")?;
    ann.hear(&bob)?;
    ann.move_before(&LEASE.replace("monthly", "weekly"), None)?;
    bob.type_over(" pounds", "")?;
    bob.type_over("today", "now")?;
    meet([&mut ann, &mut bob])?;
    let moved = ann.dossier.collisions().into_iter().filter(|it| it.follows_move);
    assert_eq!(Vec::from_iter(moved.map(|it| it.wordings[0].text.clone())), ["The rent is 400."]);
    Ok(())
}

#[test]
fn a_clause_that_was_typed_out_again_stays_marked_when_its_first_word_is_changed() -> Result<()> {
    let [mut ann, mut bob, _] = team(0, LEASE)?;
    ann.type_over(ROOF, "")?;
    ann.type_word(ann.text().len() as u32, &format!(" {ROOF}"), false)?;
    bob.type_over(ROOF, "")?;
    meet([&mut ann, &mut bob])?;
    bob.type_over("The tenant", "She")?;
    assert_eq!(bob.wordings().len(), 1, "typing cleared the mark");
    bob.choose(None)?;
    assert_eq!(bob.wordings(), NONE);
    Ok(())
}
