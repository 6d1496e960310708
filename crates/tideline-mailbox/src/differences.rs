//! Saving a series of cuts that are nearly alike, each as its differences from the last.
//!
//! A name costs 24 bytes and some hashing, and 300 members' coverage of 600 logs would take 540,000 of them.

use std::collections::BTreeMap;

use tideline_core::{
    Malformed, Op,
    codec::{Put, Reader},
    graph::{BranchId, Cut, Graph, Name},
};

use crate::shared_cut::SharedCut;

/// Writes the series.
#[derive(Default)]
pub(crate) struct CutWriter<'a> {
    last: Option<&'a Cut>,
    numbers: BTreeMap<BranchId, usize>,
    names: BTreeMap<Op, Name>,
}

impl<'a> CutWriter<'a> {
    /// Appends each branch on which `cut` differs: a number that stands for it, and its last operation there.
    pub fn put(&mut self, graph: &Graph, cut: &'a Cut, out: &mut Vec<u8>) {
        let nothing = Cut::default();
        let last = self.last.replace(cut).unwrap_or(&nothing);
        if std::ptr::eq(cut, last) {
            return out.put_count(0);
        }
        let changed = Vec::from_iter(cut.branches_beyond(last).chain(last.branches_beyond(cut)));
        out.put_list(&changed, |&branch, out| {
            let next = self.numbers.len();
            out.put_count(*self.numbers.entry(branch).or_insert(next));
            out.put_option(cut.last(graph, branch), |op, out| {
                self.names.entry(op).or_insert_with(|| graph.name(op)).encode(out)
            });
        });
    }
}

/// Reads the series, into a graph whose branches may be numbered and split in another way.
#[derive(Default)]
pub(crate) struct CutReader {
    placed: BTreeMap<u32, Op>,
    unplaced: BTreeMap<u32, Name>,
    last: SharedCut,
}

impl CutReader {
    /// The next cut, and the names in it that the graph lacks.
    pub fn next(
        &mut self,
        graph: &Graph,
        from: &mut Reader,
    ) -> Result<(SharedCut, Vec<Name>), Malformed> {
        let change =
            |from: &mut Reader| Ok::<_, Malformed>((from.number()?, from.option(Name::decode)?));
        let changes = from.list(usize::MAX, "a mailbox's record", change)?;
        for &(branch, name) in &changes {
            self.placed.remove(&branch);
            self.unplaced.remove(&branch);
            match name.as_ref().and_then(|it| graph.locate(it)) {
                Some(op) => self.placed.extend([(branch, op)]),
                None => self.unplaced.extend(name.map(|it| (branch, it))),
            }
        }
        if !changes.is_empty() {
            self.last = graph.cut_of(self.placed.values().copied()).into();
        }
        Ok((self.last.clone(), self.unplaced.values().copied().collect()))
    }
}
