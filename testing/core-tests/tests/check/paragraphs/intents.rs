//! What people meant by their edits, carried out one after another on lines that have identities.
//!
//! This shares nothing with the engine. It keeps a list of heads and sentences, in which the dead keep their places.

use std::collections::{BTreeMap, BTreeSet};

/// A sentence, as it is spelt, or a name for a head, which begins with a pilcrow.
type Id = String;

/// The style and the words of each line.
pub type Reading = Vec<(&'static str, String)>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Kind {
    /// Adds a sentence after so many of the line's.
    Type(usize),
    /// Replaces its first sentence.
    Change,
    /// Replaces all of them.
    Rewrite,
    /// Breaks it after its first sentence.
    Split,
    /// Joins it to the line above.
    Join,
    Above,
    Below,
    BlankBelow,
    SubClause,
    /// Drops so many lines, by deleting their endings or else the newlines before them.
    Drop {
        lines: usize,
        takes_endings: bool,
    },
    /// Styles so many lines.
    Style(usize, &'static str),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Action {
    pub kind: Kind,
    pub line: usize,
}

#[derive(Clone, Debug)]
pub struct Paragraph {
    head: Id,
    pub sentences: Vec<Id>,
    pub style: &'static str,
}

/// The ways in which one action may fairly be understood.
#[derive(Clone, Copy, Default)]
pub struct Understanding {
    pub is_excluded: bool,
    /// Whether a new line keeps the look that its author saw, whoever is excluded.
    pub is_literal: bool,
    /// Whether the place between two lines is known by the other of them.
    pub is_flipped: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum State {
    Live,
    Dead,
    Joined,
}

#[derive(Clone, Default)]
pub struct Intents {
    items: Vec<Id>,
    states: BTreeMap<Id, State>,
    styles: BTreeMap<Id, &'static str>,
    /// The heads that were made by splitting a line.
    splits: BTreeSet<Id>,
}

impl Action {
    /// The sentence that it writes, with the space that its typist would add.
    pub fn sentence(self, words: &str) -> String {
        match self.kind {
            Kind::Type(0) => format!("{words} "),
            Kind::Type(_) => format!(" {words}"),
            Kind::BlankBelow => String::new(),
            _ => words.into(),
        }
    }
}

impl Paragraph {
    fn last(&self) -> &Id {
        self.sentences.last().unwrap_or(&self.head)
    }
}

impl Intents {
    pub fn push_line(&mut self, style: &'static str, sentences: &[String]) {
        self.put_head(self.items.len(), format!("¶{}", self.items.len()), style, State::Live);
        sentences.iter().for_each(|it| self.put(self.items.len(), it.clone(), State::Live));
    }

    pub fn paragraphs(&self) -> Vec<Paragraph> {
        let mut found = Vec::<Paragraph>::new();
        for id in &self.items {
            match found.last_mut().filter(|_| !self.is_head(id)) {
                None => found.push(Paragraph {
                    head: id.clone(),
                    sentences: Vec::new(),
                    style: self.styles[id],
                }),
                Some(last) if !self.styles.contains_key(id) && self.states[id] == State::Live => {
                    last.sentences.push(id.clone())
                }
                Some(_) => {}
            }
        }
        found.retain(|it| !it.sentences.is_empty() || self.states[&it.head] == State::Live);
        found
    }

    pub fn read(&self) -> Reading {
        let lines =
            Vec::from_iter(self.paragraphs().iter().map(|it| (it.style, it.sentences.concat())));
        if lines.is_empty() { vec![("", String::new())] } else { lines }
    }

    /// Carries out an action that wrote some words, and whose author saw some paragraphs.
    pub fn apply(&mut self, action: Action, words: &str, seen: &[Paragraph], how: Understanding) {
        let (own, sentence, new_head) =
            (&seen[action.line], action.sentence(words), format!("¶{words}"));
        let state = if how.is_excluded { State::Dead } else { State::Live };
        let known_by = if matches!(action.kind, Kind::Below | Kind::BlankBelow) {
            own.last()
        } else {
            &own.head
        };
        let style =
            if how.is_literal { own.style } else { self.styles[&self.items[self.start(known_by)]] };
        match action.kind {
            Kind::Type(after) => {
                let left = after.checked_sub(1).map_or(&own.head, |it| &own.sentences[it]);
                self.put(self.index(left) + 1, sentence, state);
            }
            Kind::Change | Kind::Rewrite => {
                self.put(self.index(&own.head) + 1, sentence, state);
                let count = if action.kind == Kind::Change { 1 } else { own.sentences.len() };
                self.kill(
                    own.sentences
                        .iter()
                        .take(count)
                        .filter(|_| !how.is_excluded)
                        .cloned()
                        .collect(),
                );
            }
            Kind::Split => {
                let first = &own.sentences[0];
                let state = if how.is_excluded {
                    State::Joined
                } else {
                    self.states[&self.items[self.start(first)]]
                };
                self.put_head(self.index(first) + 1, new_head.clone(), style, state);
                self.splits.insert(new_head);
            }
            Kind::Above | Kind::Below | Kind::BlankBelow | Kind::SubClause => {
                let (is_below, is_sub) =
                    (action.kind != Kind::Above, action.kind == Kind::SubClause);
                let place = self.gap(
                    seen,
                    action.line + usize::from(is_below),
                    is_below != (how.is_flipped && !is_sub),
                );
                let style = if is_sub {
                    "number 1"
                } else if style.starts_with("heading") {
                    ""
                } else {
                    style
                };
                self.put_head(place, new_head, style, state);
                if !sentence.is_empty() {
                    self.put(place + 1, sentence, state);
                }
            }
            _ if how.is_excluded => {}
            Kind::Join => self.join(&seen[action.line - 1], own),
            Kind::Drop { lines, .. } => {
                seen[action.line..][..lines].iter().for_each(|it| self.drop(it, seen))
            }
            Kind::Style(lines, style) => self.restyle(&seen[action.line..][..lines], seen, style),
        }
    }

    fn join(&mut self, upper: &Paragraph, lower: &Paragraph) {
        let head = self.items[self.start(upper.last())].clone();
        let are_neighbours =
            self.paragraphs().windows(2).any(|it| it[0].head == head && it[1].head == lower.head);
        if are_neighbours && [&head, &lower.head].iter().all(|it| self.states[*it] == State::Live) {
            let span = self.span(lower);
            self.items.retain(|it| !span.contains(it));
            let end = self.end(upper.last());
            self.items.splice(end..end, span);
            self.states.insert(lower.head.clone(), State::Joined);
        }
    }

    /// A line goes with whatever its author saw of it, and with the halves that it has been split into.
    fn drop(&mut self, line: &Paragraph, seen: &[Paragraph]) {
        let mut dead = self.span(line);
        dead.retain(|id| {
            self.is_head(id) && self.splits.contains(id) && seen.iter().all(|it| it.head != *id)
        });
        dead.extend(line.sentences.iter().chain([&line.head]).cloned());
        self.kill(dead);
    }

    fn restyle(&mut self, block: &[Paragraph], seen: &[Paragraph], style: &'static str) {
        let (start, end) =
            (self.start(&block[0].head), self.index(block[block.len() - 1].last()) + 1);
        let mut span = self.items.get(start..end).unwrap_or_default().to_vec();
        let is_in_block = |id: &Id| block.iter().any(|it| it.head == *id);
        let is_stranger = |id: &Id| !is_in_block(id) && seen.iter().any(|it| it.head == *id);
        if !block.iter().all(|it| span.contains(&it.head)) || span.iter().skip(1).any(is_stranger) {
            span = block.iter().flat_map(|it| self.span(it)).collect();
        }
        self.styles.iter_mut().filter(|it| span.contains(it.0)).for_each(|it| *it.1 = style);
    }

    /// The place before the line with an index among those seen, as known by that line or by the one above.
    fn gap(&self, seen: &[Paragraph], index: usize, is_by_upper: bool) -> usize {
        match is_by_upper {
            true => index.checked_sub(1).map_or(0, |it| self.end(seen[it].last())),
            false => seen.get(index).map_or(self.items.len(), |it| self.start(&it.head)),
        }
    }

    /// All that is now in one line with any part of one that an author saw.
    fn span(&self, line: &Paragraph) -> Vec<Id> {
        let parts = [&line.head]
            .into_iter()
            .chain(&line.sentences)
            .flat_map(|it| self.start(it)..self.end(it));
        BTreeSet::from_iter(parts).into_iter().map(|it| self.items[it].clone()).collect()
    }

    fn start(&self, id: &Id) -> usize {
        self.items[..=self.index(id)].iter().rposition(|it| self.is_head(it)).unwrap_or(0)
    }

    fn end(&self, id: &Id) -> usize {
        let next = self.index(id) + 1;
        next + self.items[next..].iter().take_while(|it| !self.is_head(it)).count()
    }

    fn index(&self, id: &Id) -> usize {
        self.items.iter().take_while(|it| *it != id).count()
    }

    fn is_head(&self, id: &Id) -> bool {
        self.styles.contains_key(id) && self.states[id] != State::Joined
    }

    fn kill(&mut self, ids: Vec<Id>) {
        self.states.extend(ids.into_iter().map(|it| (it, State::Dead)));
    }

    fn put(&mut self, place: usize, id: Id, state: State) {
        self.items.insert(place, id.clone());
        self.states.insert(id, state);
    }

    fn put_head(&mut self, place: usize, id: Id, style: &'static str, state: State) {
        self.styles.insert(id.clone(), style);
        self.put(place, id, state);
    }
}
