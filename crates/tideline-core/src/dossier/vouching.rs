//! Who owes their place in a moved dossier only to people who are under suspicion.
//!
//! Trust goes with the role, not with the person. An editor whom a suspect has promoted may still read,
//! but what they sign as an admin is worth no more than what the suspect signs.

use std::collections::{BTreeMap, BTreeSet};

use super::View;
use crate::{Action, Key, Permissions, Role, rule::Entry};

/// The people for whom nobody but the suspects has vouched. The suspects are among them.
#[derive(Debug, Default)]
pub(super) struct Unvouched {
    /// Those whom nobody else has let in.
    pub readers: BTreeSet<Key>,
    /// Those whom nobody else has made an admin.
    pub admins: BTreeSet<Key>,
}

impl View<'_> {
    /// Starts from the roles that are `trusted`, and follows the grants of the admins among them.
    pub(super) fn unvouched(
        &self,
        trusted: &BTreeMap<Key, Role>,
        suspects: &BTreeSet<Key>,
    ) -> Unvouched {
        if suspects.is_empty() {
            return Unvouched::default();
        }
        let Permissions { ledger, roster, .. } = self.permissions();
        let mut trusted = trusted.clone();
        trusted.retain(|who, _| !suspects.contains(who));
        for entry in ledger.entries().filter(|&entry| roster.stands(entry)) {
            if let Action::Grant { who, role, .. } = ledger.get(entry).action
                && trusted.get(&ledger.get(entry).author) == Some(&Role::Admin)
                && !suspects.contains(&who)
                && !self.completes_a_demotion(entry, who, role)
            {
                let highest = trusted.entry(who).or_insert(role);
                *highest = role.max(*highest);
            }
        }
        let below = |role| {
            let people = roster.people().map(|(who, _)| who);
            people.filter(|who| trusted.get(who) < Some(&role)).collect()
        };
        Unvouched { readers: below(Role::Reader), admins: below(Role::Admin) }
    }

    /// Whether a grant of `role` to `who` only gives back part of what its author had just taken away.
    /// That says nothing for them.
    fn completes_a_demotion(&self, grant: Entry, who: Key, role: Role) -> bool {
        let ledger = self.permissions().ledger;
        ledger.prev_chain(grant).nth(1).is_some_and(|prev| {
            ledger.is_revocation(prev)
                && ledger.get(prev).who() == Some(who)
                && ledger
                    .seats_of(who)
                    .iter()
                    .any(|it| it.role > role && ledger.in_past(it.grant, prev))
        })
    }
}
