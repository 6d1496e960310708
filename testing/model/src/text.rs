//! A document as a plain tree of characters, walked afresh for every question.
//!
//! Each character hangs on the left or the right of an earlier one, or on the right of the
//! document's root. The text is the walk in order, with the siblings on each side ascending by id.

use std::collections::{BTreeMap, BTreeSet};

/// The bytes of an operation's id.
pub type OperationId = [u8; 32];

/// A character: the operation that inserted it, and its offset there in code points.
pub type CharacterId = (OperationId, u32);

/// Where an insertion's first character hangs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Anchor {
    /// On the right of the document's root, which has no left.
    Root,
    /// On the left of a character.
    LeftOf(CharacterId),
    /// On the right of a character.
    RightOf(CharacterId),
}

/// A value for an attribute over a range. No character stands for the document's root.
#[derive(Clone, Debug)]
pub struct Format {
    /// The operation.
    pub operation: OperationId,
    /// How many formats its chain of replacements has.
    pub chain: usize,
    /// The attribute's number.
    pub attribute: u8,
    /// The value, which is empty to remove the attribute.
    pub value: String,
    /// The first character.
    pub first: Option<CharacterId>,
    /// The last.
    pub last: Option<CharacterId>,
    /// Whether it also covers what hangs on the right of the last.
    pub grows: bool,
    /// Whether it gives its value only to the root and to newlines.
    pub is_for_heads: bool,
    /// A character at which that growth stops.
    pub until: Option<CharacterId>,
}

/// Every insertion, deletion and format ever made in one document, counted or not.
#[derive(Clone, Debug, Default)]
pub struct Text {
    values: BTreeMap<CharacterId, char>,
    /// Each child, after whether it begins an insertion of lines.
    children: BTreeMap<Anchor, BTreeSet<(bool, CharacterId)>>,
    deleters: BTreeMap<CharacterId, Vec<OperationId>>,
    formats: Vec<Format>,
}

impl Text {
    /// Hangs the first character on the anchor, and each further one on the right of the last.
    pub fn insert(&mut self, operation: OperationId, anchor: Anchor, text: &str) {
        self.insert_as(false, operation, anchor, text);
    }

    /// The same, for an insertion that may be of whole lines, which come after their ordinary siblings.
    pub fn insert_as(
        &mut self,
        is_line: bool,
        operation: OperationId,
        mut anchor: Anchor,
        text: &str,
    ) {
        for (offset, value) in (0..).zip(text.chars()) {
            let character = (operation, offset);
            self.values.insert(character, value);
            self.children.entry(anchor).or_default().insert((is_line && offset == 0, character));
            anchor = Anchor::RightOf(character);
        }
    }

    /// Notes that an operation deletes a character.
    pub fn delete(&mut self, operation: OperationId, character: CharacterId) {
        self.deleters.entry(character).or_default().push(operation);
    }

    /// Notes a format.
    pub fn format(&mut self, format: Format) {
        self.formats.push(format);
    }

    /// Every character in order, shown or not.
    pub fn order(&self) -> Vec<CharacterId> {
        self.below(Anchor::Root)
    }

    /// All that hangs from an anchor, in order.
    fn below(&self, anchor: Anchor) -> Vec<CharacterId> {
        enum Step {
            Enter(CharacterId),
            Emit(CharacterId),
        }
        let last_first = |anchor| {
            self.children.get(&anchor).into_iter().flatten().rev().map(|it| Step::Enter(it.1))
        };
        let mut order = Vec::new();
        let mut steps: Vec<Step> = last_first(anchor).collect();
        while let Some(step) = steps.pop() {
            match step {
                Step::Emit(character) => order.push(character),
                Step::Enter(character) => {
                    steps.extend(last_first(Anchor::RightOf(character)));
                    steps.push(Step::Emit(character));
                    steps.extend(last_first(Anchor::LeftOf(character)));
                }
            }
        }
        order
    }

    /// The characters whose insertion counts and that no counted deletion names, in order.
    pub fn shown(&self, counts: impl Fn(&OperationId) -> bool) -> Vec<CharacterId> {
        let deleted = |character| self.deleters.get(&character).into_iter().flatten().any(&counts);
        let mut shown = self.order();
        shown.retain(|&character| counts(&character.0) && !deleted(character));
        shown
    }

    /// What a reader sees.
    pub fn render(&self, counts: impl Fn(&OperationId) -> bool) -> String {
        self.shown(counts).iter().map(|character| self.values[character]).collect()
    }

    /// The attributes of the root, and then of each character that is shown.
    pub fn attributes(&self, counts: impl Fn(&OperationId) -> bool) -> Vec<BTreeMap<u8, &str>> {
        let mut formats = Vec::from_iter(self.formats.iter().filter(|it| counts(&it.operation)));
        formats.sort_by_key(|format| (format.chain, format.operation));
        let mut painted = BTreeMap::<Option<CharacterId>, BTreeMap<u8, &str>>::new();
        for format in formats {
            for character in self.covered_by(format) {
                let is_passed =
                    format.is_for_heads && character.is_some_and(|it| self.values[&it] != '\n');
                painted
                    .entry(character)
                    .or_default()
                    .insert(format.attribute, if is_passed { "" } else { &format.value });
            }
        }
        painted.values_mut().for_each(|values| values.retain(|_, value| !value.is_empty()));
        let shown = [None].into_iter().chain(self.shown(counts).into_iter().map(Some));
        shown.map(|character| painted.remove(&character).unwrap_or_default()).collect()
    }

    fn covered_by(&self, format: &Format) -> Vec<Option<CharacterId>> {
        let all = Vec::from_iter([None].into_iter().chain(self.order().into_iter().map(Some)));
        let index = |character| all.iter().position(|&it| it == character);
        let ends = index(format.first).zip(index(format.last));
        let Some((first, last)) = ends.filter(|(first, last)| first <= last) else {
            return Vec::new();
        };
        let hanging = self.below(format.last.map_or(Anchor::Root, Anchor::RightOf)).len();
        let grown = match format.until.map(|until| index(Some(until))) {
            _ if !format.grows => 0,
            None => hanging,
            Some(until) => hanging.min(until.unwrap_or(0).saturating_sub(last + 1)),
        };
        all[first..=last + grown].to_vec()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FIRST: OperationId = [1; 32];
    const SECOND: OperationId = [2; 32];
    const THIRD: OperationId = [3; 32];

    #[test]
    fn siblings_ascend_by_id_on_each_side_and_runs_stay_whole() {
        let mut text = Text::default();
        text.insert([9; 32], Anchor::Root, "|");
        text.insert(SECOND, Anchor::RightOf(([9; 32], 0)), "cd");
        text.insert(FIRST, Anchor::RightOf(([9; 32], 0)), "ab");
        text.insert([4; 32], Anchor::LeftOf(([9; 32], 0)), "yz");
        text.insert(THIRD, Anchor::LeftOf(([9; 32], 0)), "wx");
        assert_eq!(text.render(|_| true), "wxyz|abcd");
    }

    #[test]
    fn an_excluded_insertion_still_anchors_and_an_excluded_deletion_is_undone() {
        let mut text = Text::default();
        text.insert(FIRST, Anchor::Root, "ac");
        text.insert(SECOND, Anchor::LeftOf((FIRST, 1)), "b");
        text.delete(THIRD, (FIRST, 0));
        assert_eq!(text.render(|_| true), "bc");
        assert_eq!(text.render(|id| *id != FIRST), "b");
        assert_eq!(text.render(|id| *id != THIRD), "abc");
    }
}
