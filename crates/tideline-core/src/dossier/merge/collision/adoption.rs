//! Changes that were not signed because a colleague had made them already, and that went with that colleague's work.
//!
//! An import finds that the document has one of its changes, and [adopts](crate::ClaimKind::Adoption) it. To type it
//! again would leave the colleague's comments and later edits on deleted text. If it is excluded, it is a
//! [loss](super::loss) of the importer's wording.

use std::collections::BTreeMap;

use super::{answers::Answers, change::Cells, inquiry::Inquiry, loss::Losses};
use crate::Op;

impl Inquiry<'_> {
    /// Adds each adoption here that an exclusion has undone. One that cannot be afforded to read is added too.
    pub fn add_lost_adoptions(&self, answers: &mut Answers, losses: &mut Losses) {
        let (stretch, graph) = (self.stretch, &self.stretch.dossier.graph);
        let mut adoptions = BTreeMap::<_, (Op, Vec<Cells>)>::new();
        for (cells, op) in &stretch.adoptions {
            let own = cells.start.max(self.own.start)..cells.end.min(self.own.end);
            if !own.is_empty() {
                adoptions.entry(graph.id(*op)).or_insert((*op, Vec::new())).1.push(own);
            }
        }
        if adoptions.is_empty() {
            return;
        }
        // Whoever restores excluded text, or deletes what came back, has dealt with it.
        let mut is_deleted = vec![false; stretch.chars.len()];
        for row in stretch.rows_in(&self.own).filter(|it| it.counts && it.deletes) {
            is_deleted[row.cells].fill(true);
        }
        let contributions = stretch.contributions(&self.own);
        for (adoption, adopted) in adoptions.into_values() {
            let sight = stretch.sight(adoption);
            if !sight.sees_excluded(&contributions) {
                continue;
            }
            let had = self.spend(self.reading_steps()).map(|()| sight.reading().cells);
            let is_undone = |cell: &usize| {
                let differs =
                    |had: &Vec<usize>| had.binary_search(cell).is_ok() != stretch.is_shown(*cell);
                !is_deleted[*cell] && had.as_ref().is_none_or(differs)
            };
            let mut undone = adopted.into_iter().flatten().filter(is_undone);
            let Some(first) = undone.next() else { continue };
            let is_retyped =
                !stretch.is_shown(first) && self.has_choice_in_hidden_text_of(adoption);
            if !is_retyped && !answers.cover([adoption; 2], first) {
                losses.add(adoption, first..undone.next_back().unwrap_or(first) + 1, first);
            }
        }
    }

    /// Whether a choice has settled the excluded text that an adoption names. What it typed may since have come
    /// between its mark and the rest of that text.
    fn has_choice_in_hidden_text_of(&self, adoption: Op) -> bool {
        let dossier = self.stretch.dossier;
        let ranges = dossier.claim_of(adoption).map_or(&[][..], |it| &it.ranges);
        let excluded = ranges.iter().filter(|it| !dossier.counts_char(it.start));
        let words = excluded
            .flat_map(|it| it.clone().step_by(64).map(|start| start..it.end.min(start + 64)));
        let words = Vec::from_iter(words);
        let mut marks = words.iter().flat_map(|it| dossier.collision_index.marks.at(it.clone()));
        self.spend(words.len()).is_some()
            && marks.any(|(_, mark)| dossier.is_settled(mark) && dossier.had_seen(mark, adoption))
    }
}
