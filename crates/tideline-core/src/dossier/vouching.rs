//! Who owes their place in a dossier only to people who are under suspicion.
//!
//! Trust goes with the role, not with the person. An editor whom a suspect has promoted may still read,
//! but what they sign as an admin is worth no more than what the suspect signs.

use std::collections::{BTreeMap, BTreeSet};

use super::View;
use crate::{
    Action, Key, Permissions, Role,
    rule::{Entry, Seat},
};

/// The people for whom nobody but the suspects has vouched. The suspects are among them.
#[derive(Debug, Default)]
pub(super) struct Unvouched {
    /// Those whom nobody else has let in.
    pub readers: BTreeSet<Key>,
    /// Those whom nobody else has made an admin.
    pub admins: BTreeSet<Key>,
}

impl View<'_> {
    /// Starts from the roles that are `trusted`, and follows the grants of the admins among them.
    pub(super) fn unvouched(
        &self,
        trusted: &BTreeMap<Key, Role>,
        suspects: &BTreeSet<Key>,
    ) -> Unvouched {
        if suspects.is_empty() {
            return Unvouched::default();
        }
        let (roster, trusted) = (self.permissions().roster, self.vouched_roles(trusted, suspects));
        let below = |role| {
            let people = roster.people().map(|(who, _)| who);
            people.filter(|who| trusted.get(who) < Some(&role)).collect()
        };
        Unvouched { readers: below(Role::Reader), admins: below(Role::Admin) }
    }

    /// The members who are not `barred`, but whom only the barred have promoted, each with the role that
    /// they would otherwise have.
    pub fn promoted_by(
        &self,
        trusted: &BTreeMap<Key, Role>,
        barred: &BTreeSet<Key>,
    ) -> BTreeMap<Key, Role> {
        if barred.is_empty() {
            return BTreeMap::new();
        }
        let Permissions { ledger, roster, .. } = self.permissions();
        let vouched = self.vouched_roles(trusted, barred);
        let is_sound = |seat: &&Seat| {
            let is_by_admin = vouched.get(&ledger.get(seat.grant).author) == Some(&Role::Admin);
            roster.is_open(ledger, seat) && (is_by_admin || seat.grant == Entry::CREATE)
        };
        let promoted = |(who, role): (Key, Role)| {
            let &highest = vouched.get(&who)?;
            let sound = ledger.seats_of(who).iter().filter(is_sound).map(|seat| seat.role);
            let due = sound.max().unwrap_or(highest);
            (due < role).then_some((who, due))
        };
        roster.members().filter_map(promoted).collect()
    }

    /// The highest role that each person has had on the word of anyone but the suspects.
    fn vouched_roles(
        &self,
        trusted: &BTreeMap<Key, Role>,
        suspects: &BTreeSet<Key>,
    ) -> BTreeMap<Key, Role> {
        let Permissions { ledger, roster, .. } = self.permissions();
        let mut trusted = trusted.clone();
        trusted.retain(|who, _| !suspects.contains(who));
        for entry in ledger.entries().filter(|&entry| roster.stands(entry)) {
            if let Action::Grant { who, role, .. } = ledger.get(entry).action
                && trusted.get(&ledger.get(entry).author) == Some(&Role::Admin)
                && !suspects.contains(&who)
                && !ledger.prev_chain(entry).nth(1).is_some_and(|it| self.demotes(it, who, role))
            {
                let highest = trusted.entry(who).or_insert(role);
                *highest = role.max(*highest);
            }
        }
        trusted
    }

    /// Whether a grant of `role` to `who` that comes next after `prev` only gives back part of what
    /// that took away. That says nothing for them.
    fn demotes(&self, prev: Entry, who: Key, role: Role) -> bool {
        let ledger = self.permissions().ledger;
        let was_higher = |seat: &Seat| seat.role > role && ledger.in_past(seat.grant, prev);
        ledger.is_revocation(prev)
            && ledger.get(prev).who() == Some(who)
            && ledger.seats_of(who).iter().any(was_higher)
    }

    /// Whether such a grant, if `by` signed it now, would be taken for the second half of a demotion
    /// where that matters.
    pub(super) fn would_not_vouch(&self, by: Key, who: Key, role: Role) -> bool {
        let last = self.permissions().ledger.authored_by(by).last();
        last.is_some_and(|&it| self.demotes(it, who, role))
            && (self.moved_from().is_some()
                || self.own_bars().everyone.contains(&who)
                || self.lost_removals().contains_key(&who))
    }
}
