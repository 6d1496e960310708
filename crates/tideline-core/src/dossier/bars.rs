//! Who is sent nothing new in a dossier that was made by a move, because of removals that it missed.
//!
//! A removal in the old dossier changes no verdict in the new, whose peers need not hold it. But it
//! [bars](View::bars) its subject until an admin repeats or waives it.

use std::collections::{BTreeMap, BTreeSet};

use super::{View, catalogue::Subject, missed_removals::MissedRemoval, moving::Origin};
use crate::{Edit, Key, Op, OpId, Permissions, Role, Setting, graph::Effect, rule::Entry};

/// Stands, in a move's waiver of a revocation, for all whom that could remove. No seat can be held by this key.
pub(super) const EVERYONE: Key = Key([0; 32]);

/// The admins whose word settles no removal that missed a move.
#[derive(Clone, Debug, Default)]
pub(super) struct Unheeded {
    /// Those who cannot repeat one.
    repeaters: BTreeSet<Key>,
    /// Those who cannot waive one.
    pub waivers: BTreeSet<Key>,
    /// Whether any member's place or role hangs on a bar. Then nor does the word of an admin who had
    /// not heard of that bar, since nobody asked them about that member.
    includes_the_unaware: bool,
}

impl View<'_> {
    /// The people who are to be sent nothing new because of removals that missed the move. Some may
    /// have ceased to be members, and what they signed still settles nothing.
    pub fn bars(&self, origin: &Origin, missed: &[MissedRemoval]) -> BTreeSet<Key> {
        let ousted = self.barred_until_removed(origin, missed);
        let binding = missed.iter().filter(|it| self.is_binding(it));
        self.uncleared(origin, binding, &ousted, |it, unheeded| self.is_unsettled(it, unheeded))
    }

    /// The people who were barred until their removal was repeated here, or who were let in by one of those.
    pub fn barred_until_removed(&self, origin: &Origin, missed: &[MissedRemoval]) -> BTreeSet<Key> {
        let has_barred = |it: &&MissedRemoval| {
            let by_admin = origin.carried.get(&it.author) == Some(&Role::Admin);
            self.is_binding(it) || by_admin && it.role_left.is_none() && !it.was_seen
        };
        let barring = missed.iter().filter(has_barred);
        let mut unwaived = self.uncleared(origin, barring, &BTreeSet::new(), |it, unheeded| {
            !self.is_waived(it, unheeded)
        });
        unwaived.retain(|&who| self.permissions().roster.role(who).is_none());
        unwaived
    }

    /// The subjects of those `removals` that still `hold`, given who is unheeded, and their appointees.
    fn uncleared<'a>(
        &self,
        origin: &Origin,
        removals: impl Iterator<Item = &'a MissedRemoval> + Clone,
        ousted: &BTreeSet<Key>,
        holds: impl Fn(&MissedRemoval, &Unheeded) -> bool,
    ) -> BTreeSet<Key> {
        let mut barred = self.with_appointees(origin, removals.clone().map(|it| it.who).collect());
        // Whoever is cleared may have cleared others, but no two of the barred can clear each other.
        loop {
            let unheeded = self.unheeded(origin, &barred, ousted);
            let holding = removals.clone().filter(|it| holds(it, &unheeded));
            let left = self.with_appointees(origin, holding.map(|it| it.who).collect());
            if left.len() >= barred.len() {
                return left;
            }
            barred = left;
        }
    }

    /// Whether a removal that missed the move bars its subject. Its author must be an admin here, or have
    /// been one when it was recorded. Otherwise those from whom the move was an escape could shut everyone
    /// out of the new dossier too. For the same reason it must not be one that had fallen at the move, and
    /// that their votes have revived.
    pub fn is_binding(&self, missed: &MissedRemoval) -> bool {
        missed.role_left.is_none()
            && !missed.was_seen
            && (self.permissions().roster.role(missed.author) == Some(Role::Admin)
                || self.outlasts_its_author(missed))
    }

    /// Whether a bar stays though its author is an admin no more. It does if another admin had recorded
    /// it by then, so he can raise none afterwards, or if he has only been struck back at and could undo
    /// that. But the mover can still escape by removing him, since nobody may be left to waive her bar.
    /// So can any admin once she is gone.
    fn outlasts_its_author(&self, missed: &MissedRemoval) -> bool {
        let (graph, ledger, roster) = (self.graph(), self.ledger(), self.roster());
        let was_admin = |who| {
            let mut seats = ledger.seats_of(who).iter();
            seats.any(|seat| seat.role == Role::Admin && roster.stands(seat.grant))
        };
        let departures =
            ledger.revocations_of(missed.author).iter().filter(|&&it| roster.stands(it));
        let removers = BTreeSet::from_iter(departures.clone().map(|&it| ledger.get(it).author));
        let can_revoke = |who| ledger.seats_of(who).iter().any(|it| roster.can_revoke(ledger, it));
        let has_arbiter = self.founder().is_some_and(|it| it != missed.who && can_revoke(it));
        if !has_arbiter && removers.contains(&missed.who) || !was_admin(missed.author) {
            return false;
        }
        if has_arbiter && can_revoke(missed.author) && self.is_only_struck_back_at(missed) {
            return true;
        }
        self.records_of(missed).any(|op| {
            graph.author(op) != missed.author
                && was_admin(graph.author(op))
                && !departures.clone().any(|&it| self.is_recorded_after(op, it))
        })
    }

    /// Whether nobody has removed the author of a missed removal but its subject and his appointees.
    /// Word of that is enough, as it is to end the author's role.
    fn is_only_struck_back_at(&self, missed: &MissedRemoval) -> bool {
        let Permissions { ledger, roster, .. } = self.permissions();
        let standing = ledger.revocations_of(missed.author).iter().filter(|&&it| roster.stands(it));
        let removers = BTreeSet::from_iter(standing.map(|&it| ledger.get(it).author));
        !removers.is_empty()
            && removers.is_subset(&self.judgement().unvouched_admins(&[missed.who].into()))
    }

    /// The edits that record a removal which missed the move.
    fn records_of(&self, missed: &MissedRemoval) -> impl Iterator<Item = Op> {
        let records = self.settings().all_of(Subject::Transcribed);
        records.filter(|&op| {
            self.record_in(op).is_some_and(|(_, record)| {
                record.permission.author == missed.author && record.id() == missed.revocation
            })
        })
    }

    fn is_recorded_after(&self, record: Op, revocation: Entry) -> bool {
        let applied = self.permissions().op_of(revocation);
        applied.is_some_and(|it| self.graph().is_found_in_past(it, record, usize::MAX))
    }

    /// The revocations that stand here against the subject of a missed removal, but for the unheeded.
    fn repetitions(&self, missed: &MissedRemoval, unheeded: &Unheeded) -> Vec<Entry> {
        let Permissions { ledger, roster, .. } = self.permissions();
        let is_heeded =
            |&it: &Entry| roster.stands(it) && !unheeded.repeaters.contains(&ledger.get(it).author);
        ledger.revocations_of(missed.who).iter().copied().filter(is_heeded).collect()
    }

    /// Whether none of the `repetitions` is by someone who knew of the missed removal. A laptop records
    /// that as soon as it bars the subject. Whoever makes the very same change of key need not have known,
    /// nor whoever gave a new key, if the remover has waived it for all of those.
    fn are_unaware(&self, missed: &MissedRemoval, repetitions: &[Entry]) -> bool {
        let is_spared = self.spares_every_new_key(missed);
        let is_aware = |&repetition: &Entry| {
            let author = self.permissions().ledger.get(repetition).author;
            let mut own = self.records_of(missed).filter(|&op| self.graph().author(op) == author);
            let successor = self.permissions().ledger.successor_given_with(repetition);
            author == missed.author
                || successor.is_some() && successor == missed.successor
                || successor.is_some() && is_spared
                || own.any(|op| !self.is_recorded_after(op, repetition))
        };
        !repetitions.iter().any(is_aware)
    }

    /// Whether the author of a missed removal has waived it for each key that has replaced its subject's.
    fn spares_every_new_key(&self, missed: &MissedRemoval) -> bool {
        let Permissions { ledger, roster, .. } = self.permissions();
        let is_spared = |new| self.waived_by(new, missed.revocation).any(|it| it == missed.author);
        let standing = ledger.revocations_of(missed.who).iter().filter(|&&it| roster.stands(it));
        standing.filter_map(|&it| ledger.successor_given_with(it)).all(is_spared)
    }

    /// The members whom only the subject of a missed removal has let in, if he was removed here too by
    /// someone who had not heard of it, and no admin has waived it since.
    pub(super) fn left_in_unawares(
        &self,
        origin: &Origin,
        missed: &MissedRemoval,
        unheeded: &Unheeded,
    ) -> BTreeSet<Key> {
        let is_member = |&who: &Key| self.permissions().roster.role(who).is_some();
        if is_member(&missed.who)
            || self.is_waived(missed, unheeded)
            || !self.are_unaware(missed, &self.repetitions(missed, unheeded))
        {
            return BTreeSet::new();
        }
        self.with_appointees(origin, [missed.who].into()).into_iter().filter(is_member).collect()
    }

    /// The `barred`, and whoever only they have made an admin. Nor does a waiver come into force because
    /// its author, or its author's sponsor, has been `ousted` for his own bar.
    pub(super) fn unheeded(
        &self,
        origin: &Origin,
        barred: &BTreeSet<Key>,
        ousted: &BTreeSet<Key>,
    ) -> Unheeded {
        let admins = |suspects| self.judgement().unvouched(&origin.carried, suspects).admins;
        let includes_the_unaware =
            barred.iter().any(|&who| self.permissions().roster.role(who).is_some())
                || !self.promoted_by(&origin.carried, barred).is_empty();
        Unheeded {
            repeaters: admins(barred),
            waivers: admins(&(barred | ousted)),
            includes_the_unaware,
        }
    }

    /// Whether a removal that missed the move has been neither repeated nor waived here.
    pub(super) fn is_unsettled(&self, missed: &MissedRemoval, unheeded: &Unheeded) -> bool {
        let Permissions { ledger, roster, .. } = self.permissions();
        let is_revoked = ledger.revocations_of(missed.who).iter().any(|&it| roster.stands(it));
        let repetitions = self.repetitions(missed, unheeded);
        // Someone who was out before anybody barred him has merely been removed from both dossiers,
        // unless he is still here by a new key.
        let crosses_a_bar = || {
            let is_earlier = |op| !repetitions.iter().any(|&it| self.is_recorded_after(op, it));
            unheeded.includes_the_unaware
                && missed.role_left.is_none()
                && self.are_unaware(missed, &repetitions)
                && (repetitions.iter().any(|&it| ledger.only_replaces_a_key(it))
                    || self.records_of(missed).any(is_earlier))
        };
        let is_repeated = roster.role(missed.who) <= missed.role_left
            && (!is_revoked || !repetitions.is_empty() && !crosses_a_bar());
        !is_repeated && !self.is_waived(missed, unheeded)
    }

    fn is_waived(&self, missed: &MissedRemoval, unheeded: &Unheeded) -> bool {
        self.waived_by(missed.who, missed.revocation).any(|it| !unheeded.waivers.contains(&it))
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

    /// Some people, their new keys, and everyone whom only they have let in since the move.
    pub(super) fn with_appointees(
        &self,
        origin: &Origin,
        suspects: BTreeSet<Key>,
    ) -> BTreeSet<Key> {
        let suspects = self.permissions().ledger.with_successors(suspects);
        self.judgement().unvouched(&origin.carried, &suspects).readers
    }
}
