//! What someone can take with them when they are removed.

use std::mem::take;

use tideline_core::Dossier;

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
        for char in view.all_chars(find_document(&view, &document)?.root).flatten() {
            let (op, is_shown) = (graph.origin(char).0, view.shows(char));
            let is_own = graph.author(op) == me;
            if is_shown || !is_own {
                deleted.end();
            } else if view.counts(op) && is_deleted_by_others(char) {
                deleted.last.extend(graph.chars(char..char + 1));
            }
            if is_shown && is_own {
                shown.last.extend(graph.chars(char..char + 1));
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
}

impl Passages {
    fn end(&mut self) {
        if !self.last.is_empty() {
            self.ended.push(take(&mut self.last));
        }
    }

    fn finish(mut self) -> impl Iterator<Item = String> {
        self.end();
        self.ended.into_iter()
    }
}
