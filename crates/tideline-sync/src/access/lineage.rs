//! Everyone who has ever been named, and who answers for each of them.

use std::collections::{BTreeMap, BTreeSet};

use tideline_core::{
    Action, Key, Role,
    rule::{Entry, Ledger, Roster},
};

/// Everyone whom a chain of admin grants has ever named, whatever became of the grants.
#[derive(Debug, Default)]
pub(crate) struct Lineage(BTreeMap<Key, Entry>);

impl Lineage {
    pub fn of(ledger: &Ledger, roster: &Roster) -> Self {
        let founders = ledger.founding().map_or(&[][..], |founding| &founding.admins);
        let mut named =
            BTreeMap::from_iter(founders.iter().map(|&founder| (founder, Entry::CREATE)));
        let mut admins = BTreeSet::from_iter(founders.iter().copied());
        for entry in ledger.entries() {
            let permission = ledger.get(entry);
            if let Action::Grant { who, role } = permission.action
                && (admins.contains(&permission.author) || roster.passed(entry))
            {
                named.entry(who).or_insert(entry);
                if role == Role::Admin {
                    admins.insert(who);
                }
            }
        }
        Self(named)
    }

    pub fn names(&self, who: Key) -> bool {
        self.0.contains_key(&who)
    }

    pub fn people(&self) -> impl Iterator<Item = Key> {
        self.0.keys().copied()
    }

    /// Who answers for what `who` signs: they themselves if a grant to them passed, otherwise the
    /// first such person up their chain of grants, and nobody for a stranger.
    pub fn sponsor(&self, ledger: &Ledger, roster: &Roster, who: Key) -> Option<Key> {
        // Each step goes to someone who was named earlier, so this ends.
        let grantor = |who: &Key| self.0.get(who).map(|&grant| ledger.get(grant).author);
        std::iter::successors(Some(who), grantor)
            .take(self.0.len() + 1)
            .find(|&who| roster.standing(who).is_some())
    }
}
