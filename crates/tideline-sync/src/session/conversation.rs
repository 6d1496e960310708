//! The order in which two peers speak, whatever each thinks of the other: the phase, the epoch, and the
//! messages that wait for the stream. Nothing here looks at the dossier.

use std::collections::VecDeque;

use tideline_core::Key;

use super::phase::{Phase, Receiving, Sending};
use crate::{Decline, End, Message, Millis, Status, Tips, limits};

/// What a peer's tips ask for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Request {
    /// All that it lacks.
    Everything,
    /// Only what it pulls, because someone else is bringing it up to date.
    Offers,
}

#[derive(Debug)]
pub(crate) struct Conversation {
    phase: Phase,
    epoch: u32,
    /// What our tips asked for in this epoch.
    request: Request,
    outbox: VecDeque<Message>,
    /// The number of our last query.
    last_query: u32,
}

impl Conversation {
    pub fn new(phase: Phase) -> Self {
        Self { phase, epoch: 0, request: Request::Offers, outbox: VecDeque::new(), last_query: 0 }
    }

    pub fn phase(&self) -> Phase {
        self.phase
    }

    pub fn epoch(&self) -> u32 {
        self.epoch
    }

    pub fn request(&self) -> Request {
        self.request
    }

    pub fn say(&mut self, message: Message) {
        self.outbox.push_back(message);
    }

    pub fn next_message(&mut self) -> Option<Message> {
        self.outbox.pop_front()
    }

    /// The first message that says only what is held or wanted.
    pub fn next_asking(&mut self) -> Option<Message> {
        let place = self.outbox.iter().position(Message::only_asks)?;
        self.outbox.remove(place)
    }

    /// The first message that [may overtake](Message::may_overtake) the others.
    pub fn next_overtaking(&mut self) -> Option<Message> {
        let place = self.outbox.iter().position(Message::may_overtake)?;
        self.outbox.remove(place)
    }

    pub fn is_silent(&self) -> bool {
        self.outbox.is_empty()
    }

    /// Takes back all that has not been sent, but for our hello and the answer that a lane waits for.
    pub fn withdraw(&mut self) {
        self.outbox.retain(|message| matches!(message, Message::Hello(_) | Message::Heard(_)));
    }

    /// Whether so much is unsent that the peer, which is not reading, should not be heard either.
    pub fn is_clogged(&self) -> bool {
        let names = |message: &Message| match message {
            Message::Pull(names) => names.len(),
            Message::Tips(Tips { names: Some(query), .. }) => query.names.len(),
            _ => 0,
        };
        let names: usize = self.outbox.iter().map(names).sum();
        self.outbox.len() + names / limits::NAMES_A_MESSAGE > limits::UNREAD_MESSAGES
    }

    /// Whether what we say now would wait long for the stream.
    pub fn is_backed_up(&self) -> bool {
        self.outbox.len() > limits::UNSENT_BEFORE_PULL
    }

    pub fn next_query(&mut self) -> u32 {
        self.last_query = self.last_query.wrapping_add(1);
        self.last_query
    }

    /// Whether we may send packs now.
    pub fn may_send(&self) -> bool {
        matches!(self.phase, Phase::Open(sending, _) if !matches!(sending, Sending::Paused { .. }))
    }

    /// Whether the peer has declined some author's work, and would still take other people's.
    pub fn may_send_in_part(&self) -> bool {
        self.pause().is_some_and(|(_, why)| why.author().is_some())
    }

    /// When our packs may go again, and why they stopped, if the peer has declined one.
    pub fn pause(&self) -> Option<(Millis, Decline)> {
        match self.phase {
            Phase::Open(Sending::Paused { until, why }, _) => Some((until, why)),
            _ => None,
        }
    }

    /// Why we declined a pack in this epoch, if we did.
    pub fn declined(&self) -> Option<Decline> {
        match self.phase {
            Phase::Open(_, Receiving::Declined { why, .. }) => Some(why),
            _ => None,
        }
    }

    /// Why we declined a pack in this epoch, if we did and the peer said that it was needed.
    pub fn declined_needed(&self) -> Option<Decline> {
        match self.phase {
            Phase::Open(_, Receiving::Declined { why, was_needed: true }) => Some(why),
            _ => None,
        }
    }

    /// Whether the peer has sent all that our tips asked for, and we have stored it.
    pub fn has_received_all(&self) -> bool {
        matches!(self.phase, Phase::Open(_, Receiving::Stored))
    }
}

/// Every change of phase.
impl Conversation {
    pub fn on_hello(&mut self) {
        self.phase = if self.phase == Phase::Calling { Phase::Comparing } else { Phase::Greeted };
    }

    /// A closed dossier's digest is ours, so there is nothing to compare or to send.
    pub fn agree(&mut self) {
        (self.phase, self.request) = (Phase::CAUGHT_UP, Request::Everything);
    }

    /// The epoch after this one. A peer that has used them all up stalls only its own stream.
    pub fn next_epoch(&self) -> u32 {
        (self.epoch + 1).min(Message::EARLY - 1)
    }

    /// Sends our tips, which begin their epoch.
    pub fn send_tips(&mut self, tips: Tips) {
        self.epoch = tips.epoch;
        self.request = if tips.pull { Request::Everything } else { Request::Offers };
        if self.phase != Phase::Calling {
            self.phase = Phase::Comparing;
        }
        self.say(Message::Tips(tips));
    }

    pub fn on_tips(&mut self) {
        self.phase = Phase::Open(Sending::Packs, Receiving::Packs);
    }

    /// Whether we have yet to say that the peer's tips are answered in full.
    pub fn owes_flushed(&self) -> bool {
        matches!(self.phase, Phase::Open(Sending::Packs, _))
    }

    pub fn flush(&mut self, status: Option<Status>) -> Message {
        self.set_sending(Sending::Flushed);
        Message::Flushed(End { epoch: self.epoch, status })
    }

    pub fn on_stored(&mut self) {
        self.set_sending(Sending::Stored);
    }

    pub fn on_declined(&mut self, why: Decline, now: Millis) {
        self.set_sending(Sending::Paused { until: now + why.retry_after(), why });
    }

    /// Ends a long pause soon, since what called for it may have changed.
    pub fn hasten(&mut self, now: Millis) {
        if let Phase::Open(Sending::Paused { until, .. }, _) = &mut self.phase {
            *until = (now + limits::RETRY_SOON).min(*until);
        }
    }

    /// Says that all before the peer's `Flushed` is stored.
    pub fn confirm_stored(&mut self, status: Option<Status>) {
        self.set_receiving(Receiving::Stored);
        self.say(Message::Stored(End { epoch: self.epoch, status }));
    }

    pub fn decline(&mut self, spare: Option<Key>, why: Decline) {
        self.set_receiving(Receiving::Declined { why, was_needed: spare.is_none() });
        self.say(Message::Declined { epoch: self.epoch, spare, why });
    }

    fn set_sending(&mut self, new: Sending) {
        if let Phase::Open(sending, _) = &mut self.phase {
            *sending = new;
        }
    }

    fn set_receiving(&mut self, new: Receiving) {
        if let Phase::Open(_, receiving) = &mut self.phase {
            *receiving = new;
        }
    }
}
