//! The phases of a conversation, and which messages each accepts. `docs/PROTOCOL.md` has the table.

use std::cmp::Ordering;

use crate::{Decline, Message, Millis};

/// How far a conversation has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Phase {
    /// The peer opened the stream, and we have said nothing.
    Listening,
    /// We opened it and sent our hello and tips. The peer's hello has not come.
    Calling,
    /// We have answered the peer's hello, and its tips have not come.
    Greeted,
    /// We have sent our tips for this epoch, and the peer's have not come.
    Comparing,
    /// Both have sent tips. Each direction now goes on by itself.
    Open(Sending, Receiving),
}

/// How far our packs have come in this epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Sending {
    /// We are sending what the peer's tips showed it to lack.
    Packs,
    /// We have said that there is no more.
    Flushed,
    /// The peer has said that it is all stored. New operations still follow.
    Stored,
    /// The peer declined a pack that it needs. We begin a new epoch at `until`.
    Paused { until: Millis, why: Decline },
}

/// How far the peer's packs have come in this epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Receiving {
    /// It is sending what our tips showed us to lack.
    Packs,
    /// It has said that there is no more, and we have said that it is all stored.
    Stored,
    /// We declined a pack, so it is for the peer to begin a new epoch.
    Declined { why: Decline, was_needed: bool },
}

/// Whether a message may come now.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Timing {
    /// It may.
    InPhase,
    /// It belongs to an earlier epoch, and crossed our tips on the way.
    Stale,
    /// No honest peer would have sent it now.
    OutOfPhase,
}

impl Phase {
    /// Both sides have stored all that the other had when they compared tips.
    pub const CAUGHT_UP: Self = Self::Open(Sending::Stored, Receiving::Stored);

    /// Whether any message but a pack may come in this phase of `epoch`.
    pub fn timing(self, epoch: u32, message: &Message) -> Timing {
        use Phase::{Calling, Comparing, Greeted, Listening, Open};
        match (self, message) {
            (Listening | Calling, Message::Hello(_)) => Timing::InPhase,
            (Listening | Calling, _) | (_, Message::Hello(_)) => Timing::OutOfPhase,
            (_, Message::Tips(tips)) => match tips.epoch.cmp(&epoch) {
                Ordering::Less => Timing::Stale,
                Ordering::Equal => allowed(matches!(self, Greeted | Comparing)),
                Ordering::Greater => allowed(tips.epoch != Message::EARLY),
            },
            (Greeted, _) => Timing::OutOfPhase,
            (_, Message::Flushed(end)) => {
                let is_due = matches!(self, Open(_, Receiving::Packs | Receiving::Declined { .. }));
                in_epoch(end.epoch, epoch, is_due)
            }
            (_, Message::Stored(end)) => {
                in_epoch(end.epoch, epoch, matches!(self, Open(Sending::Flushed, _)))
            }
            (_, Message::Declined { epoch: theirs, .. }) => {
                in_epoch(*theirs, epoch, matches!(self, Open(..)))
            }
            (Comparing | Open(..), _) => Timing::InPhase,
        }
    }

    /// Whether a pack that was made in `pack_epoch` may come in this phase of `epoch`.
    pub fn timing_of_pack(self, epoch: u32, pack_epoch: u32) -> Timing {
        // An early pack follows the tips of the first epoch.
        let pack_epoch = if pack_epoch == Message::EARLY { 0 } else { pack_epoch };
        match self {
            Self::Listening | Self::Calling | Self::Greeted => Timing::OutOfPhase,
            Self::Comparing => in_epoch(pack_epoch, epoch, false),
            Self::Open(..) => in_epoch(pack_epoch, epoch, true),
        }
    }
}

fn in_epoch(theirs: u32, ours: u32, is_due: bool) -> Timing {
    if theirs < ours { Timing::Stale } else { allowed(theirs == ours && is_due) }
}

fn allowed(is_allowed: bool) -> Timing {
    if is_allowed { Timing::InPhase } else { Timing::OutOfPhase }
}
