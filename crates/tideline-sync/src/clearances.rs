//! Choosing who may send us a bulk, so that a thin line carries each one once.
//!
//! One partner is cleared at a time. Another is cleared beside it as soon as waiting is seen to be
//! pointless: the first has fallen silent, or is bringing something else, or is slower than our line.
//! A clock cannot tell a slow partner from a thin line, so a waiting partner is pinged for that.
//! If none of those is seen, the [backstop](crate::backstop) ends the wait.

use tideline_core::Key;

use crate::{
    Access, Disk, Millis, Replica, limits,
    session::{Download, Session, Transfer, Waiter},
};

impl<D: Disk> Replica<D> {
    /// Tells the replica that so many more bytes of a long frame have come on a peer's main stream.
    /// A host calls this a few times a second while one is arriving.
    pub fn handle_arrival(&mut self, peer: Key, bytes: usize, now: Millis) {
        if let Some(session) = self.sessions.get_mut(&peer) {
            session.download.on_bytes(bytes, now);
        }
        if self.senders(now).any(|(sender, _)| sender.peer == peer) {
            self.excuse_waits(bytes, now);
        }
    }

    /// Says that until then the host's line is wanted for another dossier. Partners are told to ask
    /// before they send a bulk, which holds that back for a round trip. Notices come as ever.
    pub fn note_busy_line(&mut self, until: Millis) {
        self.line_busy_until = until;
    }

    /// Clears the partners who should wait no longer, and pings one of the others if that is due.
    pub(crate) fn clear_senders(&mut self, now: Millis) {
        // An outsider must not learn from a wait that others are writing.
        let is_due = |(_, waiter): &(&Session, &Waiter)| {
            waiter.mark.is_none() && self.is_complete || self.has_waited_enough(waiter, now)
        };
        let is_stale = |waiter: &Waiter| self.holds_mark(waiter);
        let due = self.waiters().filter(is_due);
        if let Some(peer) = due.min_by_key(|it| (is_stale(it.1), it.1.place)).map(|it| it.0.peer) {
            self.with_session(peer, now, Session::clear_to_send);
            self.clear_senders(now);
        } else if self.ping_due(now).is_some_and(|due| due <= now) {
            self.ping_a_waiter(now);
        }
    }

    /// Takes the answer to a ping that [`Replica::clear_senders`] sent.
    pub(crate) fn handle_pong(&mut self, peer: Key, bytes: usize, now: Millis) {
        let waiter = self.sessions.get(&peer).and_then(|session| session.download.waiter());
        let is_prompt =
            waiter.and_then(|it| it.pong).is_some_and(|it| now <= it.due && bytes == it.bytes);
        if is_prompt {
            self.with_session(peer, now, Session::clear_to_send);
        }
    }

    /// When [`Replica::clear_senders`] may next have something to do.
    pub(crate) fn next_clearance(&self, now: Millis) -> Option<Millis> {
        self.waiters().next()?;
        let silences = self.transfers(now).map(|transfer| transfer.due);
        silences.chain(self.ping_due(now)).min()
    }

    /// Whether some partner is known to be bringing a bulk, or probably is because we have been away.
    pub(crate) fn is_receiving_bulk(&self, now: Millis) -> bool {
        now < self.line_busy_until
            || self
                .senders(now)
                .any(|(sender, it)| it.has_bulk || sender.may_owe_anything() && self.is_returning())
    }

    fn has_waited_enough(&self, waiter: &Waiter, now: Millis) -> bool {
        let since = self.waiting_since(waiter, now);
        let brings_other_work = |(sender, transfer): (&Session, &Transfer)| {
            // Each partner has its own order, so the mark may come last from one who holds it too.
            let may_bring_mark =
                !self.is_complete || waiter.mark.is_some_and(|it| sender.owes(&it));
            transfer.pack_at.is_some_and(|at| at > since)
                && !may_bring_mark
                && !self.holds_mark(waiter)
        };
        self.senders(now).all(brings_other_work)
    }

    /// Whoever was cleared last may be bringing the waiter's bulk, so its wait begins again then.
    fn waiting_since(&self, waiter: &Waiter, now: Millis) -> Millis {
        self.transfers(now).map(|transfer| transfer.cleared_at).fold(waiter.marked_at, Millis::max)
    }

    fn holds_mark(&self, waiter: &Waiter) -> bool {
        waiter.mark.is_some_and(|mark| self.dossier.graph().locate(&mark).is_some())
    }

    fn ping_due(&self, now: Millis) -> Option<Millis> {
        self.waiters().next()?;
        let starts = || self.transfers(now).map(|transfer| transfer.measured_from);
        // The newest transfer is measured too, but being cleared afresh must not put off every ping.
        let measured = starts().max()?.min(starts().min()? + limits::BACKSTOP);
        Some((measured + limits::PING_MEASURE).max(self.next_ping))
    }

    /// Asks a waiter for as many bytes as the transfers bring in a moment. Only a line with room for
    /// twice their speed can bring those in half that time.
    fn ping_a_waiter(&mut self, now: Millis) {
        let speed = |it: &Transfer| it.bytes * 1000 / (now - it.measured_from).max(1);
        let bytes_a_second = self.transfers(now).map(speed).sum::<u64>().max(1);
        let moment = (bytes_a_second * limits::PONG_MOMENT / 1000) as usize;
        let answer = moment.clamp(limits::LEAST_PONG_BYTES, limits::PONG_BYTES);
        let sending = (answer as u64 * 1000 / bytes_a_second).min(limits::PONG_MOMENT);
        self.next_ping = now + limits::PING_REST * sending;
        for session in self.sessions.values_mut() {
            match &mut session.download {
                Download::Cleared(it) => (it.bytes, it.measured_from) = (0, now),
                Download::Requested(waiter) => waiter.pong = None,
                Download::Idle => {}
            }
        }
        let next = self.waiters().min_by_key(|(_, waiter)| waiter.place).map(|it| it.0.peer);
        // Otherwise each accomplice who waited in front of a colleague would cost them a ping's rest.
        let is_passed_over = |it: &Waiter| !it.was_pinged && it.marked_at + limits::BACKSTOP <= now;
        for session in self.sessions.values_mut() {
            if Some(session.peer) == next || session.download.waiter().is_some_and(is_passed_over) {
                session.ping(answer, sending / 2, now);
            }
        }
    }

    pub(crate) fn waiters(&self) -> impl Iterator<Item = (&Session, &Waiter)> {
        self.sessions.values().filter_map(|session| Some((session, session.download.waiter()?)))
    }

    fn transfers(&self, now: Millis) -> impl Iterator<Item = &Transfer> {
        self.senders(now).map(|(_, transfer)| transfer)
    }

    /// The transfers that others wait for. Those of outsiders count only towards a first copy, or a
    /// removed member could keep members waiting. A flood of orphans never counts.
    fn senders(&self, now: Millis) -> impl Iterator<Item = (&Session, &Transfer)> {
        let counted =
            self.sessions.values().filter(|it| it.access() == Access::Member || !self.is_complete);
        counted
            .filter(|it| !it.is_flooding())
            .filter_map(move |it| Some((it, it.download.live(now)?)))
    }
}
