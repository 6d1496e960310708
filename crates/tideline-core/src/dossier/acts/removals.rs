//! Giving a role, removing someone, and contesting one's own removal.

use std::collections::{BTreeMap, BTreeSet};

use super::{Act, ActError};
use crate::{
    Deed, Key, Op, Role, View,
    rule::{Entry, Removal, Seat, Standing},
};

impl View<'_> {
    /// Gives `who` exactly this role. To lower one is to revoke, then grant.
    pub fn plan_grant(&self, by: Key, who: Key, role: Role) -> Result<Act, ActError> {
        self.require(by, Role::Admin)?;
        let demotes = self.roster().role(who) > Some(role);
        if demotes && by == who {
            return Err(ActError::SelfDemotion);
        }
        let mut deeds = Vec::new();
        if demotes {
            deeds.push(self.revocation(who, &self.work_of(who)));
        }
        deeds.push(Deed::Grant(who, role));
        Ok(deeds.into())
    }

    /// Removes `who`, keeping all that is here of theirs; or if they are already removed, what still
    /// counts or stands. With `since`, only what came before that operation stays: what arrived here
    /// before an edit, or what is in the past of a permission operation.
    pub fn plan_removal(&self, by: Key, who: Key, since: Option<Op>) -> Result<Act, ActError> {
        self.require(by, Role::Admin)?;
        let mut keep = match self.roster().standing(who) {
            Some(Standing::Member(_)) => self.work_of(who),
            _ if self.ledger().seats_of(who).is_empty() => return Err(ActError::Stranger),
            _ => self.standing_work_of(who),
        };
        if let Some(since) = since {
            // An edit does not say which of other people's edits its author had seen.
            let graph = self.graph();
            let is_edit = graph.entry_of(since).is_none();
            keep.intersect(&if is_edit { graph.before(since) } else { graph.past(since) });
        }
        Ok(vec![self.revocation(who, &keep)].into())
    }

    /// Contests the removal or demotion of `by`.
    pub fn plan_contest(&self, by: Key) -> Result<Act, ActError> {
        let (ledger, roster) = (self.ledger(), self.roster());
        let is_trustee = self.roster().trustees().contains(&by);
        if roster.standing(by) == Some(Standing::Removed(Removal::Final)) {
            return Err(ActError::NothingToContest);
        }
        // By author, the revocations and endorsements that must fall for the seats to reopen.
        let mut unwanted = BTreeMap::<Key, BTreeSet<Entry>>::new();
        let seats =
            self.passed_seats(by).filter(|seat| is_trustee || roster.can_revoke(ledger, seat));
        for revocation in seats.flat_map(|seat| self.behind_closure(seat)) {
            unwanted.entry(ledger.get(revocation).author).or_default().insert(revocation);
            for (endorser, endorsement) in self.endorsers(revocation) {
                unwanted.entry(endorser).or_default().insert(endorsement);
            }
        }
        unwanted.remove(&by);
        let revoke = |(who, entries)| self.revocation(who, &self.work_without(who, &entries));
        let deeds = Vec::from_iter(unwanted.into_iter().map(revoke));
        if deeds.is_empty() {
            Err(ActError::NothingToContest)
        } else {
            Ok(self.voter(by).backing_if_possible(deeds))
        }
    }

    /// See [`Roster::behind_closure`](crate::rule::Roster::behind_closure).
    pub fn behind_closure(&self, seat: &Seat) -> Vec<Entry> {
        self.roster().behind_closure(self.ledger(), seat)
    }

    pub(super) fn passed_seats(&self, who: Key) -> impl Iterator<Item = &Seat> {
        self.ledger().seats_of(who).iter().filter(|seat| self.roster().passed(seat.grant))
    }

    /// The endorsements of a motion that have any effect, each with its author.
    pub(super) fn endorsers(&self, motion: Entry) -> impl Iterator<Item = (Key, Entry)> {
        let ledger = self.ledger();
        ledger
            .endorsements_of(motion)
            .iter()
            .copied()
            .filter(|&entry| self.holds(self.graph().op_of(entry)))
            .map(|entry| (ledger.get(entry).author, entry))
            .filter(|(author, entry)| {
                self.roster().passed(*entry) || self.roster().trustees().contains(author)
            })
    }
}
