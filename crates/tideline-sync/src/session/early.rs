//! Sending before being asked.
//!
//! A returning laptop learns what its colleague lacks only a round trip after it could first have
//! sent anything. But what no member is known to hold, the colleague very likely lacks, so that goes
//! right behind our tips. A wrong guess wastes bytes and never a round: the receiver holds such a
//! pack without complaint, and we count it as sent only once their tips show that it must have fitted.

use tideline_core::{
    Op,
    graph::{Cut, Graph},
};

use super::Session;
use crate::{Access, Message, limits};

/// An early pack whose fate is not yet known.
#[derive(Debug)]
pub(super) struct Guess {
    /// What the peer must hold for the pack to fit.
    base: Cut,
    /// That, and the pack.
    result: Cut,
}

impl Session {
    /// Sends what is needed of the operations from `unshared` on, if that is not too much to waste.
    pub fn send_early(&mut self, graph: &Graph, essentials: &Cut, unshared: Op) {
        let is_modest = (1..=limits::EARLY_OPERATIONS).contains(&(graph.end().0 - unshared.0));
        if self.access != Access::Member || self.is_source || !is_modest {
            return;
        }
        let base = graph.before(unshared);
        let (mut want, mut result) = (base.clone(), base.clone());
        graph.add_provable_history(&mut want, essentials.tips(graph));
        if let Ok(Some(bytes)) = graph.next_pack(&mut result, &want)
            && bytes.len() <= limits::PEN_BYTES
        {
            self.say(Message::Pack { epoch: Message::EARLY, spare: None, bytes });
            self.epoch.guess = Some(Guess { base, result });
        }
    }

    /// Their tips have come, behind their answer to ours.
    pub(super) fn settle_guess(&mut self, graph: &Graph) {
        let knowledge = &mut self.epoch.knowledge;
        if let Some(guess) =
            self.epoch.guess.take().filter(|guess| knowledge.confirmed.covers(&guess.base))
        {
            knowledge.was_sent(graph, &guess.result, &[]);
        }
    }

    /// The first operation that the peer is not known to hold, once it has said anything of that.
    pub fn first_lacking(&self, graph: &Graph) -> Op {
        let confirmed = &self.epoch.knowledge.confirmed;
        let lacking = graph.branches().filter_map(|(id, branch)| {
            Some(branch.op_at((confirmed.seqs(graph, id).end..branch.seqs.end).next()?))
        });
        lacking.min().unwrap_or(graph.end())
    }
}
