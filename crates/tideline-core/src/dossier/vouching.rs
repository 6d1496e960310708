//! Who owes their place in a dossier only to people who are under suspicion.
//!
//! Trust goes with the role, not with the person. An editor whom a suspect has promoted may still read,
//! but what they sign as an admin is worth no more than what the suspect signs.

use std::collections::{BTreeMap, BTreeSet};

use super::View;
use crate::{
    Action, Key, Permissions, Role,
    rule::{Entry, Ledger, Roster, Seat},
};

/// The people for whom nobody but the suspects has vouched. The suspects are among them.
#[derive(Debug, Default)]
pub(super) struct Unvouched {
    /// Those whom nobody else has let in.
    pub readers: BTreeSet<Key>,
    /// Those whom nobody else has made an admin.
    pub admins: BTreeSet<Key>,
}

/// Permission operations and what the rule makes of them: a dossier's own, or a transcript of an earlier one's.
#[derive(Clone, Copy)]
pub(super) struct Judgement<'a> {
    pub ledger: &'a Ledger,
    pub roster: &'a Roster,
}

impl Judgement<'_> {
    /// Starts from the roles that are `trusted`, and follows the grants of the admins among them.
    pub(super) fn unvouched(
        &self,
        trusted: &BTreeMap<Key, Role>,
        suspects: &BTreeSet<Key>,
    ) -> Unvouched {
        if suspects.is_empty() {
            return Unvouched::default();
        }
        let (roster, trusted) = (self.roster, self.vouched_roles(trusted, suspects));
        let below = |role| {
            let people = roster.people().map(|(who, _)| who);
            people.filter(|who| trusted.get(who) < Some(&role)).collect()
        };
        Unvouched { readers: below(Role::Reader), admins: below(Role::Admin) }
    }

    /// The highest role that each person has had on the word of anyone but the suspects.
    fn vouched_roles(
        &self,
        trusted: &BTreeMap<Key, Role>,
        suspects: &BTreeSet<Key>,
    ) -> BTreeMap<Key, Role> {
        let Self { ledger, roster } = self;
        let (mut trusted, mut heirs) = (trusted.clone(), BTreeMap::<Key, Vec<(Key, Role)>>::new());
        trusted.retain(|who, _| !suspects.contains(who));
        for entry in ledger.entries().filter(|&entry| roster.stands(entry)) {
            if let Action::Grant { who, role, .. } = ledger.get(entry).action
                && trusted.get(&ledger.get(entry).author) == Some(&Role::Admin)
                && !suspects.contains(&who)
                && !ledger.prev_chain(entry).nth(1).is_some_and(|it| self.demotes(it, who, role))
            {
                let mut raises = vec![(who, role)];
                if let Some(old) = self.unsuspected_predecessor(entry, suspects) {
                    heirs.entry(old).or_default().append(&mut raises);
                    raises.extend(trusted.get(&old).map(|&vouched| (who, vouched.min(role))));
                }
                // What is said for an old key holds for its new ones, whichever grant arrived first.
                while let Some((who, role)) = raises.pop() {
                    if trusted.get(&who) < Some(&role) {
                        trusted.insert(who, role);
                        let heirs = heirs.get(&who).into_iter().flatten();
                        raises.extend(heirs.map(|&(new, given)| (new, role.min(given))));
                    }
                }
            }
        }
        trusted
    }

    /// The key that a grant replaces, if that had a place and is no suspect itself. To give someone a new
    /// key says no more for them than was said before.
    fn unsuspected_predecessor(&self, grant: Entry, suspects: &BTreeSet<Key>) -> Option<Key> {
        let Self { ledger, roster } = self;
        let had_a_place = |old| ledger.seats_of(old).iter().any(|it| roster.stands(it.grant));
        let old = ledger.key_replaced_by(grant).filter(|_| !roster.is_carried(grant));
        old.filter(|&old| !suspects.contains(&old) && had_a_place(old))
    }

    /// Whether a grant of `role` to `who` that comes next after `prev` only gives back part of what
    /// that took away. That says nothing for them.
    fn demotes(&self, prev: Entry, who: Key, role: Role) -> bool {
        let ledger = self.ledger;
        let was_higher = |seat: &Seat| seat.role > role && ledger.in_past(seat.grant, prev);
        ledger.is_revocation(prev)
            && ledger.get(prev).who() == Some(who)
            && ledger.seats_of(who).iter().any(was_higher)
    }

    /// The `suspects`, and everyone whom nobody else has made an admin.
    pub(super) fn unvouched_admins(&self, suspects: &BTreeSet<Key>) -> BTreeSet<Key> {
        match suspects.is_empty() {
            true => BTreeSet::new(),
            false => self.unvouched(&self.unquestioned_roles(), suspects).admins,
        }
    }

    /// The roles that rest on no admin's word: the founders', and those that the trustees have carried.
    pub(super) fn unquestioned_roles(&self) -> BTreeMap<Key, Role> {
        let mut roles = BTreeMap::new();
        let seats = self.ledger.named().flat_map(|who| self.ledger.seats_of(who));
        for seat in seats.filter(|it| self.roster.is_carried(it.grant)) {
            let highest = roles.entry(seat.holder).or_insert(seat.role);
            *highest = seat.role.max(*highest);
        }
        let founders = self.ledger.founding().into_iter().flat_map(|it| &it.admins);
        roles.extend(founders.map(|&who| (who, Role::Admin)));
        roles
    }
}

impl View<'_> {
    /// The judgement that decides who is served, so with the notices.
    pub(super) fn judgement(&self) -> Judgement<'_> {
        let Permissions { ledger, roster, .. } = self.permissions();
        Judgement { ledger, roster }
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
        let vouched = self.judgement().vouched_roles(trusted, barred);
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

    /// Whether a grant that `by` signed now would be taken for the second half of a demotion
    /// where that matters.
    pub(super) fn would_not_vouch(&self, by: Key, who: Key, role: Role) -> bool {
        let last = self.permissions().ledger.authored_by(by).last();
        last.is_some_and(|&it| self.judgement().demotes(it, who, role))
            && (self.moved_from().is_some()
                || self.own_bars().everyone.contains(&who)
                || self.lost_removals().contains_key(&who))
    }
}
