//! Excluded work is restored whole, and once.

use anyhow::Result;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tideline_core::{Attribute, Span, Spans};

use crate::{
    collisions::{NONE, team},
    seeds,
    writer::Writer,
};

/// Ann, and Dee, whom she has removed, and who knows nothing of it.
fn after_a_removal() -> Result<[Writer; 2]> {
    let [mut ann, mut dee] = Writer::team(["ann", "dee"], 2, [0; 32])?;
    ann.splice(0, 0, "It cost 400 pounds.")?;
    dee.hear(&ann)?;
    ann.remove(&dee)?;
    Ok([ann, dee])
}

/// Restores the one passage that there must be, which must leave none.
fn restore(writer: &mut Writer, of: &Writer) -> Result<()> {
    let passages = writer.dossier.excluded_passages(of.signer.key());
    assert_eq!(passages.len(), 1);
    let plan = writer.dossier.plan_restoration(&passages);
    let mut author = writer.dossier.author(&writer.signer, 0);
    author.restore(&plan)?;
    author.seal()?.commit();
    assert_eq!(writer.dossier.excluded_passages(of.signer.key()), []);
    Ok(())
}

#[test]
fn a_paragraph_that_is_restored_beside_a_new_one_marks_neither_nor_the_next() -> Result<()> {
    // Which of the two comes first goes by their ids.
    for salt in 0..8 {
        let [mut ann, mut bob, _] = team(salt, "First line.")?;
        let append = |writer: &mut Writer, text| writer.splice(writer.text().len() as u32, 0, text);
        append(&mut bob, "\nLate sentence here. ")?;
        ann.remove(&bob)?;
        append(&mut ann, "\nAnn wrote this meanwhile.")?;
        ann.hear(&bob)?;
        ann.restore_all(&bob)?;
        append(&mut ann, "\nBrand new paragraph.")?;
        assert!(ann.text().contains("Late sentence here."));
        assert_eq!(ann.wordings(), NONE, "salt {salt}");
    }
    Ok(())
}

#[test]
fn a_replacement_is_one_passage_however_it_was_typed() -> Result<()> {
    let ways: [fn(&mut Writer) -> Result<()>; 3] = [
        |dee| dee.type_over("400", "900"),
        |dee| dee.backspace("400").and_then(|at| dee.type_word(at, "900", false)),
        |dee| dee.type_word(11, "900", false).and_then(|()| dee.splice(8, 3, "")),
    ];
    for replace in ways {
        let [mut ann, mut dee] = after_a_removal()?;
        replace(&mut dee)?;
        ann.hear(&dee)?;
        restore(&mut ann, &dee)?;
        assert_eq!((&*ann.text(), ann.wordings().len()), ("It cost 900 pounds.", 0));
    }
    Ok(())
}

#[test]
fn a_replacement_stays_whole_when_counted_text_comes_into_the_middle_of_it() -> Result<()> {
    let [mut ann, mut dee] = after_a_removal()?;
    dee.type_over("400 pounds", "nothing")?;
    ann.splice(12, 0, "*")?;
    ann.hear(&dee)?;
    restore(&mut ann, &dee)?;
    assert_eq!(ann.text(), "It cost nothing*.");
    Ok(())
}

#[test]
fn restoring_over_a_later_replacement_is_a_collision() -> Result<()> {
    let [mut ann, mut dee] = after_a_removal()?;
    dee.type_over("400", "900")?;
    ann.type_over("400", "500")?;
    ann.hear(&dee)?;
    restore(&mut ann, &dee)?;
    assert_eq!(ann.wordings(), [["It cost 500 pounds.", "It cost 900 pounds."]]);
    Ok(())
}

#[test]
fn two_people_restoring_at_once_is_a_collision_with_one_wording() -> Result<()> {
    let [mut ann, mut bob, mut dee] = Writer::team(["ann", "bob", "dee"], 3, [0; 32])?;
    ann.splice(0, 0, "It cost 400 pounds.")?;
    dee.hear(&ann)?;
    dee.type_over("400", "900")?;
    ann.remove(&dee)?;
    ann.hear(&dee)?;
    bob.hear(&ann)?;
    restore(&mut ann, &dee)?;
    restore(&mut bob, &dee)?;
    ann.hear(&bob)?;
    assert_eq!(ann.wordings(), [["It cost 900 pounds."]]);
    ann.choose(Some("It cost 900 pounds."))?;
    assert_eq!(ann.text(), "It cost 900 pounds.");
    Ok(())
}

#[test]
fn restoring_two_peoples_changes_to_one_sentence_together_is_a_collision() -> Result<()> {
    let [mut ann, mut dee, mut eve] = Writer::team(["ann", "dee", "eve"], 3, [0; 32])?;
    ann.splice(0, 0, "It cost 400 pounds.")?;
    let mut passages = Vec::new();
    for (leaver, [old, new]) in [(&mut dee, ["400", "900"]), (&mut eve, ["pounds", "euros"])] {
        leaver.hear(&ann)?;
        leaver.type_over(old, new)?;
        ann.remove(leaver)?;
    }
    for leaver in [&dee, &eve] {
        ann.hear(leaver)?;
        passages.extend(ann.dossier.excluded_passages(leaver.signer.key()));
    }
    let plan = ann.dossier.plan_restoration(&passages);
    let mut author = ann.dossier.author(&ann.signer, 0);
    author.restore(&plan)?;
    author.seal()?.commit();
    assert_eq!(ann.text(), "It cost 900 euros.");
    assert!(ann.wordings()[0].contains(&"It cost 900 pounds.".into()));
    Ok(())
}

#[test]
fn an_excluded_format_on_text_that_counts_is_a_passage_and_is_restored_once() -> Result<()> {
    let [mut ann, mut dee] = after_a_removal()?;
    let root = dee.dossier.now().documents()[0].root;
    let figure = Span { attribute: Attribute::STRIKE, slots: 9..12, value: 0 };
    let struck = Spans { values: vec!["1".into()], spans: vec![figure] };
    let mut author = dee.dossier.author(&dee.signer, 0);
    author.format(root, &[], &struck)?;
    author.seal()?.commit();
    ann.hear(&dee)?;
    assert_eq!(ann.dossier.now().spans(root), Spans::default());

    let passages = ann.dossier.excluded_passages(dee.signer.key());
    let ends = passages.iter().flat_map(|it| [it.first, it.last]);
    assert_eq!(Vec::from_iter(ends.map(|it| ann.dossier.position_of(it))), [8, 10]);
    restore(&mut ann, &dee)?;
    assert_eq!(ann.dossier.now().spans(root), struck);
    Ok(())
}

#[test]
fn restored_words_are_struck_through_just_where_their_author_had_them_so() -> Result<()> {
    let struck = |it: &Writer| it.dossier.now().spans(it.dossier.now().documents()[0].root);
    for seed in seeds(200) {
        let dice = &mut ChaCha8Rng::seed_from_u64(seed);
        let [mut ann, mut dee] = after_a_removal()?;
        for _ in 0..dice.random_range(2..8) {
            let at = dice.random_range(0..dee.text().len() as u32);
            let slots = at + 1..dice.random_range(at + 1..=dee.text().len() as u32) + 1;
            let spans = vec![Span { attribute: Attribute::STRIKE, slots, value: 0 }];
            match dice.random_range(0..3) {
                0 => dee.splice(at, dice.random_range(0..2), "900")?,
                kind => dee.format(&Spans { values: vec!["1".repeat(kind - 1)], spans })?,
            }
        }
        ann.hear(&dee)?;
        // Passages are restored all at once, or one at a time in any order.
        for _ in 0..if seed % 2 == 0 { 1 } else { 20 } {
            let mut passages = ann.dossier.excluded_passages(dee.signer.key());
            if seed % 2 == 1 && !passages.is_empty() {
                passages = vec![passages.remove(dice.random_range(0..passages.len()))];
            }
            let plan = ann.dossier.plan_restoration(&passages);
            let mut author = ann.dossier.author(&ann.signer, 0);
            author.restore(&plan)?;
            author.seal()?.commit();
        }
        assert_eq!((ann.text(), struck(&ann)), (dee.text(), struck(&dee)), "seed {seed}");
        assert_eq!(ann.dossier.excluded_passages(dee.signer.key()), [], "seed {seed}");
    }
    Ok(())
}
