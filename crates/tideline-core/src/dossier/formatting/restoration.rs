//! The formatting of hidden text, for the copy that brings it back. Excluded text is copied with the
//! formatting that it would have if its author counted.

use std::collections::{BTreeMap, BTreeSet};

use super::{Formats, Formatting, Spans, spans::Builder};
use crate::{Attribute, Author, Char, Dossier, Key, Op, Refusal};

/// Works out the formatting of copies, reading each author and document once.
pub(in crate::dossier) struct CopyFormatting<'a> {
    dossier: &'a Dossier,
    /// The people whose excluded formats are taken to count.
    authors: BTreeSet<Key>,
    /// The formats that are taken not to, since they are being undone.
    undone: Option<&'a [Op]>,
    /// The formats that count, by whether that is so.
    formats: BTreeMap<bool, Formats>,
    /// By root, and then likewise.
    formattings: BTreeMap<(Char, bool), Formatting>,
}

impl<'a> CopyFormatting<'a> {
    pub fn new(dossier: &'a Dossier) -> Self {
        Self::restoring(dossier, BTreeSet::new())
    }

    /// For copies of some people's excluded work, to which the formats of them all apply.
    pub fn restoring(dossier: &'a Dossier, authors: BTreeSet<Key>) -> Self {
        Self {
            dossier,
            authors,
            undone: None,
            formats: BTreeMap::new(),
            formattings: BTreeMap::new(),
        }
    }

    /// For copies that look as their originals would if some formats had never been signed.
    pub fn undoing(dossier: &'a Dossier, undone: &'a [Op]) -> Self {
        Self { undone: Some(undone), ..Self::new(dossier) }
    }

    /// What to set on a copy of `chars` that is put after `left`. Slot 0 is `left`, which has the
    /// style of the paragraph if the copy begins one.
    pub fn of(&mut self, left: Char, chars: &[Char]) -> Spans {
        let (dossier, root) = (self.dossier, self.dossier.root_of(left));
        let keys = [!self.authors.is_empty() || self.undone.is_some(), false];
        for key in keys {
            let formats = self.formats.entry(key).or_insert_with(|| {
                let mut formats =
                    dossier.formats_without(self.undone.filter(|_| key).unwrap_or_default());
                let authors = self.authors.iter().filter(|_| key);
                for piece in authors.flat_map(|&author| dossier.now().excluded_edits(author)) {
                    formats.revise(dossier, piece.first(), true);
                }
                formats
            });
            let work_out = || Formatting::from_formats(dossier, root, formats.of(root));
            self.formattings.entry((root, key)).or_insert_with(work_out);
        }
        let [wanted, present] = keys.map(|key| &self.formattings[&(root, key)]);

        let mut spans = Builder::default();
        for attribute in Attribute::all().filter(|it| wanted.is_set(*it) || present.is_set(*it)) {
            let value = |formatting: &Formatting, char| {
                formatting.in_force(dossier, attribute, char).map_or("", |op| dossier.value_of(op))
            };
            if attribute == Attribute::PARAGRAPH && value(wanted, left) != value(present, left) {
                spans.push_value(attribute, 0..1, value(wanted, left));
            }
            // The author's formats of what is beside the copy may be restored along with it.
            let inherits = [left, chars[0]].iter().any(|&char| !value(present, char).is_empty())
                || !value(wanted, left).is_empty();
            // A format that is given back to the text around the copy may cover it, and so may a line's style.
            let may_be_covered = |char| {
                self.undone.is_some()
                    && (attribute != Attribute::PARAGRAPH || dossier.is_head(char))
            };
            for (slot, &char) in (1..).zip(chars) {
                let value = value(wanted, char);
                if inherits || may_be_covered(char) || !value.is_empty() {
                    spans.push_value(attribute, slot..slot + 1, value);
                }
            }
        }
        spans.finish()
    }

    /// The style that the authors' formats give a head, before which a copy has been [planned](Self::of).
    pub fn style_of(&self, head: Char) -> &'a str {
        let formatting = self.formattings.get(&(self.dossier.root_of(head), true));
        let format =
            formatting.and_then(|it| it.in_force(self.dossier, Attribute::PARAGRAPH, head));
        format.map_or("", |it| self.dossier.value_of(it))
    }
}

impl Formatting {
    fn is_set(&self, attribute: Attribute) -> bool {
        self.segments.get(&attribute).is_some_and(|segments| !segments.is_empty())
    }
}

impl Author<'_> {
    /// Formats the last `length` characters that were inserted, as [`CopyFormatting::of`] said.
    pub(in crate::dossier) fn format_copy(
        &mut self,
        left: Char,
        length: u32,
        spans: &Spans,
    ) -> Result<(), Refusal> {
        let chars = [vec![left], self.last_inserted(length)].concat();
        let root = self.dossier().root_of(left);
        self.sign_spans(root, spans, |_, slot| chars.get(slot as usize).copied())
    }
}
