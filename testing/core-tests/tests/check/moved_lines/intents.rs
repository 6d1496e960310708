//! What people mean by their edits, on a list of paragraphs that each have a name.

use std::ops::Range;

/// Each line's style and text.
pub type Reading = Vec<(String, String)>;

/// What one person does to the line with an index.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Append(usize),
    Prepend(usize),
    ChangeFigure(usize),
    Rewrite(usize),
    Split(usize),
    /// To the line above it.
    Join(usize),
    Above(usize),
    Below(usize),
    SubClause(usize),
    Heading(usize),
    Drop(usize),
    /// So many lines go before the one with the last index.
    Move(usize, usize, usize),
}

/// A paragraph. One that has been dropped keeps its place, and one that was split off has the name of the whole.
#[derive(Clone)]
struct Paragraph {
    name: Option<usize>,
    style: String,
    text: String,
    is_dropped: bool,
}

#[derive(Clone)]
struct Intents<'a> {
    /// What everyone had before them. Its indexes are the names.
    seen: &'a Reading,
    paragraphs: Vec<Paragraph>,
}

pub const NEW: &str = "Keys are kept by the agent.";

fn depth(style: &str) -> Option<u8> {
    style.strip_prefix("number ")?.parse().ok()
}

/// All that can be done to some lines.
pub fn actions(lines: &Reading) -> Vec<Action> {
    let mut all = Vec::new();
    for (line, (style, text)) in lines.iter().enumerate() {
        all.extend(
            [Action::Above, Action::Below, Action::Heading, Action::Drop].map(|it| it(line)),
        );
        all.extend(depth(style).map(|_| Action::SubClause(line)));
        if text.is_empty() {
            continue;
        }
        let of_words = [Action::Append, Action::Prepend, Action::ChangeFigure, Action::Rewrite];
        all.extend(of_words.map(|it| it(line)));
        all.extend(text.contains(". ").then_some(Action::Split(line)));
        all.extend((line > 0 && !lines[line - 1].1.is_empty()).then_some(Action::Join(line)));
        for count in
            (1..=3).filter(|it| lines.get(line + it - 1).is_some_and(|it| !it.1.is_empty()))
        {
            let places = (0..=lines.len()).filter(|it| !(line..=line + count).contains(it));
            all.extend(places.map(|to| Action::Move(line, count, to)));
        }
    }
    all
}

/// How some lines may read if two actions that were both planned on them are carried out in either order.
pub fn serial_outcomes(seen: &Reading, [one, other]: [Action; 2]) -> Vec<Reading> {
    let orders = [[one, other], [other, one]].into_iter();
    let ways =
        orders.flat_map(|order| (0..4).map(move |ways| (order, [ways & 1 > 0, ways & 2 > 0])));
    let outcome = |(order, ways): ([Action; 2], [bool; 2])| {
        let mut intents = Intents::of(seen);
        order.into_iter().zip(ways).for_each(|(action, way)| intents.apply(action, way));
        intents.read()
    };
    ways.map(outcome).collect()
}

impl Action {
    /// Whether it makes another line the first.
    pub fn is_at_top(self) -> bool {
        matches!(self, Self::Above(0) | Self::Drop(0) | Self::Move(0, ..) | Self::Move(.., 0))
    }

    /// If it changes words: its line, the bytes there that it replaces, and what takes their place.
    pub fn rewording(self, lines: &Reading) -> Option<(usize, Range<usize>, String)> {
        let text = |line: usize| lines[line].1.as_str();
        let at = |at: usize, length| at..at + length;
        Some(match self {
            Self::Append(line) => (line, at(text(line).len(), 0), format!(" {NEW}")),
            Self::Prepend(line) => (line, 0..0, format!("{NEW} ")),
            Self::ChangeFigure(line) => {
                (line, at(text(line).find(char::is_numeric)?, 2), "77".into())
            }
            Self::Rewrite(line) => (line, 0..text(line).len(), NEW.into()),
            Self::Split(line) => (line, at(text(line).find(". ")? + 1, 1), "\n".into()),
            _ => return None,
        })
    }

    /// If it adds a line: the index that this will have, and its style.
    pub fn addition(self, lines: &Reading) -> Option<(usize, String)> {
        let like = |line: usize| lines[line].0.replace("heading 1", "");
        Some(match self {
            Self::Above(line) => (line, like(line)),
            Self::Below(line) => (line + 1, like(line)),
            Self::SubClause(line) => (line + 1, format!("number {}", depth(&lines[line].0)? + 1)),
            _ => return None,
        })
    }
}

impl<'a> Intents<'a> {
    fn of(seen: &'a Reading) -> Self {
        let named = seen.iter().cloned().enumerate();
        let paragraphs = named.map(|(name, (style, text))| Paragraph {
            name: Some(name),
            style,
            text,
            is_dropped: false,
        });
        Self { seen, paragraphs: paragraphs.collect() }
    }

    fn read(&self) -> Reading {
        let shown = self.paragraphs.iter().filter(|it| !it.is_dropped);
        shown.map(|it| (it.style.clone(), it.text.clone())).collect()
    }

    /// The indexes of the paragraphs with a name.
    fn named(&self, name: usize) -> Range<usize> {
        let is_named = |it: &Paragraph| it.name == Some(name);
        let all = &self.paragraphs;
        all.iter()
            .position(is_named)
            .zip(all.iter().rposition(is_named))
            .map_or(0..0, |it| it.0..it.1 + 1)
    }

    /// The place before the line that had an index, which is known by that line or else by the one above it.
    fn gap(&self, line: usize, is_by_upper: bool) -> usize {
        match is_by_upper {
            true => line.checked_sub(1).map_or(0, |it| self.named(it).end),
            false if line == self.seen.len() => self.paragraphs.len(),
            false => self.named(line).start,
        }
    }

    fn apply(&mut self, action: Action, is_by_upper: bool) {
        if let Some((line, bytes, typed)) = action.rewording(self.seen) {
            let index = self.named(line).start;
            let mut whole = self.paragraphs[index].clone();
            whole.text.replace_range(bytes, &typed);
            let parts =
                whole.text.split('\n').map(|it| Paragraph { text: it.into(), ..whole.clone() });
            self.paragraphs.splice(index..=index, parts);
        }
        if let Some((line, style)) = action.addition(self.seen) {
            let place = self.gap(line, is_by_upper || matches!(action, Action::SubClause(_)));
            self.paragraphs.insert(
                place,
                Paragraph { name: None, style, text: NEW.into(), is_dropped: false },
            );
        }
        match action {
            Action::Heading(line) => {
                let index = self.named(line).start;
                self.paragraphs[index].style = "heading 1".into();
            }
            Action::Drop(line) => {
                self.named(line).for_each(|it| self.paragraphs[it].is_dropped = true)
            }
            Action::Join(line) => {
                let [upper, lower] = [line - 1, line].map(|it| self.named(it).start);
                if upper + 1 == lower {
                    let text = self.paragraphs[lower].text.clone();
                    self.paragraphs[upper].text += &text;
                    self.paragraphs[lower].is_dropped = true;
                }
            }
            Action::Move(line, count, to) => {
                self.shift(line..line + count, self.gap(to, is_by_upper))
            }
            _ => {}
        }
    }

    /// Moves the lines with some names, those that have been added among them, and any new sub-clauses.
    fn shift(&mut self, names: Range<usize>, place: usize) {
        let least = names.clone().map(|it| depth(&self.seen[it].0)).min().flatten();
        let mut moved = Vec::new();
        for name in names.clone() {
            let is_part = |&index: &usize| {
                self.paragraphs.get(index).is_some_and(|it| {
                    let is_under = depth(&self.seen[name].0).is_some() && depth(&it.style) > least;
                    it.name.is_none() && (name + 1 < names.end || is_under)
                })
            };
            moved.extend(self.named(name).chain((self.named(name).end..).take_while(is_part)));
        }
        let stays = |it: &usize| !moved.contains(it);
        let order = (0..place)
            .filter(stays)
            .chain(moved.clone())
            .chain((place..self.paragraphs.len()).filter(stays));
        self.paragraphs = order.map(|it| self.paragraphs[it].clone()).collect();
    }
}
