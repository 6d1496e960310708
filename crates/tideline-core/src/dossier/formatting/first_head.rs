//! Which character holds the style of a document's first line.
//!
//! It is the root until that line is dropped, or another is added above it. From then on it is the hidden
//! newline that is recorded as the [`LEAD`].

use super::{index::Ranked, layer::in_force, sweep::sweep};
use crate::{Attribute, Char, View, dossier::merge::lines::LEAD};

impl View<'_> {
    /// The head of the first line of the document with this root.
    pub fn first_head(&self, root: Char) -> Char {
        self.formats().of(root).first_head(self, root)
    }

    /// The head that the first line would have if it began with this character, or were all there is and blank.
    pub(in crate::dossier) fn head_before(&self, root: Char, first: Option<Char>) -> Char {
        // A colleague may have added a line above it since.
        let dossier = self.dossier;
        let before = first
            .filter(|_| self.is_present())
            .and_then(|it| dossier.char_at(root, dossier.position_of(it).checked_sub(1)?));
        let head = before.filter(|&it| dossier.is_newline(it));
        head.unwrap_or_else(|| self.formats().of(root).lead_before(self, root, || first))
    }
}

impl Ranked {
    pub(super) fn first_head(&self, view: &View, root: Char) -> Char {
        self.lead_before(view, root, || match view.is_present() {
            true => view.dossier.char_at(root, 0),
            false => view.shown_chars(root).next().map(|it| it.start),
        })
    }

    /// The last lead before the first character whose line has not been dropped, or else the root.
    fn lead_before(&self, view: &View, root: Char, first: impl Fn() -> Option<Char>) -> Char {
        let dossier = view.dossier;
        if self.ascending(Attribute::SEAM).all(|it| dossier.value_of(it) != LEAD) {
            return root;
        }
        let end = first().map_or(u64::MAX, |it| dossier.text.address(it));
        let [gone, seams] =
            [Attribute::GONE, Attribute::SEAM].map(|it| sweep(dossier, root, self.ascending(it)));
        let is_lead = |&char: &Char| {
            dossier.text.address(char) < end
                && dossier.is_head(char)
                && view.counts(dossier.graph.origin(char).0)
                && in_force(dossier, &seams, char).is_some_and(|it| dossier.value_of(it) == LEAD)
                && !in_force(dossier, &gone, char).is_some_and(|it| dossier.drops(it, char))
        };
        let mut firsts = seams.iter().filter_map(|it| Some(dossier.format_of(it.format)?.first));
        firsts.rfind(is_lead).unwrap_or(root)
    }
}
