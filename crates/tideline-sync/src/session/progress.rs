//! How a session is going, for the host to show.

use tideline_core::{
    Digest, Key,
    graph::{Cut, Graph, Name},
};

use super::Session;
use crate::{Access, Decline};

/// How a session is going.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Progress {
    /// With whom.
    pub peer: Key,
    /// How we treat them.
    pub access: Access,
    /// Whether they treat us as a member, once they have said.
    pub is_welcome: Option<bool>,
    /// Each side has stored all that the other had to send when they compared tips.
    pub is_caught_up: bool,
    /// That, and the digests of the essentials match.
    pub is_in_sync: bool,
    /// How many of our operations they are not known to hold.
    pub lacks: usize,
    /// How many operations they have sent that were new.
    pub received: u64,
    /// How many that were not.
    pub duplicates: u64,
    /// About how many more they have.
    pub expected: u64,
    /// How many requests we have made.
    pub rounds: u32,
    /// Why they last declined a pack of ours, unless that has passed.
    pub declined_by_them: Option<Decline>,
    /// Why we last declined one of theirs, likewise.
    pub declined_by_us: Option<Decline>,
}

impl Session {
    pub fn is_caught_up(&self) -> bool {
        self.epoch.they_flushed && self.epoch.they_stored
    }

    pub fn holdings(&self) -> &Cut {
        &self.epoch.knowledge.confirmed
    }

    pub fn progress(&self, graph: &Graph, essentials: Digest) -> Progress {
        let ahead =
            |name: &Name| u64::from(name.seq.saturating_sub(graph.longest_log_like(name))) + 1;
        Progress {
            peer: self.peer,
            access: self.access,
            is_welcome: self.is_welcome,
            is_caught_up: self.is_caught_up(),
            is_in_sync: self.is_caught_up() && self.their_digest == Some(essentials),
            lacks: graph.whole().count_beyond(graph, &self.epoch.knowledge.confirmed),
            received: self.received,
            duplicates: self.duplicates,
            expected: self.epoch.knowledge.unknown.keys().map(ahead).sum(),
            rounds: self.rounds,
            declined_by_them: self.declined_by_them,
            declined_by_us: self.epoch.we_declined,
        }
    }
}
