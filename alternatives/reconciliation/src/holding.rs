//! What one side holds, as a set of ids. Tideline keeps no such index; all four methods need one.

use std::collections::HashMap;

use tideline_core::{
    Op,
    graph::{Cut, Graph},
};

/// As long as the ids in Tideline's own names, so that no method pays for longer ones.
pub const ID_BYTES: usize = 20;

pub type Id = [u8; ID_BYTES];

pub struct Holding<'a> {
    /// The whole world's, but asked only about operations that are held.
    graph: &'a Graph,
    index: HashMap<Id, Op>,
    /// What it held at the start, ancestors first.
    pub operations: Vec<Op>,
    /// Those of them that no other links.
    pub heads: Vec<Id>,
    pub received: usize,
}

impl<'a> Holding<'a> {
    pub fn new(graph: &'a Graph, held: &Cut) -> Self {
        let (index, operations, heads) = Default::default();
        let mut holding = Self { graph, index, operations, heads, received: 0 };
        let mut is_linked = vec![false; graph.end().0 as usize];
        for piece in graph.pieces_between(&Cut::default(), held) {
            holding.operations.extend((piece.first().0..=piece.last().0).map(Op));
            piece.links().into_iter().for_each(|link| is_linked[link.0 as usize] = true);
        }
        holding.index = holding.operations.iter().map(|&op| (holding.id(op), op)).collect();
        let heads = held.tips(graph).into_iter().filter(|tip| !is_linked[tip.0 as usize]);
        holding.heads = heads.map(|head| holding.id(head)).collect();
        holding
    }

    pub fn id(&self, op: Op) -> Id {
        let id = self.graph.id(op).0;
        std::array::from_fn(|index| id[index])
    }

    pub fn links(&self, op: Op) -> Vec<Op> {
        self.graph.piece(op).links()
    }

    pub fn find(&self, id: &Id) -> Option<Op> {
        self.index.get(id).copied()
    }

    /// What it held at the start beyond `earlier`, ancestors first.
    pub fn since(&self, earlier: &Cut) -> Vec<Op> {
        let whole = self.graph.whole();
        let pieces = self.graph.pieces_between(earlier, &whole);
        let later = pieces.flat_map(|piece| piece.first().0..=piece.last().0).map(Op);
        later.filter(|op| self.operations.binary_search(op).is_ok()).collect()
    }

    pub fn receive(&mut self, operations: &[Op]) {
        self.received += operations.len();
        for &op in operations {
            self.index.insert(self.id(op), op);
        }
    }

    pub fn is_whole(&self) -> bool {
        self.index.len() == self.graph.end().0 as usize
    }
}
