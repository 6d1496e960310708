//! Where the user's own edits have got to through one mailbox, whether or not the hub answers now.

use tideline_core::{Key, Log, Op, graph::Cut};
use tideline_sync::{Disk, Replica};

use crate::Mailbox;

/// The last edits, on each of the user's branches, that have left this computer by a hub.
#[derive(Clone, Debug, Default)]
pub struct Spread {
    /// Those that a member has reported holding.
    pub reported: Vec<(Key, Op)>,
    /// Those that were there for at least one member at the last visit.
    pub sent: Vec<Op>,
}

impl Mailbox {
    /// Adds what this mailbox shows.
    pub fn add_spread<D: Disk>(&self, replica: &Replica<D>, to: &mut Spread) {
        let graph = replica.dossier().graph();
        for &branch in graph.branches_of(replica.owner(), Log::Edits) {
            let last = |cut: &Cut| cut.last(graph, branch);
            let recipients = || self.coverage.recipients.iter();
            to.reported.extend(
                recipients().filter_map(|(&who, it)| Some((who, last(&it.reported.operations)?))),
            );
            to.sent.extend(recipients().filter_map(|(_, it)| last(&it.addressed.operations)).max());
        }
    }
}
