//! How far this person has read each document. It stays in this home, and no colleague learns it.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tideline_core::{
    Key, Log, Op, View,
    graph::{Cut, Graph, Name},
};
use tideline_store::{Records, record};

use crate::{Problem, lookup, service::spell, timeline::Timeline};

/// A member can make and delete any number of documents.
const MOST_NEVER_SHOWN: usize = 4096;

/// A version, by the names of its tips, which stay good when a log is rewritten or fetched again.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Bookmark(Vec<String>);

/// The last version of each document that was marked as read. At first that is the empty one.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Bookmarks {
    /// The bookmark of every document that is not listed below.
    latest: Bookmark,
    /// Earlier bookmarks, each with the ids of the documents that have been unread ever since.
    earlier: Vec<(Bookmark, BTreeSet<String>)>,
    /// The documents that came and went with nothing said of them. One that comes back is all unread.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    never_shown: BTreeSet<String>,
}

impl Bookmark {
    /// That of a `version`, which `view` shows. It also names the ends of what counts, since the excluded
    /// work beyond them may be set aside.
    pub fn at(view: &View, version: &Cut) -> Self {
        let graph = view.graph();
        let tips =
            BTreeSet::from_iter([version.tips(graph), view.essentials().tips(graph)].concat());
        Self(tips.into_iter().map(|tip| spell(&graph.name(tip))).collect())
    }

    /// Whether nothing had been marked as read yet.
    pub fn is_blank(&self) -> bool {
        self.0.is_empty()
    }

    /// What there was at this bookmark. A tip that has been lost only makes more unread.
    pub fn read(&self, graph: &Graph) -> Cut {
        graph.cut_of(self.tips().filter_map(|name| graph.locate(&name)).chain([Op(0)]))
    }

    fn tips(&self) -> impl Iterator<Item = Name> {
        self.0.iter().filter_map(|name| lookup::name(name).ok())
    }

    /// What `reader` has no need to be shown of `version`: what they have read, and their own edits.
    pub fn known_to(&self, reader: Key, graph: &Graph, version: &Cut) -> Cut {
        with_own_edits(self.read(graph), reader, graph, version)
    }
}

/// As much of `version` as is `known`, or is an edit of `reader`'s or a grant by which those count.
pub(super) fn with_own_edits(mut known: Cut, reader: Key, graph: &Graph, version: &Cut) -> Cut {
    let ledger = graph.ledger();
    let own = graph.branches_of(reader, Log::Edits).iter();
    let own = Vec::from_iter(own.filter_map(|&branch| version.last(graph, branch)));
    let grants = ledger.seats_of(reader).iter().map(|seat| seat.grant);
    let grant = grants.rev().find(|&it| own.iter().any(|&edit| graph.op_of(it) < edit));
    let past = ledger.entries().filter(|&it| {
        grant.is_some_and(|grant| it == grant || it < grant && ledger.in_past(it, grant))
    });
    past.map(|it| graph.op_of(it))
        .chain(own.iter().copied())
        .for_each(|op| known.insert(graph, op));
    known.intersect(version);
    known
}

impl Bookmarks {
    /// It fails if the timeline lacks set-aside work that counted at one of them. A record that cannot
    /// be read only means that everything is unread again.
    pub fn load(records: &Records, timeline: &Timeline) -> Result<Self, Problem> {
        let bytes = records.get(record::BOOKMARKS).ok().flatten().unwrap_or_default();
        let mut bookmarks: Self = serde_json::from_slice(&bytes).unwrap_or_default();
        let now = timeline.dossier.now();
        let is_listed = |id: &String| {
            let document = id.parse().ok().and_then(|id| now.document_with_id(id));
            document.is_some_and(|it| now.lists(it.op))
        };
        let back;
        (back, bookmarks.never_shown) = bookmarks.never_shown.into_iter().partition(is_listed);
        if !BTreeSet::is_empty(&back) {
            bookmarks.earlier.insert(0, (Bookmark::default(), back));
        }
        for bookmark in bookmarks.all().filter(|it| it.tips().any(|tip| timeline.is_aside(&tip))) {
            timeline.require_all_that_counted(&bookmark.read(timeline.dossier.graph()))?;
        }
        Ok(bookmarks)
    }

    pub fn save(&self, records: &Records) -> Result<(), Problem> {
        let bytes = serde_json::to_vec(self).map_err(Problem::unexpected)?;
        Ok(records.put(record::BOOKMARKS, &bytes)?)
    }

    /// Every bookmark, in the order that [`Bookmarks::index_of`] counts them.
    pub fn all(&self) -> impl Iterator<Item = &Bookmark> {
        self.earlier.iter().map(|(bookmark, _)| bookmark).chain([&self.latest])
    }

    /// Which of them is a document's.
    pub fn index_of(&self, document: &str) -> usize {
        let listed = self.earlier.iter().position(|(_, documents)| documents.contains(document));
        listed.unwrap_or(self.earlier.len())
    }

    pub fn of(&self, document: &str) -> &Bookmark {
        self.all().nth(self.index_of(document)).unwrap_or(&self.latest)
    }

    /// Moves every document on to `latest`, except those that are still unread.
    pub fn advance(&self, latest: Bookmark, still_unread: impl Iterator<Item = String>) -> Self {
        let mut earlier = Vec::from_iter(self.all().map(|it| (it.clone(), BTreeSet::new())));
        for document in still_unread {
            earlier[self.index_of(&document)].1.insert(document);
        }
        earlier.retain(|(_, documents)| !documents.is_empty());
        Self { latest, earlier, never_shown: self.never_shown.clone() }
    }

    /// Notes some documents that are not listed, and that the reader never knew.
    pub fn with_never_shown(mut self, documents: Vec<String>) -> Self {
        let room = MOST_NEVER_SHOWN.saturating_sub(self.never_shown.len());
        self.never_shown.extend(documents.into_iter().take(room));
        self
    }
}
