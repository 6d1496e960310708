//! What ties a dossier to the one from which it was moved.
//!
//! The old one holds [`Pointer`]s, and the new one names its [`Origin`]. A removal in the old one
//! changes no verdict in the new, whose peers need not hold it. But a peer that holds both sends
//! nothing new to the people whom it [bars](View::bars), until an admin repeats or waives it.

use std::collections::{BTreeMap, BTreeSet};

use super::{View, catalogue::Subject};
use crate::{
    Action, Edit, Key, Log, Op, OpId, Permissions, Role, Setting, graph::Effect, rule::Roster,
};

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

/// A revocation in the old dossier that lowers someone below the role with which they came along.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MissedRemoval {
    /// Whom it removes or demotes.
    pub who: Key,
    /// The role that is left to them there.
    pub role_left: Option<Role>,
    /// Its id.
    pub revocation: OpId,
    /// Who signed it.
    pub author: Key,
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

    /// The dossier from which this one was moved, with the edit that says so. That is the founder's
    /// first, so that no later edit or removal can make the dossier forget.
    pub fn moved_from(&self) -> Option<(Op, OpId)> {
        let (graph, &founder) = (self.graph(), self.ledger().founding()?.admins.first()?);
        let first = graph.branch(*graph.branches_of(founder, Log::Edits).first()?).op_at(0);
        match graph.piece(first).effect() {
            Effect::Edit(&Edit::Set { setting: Setting::MovedFrom(old), .. }) => {
                (old != self.dossier.id()).then_some((first, old))
            }
            _ => None,
        }
    }

    /// The same, with who came along.
    pub fn origin(&self) -> Option<Origin> {
        let (graph, (op, dossier)) = (self.graph(), self.moved_from()?);
        let past = graph.past(op);
        let then = Roster::decide_among(self.ledger(), &|it| past.contains(graph, graph.op_of(it)));
        Some(Origin { dossier, mover: graph.author(op), carried: then.members().collect() })
    }

    /// Whether this dossier has yet to match a removal that missed the move, and nobody has waived it.
    /// The waiver of someone who is among the `barred` is no waiver.
    pub fn is_unsettled(&self, missed: &MissedRemoval, barred: &BTreeSet<Key>) -> bool {
        let waiver = self.in_force(Subject::of(&Setting::Waived(missed.who, missed.revocation)));
        self.permissions().roster.role(missed.who) > missed.role_left
            && waiver.is_none_or(|(op, _)| barred.contains(&self.graph().author(op)))
    }

    /// Whether such a removal bars its subject. Its author must be an admin here, or those from whom
    /// the move was an escape could shut everyone out of the new dossier too.
    pub fn is_binding(&self, missed: &MissedRemoval) -> bool {
        missed.role_left.is_none()
            && self.permissions().roster.role(missed.author) == Some(Role::Admin)
    }

    /// The members who are to be sent nothing new because of removals that missed the move.
    pub fn bars(&self, origin: &Origin, missed: &[MissedRemoval]) -> BTreeSet<Key> {
        let binding = || missed.iter().filter(|it| self.is_binding(it));
        let but_for_waivers = self.with_appointees(origin, binding().map(|it| it.who).collect());
        let unsettled = binding().filter(|it| self.is_unsettled(it, &but_for_waivers));
        self.with_appointees(origin, unsettled.map(|it| it.who).collect())
    }

    /// Some members, and every member whom only they have let in since the move.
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
        roster.members().map(|(who, _)| who).filter(|who| !trusted.contains(who)).collect()
    }
}

impl Origin {
    /// The removals and demotions that stand in the `old` dossier, as notices or whole, and that
    /// the move did not heed.
    pub fn missed_removals(&self, old: Permissions) -> Vec<MissedRemoval> {
        let Permissions { ledger, roster, .. } = old;
        let mut missed = Vec::new();
        for (&who, &role) in self.carried.iter().filter(|&(&who, &it)| roster.role(who) < Some(it))
        {
            let seats = ledger.seats_of(who).iter();
            let seats = seats.filter(|seat| seat.role >= role && roster.passed(seat.grant));
            // What closed an earlier seat was overruled by the grant of a later one.
            let latest = BTreeSet::from_iter(ledger.heads(seats.clone().map(|seat| seat.grant)));
            let seats = seats.filter(|seat| latest.contains(&seat.grant));
            let causes =
                BTreeSet::from_iter(seats.flat_map(|it| roster.behind_closure(ledger, it)));
            missed.extend(causes.into_iter().map(|entry| MissedRemoval {
                who,
                role_left: roster.role(who),
                revocation: ledger.id(entry),
                author: ledger.get(entry).author,
            }));
        }
        missed
    }
}
