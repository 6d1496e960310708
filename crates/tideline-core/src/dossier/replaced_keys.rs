//! Removals that crossed the replacement of their subject's key.
//!
//! The rule knows only keys, so the new key's seat stays open. But the removal was meant for the person.
//! The grant of a replacement therefore lists the old key among what it waives, where it matches no
//! revocation and changes no verdict, and the new key is [barred](super::own_bars) until an admin keeps it.

use std::collections::BTreeSet;

use super::{Act, ActError, Deed, View};
use crate::{
    Key, OpId, Permissions, Role,
    rule::{Entry, Ledger, Seat},
};

/// A key that took another's place while that one was being removed or demoted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CrossedReplacement {
    /// The key that was replaced.
    pub old: Key,
    /// The key that replaced it.
    pub new: Key,
    /// Who signed the removal.
    pub remover: Key,
    revocation: Entry,
}

impl Ledger {
    /// The key whose place a grant gives to another, if it does.
    pub fn key_replaced_by(&self, grant: Entry) -> Option<Key> {
        self.get(grant).waived().iter().map(|id| Key(id.0)).find(|&key| self.names(key))
    }

    /// Whether a revocation is the second half of a replacement.
    pub(super) fn only_replaces_a_key(&self, revocation: Entry) -> bool {
        let replaced = self.prev_chain(revocation).nth(1).and_then(|it| self.key_replaced_by(it));
        replaced.is_some() && replaced == self.get(revocation).who()
    }

    /// The new key, if a revocation is the second half of a replacement.
    pub(super) fn successor_given_with(&self, revocation: Entry) -> Option<Key> {
        let grant =
            self.prev_chain(revocation).nth(1).filter(|_| self.only_replaces_a_key(revocation));
        self.get(grant?).who()
    }

    /// Some `keys`, and each that has been let in only to take the place of one of them.
    pub(super) fn with_successors(&self, mut keys: BTreeSet<Key>) -> BTreeSet<Key> {
        if keys.is_empty() {
            return keys;
        }
        for &grant in self.waiving_grants() {
            let succeeds =
                |seat: &Seat| self.key_replaced_by(seat.grant).is_some_and(|it| keys.contains(&it));
            let new = self.get(grant).who().filter(|it| !keys.contains(it));
            keys.extend(new.filter(|&it| self.seats_of(it).iter().all(succeeds)));
        }
        keys
    }

    /// The ids of the revocations that a grant waives.
    pub fn revocations_waived_by(&self, grant: Entry) -> impl Iterator<Item = OpId> {
        self.get(grant).waived().iter().copied().filter(|id| !self.names(Key(id.0)))
    }
}

impl View<'_> {
    /// Gives `new` a role in the place of `old`, whose removal must be the signer's next operation.
    pub fn plan_successor(&self, by: Key, old: Key, new: Key, role: Role) -> Result<Act, ActError> {
        let (mut act, mut waives) =
            (self.plan_grant(by, new, role)?, BTreeSet::from([OpId(old.0)]));
        if let Some(Deed::WaivingGrant(.., revocations)) = act.deeds.pop() {
            waives.extend(revocations);
        }
        act.deeds.push(Deed::WaivingGrant(new, role, waives));
        Ok(act)
    }

    /// The replacements that crossed a removal, and that nobody who knew of it has kept.
    pub fn crossed_replacements(&self) -> Vec<CrossedReplacement> {
        let Permissions { ledger, roster, .. } = self.permissions();
        let mut crossed = Vec::<CrossedReplacement>::new();
        for &grant in ledger.waiving_grants() {
            let Some((old, new)) = ledger.key_replaced_by(grant).zip(ledger.get(grant).who())
            else {
                continue;
            };
            // The trustees have the last word.
            let is_in_doubt = roster.stands(grant) && !roster.is_carried(grant);
            let Some(seat) = ledger.seat(new, grant).filter(|_| is_in_doubt) else { continue };
            let inherited = crossed.iter().filter(|it| it.new == old).map(|it| it.revocation);
            let mut removals = self.removals_of_owner(old, seat.role);
            removals.extend(inherited);
            // A remover who had seen the new key let in, and left it, meant only the old one.
            let is_seen =
                |it| ledger.seats_of(new).iter().any(|seat| ledger.in_past(seat.grant, it));
            removals.retain(|&it| !ledger.in_past(it, grant) && !is_seen(it));
            crossed.extend(removals.into_iter().map(|revocation| CrossedReplacement {
                old,
                new,
                remover: ledger.get(revocation).author,
                revocation,
            }));
        }
        let unheeded = self.unvouched_admins(&crossed.iter().map(|it| it.new).collect());
        crossed.retain(|it| {
            let keeps = |seat: &Seat| {
                let author = ledger.get(seat.grant).author;
                let has_known = author == it.remover || ledger.in_past(it.revocation, seat.grant);
                has_known && roster.stands(seat.grant) && !unheeded.contains(&author)
            };
            !ledger.seats_of(it.new).iter().any(keeps)
        });
        crossed
    }

    /// The applied revocations that leave the owner of `old` with less than `role`. One that only
    /// replaces that key does not, nor one that a later grant has made good.
    fn removals_of_owner(&self, old: Key, role: Role) -> BTreeSet<Entry> {
        let permissions @ Permissions { ledger, roster, .. } = self.permissions();
        let standing = || ledger.seats_of(old).iter().filter(|it| roster.stands(it.grant));
        let mut removals = BTreeSet::from_iter(ledger.revocations_of(old).iter().copied());
        if standing().next().is_none() {
            let seats = ledger.seats_of(old).iter();
            removals.extend(seats.flat_map(|seat| roster.behind_closure(ledger, seat)));
        }
        removals.retain(|&it| {
            roster.stands(it)
                && permissions.op_of(it).is_some()
                && ledger.get(it).author != old
                && !(ledger.get(it).who() == Some(old) && ledger.only_replaces_a_key(it))
                && !standing().any(|seat| seat.role >= role && ledger.in_past(it, seat.grant))
        });
        removals
    }
}
