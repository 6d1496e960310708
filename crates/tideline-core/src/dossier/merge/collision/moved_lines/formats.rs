//! Styles and formats that a colleague gave to some lines while they were being moved.
//!
//! A choice of that colleague's wording brings them along. Where they changed no word, each is a dispute of
//! its own, which lasts until someone who has seen it formats the copy.

use std::collections::BTreeMap;

use super::{Inquest, Note, merging::Line};
use crate::{
    Attribute, Char, Dossier, Op, RivalFormats,
    dossier::formatting::{Layers, OF_WORDS},
};

/// A format that a copy lacks.
pub(super) struct Missed {
    pub attribute: Attribute,
    pub format: Op,
    /// The format that the copy has instead.
    own: Option<Op>,
}

impl Dossier {
    /// Adds the parts of moved lines that lack a format which was given to them where they were, to those that
    /// have been `found` for sentences. Each comes after the root of its document. None is left in lines that
    /// lack a colleague's words too, since one choice settles both.
    pub(in crate::dossier) fn add_formats_of_moved_lines<'a>(
        &'a self,
        found: &mut Vec<(Char, RivalFormats<'a>)>,
    ) {
        let of_lines = self.read_moved_lines(|it| it.disputes()).concat();
        let starts = |(root, it): &(Char, RivalFormats)| (*root, it.attribute, it.slots.start);
        let ends = BTreeMap::from_iter(of_lines.iter().map(|it| (starts(it), it.1.slots.end)));
        found.retain(|(root, it)| {
            let nearest = ends
                .range((*root, it.attribute, 0)..(*root, it.attribute, it.slots.end))
                .next_back();
            nearest.is_none_or(|(_, &end)| end <= it.slots.start)
        });
        found.extend(of_lines);
        if !found.is_empty() {
            let stale = self.read_moved_lines(|it| it.collision()).into_iter();
            let stale = BTreeMap::from_iter(
                stale.map(|it| ((it.root, it.positions.start), it.positions.end)),
            );
            found.retain(|(root, it)| {
                let nearest = stale.range((*root, 0)..=(*root, it.slots.start)).next_back();
                nearest.is_none_or(|(_, &end)| end + 1 < it.slots.end)
            });
        }
    }

    /// What the copy in a slot lacks of the formats of its original, which the note of a move had cut.
    pub(super) fn missed_formats(
        &self,
        layers: &mut Layers,
        note: &Note,
        (root, slot): (Char, u32),
        original: Char,
    ) -> Vec<Missed> {
        let is_head = self.letter(original) == '\n';
        let attributes = if is_head { &[Attribute::PARAGRAPH][..] } else { &OF_WORDS };
        let missed = attributes.iter().filter_map(|&attribute| {
            let format =
                layers.format_at(attribute, original).filter(|&it| note.is_crossed_by(self, it))?;
            // A format also covers text that was typed inside it unseen, which was not given it.
            let is_meant = attribute == Attribute::STRIKE
                || self.had_seen(format, self.graph.origin(original).0)
                || original == self.root_of(original);
            let copy = layers.char_in_slot(root, slot)?;
            let own = layers.format_at(attribute, copy);
            // The paste restates what its author had cut, though they may have heard more by then.
            let is_ruling = |own| self.overrules(own, format) && !self.graph.reaches(note.op, own);
            let differs = own.map_or("", |it| self.value_of(it)) != self.value_of(format);
            (is_meant && differs && !own.is_some_and(is_ruling)).then_some(Missed {
                attribute,
                format,
                own,
            })
        });
        missed.collect()
    }
}

impl<'a> Inquest<'a, '_> {
    fn disputes(&mut self) -> Option<Vec<(Char, RivalFormats<'a>)>> {
        let (dossier, note, mut is_formatted) = (self.dossier, self.note.clone(), false);
        let ends = note.ends(dossier);
        for attribute in OF_WORDS.into_iter().chain([Attribute::PARAGRAPH]) {
            let mut formats = self.layers.of(attribute, ends[1]).formats_over(ends);
            self.trail.spend(formats.len())?;
            is_formatted |= formats.any(|it| note.is_crossed_by(dossier, it));
        }
        let source = is_formatted.then(|| self.source())??;
        let (root, lines) = self.find_copies(source)?;
        let mut found = Vec::<RivalFormats>::new();
        let mut open = Vec::<RivalFormats>::new();
        let mut above = 0..0;
        for line in &lines {
            for (slot, original) in line.originals() {
                self.trail.spend(1)?;
                for Missed { attribute, format, own } in
                    dossier.missed_formats(self.layers, &note, (root, slot), original)
                {
                    if self.was_settled_on_the_way(line, original, attribute, format)? {
                        continue;
                    }
                    let side = |value, op| (value, vec![dossier.graph.author(op)]);
                    let present =
                        side(own.map_or("", |it| dossier.value_of(it)), own.unwrap_or(note.op));
                    let values = vec![present, side(dossier.value_of(format), format)];
                    let earlier = open.extract_if(.., |it| it.attribute == attribute).next();
                    // Neighbouring letters with one dispute are settled together, and so are neighbouring lines.
                    let is_style = attribute == Attribute::PARAGRAPH;
                    let goes_on = |it: &RivalFormats| {
                        let follows = is_style && above == (it.slots.end - 1..slot);
                        (it.slots.end == slot || follows) && it.values == values
                    };
                    let start =
                        earlier.as_ref().filter(|it| goes_on(it)).map_or(slot, |it| it.slots.start);
                    found.extend(earlier.filter(|it| !goes_on(it)));
                    open.push(RivalFormats { attribute, slots: start..slot + 1, values });
                }
            }
            above = line.slots.clone();
        }
        Some(found.into_iter().chain(open).map(|it| (root, it)).collect())
    }

    /// Whether someone who had seen a format of a character formatted a copy of it, which was then moved on.
    fn was_settled_on_the_way(
        &mut self,
        line: &Line,
        char: Char,
        attribute: Attribute,
        format: Op,
    ) -> Option<bool> {
        // A line's head is no part of its copy, so it is found from the first letter.
        let first = line.letters[1..].iter().find(|it| it.typing.is_none());
        let first = first.filter(|_| char == line.letters[0].char).map(|it| it.char);
        let copies = self.trail.copies_of(first.unwrap_or(char))?.into_iter().skip(1);
        let copies = copies.map(|it| it - u32::from(first.is_some()));
        let mut formats = copies.filter_map(|it| self.layers.format_at(attribute, it));
        let (dossier, note) = (self.dossier, self.note.op);
        Some(formats.any(|it| dossier.overrules(it, format) && !dossier.graph.reaches(note, it)))
    }
}
