//! Each author's consecutive deletions, read from their log without regard to place.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use crate::{
    Char, Edit, Log, Op, View,
    graph::{Effect, Graph, Piece},
};

/// Deletions that follow one another in a log, with no other edit and no fork between them, and
/// perhaps a settlement at their end. It is known by its first operation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Burst(pub Op);

/// One operation's deletion of a range of characters, or its settling of a side.
pub(super) struct Deletion {
    pub burst: Burst,
    pub op: Op,
    /// The characters that it deletes, or for a settlement the one that says where it applies.
    pub chars: Range<Char>,
    pub settles: Option<Op>,
}

impl Deletion {
    /// What it takes away, on one line of numbers: the characters first, and then the operations.
    fn targets(&self) -> Range<u64> {
        match self.settles {
            Some(op) => (1 << 32) + u64::from(op.0)..(1 << 32) + u64::from(op.0) + 1,
            None => self.chars.start.into()..self.chars.end.into(),
        }
    }

    /// Cuts a row of backspaces into single ones. They are read a row at a time for speed, but where
    /// a row ends depends on the order of arrival, and so must not affect the outcome.
    pub fn by_operation(self, graph: &Graph) -> Vec<Self> {
        if !matches!(graph.piece(self.op).effect(), Effect::Erased { .. }) || self.chars.len() == 1
        {
            return vec![self];
        }
        let ops = (self.op.0..).take(self.chars.len()).map(Op);
        let single = |op| first_deleted(&graph.piece(op)).map(|char| (op, char..char + 1));
        ops.filter_map(single).map(|(op, chars)| Self { op, chars, ..self }).collect()
    }
}

/// Pairs of deletions that share a target, by index: enough of them to connect all that do.
pub(super) fn overlaps(deletions: &[Deletion]) -> impl Iterator<Item = (usize, usize)> + use<> {
    let mut targets = Vec::from_iter(deletions.iter().map(Deletion::targets).enumerate());
    targets.sort_unstable_by_key(|(_, targets)| targets.start);
    let (mut furthest, mut end) = (0, 0);
    targets.into_iter().filter_map(move |(index, targets)| {
        let pair = (targets.start < end).then_some((furthest, index));
        if targets.end > end {
            (furthest, end) = (index, targets.end);
        }
        pair
    })
}

/// Every counted deletion, and the counted insertions that directly follow a burst.
pub(super) fn read_bursts(view: &View, forks: &BTreeSet<Op>) -> (Vec<Deletion>, Vec<(Op, Burst)>) {
    let graph = view.graph();
    let (mut deletions, mut insertions) = (Vec::new(), Vec::new());
    let mut burst_ending_at = BTreeMap::<Op, Burst>::new();
    for piece in relevant_pieces(view, forks) {
        let op = piece.first();
        let before = graph.prev(op).and_then(|prev| Some((prev, *burst_ending_at.get(&prev)?)));
        let mut open = before.map(|(_, burst)| burst);
        let mut burst = Burst(op);
        if let Some((prev, earlier)) = before {
            match first_deleted(&graph.piece(prev)) {
                // A settlement ends a burst, so that a choice is not mixed with what is done next.
                None => open = open.filter(|_| !forks.contains(&prev)),
                // The same deletion, made in two copies of one home, can be one and the same
                // operation. Each branch that carries on from it is therefore taken to repeat it.
                Some(char) if forks.contains(&prev) => {
                    deletions.push(Deletion { burst, op, chars: char..char + 1, settles: None });
                    open = Some(burst);
                }
                Some(_) => burst = earlier,
            }
        }
        let mut delete = |chars, settles| deletions.push(Deletion { burst, op, chars, settles });
        match piece.effect() {
            Effect::Erased { chars, .. } => delete(chars, None),
            Effect::Edit(Edit::Delete { ranges }) => {
                ranges.iter().for_each(|chars| delete(chars.clone(), None));
            }
            Effect::Edit(Edit::Settle { sides, at }) => {
                sides.iter().for_each(|&side| delete(*at..at + 1, Some(side)));
            }
            Effect::Typed { .. } | Effect::Pasted { .. } => {
                insertions.extend(open.map(|burst| (op, burst)));
                continue;
            }
            _ => continue,
        }
        burst_ending_at.insert(piece.last(), burst);
    }
    (deletions, insertions)
}

/// The operations that are the `prev` of more than one counted edit.
pub(super) fn forks(view: &View) -> BTreeSet<Op> {
    let graph = view.graph();
    let (mut continued, mut forks) = (BTreeSet::new(), BTreeSet::new());
    for (_, branch) in graph.branches().filter(|(_, branch)| branch.log == Log::Edits) {
        let first = branch.op_at(branch.seqs.start);
        let Some(prev) = graph.prev(first).filter(|_| view.counts(first)) else { continue };
        let parent = graph.branch(graph.position(prev).0);
        let seq = branch.seqs.start;
        if !continued.insert(prev) || seq < parent.seqs.end && view.counts(parent.op_at(seq)) {
            forks.insert(prev);
        }
    }
    forks
}

/// The counted deletions and settlements, and the edits that may directly follow one. They come
/// with each `prev` before what follows it, in pieces that end at every fork.
fn relevant_pieces<'a>(view: &View<'a>, forks: &BTreeSet<Op>) -> Vec<Piece<'a>> {
    let graph = view.graph();
    let mut pieces = Vec::new();
    for (branch, _) in graph.branches() {
        let mut may_follow_one = true;
        for piece in view.counted(branch).flat_map(|seqs| graph.pieces_on(branch, seqs)) {
            let is_one = matches!(
                piece.effect(),
                Effect::Erased { .. } | Effect::Edit(Edit::Delete { .. } | Edit::Settle { .. })
            );
            if std::mem::replace(&mut may_follow_one, is_one) || is_one {
                let Range { mut start, end } = piece.seqs();
                let inside = forks.range(piece.first()..piece.last());
                for end in inside.map(|&fork| graph.position(fork).1 + 1).chain([end]) {
                    pieces.extend(piece.within(&(start..end)));
                    start = end;
                }
            }
        }
    }
    pieces
}

/// The first character that a deletion deletes. A settlement has none.
fn first_deleted(deletion: &Piece) -> Option<Char> {
    deletion.chars().flatten().next()
}
