//! Which keys are one person, and whether a removal follows that person to a new key.
//!
//! The rule knows only keys. So the grant of a replacement lists the old key among what it waives, where
//! it matches no revocation and changes no verdict.
//!
//! A removal that crossed the replacement was meant for the person. It [bars](super::own_bars) the new
//! key, and each that replaces that one, until an admin who knows of it gives the key a role. It does not
//! if the replacer had seen the removal, or the remover had seen the new key.

use std::collections::{BTreeMap, BTreeSet};

use super::{Act, ActError, Deed, View, vouching::Judgement};
use crate::{
    Key, OpId, Role, limits,
    rule::{Entry, Ledger, Roster, Seat},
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
    pub(super) revocation: Entry,
    /// The role that it leaves to the owner, if it is a demotion.
    pub(super) role_left: Option<Role>,
    /// Whether it is of a still earlier key, and reaches `new` only for as long as it bars `old`.
    is_inherited: bool,
}

impl Ledger {
    /// The key whose place a grant gives to another, if it does.
    pub fn key_replaced_by(&self, grant: Entry) -> Option<Key> {
        self.get(grant).waived().iter().map(|id| Key(id.0)).find(|&key| self.names(key))
    }

    /// Each key that a standing grant has replaced, with the one that took its place, oldest first.
    pub fn replacements(&self, roster: &Roster) -> impl Iterator<Item = (Key, Key)> {
        let standing = self.waiving_grants().iter().filter(|&&grant| roster.stands(grant));
        standing.filter_map(|&grant| self.key_replaced_by(grant).zip(self.get(grant).who()))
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
    pub fn with_successors(&self, mut keys: BTreeSet<Key>) -> BTreeSet<Key> {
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

    /// The ids of the revocations that a grant waives, but for those that are known to be of another key.
    pub fn revocations_waived_by(&self, grant: Entry) -> impl Iterator<Item = OpId> {
        let is_of_another =
            move |id| self.find(id).is_some_and(|it| self.get(it).who() != self.get(grant).who());
        self.get(grant)
            .waived()
            .iter()
            .copied()
            .filter(move |&id| !self.names(Key(id.0)) && !is_of_another(id))
    }

    /// Whether the signer of a grant had a revocation, or word of it.
    fn was_known_to(&self, grant: Entry, revocation: Entry) -> bool {
        self.in_past(revocation, grant) || self.get(grant).waived().contains(&self.id(revocation))
    }
}

impl View<'_> {
    /// Gives `new` a role in the place of `old`, whose removal must be the signer's next operation.
    pub fn plan_successor(&self, by: Key, old: Key, new: Key, role: Role) -> Result<Act, ActError> {
        let (mut act, mut waives) =
            (self.plan_grant(by, new, role)?, BTreeSet::from([OpId(old.0)]));
        let own = match act.deeds.pop() {
            Some(Deed::WaivingGrant(.., revocations)) => revocations,
            _ => BTreeSet::new(),
        };
        let known = self.announced_among(self.judgement().removals_of_owner(old, role).into_iter());
        waives.extend(own.into_iter().chain(known).take(limits::LINKS - 1));
        act.deeds.push(Deed::WaivingGrant(new, role, waives));
        Ok(act)
    }

    /// The replacements that crossed a removal, and that nobody who knew of it has kept.
    pub fn crossed_replacements(&self) -> Vec<CrossedReplacement> {
        self.judgement().crossed_replacements(&|_| true)
    }

    /// The removals that bar the key `new`, and of which only word has come. A grant cannot link those,
    /// so to keep the key it lists them among what it waives.
    pub(super) fn announced_crossings(&self, new: Key) -> impl Iterator<Item = OpId> {
        let crossed = self.crossed_replacements().into_iter().filter(move |it| it.new == new);
        self.announced_among(crossed.map(|it| it.revocation))
    }

    fn announced_among(&self, entries: impl Iterator<Item = Entry>) -> impl Iterator<Item = OpId> {
        let permissions = self.permissions();
        entries
            .filter(move |&it| permissions.op_of(it).is_none())
            .map(|it| permissions.ledger.id(it))
    }
}

impl Judgement<'_> {
    /// See [`View::crossed_replacements`]. A revocation bars, and a grant keeps, only if it `is_heeded`.
    pub fn crossed_replacements(
        &self,
        is_heeded: &dyn Fn(Entry) -> bool,
    ) -> Vec<CrossedReplacement> {
        let Self { ledger, roster } = self;
        let mut crossed = self.crossings(is_heeded, &|_| false);
        // Whoever is kept may have kept others, but no two of the barred can keep each other.
        while !crossed.is_empty() {
            let doubted = self.unvouched_admins(&crossed.iter().map(|it| it.new).collect());
            let is_kept = |it: &CrossedReplacement| {
                ledger.seats_of(it.new).iter().map(|seat| seat.grant).any(|grant| {
                    roster.stands(grant)
                        && is_heeded(grant)
                        && !doubted.contains(&ledger.get(grant).author)
                        && self.is_meant_to_keep(grant, it)
                })
            };
            let left = self.crossings(is_heeded, &is_kept);
            if left.len() >= crossed.len() {
                break;
            }
            crossed = left;
        }
        crossed
    }

    /// Each new key that a removal follows, unless it `is_kept`.
    fn crossings(
        &self,
        is_heeded: &dyn Fn(Entry) -> bool,
        is_kept: &dyn Fn(&CrossedReplacement) -> bool,
    ) -> Vec<CrossedReplacement> {
        let Self { ledger, roster } = self;
        let mut crossed = Vec::<CrossedReplacement>::new();
        for &grant in ledger.waiving_grants() {
            let Some((old, new)) = ledger.key_replaced_by(grant).zip(ledger.get(grant).who())
            else {
                continue;
            };
            // The trustees have the last word.
            let is_in_doubt = roster.stands(grant) && !roster.is_carried(grant);
            let Some(seat) = ledger.seat(new, grant).filter(|_| is_in_doubt) else { continue };
            let inherited = crossed.iter().filter(|it| it.new == old);
            let inherited =
                inherited.map(|&it| CrossedReplacement { old, new, is_inherited: true, ..it });
            let removals = self.removals_of_owner(old, seat.role).into_iter();
            let unknown = removals.filter(|&it| is_heeded(it) && !ledger.was_known_to(grant, it));
            let own = unknown.map(|revocation| CrossedReplacement {
                old,
                new,
                remover: ledger.get(revocation).author,
                revocation,
                role_left: self.role_given_after(old, revocation),
                is_inherited: false,
            });
            let mut removals =
                BTreeMap::from_iter(inherited.chain(own).map(|it| (it.revocation, it)));
            // A remover who had seen the new key let in, and left it, meant only the old one.
            removals.retain(|&it, _| {
                !ledger.seats_of(new).iter().any(|seat| ledger.in_past(seat.grant, it))
            });
            crossed.extend(removals.into_values().filter(|it| !is_kept(it)));
        }
        crossed
    }

    /// Whether the signer of a grant to a barred key knew of the removal, and did more than pass on a bar.
    fn is_meant_to_keep(&self, grant: Entry, crossed: &CrossedReplacement) -> bool {
        let ledger = self.ledger;
        let is_earlier = |seat: &Seat| seat.grant != grant && ledger.in_past(seat.grant, grant);
        let passes_it_on = crossed.is_inherited
            && ledger.key_replaced_by(grant) == Some(crossed.old)
            && !ledger.seats_of(crossed.new).iter().any(is_earlier);
        !passes_it_on
            && (ledger.get(grant).author == crossed.remover
                || ledger.was_known_to(grant, crossed.revocation))
    }

    /// The revocations that leave the owner of `old` with less than `role`. One that only replaces that
    /// key does not, nor one that a later grant has made good.
    fn removals_of_owner(&self, old: Key, role: Role) -> BTreeSet<Entry> {
        let Self { ledger, roster } = self;
        let seats = ledger.seats_of(old);
        let mut removals = BTreeSet::from_iter(ledger.revocations_of(old).iter().copied());
        if !seats.iter().any(|it| roster.stands(it.grant)) {
            removals.extend(seats.iter().flat_map(|seat| roster.behind_closure(ledger, seat)));
        }
        removals.retain(|&it| {
            roster.stands(it)
                && ledger.get(it).author != old
                && !(ledger.get(it).who() == Some(old) && ledger.only_replaces_a_key(it))
                && self.role_given_after(old, it) < Some(role)
        });
        removals
    }

    fn role_given_after(&self, who: Key, revocation: Entry) -> Option<Role> {
        let Self { ledger, roster } = self;
        let is_later = |it: &&Seat| roster.stands(it.grant) && ledger.in_past(revocation, it.grant);
        ledger.seats_of(who).iter().filter(is_later).map(|it| it.role).max()
    }
}
