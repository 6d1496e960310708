//! What a listener tells a calling member during the handshake, so that the caller's first flight
//! can bring just what the listener lacks.
//!
//! QUIC lets a listener send only about two packets of its own before the handshake is done. Tips
//! would take seven for 300 authors, so a preview gives only the length of each log. Lengths hide
//! forks, which is why nothing but the early pack relies on them.

use std::collections::{BTreeMap, BTreeSet};

use tideline_core::{
    Key, Log, Malformed, Op, Permissions,
    codec::{Put, Reader},
    graph::{Cut, Graph, Name},
};

use crate::limits;

/// The start of an author's key, and which of their logs.
type LogHint = ([u8; 3], Log);

/// Stands in for the length of a log that has several branches.
const FORKED: u32 = 0;

/// The lengths of a replica's essential logs.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Preview {
    lengths: BTreeMap<LogHint, u32>,
    /// The tips of the first few essential branches of each forked log.
    fork_tips: Vec<Name>,
    /// The latest few removals and votes. That the sender knows of those must not be a guess.
    removals: Vec<Name>,
}

/// What a preview suggests that its sender holds.
#[derive(Default)]
pub(crate) struct Guessed {
    pub held: Cut,
    /// It ends at the sender's own tips, whose signatures the sender has.
    pub signed: Cut,
    /// The removals and votes that the sender has named, and so certainly holds.
    pub removals: Vec<Op>,
}

impl Preview {
    /// There is none if it would be too long to come in time.
    pub(crate) fn of(permissions: Permissions, essentials: &Cut) -> Option<Self> {
        let graph = permissions.graph;
        let latest = permissions.urgent().into_iter().rev().filter_map(|it| permissions.op_of(it));
        let removals = latest.take(limits::PREVIEWED_REMOVALS).map(|op| graph.name(op)).collect();
        let mut preview = Self { removals, ..Self::default() };
        for (id, branch) in graph.branches() {
            let log = graph.branches_of(branch.author, branch.log);
            if log[0] != id || log.iter().all(|&id| essentials.end(id) == 0) {
                continue;
            }
            let length = if log.len() == 1 { branch.seqs.end } else { FORKED };
            preview.lengths.insert(hint(branch.author, branch.log), length);
            if length == FORKED {
                let essential = log.iter().filter(|&&id| essentials.end(id) > 0);
                let tips = essential.map(|&id| graph.name(graph.branch(id).tip()));
                preview.fork_tips.extend(tips.take(limits::PREVIEWED_FORKS_OF_A_LOG));
            }
        }
        preview.fork_tips.truncate(limits::PREVIEWED_FORKS);
        (preview.lengths.len() <= limits::PREVIEWED_LOGS).then_some(preview)
    }

    /// Of a forked log, the sender is taken to hold the first branch, and to hold the other forks
    /// if it has named any of them. So what the two have long shared is not sent again.
    pub(crate) fn guess(&self, graph: &Graph) -> Guessed {
        let mut signed = graph.cut_of(self.fork_tips.iter().filter_map(|name| graph.locate(name)));
        let mut held = signed.clone();
        let log_of = |id| graph.branches_of(graph.branch(id).author, graph.branch(id).log)[0];
        let forks = signed.branches().filter(|&id| log_of(id) != id);
        let logs_with_shared_forks = BTreeSet::from_iter(forks.map(log_of));
        for (id, branch) in graph.branches() {
            let is_first = log_of(id) == id;
            let is_presumed = is_first || logs_with_shared_forks.contains(&log_of(id));
            match self.lengths.get(&hint(branch.author, branch.log)) {
                Some(&FORKED) if is_presumed && signed.end(id) == 0 => {
                    held.insert(graph, branch.tip())
                }
                Some(&length) if is_first && length > branch.seqs.end => {
                    held.insert(graph, branch.tip());
                }
                Some(&length) if is_first && length > branch.seqs.start => {
                    signed.insert(graph, branch.op_at(length - 1));
                }
                _ => {}
            }
        }
        held.merge(&signed);
        let removals = self.removals.iter().filter_map(|name| graph.locate(name)).collect();
        Guessed { held, signed, removals }
    }

    /// The bytes to send.
    pub fn encode(&self) -> Vec<u8> {
        let mut out = Vec::new();
        for log in [Log::Edits, Log::Permissions] {
            let lengths = Vec::from_iter(self.lengths.iter().filter(|((_, of), _)| *of == log));
            out.put_list(&lengths, |((author, _), length), out| {
                out.put(author);
                out.put_number(**length);
            });
        }
        out.put_list(&self.fork_tips, Name::encode);
        out.put_list(&self.removals, Name::encode);
        out
    }

    /// Reads what [`Preview::encode`] wrote.
    pub fn decode(bytes: &[u8]) -> Result<Self, Malformed> {
        let mut from = Reader::new(bytes);
        let mut lengths = BTreeMap::new();
        for log in [Log::Edits, Log::Permissions] {
            let length = |it: &mut Reader| Ok::<_, Malformed>(((it.array()?, log), it.number()?));
            lengths.extend(from.list(limits::PREVIEWED_LOGS, "a list of logs", length)?);
        }
        let fork_tips = from.list(limits::PREVIEWED_FORKS, "a list of names", Name::decode)?;
        let removals = from.list(limits::PREVIEWED_REMOVALS, "a list of names", Name::decode)?;
        from.finish()?;
        Ok(Self { lengths, fork_tips, removals })
    }
}

fn hint(author: Key, log: Log) -> LogHint {
    (std::array::from_fn(|index| author.0[index]), log)
}
