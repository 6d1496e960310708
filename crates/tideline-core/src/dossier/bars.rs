//! Who is sent nothing new in a dossier that was made by a move, because of removals that it missed.
//!
//! A removal in the old dossier changes no verdict in the new, whose peers need not hold it. But it
//! [bars](View::bars) its subject until an admin repeats or waives it.

use std::collections::{BTreeMap, BTreeSet};

use super::{View, catalogue::Subject, missed_removals::MissedRemoval, moving::Origin};
use crate::{Action, Edit, Key, Op, OpId, Permissions, Role, Setting, graph::Effect};

/// Stands, in a move's waiver of a revocation, for all whom that could remove. No seat can be held by this key.
pub(super) const EVERYONE: Key = Key([0; 32]);

impl View<'_> {
    /// The people who are to be sent nothing new because of removals that missed the move. Some may
    /// have ceased to be members, and what they signed still settles nothing.
    pub fn bars(&self, origin: &Origin, missed: &[MissedRemoval]) -> BTreeSet<Key> {
        let ousted = self.barred_until_removed(origin, missed);
        let binding = missed.iter().filter(|it| self.is_binding(it));
        self.uncleared(origin, binding, |it, barred| self.is_unsettled(it, barred, &ousted))
    }

    /// The people who were barred until their removal was repeated here, or who were let in by one of those.
    pub fn barred_until_removed(&self, origin: &Origin, missed: &[MissedRemoval]) -> BTreeSet<Key> {
        let has_barred = |it: &&MissedRemoval| {
            let by_admin = origin.carried.get(&it.author) == Some(&Role::Admin);
            self.is_binding(it) || by_admin && it.role_left.is_none() && !it.was_seen
        };
        let mut unwaived =
            self.uncleared(origin, missed.iter().filter(has_barred), |it, barred| {
                self.waived_by(it.who, it.revocation).all(|admin| barred.contains(&admin))
            });
        unwaived.retain(|&who| self.permissions().roster.role(who).is_none());
        unwaived
    }

    /// The subjects of those `removals` that still `hold`, given who is barred, and their appointees.
    fn uncleared<'a>(
        &self,
        origin: &Origin,
        removals: impl Iterator<Item = &'a MissedRemoval> + Clone,
        holds: impl Fn(&MissedRemoval, &BTreeSet<Key>) -> bool,
    ) -> BTreeSet<Key> {
        let mut barred = self.with_appointees(origin, removals.clone().map(|it| it.who).collect());
        // Whoever is cleared may have cleared others, but no two of the barred can clear each other.
        loop {
            let holding = removals.clone().filter(|it| holds(it, &barred));
            let left = self.with_appointees(origin, holding.map(|it| it.who).collect());
            if left.len() >= barred.len() {
                return left;
            }
            barred = left;
        }
    }

    /// Whether a removal that missed the move bars its subject. Its author must be an admin here, or
    /// those from whom the move was an escape could shut everyone out of the new dossier too. For the
    /// same reason it must not be one that had fallen at the move, and that their votes have revived.
    pub fn is_binding(&self, missed: &MissedRemoval) -> bool {
        missed.role_left.is_none()
            && !missed.was_seen
            && self.permissions().roster.role(missed.author) == Some(Role::Admin)
    }

    /// Whether such a removal has been neither repeated nor waived here, by anyone who is not `barred`.
    /// Nor does a waiver come into force because its author has been `ousted` for his own bar.
    pub(super) fn is_unsettled(
        &self,
        missed: &MissedRemoval,
        barred: &BTreeSet<Key>,
        ousted: &BTreeSet<Key>,
    ) -> bool {
        let Permissions { ledger, roster, .. } = self.permissions();
        let standing = ledger.revocations_of(missed.who).iter().filter(|&&it| roster.stands(it));
        let removers = BTreeSet::from_iter(standing.map(|&it| ledger.get(it).author));
        let is_repeated = roster.role(missed.who) <= missed.role_left
            && (removers.is_empty() || !removers.is_subset(barred));
        let is_unheeded = |admin| barred.contains(&admin) || ousted.contains(&admin);
        !is_repeated && self.waived_by(missed.who, missed.revocation).all(is_unheeded)
    }

    /// The admins who have said that a revocation in the old dossier is not to bar `who`. No waiver
    /// replaces another, or a barred admin could undo one by signing it again.
    fn waived_by(&self, who: Key, revocation: OpId) -> impl Iterator<Item = Key> {
        let subjects = [who, EVERYONE].map(|it| Subject::of(&Setting::Waived(it, revocation)));
        let waivers = subjects.into_iter().flat_map(|it| self.settings().all_of(it));
        waivers.map(|op| self.graph().author(op))
    }

    /// What the `carried` admins have waived for everyone here. The next mover may know it no other way.
    pub(super) fn waived_for_everyone(&self, carried: &BTreeMap<Key, Role>) -> BTreeSet<OpId> {
        let waived = |&op: &Op| self.waived_for_everyone_by(op);
        let is_carried_admin = |who| carried.get(&who) == Some(&Role::Admin);
        let all = BTreeSet::from_iter(self.dossier.catalogue.settings.iter().filter_map(waived));
        all.into_iter().filter(|&id| self.waived_by(EVERYONE, id).any(is_carried_admin)).collect()
    }

    /// What an operation waives for everyone, if it is such a waiver.
    pub(super) fn waived_for_everyone_by(&self, op: Op) -> Option<OpId> {
        match self.graph().piece(op).effect() {
            Effect::Edit(&Edit::Set { setting: Setting::Waived(EVERYONE, id), .. }) => Some(id),
            _ => None,
        }
    }

    /// Some people, and everyone whom only they have let in since the move.
    pub(super) fn with_appointees(
        &self,
        origin: &Origin,
        suspects: BTreeSet<Key>,
    ) -> BTreeSet<Key> {
        self.untrusted(origin.carried.keys().copied().collect(), suspects)
    }

    /// Everyone but the `trusted` and whoever those have let in, who are never among the `suspects`.
    pub(super) fn untrusted(
        &self,
        mut trusted: BTreeSet<Key>,
        suspects: BTreeSet<Key>,
    ) -> BTreeSet<Key> {
        if suspects.is_empty() {
            return suspects;
        }
        let Permissions { ledger, roster, .. } = self.permissions();
        trusted.retain(|who| !suspects.contains(who));
        for entry in ledger.entries().filter(|&entry| roster.stands(entry)) {
            if let Action::Grant { who, .. } = ledger.get(entry).action
                && trusted.contains(&ledger.get(entry).author)
                && !suspects.contains(&who)
            {
                trusted.insert(who);
            }
        }
        roster.people().map(|(who, _)| who).filter(|who| !trusted.contains(who)).collect()
    }
}
