//! What is drawn over the text that is on screen: who wrote it, who holds it, comments and cursors.

use std::collections::BTreeMap;

use serde::Serialize;
use tideline_core::{Char, Dossier, Key, Log, Op, graph::Cut};
use tideline_node::Spread;
use tideline_store::Records;
use utoipa::ToSchema;

use super::{
    position_after,
    presence::Cursor,
    receipts::{Reach, Receipts},
};
use crate::sharing::share_out;

/// More than any screen shows.
const WINDOW_CHARS: usize = 16_000;
/// The marks are sent again after every change, so a flood of comments must not make them long.
const MARKED_THREADS: usize = 2000;

#[derive(Clone, PartialEq, Serialize, ToSchema)]
pub struct Marks {
    /// Where the first span starts. Each of the others follows the one before.
    from: u32,
    spans: Vec<Span>,
    /// The keys that spans refer to by index.
    authors: Vec<String>,
    /// How far this person's latest edit has got, in whichever document.
    latest: Option<Reach>,
    cursors: Vec<Cursor>,
    /// Where the open comments of the document are, on screen or not.
    threads: Vec<Commented>,
}

#[derive(Clone, PartialEq, Serialize, ToSchema)]
pub struct Span {
    length: u32,
    author: usize,
    reach: Reach,
}

#[derive(Clone, PartialEq, Serialize, ToSchema)]
pub struct Commented {
    id: String,
    from: u32,
    to: u32,
}

/// All that marks are worked out from, so that it can be done away from the dossier's thread.
pub(super) struct Scene {
    pub dossier: Dossier,
    pub root: Char,
    /// The character before what is on screen, and how many follow.
    pub window: (Char, usize),
    pub has_new_comments: bool,
    /// What each connected peer is known to hold.
    pub holdings: Vec<(Key, Cut)>,
    /// What has been left at each hub.
    pub at_hubs: Vec<Cut>,
    pub spread: Spread,
    pub cursors: Vec<Cursor>,
}

/// What is remembered from one [`Scene`] to the next.
pub(super) struct Marker {
    me: Key,
    /// Each open comment, with its first and last characters.
    threads: Vec<(Op, Char, Char)>,
    receipts: Receipts,
}

impl Marker {
    pub fn new(me: Key, records: Records) -> Self {
        Self { me, threads: Vec::new(), receipts: Receipts::new(me, records) }
    }

    pub fn marks(&mut self, scene: Scene) -> Marks {
        let Scene {
            dossier,
            root,
            window: (left, length),
            has_new_comments,
            holdings,
            at_hubs,
            spread,
            cursors,
        } = scene;
        self.receipts.update(&dossier, &holdings, &at_hubs, &spread);
        if has_new_comments {
            self.threads = open_threads(&dossier, root);
        }
        let graph = dossier.graph();
        let tips = graph.branches_of(self.me, Log::Edits).iter().map(|&it| graph.branch(it).tip());
        let (spans, authors) = self.spans(&dossier, left, length.min(WINDOW_CHARS));
        let place = |&(op, first, last): &(Op, Char, Char)| Commented {
            id: graph.id(op).to_string(),
            from: dossier.position_of(first),
            to: position_after(&dossier, last),
        };
        Marks {
            from: position_after(&dossier, left),
            spans,
            authors,
            latest: tips.max().map(|op| self.receipts.reckoner(&dossier).reach(op)),
            cursors,
            threads: self.threads.iter().map(place).collect(),
        }
    }

    fn spans(&self, dossier: &Dossier, left: Char, length: usize) -> (Vec<Span>, Vec<String>) {
        let view = dossier.now();
        let mut reckoner = self.receipts.reckoner(dossier);
        let (mut spans, mut authors) = (Vec::<Span>::new(), Vec::new());
        let mut indices = BTreeMap::<Key, usize>::new();
        for char in view.shown_chars(left).flatten().take(length) {
            let op = view.graph().origin(char).0;
            let author = *indices.entry(view.graph().author(op)).or_insert_with_key(|key| {
                authors.push(key.to_string());
                authors.len() - 1
            });
            let reach = reckoner.reach(op);
            match spans.last_mut() {
                Some(last) if (last.author, last.reach) == (author, reach) => last.length += 1,
                _ => spans.push(Span { length: 1, author, reach }),
            }
        }
        (spans, authors)
    }
}

fn open_threads(dossier: &Dossier, root: Char) -> Vec<(Op, Char, Char)> {
    let (graph, mut threads) = (dossier.graph(), dossier.now().threads());
    threads.retain(|thread| thread.document == graph.origin(root).0 && !thread.resolved);
    let threads = share_out(threads, MARKED_THREADS, |thread| (graph.author(thread.op), thread.op));
    threads.into_iter().map(|thread| (thread.op, thread.first, thread.last)).collect()
}
