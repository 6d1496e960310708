//! The text that someone wrote in place of what they deleted.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use super::burst::{Burst, Deletion};
use crate::{
    Anchor, Char, Op, View,
    graph::{Effect, Graph, Piece},
    ranges::covers,
};

/// Text that was typed in place of what a burst deleted, with its later corrections.
pub(super) struct Typing {
    pub burst: Burst,
    /// Its first operation.
    first: Op,
    /// Where it began.
    pub anchor: Anchor,
    pub chars: Vec<Range<Char>>,
    /// The bursts that have since deleted any of it.
    pub deleted_by: Vec<Burst>,
}

/// The typings, with an index from each character to the one typing that it belongs to.
#[derive(Default)]
pub(super) struct Typings {
    pub all: Vec<Typing>,
    /// By the start of each range of characters: its end, and the index of its typing.
    owners: BTreeMap<Char, (Char, usize)>,
}

impl Typings {
    /// An insertion begins a typing if it follows a contested burst, and may otherwise extend one.
    pub fn add(&mut self, view: &View, piece: &Piece, follows: Option<Burst>) {
        let (Effect::Typed { anchor, chars } | Effect::Pasted { anchor, chars }) = piece.effect()
        else {
            return;
        };
        let begun = follows.map(|burst| {
            let (first, chars) = (piece.first(), Vec::new());
            self.all.push(Typing { burst, first, anchor, chars, deleted_by: Vec::new() });
            self.all.len() - 1
        });
        if let Some(index) = begun.or_else(|| self.extended_by(view, piece.first(), anchor)) {
            self.owners.insert(chars.start, (chars.end, index));
            self.all[index].chars.push(chars);
        }
    }

    /// Some people type the new words first, and delete the old ones afterwards. This adds the text
    /// that was typed in one go just before a burst, unless it has a `shared` character: one that a
    /// contested edit refers to, which shows that it is part of the text that they all began with.
    pub fn add_before(
        &mut self,
        view: &View,
        burst: Burst,
        forks: &BTreeSet<Op>,
        shared: &[Range<Char>],
    ) {
        let graph = view.graph();
        let earlier =
            |&op: &Op| graph.prev(op).filter(|it| view.counts(*it) && !forks.contains(it));
        let (mut typed, mut start) = (Vec::new(), None);
        for op in std::iter::successors(earlier(&burst.0), earlier) {
            let (Effect::Typed { anchor, chars } | Effect::Pasted { anchor, chars }) =
                graph.piece(op).effect()
            else {
                break;
            };
            if start.is_some_and(|(_, next)| next != Anchor::after(chars.end - 1)) {
                break;
            }
            if self.owner(chars.start).is_some() || chars.clone().any(|char| covers(shared, char)) {
                return;
            }
            typed.push(chars);
            start = Some((op, anchor));
        }
        let Some((first, anchor)) = start else { return };
        self.owners.extend(typed.iter().map(|chars| (chars.start, (chars.end, self.all.len()))));
        self.all.push(Typing { burst, first, anchor, chars: typed, deleted_by: Vec::new() });
    }

    /// An insertion extends the typing from which it hangs if its author's last edit was to that
    /// typing, or if it hangs from their own text and that still shows. Whatever is written later
    /// beside a side's deleted text must not bring that side back.
    fn extended_by(&self, view: &View, op: Op, anchor: Anchor) -> Option<usize> {
        let (graph, index) = (view.graph(), self.owner(anchor.char)?);
        let last_touched =
            graph.prev(op).and_then(|prev| graph.piece(prev).chars().flatten().next());
        let carries_on = last_touched.and_then(|char| self.owner(char)) == Some(index);
        let is_own = graph.author(graph.origin(anchor.char).0) == graph.author(op);
        (carries_on || is_own && view.shows(anchor.char)).then_some(index)
    }

    /// The typings, those that precede their burst last, and otherwise as they come in their logs.
    pub fn in_order(mut self, graph: &Graph) -> Vec<Typing> {
        self.all.sort_by_cached_key(|&Typing { burst, first, .. }| {
            (first < burst.0, graph.position(first).1, graph.id(first))
        });
        self.all
    }

    fn owner(&self, char: Char) -> Option<usize> {
        let (_, &(end, index)) = self.owners.range(..=char).next_back()?;
        (char < end).then_some(index)
    }

    /// Records a deletion in each typing from which it takes text.
    pub fn note(&mut self, Deletion { burst, chars, settles, .. }: &Deletion) {
        let owners = self.owners.range(..chars.end).rev().map(|(_, &owner)| owner);
        for (_, index) in owners.take_while(|&(end, _)| settles.is_none() && end > chars.start) {
            self.all[index].deleted_by.push(*burst);
        }
    }
}
