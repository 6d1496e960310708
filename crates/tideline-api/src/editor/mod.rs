//! What the editor in `web/` needs beyond the rest of the API, and the editor's own files.
//!
//! The browser holds no operations and no keys. It holds one document's text and a queue of edits,
//! and [`protocol`] says how the two are kept in step with the peer.

mod apart;
mod assets;
mod bookmarks;
pub(crate) mod claimed_times;
mod comments;
mod comparison;
mod crossing;
mod evidence;
mod filing;
mod formats;
mod history;
mod live;
mod marks;
mod news;
mod overtaken_rows;
mod overtaken_sentences;
mod own_work;
mod presence;
mod protocol;
mod queue_history;
mod receipts;
mod redline;
mod resume;
mod search;
mod session;
mod stints;
mod unread;
mod unread_events;
mod versions;
mod watching;

use std::ops::Range;

pub(crate) use assets::pages;
use axum::Extension;
use tideline_core::{Char, Dossier, Op, View};
use utoipa_axum::{router::OpenApiRouter, routes};

use crate::{Kind, Problem, Service};

pub(crate) fn routes() -> OpenApiRouter<Service> {
    OpenApiRouter::new()
        .routes(routes!(live::live))
        .layer(Extension(session::Writers::default()))
        .routes(routes!(filing::deleted, filing::file))
        .routes(routes!(comments::threads, comments::remark))
        .routes(routes!(search::search))
        .routes(routes!(versions::named, versions::change))
        .routes(routes!(history::version))
        .routes(routes!(history::comparison))
        .routes(routes!(evidence::evidence))
        .routes(routes!(unread::unread, unread::mark_read))
        .routes(routes!(unread::unread_changes))
        .routes(routes!(own_work::own_work))
        .routes(routes!(stints::stints))
        .routes(routes!(stints::last_excluded))
}

/// Finds a document by its id, which survives a renaming as its name does not. It may be deleted:
/// someone can have been in the middle of a sentence.
fn find_document(view: &View, id: &str) -> Result<tideline_core::Document, Problem> {
    let missing = || Kind::NotFound.because("that document is gone", "choose another");
    id.parse().ok().and_then(|id| view.document_with_id(id)).ok_or_else(missing)
}

/// The dossier as it was when this peer held only its first `operations`.
fn view_after(dossier: &Dossier, operations: u32) -> View<'_> {
    let graph = dossier.graph();
    if operations >= graph.end().0 {
        return dossier.now();
    }
    dossier.at(graph.before(Op(operations.max(1))))
}

/// The shown character before a position in the present text, or the root at the very start.
fn char_before(dossier: &Dossier, root: Char, position: u32) -> Char {
    position.checked_sub(1).and_then(|before| dossier.char_at(root, before)).unwrap_or(root)
}

/// The position just after a character, which may be hidden.
fn position_after(dossier: &Dossier, char: Char) -> u32 {
    dossier.position_of(char) + u32::from(dossier.now().shows(char))
}

/// As much of `range` as `chars` has.
fn slice(chars: &[char], range: Range<usize>) -> String {
    chars[range.start.min(chars.len())..range.end.min(chars.len())].iter().collect()
}

/// The text of a document as characters, which can be sliced by position.
fn chars_of(view: &View, root: Char) -> Vec<char> {
    let mut text = Vec::new();
    view.shown_chars(root).for_each(|chars| text.extend(view.graph().chars(chars)));
    text
}
