//! Remembering the pasts of revocations. Each may take a walk through most of the history, which would
//! otherwise be made again whenever someone who is removed calls.

use std::{cell::RefCell, collections::VecDeque};

use tideline_core::{
    graph::{Cut, Graph},
    rule::Entry,
};

use crate::limits;

/// The latest that were worked out.
#[derive(Debug, Default)]
pub(crate) struct KnownPasts(RefCell<VecDeque<(Entry, Cut)>>);

impl KnownPasts {
    /// The past of a permission operation that is applied.
    pub fn of(&self, graph: &Graph, entry: Entry) -> Cut {
        let mut known = self.0.borrow_mut();
        if let Some((_, past)) = known.iter().find(|it| it.0 == entry) {
            return past.clone();
        }
        let earlier = known.iter().filter(|it| graph.ledger().in_past(it.0, entry));
        let start = earlier.max_by_key(|it| it.0).map(|it| it.1.clone()).unwrap_or_default();
        let past = graph.past_beyond(start, graph.op_of(entry));
        known.truncate(limits::KNOWN_PASTS - 1);
        known.push_front((entry, past.clone()));
        past
    }
}
