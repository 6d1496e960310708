//! Three people draft one list at random: they edit, move, meet, choose and undo in any order, in marked lines too.
//!
//! Every name, word and figure is unique, and each clause has a style of its own. Whatever no card shows must be right
//! after every step, and all of it once the cards are settled. Every seed must pass.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, bail, ensure};
use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use tideline_core::{Attribute, Change, Collision, Role, Ruling, Span, Spans, Styling};

use crate::{seeds, writer::Writer};

/// What follows a clause's name, and what its figure.
const FORMS: [[&str; 2]; 4] = [
    [" shall pay the sum of ", " pounds."],
    [" to be paid at a yearly rate of ", " pounds;"],
    [" at a rate of ", " pounds; and"],
    ["\twire\t", "\tdue"],
];
/// The most steps of a story before everyone meets.
const STEPS: usize = 12;
const STYLES: [&str; 3] = ["", "quote", "heading 2"];

/// One thing that somebody did to a clause.
#[derive(Clone)]
struct Act {
    who: usize,
    name: String,
    /// What it took out of the text, and what it put in.
    removed: Option<String>,
    added: Option<String>,
    /// The acts that its author had heard of.
    knew: BTreeSet<usize>,
}

struct Story {
    dice: ChaCha8Rng,
    form: usize,
    team: [Writer; 3],
    acts: Vec<Act>,
    heard: [BTreeSet<usize>; 3],
    /// Each clause's style, and every figure that it has had.
    clauses: BTreeMap<String, (&'static str, BTreeSet<String>)>,
    /// The words that a choice has kept.
    chosen: BTreeSet<String>,
    used: usize,
    log: Vec<String>,
}

fn words(text: &str) -> impl Iterator<Item = &str> {
    text.split(|it: char| !it.is_alphanumeric()).filter(|it| !it.is_empty())
}

impl Writer {
    /// Replaces some text, and gives a style to the line that then starts at a position.
    fn draft(
        &mut self,
        at: usize,
        delete: usize,
        insert: &str,
        style: Option<(usize, &str)>,
    ) -> Result<()> {
        let span = |(at, _)| Span {
            attribute: Attribute::PARAGRAPH,
            slots: at as u32..at as u32 + 1,
            value: 0,
        };
        let spans = Spans {
            values: Vec::from_iter(style.map(|it| it.1.into())),
            spans: Vec::from_iter(style.map(span)),
        };
        self.change(
            &[Change { at: at as u32, delete: delete as u32, insert: insert.into() }],
            &spans,
            Styling::ByLine,
        )
    }

    /// Each line, after its position.
    fn placed_lines(&self) -> Vec<(usize, String)> {
        let place = |end: &mut usize, line: &str| {
            *end += line.len() + 1;
            Some((*end - line.len() - 1, line.to_owned()))
        };
        self.text().split('\n').scan(0, place).collect()
    }

    /// Adds a line above the one with an index, or else at the end.
    fn add_line(&mut self, index: usize, line: &str, style: &str) -> Result<()> {
        let end = self.text().len();
        match self.placed_lines().get(index) {
            _ if end == 0 => self.draft(0, 0, line, Some((0, style))),
            Some(&(at, _)) => self.draft(at, 0, &format!("{line}\n"), Some((at, style))),
            None => self.draft(end, 0, &format!("\n{line}"), Some((end + 1, style))),
        }
    }

    fn drop_line(&mut self, at: usize, line: &str) -> Result<()> {
        let is_last = at + line.len() == self.text().len();
        self.draft(at - usize::from(is_last), line.len() + 1, "", None)
    }

    /// The positions that any card shows.
    fn marked_positions(&self, cards: &[Collision]) -> BTreeSet<usize> {
        let dossier = &self.dossier;
        let passages = cards.iter().flat_map(|it| {
            it.elsewhere.iter().map(|it| it.1.clone()).chain([it.positions.clone()])
        });
        let orphans = dossier.orphans(self.root()).into_iter().map(|it| it.positions);
        let twice = dossier.lines_moved_twice().into_iter().flat_map(|it| it.1.copies);
        let remains = cards.iter().flat_map(Collision::remains).map(|&it| dossier.position_of(it));
        let all = passages.chain(orphans).chain(twice).flat_map(|it| it.start..=it.end);
        all.chain(remains).map(|it| it as usize).collect()
    }
}

impl Story {
    fn new(seed: u64) -> Result<Self> {
        let mut team = Writer::team(["ann", "bob", "cy"], 1, [seed as u8; 32])?;
        let [ann, bob, cy] = &mut team;
        [bob, cy].into_iter().try_for_each(|it| ann.appoint(it, Role::Editor))?;
        let (acts, heard, clauses, chosen, log) = Default::default();
        let (dice, form) = (ChaCha8Rng::seed_from_u64(seed), seed as usize % FORMS.len());
        let mut story = Self { dice, form, team, acts, heard, clauses, chosen, used: 0, log };
        (0..5).try_for_each(|index| story.add(0, index))?;
        [1, 2].into_iter().try_for_each(|who| story.hear(who, 0))?;
        story.log.drain(..1);
        Ok(story)
    }

    fn line(&self, name: &str, figure: &str) -> String {
        let [middle, end] = FORMS[self.form];
        format!("{name}{middle}{figure}{end}")
    }

    /// The name and the figure of a line that somebody wrote.
    fn parse(&self, line: &str) -> Option<(String, String)> {
        let name = words(line).next()?;
        let figure = self.clauses.get(name)?.1.iter().find(|it| self.line(name, it) == line)?;
        Some((name.into(), figure.clone()))
    }

    fn figure(&mut self) -> String {
        self.used += 1;
        (1000 + self.used * 37).to_string()
    }

    fn note(&mut self, who: usize, name: &str, removed: Option<&str>, added: Option<&str>) {
        let (removed, added, knew) =
            (removed.map(Into::into), added.map(Into::into), self.heard[who].clone());
        self.heard[who].insert(self.acts.len());
        self.acts.push(Act { who, name: name.into(), removed, added, knew });
    }

    fn add(&mut self, who: usize, index: usize) -> Result<()> {
        let figure = self.figure();
        let letter = |nth: usize| char::from(b'a' + (nth % 26) as u8);
        let mut name = String::from_iter(
            [self.used, self.used * 7, self.used / 26, self.used * 11].map(letter),
        )
        .repeat(6);
        // The items of a list begin with a small letter.
        if !FORMS[self.form][1].contains(';') {
            name[..1].make_ascii_uppercase();
        }
        let style = STYLES[self.used % STYLES.len()];
        self.clauses.insert(name.clone(), (style, [figure.clone()].into()));
        self.note(who, &name, None, Some(&name));
        let line = self.line(&name, &figure);
        self.team[who].add_line(index, &line, style)
    }

    fn act(&mut self, who: usize) -> Result<()> {
        let lines = self.team[who].placed_lines();
        let (index, other) =
            (self.dice.random_range(0..lines.len()), self.dice.random_range(0..=lines.len()));
        let (at, line) = &lines[index];
        // Whoever deletes one of two copies has not deleted the clause.
        let is_single = |it: &(String, String)| self.team[who].text().matches(&it.0).count() == 1;
        let Some((name, figure)) = self.parse(line).filter(is_single) else { return Ok(()) };
        let kind = self.dice.random_range(0..7);
        match kind {
            0..=2 => {
                let new = self.figure();
                self.clauses.get_mut(&name).context("no clause")?.1.insert(new.clone());
                self.note(who, &name, Some(&figure), Some(&new));
                self.team[who].draft(
                    at + line.find(&figure).context("no figure")?,
                    figure.len(),
                    &new,
                    None,
                )?;
            }
            3 => self.add(who, other)?,
            _ if lines.len() < 3 => {}
            4 => {
                self.note(who, &name, Some(&name), None);
                self.team[who].drop_line(*at, line)?;
            }
            _ => {
                self.note(who, &name, None, None);
                self.team[who].drop_line(*at, line)?;
                self.team[who].add_line(other, line, self.clauses[&name].0)?;
            }
        }
        self.tell(who, format!("acts ({kind}) on line {index} and {other}"));
        Ok(())
    }

    fn hear(&mut self, who: usize, other: usize) -> Result<()> {
        let (writer, heard) = (self.team[other].clone(), self.heard[other].clone());
        self.team[who].hear(&writer)?;
        self.heard[who].extend(heard);
        self.tell(who, format!("hears {other}"));
        Ok(())
    }

    /// Takes some wording of some card, and now and then undoes that. It says whether there was a card.
    fn choose(&mut self, who: usize, may_undo: bool) -> Result<bool> {
        let (cards, before) = (self.team[who].dossier.collisions(), self.team[who].text());
        let Some(card) = cards.choose(&mut self.dice) else { return Ok(false) };
        let wording = card.wordings.choose(&mut self.dice);
        let choice = self.team[who].rule(card, wording.map_or(Ruling::MERGED, Ruling::Wording))?;
        let dossier = &self.team[who].dossier;
        let offered = Vec::from_iter(card.wordings.iter().map(|it| &it.text));
        let others =
            wording.iter().flat_map(|it| &it.elsewhere).map(|it| dossier.spell_with_heads(it));
        for text in others.chain([wording.map_or(&before, |it| &it.text).clone()]) {
            self.chosen.extend(words(&text).map(String::from));
        }
        let kind = (card.is_of_lines(), card.elsewhere.len(), &card.positions);
        self.tell(who, format!("takes {:?} of {offered:?} {kind:?}", wording.map(|it| &it.text)));
        if may_undo && self.dice.random_bool(0.2) {
            self.team[who].unchoose(choice)?;
            self.tell(who, "undoes that".into());
            ensure!(self.team[who].text() == before, "undo: it reads otherwise");
        }
        Ok(true)
    }

    fn tell(&mut self, who: usize, what: String) {
        let mut told = format!("{who} {what}: {:?}", self.team[who].text());
        for name in self.clauses.keys() {
            told = told.replace(
                &format!("{name}{}", FORMS[self.form][0].escape_debug()),
                &name[..1].to_uppercase(),
            );
        }
        self.log.push(
            told.replace(&FORMS[self.form][1].escape_debug().to_string(), ".").replace("\\n", "|"),
        );
    }

    fn judge(&self, who: usize) -> Result<()> {
        let (writer, cards) = (&self.team[who], self.team[who].dossier.collisions());
        let (marked, text, styles) =
            (writer.marked_positions(&cards), writer.text(), writer.lines());
        let wordings = cards.iter().flat_map(|it| &it.wordings);
        let others = wordings
            .clone()
            .flat_map(|it| &it.elsewhere)
            .map(|it| writer.dossier.spell_with_heads(it));
        let offered = Vec::from_iter(wordings.map(|it| it.text.clone()).chain(others)).join("\n");
        let acts = || self.heard[who].iter().map(|&it| (it, &self.acts[it]));
        // A choice can undo only what somebody else crossed.
        let is_disputed = |name: &str| {
            let own = || acts().filter(|it| it.1.name == name);
            own().any(|one| {
                own().any(|other| {
                    one.1.who != other.1.who
                        && !one.1.knew.contains(&other.0)
                        && !other.1.knew.contains(&one.0)
                })
            })
        };
        let is_removed = |word: &str| acts().any(|it| it.1.removed.as_deref() == Some(word));
        let mut met = BTreeSet::new();
        for ((at, line), styled) in writer.placed_lines().into_iter().zip(styles) {
            if text.is_empty() || marked.range(at..=at + line.len()).next().is_some() {
                continue;
            }
            let Some((name, figure)) = self.parse(&line) else { bail!("garbled: {line:?}") };
            for word in [&name, &figure] {
                ensure!(
                    !is_removed(word) || is_disputed(&name) && self.chosen.contains(word),
                    "came back: {word}"
                );
            }
            let has_dispute = !writer.dossier.rival_formats(writer.root()).is_empty()
                || !writer.dossier.formats_left_behind().is_empty();
            ensure!(
                has_dispute || styled == format!("{}: {line}", self.clauses[&name].0),
                "restyled: {styled}"
            );
            ensure!(met.insert(name.clone()), "doubled: {name}");
        }
        for (_, Act { name, added, .. }) in acts().filter(|it| !is_removed(&it.1.name)) {
            let word =
                added.as_ref().filter(|it| !is_removed(it) && !is_disputed(name)).unwrap_or(name);
            ensure!(text.contains(word) || offered.contains(word), "lost: {word}");
        }
        Ok(())
    }

    fn play(&mut self, steps: usize) -> Result<usize> {
        for _ in 0..self.dice.random_range(3..=steps) {
            let [who, other] = [(); 2].map(|()| self.dice.random_range(0..3));
            match self.dice.random_range(0..10) {
                0..=5 => self.act(who)?,
                6..=8 => self.hear(who, other)?,
                _ => _ = self.choose(who, true)?,
            }
            self.judge(who)?;
        }
        [(0, 1), (0, 2), (1, 2), (1, 0)]
            .into_iter()
            .try_for_each(|(who, other)| self.hear(who, other))?;
        let [ours, theirs] = [0, 1].map(|it| {
            let cards = self.team[it].dossier.collisions().into_iter();
            Vec::from_iter(cards.map(|it| {
                (it.positions, Vec::from_iter(it.wordings.into_iter().map(|it| it.text)))
            }))
        });
        ensure!(ours == theirs, "forked: {ours:?} and {theirs:?}");
        for _ in 0..30 {
            self.judge(0)?;
            if !self.choose(0, true)? {
                return Ok(ours.len());
            }
        }
        bail!("endless: the cards are never all settled")
    }
}

#[test]
fn nothing_vanishes_doubles_or_changes_its_line_unmarked_whatever_is_chosen() -> Result<()> {
    let mut cards = 0;
    for seed in seeds(400) {
        let mut story = Story::new(seed)?;
        let outcome = story.play(STEPS);
        cards += outcome.with_context(|| format!("seed {seed}\n{}", story.log.join("\n")))?;
    }
    println!("{cards} cards");
    ensure!(cards > 0);
    Ok(())
}

/// The undo leaves one card for three clauses, and a colleague has made a change there after a disputed one.
#[test]
fn a_card_that_an_undo_has_widened_keeps_every_undisputed_change() {
    Story::new(1038).unwrap().play(STEPS).unwrap();
}
