//! Bringing a roster up to date without deciding the whole ledger again.
//!
//! A new operation is in nobody's past and no revocation keeps it, so its own verdict follows from its
//! author's seats alone. Nearly always it then changes one person's standing and no other operation's
//! verdict. Where that is not certain, as in a duel or when the line changes, all is decided afresh.

use std::collections::{BTreeMap, BTreeSet};

use super::{Entry, Ledger, Roster};
use crate::Key;

/// More new entries than this are decided afresh, which is then no slower.
const MOST_TAKEN_SINGLY: usize = 32;

/// Whose edits may have other verdicts after [`Roster::catch_up`].
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Affected {
    /// The new revocations that stand. Each closes every seat of the person that it names, so it
    /// only narrows what counts of theirs.
    pub revocations: Vec<Entry>,
    /// The people whose earlier grants or revocations have changed, or who have a new revocation that
    /// one of their grants waives.
    pub people: BTreeSet<Key>,
}

impl Roster {
    /// Decides the entries that `ledger` has gained since this was its roster.
    pub fn catch_up(&mut self, ledger: &Ledger) -> Affected {
        let start = self.sweeps.len();
        let mut affected = Affected::default();
        let mut added = (start..ledger.len()).map(|index| Entry(index as u32));
        self.sweeps.grow(ledger);
        let is_done = start > 0
            && added.len() <= MOST_TAKEN_SINGLY
            && added.all(|entry| self.take_singly(ledger, entry, &mut affected));
        if !is_done {
            let earlier = std::mem::replace(self, Self::decide(ledger));
            // `earlier` may have taken some of the entries, whose subjects are noted already.
            let revoked =
                affected.revocations.drain(..).filter_map(|entry| ledger.get(entry).who());
            affected.people.extend(revoked.chain(self.differences(ledger, &earlier)));
        }
        affected
    }

    /// Decides the next entry, and says whether that was enough: whether no earlier verdict depends on
    /// it, but for the authority of its own motion.
    fn take_singly(&mut self, ledger: &Ledger, entry: Entry, affected: &mut Affected) -> bool {
        let motion = ledger.motion(entry).unwrap_or(entry);
        let (authority, stood) = (self.authority(motion), self.stands(motion));
        let seats = self.admin_seats.get(&ledger.get(entry).author).into_iter();
        self.sweeps.run_among(ledger, &[entry], seats.flat_map(BTreeMap::values));
        match self.line.count_vote(ledger, entry) {
            Some(it) if !ledger.is_charter(it) => self.sweeps.carry(it),
            Some(adopted) if self.line.is_changed_by(ledger, adopted) => return false,
            _ => {}
        }

        let subject = ledger.get(motion).who().filter(|_| self.authority(motion) != authority);
        if let Some(who) = subject {
            let is_revocation = ledger.is_revocation(motion);
            let is_waived = || ledger.seats_of(who).iter().any(|it| !ledger.closes(entry, it));
            if motion != entry || is_revocation && is_waived() {
                affected.people.insert(who);
            } else if is_revocation {
                affected.revocations.push(entry);
            }
            let is_contained = match is_revocation {
                true => self.spares_permissions(ledger, motion, who),
                false => motion == entry || stood,
            };
            if !is_contained {
                return false;
            }
            if let Some(seat) = ledger.seat(who, motion) {
                self.note_seat(seat);
            }
            self.judge_seats(ledger, who);
        }

        let member = Some(ledger.get(entry).author).filter(|&author| self.role(author).is_some());
        if subject.into_iter().chain(member).any(|who| self.line.trustees.contains(&who)) {
            for who in Vec::from_iter(self.line.trustees.iter().copied()) {
                self.judge_seats(ledger, who);
            }
            self.judge_trustees(ledger, &|other| other <= entry, &[]);
        }
        true
    }

    /// Whether a revocation of `who` that has just passed, or gained authority, leaves every verdict on
    /// their permission operations as it was. It does if what it does not list neither passed before,
    /// nor is kept now for being older than an appointment.
    fn spares_permissions(&self, ledger: &Ledger, revocation: Entry, who: Key) -> bool {
        ledger.authored_by(who).iter().all(|&signed| {
            ledger.keep_reaches(revocation, signed)
                || !(self.passed(signed) || self.keeps(ledger, revocation, signed))
        })
    }
}
