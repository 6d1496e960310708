//! What has changed since this person last looked: by colleagues' edits, and by removals.

use std::collections::{BTreeMap, BTreeSet};

use axum::{
    Json,
    extract::{Path, State},
    http::StatusCode,
    response::Response,
};
use serde::{Deserialize, Serialize};
use tideline_core::{
    Char, Dossier, Edit, Key, Op, Setting, View,
    graph::{Cut, Effect, Graph, Piece},
};
use utoipa::ToSchema;

use super::{
    bookmarks::{Bookmark, Bookmarks},
    find_document,
    history::{self, Comparison},
    view_after,
};
use crate::{Kind, Person, Problem, Service, lookup, service::spell};

/// The page lists no more remarks on one document than a person would read.
const LISTED_REMARKS: usize = 50;

#[derive(Serialize, ToSchema)]
pub(super) struct Unread {
    /// Names the version that this describes, so that nothing later is marked as read unseen.
    version: String,
    /// By name.
    documents: Vec<UnreadDocument>,
}

#[derive(Serialize, ToSchema)]
struct UnreadDocument {
    id: String,
    name: String,
    /// Whether this person has never marked it as read while it was listed, and did not make it.
    is_new: bool,
    /// Whether it is no longer listed.
    is_deleted: bool,
    /// What it was called, if that has changed.
    former_name: Option<String>,
    /// Those whose work in it has begun to count.
    authors: Vec<Person>,
    /// Those whose work in it has ceased to count.
    excluded: Vec<Person>,
    /// The new or reworded comments and replies, with those that mention this person first.
    remarks: Vec<UnreadRemark>,
    /// How many more there are than can be listed.
    unlisted_remarks: usize,
}

#[derive(Serialize, ToSchema)]
struct UnreadRemark {
    author: Person,
    text: String,
    /// Where its thread is in the present text.
    at: u32,
    mentions_you: bool,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct MarkRead {
    /// The `version` that was read.
    version: String,
    /// The id of the one document that was. By default, all.
    document: Option<String>,
}

/// Whose edits of one document count in only one of two versions.
#[derive(Default)]
struct Activity {
    authors: BTreeSet<Key>,
    excluded: BTreeSet<Key>,
    /// The new and the reworded remarks, each with the character at which its thread begins.
    remarks: BTreeSet<(Op, Char)>,
}

/// The documents that have changed since they were last marked as read.
#[utoipa::path(get, path = "/api/dossiers/{dossier}/unread",
    responses((status = OK, body = Unread)))]
pub(super) async fn unread(
    State(service): State<Service>,
    Path(dossier): Path<String>,
) -> Result<Response, Problem> {
    let (me, records) = (service.peer.key(), service.records(&dossier).await?);
    let list = move |dossier: &Dossier| {
        let graph = dossier.graph();
        let last = graph.end().0.checked_sub(1).map(Op);
        Ok(Json(Unread {
            version: last.map(|op| spell(&graph.name(op))).unwrap_or_default(),
            documents: survey(dossier, me, &Bookmarks::load(&records), graph.end()),
        }))
    };
    service.view(&dossier, list).await
}

/// How one document has changed, from when it was last marked as read until a version.
#[utoipa::path(get, path = "/api/dossiers/{dossier}/unread/{document}/{until}",
    responses((status = OK, body = Comparison)))]
pub(super) async fn unread_changes(
    State(service): State<Service>,
    Path((dossier, document, until)): Path<(String, String, String)>,
) -> Result<Response, Problem> {
    let (me, records) = (service.peer.key(), service.records(&dossier).await?);
    let compare = move |dossier: &Dossier| {
        let (graph, end) = (dossier.graph(), end_of(dossier.graph(), &until)?);
        let root = find_document(&dossier.now(), &document)?.root;
        let known = Bookmarks::load(&records).of(&document).known_to(me, graph, &graph.before(end));
        Ok(Json(history::compare(&dossier.at(known), &view_after(dossier, end.0), root)))
    };
    service.view(&dossier, compare).await
}

/// Marks one document, or all, as read up to a version.
#[utoipa::path(post, path = "/api/dossiers/{dossier}/unread",
    request_body = MarkRead, responses((status = NO_CONTENT)))]
pub(super) async fn mark_read(
    State(service): State<Service>,
    Path(dossier): Path<String>,
    Json(MarkRead { version, document }): Json<MarkRead>,
) -> Result<Response, Problem> {
    let (me, records) = (service.peer.key(), service.records(&dossier).await?);
    let mark = move |dossier: &Dossier| {
        let (graph, end) = (dossier.graph(), end_of(dossier.graph(), &version)?);
        let bookmarks = Bookmarks::load(&records);
        let unread = survey(dossier, me, &bookmarks, end).into_iter().map(|it| it.id);
        let still_unread = unread.filter(|id| document.as_ref().is_some_and(|read| read != id));
        bookmarks.advance(Bookmark::at(graph, &graph.before(end)), still_unread).save(&records)?;
        Ok(StatusCode::NO_CONTENT)
    };
    service.view(&dossier, mark).await
}

/// The first operation that arrived after a version.
fn end_of(graph: &Graph, version: &str) -> Result<Op, Problem> {
    let gone = || Kind::Conflict.because("the dossier has changed meanwhile", "look again");
    graph.locate(&lookup::name(version)?).map(|last| Op(last.0 + 1)).ok_or_else(gone)
}

/// The documents that are unread in the version before `end`.
fn survey(dossier: &Dossier, me: Key, bookmarks: &Bookmarks, end: Op) -> Vec<UnreadDocument> {
    if end == Op(0) {
        return Vec::new();
    }
    let (graph, now) = (dossier.graph(), view_after(dossier, end.0));
    let (version, mut unread): (Cut, _) = (graph.before(end), Vec::new());
    for (index, bookmark) in bookmarks.all().enumerate() {
        let then = dossier.at(bookmark.known_to(me, graph, &version));
        for (root, activity) in activities(dossier, me, &then, &now) {
            let document = describe(dossier, me, [&then, &now], root, activity);
            unread.extend(document.filter(|it| bookmarks.index_of(&it.id) == index));
        }
    }
    unread.sort_by(|one, other| one.name.cmp(&other.name));
    unread
}

/// By the root of each document. This reads only the edits that differ, and no text.
fn activities(dossier: &Dossier, me: Key, then: &View, now: &View) -> BTreeMap<Char, Activity> {
    let graph = dossier.graph();
    let remarks = now
        .threads()
        .into_iter()
        .flat_map(|thread| thread.remarks.into_iter().map(move |remark| (remark.op, thread.first)));
    let threads = BTreeMap::from_iter(remarks);
    let mut activities = BTreeMap::<Char, Activity>::new();
    for piece in then.edits_that_differ(now) {
        let (op, author) = (piece.first(), graph.author(piece.first()));
        let remark = match piece.effect() {
            Effect::Edit(&Edit::Set { setting: Setting::Remark(reworded, _), .. }) => reworded,
            _ => op,
        };
        let (thread, counts) = (threads.get(&remark).copied(), now.counts(op));
        if counts && author == me && !then.holds(op) {
            continue;
        }
        for char in chars_touched(graph, &piece).into_iter().chain(thread) {
            let activity = activities.entry(dossier.root_of(char)).or_default();
            if counts { &mut activity.authors } else { &mut activity.excluded }.insert(author);
            activity.remarks.extend(thread.map(|first| (remark, first)));
        }
    }
    activities
}

/// A character from each document whose text, formatting, name or listing a piece changes.
fn chars_touched(graph: &Graph, piece: &Piece) -> Vec<Char> {
    match piece.effect() {
        Effect::NewDocument { root, .. } => vec![root],
        Effect::Edit(&Edit::Set {
            setting: Setting::DocumentName(document, _) | Setting::DocumentDeleted(document, _),
            ..
        }) => vec![graph.chars_of(document).start],
        Effect::Edit(Edit::Format(format)) => vec![format.first],
        _ => piece.chars().map(|chars| chars.start).collect(),
    }
}

/// There is nothing to say of a document that is listed in neither version.
fn describe(
    dossier: &Dossier,
    me: Key,
    [then, now]: [&View; 2],
    root: Char,
    activity: Activity,
) -> Option<UnreadDocument> {
    let graph = dossier.graph();
    let made = graph.origin(root).0;
    let [was_listed, is_listed] = [then, now].map(|view| view.lists(made));
    if !was_listed && !is_listed {
        return None;
    }
    let (name, former_name) = (now.document_name(root), then.document_name(root));
    let people = |keys: BTreeSet<Key>| keys.into_iter().map(|key| Person::of(now, key)).collect();
    let remark = |(op, first): (Op, Char)| {
        let text = now.remark(op)?.text;
        Some((!now.person_name(me).is_some_and(|name| mentions(text, name)), op, text, first))
    };
    let mut remarks = Vec::from_iter(activity.remarks.into_iter().filter_map(remark));
    remarks.sort_unstable_by_key(|&(is_for_others, op, ..)| (is_for_others, op));
    let listed = |(is_for_others, op, text, first): (bool, Op, &str, Char)| UnreadRemark {
        author: Person::of(now, graph.author(op)),
        text: text.into(),
        at: dossier.position_of(first),
        mentions_you: !is_for_others,
    };
    Some(UnreadDocument {
        id: graph.id(made).to_string(),
        name: name.into(),
        is_new: !was_listed,
        is_deleted: !is_listed,
        former_name: (was_listed && former_name != name).then(|| former_name.into()),
        authors: people(activity.authors),
        excluded: people(activity.excluded),
        unlisted_remarks: remarks.len().saturating_sub(LISTED_REMARKS),
        remarks: remarks.into_iter().take(LISTED_REMARKS).map(listed).collect(),
    })
}

/// Whether a remark has an `@` before the first word of someone's name, in any case.
fn mentions(text: &str, name: &str) -> bool {
    let first_word = |text: &str| {
        String::from_iter(text.chars().take_while(|char| char.is_alphanumeric())).to_lowercase()
    };
    let name = first_word(name);
    !name.is_empty() && text.split('@').skip(1).any(|rest| first_word(rest) == name)
}
