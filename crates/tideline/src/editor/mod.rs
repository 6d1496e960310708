//! What the editor in `web/` needs beyond the rest of the API, and the editor's own files.
//!
//! The browser holds no operations and no keys. It holds one document's text and a queue of edits,
//! and `protocol.rs` says how the two are kept in step with the peer.

mod answers;
mod apart;
mod bookmarks;
pub(crate) mod claimed_times;
mod comments;
mod comparison;
mod crossing;
mod drafts;
mod evidence;
pub(crate) mod excerpts;
mod filing;
mod formats;
mod history;
mod live;
mod marks;
mod markup;
mod mentions;
mod news;
mod outdated_copies;
mod overtaken_rows;
mod overtaken_sentences;
mod overtaking;
mod own_work;
mod presence;
mod protocol;
mod queue_history;
mod receipts;
mod redline;
mod resume;
pub(crate) mod session;
pub(crate) mod stints;
pub(crate) mod suggestions;
mod tokens;
mod unread;
mod unread_events;
mod unread_news;
mod unread_stages;
pub(crate) mod versions;
mod watching;
mod way_back;

pub(crate) use self::unread_news::unread_news;
pub use self::{
    answers::{Answer, Answered, answer},
    comments::{Commentary, Thread, remark, threads},
    comparison::Comparison,
    drafts::{Based, Draft, Redlined, draft, redlined},
    evidence::{Disclosure, evidence},
    filing::{Filing, deleted, file},
    history::{Version, comparison, position, version},
    live::Live,
    markup::{MarkedUp, Markup, mark_up},
    own_work::own_work,
    protocol::{Reply, Request},
    stints::{Reach, Stint, last_excluded, stints},
    suggestions::{
        Context, SavedSuggestion, Suggest, Suggestion, Suggestions, Within, suggest, suggestions,
    },
    unread::{MarkRead, Unread, mark_read, unread, unread_changes},
    versions::{NamedVersion, Versioning, change, named},
};

use std::ops::Range;

use tideline_core::{Char, Dossier, Op, View};

use crate::{Kind, Problem};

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
