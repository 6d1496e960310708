//! The edits by colleagues that a whole text would undo if it took a document's place.
//!
//! Such a text does not say which version it began as. If it lacks a colleague's words, or has words that
//! one deleted, it may simply be older than that edit. A passage that was inserted at once has been seen,
//! and may be corrected, only if the text keeps most of it, with a word that the document has had nowhere else.

use std::{
    collections::{BTreeSet, HashMap, HashSet},
    iter,
    ops::Range,
};

use tideline_core::{Change, Char, Deleters, Dossier, Key, Op};

use crate::{Person, content::diff, excerpt};

/// How many signs and spaces may lie between a change and a deletion that it takes back.
const SIGNS_PASSED: usize = 16;

/// A stretch of deleted characters that have one writer and one deleter.
struct Deletion {
    /// How many characters are shown before it.
    at: usize,
    words: String,
    writer: Key,
    deleter: Key,
}

/// Reads a dossier's documents on behalf of someone who is importing.
pub(super) struct Colleagues<'a> {
    dossier: &'a Dossier,
    me: Key,
    deleters: Deleters,
}

impl<'a> Colleagues<'a> {
    /// This reads every edit.
    pub fn of(dossier: &'a Dossier, me: Key) -> Self {
        Self { dossier, me, deleters: dossier.now().deleters() }
    }

    /// Each edit that some changes to a document would undo, in words such as `Ben wrote “900”`.
    pub fn undone_by(&self, root: Char, changes: &[Change]) -> BTreeSet<String> {
        let (graph, now) = (self.dossier.graph(), self.dossier.now());
        let (shown, deletions) =
            (Vec::from_iter(now.shown_chars(root).flatten()), self.deletions(root));
        let written = String::from_iter(changes.iter().flat_map(|it| [&it.insert, "\n"]));
        let written = HashSet::<&str>::from_iter(sentences(&written));
        let seen = self.seen_insertions(&shown, &deletions, changes, &written);
        // A move, or a choice between wordings, types a colleague's words again under another name.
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
                Some(graph.origin(*char).0)
                    .filter(|it| !seen.contains(it))
                    .map(|it| graph.author(it))
            };
            for chars in removed.chunk_by(|one, next| writer(one) == writer(next)) {
                let (Some(writer), words) = (writer(&chars[0]), self.dossier.spell(chars)) else {
                    continue;
                };
                let first_writer = sentences(&words).find_map(|it| retyped.get(it).copied());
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
    ) -> HashSet<Op> {
        let mut is_kept = vec![true; shown.len()];
        for change in changes {
            let removed = self.dossier.spell(&shown[extent(change)]);
            let moved = diff::sentences(&removed)
                .into_iter()
                .flat_map(|it| iter::repeat_n(written.contains(it.trim()), it.chars().count()));
            is_kept.splice(extent(change), Vec::from_iter(moved));
        }
        let insertion = |at: usize| self.dossier.graph().origin(shown[at]).0;
        let mut balances = HashMap::<Op, i64>::new();
        for (at, &is_kept) in is_kept.iter().enumerate() {
            *balances.entry(insertion(at)).or_default() += if is_kept { 1 } else { -1 };
        }

        let (present, mut kept_words, mut at) = (self.dossier.spell(shown), HashSet::new(), 0);
        let deleted = deletions.iter().flat_map(|it| diff::words(&it.words));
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

    /// What has been deleted from a document, in reading order.
    fn deletions(&self, root: Char) -> Vec<Deletion> {
        let (graph, now) = (self.dossier.graph(), self.dossier.now());
        let (mut deletions, mut at) = (Vec::<Deletion>::new(), 0);
        for char in now.all_chars(root).flatten().filter(|&it| it != root) {
            if now.shows(char) {
                at += 1;
            } else if let Some(deleter) = self.deleters.of(char).min_by_key(|&it| it != self.me) {
                let writer = graph.author(graph.origin(char).0);
                let going_on =
                    deletions.pop_if(|it| (it.at, it.writer, it.deleter) == (at, writer, deleter));
                let mut deletion =
                    going_on.unwrap_or(Deletion { at, words: String::new(), writer, deleter });
                deletion.words.extend(graph.chars(char..char + 1));
                deletions.push(deletion);
            }
        }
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
