//! The edits by colleagues that a whole text would undo if it took a document's place.
//!
//! Such a text does not say which version it began as. If it lacks a colleague's words, or has words that
//! one deleted, it may simply be older than that edit. A passage that was inserted at once has been seen,
//! and may be corrected, only if the text keeps most of it, with a word that the document has had nowhere else.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap, HashSet},
    iter,
    ops::Range,
};

use tideline_core::{Change, Char, Deleters, Dossier, Key, Op};

use crate::{Person, content::diff, excerpt};

/// How many signs and spaces may lie between a change and a deletion that it takes back.
const SIGNS_PASSED: usize = 16;

/// A stretch of deleted characters that have one writer and one deleter.
#[derive(Clone)]
struct Deletion {
    /// How many characters are shown before it.
    at: usize,
    /// The same in the place to which the importer has moved the words around it.
    at_copy: Option<usize>,
    words: String,
    writer: Key,
    deleter: Key,
    /// Whether the importer moved them, and they show elsewhere.
    is_moved: bool,
}

/// Reads a dossier's documents on behalf of someone who is importing.
pub(super) struct Colleagues<'a> {
    dossier: &'a Dossier,
    me: Key,
    deleters: Deleters<'a>,
}

impl<'a> Colleagues<'a> {
    pub fn of(dossier: &'a Dossier, me: Key) -> Self {
        Self { dossier, me, deleters: dossier.now().deleters() }
    }

    /// Each edit that some changes to a document would undo, in words such as `Ben wrote “900”`.
    pub fn undone_by(&self, root: Char, changes: &[Change]) -> BTreeSet<String> {
        let (graph, now) = (self.dossier.graph(), self.dossier.now());
        let (shown, copies) =
            (Vec::from_iter(now.shown_chars(root).flatten()), self.own_moves(root));
        let deletions = self.deletions(root, &copies);
        let mut originals = HashMap::<Char, Char>::new();
        for (&char, &copy) in &copies {
            originals.entry(copy).or_insert(char);
        }
        let insertion = |char: Char| graph.origin(*originals.get(&char).unwrap_or(&char)).0;
        let written = String::from_iter(changes.iter().flat_map(|it| [&it.insert, "\n"]));
        let written = HashSet::<&str>::from_iter(sentences(&written));
        let seen = self.seen_insertions(&shown, &deletions, changes, &written, insertion);
        // A paste, or a choice between wordings, types a colleague's words again under another name.
        let by_others = deletions.iter().filter(|it| it.writer != self.me);
        let retyped = by_others.flat_map(|it| sentences(&it.words).map(|words| (words, it.writer)));
        let retyped = HashMap::<&str, Key>::from_iter(retyped);

        let mut undone = BTreeSet::new();
        let mut add = |author: Key, verb: &str, words: &str| {
            if author != self.me {
                let (author, words) = (Person::of(&now, author), excerpt(words.chars()));
                undone.insert(format!("{author} {verb} {words}"));
            }
        };
        let mut reorders = false;
        for change in changes {
            let removed = &shown[extent(change)];
            reorders |= sentences(&self.dossier.spell(removed)).any(|it| written.contains(it));
            let writer = |char: &Char| {
                Some(insertion(*char)).filter(|it| !seen.contains(it)).map(|it| graph.author(it))
            };
            for chars in removed.chunk_by(|one, next| writer(one) == writer(next)) {
                let (Some(writer), words) = (writer(&chars[0]), self.dossier.spell(chars)) else {
                    continue;
                };
                let strokes = chars.chunk_by(|one, next| insertion(*one) == insertion(*next));
                let mut parts =
                    iter::once(words.clone()).chain(strokes.map(|it| self.dossier.spell(it)));
                let first_writer =
                    parts.find_map(|part| sentences(&part).find_map(|it| retyped.get(it).copied()));
                add(first_writer.filter(|_| writer == self.me).unwrap_or(writer), "wrote", &words);
            }
            for deletion in self.brought_back(change, &shown, &deletions) {
                add(deletion.deleter, "deleted", &deletion.words);
            }
        }
        // A sentence can be put back where it was by moving only its neighbours.
        if reorders {
            let present = self.dossier.spell(&shown);
            let present = HashSet::<&str>::from_iter(sentences(&present));
            for Deletion { words, deleter, .. } in &deletions {
                let moved = sentences(words).find(|it| present.contains(it));
                moved.inspect(|it| add(*deleter, "moved", it));
            }
        }
        undone
    }

    /// The insertions of which some changes keep or move over half, with a word that is found in no other.
    fn seen_insertions(
        &self,
        shown: &[Char],
        deletions: &[Deletion],
        changes: &[Change],
        written: &HashSet<&str>,
        insertion_of: impl Fn(Char) -> Op,
    ) -> HashSet<Op> {
        let mut is_kept = vec![true; shown.len()];
        for change in changes {
            let removed = self.dossier.spell(&shown[extent(change)]);
            let moved = diff::sentences(&removed)
                .into_iter()
                .flat_map(|it| iter::repeat_n(written.contains(it.trim()), it.chars().count()));
            is_kept.splice(extent(change), Vec::from_iter(moved));
        }
        let insertion = |at: usize| insertion_of(shown[at]);
        let mut balances = HashMap::<Op, i64>::new();
        for (at, &is_kept) in is_kept.iter().enumerate() {
            *balances.entry(insertion(at)).or_default() += if is_kept { 1 } else { -1 };
        }

        let (present, mut kept_words, mut at) = (self.dossier.spell(shown), HashSet::new(), 0);
        let deleted =
            deletions.iter().filter(|it| !it.is_moved).flat_map(|it| diff::words(&it.words));
        let mut sole_holders = HashMap::<&str, Option<Op>>::from_iter(deleted.map(|it| (it, None)));
        for word in diff::words(&present) {
            let holder = insertion(at);
            sole_holders.entry(word).or_insert(Some(holder)).take_if(|it| *it != holder);
            kept_words
                .extend((is_kept[at] && word.contains(char::is_alphanumeric)).then_some(word));
            at += word.chars().count();
        }
        let witnessed = kept_words.into_iter().filter_map(|it| sole_holders[it]);
        witnessed.filter(|it| balances[it] > 0).collect()
    }

    /// The deletions in the place of a change, most of whose words it writes again.
    fn brought_back<'d>(
        &self,
        change: &Change,
        shown: &[Char],
        deletions: &'d [Deletion],
    ) -> Vec<&'d Deletion> {
        // The comparison may put an insertion on either side of the signs and spaces beside it.
        let is_sign = |char: &&Char| !self.dossier.spell(&[**char]).contains(char::is_alphanumeric);
        let Range { start, end } = extent(change);
        let start =
            start - shown[..start].iter().rev().take(SIGNS_PASSED).take_while(is_sign).count();
        let end = end + shown[end..].iter().take(SIGNS_PASSED).take_while(is_sign).count();
        let near = deletions[deletions.partition_point(|it| it.at < start)..].iter();
        let written = HashSet::<&str>::from_iter(diff::words(&change.insert));
        let is_written = |deletion: &&Deletion| {
            let mut words = diff::words(&deletion.words);
            if deletion.words.contains(char::is_alphanumeric) {
                words.retain(|it| it.contains(char::is_alphanumeric));
            }
            // One alone may be only a part of a word.
            matches!(words[..], [part] if change.insert.contains(part))
                || 2 * words.iter().filter(|it| written.contains(*it)).count() >= words.len()
        };
        near.take_while(|it| it.at <= end).filter(is_written).collect()
    }

    /// The copy that shows of each character that the importer was the last to move within a document.
    fn own_moves(&self, root: Char) -> BTreeMap<Char, Char> {
        let (graph, now) = (self.dossier.graph(), self.dossier.now());
        let is_own = |&copy: &Char| {
            now.shows(copy)
                && self.dossier.root_of(copy) == root
                && graph.author(graph.origin(copy).0) == self.me
        };
        let mut copies_of = self.dossier.moved_copies();
        let hidden = now.all_chars(root).flatten().filter(|&it| it != root && !now.shows(it));
        hidden.filter_map(|it| Some((it, copies_of(it).pop().filter(is_own)?))).collect()
    }

    /// What has been deleted from a document, in reading order. What was deleted within a passage that has
    /// `copies` is listed among those too.
    fn deletions(&self, root: Char, copies: &BTreeMap<Char, Char>) -> Vec<Deletion> {
        let (graph, now) = (self.dossier.graph(), self.dossier.now());
        let (mut deletions, mut at, mut last_copy) = (Vec::<Deletion>::new(), 0, None);
        for char in now.all_chars(root).flatten().filter(|&it| it != root) {
            if now.shows(char) {
                (at, last_copy) = (at + 1, None);
            } else if let Some(deleter) = self.deleters.of(char).min_by_key(|&it| it != self.me) {
                let (writer, letter) =
                    (graph.author(graph.origin(char).0), self.dossier.spell(&[char]));
                let copy = copies.get(&char).copied();
                last_copy = copy.or(last_copy).filter(|_| letter != "\n");
                let is_moved = copy.is_some();
                let at_copy = last_copy
                    .filter(|_| !is_moved)
                    .map(|it| self.dossier.position_of(it) as usize + 1);
                let going_on = deletions.pop_if(|it| {
                    (it.at, it.at_copy, it.writer, it.deleter, it.is_moved)
                        == (at, at_copy, writer, deleter, is_moved)
                });
                let mut deletion = going_on.unwrap_or(Deletion {
                    at,
                    at_copy,
                    words: String::new(),
                    writer,
                    deleter,
                    is_moved,
                });
                deletion.words += &letter;
                deletions.push(deletion);
            }
        }
        let among_copies =
            deletions.iter().filter_map(|it| Some(Deletion { at: it.at_copy?, ..it.clone() }));
        deletions.extend(Vec::from_iter(among_copies));
        deletions.sort_by_key(|it| it.at);
        deletions
    }
}

/// The sentences of a text that have words, without the space around them.
fn sentences(text: &str) -> impl Iterator<Item = &str> {
    diff::sentences(text).into_iter().map(str::trim).filter(|it| it.contains(char::is_alphanumeric))
}

fn extent(change: &Change) -> Range<usize> {
    change.at as usize..(change.at + change.delete) as usize
}
