//! What always goes to a member by the lane: revocations, votes, grants to the revoked, and notices.
//! The lane is a stream of its own, so nothing here waits for a pack, a pause or a new epoch.
//!
//! Word that comes without its operation is stranded if the only copy of that is then lost. So the
//! user's own removals go whole if they can, and as notices only afterwards.
//!
//! All of a member's partners have the same to tell. A few notices simply come from each. Before a long
//! past, the member is asked whether it has come from elsewhere. Afterwards they are asked again, so
//! that the main stream's preface need not repeat it. While our line is busy with other copies, the offer
//! is withdrawn and made again later, by which time it has usually come from one who got those.

use tideline_core::{OpId, Permissions, graph::Cut};

use super::preface::{Outgoing, Preface};
use crate::{Message, Millis, limits, notice::NoticeOutbox, session::local::Local};

#[derive(Debug, Default)]
pub(super) enum Lane {
    /// The peer has not yet said what it holds.
    #[default]
    Closed,
    Open {
        /// What it was seen to hold in earlier epochs.
        held: Cut,
        /// The notices to tell, and the pack of the user's own removals while it waits for others'.
        preface: Box<Preface>,
        long_past: LongPast,
        /// When a long past goes whatever becomes of other copies. The wait begins with the first question.
        due: Option<Millis>,
    },
}

/// How far the telling of a long past has come.
#[derive(Debug)]
pub(super) enum LongPast {
    None,
    /// We have asked whether the peer holds these notices, and send nothing until it says.
    Asked(Vec<OpId>),
    /// The peer lacks the newest of these.
    Wanted(Vec<OpId>),
    /// We have withdrawn the offer, until our line has room.
    Queued,
    /// The rest is being sent. Then we will ask about these again.
    Sending(Vec<OpId>),
    /// We have asked again.
    Sent,
}

impl Lane {
    /// Notes what the peer is now known to hold.
    pub fn open(&mut self, confirmed: &Cut) {
        match self {
            Self::Open { held, .. } => held.merge(confirmed),
            Self::Closed => {
                *self = Self::Open {
                    held: confirmed.clone(),
                    preface: Box::default(),
                    long_past: LongPast::None,
                    due: None,
                }
            }
        }
    }

    pub fn outbox(&mut self) -> Option<&mut NoticeOutbox> {
        match self {
            Self::Closed => None,
            Self::Open { preface, .. } => Some(&mut preface.outbox),
        }
    }

    /// Whether it is open, and has nothing to send or to wait for.
    pub fn is_idle(&self) -> bool {
        matches!(self, Self::Open { preface, long_past: LongPast::None, .. }
            if !preface.is_due() && preface.pack.is_none())
    }

    /// Whether it is asking about a long past, or sending one.
    pub fn has_long_past(&self) -> bool {
        !matches!(self, Self::Closed | Self::Open { long_past: LongPast::None, .. })
    }

    /// Whether a long past is on its way to the peer.
    pub fn is_sending_long_past(&self) -> bool {
        matches!(self, Self::Open { long_past: LongPast::Sending(_) | LongPast::Sent, .. })
    }

    /// When a long past will wait no longer.
    pub fn next_tick(&self, now: Millis) -> Option<Millis> {
        let Self::Open { long_past: LongPast::Queued, due, .. } = self else { return None };
        due.filter(|&due| due > now)
    }

    /// Takes the notices that the peer says it holds, and says whether it had been asked.
    pub fn on_heard(&mut self, permissions: Permissions, ids: &[OpId]) -> bool {
        let Self::Open { preface, long_past, .. } = self else { return false };
        *long_past = match long_past {
            LongPast::None | LongPast::Wanted(_) | LongPast::Queued | LongPast::Sending(_) => {
                return false;
            }
            LongPast::Asked(asked) if asked != ids => LongPast::Wanted(std::mem::take(asked)),
            LongPast::Asked(_) | LongPast::Sent => LongPast::None,
        };
        preface.outbox.note_heard(permissions, ids);
        true
    }

    /// The next message, with what it takes of the peer's budget. `own_removals` may make a pack of those.
    /// So many `copies` of a long past are on their way to others.
    pub fn poll(
        &mut self,
        local: Local,
        confirmed: &Cut,
        copies: usize,
        own_removals: impl FnOnce() -> Option<Outgoing>,
    ) -> Option<(Message, usize)> {
        let is_idle = self.is_idle();
        let Self::Open { held, preface, long_past, due } = self else { return None };
        let must_wait = copies >= limits::COPIES_UNDERWAY && due.is_some_and(|due| local.now < due);
        match long_past {
            _ if is_idle => return None,
            LongPast::Asked(_) => return None,
            LongPast::Wanted(_) if must_wait => {
                *long_past = LongPast::Queued;
                return Some((Message::HaveYouHeard(Vec::new()), 0));
            }
            LongPast::Wanted(asked) => *long_past = LongPast::Sending(std::mem::take(asked)),
            LongPast::Queued if must_wait => return None,
            LongPast::Queued => *long_past = LongPast::None,
            LongPast::None => *due = None,
            LongPast::Sending(_) | LongPast::Sent => {}
        }
        held.merge(confirmed);
        preface.pack = preface.pack.take().or_else(own_removals);
        if let Some(next) = preface.poll(local, held, false) {
            return Some(next);
        }
        let (outbox, permissions) = (&mut preface.outbox, local.permissions);
        outbox.fill(permissions, || permissions.urgent(), held);
        if outbox.is_long() && matches!(long_past, LongPast::None) {
            *long_past = LongPast::Asked(outbox.sample());
            due.get_or_insert(local.now + limits::BACKSTOP);
            return Some((Message::HaveYouHeard(outbox.sample()), 0));
        } else if let Some(word) = preface.next_word(local, held) {
            return Some((word, 0));
        }
        let LongPast::Sending(asked) = long_past else { return None };
        let question = Message::HaveYouHeard(std::mem::take(asked));
        *long_past = LongPast::Sent;
        Some((question, 0))
    }
}
