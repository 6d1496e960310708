//! Concurrent replacements of the same text are found, alike on every replica, and can be settled.

use anyhow::{Context, Result};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tideline_core::{Dossier, Key, Op, OpId, graph::Cut};
use tideline_core_tests::{
    delivery::{deliver, packs},
    office::Office,
};

use crate::{seeds, writer::Writer};

const PRICE: &str = "It cost 400 pounds.";
const NONE: [[&str; 0]; 0] = [];

/// Ann, Bob and Cy, who all read `text`. Each seed orders concurrent text in its own way.
fn team(seed: u64, text: &str) -> Result<[Writer; 3]> {
    let mut team = Writer::team(["ann", "bob", "cy"], 3, [seed as u8; 32])?;
    team[0].splice(0, 0, text)?;
    meet(team.each_mut())?;
    Ok(team)
}

/// Has everyone hear everyone, and checks that they then see the same collisions.
fn meet<const N: usize>(mut writers: [&mut Writer; N]) -> Result<()> {
    let before = writers.each_ref().map(|writer| Writer::clone(writer));
    for writer in &mut writers {
        before.iter().try_for_each(|other| writer.hear(other))?;
    }
    for writer in &writers {
        assert_eq!(portable(&writer.dossier), portable(&writers[0].dossier));
    }
    Ok(())
}

type PortableCollision = (u32, u32, Vec<OpId>, Vec<(Vec<Key>, String)>);

/// All that is known of the collisions, in terms that mean the same on every replica.
fn portable(dossier: &Dossier) -> Vec<PortableCollision> {
    let collisions = dossier.collisions().into_iter().map(|it| {
        let sides = it.unsettled.iter().map(|&op| dossier.graph().id(op)).collect();
        let wordings =
            it.wordings.iter().map(|one| (one.authors.clone(), dossier.text_with(&it, one)));
        (it.positions.start, it.positions.end, sides, wordings.collect())
    });
    collisions.collect()
}

#[test]
fn typing_over_a_selection_collides_and_one_choice_settles_it_everywhere() -> Result<()> {
    for seed in seeds(8) {
        let [mut ann, mut bob, _] = team(seed, PRICE)?;
        ann.type_over("400", "500")?;
        bob.type_over("400", "900")?;
        meet([&mut ann, &mut bob])?;
        assert!(["It cost 500900 pounds.", "It cost 900500 pounds."].contains(&&*ann.text()));
        assert_eq!(ann.wordings(), [["500", "900"]]);

        bob.choose(Some("500"))?;
        meet([&mut ann, &mut bob])?;
        assert_eq!((&*ann.text(), ann.wordings().len()), ("It cost 500 pounds.", 0));

        // Later writing beside either side's text does not bring the collision back.
        for writer in [&mut ann, &mut bob] {
            writer.type_word(11, "0", false)?;
            writer.type_word(8, "about ", false)?;
        }
        meet([&mut ann, &mut bob])?;
        assert_eq!(ann.wordings(), NONE);
    }
    Ok(())
}

#[test]
fn backspacing_and_then_typing_collides_even_with_a_slip_of_the_finger() -> Result<()> {
    for seed in seeds(8) {
        let [mut ann, mut bob, _] = team(seed, PRICE)?;
        ann.backspace("400")?;
        ann.type_word(8, "5x", false)?;
        ann.backspace("x")?;
        ann.type_word(9, "00", false)?;
        (0..3).try_for_each(|_| bob.splice(8, 1, ""))?;
        bob.type_word(8, "900", false)?;
        meet([&mut ann, &mut bob])?;
        assert_eq!(ann.wordings(), [["500", "900"]]);
    }
    Ok(())
}

#[test]
fn typing_the_new_text_first_and_then_deleting_the_old_collides() -> Result<()> {
    for (seed, [anns, bobs]) in
        seeds(8).zip([[8, 8], [8, 11], [11, 8], [11, 11]].into_iter().cycle())
    {
        let [mut ann, mut bob, _] = team(seed, PRICE)?;
        for (writer, at, price) in [(&mut ann, anns, "567"), (&mut bob, bobs, "912")] {
            writer.type_word(at, price, false)?;
            writer.backspace("400")?;
        }
        meet([&mut ann, &mut bob])?;
        assert_eq!(outcomes(&ann)?, ["It cost 567 pounds.", "It cost 912 pounds."]);
    }
    Ok(())
}

#[test]
fn a_gap_that_is_filled_only_after_work_elsewhere_collides() -> Result<()> {
    for seed in seeds(8) {
        let [mut ann, mut bob, _] = team(seed, PRICE)?;
        let detours = [true, seed % 2 == 0];
        for ((writer, price), detour) in
            [(&mut ann, "500"), (&mut bob, "900")].into_iter().zip(detours)
        {
            let at = writer.backspace("400")?;
            if detour {
                writer.type_word(writer.text().len() as u32, "!", false)?;
            }
            writer.type_word(at, price, false)?;
        }
        meet([&mut ann, &mut bob])?;
        assert_eq!(ann.wordings(), [["500", "900"]], "seed {seed}");
    }
    Ok(())
}

#[test]
fn filling_a_gap_after_hearing_of_the_other_change_is_no_collision() -> Result<()> {
    for (old, new, at) in [("400", "900", 8), ("400", "900", 11), ("400 pounds", "", 8)] {
        let [mut ann, mut bob, _] = team(0, PRICE)?;
        ann.backspace("400")?;
        ann.type_over("It", "He")?;
        bob.type_over(old, new)?;
        meet([&mut ann, &mut bob])?;
        ann.type_word(at, "5", false)?;
        meet([&mut ann, &mut bob])?;
        assert_eq!(ann.wordings(), NONE, "{}", ann.text());
    }
    Ok(())
}

#[test]
fn a_wording_that_someone_else_has_touched_says_so() -> Result<()> {
    for (delete, insert) in [(1, "7"), (1, ""), (0, "7")] {
        let [mut ann, mut bob, mut cy] = team(0, PRICE)?;
        ann.type_over("400", "512")?;
        bob.type_over("400", "900")?;
        meet([&mut ann, &mut bob, &mut cy])?;
        let changers = |Writer { dossier, .. }: &Writer| {
            let collision = dossier.collisions().remove(0);
            let anns = collision.wordings.iter().find(|it| it.authors == [ann.signer.key()]);
            anns.map(|wording| dossier.changers(&collision, wording))
        };
        assert_eq!(changers(&cy), Some(Vec::new()));
        cy.splice(cy.text().find('1').context("Ann typed it")? as u32, delete, insert)?;
        assert_eq!(changers(&cy), Some(vec![cy.signer.key()]));
    }
    Ok(())
}

#[test]
fn text_that_both_had_seen_belongs_to_neither_side() -> Result<()> {
    for (anns, expected) in [("500", &[["500", "900"]][..]), ("", &[])] {
        let [mut ann, mut bob, _] = team(0, PRICE)?;
        ann.type_word(8, "about ", false)?;
        bob.hear(&ann)?;
        ann.type_over("400", anns)?;
        bob.type_over("400", "900")?;
        meet([&mut ann, &mut bob])?;
        assert_eq!(ann.wordings(), expected);
    }
    Ok(())
}

#[test]
fn where_replacements_partly_overlap_each_choice_gives_its_authors_whole_text() -> Result<()> {
    let cases = [
        [("4", "5"), ("400", "900")],
        [("cost 400", "fetched 500"), ("400 pounds", "900 euros")],
        [("cost 400 pounds", "was free"), ("400", "900")],
        [("It cost 400 pounds.", ""), ("400", "900")],
    ];
    for (seed, edits) in seeds(8).flat_map(|seed| cases.map(|case| (seed, case))) {
        let [mut ann, mut bob, _] = team(seed, PRICE)?;
        for (writer, (old, new)) in [&mut ann, &mut bob].into_iter().zip(edits) {
            if seed % 2 == 0 {
                writer.type_over(old, new)?;
            } else {
                let at = writer.backspace(old)?;
                writer.type_word(at, new, false)?;
            }
        }
        let mut meant = [ann.text(), bob.text()];
        meant.sort();
        meet([&mut ann, &mut bob])?;
        assert_eq!(outcomes(&ann)?, meant, "seed {seed}");
    }
    Ok(())
}

/// The text after each choice in the only collision, sorted. Each must leave no collision.
fn outcomes(writer: &Writer) -> Result<Vec<String>> {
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
fn two_corrections_by_one_person_are_one_side_against_a_rewritten_sentence() -> Result<()> {
    let [mut ann, mut bob, _] = team(0, PRICE)?;
    ann.type_over("cost 400 pounds", "was free")?;
    bob.type_over("cost", "fetched")?;
    bob.type_over("pounds", "euros")?;
    meet([&mut ann, &mut bob])?;
    assert_eq!(outcomes(&ann)?, ["It fetched 400 euros.", "It was free."]);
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
        assert_eq!(bob.wordings(), [["500", "700", "900"]]);

        ann.choose(Some("900"))?;
        meet([&mut ann, &mut bob, &mut cy])?;
        assert_eq!(outcomes(&cy)?, ["It cost 700 pounds.", "It cost 900 pounds."]);
    }
    Ok(())
}

#[test]
fn a_side_includes_later_corrections_but_not_its_authors_work_elsewhere() -> Result<()> {
    for seed in seeds(8) {
        let [mut ann, mut bob, mut cy] = team(seed, PRICE)?;
        ann.backspace(".")?;
        ann.type_over("400", "500")?;
        ann.type_over("It", "That")?;
        ann.type_over("500", "600")?;
        bob.type_over("400", "900")?;
        cy.type_word(8, "~", false)?;
        meet([&mut ann, &mut bob, &mut cy])?;
        let texts = Vec::from_iter(outcomes(&ann)?.iter().map(|text| text.replace('~', "")));
        assert!(outcomes(&ann)?.iter().all(|text| text.contains('~')));
        assert_eq!(texts.len(), 2);
        for text in ["That cost 600 pounds", "That cost 900 pounds"] {
            assert!(texts.iter().any(|it| it == text), "seed {seed}: {texts:?}");
        }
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
fn concurrent_choices_settle_it_if_they_agree_and_collide_if_they_do_not() -> Result<()> {
    for seed in seeds(8) {
        let [mut ann, mut bob, _] = team(seed, PRICE)?;
        ann.type_over("400", "500")?;
        bob.type_over("400", "900")?;
        meet([&mut ann, &mut bob])?;
        ann.choose(Some("500"))?;

        for agreeable in [Some("500"), None] {
            let [mut ann, mut bob] = [ann.clone(), bob.clone()];
            bob.choose(agreeable)?;
            meet([&mut ann, &mut bob])?;
            assert_eq!((&*ann.text(), ann.wordings().len()), ("It cost 500 pounds.", 0));
        }

        bob.choose(Some("900"))?;
        meet([&mut ann, &mut bob])?;
        assert_eq!(outcomes(&ann)?, ["It cost 500 pounds.", "It cost 900 pounds."]);

        // This time each writes the wording afresh, so it is there twice, and that is said too.
        for _ in 0..2 {
            ann.choose(Some("900"))?;
            bob.choose(Some("900"))?;
            meet([&mut ann, &mut bob])?;
            assert!(ann.text() == "It cost 900 pounds." || ann.wordings() == [["900"]]);
        }
        assert_eq!((&*ann.text(), ann.wordings().len()), ("It cost 900 pounds.", 0));
    }
    Ok(())
}

#[test]
fn it_is_settled_by_leaving_it_as_it_is_or_by_putting_it_right_by_hand() -> Result<()> {
    let [mut ann, mut bob, _] = team(0, PRICE)?;
    ann.type_over("400", "500")?;
    bob.type_over("400", "900")?;
    meet([&mut ann, &mut bob])?;
    let remedies: [fn(&mut Writer) -> Result<()>; 4] = [
        |writer| writer.choose(None),
        |writer| writer.backspace("900").map(drop),
        |writer| writer.splice(8, 6, "700"),
        |writer| writer.splice(8, 4, "7"),
    ];
    for remedy in remedies {
        let [mut ann, mut bob] = [ann.clone(), bob.clone()];
        remedy(&mut ann)?;
        meet([&mut ann, &mut bob])?;
        assert_eq!(bob.wordings(), NONE, "{}", bob.text());
    }
    Ok(())
}

#[test]
fn a_settled_place_can_collide_again() -> Result<()> {
    let [mut ann, mut bob, _] = team(0, PRICE)?;
    for (old, [anns, bobs]) in [("400", ["500", "900"]), ("500", ["600", "700"])] {
        ann.type_over(old, anns)?;
        bob.type_over(old, bobs)?;
        meet([&mut ann, &mut bob])?;
        assert_eq!(ann.wordings(), [[anns, bobs]]);
        ann.choose(Some(anns))?;
        meet([&mut ann, &mut bob])?;
    }
    Ok(())
}

#[test]
fn edits_that_merge_well_are_no_collision() -> Result<()> {
    let cases = [
        [("400", "500"), ("pounds", "euros")],
        [("400", ""), ("400", "")],
        [("cost 400", ""), ("400 pounds", "")],
        [("400", ""), ("400", "900")],
    ];
    for [(anns_old, anns_new), (bobs_old, bobs_new)] in cases {
        let [mut ann, mut bob, _] = team(0, PRICE)?;
        ann.type_over(anns_old, anns_new)?;
        bob.type_over(bobs_old, bobs_new)?;
        ann.type_word(0, "Note: ", false)?;
        bob.type_word(0, "Draft: ", false)?;
        meet([&mut ann, &mut bob])?;
        assert_eq!(ann.wordings(), NONE, "{}", ann.text());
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

    cy.choose(Some("900"))?;
    ann.remove(&cy)?;
    meet([&mut ann, &mut cy])?;
    assert_eq!(cy.wordings(), [["500", "900"]]);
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
    for seed in seeds(100) {
        let dice = &mut ChaCha8Rng::seed_from_u64(seed);
        let mut writers = Vec::from(team(seed, PRICE)?);
        writers.push(writers[0].clone());
        for _ in 0..40 {
            let other = writers[dice.random_range(0..4)].clone();
            let writer = &mut writers[dice.random_range(0..4)];
            match dice.random_range(0..4) {
                0 => writer.hear(&other)?,
                1 => choices += choose_at_random(writer, dice)?,
                _ => replace_at_random(writer, dice)?,
            }
        }
        let [ann, bob, cy, backup] = &mut writers[..] else { unreachable!() };
        meet([ann, bob, cy, backup])?;
        let newcomer = copy_in_random_order(&ann.dossier, dice)?;
        assert_eq!(portable(&newcomer), portable(&ann.dossier), "seed {seed}");
    }
    assert!(choices > 0, "the sessions must make some choices");
    Ok(())
}

/// A replica that receives everyone's keystrokes interleaved, and so cuts them into other runs.
fn copy_in_random_order(source: &Dossier, dice: &mut impl Rng) -> Result<Dossier> {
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
fn replace_at_random(writer: &mut Writer, dice: &mut impl Rng) -> Result<()> {
    let length = writer.text().len() as u32;
    let at = dice.random_range(0..=length);
    let delete = dice.random_range(0..=(length - at).min(6));
    match dice.random_range(0..3) {
        0 if delete > 0 => writer.splice(at, delete, "")?,
        1 => (0..delete).try_for_each(|_| writer.splice(at, 1, ""))?,
        _ => (at..at + delete).rev().try_for_each(|at| writer.splice(at, 1, ""))?,
    }
    writer.type_word(at, &dice.random_range(0..100_000).to_string(), false)
}

/// Returns how many choices it made: one, or none if there is no collision.
fn choose_at_random(writer: &mut Writer, dice: &mut impl Rng) -> Result<usize> {
    let Some(collision) = writer.dossier.collisions().into_iter().next() else { return Ok(0) };
    assert!(!collision.unsettled.is_empty());
    let wording = &collision.wordings[dice.random_range(0..collision.wordings.len())];
    let (text, mut expected) = (writer.dossier.text_with(&collision, wording), writer.text());
    expected
        .replace_range(collision.positions.start as usize..collision.positions.end as usize, &text);
    writer.choose(Some(&text))?;
    assert_eq!(writer.text(), expected);
    let mut unsettled = writer.dossier.collisions().into_iter().flat_map(|it| it.unsettled);
    assert!(!unsettled.any(|side| collision.unsettled.contains(&side)));
    Ok(1)
}
