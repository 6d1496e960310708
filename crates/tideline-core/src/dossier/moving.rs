//! What ties a dossier to the one from which it was moved: the old one holds [`Pointer`]s, and the
//! new one names its [`Origin`].

use std::collections::{BTreeMap, BTreeSet};

use super::View;
use crate::{Edit, Key, Log, Op, OpId, Role, Setting, graph::Effect, rule::Roster};

/// An admin's edit that points the members at a new dossier. Its past is what was copied there.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Pointer {
    /// The edit.
    pub op: Op,
    /// The new dossier.
    pub to: OpId,
    /// Why it should not be followed, if there is a reason.
    pub doubt: Option<Doubt>,
}

/// Why a [`Pointer`] should not be followed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Doubt {
    /// A removal of its author has excluded it.
    Excluded,
    /// It is in force, but its author is no longer an admin.
    AuthorRemoved,
    /// Another admin signed one at the same time, which won.
    Outdone,
    /// An admin who had seen it called it off, or pointed elsewhere.
    Replaced,
}

/// Where a dossier was moved from.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Origin {
    /// The old dossier.
    pub dossier: OpId,
    /// The one that the new dossier names. It is the same, unless the mover's program is old or hostile.
    pub named: Option<OpId>,
    /// Who moved it.
    pub mover: Key,
    /// The people who came along, with their roles.
    pub carried: BTreeMap<Key, Role>,
}

impl View<'_> {
    /// The pointer in force, unless it is in doubt.
    pub fn sound_pointer(&self) -> Option<Pointer> {
        let (op, to) = self.moved_to()?;
        let role = self.permissions().roster.role(self.graph().author(op));
        (role == Some(Role::Admin)).then_some(Pointer { op, to, doubt: None })
    }

    /// Every pointer that anyone who was ever named as an admin has signed, in order of arrival.
    pub fn pointers(&self) -> Vec<Pointer> {
        let describe = |&op: &Op| match self.graph().piece(op).effect() {
            Effect::Edit(&Edit::Set { setting: Setting::MovedTo(to), replaces }) => {
                Some((op, to, replaces))
            }
            _ => None,
        };
        let all = Vec::from_iter(self.dossier.catalogue.admin_settings.iter().filter_map(describe));
        let effective = all.iter().filter(|&&(op, ..)| self.takes_effect(op));
        let replaced = BTreeSet::from_iter(effective.filter_map(|&(.., replaces)| replaces));
        let (in_force, sound) = (self.moved_to().map(|(op, _)| op), self.sound_pointer());
        let doubt = |op| match () {
            () if sound.is_some_and(|it| it.op == op) => None,
            () if replaced.contains(&op) => Some(Doubt::Replaced),
            () if !self.takes_effect(op) => Some(Doubt::Excluded),
            () if in_force == Some(op) => Some(Doubt::AuthorRemoved),
            () => Some(Doubt::Outdone),
        };
        all.iter()
            .filter_map(|&(op, to, _)| Some(Pointer { op, to: to?, doubt: doubt(op) }))
            .collect()
    }

    /// The dossier from which this one was moved. The founder's first edit says so, so that no later
    /// edit or removal can make the dossier forget.
    pub fn moved_from(&self) -> Option<OpId> {
        self.origin_named_by(self.founders_first_edit()?)
    }

    /// This dossier's origin, given that it was moved from `old`. Those who came along are the members
    /// as of the edit that names the origin. Without one, they are all whom the founder has let in.
    pub fn origin_in(&self, old: OpId) -> Option<Origin> {
        let (graph, ledger, mover, named) =
            (self.graph(), self.ledger(), self.founder()?, self.moved_from());
        let carried = match self.founders_first_edit().filter(|_| named.is_some()) {
            Some(first) => {
                let past = graph.past(first);
                let came_first = |it| past.contains(graph, graph.op_of(it));
                Roster::decide_among(ledger, &came_first).members().collect()
            }
            None => {
                let first_role = |(who, _)| {
                    let seats = ledger.seats_of(who).iter();
                    let given = seats.filter(|it| ledger.get(it.grant).author == mover);
                    Some((who, given.min_by_key(|it| it.rank)?.role))
                };
                self.roster().people().filter_map(first_role).collect()
            }
        };
        Some(Origin { dossier: old, named, mover, carried })
    }

    /// Who made this dossier.
    pub fn founder(&self) -> Option<Key> {
        self.ledger().founding()?.admins.first().copied()
    }

    /// A number that changes whenever a pointer or a waiver comes or goes.
    pub fn admin_setting_count(&self) -> usize {
        self.dossier.catalogue.admin_settings.len()
    }

    /// If the founder has forked, it is one that is upheld, and failing that one that names an origin.
    /// His puppet can exclude the true one, so it is also upheld by a colleague's records of its origin.
    pub(super) fn founders_first_edit(&self) -> Option<Op> {
        let is_recorded = |old| self.is_recorded_by_others(old);
        let is_upheld = |op| self.counts(op) || self.origin_named_by(op).is_some_and(is_recorded);
        let weakness = |op| (!is_upheld(op), self.origin_named_by(op).is_none());
        self.founders_first_edits()
            .reduce(|one, other| if weakness(other) < weakness(one) { other } else { one })
    }

    pub(super) fn founders_first_edits(&self) -> impl Iterator<Item = Op> {
        let graph = self.graph();
        let branches = self.founder().into_iter().flat_map(|it| graph.branches_of(it, Log::Edits));
        branches.map(|&it| graph.branch(it)).filter(|it| it.seqs.start == 0).map(|it| it.op_at(0))
    }

    pub(super) fn origin_named_by(&self, op: Op) -> Option<OpId> {
        match self.graph().piece(op).effect() {
            Effect::Edit(&Edit::Set { setting: Setting::MovedFrom(old), .. }) => {
                (old != self.dossier.id()).then_some(old)
            }
            _ => None,
        }
    }
}

impl Origin {
    /// The mover's pointer from the `old` dossier to the `new`, if it is held.
    pub fn pointer(&self, old: &View, new: OpId) -> Option<Pointer> {
        let is_its_own = |it: &Pointer| it.to == new && old.graph().author(it.op) == self.mover;
        old.pointers().into_iter().find(is_its_own)
    }
}
