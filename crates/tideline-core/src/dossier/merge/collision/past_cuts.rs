//! The sentences that an author has cut, by their words.
//!
//! A clause can wait on a clipboard, or in its author's head, for any number of edits. Only the replica
//! that signs for an author needs this index, so it is built when they first write, and is never stored.

use std::{collections::BTreeSet, ops::Range};

use imbl::{OrdMap, OrdSet, Vector};

use super::{
    cuts::{is_cut, may_be_part_of_cut, room_for},
    moves::{Clipping, LENGTHENED_CHARS},
    rewrites::{COMPARED, Words},
};
use crate::{
    Char, Dossier, Key, Log, Op,
    graph::{Cut, Piece},
    limits,
};

/// A cut that is over so many times as long as a sentence is too unlike it to be worth reading.
const LONGER_BY: usize = 8;

#[derive(Clone, Debug, Default)]
pub(super) struct PastCuts {
    /// How much of the author's log has been read.
    read: Cut,
    /// How many characters of cuts have been filed. The earliest that fit are, so a restart forgets none.
    filed_chars: usize,
    /// The operation that cut each sentence, and its characters.
    sentences: Vector<(Op, Box<[Range<Char>]>)>,
    /// The index of each of those, after each of its [keys](Words::keys).
    by_key: OrdSet<(u32, usize)>,
    /// The index of the latest that begins with some letters, after a hash of those.
    by_start: OrdMap<u64, usize>,
    /// The author's latest note of a paste, by the first character of its source.
    pasted: OrdMap<Char, Op>,
}

impl PastCuts {
    /// Reads what an author has signed since the last time, up to the draft that begins at `draft`.
    pub fn catch_up(&mut self, dossier: &Dossier, author: Key, draft: Op) {
        let graph = &dossier.graph;
        for &branch in graph.branches_of(author, Log::Edits) {
            let start = graph.branch(branch).seqs.start.max(self.read.end(branch));
            let end = graph.branch(branch).end_before(draft);
            let (notes, edits): (Vec<_>, Vec<_>) =
                graph.pieces_on(branch, start..end).partition(Piece::is_note);
            for note in notes {
                let moved = dossier.move_of(note.first()).filter(|it| it.copy.len() > 1);
                self.pasted.extend(moved.map(|it| (it.first, note.first())));
            }
            // The last cut may go on, even into the draft.
            let mut rows = dossier.rows_of_edits(&edits, draft);
            let open =
                edits.last().filter(|it| may_be_part_of_cut(it)).and_then(|_| rows.next_back());
            self.read.raise(branch, open.map_or(end, |it| it[0].seqs().start));
            for cut in rows.filter(is_cut) {
                if self.has_room_for(room_for(cut)) {
                    self.filed_chars += room_for(cut);
                    dossier.sentences_of_cut(cut, draft).iter().rev().for_each(|it| self.file(it));
                }
            }
        }
    }

    /// Whether so many more cut characters would be filed.
    pub fn has_room_for(&self, chars: usize) -> bool {
        self.filed_chars + chars <= limits::PAST_CUT_CHARS
    }

    fn file(&mut self, cut: &Clipping) {
        let index = self.sentences.len();
        self.by_key.extend(Words::of(&cut.letters).keys().map(|key| (key, index)));
        self.by_start.extend(key_of_start(&cut.letters).map(|key| (key, index)));
        let runs = cut.chars.chunk_by(|&one, &next| next == one + 1);
        self.sentences.push_back((cut.op, runs.map(|it| it[0]..it[it.len() - 1] + 1).collect()));
    }

    pub fn is_empty(&self) -> bool {
        self.sentences.is_empty()
    }

    /// Whether the author has already pasted some of a cut just as it was, and that copy has not been
    /// deleted. A note of any other paste may be mistaken, so the search for the true copy goes on.
    pub fn was_pasted(&self, dossier: &Dossier, cut: &Clipping) -> bool {
        cut.chars.iter().enumerate().any(|(index, char)| {
            let moved = self.pasted.get(char).and_then(|&note| dossier.move_of(note));
            moved.is_some_and(|it| {
                let source = cut.letters[index..].iter().copied().take(it.copy.len());
                dossier.graph.chars(it.copy.clone()).eq(source) && !dossier.has_vanished(it)
            })
        })
    }

    /// The counted cuts that may be [embedded](super::embedded) in a sentence, since some of its words begin as they do.
    pub fn begun_in<'a>(
        &'a self,
        dossier: &'a Dossier,
        Clipping { letters, .. }: &'a Clipping,
    ) -> impl Iterator<Item = Clipping> {
        let starts = (1..letters.len()).filter(|&it| !letters[it - 1].is_alphanumeric());
        let found =
            starts.filter_map(|at| Some((at, self.by_start.get(&key_of_start(&letters[at..])?)?)));
        let cuts = found.take(COMPARED).filter_map(|(at, &index)| {
            let (op, runs) = &self.sentences[index];
            let fits = runs.iter().map(Range::len).sum::<usize>() <= letters.len() - at + 1;
            (fits && dossier.verdicts.counts(&dossier.graph, *op)).then_some((op, runs))
        });
        cuts.map(|(&op, runs)| {
            let chars = Vec::from_iter(runs.iter().cloned().flatten());
            Clipping { op, letters: dossier.spell(&chars).chars().collect(), chars }
        })
    }

    /// The latest of the counted cuts that a sentence is most like, if they share over half their words.
    pub fn most_like(&self, dossier: &Dossier, sentence: &Clipping) -> Option<Clipping> {
        let (graph, words) = (&dossier.graph, Words::of(&sentence.letters));
        let latest = |key| {
            let filed = self.by_key.range((key, 0)..=(key, usize::MAX)).rev();
            Vec::from_iter(filed.map(|it| it.1).take(COMPARED))
        };
        let mut lists = Vec::from_iter(words.possible_keys().map(latest));
        lists.sort_by_key(Vec::len);
        let compared = BTreeSet::from_iter(lists.into_iter().flatten().take(COMPARED));
        let cuts = compared.into_iter().map(|index| &self.sentences[index]).filter(|(_, runs)| {
            runs.iter().map(Range::len).sum::<usize>() <= LONGER_BY * sentence.chars.len()
        });
        let cuts = cuts.filter(|it| dossier.verdicts.counts(graph, it.0)).map(|(op, runs)| {
            let letters = Vec::from_iter(runs.iter().flat_map(|it| graph.chars(it.clone())));
            let percent = Words::of(&letters).percent_shared(&words);
            (
                percent,
                Clipping { op: *op, chars: runs.iter().cloned().flatten().collect(), letters },
            )
        });
        cuts.filter(|it| it.0 > 50).max_by_key(|it| it.0).map(|it| it.1)
    }
}

/// A hash of the letters by which the start of a text is known. The first may have lost its capital.
fn key_of_start(letters: &[char]) -> Option<u64> {
    let start = letters.get(1..LENGTHENED_CHARS)?;
    Some(start.iter().fold(0, |hash: u64, &it| hash.wrapping_mul(1_000_003) ^ u64::from(it)))
}
