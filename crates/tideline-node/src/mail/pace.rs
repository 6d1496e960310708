//! How long news may wait for a visit. A laptop that is alone has only its hubs, and goes at once. One in company has
//! already passed its work on, and hears its colleagues' directly, so it goes seldom, and the more seldom the more they are.

use std::time::{Duration, Instant};

use tideline_core::{OpId, Role};
use tideline_mailbox::Duty;

use crate::{Peer, limits};

/// Who shares a dossier with the user at one moment.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Company {
    members: u32,
    /// Those who are connected.
    partners: usize,
    is_user_admin: bool,
}

impl Company {
    pub fn is_enough(self) -> bool {
        self.partners >= limits::MAIL_COMPANY
    }

    /// Whether the user is in company in a crowd, where all would read the same page for each removal.
    fn is_crowd(self) -> bool {
        self.is_enough() && self.members as usize > tideline_mailbox::limits::FEW_MEMBERS
    }

    /// Whether so many are connected that someone who goes may leave the chores to them.
    pub(super) fn will_remain(self) -> bool {
        self.partners > 2 * limits::MAIL_COMPANY
    }

    /// The longest that an author in company keeps her work from the hubs.
    fn patience(self) -> Duration {
        (limits::MAIL_PATIENCE_A_MEMBER * self.members).min(limits::MAIL_LONGEST_PATIENCE)
    }

    /// For how long after it has come a colleague's work is left to her, if the user is in company.
    pub fn freshness(self) -> Option<Duration> {
        self.is_enough().then(|| self.patience() + limits::MAIL_OTHERS_DELAY)
    }

    /// The time over which members spread their volunteering for what any one of them could post.
    pub(super) fn spread(self) -> Duration {
        let is_hurried = self.is_user_admin || !self.is_enough();
        let each = if is_hurried { Duration::ZERO } else { self.patience() / 20 };
        each.max(limits::MAIL_SPREAD) * self.members
    }

    /// The time over which they spread their answers to an alarm. Each goes, since partners may withhold what they hear.
    fn alarm_spread(self) -> Duration {
        let sharers = if self.is_enough() { self.members } else { 0 };
        (limits::MAIL_ALARM_SPREAD * sharers).min(limits::MAIL_LONGEST_ALARM_SPREAD)
    }

    /// The time between polls. Whatever one partner collects reaches the rest.
    pub(super) fn poll(self) -> Duration {
        let sharers = if self.is_enough() { self.partners } else { 0 };
        limits::MAIL_POLL * (1 + sharers.min(limits::MAIL_POLL_SHARERS) as u32)
    }
}

/// The news that no visit to one mailbox has dealt with yet.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Pace {
    /// When the user first and last typed.
    typed: Option<(Instant, Instant)>,
    /// Since when there has been work of others that the hub may lack.
    relayed: Option<Instant>,
    /// Since when there has been something for a volunteer to post.
    deferred: Option<Instant>,
    /// Since when a removal may have been waiting at the hub.
    alarmed: Option<Instant>,
    /// Whether the hub must be told of a new admin, which takes a visit.
    has_new_admin: bool,
    /// Since when there has been a removal that its author may be unable to post.
    removed: Option<Instant>,
    /// When a change of permissions last became known.
    pub permissions: Option<Instant>,
    /// The user's turn among the members for what they all might do, between 0 and 1.
    turn: f64,
}

impl Pace {
    /// Each of these says whether a visit may now be due sooner.
    pub fn note_typing(&mut self, now: Instant) -> bool {
        let first = self.typed.map_or(now, |(first, _)| first);
        self.typed.replace((first, now)).is_none()
    }

    pub fn note_relayed(&mut self, now: Instant) -> bool {
        *self.relayed.get_or_insert(now) == now
    }

    pub fn note_alarm(&mut self, now: Instant) {
        self.alarmed.get_or_insert(now);
    }

    pub fn note_new_admin(&mut self, now: Instant) {
        self.note_alarm(now);
        self.has_new_admin = true;
    }

    pub fn note_removal(&mut self, now: Instant) {
        self.removed.get_or_insert(now);
    }

    pub fn note_deferred(&mut self, now: Instant) {
        self.deferred.get_or_insert(now);
    }

    /// Notes that a visit begins. Its outcome says what it has left undone.
    pub fn note_visit(&mut self, duty: Duty) {
        (self.typed, self.alarmed, self.has_new_admin) = (None, None, false);
        if duty > Duty::Own {
            (self.relayed, self.deferred, self.removed) = (None, None, None);
        }
        if self.deferred.is_none() {
            self.turn = rand::random();
        }
    }

    /// Notes that a visit has found nothing more to post, as of when it `began`.
    pub fn note_settled(&mut self, began: Instant) {
        self.relayed.take_if(|at| *at < began);
        self.removed.take_if(|at| *at < began);
        self.deferred = None;
    }

    /// Notes that a visit has left all that remains to colleagues. That is never a removal from before it `began`.
    pub fn note_entrusted(&mut self, began: Instant, now: Instant) {
        self.removed.take_if(|at| *at < began);
        self.note_relayed(now);
        self.deferred = None;
    }

    /// Says whether all that is due by `now` is to answer an alarm, for which [word](super::word::is_old_news)
    /// may do. If so, that is taken to begin.
    pub fn begin_word(&mut self, company: Company, now: Instant) -> bool {
        let rest = Self { alarmed: None, ..*self };
        let is_enough = company.is_crowd()
            && !self.has_new_admin
            && self.alarmed.is_some()
            && rest.next_visit(company).is_none_or(|(at, _)| at > now);
        if is_enough {
            *self = rest;
        }
        is_enough
    }

    /// Notes that the hub has word of every removal that was known when the question `began`, and of no other.
    /// Whether that serves everyone is for a volunteer to see.
    pub fn note_old_news(&mut self, began: Instant, now: Instant) {
        self.removed.take_if(|at| *at < began);
        self.note_deferred(now);
    }

    pub fn has_typing(self) -> bool {
        self.typed.is_some()
    }

    pub fn has_news(self) -> bool {
        self.typed.is_some() || self.relayed.is_some() || self.deferred.is_some()
    }

    /// The first visit that this calls for.
    pub fn next_visit(self, company: Company) -> Option<(Instant, Duty)> {
        let (patience, turn) = (company.patience(), self.turn);
        let own = self.typed.map(|(first, last)| match company.is_enough() {
            true => {
                // She would have to post a removal that its author has yet to.
                let calm = self.permissions.map_or(last, |it| it.max(last));
                (first + patience).min(calm + (patience / 4).min(limits::MAIL_LONGEST_QUIET))
            }
            false => first + limits::MAIL_OWN_DELAY,
        });
        let wait = company.spread().mul_f64(turn);
        let relayed = self.relayed.map(|at| match company.freshness() {
            // Between them, the members look once in each author's patience.
            Some(freshness) => {
                (at + freshness + (patience * company.members).mul_f64(turn), Duty::Chores)
            }
            None => (at + limits::MAIL_OTHERS_DELAY + wait, Duty::Chores),
        });
        let deferred = self.deferred.map(|at| (at + wait, Duty::Chores));
        let relayed = relayed.filter(|_| deferred.is_none());
        let alarmed = self.alarmed.map(|at| at + company.alarm_spread().mul_f64(turn));
        // Those who have only the hub serve its subject until it is there, so company is no reason to wait.
        let removed = self.removed.filter(|_| company.is_enough()).map(|at| {
            let wait = (limits::MAIL_SPREAD * company.members).mul_f64(turn);
            (at + limits::MAIL_OTHERS_DELAY + wait, Duty::Chores)
        });
        let own = own.into_iter().chain(alarmed).map(|at| (at, Duty::Own));
        own.chain(relayed).chain(deferred).chain(removed).min()
    }
}

impl Peer {
    /// A laptop that is [behind](crate::strain::Arrears) leaves the chores to its company.
    pub(super) fn bearable(&self, id: OpId, duty: Duty) -> Duty {
        let is_behind = self.open_worker(id).is_some_and(|it| it.is_behind());
        let is_excused = duty == Duty::Chores && is_behind && self.company(id).is_enough();
        if is_excused { Duty::Own } else { duty }
    }

    /// Who shares a dossier with the user just now.
    pub(crate) fn company(&self, id: OpId) -> Company {
        let state = self.state();
        let Some((summary, slot)) = state.summary(id).zip(state.dossiers.get(&id)) else {
            return Company::default();
        };
        let is_silent = |key| state.contacts.get(&key).is_some_and(|it| it.is_silent);
        // A copy that may lack a removal passes nothing on, and is waiting to hear.
        let partners = slot.streams.keys().filter(|&&it| summary.is_member(it) && !is_silent(it));
        Company {
            members: summary.headcount() as u32,
            partners: if summary.is_withholding || summary.role.is_none() {
                0
            } else {
                partners.count()
            },
            is_user_admin: summary.role == Some(Role::Admin),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CROWD: Company = Company { members: 300, partners: 8, is_user_admin: false };

    #[test]
    fn the_last_in_a_crowd_answers_an_alarm_within_a_second_whatever_it_has_just_learned() {
        let now = Instant::now();
        for permissions in [None, Some(now)] {
            let mut pace = Pace { turn: 1.0, permissions, ..Pace::default() };
            pace.note_alarm(now);
            assert_eq!(pace.next_visit(CROWD), Some((now + Duration::from_secs(1), Duty::Own)));
        }
    }

    #[test]
    fn word_answers_a_crowds_alarm_and_leaves_the_users_typing_its_own_time() {
        let (mut pace, now) = (Pace { turn: 1.0, ..Pace::default() }, Instant::now());
        let later = now + limits::MAIL_LONGEST_ALARM_SPREAD;
        pace.note_typing(now);
        pace.note_removal(now);
        pace.note_alarm(now);
        assert!(!pace.begin_word(Company { members: 8, ..CROWD }, later));
        assert!(!pace.begin_word(Company { partners: 1, ..CROWD }, later));
        assert!(pace.begin_word(CROWD, later));
        pace.note_old_news(later, later);
        assert_eq!(pace.next_visit(CROWD), Some((now + limits::MAIL_LONGEST_QUIET, Duty::Own)));
        pace.note_new_admin(now);
        assert!(!pace.begin_word(CROWD, later));
    }

    #[test]
    fn a_colleagues_removal_is_taken_to_the_hub_as_soon_in_company_as_alone() {
        let (mut pace, now) = (Pace { turn: 0.5, ..Pace::default() }, Instant::now());
        pace.note_relayed(now);
        pace.note_removal(now);
        assert_eq!(pace.next_visit(CROWD), pace.next_visit(Company { partners: 0, ..CROWD }));
    }
}
