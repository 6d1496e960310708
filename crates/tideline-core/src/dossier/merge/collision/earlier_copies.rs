//! Sentences that were copied long before they were cut.
//!
//! A copy is younger than its source, so it is sought in all that the author has written since. It is noted
//! as the copy only if it is the one exact copy in that document, since many sentences are merely alike.
//! Any other likeness, or more writing than a save searches, leaves the cut [untraced](super::untraced).

use std::{collections::BTreeMap, ops::Range};

use super::{
    moves::{Clipping, is_insertion, with_parts},
    rewrites::Concordance,
    sentence::sentences,
};
use crate::{Author, Char, Log, Move, Op, limits, ranges::union};

/// What each piece of a log counts for in a search, besides the characters that it inserts.
const PIECE_CHARS: usize = 8;
/// An author's writing is read on across so many characters that others have put into it.
const GAP_CHARS: u32 = 32;

impl Author<'_> {
    /// The notes for those of this draft's cuts that their author may already have written elsewhere.
    pub(super) fn earlier_copies(&self, cuts: &[&Clipping]) -> Vec<Move> {
        let is_placed = |cut: &&Clipping| cut.chars.iter().all(|&it| self.is_placed(it));
        let concordance = Concordance::of(cuts.iter().copied().filter(is_placed));
        let ages = concordance.cuts().filter_map(|cut| {
            Some((cut.chars[0], self.graph().origin(*cut.chars.iter().min()?).0))
        });
        let written_at = BTreeMap::from_iter(ages);
        let Some(&oldest) = written_at.values().min() else { return Vec::new() };
        let (written, unread) = self.written_since(oldest);

        let (later, mut alike) =
            (with_parts(self.sentences_at(written)), BTreeMap::<Char, Vec<_>>::new());
        for sentence in &later {
            let sources = concordance.all_like(sentence).map(|it| it.chars[0]);
            for source in sources.filter(|it| sentence.op > written_at[it]) {
                alike.entry(source).or_default().push(sentence);
            }
        }
        let note = |cut: &Clipping| {
            let (first, last) = (cut.chars[0], *cut.chars.last()?);
            let alike = alike.get(&first).map_or(&[][..], Vec::as_slice);
            let is_in_doubt = !alike.is_empty() || unread > Some(written_at[&first]);
            match self.exact_copy(cut, alike) {
                Some(copy) => Some(Move { first, last, cut: cut.op, copy }),
                None => is_in_doubt.then(|| Move::untraced(first, last, cut.op)),
            }
        };
        self.join_untraced(concordance.cuts().filter_map(note).collect())
    }

    /// The characters that the author has inserted since an operation and before this draft, as far back
    /// as a save searches; and the latest of their operations that this leaves unread.
    fn written_since(&self, oldest: Op) -> (Vec<Range<Char>>, Option<Op>) {
        let (graph, mut room) = (self.graph(), limits::MOVE_SEARCH_CHARS);
        let (mut written, mut unread) = (Vec::new(), None);
        for &id in graph.branches_of(self.key(), Log::Edits) {
            let branch = graph.branch(id);
            let seqs = branch.end_before(Op(oldest.0 + 1))..branch.end_before(self.start());
            let mut end = seqs.end;
            while end > seqs.start {
                let last = branch.op_at(end - 1);
                let piece = graph.run_of(last).within(&(seqs.start..end));
                let Some(piece) = piece else { break };
                let chars = piece.chars().next().filter(|_| is_insertion(&piece));
                let cost = PIECE_CHARS + chars.as_ref().map_or(0, Range::len);
                let Some(left) = room.checked_sub(cost) else {
                    unread = unread.max(Some(last));
                    break;
                };
                written.extend(chars);
                (room, end) = (left, piece.seqs().start);
            }
        }
        (written, unread)
    }

    /// The sentences in which some characters show, or as much of each as they span, once this draft's
    /// cuts are made. The operation of each is the one that wrote its latest character.
    fn sentences_at(&self, chars: Vec<Range<Char>>) -> Vec<Clipping> {
        let (graph, text) = (self.graph(), &self.dossier().text);
        let mut places = Vec::<(Char, Range<u32>)>::new();
        for Range { start, end } in text.sort(union(chars.into_iter())) {
            let (root, first) = (text.root_of(start), text.position_of(start));
            let end = text.position_of(end - 1) + u32::from(text.shown().contains(end - 1));
            match places.last_mut() {
                _ if first == end => {}
                Some(last) if last.0 == root && first <= last.1.end + GAP_CHARS => last.1.end = end,
                _ => places.push((root, first..end)),
            }
        }
        let deletions = graph.pieces(self.start()..graph.end()).filter(|it| !is_insertion(it));
        let cut = union(deletions.flat_map(|it| it.chars()));
        let is_cut = |char: &Char| {
            cut.get(cut.partition_point(|it| it.end <= *char)).is_some_and(|it| it.contains(char))
        };
        let mut found = Vec::new();
        for (root, positions) in places {
            let shown = text.chars_at(root, positions).flatten();
            let chars = Vec::from_iter(shown.filter(|it| !is_cut(it)));
            let letters = Vec::from_iter(chars.iter().flat_map(|&it| graph.chars(it..it + 1)));
            found.extend(sentences(&letters).into_iter().filter_map(|it| {
                let op = graph.origin(*chars[it.clone()].iter().max()?).0;
                Some(Clipping { op, chars: chars[it.clone()].into(), letters: letters[it].into() })
            }));
        }
        found
    }

    /// What a note names as the copy of a cut, if just one of some sentences in its document reads the same.
    fn exact_copy(&self, cut: &Clipping, alike: &[&Clipping]) -> Option<Range<Char>> {
        let (graph, root) = (self.graph(), |it: &Clipping| self.dossier().root_of(it.chars[0]));
        let mut exact =
            alike.iter().filter(|it| it.letters == cut.letters && root(it) == root(cut));
        let copy = exact.next().filter(|_| cut.is_finished() && exact.next().is_none())?;
        let (first, last) = (copy.chars[0], *copy.chars.last()?);
        let (op, insertion) = graph.origin(first);
        let is_whole =
            (first..insertion.end).contains(&last) && last - first < limits::COPY_CHARS as u32;
        let is_copy = graph.author(op) == self.key() && op > graph.origin(*cut.chars.last()?).0;
        is_copy.then(|| first..if is_whole { last } else { first } + 1)
    }
}
