//! What has changed outside the text of the documents since this person last looked.

use serde::Serialize;
use tideline_core::{
    Dossier, Edit, ExhibitFact, Key, Log, Op, Setting, View,
    graph::{Cut, Effect, Piece},
};
use utoipa::ToSchema;

use super::{bookmarks::Bookmarks, claimed_times::ClaimedTimes};
use crate::{
    Person, excerpt,
    history::why,
    permissions,
    sharing::{origin_of, share_out},
};

/// The names by which the two lists are marked as read, as a document is by its id.
pub(super) const LISTS: [&str; 2] = ["exhibits", "others"];
/// The page lists no more than a person would read.
const LISTED: usize = 200;

#[derive(Default, Serialize, ToSchema)]
pub struct Events {
    /// How many there are.
    pub total: usize,
    /// Two hundred of them at most, shared out among their authors, in order of arrival.
    pub(super) listed: Vec<Event>,
}

#[derive(Serialize, ToSchema)]
pub struct Event {
    pub(super) author: Person,
    /// What they did, in words that follow their name.
    summary: String,
    /// Whether the news is that this no longer counts.
    pub(super) is_excluded: bool,
    /// The id of the exhibit that it is about, if that can be opened.
    exhibit: Option<String>,
}

/// The events of each of the [`LISTS`] that are unread in a `version`, which `now` shows.
pub(super) fn survey(
    dossier: &Dossier,
    me: Key,
    bookmarks: &Bookmarks,
    now: &View,
    version: &Cut,
) -> [Events; 2] {
    let graph = dossier.graph();
    if graph.end() == Op(0) {
        return Default::default();
    }
    let [exhibits_read, others_read] = LISTS.map(|list| bookmarks.of(list));
    let then = dossier.at(exhibits_read.known_to(me, graph, version));
    let is_exhibit = |piece: &Piece| {
        setting(piece).is_some() && !ExhibitFact::stated_by(graph, piece.first()).is_empty()
    };
    let changed = then.notable_edits_that_differ(now).into_iter().filter(is_exhibit);
    let exhibits = list(dossier, now, changed.map(|it| it.first()), |op| {
        of_exhibit(&then, now, op).unwrap_or_default()
    });

    // A newcomer has no need of all that happened before they first did anything themselves.
    let own = [Log::Permissions, Log::Edits].map(|log| graph.branches_of(me, log));
    let own =
        own.into_iter().flatten().map(|&it| graph.branch(it)).map(|it| it.op_at(it.seqs.start));
    let start = if others_read.is_blank() { own.min().unwrap_or(graph.end()) } else { Op(0) };
    let then = dossier.at(others_read.known_to(me, graph, version));
    let read = dossier.at(others_read.read(graph));
    let acts = now.ledger().entries().map(|entry| graph.op_of(entry));
    let acts = acts.filter(|&op| now.holds(op) && !read.holds(op) && graph.author(op) != me);
    let is_news = |piece: &Piece| match setting(piece) {
        Some(Setting::PersonName(who, _)) => then.person_name(*who).is_some(),
        Some(Setting::Title(_) | Setting::Resolved(..) | Setting::Version(..)) => true,
        Some(
            Setting::ProvenVersion(_)
            | Setting::Hub(..)
            | Setting::ExposedHub(..)
            | Setting::MovedTo(_),
        ) => true,
        _ => false,
    };
    let settings =
        then.notable_edits_that_differ(now).into_iter().filter(is_news).map(|it| it.first());
    let times = std::cell::LazyCell::new(|| ClaimedTimes::in_graph(graph));
    let others = list(dossier, now, acts.chain(settings).filter(|&op| op >= start), |op| {
        let act = graph.entry_of(op).map(|it| permissions::history::summary(now, &times, it));
        (act.unwrap_or_else(|| why::summary(dossier, op)), None)
    });
    [exhibits, others]
}

fn setting<'a>(piece: &Piece<'a>) -> Option<&'a Setting> {
    match piece.effect() {
        Effect::Edit(Edit::Set { setting, .. }) => Some(setting),
        _ => None,
    }
}

/// `describe` gives an operation's summary, and the exhibit to which it leads.
fn list(
    dossier: &Dossier,
    now: &View,
    ops: impl Iterator<Item = Op>,
    describe: impl Fn(Op) -> (String, Option<String>),
) -> Events {
    let (graph, mut ops) = (dossier.graph(), Vec::from_iter(ops));
    ops.sort_unstable();
    let event = |op| {
        let ((summary, exhibit), author) = (describe(op), Person::of(now, graph.author(op)));
        Event { author, summary, is_excluded: now.is_excluded(op), exhibit }
    };
    let total = ops.len();
    let listed = share_out(ops, LISTED, |&op| origin_of(graph, op));
    Events { total, listed: listed.into_iter().map(event).collect() }
}

fn of_exhibit(then: &View, now: &View, op: Op) -> Option<(String, Option<String>)> {
    let Setting::Exhibit { attachment, name, is_deleted } = setting(&now.graph().piece(op))? else {
        return None;
    };
    let (id, quoted) = (attachment.id(), excerpt(name.chars()));
    let (former, present) = (then.exhibit(id), now.exhibit(id));
    let states = |fact| ExhibitFact::stated_by(now.graph(), op).contains(&fact);
    let summary = match former {
        _ if *is_deleted && states(ExhibitFact::Deletion) => format!("deleted {quoted}"),
        _ if states(ExhibitFact::Existence) => format!("added {quoted}"),
        _ if states(ExhibitFact::Deletion) => format!("brought back {quoted}"),
        Some(former) if former.name != *name && states(ExhibitFact::Name) => {
            format!("renamed {} to {quoted}", excerpt(former.name.chars()))
        }
        _ => format!("listed an exhibit as {quoted}"),
    };
    Some((summary, present.map(|_| id.to_string())))
}
