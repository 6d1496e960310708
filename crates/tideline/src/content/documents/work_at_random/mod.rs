//! People work apart at random on clauses whose words and figures are all unique, and then meet.
//!
//! No word may vanish, return, double or change its line unless that is marked. Once every mark is settled,
//! each clause stands once, in words that its authors gave it. Every seed must pass.

mod cases;
mod clauses;
mod files;
mod judge;
mod laptop;
mod wandering;

use std::{collections::BTreeSet, ops::Range};

use self::laptop::Laptop;
use crate::content::Collision;

/// How clauses are written.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Form {
    Sentences,
    WithoutStops,
    Cells,
}

/// How the work of the others reaches the admin.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Meeting {
    Sync,
    RestoredTogether,
    RestoredInTurn,
}

const MEETINGS: [Meeting; 3] = [Meeting::Sync, Meeting::RestoredTogether, Meeting::RestoredInTurn];

/// A name that never changes, a word that may be left out, and a figure.
type Clause = [String; 3];

struct Dice(blake3::OutputReader);

struct Story {
    dice: Dice,
    form: Form,
    /// How many unique words have been used.
    used: usize,
    /// The clauses as they began, and then as each person left them.
    drafts: Vec<Vec<Clause>>,
    /// What happened, for whoever must understand a failure.
    log: Vec<String>,
}

impl Dice {
    fn new(seed: u64) -> Self {
        Self(blake3::Hasher::new().update(&seed.to_le_bytes()).finalize_xof())
    }

    fn below(&mut self, limit: usize) -> usize {
        let mut bytes = [0; 4];
        self.0.fill(&mut bytes);
        u32::from_le_bytes(bytes) as usize % limit
    }
}

impl Form {
    fn line(self, [name, word, figure]: &Clause) -> String {
        let word = if word.is_empty() { String::new() } else { format!("{word} ") };
        match self {
            Self::Sentences => format!("{name} shall {word}pay {figure} pounds.\n"),
            Self::WithoutStops => format!("{name} is {word}owed {figure} pounds for oil\n"),
            Self::Cells => format!("{name}\t{word}wire\t{figure}\n"),
        }
    }

    fn text(self, clauses: &[Clause]) -> String {
        clauses.iter().map(|it| self.line(it)).collect()
    }
}

fn words(text: &str) -> impl Iterator<Item = &str> {
    text.split(|it: char| !it.is_alphanumeric()).filter(|it| !it.is_empty())
}

impl Story {
    fn new(seed: u64, form: Form) -> Self {
        Self { dice: Dice::new(seed), form, used: 0, drafts: Vec::new(), log: Vec::new() }
    }

    fn new_clause(&mut self) -> Clause {
        self.used += 1;
        let letter = |nth: usize| char::from(b'a' + (nth % 26) as u8);
        let stem = String::from_iter([self.used * 7, self.used / 26, self.used * 11].map(letter));
        let name = format!("{}{stem}son", letter(self.dice.below(26)).to_ascii_uppercase());
        [name, format!("{stem}ly"), (1000 + self.used * 37).to_string()]
    }

    /// One person changes a few clauses from the `first` on, by edits or else by one import.
    fn work(&mut self, laptop: &mut Laptop, first: usize) {
        let (form, mut clauses) = (self.form, self.drafts[0].clone());
        let imports = self.dice.below(3) == 0;
        for _ in 0..1 + self.dice.below(2) {
            let [index, other] = [(); 2].map(|()| first + self.dice.below(5));
            let start = |clauses: &[Clause], index: usize| form.text(&clauses[..index]).len();
            let (at, line, new) =
                (start(&clauses, index), form.line(&clauses[index]), self.new_clause());
            let mut edit = |at: usize, delete: usize, insert: &str| {
                if !imports {
                    laptop.edit(at, delete, insert);
                }
            };
            let name = clauses[index][0].clone();
            let act = match self.dice.below(if imports { 7 } else { 6 }) {
                0 if !clauses[index][1].is_empty() => {
                    let word = std::mem::take(&mut clauses[index][1]);
                    edit(at + line.find(&word).unwrap(), word.len() + 1, "");
                    "shortens"
                }
                0..=2 => {
                    let figure = std::mem::replace(&mut clauses[index][2], new[2].clone());
                    edit(at + line.find(&figure).unwrap(), figure.len(), &new[2]);
                    "corrects"
                }
                // A file that drops one clause and adds a like one may as well have reworded it.
                3 if !imports || clauses.len() >= self.drafts[0].len() => {
                    edit(at, 0, &form.line(&new));
                    clauses.insert(index, new);
                    "adds a clause above"
                }
                4 if !imports || clauses.len() <= self.drafts[0].len() => {
                    edit(at, line.len(), "");
                    clauses.remove(index);
                    "deletes"
                }
                5 => {
                    edit(at, line.len(), "");
                    let clause = clauses.remove(index);
                    edit(start(&clauses, other), 0, &line);
                    clauses.insert(other, clause);
                    "moves"
                }
                _ => {
                    clauses[first..first + 5].sort();
                    "sorts around"
                }
            };
            self.log.push(format!("{} {act} {name}", self.drafts.len()));
        }
        laptop.import(form.text(&clauses));
        self.log.push(format!("by import: {imports}\n{}", laptop.text()));
        self.drafts.push(clauses);
    }

    /// How each person who knew of a clause left it. Whoever deleted it has none.
    fn versions(&self, name: &str) -> Vec<Option<&Clause>> {
        let mut all =
            Vec::from_iter(self.drafts.iter().map(|it| it.iter().find(|it| it[0] == name)));
        if all[0].is_none() {
            all.retain(Option::is_some);
        }
        all
    }

    fn names(&self) -> BTreeSet<&str> {
        self.drafts.iter().flatten().map(|it| it[0].as_str()).collect()
    }

    /// Each clause that no card shows or touches has everyone's changes, and stands once unless it was deleted.
    fn check_unmarked(&self, text: &str, cards: &[Collision]) -> Result<(), String> {
        let around = |at: u32, marked: &str| {
            let (start, end) = (at as usize, at as usize + marked.len());
            let start = text[..start].rfind('\n').map_or(0, |it| it + 1);
            &text[start..text[end..].find('\n').map_or(text.len(), |it| end + it)]
        };
        let mut marked = Vec::new();
        for card in cards {
            marked.push(around(card.at, &card.text));
            marked.extend(card.left_behind.iter().map(|it| around(it.at, &it.text)));
            marked.extend(card.wordings.iter().map(|it| it.text.as_str()));
            let passages = card.wordings.iter().flat_map(|it| &it.elsewhere).chain(&card.elsewhere);
            marked.extend(passages.map(|it| it.text.as_str()));
        }
        for name in
            self.names().into_iter().filter(|name| !marked.iter().any(|it| it.contains(name)))
        {
            let merged = self.versions(name).into_iter().collect::<Option<Vec<_>>>().map(|all| {
                let changes = |part: usize| {
                    let values = all.iter().map(|it| it[part].as_str());
                    let new = BTreeSet::from_iter(values.filter(|&it| it != all[0][part]));
                    if new.is_empty() {
                        all[0][part].clone()
                    } else {
                        Vec::from_iter(new).join(" or ")
                    }
                };
                self.form.line(&[0, 1, 2].map(changes))
            });
            if !text.split_inclusive('\n').filter(|it| it.contains(name)).eq(merged.as_deref()) {
                return Err(format!("unmarked: {name} should read {merged:?}"));
            }
        }
        Ok(())
    }

    /// Each line is one clause in its authors' words, and only one that somebody deleted is missing.
    fn check_settled(&self, text: &str) -> Result<(), String> {
        let mut missing = self.names();
        for line in text.split_inclusive('\n').filter(|it| *it != "\n") {
            let name = words(line).next().unwrap_or_default();
            let all = Vec::from_iter(self.versions(name).into_iter().flatten());
            let mut mixtures = all.iter().flat_map(|one| {
                all.iter().map(|other| [one[0].clone(), one[1].clone(), other[2].clone()])
            });
            if !mixtures.any(|it| self.form.line(&it).trim() == line.trim()) {
                return Err(format!("garbled: nobody wrote {line:?}"));
            }
            if !missing.remove(name) {
                return Err(format!("doubled: {name}"));
            }
        }
        let lost = missing.into_iter().find(|it| self.versions(it).iter().all(Option::is_some));
        lost.map_or(Ok(()), |name| Err(format!("lost: {name}")))
    }

    fn settle(&mut self, admin: &mut Laptop) -> Result<(), String> {
        for _ in 0..20 {
            let (cards, text) = (admin.cards(), admin.text());
            let Some(card) = cards.get(self.dice.below(cards.len().max(1))) else { return Ok(()) };
            // Of the ways to mend misplaced words, only the first keeps them.
            let choices = if card.misplacement.is_some() { 1 } else { card.wordings.len() };
            let wording = (choices > 0).then(|| self.dice.below(choices));
            let offered = Vec::from_iter(card.wordings.iter().map(|it| &it.text));
            let choice = admin.choose(card, wording);
            let (marked, kind) = (&card.text, card.misplacement);
            self.log.push(format!(
                "for {marked:?} ({kind:?}), {wording:?} of {offered:?}\n{}",
                admin.text()
            ));
            let mut undoer = admin.clone();
            if undoer.unchoose(choice) && undoer.text() != text {
                return Err(format!("undo: it gives {:?}", undoer.text()));
            }
        }
        Err("endless: the marks are never all settled".into())
    }

    fn play(
        &mut self,
        [people, length]: [usize; 2],
        meeting: Meeting,
        settles: bool,
    ) -> Result<(), String> {
        let clauses = Vec::from_iter((0..length).map(|_| self.new_clause()));
        let salt = [self.dice.below(256) as u8; 32];
        let mut laptops = Laptop::team(salt, self.form.text(&clauses));
        self.log.push(laptops[0].text());
        self.drafts.push(clauses);
        let first = self.dice.below(length - 5);
        laptops[..people].iter_mut().for_each(|it| self.work(it, first));
        let (admin, others) = laptops[..people].split_first_mut().unwrap();
        others.iter().filter(|_| meeting != Meeting::Sync).for_each(|it| admin.remove(it));
        others.iter().for_each(|it| admin.hear(it));
        let at_once = if meeting == Meeting::RestoredInTurn { 1 } else { people };
        others.chunks(at_once).for_each(|it| admin.restore(it));
        let marked = Vec::from_iter(admin.cards().into_iter().map(|it| it.text));
        self.log.push(format!("they meet, with marks on {marked:?}\n{}", admin.text()));
        self.check_unmarked(&admin.text(), &admin.cards())?;
        if !settles {
            return Ok(());
        }
        let settled = self.settle(admin).and_then(|()| self.check_settled(&admin.text()));
        settled.map_err(|it| it + ", once settled")
    }
}

/// Plays some seeds with documents of so many clauses, in each form, with two people and with three.
fn play_all(seeds: Range<u64>, length: usize, meetings: &[Meeting], settles: bool) {
    for people in [2, 3] {
        play_among(people, seeds.clone(), length, meetings, settles);
    }
}

fn play_among(
    people: usize,
    seeds: Range<u64>,
    length: usize,
    meetings: &[Meeting],
    settles: bool,
) {
    for form in [Form::Sentences, Form::WithoutStops, Form::Cells] {
        for (seed, &meeting) in
            seeds.clone().flat_map(|seed| meetings.iter().map(move |it| (seed, it)))
        {
            let mut story = Story::new(seed, form);
            if let Err(failure) = story.play([people, length], meeting, settles) {
                panic!("{form:?}, {meeting:?}, seed {seed}: {failure}\n{}", story.log.join("\n"));
            }
        }
    }
}

#[test]
fn no_word_changes_unmarked_in_a_short_document() {
    play_all(0..100, 7, &MEETINGS, false);
}

#[test]
fn no_word_changes_unmarked_in_a_long_document() {
    play_all(0..4, 600, &MEETINGS, false);
}

#[test]
fn whichever_wordings_of_two_people_are_chosen_each_clause_stands_once() {
    play_among(2, 0..100, 7, &[Meeting::Sync, Meeting::RestoredTogether], true);
}

#[test]
fn a_clause_that_two_people_move_and_a_third_changes_ends_up_in_one_place() -> Result<(), String> {
    [3, 75, 84]
        .into_iter()
        .try_for_each(|seed| Story::new(seed, Form::Sentences).play([3, 7], Meeting::Sync, true))
}

#[test]
fn whichever_wordings_are_chosen_each_clause_stands_once() {
    play_all(0..100, 7, &MEETINGS, true);
}
