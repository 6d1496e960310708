//! How a document differs between two versions: whole words in context, each with who is behind it.

use std::{collections::BTreeSet, ops::Range};

use serde::Serialize;
use tideline_core::{Char, Deleters, Dossier, Key, Replaced, View};
use utoipa::ToSchema;

use super::{
    chars_of,
    formats::{LISTED_REFORMATTINGS, Reformatted, reformatted},
    redline::{self, Change},
    slice,
};

const CONTEXT_CHARS: usize = 120;
/// A comparison lists no more than a person would read.
const LISTED_RUNS: usize = 2000;
const LISTED_CHARS: usize = 200_000;

#[derive(Default, Serialize, ToSchema)]
pub struct Comparison {
    /// How many characters are in the words that only the second version has.
    added: usize,
    /// How many are in those that only the first has.
    removed: usize,
    /// The changes, in groups that are near one another, with some text around each.
    hunks: Vec<Vec<Run>>,
    /// The changes of formatting to text that both have.
    reformatted: Vec<Reformatted>,
    /// Whether there are more changes than those.
    is_cut_short: bool,
}

#[derive(Serialize, ToSchema)]
pub struct Run {
    text: String,
    fate: Fate,
    /// The key of whoever wrote it. There is none if it is the same in both, or is only the rest of a
    /// word that the other version lengthens or shortens.
    author: Option<String>,
    /// The keys of any others who wrote a part of the same word.
    coauthors: Vec<String>,
    /// The keys of those whose deletion hides it in the version that lacks it. There are none if it
    /// is not yet written there, or is excluded.
    deleted_by: Vec<String>,
}

#[derive(Clone, Copy, PartialEq, Serialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum Fate {
    Same,
    Added,
    Removed,
}

/// One of the two versions of the document.
struct Side<'a> {
    other: &'a View<'a>,
    text: Vec<char>,
    /// Which character is at each position.
    chars: Vec<Char>,
    /// Who has deleted what in the other version.
    deleters: Deleters,
    /// That of the words which only this version has.
    fate: Fate,
}

pub(super) fn compare(dossier: &Dossier, old: &View, new: &View, root: Char) -> Comparison {
    let (before, after) =
        (Side::of(old, new, root, Fate::Removed), Side::of(new, old, root, Fate::Added));
    let changes = redline::changes(&before.text, &after.text, &old.differences(new, root));
    let (mut comparison, mut end, mut runs) = (Comparison::default(), None, 0);
    for change in &changes {
        let mut room = LISTED_CHARS.saturating_sub(comparison.added + comparison.removed);
        comparison.removed += change.old.len();
        comparison.added += change.new.len();
        comparison.is_cut_short |= room == 0 || runs >= LISTED_RUNS;
        if comparison.is_cut_short {
            continue;
        }
        comparison.bridge(&after.text, end, change.new.start);
        for (side, Range { start, end }) in [(&before, &change.old), (&after, &change.new)] {
            let length = room.min(end - start);
            let found = side.runs(*start..start + length);
            let fitting = LISTED_RUNS.saturating_sub(runs).max(1);
            comparison.is_cut_short |= length < end - start || found.len() > fitting;
            (room, runs) = (room - length, runs + found.len());
            found.into_iter().take(fitting).for_each(|run| comparison.push(run));
        }
        end = Some(change.new.end);
    }
    if let Some(end) = end.filter(|_| !comparison.is_cut_short) {
        comparison.push(Run::same(&after.text, end..end + CONTEXT_CHARS));
    }
    let replaced = |Change { old, new }: &Change| Replaced {
        at: old.start as u32,
        deleted: old.len() as u32,
        inserted: new.len() as u32,
    };
    let replaced = Vec::from_iter(changes.iter().map(replaced));
    comparison.reformatted =
        reformatted(dossier, [old, new], root, &replaced, (&after.text, &after.chars));
    comparison.is_cut_short |= comparison.reformatted.len() > LISTED_REFORMATTINGS;
    comparison
}

impl Comparison {
    /// Adds the unchanged text up to `at`, starting a new hunk if there is much of it.
    fn bridge(&mut self, text: &[char], last_end: Option<usize>, at: usize) {
        if let Some(end) = last_end {
            if at - end <= 2 * CONTEXT_CHARS {
                self.push(Run::same(text, end..at));
                return;
            }
            self.push(Run::same(text, end..end + CONTEXT_CHARS));
        }
        self.hunks.push(Vec::new());
        self.push(Run::same(text, at.saturating_sub(CONTEXT_CHARS)..at));
    }

    fn push(&mut self, run: Run) {
        if let Some(hunk) = self.hunks.last_mut().filter(|_| !run.text.is_empty()) {
            hunk.push(run);
        }
    }
}

impl<'a> Side<'a> {
    fn of(view: &View, other: &'a View<'a>, root: Char, fate: Fate) -> Self {
        let chars = view.shown_chars(root).flatten().collect();
        Self { other, text: chars_of(view, root), chars, deleters: other.deleters(), fate }
    }

    /// Some of its words, cut wherever different people are behind them.
    fn runs(&self, positions: Range<usize>) -> Vec<Run> {
        let (mut runs, mut start) = (Vec::<Run>::new(), positions.start);
        for end in redline::word_ends(&self.text[positions.clone()]) {
            let word = self.run(start..positions.start + end);
            start = positions.start + end;
            match runs.last_mut() {
                Some(last) if word.author.is_none() || word.credit() == last.credit() => {
                    last.text += &word.text;
                }
                Some(last) if last.author.is_none() => {
                    *last = Run { text: std::mem::take(&mut last.text) + &word.text, ..word };
                }
                _ => runs.push(word),
            }
        }
        runs
    }

    /// One word, credited to those behind its characters that the other version lacks.
    fn run(&self, positions: Range<usize>) -> Run {
        let graph = self.other.graph();
        let chars = self.chars[positions.clone()].iter().filter(|&&it| !self.other.shows(it));
        let spelt = |keys: BTreeSet<Key>| keys.into_iter().map(|key| key.to_string());
        let mut authors =
            spelt(chars.clone().map(|&it| graph.author(graph.origin(it).0)).collect());
        Run {
            text: slice(&self.text, positions),
            fate: self.fate,
            author: authors.next(),
            coauthors: authors.collect(),
            deleted_by: spelt(chars.flat_map(|&it| self.deleters.of(it)).collect()).collect(),
        }
    }
}

impl Run {
    fn same(text: &[char], positions: Range<usize>) -> Self {
        Self {
            text: slice(text, positions),
            fate: Fate::Same,
            author: None,
            coauthors: Vec::new(),
            deleted_by: Vec::new(),
        }
    }

    fn credit(&self) -> impl PartialEq {
        (&self.author, &self.coauthors, &self.deleted_by)
    }
}
