//! All the permission operations that a dossier holds, whether applied or as notices.

use std::collections::BTreeSet;

use super::Notice;
use crate::{
    Action, Key, Op, Role,
    graph::Graph,
    rule::{Entry, Ledger, Removal, Roster, Standing},
};

/// The permission operations that a dossier holds, and the two rosters that follow from them.
#[derive(Clone, Copy)]
pub struct Permissions<'a> {
    /// The operations that are applied.
    pub graph: &'a Graph,
    /// The roster of the graph alone, which decides what counts.
    pub applied_roster: &'a Roster,
    /// The graph's ledger, followed by the notices.
    pub ledger: &'a Ledger,
    /// The access roster, which is that of `ledger`. It decides nothing in any document.
    pub roster: &'a Roster,
    /// The notices, in the ledger's order.
    pub notices: &'a [Notice],
}

impl<'a> Permissions<'a> {
    /// Those of a graph with this roster, when no notice is held.
    pub(crate) fn applied(graph: &'a Graph, roster: &'a Roster) -> Self {
        Self { graph, applied_roster: roster, ledger: graph.ledger(), roster, notices: &[] }
    }

    /// The entries that are only notices.
    pub fn notice_entries(&self) -> impl Iterator<Item = Entry> + use<> {
        (self.applied_count()..self.ledger.len()).map(|index| Entry(index as u32))
    }

    /// The operation that an entry is, if it has been applied.
    pub fn op_of(&self, entry: Entry) -> Option<Op> {
        (entry.index() < self.applied_count()).then(|| self.graph.op_of(entry))
    }

    /// An entry with its signature, whether or not it has been applied.
    pub fn notice(&self, entry: Entry) -> Option<Notice> {
        match entry.index().checked_sub(self.applied_count()) {
            Some(index) => self.notices.get(index).cloned(),
            None => Notice::of(self.graph, entry),
        }
    }

    /// Whether a key is **live**: whether it can still revoke, or cast a vote that matters.
    pub fn is_live(&self, who: Key) -> bool {
        let Self { ledger, roster, .. } = *self;
        let is_voter = || {
            roster.trustees().contains(&who)
                || roster.unsafe_steps().iter().any(|step| step.loose.contains(&who))
        };
        match roster.standing(who) {
            Some(Standing::Member(_)) => {
                ledger.seats_of(who).iter().any(|seat| roster.can_revoke(ledger, seat))
                    || is_voter()
            }
            Some(Standing::Removed(removal)) => removal == Removal::Contestable,
            None => false,
        }
    }

    /// The people whose standing the notices change, by key.
    pub fn unsettled(&self) -> impl Iterator<Item = Key> {
        let differs = |&who: &Key| self.roster.standing(who) != self.applied_roster.standing(who);
        let named = (!self.notices.is_empty()).then(|| self.ledger.named());
        named.into_iter().flatten().filter(differs)
    }

    /// `entries` and the permission operations in their past, ancestors first. Whatever `is_known`
    /// is left out, and so is its past.
    pub fn with_past<F: Fn(Entry) -> bool>(
        &self,
        mut entries: Vec<Entry>,
        is_known: F,
    ) -> BTreeSet<Entry> {
        let mut reached = BTreeSet::new();
        while let Some(entry) = entries.pop() {
            if !is_known(entry) && reached.insert(entry) {
                entries
                    .extend(self.ledger.get(entry).links().filter_map(|&id| self.ledger.find(id)));
            }
        }
        reached
    }

    /// The notices that decide the access roster, and those in their past.
    pub fn needed_notices(&self) -> BTreeSet<Entry> {
        let Self { ledger, roster, .. } = *self;
        let mut deciding = roster.adopting_votes(ledger, &[], &|_| true);
        deciding.extend(self.notice_entries().filter(|&entry| roster.is_essential(ledger, entry)));
        self.with_past(deciding, |entry| entry.index() < self.applied_count())
    }

    /// The permission operations that go ahead of any text, by whatever route: revocations, votes,
    /// lesser grants to the revoked, and the needed notices. An edit that was written on word of one does
    /// not link it, so whoever got the edit first could pass it on to the person removed.
    pub fn urgent(&self) -> Vec<Entry> {
        let Self { ledger, roster, .. } = *self;
        // A demotion is a revocation and then a grant. Without the grant it would cut its subject off.
        // An appointment is no demotion, and word of it could be stranded by the backlog that it links.
        let is_urgent = |&entry: &_| match ledger.get(entry).action {
            Action::Create(_) | Action::Grant { role: Role::Admin, .. } => false,
            Action::Grant { who, .. } => {
                !ledger.revocations_of(who).is_empty() && roster.passed(entry)
            }
            _ => roster.is_essential(ledger, entry),
        };
        ledger.entries().filter(is_urgent).chain(self.needed_notices()).collect()
    }

    fn applied_count(&self) -> usize {
        self.ledger.len() - self.notices.len()
    }
}
