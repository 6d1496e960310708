//! One attribute of one document, for asking about single characters and places.

use std::{cell::OnceCell, collections::BTreeMap};

use super::{
    boundary::Boundary,
    index::Ranked,
    sweep::{Segment, sweep_with_removals},
};
use crate::{Anchor, Attribute, Char, Dossier, Op, View};

/// The formats of one attribute that are in force in one version, those that remove it included. They are
/// worked out when they are first asked for.
pub(in crate::dossier) struct Layer<'a> {
    dossier: &'a Dossier,
    root: Char,
    attribute: Attribute,
    formats: Ranked,
    segments: OnceCell<Vec<Segment>>,
}

impl<'a> Layer<'a> {
    pub fn new(view: &View<'a>, root: Char, attribute: Attribute) -> Self {
        Self::of(view.dossier, root, view.formats().of(root), attribute)
    }

    /// The layer that some formats would make, whether they count or not.
    pub(super) fn of(
        dossier: &'a Dossier,
        root: Char,
        formats: Ranked,
        attribute: Attribute,
    ) -> Self {
        Self { dossier, root, attribute, formats, segments: OnceCell::new() }
    }

    /// Whether the attribute has never been set or removed.
    pub fn is_unused(&self) -> bool {
        self.formats.ascending(self.attribute).next().is_none()
    }

    /// All its formats, in force or not, by rank.
    pub fn all_formats(&self) -> impl Iterator<Item = Op> {
        self.formats.ascending(self.attribute)
    }

    /// The formats that are in force anywhere, in reading order.
    pub fn formats(&self) -> impl Iterator<Item = Op> {
        self.segments().iter().map(|it| it.format)
    }

    /// The format that is in force at a character, shown or not.
    pub fn format_at(&self, char: Char) -> Option<Op> {
        in_force(self.dossier, self.segments(), char)
    }

    /// Its value, which is empty if there is none.
    pub fn value_at(&self, char: Char) -> &'a str {
        self.format_at(char).map_or("", |it| self.dossier.value_of(it))
    }

    /// The format that would be in force at text which is hung at an anchor.
    pub fn format_around(&self, anchor: Anchor) -> Option<Op> {
        let (dossier, segments) = (self.dossier, self.segments());
        let is_passed = |it: Boundary| it.order(dossier) < Boundary::at(anchor).order(dossier);
        let segment = segments.get(segments.partition_point(|it| is_passed(it.end)))?;
        is_passed(segment.start).then_some(segment.format)
    }

    /// Its value, which is empty if there is none.
    pub fn value_around(&self, anchor: Anchor) -> &'a str {
        self.format_around(anchor).map_or("", |it| self.dossier.value_of(it))
    }

    /// The segments that meet the text from one character to another, shown or not.
    pub(super) fn segments_over(&self, [first, last]: [Char; 2]) -> &[Segment] {
        let (dossier, all) = (self.dossier, self.segments());
        let [from, to] =
            [Boundary::Before(first), Boundary::After(last)].map(|it| it.order(dossier));
        let later = &all[all.partition_point(|it| it.end.order(dossier) <= from)..];
        &later[..later.partition_point(|it| it.start.order(dossier) < to)]
    }

    /// The formats of those.
    pub fn formats_over(&self, ends: [Char; 2]) -> impl ExactSizeIterator<Item = Op> {
        self.segments_over(ends).iter().map(|it| it.format)
    }

    pub(super) fn segments(&self) -> &[Segment] {
        self.segments.get_or_init(|| {
            sweep_with_removals(self.dossier, self.root, self.formats.ascending(self.attribute))
        })
    }
}

/// Every layer of every document, each of which is worked out at most once.
pub(in crate::dossier) struct Layers<'a> {
    dossier: &'a Dossier,
    known: BTreeMap<(Char, Attribute), Layer<'a>>,
    /// The head of each document's first line, by its root.
    first_heads: BTreeMap<Char, Char>,
}

impl<'a> Layers<'a> {
    pub fn new(dossier: &'a Dossier) -> Self {
        Self { dossier, known: BTreeMap::new(), first_heads: BTreeMap::new() }
    }

    /// That of an attribute in the document of a character.
    pub fn of(&mut self, attribute: Attribute, char: Char) -> &Layer<'a> {
        let root = self.dossier.root_of(char);
        self.known
            .entry((root, attribute))
            .or_insert_with(|| Layer::new(&self.dossier.now(), root, attribute))
    }

    /// As [`Dossier::char_in_slot`], which would sweep two layers each time for the first.
    pub fn char_in_slot(&mut self, root: Char, slot: u32) -> Option<Char> {
        let first_head = || self.dossier.now().first_head(root);
        match slot.checked_sub(1) {
            Some(position) => self.dossier.char_at(root, position),
            None => Some(*self.first_heads.entry(root).or_insert_with(first_head)),
        }
    }

    pub fn format_at(&mut self, attribute: Attribute, char: Char) -> Option<Op> {
        self.of(attribute, char).format_at(char)
    }

    pub fn value_at(&mut self, attribute: Attribute, char: Char) -> &'a str {
        self.of(attribute, char).value_at(char)
    }
}

/// The format of the segment that holds a character.
pub(super) fn in_force(dossier: &Dossier, segments: &[Segment], char: Char) -> Option<Op> {
    let is_reached = |it: Boundary| it.order(dossier) <= Boundary::Before(char).order(dossier);
    let segment = segments.get(segments.partition_point(|it| is_reached(it.end)))?;
    is_reached(segment.start).then_some(segment.format)
}

impl Dossier {
    /// A function that says whether a character of a document, shown or not, is struck out; unless none ever was.
    pub fn striking(&self, root: Char) -> Option<impl Fn(Char) -> bool> {
        let layer = Layer::new(&self.now(), root, Attribute::STRIKE);
        (!layer.is_unused()).then_some(move |char| !layer.value_at(char).is_empty())
    }
}
