//! What is drawn over the text that is on screen: who wrote it, who holds it, comments and cursors.

use std::{collections::BTreeMap, ops::Range};

use serde::Serialize;
use tideline_core::{Char, Dossier, Key, Log, Op};
use utoipa::ToSchema;

use super::{
    char_before, position_after,
    presence::{Company, Cursor},
    receipts::{Reach, Receipts},
};
use crate::service::Desk;

/// More than any screen shows.
const WINDOW_CHARS: usize = 16_000;

#[derive(Clone, PartialEq, Serialize, ToSchema)]
pub(super) struct Marks {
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
struct Span {
    length: u32,
    author: usize,
    reach: Reach,
}

#[derive(Clone, PartialEq, Serialize, ToSchema)]
struct Commented {
    id: String,
    from: u32,
    to: u32,
}

pub(super) struct Marker {
    root: Char,
    /// The character before what is on screen, and how many follow.
    window: Option<(Char, usize)>,
    /// Each open comment, with its first and last characters.
    threads: Option<Vec<(Op, Char, Char)>>,
    receipts: Receipts,
    pub company: Company,
    sent: Option<Marks>,
}

impl Marker {
    pub fn new(desk: &Desk, root: Char) -> Self {
        let (receipts, company) = (Receipts::load(desk), Company::default());
        Self { root, window: None, threads: None, receipts, company, sent: None }
    }

    pub fn look(&mut self, dossier: &Dossier, screen: Range<u32>, selection: [u32; 2]) {
        let before = |position| char_before(dossier, self.root, position);
        self.window = Some((before(screen.start), screen.len().min(WINDOW_CHARS)));
        self.company.select(dossier.graph(), selection.map(before));
    }

    pub fn forget_threads(&mut self) {
        self.threads = None;
    }

    pub fn forget_sent(&mut self) {
        self.sent = None;
    }

    /// The marks, unless the editor has them already.
    pub fn refresh(&mut self, desk: &mut Desk) -> Option<Marks> {
        let (left, length) = self.window?;
        self.company.share(desk);
        self.receipts.update(desk);
        let (dossier, graph) = (desk.dossier(), desk.dossier().graph());
        let tips =
            graph.branches_of(desk.me(), Log::Edits).iter().map(|&it| graph.branch(it).tip());
        let (spans, authors) = self.spans(desk, left, length);
        let marks = Marks {
            from: position_after(dossier, left),
            spans,
            authors,
            latest: tips.max().map(|op| self.receipts.reckoner(desk).reach(op)),
            cursors: self.company.cursors(dossier, self.root),
            threads: self.commented(dossier),
        };
        (self.sent.as_ref() != Some(&marks)).then(|| self.sent.insert(marks).clone())
    }

    fn spans(&self, desk: &Desk, left: Char, length: usize) -> (Vec<Span>, Vec<String>) {
        let view = desk.dossier().now();
        let mut reckoner = self.receipts.reckoner(desk);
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

    fn commented(&mut self, dossier: &Dossier) -> Vec<Commented> {
        let document = dossier.graph().origin(self.root).0;
        let threads = self.threads.get_or_insert_with(|| {
            let threads = dossier.now().threads().into_iter();
            let open = threads.filter(|thread| thread.document == document && !thread.resolved);
            open.map(|thread| (thread.op, thread.first, thread.last)).collect()
        });
        let place = |&(op, first, last): &(Op, Char, Char)| Commented {
            id: dossier.graph().id(op).to_string(),
            from: dossier.position_of(first),
            to: position_after(dossier, last),
        };
        threads.iter().map(place).collect()
    }
}
