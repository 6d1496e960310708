//! Text that was written inside a colleague's format, unseen by each other, where that alters its meaning.
//!
//! A format covers whatever is typed between its ends. So striking two sentences out also strikes a
//! clause that a colleague was adding between them.

use std::collections::BTreeSet;

use super::{
    RivalFormats,
    boundary::Slots,
    revived::Layers,
    sweep::{Segment, sweep_with_removals},
};
use crate::{Attribute, Char, Dossier, Op};

impl Dossier {
    /// The words that are struck out or [revived](super::revived) by someone who had not seen them, and the clauses whose
    /// numbers nobody asked for, in the document with this root.
    pub(super) fn unseen_text(&self, root: Char) -> Vec<RivalFormats<'_>> {
        let (view, formats) = (self.now(), self.formats.of(root));
        let slots = Slots::new(&view, root);
        let mut found = self.disputed_numbers(root);
        let segments = |it| sweep_with_removals(self, root, formats.ascending(it));
        let chars = |from: u32, to: u32| {
            let from = from.max(1);
            (from..).zip(self.text.chars_at(root, from - 1..to.max(from) - 1).flatten())
        };
        let mut layers = Layers::of(self, root, &slots);
        for Segment { start, end, format } in segments(Attribute::STRIKE) {
            let covered = Vec::from_iter(chars(slots.at(start), slots.at(end)));
            let insertions =
                covered.chunk_by(|one, next| self.graph.origin(one.1).1.contains(&next.1));
            // Each such character comes with the value that its typist saw it have.
            let mut unseen = Vec::new();
            for insertion in insertions.filter(|it| self.is_apart_from(format, it[0].1)) {
                let typed_as = match self.value_of(format) {
                    "" => layers.striking_around(insertion[0]).map(|it| self.value_of(it)),
                    _ => Some(""),
                };
                unseen.extend(insertion.iter().filter_map(|it| Some((it.0, it.1, typed_as?))));
            }
            for run in unseen.chunk_by(|one, next| one.0 + 1 == next.0 && one.2 == next.2) {
                if run.iter().any(|it| self.first_letter(&(it.1..it.1 + 1)).is_some()) {
                    let chars = Vec::from_iter(run.iter().map(|it| (it.0, it.1)));
                    let mut dispute = self.dispute(Attribute::STRIKE, format, &chars);
                    dispute.values[1].0 = run[0].2;
                    found.push(dispute);
                }
            }
        }
        found
    }

    /// Whether a format and the insertion of a character were made unseen by each other.
    pub(in crate::dossier) fn is_apart_from(&self, format: Op, char: Char) -> bool {
        let (typing, typing_of) = (self.graph.origin(char).0, |it| self.graph.origin(it).0);
        // Earlier versions recorded no text before a format, but its author saw both of its ends.
        let mut ends = self.format_of(format).into_iter().flat_map(|it| [it.first, it.last]);
        self.are_concurrent([format, typing])
            && !ends.any(|end| self.had_seen(typing_of(end), typing))
    }

    /// A format's value against none, for some adjacent characters, each of which comes after its slot.
    pub(super) fn dispute(
        &self,
        attribute: Attribute,
        format: Op,
        run: &[(u32, Char)],
    ) -> RivalFormats<'_> {
        let typists = run.iter().map(|it| self.graph.author(self.graph.origin(it.1).0));
        let typists = Vec::from_iter(BTreeSet::from_iter(typists));
        let start = run.first().map_or(0, |it| it.0);
        RivalFormats {
            attribute,
            slots: start..start + run.len() as u32,
            values: vec![(self.value_of(format), vec![self.graph.author(format)]), ("", typists)],
        }
    }
}
