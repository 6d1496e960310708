//! What operations weigh: about the bytes of memory that they take, and no less than in a pack.

use std::ops::Range;

use super::{Effect, Piece};
use crate::{Char, Edit, Op, rule::Entry};

const KEYSTROKE: u64 = 46;
const ERASURE: u64 = 72;
const RUN: u64 = 120;
const SINGLE: u64 = 200;
const PERMISSION: u64 = 1000;
const CHAR: u64 = 10;
const LINK: u64 = 8;
/// A link that comes with an id or a proof of its own.
const PERMISSION_LINK: u64 = 150;
/// A character deleted twice is counted in a map, though only at the ragged ends of a range.
const DELETED_CHAR: u64 = 16;
/// The most characters that those two ends can hold.
const RAGGED_CHARS: u64 = 126;

impl Piece<'_> {
    /// About the bytes of memory that it costs. Limits and budgets are in this unit, and the parts
    /// of a piece weigh together what it does.
    pub fn weight(&self) -> u64 {
        self.weight_with(self.stores_after())
    }

    /// Its weight, with or without an `after` that other edits may share and pay for.
    pub(crate) fn weight_with(&self, pays_for_after: bool) -> u64 {
        let after = if pays_for_after { self.after().len() } else { 0 };
        let links = (after + self.claims().len()) as u64 * LINK;
        let count = u64::from(self.count());
        let content = match self.effect() {
            Effect::Typed { .. } => count * KEYSTROKE + RUN - self.run_discount(),
            Effect::Erased { .. } => count * ERASURE,
            Effect::Pasted { chars, .. } => SINGLE + chars.len() as u64 * CHAR,
            Effect::NewDocument { name, .. } => SINGLE + name.len() as u64,
            Effect::Edit(Edit::Delete { ranges }) => deletion_weight(ranges),
            Effect::Edit(edit) => SINGLE + edit.text().map_or(0, str::len) as u64,
            Effect::Permission { entry, kept_edits } => self.permission_weight(entry, kept_edits),
        };
        links + content
    }

    /// What it would weigh more if it began a run, as it does at the start of a pack.
    pub(crate) fn run_discount(&self) -> u64 {
        if self.continues_typing() { RUN } else { 0 }
    }

    fn permission_weight(&self, entry: Entry, kept_edits: &[Op]) -> u64 {
        let ledger = self.graph.ledger();
        let links = ledger.get(entry).links().count() + kept_edits.len() + self.after().len();
        let founders = match ledger.founding() {
            Some(founding) if entry == Entry::CREATE => founding.admins.len(),
            _ => 0,
        };
        PERMISSION + (links + founders) as u64 * PERMISSION_LINK
    }
}

fn deletion_weight(ranges: &[Range<Char>]) -> u64 {
    let ragged: u64 = ranges.iter().map(|range| RAGGED_CHARS.min(range.len() as u64)).sum();
    SINGLE + ranges.len() as u64 * LINK + ragged * DELETED_CHAR
}
