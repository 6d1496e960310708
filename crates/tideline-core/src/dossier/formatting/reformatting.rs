//! How one formatting differs from another, when the text under them differs too.

use std::ptr;

use super::{Replaced, Spans, spans::Builder};
use crate::{Attribute, Change, Char, Dossier, View};

/// What to make of the formatting of text that is only in the second of two versions.
#[derive(Clone, Copy)]
enum NewText {
    Format,
    /// It is a change if it has a value which the text that it follows or replaces has not.
    Compare,
}

impl Dossier {
    /// What to [format](Dossier::plan_rewrite) so that a document has exactly `wanted` once some
    /// stretches have been replaced. Whatever is right already is left to its authors.
    pub fn plan_formatting(&self, root: Char, changes: &[Change], wanted: &Spans) -> Spans {
        self.now().spans(root).changed_to(self.length(root), changes, wanted)
    }
}

impl Spans {
    /// The same for a text of some length that has this formatting.
    pub fn changed_to(&self, length: u32, changes: &[Change], wanted: &Spans) -> Spans {
        differing(
            self,
            length,
            &Vec::from_iter(changes.iter().map(Replaced::from)),
            wanted,
            NewText::Format,
        )
    }

    /// See [`View::reformatted`].
    pub(super) fn differences(&self, length: u32, replaced: &[Replaced], other: &Spans) -> Spans {
        differing(self, length, replaced, other, NewText::Compare)
    }
}

impl View<'_> {
    /// The values in `other`, some of them empty, of the characters that the two versions format
    /// differently. In the stretches that `other` has `replaced`, only a value that is new at that place
    /// is given. The slots are those of `other`.
    pub fn reformatted(&self, other: &View, root: Char, replaced: &[Replaced]) -> Spans {
        if !self.has_formats(root) && !other.has_formats(root) {
            return Spans::default();
        }
        let length = self.shown_chars(root).map(|it| it.len() as u32).sum();
        self.spans(root).differences(length, replaced, &other.spans(root))
    }
}

fn differing(
    present: &Spans,
    length: u32,
    replaced: &[Replaced],
    wanted: &Spans,
    new_text: NewText,
) -> Spans {
    let (old_slots, mut found) = (1 + length as usize, Builder::default());
    let new_slots = replaced
        .iter()
        .fold(old_slots, |slots, it| slots + it.inserted as usize - it.deleted as usize);
    let is_used = |attribute: &Attribute| {
        present.spans.iter().chain(&wanted.spans).any(|span| span.attribute == *attribute)
    };
    for attribute in Attribute::all().filter(is_used) {
        let (old, new) =
            (by_slot(present, attribute, old_slots), by_slot(wanted, attribute, new_slots));
        // The value that each new slot has already, if that is known.
        let (mut had, mut done, mut usual) = (Vec::new(), 0, "");
        for &Replaced { at, deleted, inserted } in replaced {
            had.extend(old[done..=at as usize].iter().copied().map(Some));
            // Beside a value, what new text will inherit is not known until it is placed.
            let is_blank = old[at as usize..].iter().take(2).all(|value| value.is_empty());
            usual = if attribute == Attribute::PARAGRAPH {
                let above = old[done..=(at + deleted) as usize].iter();
                above.copied().rfind(|style| !style.is_empty()).unwrap_or(usual)
            } else {
                old[(at + deleted.min(1)) as usize]
            };
            had.extend(new[had.len()..][..inserted as usize].iter().map(|&value| match new_text {
                NewText::Format => is_blank.then_some(""),
                NewText::Compare if value.is_empty() || attribute == Attribute::NOTE => Some(value),
                NewText::Compare => Some(usual),
            }));
            done = (at + deleted) as usize + 1;
        }
        had.extend(old[done..].iter().copied().map(Some));

        // Values can be long, so within a run only their addresses are compared.
        let addresses =
            |&(new, had): &(&str, Option<&str>)| (ptr::from_ref(new), had.map(ptr::from_ref));
        let (slots, mut start) = (Vec::from_iter(new.into_iter().zip(had)), 0);
        for run in slots.chunk_by(|one, next| addresses(one) == addresses(next)) {
            let ((value, had), end) = (run[0], start + run.len() as u32);
            if had != Some(value) {
                found.push_value(attribute, start..end, value);
            }
            start = end;
        }
    }
    found.finish()
}

/// The value of an attribute in each of so many slots.
fn by_slot(spans: &Spans, attribute: Attribute, count: usize) -> Vec<&str> {
    let mut values = vec![""; count];
    for (_, slots, value) in spans.iter().filter(|span| span.0 == attribute) {
        values[count.min(slots.start as usize)..count.min(slots.end as usize)].fill(value);
    }
    values
}
