//! What has changed since this person last looked: by colleagues' edits, and by removals.

use std::{
    cell::LazyCell,
    collections::{BTreeMap, BTreeSet},
};

use serde::{Deserialize, Serialize};
use tideline_core::{
    Char, Dossier, Edit, Key, Log, Op, Setting, View,
    graph::{Cut, Effect, Graph, Piece},
};
use utoipa::ToSchema;

use super::{
    bookmarks::{Bookmark, Bookmarks},
    comparison::Comparison,
    history::find_in_any,
    mentions::mentions,
    suggestions::Suggestion,
    unread_events::{self, Events},
    unread_stages::stages,
};
use crate::{Person, Problem, Service, Viewed, timeline::Timeline};

/// The page lists no more remarks on one document than a person would read.
const LISTED_REMARKS: usize = 50;

#[derive(Serialize, ToSchema)]
pub struct Unread {
    /// Names the version that this describes, so that nothing later is marked as read unseen.
    version: String,
    /// By name.
    documents: Vec<UnreadDocument>,
    /// What colleagues have done to the exhibits.
    exhibits: Events,
    /// What else they have done: to people, names, versions, hubs and the state of comments.
    others: Events,
}

#[derive(Serialize, ToSchema)]
pub struct UnreadDocument {
    id: String,
    pub(super) name: String,
    /// Whether this person has never marked it as read while it was listed, and has not worked on it.
    is_new: bool,
    /// Whether it is no longer listed.
    is_deleted: bool,
    /// Whether it had been deleted, and has been brought back.
    is_recovered: bool,
    /// Those who have deleted it.
    deleted_by: Vec<Person>,
    /// What it was called, if that has changed.
    former_name: Option<String>,
    /// Those whose work in it has begun to count.
    pub(super) authors: Vec<Person>,
    /// Those whose work in it has ceased to count.
    pub(super) excluded: Vec<Person>,
    /// The new or reworded comments and replies, with those that mention this person first.
    remarks: Vec<UnreadRemark>,
    /// How many more there are than can be listed.
    unlisted_remarks: usize,
    /// The new or reworded suggestions that still wait, as many as of the remarks.
    suggestions: Vec<Suggestion>,
    /// How many more of those there are.
    unlisted_suggestions: usize,
    /// How many of this person's own suggestions colleagues have accepted, and how many rejected.
    answers: [usize; 2],
}

#[derive(Serialize, ToSchema)]
pub struct UnreadRemark {
    id: String,
    author: Person,
    text: String,
    /// Where its thread is in the present text.
    at: u32,
    mentions_you: bool,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct MarkRead {
    /// The `version` that was read.
    version: String,
    /// The id of the one document that was, or `exhibits`, or `others`. By default, all.
    document: Option<String>,
}

/// Whose edits of one document count in only one of two versions.
#[derive(Default)]
struct Activity {
    authors: BTreeSet<Key>,
    excluded: BTreeSet<Key>,
    deleters: BTreeSet<Key>,
    /// The new and the reworded remarks, each with the character at which its thread begins.
    remarks: BTreeSet<(Op, Char)>,
    /// The new wordings of suggestions.
    suggested: BTreeSet<Op>,
    /// This person's suggestions that have been accepted, and those that have been rejected.
    answered: [BTreeSet<Op>; 2],
}

/// What has changed since it was last marked as read.
pub async fn unread(service: &Service, dossier: &str) -> Result<Viewed<Unread>, Problem> {
    let (me, records) = (service.peer.key(), service.records(dossier).await?);
    let list = move |timeline: &Timeline| {
        let (dossier, whole) = (timeline.dossier, timeline.dossier.graph().whole());
        let (bookmarks, now) = (Bookmarks::load(&records, timeline)?, dossier.now());
        let [exhibits, others] = unread_events::survey(dossier, me, &bookmarks, &now, &whole);
        Ok(Unread {
            version: timeline.position(u32::MAX)?.version,
            documents: survey(dossier, me, &bookmarks, &now, &whole).0,
            exhibits,
            others,
        })
    };
    service.view_past(dossier, list).await
}

/// How one document has changed, from when it was last marked as read until a version.
pub async fn unread_changes(
    service: &Service,
    dossier: &str,
    document: String,
    until: String,
) -> Result<Viewed<Comparison>, Problem> {
    let (me, records) = (service.peer.key(), service.records(dossier).await?);
    let read = move |timeline: &Timeline| {
        let (dossier, until) = (timeline.dossier, timeline.find(&until)?);
        let bookmarks = Bookmarks::load(&records, timeline)?;
        let known = dossier.at(bookmarks.of(&document).known_to(me, dossier.graph(), &until));
        let root = find_in_any(&[&dossier.now(), &known], &document)?.root;
        let read = bookmarks.of(&document).read(dossier.graph());
        let mut comparison = Comparison::default();
        let (stages, needs_more) = stages(dossier, me, root, read, &until);
        for [from, to] in stages {
            comparison.add(dossier, &dossier.at(from), &timeline.view(to), root);
        }
        comparison.is_cut_short |= needs_more;
        Ok(comparison)
    };
    service.view_past(dossier, read).await
}

/// Marks one document, or all, as read up to a version.
pub async fn mark_read(
    service: &Service,
    dossier: &str,
    MarkRead { version, document }: MarkRead,
) -> Result<Viewed<()>, Problem> {
    let (me, records) = (service.peer.key(), service.records(dossier).await?);
    let mark = move |timeline: &Timeline| {
        let (dossier, read) = (timeline.dossier, timeline.find(&version)?);
        let (bookmarks, now) = (Bookmarks::load(&records, timeline)?, timeline.view(read.clone()));
        let (unread, never_shown) = survey(dossier, me, &bookmarks, &now, &read);
        let unread = unread.into_iter().map(|it| it.id);
        let events = unread_events::survey(dossier, me, &bookmarks, &now, &read);
        let lists = unread_events::LISTS.into_iter().zip(events).filter(|(_, it)| it.total > 0);
        let unread = unread.chain(lists.map(|(name, _)| name.to_owned()));
        let still_unread = unread.filter(|id| document.as_ref().is_some_and(|read| read != id));
        bookmarks
            .advance(Bookmark::at(&now, &read), still_unread)
            .with_never_shown(never_shown)
            .save(&records)
    };
    service.view_past(dossier, mark).await
}

/// The documents that are unread in a `version`, which `now` shows; and the ids of those that have come and
/// gone, of which there is nothing to say.
pub(super) fn survey(
    dossier: &Dossier,
    me: Key,
    bookmarks: &Bookmarks,
    now: &View,
    version: &Cut,
) -> (Vec<UnreadDocument>, Vec<String>) {
    let (graph, mut unread, mut never_shown) = (dossier.graph(), Vec::new(), Vec::new());
    if graph.end() == Op(0) {
        return (unread, never_shown);
    }
    let worked_on = LazyCell::new(|| documents_worked_on(dossier, me, now));
    for (index, bookmark) in bookmarks.all().enumerate() {
        let then = dossier.at(bookmark.known_to(me, graph, version));
        for (root, activity) in activities(dossier, me, &then, now) {
            // Someone who has written in a document knows it, though they never marked it as read.
            let made = graph.origin(root).0;
            let was_known = then.lists(made)
                || is_recovered([&then, now], made)
                || !then.holds(made) && worked_on.contains(&root);
            let id = graph.id(made).to_string();
            if bookmarks.index_of(&id) != index {
                continue;
            }
            if was_known || now.lists(made) {
                unread.push(describe(dossier, me, [&then, now], root, was_known, activity));
            } else if !then.holds(made) {
                never_shown.push(id);
            }
        }
    }
    unread.sort_by(|one, other| one.name.cmp(&other.name));
    (unread, never_shown)
}

/// Whether the document that `made` made was deleted `then`, and is listed `now`.
fn is_recovered([then, now]: [&View; 2], made: Op) -> bool {
    now.lists(made) && !then.lists(made) && then.counts(made)
}

/// By the root of each document. This reads only the edits that differ, and no text.
fn activities(dossier: &Dossier, me: Key, then: &View, now: &View) -> BTreeMap<Char, Activity> {
    let graph = dossier.graph();
    let remarks =
        then.threads().into_iter().chain(now.threads()).flat_map(|thread| {
            thread.remarks.into_iter().map(move |remark| (remark.op, thread.first))
        });
    let threads = BTreeMap::from_iter(remarks);
    let mut activities = BTreeMap::<Char, Activity>::new();
    let pieces = then.seqs_that_differ(now).into_iter().flat_map(|(id, seqs)| {
        let counts = now.counts(graph.branch(id).op_at(seqs.start));
        graph.pieces_on(id, seqs).map(move |piece| (piece, graph.branch(id).author, counts))
    });
    let (mut root_of, mut last_typing) = (dossier.roots(), None);
    for (piece, author, counts) in pieces {
        let op = piece.first();
        let remark = match piece.effect() {
            Effect::Edit(&Edit::Set { setting: Setting::Remark(reworded, _), .. }) => reworded,
            _ => op,
        };
        let thread = threads.get(&remark).copied();
        if counts && author == me && !then.holds(op) {
            continue;
        }
        // Most typing is by the same person as the last, in the same document.
        if let Effect::Typed { chars, .. } | Effect::Erased { chars, .. } = piece.effect() {
            let typing = Some((root_of(chars.start), author, counts));
            if std::mem::replace(&mut last_typing, typing) == typing {
                continue;
            }
        }
        for char in chars_touched(graph, &piece).into_iter().chain(thread) {
            let activity = activities.entry(root_of(char)).or_default();
            if counts { &mut activity.authors } else { &mut activity.excluded }.insert(author);
            if let Effect::Edit(Edit::Set { setting: Setting::DocumentDeleted(_, true), .. }) =
                piece.effect()
            {
                activity.deleters.extend(counts.then_some(author));
            }
            activity.suggested.extend(graph.suggested(op).filter(|_| counts).map(|_| op));
            if let Some(it) =
                graph.answer(op).filter(|it| counts && graph.author(it.suggestion) == me)
            {
                activity.answered[usize::from(!it.accepts)].insert(it.suggestion);
            }
            activity
                .remarks
                .extend(thread.filter(|_| now.counts(remark)).map(|first| (remark, first)));
        }
    }
    activities
}

/// The roots of the documents in which some edit by `me` counts.
fn documents_worked_on(dossier: &Dossier, me: Key, view: &View) -> BTreeSet<Char> {
    let graph = dossier.graph();
    let pieces = graph.branches_of(me, Log::Edits).iter().flat_map(|&branch| {
        view.counted(branch).flat_map(move |seqs| graph.pieces_on(branch, seqs))
    });
    pieces.flat_map(|piece| chars_touched(graph, &piece)).map(dossier.roots()).collect()
}

/// A character from each document whose text, formatting, name or listing a piece changes.
pub(super) fn chars_touched(graph: &Graph, piece: &Piece) -> Vec<Char> {
    match piece.effect() {
        Effect::NewDocument { root, .. } => vec![root],
        Effect::Edit(&Edit::Set {
            setting: Setting::DocumentName(document, _) | Setting::DocumentDeleted(document, _),
            ..
        }) => vec![graph.chars_of(document).start],
        Effect::Edit(Edit::Format(format)) => vec![format.first],
        Effect::Edit(Edit::Suggest(suggested)) => vec![suggested.first],
        Effect::Edit(Edit::Answer(it)) => {
            Vec::from_iter(graph.suggested(it.suggestion).map(|it| it.first))
        }
        _ => piece.chars().map(|chars| chars.start).collect(),
    }
}

fn describe(
    dossier: &Dossier,
    me: Key,
    [then, now]: [&View; 2],
    root: Char,
    was_known: bool,
    activity: Activity,
) -> UnreadDocument {
    let graph = dossier.graph();
    let made = graph.origin(root).0;
    let [was_listed, is_listed] = [then, now].map(|view| view.lists(made));
    let (name, former_name) = (now.document_name(root), then.document_name(root));
    let people = |keys: BTreeSet<Key>| keys.into_iter().map(|key| Person::of(now, key)).collect();
    let names = Vec::from_iter(dossier.roster().members().filter_map(|it| now.person_name(it.0)));
    let remark = |(op, first): (Op, Char)| {
        let text = now.remark(op)?.text;
        Some((
            !now.person_name(me).is_some_and(|name| mentions(text, name, &names)),
            op,
            text,
            first,
        ))
    };
    let mut remarks = Vec::from_iter(activity.remarks.into_iter().filter_map(remark));
    remarks.sort_unstable_by_key(|&(is_for_others, op, ..)| (is_for_others, op));
    let listed = |(is_for_others, op, text, first): (bool, Op, &str, Char)| UnreadRemark {
        id: graph.id(op).to_string(),
        author: Person::of(now, graph.author(op)),
        text: text.into(),
        at: dossier.position_of(first),
        mentions_you: !is_for_others,
    };
    let mut suggestions =
        if activity.suggested.is_empty() { Vec::new() } else { dossier.suggestions() };
    suggestions.retain(|it| activity.suggested.contains(&it.op));
    UnreadDocument {
        unlisted_suggestions: suggestions.len().saturating_sub(LISTED_REMARKS),
        suggestions: suggestions
            .iter()
            .take(LISTED_REMARKS)
            .map(|it| Suggestion::of(now, it))
            .collect(),
        answers: activity.answered.map(|it| it.len()),
        id: graph.id(made).to_string(),
        name: name.into(),
        is_new: !was_known,
        is_deleted: !is_listed,
        is_recovered: is_recovered([then, now], made),
        deleted_by: people(if is_listed { BTreeSet::new() } else { activity.deleters }),
        former_name: (was_listed && former_name != name).then(|| former_name.into()),
        authors: people(activity.authors),
        excluded: people(activity.excluded),
        unlisted_remarks: remarks.len().saturating_sub(LISTED_REMARKS),
        remarks: remarks.into_iter().take(LISTED_REMARKS).map(listed).collect(),
    }
}
