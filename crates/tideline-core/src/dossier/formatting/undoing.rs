//! Taking back the formats that a choice gave to text which it kept.

use std::collections::BTreeSet;

use super::{Formats, Formatting, Replaced, Spans};
use crate::{Attribute, Char, Dossier, Format, Growth, Op, dossier::merge::lines::LEAD};

impl Dossier {
    /// The formats that would count if some had never been signed.
    pub(super) fn formats_without(&self, undone: &[Op]) -> Formats {
        let mut formats = self.formats.clone();
        undone.iter().for_each(|&it| formats.revise(self, it, false));
        formats
    }

    /// What to format in each document, by its root, so that it looks as if some formats had never been signed.
    /// Whatever has been formatted since stays, and so do the shown characters that are about to be `removed`.
    pub(in crate::dossier) fn plan_unformatting(
        &self,
        undone: &[Op],
        removed: &[Char],
    ) -> Vec<(Char, Spans)> {
        let (view, earlier) = (self.now(), self.formats_without(undone));
        let roots = undone.iter().filter_map(|&it| Some(self.root_of(self.format_of(it)?.first)));
        let plan = |root| {
            let removed = removed.iter().filter(|&&it| self.root_of(it) == root);
            let positions = BTreeSet::from_iter(removed.map(|&it| self.position_of(it)));
            let skipped = positions.into_iter().map(|at| Replaced { at, deleted: 1, inserted: 1 });
            let wanted = Formatting::from_formats(self, root, earlier.of(root))
                .spans(&view, std::slice::from_ref(&(0..u32::MAX)));
            (
                root,
                view.spans(root).differences(self.length(root), &Vec::from_iter(skipped), &wanted),
            )
        };
        BTreeSet::from_iter(roots).into_iter().map(plan).collect()
    }

    /// What gives a first line its old head back, given the records of lines that a choice signed from `start` on,
    /// and the characters that it `deleted`. Any other head that it hid is typed again, with its style.
    pub(in crate::dossier) fn plan_old_first_heads(
        &self,
        records: &[&Format],
        start: Op,
        deleted: &[Char],
    ) -> Vec<Format> {
        let deleted = BTreeSet::from_iter(deleted);
        let changes_first_head = |it: &&&Format| match self.graph.origin(it.first).0 < start {
            true => {
                it.attribute == Attribute::GONE
                    && it.first != self.root_of(it.first)
                    && !deleted.contains(&it.first)
            }
            false => it.value == LEAD,
        };
        let withdrawn = |it: &&Format| Format {
            first: it.first,
            last: it.first,
            growth: Growth::None,
            attribute: it.attribute,
            value: String::new(),
            replaces: None,
        };
        records.iter().filter(changes_first_head).map(withdrawn).collect()
    }

    /// Whether a format is the answer of someone who had seen another. One that a choice names is not: it only
    /// took back an earlier choice, which leaves the question open again.
    pub(in crate::dossier) fn overrules(&self, format: Op, other: Op) -> bool {
        self.had_seen(format, other) && !self.is_settled(format)
    }
}
