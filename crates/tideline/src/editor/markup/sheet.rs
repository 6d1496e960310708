//! The text of a draft, and what tells that two changes to it are the same.

use std::{
    collections::{BTreeSet, HashMap},
    ops::Range,
};

use tideline_core::{Attribute, Char, Dossier, Op, Spans, Suggested, View};

/// Whitespace that a change begins or ends with can be told of in several ways. It is moved back so far at most.
const SLID_CHARS: usize = 4096;
/// A file joins changes that touch, or parts them by author. So many in a row are still known for what they were.
const JOINED: usize = 6;

/// A suggestion, after its position in the draft.
pub(super) type Change = (usize, Suggested);

/// What the next few of a file's changes are.
pub(super) enum Run<'a> {
    /// So many come to this.
    Known(usize, Gist),
    Interrupted(Interrupted<'a>),
    New(&'a Change),
}

/// Some changes in a row that would be known as one, but for what another person has typed among them.
pub(super) struct Interrupted<'a> {
    pub run: &'a [Change],
    pub typist: &'a str,
    pub gist: Gist,
}

/// The text of a draft.
pub(super) struct Sheet {
    pub chars: Vec<Char>,
    pub letters: Vec<char>,
    pub positions: HashMap<Char, usize>,
    formats: Spans,
}

impl Sheet {
    pub fn of(view: &View, root: Char) -> Self {
        let chars = Vec::from_iter(view.shown_chars(root).flatten());
        let positions = chars.iter().copied().zip(0..).collect();
        Self {
            chars,
            letters: crate::editor::chars_of(view, root),
            positions,
            formats: view.spans(root),
        }
    }

    /// Slot `n + 1` is the letter at position `n`.
    pub fn value_at(&self, attribute: Attribute, slot: usize) -> &str {
        let Spans { values, spans } = &self.formats;
        let before =
            spans.partition_point(|it| (it.attribute, it.slots.end as usize) <= (attribute, slot));
        let span = spans.get(before).filter(|it| it.attribute == attribute);
        span.filter(|it| it.slots.start as usize <= slot).map_or("", |it| &values[it.value])
    }

    /// The style of the line that a position is in.
    pub fn style_at(&self, at: usize) -> &str {
        let newline = self.letters.get(..at).unwrap_or_default().iter().rposition(|&it| it == '\n');
        self.value_at(Attribute::PARAGRAPH, newline.map_or(0, |it| it + 1))
    }

    /// Those of some suggestions whose words are where they are said to be.
    pub fn fitting(&self, all: Vec<(Range<usize>, &Suggested)>) -> Vec<Change> {
        let fits = |(range, it): &(Range<usize>, &Suggested)| {
            self.letters
                .get(range.clone())
                .is_some_and(|was| it.was.chars().eq(was.iter().copied()))
        };
        all.into_iter().filter(fits).map(|(range, it)| (range.start, it.clone())).collect()
    }

    /// The suggestions that wait in its own version, in the order that an export would give them.
    pub fn waiting_in(&self, view: &View, root: Char) -> Vec<Change> {
        let placed = |(_, it): (_, &Suggested)| Some((self.place(root, it, it.first)?, it.clone()));
        let mut all = Vec::from_iter(view.waiting_suggestions().into_iter().filter_map(placed));
        all.sort_by_key(|(at, it)| (*at, it.was.len(), it.claimed_at_s));
        all
    }

    /// Every way that some changes could be joined, with which of them it joins.
    pub fn runs_of(&self, changes: &[Change]) -> impl Iterator<Item = (Gist, Range<usize>)> {
        (0..changes.len()).flat_map(move |nth| {
            self.gists(&changes[nth..])
                .into_iter()
                .zip(nth + 1..)
                .map(move |(it, end)| (it, nth..end))
        })
    }

    /// Parts some changes into those that are known and those that are not.
    pub fn runs<'a>(&self, mut rest: &'a [Change], known: &BTreeSet<Gist>) -> Vec<Run<'a>> {
        let mut runs = Vec::new();
        while let [first, ..] = rest {
            let joined = self.gists(rest).into_iter().enumerate().rfind(|it| known.contains(&it.1));
            let (taken, run) = if let Some((last, gist)) = joined {
                (last + 1, Run::Known(last + 1, gist))
            } else if let Some(found) = self.interrupted(rest, known) {
                (found.run.len(), Run::Interrupted(found))
            } else {
                (1, Run::New(first))
            };
            runs.push(run);
            rest = &rest[taken..];
        }
        runs
    }

    /// Where a suggestion begins, given the character by which it is placed.
    pub fn place(&self, root: Char, it: &Suggested, first: Char) -> Option<usize> {
        match it.was.is_empty() {
            true if first == root => Some(0),
            is_between => Some(self.positions.get(&first)? + usize::from(is_between)),
        }
    }

    /// The first of some changes, if they are known without one person's insertions.
    fn interrupted<'a>(
        &self,
        changes: &'a [Change],
        known: &BTreeSet<Gist>,
    ) -> Option<Interrupted<'a>> {
        let near = &changes[..changes.len().min(2 * JOINED)];
        near.iter().enumerate().skip(1).find_map(|(nth, (_, typed))| {
            let typist = typed.claimed_author.as_str();
            let others = (0..near.len()).filter(|&it| !is_typed_by(&near[it].1, typist));
            let others = Vec::from_iter(others);
            (typed.was.is_empty() && others.first() == Some(&0)).then_some(())?;
            let gists = self.gists(&Vec::from_iter(others.iter().map(|&it| near[it].clone())));
            let (gist, &last) = gists.into_iter().zip(&others).rfind(|it| known.contains(&it.0))?;
            (nth < last).then(|| Interrupted { run: &near[..=last], typist, gist })
        })
    }

    /// The waiting suggestions in a row that come to this gist.
    pub fn waiting_as(&self, dossier: &Dossier, root: Char, gist: &Gist) -> Option<Vec<Op>> {
        let waiting = dossier.suggestions().into_iter().filter(|it| !it.is_outdated);
        let placed = waiting.filter_map(|it| {
            Some((
                it.op,
                (self.place(root, it.suggested, it.suggested.first)?, it.suggested.clone()),
            ))
        });
        let (ops, changes): (Vec<_>, Vec<_>) = placed.unzip();
        (0..ops.len()).find_map(|nth| {
            let last = self.gists(&changes[nth..]).iter().position(|it| it == gist)?;
            Some(ops[nth..=nth + last].to_vec())
        })
    }

    /// The gist of the first change, then of the first two as one, and so on while at most a newline parts them.
    fn gists(&self, changes: &[Change]) -> Vec<Gist> {
        let [(start, first), rest @ ..] = changes else { return Vec::new() };
        let (mut all, mut joined) = (vec![self.gist(*start, first)], first.clone());
        let is_of_words = |next: &Suggested| first.was != first.text && next.was != next.text;
        for (at, next) in rest.iter().take(JOINED - 1).take_while(|it| is_of_words(&it.1)) {
            let between = self.letters.get(start + joined.was.chars().count()..*at);
            let Some(between @ ([] | ['\n'])) = between else { break };
            joined.was.extend(between.iter().copied().chain(next.was.chars()));
            joined.text.extend(between.iter().copied().chain(next.text.chars()));
            all.push(self.gist(*start, &joined));
        }
        all
    }

    /// A change without what its two texts share at either end, and as early as it could be made.
    pub fn gist(&self, mut at: usize, it: &Suggested) -> Gist {
        let [mut old, mut new] = [&it.was, &it.text].map(|it| Vec::from_iter(it.chars()));
        if old == new {
            let looks = it.formats.iter().map(|it| (it.attribute.number(), it.value.is_empty()));
            return (at, old.len(), Vec::new(), looks.collect());
        }
        while !old.is_empty() && old.last() == new.last() {
            old.pop();
            new.pop();
        }
        let shared = old.iter().zip(&new).take_while(|it| it.0 == it.1).count();
        (at, old, new) = (at + shared, old.split_off(shared), new.split_off(shared));
        let only = if old.is_empty() { Some(&mut new) } else { new.is_empty().then_some(&mut old) };
        if let Some(text) = only {
            let before = self.letters.get(..at).unwrap_or_default().iter().rev().take(SLID_CHARS);
            let slid = before.zip(text.iter().rev().cycle()).take_while(|it| it.0 == it.1).count();
            let turn = slid % text.len();
            text.rotate_right(turn);
            at -= slid;
        }
        (at, old.len(), new, BTreeSet::new())
    }
}

/// A change's position, how much it deletes, what it inserts, and if it only formats, which attributes it sets or removes.
pub(super) type Gist = (usize, usize, Vec<char>, BTreeSet<(u8, bool)>);

pub(super) fn is_typed_by(change: &Suggested, typist: &str) -> bool {
    change.was.is_empty() && change.claimed_author == typist
}
