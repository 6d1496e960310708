//! What a comment says of itself beyond its text: when it was written, and on which words if those have gone.

use std::{
    collections::{BTreeMap, BTreeSet},
    iter,
    ops::Range,
};

use super::{Dossier, Thread, merge::collision::sentences};
use crate::{
    Char, Edit, Op,
    graph::{Effect, Graph},
};

/// So many characters of a comment's text are read, shown or deleted. Excluded ones are passed over,
/// since replicas hold different excluded work.
const READ_CHARS: usize = 1024;
/// So many deletions of one character are read. It has two only if their authors were apart.
const READ_DELETIONS: usize = 4;

/// The counted deletions of some characters, in an order that every replica shares.
type Deletions = BTreeMap<Char, Vec<Op>>;

impl Graph {
    /// The time that a comment or reply claims. Those that 0.3.0 and earlier signed claim none.
    pub fn time_of_remark(&self, op: Op) -> Option<u32> {
        match self.piece(op).effect() {
            Effect::Edit(Edit::Comment { claimed_at_s, .. } | Edit::Reply { claimed_at_s, .. }) => {
                *claimed_at_s
            }
            _ => None,
        }
    }
}

impl Dossier {
    /// The start of each thread's text, as whoever first deleted an end of it had it, leaving out what is
    /// excluded. Unless there are no threads, this reads every counted edit.
    pub fn former_quotes(&self, threads: &[&Thread]) -> Vec<String> {
        let all = Vec::from_iter(threads.iter().map(|thread| self.counted_chars_of(thread)));
        let deletions = self.deletions_of(all.iter().flatten().copied().collect());
        all.iter().map(|chars| self.former_quote(chars, &deletions).unwrap_or_default()).collect()
    }

    fn counted_chars_of(&self, thread: &Thread) -> Vec<Char> {
        let mut has_ended = false;
        let spans =
            iter::once(thread.first..thread.first + 1).chain(self.text.following(thread.first));
        let spans = spans.map_while(|span| {
            let is_last = span.contains(&thread.last);
            let end = if is_last { thread.last + 1 } else { span.end };
            (!std::mem::replace(&mut has_ended, is_last)).then_some(span.start..end)
        });
        let words = spans
            .flat_map(|span| span.clone().step_by(64).map(move |it| it..span.end.min(it + 64)));
        words
            .flat_map(|it| self.text.visibility.inserted_among(it))
            .flatten()
            .take(READ_CHARS)
            .collect()
    }

    fn former_quote(&self, chars: &[Char], deletions: &Deletions) -> Option<String> {
        let deletions_of = |char: &Char| deletions.get(char).into_iter().flatten().copied();
        let of_ends =
            Vec::from_iter([chars.first()?, chars.last()?].into_iter().flat_map(deletions_of));
        let is_first = |&&op: &&Op| of_ends.iter().all(|&it| it == op || !self.had_seen(op, it));
        let last_stroke = *of_ends.iter().find(is_first)?;

        // The text is wanted as it was before a whole row of keystrokes, which may have begun in its middle.
        let here = BTreeSet::from_iter(chars.iter().flat_map(deletions_of));
        let earlier = |&op: &Op| self.graph.prev(op).filter(|it| here.contains(it));
        let row = BTreeSet::from_iter(iter::successors(Some(last_stroke), earlier));
        let then = *row.first()?;
        let was_seen = |op: Op| op != then && self.had_seen(then, op);
        let is_later = |op: Op| self.had_seen(op, then);
        let insertion = |char: &Char| self.graph.origin(*char).0;
        let is_taken = |char: &Char| deletions_of(char).any(|it| row.contains(&it));
        let may_have_shown =
            |char: &&Char| !is_later(insertion(char)) && !deletions_of(char).any(was_seen);
        let chars = Vec::from_iter(chars.iter().filter(may_have_shown).copied());

        // An author records what they have seen only in the sentences that they change. In the others,
        // whatever does not say that it came later is taken to have come before.
        let letters = Vec::from_iter(self.spell(&chars).chars());
        let taken = chars.iter().position(is_taken)?..chars.iter().rposition(is_taken)? + 1;
        let widen = |reach: Range<usize>, it: Range<usize>| {
            let is_changed = it.start < taken.end && taken.start < it.end;
            if is_changed { reach.start.min(it.start)..reach.end.max(it.end) } else { reach }
        };
        let recorded = sentences(&letters).into_iter().fold(taken.clone(), widen);
        let showed = |&(index, char): &(usize, &Char)| match recorded.contains(&index) {
            true => is_taken(char) || was_seen(insertion(char)),
            false => deletions_of(char).all(is_later),
        };
        Some(chars.iter().enumerate().filter(showed).map(|it| letters[it.0]).collect())
    }

    fn deletions_of(&self, mut sought: BTreeSet<Char>) -> Deletions {
        let (view, mut relevant) = (self.now(), Vec::new());
        for (id, _) in self.graph.branches().take_while(|_| !sought.is_empty()) {
            for piece in view.counted(id).flat_map(|seqs| self.graph.pieces_on(id, seqs)) {
                match piece.effect() {
                    Effect::Erased { chars, backward } => {
                        relevant.extend(sought.range(chars.clone()).map(|&char| {
                            let strokes =
                                if backward { chars.end - 1 - char } else { char - chars.start };
                            (Op(piece.first().0 + strokes), char..char + 1)
                        }));
                    }
                    Effect::Edit(Edit::Delete { ranges }) => {
                        let ranges =
                            ranges.iter().filter(|&it| sought.range(it.clone()).next().is_some());
                        relevant.extend(ranges.map(|chars| (piece.first(), chars.clone())));
                    }
                    _ => {}
                }
            }
        }
        // Handles follow the order of arrival. Ids are dear, so they decide only between forks.
        let place = |op| (self.graph.position(op).1, self.graph.author(op));
        relevant.sort_by_cached_key(|it| place(it.0));
        let forks = relevant.chunk_by_mut(|one, other| place(one.0) == place(other.0));
        for fork in forks.filter(|all| all.iter().any(|it| it.0 != all[0].0)) {
            fork.sort_by_cached_key(|it| self.graph.id(it.0));
        }
        let mut found = Deletions::new();
        for (op, chars) in relevant {
            let has_enough = |&char: &Char| {
                let ops = found.entry(char).or_default();
                ops.extend((ops.last() != Some(&op)).then_some(op));
                ops.len() == READ_DELETIONS
            };
            sought.extract_if(chars, has_enough).for_each(drop);
        }
        found
    }
}
