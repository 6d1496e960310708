//! Three people edit, move, sort, import, undo, restore, sync, choose and are removed, in any order.
//!
//! The [judge](super::judge) reads each one's screen after every step, and at the end after every choice that is offered.
//! Every seed must pass. `SEEDS` multiplies their number, `FIRST_SEED` chooses fresh ones, and `SURVEY=1`
//! counts the failures of each kind instead of stopping at the first.

use std::{collections::BTreeMap, ops::Range};

use super::{
    Dice,
    clauses::{Clause, Clauses, Layout, Words},
    judge::{Held, Intent, Judge, Screen, quoted},
    laptop::{Export, Laptop},
};
use crate::content::Collision;

/// A story that needs more choices than this is taken never to be settled.
const MOST_CHOICES: usize = 40;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Act {
    /// Changes a figure, or deletes a word.
    Type,
    /// Adds or deletes a clause.
    Draft,
    Move,
    /// Does any of those in a file, or sorts some of its lines.
    Import,
    /// Exports the file that the next import is made in, by when it may be out of date.
    Export,
    Undo,
    RestoreVersion,
    Remove,
    RestoreExcluded,
    Hear,
    Choose,
}

/// What may happen in a story.
#[derive(Clone, Copy)]
struct Genre {
    acts: &'static [Act],
    steps: usize,
    /// Whether people work while they have a mark, or settle it first.
    works_beside_marks: bool,
    /// The seeds take these in turn.
    layouts: &'static [Layout],
    /// Those of its first seeds that are still wrong, and so have tests of their own.
    pinned: &'static [u64],
    /// Whether to restore a version is taken as a choice for each card on screen, which excuses more.
    restoring_chooses: bool,
}

/// Something that a bad engine might do, with no mark, to the first text that a person hears or chooses.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    HidesMarks,
    DropsLine,
    DoublesLine,
    JoinsLines,
    SwapsFigures,
    RevivesFirstDraft,
    ChoiceDropsLine,
    ChoiceDoublesLine,
    IgnoresRemovals,
}

#[derive(Clone)]
struct Person {
    laptop: Laptop,
    held: Held,
    /// What the removals that they know of have kept, by the person removed.
    kept: BTreeMap<usize, Held>,
    /// The excluded work that they know to have been restored.
    restored: Held,
    /// The edits that would take back their last act, if nothing has happened since.
    undoing: Vec<(usize, usize, String)>,
    /// How many operations they held, each time that they had no mark.
    versions: Vec<u32>,
    export: Option<(Export, Held)>,
}

struct Story {
    dice: Dice,
    judge: Judge,
    people: Vec<Person>,
    fault: Option<Fault>,
    first_draft: String,
    log: Vec<String>,
    /// How far the dice had been read at each step, and then at the meeting.
    throws: Vec<u64>,
}

impl Story {
    fn new(seed: u64, layout: Layout, fault: Option<Fault>) -> Self {
        let (mut dice, mut clauses) = (Dice::new(seed), Clauses::new(layout));
        let text = String::from_iter((0..8).map(|_| clauses.add().line() + "\n"));
        let first = Intent { added: clauses.words_in(&text), ..Intent::default() };
        let person = |laptop: Laptop| Person {
            versions: vec![laptop.operations()],
            laptop,
            held: [0].into(),
            kept: BTreeMap::new(),
            restored: Held::new(),
            undoing: Vec::new(),
            export: None,
        };
        let team =
            if layout == Layout::Numbered { Laptop::team_with_numbers } else { Laptop::team };
        let people = team([dice.below(256) as u8; 32], text.clone()).map(person).into();
        let judge = Judge { clauses, intents: vec![first], accepted: Words::new() };
        let (log, throws) = (vec![text.clone()], Vec::new());
        Self { dice, judge, people, fault, log, first_draft: text, throws }
    }

    fn screen(&self, who: usize) -> Screen {
        let laptop = &self.people[who].laptop;
        let cards = if self.fault == Some(Fault::HidesMarks) { Vec::new() } else { laptop.cards() };
        Screen { text: laptop.text(), cards }
    }

    fn counted(&self, who: usize) -> Held {
        let Person { held, kept, restored, .. } = &self.people[who];
        let is_kept =
            |id: &usize| kept.get(&self.judge.intents[*id].author).is_none_or(|it| it.contains(id));
        held.iter().copied().filter(|it| is_kept(it) || restored.contains(it)).collect()
    }

    fn check(&mut self, who: usize, what: &str) -> Result<(), String> {
        let screen = self.screen(who);
        let lines = screen.lines().into_iter();
        let lines = lines
            .map(|(line, is_marked)| format!("\n {} {line}", if is_marked { '!' } else { ' ' }));
        self.log.push(format!("{who} {what}:{}", String::from_iter(lines).trim_end()));
        let person = &mut self.people[who];
        person.versions.extend(screen.cards.is_empty().then(|| person.laptop.operations()));
        self.judge.check(&screen, &self.counted(who))
    }

    fn intend(&mut self, who: usize, intent: Intent) {
        self.people[who].held.insert(self.judge.intents.len());
        self.judge.intents.push(Intent { author: who, ..intent });
    }

    /// The intent of turning one text into another.
    fn intent(&self, who: usize, [old, new]: [&str; 2]) -> Intent {
        let is_fewer = |word: &String| new.matches(word).count() < old.matches(word).count();
        let thinned = self.judge.clauses.words_in(old).into_iter().filter(is_fewer).collect();
        let [old, new] = [old, new].map(|it| self.judge.clauses.words_in(it));
        let knew = self.people[who].held.clone();
        Intent { added: &new - &old, removed: &old - &new, thinned, knew, ..Intent::default() }
    }

    /// One act on a text, as the edits that an editor would send. Only a whole clause is typed in.
    fn edits(&mut self, act: Act, text: &str) -> Vec<(usize, usize, String)> {
        let lines = Vec::from_iter(text.split_inclusive('\n').filter(|it| it.ends_with('\n')));
        let start = |index: usize| lines[..index].concat().len();
        let [index, other] = [(); 2].map(|()| self.dice.below(lines.len().max(1)));
        let (at, line) = (start(index), lines.get(index).copied().unwrap_or_default());
        let clauses = &mut self.judge.clauses;
        match (act, clauses.parse(line.trim_end()), self.dice.below(3)) {
            (Act::Type, Some(Clause { word: Some(word), .. }), 0) => {
                vec![(at + line.find(&word).unwrap(), word.len() + 1, String::new())]
            }
            (Act::Type, Some(Clause { name, figure, .. }), _) => {
                vec![(at + line.find(&figure).unwrap(), figure.len(), clauses.new_figure(&name))]
            }
            (Act::Draft, Some(_), 0) => vec![(at, line.len(), String::new())],
            (Act::Draft, ..) => vec![(at, 0, clauses.add().line() + "\n")],
            (Act::Move, Some(_), _) if other != index => {
                let to = if other < index { start(other) } else { start(other + 1) - line.len() };
                vec![(at, line.len(), String::new()), (to, 0, line.into())]
            }
            _ => Vec::new(),
        }
    }

    fn edit(&mut self, who: usize, edits: Vec<(usize, usize, String)>, restores: bool) {
        let (person, mut undoing) = (&mut self.people[who], Vec::new());
        let old = person.laptop.text();
        for (at, delete, insert) in edits {
            undoing.insert(0, (at, insert.len(), person.laptop.text()[at..at + delete].into()));
            person.laptop.edit(at, delete, &insert);
        }
        person.undoing = undoing;
        let new = person.laptop.text();
        self.intend(who, Intent { restores, ..self.intent(who, [&old, &new]) });
    }

    fn import(&mut self, who: usize) {
        let person = &mut self.people[who];
        let fresh = (person.laptop.export(), person.held.clone());
        let (export, knew) = person.export.take().unwrap_or(fresh);
        let mut text = export.text.clone();
        for _ in 0..1 + self.dice.below(2) {
            let act =
                [Act::Type, Act::Type, Act::Draft, Act::Move, Act::Import][self.dice.below(5)];
            for (at, delete, insert) in self.edits(act, &text) {
                text.replace_range(at..at + delete, &insert);
            }
            let mut lines = Vec::from_iter(text.split_inclusive('\n'));
            let whole =
                lines.iter().take_while(|it| self.judge.clauses.parse(it.trim_end()).is_some());
            let end = whole.filter(|it| it.ends_with('\n')).count();
            if act == Act::Import && end > 1 {
                lines[self.dice.below(end - 1)..end].sort_unstable();
                text = lines.concat();
            }
        }
        self.log.push(format!("{who} writes in a file:\n{text}"));
        if self.people[who].laptop.import_into(&export, text.clone()) {
            self.intend(who, Intent { knew, ..self.intent(who, [&export.text, &text]) });
        }
    }

    fn hear(&mut self, who: usize, whom: usize) {
        let Person { laptop, held, kept, restored, .. } = self.people[whom].clone();
        let person = &mut self.people[who];
        person.laptop.hear(&laptop);
        person.held.extend(held);
        person.kept.extend(kept);
        person.restored.extend(restored);
        self.plant(who, false);
    }

    /// Makes the edit that the story's fault stands for, which nobody meant.
    fn plant(&mut self, who: usize, is_choice: bool) {
        let screen = self.screen(who);
        let sound = screen.lines().into_iter().filter(|it| !it.1 && !it.0.is_empty());
        let sound = Vec::from_iter(sound.filter_map(|it| self.judge.clauses.parse(it.0)));
        let [one, other, ..] = &sound[..] else { return };
        let (line, text) = (one.line() + "\n", &screen.text);
        let (Some(at), laptop) = (text.find(&line), &mut self.people[who].laptop) else { return };
        match (self.fault, is_choice) {
            (Some(Fault::DropsLine), false) | (Some(Fault::ChoiceDropsLine), true) => {
                laptop.edit(at, line.len(), "")
            }
            (Some(Fault::DoublesLine), false) | (Some(Fault::ChoiceDoublesLine), true) => {
                laptop.edit(at, 0, &line)
            }
            (Some(Fault::JoinsLines), false) => laptop.edit(at + line.len() - 1, 1, " "),
            (Some(Fault::SwapsFigures), false) => {
                let (mine, theirs) = (&one.figure, &other.figure);
                laptop.edit(text.find(mine).unwrap(), mine.len(), theirs);
                laptop.edit(text.find(theirs).unwrap(), theirs.len(), mine);
            }
            (Some(Fault::RevivesFirstDraft), false) => {
                let mut lines = self.first_draft.split_inclusive('\n');
                let gone = lines.find(|it| {
                    self.judge.clauses.words_in(it).is_disjoint(&self.judge.clauses.words_in(text))
                });
                gone.into_iter().for_each(|it| laptop.edit(0, 0, it));
            }
            _ => {}
        }
    }

    /// With no wording, the text is kept as it reads.
    fn choose(
        &mut self,
        who: usize,
        card: &Collision,
        wording: Option<usize>,
    ) -> Result<(), String> {
        let (before, held, counted) =
            (self.screen(who), self.people[who].held.clone(), self.counted(who));
        let choice = self.people[who].laptop.choose(card, wording);
        let mut undoer = self.people[who].laptop.clone();
        self.plant(who, true);
        let (after, clauses) = (self.screen(who), &self.judge.clauses);
        let on_card = clauses.words_in(&quoted(card));
        let mut chosen = clauses.words_in(wording.map_or(&card.text, |it| &card.wordings[it].text));
        let passages = wording.iter().flat_map(|&it| &card.wordings[it].elsewhere);
        chosen.extend(passages.flat_map(|it| clauses.words_in(&it.text)));
        if wording.is_none() {
            let kept = before.lines().into_iter().filter(|it| it.1);
            self.judge.accepted.extend(kept.flat_map(|it| clauses.words_in(it.0)));
        }
        let removed = &(&on_card - &chosen) - &self.judge.present(&after);
        let added = &chosen | &(&on_card & &self.judge.clauses.words_in(&after.text));
        self.intend(
            who,
            Intent { added, removed, knew: held.clone(), restores: true, ..Intent::default() },
        );
        let offered = Vec::from_iter(card.wordings.iter().map(|it| &it.text));
        let kind = card.misplacement;
        self.check(
            who,
            &format!("chooses {wording:?} of {offered:?} for {:?} ({kind:?})", card.text),
        )?;
        self.judge.check_choice(&after, [&held, &counted])?;
        if undoer.unchoose(choice) && undoer.text() != before.text {
            return Err(format!("undoing a choice: it gives {:?}", undoer.text()));
        }
        Ok(())
    }

    /// Makes any one choice, and says whether there was one to make.
    fn choose_any(&mut self, who: usize) -> Result<bool, String> {
        let cards = self.screen(who).cards;
        let Some(card) = cards.get(self.dice.below(cards.len().max(1))) else { return Ok(false) };
        let wording = (!card.wordings.is_empty()).then(|| self.dice.below(card.wordings.len()));
        self.choose(who, card, wording).map(|()| true)
    }

    fn settle(&mut self, who: usize) -> Result<(), String> {
        for _ in 0..MOST_CHOICES {
            if !self.choose_any(who)? {
                return Ok(());
            }
        }
        Err("endless: the marks are never all settled".into())
    }

    /// Tries each wording of each card, and then settles the rest at random.
    fn settle_every_way(&mut self) -> Result<(), String> {
        for card in self.screen(0).cards {
            for wording in 0..card.wordings.len() {
                let (person, accepted) = (self.people[0].clone(), self.judge.accepted.clone());
                let logged = self.log.len();
                self.choose(0, &card, Some(wording))?;
                (self.people[0], self.judge.accepted) = (person, accepted);
                self.log.truncate(logged);
            }
        }
        self.settle(0)
    }

    fn step(&mut self, genre: Genre) -> Result<(), String> {
        let (who, act) = (self.dice.below(3), genre.acts[self.dice.below(genre.acts.len())]);
        if self.people[who].kept.contains_key(&who) {
            return Ok(());
        }
        if !genre.works_beside_marks && !matches!(act, Act::Hear | Act::Choose) {
            self.settle(who)?;
        }
        let (old, person) = (self.people[who].laptop.text(), &mut self.people[who]);
        let undoing = std::mem::take(&mut person.undoing);
        let other = (who + 1 + self.dice.below(2)) % 3;
        let mut reader = who;
        match act {
            Act::Type | Act::Draft | Act::Move => {
                let edits = self.edits(act, &old);
                self.edit(who, edits, false);
            }
            Act::Undo if person.laptop.cards().is_empty() => self.edit(who, undoing, true),
            Act::Undo => return Ok(()),
            Act::Import => self.import(who),
            Act::Export => person.export = Some((person.laptop.export(), person.held.clone())),
            Act::RestoreVersion => {
                let on_cards = String::from_iter(person.laptop.cards().iter().map(quoted));
                let version = person.versions[self.dice.below(person.versions.len())];
                person.laptop.restore_version(version);
                let new = person.laptop.text();
                let mut intent = Intent { restores: true, ..self.intent(who, [&old, &new]) };
                let [offered, kept] = [&on_cards, &new].map(|it| self.judge.clauses.words_in(it));
                if genre.restoring_chooses && old != new {
                    intent.added.extend(&offered & &kept);
                    intent.removed.extend(&offered - &kept);
                }
                self.intend(who, intent);
            }
            Act::Remove if who > 0 && !self.people[0].kept.contains_key(&who) => {
                let (removed, admin) = (self.people[who].laptop.clone(), &mut self.people[0]);
                if self.fault != Some(Fault::IgnoresRemovals) {
                    admin.laptop.remove(&removed);
                }
                admin.kept.insert(who, admin.held.clone());
                reader = 0;
            }
            Act::Remove => return Ok(()),
            Act::RestoreExcluded => {
                let all = Vec::from_iter(self.people.iter().map(|it| it.laptop.clone()));
                let admin = &mut self.people[0];
                admin.laptop.restore(&all);
                admin.restored.clone_from(&admin.held);
                (admin.undoing, reader) = (Vec::new(), 0);
            }
            Act::Hear => self.hear(who, other),
            Act::Choose => return self.choose_any(who).map(drop),
        }
        let whom = if act == Act::Hear { other } else { who };
        self.check(reader, &format!("does {act:?} ({whom})"))
    }

    /// Returns how many cards there are once all have met.
    fn play(&mut self, genre: Genre, settles: bool) -> Result<usize, String> {
        for _ in 0..2 + self.dice.below(genre.steps - 1) {
            self.throws.push(self.dice.0.position());
            self.step(genre).inspect_err(|_| self.throws.push(0))?;
        }
        self.throws.push(self.dice.0.position());
        self.meet(settles)
    }

    /// Plays only the steps that began with these throws.
    fn replay(&mut self, throws: &[u64], genre: Genre, settles: bool) -> Result<usize, String> {
        let (meeting, steps) = throws.split_last().expect("every story has a meeting");
        for &throw in steps {
            self.dice.0.set_position(throw);
            self.step(genre)?;
        }
        self.dice.0.set_position(*meeting);
        self.meet(settles)
    }

    fn meet(&mut self, settles: bool) -> Result<usize, String> {
        for (who, whom) in [(0, 1), (0, 2), (1, 0)] {
            self.hear(who, whom);
            self.check(who, &format!("hears {whom} at last"))?;
        }
        let [hers, his] = [0, 1].map(|it| self.screen(it));
        let ids = |screen: &Screen| Vec::from_iter(screen.cards.iter().map(|it| it.id.clone()));
        if hers.text != his.text || ids(&hers) != ids(&his) {
            return Err("disagreement: two laptops with the same work read differently".into());
        }
        if settles {
            self.settle_every_way()?;
        }
        Ok(hers.cards.len())
    }
}

fn seeds(count: u64) -> Range<u64> {
    let number = |name| std::env::var(name).ok().map(|it| it.parse().expect("it is a number"));
    let first = number("FIRST_SEED").unwrap_or(0);
    first..first + count * number("SEEDS").unwrap_or(1)
}

fn story_of(seed: u64, genre: Genre) -> Story {
    Story::new(seed, genre.layouts[seed as usize % genre.layouts.len()], None)
}

/// The log of a story that fails, without each step that it fails as well without.
fn shortened(seed: u64, mut throws: Vec<u64>, genre: Genre, settles: bool) -> String {
    let failure_of = |throws: &[u64]| {
        let mut story = story_of(seed, genre);
        let failure = story.replay(throws, genre, settles).err()?;
        Some(format!("{}\n{failure}", story.log.join("\n")))
    };
    for index in (0..throws.len() - 1).rev() {
        let fewer = [&throws[..index], &throws[index + 1..]].concat();
        if failure_of(&fewer).is_some() {
            throws = fewer;
        }
    }
    failure_of(&throws).unwrap_or_default()
}

fn play_all(genre: Genre, count: u64, settles: bool) {
    let (mut failures, mut cards) = (BTreeMap::<String, Vec<String>>::new(), 0);
    for seed in seeds(count).filter(|it| !genre.pinned.contains(it)) {
        let mut story = story_of(seed, genre);
        match story.play(genre, settles) {
            Ok(count) => cards += count,
            Err(failure) if std::env::var_os("SURVEY").is_some() => {
                let kind = failure.split(':').next().unwrap_or_default();
                let has_chosen = story.log.iter().any(|it| it.contains("chooses"));
                let when = if has_chosen { "after a choice" } else { "before any choice" };
                failures.entry(format!("{kind}, {when}")).or_default().push(seed.to_string());
            }
            Err(failure) => {
                let log = shortened(seed, story.throws, genre, settles);
                panic!("{log}\nwrong text in seed {seed}: {failure}")
            }
        }
    }
    let failures = failures.iter().map(|(kind, seeds)| {
        format!("\n{} {kind}: {}", seeds.len(), seeds[..seeds.len().min(12)].join(" "))
    });
    let failures = String::from_iter(failures);
    println!("{cards} cards in the stories that pass");
    assert!(failures.is_empty(), "wrong text:{failures}");
}

const PLAIN: &[Layout] = &[Layout::Sentences, Layout::Lists, Layout::Rows];

const APART: Genre = Genre {
    acts: &[Act::Type, Act::Type, Act::Draft, Act::Move],
    steps: 6,
    works_beside_marks: true,
    layouts: PLAIN,
    pinned: &[],
    restoring_chooses: false,
};
const APART_IN_FILES: Genre = Genre { acts: &[Act::Type, Act::Draft, Act::Import], ..APART };
const TYPING: Genre = Genre {
    acts: &[Act::Type, Act::Type, Act::Hear, Act::Choose],
    steps: 16,
    works_beside_marks: true,
    layouts: PLAIN,
    pinned: &[],
    restoring_chooses: false,
};
const DRAFTING: Genre = Genre {
    acts: &[Act::Type, Act::Draft, Act::Move, Act::Import, Act::Undo, Act::Hear, Act::Hear],
    steps: 16,
    works_beside_marks: false,
    layouts: PLAIN,
    pinned: &[],
    restoring_chooses: false,
};
const ANYTHING: Genre = Genre {
    acts: &[
        Act::Type,
        Act::Type,
        Act::Draft,
        Act::Move,
        Act::Import,
        Act::Export,
        Act::Undo,
        Act::RestoreVersion,
        Act::Remove,
        Act::RestoreExcluded,
        Act::Hear,
        Act::Hear,
        Act::Hear,
        Act::Choose,
    ],
    steps: 24,
    works_beside_marks: true,
    layouts: PLAIN,
    pinned: &[],
    restoring_chooses: false,
};

#[test]
fn typing_leaves_no_wrong_text_whatever_is_chosen() {
    play_all(TYPING, 150, true);
}

#[test]
fn edits_and_moves_made_apart_leave_no_wrong_text_unmarked() {
    play_all(APART, 300, false);
}

#[test]
fn edits_and_moves_made_apart_leave_no_wrong_text_whatever_is_chosen() {
    play_all(APART, 300, true);
}

#[test]
fn files_imported_apart_leave_no_wrong_text_unmarked() {
    play_all(APART_IN_FILES, 300, false);
}

#[test]
fn files_imported_apart_leave_no_wrong_text_whatever_is_chosen() {
    play_all(APART_IN_FILES, 300, true);
}

#[test]
fn drafting_leaves_no_wrong_text_if_each_mark_is_settled_at_once() {
    play_all(DRAFTING, 150, true);
}

#[test]
fn nothing_that_three_people_do_leaves_wrong_text() {
    play_all(ANYTHING, 150, true);
}

fn numbered(genre: Genre) -> Genre {
    Genre { layouts: &[Layout::Numbered], ..genre }
}

#[test]
fn typing_in_numbered_clauses_leaves_no_wrong_text() {
    play_all(numbered(TYPING), 50, true);
}

#[test]
fn numbered_clauses_that_are_edited_and_moved_apart_leave_no_wrong_text() {
    play_all(numbered(APART), 100, true);
}

#[test]
fn numbered_clauses_that_are_imported_apart_leave_no_wrong_text() {
    play_all(numbered(APART_IN_FILES), 100, true);
}

#[test]
fn drafting_numbered_clauses_leaves_no_wrong_text() {
    play_all(numbered(DRAFTING), 50, true);
}

#[test]
fn nothing_that_three_people_do_to_numbered_clauses_leaves_wrong_text() {
    play_all(Genre { pinned: &[46], ..numbered(ANYTHING) }, 50, true);
}

#[test]
fn a_choice_after_an_older_file_undoes_no_deletion() {
    story_of(100_071, ANYTHING).play(ANYTHING, true).unwrap();
}

/// One for each cause in `journal/unfit-wordings.md`.
#[test]
fn the_stories_that_once_went_wrong_do_not() {
    let anything = [
        100_349, 100_545, 100_613, 100_869, 100_898, 200_184, 200_650, 200_994, 201_274, 201_376,
        201_767, 202_075, 202_731, 203_090, 205_228, 206_368, 208_379, 208_584, 208_861, 209_404,
    ];
    let drafting = [100_572, 100_621, 200_130, 201_163, 201_184, 202_750, 202_963, 204_462];
    let files = [100_471, 201_712, 202_603, 203_245];
    // These stop at a restoring unless that is excused, and so are among those that are still wrong too.
    let (excusing, restoring) =
        (Genre { restoring_chooses: true, ..ANYTHING }, [200_681, 201_922, 208_212]);
    for (genre, seeds) in [
        (ANYTHING, &anything[..]),
        (excusing, &restoring),
        (DRAFTING, &drafting),
        (APART_IN_FILES, &files),
    ] {
        let wrong =
            seeds.iter().filter_map(|&it| Some((it, story_of(it, genre).play(genre, true).err()?)));
        assert_eq!(Vec::from_iter(wrong), []);
    }
}

/// A test for each story that is known to go wrong, which expects its kind of fault. The list may only shrink.
macro_rules! still_wrong {
    ($($name:ident: $genre:expr, $seed:literal, $fault:literal;)*) => {$(
        #[test]
        #[should_panic(expected = $fault)] // Known bug.
        fn $name() {
            story_of($seed, $genre).play($genre, true).unwrap();
        }
    )*};
}

still_wrong! {
    a_deleted_clause_that_is_moved_twice_and_restored_is_marked: numbered(ANYTHING), 46, "came back";
    a_mark_for_a_word_that_was_deleted_and_restored_goes_with_its_line: ANYTHING, 204_519, "came back";
    a_mark_on_lines_that_were_added_above_the_first_can_be_cleared: numbered(DRAFTING), 500_106, "endless";
    a_word_that_two_people_deleted_is_marked_if_a_choice_brings_it_back: TYPING, 400_066, "came back";
    typing_400111_leaves_no_wrong_text: TYPING, 400_111, "came back";
    typing_400982_leaves_no_wrong_text: TYPING, 400_982, "garbled";
    numbered_400011_leaves_no_wrong_text: numbered(APART_IN_FILES), 400_011, "came back";
    numbered_400299_leaves_no_wrong_text: numbered(DRAFTING), 400_299, "garbled";
    numbered_400142_leaves_no_wrong_text: numbered(ANYTHING), 400_142, "garbled";
    numbered_400273_leaves_no_wrong_text: numbered(ANYTHING), 400_273, "dropped by a choice";
    anything_200681_leaves_no_wrong_text: ANYTHING, 200_681, "came back";
    anything_201922_leaves_no_wrong_text: ANYTHING, 201_922, "came back";
    anything_208212_leaves_no_wrong_text: ANYTHING, 208_212, "came back";
    anything_300005_leaves_no_wrong_text: ANYTHING, 300_005, "lost";
    anything_300548_leaves_no_wrong_text: ANYTHING, 300_548, "garbled";
    anything_300936_leaves_no_wrong_text: ANYTHING, 300_936, "came back";
    anything_301344_leaves_no_wrong_text: ANYTHING, 301_344, "garbled";
    anything_201622_leaves_no_wrong_text: ANYTHING, 201_622, "garbled";
    anything_201792_leaves_no_wrong_text: ANYTHING, 201_792, "dropped by a choice";
    anything_202602_leaves_no_wrong_text: ANYTHING, 202_602, "doubled";
    anything_204034_leaves_no_wrong_text: ANYTHING, 204_034, "came back";
    anything_204662_leaves_no_wrong_text: ANYTHING, 204_662, "dropped by a choice";
    anything_205151_leaves_no_wrong_text: ANYTHING, 205_151, "came back";
    anything_205984_leaves_no_wrong_text: ANYTHING, 205_984, "garbled";
    anything_206207_leaves_no_wrong_text: ANYTHING, 206_207, "garbled";
    anything_208845_leaves_no_wrong_text: ANYTHING, 208_845, "came back";
    anything_209974_leaves_no_wrong_text: ANYTHING, 209_974, "garbled";
    anything_210341_leaves_no_wrong_text: ANYTHING, 210_341, "came back";
    anything_400142_leaves_no_wrong_text: ANYTHING, 400_142, "garbled";
    anything_401039_leaves_no_wrong_text: ANYTHING, 401_039, "garbled";
    anything_401443_leaves_no_wrong_text: ANYTHING, 401_443, "dropped by a choice";
    anything_401477_leaves_no_wrong_text: ANYTHING, 401_477, "came back";
    drafting_300229_leaves_no_wrong_text: DRAFTING, 300_229, "came back";
    drafting_300830_leaves_no_wrong_text: DRAFTING, 300_830, "came back";
    drafting_203391_leaves_no_wrong_text: DRAFTING, 203_391, "garbled";
    drafting_204569_leaves_no_wrong_text: DRAFTING, 204_569, "doubled";
    apart_in_files_200438_leaves_no_wrong_text: APART_IN_FILES, 200_438, "garbled";
    apart_in_files_401015_leaves_no_wrong_text: APART_IN_FILES, 401_015, "garbled";
    apart_in_files_402607_leaves_no_wrong_text: APART_IN_FILES, 402_607, "garbled";
}

/// The same stories pass without the fault, and it is caught for what it is.
#[test]
fn the_judge_notices_each_fault_that_is_planted() {
    let genre =
        Genre { acts: &[Act::Type, Act::Type, Act::Draft, Act::Remove, Act::Hear], ..TYPING };
    for (fault, kind) in [
        (Fault::HidesMarks, "garbled"),
        (Fault::DropsLine, "lost"),
        (Fault::DoublesLine, "doubled"),
        (Fault::JoinsLines, "garbled"),
        (Fault::SwapsFigures, "garbled"),
        (Fault::RevivesFirstDraft, "came back"),
        (Fault::ChoiceDropsLine, "lost"),
        (Fault::ChoiceDoublesLine, "doubled"),
        (Fault::IgnoresRemovals, "excluded"),
    ] {
        let play = |seed, fault| Story::new(seed, Layout::Sentences, fault).play(genre, true);
        let is_caught = |seed| {
            play(seed, Some(fault)).is_err_and(|it| it.starts_with(kind))
                && play(seed, None).is_ok()
        };
        assert!((0..60).any(is_caught), "{fault:?} passes");
    }
}
