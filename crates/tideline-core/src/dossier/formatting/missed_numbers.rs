//! Paragraphs that a colleague's numbering has missed, because they were begun apart from it.
//!
//! A number is given to each paragraph by itself. So a new paragraph among the items has none, and the list
//! starts again after it. One that is begun inside the last item takes the number away from what follows it.

use std::cell::LazyCell;

use super::{
    RivalFormats,
    boundary::Slots,
    sweep::{Segment, sweep_with_removals},
};
use crate::{Attribute, Char, Dossier, Op, limits};

impl Dossier {
    /// The newlines of those paragraphs in the document with this root, in reading order.
    pub(super) fn missed_numbers(&self, root: Char, slots: &Slots) -> Vec<RivalFormats<'_>> {
        let formats = self.formats.of(root);
        let styles = sweep_with_removals(self, root, formats.ascending(Attribute::PARAGRAPH));
        let is_item = |it: &Segment| self.value_of(it.format).starts_with("number ");
        // Each of these is a numbered item, and the other styles from there to the next item.
        let stretches = styles.chunk_by(|_, next| !is_item(next));
        let mut stretches = stretches.filter(|it| is_item(&it[0])).peekable();
        let (all_newlines, mut found) = (LazyCell::new(|| self.all_newlines(root)), Vec::new());
        while let Some([item, others @ ..]) = stretches.next() {
            let next = stretches.peek().map(|it| it[0]);
            let start = slots.at(item.end).max(1);
            let end = next.map_or(u32::MAX, |it| slots.at(it.start)).max(start);
            let chars = (start..).zip(self.text.chars_at(root, start - 1..end - 1).flatten());
            let below = next.map(|it| it.format);
            let below =
                below.filter(|&it| it == item.format || self.graph.prev(it) == Some(item.format));
            let numbering = below.unwrap_or(item.format);
            let is_new = |it: &(u32, Char)| self.is_apart_from(numbering, it.1);
            let missed = match below {
                Some(_) => chars.filter(|it| self.is_newline(it.1) && is_new(it)).collect(),
                None if slots.at(item.start) == start => continue,
                None => self.splits_of(numbering, chars, || &all_newlines),
            };
            for (slot, newline) in missed {
                let own = others.get(others.partition_point(|it| slots.at(it.end) <= slot));
                let own = own.filter(|it| slots.at(it.start) <= slot).map(|it| it.format);
                // A style that lies within one format of the numbering is marked as its rival.
                let is_rival = below == Some(item.format);
                if own
                    .is_some_and(|it| is_rival || self.were_styled_in_turn(it, numbering, newline))
                {
                    continue;
                }
                let mut dispute = self.dispute(Attribute::PARAGRAPH, numbering, &[(slot, newline)]);
                if let Some(own) = own {
                    dispute.values[1] = (self.value_of(own), vec![self.graph.author(own)]);
                }
                dispute.values.reverse();
                found.push(dispute);
            }
        }
        found
    }

    /// Whether a newline was given its `own` style in view of a numbering, or the other way round.
    fn were_styled_in_turn(&self, own: Op, numbering: Op, newline: Char) -> bool {
        // Earlier versions signed no record before a format, so only what it replaces shows what it had seen.
        let follows = |later: Op, earlier: Op| {
            let replaced = std::iter::successors(Some(later), |&it| self.format_of(it)?.replaces);
            replaced.take(limits::SIDES).any(|it| it == earlier || self.had_seen(it, earlier))
        };
        let names_it = self.format_of(own).is_some_and(|it| it.first == newline);
        follows(own, numbering) || (names_it && follows(numbering, own))
    }

    /// The newlines that were typed apart from a numbering, and before some of the text that it was given to.
    /// `chars` are those that follow the item's own newline, each after its slot.
    fn splits_of<'a>(
        &self,
        numbering: Op,
        chars: impl Iterator<Item = (u32, Char)>,
        all_newlines: impl Fn() -> &'a Vec<Char>,
    ) -> Vec<(u32, Char)> {
        let Some(item) = self.format_of(numbering).map(|it| it.last) else { return Vec::new() };
        let was_seen = |char: Char| self.had_seen(numbering, self.graph.origin(char).0);
        let address = |char: Char| self.text.address(char);
        // The item still ends where it did, even if that newline has been deleted since.
        let end = LazyCell::new(|| {
            let all = all_newlines();
            let later = &all[all.partition_point(|&it| address(it) <= address(item))..];
            later.iter().find(|&&it| was_seen(it)).map_or(u64::MAX, |&it| address(it))
        });
        let (mut newlines, mut splits) = (Vec::new(), 0);
        for (slot, char) in chars {
            if self.is_newline(char) {
                if !self.is_apart_from(numbering, char) {
                    break;
                }
                newlines.push((slot, char));
            } else if splits < newlines.len() && was_seen(char) && address(char) < *end {
                splits = newlines.len();
            }
        }
        newlines.truncate(splits);
        newlines
    }

    /// Every newline of the document with this root, shown or not, in reading order.
    fn all_newlines(&self, root: Char) -> Vec<Char> {
        self.now().all_chars(root).flatten().filter(|&it| self.is_newline(it)).collect()
    }
}
