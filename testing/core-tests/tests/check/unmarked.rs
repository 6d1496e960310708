//! Merges that should be marked, and are not yet.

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
fn a_clause_that_one_deletes_while_another_rewrites_it_elsewhere_is_marked() {
    let ann = merged(
        &format!("Rent is due. {CLAUSE}Pets are allowed."),
        [
            |ann| {
                ann.type_over(CLAUSE, "")?;
                ann.type_word(0, &CLAUSE.replace("flat", "shop"), false)
            },
            |bob| bob.type_over(CLAUSE, ""),
        ],
    );
    assert!(!ann.wordings().is_empty(), "the deleted clause is back, unmarked");
}

#[test]
#[should_panic(expected = "the end of the passage stands twice, unmarked")] // Known bug.
fn all_of_a_long_passage_that_two_people_restore_is_marked() {
    const SENTENCES: usize = 300;
    let restore_twice = || {
        let [mut ann, mut bob, mut dee] = team(0, "Terms.\n")?;
        dee.splice(7, 0, &CLAUSE.repeat(SENTENCES))?;
        ann.remove(&dee)?;
        meet([&mut ann, &mut bob, &mut dee])?;
        ann.restore_all(&dee)?;
        bob.restore_all(&dee)?;
        ann.hear(&bob).map(|()| Survey::of(&ann.dossier).places().count())
    };
    let marked = restore_twice().expect("the edits are valid");
    assert_eq!(marked, 2 * SENTENCES, "the end of the passage stands twice, unmarked");
}

#[test]
#[should_panic(expected = "the double negative is unmarked")] // Known bug.
fn a_wrapped_sentence_is_one_though_its_first_line_could_be_an_item_of_a_list() {
    let ann = merged(
        "The tenant owes the deposit and pays\nHarbour if the roof leaks.",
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
