//! A change of trustees that lost to another, and how its author can still have it.
//!
//! Only one follower of a charter can be in force. When two trustees propose different changes while
//! apart, one is adopted, and the other change is then proposed again on top of it.

use std::collections::BTreeSet;

use super::terms::{Terms, majority_of};
use crate::{Key, Op, Role, View, rule::Entry};

/// A change of trustees that another was adopted in place of.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Overtaken {
    /// The charter that proposed it.
    pub charter: Op,
    /// The trustees in force, with the same change made to them.
    pub trustees: Vec<Key>,
    /// Their quorum.
    pub quorum: u32,
}

/// How a charter differs from the one that it follows. Leaving out someone who is removed is no part
/// of that, since confirming their removal sees to it.
struct Change {
    joining: BTreeSet<Key>,
    leaving: BTreeSet<Key>,
    /// How many votes more than a majority it asks for, if it changes that.
    margin: Option<u32>,
}

impl View<'_> {
    /// The last change of trustees that `author` began, if it has been overtaken and is still to do.
    /// It is not, while anyone's proposal of the same awaits votes.
    pub fn overtaken_change(&self, author: Key) -> Option<Overtaken> {
        let (ledger, roster) = (self.ledger(), self.roster());
        let in_force = roster.charter()?;
        let signed = ledger.authored_by(author).iter().rev().copied();
        let (charter, change) = signed.filter_map(|it| Some((it, self.change_in(it)?))).next()?;
        let is_made_by = |&later: &Entry| {
            let trustees = BTreeSet::from_iter(ledger.trustees_of(later).iter().copied());
            change.joining.is_subset(&trustees)
                && change.leaving.is_disjoint(&trustees)
                && change.margin.is_none_or(|margin| margin == self.margin_of(later))
        };
        let followed = ledger.follows(charter)?;
        let mut since = roster.line().iter().filter(|&&it| !ledger.in_past(it, followed));
        if followed == in_force || since.any(is_made_by) {
            return None;
        }
        let staying = roster.trustees().iter().copied().filter(|&it| roster.role(it).is_some());
        let trustees = &(&BTreeSet::from_iter(staying) | &change.joining) - &change.leaving;
        let margin = change.margin.unwrap_or(self.margin_of(in_force));
        let quorum = (majority_of(trustees.len()) + margin).min(trustees.len() as u32);
        let terms = Terms { trustees, quorum, ..Terms::like(ledger, in_force, in_force) };
        let is_pending = self.pending_charters().iter().any(|&it| terms.names_the_same(ledger, it));
        (terms != Terms::like(ledger, in_force, in_force) && quorum > 0 && !is_pending).then(|| {
            Overtaken {
                charter: self.graph().op_of(charter),
                trustees: terms.trustees.into_iter().collect(),
                quorum,
            }
        })
    }

    /// The change that a charter begins. One that only repeats the terms of another begins none.
    fn change_in(&self, charter: Entry) -> Option<Change> {
        let (ledger, roster) = (self.ledger(), self.roster());
        let followed = ledger.follows(charter).filter(|_| self.holds_entry(charter))?;
        let [old, new] = [followed, charter].map(|it| Terms::like(ledger, it, followed));
        let repeats = |rival| ledger.in_past(rival, charter) && new.names_the_same(ledger, rival);
        let mut change = Change {
            joining: &new.trustees - &old.trustees,
            leaving: &old.trustees - &new.trustees,
            margin: Some(self.margin_of(charter)).filter(|&it| it != self.margin_of(followed)),
        };
        change.joining.retain(|&who| roster.role(who) == Some(Role::Admin));
        change.leaving.retain(|&who| roster.role(who).is_some());
        let changes_quorum = old.trustees == new.trustees && change.margin.is_some();
        let is_change = changes_quorum || !change.joining.is_empty() || !change.leaving.is_empty();
        (is_change && !roster.followers(followed).any(repeats)).then_some(change)
    }

    fn margin_of(&self, charter: Entry) -> u32 {
        self.ledger().quorum_of(charter) - majority_of(self.ledger().trustees_of(charter).len())
    }
}
