//! Whether plain text that a command, or a choice in one's own words, puts into a document is struck out.
//!
//! Left alone it would look like the character before it, so a figure that follows a struck one would be struck too.

use std::ops::Range;

use super::{Layer, Spans};
use crate::{Attribute, Char, Dossier};

impl Dossier {
    /// Whether anything was ever struck out in a document. If so, planning a replacement reads all its strikings.
    pub fn has_striking(&self, root: Char) -> bool {
        !Layer::new(&self.now(), root, Attribute::STRIKE).is_unused()
    }

    /// What to format so that text in some `slots` is struck out only if all that it replaces at some
    /// `positions` was, or if it replaces nothing and is within what is struck.
    pub fn formats_of_replacement(
        &self,
        root: Char,
        positions: Range<u32>,
        slots: Range<u32>,
    ) -> Spans {
        let (mut spans, layer) =
            (Spans::default(), Layer::new(&self.now(), root, Attribute::STRIKE));
        if !slots.is_empty()
            && !layer.is_unused()
            && let Ok(splice) = self.splice(root, positions.start, positions.len() as u32)
        {
            let inherited = layer.value_around(splice.anchor);
            let mut values = splice.deleted.iter().cloned().flatten().map(|it| layer.value_at(it));
            let wanted = match values.next() {
                Some(first) if values.all(|it| it == first) => first,
                None if !inherited.is_empty() => {
                    self.char_at(root, positions.end).map_or("", |it| layer.value_at(it))
                }
                _ => "",
            };
            if wanted != inherited {
                spans.set(Attribute::STRIKE, slots, wanted);
            }
        }
        spans
    }
}
