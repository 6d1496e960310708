//! What someone can take with them when they are removed.

use std::mem::take;

use tideline_core::{Dossier, Log, graph::Effect};

use super::find_document;
use crate::{Problem, Service, Viewed};

/// The passages of a document that this person wrote: first those that still show, and then, under a
/// label, those that only others have deleted. Each kind is in reading order.
pub async fn own_work(
    service: &Service,
    dossier: &str,
    document: String,
) -> Result<Viewed<Vec<String>>, Problem> {
    let me = service.peer.key();
    let read = move |dossier: &Dossier| {
        let (view, graph) = (dossier.now(), dossier.graph());
        let deleters = view.deleters();
        let is_deleted_by_others = |char| {
            let by = Vec::from_iter(deleters.of(char));
            !by.is_empty() && !by.contains(&me)
        };
        let [mut shown, mut deleted] = <[Passages; 2]>::default();
        let root = find_document(&view, &document)?.root;
        let striking = dossier.striking(root);
        let is_struck = |char| striking.as_ref().is_some_and(|it| it(char));
        let mut is_own = vec![false; graph.char_count() as usize];
        for &branch in graph.branches_of(me, Log::Edits) {
            for piece in graph.pieces_on(branch, view.seqs(branch)) {
                if let Effect::Typed { chars, .. } | Effect::Pasted { chars, .. } = piece.effect() {
                    is_own[chars.start as usize..chars.end as usize].fill(true);
                }
            }
        }
        for char in view.all_chars(root).flatten() {
            let (is_own, is_shown) = (is_own[char as usize], view.shows(char));
            if is_shown || !is_own {
                deleted.end();
            } else if view.counts(graph.origin(char).0) && is_deleted_by_others(char) {
                deleted.add(graph.chars(char..char + 1), is_struck(char));
            }
            if is_shown && is_own {
                shown.add(graph.chars(char..char + 1), is_struck(char));
            } else if is_shown {
                shown.end();
            }
        }
        let deleted = deleted.finish().map(|it| format!("[Deleted by a colleague] {it}"));
        Ok(shown.finish().chain(deleted).collect())
    };
    service.view(dossier, read).await
}

#[derive(Default)]
struct Passages {
    ended: Vec<String>,
    last: String,
    /// Whether that ends in struck words, which stand under a label of their own.
    is_struck: bool,
}

impl Passages {
    fn add(&mut self, letters: impl IntoIterator<Item = char>, is_struck: bool) {
        if std::mem::replace(&mut self.is_struck, is_struck) != is_struck {
            self.last += if is_struck { "[Struck out: " } else { "]" };
        }
        self.last.extend(letters);
    }

    fn end(&mut self) {
        self.add([], false);
        if !self.last.is_empty() {
            self.ended.push(take(&mut self.last));
        }
    }

    fn finish(mut self) -> impl Iterator<Item = String> {
        self.end();
        self.ended.into_iter()
    }
}
