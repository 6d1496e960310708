//! Suggestions are no part of the text, and what is accepted stands once.

use anyhow::{Context, Result};
use rand::{Rng, SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;
use tideline_core::{Answer, Answering, Change, Edit, Op, Role, Spans, Styling, Suggested};
use tideline_core_tests::{office::Office, paths};

use crate::{seeds, writer::Writer};

const RENT: &str = "The rent is 400 a month. It is due on Friday.";

impl Writer {
    fn suggest_at(&mut self, at: usize, delete: usize, insert: &str) -> Result<Op> {
        let (dossier, positions) = (&self.dossier, at as u32..(at + delete) as u32);
        let planned = dossier.plan_suggestion(self.root(), positions, insert.into())?;
        self.sign(&Edit::Suggest(planned.into()))?;
        Ok(Op(self.dossier.graph().end().0 - 1))
    }

    fn suggest(&mut self, old: &str, new: &str) -> Result<Op> {
        self.suggest_at(self.text().find(old).context("no such text")?, old.len(), new)
    }

    fn answer(&mut self, plans: &[Answering]) -> Result<()> {
        let mut author = self.dossier.author(&self.signer, 0);
        author.answer(plans)?;
        author.seal()?.commit();
        Ok(())
    }

    /// Accepts the suggestions that are wanted, until none of those is left that can be.
    fn accept(&mut self, is_wanted: impl Fn(&Suggested) -> bool) -> Result<()> {
        loop {
            let mut all = self.dossier.suggestions();
            all.retain(|it| is_wanted(it.suggested));
            match self.dossier.plan_acceptances(&all)? {
                plans if plans.is_empty() => return Ok(()),
                plans => self.answer(&plans)?,
            }
        }
    }

    fn reject_first(&mut self) -> Result<()> {
        self.answer(&[Answering::rejection(self.dossier.suggestions()[0].op)])
    }

    fn edit(&mut self, old: &str, new: &str) -> Result<()> {
        let at = self.text().find(old).context("no such text")? as u32;
        let change = Change { at, delete: old.len() as u32, insert: new.into() };
        self.change(&[change], &Spans::default(), Styling::ByLine)
    }

    fn has_any_mark(&self) -> bool {
        self.is_marked() || !self.dossier.repeated_text(self.root()).is_empty()
    }
}

/// Ann and Bob, who are admins, and Cy, who is an editor. All hold the text.
fn office_with(text: &str, salt: u8) -> Result<[Writer; 3]> {
    let [mut ann, bob, cy] = Writer::team(["ann", "bob", "cy"], 2, [salt; 32])?;
    ann.appoint(&cy, Role::Editor)?;
    ann.splice(0, 0, text)?;
    let mut all = [ann, bob, cy];
    meet(&mut all).map(|()| all)
}

fn meet(all: &mut [Writer]) -> Result<()> {
    let before = all.to_vec();
    all.iter_mut().try_for_each(|it| before.iter().try_for_each(|other| it.hear(other)))?;
    assert!(all.iter().all(|it| it.dossier.now().digest() == all[0].dossier.now().digest()));
    Ok(())
}

/// Cy has suggested one change to the rent, and everyone has that.
fn with_suggestion(old: &str, new: &str) -> Result<[Writer; 3]> {
    let mut all = office_with(RENT, 7)?;
    all[2].suggest(old, new)?;
    meet(&mut all).map(|()| all)
}

#[test]
fn two_who_accept_apart_get_it_once_and_it_outlasts_the_exclusion_of_one() -> Result<()> {
    let mut all = with_suggestion("400", "500")?;
    assert_eq!(all[0].text(), RENT);
    all.iter_mut().try_for_each(|it| it.accept(|_| true))?;
    let [mut ann, bob, cy] = all.clone();
    meet(&mut all)?;
    let accepted = RENT.replace("400", "500");
    assert_eq!((all[0].text(), all[0].has_any_mark()), (accepted.clone(), false));
    assert!(all[0].dossier.suggestions().is_empty());
    paths::check_all(&all[0].dossier)?;

    ann.remove(&cy)?;
    let mut all = [ann, bob, cy];
    meet(&mut all)?;
    assert_eq!((all[0].text(), all[0].has_any_mark()), (accepted, false));
    Ok(())
}

#[test]
fn an_excluded_authors_suggestions_go_and_those_that_were_accepted_stay() -> Result<()> {
    let [mut ann, mut bob, mut cy] = office_with(RENT, 7)?;
    cy.suggest("400", "500")?;
    cy.suggest("Friday", "Monday")?;
    bob.hear(&cy)?;
    bob.accept(|it| it.was == "400")?;
    assert_eq!(bob.dossier.suggestions().len(), 1);
    ann.remove(&cy)?;
    bob.hear(&ann)?;
    assert_eq!((bob.text(), bob.has_any_mark()), (RENT.replace("400", "500"), false));
    assert!(bob.dossier.suggestions().is_empty());
    paths::check_all(&bob.dossier)
}

#[test]
fn a_suggestion_waits_again_if_its_only_acceptance_is_excluded() -> Result<()> {
    let [mut ann, _, mut cy] = office_with(RENT, 7)?;
    ann.suggest("400", "500")?;
    cy.hear(&ann)?;
    cy.accept(|_| true)?;
    ann.remove(&cy)?;
    cy.hear(&ann)?;
    assert_eq!((cy.text().as_str(), cy.dossier.suggestions().len()), (RENT, 1));
    Ok(())
}

#[test]
fn work_on_either_copy_is_kept() -> Result<()> {
    for worker in 0..2 {
        let mut all = with_suggestion("is due", "is not ever due")?;
        all[..2].iter_mut().try_for_each(|it| it.accept(|_| true))?;
        all[worker].edit("not ever ", "")?;
        let mut both_worked = all.clone();
        meet(&mut all)?;
        assert_eq!((all[0].text().as_str(), all[0].has_any_mark()), (RENT, false));

        both_worked[1 - worker].edit("ever", "yet")?;
        meet(&mut both_worked)?;
        let wordings = [["It is due on Friday.", "It is not yet due on Friday."]];
        assert_eq!(both_worked[0].wordings(), wordings);
    }
    Ok(())
}

#[test]
fn a_later_collision_offers_the_accepted_words_once() -> Result<()> {
    let mut all = with_suggestion("400", "500")?;
    all[..2].iter_mut().try_for_each(|it| it.accept(|_| true))?;
    meet(&mut all)?;
    all[0].edit("month", "year")?;
    all[1].edit("month", "week")?;
    meet(&mut all)?;
    assert_eq!(all[2].wordings(), [["The rent is 500 a week.", "The rent is 500 a year."]]);
    Ok(())
}

#[test]
fn opposite_answers_are_in_dispute_until_one_is_chosen() -> Result<()> {
    let text = "One.\nTwo is here.\nThree.";
    let changes = [(9, 2, "was"), (5, 13, ""), (0, 5, ""), (0, 0, "Nil.\n"), (5, 0, "Half.\n")];
    for (at, delete, insert) in changes {
        let mut all = office_with(text, 7)?;
        all[2].suggest_at(at, delete, insert)?;
        meet(&mut all)?;
        all[0].accept(|_| true)?;
        all[1].reject_first()?;
        let accepted = all[0].text();
        meet(&mut all)?;
        for (is_upheld, expected) in [(true, accepted.as_str()), (false, text)] {
            let (mut cy, dossier) = (all[2].clone(), &all[2].dossier);
            let [dispute] = &dossier.opposite_answers()[..] else { panic!("{insert:?}") };
            let overturning = dossier.plan_overturning(dispute).context("not on offer")?;
            cy.answer(&[if is_upheld { dossier.plan_upholding(dispute) } else { overturning }])?;
            assert_eq!((cy.text().as_str(), cy.has_any_mark()), (expected, false));
            assert!(
                cy.dossier.opposite_answers().is_empty() && cy.dossier.suggestions().is_empty()
            );
        }
    }
    Ok(())
}

#[test]
fn a_suggestion_follows_its_moved_line_and_is_outdated_by_a_change_to_its_words() -> Result<()> {
    let [mut ann, ..] =
        office_with("The first clause says 400.\nThe second is here.\nThe end.", 7)?;
    ann.suggest("400", "500")?;
    ann.suggest_at(4, 0, "very ")?;
    ann.suggest("here", "there")?;
    ann.edit("The first clause says 400.\n", "")?;
    let change = Change { at: 20, delete: 0, insert: "The first clause says 400.\n".into() };
    ann.change(&[change], &Spans::default(), Styling::ByLine)?;
    ann.edit("er", "ug")?;
    ann.accept(|_| true)?;
    assert_eq!(ann.text(), "The second is huge.\nThe very first clause says 500.\nThe end.");
    assert!(matches!(&ann.dossier.suggestions()[..], [it] if it.is_outdated));
    Ok(())
}

#[test]
fn an_insertion_is_outdated_once_the_words_that_it_touched_are_gone() -> Result<()> {
    let text = "One is here.\nTwo is near. Three is far. Four.\nFive.";
    let line = "Two is near. Three is far. Four.";
    let cases = [
        (45, " So.", format!("\n{line}"), None),
        (45, " So.", format!("{line}\n"), None),
        (39, " So.", " Three is far.".into(), None),
        (26, "If so, ", "Three is far. ".into(), None),
        (45, "\nNew.", format!("\n{line}"), Some("One is here.\nNew.\nFive.")),
        (
            26,
            "If so, ",
            "Two is near. ".into(),
            Some("One is here.\nIf so, Three is far. Four.\nFive."),
        ),
    ];
    for (at, insert, deleted, expected) in cases {
        let [mut ann, ..] = office_with(text, 7)?;
        ann.suggest_at(at, 0, insert)?;
        ann.edit(&deleted, "")?;
        ann.accept(|_| true)?;
        let left = text.replace(&deleted, "");
        assert_eq!(ann.text(), expected.unwrap_or(&left), "{insert:?} without {deleted:?}");
    }
    Ok(())
}

#[test]
fn insertions_at_one_place_keep_their_order_whichever_is_accepted_first() -> Result<()> {
    for order in [["a ", "b ", "c "], ["c ", "a ", "b "], ["b ", "c ", "a "]] {
        let [mut ann, ..] = office_with(RENT, 7)?;
        ["a ", "b ", "c "].iter().try_for_each(|it| ann.suggest_at(4, 0, it).map(drop))?;
        order.iter().try_for_each(|text| ann.accept(|it| it.text == *text))?;
        assert_eq!(ann.text(), RENT.replace("rent", "a b c rent"));
    }
    Ok(())
}

#[test]
fn nobody_can_reword_a_colleagues_suggestion_or_call_a_colleagues_text_a_copy() -> Result<()> {
    let [ann, mut bob, _] = with_suggestion("400", "500")?;
    let waiting = &ann.dossier.suggestions()[0];
    let suggestion = bob.dossier.suggestions()[0].op;
    let reworded = Suggested { replaces: Some(suggestion), ..waiting.suggested.clone() };
    assert!(bob.sign(&Edit::Suggest(reworded.into())).is_err());
    let edits = vec![bob.dossier.graph().origin(bob.root() + 1).0];
    let answer = Answer { suggestion, accepts: true, edits, settles: Vec::new() };
    assert!(bob.sign(&Edit::Answer(answer.into())).is_err());
    Ok(())
}

/// Cy suggests a change to some of eight clauses. Each has a word of its own, which this returns.
fn suggest_at_random(cy: &mut Writer, dice: &mut impl Rng) -> Result<Vec<String>> {
    let (text, mut words, mut start) = (cy.text(), Vec::new(), 0);
    for (nth, line) in text.split('\n').enumerate() {
        let (word, end) = (format!("New{nth}x"), start + line.len());
        let clause = format!("{word} is wholly another matter.");
        let (at, delete, insert) = match dice.random_range(0..10) {
            0 => (start + 4, 7, word.clone()),
            1 => (start + 4, 0, format!("{word} ")),
            2 => (end, 0, format!(" {clause}")),
            3 => (end, 0, format!("\n{clause}")),
            4 => (start, 0, format!("{clause}\n")),
            5 => (start, line.len(), line.replace("binds", &word)),
            6 if nth % 3 == 0 => (start, line.len() + 1, String::new()),
            7 => (start + 4, 8, String::new()),
            _ => (0, 0, String::new()),
        };
        if delete > 0 || !insert.is_empty() {
            cy.suggest_at(at, delete, &insert)?;
            words.extend(insert.contains(&word).then_some(word));
        }
        start = end + 1;
    }
    Ok(words)
}

#[test]
fn whoever_accepts_what_in_any_order_each_stands_once_unless_it_is_marked() -> Result<()> {
    let clauses = Vec::from_iter((0..8).map(|it| format!("The clause{it} binds party{it} now.")));
    let (mut marked, mut doubled) = (0, 0);
    for seed in seeds(60) {
        let dice = &mut ChaCha8Rng::seed_from_u64(seed);
        let mut all = office_with(&clauses.join("\n"), seed as u8)?;
        let mut words = suggest_at_random(&mut all[2], dice)?;
        meet(&mut all)?;
        let mut alone = all[0].clone();
        alone.accept(|_| true)?;
        for writer in &mut all {
            words.shuffle(dice);
            for word in &words[..dice.random_range(0..=words.len())] {
                writer.accept(|it| it.text.contains(word))?;
            }
            writer.accept(|_| true)?;
        }
        let mut worked = all.clone();
        meet(&mut all)?;
        assert_eq!((all[0].text(), all[0].has_any_mark()), (alone.text(), false), "seed {seed}");

        let mut typed = Vec::new();
        for (who, writer) in worked.iter_mut().enumerate() {
            for word in words.iter().filter(|_| dice.random_ratio(1, 3)) {
                let own = format!("By{who}{}", word.to_uppercase());
                let at = writer.text().find(word).context("not accepted")? + word.len();
                writer.type_word(at as u32, &format!(" {own}"), false)?;
                typed.push((word, own));
            }
        }
        meet(&mut worked)?;
        let (text, is_marked) = (worked[0].text(), worked[0].has_any_mark());
        for word in &words {
            let workers = Vec::from_iter(typed.iter().filter(|it| it.0 == word));
            assert!(
                workers.iter().all(|it| text.contains(&format!("{word} {}", it.1))),
                "seed {seed}"
            );
            assert_eq!(text.matches(word).count(), workers.len().max(1), "seed {seed}: {text}");
            assert!(workers.len() < 2 || is_marked, "seed {seed}: {text}");
            doubled += usize::from(workers.len() > 1);
        }
        marked += usize::from(is_marked);
        paths::check_all(&worked[0].dossier).with_context(|| format!("seed {seed}"))?;
    }
    assert!(marked > 0 && doubled > 0);
    Ok(())
}

#[test]
fn every_replica_agrees_whatever_the_order_the_forks_and_the_exclusions() -> Result<()> {
    let (mut waiting, mut disputes, mut excluded) = (0, 0, 0);
    for seed in seeds(12) {
        let mut office = Office::run(seed, 15, |_| 0)?;
        office.review_and_run(60).with_context(|| format!("seed {seed}"))?;
        office.settle()?;
        let dossier = &office.laptops[0].dossier;
        paths::check_all(dossier).with_context(|| format!("seed {seed}"))?;
        for laptop in &office.laptops {
            for replica in [&laptop.dossier, &laptop.restart()?] {
                assert_eq!(replica.now().digest(), dossier.now().digest(), "seed {seed}");
            }
        }
        waiting += dossier.suggestions().len();
        disputes += dossier.opposite_answers().len();
        let answers =
            (0..dossier.graph().end().0).map(Op).filter(|&it| dossier.graph().answer(it).is_some());
        excluded += answers.filter(|&it| !dossier.now().counts(it)).count();
    }
    assert!(waiting > 0 && disputes > 0 && excluded > 0, "{waiting} {disputes} {excluded}");
    Ok(())
}
