//! A wording that the merge has left no trace of is marked, and on offer.

use anyhow::{Context, Result};
use tideline_core::{Ruling, Survey, limits};

use crate::{
    collisions::{NONE, meet, team},
    seeds,
    writer::Writer,
};

const CLAUSE: &str = "The tenant shall not sublet the flat. ";
const BENS: &str = "The tenant shall sublet the flat.";

fn lease() -> String {
    format!("Rent is due monthly. {CLAUSE}Pets are allowed. Keys are kept by the agent. ")
}

impl Writer {
    /// Chooses the wording that holds some text, in the first collision that has one.
    fn choose_with(&mut self, text: &str) -> Result<tideline_core::Op> {
        let collisions = self.dossier.collisions();
        let mut all = collisions.iter().flat_map(|it| it.wordings.iter().map(move |one| (it, one)));
        let (collision, wording) =
            all.find(|it| it.1.text.contains(text)).context("not offered")?;
        self.rule(collision, Ruling::Wording(wording))
    }

    fn move_clause(&mut self) -> Result<()> {
        let is_first = self.text().starts_with(CLAUSE);
        self.type_over(CLAUSE, "")?;
        self.splice(if is_first { self.text().len() as u32 } else { 0 }, 0, CLAUSE)
    }
}

#[test]
fn a_word_deleted_from_a_clause_that_is_deleted_or_moved_unnoticed_is_offered() -> Result<()> {
    let ways: [fn(&mut Writer) -> Result<()>; 7] = [
        |ann| ann.type_over(CLAUSE, ""),
        |ann| ann.backspace(CLAUSE).map(drop),
        |ann| ann.type_over(&lease(), ""),
        |ann| ann.type_over("shall not sublet", "should not let"),
        |ann| ann.type_over(CLAUSE, "").and_then(|()| ann.type_word(0, CLAUSE, false)),
        |ann| (0..=limits::MOVES_FOLLOWED).try_for_each(|_| ann.move_clause()),
        |ann| {
            ann.splice(32, 0, &"x".repeat(5000))?;
            ann.splice(32, 5000, "")?;
            ann.move_clause()
        },
    ];
    for (index, way) in ways.into_iter().enumerate() {
        let [mut ann, mut ben, mut cy] = team(0, &lease())?;
        way(&mut ann)?;
        ben.type_over(" not", "")?;
        let mut survey = Survey::of(&ann.dossier);
        meet([&mut ann, &mut ben, &mut cy])?;
        survey.update(&ann.dossier);
        assert_eq!(survey.places().count(), 1, "way {index}");

        let mut typist = cy.clone();
        typist.splice(cy.dossier.collisions()[0].positions.start, 0, "So. Well, ")?;
        assert!(typist.wordings().concat().iter().any(|it| it.contains(BENS)), "way {index}");
        cy.choose(None)?;
        assert_eq!((cy.text(), cy.wordings().len()), (ann.text(), 0), "way {index}");

        let choice = ann.choose_with(BENS)?;
        assert!(ann.text().contains(BENS) && ann.wordings().is_empty(), "way {index}");
        ann.unchoose(choice)?;
        assert!(ann.wordings().concat().iter().any(|it| it.contains(BENS)), "way {index}");
    }
    Ok(())
}

#[test]
fn two_people_who_both_just_delete_a_clause_get_no_mark() -> Result<()> {
    let more = format!("{CLAUSE}Pets are allowed. ");
    for (anns, bens) in
        [(CLAUSE, CLAUSE), (CLAUSE.trim(), CLAUSE), (&more, CLAUSE), (" not", "not ")]
    {
        let [mut ann, mut ben, _] = team(0, &lease())?;
        ann.type_over(anns, "")?;
        ben.backspace(bens)?;
        meet([&mut ann, &mut ben])?;
        // Between them, the last two delete both spaces, which neither did.
        assert_eq!(ann.wordings().len(), usize::from(anns == " not"), "{anns:?} and {bens:?}");
    }
    Ok(())
}

#[test]
fn two_choices_that_delete_each_others_wording_collide_even_if_no_text_is_left() -> Result<()> {
    let (fee, anns, bens) = ("The fee is 400.", "Nothing is owed by Ann.", "Ben must pay 900.");
    let texts = [format!("Rent is due. {fee} Pets are allowed."), fee.into()];
    for (seed, text) in seeds(4).flat_map(|seed| texts.iter().map(move |it| (seed, it))) {
        let [mut ann, mut ben, _] = team(seed, text)?;
        ann.type_over(fee, anns)?;
        ben.type_over(fee, bens)?;
        meet([&mut ann, &mut ben])?;
        ann.choose_with(anns)?;
        ben.choose_with(bens)?;
        meet([&mut ann, &mut ben])?;
        for kept in [anns, bens] {
            let mut chooser = ann.clone();
            chooser.choose_with(kept)?;
            assert_eq!((chooser.text(), chooser.wordings().len()), (text.replace(fee, kept), 0));
        }
    }
    Ok(())
}

#[test]
fn a_clause_that_stood_twice_is_offered_if_two_people_each_delete_one_copy() -> Result<()> {
    for is_restored in [false, true] {
        let text = if is_restored { lease().replace(CLAUSE, "") } else { lease() };
        let [mut ann, mut ben, mut dee] = team(0, &text)?;
        if is_restored {
            dee.splice(21, 0, CLAUSE)?;
            ann.remove(&dee)?;
            meet([&mut ann, &mut ben, &mut dee])?;
            ann.restore_all(&dee)?;
            ben.restore_all(&dee)?;
        } else {
            ann.move_clause()?;
            ben.type_over(CLAUSE, "")?;
            ben.splice(ben.text().len() as u32, 0, CLAUSE)?;
        }
        meet([&mut ann, &mut ben])?;
        assert_eq!(ann.wordings(), [[""], [""]]);
        let mut survey = Survey::of(&ann.dossier);
        for (index, chooser) in [&mut ann, &mut ben].into_iter().enumerate() {
            let collision = chooser.dossier.collisions().remove(index);
            chooser.rule(&collision, Ruling::Wording(&collision.wordings[0]))?;
            assert_eq!(
                (chooser.text().matches("sublet").count(), chooser.wordings().len()),
                (1, 0)
            );
        }
        survey.update(&ann.dossier);
        meet([&mut ann, &mut ben])?;
        survey.update(&ann.dossier);
        assert!(survey.places().eq(Survey::of(&ann.dossier).places()));
        ann.choose_with(CLAUSE.trim())?;
        assert_eq!(ann.wordings(), NONE);
        assert_eq!(ann.text().matches(CLAUSE.trim()).count(), 1);
    }
    Ok(())
}

#[test]
fn a_loss_is_marked_however_many_sentences_are_written_into_it() -> Result<()> {
    for sentences in [0, 5, 2 * limits::CUT_SENTENCES] {
        let [mut ann, mut ben, _] = team(0, &lease())?;
        ann.type_over("tenant ", "")?;
        ann.type_over("sublet ", "")?;
        ben.type_over("sublet ", "")?;
        meet([&mut ann, &mut ben])?;
        assert_eq!(ann.wordings().len(), 1);
        let mut survey = Survey::of(&ann.dossier);
        let at = ann.text().find("not").context("no such text")? as u32;
        ann.splice(at, 0, &"Go on. ".repeat(sentences))?;
        survey.update(&ann.dossier);
        assert_eq!(survey.places().count(), 1, "{sentences} sentences");
        ann.choose(None)?;
        assert_eq!(ann.wordings(), NONE);
    }
    Ok(())
}

/// Ann and Ben, once each has restored Dee's passage while apart, and they have met.
fn restored_twice(write: impl Fn(&mut Writer) -> Result<()>) -> Result<[Writer; 2]> {
    let [mut ann, mut ben, mut dee] = team(0, "Terms.\n")?;
    write(&mut dee)?;
    ann.remove(&dee)?;
    meet([&mut ann, &mut ben, &mut dee])?;
    ann.restore_all(&dee)?;
    ben.restore_all(&dee)?;
    let mut survey = Survey::of(&ann.dossier);
    assert_eq!(survey.places().count(), 0);
    meet([&mut ann, &mut ben])?;
    survey.update(&ann.dossier);
    assert!(survey.places().eq(Survey::of(&ann.dossier).places()));
    Ok([ann, ben])
}

#[test]
fn all_of_a_long_passage_that_two_people_restore_is_marked() -> Result<()> {
    // The last is longer than one note can stand for, and the typed one is in no one insertion.
    for (sentences, is_typed) in [(300, false), (20, true), (500, false)] {
        let passage = CLAUSE.repeat(sentences);
        let [ann, _] = restored_twice(|dee| match is_typed {
            true => dee.type_word(7, &passage, false),
            false => dee.splice(7, 0, &passage),
        })?;
        let marked = Survey::of(&ann.dossier).places().count();
        assert_eq!(marked, 2 * sentences, "the end of the passage stands twice, unmarked");
    }
    Ok(())
}

#[test]
fn each_sentence_of_a_long_passage_that_stands_twice_is_settled_by_itself() -> Result<()> {
    const SENTENCES: usize = 30;
    let passage = String::from_iter((0..SENTENCES).map(|it| format!("Clause {it} holds. ")));
    let [mut ann, mut ben] = restored_twice(|dee| dee.splice(7, 0, &passage))?;
    let mut survey = Survey::of(&ann.dossier);
    let mut marked = |writer: &Writer| {
        survey.update(&writer.dossier);
        assert!(survey.places().eq(Survey::of(&writer.dossier).places()));
        survey.places().count()
    };
    for (index, chooser) in [(20, &mut ann), (SENTENCES + 20, &mut ben)] {
        let collision = chooser.dossier.collisions().remove(index);
        chooser.rule(&collision, Ruling::Wording(&collision.wordings[0]))?;
        assert_eq!(chooser.text().matches("Clause 20 ").count(), 1);
    }
    assert_eq!(marked(&ann), 2 * SENTENCES - 2);
    ann.choose(None)?;
    assert_eq!(marked(&ann), 2 * SENTENCES - 3);

    // Each has deleted the copy that the other meant to keep.
    meet([&mut ann, &mut ben])?;
    marked(&ann);
    ann.choose_with("Clause 20 holds.")?;
    marked(&ann);
    assert_eq!(ann.text().matches("Clause 20 ").count(), 1);
    Ok(())
}

#[test]
fn a_clause_that_one_deletes_while_another_replaces_it_in_other_words_is_marked() -> Result<()> {
    const NEW: &str = "Lodgers need our consent.";
    let ways: [fn(&mut Writer) -> Result<()>; 5] = [
        |ann| ann.type_over(CLAUSE.trim(), NEW),
        |ann| ann.type_over(CLAUSE, &format!("{NEW} ")),
        |ann| ann.splice(21, CLAUSE.len() as u32, &format!("{NEW} ")),
        |ann| ann.backspace(CLAUSE).and_then(|at| ann.type_word(at, &format!("{NEW} "), false)),
        |ann| ann.splice(59, 0, &format!("{NEW} ")).and_then(|()| ann.type_over(CLAUSE, "")),
    ];
    for (index, way) in ways.into_iter().enumerate() {
        let [mut ann, mut ben, mut cy] = team(0, &lease())?;
        way(&mut ann)?;
        ben.type_over(CLAUSE, "")?;
        let bens = ben.words();
        let mut survey = Survey::of(&ann.dossier);
        meet([&mut ann, &mut ben, &mut cy])?;
        survey.update(&ann.dossier);
        assert_eq!(survey.places().count(), 1, "way {index}: {}", ann.text());

        cy.type_over("consent.", &format!("leave. {}", "Go on. ".repeat(5)))?;
        assert!(!cy.wordings().is_empty(), "way {index}: typing cleared the mark");
        ben.choose(None)?;
        assert_eq!((ben.text(), ben.wordings().len()), (ann.text(), 0), "way {index}");
        let without = ann.wordings().concat().into_iter().find(|it| !it.contains(NEW));
        ann.choose(Some(&without.context("the deletion is not offered")?))?;
        assert_eq!((ann.words(), ann.wordings().len()), (bens, 0), "way {index}");
    }
    Ok(())
}

#[test]
fn a_replacement_is_marked_though_its_author_has_just_retyped_a_like_clause() -> Result<()> {
    const NEW: &str = "Lodgers1 need our consent.";
    let [pier, crane] = ["pier", "crane"].map(|it| format!("The {it} costs 500 crowns a month."));
    let like = pier.replace("500", "Lodgers0");
    // He retypes the like clause, or writes it afresh, or leaves it alone.
    for (replaced, written) in [(pier.len(), like.clone()), (0, like + " "), (0, String::new())] {
        let text = format!("{pier} Clause 0 stays here. {crane} Clause 1 stays here.");
        let [mut ann, mut ben, mut cy] = team(0, &text)?;
        ann.type_over(&crane, "")?;
        ben.splice(0, replaced as u32, &written)?;
        let at = ben.text().find(&crane).context("no such clause")?;
        ben.splice(at as u32, crane.len() as u32, NEW)?;
        meet([&mut ann, &mut ben, &mut cy])?;
        let collisions = ann.dossier.collisions();
        let marked = collisions.iter().find(|it| it.positions.contains(&(at as u32)));
        let marked = marked.context("the replacement is unmarked")?;
        assert!(replaced == 0 || collisions.len() == 1, "the retyped clause is marked");
        ann.rule(marked, Ruling::Wording(&marked.wordings[0]))?;
        let without = ben.words().replace(&format!("{NEW} "), "");
        assert_eq!(ann.words(), without, "the deletion is not offered");
    }
    Ok(())
}

#[test]
fn two_who_delete_a_clause_get_no_mark_for_what_else_is_written_beside_it() -> Result<()> {
    let [mut ann, mut ben, mut cy] = team(0, &lease())?;
    cy.splice(21, 0, "Lodgers need our consent. ")?;
    ann.hear(&cy)?;
    ann.type_over(CLAUSE, "")?;
    ann.type_over("Pets", "Cats")?;
    ben.type_over(CLAUSE, "")?;
    meet([&mut ann, &mut ben])?;
    ben.type_word(47, "Dogs are not. ", false)?;
    assert_eq!(ben.wordings(), NONE);
    Ok(())
}

#[test]
fn a_deleted_clause_is_marked_though_its_move_is_too_long_to_follow() -> Result<()> {
    let ways: [fn(&mut Writer) -> Result<()>; 2] = [
        |ann| (0..=limits::MOVES_FOLLOWED).try_for_each(|_| ann.move_clause()),
        |ann| {
            ann.splice(32, 0, &"x".repeat(100_000))?;
            ann.splice(32, 100_000, "")?;
            ann.move_clause()
        },
    ];
    for (index, way) in ways.into_iter().enumerate() {
        let [mut ann, mut ben, _] = team(0, &lease())?;
        way(&mut ann)?;
        assert_eq!(ann.wordings(), NONE);
        ben.type_over(CLAUSE, "")?;
        meet([&mut ann, &mut ben])?;
        assert_eq!(ann.wordings().len(), 1, "way {index}: the deleted clause is back, unmarked");
        ann.choose(None)?;
        assert_eq!(ann.wordings(), NONE);
    }
    Ok(())
}
