//! The formats of plain text that a command, or a choice in one's own words, puts into a document.
//!
//! Left alone it would take those of the character before it, so a figure that follows a struck one would be struck too.

use std::ops::Range;

use super::{Layer, OF_WORDS, Spans};
use crate::{Attribute, Char, Dossier};

impl Dossier {
    /// What to format so that text in some `slots` looks as all that it replaces at some `positions` did.
    /// It is struck out only if all that was, or if it replaces nothing and is within what is struck.
    pub fn formats_of_replacement(
        &self,
        root: Char,
        positions: Range<u32>,
        slots: Range<u32>,
    ) -> Spans {
        let mut spans = Spans::default();
        let splice = self.splice(root, positions.start, positions.len() as u32).ok();
        let Some(splice) = splice.filter(|_| !slots.is_empty()) else { return spans };
        let layers = OF_WORDS.map(|it| (it, Layer::new(&self.now(), root, it)));
        for (attribute, layer) in layers.into_iter().filter(|it| !it.1.is_unused()) {
            let inherited = layer.value_around(splice.anchor);
            let mut values = splice.deleted.iter().cloned().flatten().map(|it| layer.value_at(it));
            let wanted = match values.next() {
                Some(first) if values.all(|it| it == first) => first,
                _ if attribute != Attribute::STRIKE || inherited.is_empty() => inherited,
                Some(_) => "",
                None => self.char_at(root, positions.end).map_or("", |it| layer.value_at(it)),
            };
            if wanted != inherited {
                spans.set(attribute, slots.clone(), wanted);
            }
        }
        spans
    }
}
