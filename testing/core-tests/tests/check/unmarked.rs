//! Merges that should be marked, or better settled, and are not yet.

use anyhow::Result;
use tideline_core::{Attribute, Span, Spans, Survey};

use crate::{
    collisions::{meet, team},
    writer::Writer,
};

const CLAUSE: &str = "The tenant shall not sublet the flat. ";

/// Ann's replica, once she and Bob have each done something to a text while apart.
fn merged(text: &str, edits: [fn(&mut Writer) -> Result<()>; 2]) -> Writer {
    let merge = || {
        let [mut ann, mut bob, _] = team(0, text)?;
        edits[0](&mut ann)?;
        edits[1](&mut bob)?;
        meet([&mut ann, &mut bob]).map(|()| ann)
    };
    merge().expect("the edits are valid")
}

#[test]
#[should_panic(expected = "the deleted clause is back, unmarked")] // Known bug.
fn a_clause_that_one_deletes_while_another_types_it_out_elsewhere_is_marked() {
    let ann = merged(
        &format!("Rent is due. {CLAUSE}Pets are allowed."),
        [
            |ann| ann.type_over(CLAUSE, "").and_then(|()| ann.type_word(0, CLAUSE, false)),
            |bob| bob.type_over(CLAUSE, ""),
        ],
    );
    assert!(!ann.wordings().is_empty(), "the deleted clause is back, unmarked");
}

#[test]
#[should_panic(expected = "the double negative is unmarked")] // Known bug.
fn a_wrapped_sentence_is_one_though_its_first_line_has_no_common_verb() {
    let ann = merged(
        "The tenant owes the deposit to Harbour\nHoldings if the roof leaks.",
        [|ann| ann.type_over("owes", "never owes"), |bob| bob.type_over("leaks", "never leaks")],
    );
    assert!(!ann.wordings().is_empty(), "the double negative is unmarked");
}

#[test]
#[should_panic(expected = "one link has replaced the other, unmarked")] // Known bug.
fn two_links_that_are_put_on_one_word_at_once_collide() {
    fn link(writer: &mut Writer, address: &str) -> Result<()> {
        let root = writer.dossier.now().documents()[0].root;
        let span = Span { attribute: Attribute::LINK, slots: 5..11, value: 0 };
        let mut author = writer.dossier.author(&writer.signer, 0);
        author.format(root, &[], &Spans { values: vec![address.into()], spans: vec![span] })?;
        author.seal()?.commit();
        Ok(())
    }
    let ann = merged(CLAUSE, [|ann| link(ann, "one"), |bob| link(bob, "other")]);
    assert!(!ann.wordings().is_empty(), "one link has replaced the other, unmarked");
}

#[test]
#[should_panic(expected = "the choice has repeated words")] // Known bug.
fn a_choice_repeats_no_words_however_far_a_sentence_was_cut_apart() {
    let mut ann = merged(
        "Mend the roof and pay rent.",
        [
            |ann| ann.type_over(" and p", ". Be quick. Be neat. P"),
            |bob| bob.type_over("Mend", "Sell"),
        ],
    );
    let bobs = ann.wordings().concat().into_iter().find(|it| it.starts_with("Sell"));
    ann.choose(Some(&bobs.expect("Bob's wording is offered"))).expect("it can be chosen");
    assert_eq!(ann.text().matches("rent").count(), 1, "the choice has repeated words");
}

#[test]
#[should_panic(expected = "half of the dispute has lost its mark")] // Known bug.
fn cutting_a_marked_sentence_between_its_disputed_words_leaves_both_marked() {
    let mut ann = merged(
        "Pay 400 pounds in 30 days.",
        [
            |ann| ann.type_over("400", "500").and_then(|()| ann.type_over("30", "10")),
            |bob| bob.type_over("400", "900").and_then(|()| bob.type_over("30", "60")),
        ],
    );
    ann.type_over(" in", ". Pay in").expect("it can be typed");
    assert_eq!(
        Survey::of(&ann.dossier).places().count(),
        2,
        "half of the dispute has lost its mark"
    );
}
