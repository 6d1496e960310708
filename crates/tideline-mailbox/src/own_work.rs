//! Having the user post each new operation of hers herself.
//!
//! She cannot check a colleague's bodies or wraps, so his label is no ground for telling her that her work is
//! left. Once she has left it, his copy may stand in for hers, as it does for a newcomer or after a loss.

use tideline_core::{
    Key, Log, Malformed, Op,
    codec::{Put, Reader},
    graph::{Cut, Graph, Name},
};

/// The user's operations that are not new to one mailbox. Until a whole copy has read it, none is new.
#[derive(Clone, Debug, Default)]
pub(crate) struct OwnWork(Option<Cut>);

impl OwnWork {
    /// Notes that a whole copy has read the mailbox. What the user signs from then on is new.
    pub fn begin(&mut self, graph: &Graph, me: Key) {
        self.0.get_or_insert_with(|| {
            graph.cut_of(branches(graph, me).map(|it| graph.branch(it).tip()))
        });
    }

    /// Whether a whole copy has read the mailbox.
    pub fn has_begun(&self) -> bool {
        self.0.is_some()
    }

    /// Whether she has signed anything that is new.
    pub fn has_new(&self, graph: &Graph, me: Key) -> bool {
        let is_new =
            |old: &Cut| branches(graph, me).any(|it| old.end(it) < graph.branch(it).seqs.end);
        self.0.as_ref().is_some_and(is_new)
    }

    /// Notes that she has left these operations, or that everyone holds them.
    pub fn note_left(&mut self, graph: &Graph, me: Key, ends: impl IntoIterator<Item = Op>) {
        let Some(old) = &mut self.0 else { return };
        ends.into_iter().filter(|&it| graph.author(it) == me).for_each(|it| old.insert(graph, it));
    }

    /// Notes that every colleague holds `left`, or can collect it.
    pub fn note_covered(&mut self, graph: &Graph, me: Key, left: &Cut) {
        self.note_left(graph, me, branches(graph, me).filter_map(|it| left.last(graph, it)));
    }

    /// The `ends` of a colleague's label, as far as they count for others.
    pub fn without_new(&self, graph: &Graph, me: Key, mut ends: Cut) -> Cut {
        self.0.iter().for_each(|old| ends.intersect_on(&Vec::from_iter(branches(graph, me)), old));
        ends
    }

    pub fn encode(&self, graph: &Graph, out: &mut Vec<u8>) {
        out.put_option(self.0.as_ref(), |old, out| {
            out.put_list(&old.tips(graph), |&tip, out| graph.name(tip).encode(out));
        });
    }

    pub fn decode(graph: &Graph, from: &mut Reader) -> Result<Self, Malformed> {
        let names =
            from.option(|from| from.list(usize::MAX, "a mailbox's record", Name::decode))?;
        Ok(Self(names.map(|names| graph.cut_of(names.iter().filter_map(|it| graph.locate(it))))))
    }
}

/// All the branches of someone's two logs.
pub(crate) fn branches(
    graph: &Graph,
    author: Key,
) -> impl Iterator<Item = tideline_core::graph::BranchId> {
    [Log::Edits, Log::Permissions]
        .into_iter()
        .flat_map(move |it| graph.branches_of(author, it))
        .copied()
}
