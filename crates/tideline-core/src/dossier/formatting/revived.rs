//! Words that were typed inside struck text while a colleague undid that striking.
//!
//! Their typist saw them struck out, and the colleague never saw them, so nobody chose that they stand.

use std::collections::BTreeSet;

use super::boundary::{Boundary, Slots};
use crate::{Attribute, Char, Dossier, Op, limits};

/// The strikings and undoings that cover each slot of a document, for a reader who only goes forward.
pub(super) struct Layers<'a> {
    dossier: &'a Dossier,
    /// The slots ahead at which a format begins or ends, the nearest last, each with its rank.
    edges: Vec<(u32, usize, Op)>,
    open: BTreeSet<(usize, Op)>,
}

impl<'a> Layers<'a> {
    pub fn of(dossier: &'a Dossier, root: Char, slots: &Slots) -> Self {
        let mut edges = Vec::new();
        for (rank, op) in dossier.formats.of(root).ascending(Attribute::STRIKE).enumerate() {
            let Some(format) = dossier.format_of(op) else { continue };
            let Some(end) = Boundary::end_of(format, dossier, root) else { continue };
            edges.extend([Boundary::Before(format.first), end].map(|it| (slots.at(it), rank, op)));
        }
        edges.sort_unstable_by(|one, other| other.cmp(one));
        Self { dossier, edges, open: BTreeSet::new() }
    }

    /// The striking inside which the character in a slot was knowingly typed, unless someone who had
    /// seen the character has struck it or revived it since.
    pub fn striking_around(&mut self, (slot, char): (u32, Char)) -> Option<Op> {
        while let Some((_, rank, op)) = self.edges.pop_if(|it| it.0 <= slot) {
            if !self.open.remove(&(rank, op)) {
                self.open.insert((rank, op));
            }
        }
        let dossier = self.dossier;
        let mut foremost = self.open.iter().rev().take(limits::SIDES).map(|it| it.1);
        let known = foremost.find(|&it| !dossier.is_apart_from(it, char))?;
        let is_striking = !dossier.value_of(known).is_empty();
        (is_striking && dossier.had_seen(dossier.graph.origin(char).0, known)).then_some(known)
    }
}
