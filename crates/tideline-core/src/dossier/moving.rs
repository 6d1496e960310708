//! What ties a dossier to the one from which it was moved.
//!
//! The old one holds [`Pointer`]s, and the new one names its [`Origin`]. A removal in the old one
//! changes no verdict in the new, whose peers need not hold it. But a peer that holds both sends
//! nothing new to the people whom it [bars](View::bars), until an admin repeats or waives it.

use std::collections::{BTreeMap, BTreeSet};

use super::{Dossier, View, catalogue::Subject};
use crate::{
    Action, Edit, Key, Log, Op, OpId, Permissions, Role, Setting,
    graph::Effect,
    rule::{Entry, Roster, Seat},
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
    /// Whether the mover held it, when it did not have this effect.
    pub was_seen: bool,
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
    /// the move was an escape could shut everyone out of the new dossier too. For the same reason
    /// it must not be one that had fallen at the move, and that their votes have since revived.
    pub fn is_binding(&self, missed: &MissedRemoval) -> bool {
        missed.role_left.is_none()
            && !missed.was_seen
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
    /// the move to `new` did not heed.
    pub fn missed_removals(&self, old: &Dossier, new: OpId) -> Vec<MissedRemoval> {
        let Permissions { graph, ledger, roster, .. } = old.permissions();
        let seen = self.pointer(&old.now(), new).map(|pointer| {
            let heads = graph.piece(pointer.op).after().iter();
            ledger.history(heads.filter_map(|&head| graph.entry_of(head)))
        });
        let was_seen = |entry: Entry| seen.as_ref().map(|seen| seen.contains(entry.0));
        // Those whom the move left out must not be able to lift a bar by granting a new seat.
        let is_heeded = |seat: &&Seat| {
            let is_by_colleague =
                self.carried.get(&ledger.get(seat.grant).author) == Some(&Role::Admin);
            roster.passed(seat.grant) && (is_by_colleague || was_seen(seat.grant) != Some(false))
        };
        let mut missed = Vec::new();
        for (&who, &role) in &self.carried {
            let seats = ledger.seats_of(who).iter().filter(is_heeded);
            let open = seats.clone().filter(|seat| roster.is_open(ledger, seat));
            let role_left = open.map(|seat| seat.role).max();
            if role_left >= Some(role) {
                continue;
            }
            // What closed an earlier seat was overruled by the grant of a later one.
            let seats = seats.filter(|seat| seat.role >= role);
            let latest = BTreeSet::from_iter(ledger.heads(seats.clone().map(|seat| seat.grant)));
            let seats = seats.filter(|seat| latest.contains(&seat.grant));
            let causes =
                BTreeSet::from_iter(seats.flat_map(|it| roster.behind_closure(ledger, it)));
            missed.extend(causes.into_iter().map(|entry| MissedRemoval {
                who,
                role_left,
                revocation: ledger.id(entry),
                author: ledger.get(entry).author,
                was_seen: was_seen(entry) == Some(true),
            }));
        }
        missed
    }

    /// The mover's pointer from the `old` dossier to the `new`, if it is held.
    pub fn pointer(&self, old: &View, new: OpId) -> Option<Pointer> {
        let is_its_own = |it: &Pointer| it.to == new && old.graph().author(it.op) == self.mover;
        old.pointers().into_iter().find(is_its_own)
    }
}
