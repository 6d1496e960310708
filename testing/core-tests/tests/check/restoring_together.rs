//! The excluded work of people who built on each other is restored as the last of them had it, in any order.

use anyhow::{Context, Result};
use tideline_core::{Attribute, Change, Role, Span, Spans, Styling};

use crate::{collisions::NONE, writer::Writer};

const CLAUSES: &str = " The tenant shall pay 500 pounds. Pets are allowed.";

/// Whose passages are restored at each step: 0 is Dee, and 1 is Bob.
const ORDERS: [&[&[usize]]; 4] = [&[&[0, 1]], &[&[1, 0]], &[&[0], &[1]], &[&[1], &[0]]];

/// Restores all that some people have waiting, in as many steps as that takes.
fn restore(who: &mut Writer, people: &[&Writer]) -> Result<()> {
    let passages = people.iter().flat_map(|it| who.dossier.excluded_passages(it.signer.key()));
    let passages = Vec::from_iter(passages);
    if passages.is_empty() {
        return Ok(());
    }
    let plan = who.dossier.plan_restoration(&passages);
    let mut author = who.dossier.author(&who.signer, 0);
    author.restore(&plan)?;
    author.seal()?.commit();
    if plan.postponed() > 0 { restore(who, people) } else { Ok(()) }
}

/// Dee types some text, and Bob does something after that. Both are excluded, and Ann restores their work.
fn restores_as_bob_had_it(
    at: u32,
    typed: &str,
    change: impl Fn(&mut Writer, &Writer, &Writer) -> Result<()>,
    orders: &[&[&[usize]]],
) -> Result<()> {
    for (salt, order) in (0..4).flat_map(|salt| orders.iter().map(move |it| (salt, it))) {
        let [mut ann, mut bob, mut dee] = Writer::team(["ann", "bob", "dee"], 1, [salt; 32])?;
        ann.appoint(&bob, Role::Editor)?;
        ann.appoint(&dee, Role::Editor)?;
        ann.splice(0, 0, "Rent is due. Notice is written.")?;
        dee.hear(&ann)?;
        dee.splice(at, 0, typed)?;
        bob.hear(&dee)?;
        ann.remove(&dee)?;
        change(&mut bob, &ann, &dee)?;
        ann.remove(&bob)?;
        ann.hear(&bob)?;
        let passages = |ann: &Writer, people: &[usize]| {
            let keys = people.iter().map(|&it| [&dee, &bob][it].signer.key());
            Vec::from_iter(keys.flat_map(|it| ann.dossier.excluded_passages(it)))
        };
        for people in *order {
            restore(&mut ann, &Vec::from_iter(people.iter().map(|&it| [&dee, &bob][it])))?;
        }
        assert_eq!(ann.text(), bob.text(), "{order:?}");
        let [restored, written] = [&ann, &bob].map(|it| it.dossier.now().spans(it.root()));
        assert_eq!(restored, written, "{order:?}");
        assert_eq!(passages(&ann, &[0, 1]), [], "{order:?}");
        if order.len() == 1 {
            assert_eq!(ann.wordings(), NONE, "{order:?}");
        }
    }
    Ok(())
}

#[test]
fn a_correction_of_excluded_text_is_restored_with_it() -> Result<()> {
    let correct = |bob: &mut Writer, _: &Writer, _: &Writer| {
        bob.type_over("500", "900")?;
        bob.backspace(" Pets are allowed.").map(drop)
    };
    restores_as_bob_had_it(12, CLAUSES, correct, &ORDERS)?;
    let chapter = String::from_iter((0..400).map(|it| format!(" Clause {it} is agreed.")));
    restores_as_bob_had_it(12, &format!("{chapter}{CLAUSES}{chapter}"), correct, &ORDERS)?;
    restores_as_bob_had_it(11, " in 30 days", |bob, _, _| bob.type_over("30", "45"), &ORDERS)
}

#[test]
fn a_bare_deletion_or_insertion_in_excluded_text_is_restored_with_it() -> Result<()> {
    restores_as_bob_had_it(12, CLAUSES, |bob, _, _| bob.backspace("shall ").map(drop), &ORDERS)?;
    restores_as_bob_had_it(12, CLAUSES, |bob, _, _| bob.splice(29, 0, " not"), &ORDERS)
}

#[test]
fn text_whose_restorer_was_excluded_too_is_restored_once() -> Result<()> {
    let restore = |bob: &mut Writer, ann: &Writer, dee: &Writer| {
        bob.hear(ann)?;
        bob.restore_all(dee)
    };
    restores_as_bob_had_it(12, CLAUSES, restore, &ORDERS)?;
    restores_as_bob_had_it(11, " monthly", restore, &ORDERS)
}

#[test]
fn a_striking_of_excluded_text_is_restored_with_it() -> Result<()> {
    let strike = |bob: &mut Writer, _: &Writer, _: &Writer| {
        let spans = vec![Span { attribute: Attribute::STRIKE, slots: 25..30, value: 0 }];
        bob.change(&[], &Spans { values: vec!["1".into()], spans }, Styling::ByLine)?;
        bob.type_over("500", "900")
    };
    restores_as_bob_had_it(12, CLAUSES, strike, &ORDERS[..2])
}

/// Ann, Bob, Cy and Dee. Dee has written the clauses, which have reached all but Ann.
fn office(salt: u8) -> Result<[Writer; 4]> {
    let [mut ann, mut bob, mut cy, mut dee] =
        Writer::team(["ann", "bob", "cy", "dee"], 1, [salt; 32])?;
    [&bob, &cy, &dee].iter().try_for_each(|it| ann.appoint(it, Role::Editor))?;
    ann.splice(0, 0, "Rent is due. Notice is written.")?;
    dee.hear(&ann)?;
    dee.splice(12, 0, CLAUSES)?;
    bob.hear(&dee)?;
    cy.hear(&dee)?;
    Ok([ann, bob, cy, dee])
}

fn exclude(ann: &mut Writer, people: &[&Writer]) -> Result<()> {
    people.iter().try_for_each(|it| ann.remove(it))?;
    people.iter().try_for_each(|it| ann.hear(it))
}

/// The same office once Dee is excluded, and Bob and Cy have each restored her clauses.
fn office_of_restorers(salt: u8) -> Result<[Writer; 4]> {
    let [mut ann, mut bob, mut cy, dee] = office(salt)?;
    exclude(&mut ann, &[&dee])?;
    for who in [&mut bob, &mut cy] {
        who.hear(&ann)?;
        who.restore_all(&dee)?;
    }
    Ok([ann, bob, cy, dee])
}

fn set_striking(who: &mut Writer, words: &str, value: &str) -> Result<()> {
    let (slot, mut spans) =
        (who.text().find(words).context("no such words")? as u32 + 1, Spans::default());
    spans.set(Attribute::STRIKE, slot..slot + words.len() as u32, value);
    who.change(&[], &spans, Styling::ByLine)
}

fn struck(who: &Writer) -> Vec<String> {
    let (text, spans) = (format!("\n{}", who.text()), who.dossier.now().spans(who.root()));
    spans.iter().map(|it| text[it.1.start as usize..it.1.end as usize].into()).collect()
}

fn waiting(ann: &Writer, of: &Writer) -> usize {
    ann.dossier.excluded_passages(of.signer.key()).len()
}

#[test]
fn a_spare_copy_gives_only_its_changes_to_the_copy_that_counts() -> Result<()> {
    for salt in 0..4 {
        let [mut ann, bob, mut cy, dee] = office_of_restorers(salt)?;
        ann.restore_all(&dee)?;
        set_striking(&mut ann, "allowed", "1")?;
        cy.type_over("500", "750")?;
        cy.splice(cy.text().find(" Notice").unwrap() as u32, 0, " Dogs are not.")?;
        set_striking(&mut cy, "shall", "1")?;
        exclude(&mut ann, &[&bob, &cy])?;
        assert_eq!((waiting(&ann, &bob), waiting(&ann, &cy)), (0, 3));
        restore(&mut ann, &[&bob, &cy])?;
        assert_eq!((ann.text(), ann.wordings()), (cy.text(), Vec::new()));
        assert_eq!((struck(&ann).join(" "), waiting(&ann, &cy)), ("shall allowed".into(), 0));
    }
    Ok(())
}

#[test]
fn a_change_to_a_spare_copy_is_marked_if_the_other_was_changed_there_too() -> Result<()> {
    for (figure, marks) in [("600", 1), ("750", 0)] {
        let [mut ann, _, mut cy, dee] = office_of_restorers(0)?;
        ann.restore_all(&dee)?;
        ann.type_over("500", figure)?;
        cy.type_over("500", "750")?;
        exclude(&mut ann, &[&cy])?;
        restore(&mut ann, &[&cy])?;
        assert_eq!((ann.text().matches("750").count(), ann.wordings().len()), (1, marks));
    }
    Ok(())
}

#[test]
fn two_excluded_copies_are_restored_as_one_with_the_changes_to_both() -> Result<()> {
    for salt in 0..4 {
        let [mut ann, mut bob, mut cy, dee] = office_of_restorers(salt)?;
        bob.type_over("Pets", "Cats")?;
        cy.type_over("500", "750")?;
        exclude(&mut ann, &[&bob, &cy])?;
        restore(&mut ann, &[&bob, &cy, &dee])?;
        assert_eq!((ann.text(), ann.wordings()), (cy.text().replace("Pets", "Cats"), Vec::new()));
    }
    Ok(())
}

#[test]
fn a_restorer_who_deleted_one_of_two_copies_does_not_lose_both() -> Result<()> {
    for (salt, at) in (0..4).flat_map(|salt| [12, 12 + CLAUSES.len() as u32].map(|at| (salt, at))) {
        let [mut ann, bob, mut cy, dee] = office_of_restorers(salt)?;
        cy.hear(&bob)?;
        cy.splice(at, CLAUSES.len() as u32, "")?;
        exclude(&mut ann, &[&bob, &cy])?;
        for people in [[&bob, &cy, &dee], [&cy, &bob, &dee]] {
            let mut ann = ann.clone();
            restore(&mut ann, &people)?;
            assert_eq!(ann.text(), dee.text());
        }
    }
    Ok(())
}

#[test]
fn a_move_within_excluded_text_is_not_taken_for_its_restoration() -> Result<()> {
    let [mut ann, mut bob, _, dee] = office(0)?;
    let (pets, at) = (" Pets are allowed.", bob.text().find(" Pets").unwrap() as u32);
    let paste = Change { at: 12, delete: 0, insert: pets.into() };
    let cut = Change { at, delete: pets.len() as u32, insert: String::new() };
    bob.change(&[paste, cut], &Spans::default(), Styling::ByLine)?;
    exclude(&mut ann, &[&bob, &dee])?;
    restore(&mut ann, &[&dee])?;
    restore(&mut ann, &[&bob])?;
    assert_eq!(ann.text(), bob.text());
    Ok(())
}

#[test]
fn rival_corrections_that_are_restored_together_are_marked() -> Result<()> {
    let cases = [[("500", "600"), ("500", "700")], [("shall ", ""), (" pounds", "")]];
    for (salt, [his, hers]) in (0..4).flat_map(|salt| cases.map(|it| (salt, it))) {
        let [mut ann, mut bob, mut cy, dee] = office(salt)?;
        bob.type_over(his.0, his.1)?;
        cy.type_over(hers.0, hers.1)?;
        exclude(&mut ann, &[&bob, &cy, &dee])?;
        restore(&mut ann, &[&bob, &cy, &dee])?;
        ann.choose(Some(&"The tenant shall pay 500 pounds.".replace(his.0, his.1)))?;
        assert_eq!((ann.text(), ann.wordings()), (bob.text(), Vec::new()));
    }
    Ok(())
}

#[test]
fn a_striking_follows_text_that_was_restored_without_it() -> Result<()> {
    let [mut ann, mut bob, _, dee] = office(0)?;
    set_striking(&mut bob, "shall", "1")?;
    exclude(&mut ann, &[&bob, &dee])?;
    restore(&mut ann, &[&dee])?;
    assert_eq!((struck(&ann).len(), waiting(&ann, &bob)), (0, 1));
    restore(&mut ann, &[&bob])?;
    assert_eq!(struck(&ann), ["shall"]);
    set_striking(&mut ann, "shall", "")?;
    assert_eq!((struck(&ann).len(), waiting(&ann, &bob)), (0, 0));
    Ok(())
}

#[test]
fn a_change_that_crossed_a_move_is_offered_at_the_new_place_whichever_was_excluded() -> Result<()> {
    let clause = "Pets are not allowed here.\n";
    let change = |who: &mut Writer, at: u32, delete: usize, insert: &str| {
        let change = Change { at, delete: delete as u32, insert: insert.into() };
        who.change(&[change], &Spans::default(), Styling::ByLine)
    };
    for is_mover_excluded in [false, true] {
        let [mut ann, mut bob] = Writer::team(["ann", "bob"], 1, [0; 32])?;
        ann.appoint(&bob, Role::Editor)?;
        ann.splice(0, 0, &format!("Terms.\n{clause}Rent is due.\nSigned."))?;
        bob.hear(&ann)?;
        let (mover, changer) =
            if is_mover_excluded { (&mut bob, &mut ann) } else { (&mut ann, &mut bob) };
        change(mover, 7, clause.len(), "")?;
        change(mover, 20, 0, clause)?;
        change(changer, 16, 4, "")?;
        exclude(&mut ann, &[&bob])?;
        restore(&mut ann, &[&bob])?;
        assert_eq!(waiting(&ann, &bob), 0);
        ann.choose(Some("Pets are allowed here."))?;
        assert_eq!(ann.text(), "Terms.\nRent is due.\nPets are allowed here.\nSigned.");
        assert_eq!((ann.wordings().len(), waiting(&ann, &bob)), (0, 0));
    }
    Ok(())
}
