//! Typing that waited in one window while its author changed the same sentence in another, or by a
//! command. As with [rows](super::overtaken_rows), only a signed mark can say that they had not seen that.

use std::ops::Range;

use tideline_core::{Char, Dossier, Op};

use super::protocol::Step;

/// The stretches of the graph in which this person signed something other than one queue's edits.
#[derive(Default)]
pub(super) struct Interruptions {
    stretches: Vec<Range<Op>>,
    /// Where the graph ended when it last held only what this queue is known to have signed.
    pub from: Option<Op>,
}

impl Interruptions {
    /// Notes that the queue has signed nothing more before `end`, though its author may have.
    pub fn note(&mut self, end: Op) {
        self.stretches.extend(self.from.take().map(|from| from..end));
    }

    /// Notes those from before the connection. `own` is each operation that the author signed `within`
    /// that time, with whether the queue did.
    pub fn note_earlier(&mut self, within: Range<Op>, own: impl Iterator<Item = (Op, bool)>) {
        let (mut from, mut is_interrupted) = (within.start, false);
        for (op, is_ours) in own.take_while(|it| it.0 < within.end).chain([(within.end, true)]) {
            if is_ours {
                self.stretches.extend(is_interrupted.then_some(from..op));
                from = Op(op.0 + 1);
            }
            is_interrupted = !is_ours;
        }
    }

    /// Forgets those that an edit was typed in sight of, and says whether any is left.
    pub fn any_after(&mut self, typed_on: Op) -> bool {
        self.stretches.retain(|it| it.end > typed_on.max(it.start));
        !self.stretches.is_empty()
    }

    pub fn contains(&self, op: Op) -> bool {
        self.stretches.iter().any(|it| it.contains(&op))
    }
}

/// What must be marked for the steps that are in a sentence which a missed operation has changed.
#[derive(Default)]
pub(super) struct Overtaken {
    /// Whether any of them types.
    pub has_typing: bool,
    /// For each that types nothing to put a mark on, a letter that it leaves in the sentence.
    pub letters: Vec<Char>,
}

impl Overtaken {
    pub fn find(
        dossier: &Dossier,
        root: Char,
        steps: &[Step],
        is_missed: impl Fn(Op) -> bool,
    ) -> Self {
        let mut found = Self::default();
        for step in steps {
            let deleted = step.at..step.at + step.delete;
            let around = dossier.sentences_around(root, deleted.clone());
            let is_blank = step.insert.trim().is_empty();
            // Space that is put before or after a sentence leaves it as it reads.
            let is_beside =
                is_blank && deleted.is_empty() && [around.start, around.end].contains(&step.at);
            if is_beside || !dossier.edits_at(root, around.clone()).into_iter().any(&is_missed) {
                continue;
            } else if !is_blank {
                found.has_typing = true;
                continue;
            }
            let text = dossier.text_at(root, around.clone());
            let left = around
                .zip(text.chars())
                .find(|(at, letter)| !deleted.contains(at) && !letter.is_whitespace());
            found.letters.extend(left.and_then(|(at, _)| dossier.char_at(root, at)));
        }
        found
    }
}
