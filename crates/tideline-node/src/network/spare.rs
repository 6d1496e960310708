//! Streams that their openers can do without, since they have other partners.
//!
//! Every writer calls on the admins, and every newcomer on whoever answers. Each such session costs as much as a
//! hundred edits. So a dossier that is [behind](crate::strain::Arrears) takes only one spare stream every few
//! seconds, which is enough to heal a split. The other callers try someone else.

use std::time::Instant;

use tideline_core::{Key, OpId};

use crate::{Peer, dossier::worker::Worker, limits};

/// The frame that comes before the hello of a spare stream. No hello begins with its byte.
pub(super) const MARK: &[u8] = &[0x89];

impl Peer {
    /// Whether a further stream of our own choosing would be spare.
    pub(super) fn has_partners_to_spare(&self, id: OpId) -> bool {
        self.state().dossiers.get(&id).is_some_and(|it| it.streams.len() >= limits::FEWEST_PARTNERS)
    }

    /// Whether to take a spare stream, or an incidental one. Only a member may learn how busy the dossier is.
    pub(super) fn admits_spare_stream(&self, id: OpId, caller: Key) -> bool {
        let mut state = self.state();
        let Some(slot) = state.dossiers.get_mut(&id) else { return true };
        if slot.streams.len() >= limits::PARTNERS_WHEN_BEHIND
            && slot.summary.as_ref().is_some_and(|it| it.is_member(caller))
            && slot.open_worker().is_some_and(Worker::is_behind)
        {
            if slot.spare_taken_at.is_some_and(|at| at.elapsed() < limits::SPARE_STREAM_PAUSE) {
                return false;
            }
            slot.spare_taken_at = Some(Instant::now());
        }
        true
    }
}
