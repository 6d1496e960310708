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
        match self.graph().piece(self.founders_first_edit()?).effect() {
            Effect::Edit(&Edit::Set { setting: Setting::MovedFrom(old), .. }) => {
                (old != self.dossier.id()).then_some(old)
            }
            _ => None,
        }
    }

    /// This dossier's origin, given that it was moved from `old`. Those who came along are the members
    /// as of the founder's first edit, or as of now if the founder has made none.
    pub fn origin_in(&self, old: OpId) -> Option<Origin> {
        let (graph, &mover) = (self.graph(), self.ledger().founding()?.admins.first()?);
        let past = self.founders_first_edit().map(|first| graph.past(first));
        let came_first =
            |it| past.as_ref().is_none_or(|past| past.contains(graph, graph.op_of(it)));
        let carried = Roster::decide_among(self.ledger(), &came_first).members().collect();
        Some(Origin { dossier: old, mover, carried })
    }

    pub(super) fn founders_first_edit(&self) -> Option<Op> {
        let (graph, &founder) = (self.graph(), self.ledger().founding()?.admins.first()?);
        Some(graph.branch(*graph.branches_of(founder, Log::Edits).first()?).op_at(0))
    }
}

impl Origin {
    /// The mover's pointer from the `old` dossier to the `new`, if it is held.
    pub fn pointer(&self, old: &View, new: OpId) -> Option<Pointer> {
        let is_its_own = |it: &Pointer| it.to == new && old.graph().author(it.op) == self.mover;
        old.pointers().into_iter().find(is_its_own)
    }
}
