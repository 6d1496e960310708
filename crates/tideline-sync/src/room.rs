//! Asking again for work that was declined for want of space, as soon as room is made.
//!
//! Its sender waits long before trying again, since each try costs a pack. Only this side can see the
//! disk, so it looks often, and begins a new epoch when more is free than when it declined.

use crate::{Disk, Millis, Replica, limits};

/// Some session has declined work for want of space.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Shortage {
    /// What was free then.
    free_bytes: u64,
    /// When to look again.
    pub review_at: Millis,
}

impl<D: Disk> Replica<D> {
    /// Notes that a pack has just been declined for want of space.
    pub(crate) fn note_shortage(&mut self, now: Millis) {
        let free_bytes = self.disk.free_bytes().unwrap_or(0);
        self.shortage = Some(Shortage { free_bytes, review_at: now + limits::RETRY_SOON });
    }

    /// Looks at the disk if that is due, and asks those who were turned away if there is more room.
    pub(crate) fn review_shortage(&mut self, now: Millis) {
        let Some(shortage) = self.shortage.take_if(|it| it.review_at <= now) else { return };
        let turned_away =
            Vec::from_iter(self.peers().filter(|peer| self.sessions[peer].lacks_space()));
        if self.disk.free_bytes().is_none_or(|free| free > shortage.free_bytes) {
            turned_away.into_iter().for_each(|peer| self.resync(peer, now));
        } else if !turned_away.is_empty() {
            self.shortage = Some(Shortage { review_at: now + limits::RETRY_SOON, ..shortage });
        }
    }
}
