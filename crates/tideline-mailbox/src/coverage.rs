//! What each colleague holds, or can collect from one mailbox, as far as this laptop has read.
//!
//! Only labels change it, this laptop's own among them, and every member reads the same labels. So
//! each sees what the others have left, and posts only the rest. A report replaces all that was
//! believed of its poster. The difference then looks as if it had never been left, and is posted
//! like any other: that is the only repair.

use std::collections::{BTreeMap, BTreeSet};

use tideline_core::{
    Key, Malformed,
    codec::{Put, Reader},
    graph::{Cut, Graph, Name},
};

use crate::{
    label::{Report, encode_keys},
    limits,
};

/// What is known of one recipient.
#[derive(Clone, Debug, Default)]
pub(crate) struct Recipient {
    /// The operations that they hold or have been left.
    pub covered: Cut,
    /// Whether they have a complete copy, or have been left one and a parcel that says so.
    pub has_copy: bool,
    /// The digest of the latest removals that they were last left notices of.
    pub told: [u8; 32],
    /// Whether they are finally removed, and have been left all that they are owed.
    pub is_finished: bool,
    /// The posters whose labels do not count for them.
    pub doubts: Vec<Key>,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Coverage {
    pub recipients: BTreeMap<Key, Recipient>,
}

impl Coverage {
    /// Replaces all that was believed of a report's poster.
    pub fn note_report(&mut self, graph: &Graph, poster: Key, report: &Report) {
        let mut covered = graph.cut_of(report.tips.iter().filter_map(|name| graph.locate(name)));
        // A tip that is further along than our whole log is presumed to extend it. If it is on a
        // fork, its poster will leave that for us, and we can then place their next report.
        let ahead = report.tips.iter().filter(|name| name.seq >= graph.longest_log_like(name));
        let ahead = BTreeSet::from_iter(ahead.map(|name| (name.author, name.log)));
        for (_, branch) in graph.branches() {
            let name = graph.name(branch.tip());
            if ahead.contains(&(name.author, name.log)) {
                covered.insert(graph, branch.tip());
            }
        }
        let (has_copy, doubts) = (report.is_complete, report.doubts.clone());
        self.recipients
            .insert(poster, Recipient { covered, has_copy, doubts, ..Recipient::default() });
    }

    /// Appends the encoding. Most recipients are covered alike, so each distinct cut is named once.
    pub fn encode(&self, graph: &Graph, out: &mut Vec<u8>) {
        let mut cuts = Vec::<&Cut>::new();
        out.put_list(&Vec::from_iter(&self.recipients), |&(key, recipient), out| {
            let is_same =
                |cut: &&Cut| cut.covers(&recipient.covered) && recipient.covered.covers(cut);
            let index = cuts.iter().position(is_same).unwrap_or(cuts.len());
            out.put(&key.0);
            out.put_count(index);
            if index == cuts.len() {
                cuts.push(&recipient.covered);
                out.put_list(&recipient.covered.tips(graph), |&tip, out| {
                    graph.name(tip).encode(out)
                });
            }
            out.put_byte(recipient.has_copy.into());
            out.put(&recipient.told);
            out.put_byte(recipient.is_finished.into());
            encode_keys(&recipient.doubts, out);
        });
    }

    /// Reads what [`Coverage::encode`] wrote. An operation that is no longer here is not covered.
    pub fn decode(graph: &Graph, from: &mut Reader) -> Result<Self, Malformed> {
        const WHAT: &str = "a mailbox's record";
        let mut cuts = Vec::new();
        let recipients = from.list(usize::MAX, WHAT, |from| {
            let (key, index) = (Key::decode(from)?, from.count(cuts.len(), WHAT)?);
            if index == cuts.len() {
                let names = from.list(usize::MAX, WHAT, Name::decode)?;
                cuts.push(graph.cut_of(names.iter().filter_map(|name| graph.locate(name))));
            }
            let recipient = Recipient {
                covered: cuts[index].clone(),
                has_copy: from.flag()?,
                told: from.array()?,
                is_finished: from.flag()?,
                doubts: from.list(limits::DOUBTS, WHAT, Key::decode)?,
            };
            Ok::<_, Malformed>((key, recipient))
        })?;
        Ok(Self { recipients: recipients.into_iter().collect() })
    }
}
