//! The excluded work of people who built on each other is restored as the last of them had it, in any order.

use anyhow::Result;
use tideline_core::{Attribute, Role, Span, Spans, Styling};

use crate::{collisions::NONE, writer::Writer};

const CLAUSES: &str = " The tenant shall pay 500 pounds. Pets are allowed.";

/// Whose passages are restored at each step: 0 is Dee, and 1 is Bob.
const ORDERS: [&[&[usize]]; 4] = [&[&[0, 1]], &[&[1, 0]], &[&[0], &[1]], &[&[1], &[0]]];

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
            let plan = ann.dossier.plan_restoration(&passages(&ann, people));
            let mut author = ann.dossier.author(&ann.signer, 0);
            author.restore(&plan)?;
            author.seal()?.commit();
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
