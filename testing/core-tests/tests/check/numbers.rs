//! A list that two people change at once has the numbers that they meant, or else the line is marked.

use anyhow::{Context, Result};
use tideline_core::{Attribute, Change, Edit, Format, Growth, Op, Ruling, Spans, Styling};

use crate::{
    collisions::{meet, team},
    unseen_formats::marked,
    writer::Writer,
};

const TERMS: &str = "Terms follow.\nPay rent.\nMend it.\nKeep no pets.\nSigned today.";
const ITEMS: [&str; 3] = ["Pay", "Mend", "Keep"];

type Work<'a> = &'a dyn Fn(&mut Writer) -> Result<()>;

impl Writer {
    /// Styles, in one edit, the lines that begin with some words.
    fn style(&mut self, beginnings: &[&str], style: &str) -> Result<()> {
        self.change(&[], &self.spans_for(beginnings, style)?, Styling::BySlot)
    }

    fn spans_for(&self, beginnings: &[&str], style: &str) -> Result<Spans> {
        let mut spans = Spans::default();
        for words in beginnings {
            let slot = self.text().find(words).context("no such text")? as u32;
            spans.set(Attribute::PARAGRAPH, slot..slot + 1, style);
        }
        Ok(spans)
    }

    /// Replaces what follows some words, as a command does.
    fn put_after(&mut self, words: &str, old: &str, new: &str) -> Result<()> {
        let at = self.text().find(&format!("{words}{old}")).context("no such text")? + words.len();
        let change = Change { at: at as u32, delete: old.len() as u32, insert: new.into() };
        self.change(&[change], &Spans::default(), Styling::ByLine)
    }

    /// The style of each line.
    fn styles(&self) -> String {
        Vec::from_iter(self.lines().iter().filter_map(|it| it.split(':').next())).join(",")
    }
}

/// Has Ann and Bob work on what Ann has prepared. Checks that there is no mark if they take turns, that there are
/// so many if they are apart, and that either choice ends those. Returns what they then read.
fn check(prepare: Work, [anns, bobs]: [Work; 2], marks: usize) -> Result<Writer> {
    let [mut ann, mut bob, _] = team(0, TERMS)?;
    prepare(&mut ann)?;
    bob.hear(&ann)?;
    for (mut first, mut second, work) in
        [(ann.clone(), bob.clone(), [anns, bobs]), (bob.clone(), ann.clone(), [bobs, anns])]
    {
        work[0](&mut first)?;
        second.hear(&first)?;
        // The second may have lost the line that they would have worked on.
        assert!(work[1](&mut second).is_err() || !second.is_marked(), "{:?}", second.lines());
    }
    anns(&mut ann)?;
    bobs(&mut bob)?;
    meet([&mut ann, &mut bob])?;
    assert_eq!(marked(&ann.dossier), marked(&bob.dossier));
    assert_eq!(marked(&ann.dossier).len(), marks, "{:?}", ann.lines());
    (0..2 * marks).try_for_each(|value| ann.clone().settle_format(value))?;
    Ok(ann)
}

fn number(writer: &mut Writer) -> Result<()> {
    writer.style(&ITEMS, "number 0")
}

fn number_from_seven(writer: &mut Writer) -> Result<()> {
    number(writer).and_then(|()| writer.style(&["Pay"], "number 0 7"))
}

fn add_first_clause(writer: &mut Writer, words: &str) -> Result<()> {
    let (at, mut spans) = (TERMS.find("Pay").context("no such text")? as u32, Spans::default());
    let below = at + words.len() as u32;
    spans.set(Attribute::PARAGRAPH, below..below + 1, "number 0");
    writer.change(&[Change { at, delete: 0, insert: words.into() }], &spans, Styling::BySlot)
}

#[test]
fn a_line_that_is_begun_among_lines_which_a_colleague_numbers_is_numbered_too() -> Result<()> {
    for (words, new) in
        [("Mend it.\n", "Insure it.\n"), ("Mend it.", "\nInsure it."), ("Keep no", "\n")]
    {
        let merged = check(&|_| Ok(()), [&|ann| ann.put_after(words, "", new), &number], 0)?;
        assert_eq!(merged.styles(), ",number 0,number 0,number 0,number 0,");
    }
    Ok(())
}

#[test]
fn one_that_follows_the_list_is_not() -> Result<()> {
    for (words, new) in [("pets.", "\nThat is all."), ("pets.\n", "That is all.\n")] {
        let merged = check(&|_| Ok(()), [&|ann| ann.put_after(words, "", new), &number], 0)?;
        assert_eq!(merged.styles(), ",number 0,number 0,number 0,,");
    }
    let merged =
        check(&|_| Ok(()), [&|ann| ann.put_after("pets.", "\nSigned", "\nSealed"), &number], 0)?;
    assert_eq!(merged.styles(), ",number 0,number 0,number 0,");
    Ok(())
}

#[test]
fn one_that_is_missed_because_they_number_line_by_line_is_marked() -> Result<()> {
    let one_by_one =
        |bob: &mut Writer| ITEMS.iter().try_for_each(|it| bob.style(&[it], "number 0"));
    check(&|_| Ok(()), [&|ann| ann.put_after("it.", "", "\nInsure it."), &one_by_one], 1).map(drop)
}

#[test]
fn so_is_a_bullet_that_is_added_among_bullets_which_become_numbers() -> Result<()> {
    let add = |ann: &mut Writer| ann.put_after("it.", "", "\nInsure it.");
    let merged = check(&|ann| ann.style(&ITEMS, "bullet 0"), [&add, &number], 1)?;
    assert_eq!(marked(&merged.dossier), ["\n[number 0|bullet 0]"]);
    let add_clause = |ann: &mut Writer| add(ann).and_then(|()| ann.style(&["Insure"], "number 0"));
    check(&|_| Ok(()), [&add_clause, &number], 0).map(drop)
}

/// Numbers the items as format 5 did, on their newlines alone.
fn number_as_stored(writer: &mut Writer) -> Result<()> {
    writer.format(&writer.spans_for(&ITEMS, "number 0")?)
}

#[test]
fn so_is_the_half_of_a_last_clause_that_a_stored_numbering_has_missed() -> Result<()> {
    for (words, new, marks) in [
        ("Keep no", "\n", 1),
        ("Mend it.\n", "Insure it.\n", 1),
        ("pets.", "\nThat is all.", 0),
        ("pets.\n", "That is all.\n", 0),
    ] {
        let merged =
            check(&|_| Ok(()), [&|ann| ann.type_after(words, new), &number_as_stored], marks)?;
        assert_eq!(marked(&merged.dossier), vec!["\n[|number 0]"; marks]);
    }
    check(&|_| Ok(()), [&|ann| ann.type_over("\nSigned", "\nSealed"), &number_as_stored], 0)?;
    Ok(())
}

#[test]
fn a_list_keeps_its_start_when_its_first_clause_is_dropped() -> Result<()> {
    for (words, old) in [("follow.", "\nPay rent."), ("follow.\n", "Pay rent.\n")] {
        let merged =
            check(&number_from_seven, [&|ann| ann.put_after(words, old, ""), &|_| Ok(())], 0)?;
        assert_eq!(merged.styles(), ",number 0 7,number 0,");
    }
    Ok(())
}

#[test]
fn a_start_that_is_lost_with_the_second_clause_is_marked() -> Result<()> {
    let drops: [Work; 2] =
        [&|ann| ann.put_after("", "\nPay rent.", ""), &|bob| bob.put_after("", "\nMend it.", "")];
    check(&number_from_seven, drops, 1).map(drop)
}

#[test]
fn so_is_one_that_two_new_clauses_have_both_taken() -> Result<()> {
    let adding: [Work; 2] =
        [&|ann| add_first_clause(ann, "Move in.\n"), &|bob| add_first_clause(bob, "Sign first.\n")];
    check(&number_from_seven, adding, 1).map(drop)
}

#[test]
fn so_is_a_sub_clause_whose_clause_is_dropped_or_parted_from_it() -> Result<()> {
    let add = |ann: &mut Writer| {
        ann.put_after("it.", "", "\nThe roof too.")
            .and_then(|()| ann.style(&["The roof"], "number 1"))
    };
    check(&number, [&add, &|bob| bob.put_after("", "\nMend it.", "")], 1)?;
    check(
        &number,
        [&|ann| ann.style(&["Keep"], "number 1"), &|bob| bob.put_after("it.", "", "\nInsure it.")],
        1,
    )?;
    check(&number, [&add, &|bob| bob.put_after("", "\nPay rent.", "")], 0).map(drop)
}

#[test]
fn a_clause_that_a_choice_brings_back_takes_no_sentence_from_the_one_above() -> Result<()> {
    let typed: Work = &|ann| {
        let (collision, at) = (ann.dossier.collisions().remove(0), "Pay rent.".len());
        let changes = [(at..at, "\nMend "), (at + 3..at + 3, ".")];
        ann.rule(&collision, Ruling::Changed(&changes)).map(drop)
    };
    let offered: Work = &|ann| ann.choose(Some("Pay rent.\nMend all.")).map(drop);
    // Insertions at one place are ordered by their ids, which the salt changes.
    for (salt, choose) in (0..16).flat_map(|salt| [(salt, offered), (salt, typed)]) {
        for added in [" Do so monthly.", "\nInsure it."] {
            let [mut ann, mut bob, mut cy] = team(salt, TERMS)?;
            ann.put_after("", "Mend it.\n", "")?;
            bob.put_after("Mend ", "it", "all")?;
            cy.put_after("Pay rent.", "", added)?;
            ann.hear(&bob)?;
            choose(&mut ann)?;
            ann.hear(&cy)?;
            assert_eq!(ann.text(), TERMS.replace("\nMend it", &format!("{added}\nMend all")));
        }
    }
    Ok(())
}

#[test]
fn nor_does_a_line_that_comes_back_when_a_choice_is_undone() -> Result<()> {
    for salt in 0..16 {
        let [mut ann, mut bob, mut cy] = team(salt, "The tenant is to pay the\nrent now.")?;
        ann.put_after("rent ", "now", "soon")?;
        bob.put_after("rent ", "now", "late")?;
        cy.put_after("pay the", "", " full")?;
        ann.hear(&bob)?;
        let before = ann.text();
        let choice = ann.rewrite("No rent is due.")?;
        assert_eq!(ann.text(), "No rent is due.");
        ann.unchoose(choice)?;
        ann.hear(&cy)?;
        assert_eq!(ann.text(), before.replace("pay the", "pay the full"));
    }
    Ok(())
}

#[test]
fn a_heading_that_was_added_in_turn_with_an_earlier_version_is_not_marked() -> Result<()> {
    let (heading, list) = ((&["Pets"][..], "heading 1"), (&ITEMS[..], "number 0"));
    for turns in [[heading, list], [list, heading]] {
        let ([mut ann, mut bob, _], mut replaces) = (team(0, TERMS)?, None);
        for (beginnings, style) in turns {
            if style == heading.1 {
                ann.type_after("it.", "\nPets")?;
            }
            for words in beginnings {
                let root = ann.dossier.now().documents()[0].root;
                let at = ann.text().find(words).context("no such text")? as u32 - 1;
                let first = ann.dossier.char_at(root, at).context("no newline")?;
                let (attribute, value, growth) = (Attribute::PARAGRAPH, style.into(), Growth::None);
                let format = Format { first, last: first, growth, attribute, value, replaces };
                ann.sign(&Edit::Format(format))?;
                replaces = Some(Op(ann.dossier.graph().end().0 - 1));
            }
            bob.hear(&ann)?;
            std::mem::swap(&mut ann, &mut bob);
        }
        assert_eq!(marked(&ann.dossier), [""; 0]);
    }
    Ok(())
}
