//! Giving a role, and removing someone. Either also settles a notice whose content never comes.

use std::collections::BTreeSet;

use super::{Act, ActError};
use crate::{
    Deed, Key, Op, Permissions, Role, View, limits,
    rule::{Entry, Seat, Standing},
};

impl View<'_> {
    /// Gives `who` exactly this role. To lower one is to revoke, then grant.
    ///
    /// A grant does not link a revocation that is a notice, or that stands only by one, so it waives
    /// it. That may never stand in the applied roster, so a fresh revocation closes the old seats first.
    pub fn plan_grant(&self, by: Key, who: Key, role: Role) -> Result<Act, ActError> {
        self.require(by, Role::Admin)?;
        let Permissions { ledger, roster, applied_roster, .. } = self.permissions();
        let demotes = roster.role(who).max(applied_roster.role(who)) > Some(role);
        if demotes && by == who {
            return Err(ActError::SelfDemotion);
        }
        let is_waived = |&&it: &&Entry| roster.stands(it) && !applied_roster.stands(it);
        let waived = ledger.revocations_of(who).iter().filter(is_waived).take(limits::LINKS);
        let waived = BTreeSet::from_iter(waived.map(|&revocation| ledger.id(revocation)));
        let mut deeds = Vec::new();
        if demotes || by != who && !waived.is_empty() {
            deeds.push(self.removal(who, None));
        }
        deeds.push(match waived.is_empty() {
            true => Deed::Grant(who, role),
            false => Deed::WaivingGrant(who, role, waived),
        });
        Ok(deeds.into())
    }

    /// Removes `who`, keeping all that is here of theirs; or if they are already removed, what still
    /// counts or stands. With `since`, only what came before that operation stays: what arrived here
    /// before an edit, or what is in the past of a permission operation.
    pub fn plan_removal(&self, by: Key, who: Key, since: Option<Op>) -> Result<Act, ActError> {
        self.require(by, Role::Admin)?;
        if !self.permissions().ledger.names(who) {
            return Err(ActError::Stranger);
        }
        Ok(vec![self.removal(who, since)].into())
    }

    fn removal(&self, who: Key, since: Option<Op>) -> Deed {
        let mut keep = match self.roster().standing(who) {
            Some(Standing::Member(_)) => self.work_of(who),
            _ => self.standing_work_of(who),
        };
        if let Some(since) = since {
            // An edit does not say which of other people's edits its author had seen.
            let graph = self.graph();
            let is_edit = graph.entry_of(since).is_none();
            keep.intersect(&if is_edit { graph.before(since) } else { graph.past(since) });
        }
        self.revocation(who, &keep)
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
