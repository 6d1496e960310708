//! A session's part in [taking turns](crate::admission::Intake).

use std::collections::VecDeque;

use super::{Session, Treatment};
use crate::{Access, Decline, Message, Millis, Reservation, limits};

#[derive(Debug, Default)]
pub(super) struct Reservations {
    /// The latest that the peer has sent for its own work, until it is used.
    theirs: Option<Reservation>,
    /// Others' claims, which wait for the lane.
    to_pass_on: VecDeque<Reservation>,
    /// Whether the peer has declined a pack for want of a turn, so that even small ones get one.
    pub are_always_sent: bool,
    /// The pack whose reservation has just been sent.
    pack_behind: Option<Message>,
}

impl Reservations {
    pub fn next_claim(&mut self) -> Option<Message> {
        self.to_pass_on.pop_front().map(Message::Reservation)
    }
}

impl Session {
    pub fn is_heard_member(&self) -> bool {
        self.is_heard() && self.access() == Access::Member
    }

    /// Whether the peer is a member who takes us for one, and has declined nothing but for want of a
    /// turn. One who has not answered for as long as a turn lasts has none, and may be asleep.
    pub fn is_taking_packs(&self, now: Millis) -> bool {
        matches!(&self.treatment, Treatment::Member(it) if it.is_welcome() != Some(false))
            && self.conversation.pause().is_none_or(|(_, why)| why == Decline::NoTurn)
            && now < self.last_heard.max(self.prompted_at) + limits::TURN_LIFE
    }

    /// Whether a pause for want of a turn has run its course.
    pub fn is_due_to_try_for_turn(&self, now: Millis) -> bool {
        matches!(self.conversation.pause(), Some((until, Decline::NoTurn)) if until <= now)
    }

    pub fn wait_longer_for_turn(&mut self, now: Millis) {
        self.conversation.on_declined(Decline::NoTurn, now);
    }

    pub fn round_trip(&self) -> Millis {
        self.round_trip
    }

    pub fn take_reserved_pack(&mut self) -> Option<Message> {
        self.reservations.pack_behind.take()
    }

    pub fn keep_reservation(&mut self, theirs: Reservation) {
        self.reservations.theirs = Some(theirs);
    }

    pub fn take_reservation(&mut self) -> Option<Reservation> {
        self.reservations.theirs.take()
    }

    pub fn pass_on(&mut self, claim: Reservation) {
        if self.is_heard_member() && self.reservations.to_pass_on.len() < limits::QUEUED_CLAIMS {
            self.reservations.to_pass_on.push_back(claim);
        }
    }

    /// Whether `message` is a pack that the peer may take only in a turn.
    pub fn may_need_turn(&self, message: &Message) -> bool {
        let Message::Pack { bytes, .. } = message else { return false };
        let is_large = bytes.len() >= limits::RESERVED_BYTES && self.access() == Access::Member;
        is_large || self.reservations.are_always_sent
    }

    /// Keeps a pack back until its reservation has gone.
    pub fn send_after_reservation(&mut self, pack: Message) {
        self.reservations.pack_behind = Some(pack);
    }
}
