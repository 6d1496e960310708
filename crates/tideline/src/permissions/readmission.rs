//! The one guard on letting a removed key back in. It reads the grants that a plan would sign, so it
//! holds for every act that gives a seat.
//!
//! Only a grant that names the key can do it, and its preview says that the key was removed. If the key
//! has been replaced or struck, or would come back under another name, a plain yes is not enough.

use std::collections::BTreeSet;

use tideline_core::{Action, Dossier, Inheritance, Key, Permissions};

use super::{intention::Intention, plan::Plan};
use crate::{Kind, Person, Problem};

/// A key that is out, and that an act would let in.
#[derive(Clone, Debug)]
pub(crate) struct Readmission {
    pub who: Key,
    person: Person,
    cause: Cause,
    /// Whether the act calls it something other than what it was called.
    is_renamed: bool,
}

/// Why a key is out.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Cause {
    Removed,
    /// Another key took its place.
    Replaced,
    /// Its grant fell with the admin who signed it.
    InvitationUndone,
    /// It was removed from a dossier from which this one was moved.
    RemovedBeforeMove,
    /// It is [struck](crate::people), and so should be out, whatever this dossier knows of it.
    Struck,
}

impl Readmission {
    /// What it would be to let `who` in under `name`, if that key has been in and is out, or is among the `struck`.
    pub fn of(
        dossier: &Dossier,
        inheritance: Option<&Inheritance>,
        struck: &BTreeSet<Key>,
        who: Key,
        name: Option<&str>,
    ) -> Option<Self> {
        let Permissions { ledger, roster, .. } = dossier.permissions();
        let cause = if struck.contains(&who) {
            Cause::Struck
        } else if roster.role(who).is_some() {
            return None;
        } else if ledger.replacements(roster).any(|(old, _)| old == who) {
            Cause::Replaced
        } else if ledger.revocations_of(who).iter().any(|&it| roster.stands(it)) {
            Cause::Removed
        } else if ledger.names(who) {
            Cause::InvitationUndone
        } else {
            inheritance.filter(|it| it.has_removed(who)).map(|_| Cause::RemovedBeforeMove)?
        };
        let person = Person::of(&dossier.now(), who);
        let names = name.zip(person.name.as_deref());
        let is_renamed = names.is_some_and(|(new, old)| new.to_lowercase() != old.to_lowercase());
        Some(Self { who, person, cause, is_renamed })
    }

    /// Whether it is likely to be a mistake, so that the signer must name the key as one to readmit.
    pub fn must_be_named(&self) -> bool {
        self.is_renamed || matches!(self.cause, Cause::Replaced | Cause::Struck)
    }

    /// The warning to whoever would sign it.
    pub fn caution(&self) -> String {
        let fact = match self.cause {
            Cause::Removed => "This key was removed from the dossier.",
            Cause::Replaced => {
                "This key was removed from the dossier when another replaced it, so it may be on a \
                 lost or stolen laptop."
            }
            Cause::InvitationUndone => {
                "This key is out of the dossier because the admin who invited it was removed."
            }
            Cause::RemovedBeforeMove => "This key was removed from the dossier before its move.",
            Cause::Struck => "This key has been reported lost, or as that of someone who has left.",
        };
        match self.person.name.as_ref().filter(|_| self.is_renamed) {
            Some(name) => format!("{fact} It was known here as “{name}”."),
            None => fact.into(),
        }
    }
}

impl Plan<'_> {
    /// Notes the keys that it lets back in. Fails if the `intention` is not a grant, and would undo a
    /// removal or a demotion all the same.
    pub(super) fn note_readmissions(
        &mut self,
        intention: &Intention,
        inheritance: Option<&Inheritance>,
        struck: &BTreeSet<Key>,
    ) -> Result<(), Problem> {
        let (Permissions { ledger, roster, .. }, after) =
            (self.before.permissions(), self.after.graph().ledger());
        let mut readmissions = Vec::<Readmission>::new();
        for entry in self.entries() {
            let Action::Grant { who, role, .. } = after.get(entry).action else { continue };
            if who == self.me() || roster.role(who) >= Some(role) {
                continue;
            }
            let name = self.names.get(&who).map(String::as_str);
            let readmission = Readmission::of(self.before, inheritance, struck, who, name);
            // A thief who has the old key may well have removed the new one.
            let thief = after.key_replaced_by(entry);
            let mut revocations = ledger.revocations_of(who).iter();
            let is_revoked = revocations
                .any(|&it| roster.stands(it) && Some(ledger.get(it).author) != thief)
                || !ledger.names(who) && inheritance.is_some_and(|it| it.has_removed(who));
            if is_revoked && !matches!(intention, Intention::Grant(_)) {
                let person = Person::of(&self.before.now(), who);
                let fate = if roster.role(who).is_some() { "demoted" } else { "removed" };
                return Err(Kind::Conflict.because(
                    format!(
                        "nothing was signed, since {person} has been {fate}, and this would undo that"
                    ),
                    "if this key was replaced already, nothing is left to do; to undo that on \
                     purpose, first give the key its role again",
                ));
            }
            readmissions.retain(|it| it.who != who);
            readmissions.extend(readmission);
        }
        self.readmissions = readmissions;
        Ok(())
    }

    /// The keys that it lets back in only if the signer names them.
    pub(super) fn doubtful_readmissions(&self) -> impl Iterator<Item = &Readmission> {
        self.readmissions.iter().filter(|it| it.must_be_named())
    }

    /// Fails unless each of those is among the `named`.
    pub(super) fn require_readmissions_named(&self, named: &[Key]) -> Result<(), Problem> {
        let Some(unnamed) = self.doubtful_readmissions().find(|it| !named.contains(&it.who)) else {
            return Ok(());
        };
        Err(Kind::Conflict.because(
            format!("nothing was signed. {}", unnamed.caution().trim_end_matches('.')),
            format!("check the key; to let it back in, add `--readmit {}`", unnamed.who),
        ))
    }
}
