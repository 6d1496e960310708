//! What the name of a file can say about notices for which the disk had no room.
//!
//! ```text
//! notices-unsaved-HINTS-STUBS
//! ```

use std::collections::BTreeSet;

use tideline_sync::Stub;

use crate::limits;

/// The beginning of a keyed hash of someone's key.
pub(super) type Hint = [u8; 4];

/// Whom some notices removed, and which they were. A list that is too long for a name is left empty.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct NoticeMark {
    /// With no hint, anyone may be removed.
    pub hints: BTreeSet<Hint>,
    /// With no stub, nothing can show that the notices are back.
    pub stubs: BTreeSet<Stub>,
}

impl NoticeMark {
    /// Reads the suffix of a mark's record.
    pub fn parse(lists: &str) -> Self {
        let (hints, stubs) = lists.split_once('-').unwrap_or((lists, ""));
        Self { hints: parse_list(hints), stubs: parse_list(stubs) }
    }

    /// Adds what an `earlier` mark said, but for the stubs of operations that are held again.
    pub fn add(&mut self, earlier: Self, is_held: impl Fn(Stub) -> bool) {
        match earlier.hints.is_empty() {
            true => self.hints.clear(),
            false => self.hints.extend(earlier.hints),
        }
        match earlier.stubs.is_empty() {
            true => self.stubs.clear(),
            false => self.stubs.extend(earlier.stubs.into_iter().filter(|&it| !is_held(it))),
        }
    }

    /// The suffix of the record that says this.
    pub fn name(&self) -> String {
        let hints = write_list(&self.hints, limits::MARK_HINTS);
        format!("{hints}-{}", write_list(&self.stubs, limits::MARK_STUBS))
    }
}

fn write_list<const N: usize>(items: &BTreeSet<[u8; N]>, most: usize) -> String {
    if items.len() > most { String::new() } else { items.iter().map(hex::encode).collect() }
}

fn parse_list<const N: usize>(digits: &str) -> BTreeSet<[u8; N]> {
    hex::decode(digits).unwrap_or_default().as_chunks().0.iter().copied().collect()
}
