//! Who is sent nothing new in a dossier that was made by a move, because of removals that it missed.
//!
//! A removal in the old dossier changes no verdict in the new, whose peers need not hold it. But it
//! [bars](View::bars) its subject until an admin repeats or waives it. Whoever holds both dossiers
//! [records](View::unrecorded_bars) the bar in the new one, for the peers that do not.

use std::collections::{BTreeMap, BTreeSet};

use super::{View, catalogue::Subject, missed_removals::MissedRemoval, moving::Origin};
use crate::{Action, Bar, Edit, Key, Op, OpId, Permissions, Role, Setting, graph::Effect};

/// The record of a bar, after its witness, its subject and their remover.
type Record<'a> = ((Key, Key, Key), &'a Bar);

impl View<'_> {
    /// The people who are to be sent nothing new because of removals that missed the move. Some may
    /// have ceased to be members, and what they signed still settles nothing.
    pub fn bars(&self, origin: &Origin, missed: &[MissedRemoval]) -> BTreeSet<Key> {
        let binding = || missed.iter().filter(|it| self.is_binding(it));
        let mut barred = self.with_appointees(origin, binding().map(|it| it.who).collect());
        // Whoever is cleared may have cleared others, but no two of the barred can clear each other.
        loop {
            let unsettled = binding().filter(|it| self.is_unsettled(it, &barred));
            let left = self.with_appointees(origin, unsettled.map(|it| it.who).collect());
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
        let role = |who| self.permissions().roster.role(who);
        missed.role_left.is_none()
            && !missed.was_seen
            && role(missed.author) == Some(Role::Admin)
            && missed.witness.is_none_or(|it| role(it).is_some())
    }

    /// Whether such a removal has been neither repeated nor waived here, by anyone who is not `barred`.
    pub fn is_unsettled(&self, missed: &MissedRemoval, barred: &BTreeSet<Key>) -> bool {
        let Permissions { ledger, roster, .. } = self.permissions();
        let standing = ledger.revocations_of(missed.who).iter().filter(|&&it| roster.stands(it));
        let removers = BTreeSet::from_iter(standing.map(|&it| ledger.get(it).author));
        let is_repeated = roster.role(missed.who) <= missed.role_left
            && (removers.is_empty() || !removers.is_subset(barred));
        // The mover waives each revocation that she held, not knowing that it would be revived.
        let waiver = self.waived_by(missed.who, missed.revocation).filter(|_| !missed.was_seen);
        !is_repeated && waiver.is_none_or(|admin| barred.contains(&admin))
    }

    /// The admin who has said that a revocation in the old dossier is not to bar `who`, if one has.
    pub(super) fn waived_by(&self, who: Key, revocation: OpId) -> Option<Key> {
        let waiver = self.in_force(Subject::of(&Setting::Waived(who, revocation)));
        waiver.map(|(op, _)| self.graph().author(op))
    }

    /// The missed removals that are `held`, and then those that are recorded here. An admin's record is
    /// taken on their word, and an editor's only if it proves itself. That of someone whom a held
    /// removal bars is not taken at all.
    pub fn with_recorded(&self, origin: &Origin, held: &[MissedRemoval]) -> Vec<MissedRemoval> {
        let (barred, role) = (self.bars(origin, held), |who| self.permissions().roster.role(who));
        let could_bind = |&((witness, who, author), _): &Record| {
            role(author) == Some(Role::Admin)
                && origin.carried.contains_key(&who)
                && !barred.contains(&witness)
        };
        let known = self.waived_by_move();
        let is_proven =
            |bar: &Bar| !known.contains(&(bar.who, bar.id())) && bar.is_proven(origin.dossier);
        let in_effect = self.latest_bars(self.settings().of_bars()).into_iter().filter(could_bind);
        let believed = in_effect.filter_map(|((witness, ..), bar)| {
            (role(witness)? == Role::Admin || is_proven(bar)).then_some((bar, Some(witness)))
        });
        // Removing a witness excludes their record, which must be no way out for its own subject.
        let all = self.latest_bars(self.dossier.catalogue.settings.iter().copied());
        let silenced = all.into_iter().filter(could_bind).filter_map(|((witness, who, _), bar)| {
            (self.has_revoked(origin, who, witness) && is_proven(bar)).then_some((bar, None))
        });
        let recorded = believed.chain(silenced).map(|(bar, witness)| MissedRemoval {
            who: bar.who,
            role_left: None,
            revocation: bar.id(),
            author: bar.revocation.author,
            was_seen: false,
            witness,
            record: None,
        });
        held.iter().cloned().chain(recorded).collect()
    }

    /// Whether a revocation of `who` stands that was signed by `admin`, or by someone whom only they let in.
    fn has_revoked(&self, origin: &Origin, admin: Key, who: Key) -> bool {
        let Permissions { ledger, roster, .. } = self.permissions();
        let standing = ledger.revocations_of(who).iter().filter(|&&it| roster.stands(it));
        let removers = BTreeSet::from_iter(standing.map(|&it| ledger.get(it).author));
        !removers.is_empty() && !removers.is_disjoint(&self.with_appointees(origin, [admin].into()))
    }

    /// What `me` should sign, so that whoever gets their next edit knows whom they bar. Everyone who
    /// can write records a bar, since it must outlast the removal of any one of them. Until a record is
    /// waived, no more are made for the same subject and remover, however many revocations they sign.
    pub fn unrecorded_bars(
        &self,
        me: Key,
        missed: &[MissedRemoval],
        barred: &BTreeSet<Key>,
    ) -> Vec<Edit> {
        if barred.contains(&me) || self.require(me, Role::Editor).is_err() {
            return Vec::new();
        }
        let settings = self.dossier.catalogue.settings.iter().copied();
        let mut own = self.latest_bars(settings.filter(|&op| self.graph().author(op) == me));
        own.retain(|_, bar| {
            self.waived_by(bar.who, bar.id()).is_none_or(|it| barred.contains(&it))
        });
        let due = missed.iter().filter(|it| self.is_binding(it) && self.is_unsettled(it, barred));
        let unrecorded = due
            .filter_map(|it| it.record.as_ref())
            .filter(|&bar| own.insert((me, bar.who, bar.revocation.author), bar).is_none());
        let record = |bar: &Bar| Setting::Barred(Box::new(bar.clone()));
        unrecorded.map(|bar| Edit::Set { setting: record(bar), replaces: None }).collect()
    }

    /// Of the records of bars among `ops`, the latest for each witness, subject and remover. They are
    /// ordered by name, so that a witness who forks has the same latest everywhere.
    fn latest_bars(&self, ops: impl Iterator<Item = Op>) -> BTreeMap<(Key, Key, Key), &Bar> {
        let describe = |op| match self.graph().piece(op).effect() {
            Effect::Edit(Edit::Set { setting: Setting::Barred(bar), .. }) => {
                let about = (self.graph().author(op), bar.who, bar.revocation.author);
                Some((self.graph().name(op), (about, &**bar)))
            }
            _ => None,
        };
        let mut records = Vec::from_iter(ops.filter_map(describe));
        records.sort_by_key(|&(name, _)| name);
        records.into_iter().map(|(_, record)| record).collect()
    }

    /// Some people, and everyone whom only they have let in since the move.
    fn with_appointees(&self, origin: &Origin, suspects: BTreeSet<Key>) -> BTreeSet<Key> {
        if suspects.is_empty() {
            return suspects;
        }
        let Permissions { ledger, roster, .. } = self.permissions();
        let mut trusted = BTreeSet::from_iter(origin.carried.keys().copied());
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
