//! What someone can take with them when they are removed.

use tideline_core::Dossier;

use super::find_document;
use crate::{Problem, Service, Viewed};

/// The passages of a document that this person wrote and that still show, in reading order.
pub async fn own_work(
    service: &Service,
    dossier: &str,
    document: String,
) -> Result<Viewed<Vec<String>>, Problem> {
    let me = service.peer.key();
    let read = move |dossier: &Dossier| {
        let (view, graph) = (dossier.now(), dossier.graph());
        let (mut passages, mut passage) = (Vec::new(), String::new());
        for char in view.shown_chars(find_document(&view, &document)?.root).flatten() {
            if graph.author(graph.origin(char).0) == me {
                passage.extend(graph.chars(char..char + 1));
            } else if !passage.is_empty() {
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
