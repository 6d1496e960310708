//! Finding the removals in an old dossier that a move to a new one did not heed.

use std::collections::BTreeSet;

use super::{Dossier, View, moving::Origin};
use crate::{
    Bar, Key, Notice, OpId, Permissions, Role, limits,
    rule::{Entry, Seat},
};

/// A revocation in the old dossier that lowers someone below the role with which they came along.
#[derive(Clone, Debug, PartialEq, Eq)]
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
    /// Who recorded it in the new dossier, if it counts only while they are a member.
    pub witness: Option<Key>,
    /// What to record in the new dossier, if it was learned from the old one.
    pub record: Option<Bar>,
}

impl Origin {
    /// The removals and demotions that stand in the `old` dossier, as notices or whole, and that
    /// the move to `new` did not heed.
    pub fn missed_removals(&self, old: &Dossier, new: OpId) -> Vec<MissedRemoval> {
        let permissions = old.permissions();
        let Permissions { graph, ledger, roster, .. } = permissions;
        let seen = self.pointer(&old.now(), new).map(|pointer| {
            let heads = graph.piece(pointer.op).after().iter();
            ledger.history(heads.filter_map(|&head| graph.entry_of(head)))
        });
        let was_seen = |entry: Entry| seen.as_ref().map(|seen| seen.contains(entry.0));
        // Those whom the move left out must not be able to lift a bar by granting a new seat.
        let is_heeded = |seat: &&Seat| {
            self.carried.get(&ledger.get(seat.grant).author) == Some(&Role::Admin)
                || was_seen(seat.grant) != Some(false)
        };
        let seats_of = |who| ledger.seats_of(who).iter().filter(is_heeded);
        let role_of =
            |who| seats_of(who).filter(|it| roster.is_open(ledger, it)).map(|it| it.role).max();
        let causes = |who, role| {
            let mut seats = Vec::from_iter(seats_of(who).filter(|seat| seat.role >= role));
            if seats.iter().any(|seat| roster.passed(seat.grant)) {
                seats.retain(|seat| roster.passed(seat.grant));
            }
            // What closed an earlier seat was overruled by the grant of a later one.
            let latest = BTreeSet::from_iter(ledger.heads(seats.iter().map(|seat| seat.grant)));
            seats.retain(|seat| latest.contains(&seat.grant));
            BTreeSet::from_iter(seats.iter().flat_map(|it| roster.behind_closure(ledger, it)))
        };
        let mut missed = Vec::new();
        for (&who, &role) in self.carried.iter().filter(|&(&who, &role)| role_of(who) < Some(role))
        {
            let (role_left, mut found) = (role_of(who), causes(who, role));
            // Someone who never had the role there has it on the mover's word alone.
            if found.is_empty() && role_of(self.mover).is_none() {
                found = causes(self.mover, Role::Admin);
            }
            let record = |Notice { permission, proof }| Bar {
                who,
                dossier: self.dossier,
                revocation: permission,
                signature: proof.signature,
            };
            missed.extend(found.into_iter().map(|entry| {
                MissedRemoval {
                    who,
                    role_left,
                    revocation: ledger.id(entry),
                    author: ledger.get(entry).author,
                    was_seen: was_seen(entry) == Some(true),
                    witness: None,
                    record: permissions
                        .notice(entry)
                        .map(record)
                        .filter(|it| it.size_bytes() <= limits::BAR_BYTES),
                }
            }));
        }
        missed
    }

    /// Those of the removals that missed an `earlier` move, to the `old` dossier, which have missed this
    /// one too. A waiver there counts only if its author came along as an admin, and is not `barred`.
    pub fn missed_again(
        &self,
        old: &View,
        earlier: &[MissedRemoval],
        barred: &BTreeSet<Key>,
    ) -> Vec<MissedRemoval> {
        let role = |who| self.carried.get(&who).copied();
        let is_heeded = |admin| role(admin) == Some(Role::Admin) && !barred.contains(&admin);
        let is_missed = |it: &&MissedRemoval| {
            role(it.who) > it.role_left
                && !old.waived_by(it.who, it.revocation).is_some_and(is_heeded)
        };
        earlier.iter().filter(is_missed).cloned().collect()
    }
}
