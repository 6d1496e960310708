//! What someone can take with them when they are removed.

use tideline_core::Dossier;

use super::find_document;
use crate::{Problem, Service, Viewed};

/// The passages of a document that this person wrote, in reading order: those that still show, and
/// those that only others have deleted.
pub async fn own_work(
    service: &Service,
    dossier: &str,
    document: String,
) -> Result<Viewed<Vec<String>>, Problem> {
    let me = service.peer.key();
    let read = move |dossier: &Dossier| {
        let (view, graph) = (dossier.now(), dossier.graph());
        let (mut passages, mut passage) = (Vec::new(), String::new());
        let deleters = view.deleters();
        let is_deleted_by_others = |char| {
            let by = Vec::from_iter(deleters.of(char));
            !by.is_empty() && !by.contains(&me)
        };
        for char in view.all_chars(find_document(&view, &document)?.root).flatten() {
            let (op, is_shown) = (graph.origin(char).0, view.shows(char));
            if graph.author(op) == me && (is_shown || view.counts(op) && is_deleted_by_others(char))
            {
                passage.extend(graph.chars(char..char + 1));
            } else if is_shown && !passage.is_empty() {
                passages.push(std::mem::take(&mut passage));
            }
        }
        if !passage.is_empty() {
            passages.push(passage);
        }
        Ok(passages)
    };
    service.view(dossier, read).await
}
