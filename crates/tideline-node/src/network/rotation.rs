//! When to seek a new partner for a dossier that has enough, and whom.
//!
//! Meeting a member costs two handshakes and a comparison of tips, which is more than anything else
//! that a quiet peer does. So each turn is used only if there is a reason:
//!
//! | Reason | Who is dialled |
//! |---|---|
//! | A dial went unanswered, so the network may be split. Another such dial costs little. | One of the unreached |
//! | The user's edits are provisional until an admin's own peer says that it holds them. | An admin not met since |
//! | More members can be found than at the last turn, and they may be a group apart. | Anyone |
//! | Once in a while, none: all the present partners may be withholding. | Anyone |
//!
//! On an overloaded machine all but the first wait for its [slack](crate::strain).

use std::time::{Duration, Instant};

use rand::{Rng, seq::IteratorRandom};
use tideline_core::Key;

use crate::{
    limits,
    peer::{Slot, State},
};

/// One dossier's turns.
#[derive(Default)]
pub(super) struct Rotation {
    next_turn: Option<Instant>,
    /// The first turn after this needs no reason.
    next_shuffle: Option<Instant>,
    /// How many members could be found at the last turn.
    findable: Option<usize>,
    /// When a turn last went to an admin.
    admin_dialled_at: Option<Instant>,
    /// When a turn was last open to every reason, or else when the turns began.
    rested_since: Option<Instant>,
}

impl Rotation {
    /// Whether a turn has come. If it has, the next is set.
    pub fn is_due(&mut self, is_open: bool, now: Instant) -> bool {
        let period = if is_open { limits::ROTATION_OPEN } else { limits::ROTATION_CLOSED };
        let is_due = self.next_turn.is_some_and(|turn| turn <= now);
        if is_due || self.next_turn.is_none_or(|turn| turn > now + 2 * period) {
            self.next_turn = Some(now + about(period));
        }
        self.next_shuffle.get_or_insert_with(|| now + about(limits::SHUFFLE));
        self.rested_since.get_or_insert(now);
        is_due
    }

    /// Which of the `candidates` to dial in this turn, if any. So many members are `findable` now.
    pub fn replacement(
        &mut self,
        state: &State,
        slot: &Slot,
        findable: usize,
        candidates: &[Key],
        is_present: &dyn Fn(Key) -> bool,
    ) -> Option<Key> {
        // A hub can lie, so those whom it says are present are preferred only half the time.
        let draw = |is_wanted: &dyn Fn(&Key) -> bool| {
            let (rng, wanted) = (&mut rand::rng(), || candidates.iter().copied().filter(is_wanted));
            let present = wanted().filter(|&key| is_present(key)).choose(rng);
            present.filter(|_| rng.random()).or_else(|| wanted().choose(rng))
        };
        let unreached = || draw(&|key| state.contacts.get(key).is_some_and(|it| it.is_unreached));
        let pause = state.strain.slack * limits::CHORE_SLACKS;
        if self.rested_since.is_some_and(|since| since.elapsed() < pause) {
            return unreached();
        }
        self.rested_since = Some(Instant::now());
        let has_found_more = self.findable.replace(findable).is_some_and(|was| was < findable);
        let shuffles =
            has_found_more || self.next_shuffle.take_if(|at| *at <= Instant::now()).is_some();
        // Everyone who writes visits the admins, so the more members, the longer each must wait.
        let rest = limits::ADMIN_REST_A_MEMBER * findable as u32;
        let has_rested = self.admin_dialled_at.is_none_or(|at| at.elapsed() >= rest);
        draw(&|key| slot.unmet_admins.contains(key))
            .filter(|_| has_rested && rand::random())
            .inspect(|_| self.admin_dialled_at = Some(Instant::now()))
            .or_else(|| draw(&|_| shuffles))
            .or_else(unreached)
    }
}

/// Peers that started together must not rotate together.
fn about(period: Duration) -> Duration {
    period.mul_f64(rand::random_range(0.5..1.5))
}

#[cfg(test)]
mod tests {
    use super::*;

    const ADMIN: Key = Key([1; 32]);
    const ABSENT: Key = Key([2; 32]);

    /// Whom each of 200 turns dials, among 250 members.
    fn dials(rotation: impl Fn() -> Rotation, state: &State, slot: &Slot) -> Vec<Key> {
        let members = Vec::from_iter((0..250).map(|byte| Key([byte; 32])));
        let turn = |_| rotation().replacement(state, slot, members.len(), &members, &|_| false);
        (0..200).filter_map(turn).collect()
    }

    #[test]
    fn a_quiet_peer_dials_nobody_until_it_is_time_to_shuffle_or_more_members_can_be_found() {
        let (state, slot) = (State::default(), Slot::default());
        assert_eq!(dials(Rotation::default, &state, &slot), []);
        let shuffling = || Rotation { next_shuffle: Some(Instant::now()), ..Rotation::default() };
        assert_eq!(dials(shuffling, &state, &slot).len(), 200);
        let finding = || Rotation { findable: Some(10), ..Rotation::default() };
        assert_eq!(dials(finding, &state, &slot).len(), 200);
    }

    #[test]
    fn every_turn_tries_someone_who_could_not_be_reached() {
        let mut state = State::default();
        state.contacts.entry(ABSENT).or_default().is_unreached = true;
        assert_eq!(dials(Rotation::default, &state, &Slot::default()), [ABSENT; 200]);
    }

    #[test]
    fn an_overloaded_peer_puts_off_every_turn_but_those_that_may_heal_a_split() {
        let (mut state, mut slot, now) = (State::default(), Slot::default(), Instant::now());
        state.strain.slack = Duration::from_secs(3600);
        slot.unmet_admins.insert(ADMIN);
        let due = || {
            let mut rotation = Rotation { next_shuffle: Some(now), ..Rotation::default() };
            assert!(!rotation.is_due(true, now));
            assert!(rotation.is_due(true, now + 2 * limits::ROTATION_OPEN));
            rotation
        };
        assert_eq!(dials(due, &state, &slot), []);
        state.contacts.entry(ABSENT).or_default().is_unreached = true;
        assert_eq!(dials(due, &state, &slot), [ABSENT; 200]);
    }

    #[test]
    fn in_a_crowd_a_writer_who_has_just_met_an_admin_dials_none_for_a_while() {
        let (mut slot, mut rotation) = (Slot::default(), Rotation::default());
        slot.unmet_admins.insert(ADMIN);
        let turn = |_| rotation.replacement(&State::default(), &slot, 250, &[ADMIN], &|_| false);
        assert_eq!((0..200).filter_map(turn).count(), 1);
    }

    #[test]
    fn after_the_user_signs_about_half_the_turns_go_to_admins_not_met_since() {
        let mut slot = Slot::default();
        slot.unmet_admins.insert(ADMIN);
        let dials = dials(Rotation::default, &State::default(), &slot);
        assert!((50..150).contains(&dials.len()) && dials.iter().all(|&key| key == ADMIN));
    }
}
