//! What happens around the one choice: before it, instead of it, and after it.

use anyhow::{Context, Result};
use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use tideline_core::{Attribute, Change, Edit, Move, Op, Spans, Styling, graph::Effect};
use tideline_core_tests::delivery::restore;

use super::{
    intents::{Action, NEW},
    office,
};
use crate::{seeds, writer::Writer};

const CLAUSES: [&str; 4] =
    ["Rent", "The term is 52 weeks.", "Notice is 90 days, in writing.", "Law"];
const MOVE_UP: Action = Action::Move(2, 1, 1);
const CHANGED: &str = "Notice is 60 days, in writing.";

fn team(salt: u8) -> Result<[Writer; 3]> {
    office(salt, &CLAUSES.map(|it| ("number 0".into(), it.into())).into())
}

/// Ann, once she has moved a clause up while Bob changed its figure and gave it a sub-clause; and Bob.
fn crossed() -> Result<[Writer; 2]> {
    let [_, mut ann, mut bob] = team(0)?;
    ann.perform(MOVE_UP)?;
    bob.type_over("90", "60")?;
    bob.perform(Action::SubClause(2))?;
    ann.hear(&bob)?;
    Ok([ann, bob])
}

impl Writer {
    /// The lines, with each sub-clause indented. Every one must be numbered.
    fn clauses(&self) -> Vec<String> {
        let indented = |(style, text): (String, String)| match style.as_str() {
            "number 0" => text,
            "number 1" => format!("  {text}"),
            _ => format!("{style}? {text}"),
        };
        self.reading().into_iter().map(indented).collect()
    }

    fn offers(&self) -> Vec<Vec<String>> {
        self.cards().into_iter().map(|it| it.1).collect()
    }

    fn comment_on(&mut self, words: &str) -> Result<()> {
        let at = self.text().find(words).context("no such words")? as u32;
        let char = |at| self.dossier.char_at(self.notes_root(), at).context("beyond the text");
        let (first, last) = (char(at)?, char(at + words.len() as u32 - 1)?);
        let mut author = self.dossier.author(&self.signer, 0);
        author.comment([first, last], words.into())?;
        author.seal()?.commit();
        Ok(())
    }

    /// What each comment was made on, with the text that it is on now and the number of its line.
    fn comments(&self) -> Vec<(String, String, usize)> {
        let (dossier, root) = (&self.dossier, self.notes_root());
        let mut all = Vec::from_iter(dossier.now().threads().into_iter().map(|it| {
            let [at, last] = [it.first, it.last].map(|it| dossier.position_of(it));
            let quote = dossier.text_at(root, at..last + u32::from(dossier.now().shows(it.last)));
            (it.remarks[0].text.into(), quote, dossier.text_at(root, 0..at).matches('\n').count())
        }));
        all.sort();
        all
    }

    fn words_with(&self, attribute: Attribute) -> Vec<String> {
        let spans = self.dossier.now().spans(self.notes_root());
        let slots = spans.iter().filter(|it| it.0 == attribute).map(|it| it.1);
        slots.map(|it| self.dossier.text_at(self.notes_root(), it.start - 1..it.end - 1)).collect()
    }
}

fn settled() -> [String; 5] {
    [CLAUSES[0], CHANGED, &format!("  {NEW}"), CLAUSES[1], CLAUSES[3]].map(String::from)
}

#[test]
fn one_choice_settles_a_move_however_it_was_made() -> Result<()> {
    let ways: [fn(&mut Writer) -> Result<()>; 4] = [
        |ann| {
            ann.add_lines(1, &[ann.reading().remove(2)], false).and_then(|()| ann.drop_lines(3, 1))
        },
        |ann| ann.perform(Action::Move(2, 1, 4)).and_then(|()| ann.perform(Action::Move(3, 1, 1))),
        |ann| {
            let (at, length) =
                (ann.text().find("Notice").context("gone")? as u32, CLAUSES[2].len() as u32);
            let paste = Change { at: 4, delete: 0, insert: format!("\n{}", CLAUSES[2]) };
            let cut = Change { at, delete: length + 1, insert: String::new() };
            ann.change(&[paste, cut], &Spans::default(), Styling::ByLine)
        },
        // She cuts only its words, pastes them into a new item, and deletes the empty one.
        |ann| {
            ann.type_over(CLAUSES[2], "")?;
            ann.add_lines(1, &[("number 0".into(), String::new())], true)?;
            ann.restyled_splice(5, 0, CLAUSES[2], &[])?;
            ann.drop_lines(3, 1)
        },
    ];
    for (index, way) in ways.into_iter().enumerate() {
        let [_, mut ann, mut bob] = team(0)?;
        way(&mut ann)?;
        bob.type_over("90", "60")?;
        bob.perform(Action::SubClause(2))?;
        ann.hear(&bob)?;
        assert_eq!(
            ann.cards(),
            [(CLAUSES[2].into(), vec![format!("{CHANGED}\n{NEW}")])],
            "way {index}"
        );
        ann.use_theirs(&bob)?;
        assert_eq!((ann.clauses(), ann.cards()), (settled().into(), vec![]), "way {index}");
    }
    Ok(())
}

#[test]
fn the_clauses_beside_the_old_place_are_marked_only_if_they_are_in_dispute_themselves() -> Result<()>
{
    for is_disputed in [false, true] {
        let [_, mut ann, mut bob] = team(0)?;
        ann.perform(Action::Move(2, 1, 4))?;
        bob.type_over("52", "26")?;
        bob.type_over("90", "60")?;
        let (old, new) = if is_disputed { ("52", "13") } else { ("Law", "Courts") };
        ann.type_over(old, new)?;
        ann.hear(&bob)?;
        assert_eq!(ann.cards().len(), 1 + usize::from(is_disputed), "{:?}", ann.cards());
        ann.use_theirs(&bob)?;
        assert_eq!(ann.clauses()[3], CHANGED);
        assert!(ann.clauses()[1].ends_with("weeks."));
        assert_eq!(ann.cards().len(), usize::from(is_disputed), "{:?}", ann.cards());
    }
    Ok(())
}

#[test]
fn a_clause_that_is_put_back_where_it_was_gets_a_colleagues_words_once() -> Result<()> {
    for (salt, old, new) in [(0, "90", "60"), (1, "90", "60"), (2, "writing.", "writing. Or not.")]
    {
        let [_, mut ann, mut bob] = team(salt)?;
        let clause = ann.reading().remove(2);
        ann.drop_lines(2, 1)?;
        ann.add_lines(2, &[clause], true)?;
        bob.type_over(old, new)?;
        ann.hear(&bob)?;
        ann.choose(Some(&bob.reading()[2].1))?;
        assert_eq!((ann.clauses(), ann.cards()), (bob.clauses(), vec![]));
    }
    Ok(())
}

#[test]
fn a_clause_of_one_short_word_has_moved_too() -> Result<()> {
    let [_, mut ann, mut bob] = team(0)?;
    ann.perform(Action::Move(3, 1, 1))?;
    bob.type_word(bob.text().len() as u32, "s", false)?;
    ann.hear(&bob)?;
    ann.use_theirs(&bob)?;
    assert_eq!(ann.clauses(), ["Rent", "Laws", CLAUSES[1], CLAUSES[2]]);
    assert_eq!(ann.cards(), []);
    Ok(())
}

#[test]
fn what_the_mover_has_written_in_the_clause_since_is_kept() -> Result<()> {
    let [_, mut ann, mut bob] = team(0)?;
    ann.perform(MOVE_UP)?;
    ann.type_over("writing.", "person. Or by post.")?;
    bob.type_over("90", "60")?;
    ann.hear(&bob)?;
    ann.choose(Some("Notice is 60 days, in person. Or by post."))?;
    assert_eq!(
        ann.clauses(),
        ["Rent", "Notice is 60 days, in person. Or by post.", CLAUSES[1], "Law"]
    );
    assert_eq!(ann.cards(), []);
    Ok(())
}

#[test]
fn comments_formats_and_footnotes_go_with_the_clause() -> Result<()> {
    let [_, mut ann, mut bob] = team(0)?;
    ann.comment_on("Notice")?;
    ann.perform(MOVE_UP)?;
    assert_eq!(ann.comments(), [("Notice".into(), "Notice".into(), 1)]);
    bob.type_over("90", "60*")?;
    bob.give("*", Attribute::NOTE, "label")?;
    bob.give("writing", Attribute::BOLD, "1")?;
    bob.perform(Action::SubClause(2))?;
    ["60* days", "agent"].into_iter().try_for_each(|words| bob.comment_on(words))?;
    ann.hear(&bob)?;
    assert_eq!(ann.cards().len(), 1);
    ann.use_theirs(&bob)?;
    bob.hear(&ann)?;
    ann.dossier = restore(&ann.dossier.snapshot(), &ann.dossier)?;
    for writer in [ann, bob] {
        let places = [("60* days", 1), ("Notice", 1), ("agent", 2)];
        assert_eq!(
            writer.comments(),
            places.map(|(words, line)| (words.into(), words.into(), line))
        );
        assert_eq!(
            [Attribute::NOTE, Attribute::BOLD].map(|it| writer.words_with(it)),
            [["*"], ["writing"]]
        );
        assert_eq!(writer.cards(), []);
    }
    Ok(())
}

#[test]
fn keeping_the_clause_as_it_reads_clears_stray_words_and_deletes_no_whole_clause() -> Result<()> {
    let [mut ann, mut bob] = crossed()?;
    ann.choose(None)?;
    assert_eq!(ann.clauses(), ["Rent", CLAUSES[2], CLAUSES[1], &format!("  {NEW}"), "Law"]);
    bob.hear(&ann)?;
    bob.type_over("agent", "owner")?;
    assert_eq!(bob.offers(), [["number 1", "number 0"]], "it is under another clause");
    Ok(())
}

#[test]
fn a_wording_of_ones_own_clears_the_old_place_too() -> Result<()> {
    let [mut ann, _] = crossed()?;
    ann.rewrite("Notice is 75 days.")?;
    assert_eq!(
        ann.clauses(),
        ["Rent", "Notice is 75 days.", CLAUSES[1], &format!("  {NEW}"), "Law"]
    );
    assert_eq!(ann.offers(), [["number 1", "number 0"]], "it is under another clause");
    Ok(())
}

#[test]
fn undo_brings_back_the_text_and_the_one_mark() -> Result<()> {
    let ways: [fn(&mut Writer) -> Result<()>; 3] = [
        |bob| bob.type_over("90", "60").and_then(|()| bob.perform(Action::SubClause(2))),
        |bob| bob.perform(Action::Drop(2)),
        |bob| bob.perform(Action::Rewrite(2)),
    ];
    for (index, way) in ways.into_iter().enumerate() {
        let [_, mut ann, mut bob] = team(0)?;
        ann.perform(MOVE_UP)?;
        way(&mut bob)?;
        ann.hear(&bob)?;
        let (before, mut after) = ((ann.clauses(), ann.cards()), None);
        for _ in 0..3 {
            let choice = ann.choose(Some(&before.1[0].1[0]))?;
            assert_eq!(
                (&ann.clauses(), ann.cards()),
                (&*after.get_or_insert(ann.clauses()), vec![]),
                "way {index}"
            );
            ann.unchoose(choice)?;
            assert_eq!((ann.clauses(), ann.cards()), before, "way {index}");
        }
    }
    Ok(())
}

#[test]
fn undo_takes_back_the_formats_that_the_choice_carried() -> Result<()> {
    // The words that had the attribute at first, those that Bob formats, and the value that he gives them.
    let ways = [
        (Attribute::BOLD, "Law", "writing", "1"),
        (Attribute::BOLD, "Law", "is 60 days", "1"),
        (Attribute::BOLD, "Notice is ", "Notice is ", ""),
        (Attribute::ITALIC, CLAUSES[2], "is 60 days", ""),
        (Attribute::STRIKE, "Law", CHANGED, "1"),
        (Attribute::LINK, "writing", "in writing", "https://example.org/"),
        (Attribute::PARAGRAPH, "", "", ""),
    ];
    for (way, to) in ways.into_iter().flat_map(|it| [0, 1, 4].map(|to| (it, to))) {
        let (attribute, old, new, value) = way;
        let [_, mut ann, mut bob] = team(0)?;
        ann.give(old, attribute, "1")?;
        bob.hear(&ann)?;
        ann.perform(Action::Move(2, 1, to))?;
        ann.give(old, attribute, "1")?;
        bob.type_over("90", "60")?;
        match attribute {
            Attribute::PARAGRAPH => bob.perform(Action::Heading(2))?,
            _ => bob.give(new, attribute, value)?,
        }
        ann.hear(&bob)?;
        let (before, mut chosen) = ((ann.looks(), ann.cards()), None);
        for _ in 0..3 {
            let choice = ann.choose(Some(CHANGED))?;
            assert_eq!(&ann.looks(), chosen.get_or_insert(ann.looks()), "{way:?} to {to}");
            ann.unchoose(choice)?;
            assert_eq!((ann.looks(), ann.cards()), before, "{way:?} to {to}");
        }
        bob.hear(&ann)?;
        bob.choose(Some(CHANGED))?;
        assert_eq!(Some(bob.looks()), chosen, "{way:?} to {to}");
    }
    Ok(())
}

#[test]
fn a_line_that_is_moved_to_the_top_has_its_style_after_a_snapshot() -> Result<()> {
    let [_, mut ann, _] = team(0)?;
    ann.perform(Action::Heading(0))?;
    ann.perform(Action::Move(2, 1, 0))?;
    ann.dossier = restore(&ann.dossier.snapshot(), &ann.dossier)?;
    assert_eq!(ann.clauses(), [CLAUSES[2], "heading 1? Rent", CLAUSES[1], "Law"]);
    Ok(())
}

#[test]
fn undo_keeps_what_has_been_formatted_since_and_leaves_the_rest_on_offer() -> Result<()> {
    let [_, mut ann, mut bob] = team(0)?;
    ann.perform(MOVE_UP)?;
    bob.type_over("90", "60")?;
    bob.give("in writing", Attribute::BOLD, "1")?;
    ann.hear(&bob)?;
    let choice = ann.choose(Some(CHANGED))?;
    bob.hear(&ann)?;
    bob.give("days, in ", Attribute::BOLD, "1")?;
    ann.hear(&bob)?;
    ann.unchoose(choice)?;
    assert_eq!(ann.words_with(Attribute::BOLD), ["days, in "]);
    ann.choose(None)?;
    assert_eq!(ann.offers(), [["", "1"]]);
    Ok(())
}

#[test]
fn what_a_colleague_does_after_the_choice_unaware_of_it_is_offered_in_turn() -> Result<()> {
    let [mut ann, mut bob] = crossed()?;
    ann.use_theirs(&bob)?;
    bob.type_over("0 days", "5 days")?;
    bob.type_over("agent", "owner")?;
    ann.hear(&bob)?;
    assert_eq!(ann.cards().len(), 1, "{:?}", ann.cards());
    ann.use_theirs(&bob)?;
    assert_eq!(ann.clauses(), settled().map(|it| it.replace("60", "65").replace("agent", "owner")));
    assert_eq!(ann.cards(), []);
    Ok(())
}

#[test]
fn words_that_a_colleague_goes_on_typing_once_the_move_has_reached_them_go_too() -> Result<()> {
    let [_, mut ann, mut bob] = team(0)?;
    ann.perform(MOVE_UP)?;
    bob.type_over("writing.", "writing. Or by")?;
    bob.hear(&ann)?;
    bob.type_word(bob.text().find("\nLaw").context("gone")? as u32, " post.", false)?;
    bob.choose(Some("Notice is 90 days, in writing. Or by post."))?;
    assert_eq!(
        bob.clauses(),
        ["Rent", "Notice is 90 days, in writing. Or by post.", CLAUSES[1], "Law"]
    );
    assert_eq!(bob.cards(), []);
    Ok(())
}

#[test]
fn two_figures_for_one_moved_clause_are_each_offered_and_never_run_together() -> Result<()> {
    let [mut cy, mut ann, mut bob] = team(0)?;
    ann.perform(MOVE_UP)?;
    bob.type_over("90", "60")?;
    cy.type_over("90", "75")?;
    ann.hear(&bob)?;
    ann.hear(&cy)?;
    assert_eq!(ann.wordings(), [[CHANGED, "Notice is 75 days, in writing."]]);
    ann.choose(Some(CHANGED))?;
    assert_eq!(
        (ann.clauses(), ann.cards()),
        (["Rent", CHANGED, CLAUSES[1], "Law"].map(String::from).into(), vec![])
    );
    Ok(())
}

#[test]
fn two_who_choose_at_once_double_nothing_unmarked() -> Result<()> {
    let [mut ann, mut bob] = crossed()?;
    bob.hear(&ann)?;
    ann.use_theirs(&bob)?;
    bob.use_theirs(&bob.clone())?;
    ann.hear(&bob)?;
    for _ in 0..3 {
        let Some(collision) = ann.dossier.collisions().into_iter().next() else { break };
        ann.choose(Some(&collision.wordings[0].text))?;
    }
    assert_eq!((ann.clauses(), ann.cards()), (settled().into(), vec![]));
    Ok(())
}

#[test]
fn a_change_and_a_comment_go_back_with_a_clause_whose_move_is_excluded() -> Result<()> {
    let [mut cy, mut ann, mut bob] = team(0)?;
    ann.perform(MOVE_UP)?;
    bob.hear(&ann)?;
    bob.comment_on("writing")?;
    bob.type_over("90", "60")?;
    cy.remove(&ann)?;
    cy.hear(&bob)?;
    assert_eq!(cy.comments(), [("writing".into(), "writing".into(), 2)]);
    assert_eq!(cy.cards(), [(CLAUSES[2].into(), vec![CHANGED.into()])]);
    cy.use_theirs(&bob)?;
    assert_eq!(cy.clauses(), ["Rent", CLAUSES[1], CHANGED, "Law"]);
    assert_eq!(cy.cards(), []);
    Ok(())
}

#[test]
fn a_style_is_offered_for_a_moved_line_that_is_indented_and_follows_many_dropped_ones() -> Result<()>
{
    let mut lines = vec![(String::new(), "Terms".to_owned()); 2];
    lines.extend((0..40).map(|nth| (format!("heading {}", 1 + nth % 2), format!("Part {nth}"))));
    lines.push((String::new(), "  Law".into()));
    let [mut cy, mut ann, mut bob] = office(0, &lines)?;
    cy.drop_lines(2, 40)?;
    ann.hear(&cy)?;
    bob.hear(&cy)?;
    ann.perform(MOVE_UP)?;
    bob.perform(Action::Heading(2))?;
    ann.hear(&bob)?;
    ann.use_theirs(&bob)?;
    assert_eq!(ann.clauses(), ["? Terms", "heading 1?   Law", "? Terms"]);
    assert_eq!(ann.cards(), []);
    Ok(())
}

#[test]
fn a_choice_that_is_excluded_leaves_the_mark_as_it_was() -> Result<()> {
    let [mut cy, mut ann, mut bob] = team(0)?;
    cy.perform(MOVE_UP)?;
    bob.type_over("90", "60")?;
    cy.hear(&bob)?;
    let before = (cy.clauses(), cy.cards());
    ann.hear(&cy)?;
    ann.use_theirs(&bob)?;
    cy.remove(&ann)?;
    cy.hear(&ann)?;
    assert_eq!((cy.clauses(), cy.cards()), before);
    Ok(())
}

#[test]
fn false_notes_are_read_alike_everywhere_and_hide_no_honest_move() -> Result<()> {
    for seed in seeds(20) {
        let dice = &mut ChaCha8Rng::seed_from_u64(seed);
        let [mut cy, mut ann, mut eve] = team(seed as u8)?;
        eve.perform(Action::Move(dice.random_range(0..2), 1, 4))?;
        ann.perform(MOVE_UP)?;
        cy.type_over("90", "60")?;
        let mut other = eve.clone();
        other.hear(&cy)?;
        other.hear(&ann)?;
        let graph = other.dossier.graph().clone();
        let deletes =
            |op: &Op| matches!(graph.piece(*op).effect(), Effect::Edit(Edit::Delete { .. }));
        let cuts = Vec::from_iter((0..graph.end().0).map(Op).filter(deletes));
        for _ in 0..200 {
            let [first, last, start] = [(); 3].map(|()| dice.random_range(1..graph.char_count()));
            let copy = start..dice.random_range(start..graph.origin(start).1.end) + 1;
            let cut = *cuts.choose(dice).context("no cut")?;
            other.sign(&Edit::MovedLines(Move { first: first - 1, last, cut, copy }))?;
        }
        let mut honest = ann.clone();
        honest.hear(&cy)?;
        honest.hear(&eve)?;
        ann.hear(&other)?;
        cy.hear(&other)?;
        assert_eq!((ann.cards(), cy.cards()), (honest.cards(), honest.cards()), "seed {seed}");
    }
    Ok(())
}

#[test]
fn a_flood_of_true_notes_uses_up_only_its_authors_steps() -> Result<()> {
    let [mut cy, mut ann, mut eve] = team(0)?;
    eve.add_lines(4, &[(String::new(), "Long. ".repeat(2000))], true)?;
    cy.hear(&eve)?;
    eve.perform(Action::Move(4, 1, 3))?;
    let graph = eve.dossier.graph();
    let mut edits = graph.pieces(Op(0)..graph.end()).filter_map(|it| it.edit());
    let note = edits.find(|it| matches!(it, Edit::MovedLines(_))).context("no note")?;
    drop(edits);
    (0..2000).try_for_each(|_| eve.sign(&note))?;
    ann.perform(MOVE_UP)?;
    cy.type_over("90", "60")?;
    cy.type_over("Long", "Short")?;
    cy.hear(&ann)?;
    cy.hear(&eve)?;
    let cards = cy.cards();
    assert!(cards.contains(&(CLAUSES[2].into(), vec![CHANGED.into()])));
    let long = cards.iter().filter(|it| it.0.starts_with("Long."));
    assert_eq!(long.count(), 1, "the same lines are offered once");
    Ok(())
}
