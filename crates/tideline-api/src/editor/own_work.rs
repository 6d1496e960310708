//! What someone can take with them when they are removed.

use axum::{
    Json,
    extract::{Path, State},
    response::Response,
};
use tideline_core::Dossier;

use super::find_document;
use crate::{Problem, Service};

/// The passages of a document that this person wrote and that still show, in reading order.
#[utoipa::path(get, path = "/api/dossiers/{dossier}/own-work/{document}",
    responses((status = OK, body = Vec<String>)))]
pub(super) async fn own_work(
    State(service): State<Service>,
    Path((dossier, document)): Path<(String, String)>,
) -> Result<Response, Problem> {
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
        Ok(Json(passages))
    };
    service.view(&dossier, read).await
}
