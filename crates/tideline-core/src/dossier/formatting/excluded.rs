//! What one author's excluded formats would change in the text that still shows.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use super::{Formatting, Layer, Span, Spans};
use crate::{
    Attribute, Author, Char, Dossier, Key, Op, Refusal,
    dossier::restored_copies::StandIn,
    graph::{Effect, Piece},
};

/// A value that some shown characters would have, and do not.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Reformatting {
    /// The attribute.
    pub attribute: Attribute,
    /// Its value, which is empty if the author took it off.
    pub value: String,
    /// The first character, the last, and the one after that, shown or not, if there is any.
    pub(in crate::dossier) chars: (Char, Char, Option<Char>),
}

/// An author's excluded formats in one document, by attribute and value, and then in reading order.
type Candidates<'a> = BTreeMap<(Attribute, &'a str), BTreeMap<u64, Op>>;

/// For each slot that excluded text lies before, the first slot of its copy; or with none, the same slot.
type Gaps = BTreeMap<u32, u32>;

impl Dossier {
    /// What these excluded edits would reformat, each with the edit that is responsible.
    pub(in crate::dossier) fn reformattings(&self, edits: &[Piece]) -> Vec<(Op, Reformatting)> {
        let (mut formats, mut by_root) =
            (self.formats.clone(), BTreeMap::<Char, Candidates>::new());
        for op in edits.iter().map(Piece::first) {
            let Some(format) = self.format_of(op) else { continue };
            formats.revise(self, op, true);
            let candidates = by_root.entry(self.root_of(format.first)).or_default();
            let alike = candidates.entry((format.attribute, &format.value)).or_default();
            alike.insert(self.text.address(format.first), op);
        }

        let (view, mut found) = (self.now(), Vec::new());
        let mut gaps = if by_root.is_empty() { BTreeMap::new() } else { self.gaps(edits) };
        for (root, candidates) in by_root {
            let wanted = Formatting::from_formats(self, root, formats.of(root));
            let wanted = wanted.spans(&view, std::slice::from_ref(&(0..u32::MAX)));
            let char_in =
                |slot: u32| slot.checked_sub(1).map_or(Some(root), |at| self.char_at(root, at));
            let describe = |(attribute, slots, value): (Attribute, Range<u32>, &str)| {
                let (first, last) = (char_in(slots.start)?, char_in(slots.end - 1)?);
                let alike = candidates.get(&(attribute, value))?;
                let (_, &op) = alike.range(..=self.text.address(first)).next_back()?;
                // It must not grow over hidden text, which has formats of its own if it is restored.
                let chars = (first, last, self.text.following(last).next().map(|it| it.start));
                Some((op, Reformatting { attribute, value: value.into(), chars }))
            };
            let present = view.spans(root);
            let gaps = gaps.remove(&root).unwrap_or_default();
            let all =
                differences(&present, &wanted).into_iter().flat_map(|(attribute, slots, value)| {
                    around(slots, &gaps).into_iter().map(move |slots| (attribute, slots, value))
                });
            found.extend(all.filter_map(describe));
            found.extend(self.reformattings_of_copies(root, &candidates, edits));
        }
        found
    }

    /// The same for one author's formats of excluded text that has been restored without them.
    fn reformattings_of_copies(
        &self,
        root: Char,
        candidates: &Candidates,
        edits: &[Piece],
    ) -> Vec<(Op, Reformatting)> {
        let (graph, view, author) = (&self.graph, self.now(), self.graph.author(edits[0].first()));
        let mut stand_ins = self.stand_ins(self.text.following(root));
        stand_ins.retain(|it| view.shows(it.counted));
        if stand_ins.is_empty() {
            return Vec::new();
        }
        stand_ins.sort_by_cached_key(|it| self.text.address(it.counted));
        let own_copies =
            BTreeMap::from_iter(self.restorations_among(edits).into_values().flatten());
        // A format that another excluded one replaced is not offered, or restoring all would never end.
        let mut formats = self.formats.clone();
        for &op in self.catalogue.formats.iter().filter(|&&it| !view.counts(it)) {
            formats.revise(self, op, true);
        }
        let (present, mut found) = (view.formats_in_force(root), Vec::new());
        let attributes = BTreeSet::from_iter(candidates.keys().map(|it| it.0));
        for attribute in attributes.into_iter().filter(|it| !it.is_line_record()) {
            let wanted = Layer::of(self, root, formats.of(root), attribute);
            let missed = |it: &StandIn| {
                let op = wanted.format_at(*own_copies.get(&it.original).unwrap_or(&it.original))?;
                let last = present(attribute, it.counted);
                let is_missed = graph.author(op) == author
                    && !view.counts(op)
                    && self.value_of(op) != last.map_or("", |it| self.value_of(it))
                    && last.is_none_or(|last| !self.is_since_restoring(last, it.counted));
                is_missed.then_some(op)
            };
            let missed = Vec::from_iter(stand_ins.iter().map(|it| (it.counted, missed(it))));
            for run in
                missed.chunk_by(|one, next| one.1 == next.1 && self.text.previous(next.0) == one.0)
            {
                let ((first, Some(op)), (last, _)) = (run[0], run[run.len() - 1]) else { continue };
                let chars = (first, last, self.text.following(last).next().map(|it| it.start));
                found
                    .push((op, Reformatting { attribute, value: self.value_of(op).into(), chars }));
            }
        }
        found
    }

    /// Whether a format came after the restoration that made a copy, and so was set by someone who had that before them.
    fn is_since_restoring(&self, format: Op, copy: Char) -> bool {
        let (graph, copying) = (&self.graph, self.graph.origin(copy).0);
        let earlier = std::iter::successors(Some(format), |&it| graph.prev(it));
        let mut same_act = earlier.take_while(|&it| {
            it >= copying && (self.format_of(it).is_some() || !graph.chars_of(it).is_empty())
        });
        format > copying && !same_act.any(|it| it == copying)
    }

    /// Where the text of some excluded edits is, by root. It has formats of its own, so a format of the
    /// words around it must be restored without covering it, or the copy that has taken its place.
    fn gaps(&self, edits: &[Piece]) -> BTreeMap<Char, Gaps> {
        let insertions = edits
            .iter()
            .filter(|it| matches!(it.effect(), Effect::Typed { .. } | Effect::Pasted { .. }));
        let mut gaps = BTreeMap::<Char, Gaps>::new();
        for Range { start, .. } in self.text.sort(insertions.flat_map(Piece::chars)) {
            let (root, end) = (self.root_of(start), self.position_of(start));
            let before = end.checked_sub(1).and_then(|at| self.char_at(root, at));
            let copy =
                before.map(|last| (last, self.graph.origin(last).1)).filter(|(last, copy)| {
                    let is_deleted =
                        self.text.visibility.word_with(start / 64, u64::MAX) >> (start % 64) & 1
                            == 0;
                    is_deleted
                        && copy.end == last + 1
                        && self.spell(&[copy.start]) == self.spell(&[start])
                });
            let from = copy.map_or(end, |(_, copy)| self.position_of(copy.start)) + 1;
            let known = gaps.entry(root).or_default().entry(end + 1).or_insert(from);
            *known = from.min(*known);
        }
        gaps
    }

    /// About how much must be read to find what an author's excluded edits would reformat.
    pub fn excluded_formatting_cost(&self, author: Key) -> usize {
        let edits = self.now().excluded_edits(author);
        let has_any = edits.iter().any(|it| self.format_of(it.first()).is_some());
        if has_any { self.catalogue.formats.len() } else { 0 }
    }
}

/// The values in `wanted`, some of them empty, over the slots where `present` has others.
fn differences<'a>(present: &'a Spans, wanted: &'a Spans) -> Vec<(Attribute, Range<u32>, &'a str)> {
    let value_at = |all: &'a Spans, attribute: Attribute, slot: u32| {
        let next =
            all.spans.partition_point(|it| (it.attribute, it.slots.end) <= (attribute, slot));
        let span =
            all.spans.get(next).filter(|it| it.attribute == attribute && it.slots.start <= slot);
        span.map_or("", |it| all.values[it.value].as_str())
    };
    let spans = present.spans.iter().chain(&wanted.spans);
    let edges =
        spans.flat_map(|it| [it.slots.start, it.slots.end].map(|slot| (it.attribute, slot)));
    let edges = BTreeSet::from_iter(edges);
    let mut found = Vec::<(Attribute, Range<u32>, &str)>::new();
    for (&(attribute, start), &(next, end)) in edges.iter().zip(edges.iter().skip(1)) {
        let value = value_at(wanted, attribute, start);
        if attribute != next || value == value_at(present, attribute, start) {
            continue;
        }
        let earlier = found.pop_if(|it| (it.0, it.1.end, it.2) == (attribute, start, value));
        found.push((attribute, earlier.map_or(start, |it| it.1.start)..end, value));
    }
    found
}

/// The parts of some slots that lie between gaps.
fn around(slots: Range<u32>, gaps: &Gaps) -> Vec<Range<u32>> {
    let (mut parts, mut start) = (Vec::new(), slots.start);
    for (&end, &from) in gaps.range(slots.start..).take_while(|it| *it.1 < slots.end) {
        parts.push(start..from);
        start = end;
    }
    parts.push(start..slots.end);
    parts.retain(|it| !it.is_empty());
    parts
}

impl Author<'_> {
    pub(in crate::dossier) fn reformat(&mut self, change: &Reformatting) -> Result<(), Refusal> {
        let (first, last, next) = change.chars;
        let span = Span { attribute: change.attribute, slots: 0..2, value: 0 };
        let spans = Spans { values: vec![change.value.clone()], spans: vec![span] };
        let chars = [Some(first), Some(last), next];
        self.sign_spans(self.dossier().root_of(first), &spans, |_, slot| chars[slot as usize])
    }
}
