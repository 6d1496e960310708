//! With no admin left, the trustees appoint one: a trustee signs the grant, and a quorum carries it.

use std::collections::{BTreeMap, BTreeSet};

use super::terms::{Terms, majority_of};
use crate::{Key, Permissions, Role, View, rule::Entry};

impl Permissions<'_> {
    /// Whether nobody is an admin, so that nobody could invite or remove anyone.
    pub fn has_no_admin(&self) -> bool {
        self.roster.charter().is_some() && self.roster.members().all(|(_, it)| it != Role::Admin)
    }

    /// Whether nobody can act as an admin, which takes that role in both rosters. So it is also true if
    /// the only admin owes the role to a notice, whose operation may never come.
    pub fn has_no_able_admin(&self) -> bool {
        let is_able =
            |(who, role)| role == Role::Admin && self.applied_roster.role(who) == Some(role);
        self.has_no_admin()
            || self.applied_roster.charter().is_some() && !self.roster.members().any(is_able)
    }

    /// Whether `who` is to take part in appointing an admin. The copy of someone who is removed always
    /// lags, so to them a notice is as good as its operation.
    pub fn needs_admin_for(&self, who: Key) -> bool {
        self.has_no_admin() || self.roster.role(who).is_some() && self.has_no_able_admin()
    }

    /// If no admin can act, the grant with most backers among those that would make one if they were
    /// carried. All trustees pick the same, though several began at once.
    pub fn leading_appointment(&self) -> Option<Entry> {
        let Self { ledger, roster, .. } = *Some(self).filter(|it| it.has_no_able_admin())?;
        let would_appoint = |&motion: &Entry| {
            let seat = ledger.get(motion).who().and_then(|who| ledger.seat(who, motion));
            seat.is_some_and(|it| {
                it.role == Role::Admin && roster.closers(ledger, it).next().is_none()
            })
        };
        let mut backers = self.all_backers();
        backers.retain(|grant, backers| !backers.is_empty() && would_appoint(grant));
        backers
            .into_iter()
            .max_by_key(|(it, backers)| (backers.len(), ledger.id(*it)))
            .map(|it| it.0)
    }

    /// The trustees who have voted for a motion, or for a pending charter that upholds it.
    pub fn backers(&self, motion: Entry) -> BTreeSet<Key> {
        self.all_backers().remove(&motion).unwrap_or_default()
    }

    fn all_backers(&self) -> BTreeMap<Entry, BTreeSet<Key>> {
        let Self { ledger, roster, .. } = *self;
        let direct = ledger.endorsed().map(|motion| (motion, roster.voters(motion).collect()));
        let mut backers = BTreeMap::<Entry, BTreeSet<Key>>::from_iter(direct);
        for charter in self.voted_followers() {
            for &motion in ledger.upholds(charter) {
                backers.entry(motion).or_default().extend(roster.voters(charter));
            }
        }
        backers
    }

    /// What the trustees are to vote for, so as to carry an appointment. Whoever has voted for a
    /// follower of the charter in force can back it only by another, and the rest must then join them.
    pub fn motion_to_carry(&self, grant: Entry) -> Entry {
        let upholds = |&charter: &Entry| self.ledger.upholds(charter).contains(&grant);
        let charters = self.voted_followers().filter(upholds);
        charters.max_by_key(|&it| self.ledger.lateness(it)).unwrap_or(grant)
    }

    /// The charters that have a vote, and follow the last one under which a vote can still be cast.
    fn voted_followers(&self) -> impl Iterator<Item = Entry> {
        let Self { roster, applied_roster, .. } = *self;
        let followers = applied_roster.charter().into_iter().flat_map(|it| roster.followers(it));
        followers.filter(|&it| roster.voters(it).next().is_some())
    }
}

impl View<'_> {
    /// The vote to offer `by` for an appointment. Any trustee can write a charter that upholds it, so that
    /// is offered only if it does nothing else. It must make nobody a trustee but the person appointed,
    /// leave out none who is a member, and change the quorum no more than that requires.
    pub fn motion_to_offer(&self, by: Key, grant: Entry) -> Entry {
        let (permissions, ledger) = (self.permissions(), self.ledger());
        let motion = permissions.motion_to_carry(grant);
        if motion == grant {
            return grant;
        } else if permissions.op_of(motion).is_none() {
            // The rest of that charter may never come, so word of it keeps nobody from voting.
            let can_vote = permissions.op_of(grant).is_some() && !self.has_backed(by, grant);
            return if can_vote { grant } else { motion };
        }
        let may_be_trustee = |&who: &Key| {
            self.roster().trustees().contains(&who) || ledger.get(grant).who() == Some(who)
        };
        let in_force = self.roster().charter().unwrap_or(motion);
        let [mut present, proposed] =
            [in_force, motion].map(|it| Terms::like(ledger, it, in_force));
        present.keep_members(permissions.roster);
        let most_votes = present.quorum.max(majority_of(proposed.trustees.len()));
        let is_plain = proposed.trustees.iter().all(may_be_trustee)
            && proposed.trustees.is_superset(&present.trustees)
            && (present.quorum..=most_votes).contains(&proposed.quorum)
            && self.does_no_more(motion, &[grant].into(), &BTreeSet::new());
        if is_plain { motion } else { grant }
    }

    /// Whether `by` may sign the grant of an admin without being one.
    pub fn may_appoint_for_quorum(&self, by: Key) -> bool {
        self.permissions().needs_admin_for(by) && self.roster().trustees().contains(&by)
    }
}
