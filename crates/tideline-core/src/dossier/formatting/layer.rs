//! One attribute of one document, for asking about single characters and places.

use std::cell::OnceCell;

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
        Self {
            dossier: view.dossier,
            root,
            attribute,
            formats: view.formats().of(root),
            segments: OnceCell::new(),
        }
    }

    /// Whether the attribute has never been set or removed.
    pub fn is_unused(&self) -> bool {
        self.formats.ascending(self.attribute).next().is_none()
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

    fn segments(&self) -> &[Segment] {
        self.segments.get_or_init(|| {
            sweep_with_removals(self.dossier, self.root, self.formats.ascending(self.attribute))
        })
    }
}

/// The format of the segment that holds a character.
pub(super) fn in_force(dossier: &Dossier, segments: &[Segment], char: Char) -> Option<Op> {
    let is_reached = |it: Boundary| it.order(dossier) <= Boundary::Before(char).order(dossier);
    let segment = segments.get(segments.partition_point(|it| is_reached(it.end)))?;
    is_reached(segment.start).then_some(segment.format)
}
