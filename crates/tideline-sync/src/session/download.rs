//! Whether a peer has a bulk for us, and how that is coming. The replica's `clearances.rs` chooses
//! among the peers that have one.

use tideline_core::graph::Name;

use crate::{Millis, limits};

/// The receiving of bulks from one peer.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) enum Download {
    #[default]
    Idle,
    Requested(Waiter),
    Cleared(Transfer),
}

/// A peer that has asked to send a bulk.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Waiter {
    /// An operation of the bulk. An outsider's is not kept, since what we do must not show whether
    /// we hold it.
    pub mark: Option<Name>,
    /// When the peer last named its bulk.
    pub marked_at: Millis,
    /// When it first asked, or was last pinged. Waiters are served and pinged in this order.
    pub place: Millis,
    pub pong: Option<Pong>,
    /// Whether it has been pinged at all while it has waited.
    pub was_pinged: bool,
    /// When the [backstop](crate::backstop) clears it, unless it names its bulk afresh. It does that
    /// whenever it hears that a part has come from elsewhere.
    pub due: Millis,
    /// How late `due` may become while another partner's frame fills our line.
    latest_due: Millis,
    /// Whether it has already waited to see what another overdue partner brings.
    has_given_way: bool,
}

/// The answer to our ping which would show that our line has room for a waiter's bulk too.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Pong {
    pub bytes: usize,
    pub due: Millis,
}

/// A peer that may send a bulk.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Transfer {
    pub cleared_at: Millis,
    /// Nobody waits for this peer after then, unless more comes.
    pub due: Millis,
    /// Whether it has sent any of a bulk or said that it has one. Our tips clear peers that have none.
    pub has_bulk: bool,
    /// When its packs last added up to a bulk, whether or not they were taken.
    pub pack_at: Option<Millis>,
    /// The work of its packs since then.
    work: u64,
    /// The bytes that have come since `measured_from`.
    pub bytes: u64,
    pub measured_from: Millis,
    patience: Millis,
}

impl Download {
    /// The peer may send a bulk from now on.
    pub fn clear(&mut self, round_trip: Millis, now: Millis) {
        let patience = limits::CATCH_UP_PATIENCE + 2 * round_trip;
        *self = Self::Cleared(Transfer {
            cleared_at: now,
            due: now + patience,
            has_bulk: matches!(self, Self::Requested(_)),
            pack_at: None,
            work: 0,
            bytes: 0,
            measured_from: now,
            patience,
        });
    }

    /// The peer asks to send a bulk, or names the one that waits afresh.
    pub fn on_request(&mut self, mark: Option<Name>, round_trip: Millis, now: Millis) {
        let fresh = Waiter {
            mark,
            marked_at: now,
            place: now,
            pong: None,
            was_pinged: false,
            due: now + limits::BACKSTOP + round_trip,
            latest_due: now + limits::LONGEST_WAIT,
            has_given_way: false,
        };
        *self = Self::Requested(match *self {
            Self::Requested(Waiter { place, pong, was_pinged, .. }) => {
                Waiter { place, pong, was_pinged, ..fresh }
            }
            Self::Idle | Self::Cleared(_) => fresh,
        });
    }

    /// So many more bytes of a long frame have come.
    pub fn on_bytes(&mut self, bytes: usize, now: Millis) {
        if let Self::Cleared(transfer) = self {
            transfer.bytes += bytes as u64;
            (transfer.due, transfer.has_bulk) = (now + transfer.patience, true);
        }
    }

    /// A pack of this much work has come. Says whether the packs have now added up to a bulk.
    pub fn on_pack(&mut self, work: u64, now: Millis) -> bool {
        let Self::Cleared(transfer) = self else { return false };
        transfer.work += work;
        let is_bulk = transfer.work > limits::LIVE_SIZE;
        if is_bulk {
            (transfer.work, transfer.pack_at) = (0, Some(now));
            self.on_bytes(0, now);
        }
        is_bulk
    }

    /// Another partner's frame has filled our line for so long, which does not count as waiting.
    pub fn excuse(&mut self, filled: Millis, now: Millis) {
        if let Self::Requested(waiter) = self {
            let later = (waiter.due + filled).min(now + limits::BACKSTOP).min(waiter.latest_due);
            waiter.due = waiter.due.max(later);
        }
    }

    /// Another partner's long frame has ended. If it was any of this one's bulk, we shall hear so.
    pub fn end_excuses(&mut self) {
        if let Self::Requested(waiter) = self {
            waiter.latest_due = waiter.due;
        }
    }

    /// Another overdue partner has been cleared, and has time to begin. Only the first does.
    pub fn give_way(&mut self, now: Millis) {
        if let Self::Requested(waiter) = self
            && !std::mem::replace(&mut waiter.has_given_way, true)
        {
            waiter.due = waiter.due.max(now + limits::BACKSTOP);
            waiter.latest_due = waiter.latest_due.max(now + limits::LONGEST_WAIT / 2);
        }
    }

    /// The transfer, if others should wait for it.
    pub fn live(&self, now: Millis) -> Option<&Transfer> {
        match self {
            Self::Cleared(transfer) if now < transfer.due => Some(transfer),
            _ => None,
        }
    }

    /// Whether a bulk from this peer is coming, or waits to.
    pub fn is_expected(&self, now: Millis) -> bool {
        self.waiter().is_some() || self.live(now).is_some()
    }

    pub fn waiter(&self) -> Option<&Waiter> {
        if let Self::Requested(waiter) = self { Some(waiter) } else { None }
    }
}
