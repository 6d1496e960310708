//! What restoring excluded work must sign again of its records about lines.

use std::collections::{BTreeMap, BTreeSet};

use super::LEAD;
use crate::{Char, Dossier, Format, Key};

/// The records that some people signed in vain.
pub(in crate::dossier) struct ExcludedRecords {
    /// Those about heads that count, by their author and the first shown character of their deletion.
    by_deletion: BTreeMap<(Key, Char), Vec<Format>>,
    /// The heads of the lines that they added above the first.
    leads: BTreeSet<Char>,
}

impl ExcludedRecords {
    pub fn of(dossier: &Dossier, authors: BTreeSet<Key>) -> Self {
        let (view, graph) = (dossier.now(), &dossier.graph);
        let mut found = Self { by_deletion: BTreeMap::new(), leads: BTreeSet::new() };
        for piece in authors
            .into_iter()
            .flat_map(|it| view.excluded_edits(it))
            .filter(|it| it.is_line_record())
        {
            let (op, author) = (piece.first(), graph.author(piece.first()));
            let Some(record) = dossier.format_of(op) else { continue };
            if record.value == LEAD && !view.counts(graph.origin(record.first).0) {
                found.leads.insert(record.first);
            } else if let Some(shown) = graph
                .piece(dossier.deletion_before(op))
                .chars()
                .find_map(|it| dossier.first_shown(&it))
            {
                found.by_deletion.entry((author, shown)).or_default().push(record.clone());
            }
        }
        found
    }

    /// Those that go with an author's deletion of some characters.
    pub fn of_deleting(&self, author: Key, chars: &[Char]) -> Vec<Format> {
        chars
            .iter()
            .filter_map(|&it| self.by_deletion.get(&(author, it)))
            .flatten()
            .cloned()
            .collect()
    }

    /// Whether a character is the hidden head of an excluded first line.
    pub fn is_lead(&self, char: Char) -> bool {
        self.leads.contains(&char)
    }
}
