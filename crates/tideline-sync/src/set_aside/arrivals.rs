//! The order in which operations first reached this peer.
//!
//! A graph holds its operations in that order until some are set aside. The rest then close up, and work
//! that is brought back goes at the end. So each operation that has ever been set aside has its place
//! recorded, and the others fill the remaining places in the order of the graph.

use std::{collections::BTreeMap, ops::Range};

use tideline_core::{
    Malformed, Op,
    codec::{Put, Reader},
    graph::{BranchId, Cut, Graph, Name},
};

/// The places in order of arrival of all that has ever been set aside.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Arrivals(Vec<Strand>);

/// Operations of which each is the `prev` of the next.
#[derive(Clone, Debug, PartialEq, Eq)]
struct Strand {
    last: Name,
    /// Their places, in ascending runs.
    places: Vec<Range<u32>>,
}

impl Arrivals {
    /// The place of each operation of `graph`, counted from 0.
    pub fn places(&self, graph: &Graph) -> Vec<u32> {
        let mut places = vec![None; graph.end().0 as usize];
        self.recorded(graph).for_each(|(op, place)| places[op.0 as usize] = Some(place));
        let mut taken = Vec::from_iter(self.0.iter().flat_map(|strand| &strand.places));
        taken.sort_unstable_by_key(|run| run.start);
        let starts = [0].into_iter().chain(taken.iter().map(|run| run.end));
        let ends = taken.iter().map(|run| run.start).chain([u32::MAX]);
        let mut free = starts.zip(ends).flat_map(|(start, end)| start..end);
        places.into_iter().map(|it| it.or_else(|| free.next()).unwrap_or(u32::MAX)).collect()
    }

    /// The operations of `graph` that were among the first `count` to arrive.
    pub fn first(&self, graph: &Graph, count: u32) -> Cut {
        if self.0.is_empty() {
            return graph.before(Op(count).min(graph.end()));
        }
        let places = self.places(graph);
        graph.cut_of(graph.branches().filter_map(|(_, branch)| {
            let seqs = Vec::from_iter(branch.seqs.clone());
            let early = seqs.partition_point(|&seq| places[branch.op_at(seq).0 as usize] < count);
            Some(branch.op_at(*seqs[..early].last()?))
        }))
    }

    /// How many places are recorded.
    pub(super) fn count(&self) -> usize {
        self.0.iter().flat_map(|it| &it.places).map(|run| run.len()).sum()
    }

    /// How many of the first `count` to arrive are not in `graph`.
    pub fn absent_among_first(&self, graph: &Graph, count: u32) -> usize {
        let absent = self.0.iter().filter(|strand| graph.locate(&strand.last).is_none());
        absent.flat_map(|it| &it.places).map(|run| (run.start..run.end.min(count)).len()).sum()
    }

    /// These, and the places of all that `graph` holds beyond `kept`.
    pub(super) fn with_all_beyond(&self, graph: &Graph, kept: &Cut) -> Self {
        let beyond = graph.branches().map(|(id, it)| (id, kept.seqs(graph, id).end..it.seqs.end));
        let mut moved = BTreeMap::<BranchId, _>::from_iter(beyond.filter(|it| !it.1.is_empty()));
        for (branch, seq) in self.recorded(graph).map(|(op, _)| graph.position(op)) {
            let seqs = moved.entry(branch).or_insert(seq..seq);
            *seqs = seqs.start.min(seq)..seqs.end.max(seq + 1);
        }
        let all = self.places(graph);
        let strand = |(id, seqs): (BranchId, Range<u32>)| {
            let branch = graph.branch(id);
            let last = graph.name(branch.op_at(seqs.end - 1));
            let places = Vec::from_iter(seqs.map(|seq| all[branch.op_at(seq).0 as usize]));
            let runs = places.chunk_by(|one, next| one + 1 == *next);
            Strand { last, places: runs.map(|run| run[0]..run[0] + run.len() as u32).collect() }
        };
        Self(moved.into_iter().map(strand).collect())
    }

    /// Forgets the operations that `graph` lacks, because they are lost.
    pub(super) fn forget_absent(&mut self, graph: &Graph) {
        self.0.retain(|strand| graph.locate(&strand.last).is_some());
    }

    /// Each operation of `graph` whose place is recorded, with that place.
    fn recorded<'a>(&'a self, graph: &'a Graph) -> impl Iterator<Item = (Op, u32)> + 'a {
        self.0.iter().flat_map(|Strand { last, places }| {
            let ops = std::iter::successors(graph.locate(last), |&op| graph.prev(op));
            ops.zip(places.iter().cloned().flatten().rev())
        })
    }

    pub(super) fn encode(&self, out: &mut Vec<u8>) {
        out.put_list(&self.0, |strand, out| {
            strand.last.encode(out);
            out.put_list(&strand.places, |run, out| {
                out.put_number(run.start);
                out.put_number(run.end - run.start);
            });
        });
    }

    pub(super) fn decode(from: &mut Reader) -> Result<Self, Malformed> {
        const WHAT: &str = "the order of arrival";
        let run = |from: &mut Reader| -> Result<_, Malformed> {
            let start: u32 = from.number()?;
            Ok(start..start.saturating_add(from.number()?))
        };
        let strand = |from: &mut Reader| -> Result<_, Malformed> {
            Ok(Strand { last: Name::decode(from)?, places: from.list(usize::MAX, WHAT, run)? })
        };
        from.list(usize::MAX, WHAT, strand).map(Self)
    }
}
