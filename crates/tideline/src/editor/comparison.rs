//! How a document differs between two versions: whole words in context, each with who is behind it.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::{Range, RangeInclusive},
};

use serde::Serialize;
use tideline_core::{
    Char, Deleters, Dossier, Key, Replaced, View,
    ranges::{covers, union},
};
use utoipa::ToSchema;

use super::{
    excerpts::{Striking, words_after, words_before},
    formats::{LISTED_REFORMATTINGS, Reformatted, pictures_of, reformatted},
    redline::{self, Change},
    slice,
};

const CONTEXT_CHARS: usize = 120;
/// A comparison lists no more than a person would read.
const LISTED_RUNS: usize = 2000;
const LISTED_CHARS: usize = 200_000;
const LISTED_PARTS: usize = 16;

#[derive(Default, Serialize, ToSchema)]
pub struct Comparison {
    /// How many characters are in the words that only the second version has.
    added: usize,
    /// How many are in those that only the first has.
    removed: usize,
    /// The changes, in groups that are near one another, with some text around each.
    hunks: Vec<Vec<Run>>,
    /// What each version calls the document, if that differs.
    #[serde(skip_serializing_if = "Option::is_none")]
    renamed: Option<Renaming>,
    /// The changes of formatting, with new text that is formatted unlike what it follows or replaces.
    reformatted: Vec<Reformatted>,
    /// Whether there are more changes than those.
    pub(super) is_cut_short: bool,
}

#[derive(Serialize, ToSchema)]
pub struct Renaming {
    from: String,
    to: String,
}

#[derive(Serialize, ToSchema)]
pub struct Run {
    text: String,
    /// Where each struck part of it starts and ends, in its own version or else in the second.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    struck: Vec<[usize; 2]>,
    fate: Fate,
    /// The key of whoever wrote it. There is none if it is the same in both, or is only the rest of a
    /// word that the other version lengthens or shortens.
    author: Option<String>,
    /// The keys of any others who wrote a part of the same word.
    coauthors: Vec<String>,
    /// Each person's part, if it is one word into which several people's edits have run together.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    parts: Vec<WordPart>,
    /// The keys of those whose deletion hides it in the version that lacks it. There are none if it
    /// is not yet written there, or is excluded.
    deleted_by: Vec<String>,
    /// Whether both versions hold the edit that wrote or deleted it, and one of them excludes that.
    follows_exclusion: bool,
    /// Whether it begins or ends its hunk in the middle of a line.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    is_cut: bool,
    /// The name of the picture that it stands for, in which case it has no text.
    #[serde(skip_serializing_if = "Option::is_none")]
    picture: Option<String>,
}

#[derive(PartialEq, Serialize, ToSchema)]
pub struct WordPart {
    text: String,
    /// The key of whoever wrote it.
    author: String,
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
    dossier: &'a Dossier,
    other: &'a View<'a>,
    text: Vec<char>,
    /// Which character is at each position.
    chars: Vec<Char>,
    /// Who has deleted what in the other version.
    deleters: Deleters<'a>,
    struck: Striking,
    /// The characters of the edits that both versions hold and only one counts, in order.
    excluded: Vec<Range<Char>>,
    /// That of the words which only this version has.
    fate: Fate,
}

pub(super) fn compare(dossier: &Dossier, old: &View, new: &View, root: Char) -> Comparison {
    let [from, to] = [old, new].map(|view| view.document_name(root).to_owned());
    let renamed = (from != to).then_some(Renaming { from, to });
    let mut comparison = Comparison { renamed, ..Comparison::default() };
    comparison.add(dossier, old, new, root);
    comparison
}

impl Comparison {
    /// Lists the changes of text and formatting between two versions, after those that it has already.
    pub(super) fn add(&mut self, dossier: &Dossier, old: &View, new: &View, root: Char) {
        let (before, after) = (
            Side::of(dossier, old, new, root, Fate::Removed),
            Side::of(dossier, new, old, root, Fate::Added),
        );
        let changes = redline::changes(&before.text, &after.text, &old.differences(new, root));
        let mut runs = self.hunks.iter().flatten().filter(|it| it.fate != Fate::Same).count();
        let mut end = None;
        for change in &changes {
            let mut room = LISTED_CHARS.saturating_sub(self.added + self.removed);
            self.removed += change.old.len();
            self.added += change.new.len();
            self.is_cut_short |= room == 0 || runs >= LISTED_RUNS;
            if self.is_cut_short {
                continue;
            }
            self.bridge(&after, end, change.new.start);
            for (side, Range { start, end }) in [(&before, &change.old), (&after, &change.new)] {
                let length = room.min(end - start);
                let found = side.runs(*start..start + length);
                let fitting = LISTED_RUNS.saturating_sub(runs).max(1);
                self.is_cut_short |= length < end - start || found.len() > fitting;
                (room, runs) = (room - length, runs + found.len());
                found.into_iter().take(fitting).for_each(|run| self.push(run));
            }
            end = Some(change.new.end);
        }
        if let Some(end) = end.filter(|_| !self.is_cut_short) {
            self.push(after.context_after(end));
        }
        self.add_removed_pictures(&before, old, root);
        self.add_pictures_of_changed_exhibits([&before, &after], root);
        self.add_moved_pictures([&before, &after], &changes, root);
        let replaced = |Change { old, new }: &Change| Replaced {
            at: old.start as u32,
            deleted: old.len() as u32,
            inserted: new.len() as u32,
        };
        let replaced = Vec::from_iter(changes.iter().map(replaced));
        self.reformatted.extend(reformatted(
            dossier,
            [old, new],
            root,
            &replaced,
            (&after.text, &after.chars),
        ));
        self.reformatted.truncate(LISTED_REFORMATTINGS + 1);
        self.is_cut_short |= self.reformatted.len() > LISTED_REFORMATTINGS;
    }

    /// Names each picture that has gone, whose text may be no more than a line's ending.
    fn add_removed_pictures(&mut self, before: &Side, old: &View, root: Char) {
        let mut kept = BTreeMap::<_, usize>::new();
        for (exhibit, _) in pictures_of(before.other, root) {
            *kept.entry(exhibit).or_default() += 1;
        }
        let mut gone = pictures_of(old, root);
        gone.retain(|(exhibit, _)| {
            kept.get_mut(exhibit).filter(|left| **left > 0).map(|left| *left -= 1).is_none()
        });
        self.is_cut_short |= gone.len() > LISTED_RUNS;
        for (exhibit, at) in gone.into_iter().take(LISTED_RUNS) {
            let picture = Some(old.exhibit(exhibit).map(|it| it.name).unwrap_or_default());
            let opening = before.run(at.saturating_sub(1)..at);
            self.hunks.push(vec![Run {
                text: String::new(),
                struck: Vec::new(),
                picture,
                ..opening
            }]);
        }
    }

    /// Names each picture that both versions have and only one can show, since the other lacks its exhibit.
    fn add_pictures_of_changed_exhibits(&mut self, sides: [&Side; 2], root: Char) {
        let views = [sides[1].other, sides[0].other];
        let [old, new] = views
            .map(|view| BTreeSet::from_iter(pictures_of(view, root).into_iter().map(|it| it.0)));
        let mut changed = old.intersection(&new).filter_map(|&id| {
            match views.map(|view| view.exhibit(id).filter(|it| !it.is_deleted)) {
                [Some(exhibit), None] => Some((sides[0], exhibit.name)),
                [None, Some(exhibit)] => Some((sides[1], exhibit.name)),
                _ => None,
            }
        });
        for (side, name) in changed.by_ref().take(LISTED_RUNS) {
            self.hunks.push(vec![Run { picture: Some(name), fate: side.fate, ..side.same(0..0) }]);
        }
        self.is_cut_short |= changed.next().is_some();
    }

    /// Names each picture that both versions have in different places, at each of those.
    fn add_moved_pictures(&mut self, sides: [&Side; 2], changes: &[Change], root: Char) {
        let [old, new] = [sides[1].other, sides[0].other];
        let [mut places, new_places] = [old, new].map(|view| {
            let mut places = BTreeMap::<_, Vec<usize>>::new();
            for (exhibit, at) in pictures_of(view, root) {
                places.entry(exhibit).or_default().push(at);
            }
            places
        });
        places
            .retain(|exhibit, all| new_places.get(exhibit).is_some_and(|it| it.len() == all.len()));
        let pairs = places.iter().flat_map(|(&exhibit, all)| {
            all.iter().zip(&new_places[&exhibit]).map(move |(&from, &to)| (exhibit, [from, to]))
        });
        let mut moved = pairs.filter(|&(_, [from, to])| !places_after(changes, from).contains(&to));
        for (exhibit, places) in moved.by_ref().take(LISTED_RUNS) {
            for (side, at) in sides.into_iter().zip(places) {
                let picture = Some(old.exhibit(exhibit).map(|it| it.name).unwrap_or_default());
                let opening = side.run(at.saturating_sub(1)..at);
                let run = Run { text: String::new(), struck: Vec::new(), picture, ..opening };
                let context = Some(side.context_before(at)).filter(|it| !it.text.is_empty());
                self.hunks.push(context.into_iter().chain([run]).collect());
            }
        }
        self.is_cut_short |= moved.next().is_some();
    }

    /// Adds the unchanged text up to `at`, starting a new hunk if there is much of it.
    fn bridge(&mut self, side: &Side, last_end: Option<usize>, at: usize) {
        if let Some(end) = last_end {
            if at - end <= 2 * CONTEXT_CHARS {
                self.push(side.same(end..at));
                return;
            }
            self.push(side.context_after(end));
        }
        self.hunks.push(Vec::new());
        self.push(side.context_before(at));
    }

    fn push(&mut self, run: Run) {
        if let Some(hunk) = self.hunks.last_mut().filter(|_| !run.text.is_empty()) {
            hunk.push(run);
        }
    }
}

/// Where the start of a line of the old text may be in the new, if the line has not moved. Of several line
/// endings in a row, any may be the one that is said to have changed.
fn places_after(changes: &[Change], at: usize) -> RangeInclusive<usize> {
    let first = changes.partition_point(|it| it.old.end + 1 < at);
    let end = changes.partition_point(|it| it.old.start <= at + 1);
    let shifted = |count: usize| match changes[..count].last() {
        Some(last) => (at + last.new.end).saturating_sub(last.old.end),
        None => at,
    };
    let near = changes[first..end].iter().flat_map(|it| [it.new.start, it.new.end + 1]);
    let places = Vec::from_iter(near.chain([shifted(first), shifted(end)]));
    places.iter().copied().min().unwrap_or(at)..=places.iter().copied().max().unwrap_or(at)
}

impl<'a> Side<'a> {
    fn of(dossier: &'a Dossier, view: &View, other: &'a View<'a>, root: Char, fate: Fate) -> Self {
        let (graph, stretches) = (view.graph(), Vec::from_iter(view.shown_chars(root)));
        let mut chars = Vec::with_capacity(stretches.iter().map(Range::len).sum());
        stretches.iter().for_each(|it| chars.extend(it.clone()));
        let mut text = Vec::with_capacity(chars.len());
        text.extend(graph.spell(stretches).chars());
        let excluded = view.seqs_that_differ(other).into_iter().flat_map(|(id, seqs)| {
            let held = view.seqs(id).end.min(other.seqs(id).end);
            graph.pieces_on(id, seqs.start..seqs.end.min(held))
        });
        let excluded = union(excluded.flat_map(|it| it.chars()));
        Self {
            dossier,
            other,
            text,
            chars,
            deleters: other.deleters(),
            struck: Striking::of(view, root),
            excluded,
            fate,
        }
    }

    /// Some of its text, credited to nobody.
    fn same(&self, positions: Range<usize>) -> Run {
        Run {
            text: slice(&self.text, positions.clone()),
            struck: self.struck.within(positions),
            fate: Fate::Same,
            author: None,
            coauthors: Vec::new(),
            parts: Vec::new(),
            deleted_by: Vec::new(),
            follows_exclusion: false,
            is_cut: false,
            picture: None,
        }
    }

    fn context_before(&self, at: usize) -> Run {
        let words = words_before(&self.text, at, CONTEXT_CHARS);
        Run { is_cut: self.is_within_line(words.start), ..self.same(words) }
    }

    fn context_after(&self, at: usize) -> Run {
        let words = words_after(&self.text, at, CONTEXT_CHARS);
        Run { is_cut: self.is_within_line(words.end), ..self.same(words) }
    }

    fn is_within_line(&self, at: usize) -> bool {
        at > 0 && self.text.get(at - 1..=at).is_some_and(|sides| !sides.contains(&'\n'))
    }

    /// Some of its words, cut wherever different people are behind them.
    fn runs(&self, positions: Range<usize>) -> Vec<Run> {
        let (mut runs, mut start) = (Vec::<Run>::new(), positions.start);
        for end in redline::word_ends(&self.text[positions.clone()]) {
            let word = self.run(start..positions.start + end);
            start = positions.start + end;
            match runs.last_mut() {
                Some(last)
                    if word.author.is_none()
                        || word.parts.is_empty() && word.credit() == last.credit() =>
                {
                    last.text += &word.text;
                }
                Some(last) if last.author.is_none() => {
                    *last = Run { text: std::mem::take(&mut last.text) + &word.text, ..word };
                }
                _ => runs.push(word),
            }
        }
        let mut start = positions.start;
        for run in &mut runs {
            let end = start + run.text.chars().count();
            (run.struck, start) = (self.same(start..end).struck, end);
        }
        runs
    }

    /// One word, credited to those behind its characters that the other version lacks.
    fn run(&self, positions: Range<usize>) -> Run {
        let graph = self.other.graph();
        let chars = self.chars[positions.clone()].iter().filter(|&&it| !self.other.shows(it));
        let spelt = |keys: BTreeSet<Key>| keys.into_iter().map(|key| key.to_string());
        let author_of = |char: Char| graph.author(graph.origin(char).0);
        let mut authors = BTreeSet::from_iter(chars.clone().map(|&it| author_of(it)));
        // Letters that the other version has too are no part of the change, unless it ran into them unseen.
        let word = &self.chars[positions.clone()];
        if let Some(&new) = chars.clone().next().filter(|_| self.fate == Fate::Added) {
            let is_unseen = |&&old: &&Char| {
                self.dossier.are_concurrent([old, new].map(|it| graph.origin(it).0))
            };
            authors.extend(word.iter().filter(is_unseen).map(|&it| author_of(it)));
        }
        let parts = word.chunk_by(|&one, &next| author_of(one) == author_of(next));
        let part = |chars: &[Char]| WordPart {
            text: self.dossier.spell(chars),
            author: author_of(chars[0]).to_string(),
        };
        let parts =
            parts.take(if authors.len() > 1 { LISTED_PARTS } else { 0 }).map(part).collect();
        let mut authors = spelt(authors);
        Run {
            fate: self.fate,
            follows_exclusion: chars.clone().any(|&it| covers(&self.excluded, it)),
            author: authors.next(),
            coauthors: authors.collect(),
            parts,
            deleted_by: spelt(chars.flat_map(|&it| self.deleters.of(it)).collect()).collect(),
            ..self.same(positions)
        }
    }
}

impl Run {
    fn credit(&self) -> impl PartialEq {
        (&self.author, &self.coauthors, &self.parts, &self.deleted_by, self.follows_exclusion)
    }
}
