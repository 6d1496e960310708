//! What is drawn over the text that is on screen: who wrote it, who holds it, comments and cursors.

use std::{collections::BTreeMap, iter, ops::Range};

use serde::Serialize;
use tideline_core::{Char, Dossier, Key, Log, Op, graph::Cut};
use tideline_node::Spread;
use tideline_store::Records;
use utoipa::ToSchema;

use super::{
    position_after,
    presence::Cursor,
    receipts::{Reach, Receipts},
    suggestions::Suggestion,
};
use crate::sharing::{origin_of, share_out};

/// More than any screen shows.
const WINDOW_CHARS: usize = 16_000;
/// The marks are sent again after every change, so a flood of comments must not make them long.
const MARKED_THREADS: usize = 2000;
/// Nor a flood of suggestions, each of which counts once more for each kilobyte.
const MARKED_SUGGESTIONS: usize = 500;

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
    /// The suggestions that are on screen.
    suggestions: Vec<Suggestion>,
    /// How many wait in the whole document.
    suggested: usize,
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
    /// The character before what is on screen, how many followed when that was said, and the last of those.
    pub window: (Char, usize, Char),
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
            window: (left, length, last),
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
        let from = position_after(&dossier, left);
        // A suggestion that is being typed at the end must stay listed when a colleague adds text above it.
        let to = position_after(&dossier, last).max(from + length as u32);
        let (suggestions, suggested) = suggestions_at(&dossier, root, from..to);
        Marks {
            from,
            suggestions,
            suggested,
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
    let threads = share_out(threads, MARKED_THREADS, |thread| origin_of(graph, thread.op));
    threads.into_iter().map(|thread| (thread.op, thread.first, thread.last)).collect()
}

/// The suggestions that touch some positions of a document, and how many the whole of it has.
fn suggestions_at(
    dossier: &Dossier,
    root: Char,
    positions: Range<u32>,
) -> (Vec<Suggestion>, usize) {
    let (view, mut all) = (dossier.now(), dossier.suggestions());
    all.retain(|it| it.root == root);
    let near = all
        .iter()
        .filter(|it| it.positions.start <= positions.end && positions.start <= it.positions.end);
    let weighed = near.flat_map(|it| iter::repeat_n(it, 1 + (it.suggested.bytes() >> 10)));
    let origin = |it: &&tideline_core::Suggestion| origin_of(dossier.graph(), it.original);
    let mut listed = share_out(weighed.collect(), MARKED_SUGGESTIONS, origin);
    listed.dedup_by_key(|it| it.op);
    (listed.into_iter().map(|it| Suggestion::of(&view, it)).collect(), all.len())
}
