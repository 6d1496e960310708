//! When a *bulk* may go to a member: more operations than a thin line carries in a moment.
//!
//! The sender asks, and the receiver clears one sender at a time, so that it gets a bulk once. An
//! author also holds back a bulk of their own that is already on its way to someone else, who will
//! pass it on. They hold it for about as long as sending it would take, which a ping measures, so on
//! a wide line nobody waits, and on a thin one a withholder costs one more upload's time.
//!
//! Whoever's it is, only two copies of a bulk leave at a time. Copies that share a line all arrive at the
//! end, whereas two arrive early and are passed on. No bulk waits longer for that than the backstop.
//!
//! Someone else's flood waits briefly for any permission operations that the receiver has for us.
//! They may remove its author, and a line that is full of the flood would bring them late.

use tideline_core::{
    Op,
    graph::{Cut, Graph},
};

use crate::{
    Message, Millis, limits,
    session::{conversation::Conversation, local::Local},
};

/// The sending of bulks to one member, in one epoch.
#[derive(Debug, Default)]
pub(super) struct Upload {
    clearance: Clearance,
    /// The operation by which we know the bulk that waits, if one does.
    waiting: Option<Op>,
    /// Since when it has waited with no part of it arriving from elsewhere.
    waiting_since: Millis,
    hold: Option<Hold>,
    /// Until when the bulk may be kept waiting for our line. Nothing that others do sets this back.
    queued_until: Option<Millis>,
    flight: Flight,
    /// Until when a flood waits for the permission operations that the receiver's tips named.
    permissions_due: Option<Millis>,
}

/// The bulks that are on their way to other members, or have only just arrived: for each member, all that
/// they have been sent, and what they have confirmed.
#[derive(Debug, Default)]
pub(crate) struct Underway(Vec<(Cut, Cut)>);

/// Whether the receiver expects a bulk from us.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Clearance {
    #[default]
    None,
    /// We have asked to send the bulk that includes this operation, most recently at this time.
    Requested(Op, Millis),
    /// We have asked in vain, and send a bulk anyway for as long as it is the user's own.
    Presumed,
    Given,
}

/// A wait for someone else to pass on a bulk of the user's.
#[derive(Debug)]
struct Hold {
    /// When the hold began, or else when the receiver last gained a part of the bulk.
    since: Millis,
    /// When our ping was sent, until it is answered.
    pinged_at: Option<Millis>,
    span: Millis,
}

/// Where the last pack of a bulk is.
#[derive(Debug, Default)]
enum Flight {
    #[default]
    None,
    /// It is on its way, and this is its last operation. The bulk began to leave at `since`.
    Underway { last: Op, since: Millis },
    /// It has arrived, and the receiver has until then to pass it on.
    Landed { until: Millis },
}

impl Upload {
    /// The receiver's tips allow a bulk without our asking.
    pub fn on_cleared_by_tips(&mut self) {
        self.clearance = Clearance::Given;
    }

    /// The receiver's tips name permission operations that we lack.
    pub fn await_permissions(&mut self, round_trip: Millis, now: Millis) {
        self.permissions_due = Some(now + limits::CATCH_UP_PATIENCE + 2 * round_trip);
    }

    pub fn awaits_permissions(&self) -> bool {
        self.permissions_due.is_some()
    }

    /// A clearance that crossed our withdrawal of the request is ignored.
    pub fn on_cleared(&mut self) {
        if let Clearance::Requested(..) | Clearance::Presumed = self.clearance {
            self.clearance = Clearance::Given;
        }
    }

    /// Takes the answer to the ping with which a hold began.
    pub fn on_pong(&mut self, round_trip: Millis, now: Millis) {
        if let Some(hold) = &mut self.hold
            && let Some(pinged_at) = hold.pinged_at.take()
        {
            let sending = (now - pinged_at).saturating_sub(round_trip + limits::PING_JITTER);
            hold.span = hold.span.min(sending * limits::PINGS_A_PACK);
        }
    }

    /// The operation by which we know the bulk that waits, if one does.
    pub fn waiting(&self) -> Option<Op> {
        self.waiting
    }

    /// Says whether the bulk that includes `op` may go now. If not, it waits.
    pub fn may_send(
        &mut self,
        conversation: &mut Conversation,
        local: Local,
        op: Op,
        underway: &Underway,
    ) -> bool {
        let earlier = self.waiting.replace(op);
        let has_moved_on = earlier.is_some_and(|earlier| earlier != op);
        if earlier != Some(op) {
            self.waiting_since = local.now;
        }
        // A hold gives up the clearance, so an overdue bulk would have to wait for it all over again.
        let may_hold = self.hold.is_some() || local.now < self.waiting_since + limits::BACKSTOP;
        if may_hold
            && local.graph.author(op) == local.me
            && underway.copies(local.graph, op).is_some()
        {
            let hold = self.hold.get_or_insert_with(|| Hold::begin(conversation, local.now));
            if has_moved_on {
                hold.since = local.now;
            }
            if local.now < hold.since + hold.span {
                self.give_up_clearance(conversation);
                return false;
            }
        } else {
            self.hold = None;
        }
        let is_crowded = underway.copies(local.graph, op) >= Some(limits::COPIES_UNDERWAY);
        let turn = *self.queued_until.get_or_insert(local.now + limits::BACKSTOP);
        if is_crowded && !self.is_recent() && local.now < turn {
            self.give_up_clearance(conversation);
            return false;
        }
        self.ask(conversation, local, op)
    }

    /// Asks for clearance if that is still to do, and says whether the bulk that includes `op` has it.
    /// A trickle can withhold it, so in the end an author goes without. That costs one more copy at most.
    fn ask(&mut self, conversation: &mut Conversation, local: Local, op: Op) -> bool {
        let is_own = local.graph.author(op) == local.me;
        self.clearance = match self.clearance {
            Clearance::Given => Clearance::Given,
            Clearance::Presumed if is_own => Clearance::Presumed,
            Clearance::Requested(named, at) if named == op => {
                let is_in_vain = is_own && at + limits::OWN_BULK_WAIT <= local.now;
                if is_in_vain { Clearance::Presumed } else { self.clearance }
            }
            _ => {
                conversation.say(Message::RequestToSend(Some(local.graph.name(op))));
                Clearance::Requested(op, local.now)
            }
        };
        matches!(self.clearance, Clearance::Given | Clearance::Presumed)
    }

    /// A trickle can keep the receiver from clearing us, since it looks like a thin line that is full.
    /// So in the end a bulk that `is_short` goes without that, and costs such a line little.
    pub fn stop_asking_if(&mut self, now: Millis, is_short: impl FnOnce() -> bool) {
        if self.request_expiry().is_some_and(|at| at <= now) && is_short() {
            self.clearance = Clearance::Given;
        }
    }

    fn request_expiry(&self) -> Option<Millis> {
        let is_asking = matches!(self.clearance, Clearance::Requested(..));
        is_asking.then_some(self.waiting_since + limits::SHORT_BULK_WAIT)
    }

    /// The receiver has had part of the bulk that waits from someone else, which only we can tell.
    /// Asking again begins our wait afresh.
    pub fn renew_request(&mut self, conversation: &mut Conversation, local: Local) {
        if let Clearance::Requested(op, _) = self.clearance {
            self.clearance = Clearance::Requested(op, local.now);
            conversation.say(Message::RequestToSend(Some(local.graph.name(op))));
        }
    }

    /// A pack of a bulk has been sent, whose last operation is this.
    pub fn on_sent(&mut self, last: Op, now: Millis) {
        let since = if let Flight::Underway { since, .. } = self.flight { since } else { now };
        (self.waiting, self.flight) = (None, Flight::Underway { last, since });
    }

    /// The lane has a long past, which goes first. That wait counts towards the wait for our line.
    pub fn stand_by(&mut self, conversation: &mut Conversation, now: Millis) {
        let turn = self.queued_until.unwrap_or(now + limits::BACKSTOP);
        self.finish(conversation, false);
        self.queued_until = Some(turn);
    }

    /// The bulk that waits was kept back from this time on, which counts as waiting.
    pub fn backdate(&mut self, since: Millis) {
        self.waiting_since = self.waiting_since.min(since);
    }

    /// There is no more to send. `is_flushing` if the receiver is about to be told so anyway.
    pub fn finish(&mut self, conversation: &mut Conversation, is_flushing: bool) {
        if is_flushing {
            self.clearance = Clearance::None;
        }
        self.give_up_clearance(conversation);
        (self.waiting, self.hold, self.queued_until) = (None, None, None);
    }

    fn give_up_clearance(&mut self, conversation: &mut Conversation) {
        if std::mem::take(&mut self.clearance) != Clearance::None {
            conversation.say(Message::RequestToSend(None));
        }
    }

    /// Takes what the receiver is now known to hold.
    pub fn on_confirmed(&mut self, graph: &Graph, confirmed: &Cut, now: Millis) {
        if let Flight::Underway { last, since } = self.flight
            && confirmed.contains(graph, last)
        {
            self.flight = Flight::Landed { until: now + limits::RELAY_GRACE.min(now - since) };
        }
    }

    /// The receiver has declined a pack, and so will pass nothing on.
    pub fn on_declined(&mut self) {
        self.flight = Flight::None;
    }

    /// Whether anything that we put on the main stream now would wait behind a bulk.
    pub fn fills_stream(&self) -> bool {
        matches!(self.flight, Flight::Underway { .. })
    }

    /// Whether others should leave it to this receiver to pass on what it has been sent.
    pub fn is_recent(&self) -> bool {
        !matches!(self.flight, Flight::None)
    }

    pub fn next_tick(&self, now: Millis) -> Option<Millis> {
        let landing = if let Flight::Landed { until } = self.flight { Some(until) } else { None };
        let release = self.hold.as_ref().map(|hold| hold.since + hold.span);
        let asked_at =
            if let Clearance::Requested(_, at) = self.clearance { Some(at) } else { None };
        let presumption = asked_at.map(|at| at + limits::OWN_BULK_WAIT);
        let waits = [release, self.queued_until, self.request_expiry(), presumption];
        let waits = waits.into_iter().flatten().filter(|&due| due > now);
        waits.chain(landing).chain(self.permissions_due).min()
    }

    pub fn tick(&mut self, now: Millis) {
        self.permissions_due.take_if(|due| *due <= now);
        if matches!(self.flight, Flight::Landed { until } if until <= now) {
            self.flight = Flight::None;
        }
    }
}

impl Underway {
    pub fn add(&mut self, sent: &Cut, confirmed: &Cut) {
        self.0.push((sent.clone(), confirmed.clone()));
    }

    /// If any of those members has been sent an operation: how many have yet to confirm it.
    fn copies(&self, graph: &Graph, op: Op) -> Option<usize> {
        let mut receivers = self.0.iter().filter(|(sent, _)| sent.contains(graph, op)).peekable();
        receivers.peek()?;
        Some(receivers.filter(|(_, confirmed)| !confirmed.contains(graph, op)).count())
    }
}

impl Hold {
    fn begin(conversation: &mut Conversation, now: Millis) -> Self {
        conversation.say(Message::Ping { padding: limits::PING_BYTES, answer: 0 });
        Self { since: now, pinged_at: Some(now), span: limits::LONGEST_HOLD }
    }
}
