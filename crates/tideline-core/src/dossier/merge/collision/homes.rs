//! The documents in which one save has cut and pasted.
//!
//! Two leases may well have the same clause. An import changes many documents at once, in an order that means
//! nothing, so of its like cuts the source of a paste is the one in that paste's own document.

use std::collections::BTreeMap;

use crate::{Author, Char, Op, graph::Effect};

/// The root of the document that each cut and paste of one save was made in.
pub(super) struct Homes(BTreeMap<Op, Char>);

impl Homes {
    /// Reads the edits from `first` on. It notes none if they are all in one document.
    pub fn of(author: &Author, first: Op) -> Self {
        let graph = author.graph();
        // Drafted characters have no place yet. These are their roots, by the first of each piece.
        let (mut drafted, mut homes) = (BTreeMap::<Char, Char>::new(), BTreeMap::new());
        for piece in graph.pieces(author.start()..graph.end()) {
            let root_of = |char: Char| match author.is_placed(char) {
                true => Some(author.dossier().root_of(char)),
                false => drafted.range(..=char).next_back().map(|it| *it.1),
            };
            let (root, made) = match piece.effect() {
                Effect::NewDocument { root, .. } => (Some(root), Some(root)),
                Effect::Typed { anchor, chars } | Effect::Pasted { anchor, chars } => {
                    (root_of(anchor.char), Some(chars.start))
                }
                _ => (piece.chars().next().and_then(|it| root_of(it.start)), None),
            };
            drafted.extend(made.zip(root));
            homes.extend(root.filter(|_| piece.last() >= first).map(|it| (piece.last(), it)));
        }
        if homes.values().min() == homes.values().max() {
            homes.clear();
        }
        Self(homes)
    }

    /// Whether the save changed more than one document.
    pub fn are_several(&self) -> bool {
        !self.0.is_empty()
    }

    /// The root of an edit's document, if that edit is part of a save which changed several.
    pub fn root(&self, edit: Op) -> Option<Char> {
        self.0.get(&edit).copied()
    }

    /// Whether such a save made both edits in one document.
    pub fn are_one(&self, cut: Op, paste: Op) -> bool {
        self.root(cut).is_some_and(|it| self.root(paste) == Some(it))
    }
}
