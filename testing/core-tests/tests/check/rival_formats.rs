//! Words that two people format differently at once are marked until someone chooses.

use std::ops::Range;

use anyhow::{Context, Result};
use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use tideline_core::{
    Attribute, Change, Dossier, Edit, Format, Growth, Revision, RivalFormats, Role, Span, Spans,
    Styling,
};

use crate::{
    collisions::{LEASE, copy_in_random_order, meet, replace_at_random, team},
    seeds,
    writer::Writer,
};

const TENANT: Range<u32> = 5..11;

impl Writer {
    pub fn format(&mut self, spans: &Spans) -> Result<()> {
        let root = self.dossier.now().documents()[0].root;
        let mut author = self.dossier.author(&self.signer, 0);
        author.format(root, &[], spans)?;
        author.seal()?.commit();
        Ok(())
    }

    fn link(&mut self, slots: Range<u32>, address: &str) -> Result<()> {
        let span = Span { attribute: Attribute::LINK, slots, value: 0 };
        self.format(&Spans { values: vec![address.into()], spans: vec![span] })
    }

    /// The slots of each dispute, with its values in sorted order.
    fn rivals(&self) -> Vec<(Range<u32>, Vec<&str>)> {
        let all = disputes(&self.dossier).into_iter().map(|it| {
            let mut values = Vec::from_iter(it.values.iter().map(|it| it.0));
            values.sort_unstable();
            (it.slots, values)
        });
        all.collect()
    }
}

fn disputes(dossier: &Dossier) -> Vec<RivalFormats<'_>> {
    dossier.rival_formats(dossier.now().documents()[0].root)
}

#[test]
fn two_links_that_are_put_on_one_word_at_once_collide() -> Result<()> {
    let [mut ann, mut bob, mut cy] = team(0, LEASE)?;
    ann.link(TENANT, "one")?;
    // Bob's link outranks Ann's by far, and he makes it more than once.
    (20..30).try_for_each(|at| bob.link(at..at + 1, "elsewhere"))?;
    (0..9).try_for_each(|_| bob.link(1..11, "other"))?;
    meet([&mut ann, &mut bob, &mut cy])?;
    cy.type_over("roof", "door")?;
    assert_eq!(cy.rivals(), [(TENANT, vec!["one", "other"])], "one link has replaced the other");

    for value in 0..2 {
        let (mut cy, mut ann) = (cy.clone(), ann.clone());
        let choice = disputes(&cy.dossier)[0].choice(value).context("not offered")?;
        cy.format(&choice)?;
        assert_eq!(cy.rivals(), []);
        let spans = cy.dossier.now().spans(cy.dossier.now().documents()[0].root);
        assert!(spans.iter().any(|it| it.1.contains(&TENANT.start) && it.2 == choice.values[0]));
        ann.remove(&cy)?;
        ann.hear(&cy)?;
        assert_eq!(ann.rivals().len(), 1, "an excluded choice settles nothing");
    }
    Ok(())
}

#[test]
fn formats_that_agree_or_do_not_meet_are_not_marked_but_ones_own_fork_is() -> Result<()> {
    let [mut ann, mut bob, _] = team(0, LEASE)?;
    let mut backup = ann.clone();
    ann.link(TENANT, "old")?;
    ann.link(TENANT, "one")?;
    bob.link(TENANT, "one")?;
    bob.link(12..17, "other")?;
    meet([&mut ann, &mut bob])?;
    assert_eq!(ann.rivals(), []);
    backup.link(TENANT, "")?;
    ann.hear(&backup)?;
    assert_eq!(ann.rivals(), [(TENANT, vec!["", "one"])]);
    Ok(())
}

#[test]
fn formats_of_an_earlier_version_that_followed_each_other_are_not_marked() -> Result<()> {
    let [mut ann, mut bob, _] = team(0, LEASE)?;
    let (first, mut replaces) = (ann.dossier.now().documents()[0].root + 1, None);
    for value in ["one", "other", "third"] {
        let (attribute, value, growth) = (Attribute::LINK, value.into(), Growth::None);
        ann.sign(&Edit::Format(Format { first, last: first, growth, attribute, value, replaces }))?;
        replaces = Some(tideline_core::Op(ann.dossier.graph().end().0 - 1));
        bob.hear(&ann)?;
        assert_eq!(bob.rivals(), []);
        std::mem::swap(&mut ann, &mut bob);
    }
    Ok(())
}

#[test]
fn random_formats_are_marked_alike_in_any_order_and_a_format_marks_nothing_for_its_author()
-> Result<()> {
    let mut marks = 0;
    for seed in seeds(40) {
        let dice = &mut ChaCha8Rng::seed_from_u64(seed);
        let [ann, bob, cy] = team(seed, LEASE)?;
        let mut writers = [ann, bob.clone(), cy, bob];
        for _ in 0..30 {
            let other = writers[dice.random_range(0..4)].clone();
            let writer = &mut writers[dice.random_range(0..4)];
            let end = dice.random_range(1..=writer.text().len() as u32 + 1);
            let slots = dice.random_range(0..end)..end;
            match dice.random_range(0..4) {
                0 => writer.hear(&other)?,
                1 => replace_at_random(writer, dice)?,
                _ => {
                    writer.link(slots.clone(), ["", "one", "other"].choose(dice).unwrap_or(&""))?;
                    let is_apart = |it: &Range<u32>| it.end <= slots.start || slots.end <= it.start;
                    assert!(writer.rivals().iter().all(|it| is_apart(&it.0)), "seed {seed}");
                }
            }
        }
        let cy = writers[2].clone();
        writers[0].remove(&cy)?;
        meet(writers.each_mut())?;
        let shuffled = copy_in_random_order(&writers[0].dossier, dice)?;
        for dossier in writers.iter().map(|it| &it.dossier).chain([&shuffled]) {
            assert_eq!(disputes(dossier), disputes(&writers[0].dossier), "seed {seed}");
        }
        marks += writers[0].rivals().len();
    }
    assert!(marks > 0, "the sessions must make some disputes");
    Ok(())
}

#[test]
fn a_style_that_is_set_before_a_colleagues_has_reached_the_page_is_its_rival() -> Result<()> {
    let [mut ann, mut bob, _] = team(0, LEASE)?;
    let style = |value| {
        let mut spans = Spans::default();
        spans.set(Attribute::PARAGRAPH, 0..1, value);
        spans
    };
    let on_her_page = ann.dossier.graph().whole();
    bob.change(&[], &style("heading 1"), Styling::BySlot)?;
    ann.hear(&bob)?;
    let rewrite = ann.dossier.plan_rewrite(ann.root(), &[], &style("quote"), Styling::BySlot)?;
    let mut author = ann.dossier.author(&ann.signer, 0);
    author.recorder().limit_to(&on_her_page);
    author.revise(&[Revision::Rewrite(rewrite)])?;
    author.seal()?.commit();
    assert_eq!(ann.rivals().first().map(|it| &it.1[..]), Some(&["heading 1", "quote"][..]));
    Ok(())
}

#[test]
fn so_is_one_that_is_set_by_an_edit_which_adds_or_deletes_a_line() -> Result<()> {
    for (at, delete, insert) in [(5, 0, "\nNew."), (5, 6, ""), (0, 0, "New.\n")] {
        let [mut ann, mut bob, _] = team(0, "Rent.\nRoof.\nPets.")?;
        let style = |slot, value| {
            let mut spans = Spans::default();
            spans.set(Attribute::PARAGRAPH, slot..slot + 1, value);
            spans
        };
        let on_her_page = ann.dossier.graph().whole();
        bob.change(&[], &style(0, "heading 1"), Styling::BySlot)?;
        ann.hear(&bob)?;
        let (change, slot) =
            (Change { at, delete, insert: insert.into() }, if at == 0 { 5 } else { 0 });
        let rewrite = ann.dossier.plan_rewrite(
            ann.root(),
            &[change],
            &style(slot, "quote"),
            Styling::BySlot,
        )?;
        let mut author = ann.dossier.author(&ann.signer, 0);
        author.recorder().limit_to(&on_her_page);
        author.revise(&[Revision::Rewrite(rewrite)])?;
        author.seal()?.commit();
        let is_it =
            |it: &(Range<u32>, Vec<&str>)| it.0.contains(&slot) && it.1 == ["heading 1", "quote"];
        assert!(ann.rivals().iter().any(is_it), "{insert:?} gave {:?}", ann.lines());
    }
    Ok(())
}

#[test]
fn one_fork_that_differs_is_a_rival_among_many_that_agree_in_any_order() -> Result<()> {
    let [ann, bob, _] = team(0, LEASE)?;
    let mut forks = vec![bob; 12];
    forks[0].link(TENANT, "one")?;
    for (nth, fork) in forks.iter_mut().enumerate().skip(1) {
        (0..=nth).try_for_each(|_| fork.link(TENANT.start..TENANT.end + nth as u32, "other"))?;
    }
    for _ in 0..forks.len() {
        let mut ann = ann.clone();
        forks.iter().try_for_each(|fork| ann.hear(fork))?;
        assert_eq!(ann.rivals(), [(TENANT, vec!["one", "other"])]);
        ann.link(TENANT, "one")?;
        assert_eq!(ann.rivals(), []);
        forks.rotate_left(1);
    }
    Ok(())
}

#[test]
fn a_format_on_a_forked_log_is_a_rival_however_many_outrank_it() -> Result<()> {
    let [mut ann, ..] = team(0, LEASE)?;
    let mut restored = ann.clone();
    ann.link(TENANT, "one")?;
    (0..9).try_for_each(|_| restored.link(TENANT, "other"))?;
    ann.hear(&restored)?;
    assert_eq!(ann.rivals(), [(TENANT, vec!["one", "other"])]);
    Ok(())
}

#[test]
fn one_who_differs_is_a_rival_however_many_agree() -> Result<()> {
    let names: [String; 70] = std::array::from_fn(|it| format!("clerk {it}"));
    let mut clerks = Writer::team(names.each_ref().map(String::as_str), 1, [0; 32])?;
    let keys = clerks.each_ref().map(|it| it.signer.key());
    let (first, others) = clerks.split_first_mut().context("there is nobody")?;
    first.splice(0, 0, LEASE)?;
    for &key in &keys[1..] {
        let act = first.dossier.now().plan_grant(keys[0], key, Role::Editor)?;
        let mut author = first.dossier.author(&first.signer, 0);
        author.act(&act)?;
        author.seal()?.commit();
    }
    others.iter_mut().try_for_each(|it| it.hear(first))?;
    first.link(TENANT, "one")?;
    for clerk in others {
        (0..2).try_for_each(|_| clerk.link(TENANT, "other"))?;
        first.hear(clerk)?;
    }
    assert_eq!(first.rivals(), [(TENANT, vec!["one", "other"])]);
    Ok(())
}
