//! What an honest author signs so that others can tell which formats an edit of the text had seen, and
//! which text a format had seen. [`unseen_text`](super::unseen_text) and [`left_behind`](super::left_behind) ask that.

use std::collections::BTreeSet;

use super::left_behind::OF_WORDS;
use crate::{Attribute, Char, Dossier, Edit, Recorder};

impl Recorder {
    /// The records to sign before some formats in the document with this root.
    pub(super) fn before_formatting(
        &mut self,
        dossier: &Dossier,
        root: Char,
        attributes: BTreeSet<Attribute>,
    ) -> Vec<Edit> {
        // Otherwise nothing would tell a format that spans the place of a cut from one that met the cut.
        if attributes.iter().any(|it| *it == Attribute::PARAGRAPH || OF_WORDS.contains(it)) {
            return self.record_all(dossier);
        }
        self.records_of_formats(dossier, root, attributes)
    }

    /// The records of formats to sign before typing some text in the document with this root, or deleting any.
    pub(in crate::dossier) fn before_editing_formatted(
        &mut self,
        dossier: &Dossier,
        root: Char,
        (deletes, text): (bool, &str),
    ) -> Vec<Edit> {
        let of_words = OF_WORDS.into_iter().filter(|&it| deletes || it == Attribute::STRIKE);
        let changes_lines = deletes || text.contains('\n');
        let of_paragraphs =
            [Attribute::PARAGRAPH, Attribute::SEAM].into_iter().filter(|_| changes_lines);
        self.records_of_formats(dossier, root, of_words.chain(of_paragraphs))
    }

    fn records_of_formats(
        &mut self,
        dossier: &Dossier,
        root: Char,
        attributes: impl IntoIterator<Item = Attribute>,
    ) -> Vec<Edit> {
        let counted = dossier.formats.of(root);
        self.records_of(dossier, attributes.into_iter().flat_map(|it| counted.last_on_branches(it)))
    }
}
