//! Keeping the settings in force, the formats and the directory in step with the verdicts and the text.

use std::{collections::BTreeSet, ops::Range};

use super::{Dossier, catalogue::is_notable};
use crate::{
    Edit, Op, Setting,
    graph::{BranchId, Effect},
};

/// The edits whose verdicts changed, or which an admin seat began or ceased to cover.
pub(super) type Revised = Vec<(BranchId, Range<u32>)>;

impl Dossier {
    /// As [`Dossier::reindex`], for suggestions. That comes first, since it can hide and show text.
    pub(super) fn review_suggestions(&mut self, indexed: usize, revised: &Revised) {
        let Self { graph, catalogue, notable, verdicts, review, text, .. } = self;
        if catalogue.reviewing.len() == 0 {
            return;
        }
        let revised = revised.iter().flat_map(|(id, seqs)| graph.pieces_on(*id, seqs.clone()));
        let added = (indexed..notable.len()).map(|nth| graph.piece(notable[nth]));
        let ops = added.chain(revised).filter_map(|piece| match piece.effect() {
            Effect::Edit(Edit::Suggest(_) | Edit::Answer(_) | Edit::Rely(_)) => Some(piece.first()),
            _ => None,
        });
        let verdicts = ops.map(|op| (op, verdicts.counts(graph, op)));
        review.revise((graph, catalogue), verdicts, &mut text.visibility);
    }

    /// Takes account of the notable operations after the first so many, revised verdicts, and
    /// `documents` whose text has changed. It reads no other kind of operation, since a load cannot.
    pub(super) fn reindex(
        &mut self,
        indexed: usize,
        revised: Revised,
        mut documents: BTreeSet<Op>,
    ) {
        let mut formats = std::mem::take(&mut self.formats);
        let (mut settings, view) = (std::mem::take(&mut self.settings), self.now());
        let revised = revised.into_iter().flat_map(|(id, seqs)| self.graph.pieces_on(id, seqs));
        let added = (indexed..self.notable.len()).map(|nth| self.graph.piece(self.notable[nth]));
        for piece in added.chain(revised.filter(|piece| is_notable(&piece.effect()))) {
            let op = piece.first();
            match piece.effect() {
                Effect::NewDocument { .. } => _ = documents.insert(op),
                Effect::Edit(Edit::Set { setting, .. }) => {
                    settings.revise(&self.graph, &self.catalogue, op, view.takes_effect(op));
                    if let Setting::DocumentName(document, _)
                    | Setting::DocumentDeleted(document, _) = *setting
                    {
                        documents.insert(document);
                    }
                }
                Effect::Edit(Edit::Format(_)) => formats.revise(self, op, view.counts(op)),
                _ => {}
            }
        }
        (self.settings, self.formats) = (settings, formats);

        let (mut directory, view) = (std::mem::take(&mut self.directory), self.now());
        for document in documents {
            let is_listed = view.document_exists(document) && !view.is_deleted(document);
            let name = is_listed.then(|| view.document_name(self.graph.chars_of(document).start));
            directory.revise(document, self.graph.id(document), name);
            if view.counts(document) {
                directory.excluded.remove(&document);
            } else {
                directory.excluded.insert(document);
            }
        }
        self.directory = directory;
    }
}
