//! A format that meets a colleague's new text, or their move, is marked until someone chooses.

use anyhow::{Context, Result};
use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use tideline_core::{Attribute, Dossier, RivalFormats, Span, Spans};

use crate::{
    collisions::{copy_in_random_order, meet, replace_at_random, team},
    seeds,
    writer::Writer,
};

const TERMS: &str = "The rent is 400 pounds a month. The tenant shall not sublet the pier. Notice is given in writing.";
const CLAUSE: &str = " The tenant shall not sublet the pier.";
const REPAIRS: &str = " The landlord repairs the roof.";
const NONE: [&str; 0] = [];

impl Writer {
    pub fn give(&mut self, words: &str, attribute: Attribute, value: &str) -> Result<()> {
        let first = self.text().find(words).context("no such text")? as u32 + 1;
        let span = Span { attribute, slots: first..first + words.len() as u32, value: 0 };
        self.format(&Spans { values: vec![value.into()], spans: vec![span] })
    }

    fn strike(&mut self, words: &str) -> Result<()> {
        self.give(words, Attribute::STRIKE, "1")
    }

    /// Cuts some text, and pastes another at the end.
    fn move_to_end(&mut self, cut: &str, pasted: &str) -> Result<()> {
        self.type_over(cut, "")?;
        self.splice(self.text().len() as u32, 0, pasted)
    }

    /// Settles the first dispute on one of its values, and checks that none is left.
    pub fn settle_format(&mut self, value: usize) -> Result<()> {
        let choice = disputes(&self.dossier).first().and_then(|it| it.choice(value));
        self.format(&choice.context("not offered")?)?;
        assert_eq!(marked(&self.dossier), NONE);
        Ok(())
    }
}

fn disputes(dossier: &Dossier) -> Vec<RivalFormats<'_>> {
    let moved = dossier.formats_left_behind().into_iter().map(|it| it.1);
    dossier.rival_formats(dossier.now().documents()[0].root).into_iter().chain(moved).collect()
}

/// The words of each dispute, and then its values.
pub fn marked(dossier: &Dossier) -> Vec<String> {
    let root = dossier.now().documents()[0].root;
    let describe = |RivalFormats { slots, values, .. }| {
        let values = Vec::from_iter(values.iter().map(|it| it.0)).join("|");
        format!("{}[{values}]", dossier.text_at(root, slots.start.max(1) - 1..slots.end - 1))
    };
    disputes(dossier).into_iter().map(describe).collect()
}

#[test]
fn a_clause_that_is_struck_out_unseen_is_marked_until_someone_chooses() -> Result<()> {
    for (struck, after) in [(CLAUSE, "pier."), (&TERMS[..69], "month.")] {
        let [mut ann, mut bob, mut cy] = team(0, TERMS)?;
        bob.strike(struck)?;
        ann.type_after(after, REPAIRS)?;
        meet([&mut ann, &mut bob, &mut cy])?;
        assert_eq!(marked(&cy.dossier), [format!("{REPAIRS}[1|]")]);
        (0..2).try_for_each(|value| cy.clone().settle_format(value))?;
    }
    Ok(())
}

#[test]
fn a_striking_that_a_move_leaves_behind_is_offered_in_the_new_place() -> Result<()> {
    let cases = [
        ("not", CLAUSE, "not"),
        (&CLAUSE[1..], CLAUSE, &CLAUSE[1..]),
        (&TERMS[20..80], CLAUSE, &CLAUSE[1..]),
        ("not", " The tenant shall not sublet the old pier.", "not"),
        ("not", " A tenant shall not sublet the pier.", "not"),
    ];
    for (is_typed, (struck, copy, words)) in
        [false, true].into_iter().flat_map(|it| cases.map(|case| (it, case)))
    {
        let [mut ann, mut bob, mut cy] = team(0, TERMS)?;
        bob.strike(struck)?;
        match is_typed {
            true => ann.backspace(CLAUSE).and_then(|_| ann.type_after("writing.", copy))?,
            false => ann.move_to_end(CLAUSE, copy)?,
        }
        meet([&mut ann, &mut bob, &mut cy])?;
        let expected = [format!("{words}[|1]")];
        assert_eq!(marked(&cy.dossier), expected, "{is_typed} {copy}");
        for value in 0..2 {
            let mut cy = cy.clone();
            cy.settle_format(value)?;
            cy.type_over(copy, "")?;
            cy.splice(0, 0, copy)?;
            assert_eq!(marked(&cy.dossier), NONE, "what is settled stays so when it is moved on");
        }
        if !is_typed {
            cy.type_over(copy, "")?;
            cy.splice(0, 0, &format!("{} ", copy.trim()))?;
            assert_eq!(marked(&cy.dossier), expected, "and what is not stays marked");
        }
    }
    Ok(())
}

#[test]
fn so_is_a_link_and_the_undoing_of_a_striking() -> Result<()> {
    let [mut ann, mut bob, _] = team(0, TERMS)?;
    ann.strike("not")?;
    bob.hear(&ann)?;
    bob.give("not", Attribute::STRIKE, "")?;
    bob.give("pier", Attribute::LINK, "map")?;
    ann.move_to_end(CLAUSE, CLAUSE)?;
    ann.strike("not")?;
    meet([&mut ann, &mut bob])?;
    assert_eq!(marked(&ann.dossier), ["not[1|]", "pier[|map]"]);
    Ok(())
}

#[test]
fn a_paragraph_that_a_numbering_misses_is_marked() -> Result<()> {
    for is_apart in [true, false] {
        let [mut ann, mut bob, _] = team(0, "Pay rent.\nMend it.\nKeep no pets.")?;
        let item = |slot| Span { attribute: Attribute::PARAGRAPH, slots: slot..slot + 1, value: 0 };
        bob.format(&Spans {
            values: vec!["number 0".into()],
            spans: [0, 10, 19].map(item).into(),
        })?;
        if !is_apart {
            ann.hear(&bob)?;
        }
        ann.type_after("it.", "\nInsure it.")?;
        meet([&mut ann, &mut bob])?;
        assert_eq!(marked(&ann.dossier), Vec::from_iter(is_apart.then_some("\n[|number 0]")));
        if is_apart {
            (0..2).try_for_each(|value| ann.clone().settle_format(value))?;
        }
    }
    Ok(())
}

/// Checks that something is marked once Ann and Bob have met after a story.
fn assert_marked(story: impl Fn(&mut Writer, &mut Writer) -> Result<()>) {
    let marks = || -> Result<usize> {
        let [mut ann, mut bob, _] = team(0, TERMS)?;
        story(&mut ann, &mut bob)?;
        meet([&mut ann, &mut bob])?;
        Ok(marked(&ann.dossier).len() + ann.wordings().len())
    };
    assert!(marks().expect("the story can be played") > 0, "it is not marked");
}

#[test]
fn so_is_a_link_that_spans_a_moved_sentence_and_more() {
    assert_marked(|ann, bob| {
        bob.give(TERMS, Attribute::LINK, "lease")?;
        ann.move_to_end(CLAUSE, CLAUSE)?;
        Ok(())
    });
}

#[test]
fn so_is_the_style_of_a_moved_paragraph() {
    assert_marked(|ann, bob| {
        ann.type_over(" The tenant", "\nThe tenant")?;
        ann.type_over(" Notice", "\nNotice")?;
        bob.hear(ann)?;
        bob.give("\n", Attribute::PARAGRAPH, "quote")?;
        let paragraph = CLAUSE.replacen(' ', "\n", 1);
        ann.move_to_end(&paragraph, &paragraph)?;
        Ok(())
    });
}

#[test]
fn so_are_words_that_are_typed_in_struck_text_while_that_is_revived() {
    assert_marked(|ann, bob| {
        bob.strike(TERMS)?;
        ann.hear(bob)?;
        bob.give(TERMS, Attribute::STRIKE, "")?;
        ann.type_after("month.", REPAIRS)?;
        Ok(())
    });
}

#[test]
fn a_spanning_emphasis_is_offered_only_if_it_was_given_apart_from_the_move() -> Result<()> {
    for is_apart in [true, false] {
        let [mut ann, mut bob, _] = team(0, TERMS)?;
        ann.move_to_end(CLAUSE, CLAUSE)?;
        if !is_apart {
            bob.hear(&ann)?;
        }
        let text = bob.text();
        bob.give(&text[..text.find(" is given").context("no such text")?], Attribute::BOLD, "1")?;
        meet([&mut ann, &mut bob])?;
        let expected = is_apart.then(|| format!("{}[|1]", CLAUSE.trim()));
        assert_eq!(marked(&ann.dossier), Vec::from_iter(expected));
        if is_apart {
            (0..2).try_for_each(|value| ann.clone().settle_format(value))?;
        }
    }
    Ok(())
}

#[test]
fn a_style_is_offered_where_its_whole_paragraph_has_gone() -> Result<()> {
    const LEASE: &str = "The rent is due monthly.\nNo tenant shall sublet. The pier is kept clear.\nNotice is given in writing.";
    let (first, second) = (&LEASE[..24], &LEASE[25..72]);
    let cases = [
        (24 + 1, format!("\n{second}"), second, true),
        (24 + 1, format!("{second}\n"), second, true),
        (0, format!("{first}\n"), first, true),
        (24 + 1, second[..24].into(), &second[..23], false),
        (0, format!("\n{second}"), second, false),
    ];
    for ((slot, cut, copy, is_lost), is_apart) in
        cases.iter().flat_map(|it| [(it, true), (it, false)])
    {
        let [mut ann, mut bob, _] = team(0, LEASE)?;
        let span = Span { attribute: Attribute::PARAGRAPH, slots: *slot..slot + 1, value: 0 };
        bob.format(&Spans { values: vec!["quote".into()], spans: vec![span] })?;
        if !is_apart {
            ann.hear(&bob)?;
        }
        let copy = format!("\n{copy}");
        ann.move_to_end(cut, &copy)?;
        meet([&mut ann, &mut bob])?;
        let expected = (*is_lost && is_apart).then_some("\n[|quote]");
        assert_eq!(marked(&bob.dossier), Vec::from_iter(expected), "{cut:?}");
        for value in expected.map_or(0..0, |_| 0..2) {
            let mut bob = bob.clone();
            bob.settle_format(value)?;
            bob.type_over(&copy, "")?;
            bob.splice(0, 0, &format!("{}\n", copy.trim()))?;
            assert_eq!(marked(&bob.dossier), NONE, "what is settled stays so when it is moved on");
        }
    }
    Ok(())
}

#[test]
fn words_are_revived_only_if_their_typist_saw_them_struck() -> Result<()> {
    for steps_seen in 0..3 {
        let [mut ann, mut bob, _] = team(0, TERMS)?;
        for (step, value) in ["1", "", ""].into_iter().enumerate() {
            bob.give(TERMS, Attribute::STRIKE, value)?;
            if step < steps_seen {
                ann.hear(&bob)?;
            }
        }
        ann.type_after("month.", REPAIRS)?;
        meet([&mut ann, &mut bob])?;
        let expected = (steps_seen == 1).then(|| format!("{REPAIRS}[|1]"));
        assert_eq!(marked(&ann.dossier), Vec::from_iter(expected));
        if steps_seen == 1 {
            (0..2).try_for_each(|value| ann.clone().settle_format(value))?;
        }
    }
    Ok(())
}

#[test]
fn the_marks_of_moved_styles_are_alike_in_any_order_and_need_work_done_apart() -> Result<()> {
    let mut marks = 0;
    for seed in seeds(100) {
        let (dice, is_in_turn) = (&mut ChaCha8Rng::seed_from_u64(seed), seed % 3 == 0);
        let mut writers: [Writer; 3] = team(seed, &format!("\n{}", TERMS.replace(". ", ".\n")))?;
        for _ in 0..12 {
            let other = writers[dice.random_range(0..3)].clone();
            let writer = &mut writers[dice.random_range(0..3)];
            if dice.random_ratio(1, 3) {
                writer.hear(&other)?;
            }
            let text = writer.text();
            let lines = Vec::from_iter(text.split('\n').filter(|it| !it.is_empty()));
            let line = format!("\n{}", lines.choose(dice).context("no text")?);
            match dice.random_range(0..4) {
                0 | 1 => writer.move_to_end(&line, &line)?,
                2 => writer.give(&line, Attribute::PARAGRAPH, "quote")?,
                _ => writer.give(&line, Attribute::PARAGRAPH, "")?,
            }
            if is_in_turn {
                meet(writers.each_mut())?;
                assert_eq!(marked(&writers[0].dossier), NONE, "seed {seed}");
            }
        }
        if seed % 3 == 1 {
            let cy = writers[2].clone();
            writers[0].remove(&cy)?;
        }
        meet(writers.each_mut())?;
        let shuffled = copy_in_random_order(&writers[0].dossier, dice)?;
        for dossier in writers.iter().map(|it| &it.dossier).chain([&shuffled]) {
            assert_eq!(disputes(dossier), disputes(&writers[0].dossier), "seed {seed}");
        }
        marks += shuffled.formats_left_behind().len();
    }
    assert!(marks > 0, "the sessions must leave some styles behind");
    Ok(())
}

fn edit_at_random(writer: &mut Writer, dice: &mut ChaCha8Rng) -> Result<()> {
    let text = writer.text();
    let sentences = Vec::from_iter(text.split_inclusive('.').filter(|it| it.is_ascii()));
    match (dice.random_range(0..5), sentences.choose(dice)) {
        (0 | 1, Some(sentence)) if text.is_ascii() => writer.move_to_end(sentence, sentence),
        (2, _) => replace_at_random(writer, dice),
        _ => {
            let end = dice.random_range(1..=text.chars().count() as u32 + 1);
            let attribute = [Attribute::STRIKE, Attribute::BOLD][dice.random_range(0..2)];
            let span = Span { attribute, slots: dice.random_range(0..end)..end, value: 0 };
            let values = vec![["", "1", "1"][dice.random_range(0..3)].into()];
            writer.format(&Spans { values, spans: vec![span] })
        }
    }
}

#[test]
fn these_marks_are_alike_in_any_order_and_work_done_in_turn_leaves_none() -> Result<()> {
    let mut marks = 0;
    for seed in seeds(150) {
        let (dice, is_in_turn) = (&mut ChaCha8Rng::seed_from_u64(seed), seed % 3 == 0);
        let [ann, bob, cy] = team(seed, TERMS)?;
        let mut writers = [ann, bob.clone(), cy, bob];
        for _ in 0..20 {
            let other = writers[dice.random_range(0..4)].clone();
            let writer = &mut writers[dice.random_range(0..if is_in_turn { 3 } else { 4 })];
            if dice.random_ratio(1, 3) {
                writer.hear(&other)?;
            }
            edit_at_random(writer, dice)?;
            if is_in_turn {
                meet(writers.each_mut())?;
                assert_eq!(marked(&writers[0].dossier), NONE, "seed {seed}");
            }
        }
        if seed % 3 == 1 {
            let cy = writers[2].clone();
            writers[0].remove(&cy)?;
        }
        meet(writers.each_mut())?;
        let shuffled = copy_in_random_order(&writers[0].dossier, dice)?;
        for dossier in writers.iter().map(|it| &it.dossier).chain([&shuffled]) {
            assert_eq!(disputes(dossier), disputes(&writers[0].dossier), "seed {seed}");
        }
        marks += shuffled.formats_left_behind().len();
    }
    assert!(marks > 0, "the sessions must leave some formats behind");
    Ok(())
}
