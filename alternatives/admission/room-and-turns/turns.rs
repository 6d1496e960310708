//! Taking turns with the other members at an author's large packs. The rule is in
//! [`Intake`](crate::admission::Intake); this passes reservations to and from the sessions.

use std::collections::BTreeMap;

use tideline_core::{Dossier, Key, Log};

use crate::{
    Access, Disk, Millis, Replica, Reservation, RoomUse,
    admission::{Account, Admission, FirstHand, Intake, Surroundings},
    limits,
    session::Session,
};

#[derive(Debug, Default)]
pub(crate) struct Turns {
    intakes: BTreeMap<Option<Account>, Intake>,
    last_nonce: u64,
}

impl Turns {
    /// A number for the user's next reservation. The time makes it unlikely to have been used before
    /// a restart, which would cost a retry.
    pub fn next_nonce(&mut self, now: Millis) -> u64 {
        self.last_nonce = (self.last_nonce + 1).max(now << 16);
        self.last_nonce
    }

    /// Decides when a sender's first-hand work may be taken, and claims a turn if that calls for one.
    /// A peer that is connected to no other member has nobody to take turns with.
    pub fn admit(
        &mut self,
        work: &FirstHand,
        (sender, me): (Key, Key),
        dossier: &Dossier,
        sessions: &mut BTreeMap<Key, Session>,
        now: Millis,
    ) -> Admission {
        let others = sessions.values().filter(|it| it.peer != sender && it.is_heard_member());
        let round_trip = others.map(Session::round_trip).min();
        let Some(round_trip) = round_trip.filter(|_| !work.branches.is_empty()) else {
            return Admission::Now;
        };
        let room_use = RoomUse::of(dossier, sender);
        let room_left_bytes = room_use.map_or(0, |it| it.room_bytes.saturating_sub(it.used_bytes));
        let members = dossier.roster().members().count();
        let here = Surroundings { me, members, room_left_bytes, round_trip };
        let account = account_of(dossier, sender);
        if self.intakes.entry(account).or_default().needs_claim(work, here, now)
            && let Some(own) = sessions.get_mut(&sender).and_then(Session::take_reservation)
        {
            self.claim(own, sender, dossier, sessions, now);
        }
        self.intakes.entry(account).or_default().admit(work, here, now)
    }

    /// Takes a claim, and if it is news, passes it on to every member but the one who brought it.
    fn claim(
        &mut self,
        claim: Reservation,
        from: Key,
        dossier: &Dossier,
        sessions: &mut BTreeMap<Key, Session>,
        now: Millis,
    ) {
        let account = account_of(dossier, claim.author);
        let intake = self.intakes.entry(account).or_default();
        // Anyone can make a guest's reservation, so remembering those would only help to hide a claim.
        if account.is_none() {
            intake.forget_spent();
        }
        if intake.claim(&claim, now) {
            let is_other = |it: &&mut Session| it.peer != from && it.peer != claim.author;
            sessions.values_mut().filter(is_other).for_each(|session| session.pass_on(claim));
        }
    }
}

impl<D: Disk> Replica<D> {
    /// Whether the turns at the user's work are kept for nearer members, who are still taking it. A
    /// turn on a slow link lasts minutes, and everyone else waits for what it brings.
    pub(crate) fn are_turns_kept_from(&self, peer: Key, now: Millis) -> bool {
        let graph = self.dossier.graph();
        let own = graph.branches_of(self.signer.key(), Log::Edits);
        // While the user types, everyone lacks the latest keystroke.
        let lacks_much = |it: &Session| {
            let mut lacking = own.iter().flat_map(|&id| {
                graph.pieces_on(id, it.holdings().seqs(graph, id).end..self.essentials.cut.end(id))
            });
            let mut size = 0;
            lacking.any(|piece| {
                size += piece.size();
                size > limits::LIVE_SIZE
            })
        };
        let place = |it: &Session| (it.round_trip(), it.peer);
        // They are never kept from an outsider, since that would show that the user has been writing.
        let theirs = self.sessions.get(&peer).filter(|it| it.access() == Access::Member).map(place);
        let nearer = self.sessions.values().filter(|it| Some(place(it)) < theirs);
        nearer
            .filter(|it| it.is_taking_packs(now) && lacks_much(it))
            .nth(limits::TURNS - 1)
            .is_some()
    }

    /// Prolongs the pause of each peer from whom the turns are still kept. It would only decline again,
    /// and what it was sent would take the user's link from those who have the turns.
    pub(crate) fn put_off_futile_retries(&mut self, now: Millis) {
        let due = self.sessions.values().filter(|it| it.is_due_to_try_for_turn(now));
        let kept = due.map(|it| it.peer).filter(|&peer| self.are_turns_kept_from(peer, now));
        for peer in Vec::from_iter(kept) {
            self.with_session(peer, now, |session, _| session.wait_longer_for_turn(now));
        }
    }

    pub(crate) fn handle_reservation(&mut self, peer: Key, reservation: Reservation, now: Millis) {
        let Some(session) = self.sessions.get_mut(&peer) else { return };
        if (reservation.author, reservation.receiver) == (peer, self.signer.key()) {
            session.keep_reservation(reservation);
        } else if session.access() == Access::Member
            // An author who could spend a reservation here would silence its receiver's claim.
            && reservation.author != peer
            // This is not asked of our own claim, since the work may come ahead of our new grant.
            && self.dossier.roster().role(reservation.receiver).is_some()
        {
            self.turns.claim(reservation, peer, &self.dossier, &mut self.sessions, now);
        }
    }
}

/// Whose turns someone takes. All guests, to whom no grant is known to have passed, share one pair: a
/// removed admin can make a new key for each peer, and only that peer would know whose it is.
fn account_of(dossier: &Dossier, who: Key) -> Option<Account> {
    let roster = dossier.roster();
    roster.standing(who).map(|_| Account::of(dossier.graph().ledger(), roster, who))
}
