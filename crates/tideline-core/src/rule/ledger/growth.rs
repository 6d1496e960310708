//! Adding a permission operation to a ledger if it is well formed, and taking it out again.

use std::collections::BTreeMap;

use super::{Ledger, Links, Record};
use crate::{
    Action, Key, OpId, Permission, Refusal, Role,
    error::require,
    rule::{Entry, Rank, Seat, sets::Set},
};

impl Ledger {
    /// Adds an operation, unless it is already here. The caller answers for its signature.
    pub fn insert(&mut self, permission: Permission) -> Result<Entry, Refusal> {
        let id = permission.id(self.dossier);
        if let Some(known) = self.find(id) {
            return Ok(known);
        }
        permission.check()?;
        self.add(id, permission)
    }

    /// The same for one that has been in a ledger before, and is not in this one. To test each key in it
    /// again would be most of the work.
    pub(crate) fn insert_checked(&mut self, permission: Permission) -> Result<Entry, Refusal> {
        self.add(permission.id(self.dossier), permission)
    }

    fn add(&mut self, id: OpId, permission: Permission) -> Result<Entry, Refusal> {
        if matches!(permission.action, Action::Create(_)) {
            require(id == self.dossier, "this create makes another dossier")?;
        } else if self.is_empty() {
            return Err(Refusal::MissingAncestor);
        }
        let arena_length = self.sets.len();
        let record =
            self.place(id, permission).inspect_err(|_| self.sets.truncate(arena_length))?;
        Ok(self.index(record))
    }

    /// Checks a new operation against its ancestors, and places it among them.
    fn place(&mut self, id: OpId, permission: Permission) -> Result<Record, Refusal> {
        let mut parents = self.resolve(permission.links())?;
        let links = self.check_links(&permission)?;
        let arena_length = self.sets.len();
        // The latest parent usually reaches most of the others, which then need not be merged.
        let latest = parents.iter().copied().max().unwrap_or(Entry::CREATE);
        parents.retain(|&parent| !self.in_past(parent, latest));
        let past = self.union(&parents, |parent| parent.history);
        self.check_naming(&permission, past)?;

        let most = |count: fn(&Record) -> u32| {
            parents.iter().map(|&parent| count(self.record(parent))).max().unwrap_or(0)
        };
        let depth = most(|parent| parent.depth) + u32::from(permission.who().is_some());
        let height = most(|parent| parent.height) + u32::from(permission.trustees().is_some());
        let ordinal = self.authored_by(permission.author).len() as u32;
        let history = self.sets.with(past, self.len() as u32);
        let earlier_log = self.union(links.prev.as_slice(), |prev| prev.log);
        let log = self.sets.with(earlier_log, ordinal);
        let kept = match permission.action {
            Action::Revoke { .. } => self.union(&links.listed, |last| last.log),
            _ => Set::default(),
        };
        Ok(Record {
            id,
            permission,
            links,
            history,
            ordinal,
            log,
            kept,
            depth,
            height,
            arena_length,
        })
    }

    /// Checks that each link is to an operation of the right kind.
    fn check_links(&self, permission: &Permission) -> Result<Links, Refusal> {
        let prev = self.resolve(&permission.prev)?.pop();
        let is_own = prev.is_none_or(|prev| self.get(prev).author == permission.author);
        require(is_own, "`prev` must have the same author")?;
        let mut links = Links { prev, ..Links::default() };
        match &permission.action {
            Action::Create(_) | Action::Grant { .. } => {}
            Action::Revoke { who, keep, .. } => {
                links.listed = self.resolve(keep)?.into();
                let are_theirs = links.listed.iter().all(|&last| self.get(last).author == *who);
                require(are_theirs, "`keep` must be by the person revoked")?;
            }
            Action::Charter(charter) => {
                links.follows = self.resolve([&charter.follows])?.pop();
                links.listed = self.resolve(&charter.upholds)?.into();
                let follows_charter = links.follows.is_some_and(|it| self.is_charter(it));
                require(follows_charter, "a charter must follow the create or another charter")?;
                let upholds_motions = links.listed.iter().all(|&it| self.get(it).who().is_some());
                require(upholds_motions, "a charter can uphold only grants and revocations")?;
                let dropped = self.resolve(&charter.drops)?;
                let drops_motions = dropped.iter().all(|&it| self.get(it).who().is_some());
                require(drops_motions, "a charter can drop only grants and revocations")?;
            }
            Action::Endorse { motion } => {
                links.motion = self.resolve([motion])?.pop();
                let is_motion = links.motion.is_some_and(|it| self.is_motion(it));
                require(is_motion, "a motion is a grant, a revocation or a charter")?;
            }
        }
        Ok(links)
    }

    /// "Only named keys sign."
    fn check_naming(&self, permission: &Permission, past: Set) -> Result<(), Refusal> {
        let is_named_admin = |who: &Key| {
            let grants = self.people.get(who).and_then(|person| person.admin_grants.last());
            grants.is_some_and(|&grants| self.sets.meet(grants, past))
        };
        let trustees = match &permission.action {
            Action::Create(_) => return Ok(()),
            Action::Charter(charter) => &charter.trustees[..],
            _ => &[],
        };
        let rule = "the author of a permission operation must be named as an admin in its past";
        require(is_named_admin(&permission.author), rule)?;
        let rule = "a charter's trustees must be named as admins in its past";
        Ok(require(trustees.iter().all(is_named_admin), rule)?)
    }

    fn resolve<'a>(&self, ids: impl IntoIterator<Item = &'a OpId>) -> Result<Vec<Entry>, Refusal> {
        ids.into_iter().map(|&id| self.find(id).ok_or(Refusal::MissingAncestor)).collect()
    }

    fn union(&mut self, entries: &[Entry], set_of: fn(&Record) -> Set) -> Set {
        self.sets.union(entries.iter().map(|entry| set_of(&self.records[entry.index()])).collect())
    }

    fn index(&mut self, record: Record) -> Entry {
        let entry = Entry(self.len() as u32);
        for seat in record.seats(entry) {
            let person = self.people.entry(seat.holder).or_default();
            let earlier = person.admin_grants.last().copied().unwrap_or_default();
            let is_admin = seat.role == Role::Admin;
            person.admin_grants.push(if is_admin {
                self.sets.with(earlier, entry.0)
            } else {
                earlier
            });
            person.seats.push(seat);
        }
        if let Action::Revoke { who, .. } = record.permission.action {
            self.revocations.entry(who).or_default().push(entry);
        }
        if let Some(motion) = record.links.motion {
            self.endorsements.entry(motion).or_default().push(entry);
        }
        if !record.permission.waived().is_empty() {
            self.waiving_grants.push(entry);
        }
        self.people.entry(record.permission.author).or_default().authored.push(entry);
        self.by_id.insert(record.id, entry);
        self.records.push(record);
        entry
    }

    /// Forgets every entry from `length` on.
    pub fn truncate(&mut self, length: usize) {
        while self.len() > length
            && let Some(record) = self.records.pop()
        {
            self.by_id.remove(&record.id);
            self.sets.truncate(record.arena_length);
            self.people.entry(record.permission.author).or_default().authored.pop();
            if let Some(motion) = record.links.motion {
                pop_last(&mut self.endorsements, motion);
            }
            if let Action::Revoke { who, .. } = record.permission.action {
                pop_last(&mut self.revocations, who);
            }
            if !record.permission.waived().is_empty() {
                self.waiving_grants.pop();
            }
            for seat in record.seats(Entry(self.len() as u32)) {
                let person = self.people.entry(seat.holder).or_default();
                person.admin_grants.pop();
                person.seats.pop();
                if person.seats.is_empty() {
                    self.people.remove(&seat.holder);
                }
            }
        }
    }
}

impl Record {
    /// The seats that it makes, given that it is the entry `grant`.
    fn seats(&self, grant: Entry) -> Vec<Seat> {
        match self.permission.action {
            Action::Create(ref founding) => {
                let seat = |(place, &holder)| Seat {
                    holder,
                    role: Role::Admin,
                    grant,
                    rank: Rank::Founder(place),
                };
                founding.admins.iter().enumerate().map(seat).collect()
            }
            Action::Grant { who, role, .. } => {
                let rank = Rank::Appointed { depth: self.depth, grant: self.id };
                vec![Seat { holder: who, role, grant, rank }]
            }
            Action::Revoke { .. } | Action::Charter(_) | Action::Endorse { .. } => Vec::new(),
        }
    }
}

/// Removes the last entry of a list, and the list if that was its only one.
fn pop_last<K: Ord>(lists: &mut BTreeMap<K, Vec<Entry>>, key: K) {
    if lists.get_mut(&key).is_some_and(|list| list.pop().is_some() && list.is_empty()) {
        lists.remove(&key);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Founding, Signer};

    #[test]
    fn what_follows_thousands_of_concurrent_operations_does_not_pay_for_each_again()
    -> Result<(), Refusal> {
        let author = Signer::from_seed([1; 32]).key();
        let create = Founding::sole(author, [0; 32]).create()?;
        let mut ledger = Ledger::new(create.dossier_id());
        ledger.insert(create)?;
        let mut add = |mut basis: Vec<OpId>| {
            basis.sort_unstable();
            let who = Key(*blake3::hash(&ledger.len().to_le_bytes()).as_bytes());
            let action = Action::Revoke { who, keep: Vec::new(), keep_edits: None };
            let entry = ledger.insert(Permission {
                author,
                prev: None,
                basis,
                after: None,
                salt: None,
                action,
            })?;
            Ok::<_, Refusal>(ledger.id(entry))
        };
        let root = vec![Founding::sole(author, [0; 32]).create()?.dossier_id()];
        let wide = (0..5000).map(|_| add(root.clone())).collect::<Result<Vec<_>, _>>()?;
        let mut deep = vec![add(wide.into_iter().step_by(2).collect())?];
        for _ in 0..600 {
            deep.push(add(deep.iter().rev().take(100).copied().collect())?);
        }
        assert!(ledger.sets.len() < 8 * ledger.len(), "{} nodes", ledger.sets.len());
        Ok(())
    }
}
