//! Taking what has moved out of two texts, so that it is not compared with whatever took its place.

use std::ops::Range;

use super::{
    Hunk,
    pairing::{PASSAGES, Pairing},
};

/// Two texts without the passages that have moved from one to the other.
pub(super) struct Remainders {
    pub old: Remainder,
    pub new: Remainder,
    /// Where each of those passages was in the whole text, and where it is.
    pub moves: Vec<Hunk>,
}

/// What is left of one text.
pub(super) struct Remainder {
    pub text: String,
    /// Where each unbroken stretch of it starts: here, and in the whole text.
    starts: Vec<(usize, usize)>,
}

impl Remainders {
    pub fn of(old: &str, new: &str) -> Self {
        let without = |moves: Vec<Hunk>| Self {
            old: Remainder::of(old, moves.iter().map(|it| it.old.clone()).collect()),
            new: Remainder::of(new, moves.iter().map(|it| it.new.clone()).collect()),
            moves,
        };
        PASSAGES.into_iter().fold(without(Vec::new()), |Self { old, new, mut moves }, cut| {
            let whole = Hunk::whole(&old.text, &new.text);
            let found = Pairing::of(&old.text, &new.text, &whole, cut).moves().into_iter();
            moves.extend(
                found.map(|it| Hunk { old: old.passage(it.old), new: new.passage(it.new) }),
            );
            without(moves)
        })
    }

    /// The hunks of the `whole` texts, given those of the remainders.
    pub fn restore(&self, hunks: Vec<Hunk>, whole: &Hunk) -> Vec<Hunk> {
        if self.moves.is_empty() {
            return hunks;
        }
        let mut kept = Vec::new();
        for Hunk { mut old, mut new } in Hunk::whole(&self.old.text, &self.new.text).without(hunks)
        {
            while !old.is_empty() {
                let (from, to) =
                    (self.old.stretch_from(old.start), self.new.stretch_from(new.start));
                let length = old.len().min(from.len()).min(to.len());
                kept.push(Hunk {
                    old: from.start..from.start + length,
                    new: to.start..to.start + length,
                });
                (old.start, new.start) = (old.start + length, new.start + length);
            }
        }
        whole.without(kept)
    }
}

impl Remainder {
    fn of(whole: &str, mut removed: Vec<Range<usize>>) -> Self {
        removed.sort_unstable_by_key(|it| it.start);
        removed.push(whole.len()..whole.len());
        let (mut text, mut starts, mut done) = (String::new(), Vec::new(), 0);
        for Range { start, end } in removed {
            if done < start {
                starts.push((text.len(), done));
                text.push_str(&whole[done..start]);
            }
            done = done.max(end);
        }
        Self { text, starts }
    }

    /// Where one of its bytes is in the whole text, with the rest of that unbroken stretch.
    fn stretch_from(&self, byte: usize) -> Range<usize> {
        let next = self.starts.partition_point(|it| it.0 <= byte);
        let (here, there) = self.starts[next - 1];
        let end = self.starts.get(next).map_or(self.text.len(), |it| it.0);
        there + byte - here..there + end - here
    }

    /// Where a passage is in the whole text. One that is only the end of a line leaves the line break behind.
    fn passage(&self, Range { start, mut end }: Range<usize>) -> Range<usize> {
        if start > 0 && !self.text[..start].ends_with('\n') {
            end = start + self.text[start..end].trim_end_matches(['\r', '\n']).len();
        }
        self.stretch_from(start).start..self.stretch_from(end - 1).start + 1
    }
}
