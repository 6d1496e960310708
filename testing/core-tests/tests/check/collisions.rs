//! Sentences that nobody wrote are found, alike on every replica, and only a choice settles them.

use std::{collections::BTreeSet, ops::Range};

use anyhow::{Context, Result};
use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use tideline_core::{
    Collision, Dossier, Edit, Key, Op, Revision, Ruling, Survey, graph::Cut, limits,
};
use tideline_core_tests::{
    delivery::{deliver, packs},
    office::Office,
};

use crate::{seeds, writer::Writer};

const PRICE: &str = "It cost 400 pounds.";
const PRICES: [&str; 2] = ["It cost 500 pounds.", "It cost 900 pounds."];
pub const LEASE: &str =
    "The tenant shall repair the roof. Rent is due monthly. The rent is 400 pounds.";
pub const NONE: [[&str; 0]; 0] = [];

/// Ann, Bob and Cy, who all read `text`. Each seed orders concurrent text in its own way.
pub fn team(seed: u64, text: &str) -> Result<[Writer; 3]> {
    let mut team = Writer::team(["ann", "bob", "cy"], 3, [seed as u8; 32])?;
    team[0].splice(0, 0, text)?;
    meet(team.each_mut())?;
    Ok(team)
}

/// Has everyone hear everyone, and checks that they then see the same collisions.
pub fn meet<const N: usize>(mut writers: [&mut Writer; N]) -> Result<()> {
    let before = writers.each_ref().map(|writer| Writer::clone(writer));
    for writer in &mut writers {
        before.iter().try_for_each(|other| writer.hear(other))?;
    }
    for writer in &writers {
        assert_eq!(portable(&writer.dossier), portable(&writers[0].dossier));
    }
    tideline_core_tests::paths::check_all(&writers[0].dossier)
}

pub type PortableCollision = (u32, u32, bool, Vec<(Vec<Key>, String)>);

/// All that is known of the collisions, in terms that mean the same on every replica.
pub fn portable(dossier: &Dossier) -> Vec<PortableCollision> {
    let collisions = dossier.collisions().into_iter().map(|it| {
        let wordings = it.wordings.into_iter().map(|one| (one.authors, one.text));
        (it.positions.start, it.positions.end, it.follows_exclusion, wordings.collect())
    });
    collisions.collect()
}

/// A team in which Ann has changed the price to 500 and Bob to 900, and all have met since.
fn after_two_prices(seed: u64) -> Result<[Writer; 3]> {
    let [mut ann, mut bob, mut cy] = team(seed, PRICE)?;
    ann.type_over("400", "500")?;
    bob.type_over("400", "900")?;
    meet([&mut ann, &mut bob, &mut cy])?;
    Ok([ann, bob, cy])
}

/// The text after each choice in the only collision, sorted. Each must leave no collision.
pub fn outcomes(writer: &Writer) -> Result<Vec<String>> {
    let [wordings] = writer.wordings().try_into().ok().context("expected one collision")?;
    let mut texts = Vec::new();
    for wording in wordings {
        let mut chooser = writer.clone();
        chooser.choose(Some(&wording))?;
        assert_eq!(chooser.wordings(), NONE);
        texts.push(chooser.text());
    }
    texts.sort();
    Ok(texts)
}

#[test]
fn two_changes_to_one_sentence_collide_and_each_choice_gives_its_authors_text() -> Result<()> {
    let cases = [
        (PRICE, [("400", "500"), ("400", "900")]),
        (PRICE, [("4", "5"), ("400", "900")]),
        (PRICE, [("400", "500"), ("pounds", "euros")]),
        (PRICE, [("cost 400", "fetched 500"), ("400 pounds", "900 euros")]),
        (PRICE, [("cost ", ""), (" pounds", "")]),
        (PRICE, [(PRICE, ""), ("400", "900")]),
        (LEASE, [("shall", "shall not"), ("shall", "may")]),
        (LEASE, [("The tenant shall repair the roof. ", ""), ("shall", "shall not")]),
        (LEASE, [(". Rent", ", and rent"), ("monthly", "weekly")]),
        ("Mend the roof and pay rent.", [(" and p", ". P"), ("rent", "tax")]),
        ("Mend the roof and pay rent.", [(" and p", ". P"), ("Mend", "Sell")]),
        ("Mend the roof and pay rent.", [(" and p", ". Be quick. P"), ("Mend", "Sell")]),
        ("Give thirty days.", [("thir", "six"), ("ty", "teen")]),
        ("Pay 1 400 000 now.", [("1", "2"), ("4", "9")]),
        ("Ask Mr. Hale today.", [("Ask", "Tell"), ("today", "nothing")]),
        ("We paid J. Hale Ltd. on Jan. 5.", [("paid", "sued"), ("5", "9")]),
        (
            "It shall be repaid to Harbour\nHoldings if it is due.",
            [("shall", "may"), ("due", "late")],
        ),
        ("It shall be repaid under subs. (2) if it is due.", [("shall", "may"), ("due", "late")]),
        (
            "The tenant owes the deposit to Harbour\nHoldings if the roof leaks.",
            [("owes", "never owes"), ("leaks", "never leaks")],
        ),
        (
            "Der Mieter zahlt die Kaution an uns,\nHale und Sohn.",
            [("zahlt", "gab"), ("Sohn", "Co")],
        ),
        (
            "NO PARTY ACCEPTS LIABILITY ABOVE 400\nPOUNDS (OR ITS WORTH IN GOODS)\nAFTER MAY.",
            [("NO", "EACH"), ("AFTER", "BEFORE")],
        ),
        ("The tenant shall\nrepair the roof.", [("shall", "may"), ("repair", "sell")]),
    ];
    for (seed, (text, edits)) in seeds(4).flat_map(|seed| cases.map(|case| (seed, case))) {
        let [mut ann, mut bob, _] = team(seed, text)?;
        for (writer, (old, new)) in [&mut ann, &mut bob].into_iter().zip(edits) {
            let at = writer.text().find(old).context("no such text")? + old.len();
            match new.strip_prefix(old) {
                Some(added) => writer.type_word(at as u32, added, false)?,
                None if seed % 2 == 0 => writer.type_over(old, new)?,
                None => writer.backspace(old).and_then(|at| writer.type_word(at, new, false))?,
            }
        }
        let mut meant = [ann.text(), bob.text()];
        meant.sort();
        meet([&mut ann, &mut bob])?;
        let chosen = Vec::from_iter(outcomes(&ann)?.iter().map(|it| it.trim().to_owned()));
        assert_eq!(chosen, meant, "seed {seed}: {}", ann.text());
    }
    Ok(())
}

#[test]
fn the_halves_of_a_sentence_that_was_cut_in_two_are_settled_together() -> Result<()> {
    let [mut ann, mut bob, _] = team(0, "Mend the roof and pay rent.")?;
    ann.type_over(" and p", ". P")?;
    bob.type_over("Mend", "Sell")?;
    bob.type_over("rent", "tax")?;
    meet([&mut ann, &mut bob])?;
    assert_eq!(outcomes(&ann)?, ["Mend the roof. Pay rent.", "Sell the roof and pay tax."]);
    let choice = ann.choose(None)?;
    assert_eq!((&*ann.text(), ann.wordings().len()), ("Sell the roof. Pay tax.", 0));
    ann.unchoose(choice)?;
    assert_eq!(outcomes(&ann)?.len(), 2);
    Ok(())
}

#[test]
fn a_choice_repeats_no_words_however_far_a_sentence_was_cut_apart() -> Result<()> {
    let cases = [("Mend", "Sell"), ("rent", "tax")];
    for (added, (old, new)) in
        [2, 7, 31, 32, 33].into_iter().flat_map(|it| cases.map(|case| (it, case)))
    {
        let [mut ann, mut bob, _] = team(0, "Sign. Mend the roof and pay rent. Leave.")?;
        let added = "Be quick. ".repeat(added);
        ann.type_over(" and p", &format!(". {added}P"))?;
        bob.type_over(old, new)?;
        let meant = bob.text().replace("Leave", &format!("{added}Leave"));
        meet([&mut ann, &mut bob])?;
        let bobs = ann.wordings().concat().into_iter().find(|it| it.contains(new));
        ann.choose(bobs.as_deref())?;
        let text = ann.text();
        assert!(text == meant || added.matches('.').count() >= limits::CUT_SENTENCES, "{text}");
        assert!(
            ["the roof", "ay ", &added].iter().all(|it| text.matches(it).count() == 1),
            "{text}"
        );
    }

    let [mut ann, mut bob, _] =
        team(0, "Mend the roof and pay rent and sweep and lock up and go.")?;
    (0..4).try_for_each(|_| ann.type_over(" and ", ".\n"))?;
    bob.type_over("Mend", "Sell")?;
    let meant = [ann.text(), bob.text()];
    meet([&mut ann, &mut bob])?;
    assert_eq!(outcomes(&ann)?, meant);
    Ok(())
}

#[test]
fn cutting_a_marked_sentence_between_its_disputed_words_leaves_both_marked() -> Result<()> {
    // The second dispute may arrive only after the sentence has been marked for the first.
    for (is_late, added) in [(false, 0), (false, 50), (true, 0), (true, 50)] {
        let [mut ann, mut bob, _] = team(0, "Pay 400 pounds in 30 days.")?;
        ann.type_over("400", "500")?;
        bob.type_over("400", "900")?;
        if is_late {
            ann.hear(&bob)?;
            ann.type_over("Pay", "Give")?;
        }
        ann.type_over("30", "10")?;
        bob.type_over("30", "60")?;
        meet([&mut ann, &mut bob])?;
        ann.type_over(" in", &format!(". {}Pay in", "Be quick. ".repeat(added)))?;
        let collisions = ann.dossier.collisions();
        for word in ["pounds", "days"] {
            let at = ann.text().find(word).context("no such text")? as u32;
            assert!(collisions.iter().any(|it| it.positions.contains(&at)), "{word}, {added}");
        }
        assert_eq!(Survey::of(&ann.dossier).places().count(), 2);
    }
    Ok(())
}

#[test]
fn cutting_a_marked_sentence_within_a_disputed_phrase_leaves_both_halves_marked() -> Result<()> {
    let [mut ann, mut bob, _] = team(0, "Pay  pounds.")?;
    // Neither deletes anything, or the place of their deletions would be marked in any case.
    ann.type_word(4, "us now 500", false)?;
    bob.type_word(4, "them soon 900", false)?;
    meet([&mut ann, &mut bob])?;
    for (at, _) in ann.text().match_indices(' ').skip(1).take(4) {
        let mut ann = ann.clone();
        ann.splice(at as u32, 0, &". Go on".repeat(50))?;
        let (text, collisions) = (ann.text(), ann.dossier.collisions());
        for (figure, _) in text.match_indices("00") {
            let is_marked = collisions.iter().any(|it| it.positions.contains(&(figure as u32)));
            assert!(is_marked, "{text}");
        }
    }
    Ok(())
}

#[test]
fn the_items_of_a_list_stay_apart_and_a_line_that_comes_to_run_on_is_not_marked() -> Result<()> {
    let [mut ann, mut bob, mut cy] =
        team(0, "Repair of the roof and the gutter\nRent of the flat")?;
    ann.type_over("Repair", "Sale")?;
    bob.type_over("flat", "shop")?;
    meet([&mut ann, &mut bob, &mut cy])?;
    assert_eq!(cy.wordings(), NONE);
    cy.splice(5, 0, "is ")?;
    assert_eq!(cy.wordings(), NONE);
    Ok(())
}

#[test]
fn short_items_stay_apart_and_so_do_those_with_a_semicolon_or_a_bullet() -> Result<()> {
    let [mut ann, mut bob, _] = team(
        0,
        "Repair of the roof\nRent of the flat and the garden;\nUse of the yard and the shed\n- Keys",
    )?;
    ann.type_over("Repair", "Sale")?;
    bob.type_over("flat", "shop")?;
    ann.type_over("yard", "lane")?;
    bob.type_over("Keys", "Locks")?;
    meet([&mut ann, &mut bob])?;
    assert_eq!(ann.wordings(), NONE);
    Ok(())
}

#[test]
fn lines_are_judged_apart_only_if_nothing_suggests_a_sentence() -> Result<()> {
    let list = "Repair of the roof and the gutter\nUse of the yard and the shed\nRent of the flat";
    let cases = [
        (list, ("Use", "Sale"), 0),
        (list, ("gutter", "door"), 1),
        (list, ("gutter\nUse", "use"), 1),
        (list, ("and the gutter", "or gutter\nAll of them"), 1),
        (list, ("flat", "flat."), 1),
        ("Repair shall be what we owe\nHale for the flat", ("flat", "shop"), 1),
        ("Repair of the roof at Harbour\nHouse and the flat", ("flat", "shop"), 1),
        ("Repair of the roof and the gutter,\nHale and the flat", ("flat", "shop"), 1),
        ("Repair of the roof and the gutter\nabove the flat", ("flat", "shop"), 1),
    ];
    for (text, (old, new), marks) in cases {
        let [mut ann, mut bob, _] = team(0, text)?;
        ann.type_over("Repair", "No repair")?;
        bob.type_over(old, new)?;
        meet([&mut ann, &mut bob])?;
        assert_eq!(ann.wordings().len(), marks, "{}", ann.text());
        ann.type_over("No", "Little")?;
        assert_eq!(ann.wordings().len(), marks, "{}", ann.text());
    }
    Ok(())
}

#[test]
fn a_wrapped_sentence_is_one_though_its_first_line_could_be_an_item_of_a_list() -> Result<()> {
    let [mut ann, mut bob, _] =
        team(0, "The tenant owes the deposit and pays\nHarbour if the roof leaks.")?;
    ann.type_over("owes", "never owes")?;
    bob.type_over("leaks", "never leaks")?;
    meet([&mut ann, &mut bob])?;
    assert!(!ann.wordings().is_empty(), "the double negative is unmarked");
    Ok(())
}

#[test]
fn half_a_sentence_is_not_taken_for_what_its_author_saw_however_far_off_the_rest_is() -> Result<()>
{
    for (count, (at, marks)) in [1, 2, 6].into_iter().flat_map(|it| [(it, (13, 0)), (it, (24, 1))])
    {
        let [mut ann, mut bob, _] = team(0, "Rent is due. Nobody but Hale may sublet.")?;
        let (stop, more) = (if marks > 0 { "me. " } else { "" }, "Go on. ".repeat(count));
        ann.splice(at, 0, &format!("{stop}{more}"))?;
        bob.type_over("sublet", "sell")?;
        meet([&mut ann, &mut bob])?;
        assert_eq!(ann.wordings().len(), marks, "{}", ann.text());
        ann.type_over("may", "can")?;
        assert_eq!(ann.wordings().len(), marks, "{}", ann.text());
    }
    Ok(())
}

/// How many marks there are if someone first changes a text so that it says "Nobody but Hale may sublet.",
/// and Ann then writes many sentences in before "Hale" while Bob changes the end.
fn marks_after_a_wide_cut(text: &str, old: &str, new: &str) -> Result<usize> {
    let [mut ann, mut bob, _] = team(0, text)?;
    let at = text.find(old).context("the words are not there")?;
    ann.splice(at as u32, old.len() as u32, "")?;
    ann.splice(at as u32, 0, new)?;
    bob.hear(&ann)?;
    ann.splice(24, 0, &format!("me. {}", "Go on. ".repeat(6)))?;
    bob.type_over("sublet", "sell")?;
    meet([&mut ann, &mut bob])?;
    assert!(ann.text().ends_with("Go on. Hale may sell."), "{}", ann.text());
    Ok(ann.wordings().len())
}

#[test]
fn half_a_sentence_is_marked_though_it_begins_with_a_word_that_was_put_in_later() -> Result<()> {
    assert_eq!(marks_after_a_wide_cut("Rent is due. Nobody but we may sublet.", "we", "Hale")?, 1);
    assert_eq!(
        marks_after_a_wide_cut("Rent is due. Nobody but may sublet.", "may", "Hale may")?,
        1
    );
    Ok(())
}

#[test]
fn half_a_sentence_is_marked_though_it_was_once_a_sentence_by_itself() -> Result<()> {
    let marks = marks_after_a_wide_cut("Rent is due. Nobody may. Hale may sublet.", "may.", "but")?;
    assert_eq!(marks, 1, "the half is unmarked");
    assert_eq!(
        marks_after_a_wide_cut("Rent is due. Hale may sublet.", "due. ", "due. Nobody but ")?,
        1
    );
    Ok(())
}

#[test]
fn the_first_half_of_a_sentence_is_marked_too_however_far_off_the_rest_is() -> Result<()> {
    for (count, is_typed) in [(1, false), (6, false), (6, true), (5000, false)] {
        for (text, marks) in [("Mend the roof if it leaks.", 1), ("Mend the roof", 0)] {
            let [mut ann, mut bob, _] = team(0, text)?;
            let more = format!("\n\n{}Call us", "Go on. ".repeat(count));
            if is_typed { ann.type_word(13, &more, false) } else { ann.splice(13, 0, &more) }?;
            bob.type_over("Mend", "Sell")?;
            meet([&mut ann, &mut bob])?;
            assert_eq!(ann.wordings().len(), marks, "{count} sentences in {text}");
            ann.type_over("the", "a")?;
            assert_eq!(ann.wordings().len(), marks, "{count} sentences in {text}");
        }
    }
    Ok(())
}

#[test]
fn the_same_word_added_twice_collides() -> Result<()> {
    let [mut ann, mut bob, _] = team(0, "They shall enter.")?;
    ann.splice(11, 0, "not ")?;
    bob.splice(11, 0, "not ")?;
    meet([&mut ann, &mut bob])?;
    assert_eq!(ann.text(), "They shall not not enter.");
    assert_eq!(outcomes(&ann)?, ["They shall not enter."]);
    Ok(())
}

#[test]
fn an_exclusion_that_brings_back_what_a_colleague_had_corrected_collides() -> Result<()> {
    let [mut ann, mut ben, mut dee] = team(0, LEASE)?;
    dee.type_over("400", "900")?;
    dee.type_over("shall", "may")?;
    dee.type_over("monthly", "yearly")?;
    ben.hear(&dee)?;
    ben.type_over("900", "950")?;
    ben.type_over("may", "must")?;
    assert_eq!(ben.wordings(), NONE);
    ann.remove(&dee)?;
    meet([&mut ann, &mut ben])?;
    let roof = ["The tenant must repair the roof.", "The tenant shall repair the roof."];
    assert_eq!(ann.wordings(), [roof, ["The rent is 400 pounds.", "The rent is 950 pounds."]]);
    assert!(ann.dossier.collisions().iter().all(|it| it.follows_exclusion));

    // Ben once saw all of Dee's work, but what he does now is done without it.
    ben.type_over("monthly", "weekly")?;
    ben.choose(None)?;
    ben.choose(Some("The rent is 950 pounds."))?;
    ben.type_over("roof", "gutter")?;
    meet([&mut ann, &mut ben])?;
    assert_eq!(ann.wordings(), NONE, "{}", ann.text());
    Ok(())
}

#[test]
fn edits_that_leave_every_sentence_as_someone_saw_it_are_no_collision() -> Result<()> {
    let cases = [
        [("400", ""), ("400", "")],
        [("400", ""), ("400", "900")],
        [("roof.", "gutter!"), ("Rent", "Payment")],
        [("Rent is due monthly. ", ""), ("The rent", "Our price")],
        [(" Rent is due monthly.", ""), ("roof", "gutter")],
        [("Rent is", "Pets are banned. Rent is"), ("roof", "gutter")],
    ];
    for (seed, edits) in seeds(4).flat_map(|seed| cases.map(|case| (seed, case))) {
        let [mut ann, mut bob, _] = team(seed, LEASE)?;
        for (writer, (old, new)) in [&mut ann, &mut bob].into_iter().zip(edits) {
            writer.type_over(old, new)?;
            writer.type_word(writer.text().len() as u32, " Signed.", false)?;
        }
        meet([&mut ann, &mut bob])?;
        assert_eq!(ann.wordings(), NONE, "{}", ann.text());
    }
    Ok(())
}

#[test]
fn no_edit_clears_a_mark() -> Result<()> {
    for (at, delete, insert) in
        [(11, 0, " "), (11, 3, ""), (8, 6, "700"), (2, 0, ". It"), (22, 0, " So")]
    {
        let [mut ann, _, mut cy] = after_two_prices(0)?;
        cy.splice(at, delete, insert)?;
        cy.splice(0, 0, "A")?;
        meet([&mut ann, &mut cy])?;
        let [wordings] = ann.wordings().try_into().ok().context("expected one collision")?;
        let is_offered =
            |price| ann.text().contains(price) || wordings.iter().any(|it| it.contains(price));
        assert!(is_offered("cost 500 p") && is_offered("cost 900 p"), "{wordings:?}");
        ann.choose(None)?;
        assert_eq!(ann.wordings(), NONE);
    }
    Ok(())
}

#[test]
fn an_edit_to_the_sentence_before_clears_no_mark_though_a_deletion_brings_it_close() -> Result<()> {
    let [mut ann, mut bob, _] = team(0, &format!("Pay now or else. {PRICE}"))?;
    ann.type_over("400", "500")?;
    bob.type_over("400", "900")?;
    bob.type_over("Pay", "Pay us")?;
    ann.hear(&bob)?;
    ann.type_over(" now", ".")?;
    bob.type_over(" or else.", "")?;
    meet([&mut ann, &mut bob])?;
    let is_price = |it: &Collision| it.positions.contains(&(ann.text().len() as u32 - 1));
    assert!(ann.dossier.collisions().iter().any(is_price), "{}", ann.text());
    Ok(())
}

#[test]
fn no_edit_clears_a_mark_beside_a_long_deletion_or_after_one_in_the_same_save() -> Result<()> {
    let annex = "Struck out. ".repeat(20_000);
    let [mut ann, mut bob, _] = team(0, &format!("{annex}{PRICE}"))?;
    ann.type_over("400", "500")?;
    bob.type_over("400", "900")?;
    meet([&mut ann, &mut bob])?;
    let (root, length) = (ann.dossier.now().documents()[0].root, annex.len() as u32);
    let replacements = vec![
        (ann.dossier.splice(root, 0, length - 24)?, String::new()),
        (ann.dossier.splice(root, length + 11, 0)?, " ".into()),
    ];
    let mut author = ann.dossier.author(&ann.signer, 0);
    author.revise(&[Revision::Replace { root, replacements }])?;
    author.seal()?.commit();
    assert_eq!(ann.wordings(), [PRICES]);

    let [mut ann, mut bob, _] = team(0, &format!("{annex}{PRICE}"))?;
    ann.splice(0, length, "")?;
    bob.hear(&ann)?;
    ann.type_over("400", "500")?;
    bob.type_over("400", "900")?;
    meet([&mut ann, &mut bob])?;
    ann.splice(11, 0, " ")?;
    assert_eq!(ann.wordings(), [PRICES]);
    Ok(())
}

#[test]
fn no_edit_clears_the_mark_of_a_sentence_that_is_too_long_to_read_in_a_save() -> Result<()> {
    for words in [500, 2_000, 40_000] {
        let price = |price| format!("It cost {price} pounds {}in all.", "and more ".repeat(words));
        let [mut ann, mut bob, mut cy] = team(0, &format!("{} Pay now.", price(400)))?;
        cy.type_over("It", "That")?;
        ann.hear(&cy)?;
        ann.type_over("That", "It")?;
        meet([&mut ann, &mut bob, &mut cy])?;
        assert_eq!(ann.wordings(), NONE);

        ann.type_over("400", "500")?;
        bob.type_over("400", "900")?;
        meet([&mut ann, &mut bob, &mut cy])?;
        let before = cy.dossier.graph().end().0;
        cy.type_word(2, " ", false)?;
        assert_eq!(
            cy.dossier.graph().end().0 - before,
            1 + 4,
            "a record and three doubts come first"
        );
        cy.type_word(3, "really", false)?;
        assert_eq!(cy.dossier.graph().end().0 - before, 7 + 4, "typing on needs no more notes");
        cy.backspace(" really")?;
        meet([&mut ann, &mut bob, &mut cy])?;
        assert!(ann.wordings() == [[price(500), price(900)]], "{words} words");

        let choice = ann.choose(None)?;
        meet([&mut ann, &mut bob])?;
        bob.type_over("It", "That")?;
        assert_eq!(bob.wordings().len(), 0, "{words} words");
        ann.unchoose(choice)?;
        assert_eq!(ann.wordings().len(), 1, "{words} words");
    }
    Ok(())
}

/// Whether a figure that was merged in a sentence too long to read in a save stays marked, once someone
/// has written sentences just after some text.
fn stays_marked_after_writing(after: &str, new: &str) -> Result<bool> {
    let long = format!("It cost 400 pounds {}in all.", "and more ".repeat(2000));
    let [mut ann, mut bob, _] = team(0, &format!("Pay now. {long} Sign here."))?;
    ann.type_over("400", "500")?;
    bob.type_over("400", "900")?;
    meet([&mut ann, &mut bob])?;
    let at = ann.text().find(after).context("no such text")? + after.len();
    ann.type_word(at as u32, &new.repeat(5), false)?;
    let figure = ann.text().find("00").context("no such text")? as u32;
    Ok(ann.dossier.collisions().iter().any(|it| it.positions.contains(&figure)))
}

#[test]
fn new_sentences_beside_one_that_is_too_long_to_read_in_a_save_do_not_clear_its_mark() -> Result<()>
{
    for (after, new) in
        [("now.", " Go on."), ("now. ", "Go on. "), ("all.", " Go on."), ("all. ", "Go on. ")]
    {
        assert!(stays_marked_after_writing(after, new)?, "after {after:?}");
    }
    Ok(())
}

#[test]
fn new_sentences_in_the_middle_of_a_long_one_do_not_clear_its_mark() {
    let marked = ["It", "pounds"]
        .map(|after| stays_marked_after_writing(after, ". Go on").expect("the edits are valid"));
    assert_eq!(marked, [true; 2], "the merged figure is unmarked");
}

#[test]
fn a_choice_leaves_alone_what_a_side_went_on_to_type() -> Result<()> {
    for seed in seeds(8) {
        let [mut ann, mut ben, _] = team(seed, "The rent is 400")?;
        ann.type_over("400", "500")?;
        ben.type_over("400", "900.\n\nPets are banned.\n\nSo is smoking.\n")?;
        meet([&mut ann, &mut ben])?;
        if !ann.wordings().is_empty() {
            let anns =
                ann.wordings().concat().into_iter().find(|it| it.starts_with("The rent is 500"));
            ann.choose(Some(&anns.context("Ann's wording is not offered")?))?;
            assert_eq!(
                (ann.text().matches("rent").count(), ann.text().contains("900")),
                (1, false)
            );
            for part in ["The rent is 500", "Pets are banned", "So is smoking"] {
                assert_eq!(ann.text().matches(part).count(), 1, "{}", ann.text());
            }
        }
        assert!(ann.text().contains("Pets are banned.\n\nSo is smoking."), "{}", ann.text());
    }
    Ok(())
}

#[test]
fn undoing_a_choice_takes_back_that_and_nothing_else() -> Result<()> {
    for text in [PRICES[0], "It was free.", ""] {
        let [mut ann, mut bob, _] = after_two_prices(0)?;
        ann.splice(22, 0, "\n")?;
        let merged = ann.text();
        let choice = ann.rewrite(text)?;
        assert_eq!((ann.text().trim(), ann.wordings().len()), (text, 0));
        ann.splice(ann.text().len() as u32, 0, "Paid.")?;

        ann.unchoose(choice)?;
        assert!(ann.unchoose(choice).is_err());
        meet([&mut ann, &mut bob])?;
        assert_eq!(bob.text(), format!("{merged}Paid."));
        assert_eq!(outcomes(&bob)?, PRICES.map(|price| format!("{price}\nPaid.")));
    }
    Ok(())
}

#[test]
fn undoing_a_choice_brings_back_nothing_that_has_been_excluded_since() -> Result<()> {
    let [mut ann, mut bob, mut cy] = team(0, PRICE)?;
    ann.type_over("400", "500")?;
    bob.type_over("400", "900")?;
    meet([&mut cy, &mut ann.clone(), &mut bob.clone()])?;
    let choice = cy.choose(Some(PRICES[0]))?;
    let mut removed = cy.clone();
    ann.remove(&bob)?;
    cy.hear(&ann)?;
    cy.unchoose(choice)?;
    assert_eq!(cy.text(), PRICES[0]);

    ann.remove(&cy)?;
    removed.hear(&ann)?;
    assert!(removed.unchoose(choice).is_err(), "an excluded choice has nothing to take back");
    Ok(())
}

#[test]
fn a_choice_keeps_the_empty_cells_of_a_row() -> Result<()> {
    let [mut ann, mut bob, _] = team(0, "Item\tOwed\tPaid\n\t\t\nTotal")?;
    bob.type_word(17, "900", false)?;
    ann.type_word(15, "Rent", false)?;
    meet([&mut ann, &mut bob])?;
    let rows = ["\t\t900", "Rent\t\t"].map(|row| format!("Item\tOwed\tPaid\n{row}\nTotal"));
    assert_eq!(outcomes(&ann)?, rows);

    for emptied in ["Rent", "900"] {
        let [mut ann, mut bob, _] = team(0, "Item\tOwed\tPaid\nRent\t400\t900\nTotal")?;
        ann.type_over(emptied, "")?;
        bob.type_over("400", "500")?;
        let mut meant = [ann.text(), bob.text()];
        meant.sort();
        meet([&mut ann, &mut bob])?;
        assert_eq!(outcomes(&ann)?, meant);
    }
    Ok(())
}

#[test]
fn a_settled_sentence_stays_so_until_it_collides_again() -> Result<()> {
    let [mut ann, mut bob, _] = after_two_prices(0)?;
    bob.choose(Some(PRICES[0]))?;
    meet([&mut ann, &mut bob])?;
    ann.type_over("It", "That")?;
    meet([&mut ann, &mut bob])?;
    assert_eq!(ann.wordings(), NONE);
    ann.type_over("500", "600")?;
    bob.type_over("500", "700")?;
    meet([&mut ann, &mut bob])?;
    assert_eq!(ann.wordings(), [["That cost 600 pounds.", "That cost 700 pounds."]]);
    Ok(())
}

#[test]
fn a_choice_in_one_sentence_does_not_reopen_the_next_which_was_settled_meanwhile() -> Result<()> {
    let text =
        "The berth costs 500 a month. The shed costs 500 a month. The quay costs 500 a month.";
    let [mut ann, mut bob, mut cy] = team(0, text)?;
    for _ in 0..3 {
        ann.type_over("500", "900")?;
        bob.type_over("month", "year")?;
    }
    meet([&mut ann, &mut bob, &mut cy])?;
    for (anns, cys, wording) in [(1, 0, 0), (1, 0, 1), (1, 2, 0), (1, 2, 1), (2, 1, 0), (2, 1, 1)] {
        let (mut ann, mut cy) = (ann.clone(), cy.clone());
        for (chooser, index) in [(&mut ann, anns), (&mut cy, cys)] {
            let collision = chooser.dossier.collisions().remove(index);
            chooser.rule(&collision, Ruling::Wording(&collision.wordings[wording]))?;
        }
        meet([&mut ann, &mut cy])?;
        assert_eq!(ann.wordings().len(), 1, "{anns} and {cys}: {:?}", ann.wordings());
        ann.choose(None)?;
        ann.type_over("shed", "hut")?;
        assert_eq!(ann.wordings(), NONE);
    }
    Ok(())
}

#[test]
fn a_third_side_is_offered_whether_it_arrives_before_a_choice_or_after() -> Result<()> {
    for seed in seeds(8) {
        let [mut ann, mut bob, mut cy] = team(seed, PRICE)?;
        ann.type_over("400", "500")?;
        bob.type_over("400", "900")?;
        cy.type_over("400", "700")?;
        meet([&mut ann, &mut bob])?;
        bob.hear(&cy)?;
        assert_eq!(bob.wordings(), [[PRICES[0], "It cost 700 pounds.", PRICES[1]]]);

        ann.choose(Some(PRICES[1]))?;
        meet([&mut ann, &mut bob, &mut cy])?;
        assert_eq!(outcomes(&cy)?, ["It cost 700 pounds.", PRICES[1]]);
    }
    Ok(())
}

#[test]
fn someone_collides_with_their_own_restored_backup() -> Result<()> {
    // The backup may be from before the deletion, or from between it and the typing.
    for backspaces_before_backup in ["", "0", "400"] {
        let [mut ann, ..] = team(0, PRICE)?;
        let (rest, _) = "400".split_at(3 - backspaces_before_backup.len());
        (8 + rest.len() as u32..11).rev().try_for_each(|at| ann.splice(at, 1, ""))?;
        let mut backup = ann.clone();
        for (writer, price) in [(&mut ann, "500"), (&mut backup, "900")] {
            writer.backspace(rest)?;
            writer.type_word(8, price, false)?;
        }
        meet([&mut ann, &mut backup])?;
        assert_eq!(outcomes(&ann)?, ["It cost 500 pounds.", "It cost 900 pounds."]);
    }
    Ok(())
}

#[test]
fn a_fork_that_changes_no_text_alters_no_mark_whichever_side_arrives_first() -> Result<()> {
    let clause = "The tenant shall not sublet the flat. ";
    let [mut ann, mut bob, cy] = team(0, &format!("{PRICE} {clause}Pets are allowed."))?;
    ann.type_over("400", "500")?;
    let mut backup = ann.clone();
    ann.type_over(" not", "")?;
    backup.sign(&Edit::NewDocument { name: "diary".into() })?;
    bob.type_over(clause, "")?;
    let [one, other] = [[&ann, &backup, &bob], [&backup, &ann, &bob]].map(|order| {
        let mut cy = cy.clone();
        order.into_iter().try_for_each(|it| cy.hear(it)).map(|()| portable(&cy.dossier))
    });
    assert_eq!(one?, other?);
    Ok(())
}

#[test]
fn a_plan_is_no_witness_to_what_came_while_it_was_made_even_from_its_own_author() -> Result<()> {
    for is_own in [false, true] {
        let [mut ann, mut bob, _] = team(0, PRICE)?;
        let version = ann.dossier.now().counted_edits();
        let splice = ann.dossier.splice(ann.dossier.now().documents()[0].root, 8, 3)?;
        if is_own { &mut ann } else { &mut bob }.type_over("400", "900")?;
        ann.hear(&bob)?;
        let mut author = ann.dossier.author(&ann.signer, 0);
        author.recorder().planned_on(&version);
        author.replace(&splice, "500")?;
        author.seal()?.commit();
        assert!(ann.wordings().concat().contains(&PRICES[1].into()), "{}", ann.text());
    }
    Ok(())
}

#[test]
fn concurrent_choices_settle_it_if_they_agree_and_collide_if_they_do_not() -> Result<()> {
    for seed in seeds(8) {
        let [mut ann, mut bob, _] = after_two_prices(seed)?;
        ann.choose(Some(PRICES[0]))?;
        for agreeable in [Some(PRICES[0]), None] {
            let [mut ann, mut bob] = [ann.clone(), bob.clone()];
            bob.choose(agreeable)?;
            meet([&mut ann, &mut bob])?;
            assert_eq!((&*ann.text(), ann.wordings().len()), (PRICES[0], 0));
        }
        bob.choose(Some(PRICES[1]))?;
        meet([&mut ann, &mut bob])?;
        assert_eq!(outcomes(&ann)?, PRICES);
    }
    Ok(())
}

#[test]
fn keystrokes_that_cross_while_both_watch_leave_no_mark_unless_they_replace_the_same() -> Result<()>
{
    for (bobs, marks) in [("It", 0), ("400", 1)] {
        let [mut ann, mut bob, _] = team(0, PRICE)?;
        let since = ann.dossier.graph().end();
        ann.type_over("400", "5")?;
        bob.type_over(bobs, "9")?;
        meet([&mut ann, &mut bob])?;
        let splice = ann.dossier.splice(ann.dossier.now().documents()[0].root, 8, 0)?;
        let mut author = ann.dossier.author(&ann.signer, 0);
        author.recorder().watched_since(since);
        author.replace(&splice, "0")?;
        author.seal()?.commit();
        assert_eq!(ann.wordings().len(), marks);
    }
    Ok(())
}

#[test]
fn a_pause_settles_a_crossing_only_between_people_who_had_just_heard_each_other() -> Result<()> {
    for (has_heard, marks) in [(true, 0), (false, 1)] {
        let [mut ann, mut bob, _] = team(0, PRICE)?;
        let since = ann.dossier.graph().end();
        ann.splice(8, 0, "1")?;
        if has_heard {
            bob.hear(&ann)?;
        }
        ann.splice(9, 0, ",")?;
        bob.splice(2, 0, "s")?;
        meet([&mut ann, &mut bob])?;
        assert_eq!(ann.wordings().len(), 1);
        let place = ann.dossier.graph().char_count() - 1;
        let edits = ann.dossier.plan_pause(ann.signer.key(), place, since);
        edits.iter().try_for_each(|edit| ann.sign(edit))?;
        meet([&mut ann, &mut bob])?;
        assert_eq!(bob.wordings().len(), marks);
    }
    Ok(())
}

#[test]
fn a_sentence_with_too_many_sides_to_compare_is_marked_and_can_be_settled() -> Result<()> {
    for (old, new) in [("400", "900"), ("", "9")] {
        let [mut ann, bob, _] = team(0, PRICE)?;
        for copy in 0..=limits::SIDES {
            let mut bob = bob.clone();
            bob.splice(8, 0, &copy.to_string())?;
            bob.type_over(old, new)?;
            ann.hear(&bob)?;
        }
        assert_eq!(ann.wordings(), [[""; 0]]);
        ann.rewrite(PRICE)?;
        assert_eq!((&*ann.text(), ann.wordings().len()), (PRICE, 0));
    }
    Ok(())
}

#[test]
fn excluding_a_side_ends_the_collision_and_excluding_a_choice_brings_it_back() -> Result<()> {
    let [mut ann, mut bob, mut cy] = team(0, PRICE)?;
    ann.type_over("400", "500")?;
    bob.type_over("400", "900")?;
    let mut without_bob = ann.clone();
    without_bob.remove(&bob)?;
    meet([&mut ann, &mut bob, &mut cy])?;
    without_bob.hear(&bob)?;
    assert_eq!((&*without_bob.text(), without_bob.wordings().len()), ("It cost 500 pounds.", 0));

    cy.choose(Some(PRICES[1]))?;
    ann.remove(&cy)?;
    meet([&mut ann, &mut cy])?;
    assert_eq!(cy.wordings(), [PRICES]);
    Ok(())
}

#[test]
fn replicas_with_the_same_operations_find_the_same_collisions() -> Result<()> {
    let mut found = 0;
    for seed in seeds(60) {
        let mut office = Office::run(seed, 200, |_| 0)?;
        office.settle()?;
        let expected = portable(&office.laptops[0].dossier);
        found += expected.len();
        for laptop in &office.laptops {
            assert_eq!(portable(&laptop.dossier), expected, "seed {seed}");
        }
    }
    assert!(found > 0, "the sessions must make some collisions");
    Ok(())
}

#[test]
fn random_choices_do_as_shown_and_agree_in_any_order_of_arrival() -> Result<()> {
    let mut choices = 0;
    // The last sessions each once failed.
    for seed in seeds(100).chain([929, 1385, 1882, 2877, 3826, 10406, 10620, 10944, 900039, 950734])
    {
        let dice = &mut ChaCha8Rng::seed_from_u64(seed);
        let mut writers = Vec::from(team(seed, LEASE)?);
        writers.push(writers[0].clone());
        let mut survey = Survey::default();
        for _ in 0..40 {
            let other = writers[dice.random_range(0..4)].clone();
            let writer = &mut writers[dice.random_range(0..4)];
            match dice.random_range(0..4) {
                0 => writer.hear(&other)?,
                1 => choices += choose_at_random(writer, dice)?,
                _ => replace_at_random(writer, dice)?,
            }
            survey.update(&writers[0].dossier);
            assert!(survey.places().eq(Survey::of(&writers[0].dossier).places()), "seed {seed}");
        }
        let [ann, bob, cy, backup] = &mut writers[..] else { unreachable!() };
        meet([ann, bob, cy, backup])?;
        let newcomer = copy_in_random_order(&ann.dossier, dice)?;
        assert_eq!(portable(&newcomer), portable(&ann.dossier), "seed {seed}");
    }
    assert!(choices > 0, "the sessions must make some choices");
    Ok(())
}

#[test]
fn undoing_a_random_choice_leaves_the_same_text_with_all_of_it_marked_again() -> Result<()> {
    let marked = |Writer { dossier, .. }: &Writer, within: &Range<u32>| {
        let survey = Survey::of(dossier);
        let positions = survey.places().map(|first| dossier.position_of(first));
        BTreeSet::from_iter(positions.filter(|at| within.contains(at)))
    };
    for seed in seeds(100) {
        let dice = &mut ChaCha8Rng::seed_from_u64(seed);
        let mut writers = team(seed, LEASE)?;
        for who in 0..dice.random_range(2..8) {
            replace_at_random(&mut writers[who % 3], dice)?;
        }
        meet(writers.each_mut())?;
        for collision in writers[0].dossier.collisions() {
            let (mut ann, wording) = (writers[0].clone(), collision.wordings.choose(dice));
            let choice = ann.rule(&collision, wording.map_or(Ruling::MERGED, Ruling::Wording))?;
            ann.unchoose(choice)?;
            assert_eq!(ann.text(), writers[0].text(), "seed {seed}");
            let [before, after] = [&writers[0], &ann].map(|it| marked(it, &collision.positions));
            assert!(after.is_superset(&before), "seed {seed}");
        }
    }
    Ok(())
}

/// A replica that receives everyone's keystrokes interleaved, and so cuts them into other runs.
pub fn copy_in_random_order(source: &Dossier, dice: &mut impl Rng) -> Result<Dossier> {
    let graph = source.graph();
    let mut order = Vec::from_iter((0..graph.end().0).map(Op));
    order.sort_by_cached_key(|op| op.0 + dice.random_range(0..graph.end().0) / 4);
    let (mut copy, mut have, mut want) =
        (Dossier::new(source.id()), Cut::default(), Cut::default());
    for op in [Op(0)].into_iter().chain(order) {
        graph.add_provable_history(&mut want, [op]);
        deliver(&mut copy, &packs(graph, &mut have, &want), |_, _| {})?;
    }
    Ok(copy)
}

/// Signs one operation at a time, so that the history can be cut into packs anywhere.
pub fn replace_at_random(writer: &mut Writer, dice: &mut impl Rng) -> Result<()> {
    let length = writer.text().len() as u32;
    let at = dice.random_range(0..=length);
    if dice.random_bool(0.2) {
        let moved = writer.text()[at as usize..length.min(at + 30) as usize].to_owned();
        let (count, rest) = (moved.len() as u32, length - moved.len() as u32);
        if count > 0 {
            writer.splice(at, count, "")?;
            return writer.splice(dice.random_range(0..=rest), 0, &moved);
        }
    }
    let delete = dice.random_range(0..=(length - at).min(6));
    match dice.random_range(0..3) {
        0 if delete > 0 => writer.splice(at, delete, "")?,
        1 => (0..delete).try_for_each(|_| writer.splice(at, 1, ""))?,
        _ => (at..at + delete).rev().try_for_each(|at| writer.splice(at, 1, ""))?,
    }
    let ending = ["", "", ". ", "\n", " the\n", " J. "].choose(dice).unwrap_or(&"");
    writer.type_word(at, &format!("{}{ending}", dice.random_range(0..1000)), false)
}

/// Returns how many choices it made: one, or none if there is no collision.
fn choose_at_random(writer: &mut Writer, dice: &mut impl Rng) -> Result<usize> {
    let collisions = writer.dossier.collisions();
    let Some(collision) = collisions.choose(dice) else { return Ok(0) };
    let wording = collision.wordings.choose(dice);
    let ruling = wording.map_or(Ruling::MERGED, Ruling::Wording);
    let mut letters = Vec::from_iter(writer.text().chars().map(String::from));
    for char in collision.cleared_by(ruling) {
        letters[writer.dossier.position_of(char) as usize].clear();
    }
    let Range { start, end } = collision.positions;
    let (before, after) = (letters[..start as usize].concat(), letters[end as usize..].concat());
    let present = letters[start as usize..end as usize].concat();
    let expected = format!("{before}{}{after}", wording.map_or(&present, |it| &it.text));
    // A moved line that a colleague had dropped goes with its newline.
    let without_line = (collision.is_of_lines() && wording.is_some_and(|it| it.text.is_empty()))
        .then(|| {
            before
                .strip_suffix('\n')
                .map_or_else(|| after.replacen('\n', "", 1), |it| format!("{it}{after}"))
        });
    let chars_of = |dossier: &Dossier, it: &Collision| {
        BTreeSet::from_iter(it.positions.clone().filter_map(|at| dossier.char_at(it.root, at)))
    };
    let others = collisions.iter().filter(|&it| it != collision);
    let waiting = BTreeSet::from_iter(others.flat_map(|it| chars_of(&writer.dossier, it)));
    let marked = |Writer { dossier, .. }: &Writer| {
        Survey::of(dossier).places().count() + dossier.collisions_of_lines(&mut Vec::new()).len()
    };
    let marked_before = marked(writer);
    writer.rule(collision, ruling)?;
    assert_eq!(
        writer.text(),
        without_line.filter(|it| *it == writer.text()).unwrap_or(expected.clone())
    );

    // Nothing is marked that was not waiting already. The list grows shorter, unless an entry of several
    // marked sentences comes apart because the side that joined them has been answered.
    let left = writer.dossier.collisions();
    assert!(
        left.iter().all(|it| !chars_of(&writer.dossier, it).is_disjoint(&waiting)),
        "{expected}"
    );
    assert!(left.len() < collisions.len() || marked(writer) < marked_before, "{expected}");
    Ok(1)
}
